//! The files of the retained bundles, and their index in memory.
//!
//! A file has the `u32` length of its directory, that directory encoded as a state file, and the records.
//! It never changes. Its bundles replace those with the same keys in files with lower numbers.

use std::{
    collections::BTreeMap,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::{Mutex, RwLock};
use pelham_crypto::erasure::Chunk;
use pelham_storage::{Access, FileSystem, IoContext, StorageError, state_file};
use pelham_types::{Height, client_protocol::Cursor, peer_protocol::BundleAddress, wire};

use super::RetainedEntries;
use crate::{
    error::Result,
    rebuild::{list_files, remove_files},
};

const PREFIX: &str = "store.retained.";
const COMPLETIONS_NAME: &str = "store.retained.completions";
const FORMAT_VERSION: u32 = 1;
const LENGTH_BYTES: usize = size_of::<u32>();
/// A file ends with the bundle that takes its records to this size. So does a step of compaction.
const MAX_FILE_BYTES: u64 = 16 << 20;
/// Files below a quarter of that size are merged once there are more than this many.
const MAX_SMALL_FILE_COUNT: usize = 16;

/// What the index holds of one bundle.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Descriptor {
    /// The cursor of the bundle's first entry, which need not be retained.
    pub key: Cursor,
    /// Those of the retained entries.
    pub positions: Range<u32>,
    /// That of the first retained entry.
    pub first_sequence: u64,
    pub address: BundleAddress,
    /// The sequence number of the bundle's batch, if the copy needs a chunk and has none.
    pub chunkless_batch: Option<u64>,
}

/// The location of a bundle's record: its entries and then its chunk, each encoded as a state file.
#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
struct Extent {
    file_number: u64,
    /// From the end of the directory.
    offset: u32,
    entry_bytes: u32,
    /// 0 without a chunk.
    chunk_bytes: u32,
}

/// The bundles of one file.
type Directory = Vec<(Descriptor, Extent)>;

/// A bundle that is not in a file.
pub struct BundleRecord {
    pub descriptor: Descriptor,
    entry_bytes: u32,
    bytes: Vec<u8>,
}

#[derive(Default)]
struct Index {
    bundles: BTreeMap<Cursor, (Descriptor, Extent)>,
    /// The keys, by `first_sequence`.
    keys: BTreeMap<u64, Cursor>,
    /// The range of the records in each file, by its number.
    files: BTreeMap<u64, Range<u64>>,
}

/// When the bundles expire.
#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
struct Completions {
    /// The highest height that depends on an archived segment.
    archived_height: Height,
    /// For the key of each bundle without an open payment, a height at which that was so.
    heights: BTreeMap<Cursor, Height>,
}

/// The retained bundles. Any thread may read them, and one at a time may change them.
pub struct RetainedBundles {
    file_system: Arc<dyn FileSystem>,
    index: RwLock<Index>,
    completions: Mutex<Completions>,
    next_update_height: AtomicU64,
}

/// Writes bundles to new files.
pub struct FileBuilder<'a> {
    retained: &'a RetainedBundles,
    records: Vec<BundleRecord>,
    size_bytes: u64,
}

/// Returns whether `name` is a file of the retained bundles.
pub fn owns_file(name: &str) -> bool {
    name.starts_with(PREFIX)
}

fn get_file_name(number: u64) -> String {
    format!("{PREFIX}{number:08}")
}

fn encode_value(value: &impl BorshSerialize) -> Vec<u8> {
    state_file::encode_contents(FORMAT_VERSION, &wire::to_bytes(value))
}

fn decode_value<T: BorshDeserialize>(name: &str, bytes: &[u8]) -> pelham_storage::Result<T> {
    borsh::from_slice(state_file::decode_contents(name, FORMAT_VERSION, bytes)?)
        .map_err(|error| StorageError::damaged(name, error.to_string()))
}

impl Descriptor {
    /// Returns the position of the entry `sequence`, if that is retained.
    pub fn find_position(&self, sequence: u64) -> Option<u32> {
        self.positions.clone().nth(sequence.checked_sub(self.first_sequence)?.try_into().ok()?)
    }
}

