//! Key files: `{"format_version": 1, "secret": ...}`, accessible to their owner only.

use std::{
    fs::{self, DirEntry, File},
    io::{self, Read},
    os::unix::fs::MetadataExt,
    path::Path,
};

use rustix::process::{Gid, getegid, getgroups};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use zeroize::Zeroizing;

use crate::{
    ConfigError, PRIVATE_MODE,
    file::{TEMPORARY_PREFIX, get_parent_directory},
    sync_directory, version, write_atomically,
};

/// How every key file starts, without its digits and white space.
const KEY_FILE_START: &[u8] = br#"{"format_version":,"secret":"#;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct KeyFile<T> {
    format_version: u32,
    secret: T,
}

/// Writes `secret` to a file of mode 0600, replacing any existing file.
///
/// A validator's key file holds `ValidatorKeys`. A client's or the operator's holds `ClientKeys`.
pub fn save_secret(path: &Path, secret: &impl Serialize) -> Result<(), ConfigError> {
    save_versioned_secret(path, version::FORMAT_VERSION, secret)
}

/// Like [`save_secret`], for a `secret` that needs `format_version`.
pub fn save_versioned_secret(
    path: &Path,
    format_version: u32,
    secret: &impl Serialize,
) -> Result<(), ConfigError> {
    let key_file = KeyFile { format_version, secret };
    let content = serde_json::to_vec_pretty(&key_file)
        .map_err(|error| ConfigError::Write { path: path.into(), cause: error.into() })?;
    // Replacing a symbolic link would leave the old secret at its target.
    let target = path.canonicalize().unwrap_or_else(|_| path.into());
    write_atomically(&target, &Zeroizing::new(content), PRIVATE_MODE)?;
    // The secret is saved, and a validator reports a copy that remains at its next start.
    _ = remove_abandoned_secrets(path);
    Ok(())
}

/// Removes the temporary key files that interrupted writes have left beside the key file `path`,
/// and beside its target if it is a symbolic link. No caller was told that their content is saved.
pub fn remove_abandoned_secrets(path: &Path) -> Result<(), ConfigError> {
    let target = path.canonicalize().unwrap_or_else(|_| path.into());
    for directory in [&target, path].map(get_parent_directory) {
        let remove_files = || {
            let entries = fs::read_dir(directory)?.collect::<io::Result<Vec<_>>>()?;
            let is_key_file =
                |entry: &DirEntry| entry.path().canonicalize().is_ok_and(|it| it == target);
            for entry in entries.iter().filter(|it| is_abandoned_secret(it) && !is_key_file(it)) {
                fs::remove_file(entry.path()).and_then(|()| sync_directory(directory))?;
            }
            Ok(())
        };
        remove_files().map_err(|cause| ConfigError::Write { path: directory.into(), cause })?;
    }
    Ok(())
}

fn is_abandoned_secret(entry: &DirEntry) -> bool {
    let is_random =
        |suffix: &str| suffix.len() == 6 && suffix.bytes().all(|it| it.is_ascii_alphanumeric());
    let name = entry.file_name();
    let check_content = || -> io::Result<bool> {
        let (file, mut start) = (File::open(entry.path())?, Zeroizing::new(Vec::new()));
        // A writer takes its lock before it writes, so the content is read first.
        (&file).take(2 * KEY_FILE_START.len() as u64).read_to_end(&mut start)?;
        start.retain(|byte| !byte.is_ascii_whitespace() && !byte.is_ascii_digit());
        Ok(start.starts_with(KEY_FILE_START) && file.try_lock_shared().is_ok())
    };
    name.to_str().and_then(|name| name.strip_prefix(TEMPORARY_PREFIX)).is_some_and(is_random)
        && entry.file_type().is_ok_and(|kind| kind.is_file())
        && check_content().unwrap_or(false)
}

/// Reads a file written by [`save_secret`].
pub fn load_secret<T: DeserializeOwned>(path: &Path) -> Result<T, ConfigError> {
    let content = read_private_file(path)?;
    version::check_json_version_up_to(path, &content, version::MAX_KEY_FORMAT_VERSION)?;
    // The parser's message is omitted, because it may quote the secret.
    let key_file: KeyFile<T> =
        serde_json::from_slice(&content).map_err(|error| ConfigError::Malformed {
            path: path.into(),
            kind: "key",
            reason: format!(
                "unexpected content in line {}; validator and client keys are separate files",
                error.line()
            ),
        })?;
    Ok(key_file.secret)
}

/// Returns whether only the owner has access, or root has granted a read-only file to a group of
/// this process, as Kubernetes does with `fsGroup`. Any other owner needs no group to read its file.
fn is_private(mode: u32, owner_id: u32, is_process_group: bool) -> bool {
    mode & 0o077 == 0 || (mode == 0o440 && owner_id == 0 && is_process_group)
}

/// Reads a file, and refuses it if the group or others have access. The exception is a file of mode
/// 0440 that belongs to root and to a group of this process.
pub fn read_private_file(path: &Path) -> Result<Zeroizing<Vec<u8>>, ConfigError> {
    let to_error = |cause| ConfigError::Read { path: path.into(), cause };
    let mut file = File::open(path).map_err(to_error)?;
    let metadata = file.metadata().map_err(to_error)?;
    let (mode, group) = (metadata.mode() & 0o7777, Gid::from_raw(metadata.gid()));
    let is_process_group = group == getegid() || getgroups().is_ok_and(|ids| ids.contains(&group));
    if !is_private(mode, metadata.uid(), is_process_group) {
        return Err(ConfigError::ExposedSecret { path: path.into(), mode });
    }
    let mut content = Zeroizing::new(Vec::new());
    file.read_to_end(&mut content).map_err(to_error)?;
    Ok(content)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn group_may_read_only_what_root_has_granted_to_the_process() {
        for (mode, owner_id, is_process_group, expected) in [
            (0o600, 1000, false, true),
            (0o440, 0, true, true),
            (0o440, 0, false, false),
            (0o440, 1000, true, false),
            (0o444, 0, true, false),
            (0o460, 0, true, false),
        ] {
            let actual = is_private(mode, owner_id, is_process_group);
            assert_eq!(actual, expected, "{mode:o} {owner_id} {is_process_group}");
        }
    }
}
