//! Changes to the data directory of a validator that is not running, and to its archive.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::FileExt,
    path::Path,
};

use nix::fcntl::{AT_FDCWD, RenameFlags, renameat2};
use pelham_execution::LOG_NAME;

use crate::scratch::copy_directory;

pub fn wipe_disk(data_directory: &Path) -> io::Result<()> {
    fs::remove_dir_all(data_directory)?;
    fs::create_dir(data_directory)
}

/// During an outage a regular file takes the place of the archive's directory. The exchange is atomic,
/// so the validator never finds the path free.
pub fn switch_archive(directory: &Path, is_available: bool) -> io::Result<()> {
    if fs::metadata(directory)?.is_dir() == is_available {
        return Ok(());
    }
    let spare = directory.with_extension("outage");
    if !is_available {
        File::create(&spare)?;
    }
    Ok(renameat2(AT_FDCWD, directory, AT_FDCWD, &spare, RenameFlags::RENAME_EXCHANGE)?)
}

pub fn save_snapshot(data_directory: &Path) -> io::Result<()> {
    let snapshot = data_directory.with_extension("snapshot");
    if snapshot.exists() {
        fs::remove_dir_all(&snapshot)?;
    }
    copy_directory(data_directory, &snapshot)
}

pub fn restore_snapshot(data_directory: &Path) -> io::Result<()> {
    wipe_disk(data_directory)?;
    copy_directory(&data_directory.with_extension("snapshot"), data_directory)
}

/// Inverts a non-zero byte in the middle of the written part of the newest non-empty log segment.
pub fn corrupt_log(data_directory: &Path) -> io::Result<()> {
    let mut names = Vec::new();
    for entry in fs::read_dir(data_directory)? {
        names.push(entry?.file_name().to_string_lossy().into_owned());
    }
    names.retain(|name| name.starts_with(LOG_NAME) && name.ends_with(".segment"));
    names.sort_unstable();
    for path in names.iter().rev().map(|name| data_directory.join(name)) {
        let bytes = fs::read(&path)?;
        let last_offset = bytes.iter().rposition(|byte| *byte != 0).unwrap_or(0);
        if let Some(offset) = (last_offset / 2..bytes.len()).find(|offset| bytes[*offset] != 0) {
            let file = File::options().write(true).open(&path)?;
            return file.write_all_at(&[!bytes[offset]], offset as u64);
        }
    }
    Ok(())
}
