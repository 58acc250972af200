//! Reads entries whose cursors a certified entry has shown, many with one request.

use std::{
    collections::{BTreeMap, BTreeSet},
    future::ready,
};

use futures_util::{StreamExt, TryStreamExt, future::try_join_all, stream};
use pelham_types::{
    Height, ValidatorIndex,
    client_protocol::{
        ClientRequest, Cursor, MAX_SELECTED_ENTRIES, MAX_SELECTED_HEIGHTS, ServerMessage,
    },
};

use super::{Reader, fetch::InvalidResponse};
use crate::{CertifiedEntry, ReadError, proof::ProvedRange};

/// Leaves a third of the member's active reads at a validator to its streams.
const MAX_CONCURRENT_REQUESTS: usize = 8;

impl Reader {
    /// Returns the entries at `cursors`, which must exist and ascend.
    pub async fn get_entries_at(
        &self,
        cursors: &[Cursor],
        validator: Option<ValidatorIndex>,
    ) -> Result<Vec<CertifiedEntry>, ReadError> {
        let read_entries = |cursors| async move {
            let request = ClientRequest::EntriesAt { cursors: <[Cursor]>::to_vec(cursors) };
            let verify = |response| self.verify_entries_at(cursors, response);
            self.start_fetch(request, validator).next_answer(1, verify).await
        };
        let reads = Vec::from_iter(split_requests(cursors).map(read_entries));
        stream::iter(reads).buffered(MAX_CONCURRENT_REQUESTS).try_concat().await
    }

    /// Returns those of `heights` that so many validators report as lost that the others cannot reconstruct
    /// a payload. That takes more than f + k reports, and a silent validator may have its chunk.
    pub async fn find_lost_heights(&self, heights: &BTreeSet<Height>) -> BTreeSet<Height> {
        let bounds = self.endpoint.network.genesis_bounds;
        let (validator_count, data_count) = (bounds.validator_count, bounds.get_data_chunk_count());
        let required_count = validator_count - data_count + 1;
        let mut report_counts = BTreeMap::from_iter(heights.iter().map(|height| (*height, 0)));
        let mut fetch = self.start_fetch(ClientRequest::LostHeights, None).without_proofs();
        let verify = |response| match response {
            ServerMessage::LostHeights(ranges) => ready(Ok(ranges)),
            _ => ready(Err(InvalidResponse::Mismatch)),
        };
        loop {
            // A height is decided by `required_count` reports, or by `data_count` answers without one.
            let answer_count = fetch.answered.len();
            let count_missing = |&count: &usize| {
                (required_count.saturating_sub(count))
                    .min(data_count.saturating_sub(answer_count - count))
            };
            let missing_count = report_counts.values().map(count_missing).filter(|x| *x > 0).max();
            let Some(missing_count) = missing_count else { break };
            let Ok(ranges) = fetch.next_answer(answer_count + missing_count, verify).await else {
                break;
            };
            for (height, count) in &mut report_counts {
                *count += usize::from(ranges.iter().any(|range| range.contains(height)));
            }
        }
        report_counts.into_iter().filter(|x| x.1 >= required_count).map(|x| x.0).collect()
    }

    async fn verify_entries_at(
        &self,
        cursors: &[Cursor],
        response: ServerMessage,
    ) -> Result<Vec<CertifiedEntry>, InvalidResponse> {
        let entries = self.verify_selected_entries(cursors.len(), response).await?;
        let is_valid = entries.iter().map(CertifiedEntry::get_cursor).eq(cursors.iter().copied());
        is_valid.then_some(entries).ok_or(InvalidResponse::Mismatch)
    }

    /// Returns the proved entries of an `EntriesAt` that has at most `max_count`.
    pub(super) async fn verify_selected_entries(
        &self,
        max_count: usize,
        response: ServerMessage,
    ) -> Result<Vec<CertifiedEntry>, InvalidResponse> {
        let ServerMessage::EntriesAt(mut blocks) = response else {
            return Err(InvalidResponse::Mismatch);
        };
        let ranges = blocks.iter().flat_map(|block| &block.ranges);
        if blocks.len() > MAX_SELECTED_HEIGHTS
            || ranges.clone().count() > max_count
            || ranges.map(|range| range.entries.len()).sum::<usize>() > max_count
        {
            return Err(InvalidResponse::Mismatch);
        }
        let checks = Vec::from_iter(blocks.iter().map(|block| self.verify_header(&block.proof)));
        try_join_all(checks).await?;
        let mut entries = Vec::with_capacity(max_count);
        for block in &mut blocks {
            for range in block.ranges.drain(..) {
                entries.extend(ProvedRange::new(&block.proof, range)?.select_entries(|_| true));
            }
        }
        Ok(entries)
    }
}

/// Splits `cursors` at the limits of a request.
fn split_requests(mut cursors: &[Cursor]) -> impl Iterator<Item = &[Cursor]> {
    std::iter::from_fn(move || {
        let fitting = &cursors[..cursors.len().min(MAX_SELECTED_ENTRIES)];
        let groups = fitting.chunk_by(|first, second| first.height == second.height);
        let length = groups.take(MAX_SELECTED_HEIGHTS).map(<[Cursor]>::len).sum();
        cursors.split_off(..length).filter(|request| !request.is_empty())
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_request_ends_at_the_limit_of_entries_or_of_heights() {
        let dense = (0..1030).map(|position| Cursor { height: 1, position });
        let sparse = (2..22).map(|height| Cursor { height, position: 0 });
        let cursors = Vec::from_iter(dense.chain(sparse));
        assert_eq!(Vec::from_iter(split_requests(&cursors).map(<[_]>::len)), [512, 512, 21, 5]);
    }
}
