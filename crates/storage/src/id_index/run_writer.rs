//! Writes a run in steps, with buffers of a fixed size.
//!
//! Keys are uniform, so no comparison heap is needed. The key range is cut into slices that fit
//! the CPU cache. For each slice the entries of all sources are gathered and bucket-sorted, at a
//! cost per entry that does not depend on the number of sources.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use super::filter::{self, count_blocks};
use super::filter_file::FILTER_SUFFIX;
use super::key::{Entry, SHARD_BITS, scale_position};
use super::pages::{BODY_BYTES, PageFile, PageWriter};
use super::ranges::IdRanges;
use super::run::{
    BLOCKS_PER_PAGE, Descriptor, ENTRIES_PER_HOME_PAGE, ENTRIES_PER_PAGE, Run, Summary,
    VACANCY_OFFSET, get_run_name,
};
use crate::error::IoContext;
use crate::{Access, FileSystem, PAGE_BYTES, Result};

/// The upper bound on the expected number of entries in a slice.
const SLICE_ENTRIES: u64 = 1024;
const BUCKET_BITS: u32 = 11;

/// The entries to merge. Successive calls must pass adjacent, ascending ranges.
pub(super) trait Source {
    /// Appends the entries whose `high` is in `range` to `output`, in any order.
    fn collect_entries(
        &mut self,
        range: &RangeInclusive<u64>,
        output: &mut Vec<Entry>,
    ) -> Result<()>;
}

/// Creates the run files of one index.
#[derive(Clone)]
pub(super) struct RunFiles {
    pub file_system: Arc<dyn FileSystem>,
    pub index_name: String,
    pub next_number: u64,
}

/// A run that is partly written.
pub(super) struct RunWriter {
    /// Counts the entries and the entry pages so far.
    descriptor: Descriptor,
    home_page_count: usize,
    filter_writer: PageWriter,
    entry_writer: PageWriter,
    /// The number of entries in the last entry page.
    last_page_entry_count: usize,
    /// A slice holds the keys with one value of `high >> slice_bits`.
    slice_bits: u32,
    remaining_slices: Range<u64>,
    unsorted: Vec<Entry>,
    sorted: Vec<Entry>,
}

impl RunFiles {
    /// Starts a run of `shard`. An estimate suffices for `entry_count`.
    pub fn create_run(&mut self, shard: Option<u8>, entry_count: u64) -> Result<RunWriter> {
        let home_page_count = entry_count.div_ceil(ENTRIES_PER_HOME_PAGE).max(1);
        let (descriptor, file) =
            self.create_file(shard, count_blocks(entry_count), home_page_count)?;
        let first_entry_page = descriptor.get_first_entry_page();
        let slice_count = entry_count.div_ceil(SLICE_ENTRIES).next_power_of_two().max(2);
        let first_slice = u64::from(shard.unwrap_or(0)) * slice_count;
        Ok(RunWriter {
            descriptor: Descriptor { entry_page_count: 1, ..descriptor },
            home_page_count: home_page_count as usize,
            filter_writer: PageWriter::new(file.clone(), 0),
            entry_writer: PageWriter::new(file, first_entry_page),
            last_page_entry_count: 0,
            slice_bits: u64::BITS - shard.map_or(0, |_| SHARD_BITS) - slice_count.ilog2(),
            remaining_slices: first_slice..first_slice + slice_count,
            unsorted: Vec::new(),
            sorted: Vec::new(),
        })
    }

    /// Creates the file of a run of `shard`, and returns it with a descriptor of no entries.
    pub fn create_file(
        &mut self,
        shard: Option<u8>,
        filter_block_count: u64,
        home_page_count: u64,
    ) -> Result<(Descriptor, PageFile)> {
        let number = self.next_number;
        self.next_number += 1;
        let name = get_run_name(&self.index_name, number);
        let file = self.file_system.create_file(&name, Access::Direct).for_file(&name)?;
        let descriptor = Descriptor {
            number,
            salt: self.file_system.generate_salt(),
            shard,
            entry_count: 0,
            filter_block_count,
            summary_bytes: 0,
            entry_page_count: 0,
            home_page_count: Some(home_page_count),
        };
        let page_count = descriptor.get_first_entry_page() as u64 + home_page_count;
        file.reserve_range(0, page_count * PAGE_BYTES as u64);
        let file = PageFile { name, file, salt: descriptor.salt };
        Ok((descriptor, file))
    }

    pub fn remove_run(&self, number: u64) -> Result<()> {
        let name = get_run_name(&self.index_name, number);
        self.file_system.remove_file(&format!("{name}{FILTER_SUFFIX}")).for_file(&name)?;
        self.file_system.remove_file(&name).for_file(&name)
    }
}

