//! Asks holders until each of some bundles has enough *pieces*: slices, or whole chunks.
//!
//! One request to a holder names every bundle that still lacks pieces. A few more holders are asked
//! than needed. One that fails is replaced at once, and a silent one after the hedge delay. An author
//! can leave half of the honest validators without a chunk, so their number also follows the denials.

use std::{collections::VecDeque, time::Duration};

use bytes::Bytes;
use futures_util::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use pelham_types::{
    MemberSet, ValidatorIndex,
    peer_protocol::{PeerRequest, PeerResponse},
};
use tokio::time::{Instant, sleep_until};

use crate::{
    dialer::get_request_timeout,
    holders::{Holders, Priority},
};

/// A holder is asked at most this often without providing a new piece. It may have been cut off,
/// rate-limiting or behind.
const MAX_FAILURES_PER_HOLDER: u8 = 5;
/// Pieces are collected for at most this many request timeouts.
const COLLECTION_TIMEOUT_FACTOR: u32 = 3;
const MAX_HEDGE_DELAY: Duration = Duration::from_secs(1);
/// A holder that denies having a piece is not asked for it again within this time.
const DENIAL_RETRY_DELAY: Duration = Duration::from_secs(1);
/// The estimate of a bundle's denial rate starts from this many answers at the recent rate.
const PRIOR_ANSWER_COUNT: f64 = 12.0;

/// What one bundle has received.
#[derive(Clone, Debug, Default)]
pub struct PieceSet {
    /// Each holder's piece, in order of arrival.
    pub pieces: Vec<(ValidatorIndex, Bytes)>,
    /// The holders that have sent a piece or a claim.
    answered: MemberSet,
    /// The holders that have recently denied having a piece.
    denied: MemberSet,
    /// The number of holders that state that the encoding is bad.
    pub claim_count: usize,
    is_closed: bool,
    /// The number of pieces that reconstruct the bundle.
    pub required_count: usize,
}

/// One holder's answer for one bundle.
pub enum Piece {
    Absent,
    Present(Bytes),
    BadEncodingClaim,
    /// No honest holder sends this.
    Invalid,
}

/// A kind of piece.
pub trait PieceQuery {
    /// Whether pieces carry proofs, so that those of a dishonest holder can be used.
    const IS_VERIFIED: bool;

    fn build_request(&self, bundle_indexes: &[usize]) -> PeerRequest;

    /// Returns the answers to a prefix of `bundle_indexes`.
    fn parse_response(
        &self,
        holder: ValidatorIndex,
        bundle_indexes: &[usize],
        response: PeerResponse,
    ) -> Vec<Piece>;
}

#[derive(Clone, Copy)]
struct Candidate {
    holder: ValidatorIndex,
    failure_count: u8,
}

impl Candidate {
    /// Returns `None` if the holder must not be asked again.
    fn add_failure(self) -> Option<Self> {
        let failure_count = self.failure_count + 1;
        (failure_count < MAX_FAILURES_PER_HOLDER).then_some(Self { failure_count, ..self })
    }
}

pub struct Collector<'a, Query> {
    holders: &'a Holders,
    query: &'a Query,
    pub piece_sets: Vec<PieceSet>,
    /// Holders that can be asked now.
    ready: VecDeque<Candidate>,
    /// Holders that can be asked again after the next hedge delay.
    failed: Vec<Candidate>,
    /// Holders that have answered for every bundle, until denials expire or pieces are discarded.
    idle: Vec<Candidate>,
    /// Holders that were asked since the last hedge delay and have not answered.
    awaited: MemberSet,
    responses: FuturesUnordered<BoxFuture<'static, (Candidate, Vec<usize>, PeerResponse)>>,
    recent_denial_rate: f64,
    denials_expire_at: Instant,
    deadline: Instant,
}

