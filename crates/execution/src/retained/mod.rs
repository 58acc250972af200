//! Local copies of what open payments need from archived segments.
//!
//! The unit is a bundle that has an open payment: the proof of its entries from the first open payment to
//! the last with the adjacent keys and markers, the locations of their payloads, and this validator's chunk. It is copied before
//! a segment of its height moves, and *expires* once the heights of its completions have moved too. No height
//! is copied while the files have the caller's `max_bytes`, and the archive then serves it.
//!
//! The history can reproduce every copy. So a damaged one is no loss: it is dropped, and made again.

mod files;

use std::{collections::BTreeSet, ops::Range};

use borsh::{BorshDeserialize, BorshSerialize};
use pelham_crypto::{erasure::Chunk, merkle::PartialTree};
use pelham_ledger::Ledger;
use pelham_types::{
    Entry, EntryRange, HeaderProof, Height, Role,
    client_protocol::{BlockEntries, Cursor},
    peer_protocol::BundleAddress,
};

use self::files::{BundleRecord, Descriptor, FileBuilder};
pub(crate) use self::files::{RetainedBundles, owns_file};
use crate::{
    PayloadCommitment, Store, batch_finder::BatchFinder, budget::ReadBudget, error::Result,
    height_set::HeightSet, receipts::join_positions,
};

/// The most heights that one update reads from the archive. Segments must move in between.
const MAX_UPDATED_HEIGHTS: usize = 64;
/// An update scans all open payments, so it is repeated only after this many heights.
const UPDATE_INTERVAL_HEIGHTS: Height = 64;

/// Consecutive entries of one bundle.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct RetainedEntries {
    proof: HeaderProof,
    range: EntryRange,
    commitment: PayloadCommitment,
    /// For each entry, the range of its payload within the bundle's payloads.
    payload_ranges: Vec<Range<u32>>,
}

/// An entry of a bundle, and the range of its payload within the bundle's concatenated payloads.
pub type LocatedEntry = (Entry, PayloadCommitment, Range<usize>);

impl RetainedEntries {
    /// Proves the ascending `positions`, which must be among the entries.
    fn prove_positions(&self, positions: &[u32]) -> Option<Vec<EntryRange>> {
        let EntryRange { first_position, entries, merkle_proof } = &self.range;
        let (entry_count, leaves) = (self.proof.header.entry_count, Entry::hash_leaves(entries));
        let tree = PartialTree::new(
            merkle_proof,
            entry_count as usize,
            *first_position as usize,
            &leaves,
        )?;
        let prove_range = |run: Range<u32>| {
            Some(EntryRange {
                first_position: run.start,
                entries: entries[(run.start - first_position) as usize..][..run.len()].to_vec(),
                merkle_proof: tree.prove_range(run.start as usize..run.end as usize)?,
            })
        };
        join_positions(positions).map(prove_range).collect()
    }

    fn locate_entry(&self, position: u32) -> LocatedEntry {
        let index = (position - self.range.first_position) as usize;
        let Range { start, end } = self.payload_ranges[index];
        (self.range.entries[index], self.commitment, start as usize..end as usize)
    }
}

/// The reads. Each returns `None` unless it finds all that it needs.
impl RetainedBundles {
    /// Returns the height and the positions of those leading `sequences` that one bundle has.
    pub fn find_positions(&self, sequences: &[u64]) -> Option<(Height, Vec<u32>)> {
        let descriptor = self.find_by_sequence(*sequences.first()?)?;
        let positions = sequences.iter().map_while(|sequence| descriptor.find_position(*sequence));
        Some((descriptor.key.height, positions.collect()))
    }

    /// Proves the entries at the ascending `positions` of `height`.
    pub fn prove_entries(&self, height: Height, positions: &[u32]) -> Option<BlockEntries> {
        let (mut proof, mut ranges) = (None, Vec::new());
        self.visit_bundles(height, positions, |entries, group| {
            ranges.extend(entries.prove_positions(group)?);
            proof = Some(entries.proof);
            Some(())
        })?;
        Some(BlockEntries { proof: proof?, ranges })
    }

    /// Returns the entries at `positions` of `height`, with the locations of their payloads.
    pub fn locate_entries(&self, height: Height, positions: &[u32]) -> Option<Vec<LocatedEntry>> {
        let mut sorted = positions.to_vec();
        sorted.sort_unstable();
        let mut located = Vec::with_capacity(sorted.len());
        self.visit_bundles(height, &sorted, |entries, group| {
            located.extend(group.iter().map(|position| entries.locate_entry(*position)));
            Some(())
        })?;
        let select_entry = |position| Some(located[sorted.binary_search(position).ok()?].clone());
        positions.iter().map(select_entry).collect()
    }

