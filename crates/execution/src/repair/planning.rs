//! Choosing the next batches to repair, newest first. One task at a time calls these methods.

use std::{collections::BTreeSet, ops::Range};

use pelham_types::Height;

use super::{ChunkRepair, MissingBatch};
use crate::{
    PayloadCommitment,
    error::Result,
    history::{BlockSummary, Totals},
};

/// The most heights that one call examines.
const MAX_PLANNED_HEIGHTS: usize = 256;

type CandidateCounter = fn(&Totals) -> u64;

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
        let mut heights = self.files.queue.lock().list_heights(self.store.get_executed_height());
        excluded_heights.iter().for_each(|&height| heights.remove(height..height + 1));
        let (history, mut count) = (&self.store.history, 0);
        for mut heights in heights.iter_within(1..end_height) {
            while !heights.is_empty() {
                let (start, count_candidates) = self.select_candidate_counter(heights.clone());
                let before = count_candidates(&history.read_totals(start - 1)?);
                count +=
                    count_candidates(&history.read_totals(heights.end - 1)?).saturating_sub(before);
                heights.end = start;
            }
        }
        Ok(count)
    }

    /// Removes those of `heights` that a plan has found to need no repair.
    pub fn retain_unrepaired_heights(&self, heights: &mut BTreeSet<Height>) {
        let queue = self.files.queue.lock();
        heights.retain(|height| queue.contains_height(*height));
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
        // The heights below a snapshot wait until all of them are backfilled.
        let missing = self.store.get_missing_heights();
        let mut bounds = if missing.is_empty() { 1 } else { missing.end }..Height::MAX;
        let mut has_resumed = false;
        for _ in 0..MAX_PLANNED_HEIGHTS {
            let Some(mut heights) = queue.find_pending_range(bounds.clone()) else {
                if !plan.batches.is_empty() || std::mem::replace(&mut has_resumed, true) {
                    break;
                }
                queue.resume_postponed_heights();
                bounds.end = Height::MAX;
                continue;
            };
            let count_candidates;
            (heights.start, count_candidates) = self.select_candidate_counter(heights.clone());
            let summary = self.find_last_chunkless(heights.clone(), count_candidates);
            let summary = summary.inspect_err(|_| queue.postpone_heights(heights.clone()))?;
            bounds.end = summary.map_or(heights.start, |summary| summary.header.height);
            if let Some(summary) = summary {
                let (planned_count, height) = (plan.batches.len(), bounds.end);
                (self.plan_height(&summary, &mut plan))
                    .inspect_err(|_| queue.postpone_heights(height..heights.end))?;
                heights.start = height + u64::from(plan.batches.len() > planned_count);
            }
            queue.finish_heights(heights);
            if !plan.batches.is_empty() && plan.is_full() {
                break;
            }
        }
        Ok(plan.batches)
    }

    /// Moves the last plan's heights at or above `height` behind all other repairs.
    pub fn postpone_repair(&self, height: Height) {
        self.files.queue.lock().postpone_heights(height..Height::MAX);
    }

    /// Returns the total that counts the batches of the last `heights` that may lack their chunks,
    /// and the first of those heights. Up to the last copy or loss that is every batch.
    fn select_candidate_counter(&self, heights: Range<Height>) -> (Height, CandidateCounter) {
        let last_height = self.store.get_last_damaged_height();
        // The count of a later height starts from the totals of its parent, which must be no copy.
        let last_height =
            (last_height + u64::from(last_height > 0)).max(self.store.get_snapshot_height());
        match heights.end > last_height + 1 {
            true => (heights.start.max(last_height + 1), |totals| totals.chunkless_batch_count),
            false => (heights.start, |totals| totals.batch_count),
        }
    }

    /// Returns the last of `heights` that may lack the chunks of a batch.
    fn find_last_chunkless(
        &self,
        heights: Range<Height>,
        count_candidates: CandidateCounter,
    ) -> Result<Option<BlockSummary>> {
        let history = &self.store.history;
        let count = count_candidates(&history.read_totals(heights.end - 1)?);
        if count_candidates(&history.read_totals(heights.start - 1)?) == count {
            return Ok(None);
        }
        Ok(history.find_first_summary(heights, |x| count_candidates(&x.totals) == count)?)
    }

    fn plan_height(&self, summary: &BlockSummary, plan: &mut Plan) -> Result<()> {
        let height = summary.header.height;
        let batches = self.store.history.read_record(summary)?.batches;
        let first_sequence = summary.totals.batch_count - batches.len() as u64;
        for (sequence, batch) in (first_sequence..).zip(batches).filter(|(_, x)| x.needs_repair()) {
            if let Some(record) = self.files.locate_chunks(sequence)? {
                // A crash may have kept the write from recording this.
                self.track_segment(height, record);
                continue;
            } else if plan.is_full() && !plan.batches.is_empty() {
                break;
            }
            let content = self.store.load_batches(summary, &[(&batch).into()])?.remove(0);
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