impl<'a, Query: PieceQuery> Collector<'a, Query> {
    pub fn new<'b>(
        holders: &'a Holders,
        query: &'a Query,
        bundles: impl Iterator<Item = &'b pelham_execution::PayloadCommitment>,
    ) -> Self {
        let codes = bundles.map(|x| holders.get_network().get_erasure_code(x.data_chunk_count));
        let counts = codes.map(|code| code.get_data_chunk_count());
        let now = Instant::now();
        let ranking = holders.statistics.lock().rank_holders(now);
        Self {
            holders,
            query,
            piece_sets: counts
                .map(|required_count| PieceSet { required_count, ..PieceSet::default() })
                .collect(),
            ready: ranking.iter().map(|&holder| Candidate { holder, failure_count: 0 }).collect(),
            failed: Vec::new(),
            idle: Vec::new(),
            awaited: MemberSet::default(),
            responses: FuturesUnordered::new(),
            recent_denial_rate: holders.statistics.lock().get_denial_rate(),
            denials_expire_at: now + DENIAL_RETRY_DELAY,
            deadline: now + COLLECTION_TIMEOUT_FACTOR * get_request_timeout(holders.get_network()),
        }
    }

    /// Returns true once every open bundle has enough pieces, or false if too few holders answer.
    pub async fn collect_pieces(&mut self) -> bool {
        self.discard_dishonest_pieces();
        let mut hedge_delay = self.holders.statistics.lock().get_hedge_delay();
        let mut hedge_timer = std::pin::pin!(sleep_until(Instant::now() + hedge_delay));
        while self.count_most_missing() > 0 {
            self.send_requests();
            // A holder that was behind gets a second request.
            let is_exhausted = self.responses.is_empty()
                && self.failed.is_empty()
                && self.idle.iter().all(|candidate| candidate.failure_count > 0);
            if is_exhausted || Instant::now() >= self.deadline {
                return false;
            }
            tokio::select! {
                biased;
                Some((candidate, bundle_indexes, response)) = self.responses.next() => {
                    self.handle_response(candidate, &bundle_indexes, response);
                }
                () = &mut hedge_timer => {
                    hedge_delay = hedge_delay.mul_f64(1.5).min(MAX_HEDGE_DELAY.max(hedge_delay));
                    hedge_timer.as_mut().reset(Instant::now() + hedge_delay);
                    self.ready.extend(self.failed.drain(..));
                    self.awaited = MemberSet::default();
                    self.expire_denials();
                }
            }
        }
        true
    }

    /// Returns whether a piece is from a holder that is now known to be dishonest.
    pub fn has_dishonest_pieces(&self) -> bool {
        let holders: MemberSet =
            self.piece_sets.iter().flat_map(|x| &x.pieces).map(|x| x.0).collect();
        holders.iter().any(|holder| !self.is_usable(holder))
    }

    /// Stops collecting for the bundle `index`.
    pub fn close_bundle(&mut self, index: usize) {
        self.piece_sets[index] = PieceSet { is_closed: true, ..PieceSet::default() };
    }

    pub fn iter_open_bundles(&self) -> impl Iterator<Item = usize> {
        (0..self.piece_sets.len()).filter(|&index| !self.piece_sets[index].is_closed)
    }

    fn count_missing(&self, set: &PieceSet) -> usize {
        let bounds = self.holders.get_network().genesis_bounds;
        if set.is_closed || set.claim_count >= bounds.get_weak_quorum() {
            return 0;
        }
        set.required_count.saturating_sub(set.pieces.len())
    }

    fn count_most_missing(&self) -> usize {
        self.piece_sets.iter().map(|set| self.count_missing(set)).max().unwrap_or(0)
    }

    /// Returns how many more answers `set` needs, at the rate at which holders have denied it.
    fn estimate_answer_count(&self, set: &PieceSet) -> usize {
        let missing_count = self.count_missing(set);
        let denial_count = set.denied.len() as f64 + PRIOR_ANSWER_COUNT * self.recent_denial_rate;
        let answer_count = (set.denied.len() + set.pieces.len()) as f64 + PRIOR_ANSWER_COUNT;
        (missing_count as f64 * answer_count / (answer_count - denial_count)).round() as usize
    }

    fn expire_denials(&mut self) {
        if Instant::now() < self.denials_expire_at {
            return;
        }
        self.denials_expire_at = Instant::now() + DENIAL_RETRY_DELAY;
        self.piece_sets.iter_mut().for_each(|set| set.denied = MemberSet::default());
        let candidates = self.idle.drain(..).filter_map(Candidate::add_failure);
        self.ready.extend(candidates);
    }

    fn is_usable(&self, holder: ValidatorIndex) -> bool {
        Query::IS_VERIFIED || !self.holders.statistics.lock().is_dishonest(holder, Instant::now())
    }

    fn discard_dishonest_pieces(&mut self) {
        let holders = self.holders.get_network().genesis_bounds.iter_members();
        let usable: MemberSet = holders.filter(|&holder| self.is_usable(holder)).collect();
        for set in &mut self.piece_sets {
            set.pieces.retain(|(holder, _)| usable.contains(*holder));
        }
        self.ready.extend(self.idle.drain(..));
    }

    /// Asks more holders, with spares, once the awaited ones cannot provide all missing pieces.
    fn send_requests(&mut self) {
        let answer_counts = self.piece_sets.iter().map(|set| self.estimate_answer_count(set));
        let missing_count = answer_counts.max().unwrap_or(0);
        if self.awaited.len() >= missing_count {
            return;
        }
        let request_count = self.holders.statistics.lock().get_request_count(missing_count);
        while self.awaited.len() < request_count
            && let Some(candidate) = self.ready.pop_front()
        {
            let holder = candidate.holder;
            let is_needed = |&index: &usize| {
                let set = &self.piece_sets[index];
                self.count_missing(set) > 0
                    && !set.answered.contains(holder)
                    && !set.denied.contains(holder)
            };
            let bundle_indexes: Vec<_> = (0..self.piece_sets.len()).filter(is_needed).collect();
            if !self.is_usable(holder) {
                continue;
            }
            if bundle_indexes.is_empty() {
                self.idle.push(candidate);
                continue;
            }
            let request = self.query.build_request(&bundle_indexes);
            let response = self.holders.send_request(holder, request);
            self.responses.push(response.map(move |x| (candidate, bundle_indexes, x)).boxed());
            self.awaited.insert(holder);
        }
    }

    fn handle_response(&mut self, candidate: Candidate, indexes: &[usize], response: PeerResponse) {
        let holder = candidate.holder;
        self.awaited.remove(holder);
        if !self.is_usable(holder) {
            return;
        }
        let pieces = self.query.parse_response(holder, indexes, response);
        // A response from the log also omits the pieces beyond its limit on disk reads.
        let is_denial = self.holders.priority == Priority::Live
            || pieces.iter().all(|x| matches!(x, Piece::Absent));
        let mut has_answered = false;
        for (&index, piece) in indexes.iter().zip(pieces) {
            let set = &mut self.piece_sets[index];
            match piece {
                Piece::Absent => {
                    has_answered |= is_denial && set.denied.insert(holder);
                    continue;
                }
                Piece::Present(bytes) => set.pieces.push((holder, bytes)),
                Piece::BadEncodingClaim => set.claim_count += 1,
                Piece::Invalid => {
                    let mut statistics = self.holders.statistics.lock();
                    return statistics.record_invalid_data(holder, Instant::now());
                }
            }
            has_answered |= set.answered.insert(holder);
        }
        match has_answered {
            true => self.ready.push_back(candidate),
            false => self.failed.extend(candidate.add_failure()),
        }
    }
}
