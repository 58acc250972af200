//! Requests missing blocks, batches and certificates from peers.
//!
//! One mechanism serves a single withheld batch and a rebuild from an empty disk. Trust always
//! flows from a finalized digest: to its block, the block's parent, and the blocks' batches. A
//! validator that is far behind first fetches a certificate a little above its own height, so that
//! it can work forwards. Where there is none, it walks backwards from the next finalized block.

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use pelham_flow::{PeerRanking, Verdict, config::TIMEOUT_EXTENSION_US};
use pelham_types::{
    BATCH_WINDOW_ROUNDS, BatchId, BatchName, BlockId, Digest, FaultBounds, Height, MemberSet,
    Round, TimingPolicy, ValidatorIndex,
    peer_protocol::{MAX_REQUEST_ITEMS, MAX_RESPONSE_BLOCKS, PeerRequest},
};
use rand::{Rng, seq::SliceRandom};

use crate::RequestId;

/// The distance above the delivered height at which a certificate is requested.
const ANCHOR_DISTANCE: u64 = 96;
/// After this many failures any peer is asked, because the known holders may all be Byzantine.
const MAX_HOLDER_FAILURES: usize = 2;
const MAX_REQUESTS_IN_FLIGHT: usize = 64;
/// Catch-up responses are large and not urgent, so their timeout is this many times longer.
const CATCH_UP_TIMEOUT_FACTOR: u64 = 4;
/// While the lowest known finalized block is distant, each cycle of this many requests starts with
/// [`ANCHOR_REQUESTS_PER_CYCLE`] for a certificate. The rest walk backwards, because a long run of
/// unfinalized rounds has no certificates.
const DISTANT_REQUESTS_PER_CYCLE: u64 = 32;
const ANCHOR_REQUESTS_PER_CYCLE: u64 = 3;

/// When to ask for one missing item, and whom.
#[derive(Clone, Copy, Default)]
struct MissingItem {
    /// `None` while a request is in flight.
    due_us: Option<u64>,
    holders: MemberSet,
    /// The peers that have failed to send the item.
    failed_peers: MemberSet,
}

impl MissingItem {
    fn is_due(&self, now_us: u64) -> bool {
        self.due_us.is_some_and(|due_us| due_us <= now_us)
    }

    /// Chooses a reachable peer, if possible a holder that has not failed.
    fn start_request(
        &self,
        ranking: &mut PeerRanking,
        context: &FetchContext,
    ) -> Option<ValidatorIndex> {
        let select_peer = |candidates| ranking.select_peer(context.now_us, candidates);
        let untried = context.links.subtract(&self.failed_peers);
        let peer = [self.holders.intersect(&untried), untried, context.links]
            .into_iter()
            .find_map(select_peer)?;
        ranking.record_request(context.now_us, peer);
        Some(peer)
    }

    fn retry(&mut self, due_us: u64, failed_peer: ValidatorIndex) {
        self.due_us = Some(due_us);
        self.failed_peers.insert(failed_peer);
        if self.failed_peers.len() >= MAX_HOLDER_FAILURES {
            self.holders = MemberSet::default();
        }
    }
}

/// Why a block is needed. At most one block is fetched for each purpose.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum BlockPurpose {
    /// It is finalized.
    Execution,
    /// It has f + 1 votes in the current round.
    Vote,
}

enum Subject {
    Block(BlockPurpose),
    Batches(Vec<BatchId>),
}

struct Request {
    peer: ValidatorIndex,
    subject: Subject,
    sent_at_us: u64,
    deadline_us: u64,
}

/// What [`Fetcher::poll_requests`] reads.
pub(crate) struct FetchContext<'a> {
    pub now_us: u64,
    pub links: MemberSet,
    pub current_round: Round,
    pub delivered_round: Round,
    pub is_catching_up: bool,
    /// Whether a batch has arrived and awaits its verification. It is not requested meanwhile.
    pub is_batch_received: &'a dyn Fn(BatchName) -> bool,
}

/// The missing items and the requests in flight.
pub(crate) struct Fetcher {
    timing: TimingPolicy,
    ranking: PeerRanking,
    blocks: BTreeMap<BlockPurpose, (BlockId, MissingItem)>,
    /// Each missing batch, with the height of a finalized block that includes it.
    batches: BTreeMap<BatchId, (Option<Height>, MissingItem)>,
    requests: BTreeMap<RequestId, Request>,
    request_count: u64,
    /// The number of consecutive block requests that were made for a distant block.
    distant_request_count: u64,
}

