//! The crate's error type.

use std::{io, path::PathBuf};

use pelham_client::{ReadError, SubmitError};
use pelham_config::ConfigError;
use pelham_types::{AccountId, CurrencyCode, GenesisError, ValidatorIndex};
use pelham_validator::ValidatorError;

/// A cluster that cannot be created, started or stopped.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum ClusterError {
    #[error(transparent)]
    Config(#[from] ConfigError),
    #[error(transparent)]
    Genesis(#[from] GenesisError),
    #[error(transparent)]
    Validator(#[from] ValidatorError),
    #[error(transparent)]
    Submit(#[from] SubmitError),
    #[error(transparent)]
    Read(#[from] ReadError),
    #[error("the outcome of funding member {member} in {currency} is {outcome}")]
    NotFunded { member: AccountId, currency: CurrencyCode, outcome: &'static str },
    #[error("cannot {action}: {cause}")]
    Io { action: String, cause: io::Error },
    #[error("{0} is not empty and holds no cluster; choose a new or empty directory")]
    DirectoryNotEmpty(PathBuf),
    #[error("{0} has no genesis.json; create a cluster with `pelham cluster start`")]
    NotACluster(PathBuf),
    #[error("{host_count} hosts were given for {validator_count} validators; give one for each")]
    HostCount { host_count: usize, validator_count: usize },
    #[error("too few loopback ports between 10000 and 32000 are free; stop other clusters")]
    NoFreePorts,
    #[error("validator {index} has exited: {last_line}\nIts log is {log_file}")]
    Exited { index: ValidatorIndex, log_file: PathBuf, last_line: String },
    #[error("validator {index} is not ready after {timeout_s} s; see {log_file}")]
    NotReady { index: ValidatorIndex, timeout_s: u64, log_file: PathBuf },
}

impl ClusterError {
    /// Returns a function that wraps an I/O error with the `action` that failed.
    pub(crate) fn from_io<E: Into<io::Error>>(action: impl Into<String>) -> impl FnOnce(E) -> Self {
        move |cause| Self::Io { action: action.into(), cause: cause.into() }
    }
}
