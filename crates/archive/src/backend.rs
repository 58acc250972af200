//! The interface to an object store. It cannot delete or replace an object.

use std::{error::Error, fmt::Debug, ops::Range};

use bytes::Bytes;
use pelham_storage::ArchiveFailure;

pub(crate) type ArchiveResult<T> = Result<T, ArchiveFailure>;

/// A key, and a range of that object's bytes.
pub(crate) type ObjectRange = (String, Range<u64>);

/// A store of immutable objects. Every method returns within a timeout.
pub trait ArchiveBackend: Debug + Send + Sync {
    /// Durably stores `content` as `key`, unless that object exists.
    fn create_object(&self, key: &str, content: Bytes) -> ArchiveResult<()>;

    /// Returns whether the object `key` exists.
    fn has_object(&self, key: &str) -> ArchiveResult<bool>;

    /// Returns the names of the objects and directories in `directory`, in any order. An absent
    /// directory is empty.
    fn list_names(&self, directory: &str) -> ArchiveResult<Vec<String>>;

    /// Returns the whole object `key`, for verification.
    fn read_object(&self, key: &str) -> ArchiveResult<Bytes>;

    /// Returns the existing bytes of `range`. It sends a request whatever earlier reads have found,
    /// so its failure is evidence about this object.
    fn probe_range(&self, range: &ObjectRange) -> ArchiveResult<Bytes>;

    /// Returns the existing bytes of `needed`, and then of each of `optional`, which are empty after
    /// a failure. The requests overlap. It may refuse at once during an outage.
    fn read_ranges(
        &self,
        needed: &ObjectRange,
        optional: &[ObjectRange],
    ) -> ArchiveResult<Vec<Bytes>>;

    /// Blocks for as long as [`Self::read_ranges`] refuses all reads after a failure.
    fn wait_for_retry(&self) {}
}

/// Returns the message of `error`, followed by each cause that it omits.
pub(crate) fn describe_error(error: &dyn Error) -> String {
    let causes = std::iter::successors(error.source(), |&cause| cause.source());
    causes.map(ToString::to_string).fold(error.to_string(), |message, cause| {
        if message.contains(&cause) { message } else { format!("{message}: {cause}") }
    })
}

pub(crate) fn create_damage_error(key: &str, reason: &str) -> ArchiveFailure {
    ArchiveFailure::Damaged { key: key.into(), reason: reason.into() }
}

/// Reads the object `key`, which has just been created. The inner error means that it is not visible
/// yet, which is no damage.
pub(crate) fn read_new_object(
    backend: &dyn ArchiveBackend,
    key: &str,
) -> ArchiveResult<ArchiveResult<Bytes>> {
    match backend.read_object(key) {
        Err(ArchiveFailure::Damaged { .. }) => {
            Ok(Err(ArchiveFailure::Unavailable(format!("the new object {key} is not visible yet"))))
        }
        result => result.map(Ok),
    }
}
