//! The crate's error type.

use std::{io, path::PathBuf};

use pelham_types::GenesisError;

/// A file that cannot be read, written or used.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum ConfigError {
    #[error("cannot read {path}: {cause}; check the path and its permissions")]
    Read { path: PathBuf, cause: io::Error },
    #[error("cannot write {path}: {cause}; check the directory's permissions and free space")]
    Write { path: PathBuf, cause: io::Error },
    #[error("{path} is not a valid {kind} file: {reason}")]
    Malformed { path: PathBuf, kind: &'static str, reason: String },
    #[error(
        "{path} has format_version {version}, but this program reads version {max_version} at \
         most; upgrade it"
    )]
    UnsupportedVersion { path: PathBuf, version: u32, max_version: u32 },
    #[error(
        "{path} has mode {mode:04o}, so other users can access it; run `chmod 600 {path}`, or give \
         it mode 0440, the owner root and a group of this process"
    )]
    ExposedSecret { path: PathBuf, mode: u32 },
    #[error("the genesis file {path} is invalid: {cause}")]
    InvalidGenesis { path: PathBuf, cause: GenesisError },
    #[error(
        "the key in {key_file} belongs to no member of {genesis_file}; check that both files \
         come from the same network"
    )]
    UnknownKey { key_file: PathBuf, genesis_file: PathBuf },
}
