//! Verified reads.
//!
//! | answer | rests on |
//! | --- | --- |
//! | an entry, a header, balances | a certificate and a Merkle proof |
//! | a payload | the hash in its certified entry |
//! | a block or a stream has no other entries | the same proofs, over every entry of every block |
//! | an id is absent; a payload is badly encoded | the agreement of f + 1 validators |
//! | a header is the newest | its time is under 5 s old, or it is the highest of f + 1 answers |

mod connection;
mod failover;
mod page;
mod queries;
mod stream;

use std::sync::{Arc, atomic::AtomicUsize};

use pelham_types::{
    CertifiedBalances, Entry, Header, HeaderProof, Height, MemberIndex, TransferId,
    client_protocol::{Cursor, MAX_PAGE_PAYLOAD_BYTES, MAX_PAGE_PAYLOADS, PayloadResult},
};

pub use self::stream::{StreamOptions, StreamedTransfer, TransferStream};
use self::{
    connection::ConnectionPool,
    failover::Answer,
    page::PageQuery,
    queries::{BalancesQuery, HeaderQuery, HeightSelector, LookupQuery, PayloadsQuery},
};
use crate::{
    CertifiedEntry, ReadError,
    endpoint::{Endpoint, get_unix_time_ms},
};

/// The age from which a header is probably not the newest.
const STALE_HEADER_AGE_MS: u64 = 5000;

/// Where a read is answered.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ReadOptions {
    /// The only validator to read from. By default the client chooses, and fails over.
    pub validator: Option<MemberIndex>,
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
    /// The index into `validator_order`, modulo its length, at which the next read starts.
    first_index: AtomicUsize,
}

impl Reader {
    pub fn new(endpoint: Arc<Endpoint>) -> Self {
        let connections = ConnectionPool::new(Arc::clone(&endpoint));
        Self { endpoint, connections, first_index: AtomicUsize::new(0) }
    }

    pub async fn lookup_transfer(
        &self,
        debtor: MemberIndex,
        id: TransferId,
        options: ReadOptions,
    ) -> Result<Lookup, ReadError> {
        let query = LookupQuery { debtor, id, min_height: options.min_height };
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
        let query = HeaderQuery(select_height(height, options)?);
        Ok(self.run_query(&query, options.validator).await?.into_inner())
    }

    pub async fn get_balances(
        &self,
        height: Option<Height>,
        options: ReadOptions,
    ) -> Result<CertifiedBalances, ReadError> {
        let query = BalancesQuery(select_height(height, options)?);
        Ok(self.run_query(&query, options.validator).await?.into_inner())
    }

    pub async fn get_block(
        &self,
        height: Height,
        options: ReadOptions,
    ) -> Result<CertifiedBlock, ReadError> {
        let HeightSelector { min_height, .. } = select_height(Some(height), options)?;
        let from = Cursor { height, position: 0 };
        let mut query = PageQuery { from, block_count: 1, min_height, is_selected: select_all };
        let mut entries = Vec::new();
        loop {
            let page = self.run_query(&query, options.validator).await?.into_inner();
            entries.extend(page.entries);
            if page.next.height > height {
                return Ok(CertifiedBlock { proof: page.proof, entries });
            }
            if query.from.position > 0 && !page.is_full {
                self.rotate_validator();
            }
            query.from = page.next;
        }
    }

    pub async fn get_payloads(
        &self,
        entries: &[CertifiedEntry],
        options: ReadOptions,
    ) -> Result<Vec<PayloadResult>, ReadError> {
        entries.iter().try_for_each(|entry| self.check_party(entry.get_entry()))?;
        let has_payload = |entry: &CertifiedEntry| entry.get_entry().instruction.payload_length > 0;
        let requested: Vec<_> =
            entries.iter().filter(|entry| has_payload(entry)).cloned().collect();
        let mut fetched = Vec::with_capacity(requested.len());
        while fetched.len() < requested.len() {
            let rest = &requested[fetched.len()..];
            let count = count_fitting_entries(rest, MAX_PAGE_PAYLOAD_BYTES).min(MAX_PAGE_PAYLOADS);
            let query = PayloadsQuery(&rest[..count]);
            fetched.extend(match self.run_query(&query, options.validator).await? {
                Answer::Proof(payloads) => payloads,
                Answer::Claim(_) => self.run_query(&query, None).await?.into_inner(),
            });
        }
        let mut fetched = fetched.into_iter();
        let take_payload = |entry| {
            let payload = if has_payload(entry) { fetched.next() } else { None };
            payload.unwrap_or(PayloadResult::Available(bytes::Bytes::new()))
        };
        Ok(entries.iter().map(take_payload).collect())
    }

    /// Checks `validator`'s claim that an id is absent up to `query.min_height`.
    async fn confirm_absence(
        &self,
        query: LookupQuery,
        validator: MemberIndex,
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

    fn check_party(&self, entry: &Entry) -> Result<(), ReadError> {
        let member = self.endpoint.member;
        if entry.debtor == member || entry.instruction.creditor == member {
            return Ok(());
        }
        let id = entry.instruction.id;
        let reason = format!("only the debtor and the creditor may read the payload of {id}");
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

fn select_all(_: &Entry) -> bool {
    true
}

fn is_stale(header: &Header) -> bool {
    get_unix_time_ms() > header.time_ms.saturating_add(STALE_HEADER_AGE_MS)
}

/// Returns the length of the longest prefix of `entries` whose payloads fit in `max_bytes`.
fn count_fitting_entries(entries: &[CertifiedEntry], max_bytes: usize) -> usize {
    let mut total_bytes = 0;
    let is_fitting = |entry: &&CertifiedEntry| {
        total_bytes += entry.get_entry().instruction.payload_length as usize;
        total_bytes <= max_bytes
    };
    entries.iter().take_while(is_fitting).count()
}
