//! Asks holders until each of some bundles has enough *pieces*: slices, or whole chunks.
//!
//! A [`HedgedFetch`] chooses the holders, at first among those that have ACKed a bundle's batch. One
//! request names every bundle that still lacks pieces and that its holder may have.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use futures_util::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use pelham_flow::{Demand, HedgedFetch, Redundancy, Verdict};
use pelham_types::{
    MemberSet, ValidatorIndex,
    peer_protocol::{PeerRequest, PeerResponse},
};

use crate::{
    clock::{get_time_us, wait_until},
    dialer::{LONG_REQUEST_TIMEOUT, get_request_timeout},
    downlink::RequestMeter,
    holders::{Holders, Priority},
};

/// A holder is asked at most this often without providing a new piece. It may have been cut off,
/// rate-limiting or behind.
const MAX_FAILURES_PER_HOLDER: u8 = 5;
/// Pieces are collected for this many request timeouts, and longer only while chunks are arriving.
const COLLECTION_TIMEOUT_FACTOR: u64 = 3;
/// A holder that denies having a piece is not asked for it again within this time.
const DENIAL_LIFETIME_US: u64 = 1_000_000;

/// What one bundle has received.
#[derive(Clone, Debug, Default)]
pub struct PieceSet {
    /// Each holder's piece, in order of arrival.
    pub pieces: Vec<(ValidatorIndex, Bytes)>,
    /// The holders that have sent a piece or a claim.
    answered: MemberSet,
    /// The holders that have recently denied having a piece.
    denied: MemberSet,
    /// The only holders to ask, while they probably suffice.
    ackers: Option<MemberSet>,
    /// The number of holders that state that the encoding is bad.
    pub claim_count: usize,
    is_closed: bool,
    /// The number of pieces that reconstruct the bundle.
    pub required_count: usize,
}

impl PieceSet {
    fn needs_holder(&self, holder: ValidatorIndex) -> bool {
        !self.answered.contains(holder)
            && !self.denied.contains(holder)
            && self.ackers.is_none_or(|ackers| ackers.contains(holder))
    }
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

pub struct Collector<'a, Query> {
    holders: &'a Holders,
    query: &'a Query,
    pub piece_sets: Vec<PieceSet>,
    fetch: HedgedFetch,
    failure_counts: [u8; MemberSet::CAPACITY],
    responses: FuturesUnordered<BoxFuture<'static, (ValidatorIndex, Vec<usize>, PeerResponse)>>,
    /// The meter of the newest request to each holder that has been asked.
    meters: BTreeMap<ValidatorIndex, Arc<RequestMeter>>,
    started_at_us: u64,
    /// The last time at which denials expired, or else `started_at_us`.
    denials_since_us: u64,
}