impl RunWriter {
    /// Writes slices of `source` until none remains or they hold `min_entry_count` entries.
    /// Returns the number of their entries.
    pub fn write_slices(&mut self, source: &mut impl Source, min_entry_count: u64) -> Result<u64> {
        let mut entry_count = 0;
        while entry_count < min_entry_count
            && let Some(slice) = self.remaining_slices.next()
        {
            let start = slice << self.slice_bits;
            self.unsorted.clear();
            let range = start..=start + ((1 << self.slice_bits) - 1);
            source.collect_entries(&range, &mut self.unsorted)?;
            sort_slice(&self.unsorted, self.slice_bits, &mut self.sorted);
            self.append_sorted_entries()?;
            entry_count += self.sorted.len() as u64;
        }
        self.descriptor.entry_count += entry_count;
        Ok(entry_count)
    }

    pub fn is_complete(&self) -> bool {
        self.remaining_slices.is_empty()
    }

    /// Writes the rest of a complete run. Does not sync.
    pub fn finish(mut self, ranges: IdRanges, last_flush: u64) -> Result<Run> {
        assert!(self.is_complete(), "run {} lacks slices", self.descriptor.number);
        let mut descriptor = self.descriptor;
        self.filter_writer.seek_page(descriptor.get_filter_page_count() - 1)?;
        self.filter_writer.finish()?;
        let page_count = self.home_page_count.max(descriptor.entry_page_count as usize);
        for index in descriptor.entry_page_count as usize - 1..page_count {
            let body = self.entry_writer.seek_page(descriptor.get_first_entry_page() + index)?;
            set_entry_count(body, std::mem::take(&mut self.last_page_entry_count));
        }
        descriptor.entry_page_count = page_count as u64;
        finish_run(descriptor, self.entry_writer, ranges, last_flush)
    }

    fn append_sorted_entries(&mut self) -> Result<()> {
        let first_page = self.descriptor.get_first_entry_page();
        let mut page_index = self.descriptor.entry_page_count as usize - 1;
        for entry in &self.sorted {
            let position = self.descriptor.get_position(&entry.key);
            let home_page = scale_position(position, self.home_page_count);
            while page_index < home_page || self.last_page_entry_count == ENTRIES_PER_PAGE {
                let body = self.entry_writer.seek_page(first_page + page_index)?;
                set_entry_count(body, std::mem::take(&mut self.last_page_entry_count));
                page_index += 1;
            }
            let body = self.entry_writer.seek_page(first_page + page_index)?;
            entry.encode(&mut body.as_chunks_mut().0[self.last_page_entry_count]);
            self.last_page_entry_count += 1;
            let block = scale_position(position, self.descriptor.filter_block_count as usize);
            let body = self.filter_writer.seek_page(block / BLOCKS_PER_PAGE)?;
            filter::insert_hash(
                &mut body.as_chunks_mut().0[block % BLOCKS_PER_PAGE],
                entry.key.low,
            );
        }
        self.descriptor.entry_page_count = page_index as u64 + 1;
        Ok(())
    }
}

/// Ends a run with its summary. `writer` has written the pages before that. Does not sync.
pub(super) fn finish_run(
    mut descriptor: Descriptor,
    mut writer: PageWriter,
    ranges: IdRanges,
    last_flush: u64,
) -> Result<Run> {
    let summary = Summary { fences: Vec::new(), ranges };
    let bytes = borsh::to_vec(&summary).for_file("run summary")?;
    descriptor.summary_bytes = bytes.len() as u64;
    bytes.chunks(BODY_BYTES).try_for_each(|chunk| writer.append_body(chunk))?;
    Ok(Run::new(descriptor, summary, writer.finish()?, last_flush))
}

fn set_entry_count(page_body: &mut [u8], entry_count: usize) {
    page_body[VACANCY_OFFSET] = (ENTRIES_PER_PAGE - entry_count) as u8;
}

/// Sorts `entries`, whose `high` differs only in the low `slice_bits` bits, into `sorted`.
fn sort_slice(entries: &[Entry], slice_bits: u32, sorted: &mut Vec<Entry>) {
    let get_bucket = |entry: &Entry| {
        (entry.key.high >> (slice_bits - BUCKET_BITS)) as usize % (1 << BUCKET_BITS)
    };
    let mut offsets = [0_u32; 1 << BUCKET_BITS];
    entries.iter().for_each(|entry| offsets[get_bucket(entry)] += 1);
    offsets.iter_mut().fold(0, |total, offset| total + std::mem::replace(offset, total));
    sorted.resize(entries.len(), Entry::default());
    for entry in entries {
        let offset = &mut offsets[get_bucket(entry)];
        sorted[*offset as usize] = *entry;
        *offset += 1;
    }
    // Most buckets hold at most one entry, so this insertion sort rarely moves any.
    for mut index in 1..sorted.len() {
        while index > 0 && sorted[index - 1].key.high > sorted[index].key.high {
            sorted.swap(index - 1, index);
            index -= 1;
        }
    }
}
