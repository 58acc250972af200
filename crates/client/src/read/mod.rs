//! Verified reads.
//!
//! | answer | rests on |
//! | --- | --- |
//! | an entry, a header, balances | a certificate and a Merkle proof |
//! | a payload | the hash in its certified entry |
//! | a block or a stream has no other entries | the same proofs, and the certified number of entries |
//! | a payload is badly encoded | the agreement of f + 1 validators |
//! | an id is absent | the agreement of f + k + 1 validators |
//! | a header or balances are the newest | the highest header of f + 2k + 1 validators, at most 1 s ago |
//!
//! Unless it names a validator, no read returns a state below one that the client has seen.

mod account_page;
mod announcers;
mod clock;
mod congestion;
mod connection;
mod contents;
mod download;
mod entries_at;
mod fetch;
mod follower;
mod ledger_source;
mod link_probe;
mod lookup;
mod observer;
mod page;
mod page_timeout;
mod payloads;
mod poll;
mod prefetch;
mod push_cache;
mod ranked_peers;
mod state;
mod stream;

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use pelham_crypto::hash_value;
use pelham_flow::{
    PeerRanking,
    config::{ANNOUNCER_COUNT, REPLICA_GROUP_COUNT, ReadTiming},
};
use pelham_types::{AccountId, FaultBounds, HeaderProof, Height, ProofError, ValidatorIndex};
use tokio::task::JoinSet;

use self::{connection::ConnectionPool, prefetch::Prefetcher, ranked_peers::RankedPeers};
pub use self::{
    contents::TransferContent,
    ledger_source::LedgerSource,
    stream::{StreamOptions, StreamedTransfer, TransferStream},
};
use crate::{CertifiedEntry, ReadError, endpoint::Endpoint, key_follower::follow_keys};

/// Where a read is answered.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ReadOptions {
    /// The only validator to read from. By default the client chooses, and fails over.
    /// [`OBSERVER`](pelham_types::client_protocol::OBSERVER) names the observer, which has no payloads:
    /// those still come from the validators.
    pub validator: Option<ValidatorIndex>,
    /// The height that the validator must have certified before it answers.
    pub min_height: Height,
}

/// The state of a transfer ID.
#[derive(Clone, Debug)]
pub enum Lookup {
    /// The id's first and final entry.
    Found(CertifiedEntry),
    /// The id has no outcome yet. A transfer in flight may still get one.
    Absent {
        /// The height up to which the id has no entry.
        height: Height,
    },
}

/// A block's header and all its entries.
#[derive(Clone, Debug)]
pub struct CertifiedBlock {
    /// The header and its certificate.
    pub proof: HeaderProof,
    /// The entries, by position.
    pub entries: Vec<CertifiedEntry>,
}

/// The claims that end a read for which no proof exists.
#[derive(Default)]
struct ClaimRule {
    count: usize,
    /// The validators beyond the indexes of the genesis that are asked.
    added: Vec<ValidatorIndex>,
    /// Whether stale validators can be as many as `count`. Only a strict poll then reveals a handover,
    /// because a signer of the handover is among them.
    is_tight: bool,
}

pub(crate) struct Reader {
    endpoint: Arc<Endpoint>,
    connections: ConnectionPool,
    /// The pause before a validator that has failed is asked again for a page.
    retry_delay: Duration,
    /// For all reads except pages of streams and payloads.
    validators: RankedPeers,
    /// Absorbs the responses to reads that name their validator, which may wait for a height.
    pinned_validators: RankedPeers,
    /// The validators that read payloads from slices, in an order that a group of members shares.
    replicas: RankedPeers,
    prefetcher: Prefetcher,
    downloads: download::Downloads,
    probe_schedule: parking_lot::Mutex<link_probe::ProbeSchedule>,
    /// The highest height that a read has shown to be certified.
    known_height: AtomicU64,
    poller: poll::Poller,
    observer: observer::ObserverHealth,
    lookup_batcher: lookup::LookupBatcher,
    /// Streams and pending transfers hold the reader, so this task outlives the client as they do.
    _key_follower: JoinSet<()>,
}

impl ClaimRule {
    fn from_one_claim() -> Self {
        Self { count: 1, ..Self::default() }
    }
}

impl Reader {
    /// Starts following the keys of `owner`, or of any account if that is `None`.
    pub fn start(endpoint: Arc<Endpoint>, owner: Option<AccountId>) -> Arc<Self> {
        let mut key_follower = JoinSet::new();
        key_follower.spawn(follow_keys(Arc::clone(&endpoint), owner));
        let Endpoint { network, member, validator_order, .. } = &*endpoint;
        let timing = ReadTiming::new(network.genesis.timing);
        let mut validators = PeerRanking::new(validator_order.clone(), timing.query_hedge_us);
        validators.assume_reliable(validator_order[0]);
        let mut replicas = validator_order.clone();
        replicas.sort_by_cached_key(|index| hash_value("pelham/replica-order", index));
        // A group falls back on the other groups' announcers, which have open connections to the
        // holders and know the dishonest ones.
        let offset = ANNOUNCER_COUNT * (usize::from(member.0) % REPLICA_GROUP_COUNT);
        for tier in replicas.chunks_mut(ANNOUNCER_COUNT * REPLICA_GROUP_COUNT) {
            tier.rotate_left(offset % tier.len());
        }
        // The own validator's slices would cross the bank's link too.
        let announcer_order = replicas.iter().copied().filter(|&x| x != validator_order[0]);
        let prefetcher = Prefetcher::new(validator_order.len(), announcer_order.collect());
        Arc::new_cyclic(|reader| Self {
            prefetcher,
            connections: ConnectionPool::new(Arc::clone(&endpoint)),
            endpoint,
            retry_delay: Duration::from_micros(timing.query_hedge_us),
            pinned_validators: RankedPeers::new(validators.clone()),
            validators: RankedPeers::new(validators),
            replicas: RankedPeers::new(PeerRanking::new(replicas, timing.payload_hedge_us)),
            downloads: download::Downloads::new(timing.download_horizon_us),
            probe_schedule: Default::default(),
            known_height: AtomicU64::new(0),
            poller: poll::Poller::new(reader.clone()),
            observer: Default::default(),
            lookup_batcher: Default::default(),
            _key_follower: key_follower,
        })
    }

