//! A view of a sealed segment whose reads cannot disagree, so that its upload has the verified bytes.

use std::{collections::HashMap, io, sync::Arc};

use parking_lot::Mutex;
use pelham_storage::{File, PAGE_BYTES};
use twox_hash::XxHash3_64;

/// The error number with which a file system reports a failed checksum. It counts as damage.
const EBADMSG: i32 = 74;

/// A read-only file whose length is fixed when it is opened, and each page at its first read. A later
/// read that finds other bytes in a page fails like that of a damaged sector.
#[derive(Debug)]
pub struct PinnedFile {
    file: Arc<dyn File>,
    length_bytes: u64,
    /// By the offset of the page.
    page_hashes: Mutex<HashMap<u64, u64>>,
}

impl PinnedFile {
    pub fn new(file: Arc<dyn File>) -> io::Result<Self> {
        Ok(Self { length_bytes: file.get_length()?, file, page_hashes: Mutex::default() })
    }
}

impl File for PinnedFile {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        let end = offset.checked_add(buffer.len() as u64).filter(|end| *end <= self.length_bytes);
        let end = end.ok_or(io::ErrorKind::UnexpectedEof)?.next_multiple_of(PAGE_BYTES as u64);
        let start = offset - offset % PAGE_BYTES as u64;
        let mut pages = vec![0; (end.min(self.length_bytes) - start) as usize];
        self.file.read_exact_at(&mut pages, start)?;
        let mut page_hashes = self.page_hashes.lock();
        for (page, page_offset) in pages.chunks(PAGE_BYTES).zip((start..).step_by(PAGE_BYTES)) {
            let hash = XxHash3_64::oneshot(page);
            if *page_hashes.entry(page_offset).or_insert(hash) != hash {
                return Err(io::Error::from_raw_os_error(EBADMSG));
            }
        }
        buffer.copy_from_slice(&pages[(offset - start) as usize..][..buffer.len()]);
        Ok(())
    }

    fn write_all_at(&self, _bytes: &[u8], _offset: u64) -> io::Result<()> {
        Err(io::ErrorKind::ReadOnlyFilesystem.into())
    }

    fn get_length(&self) -> io::Result<u64> {
        Ok(self.length_bytes)
    }

    fn set_length(&self, _length: u64) -> io::Result<()> {
        Err(io::ErrorKind::ReadOnlyFilesystem.into())
    }

    fn sync_data(&self) -> io::Result<()> {
        Ok(())
    }
}
