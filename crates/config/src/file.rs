//! Reading and writing whole files.

use std::{
    fs::{self, DirBuilder, File, Permissions},
    io::{self, ErrorKind, Write},
    os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt, fchown},
    path::{Path, PathBuf},
};

use serde::{Serialize, de::DeserializeOwned};
use tempfile::TempPath;

use crate::{
    ConfigError,
    version::{FORMAT_VERSION, VersionField},
};

/// The mode of a file that only its owner may access.
pub const PRIVATE_MODE: u32 = 0o600;
/// The mode of a file that every user may read.
pub const PUBLIC_MODE: u32 = 0o644;
/// Every release has given its temporary files this prefix.
pub(crate) const TEMPORARY_PREFIX: &str = ".tmp";

/// Creates the directory `path` and its missing ancestors with permissions `mode`, and syncs the
/// directory that holds each new entry.
pub fn create_directories(path: &Path, mode: u32) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let missing_count = path.ancestors().take_while(|ancestor| !ancestor.exists()).count();
    DirBuilder::new().recursive(true).mode(mode).create(&path)?;
    path.ancestors().skip(1).take(missing_count).try_for_each(sync_directory)
}

/// Makes the creations, renames and removals in the directory `path` durable.
pub fn sync_directory(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}

/// Renames `file` from `temporary_path` to `path`. On success its content and its new directory
/// entry survive a power loss, and a crash before that leaves any earlier content of `path` intact.
pub fn commit_file(file: &File, temporary_path: TempPath, path: &Path) -> io::Result<()> {
    file.sync_all()?;
    temporary_path.persist(path)?;
    sync_directory(get_parent_directory(path)).or_else(|error| match error.kind() {
        // The directory is not readable, or its file system has no `fsync` for directories.
        ErrorKind::PermissionDenied | ErrorKind::InvalidInput => Ok(rustix::fs::syncfs(file)?),
        _ => Err(error),
    })
}

/// Replaces `path` atomically and durably with a file of permissions `mode` and the same owner.
///
/// Missing parent directories are created. The content is never visible under a wider mode.
pub fn write_atomically(path: &Path, content: &[u8], mode: u32) -> Result<(), ConfigError> {
    let write = || -> io::Result<()> {
        let directory = get_parent_directory(path);
        create_directories(directory, 0o777)?;
        let mut file = tempfile::NamedTempFile::with_prefix_in(TEMPORARY_PREFIX, directory)?;
        // The lock tells `remove_abandoned_secrets` that the file is in use.
        _ = file.as_file().lock();
        keep_owner(path, file.as_file())?;
        file.write_all(content)?;
        file.as_file().set_permissions(Permissions::from_mode(mode))?;
        let (file, temporary_path) = file.into_parts();
        commit_file(&file, temporary_path, path)
    };
    write().map_err(|cause| ConfigError::Write { path: path.into(), cause })
}

/// Gives `replacement` the owner of any file at `path`. Only root may, and only root can otherwise
/// take a private file away from its owner.
fn keep_owner(path: &Path, replacement: &File) -> io::Result<()> {
    match fs::symlink_metadata(path) {
        Ok(old) if old.is_file() && old.uid() != 0 && replacement.metadata()?.uid() == 0 => {
            fchown(replacement, Some(old.uid()), Some(old.gid()))
        }
        _ => Ok(()),
    }
}

pub(crate) fn read_text(path: &Path) -> Result<String, ConfigError> {
    fs::read_to_string(path).map_err(|cause| ConfigError::Read { path: path.into(), cause })
}

pub(crate) fn load_toml<T: DeserializeOwned>(
    path: &Path,
    kind: &'static str,
) -> Result<T, ConfigError> {
    let text = read_text(path)?;
    toml::from_str::<VersionField>(&text)
        .map_or(Ok(()), |field| field.check_version(path, FORMAT_VERSION))?;
    // The error's own rendering quotes the line, which could be a key file's secret.
    toml::from_str(&text).map_err(|error| {
        let offset = error.span().map_or(0, |span| span.start);
        let line = 1 + text.bytes().take(offset).filter(|byte| *byte == b'\n').count();
        let reason = format!("line {line}: {}", error.message().trim_end());
        ConfigError::Malformed { path: path.into(), kind, reason }
    })
}

pub(crate) fn save_toml(path: &Path, value: &impl Serialize) -> Result<(), ConfigError> {
    let text = toml::to_string(value).map_err(|error| ConfigError::Write {
        path: path.into(),
        cause: io::Error::other(error),
    })?;
    write_atomically(path, text.as_bytes(), PUBLIC_MODE)
}

/// Interprets each of `paths` relative to the directory of `config_file`.
pub(crate) fn resolve_paths<const N: usize>(config_file: &Path, paths: [&mut PathBuf; N]) {
    for path in paths {
        *path = get_parent_directory(config_file).join(&path);
    }
}

/// Returns the directory that holds `path`, which is `.` for a bare file name.
pub fn get_parent_directory(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}
