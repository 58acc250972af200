//! A read-only handle of an archived segment.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt, io,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
};

use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use pelham_storage::{ArchiveFailure, BoundedCache, File};

use crate::{
    ArchiveBackend, ArchiveOwner,
    backend::{ArchiveResult, create_damage_error},
    catalog::Catalog,
    lost_segments::LostSegments,
    object::{
        BLOCK_BYTES, Block, ENCODED_BLOCK_BYTES, PART_BLOCK_COUNT, PROBE_NAME, SegmentObjects,
    },
    read_ahead::{Extent, ReadAhead},
};

const CACHE_BYTES: usize = 64 << 20;
const MAX_FAILED_READS: usize = 256;

/// A file name, and the index of a block in that file.
pub type BlockAddress = (String, u64);

/// The state that all handles of one data directory share.
pub struct BlockReader {
    backend: Option<Arc<dyn ArchiveBackend>>,
    owner: ArchiveOwner,
    catalog: Arc<RwLock<Arc<Catalog>>>,
    /// By `cache_generation` at the start of the download, segment id and block index.
    cache: Mutex<BoundedCache<(u64, u64, u64), Block>>,
    cache_generation: AtomicU64,
    /// The reads that found damage, by file name and part. A missing object is not requested again.
    failed_reads: Mutex<BTreeMap<(String, u64), Option<ArchiveFailure>>>,
    /// The first blocks of the reads that have failed without finding damage.
    unavailable_blocks: Mutex<BTreeSet<BlockAddress>>,
    /// Any failed read of one of them counts as damage.
    pub lost_segments: Mutex<LostSegments>,
    read_ahead: Mutex<ReadAhead>,
    /// By series id, the number of blocks in the segment that was read last.
    segment_blocks: Mutex<BTreeMap<u64, u64>>,
}

impl fmt::Debug for BlockReader {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.backend.fmt(formatter)
    }
}

impl BlockReader {
    pub fn new(
        backend: Option<Arc<dyn ArchiveBackend>>,
        owner: ArchiveOwner,
        catalog: Arc<RwLock<Arc<Catalog>>>,
    ) -> Self {
        let cache = Mutex::new(BoundedCache::new(CACHE_BYTES));
        let (failed_reads, unavailable_blocks, read_ahead, segment_blocks) = Default::default();
        Self {
            backend,
            owner,
            catalog,
            cache,
            cache_generation: AtomicU64::new(0),
            failed_reads,
            unavailable_blocks,
            lost_segments: Mutex::default(),
            read_ahead,
            segment_blocks,
        }
    }

    /// Makes later reads ignore the blocks that are cached or being downloaded.
    pub fn invalidate_cache(&self) {
        self.cache_generation.fetch_add(1, SeqCst);
    }

    /// Returns a reader of the same archive that shares neither cached blocks nor failed reads.
    pub fn create_isolated_reader(&self) -> Self {
        Self::new(self.backend.clone(), self.owner, self.catalog.clone())
    }

    /// Returns the key of the object that marks the archive of this directory's segments. Once one
    /// has moved, it names a generation, so that an earlier probe of an empty mount point is no mark.
    pub fn get_probe_key(&self) -> String {
        let generation = self.catalog.read().entries.first().map(|entry| entry.get_generation(0));
        let prefix =
            generation.map_or_else(String::new, |generation| format!("{generation:016x}."));
        self.owner.get_key(&format!("{prefix}{PROBE_NAME}"))
    }

    /// Fails unless the archive answers, and is the one that holds this directory's segments, and so
    /// neither an empty mount point nor a mistyped bucket.
    pub fn check_archive(&self) -> ArchiveResult<()> {
        let (backend, probe_key) = (self.get_backend()?, self.get_probe_key());
        for key in self.list_control_keys() {
            if backend.has_object(&key)? {
                return Ok(());
            }
        }
        Err(ArchiveFailure::Unavailable(format!(
            "it has none of this validator's latest objects; check archive_url and the mount, or \
             create the object {probe_key} to confirm that it has lost them"
        )))
    }

    /// Fails unless `failure` is specific to its object. An archive that refuses every read may
    /// still answer whether an object exists.
    pub fn check_failure(&self, failure: &ArchiveFailure) -> ArchiveResult<()> {
        self.check_repeated_failure(failure, &mut self.list_control_keys())
    }

