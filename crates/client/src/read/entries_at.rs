//! Reads entries whose cursors a certified entry has shown, many with one request.

use futures_util::{StreamExt, TryStreamExt, future::try_join_all, stream};
use pelham_types::{
    ValidatorIndex,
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

    async fn verify_entries_at(
        &self,
        cursors: &[Cursor],
        response: ServerMessage,
    ) -> Result<Vec<CertifiedEntry>, InvalidResponse> {
        let ServerMessage::EntriesAt(mut blocks) = response else {
            return Err(InvalidResponse::Mismatch);
        };
        let ranges = blocks.iter().flat_map(|block| &block.ranges);
        if blocks.len() > MAX_SELECTED_HEIGHTS
            || ranges.clone().count() > cursors.len()
            || ranges.map(|range| range.entries.len()).sum::<usize>() != cursors.len()
        {
            return Err(InvalidResponse::Mismatch);
        }
        let checks = Vec::from_iter(blocks.iter().map(|block| self.verify_header(&block.proof)));
        try_join_all(checks).await?;
        let mut entries = Vec::with_capacity(cursors.len());
        for block in &mut blocks {
            for range in block.ranges.drain(..) {
                entries.extend(ProvedRange::new(&block.proof, range)?.select_entries(|_| true));
            }
        }
        let is_valid = entries.iter().map(CertifiedEntry::get_cursor).eq(cursors.iter().copied());
        is_valid.then_some(entries).ok_or(InvalidResponse::Mismatch)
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
