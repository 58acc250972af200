//! Writes a run from a memtable or from other runs.
//!
//! Keys are uniform, so no comparison heap is needed. The key range is cut into slices that fit
//! the CPU cache. For each slice the entries of all sources are gathered and bucket-sorted, at a
//! cost per entry that does not depend on the number of sources.

use std::ops::RangeInclusive;

use super::filter::{Filter, count_blocks};
use super::key::{Entry, SHARD_BITS};
use super::memtable::Memtable;
use super::pages::{BODY_BYTES, Page, PageFile, PageWriter, TRANSFER_PAGES};
use super::ranges::IdRanges;
use super::run::{BLOCKS_PER_PAGE, Descriptor, ENTRIES_PER_PAGE, Run, Summary, get_fence};
use crate::error::IoContext;
use crate::{PAGE_BYTES, Result};

/// The upper bound on the expected number of entries in a slice.
const SLICE_ENTRIES: u64 = 1024;
const BUCKET_BITS: u32 = 11;
/// The read buffer that the input runs of a merge share.
const READ_BUFFER_PAGES: usize = 512;

/// The entries to merge. Successive calls must pass adjacent, ascending ranges.
pub(super) trait Source {
    /// Appends the entries whose `high` is in `range` to `output`, in any order.
    fn collect_entries(
        &mut self,
        range: &RangeInclusive<u64>,
        output: &mut Vec<Entry>,
    ) -> Result<()>;
}

impl Source for &Memtable {
    fn collect_entries(
        &mut self,
        range: &RangeInclusive<u64>,
        output: &mut Vec<Entry>,
    ) -> Result<()> {
        self.collect_range(range, output);
        Ok(())
    }
}

/// A position in a sequential read of one run.
pub(super) struct Cursor<'a> {
    run: &'a Run,
    buffer: &'a mut [Page],
    /// The index of the first page that has not been read.
    unread_page: usize,
    entry_index: usize,
}

/// Returns a cursor for each of `runs`, with an equal share of `buffer`.
pub(super) fn open_cursors<'a>(
    runs: impl ExactSizeIterator<Item = &'a Run>,
    buffer: &'a mut Vec<Page>,
) -> Vec<Cursor<'a>> {
    let page_count = (READ_BUFFER_PAGES / runs.len()).clamp(1, TRANSFER_PAGES);
    buffer.resize(buffer.len().max(page_count * runs.len()), [0; PAGE_BYTES]);
    let create_cursor = |(run, buffer)| Cursor { run, buffer, unread_page: 0, entry_index: 0 };
    runs.zip(buffer.chunks_mut(page_count)).map(create_cursor).collect()
}

impl Cursor<'_> {
    fn collect_until(&mut self, last_high: u64, output: &mut Vec<Entry>) -> Result<()> {
        while self.entry_index < self.run.descriptor.entry_count as usize {
            let page_index = self.entry_index / ENTRIES_PER_PAGE;
            if page_index == self.unread_page {
                let count =
                    self.buffer.len().min(self.run.descriptor.get_entry_page_count() - page_index);
                self.run.pages.read_pages(page_index, &mut self.buffer[..count])?;
                self.unread_page += count;
            }
            let page = &self.buffer[page_index % self.buffer.len()];
            let entries =
                &self.run.get_page_entries(page_index, page)[self.entry_index % ENTRIES_PER_PAGE..];
            // A linear search lets the CPU prefetch these lines, which a binary search does not.
            let is_in_range = |entry: &&[u8; _]| Entry::decode(entry).key.high <= last_high;
            let count = entries.iter().take_while(is_in_range).count();
            output.extend(entries[..count].iter().map(Entry::decode));
            self.entry_index += count;
            if count < entries.len() {
                break;
            }
        }
        Ok(())
    }
}

impl Source for Vec<Cursor<'_>> {
    fn collect_entries(
        &mut self,
        range: &RangeInclusive<u64>,
        output: &mut Vec<Entry>,
    ) -> Result<()> {
        self.iter_mut().try_for_each(|cursor| cursor.collect_until(*range.end(), output))
    }
}

/// The run that [`write_run`] is to produce.
pub(super) struct RunSpecification {
    pub number: u64,
    pub file: PageFile,
    pub shard: Option<u8>,
    /// An estimate suffices: it sizes the filter and the slices.
    pub entry_count: u64,
    pub ranges: IdRanges,
    pub is_filter_retained: bool,
}

