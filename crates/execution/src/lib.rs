//! A validator's executed ledger: its files, its checkpoints and everything that reads them.
//!
//! [`open_store`] returns the single writer, [`Executor`], and the shared reader, [`Store`]. That
//! reads the ledger, and holds [`PendingData`], [`ChunkCaches`], [`ArchiveState`] and [`ChunkRepair`].
//!
//! - Batches are written once, to the validator's log. The history files hold, for each height,
//!   the block, its batches' log locations, one byte for each instruction's outcome, the header
//!   and the certificate. An old block's entries are rebuilt from those and checked against the
//!   header, so a damaged file gives an error and never a wrong answer.
//! - The files are synced only by checkpoints. After a crash the store reopens at its last
//!   checkpoint, and the validator feeds it the later blocks again. Opening reads a constant
//!   amount of data, and all caches have a size limit.
//! - Execution has two phases. *Preparing* a block computes its results in memory, and may precede
//!   its finalization. Only *committing* it changes the index, the files and what reads return.
//! - The [`Scrubber`] finds damaged heights, the [`DamageReport`] lists them, and the
//!   [`HistoryFetcher`] replaces them like those below a snapshot.
//! - What open payments need from archived segments is [retained](Store::retain_open_payments) locally.
//! - A *certified* height has been executed here, and it or a later executed height has a
//!   certificate. Reads for clients never go above it.
//!
//! Apart from [`Audit`] and a large [`SnapshotInstaller`], the crate starts no thread and reads no
//! clock, so it is deterministic on a simulated disk.

#![forbid(unsafe_code)]

mod account_pages;
mod archive_state;
mod audit;
mod auxiliary_log;
mod backfill_requests;
mod batch_finder;
mod batch_record;
mod branch;
mod budget;
mod certificate_gaps;
mod checkpoint;
mod configuration;
mod damage;
mod error;
mod executed_block;
mod executor;
mod fetcher;
#[cfg(feature = "testing")]
pub mod generated_store;
mod height_set;
mod history;
mod id_chain_checks;
mod id_chain_recall;
mod id_lookups;
mod lost_heights;
mod old_ids;
mod open;
mod overflow;
mod peer_requests;
mod pending;
mod progress;
mod reads;
mod rebuild;
mod receipts;
mod recent_batches;
mod repair;
mod replay;
mod retained;
mod scrubber;
mod sealing;
mod slices;
mod slot_file;
mod snapshot;
mod store;
#[cfg(feature = "testing")]
pub mod testing;
mod upgrade;

pub use archive_state::ArchiveState;
pub use audit::{Audit, AuditError, AuditReport, AuditState};
pub use batch_record::{
    BATCH_RECORD_TAG, BatchWriter, LOG_NAME, StoredBatch, decode_batch_record_id, has_signed_code,
};
pub use budget::MAX_RESPONSE_BYTES;
pub use checkpoint::{Checkpoint, INDEX_NAME, read_checkpoint_height};
pub use damage::DamageReport;
pub use error::StoreError;
pub use executed_block::{ExecutedBlock, ExecutedBundle, PayloadCommitment};
pub use executor::{ExecutionResult, ExecutionTask, Executor, StoreJob};
pub use fetcher::{BackfillBlock, HistoryFetcher};
pub use history::ID_CHAIN_NAME;
pub use id_lookups::IdLookupJob;
pub use lost_heights::LostHeights;
pub use open::{StoreConfig, open_store, open_store_with_config};
pub use pending::PendingData;
pub use progress::ExecutionProgress;
pub use rebuild::{discard_store, recover_log};
pub use repair::{CHUNK_LOG_NAMES, ChunkRepair, MissingBatch, RepairedBatch};
pub use retained::LocatedEntry;
pub use scrubber::{SCRUB_STEPS_PER_SECOND, ScrubContext, Scrubber};
pub use sealing::{SealedCounts, read_sealed_counts};
pub use slices::ChunkCaches;
pub use snapshot::{SnapshotHead, SnapshotInstaller, SnapshotOffer};
pub use store::Store;
