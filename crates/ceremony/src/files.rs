//! Public JSON files, which may come from anyone.

use std::fs::File;
use std::io::{ErrorKind, Read};
use std::path::Path;

use pelham_config::{ConfigError, PUBLIC_MODE, write_atomically};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

const FORMAT_VERSION: u32 = 1;
/// The largest file from another party. A dealing among 256 members has about 130 KiB.
pub const MAX_FOREIGN_FILE_BYTES: u64 = 1 << 20;

#[derive(Serialize, Deserialize)]
struct Versioned<Content> {
    format_version: u32,
    content: Content,
}

pub fn save_json(path: &Path, content: &impl Serialize) -> Result<(), ConfigError> {
    let text = serde_json::to_vec_pretty(&Versioned { format_version: FORMAT_VERSION, content });
    write_atomically(path, &text.expect("ceremony files have only string keys"), PUBLIC_MODE)
}

pub fn load_json<T: DeserializeOwned>(path: &Path, max_bytes: u64) -> Result<T, ConfigError> {
    let text = read_limited(path, max_bytes)?;
    pelham_config::check_json_version(path, &text)?;
    let file: Versioned<T> =
        serde_json::from_slice(&text).map_err(|error| describe_error(path, error))?;
    Ok(file.content)
}

/// Loads a JSON array, of which each item is the content of a file for [`load_json`].
pub(crate) fn load_json_list<T: DeserializeOwned>(
    path: &Path,
    max_bytes: u64,
) -> Result<Vec<T>, ConfigError> {
    let files: Vec<Versioned<T>> = serde_json::from_slice(&read_limited(path, max_bytes)?)
        .map_err(|error| describe_error(path, error))?;
    let check_version = |(index, file): (usize, Versioned<T>)| match file.format_version {
        FORMAT_VERSION => Ok(file.content),
        version => Err(describe_error(
            path,
            format!("item {index} has the format version {version}, not {FORMAT_VERSION}"),
        )),
    };
    files.into_iter().enumerate().map(check_version).collect()
}

fn read_limited(path: &Path, max_bytes: u64) -> Result<Vec<u8>, ConfigError> {
    let mut text = Vec::new();
    File::open(path)
        .and_then(|file| file.take(max_bytes.saturating_add(1)).read_to_end(&mut text))
        .map_err(|cause| ConfigError::Read { path: path.into(), cause })?;
    match text.len() as u64 > max_bytes {
        true => Err(describe_error(path, format!("it exceeds {max_bytes} bytes"))),
        false => Ok(text),
    }
}

fn describe_error(path: &Path, reason: impl ToString) -> ConfigError {
    ConfigError::Malformed { path: path.into(), kind: "ceremony", reason: reason.to_string() }
}

/// Maps the error for a missing file to `None`.
pub fn allow_missing<T>(result: Result<T, ConfigError>) -> Result<Option<T>, ConfigError> {
    match result {
        Err(ConfigError::Read { cause, .. }) if cause.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}