    pub fn get_pushed_payload_count(&self) -> u64 {
        self.prefetcher.cache.lock().claimed_count
    }

    async fn verify_header(&self, proof: &HeaderProof) -> Result<(), ProofError> {
        self.endpoint.verify_header(proof).await.map(|()| self.record_height(proof.header.height))
    }

    fn record_height(&self, certified_height: Height) {
        self.known_height.fetch_max(certified_height, Ordering::Relaxed);
    }

    /// Returns the claims that a poll needs under the known committee.
    ///
    /// Normally those are [`count_poll_claims`] from the indexes of the genesis. If a quorum can have fewer
    /// of those, they are the claims of a quorum, to which the added validators count too.
    fn get_claim_rule(&self) -> ClaimRule {
        let (bounds, configuration) =
            (self.endpoint.network.bounds, self.endpoint.get_configuration());
        let validator_set = &configuration.committee.epoch.validator_set;
        let indexes = validator_set.iter_validators().map(|(index, _)| index);
        let (holders, added): (Vec<_>, Vec<_>) = indexes.partition(|&x| bounds.has_member(x));
        let (vacant_count, quorum) =
            (bounds.validator_count - holders.len(), usize::from(validator_set.quorum));
        let count = count_poll_claims(bounds, vacant_count).min(quorum);
        if count + added.len() > quorum {
            return ClaimRule { count: quorum, added, is_tight: true };
        }
        let is_tight = count <= count_stale_validators(bounds, vacant_count);
        ClaimRule { count, added: Vec::new(), is_tight }
    }

    /// Lowers `claim_count`, which follows from the genesis, to the quorum of the known committee.
    /// That many include an honest signer of each of its certificates, also of its handover.
    fn limit_to_quorum(&self, claim_count: usize) -> usize {
        claim_count
            .min(self.endpoint.get_configuration().committee.epoch.validator_set.quorum.into())
    }

    fn count_vacancies(&self) -> usize {
        let configuration = self.endpoint.get_configuration();
        let validator_set = &configuration.committee.epoch.validator_set;
        let indexes = self.endpoint.validator_order.iter();
        indexes.filter(|&&index| validator_set.get_validator(index).is_none()).count()
    }

    /// Returns the height below which a read would go back in time.
    pub fn get_min_height(&self, options: ReadOptions) -> Height {
        match options.validator {
            Some(_) => options.min_height,
            None => options.min_height.max(self.known_height.load(Ordering::Relaxed)),
        }
    }
}

/// Returns the number of claims that show an absence under a known committee. One of them is honest and
/// not cut off, and one is from the quorum that certifies blocks, however the network is partitioned.
pub(crate) fn count_required_claims(bounds: FaultBounds) -> usize {
    bounds.get_unimpaired_quorum().max(bounds.validator_count - bounds.quorum + 1)
}

/// Returns the most validators that can be unaware of a handover, or deny it. Besides the f + k faulty
/// ones, the k that it replaces may keep running. Each vacant index lowers the permitted f + k.
fn count_stale_validators(bounds: FaultBounds, vacant_count: usize) -> usize {
    (bounds.get_fault_count() + bounds.silenced_count).saturating_sub(vacant_count)
}

/// Returns the number of claims that show the newest height and committee. The q validators of a
/// running ledger always suffice.
fn count_poll_claims(bounds: FaultBounds, vacant_count: usize) -> usize {
    (count_stale_validators(bounds, vacant_count) + 1)
        .min(bounds.quorum)
        .max(count_required_claims(bounds))
}

fn check_height(height: Height) -> Result<(), ReadError> {
    let reason = "the first block has height 1";
    (height > 0).then_some(()).ok_or_else(|| ReadError::InvalidRequest { reason: reason.into() })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_quorum_ends_a_poll_and_the_stale_validators_do_not() {
        for bounds in (4..=256).flat_map(FaultBounds::from_validator_count) {
            let count = count_poll_claims(bounds, 0);
            assert!(count <= bounds.quorum, "{bounds:?}");
            assert!(count > bounds.get_fault_count() + bounds.silenced_count, "{bounds:?}");
        }
    }

    #[test]
    fn a_poll_that_stale_validators_can_end_has_an_honest_signer_of_the_handover() {
        let triples =
            (3..40).flat_map(|n| (0..n).flat_map(move |f| (1..n).map(move |k| (n, f, k))));
        for bounds in triples.flat_map(|(n, f, k)| FaultBounds::new(n, f, k)) {
            let non_signer_count = bounds.validator_count - bounds.quorum + bounds.byzantine_count;
            for vacant_count in 0..bounds.get_fault_count() {
                let count = count_poll_claims(bounds, vacant_count);
                let stale_count = count_stale_validators(bounds, vacant_count);
                assert!(count <= bounds.quorum, "{bounds:?}");
                assert!(count > stale_count.min(non_signer_count), "{bounds:?}, {vacant_count}");
            }
        }
    }
}
