//! The `format_version` of the JSON and TOML files.
//!
//! It is read before the rest of a file, because a later version may have other fields.

use std::path::Path;

use serde::Deserialize;

use crate::ConfigError;

/// The version of the configuration and evidence formats, and of most key files.
pub(crate) const FORMAT_VERSION: u32 = 1;
/// Version 2 adds fields to a validator's key file.
pub(crate) const MAX_KEY_FORMAT_VERSION: u32 = 2;

/// The one field that every version of a file has in common.
#[derive(Deserialize)]
pub(crate) struct VersionField {
    #[serde(default = "get_format_version")]
    format_version: u32,
}

impl VersionField {
    pub fn check_version(self, path: &Path, max_version: u32) -> Result<(), ConfigError> {
        match self.format_version {
            version if (1..=max_version).contains(&version) => Ok(()),
            version => {
                Err(ConfigError::UnsupportedVersion { path: path.into(), version, max_version })
            }
        }
    }
}

/// Refuses `content`, the JSON file at `path`, if it has an unsupported `format_version`.
///
/// Malformed content passes, and is left to the caller's parser.
pub fn check_json_version(path: &Path, content: &[u8]) -> Result<(), ConfigError> {
    check_json_version_up_to(path, content, FORMAT_VERSION)
}

/// Like [`check_json_version`], for a file that has the versions 1 to `max_version`.
pub fn check_json_version_up_to(
    path: &Path,
    content: &[u8],
    max_version: u32,
) -> Result<(), ConfigError> {
    serde_json::from_slice::<VersionField>(content)
        .map_or(Ok(()), |field| field.check_version(path, max_version))
}

pub(crate) fn get_format_version() -> u32 {
    FORMAT_VERSION
}