impl Fetcher {
    pub fn new(timing: TimingPolicy, bounds: FaultBounds, mut rng: impl Rng) -> Self {
        let mut order = Vec::from_iter(bounds.iter_members());
        order.shuffle(&mut rng);
        let (blocks, batches, requests) = Default::default();
        Self {
            timing,
            ranking: PeerRanking::new(order, timing.fetch_timeout_us),
            blocks,
            batches,
            requests,
            request_count: 0,
            distant_request_count: 0,
        }
    }

    /// Forgets all items and requests. Their late responses match no new request.
    pub fn replace_peers(&mut self, bounds: FaultBounds, rng: impl Rng) {
        *self = Self { request_count: self.request_count, ..Self::new(self.timing, bounds, rng) };
    }

    pub fn get_request_count(&self) -> u64 {
        self.request_count
    }

    /// Sets or clears the block that is missing for `purpose`, with the peers that hold it.
    pub fn set_missing_block(
        &mut self,
        now_us: u64,
        purpose: BlockPurpose,
        missing: Option<(BlockId, MemberSet)>,
    ) {
        let Some((id, holders)) = missing else {
            self.blocks.remove(&purpose);
            return;
        };
        let item = self.create_missing_item(now_us, holders);
        self.blocks.entry(purpose).or_insert((id, item)).0 = id;
    }

    pub fn add_missing_batch(
        &mut self,
        now_us: u64,
        id: BatchId,
        height: Option<Height>,
        holders: MemberSet,
    ) {
        let item = self.create_missing_item(now_us, holders);
        let (known_height, _) = self.batches.entry(id).or_insert((height, item));
        *known_height = known_height.or(height);
    }

    fn create_missing_item(&self, now_us: u64, holders: MemberSet) -> MissingItem {
        MissingItem {
            due_us: Some(now_us + self.timing.fetch_delay_us),
            holders,
            failed_peers: MemberSet::default(),
        }
    }

    pub fn is_batch_missing(&self, name: BatchName) -> bool {
        let mut later = self.batches.range(BatchId { name, digest: Digest::ZERO }..);
        later.next().is_some_and(|(id, _)| id.name == name)
    }

    /// Stops fetching the batch, and returns whether it was missing.
    pub fn remove_batch(&mut self, id: &BatchId) -> bool {
        self.batches.remove(id).is_some()
    }

    /// Returns whether a batch would be requested now.
    pub fn is_batch_due(&self, now_us: u64) -> bool {
        self.batches.values().any(|(_, item)| item.is_due(now_us))
    }

    /// Postpones the timeout of a request, because a repeated one would compete with its response.
    pub fn extend_timeout(&mut self, now_us: u64, id: RequestId) {
        if let Some(request) = self.requests.get_mut(&id) {
            request.deadline_us = request.deadline_us.max(now_us + TIMEOUT_EXTENSION_US);
        }
    }

    /// Ends a request, unless it has timed out. Whatever is still missing is requested again.
    /// `is_useful` says whether the response to a request for blocks brought progress.
    pub fn finish_request(&mut self, now_us: u64, id: RequestId, is_useful: bool) {
        let Some(Request { peer, subject, sent_at_us, deadline_us }) = self.requests.remove(&id)
        else {
            return;
        };
        // A peer that refuses at once must not cause a busy loop.
        let retry_us = deadline_us.min(now_us + self.timing.fetch_delay_us / 4);
        let mut is_success = is_useful;
        match subject {
            Subject::Block(purpose) => match self.blocks.get_mut(&purpose) {
                Some((_, item)) if is_useful => {
                    *item = MissingItem { due_us: Some(now_us), ..MissingItem::default() }
                }
                Some((_, item)) => item.retry(retry_us, peer),
                None => {}
            },
            Subject::Batches(ids) => {
                is_success = true;
                for id in ids {
                    if let Some((_, item)) = self.batches.get_mut(&id) {
                        item.retry(retry_us, peer);
                        is_success = false;
                    }
                }
            }
        }
        let verdict = if is_success { Verdict::Complete } else { Verdict::Failed };
        self.ranking.record_response(now_us, peer, sent_at_us, verdict);
    }

    /// Ends a request for blocks that the own store has answered. The next one is due at once.
    pub fn cancel_request(&mut self, now_us: u64, id: RequestId) {
        let Some(Request { peer, subject, .. }) = self.requests.remove(&id) else { return };
        self.ranking.cancel_request(peer);
        if let Subject::Block(purpose) = subject
            && let Some((_, item)) = self.blocks.get_mut(&purpose)
        {
            item.due_us = Some(now_us + 1);
        }
    }

