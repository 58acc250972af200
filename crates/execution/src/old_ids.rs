//! Bounds the disk reads that repeated transfer IDs cause during execution.
//!
//! An ID is *old* for a batch of round r if it has an entry at or below height r - 32. Any other
//! ID of the batch is new or in memory when a block executes it, because the index retains the
//! entries of the last 64 heights. An honest validator never seals an old ID, so a single one
//! shows that the batch's author is faulty, and a sample is enough to limit what it can pass.

use pelham_types::{BATCH_WINDOW_ROUNDS, Batch, Height, REPEAT_WINDOW_ROUNDS};
use rand::Rng;

use crate::{Store, error::Result, replay::get_index_id};

/// One of this many IDs is looked up. On average an author passes this many old IDs per detection.
const SAMPLE_INTERVAL_IDS: usize = 32;
/// Every entry that a block may repeat is fewer than this many heights before it.
pub(crate) const RETAINED_HEIGHTS: u64 = REPEAT_WINDOW_ROUNDS + BATCH_WINDOW_ROUNDS;

impl Store {
    /// Returns whether a sample of `batch` has an old ID. Peers must not be able to predict `rng`.
    ///
    /// Reads the disk for the first old ID, and for each false positive of the index's filters.
    /// It omits the runs with imprecise filters, where each new ID would cost a disk read too.
    pub fn sample_old_ids(&self, batch: &Batch, rng: &mut impl Rng) -> Result<bool> {
        let last_old_height = batch.name.round.saturating_sub(REPEAT_WINDOW_ROUNDS);
        let mut ids = batch.bundles.iter().flat_map(|bundle| {
            bundle.instructions.iter().map(|instruction| (bundle.debtor, instruction.id))
        });
        self.detect_damage(|| {
            let (mut old_entry_count, mut unsampled_count) = (None, 0);
            loop {
                // Each interval has its own offset, so that no pattern of positions escapes.
                let offset = rng.random_range(0..SAMPLE_INTERVAL_IDS);
                let Some((debtor, id)) = ids.nth(unsampled_count + offset) else {
                    return Ok(false);
                };
                unsampled_count = SAMPLE_INTERVAL_IDS - 1 - offset;
                let Some(sequence) = self.index.get_from_precise_runs(debtor.0, id.as_u128())?
                else {
                    continue;
                };
                let count =
                    old_entry_count.map_or_else(|| self.count_entries(last_old_height), Ok)?;
                if sequence < *old_entry_count.insert(count) {
                    return Ok(true);
                }
            }
        })
    }

    /// Returns whether the look-ups since the last call have read an old ID of `author` from disk.
    /// They search all runs, but only once a batch is stored.
    pub fn take_old_id_violation(&self, author: pelham_types::ValidatorIndex) -> Result<bool> {
        self.detect_damage(|| {
            for (round, sequence) in self.pending.id_lookups.take_repeats(author) {
                if sequence < self.count_entries(round.saturating_sub(REPEAT_WINDOW_ROUNDS))? {
                    return Ok(true);
                }
            }
            Ok(false)
        })
    }

    /// Returns the (debtor, ID, sequence number) of the executed entries that execution of `height`
    /// must find in memory. Omits unreadable blocks, whose IDs the index still finds on disk.
    pub(crate) fn iter_retained_ids(
        &self,
        height: Height,
    ) -> impl Iterator<Item = (u16, u128, u64)> {
        let load_ids = |height| {
            let summary = self.history.read_summary(height).ok()?;
            let block = (summary.header.entry_count > 0).then(|| self.load_block(height))?.ok()?;
            let entries = block.entries.iter().zip(summary.get_first_sequence()..);
            Some(Vec::from_iter(entries.map(|(entry, sequence)| {
                let (debtor, id) = get_index_id(entry);
                (debtor, id, sequence)
            })))
        };
        (height.saturating_sub(RETAINED_HEIGHTS) + 1..height).filter_map(load_ids).flatten()
    }

    /// Returns the first sequence number that execution of `height` must find in memory.
    pub(crate) fn get_first_retained_sequence(&self, height: Height) -> Result<u64> {
        self.count_entries(height.saturating_sub(RETAINED_HEIGHTS))
    }

    /// Returns the number of executed entries up to and including `height`, or 0 if that is below
    /// the store's snapshot.
    fn count_entries(&self, height: Height) -> Result<u64> {
        if height < self.history.get_base_height() {
            return Ok(0);
        }
        Ok(self.history.read_totals(height.min(self.get_executed_height()))?.entry_count)
    }
}
