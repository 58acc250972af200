//! A write-back cache in process memory, on top of a durable file system.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::sync::Arc;

use parking_lot::Mutex;
use pelham_storage::{Access, DiskFileSystem, File, FileSystem, StorageError};
use rand::Rng;

use crate::cached_file::CachedFile;
use crate::faults::Faults;

/// Starts the name, in the durable store, of a file whose creation is not synced.
const UNLINKED_PREFIX: &str = ".unlinked-";

/// An unsynced change of the directory.
#[derive(Debug)]
struct EntryChange {
    /// The file that loses the name `from` and gains the name `to`.
    file: Arc<CachedFile>,
    from: String,
    to: Option<String>,
}

#[derive(Debug, Default)]
struct Directory {
    files: BTreeMap<String, Arc<CachedFile>>,
    durable_files: BTreeMap<String, Arc<CachedFile>>,
    changes: Vec<EntryChange>,
    created_count: u64,
}

/// A file system that keeps unsynced changes in process memory or in unnamed files, so that `kill -9`
/// has the effect of power loss.
#[derive(Debug)]
pub struct VolatileFileSystem {
    disk: Arc<dyn FileSystem>,
    directory: Mutex<Directory>,
    pub(crate) faults: Arc<Mutex<Faults>>,
}

impl VolatileFileSystem {
    /// Opens and locks the real directory at `path`. Writes fail with a full disk once its files
    /// total `capacity_bytes`.
    pub fn open(path: impl AsRef<Path>, capacity_bytes: Option<u64>) -> Result<Self, StorageError> {
        let file_system = Self::new(Arc::new(DiskFileSystem::open(&path)?));
        file_system.faults.lock().capacity_bytes = capacity_bytes;
        file_system.faults.lock().spill_directory = Some(path.as_ref().into());
        let file = path.as_ref().display().to_string();
        file_system.load_directory().map_err(|cause| StorageError::Io { file, cause })?;
        Ok(file_system)
    }

    /// Changes the total length of the files at which writes fail with a full disk.
    pub fn set_capacity(&self, capacity_bytes: Option<u64>) {
        self.faults.lock().capacity_bytes = capacity_bytes;
    }

    pub(crate) fn new(disk: Arc<dyn FileSystem>) -> Self {
        Self { disk, directory: Mutex::default(), faults: Arc::default() }
    }

    /// Reads the directory from the durable store, as a mount does.
    pub(crate) fn load_directory(&self) -> io::Result<()> {
        let mut directory = self.directory.lock();
        for name in self.disk.list_files()? {
            if name.starts_with(UNLINKED_PREFIX) {
                self.disk.remove_file(&name)?;
            } else {
                let file = self.disk.open_file(&name, Access::Buffered)?;
                directory.files.insert(name, CachedFile::new(file, self.faults.clone())?);
            }
        }
        directory.durable_files = directory.files.clone();
        Ok(())
    }

    /// Persists a random part of the unsynced changes, invalidates all handles and unloads the
    /// directory.
    pub(crate) fn lose_power(&self, rng: &mut impl Rng) -> io::Result<()> {
        let mut directory = std::mem::take(&mut *self.directory.lock());
        directory.durable_files.values().try_for_each(|file| file.lose_power(rng))?;
        (std::mem::take(&mut directory.changes).into_iter().filter(|_| rng.random()))
            .try_for_each(|change| self.persist_change(&mut directory, change))
    }

    /// Does nothing if `change` depends on an earlier one that was lost.
    fn persist_change(&self, directory: &mut Directory, change: EntryChange) -> io::Result<()> {
        if !directory
            .durable_files
            .get(&change.from)
            .is_some_and(|file| Arc::ptr_eq(file, &change.file))
        {
            return Ok(());
        }
        directory.durable_files.remove(&change.from);
        let Some(to) = change.to else { return self.disk.remove_file(&change.from) };
        self.disk.rename_file(&change.from, &to)?;
        directory.durable_files.insert(to, change.file);
        Ok(())
    }
}

impl Directory {
    fn link_file(&mut self, file: Arc<CachedFile>, from: &str, to: &str) {
        if let Some(replaced) = self.files.insert(to.to_owned(), file.clone()) {
            replaced.release_name();
        }
        self.changes.push(EntryChange { file, from: from.to_owned(), to: Some(to.to_owned()) });
    }
}

impl FileSystem for VolatileFileSystem {
    fn create_file(&self, name: &str, access: Access) -> io::Result<Arc<dyn File>> {
        self.remove_file(name)?;
        let mut directory = self.directory.lock();
        directory.created_count += 1;
        let unlinked_name = format!("{UNLINKED_PREFIX}{}", directory.created_count);
        let file =
            CachedFile::new(self.disk.create_file(&unlinked_name, access)?, self.faults.clone())?;
        directory.link_file(file.clone(), &unlinked_name, name);
        directory.durable_files.insert(unlinked_name, file.clone());
        Ok(file)
    }

    fn open_file(&self, name: &str, access: Access) -> io::Result<Arc<dyn File>> {
        let directory = self.directory.lock();
        let file = directory.files.get(name).ok_or(io::ErrorKind::NotFound)?;
        if directory.durable_files.get(name).is_some_and(|durable| Arc::ptr_eq(durable, file)) {
            file.replace_handle(self.disk.open_file(name, access)?);
        }
        Ok(file.clone())
    }

    fn rename_file(&self, from: &str, to: &str) -> io::Result<()> {
        self.faults.lock().start_operation()?;
        let mut directory = self.directory.lock();
        let file = directory.files.remove(from).ok_or(io::ErrorKind::NotFound)?;
        directory.link_file(file, from, to);
        Ok(())
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.faults.lock().start_operation()?;
        let mut directory = self.directory.lock();
        if let Some(file) = directory.files.remove(name) {
            file.release_name();
            directory.changes.push(EntryChange { file, from: name.to_owned(), to: None });
        }
        Ok(())
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        Ok(self.directory.lock().files.keys().cloned().collect())
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.faults.lock().start_operation()?;
        if !self.faults.lock().check_sync()? {
            return Ok(());
        }
        let mut directory = self.directory.lock();
        for change in std::mem::take(&mut directory.changes) {
            self.persist_change(&mut directory, change)?;
        }
        drop(directory);
        self.disk.sync_directory()
    }

    fn get_written_bytes(&self) -> u64 {
        self.faults.lock().written_bytes
    }

    fn generate_salt(&self) -> u64 {
        self.disk.generate_salt()
    }
}
