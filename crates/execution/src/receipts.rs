//! The proofs of single transfers, however old they are.
//!
//! The ID index gives the sequence number, the summaries give its height, and that height's entry
//! table gives the entry with its Merkle path. Only a block that release 0.1.0 executed has no
//! table, and is rebuilt. The [retained](crate::retained) entries of open payments need no history.

use std::ops::Range;

use pelham_ledger::IdChain;
use pelham_types::{
    AccountId, EntryRange, Height, Receipt, TransferId,
    client_protocol::{BlockEntries, Cursor},
};

use crate::{
    LocatedEntry, Store,
    error::Result,
    history::{BlockSummary, GROUP_ENTRIES},
};

/// Fewer ids are looked up in the index at the same time.
const MIN_RUN_ID_COUNT: usize = 8;

impl Store {
    /// Returns the sequence number of the certified entry of each of `debtor`'s `ids`. `None` holds
    /// for the certified height from before the call.
    pub fn find_sequences(
        &self,
        debtor: AccountId,
        ids: &[TransferId],
    ) -> Result<Vec<Option<u64>>> {
        let certified_height = self.get_certified_height();
        self.detect_damage(|| {
            let mut sequences = vec![None; ids.len()];
            if ids.len() >= MIN_RUN_ID_COUNT {
                self.find_runs(debtor, ids, certified_height, &mut sequences)?;
            }
            let missing =
                Vec::from_iter((0..ids.len()).filter(|index| sequences[*index].is_none()));
            let keys =
                Vec::from_iter(missing.iter().map(|index| (debtor.0, ids[*index].as_u128())));
            for (index, lookup) in missing.into_iter().zip(self.index.look_up_ids(&keys)?) {
                sequences[index] = lookup.get_value();
            }
            let certified_count = match sequences.iter().any(Option::is_some) {
                true => self.history.read_totals(certified_height)?.entry_count,
                false => 0,
            };
            Ok(sequences.into_iter().map(|value| value.filter(|x| *x < certified_count)).collect())
        })
    }

    /// Sets the `sequences` of those `ids` that executed next to each other, as those of a repeated
    /// file did. The index takes a disk read for each old id, and the ID chain one for each run.
    fn find_runs(
        &self,
        debtor: AccountId,
        ids: &[TransferId],
        certified_height: Height,
        sequences: &mut [Option<u64>],
    ) -> Result<()> {
        while let Some(first) = sequences.iter().position(Option::is_none) {
            let lookup = self.index.look_up_ids(&[(debtor.0, ids[first].as_u128())])?;
            let Some(start) = lookup[0].get_value() else { break };
            sequences[first] = Some(start);
            let certified_count = self.history.read_totals(certified_height)?.entry_count;
            let end = certified_count.min(start + (ids.len() - first) as u64).max(start);
            let skipped_count = start % IdChain::LINK_ID_COUNT;
            let offset = start / IdChain::LINK_ID_COUNT * IdChain::LINK_BYTES as u64;
            // The index also has what the chain lacks.
            let Ok(links) = self.history.read_id_chain(offset..IdChain::count_bytes(end)) else {
                break;
            };
            let run = IdChain::iter_ids(&links).skip(skipped_count as usize).zip(&ids[first..]);
            let run_length = run.take_while(|(stored, id)| *stored == (debtor, **id)).count();
            (start..)
                .zip(&mut sequences[first..][..run_length])
                .for_each(|(x, slot)| *slot = Some(x));
            // The first run may be the end of an earlier bundle. Serial look-ups are slow.
            if first > 0 && run_length < MIN_RUN_ID_COUNT {
                break;
            }
        }
        Ok(())
    }

    /// Returns the location of the certified entry of (`debtor`, `id`), if there is one.
    pub fn find_transfer(&self, debtor: AccountId, id: TransferId) -> Result<Option<Cursor>> {
        let [Some(sequence)] = self.find_sequences(debtor, &[id])?[..] else { return Ok(None) };
        let summary = self.detect_damage(|| self.find_summary(sequence))?;
        let position = (sequence - summary.get_first_sequence()) as u32;
        Ok(Some(Cursor { height: summary.header.height, position }))
    }

