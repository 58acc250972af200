//! Small files that are replaced atomically.
//!
//! The format is the magic `PLHM`, the caller's `u32` version, the payload, and an XXH3-64 checksum
//! of all that. Integers are little-endian.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use twox_hash::XxHash3_64;

use crate::error::IoContext;
use crate::{Access, FileSystem, Result, StorageError};

const MAGIC: &[u8; 4] = b"PLHM";
/// Bounds the allocation for a file whose length is corrupt.
const MAX_FILE_BYTES: u64 = 1 << 30;

/// Durably replaces the file `name`. After a crash it holds either the old or the new `payload`.
pub fn write_atomically(
    file_system: &dyn FileSystem,
    name: &str,
    version: u32,
    payload: &[u8],
) -> Result<()> {
    write_contents(file_system, name, &encode_contents(version, payload))
}

/// Like [`write_atomically`], for `contents` in any format.
pub fn write_contents(file_system: &dyn FileSystem, name: &str, contents: &[u8]) -> Result<()> {
    if contents.len() as u64 > MAX_FILE_BYTES {
        return Err(StorageError::invalid_request(name, "the payload exceeds 1 GiB"));
    }
    let temporary_name = format!("{name}.tmp");
    let file = file_system.create_file(&temporary_name, Access::Buffered).for_file(name)?;
    file.write_all_at(contents, 0).for_file(name)?;
    file.sync_data().for_file(name)?;
    file_system.rename_file(&temporary_name, name).for_file(name)?;
    file_system.sync_directory().for_file(name)
}

/// Returns the payload of the file `name`, or `None` if there is no such file.
///
/// The payload is durable even if its writer was killed before it synced the directory.
pub fn read(file_system: &dyn FileSystem, name: &str, version: u32) -> Result<Option<Vec<u8>>> {
    file_system.sync_directory().for_file(name)?;
    let Some(contents) = read_contents(file_system, name)? else { return Ok(None) };
    Ok(Some(decode_contents(name, version, &contents)?.to_vec()))
}

/// Returns all bytes of the file `name`, or `None` if there is no such file.
pub fn read_contents(file_system: &dyn FileSystem, name: &str) -> Result<Option<Vec<u8>>> {
    let file = match file_system.open_file(name, Access::Buffered) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        result => result.for_file(name)?,
    };
    let mut contents = vec![0; file.get_length().for_file(name)?.min(MAX_FILE_BYTES) as usize];
    file.read_exact_at(&mut contents, 0).for_file(name)?;
    Ok(Some(contents))
}

/// Calls [`write_atomically`] with the Borsh encoding of `value`.
pub fn write_value(
    file_system: &dyn FileSystem,
    name: &str,
    version: u32,
    value: &impl BorshSerialize,
) -> Result<()> {
    write_atomically(file_system, name, version, &borsh::to_vec(value).for_file(name)?)
}

/// Returns the name of the second copy of the file `name`.
pub fn get_copy_name(name: &str) -> String {
    format!("{name}.copy")
}

/// Like [`write_value`], and then writes the copy from which [`reconcile_copy`] restores the file.
pub fn write_with_copy(
    file_system: &dyn FileSystem,
    name: &str,
    version: u32,
    value: &impl BorshSerialize,
) -> Result<()> {
    write_value(file_system, name, version, value)?;
    write_value(file_system, &get_copy_name(name), version, value)
}

/// Durably removes the file `name`, after the copy that would restore it.
pub fn remove_with_copy(file_system: &dyn FileSystem, name: &str) -> Result<()> {
    [&get_copy_name(name), name].into_iter().try_for_each(|name| {
        file_system.remove_file(name).and_then(|()| file_system.sync_directory()).for_file(name)
    })
}

/// Restores the file `name` from its copy if it is missing or unreadable, and otherwise makes the
/// copy equal to it. Returns whether it has restored the file.
pub fn reconcile_copy(file_system: &dyn FileSystem, name: &str) -> Result<bool> {
    let read_valid = |name: &str| match read_contents(file_system, name) {
        Err(error) if error.get_unreadable_file().is_some() => Ok(None),
        result => result.map(|contents| contents.filter(|x| split_contents(x).is_some())),
    };
    let copy_name = get_copy_name(name);
    match (read_valid(name)?, read_valid(&copy_name)?) {
        (None, Some(copy)) => write_contents(file_system, name, &copy).map(|()| true),
        (Some(contents), copy) if copy.as_ref() != Some(&contents) => {
            write_contents(file_system, &copy_name, &contents).map(|()| false)
        }
        _ => Ok(false),
    }
}

/// Calls [`read`] and decodes the payload with Borsh.
pub fn read_value<T: BorshDeserialize>(
    file_system: &dyn FileSystem,
    name: &str,
    version: u32,
) -> Result<Option<T>> {
    read(file_system, name, version)?
        .map(|payload| borsh::from_slice(&payload))
        .transpose()
        .map_err(|error| StorageError::damaged(name, error.to_string()))
}

/// Returns the content of a file that holds `payload`.
pub fn encode_contents(version: u32, payload: &[u8]) -> Vec<u8> {
    let mut contents = [MAGIC, &version.to_le_bytes(), payload].concat();
    contents.extend(XxHash3_64::oneshot(&contents).to_le_bytes());
    contents
}

/// Returns the payload in the `contents` of the file `name`.
pub fn decode_contents<'a>(name: &str, version: u32, contents: &'a [u8]) -> Result<&'a [u8]> {
    let (found, payload) = split_contents(contents)
        .ok_or_else(|| StorageError::damaged(name, "the checksum does not match"))?;
    if found != version {
        let file = name.to_owned();
        return Err(StorageError::UnsupportedVersion { file, found, expected: version });
    }
    Ok(payload)
}

fn split_contents(contents: &[u8]) -> Option<(u32, &[u8])> {
    let (body, checksum) = contents.split_last_chunk()?;
    let (version, payload) = body.strip_prefix(MAGIC)?.split_first_chunk()?;
    (XxHash3_64::oneshot(body) == u64::from_le_bytes(*checksum))
        .then_some((u32::from_le_bytes(*version), payload))
}