impl Extent {
    fn get_length(&self) -> u32 {
        self.entry_bytes + self.chunk_bytes
    }
}

impl BundleRecord {
    pub fn new(descriptor: Descriptor, entries: &RetainedEntries, chunk: Option<&Chunk>) -> Self {
        let mut bytes = encode_value(entries);
        let entry_bytes = bytes.len() as u32;
        bytes.extend(chunk.map(encode_value).unwrap_or_default());
        Self { descriptor, entry_bytes, bytes }
    }
}

impl Index {
    fn add_file(&mut self, number: u64, records: Range<u64>, bundles: Directory) {
        self.files.insert(number, records);
        for (descriptor, extent) in bundles {
            self.remove_bundle(descriptor.key);
            self.keys.insert(descriptor.first_sequence, descriptor.key);
            self.bundles.insert(descriptor.key, (descriptor, extent));
        }
    }

    fn remove_bundle(&mut self, key: Cursor) {
        if let Some((descriptor, _)) = self.bundles.remove(&key) {
            self.keys.remove(&descriptor.first_sequence);
        }
    }

    /// Returns the numbers of the files to compact next.
    fn select_files(&self, is_expired: impl Fn(&Cursor) -> bool) -> Vec<u64> {
        let mut live_bytes = BTreeMap::<u64, u64>::new();
        for (_, (_, extent)) in self.bundles.iter().filter(|(key, _)| !is_expired(key)) {
            *live_bytes.entry(extent.file_number).or_default() += u64::from(extent.get_length());
        }
        let is_small = |records: &Range<u64>| records.end - records.start < MAX_FILE_BYTES / 4;
        let must_merge = self.files.values().filter(|x| is_small(x)).count() > MAX_SMALL_FILE_COUNT;
        let (mut numbers, mut total_bytes) = (Vec::new(), 0);
        for (number, records) in &self.files {
            let live_bytes = live_bytes.get(number).copied().unwrap_or(0);
            let is_sparse = 2 * live_bytes <= records.end - records.start;
            if total_bytes < MAX_FILE_BYTES && (is_sparse || (must_merge && is_small(records))) {
                numbers.push(*number);
                total_bytes += live_bytes;
            }
        }
        numbers
    }
}

impl RetainedBundles {
    /// Reads the directories of the files. It omits those that are unreadable, and compaction removes them.
    pub fn open(file_system: Arc<dyn FileSystem>) -> Result<Self> {
        let names = list_files(&*file_system, owns_file)?;
        let mut numbers =
            Vec::from_iter(names.iter().filter_map(|x| x[PREFIX.len()..].parse().ok()));
        numbers.sort_unstable();
        let mut index = Index::default();
        for number in numbers {
            let directory = read_directory(&*file_system, &get_file_name(number));
            let (records, bundles) = directory.inspect_err(log_failure).unwrap_or_default();
            index.add_file(number, records, bundles);
        }
        let completions = match index.files.is_empty() {
            true => None,
            false => state_file::read_value(&*file_system, COMPLETIONS_NAME, FORMAT_VERSION)
                .inspect_err(log_failure)
                .unwrap_or_default(),
        };
        Ok(Self {
            file_system,
            index: RwLock::new(index),
            completions: Mutex::new(completions.unwrap_or_default()),
            next_update_height: AtomicU64::new(0),
        })
    }

    pub fn get_next_update_height(&self) -> Height {
        self.next_update_height.load(Ordering::Relaxed)
    }

    pub fn set_next_update_height(&self, height: Height) {
        self.next_update_height.store(height, Ordering::Relaxed);
    }

    /// Returns the bundle that has retained the entry at `cursor`.
    pub fn find_by_cursor(&self, cursor: Cursor) -> Option<Descriptor> {
        let index = self.index.read();
        let (key, (descriptor, _)) = index.bundles.range(..=cursor).next_back()?;
        (key.height == cursor.height && descriptor.positions.contains(&cursor.position))
            .then(|| descriptor.clone())
    }

