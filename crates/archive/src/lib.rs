//! Moves a validator's sealed segments to its bank's archive, and reads them back.
//!
//! [`ArchivedFileSystem`] wraps the data directory. It opens an archived segment like a local one,
//! so the log and the store need not know where a segment is. [`Archiver`] moves one in four steps:
//!
//! 1. It verifies the segment, and writes the same bytes as objects that did not exist before.
//! 2. It reads each object back, and compares every byte.
//! 3. It makes the catalog, which is in the data directory, durably list the segment. The
//!    same write records its damage, unless the verification has passed.
//! 4. It removes the local file.
//!
//! A crash between any two steps leaves a complete copy that the catalog or the directory names.
//! Nothing is ever deleted or changed in the archive. An object that exists with other content,
//! as after a restore from a backup, makes the series continue under a new random *generation*.
//!
//! [`Scanner`] probes every object again and again, and reports lost segments to the store, whose
//! scrubber reads their content.
//!
//! Opening reads nothing from the archive. Only [`RemoteBackend`] has a clock.

#![forbid(unsafe_code)]

mod archived_file;
mod archiver;
mod backend;
mod bucket;
mod catalog;
mod chunk_importer;
mod concurrency;
mod credentials;
mod directory;
mod environment;
mod file_system;
mod generations;
mod lost_segments;
mod mount_check;
mod object;
mod object_timeout;
mod read_ahead;
mod read_limiter;
mod remote;
#[cfg(feature = "s3-server")]
pub mod s3_server;
mod scanner;
#[cfg(feature = "testing")]
pub mod testing;

pub use archiver::{
    Archiver, choose_segment_bytes, measure_hot_bytes, measure_id_bytes, reserve_space,
};
pub use backend::ArchiveBackend;
pub use chunk_importer::ChunkImporter;
pub use credentials::get_restart_variable;
pub use file_system::ArchivedFileSystem;
pub use mount_check::MountCheck;
pub use object::ArchiveOwner;
pub use read_limiter::MAX_CONCURRENT_READS;
pub use remote::{InvalidArchive, RemoteBackend};
pub use scanner::Scanner;
