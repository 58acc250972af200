//! The crate's error type.

use pelham_ledger::{ExecutionError, UpgradeRequired};
use pelham_storage::StorageError;
use pelham_types::{BlockId, Digest, Height, ValidatorIndex};

pub(crate) type Result<T> = std::result::Result<T, StoreError>;

/// A failure to execute a block or to read the history.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum StoreError {
    /// The data directory has the files of two stores.
    #[error(
        "the checkpoint at height {checkpoint_height} precedes the snapshot at height \
         {snapshot_height}, as after a backup was copied over a data directory; move the data \
         directory away, and restore the backup into an empty one"
    )]
    CheckpointBelowSnapshot {
        /// The executed height of the checkpoint.
        checkpoint_height: Height,
        /// The height of the snapshot that the backfilled files belong to.
        snapshot_height: Height,
    },
    /// It is not damage, for which the store would discard its certificates and sign those heights again.
    #[error(
        "the checkpoint has a valid checksum, but this program cannot decode it ({0}); start the \
         program that wrote it, or keep the data directory for diagnosis and restart with an empty one"
    )]
    UndecodableCheckpoint(std::io::Error),
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error(transparent)]
    UpgradeRequired(#[from] UpgradeRequired),
    /// A read has failed that the fetcher needs for `height`. No write has, so it may start again.
    #[error("cannot read height {height}: {cause}")]
    BlockReadFailed { height: Height, cause: Box<StoreError> },
    #[error(
        "the header executed at height {height} has digest {own_digest}, but the network \
         certified {certified_digest}; keep the data directory for diagnosis, and restart with an \
         empty one"
    )]
    Diverged { height: Height, own_digest: Digest, certified_digest: Digest },
    #[error(
        "the data directory belongs to network {found}, but the genesis file is of network \
         {expected}; correct the data directory or the genesis file in the configuration"
    )]
    WrongNetwork { found: Digest, expected: Digest },
    #[error(
        "the data directory belongs to validator {found}, not {expected}; use this validator's own \
         directory or an empty one"
    )]
    WrongValidator { found: ValidatorIndex, expected: ValidatorIndex },
    #[error(
        "the task for height {height} does not extend the last executed block {last_block:?}, or a \
         prepared one, with the batches that its block lists"
    )]
    InvalidTask { height: Height, last_block: BlockId },
    #[error(
        "no certificate is stored within {distance} heights of {height}; use another validator"
    )]
    CertificateTooDistant { height: Height, distance: u64 },
    #[error("the validator has not finished replaying its log; retry later")]
    LogNotAttached,
}

impl From<ExecutionError<StorageError>> for StoreError {
    fn from(error: ExecutionError<StorageError>) -> Self {
        match error {
            ExecutionError::UpgradeRequired(error) => error.into(),
            ExecutionError::Index(error) => error.into(),
        }
    }
}

impl StoreError {
    /// Returns whether the read failed only because the validator is starting or backfilling.
    pub fn is_expected(&self) -> bool {
        matches!(self, Self::LogNotAttached | Self::Storage(StorageError::NotBackfilled))
    }

    /// Returns whether this is a local I/O error that shows no damage, such as `EACCES`.
    pub fn is_non_media_io_error(&self) -> bool {
        matches!(self, Self::Storage(error @ StorageError::Io { .. }) if !error.is_data_loss())
    }

    /// Calls [`StorageError::is_data_loss`].
    pub(crate) fn is_data_loss(&self) -> bool {
        matches!(self, Self::Storage(error) if error.is_data_loss())
    }

    /// Returns whether the archive has not answered.
    pub(crate) fn is_archive_failure(&self) -> bool {
        matches!(self, Self::Storage(error @ StorageError::Archive(_)) if !error.is_damage())
    }

    pub(crate) fn into_read_failure(self, height: Height) -> Self {
        Self::BlockReadFailed { height, cause: self.into() }
    }
}
