//! Chooses the snapshot to download.
//!
//! Any certified snapshot is safe, but the heights after an old one may be lost, and any number of
//! honest peers may be stalled below them. So the choice waits for all peers, up to a grace period.

use pelham_execution::SnapshotOffer;
use pelham_ledger::LedgerBuilder;
use pelham_types::{CertifiedHeader, MemberSet, ValidatorIndex};

use crate::{DownloadSetup, requests::Verdict};

/// How long after the (f + 1)-th answer the choice waits for the other peers.
const GRACE_PERIOD_US: u64 = 1_000_000;
/// The grace period grows by the time that it has taken to ask every peer, up to this limit.
const MAX_GRACE_EXTENSION_US: u64 = 15_000_000;

/// A verified snapshot, whose `peer` owes its missing parts.
pub struct Candidate {
    pub peer: ValidatorIndex,
    pub certified: CertifiedHeader,
    pub ledger: LedgerBuilder,
}

/// The peers' answers so far.
#[derive(Default)]
pub struct HeadSelection {
    pub highest: Option<Candidate>,
    /// The peers whose snapshots are ignored, because they have not delivered the parts of one.
    pub ignored_peers: MemberSet,
    pub answered_peers: MemberSet,
    asked_peers: MemberSet,
    first_request_at_us: Option<u64>,
    /// The time from the first request until the first one to the latest of `asked_peers`.
    grace_extension_us: u64,
    grace_end_us: Option<u64>,
}

impl HeadSelection {
    pub fn new(ignored_peers: MemberSet) -> Self {
        Self { ignored_peers, ..Self::default() }
    }

    pub fn record_request(&mut self, now_us: u64, peer: ValidatorIndex) {
        if self.asked_peers.insert(peer) {
            self.grace_extension_us = now_us - *self.first_request_at_us.get_or_insert(now_us);
        }
    }

    /// Adds the answer of `peer`, which has no snapshot if `encoded_head` is `None`.
    pub fn add_answer(
        &mut self,
        setup: &DownloadSetup,
        now_us: u64,
        peer: ValidatorIndex,
        encoded_head: Option<&[u8]>,
    ) -> Verdict {
        let head = match encoded_head.map(|bytes| verify_head(setup, peer, bytes)) {
            Some(None) => return Verdict::False,
            head => head.flatten(),
        };
        self.answered_peers.insert(peer);
        let heads = self
            .highest
            .take()
            .into_iter()
            .chain(head.filter(|_| !self.ignored_peers.contains(peer)));
        self.highest = heads.max_by_key(|head| head.certified.header.height);
        if self.answered_peers.len() >= setup.network.bounds.get_weak_quorum() {
            self.grace_end_us.get_or_insert(now_us + GRACE_PERIOD_US);
        }
        Verdict::Useful(1)
    }

    pub fn is_decided(&self, setup: &DownloadSetup, now_us: u64) -> bool {
        let peer_count = setup.iter_peers().count();
        let extension_us = match self.asked_peers.len() == peer_count {
            true => self.grace_extension_us.min(MAX_GRACE_EXTENSION_US),
            false => MAX_GRACE_EXTENSION_US,
        };
        self.answered_peers.len() == peer_count
            || self.grace_end_us.is_some_and(|end_us| now_us >= end_us + extension_us)
    }
}

fn verify_head(setup: &DownloadSetup, peer: ValidatorIndex, bytes: &[u8]) -> Option<Candidate> {
    let SnapshotOffer { certified, ledger } = borsh::from_slice(bytes).ok()?;
    let ledger = LedgerBuilder::new(ledger)?;
    let is_valid = ledger.verify_snapshot(&setup.network) == Some(certified.header)
        && setup.verify_certificate(&certified.header, &certified.certificate);
    is_valid.then_some(Candidate { peer, certified, ledger })
}
