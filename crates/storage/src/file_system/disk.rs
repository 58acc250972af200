//! The [`FileSystem`] of a real directory.

use std::cell::RefCell;
use std::fs::{self, TryLockError};
use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use rustix::fs::{AtFlags, Dir, FileType, Mode, OFlags, openat, renameat, statat, unlinkat};

use super::{Access, File, FileSystem, PAGE_BYTES, ReadOnlyFileSystem};
use crate::{Result, StorageError};

/// The largest single direct read or write, which bounds each thread's aligned buffer.
const MAX_TRANSFER_BYTES: usize = 2 << 20;
/// The end of a buffered file that appends leave in the page cache. See `journal/fresh-memory.md`.
#[cfg(target_os = "linux")]
const CACHED_TAIL_BYTES: u64 = 8 << 20;
/// Older pages are released in steps of this size.
#[cfg(target_os = "linux")]
const RELEASE_STEP_BYTES: u64 = 2 << 20;

/// A data directory, locked against other processes until this value is dropped.
///
/// Names are resolved in the open directory, because its path may come to name another one.
#[derive(Debug)]
pub struct DiskFileSystem {
    directory: fs::File,
    is_writable: bool,
    written_bytes: Arc<AtomicU64>,
}

impl DiskFileSystem {
    /// Opens and locks the directory at `path`, creating it if necessary.
    pub fn open(path: impl AsRef<Path>) -> Result<Self> {
        let path = path.as_ref().to_owned();
        let convert_error = |cause| StorageError::Io { file: path.display().to_string(), cause };
        let directory = open_or_create_directory(&path).map_err(convert_error)?;
        match directory.try_lock() {
            Ok(()) => Ok(Self { directory, is_writable: true, written_bytes: Arc::default() }),
            Err(TryLockError::WouldBlock) => Err(StorageError::Locked { directory: path }),
            Err(TryLockError::Error(cause)) => Err(convert_error(cause)),
        }
    }

    /// Opens the existing directory at `path` without its lock, and without write permission.
    pub fn open_read_only(path: impl AsRef<Path>) -> Result<ReadOnlyFileSystem> {
        let path = path.as_ref().to_owned();
        let directory = fs::File::open(&path)
            .map_err(|cause| StorageError::Io { file: path.display().to_string(), cause })?;
        let inner = Self { directory, is_writable: false, written_bytes: Arc::default() };
        Ok(ReadOnlyFileSystem::new(Arc::new(inner)))
    }

    fn open_handle(&self, name: &str, access: Access, is_new: bool) -> io::Result<Arc<dyn File>> {
        let mut flags = if self.is_writable { OFlags::RDWR } else { OFlags::RDONLY };
        flags.set(OFlags::CREATE | OFlags::EXCL, is_new);
        let mode = Mode::from_raw_mode(0o600);
        let file = fs::File::from(openat(&self.directory, name, flags | OFlags::CLOEXEC, mode)?);
        let is_direct = access == Access::Direct && enable_direct_io(&file);
        Ok(Arc::new(DiskFile { file, is_direct, written_bytes: self.written_bytes.clone() }))
    }
}

/// Opens the directory at `path`. Missing directories are created, and their entries synced.
fn open_or_create_directory(path: &Path) -> io::Result<fs::File> {
    let path = std::path::absolute(path)?;
    let missing_count = path.ancestors().take_while(|ancestor| !ancestor.exists()).count();
    fs::create_dir_all(&path)?;
    for parent in path.ancestors().skip(1).take(missing_count) {
        fs::File::open(parent)?.sync_all()?;
    }
    fs::File::open(path)
}

/// Returns false if the file system has no direct I/O, in which case `file` stays buffered.
#[cfg(target_os = "linux")]
fn enable_direct_io(file: &fs::File) -> bool {
    rustix::fs::fcntl_setfl(file, rustix::fs::OFlags::DIRECT).is_ok()
}

#[cfg(not(target_os = "linux"))]
fn enable_direct_io(_file: &fs::File) -> bool {
    false
}

impl FileSystem for DiskFileSystem {
    fn create_file(&self, name: &str, access: Access) -> io::Result<Arc<dyn File>> {
        self.remove_file(name)?;
        self.open_handle(name, access, true)
    }

    fn open_file(&self, name: &str, access: Access) -> io::Result<Arc<dyn File>> {
        self.open_handle(name, access, false)
    }

    fn rename_file(&self, from: &str, to: &str) -> io::Result<()> {
        Ok(renameat(&self.directory, from, &self.directory, to)?)
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        match unlinkat(&self.directory, name, AtFlags::empty()).map_err(io::Error::from) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result,
        }
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        for entry in Dir::read_from(&self.directory)? {
            let entry = entry?;
            let file_type = match entry.file_type() {
                FileType::Unknown => {
                    let status =
                        statat(&self.directory, entry.file_name(), AtFlags::SYMLINK_NOFOLLOW);
                    FileType::from_raw_mode(status?.st_mode)
                }
                file_type => file_type,
            };
            if file_type == FileType::RegularFile {
                names.extend(entry.file_name().to_str().map(String::from));
            }
        }
        names.sort_unstable();
        Ok(names)
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.directory.sync_all().map_err(mark_write_error)
    }

    fn get_written_bytes(&self) -> u64 {
        self.written_bytes.load(Ordering::Relaxed)
    }

    fn generate_salt(&self) -> u64 {
        rand::random()
    }
}

#[derive(Debug)]
struct DiskFile {
    file: fs::File,
    is_direct: bool,
    written_bytes: Arc<AtomicU64>,
}