    /// Calls `visit` with each bundle that has some of the ascending `positions` of `height`, and with those.
    fn visit_bundles(
        &self,
        height: Height,
        mut positions: &[u32],
        mut visit: impl FnMut(RetainedEntries, &[u32]) -> Option<()>,
    ) -> Option<()> {
        let mut groups = Vec::new();
        while let Some(&position) = positions.first() {
            let descriptor = self.find_by_cursor(Cursor { height, position })?;
            let count = positions.iter().take_while(|x| descriptor.positions.contains(x)).count();
            groups.push((descriptor, positions.split_off(..count)?));
        }
        groups.into_iter().try_for_each(|(x, group)| visit(self.read_entries(&x)?, group))
    }

    /// Returns this validator's chunks of one batch by bundle, of which only those of `addresses` are
    /// valid. It charges their bytes to `budget`.
    pub fn read_chunks<'a>(
        &self,
        addresses: impl IntoIterator<Item = &'a BundleAddress>,
        budget: &mut ReadBudget,
    ) -> Option<Vec<Chunk>> {
        let mut chunks = Vec::new();
        for address in BTreeSet::from_iter(addresses) {
            let chunk = self.read_chunk(&self.find_by_address(address)?)?;
            budget.charge_bytes(chunk.data.len());
            chunks.resize(address.bundle_index.into(), Chunk::create_bad_encoding_marker());
            chunks.push(chunk);
        }
        Some(chunks)
    }
}

impl Store {
    /// Copies what the open payments need from the segments `file_names`, which are about to move.
    pub fn retain_open_payments(&self, file_names: &[String], max_bytes: u64) -> Result<()> {
        let (ledger, heights) = (self.ledger.lock().clone(), self.find_segment_heights(file_names));
        let unretained = heights.iter().flat_map(|x| self.list_unretained_heights(&ledger, x));
        self.retain_heights(&ledger, &Vec::from_iter(unretained), usize::MAX, max_bytes).map(drop)
    }

    /// Removes the expired copies, and then adds missing ones from the archive up to `max_bytes`.
    /// `last_file_names` are the last archived segments of all series. Returns whether it has more work.
    pub fn update_retained_payments(
        &self,
        last_file_names: &[String],
        max_bytes: u64,
    ) -> Result<bool> {
        let (ledger, retained) = (self.ledger.lock().clone(), &self.retained);
        let height = ledger.get_last_block().round;
        if last_file_names.is_empty() || height < retained.get_next_update_height() {
            return Ok(false);
        }
        let last_height =
            self.find_segment_heights(last_file_names).last().map_or(0, |x| x.end - 1);
        let is_open = |descriptor: &Descriptor| {
            let Range { start: position, end } = descriptor.positions;
            let first = ledger.iter_open_cursors(Cursor { position, ..descriptor.key }).next();
            first.is_some_and(|x| x < Cursor { position: end, ..descriptor.key })
        };
        let archived_height = retained.record_completions(height, last_height, is_open)?;
        if retained.compact_files()? {
            return Ok(true);
        }
        let heights = self.list_unretained_heights(&ledger, &(1..archived_height + 1));
        let result = self.retain_heights(&ledger, &heights, MAX_UPDATED_HEIGHTS, max_bytes);
        if !matches!(result, Ok(true)) {
            retained.set_next_update_height(height + UPDATE_INTERVAL_HEIGHTS);
        }
        result
    }

    /// Returns the certified heights that may depend on the segments `file_names`.
    fn find_segment_heights(&self, file_names: &[String]) -> HeightSet {
        let bounds = 1..self.get_certified_height() + 1;
        let find_heights = |name: &String| {
            let heights = self.history.segment_heights.find_heights(name);
            Vec::from_iter(heights.iter_within(bounds.clone()))
        };
        file_names.iter().flat_map(find_heights).collect()
    }

    /// Returns those of `heights` that may be readable, and have an open payment without a current copy.
    fn list_unretained_heights(&self, ledger: &Ledger, heights: &Range<Height>) -> Vec<Height> {
        let (mut unretained, unfilled) = (Vec::new(), self.get_missing_heights());
        let mut start = Cursor { height: heights.start, position: 0 };
        while let Some(cursor) = ledger.iter_open_cursors(start).next()
            && cursor.height < heights.end
        {
            let (height, descriptor) = (cursor.height, self.retained.find_by_cursor(cursor));
            start = match descriptor.filter(|x| self.is_copy_current(x)) {
                Some(descriptor) => Cursor { height, position: descriptor.positions.end },
                None => {
                    let is_readable =
                        !unfilled.contains(&height) && !self.damage.is_missing(height);
                    unretained.extend(is_readable.then_some(height));
                    Cursor { height: height + 1, position: 0 }
                }
            };
        }
        unretained
    }

