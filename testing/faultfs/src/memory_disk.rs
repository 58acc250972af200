//! The durable store of the simulated file system: every change takes effect at once.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use pelham_storage::{Access, File, FileSystem};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub(crate) const EIO: i32 = 5;

#[derive(Debug)]
pub(crate) struct MemoryDisk {
    pub files: Mutex<BTreeMap<String, Arc<MemoryFile>>>,
    salt_rng: Mutex<ChaCha8Rng>,
}

#[derive(Default)]
pub(crate) struct MemoryFile {
    pub bytes: Mutex<Vec<u8>>,
    /// The offset whose reads fail with `EIO`, until it is overwritten or truncated.
    pub unreadable_offset: Mutex<Option<u64>>,
    /// Whether a write to a part of the page of `unreadable_offset` fails too.
    pub are_partial_writes_failing: Mutex<bool>,
    /// Whether its syncs fail with `EIO`.
    pub are_syncs_failing: Mutex<bool>,
    /// The offset whose next read fails with a timeout.
    pub timeout_offset: Mutex<Option<u64>>,
    /// An offset, and the number of its reads after which its byte is inverted.
    pub pending_corruption: Mutex<Option<(u64, u64)>>,
}

impl MemoryDisk {
    pub fn new(seed: u64) -> Self {
        Self { files: Mutex::default(), salt_rng: Mutex::new(ChaCha8Rng::seed_from_u64(seed)) }
    }
}

impl FileSystem for MemoryDisk {
    fn create_file(&self, name: &str, access: Access) -> io::Result<Arc<dyn File>> {
        self.files.lock().insert(name.to_owned(), Arc::default());
        self.open_file(name, access)
    }

    fn open_file(&self, name: &str, _access: Access) -> io::Result<Arc<dyn File>> {
        Ok(self.files.lock().get(name).ok_or(io::ErrorKind::NotFound)?.clone())
    }

    fn rename_file(&self, from: &str, to: &str) -> io::Result<()> {
        let mut files = self.files.lock();
        let file = files.remove(from).ok_or(io::ErrorKind::NotFound)?;
        files.insert(to.to_owned(), file);
        Ok(())
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.files.lock().remove(name);
        Ok(())
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        Ok(self.files.lock().keys().cloned().collect())
    }

    fn sync_directory(&self) -> io::Result<()> {
        Ok(())
    }

    fn get_written_bytes(&self) -> u64 {
        0
    }

    fn generate_salt(&self) -> u64 {
        self.salt_rng.lock().random()
    }
}

impl std::fmt::Debug for MemoryFile {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "MemoryFile({} bytes)", self.bytes.lock().len())
    }
}

impl File for MemoryFile {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        let range = offset as usize..offset as usize + buffer.len();
        if self.unreadable_offset.lock().is_some_and(|x| range.contains(&(x as usize))) {
            return Err(io::Error::from_raw_os_error(EIO));
        }
        if self.timeout_offset.lock().take_if(|x| range.contains(&(*x as usize))).is_some() {
            return Err(io::ErrorKind::TimedOut.into());
        }
        let mut corruption = self.pending_corruption.lock();
        match corruption.take_if(|(offset, _)| range.contains(&(*offset as usize))) {
            Some((offset, 0)) => self.bytes.lock()[offset as usize] ^= u8::MAX,
            Some((offset, read_count)) => *corruption = Some((offset, read_count - 1)),
            None => {}
        }
        buffer.copy_from_slice(self.bytes.lock().get(range).ok_or(io::ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        if let Some(unreadable_offset) = *self.unreadable_offset.lock()
            && *self.are_partial_writes_failing.lock()
        {
            let page_bytes = pelham_storage::PAGE_BYTES as u64;
            let page_offset = unreadable_offset / page_bytes * page_bytes;
            let end_offset = (offset + bytes.len() as u64).min(page_offset + page_bytes);
            if (1..page_bytes).contains(&end_offset.saturating_sub(offset.max(page_offset))) {
                return Err(io::Error::from_raw_os_error(EIO));
            }
        }
        self.unreadable_offset
            .lock()
            .take_if(|x| (offset..offset + bytes.len() as u64).contains(x));
        let mut contents = self.bytes.lock();
        let offset = offset as usize;
        if contents.len() < offset {
            contents.resize(offset, 0);
        }
        let (overwriting, appended) = bytes.split_at(bytes.len().min(contents.len() - offset));
        contents[offset..][..overwriting.len()].copy_from_slice(overwriting);
        contents.extend_from_slice(appended);
        Ok(())
    }

    fn get_length(&self) -> io::Result<u64> {
        Ok(self.bytes.lock().len() as u64)
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.unreadable_offset.lock().take_if(|offset| *offset >= length);
        self.bytes.lock().resize(length as usize, 0);
        Ok(())
    }

    fn sync_data(&self) -> io::Result<()> {
        if *self.are_syncs_failing.lock() { Err(io::Error::from_raw_os_error(EIO)) } else { Ok(()) }
    }
}
