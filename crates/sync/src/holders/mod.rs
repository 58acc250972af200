//! The validators that hold chunks: this one, and each peer over one standing connection.
//!
//! A validator has one set for each [`Priority`], so that repair and reads of old heights never
//! queue ahead of a stream's requests.

mod connection;

use std::sync::Arc;

use parking_lot::Mutex;
use pelham_crypto::hash_value;
use pelham_execution::Store;
use pelham_flow::{
    PeerRanking, TokenBucket,
    config::{HOLDER_WRITE_RATE, RECONSTRUCTION_RATE, ReadTiming},
};
use pelham_storage::BoundedCache;
use pelham_types::{
    BatchId, MemberSet, Network, ValidatorIndex,
    peer_protocol::{PeerRequest, PeerResponse},
};
use tokio::sync::{mpsc, oneshot};

use self::connection::{Connection, QueuedRequest};
use crate::{
    clock::get_time_us,
    dialer::Dialer,
    downlink::{Downlink, RequestMeter},
};

/// The most requests that are queued for one peer, and the most that await its response.
const MAX_REQUESTS_PER_PEER: usize = 128;

/// Holds the ACKers of about 20 rounds' batches. A read of more would have to ask every holder anyway.
const ACKER_CACHE_BYTES: usize = 400 << 10;
/// The time beyond a round trip in which the requests that an announcement has caused arrive.
const ANNOUNCEMENT_MARGIN_US: u64 = 5000;

/// From this round trip on, live connections are opened ahead of their requests. Below it a handshake
/// costs more CPU time than delay. See `journal/status-in-packet-headers.md`.
const MIN_EAGER_ROUND_TRIP_MS: u64 = 10;
/// The time between two such handshakes after the start.
const OPEN_INTERVAL_US: u64 = 25_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    /// Reads of recent payloads, which spend spare requests to save time.
    Live,
    Background,
}

pub struct Holders {
    dialer: Arc<Dialer>,
    own_index: ValidatorIndex,
    store: Arc<Store>,
    /// The queue of each peer's connection task, once that has started.
    queues: Mutex<Vec<Option<mpsc::Sender<QueuedRequest>>>>,
    pub priority: Priority,
    pub ranking: Arc<Mutex<PeerRanking>>,
    write_bucket: Arc<Mutex<TokenBucket>>,
    /// The validators that had ACKed each recent batch when it became available.
    ackers: Mutex<BoundedCache<BatchId, MemberSet>>,
    /// The start of the last or the next request batch.
    request_batch_at_us: Mutex<u64>,
    /// Held by the read that reconstructs bundles after a mismatch.
    pub probe_lock: tokio::sync::Mutex<()>,
    pub reconstruction_bucket: Mutex<TokenBucket>,
}

impl Holders {
    pub fn new(
        dialer: Arc<Dialer>,
        own_index: ValidatorIndex,
        store: Arc<Store>,
        priority: Priority,
    ) -> Self {
        let holder_count = dialer.network.genesis_bounds.validator_count;
        // The order differs between validators, which spreads their requests.
        let mut order = Vec::from_iter(dialer.network.genesis_bounds.iter_members());
        order.sort_by_cached_key(|&index| {
            (index != own_index, hash_value("pelham/holder-order", &(own_index, index)))
        });
        let timing = ReadTiming::new(dialer.network.genesis.timing);
        let hedge_delay_us = match priority {
            Priority::Live => timing.slice_hedge_us,
            Priority::Background => timing.query_hedge_us,
        };
        let mut ranking = PeerRanking::new(order, hedge_delay_us);
        ranking.assume_reliable(own_index);
        Self {
            dialer,
            own_index,
            store,
            queues: Mutex::new(vec![None; holder_count]),
            priority,
            ranking: Arc::new(Mutex::new(ranking)),
            ackers: Mutex::new(BoundedCache::new(ACKER_CACHE_BYTES)),
            request_batch_at_us: Mutex::default(),
            write_bucket: Arc::new(Mutex::new(TokenBucket::new(HOLDER_WRITE_RATE))),
            probe_lock: tokio::sync::Mutex::default(),
            reconstruction_bucket: Mutex::new(TokenBucket::new(RECONSTRUCTION_RATE)),
        }
    }

    pub fn get_network(&self) -> &Arc<Network> {
        &self.dialer.network
    }

    pub fn get_downlink(&self) -> &Downlink {
        &self.dialer.downlink
    }

    /// Returns the indexes of the genesis that are not vacant in the newest epoch.
    pub fn list_current_holders(&self) -> MemberSet {
        let epoch = self.dialer.epoch.lock();
        let indexes = self.get_network().genesis_bounds.iter_members();
        indexes.filter(|&index| epoch.validator_set.get_validator(index).is_some()).collect()
    }