impl<'a, Query: PieceQuery> Collector<'a, Query> {
    pub fn new<'b>(
        holders: &'a Holders,
        query: &'a Query,
        bundles: impl Iterator<Item = &'b pelham_execution::PayloadCommitment>,
    ) -> Self {
        let create_set = |bundle: &pelham_execution::PayloadCommitment| {
            let code = holders.get_network().get_erasure_code(bundle.data_chunk_count);
            let ackers = holders.find_ackers(&bundle.address.batch);
            PieceSet { required_count: code.get_data_chunk_count(), ackers, ..PieceSet::default() }
        };
        let now_us = get_time_us();
        let is_live = holders.priority == Priority::Live;
        let redundancy = if is_live { Redundancy::Spare } else { Redundancy::Exact };
        Self {
            holders,
            query,
            piece_sets: bundles.map(create_set).collect(),
            fetch: HedgedFetch::new(holders.ranking.lock().rank_peers(now_us), redundancy),
            failure_counts: [0; MemberSet::CAPACITY],
            responses: FuturesUnordered::new(),
            meters: BTreeMap::new(),
            started_at_us: now_us,
            denials_since_us: now_us,
        }
    }

    /// Returns true once every open bundle has enough pieces, or false if too few holders answer.
    pub async fn collect_pieces(&mut self) -> bool {
        let timeout_us = get_request_timeout(self.holders.get_network()).as_micros() as u64;
        let mut deadline_us = self.started_at_us + COLLECTION_TIMEOUT_FACTOR * timeout_us;
        self.discard_dishonest_pieces();
        while self.count_most_missing() > 0 {
            let now_us = get_time_us();
            if now_us >= self.denials_since_us + DENIAL_LIFETIME_US {
                self.denials_since_us = now_us;
                self.piece_sets.iter_mut().for_each(|set| set.denied = MemberSet::default());
            }
            if Query::IS_VERIFIED {
                let downlink = self.holders.get_downlink();
                self.fetch.extend_timeouts(now_us, |x| downlink.is_extended(&self.meters[&x]));
            }
            self.send_requests(now_us);
            if self.is_extended() {
                deadline_us = deadline_us.max(now_us + timeout_us);
            }
            let poll_at_us = self.fetch.get_deadline_us(now_us);
            // A holder that was behind gets a second request.
            let has_repeated = self.denials_since_us > self.started_at_us;
            let is_exhausted = self.responses.is_empty() && poll_at_us.is_none() && has_repeated;
            if is_exhausted || (now_us >= deadline_us && !self.is_progressing(now_us - deadline_us))
            {
                return false;
            }
            let expiry_us = self.denials_since_us + DENIAL_LIFETIME_US;
            tokio::select! {
                biased;
                Some((holder, bundle_indexes, response)) = self.responses.next() => {
                    self.handle_response(holder, &bundle_indexes, response);
                    self.receive_pieces();
                }
                () = wait_until(Some(poll_at_us.unwrap_or(expiry_us).min(expiry_us))) => {}
            }
        }
        true
    }

    /// Returns whether requested chunks are arriving over a saturated link.
    fn is_extended(&self) -> bool {
        let downlink = self.holders.get_downlink();
        Query::IS_VERIFIED
            && self.fetch.iter_pending_peers().any(|x| downlink.is_extended(&self.meters[&x]))
    }

    /// Returns whether the holders whose responses are arriving can complete a bundle, `overdue_us`
    /// after the deadline. They may be too few to prove that the link is saturated.
    fn is_progressing(&self, overdue_us: u64) -> bool {
        let (downlink, holders) = (self.holders.get_downlink(), self.fetch.iter_pending_peers());
        let holder_count = holders.filter(|x| downlink.is_receiving(&self.meters[x])).count();
        Query::IS_VERIFIED
            && overdue_us < LONG_REQUEST_TIMEOUT.as_micros() as u64
            && self.piece_sets.iter().any(|x| (1..=holder_count).contains(&self.count_missing(x)))
    }

    /// Adds the pieces that have arrived, even to bundles that have enough.
    pub fn receive_pieces(&mut self) {
        while let Some((holder, indexes, response)) = self.responses.next().now_or_never().flatten()
        {
            self.handle_response(holder, &indexes, response);
        }
    }

    /// Returns whether a piece is from a holder that is now known to be dishonest.
    pub fn has_dishonest_pieces(&self) -> bool {
        let holders: MemberSet =
            self.piece_sets.iter().flat_map(|x| &x.pieces).map(|x| x.0).collect();
        holders.iter().any(|holder| !self.is_usable(holder))
    }

    /// Never asks `holder`, so that its denials do not raise the number of holders that are asked.
    pub fn exclude_holder(&mut self, holder: ValidatorIndex) {
        self.piece_sets.iter_mut().for_each(|set| _ = set.answered.insert(holder));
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

    /// Returns how many more answers `set` needs, at the rate at which holders have denied it. An
    /// author can leave half of the honest validators without a chunk.
    fn estimate_answer_count(&self, set: &PieceSet) -> usize {
        let missing_count = self.count_missing(set);
        let denial_count = (missing_count * set.denied.len()).div_ceil(set.pieces.len() + 1);
        missing_count + denial_count.min(missing_count)
    }

    fn is_usable(&self, holder: ValidatorIndex) -> bool {
        Query::IS_VERIFIED || !self.holders.ranking.lock().is_banned(get_time_us(), holder)
    }

    fn discard_dishonest_pieces(&mut self) {
        let holders = self.holders.get_network().genesis_bounds.iter_members();
        let usable: MemberSet = holders.filter(|&holder| self.is_usable(holder)).collect();
        for set in &mut self.piece_sets {
            set.pieces.retain(|(holder, _)| usable.contains(*holder));
        }
    }

    /// Returns one demand for each set of ACKers, and the indexes of its bundles that lack pieces.
    fn list_demands(&self) -> (Vec<Demand>, Vec<Vec<usize>>) {
        let mut demands = Vec::<(Demand, Vec<usize>)>::new();
        for (index, set) in self.piece_sets.iter().enumerate() {
            let missing_count = self.estimate_answer_count(set);
            match demands.iter_mut().rfind(|(demand, _)| demand.sources == set.ackers) {
                _ if missing_count == 0 => {}
                Some((demand, indexes)) => {
                    demand.missing_count = demand.missing_count.max(missing_count);
                    indexes.push(index);
                }
                None => demands.push((Demand { sources: set.ackers, missing_count }, vec![index])),
            }
        }
        demands.into_iter().unzip()
    }

    /// Returns the holders to ask now. A bundle whose ACKers do not suffice is opened to all holders.
    fn select_holders(&mut self, now_us: u64) -> Vec<ValidatorIndex> {
        let (ranking, mut holders) = (self.holders.ranking.lock(), Vec::new());
        let mut has_new_demand = true;
        while std::mem::take(&mut has_new_demand) {
            let (demands, groups) = self.list_demands();
            let is_useful = |demand_index: usize, holder| {
                self.failure_counts[usize::from(holder)] < MAX_FAILURES_PER_HOLDER
                    && (Query::IS_VERIFIED || !ranking.is_banned(now_us, holder))
                    && groups[demand_index].iter().any(|&x| self.piece_sets[x].needs_holder(holder))
            };
            holders.extend(self.fetch.poll_demands(now_us, &ranking, &demands, is_useful));
            for (demand, indexes) in demands.iter().zip(groups) {
                if demand.sources.is_some() && !self.fetch.expects_answers(now_us, &ranking, demand)
                {
                    indexes.into_iter().for_each(|index| self.piece_sets[index].ackers = None);
                    has_new_demand = true;
                }
            }
        }
        holders
    }

    fn send_requests(&mut self, now_us: u64) {
        for holder in self.select_holders(now_us) {
            let is_needed = |set| self.count_missing(set) > 0 && set.needs_holder(holder);
            let indexes = (0..self.piece_sets.len()).filter(|&x| is_needed(&self.piece_sets[x]));
            let indexes = Vec::from_iter(indexes);
            let (request, meter) = (self.query.build_request(&indexes), Arc::default());
            let response = self.holders.send_request(holder, request, &meter);
            self.meters.insert(holder, meter);
            self.responses.push(response.map(move |x| (holder, indexes, x)).boxed());
        }
    }

    fn handle_response(
        &mut self,
        holder: ValidatorIndex,
        indexes: &[usize],
        response: PeerResponse,
    ) {
        let verdict = match self.is_usable(holder) {
            true => self.add_pieces(holder, indexes, response),
            false => Verdict::Invalid,
        };
        self.failure_counts[usize::from(holder)] += u8::from(verdict == Verdict::Failed);
        self.fetch.handle_response(get_time_us(), &self.holders.ranking.lock(), holder, verdict);
    }

    fn add_pieces(
        &mut self,
        holder: ValidatorIndex,
        indexes: &[usize],
        response: PeerResponse,
    ) -> Verdict {
        let pieces = self.query.parse_response(holder, indexes, response);
        let mut has_answered = false;
        for (&index, piece) in indexes.iter().zip(pieces) {
            let set = &mut self.piece_sets[index];
            match piece {
                Piece::Absent => {
                    has_answered |= set.denied.insert(holder);
                    continue;
                }
                Piece::Present(bytes) => set.pieces.push((holder, bytes)),
                Piece::BadEncodingClaim => set.claim_count += 1,
                Piece::Invalid => {
                    self.holders.ban_holder(holder);
                    return Verdict::Invalid;
                }
            }
            has_answered |= set.answered.insert(holder);
        }
        if has_answered { Verdict::Partial } else { Verdict::Failed }
    }
}