    /// Like [`Self::check_failure`], and keeps only the first readable one of `control_keys`, so that
    /// later calls notice failures that hit requests at random.
    pub fn check_repeated_failure(
        &self,
        failure: &ArchiveFailure,
        control_keys: &mut Vec<String>,
    ) -> ArchiveResult<()> {
        self.check_archive()?;
        let backend = self.get_backend()?;
        let is_specific = match failure {
            ArchiveFailure::Damaged { .. } => true,
            ArchiveFailure::TimedOut(_) => false,
            ArchiveFailure::Unavailable(_) => {
                let is_readable = |key: &String| backend.probe_range(&(key.clone(), 0..1)).is_ok();
                let readable_key = control_keys.drain(..).find(is_readable);
                control_keys.extend(readable_key);
                !control_keys.is_empty()
            }
        };
        is_specific.then_some(()).ok_or_else(|| failure.clone())
    }

    /// Returns the keys of the probe and of each series' newest segment.
    pub fn list_control_keys(&self) -> Vec<String> {
        let catalog = self.catalog.read().clone();
        let latest_keys = catalog.entries.iter().map(|entry| {
            let index = entry.segment_count - 1;
            SegmentObjects::new(self.owner, &entry.series, entry.get_generation(index), index)
                .get_key(0)
        });
        [self.get_probe_key()].into_iter().chain(latest_keys).collect()
    }

    /// Runs `read`. Damage counts only if it recurs after [`Self::check_archive`].
    pub fn confirm_damage<T>(&self, read: impl Fn() -> ArchiveResult<T>) -> ArchiveResult<T> {
        match read() {
            Err(ArchiveFailure::Damaged { .. }) => self.check_archive().and_then(|()| read()),
            result => result,
        }
    }

    /// Returns the file name and the part of each object in which reads have found damage since the
    /// last call.
    pub fn take_failed_objects(&self) -> Vec<(String, u64)> {
        std::mem::take(&mut *self.failed_reads.lock()).into_keys().collect()
    }

    /// Returns the first blocks of the reads that have failed without finding damage since the last call.
    pub fn take_unavailable_blocks(&self) -> BTreeSet<BlockAddress> {
        std::mem::take(&mut self.unavailable_blocks.lock())
    }

    /// Until the next [`Self::take_failed_objects`], treats the objects of `blocks` like absent ones.
    pub fn skip_objects(&self, blocks: BTreeSet<BlockAddress>) {
        for (name, index) in blocks {
            let failure = create_damage_error(&name, "its download fails repeatedly");
            self.failed_reads.lock().insert((name, index / PART_BLOCK_COUNT), Some(failure));
        }
    }

    /// Requests the blocks `indices`, which must be in one part.
    fn fetch_blocks(
        &self,
        objects: &SegmentObjects,
        indices: Range<u64>,
    ) -> ArchiveResult<Vec<Block>> {
        let object = (objects.file_name.clone(), indices.start / PART_BLOCK_COUNT);
        if let Some(Some(absence)) = self.failed_reads.lock().get(&object) {
            return Err(absence.clone());
        }
        let series_id = objects.get_series_id();
        let needed = Extent { segment_index: objects.index, blocks: indices.clone() };
        let segment_blocks = self.segment_blocks.lock().get(&series_id).copied().unwrap_or(0);
        let extents = self.read_ahead.lock().plan_extents(series_id, needed, segment_blocks);
        let bytes =
            self.confirm_damage(|| self.fetch_extents(objects, &extents)).map_err(|failure| {
                match self
                    .lost_segments
                    .lock()
                    .get_loss(objects)
                    .filter(|_| !matches!(failure, ArchiveFailure::Damaged { .. }))
                {
                    Some(_) => {
                        create_damage_error(&objects.get_key(object.1), &failure.to_string())
                    }
                    None => failure,
                }
            });
        let is_damage = |x: &ArchiveFailure| matches!(x, ArchiveFailure::Damaged { .. });
        let absence = bytes.clone().err().filter(is_damage);
        bytes.and_then(|bytes| objects.decode_blocks(indices.clone(), &bytes)).inspect_err(
            |failure| {
                let mut failed_reads = self.failed_reads.lock();
                if is_damage(failure) && failed_reads.len() < MAX_FAILED_READS {
                    failed_reads.insert(object, absence);
                }
                let mut unavailable_blocks = self.unavailable_blocks.lock();
                if !is_damage(failure) && unavailable_blocks.len() < MAX_FAILED_READS {
                    unavailable_blocks.insert((objects.file_name.clone(), indices.start));
                }
            },
        )
    }