impl DiskFile {
    /// Reads the pages that cover the range, and copies the range into `buffer`.
    fn read_direct(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        let skipped_bytes = (offset % PAGE_BYTES as u64) as usize;
        let required_bytes = skipped_bytes + buffer.len();
        use_aligned_buffer(required_bytes.next_multiple_of(PAGE_BYTES), |pages| {
            let mut filled_bytes = 0;
            while filled_bytes < required_bytes {
                let position = offset - skipped_bytes as u64 + filled_bytes as u64;
                let count = rustix::io::retry_on_intr(|| {
                    rustix::io::pread(&self.file, &mut pages[filled_bytes..], position)
                })?;
                filled_bytes += count;
                let is_at_end = count == 0 || !count.is_multiple_of(PAGE_BYTES);
                if is_at_end && filled_bytes < required_bytes {
                    return Err(io::ErrorKind::UnexpectedEof.into());
                }
            }
            buffer.copy_from_slice(&pages[skipped_bytes..required_bytes]);
            Ok(())
        })
    }

    fn write_direct(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        if bytes.as_ptr().addr().is_multiple_of(PAGE_BYTES) {
            return self.file.write_all_at(bytes, offset);
        }
        use_aligned_buffer(bytes.len(), |pages| {
            pages.copy_from_slice(bytes);
            self.file.write_all_at(pages, offset)
        })
    }

    /// Bounds the page cache of a file that grows by appends, of which `written` is the last.
    ///
    /// The advice starts the write-back of dirty pages and drops clean ones, so each page gets it
    /// twice. It also spreads the writes that the next sync would otherwise issue at once.
    #[cfg(target_os = "linux")]
    fn release_old_pages(&self, written: std::ops::Range<u64>) {
        let [start, end] = [written.start, written.end]
            .map(|offset| (offset - offset % RELEASE_STEP_BYTES).saturating_sub(CACHED_TAIL_BYTES));
        if start < end {
            let start = start.saturating_sub(RELEASE_STEP_BYTES);
            let length = std::num::NonZeroU64::new(end - start);
            // This is a hint. The next sync reports a failed write-back.
            _ = rustix::fs::fadvise(&self.file, start, length, rustix::fs::Advice::DontNeed);
        }
    }

    #[cfg(not(target_os = "linux"))]
    fn release_old_pages(&self, _written: std::ops::Range<u64>) {}
}

/// Keeps the kind and the text of `error`, and drops its error number. The `EIO` of a call that reads
/// nothing then does not count as an unreadable sector in [`StorageError::is_data_loss`].
fn mark_write_error(error: io::Error) -> io::Error {
    io::Error::new(error.kind(), error)
}

/// Lends `action` a page-aligned buffer of `length` bytes, which each thread reuses.
fn use_aligned_buffer<T>(length: usize, action: impl FnOnce(&mut [u8]) -> T) -> T {
    thread_local!(static BUFFER: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) });
    BUFFER.with_borrow_mut(|buffer| {
        if buffer.len() < length + PAGE_BYTES {
            buffer.resize(length + PAGE_BYTES, 0);
        }
        let address = buffer.as_ptr().addr();
        action(&mut buffer[address.next_multiple_of(PAGE_BYTES) - address..][..length])
    })
}

impl File for DiskFile {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        if !self.is_direct {
            return self.file.read_exact_at(buffer, offset);
        }
        (buffer.chunks_mut(MAX_TRANSFER_BYTES).zip((offset..).step_by(MAX_TRANSFER_BYTES)))
            .try_for_each(|(chunk, offset)| self.read_direct(chunk, offset))
    }

    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.written_bytes.fetch_add(bytes.len() as u64, Ordering::Relaxed);
        if !self.is_direct {
            self.release_old_pages(offset..offset.saturating_add(bytes.len() as u64));
            return self.file.write_all_at(bytes, offset);
        }
        (bytes.chunks(MAX_TRANSFER_BYTES).zip((offset..).step_by(MAX_TRANSFER_BYTES)))
            .try_for_each(|(chunk, offset)| self.write_direct(chunk, offset))
            .map_err(mark_write_error)
    }

    fn get_length(&self) -> io::Result<u64> {
        Ok(self.file.metadata()?.len())
    }

    fn get_allocated_bytes(&self) -> io::Result<u64> {
        Ok(self.file.metadata()?.blocks() * 512)
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.file.set_len(length)
    }

    fn sync_data(&self) -> io::Result<()> {
        self.file.sync_data().map_err(mark_write_error)
    }

    #[cfg(target_os = "linux")]
    fn reserve_range(&self, offset: u64, length: u64) {
        // A full disk is reported by the write that needs the space, so the hint may fail.
        let flags = rustix::fs::FallocateFlags::KEEP_SIZE;
        let _ = rustix::fs::fallocate(&self.file, flags, offset, length);
    }

    fn get_direct_descriptor(&self) -> Option<BorrowedFd<'_>> {
        self.is_direct.then(|| self.file.as_fd())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::IoContext;

    #[test]
    fn failed_sync_or_direct_write_is_no_data_loss() {
        let file = fs::File::from(std::os::fd::OwnedFd::from(io::pipe().unwrap().1));
        let file = DiskFile { file, is_direct: true, written_bytes: Arc::default() };
        for result in [file.sync_data(), file.write_all_at(&[0; PAGE_BYTES], 0)] {
            assert_eq!(result.unwrap_err().raw_os_error(), None);
        }
        let convert_error = |number| {
            Err::<(), _>(mark_write_error(io::Error::from_raw_os_error(number)))
                .for_file("a")
                .unwrap_err()
        };
        assert!(!convert_error(rustix::io::Errno::IO.raw_os_error()).is_data_loss());
        let error = convert_error(rustix::io::Errno::NOSPC.raw_os_error());
        assert!(matches!(error, StorageError::DiskFull { .. }));
    }
}