    /// Returns the bundle that has retained the entry `sequence`.
    pub fn find_by_sequence(&self, sequence: u64) -> Option<Descriptor> {
        let index = self.index.read();
        let (descriptor, _) = &index.bundles[index.keys.range(..=sequence).next_back()?.1];
        descriptor.find_position(sequence).map(|_| descriptor.clone())
    }

    pub fn find_by_address(&self, address: &BundleAddress) -> Option<Descriptor> {
        let [start, end] =
            [0, u32::MAX].map(|position| Cursor { height: address.height, position });
        let index = self.index.read();
        let mut descriptors = index.bundles.range(start..end).map(|(_, (x, _))| x);
        descriptors.find(|descriptor| descriptor.address == *address).cloned()
    }

    pub fn read_entries(&self, descriptor: &Descriptor) -> Option<RetainedEntries> {
        self.read_record(descriptor, |extent| 0..extent.entry_bytes, decode_value)
    }

    pub fn read_chunk(&self, descriptor: &Descriptor) -> Option<Chunk> {
        self.read_record(descriptor, |x| x.entry_bytes..x.get_length(), decode_value)
    }

    /// Decodes a range of the record of `descriptor`, unless that range is empty or the bundle has been
    /// replaced. A damaged bundle leaves the index.
    fn read_record<T>(
        &self,
        descriptor: &Descriptor,
        select_range: impl FnOnce(&Extent) -> Range<u32>,
        decode: impl FnOnce(&str, &[u8]) -> pelham_storage::Result<T>,
    ) -> Option<T> {
        let index = self.index.read();
        let &(_, extent) = index.bundles.get(&descriptor.key).filter(|x| x.0 == *descriptor)?;
        let range = Some(select_range(&extent)).filter(|range| !range.is_empty())?;
        let offset =
            index.files[&extent.file_number].start + u64::from(extent.offset + range.start);
        // The lock keeps compaction from removing the file before it is open.
        let name = get_file_name(extent.file_number);
        let file = self.file_system.open_file(&name, Access::Buffered);
        drop(index);
        let mut bytes = vec![0; range.len()];
        let result = file.and_then(|file| file.read_exact_at(&mut bytes, offset)).for_file(&name);
        let result = result.and_then(|()| decode(&name, &bytes)).inspect_err(log_failure);
        if result.as_ref().is_err_and(StorageError::is_data_loss) {
            self.index.write().remove_bundle(descriptor.key);
        }
        result.ok()
    }

    /// Durably records that the bundles that fail `is_open` at `height` expire once that is archived, and that
    /// `archived_height` is. Returns the highest archived height so far.
    pub fn record_completions(
        &self,
        height: Height,
        archived_height: Height,
        is_open: impl Fn(&Descriptor) -> bool,
    ) -> Result<Height> {
        let mut saved = self.completions.lock();
        let index = self.index.read();
        let closed = index.bundles.iter().filter(|(_, (descriptor, _))| !is_open(descriptor));
        let heights = closed.map(|(key, _)| (*key, *saved.heights.get(key).unwrap_or(&height)));
        let archived_height = archived_height.max(saved.archived_height);
        let updated = Completions { archived_height, heights: heights.collect() };
        drop(index);
        if updated.heights != saved.heights {
            state_file::write_value(
                &*self.file_system,
                COMPLETIONS_NAME,
                FORMAT_VERSION,
                &updated,
            )?;
        }
        *saved = updated;
        Ok(archived_height)
    }

