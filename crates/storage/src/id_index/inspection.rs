//! Operations that read all runs of an index sequentially.

use std::ops::Range;

use aes::Aes128Enc;
use aes::cipher::{BlockEncrypt, KeyInit};
use borsh::{BorshDeserialize, BorshSerialize};

use super::IdIndexReader;
use super::key::Entry;
use super::merge::open_cursors;
use super::pages::TRANSFER_PAGES;
use super::run_writer::Source;
use crate::Result;

/// The number of entries that a scan sorts at a time, on average.
const SLICE_ENTRIES: u64 = 4096;

/// A digest of a set of entries that does not depend on their order: the sum of their CBC-MACs.
/// Whoever wrote the index cannot find a collision without the digest's secret.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EntrySetDigest {
    secret: u128,
    /// The stored key of one ID, which differs between any two indexes.
    index_id: u64,
    sum: u128,
}

impl EntrySetDigest {
    /// Returns the digest of no entries of `index`, under the random `secret`.
    pub fn new(index: &IdIndexReader, secret: u128) -> Self {
        Self { secret, index_id: index.compute_key(0, 0).high, sum: 0 }
    }

    /// Returns whether the digest was created for `index` or for a copy of it.
    pub fn belongs_to(&self, index: &IdIndexReader) -> bool {
        self.index_id == Self::new(index, 0).index_id
    }

    /// Adds each (debtor, ID) of `ids`, with consecutive values from `first_value`.
    pub fn add_ids(&mut self, index: &IdIndexReader, ids: &[(u16, u128)], first_value: u64) {
        let keys = ids.iter().map(|&(debtor, id)| index.compute_key(debtor, id));
        self.add_entries(&Vec::from_iter(
            keys.zip(first_value..).map(|(key, value)| Entry { key, value }),
        ));
    }

    fn add_entries(&mut self, entries: &[Entry]) {
        let cipher = Aes128Enc::new(&self.secret.to_le_bytes().into());
        let join_words = |high: u64, low: u64| u128::from(high) << 64 | u128::from(low);
        let keys = entries.iter().map(|entry| join_words(entry.key.high, entry.key.low));
        let mut blocks: Vec<aes::Block> = keys.map(|key| key.to_le_bytes().into()).collect();
        cipher.encrypt_blocks(&mut blocks);
        for (block, entry) in blocks.iter_mut().zip(entries) {
            let rest = join_words(entry.key.debtor.into(), entry.value);
            *block = (u128::from_le_bytes((*block).into()) ^ rest).to_le_bytes().into();
        }
        cipher.encrypt_blocks(&mut blocks);
        let tags = blocks.into_iter().map(|block| u128::from_le_bytes(block.into()));
        self.sum = tags.fold(self.sum, u128::wrapping_add);
    }

    /// Returns whether the runs of `index` hold exactly the added entries, and no ID occurs twice
    /// among those and `other_ids`.
    pub fn verify_index(&self, index: &IdIndexReader, other_ids: &[(u16, u128)]) -> Result<bool> {
        let build_entry = |&(debtor, id)| Entry { key: index.compute_key(debtor, id), value: 0 };
        let mut others: Vec<_> = other_ids.iter().map(build_entry).collect();
        others.sort_unstable_by_key(|entry| !entry.key.high);
        let mut found = Self { sum: 0, ..*self };
        for slice in index.iter_slices() {
            let (last_high, mut entries) = slice?;
            found.add_entries(&entries);
            entries
                .extend(std::iter::from_fn(|| others.pop_if(|other| other.key.high <= last_high)));
            entries.sort_unstable_by_key(|Entry { key, .. }| (key.high, key.low, key.debtor));
            if entries.windows(2).any(|pair| pair[0].key == pair[1].key) {
                return Ok(false);
            }
        }
        Ok(found == *self)
    }
}

/// A verification of the runs' entry and filter pages in steps. It keeps no run open, so a merge
/// still frees the disk space of its inputs.
#[derive(Debug)]
pub struct IndexScan {
    /// The number of each unfinished run, and its remaining pages. The last is the current one.
    runs: Vec<(u64, Range<usize>)>,
}

impl IndexScan {
    /// Starts a scan of the current runs of `index`.
    pub fn new(index: &IdIndexReader) -> Self {
        let runs = index.list_runs();
        let descriptors = runs.iter().map(|run| &run.descriptor);
        let runs = descriptors
            .map(|x| (x.number, 0..x.entry_page_count as usize + x.get_filter_page_count()));
        Self { runs: runs.collect() }
    }

    /// Returns whether the scan has reached its end.
    pub fn is_finished(&self) -> bool {
        self.runs.is_empty()
    }

    /// Verifies the checksums of the next 0.5 MiB. The scan advances even after an error.
    pub fn verify_pages(&mut self, index: &IdIndexReader) -> Result<()> {
        let (current_runs, mut remaining_count) = (index.list_runs(), TRANSFER_PAGES);
        while remaining_count > 0
            && let Some((number, pages)) = self.runs.pop()
        {
            let Some(run) = current_runs.iter().find(|run| run.descriptor.number == number) else {
                continue;
            };
            let page_count = pages.len().min(remaining_count);
            remaining_count -= page_count;
            if page_count < pages.len() {
                self.runs.push((number, pages.start + page_count..pages.end));
            }
            run.pages.scan_pages(pages.start, page_count, |_| ())?;
        }
        Ok(())
    }
}

impl IdIndexReader {
    /// Returns the (debtor, ID) of each of `values`, up to the first value that no run holds.
    pub fn list_ids(&self, values: Range<u64>) -> Result<Vec<(u16, u128)>> {
        let mut entries = Vec::new();
        for slice in self.iter_slices() {
            entries.extend(slice?.1.into_iter().filter(|entry| values.contains(&entry.value)));
        }
        entries.sort_unstable_by_key(|entry| entry.value);
        let consecutive = entries.iter().zip(values).take_while(|(entry, x)| entry.value == *x);
        Ok(consecutive
            .map(|(entry, _)| entry.key)
            .map(self.get_permutation().build_inverse())
            .collect())
    }

    /// Verifies the checksums of all entries on disk.
    pub fn verify_entries(&self) -> Result<()> {
        self.iter_slices().try_for_each(|slice| slice.map(drop))
    }

    /// Iterates over ascending ranges of `Key::high`: the end of each, and its entries.
    fn iter_slices(&self) -> impl Iterator<Item = Result<(u64, Vec<Entry>)>> {
        let mut cursors = open_cursors(&self.list_runs());
        let slice_count = (self.get_statistics().entry_count / SLICE_ENTRIES).next_power_of_two();
        (1..=u128::from(slice_count)).map(move |slice| {
            let last_high = ((slice << 64) / u128::from(slice_count) - 1) as u64;
            let mut entries = Vec::new();
            cursors.collect_entries(&(0..=last_high), &mut entries)?;
            Ok((last_high, entries))
        })
    }
}