    /// Copies the bundles with open payments of up to `max_count` of `heights`, until the files have
    /// `max_bytes`. Returns whether a further call would copy others.
    fn retain_heights(
        &self,
        ledger: &Ledger,
        heights: &[Height],
        max_count: usize,
        max_bytes: u64,
    ) -> Result<bool> {
        let (mut builder, mut retained_count) = (FileBuilder::new(&self.retained), 0);
        let mut remaining = heights.iter().rev();
        while retained_count < max_count
            && builder.get_total_bytes() < max_bytes
            && let Some(&height) = remaining.next()
        {
            match self.detect_damage(|| self.copy_bundles(ledger, height)) {
                Ok(bundles) => {
                    retained_count +=
                        usize::from(bundles.iter().all(|x| self.is_copy_current(&x.descriptor)));
                    bundles.into_iter().try_for_each(|bundle| builder.add_bundle(bundle))?;
                }
                Err(error) if error.is_archive_failure() => {
                    return builder.finish().and(Err(error));
                }
                // The height is restored from the peers, and a later update copies it.
                Err(error) => tracing::debug!("cannot copy the open payments of {height}: {error}"),
            }
        }
        builder.finish().map(|()| retained_count == max_count && remaining.next().is_some())
    }

    /// Returns false if the copy of `descriptor` lacks a chunk that has since been repaired.
    fn is_copy_current(&self, descriptor: &Descriptor) -> bool {
        !descriptor.chunkless_batch.is_some_and(|x| self.repair.has_chunks(x))
    }

    /// Reads from the history the bundles of `height` that have an open payment.
    fn copy_bundles(&self, ledger: &Ledger, height: Height) -> Result<Vec<BundleRecord>> {
        let cursors = ledger.iter_open_cursors(Cursor { height, position: 0 });
        let open = Vec::from_iter(cursors.take_while(|x| x.height == height).map(|x| x.position));
        let (summary, block) = (self.history.read_summary(height)?, self.load_block(height)?);
        let (proof, mut finder) = (self.load_header_proof(summary.header)?, BatchFinder::new(self));
        let (mut records, mut chunks, mut chunks_batch) = (Vec::new(), Vec::new(), None);
        for bundle in &block.bundles {
            let Range { start, end } = bundle.positions;
            let own =
                &open[open.partition_point(|x| *x < start)..open.partition_point(|x| *x < end)];
            let (Some(&first), Some(&last)) = (own.first(), own.last()) else { continue };
            let is_key_or_marker = |position: &u32| {
                matches!(block.entries[*position as usize].get_role(), Role::Key | Role::Marker)
            };
            let first = (start..first).rev().take_while(is_key_or_marker).last().unwrap_or(first);
            let positions = first..(last + 1..end).find(|x| !is_key_or_marker(x)).unwrap_or(end);
            let (commitments, payload_ranges): (Vec<_>, Vec<_>) = (positions.clone())
                .filter_map(|position| block.locate_payload(position))
                .map(|(commitment, range)| (commitment, range.start as u32..range.end as u32))
                .unzip();
            let (mut chunk, mut chunkless_batch) = (None, None);
            if payload_ranges.iter().any(|range| !range.is_empty()) {
                let batch = bundle.address.batch;
                if chunks_batch.replace(batch) != Some(batch) {
                    chunks = finder.read_chunks(height, &batch)?;
                }
                chunk = chunks.get(usize::from(bundle.address.bundle_index)).cloned();
                let executed = finder.find_executed(height, &batch)?.filter(|_| chunk.is_none());
                chunkless_batch = executed.map(|(_, sequence)| sequence);
            }
            let descriptor = Descriptor {
                key: Cursor { height, position: start },
                first_sequence: summary.get_first_sequence() + u64::from(first),
                positions: positions.clone(),
                address: bundle.address,
                chunkless_batch,
            };
            let (proof, range, commitment) =
                (proof.clone(), block.prove_range(positions), commitments[0]);
            let entries = RetainedEntries { proof, range, commitment, payload_ranges };
            records.push(BundleRecord::new(descriptor, &entries, chunk.as_ref()));
        }
        Ok(records)
    }
}
