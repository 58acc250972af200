//! A file system that records the time of every fsync, and adds the injected delay to it.

use std::{io, os::fd::BorrowedFd, sync::Arc, thread, time::Instant};

use pelham_storage::{Access, File, FileSystem};
use pelham_types::ValidatorIndex;

use crate::{health::FsyncTable, stages::time_disk_access};

/// A file system or a file of validator `index`.
#[derive(Debug)]
pub struct Timed<T: ?Sized> {
    pub inner: Arc<T>,
    pub table: Arc<FsyncTable>,
    pub index: ValidatorIndex,
}

impl<T: ?Sized> Timed<T> {
    fn time_fsync(&self, sync: impl FnOnce(&T) -> io::Result<()>) -> io::Result<()> {
        let started_at = Instant::now();
        let result = time_disk_access(|| {
            let result = sync(&self.inner);
            thread::sleep(self.table.get_delay(self.index));
            result
        });
        self.table.record_fsync(started_at.elapsed());
        result
    }

    fn wrap_file(&self, inner: Arc<dyn File>) -> Arc<dyn File> {
        Arc::new(Timed { inner, table: self.table.clone(), index: self.index })
    }
}

impl FileSystem for Timed<dyn FileSystem> {
    fn create_file(&self, name: &str, access: Access) -> io::Result<Arc<dyn File>> {
        Ok(self.wrap_file(self.inner.create_file(name, access)?))
    }

    fn open_file(&self, name: &str, access: Access) -> io::Result<Arc<dyn File>> {
        Ok(self.wrap_file(self.inner.open_file(name, access)?))
    }

    fn rename_file(&self, from: &str, to: &str) -> io::Result<()> {
        self.inner.rename_file(from, to)
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.inner.remove_file(name)
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        self.inner.list_files()
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.time_fsync(|inner| inner.sync_directory())
    }

    fn get_written_bytes(&self) -> u64 {
        self.inner.get_written_bytes()
    }

    fn generate_salt(&self) -> u64 {
        self.inner.generate_salt()
    }
}

impl File for Timed<dyn File> {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.inner.read_exact_at(buffer, offset)
    }

    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        time_disk_access(|| self.inner.write_all_at(bytes, offset))
    }

    fn get_length(&self) -> io::Result<u64> {
        self.inner.get_length()
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.inner.set_length(length)
    }

    fn sync_data(&self) -> io::Result<()> {
        self.time_fsync(|inner| inner.sync_data())
    }

    fn reserve_range(&self, offset: u64, length: u64) {
        self.inner.reserve_range(offset, length);
    }

    fn get_direct_descriptor(&self) -> Option<BorrowedFd<'_>> {
        self.inner.get_direct_descriptor()
    }
}
