//! Keeps a ledger off file systems in memory, on which an fsync succeeds and saves nothing.

use std::{
    path::{Path, PathBuf},
    sync::mpsc,
    thread,
    time::Duration,
};

use pelham_archive::MountCheck;
use pelham_config::ValidatorConfig;
use pelham_types::Genesis;

use crate::RuntimeError;

/// The `f_type` of tmpfs and of ramfs.
const MEMORY_FILE_SYSTEM_TYPES: [u32; 2] = [0x0102_1994, 0x8584_58f6];
/// A file system in memory answers at once. An unreachable NFS server blocks `statfs` indefinitely.
const ARCHIVE_PROBE_TIMEOUT: Duration = Duration::from_secs(1);

/// Returns whether `path` is, or would be created, on a file system that a reboot clears.
pub(crate) fn is_in_memory(path: &Path) -> bool {
    let path = std::path::absolute(path).unwrap_or_else(|_| path.into());
    let status = path.ancestors().find_map(|ancestor| rustix::fs::statfs(ancestor).ok());
    status.is_some_and(|status| MEMORY_FILE_SYSTEM_TYPES.contains(&(status.f_type as u32)))
}

/// Returns the result of `probe` for `path`, or false after [`ARCHIVE_PROBE_TIMEOUT`], because an
/// outage of the archive must not stop a start.
fn probe_archive(path: PathBuf, probe: fn(&Path) -> bool) -> bool {
    let (sender, receiver) = mpsc::channel();
    thread::spawn(move || sender.send(probe(&path)));
    receiver.recv_timeout(ARCHIVE_PROBE_TIMEOUT).unwrap_or(false)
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
    let archive = archive.filter(|(_, path)| probe_archive(path.into(), is_in_memory));
    let data = Some(("data_directory", &*config.data_directory));
    for (setting, path) in data.filter(|(_, path)| is_in_memory(path)).into_iter().chain(archive) {
        let error = RuntimeError::VolatileStorage { setting, path: path.into() };
        if !genesis.is_development {
            return Err(error);
        }
        tracing::warn!("{error}");
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn probe_of_a_hung_archive_returns() {
        assert!(!probe_archive("/archive".into(), |_| loop {
            thread::park()
        }));
    }
}
