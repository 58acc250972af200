//! Answers to the requests with which a peer backfills its history.

use std::ops::Range;

use pelham_types::{
    Height,
    peer_protocol::{MAX_RESPONSE_BLOCKS, PeerResponse},
};

use crate::{
    Store, StoredBatch,
    budget::{MAX_READ_BYTES, ReadBudget, ResponseBudget},
    error::Result,
};

impl Store {
    pub(crate) fn serve_headers(&self, heights: &Range<Height>) -> Result<PeerResponse> {
        if !self.can_serve_heights(heights) {
            return Ok(PeerResponse::Unavailable);
        }
        let (last_height, last_certificate) = self.find_certificate(heights.end - 1)?;
        let read_header = |height| {
            let certificate = match height == last_height {
                true => Some(last_certificate),
                false => self.history.read_certificate(height)?,
            };
            Ok((self.history.read_summary(height)?.header, certificate))
        };
        (heights.start..=last_height)
            .map(read_header)
            .collect::<Result<_>>()
            .map(PeerResponse::Headers)
    }

    pub(crate) fn serve_bodies(
        &self,
        heights: &Range<Height>,
        mut skipped_count: usize,
    ) -> Result<PeerResponse> {
        if !self.can_serve_heights(heights) {
            return Ok(PeerResponse::Unavailable);
        }
        let mut read_budget = ReadBudget::new(MAX_READ_BYTES);
        let mut budget = ResponseBudget::default();
        let mut bodies = Vec::new();
        for height in heights.clone() {
            let summary = self.history.read_summary(height)?;
            if !bodies.is_empty() && !read_budget.try_start_item() {
                break;
            }
            let list = self.load_batch_list(&summary, &mut read_budget)?;
            let block = list.block.clone();
            budget.charge_value(&block);
            // An observer asks for every new block, whose records in the log also hold chunks.
            let add_cached = |batch: StoredBatch| StoredBatch {
                cached: self.pending.get_batch(&batch.id).and_then(|pending| pending.cached),
                ..batch
            };
            let stored: Vec<_> = (list.batches.iter().skip(skipped_count).map(StoredBatch::from))
                .map(add_cached)
                .take_while(|x| {
                    let is_allowed = read_budget.try_start_item();
                    read_budget
                        .charge_bytes(x.cached.as_ref().map_or(x.location.get_length(), |_| 0));
                    is_allowed
                })
                .collect();
            let result = self.load_leading_batches(summary.source, &stored, MAX_READ_BYTES);
            let batches: Vec<_> = (self.watch_log_read(height, result)?.iter())
                .map(|hashed| hashed.batch.clone())
                .take_while(|batch| budget.try_add_item(batch))
                .collect();
            let is_complete =
                std::mem::take(&mut skipped_count) + batches.len() == block.batches.len();
            bodies.push((block, batches));
            if !is_complete {
                break;
            }
        }
        Ok(PeerResponse::Bodies(bodies))
    }

    fn can_serve_heights(&self, heights: &Range<Height>) -> bool {
        (1..heights.end).contains(&heights.start)
            && heights.end - heights.start <= MAX_RESPONSE_BLOCKS as u64
            && self.is_certified(heights.end - 1)
    }
}