    /// Returns the requests that are due.
    pub fn poll_requests(
        &mut self,
        context: &FetchContext,
    ) -> Vec<(RequestId, ValidatorIndex, PeerRequest)> {
        let expired =
            self.requests.iter().filter(|(_, request)| request.deadline_us <= context.now_us);
        for id in expired.map(|(id, _)| *id).collect::<Vec<_>>() {
            self.finish_request(context.now_us, id, false);
        }
        // An older batch has expired, or is added again with the finalized block that includes it.
        self.batches.retain(|id, (height, _)| {
            height.is_some() || id.name.round + BATCH_WINDOW_ROUNDS >= context.current_round
        });
        let mut started = self.start_block_requests(context);
        started.extend(self.start_batch_requests(context));
        let factor = if context.is_catching_up { CATCH_UP_TIMEOUT_FACTOR } else { 1 };
        let deadline_us = context.now_us + factor * self.timing.fetch_timeout_us;
        let register = |(peer, subject, request)| {
            self.request_count += 1;
            self.requests.insert(
                self.request_count,
                Request { peer, subject, sent_at_us: context.now_us, deadline_us },
            );
            (self.request_count, peer, request)
        };
        started.into_iter().map(register).collect()
    }

    fn start_block_requests(
        &mut self,
        context: &FetchContext,
    ) -> Vec<(ValidatorIndex, Subject, PeerRequest)> {
        let due = self.blocks.iter_mut().filter(|(_, (_, item))| item.is_due(context.now_us));
        let start = |(&purpose, (newest, item)): (&BlockPurpose, &mut (BlockId, MissingItem))| {
            let peer = item.start_request(&mut self.ranking, context)?;
            item.due_us = None;
            let distance = match purpose {
                BlockPurpose::Execution => newest.round - context.delivered_round,
                BlockPurpose::Vote => 1,
            };
            let is_distant = distance > MAX_RESPONSE_BLOCKS as u64;
            let cycle_index = self.distant_request_count % DISTANT_REQUESTS_PER_CYCLE;
            if purpose == BlockPurpose::Execution {
                self.distant_request_count = if is_distant { cycle_index + 1 } else { 0 };
            }
            let request = if is_distant && cycle_index < ANCHOR_REQUESTS_PER_CYCLE {
                PeerRequest::Certificate(context.delivered_round + ANCHOR_DISTANCE)
            } else {
                PeerRequest::Blocks {
                    newest: *newest,
                    count: distance.min(MAX_RESPONSE_BLOCKS as u64) as u16,
                }
            };
            Some((peer, Subject::Block(purpose), request))
        };
        due.filter_map(start).collect()
    }

    /// Groups the due batches into one request for each height and peer.
    fn start_batch_requests(
        &mut self,
        context: &FetchContext,
    ) -> Vec<(ValidatorIndex, Subject, PeerRequest)> {
        let mut groups: Vec<(ValidatorIndex, Option<Height>, Vec<BatchId>)> = Vec::new();
        for (id, (height, item)) in &mut self.batches {
            if !item.is_due(context.now_us) || (context.is_batch_received)(id.name) {
                continue;
            }
            let existing = groups.iter_mut().find(|(peer, group_height, ids)| {
                group_height == height
                    && ids.len() < MAX_REQUEST_ITEMS
                    && (item.holders.is_empty() || item.holders.contains(*peer))
            });
            if let Some((_, _, ids)) = existing {
                ids.push(*id);
            } else if self.requests.len() + groups.len() < MAX_REQUESTS_IN_FLIGHT
                && let Some(peer) = item.start_request(&mut self.ranking, context)
            {
                groups.push((peer, *height, vec![*id]));
            } else {
                continue;
            }
            item.due_us = None;
        }
        let build = |(peer, height, ids): (_, _, Vec<_>)| {
            (peer, Subject::Batches(ids.clone()), PeerRequest::Batches { height, ids })
        };
        groups.into_iter().map(build).collect()
    }

    /// Returns the times at which a request is due or times out.
    pub fn iter_timers_us(&self) -> impl Iterator<Item = u64> {
        let items = self
            .blocks
            .values()
            .map(|(_, item)| item)
            .chain(self.batches.values().map(|(_, item)| item));
        items
            .filter_map(|item| item.due_us)
            .chain(self.requests.values().map(|request| request.deadline_us))
    }
}
