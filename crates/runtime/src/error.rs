//! The crate's error type.

use std::io;

use pelham_config::ConfigError;
use pelham_execution::StoreError;
use pelham_storage::StorageError;
use pelham_tls::NetworkError;
use pelham_validator::{NetworkRestartError, ValidatorError};

/// Why a validator or an observer did not start, or stopped.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum RuntimeError {
    #[error(transparent)]
    Config(#[from] ConfigError),
    #[error(transparent)]
    InvalidArchive(#[from] pelham_archive::InvalidArchive),
    #[error(
        "{setting} {} is on tmpfs or ramfs, so it is not durable: a reboot erases votes and \
         payments; put it on a disk",
        path.display()
    )]
    VolatileStorage { setting: &'static str, path: std::path::PathBuf },
    #[error(transparent)]
    Network(#[from] NetworkError),
    #[error(transparent)]
    Mesh(#[from] pelham_mesh::MeshError),
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error(transparent)]
    Validator(#[from] ValidatorError),
    #[error(transparent)]
    NetworkRestart(#[from] NetworkRestartError),
    #[error("--absent names validator {0}, which is not in the genesis")]
    UnknownAbsentValidator(pelham_types::ValidatorIndex),
    #[error("cannot listen on status_address {address}: {cause}; set a free one")]
    StatusAddress { address: std::net::SocketAddr, cause: io::Error },
    #[error("cannot start a thread or a signal handler: {0}; check the process's resource limits")]
    Resources(io::Error),
    #[error("the committee is invalid: {0}")]
    InvalidEpoch(#[from] pelham_types::GenesisError),
    #[error(transparent)]
    Membership(#[from] pelham_resharing::MembershipError),
    #[error(
        "the key file has no share of the newest known epoch; in a network restart, repeat the \
         command with the others' files, and if that fails too, they pass --absent for this \
         validator, which recovers its share afterwards"
    )]
    NoShare,
    #[error(transparent)]
    Client(#[from] pelham_client::ReadError),
    #[error("--directory holds files that no observer has written; choose an empty directory")]
    NoObserverDirectory,
    #[error(
        "the certified block at height {height} has a bundle that its debtor did not sign, so more \
         than f validators are faulty; tell the operators, and keep the data directory"
    )]
    ForgedBundle { height: pelham_types::Height },
    #[error("{} exists; choose a new directory", .0.display())]
    FileExists(std::path::PathBuf),
    #[error(transparent)]
    InvalidValidator(#[from] pelham_types::CommitteeError),
}

impl RuntimeError {
    /// Returns whether a file of the data directory, or the next block, needs a later release.
    pub fn is_unsupported_version(&self) -> bool {
        let error = match self {
            Self::Store(StoreError::UpgradeRequired(_))
            | Self::Validator(ValidatorError::Store(StoreError::UpgradeRequired(_))) => {
                return true;
            }
            Self::Storage(error)
            | Self::Store(StoreError::Storage(error))
            | Self::Membership(pelham_resharing::MembershipError::Storage(error)) => error,
            Self::Validator(error)
            | Self::NetworkRestart(NetworkRestartError::Validator(error)) => match error {
                ValidatorError::Storage(error)
                | ValidatorError::Store(StoreError::Storage(error)) => error,
                error => return matches!(error, ValidatorError::UnreadableRecord),
            },
            _ => return false,
        };
        matches!(error, StorageError::UnsupportedVersion { .. })
    }

    /// Returns whether one of the validator's addresses is in use or not on this machine.
    pub(crate) fn is_listen_failure(&self) -> bool {
        matches!(
            self,
            Self::StatusAddress { .. }
                | Self::Network(NetworkError::Bind { .. })
                | Self::Mesh(pelham_mesh::MeshError::Bind { .. })
        )
    }
}