    /// Returns the receipt of (`debtor`, `id`) if it has a certified entry.
    pub fn get_receipt(&self, debtor: AccountId, id: TransferId) -> Result<Option<Receipt>> {
        let [Some(sequence)] = self.find_sequences(debtor, &[id])?[..] else { return Ok(None) };
        let (BlockEntries { proof, mut ranges }, _) = self.prove_leading_entries(&[sequence])?;
        let range = ranges.swap_remove(0);
        Ok(Some(Receipt {
            format_version: Receipt::FORMAT_VERSION,
            entry: range.entries[0],
            position: range.first_position,
            merkle_path: range.merkle_proof,
            proof,
            payload_opening: None,
            operation: None,
        }))
    }

    /// Proves the first of `sequences` and some that follow it in the same block, and returns their
    /// number too. `sequences` are distinct results of [`Self::find_sequences`], in ascending order.
    ///
    /// # Panics
    /// If `sequences` is empty.
    pub fn prove_leading_entries(&self, sequences: &[u64]) -> Result<(BlockEntries, usize)> {
        if let Some((height, positions)) = self.retained.find_positions(sequences)
            && let Some(entries) = self.retained.prove_entries(height, &positions)
        {
            return Ok((entries, positions.len()));
        }
        self.detect_damage(|| {
            let summary = self.find_summary(sequences[0])?;
            let sequences = sequences.iter().take_while(|x| **x < summary.totals.entry_count);
            let positions =
                Vec::from_iter(sequences.map(|x| (x - summary.get_first_sequence()) as u32));
            Ok((self.prove_positions(&summary, &positions)?, positions.len()))
        })
    }

    /// Proves the entries at the ascending `positions` of the block at `height`. Returns `None` if that
    /// is not certified, or lacks one of them.
    pub fn prove_entries(&self, height: Height, positions: &[u32]) -> Result<Option<BlockEntries>> {
        let entries = self.read_if_certified(height, || {
            if let Some(entries) = self.retained.prove_entries(height, positions) {
                return Ok(Some(entries));
            }
            let summary = self.history.read_summary(height)?;
            let is_valid = positions.iter().all(|x| *x < summary.header.entry_count);
            is_valid.then(|| self.prove_positions(&summary, positions)).transpose()
        });
        Ok(entries?.flatten())
    }

    /// Returns the entries at `positions` of the block at `height` with the locations of their payloads,
    /// or `None` if that is not certified. A derived or absent entry is `None`.
    pub fn locate_entries(
        &self,
        height: Height,
        positions: &[u32],
    ) -> Result<Option<Vec<Option<LocatedEntry>>>> {
        self.read_if_certified(height, || {
            if let Some(entries) = self.retained.locate_entries(height, positions) {
                return Ok(entries.into_iter().map(Some).collect());
            }
            let block = self.load_block(height)?;
            let locate_entry = |position: &u32| {
                let (commitment, range) = block.locate_payload(*position)?;
                Some((block.entries[*position as usize], commitment, range))
            };
            Ok(positions.iter().map(locate_entry).collect())
        })
    }

    fn prove_positions(&self, summary: &BlockSummary, positions: &[u32]) -> Result<BlockEntries> {
        let mut ranges = Vec::new();
        for group in
            positions.chunk_by(|first, second| first / GROUP_ENTRIES == second / GROUP_ENTRIES)
        {
            ranges.extend(self.prove_group(summary, group)?);
        }
        Ok(BlockEntries { proof: self.load_header_proof(summary.header)?, ranges })
    }

    fn find_summary(&self, sequence: u64) -> Result<BlockSummary> {
        Ok(self.height_finder.find_summary(&self.history, sequence, self.get_certified_height())?)
    }

    /// Proves the ascending `positions`, which are in one group of the entry table of `summary`.
    fn prove_group(&self, summary: &BlockSummary, positions: &[u32]) -> Result<Vec<EntryRange>> {
        let (height, ranges) = (summary.header.height, join_positions(positions));
        if self.get_cached_block(height).is_none()
            && let Some(group) =
                self.history.read_entry_groups(summary, positions[0]..=positions[0])?
        {
            return Ok(ranges.map(|range| group.prove_range(range)).collect());
        }
        let block = self.load_block(height)?;
        Ok(ranges.map(|range| block.prove_range(range)).collect())
    }
}

/// Returns the runs of consecutive `positions`.
pub(crate) fn join_positions(positions: &[u32]) -> impl Iterator<Item = Range<u32>> {
    let runs = positions.chunk_by(|first, second| first + 1 == *second);
    runs.map(|run| run[0]..run[run.len() - 1] + 1)
}