    /// Caches the valid blocks of `extents`, and returns the bytes of the first.
    fn fetch_extents(&self, first: &SegmentObjects, extents: &[Extent]) -> ArchiveResult<Bytes> {
        let segments = Vec::from_iter(
            extents.iter().map(|x| (first.locate_sibling(x.segment_index), &x.blocks)),
        );
        let ranges = Vec::from_iter(segments.iter().map(|(x, blocks)| x.locate_blocks(blocks)));
        let generation = self.cache_generation.load(SeqCst);
        let mut results = self.get_backend()?.read_ranges(&ranges[0], &ranges[1..])?;
        for ((objects, Range { start, .. }), bytes) in segments.into_iter().zip(&results) {
            let indices = *start..start + bytes.len() as u64 / ENCODED_BLOCK_BYTES;
            let blocks = objects.decode_blocks(indices.clone(), bytes).unwrap_or_default();
            let block_count = blocks.first().map(|block| block.file_length.div_ceil(BLOCK_BYTES));
            self.segment_blocks.lock().extend(block_count.map(|x| (objects.get_series_id(), x)));
            let mut cache = self.cache.lock();
            for (index, block) in indices.zip(blocks) {
                cache.insert((generation, objects.id, index), block, BLOCK_BYTES as usize);
            }
        }
        Ok(results.swap_remove(0))
    }

    pub fn get_backend(&self) -> ArchiveResult<&dyn ArchiveBackend> {
        self.backend.as_deref().ok_or_else(|| {
            ArchiveFailure::Unavailable(
                "segments have moved there, but archive_url is not set".into(),
            )
        })
    }

    /// Returns one or more leading blocks of `indices`, with at most one request.
    fn read_leading_blocks(
        &self,
        objects: &SegmentObjects,
        indices: Range<u64>,
    ) -> ArchiveResult<Vec<Block>> {
        let key = (self.cache_generation.load(SeqCst), objects.id, indices.start);
        if let Some(block) = self.cache.lock().get(&key) {
            return Ok(vec![block]);
        }
        let part_end = (indices.start + 1).next_multiple_of(PART_BLOCK_COUNT);
        self.fetch_blocks(objects, indices.start..indices.end.min(part_end))
    }
}

#[derive(Debug)]
pub struct ArchivedFile {
    pub reader: Arc<BlockReader>,
    pub objects: SegmentObjects,
}

impl ArchivedFile {
    fn read_leading_blocks(&self, indices: Range<u64>) -> io::Result<Vec<Block>> {
        self.reader.read_leading_blocks(&self.objects, indices).map_err(io::Error::other)
    }
}

impl File for ArchivedFile {
    fn read_exact_at(&self, mut buffer: &mut [u8], mut offset: u64) -> io::Result<()> {
        let end = offset + buffer.len() as u64;
        while offset < end {
            for block in
                self.read_leading_blocks(offset / BLOCK_BYTES..end.div_ceil(BLOCK_BYTES))?
            {
                if end > block.file_length {
                    return Err(io::ErrorKind::UnexpectedEof.into());
                }
                offset +=
                    io::Write::write(&mut buffer, &block.data[(offset % BLOCK_BYTES) as usize..])?
                        as u64;
            }
        }
        Ok(())
    }

    fn write_all_at(&self, _bytes: &[u8], _offset: u64) -> io::Result<()> {
        Err(io::ErrorKind::ReadOnlyFilesystem.into())
    }

    fn get_length(&self) -> io::Result<u64> {
        Ok(self.read_leading_blocks(0..1)?[0].file_length)
    }

    fn set_length(&self, _length: u64) -> io::Result<()> {
        Err(io::ErrorKind::ReadOnlyFilesystem.into())
    }

    fn sync_data(&self) -> io::Result<()> {
        Ok(())
    }
}