    /// Replaces some files that are small or mostly expired by one. Returns whether there were any.
    pub fn compact_files(&self) -> Result<bool> {
        let completions = self.completions.lock();
        let is_expired = |key: &Cursor| {
            completions.heights.get(key).is_some_and(|x| *x <= completions.archived_height)
        };
        let (numbers, descriptors) = {
            let index = self.index.read();
            let numbers = index.select_files(is_expired);
            let bundles = index.bundles.values().filter(|x| numbers.contains(&x.1.file_number));
            let descriptors = Vec::from_iter(bundles.map(|(descriptor, _)| descriptor.clone()));
            (numbers, descriptors)
        };
        if numbers.is_empty() {
            return Ok(false);
        }
        let mut builder = FileBuilder::new(self);
        for descriptor in descriptors.iter().filter(|x| !is_expired(&x.key)) {
            let mut entry_bytes = 0;
            let select_all = |extent: &Extent| {
                entry_bytes = extent.entry_bytes;
                0..extent.get_length()
            };
            if let Some(bytes) = self.read_record(descriptor, select_all, |_, x| Ok(x.to_vec())) {
                let descriptor = descriptor.clone();
                builder.add_bundle(BundleRecord { descriptor, entry_bytes, bytes })?;
            }
        }
        builder.finish()?;
        let mut index = self.index.write();
        for Descriptor { key, .. } in descriptors {
            if index.bundles.get(&key).is_some_and(|x| numbers.contains(&x.1.file_number)) {
                index.remove_bundle(key);
            }
        }
        index.files.retain(|number, _| !numbers.contains(number));
        drop(index);
        let names = Vec::from_iter(numbers.into_iter().map(get_file_name));
        Ok(remove_files(&*self.file_system, |name| names.iter().any(|x| x == name))
            .map(|()| true)?)
    }
}

impl<'a> FileBuilder<'a> {
    pub fn new(retained: &'a RetainedBundles) -> Self {
        Self { retained, records: Vec::new(), size_bytes: 0 }
    }

    /// Returns the size of all files once the added bundles are written, without the new directory.
    pub fn get_total_bytes(&self) -> u64 {
        self.retained.index.read().files.values().map(|x| x.end).sum::<u64>() + self.size_bytes
    }

    pub fn add_bundle(&mut self, record: BundleRecord) -> Result<()> {
        self.size_bytes += record.bytes.len() as u64;
        self.records.push(record);
        if self.size_bytes < MAX_FILE_BYTES {
            return Ok(());
        }
        std::mem::replace(self, Self::new(self.retained)).finish()
    }

    /// Makes the added bundles durable and readable.
    pub fn finish(self) -> Result<()> {
        let Self { retained: RetainedBundles { file_system, index, .. }, records, size_bytes } =
            self;
        if records.is_empty() {
            return Ok(());
        }
        let file_number = index.read().files.last_key_value().map_or(0, |(number, _)| number + 1);
        let (mut bundles, mut offset) = (Vec::new(), 0);
        for BundleRecord { descriptor, entry_bytes, bytes } in &records {
            let (entry_bytes, chunk_bytes) = (*entry_bytes, bytes.len() as u32 - entry_bytes);
            let extent = Extent { file_number, offset, entry_bytes, chunk_bytes };
            bundles.push((descriptor.clone(), extent));
            offset += extent.get_length();
        }
        let mut contents = wire::to_bytes(&encode_value(&bundles));
        let start = contents.len() as u64;
        records.iter().for_each(|record| contents.extend(&record.bytes));
        state_file::write_contents(&**file_system, &get_file_name(file_number), &contents)?;
        index.write().add_file(file_number, start..start + size_bytes, bundles);
        Ok(())
    }
}

/// Returns the range of the records in the file `name`, and its bundles.
fn read_directory(
    file_system: &dyn FileSystem,
    name: &str,
) -> pelham_storage::Result<(Range<u64>, Directory)> {
    let file = file_system.open_file(name, Access::Buffered).for_file(name)?;
    let (file_bytes, mut length) = (file.get_length().for_file(name)?, [0; LENGTH_BYTES]);
    file.read_exact_at(&mut length, 0).for_file(name)?;
    let mut directory = vec![0; file_bytes.min(u32::from_le_bytes(length).into()) as usize];
    file.read_exact_at(&mut directory, LENGTH_BYTES as u64).for_file(name)?;
    Ok(((LENGTH_BYTES + directory.len()) as u64..file_bytes, decode_value(name, &directory)?))
}

fn log_failure(error: &StorageError) {
    tracing::warn!(
        "cannot read a local copy of open payments, so the archive serves them: {error}"
    );
}
