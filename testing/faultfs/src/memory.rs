//! The deterministic file system of the simulator.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use pelham_storage::{Access, File, FileSystem};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::VolatileFileSystem;
use crate::memory_disk::{MemoryDisk, MemoryFile};

/// The durable contents of a [`MemoryFileSystem`] at one time, like a backup.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Snapshot {
    files: BTreeMap<String, Vec<u8>>,
}

/// A file system in memory, whose behavior depends only on its seeds and the calls made.
///
/// Dropping the users of the file system without calling [`Self::lose_power`] models `kill -9`.
#[derive(Debug)]
pub struct MemoryFileSystem {
    disk: Arc<MemoryDisk>,
    cache: VolatileFileSystem,
}

impl MemoryFileSystem {
    /// Creates an empty file system. `seed` determines the results of `generate_salt`.
    pub fn new(seed: u64) -> Arc<Self> {
        let disk = Arc::new(MemoryDisk::new(seed));
        Arc::new(Self { cache: VolatileFileSystem::new(disk.clone()), disk })
    }

    /// Drops, tears or keeps each unsynced write and directory change independently, as `seed`
    /// determines. Invalidates open handles and cancels [`Self::fail_after_operations`].
    pub fn lose_power(&self, seed: u64) {
        self.restart(seed, |_| {});
    }

    /// Copies the durable contents.
    pub fn take_snapshot(&self) -> Snapshot {
        let files = self.disk.files.lock();
        Snapshot {
            files: files
                .iter()
                .map(|(name, file)| (name.clone(), file.bytes.lock().clone()))
                .collect(),
        }
    }

    /// Loses power and replaces the contents with `snapshot`.
    pub fn restore_snapshot(&self, snapshot: &Snapshot) {
        let copy_file = |bytes: &Vec<u8>| {
            Arc::new(MemoryFile { bytes: Mutex::new(bytes.clone()), ..MemoryFile::default() })
        };
        let files = snapshot.files.iter().map(|(name, bytes)| (name.clone(), copy_file(bytes)));
        self.restart(0, |disk| *disk.files.lock() = files.collect());
    }

    /// Loses power and removes every file.
    pub fn wipe_disk(&self) {
        self.restore_snapshot(&Snapshot::default());
    }

    /// Inverts the durable byte at `offset` of the file `name`. Returns false if there is none.
    pub fn corrupt_byte(&self, name: &str, offset: u64) -> bool {
        let files = self.disk.files.lock();
        let invert_byte = |file: &Arc<MemoryFile>| {
            file.bytes.lock().get_mut(offset as usize).map(|byte| *byte = !*byte)
        };
        files.get(name).and_then(invert_byte).is_some()
    }

    /// Like [`Self::corrupt_byte`], once `read_count` reads have returned that byte.
    pub fn corrupt_byte_after_reads(&self, name: &str, offset: u64, read_count: u64) -> bool {
        let files = self.disk.files.lock();
        let file = files.get(name).filter(|file| offset < file.bytes.lock().len() as u64);
        file.map(|file| *file.pending_corruption.lock() = Some((offset, read_count))).is_some()
    }

    /// Makes reads of the durable byte at `offset` of the file `name` fail with `EIO`, until it is
    /// overwritten. Returns false if there is no such byte.
    pub fn fail_reads_at(&self, name: &str, offset: u64) -> bool {
        let files = self.disk.files.lock();
        let file = files.get(name).filter(|file| offset < file.bytes.lock().len() as u64);
        file.map(|file| *file.unreadable_offset.lock() = Some(offset)).is_some()
    }

    /// Like [`Self::fail_reads_at`]. A write to a part of that page fails too, as it does when the
    /// kernel must read the rest.
    pub fn fail_reads_and_partial_writes_at(&self, name: &str, offset: u64) -> bool {
        if let Some(file) = self.disk.files.lock().get(name) {
            *file.are_partial_writes_failing.lock() = true;
        }
        self.fail_reads_at(name, offset)
    }

    /// Makes the next read of the durable byte at `offset` of the file `name` fail with a timeout.
    /// Returns false if there is no such file.
    pub fn fail_next_read_at(&self, name: &str, offset: u64) -> bool {
        let files = self.disk.files.lock();
        files.get(name).map(|file| *file.timeout_offset.lock() = Some(offset)).is_some()
    }

    /// Returns the total length of all files.
    pub fn get_used_bytes(&self) -> u64 {
        self.cache.faults.lock().used_bytes
    }

    /// Makes writes fail with a full disk once the files total `capacity_bytes`.
    pub fn set_capacity(&self, capacity_bytes: Option<u64>) {
        self.cache.set_capacity(capacity_bytes);
    }

    /// Makes every sync fail. As on Linux, the affected writes stay readable until power loss,
    /// although no later sync makes them durable.
    pub fn set_sync_failing(&self, is_failing: bool) {
        self.cache.faults.lock().is_sync_failing = is_failing;
    }

    /// Makes the syncs of the file `name` fail with `EIO`. Returns false if there is no such file.
    pub fn fail_syncs_of(&self, name: &str) -> bool {
        self.disk.files.lock().get(name).map(|file| *file.are_syncs_failing.lock() = true).is_some()
    }

    /// Makes the syncs of files fail with `EIO` after `sync_count` more. Those of the directory succeed.
    pub fn fail_after_file_syncs(&self, sync_count: Option<u64>) {
        self.cache.faults.lock().remaining_file_syncs = sync_count;
    }

    /// Makes every sync succeed without effect. This plants a bug that a checker must detect.
    pub fn set_sync_ignored(&self, is_ignored: bool) {
        self.cache.faults.lock().is_sync_ignored = is_ignored;
    }

    /// Lets `operation_count` more mutating operations succeed and fails the rest, which stops a
    /// caller at an exact step, such as between a write and its sync. `None` removes the limit.
    pub fn fail_after_operations(&self, operation_count: Option<u64>) {
        self.cache.faults.lock().remaining_operations = operation_count;
    }

    fn restart(&self, seed: u64, change_disk: impl FnOnce(&MemoryDisk)) {
        self.fail_after_operations(None);
        self.cache
            .lose_power(&mut ChaCha8Rng::seed_from_u64(seed))
            .expect("memory I/O cannot fail");
        change_disk(&self.disk);
        self.cache.load_directory().expect("memory I/O cannot fail");
    }
}

impl FileSystem for MemoryFileSystem {
    fn create_file(&self, name: &str, access: Access) -> io::Result<Arc<dyn File>> {
        self.cache.create_file(name, access)
    }

    fn open_file(&self, name: &str, access: Access) -> io::Result<Arc<dyn File>> {
        self.cache.open_file(name, access)
    }

    fn rename_file(&self, from: &str, to: &str) -> io::Result<()> {
        self.cache.rename_file(from, to)
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.cache.remove_file(name)
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        self.cache.list_files()
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.cache.sync_directory()
    }

    fn get_written_bytes(&self) -> u64 {
        self.cache.get_written_bytes()
    }

    fn generate_salt(&self) -> u64 {
        self.cache.generate_salt()
    }
}
