//! Byte-level storage for a validator.
//!
//! - [`FileSystem`] is the only access to the disk, so a simulator can replace it.
//! - [`Log`] is the append-only, checksummed record of everything that must survive a crash.
//! - [`IdIndex`] maps every transfer ID to a sequence number, exactly and for ever.
//! - [`SegmentedFile`] is a file whose start can move to an archive.
//! - [`state_file`] replaces small files atomically.
//!
//! Nothing here reads a clock or draws entropy except through [`FileSystem`], and only a large
//! [`IdIndexImporter`] starts threads.

mod archive_wait;
mod cache;
mod error;
mod file_system;
mod id_index;
mod log;
mod segment_name;
mod segmented_file;
mod set_aside;
pub mod state_file;

pub use archive_wait::{add_archive_wait, measure_archive_wait};
pub use cache::BoundedCache;
pub use error::{ArchiveFailure, IoContext, Result, StorageError};
pub use file_system::{Access, DiskFileSystem, File, FileSystem, PAGE_BYTES, ReadOnlyFileSystem};
pub use id_index::{
    EntrySetDigest, IdIndex, IdIndexConfig, IdIndexImporter, IdIndexReader, IdIndexStatistics,
    IdLookup, IndexScan, Job, StagedEntries,
};
pub use log::{Log, LogLocation, LogPosition, LogReader, SyncJob, Synced};
pub use segment_name::Series;
pub use segmented_file::SegmentedFile;
pub use set_aside::set_aside_files;