    pub fn record_ackers(&self, batches: &[(BatchId, MemberSet)]) {
        let mut ackers = self.ackers.lock();
        batches.iter().for_each(|&(id, members)| ackers.insert(id, members, 0));
    }

    pub fn find_ackers(&self, id: &BatchId) -> Option<MemberSet> {
        self.ackers.lock().get(id)
    }

    /// Returns the start of the next *request batch*: reads that start together, and so share their
    /// writes. A new one starts after a round trip, or once the limit on writes allows it.
    pub fn schedule_request_batch(&self) -> u64 {
        let (mut start_us, now_us) = (self.request_batch_at_us.lock(), get_time_us());
        if *start_us <= now_us {
            let round_trip_us = 1000 * self.get_network().genesis.timing.round_trip_ms;
            let write_count = HOLDER_WRITE_RATE.burst / 2;
            let delay_us = self.write_bucket.lock().get_delay_us(now_us, write_count);
            *start_us = now_us + delay_us.max(round_trip_us + ANNOUNCEMENT_MARGIN_US);
        }
        *start_us
    }

    /// Stops using the slices of `holder`, which has sent data that contradicts a signed root.
    pub fn ban_holder(&self, holder: ValidatorIndex) {
        let (mut ranking, now_us) = (self.ranking.lock(), get_time_us());
        if !ranking.is_banned(now_us, holder) {
            tracing::warn!(peer = holder.0, "a peer sent an invalid chunk or slice");
        }
        ranking.ban_peer(now_us, holder);
    }

    /// Returns whether no request to `peer` is queued or unanswered.
    pub fn is_idle(&self, peer: ValidatorIndex) -> bool {
        let queue = self.queues.lock()[usize::from(peer)].clone();
        queue.is_none_or(|queue| queue.capacity() == queue.max_capacity())
            && self.ranking.lock().count_requests(peer) == 0
    }

    /// Sends `request` now. The response is unverified, and is `Unavailable` after a failure or a
    /// timeout. Dropping the future does not affect the connection.
    pub fn send_request(
        &self,
        holder: ValidatorIndex,
        request: PeerRequest,
        meter: &Arc<RequestMeter>,
    ) -> impl Future<Output = PeerResponse> + use<> {
        let (responder, response) = oneshot::channel();
        if holder == self.own_index
            && let PeerRequest::Slices(queries) = &request
            && let Some(slices) = self.store.chunk_caches.get_cached_slices(queries)
        {
            _ = responder.send(slices);
        } else if holder == self.own_index {
            let store = self.store.clone();
            tokio::task::spawn_blocking(move || {
                responder.send(store.handle_peer_request(&request))
            });
        } else {
            let mut queues = self.queues.lock();
            let queue =
                queues[usize::from(holder)].get_or_insert_with(|| self.start_task(holder, None));
            let meter = Arc::downgrade(meter);
            // A full queue drops `responder`.
            _ = queue.try_send(QueuedRequest {
                request,
                responder,
                meter,
                queued_at_us: get_time_us(),
            });
        }
        async { response.await.unwrap_or(PeerResponse::Unavailable) }
    }

    /// Like [`Self::send_request`], with [`Downlink::abort_if_trickling`].
    pub fn send_abortable_request(
        &self,
        holder: ValidatorIndex,
        request: PeerRequest,
    ) -> impl Future<Output = PeerResponse> {
        let meter = Arc::default();
        let response = self.send_request(holder, request, &meter);
        async move { self.get_downlink().abort_if_trickling(&meter, response).await }
    }

    pub fn close_connection(&self, peer: ValidatorIndex) {
        self.queues.lock().get_mut(usize::from(peer)).map(Option::take);
    }

    /// Keeps a connection to each current holder open, if a handshake would delay a request.
    pub fn keep_connections_open(&self) {
        if self.get_network().genesis.timing.round_trip_ms < MIN_EAGER_ROUND_TRIP_MS {
            return;
        }
        let (peers, mut queues) = (self.list_current_holders(), self.queues.lock());
        for peer in peers.iter().filter(|peer| *peer != self.own_index) {
            // Each validator starts with another peer.
            let position = (usize::from(peer) + queues.len()
                - usize::from(self.own_index) % queues.len())
                % queues.len();
            let open_at_us = get_time_us() + position as u64 * OPEN_INTERVAL_US;
            queues[usize::from(peer)]
                .get_or_insert_with(|| self.start_task(peer, Some(open_at_us)));
        }
    }

    fn start_task(
        &self,
        peer: ValidatorIndex,
        open_at_us: Option<u64>,
    ) -> mpsc::Sender<QueuedRequest> {
        let (sender, requests) = mpsc::channel(MAX_REQUESTS_PER_PEER);
        let connection = Connection::new(self, peer);
        tokio::spawn(connection.run(requests, open_at_us));
        sender
    }
}
