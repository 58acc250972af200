//! How many ACKs make a batch available in one epoch.

use pelham_types::{DigestSelector, FaultBounds, MemberSet, Network};

/// The thresholds of one epoch. At 120 validators both counts are 67.
#[derive(Clone, Copy, Debug)]
pub struct Thresholds {
    /// The epoch's n, f, k and q.
    pub bounds: FaultBounds,
    /// The ACKs that a batch needs. They include f + 1 honest ones.
    pub ack_count: usize,
    /// The ACKs that it needs from `holders`, so that d chunks remain without any f + k validators.
    chunk_count: usize,
    /// The indexes of the genesis. Later ones hold copies, which readers do not ask for, and which a
    /// committee change may remove without any limit.
    holders: MemberSet,
}

impl Thresholds {
    /// Derives the thresholds of `network`'s epoch.
    pub fn new(network: &Network) -> Self {
        let is_vacant = |index: &_| network.epoch.validator_set.get_validator(*index).is_none();
        let vacant_count = network.genesis_bounds.iter_members().filter(is_vacant).count();
        Self::from_bounds(network.bounds, network.genesis_bounds, vacant_count)
    }

    /// Each of the `vacant_count` vacant indexes of the genesis counts as a lost disk for every
    /// payload, old or new. The ledger keeps them plus the epoch's f + k within the f + k of `genesis`.
    pub fn from_bounds(bounds: FaultBounds, genesis: FaultBounds, vacant_count: usize) -> Self {
        let chunk_count = genesis.get_data_chunk_count() + genesis.get_fault_count() - vacant_count;
        let ack_count = chunk_count.max(bounds.quorum.saturating_sub(bounds.silenced_count));
        Self { bounds, ack_count, chunk_count, holders: genesis.iter_members().collect() }
    }

    /// Returns whether `ackers` make a batch available.
    pub fn has_enough_acks(&self, ackers: MemberSet) -> bool {
        ackers.len() >= self.ack_count && ackers.intersect(&self.holders).len() >= self.chunk_count
    }

    /// Returns whether `ackers` do so without any f + k of them.
    pub fn has_enough_timely_acks(&self, ackers: MemberSet) -> bool {
        let fault_count = self.bounds.get_fault_count();
        ackers.len() >= self.ack_count + fault_count
            && ackers.intersect(&self.holders).len() >= self.chunk_count + fault_count
    }

    /// Returns the most digests of one name that can be available: an honest validator ACKs one.
    pub fn get_max_digest_count(&self) -> usize {
        let FaultBounds { validator_count, byzantine_count, .. } = self.bounds;
        (validator_count - byzantine_count) / (self.ack_count - byzantine_count)
    }

    /// Returns the most batches of one author that an honest proposal includes, so that its
    /// [`DigestSelector`] resolves whatever the Byzantine authors have made available.
    pub fn get_max_batches_per_author(&self) -> usize {
        let alternative_count = self.bounds.byzantine_count * (self.get_max_digest_count() - 1);
        (DigestSelector::MAX_ALTERNATIVE_COUNT / alternative_count.max(1)).max(1)
    }
}