/// Writes the entries of `source` that belong to the shard of `specification`. Does not sync.
pub(super) fn write_run(
    specification: RunSpecification,
    source: &mut impl Source,
    write_buffer: &mut Vec<Page>,
) -> Result<Run> {
    let RunSpecification { number, file, shard, entry_count, ranges, is_filter_retained } =
        specification;
    let filter = Filter::new(count_blocks(entry_count)).for_file(&file.name)?;
    let filter_block_count = filter.get_blocks().len() as u64;
    file.file.reserve_range(0, entry_count * Entry::ENCODED_BYTES as u64);
    let mut builder = RunBuilder {
        descriptor: Descriptor {
            number,
            salt: file.salt,
            shard,
            entry_count: 0,
            filter_block_count,
            summary_bytes: 0,
        },
        summary: Summary { fences: Vec::new(), ranges },
        filter,
        writer: PageWriter::new(file, write_buffer),
    };
    let range_bits = u64::BITS - shard.map_or(0, |_| SHARD_BITS);
    let first_high = u64::from(shard.unwrap_or(0)) << (u64::BITS - SHARD_BITS);
    let slice_count = entry_count.div_ceil(SLICE_ENTRIES).next_power_of_two().max(2);
    let slice_bits = range_bits - slice_count.ilog2();
    let (mut unsorted, mut sorted) = (Vec::new(), Vec::new());
    for start in (0..slice_count).map(|slice| first_high + (slice << slice_bits)) {
        unsorted.clear();
        source.collect_entries(&(start..=start + ((1 << slice_bits) - 1)), &mut unsorted)?;
        append_sorted(&unsorted, slice_bits, &mut sorted);
        let full_count = sorted.len() / ENTRIES_PER_PAGE * ENTRIES_PER_PAGE;
        builder.append_entries(&sorted[..full_count])?;
        sorted.drain(..full_count);
    }
    builder.append_entries(&sorted)?;
    builder.finish(is_filter_retained)
}

/// Appends `entries`, whose `high` differs only in the low `slice_bits` bits, in ascending order.
fn append_sorted(entries: &[Entry], slice_bits: u32, output: &mut Vec<Entry>) {
    let get_bucket = |entry: &Entry| {
        (entry.key.high >> (slice_bits - BUCKET_BITS)) as usize % (1 << BUCKET_BITS)
    };
    let mut offsets = [0_u32; 1 << BUCKET_BITS];
    entries.iter().for_each(|entry| offsets[get_bucket(entry)] += 1);
    offsets.iter_mut().fold(0, |total, offset| total + std::mem::replace(offset, total));
    let start = output.len();
    output.extend_from_slice(entries);
    let sorted = &mut output[start..];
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

struct RunBuilder<'a> {
    descriptor: Descriptor,
    summary: Summary,
    filter: Filter,
    writer: PageWriter<'a>,
}

impl RunBuilder<'_> {
    /// Appends sorted `entries`. Only the last call may leave a page partly filled.
    fn append_entries(&mut self, entries: &[Entry]) -> Result<()> {
        for page_entries in entries.chunks(ENTRIES_PER_PAGE) {
            self.summary.fences.push(get_fence(self.descriptor.get_position(&page_entries[0].key)));
            for (entry, bytes) in
                page_entries.iter().zip(self.writer.append_page()?.as_chunks_mut().0)
            {
                entry.encode(bytes);
                self.filter.insert_hash(self.descriptor.get_position(&entry.key), entry.key.low);
            }
        }
        self.descriptor.entry_count += entries.len() as u64;
        Ok(())
    }

    fn finish(mut self, is_filter_retained: bool) -> Result<Run> {
        for blocks in self.filter.get_blocks().chunks(BLOCKS_PER_PAGE) {
            self.writer.append_body(blocks.as_flattened())?;
        }
        self.summary.fences.shrink_to_fit();
        let summary = borsh::to_vec(&self.summary).for_file("run summary")?;
        self.descriptor.summary_bytes = summary.len() as u64;
        for chunk in summary.chunks(BODY_BYTES) {
            self.writer.append_body(chunk)?;
        }
        let filter = is_filter_retained.then_some(self.filter);
        Ok(Run::new(self.descriptor, self.summary, self.writer.finish()?, filter))
    }
}
