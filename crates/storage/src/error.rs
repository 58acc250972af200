//! The error type of every storage operation.

use std::io;
use std::path::PathBuf;

/// The result of a storage operation.
pub type Result<T> = std::result::Result<T, StorageError>;

/// Why a storage operation failed.
#[derive(Debug, thiserror::Error)]
pub enum StorageError {
    /// The log or state file was never created, or was deleted.
    #[error("{file} is missing from the data directory")]
    Missing {
        /// The name of the file.
        file: String,
    },
    /// Data that was synced is absent or fails its checksum.
    #[error("{file} is damaged: {reason}")]
    Damaged {
        /// The name of the file.
        file: String,
        /// The check that failed.
        reason: String,
    },
    /// The file is intact, but was written in another format version.
    #[error("{file} has format version {found}, not {expected}; run the release that wrote it")]
    UnsupportedVersion {
        /// The name of the file.
        file: String,
        /// The version in the file.
        found: u32,
        /// The version that this release reads.
        expected: u32,
    },
    /// Another process holds the lock on the data directory.
    #[error("data directory {} is in use by another process; stop that process or choose another directory", directory.display())]
    Locked {
        /// The data directory.
        directory: PathBuf,
    },
    /// The disk or the quota is exhausted.
    #[error(
        "the disk is full, so {file} cannot be written; enlarge it or free space outside the data \
         directory, and restart"
    )]
    DiskFull {
        /// The name of the file.
        file: String,
    },
    /// The operating system reported an error.
    #[error("I/O on {file} failed: {cause}; check the disk and its permissions, then restart")]
    Io {
        /// The name of the file.
        file: String,
        /// The error of the operating system.
        cause: io::Error,
    },
    /// The file has moved to the archive, which cannot provide it. The data directory is intact.
    #[error(transparent)]
    Archive(#[from] ArchiveFailure),
    /// The data precedes the snapshot from which the directory started, and has not arrived yet.
    #[error("this validator has not yet backfilled that part of the history; use another one")]
    NotBackfilled,
    /// An earlier write failed, so the state on disk is unknown until it is reopened.
    #[error("{file} is unusable after an earlier write error; restart to reopen it")]
    Poisoned {
        /// The name of the log or index.
        file: String,
    },
    /// The caller broke a precondition or a limit.
    #[error("invalid request to {file}: {reason}")]
    InvalidRequest {
        /// The name of the log or index.
        file: String,
        /// The precondition or limit.
        reason: String,
    },
}

/// Why an archive did not store or return an object. It travels inside an [`io::Error`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ArchiveFailure {
    /// The request failed, and may succeed later.
    #[error("the archive is unavailable: {0}")]
    Unavailable(String),
    /// The request got no answer in time, which is no evidence about its object.
    #[error("the archive is unavailable: {0}")]
    TimedOut(String),
    /// The object is absent or fails its checksum.
    #[error("archive object {key} is damaged: {reason}")]
    Damaged {
        /// The object's path below `archive_url`.
        key: String,
        /// The check that failed.
        reason: String,
    },
}

impl StorageError {
    /// Returns [`StorageError::Damaged`].
    pub fn damaged(file: &str, reason: impl Into<String>) -> Self {
        Self::Damaged { file: file.to_owned(), reason: reason.into() }
    }

    /// Returns whether a file or an archive object is damaged, so that a retry cannot succeed.
    pub fn is_damage(&self) -> bool {
        matches!(self, Self::Damaged { .. } | Self::Archive(ArchiveFailure::Damaged { .. }))
    }

    /// Returns whether the data of a read is lost: it is damage, or the disk cannot read a sector.
    pub fn is_data_loss(&self) -> bool {
        self.is_damage() || self.get_unreadable_file().is_some()
    }

    /// Returns the local file that a read has found damaged, missing or on an unreadable sector.
    pub fn get_unreadable_file(&self) -> Option<&str> {
        /// `EIO`, and the `EBADMSG` and `EUCLEAN` of a file system's own checks.
        const MEDIA_ERRORS: [i32; 3] = [5, 74, 117];
        match self {
            Self::Damaged { file, .. } => Some(file),
            Self::Io { file, cause } => {
                MEDIA_ERRORS.contains(&cause.raw_os_error()?).then_some(file)
            }
            _ => None,
        }
    }

    /// Converts the error of a file that other data refers to.
    pub fn treat_missing_as_damaged(self) -> Self {
        match self {
            Self::Missing { file } => Self::damaged(&file, "it is missing"),
            error => error,
        }
    }

    pub(crate) fn invalid_request(file: &str, reason: impl Into<String>) -> Self {
        Self::InvalidRequest { file: file.to_owned(), reason: reason.into() }
    }
}

/// Attaches a file name to an I/O error.
pub trait IoContext<T> {
    /// Converts the error. An absent or short `file` is damage, because other data refers to it.
    fn for_file(self, file: &str) -> Result<T>;
}

impl<T> IoContext<T> for io::Result<T> {
    fn for_file(self, file: &str) -> Result<T> {
        self.map_err(|cause| match cause.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => {
                StorageError::DiskFull { file: file.to_owned() }
            }
            io::ErrorKind::NotFound => StorageError::damaged(file, "the file does not exist"),
            io::ErrorKind::UnexpectedEof => StorageError::damaged(file, "the file is truncated"),
            _ => match cause.downcast::<ArchiveFailure>() {
                Ok(failure) => failure.into(),
                Err(cause) => StorageError::Io { file: file.to_owned(), cause },
            },
        })
    }
}
