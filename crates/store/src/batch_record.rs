//! A batch's record in the validator's log.
//!
//! The record is the Borsh encoding of the tag, the format version, the batch's id, whether it has
//! chunks, the bundles' digests, the batch, and this validator's chunks.

use std::sync::Arc;

use borsh::BorshDeserialize;
use pelham_crypto::erasure::Chunk;
use pelham_storage::{LogLocation, StorageError};
use pelham_types::{BatchId, HashedBatch, wire};

use crate::error::Result;

/// The name of the validator's log.
pub const LOG_NAME: &str = "log";
/// The first byte of a batch's record. Other records of the log start with other bytes.
pub const BATCH_RECORD_TAG: u8 = 0;
const RECORD_PREFIX: [u8; 2] = [BATCH_RECORD_TAG, 1];

/// A batch whose record is synced.
#[derive(Clone, Debug)]
pub struct StoredBatch {
    /// The batch's name and digest.
    pub id: BatchId,
    /// The location of the record.
    pub location: LogLocation,
    /// Whether the record holds this validator's chunk of each bundle.
    pub has_chunks: bool,
    /// The batch, or `None` if it must be read from the log.
    pub cached: Option<Arc<HashedBatch>>,
}

/// Appends the record of `batch` to `buffer`. `chunks` has this validator's chunk of each bundle,
/// or is empty if the batch was fetched without chunks.
pub fn encode_batch_record(buffer: &mut Vec<u8>, batch: &HashedBatch, chunks: &[Chunk]) {
    let has_chunks = chunks.len() == batch.batch.bundles.len();
    let HashedBatch { id, bundle_digests, batch } = batch;
    wire::append_value(buffer, &(RECORD_PREFIX, id, has_chunks, bundle_digests, batch, chunks));
}

/// Returns the batch's id and whether the record has chunks, or `None` for another record type.
pub fn decode_batch_record_id(record: &[u8]) -> Option<(BatchId, bool)> {
    BorshDeserialize::deserialize(&mut record.strip_prefix(&RECORD_PREFIX)?).ok()
}

impl StoredBatch {
    /// Decodes the batch from the `record` at `location`.
    pub(crate) fn decode_batch(&self, mut record: &[u8]) -> Result<HashedBatch> {
        self.decode_prefix(&mut record)
    }

    /// Decodes the chunks from the `record` at `location`.
    pub(crate) fn decode_chunks(&self, mut record: &[u8]) -> Result<Vec<Chunk>> {
        self.decode_prefix(&mut record)?;
        borsh::from_slice(record).map_err(|_| self.create_damage_error().into())
    }

    fn decode_prefix(&self, record: &mut &[u8]) -> Result<HashedBatch> {
        match <([u8; 2], BatchId, bool, _, _)>::deserialize(record) {
            Ok((RECORD_PREFIX, id, _, bundle_digests, batch)) if id == self.id => {
                Ok(HashedBatch { batch, id, bundle_digests })
            }
            _ => Err(self.create_damage_error().into()),
        }
    }

    fn create_damage_error(&self) -> StorageError {
        let Self { location, id, .. } = self;
        StorageError::damaged(LOG_NAME, format!("{location:?} does not hold {:?}", id.name))
    }
}
