//! Reading the payloads of certified entries.

use std::{collections::BTreeMap, ops::Range};

use bytes::Bytes;
use futures_util::{StreamExt, stream};
use pelham_store::{PayloadCommitment, Store, StoreError};
use pelham_types::{
    Instruction,
    client_protocol::{Cursor, PayloadResult},
    peer_protocol::BundleAddress,
};

use crate::{Bulk, blocking::run_blocking, fetch::split_into_groups};

/// The most groups of bundles that one read fetches at a time.
const MAX_GROUPS_PER_READ: usize = 4;

/// A failure to read payloads.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum PayloadError {
    #[error("too few validators answered to reconstruct the payload; retry later")]
    Unavailable,
    #[error("there is no certified entry at height {}, position {}", .0.height, .0.position)]
    NoEntry(Cursor),
    #[error(transparent)]
    Store(#[from] StoreError),
}

/// One requested payload within its bundle.
struct PayloadSlice {
    result_index: usize,
    instruction: Instruction,
    range: Range<usize>,
}

type SlicesByBundle = BTreeMap<BundleAddress, (PayloadCommitment, Vec<PayloadSlice>)>;

impl Bulk {
    /// Returns the payload of the certified entry at each of `cursors`.
    pub async fn read_payloads(
        &self,
        cursors: &[Cursor],
    ) -> Result<Vec<PayloadResult>, PayloadError> {
        let (store, owned_cursors) = (self.store.clone(), cursors.to_vec());
        let slices = run_blocking(move || locate_payloads(&store, &owned_cursors)).await?;
        let bundles: Vec<_> = slices.values().map(|(bundle, _)| *bundle).collect();
        let fetches: Vec<_> =
            split_into_groups(&bundles).into_iter().map(|group| self.fetch_group(group)).collect();
        let mut groups = stream::iter(fetches).buffered(MAX_GROUPS_PER_READ);
        let mut results = vec![PayloadResult::BadEncoding; cursors.len()];
        let mut slices = slices.values();
        while let Some(group) = groups.next().await {
            for (fetched, (bundle, slices)) in group.into_iter().zip(&mut slices) {
                if let PayloadResult::Available(data) =
                    fetched.payloads.ok_or(PayloadError::Unavailable)?
                {
                    extract_payloads(&data, slices, &mut results);
                    let size_bytes = data.len();
                    self.fetched_payloads.lock().insert(bundle.digest, data, size_bytes);
                }
            }
        }
        Ok(results)
    }
}

fn locate_payloads(store: &Store, cursors: &[Cursor]) -> Result<SlicesByBundle, PayloadError> {
    let mut slices = SlicesByBundle::new();
    for (result_index, &cursor) in cursors.iter().enumerate() {
        let block = store.get_block(cursor.height)?.ok_or(PayloadError::NoEntry(cursor))?;
        let (bundle, range) =
            block.locate_payload(cursor.position).ok_or(PayloadError::NoEntry(cursor))?;
        let instruction = block.entries[cursor.position as usize].instruction;
        let slice = PayloadSlice { result_index, instruction, range };
        slices.entry(bundle.address).or_insert_with(|| (bundle, Vec::new())).1.push(slice);
    }
    Ok(slices)
}

/// Sets the result of each slice that matches its instruction's hash. The payloads are copied, so
/// that a small one does not retain its whole bundle.
fn extract_payloads(data: &[u8], slices: &[PayloadSlice], results: &mut [PayloadResult]) {
    for PayloadSlice { result_index, instruction, range } in slices {
        if let Some(payload) = data.get(range.clone())
            && instruction.matches_payload(payload)
        {
            results[*result_index] = PayloadResult::Available(Bytes::copy_from_slice(payload));
        }
    }
}
