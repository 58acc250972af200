//! Keeps a ledger off file systems in memory, on which an fsync succeeds and saves nothing.

use std::path::Path;

use pelham_archive::MountCheck;
use pelham_config::ValidatorConfig;
use pelham_types::Genesis;

use crate::RuntimeError;

/// The `f_type` of tmpfs and of ramfs.
const MEMORY_FILE_SYSTEM_TYPES: [u32; 2] = [0x0102_1994, 0x8584_58f6];

/// Returns whether `path` is, or would be created, on a file system that a reboot clears.
pub(crate) fn is_in_memory(path: &Path) -> bool {
    let path = std::path::absolute(path).unwrap_or_else(|_| path.into());
    let status = path.ancestors().find_map(|ancestor| rustix::fs::statfs(ancestor).ok());
    status.is_some_and(|status| MEMORY_FILE_SYSTEM_TYPES.contains(&(status.f_type as u32)))
}

/// Fails if the data directory or a `file://` archive is in memory. A development network only gets
/// a warning, because `pelham demo` runs in the temporary directory, which often is a tmpfs.
pub(crate) fn check_durability(
    config: &ValidatorConfig,
    genesis: &Genesis,
) -> Result<(), RuntimeError> {
    let mount_check =
        config.archive_url.as_ref().and_then(|url| MountCheck::new(url, &config.data_directory));
    let archive = mount_check.as_ref().map(|check| ("archive_url", check.get_archive_directory()));
    let directories = [("data_directory", &*config.data_directory)].into_iter().chain(archive);
    for (setting, path) in directories.filter(|(_, path)| is_in_memory(path)) {
        let error = RuntimeError::VolatileStorage { setting, path: path.into() };
        if !genesis.is_development {
            return Err(error);
        }
        tracing::warn!("{error}");
    }
    Ok(())
}
