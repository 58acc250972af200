//! Verified reads.
//!
//! | answer | rests on |
//! | --- | --- |
//! | an entry, a header, balances | a certificate and a Merkle proof |
//! | a payload | the hash in its certified entry |
//! | a block or a stream has no other entries | the same proofs, and the certified number of entries |
//! | a payload is badly encoded | the agreement of f + 1 validators |
//! | an id is absent | the agreement of f + k + 1 validators |
//! | a header or balances are the newest | the highest header of f + k + 1 validators, at most 1 s ago |
//!
//! Unless it names a validator, no read returns a state below one that the client has seen.

mod account_page;
mod configuration;
mod connection;
mod contents;
mod failover;
mod follower;
mod page;
mod payloads;
mod prefetch;
mod presence;
mod push_cache;
mod queries;
mod ranked_peers;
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
use pelham_types::{
    AccountId, CertifiedBalances, Entry, HeaderProof, Height, ProofError, TransferId,
    ValidatorIndex, client_protocol::Cursor,
};
use tokio::time::{Instant, timeout_at};

use self::{
    connection::ConnectionPool,
    failover::Answer,
    page::BlockQuery,
    prefetch::Prefetcher,
    queries::{BalancesQuery, HeaderQuery, HeightSelector, LookupQuery, NewestHeaderQuery},
    ranked_peers::RankedPeers,
};
pub use self::{
    contents::TransferContent,
    stream::{StreamOptions, StreamedTransfer, TransferStream},
};
use crate::{CertifiedEntry, ReadError, endpoint::Endpoint};

/// A poll for the newest header serves the reads that start within this time after it.
const MAX_POLL_AGE: Duration = Duration::from_secs(1);

/// Where a read is answered.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ReadOptions {
    /// The only validator to read from. By default the client chooses, and fails over.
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

pub(crate) struct Reader {
    endpoint: Arc<Endpoint>,
    connections: ConnectionPool,
    timing: ReadTiming,
    /// For all reads except pages of streams and payloads.
    validators: RankedPeers,
    /// The validators that read payloads from slices, in an order that a group of members shares.
    replicas: RankedPeers,
    prefetcher: Prefetcher,
    /// The highest height that a read has shown to be certified.
    known_height: AtomicU64,
    /// When the last successful poll for the newest header started.
    polled_at: tokio::sync::Mutex<Option<Instant>>,
    lookup_batcher: presence::LookupBatcher,
}

impl Reader {
    pub fn new(endpoint: Arc<Endpoint>) -> Self {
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
        Self {
            connections: ConnectionPool::new(Arc::clone(&endpoint)),
            endpoint,
            timing,
            validators: RankedPeers::new(validators),
            replicas: RankedPeers::new(PeerRanking::new(replicas, timing.payload_hedge_us)),
            prefetcher: Prefetcher::default(),
            known_height: AtomicU64::new(0),
            polled_at: tokio::sync::Mutex::default(),
            lookup_batcher: Default::default(),
        }
    }

    pub fn get_pushed_payload_count(&self) -> u64 {
        self.prefetcher.cache.lock().claimed_count
    }

    pub async fn lookup_transfer(
        &self,
        debtor: AccountId,
        id: TransferId,
        options: ReadOptions,
    ) -> Result<Lookup, ReadError> {
        let query = LookupQuery { debtor, id, min_height: self.get_min_height(options) };
        match (self.run_query(&query, options.validator).await?, options.validator) {
            (Answer::Claim(Lookup::Absent { height }), Some(validator)) => {
                self.confirm_absence(LookupQuery { min_height: height, ..query }, validator).await
            }
            (answer, _) => Ok(answer.into_inner()),
        }
    }

    pub async fn get_header(
        &self,
        height: Option<Height>,
        options: ReadOptions,
    ) -> Result<HeaderProof, ReadError> {
        let deadline = self.get_deadline();
        let query = HeaderQuery(self.select_current_height(height, options, deadline).await?);
        Ok(self.run_query_until(&query, options.validator, deadline).await?.into_inner())
    }

