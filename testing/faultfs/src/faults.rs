//! The fault settings and counters that a file system shares with its files.

use std::io;
use std::path::PathBuf;

use crate::memory_disk::EIO;

/// The injected faults, and the counters on which they depend.
#[derive(Debug, Default)]
pub(crate) struct Faults {
    pub capacity_bytes: Option<u64>,
    /// The total length of the files that have a name.
    pub used_bytes: u64,
    pub written_bytes: u64,
    /// The number of mutating operations that still succeed.
    pub remaining_operations: Option<u64>,
    pub is_sync_failing: bool,
    pub is_sync_ignored: bool,
    /// The number of syncs of files that still succeed.
    pub remaining_file_syncs: Option<u64>,
    /// The real directory of the spill files. Without it, all unsynced writes stay in memory.
    pub spill_directory: Option<PathBuf>,
}

impl Faults {
    /// Counts one mutating operation, or fails if none remains.
    pub fn start_operation(&mut self) -> io::Result<()> {
        if let Some(count) = &mut self.remaining_operations {
            *count =
                count.checked_sub(1).ok_or_else(|| io::Error::other("injected I/O failure"))?;
        }
        Ok(())
    }

    /// Fails if syncs are set to fail. Otherwise returns whether the sync takes effect.
    pub fn check_sync(&self) -> io::Result<bool> {
        if self.is_sync_failing {
            return Err(io::Error::other("injected fsync failure"));
        }
        Ok(!self.is_sync_ignored)
    }

    /// Like [`Self::check_sync`], for the sync of a file.
    pub fn check_file_sync(&mut self) -> io::Result<bool> {
        if let Some(count) = &mut self.remaining_file_syncs {
            *count = count.checked_sub(1).ok_or_else(|| io::Error::from_raw_os_error(EIO))?;
        }
        self.check_sync()
    }

    pub fn get_free_bytes(&self) -> u64 {
        self.capacity_bytes.unwrap_or(u64::MAX).saturating_sub(self.used_bytes)
    }
}
