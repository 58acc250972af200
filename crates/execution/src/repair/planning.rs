//! Choosing the next batches to repair, newest first. One task at a time calls these methods.

use std::{collections::BTreeSet, ops::Range};

use pelham_storage::LogLocation;
use pelham_types::Height;

use super::{CHUNK_LOG_NAME, ChunkRepair, MissingBatch, RepairedBatch};
use crate::{
    PayloadCommitment,
    error::Result,
    history::{BlockSummary, Totals},
};

/// The most heights that one call examines.
const MAX_PLANNED_HEIGHTS: usize = 256;

impl ChunkRepair<'_> {
    /// Returns the number of executed batches that await chunk repair. A height counts in full
    /// until all of its batches are repaired.
    pub fn get_unrepaired_batch_count(&self) -> Result<u64> {
        self.count_unrepaired_batches(Height::MAX, &BTreeSet::new())
    }

    /// Like [`Self::get_unrepaired_batch_count`], for the heights below `end_height` that are not
    /// in `excluded_heights`.
    pub fn count_unrepaired_batches(
        &self,
        end_height: Height,
        excluded_heights: &BTreeSet<Height>,
    ) -> Result<u64> {
        let queue = self.files.queue.lock().clone();
        let excluded_heights = excluded_heights | queue.get_complete_heights();
        let count_candidates = self.build_candidate_counter();
        let count_batches = |heights: Range<Height>| -> Result<u64> {
            let before = count_candidates(self.store.history.read_totals(heights.start - 1)?);
            Ok(count_candidates(self.store.history.read_totals(heights.end - 1)?)
                .saturating_sub(before))
        };
        let count_included = |heights: Range<Height>| {
            let excluded = Vec::from_iter(excluded_heights.range(heights.clone()).copied());
            let runs = excluded.chunk_by(|left, right| left + 1 == *right);
            let excluded_count: Result<u64> =
                runs.map(|run| count_batches(run[0]..run[0] + run.len() as u64)).sum();
            Ok(count_batches(heights)?.saturating_sub(excluded_count?))
        };
        (queue.iter_ranges(self.store.get_executed_height()))
            .filter(|heights| heights.start < end_height)
            .map(|heights| count_included(heights.start..heights.end.min(end_height)))
            .sum()
    }

    /// Removes those of `heights` that a plan has found to need no repair.
    pub fn retain_unrepaired_heights(&self, heights: &mut BTreeSet<Height>) {
        let queue = self.files.queue.lock().clone();
        heights.retain(|x| queue.contains_height(*x) && !queue.get_complete_heights().contains(x));
    }

    /// Returns the next batches to repair, until their bundles' total weight reaches
    /// `weight_limit` or their payloads fill a few segments. The list may be empty even though other
    /// batches await repair.
    pub fn plan_repair(&self, weight_limit: u32) -> Result<Vec<MissingBatch>> {
        let mut queue = self.files.queue.lock();
        queue.extend_to(self.store.get_executed_height());
        let remaining_bytes = self.store.config.get_max_step_bytes();
        let mut plan =
            Plan { batches: Vec::new(), remaining_weight: weight_limit, remaining_bytes };
        let mut heights = 0..0;
        // The heights below a snapshot wait until all of them are backfilled.
        let missing = self.store.get_missing_heights();
        let first_height = if missing.is_empty() { 1 } else { missing.end };
        for _ in 0..MAX_PLANNED_HEIGHTS {
            if plan.batches.is_empty() {
                let Some(range) = queue.get_current_range() else { break };
                heights = range.start.max(first_height)..range.end;
                if heights.is_empty() {
                    queue.postpone_from(0);
                    break;
                }
            }
            let summary = self.store.detect_damage(|| self.find_last_chunkless(heights.clone()));
            let summary = summary.inspect_err(|_| queue.postpone_from(0))?;
            heights.end = summary.map_or(heights.start, |summary| summary.header.height);
            if let Some(summary) = summary
                && let Err(error) =
                    self.store.detect_damage(|| self.plan_height(&summary, &mut plan))
            {
                queue.postpone_from(heights.end);
                return Err(error);
            }
            if let Some(height) = summary.map(|summary| summary.header.height) {
                let is_complete = plan.batches.last().is_none_or(|batch| batch.height != height);
                queue.set_height_complete(height, is_complete);
            }
            if plan.batches.is_empty() {
                queue.finish_from(heights.end);
            } else if heights.is_empty() || plan.is_full() {
                break;
            }
        }
        Ok(plan.batches)
    }

    /// Durably stores chunks that the caller has recomputed and checked against their roots.
    pub fn write_repaired_chunks(&self, batches: &[RepairedBatch]) -> Result<()> {
        if !batches.is_empty() {
            self.files.write_chunks(batches)?;
            self.store.chunk_caches.invalidate_absences();
            self.files.seal_complete_segments()?;
        }
        Ok(())
    }

    /// Moves the last plan's heights at or above `height` behind all other repairs.
    pub fn postpone_repair(&self, height: Height) {
        self.files.queue.lock().postpone_from(height);
    }

    /// Saves which heights are finished, so that a restart does not examine them again.
    pub fn save_repair_progress(&self) -> Result<()> {
        self.files.save_progress()
    }

    pub(crate) fn are_repaired_chunks_lost(&self, location: LogLocation) -> bool {
        self.store
            .archive
            .get_loss_state(CHUNK_LOG_NAME, location.get_position().get_segment_index())
            .is_some()
    }

    /// Returns a function that counts the batches up to some height that may lack their chunks:
    /// all that a restoration pass has covered, and the later ones that were executed without.
    fn build_candidate_counter(&self) -> impl Fn(Totals) -> u64 {
        let restored = self.store.history.restored.get_progress().last_totals;
        move |totals| {
            totals.batch_count.min(restored.batch_count)
                + totals.chunkless_batch_count.saturating_sub(restored.chunkless_batch_count)
        }
    }

    /// Returns the last of `heights` that may lack the chunks of a batch.
    fn find_last_chunkless(&self, heights: Range<Height>) -> Result<Option<BlockSummary>> {
        let count_candidates = self.build_candidate_counter();
        let count = count_candidates(self.store.history.read_totals(heights.end - 1)?);
        if count_candidates(self.store.history.read_totals(heights.start - 1)?) == count {
            return Ok(None);
        }
        Ok(self
            .store
            .history
            .find_first_summary(heights, |x| count_candidates(x.totals) == count)?)
    }

    fn plan_height(&self, summary: &BlockSummary, plan: &mut Plan) -> Result<()> {
        let height = summary.header.height;
        let batches = self.store.history.read_record(summary)?.batches;
        let first_sequence = summary.totals.batch_count - batches.len() as u64;
        for (sequence, batch) in (first_sequence..).zip(batches) {
            if plan.is_full()
                || !batch.needs_repair()
                || (self.files.locate_chunks(sequence)?)
                    .is_some_and(|x| !self.are_repaired_chunks_lost(x))
            {
                continue;
            }
            let content = self.store.load_batches(height, &[(&batch).into()])?.remove(0);
            let mut bundles = Vec::with_capacity(content.bundle_digests.len());
            for (commitment, bundle) in PayloadCommitment::iter_bundles(height, &content) {
                plan.remaining_weight = plan.remaining_weight.saturating_sub(bundle.get_weight());
                plan.remaining_bytes =
                    plan.remaining_bytes.saturating_sub(commitment.payload_length);
                bundles.push(commitment);
            }
            plan.batches.push(MissingBatch { height, sequence, bundles });
        }
        Ok(())
    }
}

struct Plan {
    batches: Vec<MissingBatch>,
    remaining_weight: u32,
    remaining_bytes: usize,
}

impl Plan {
    fn is_full(&self) -> bool {
        self.remaining_weight == 0 || self.remaining_bytes == 0
    }
}