    pub async fn get_balances(
        &self,
        height: Option<Height>,
        options: ReadOptions,
    ) -> Result<CertifiedBalances, ReadError> {
        let deadline = self.get_deadline();
        let query = BalancesQuery(self.select_current_height(height, options, deadline).await?);
        Ok(self.run_query_until(&query, options.validator, deadline).await?.into_inner())
    }

    pub async fn get_block(
        &self,
        height: Height,
        options: ReadOptions,
    ) -> Result<CertifiedBlock, ReadError> {
        let HeightSelector { min_height, .. } = select_height(Some(height), options)?;
        let from = Cursor { height, position: 0 };
        let mut query = BlockQuery { from, min_height };
        let mut entries = Vec::new();
        loop {
            let page = self.run_query(&query, options.validator).await?.into_inner();
            entries.extend(page.entries);
            if page.next.height > height {
                return Ok(CertifiedBlock { proof: page.proof, entries });
            }
            query.from = page.next;
        }
    }

    async fn verify_header(&self, proof: &HeaderProof) -> Result<(), ProofError> {
        self.endpoint.verify_header(proof).await.map(|()| self.record_height(proof.header.height))
    }

    fn record_height(&self, certified_height: Height) {
        self.known_height.fetch_max(certified_height, Ordering::Relaxed);
    }

    /// Returns the height below which a read would go back in time.
    fn get_min_height(&self, options: ReadOptions) -> Height {
        match options.validator {
            Some(_) => options.min_height,
            None => options.min_height.max(self.known_height.load(Ordering::Relaxed)),
        }
    }

    /// Like [`select_height`], and finds the newest height if the read asks for it.
    async fn select_current_height(
        &self,
        height: Option<Height>,
        options: ReadOptions,
        deadline: Instant,
    ) -> Result<HeightSelector, ReadError> {
        if height.is_some() || options.validator.is_some() {
            return select_height(height, options);
        }
        let started_at = Instant::now();
        let mut polled_at = timeout_at(deadline, self.polled_at.lock()).await.map_err(|_| {
            let cause = "too few validators reported their newest header".into();
            ReadError::Timeout { timeout: self.endpoint.options.read_timeout, cause }
        })?;
        if polled_at.is_none_or(|time| time + MAX_POLL_AGE < started_at) {
            let now = Instant::now();
            self.run_query_until(&NewestHeaderQuery, None, deadline).await?;
            *polled_at = Some(now);
        }
        Ok(HeightSelector { height, min_height: self.get_min_height(options) })
    }

    /// Checks `validator`'s claim that an id is absent up to `query.min_height`.
    async fn confirm_absence(
        &self,
        query: LookupQuery,
        validator: ValidatorIndex,
    ) -> Result<Lookup, ReadError> {
        match self.run_query(&query, None).await?.into_inner() {
            Lookup::Found(entry) if entry.get_header().height <= query.min_height => {
                let height = entry.get_header().height;
                let reason = format!("it denied a transfer that is certified at height {height}");
                Err(ReadError::InvalidResponse { validator, reason })
            }
            _ => Ok(Lookup::Absent { height: query.min_height }),
        }
    }

    fn check_access(&self, entries: &[CertifiedEntry]) -> Result<(), ReadError> {
        let configuration = self.endpoint.get_configuration();
        let is_denied =
            |entry: &&Entry| !configuration.may_read_payload(self.endpoint.member, entry);
        let Some(entry) = entries.iter().map(CertifiedEntry::get_entry).find(is_denied) else {
            return Ok(());
        };
        let id = entry.instruction.id;
        let reason = format!("only the parties and the supervisor may read the payload of {id}");
        Err(ReadError::InvalidRequest { reason })
    }
}

fn select_height(
    height: Option<Height>,
    options: ReadOptions,
) -> Result<HeightSelector, ReadError> {
    if height == Some(0) {
        return Err(ReadError::InvalidRequest { reason: "the first block has height 1".into() });
    }
    Ok(HeightSelector { height, min_height: options.min_height })
}
