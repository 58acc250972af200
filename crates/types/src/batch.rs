//! The bundles that one validator disseminates in one round.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use pelham_crypto::{Digest, hash_value};

use crate::{Bundle, Round, ValidatorIndex};

/// A batch may be included only in this many rounds after its own.
pub const BATCH_WINDOW_ROUNDS: u64 = 32;
/// A batch may repeat a transfer ID only if the ID's entry is fewer than this many heights before
/// the batch's round. Validators that find an older one stop ACKing the author for a while.
pub const REPEAT_WINDOW_ROUNDS: u64 = 32;

/// A batch's name. Only a Byzantine author has several batches under one name.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct BatchName {
    /// The round in which the batch was sealed.
    pub round: Round,
    /// The validator that sealed it.
    pub author: ValidatorIndex,
}

/// A batch's name and digest.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct BatchId {
    /// The name.
    pub name: BatchName,
    /// The digest of the name and the bundles.
    pub digest: Digest,
}

/// A named list of bundles, without their chunks.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Batch {
    /// The name.
    pub name: BatchName,
    /// The bundles, in execution order.
    pub bundles: Vec<Bundle>,
}

impl Batch {
    /// Returns the sum of the bundles' weights.
    pub fn get_weight(&self) -> u32 {
        self.bundles.iter().map(Bundle::get_weight).fold(0, u32::saturating_add)
    }
}

/// A batch with its digests, which are computed once.
#[derive(Debug)]
pub struct HashedBatch {
    /// The batch.
    pub batch: Arc<Batch>,
    /// Its name and digest.
    pub id: BatchId,
    /// Each bundle's digest.
    pub bundle_digests: Vec<Digest>,
}

impl HashedBatch {
    /// Hashes `batch`. The digest covers the bundles' signatures too.
    pub fn new(network_id: &Digest, batch: Arc<Batch>) -> Self {
        let bundle_digests: Vec<_> =
            batch.bundles.iter().map(|bundle| bundle.compute_digest(network_id)).collect();
        let signatures: Vec<_> = batch.bundles.iter().map(|bundle| &bundle.signature).collect();
        let digest = hash_value("pelham/batch", &(batch.name, &bundle_digests, signatures));
        Self { id: BatchId { name: batch.name, digest }, batch, bundle_digests }
    }
}
