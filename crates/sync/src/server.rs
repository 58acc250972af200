//! Answering peers' requests with bounded CPU time, bandwidth and memory.
//!
//! Each class of requests has its own budget, so that a peer's repair and its reads of old heights
//! never delay its recent payloads, and neither delays a fetch on which its execution waits.

use std::{sync::Arc, time::Duration};

use futures_util::FutureExt;
use parking_lot::Mutex;
use pelham_flow::config::{
    DISK_BUDGET, DISK_READ_COST_NS, DOWNLOAD_BUDGET, LEDGER_BUDGET, PIPELINED_REQUEST_COST_NS,
    SLICE_BUDGET,
};
use pelham_tls::stream::{Connection, MessageWriter};
use pelham_types::{
    FaultBounds, Height, MemberSet, ValidatorIndex,
    peer_protocol::{BundleAddress, PeerRequest, PeerResponse},
    wire::{self, WireError},
};
use tokio::{sync::Semaphore, time::timeout};

use crate::{
    LIVE_HEIGHT_COUNT, Permit, ResponseFilter, SyncService, Throttle, dialer::get_request_timeout,
};

/// Exceeds the length of a request with the most items.
const MAX_REQUEST_BYTES: usize = 40 << 10;
/// Bounds the memory of each class's responses that a peer does not read.
const MAX_RESPONSES_PER_PEER: usize = 3;
/// A write fails after this time without progress, so a slow link does not limit a response's length.
const WRITE_TIMEOUT: Duration = Duration::from_secs(10);

/// Leaves a margin for a requester that is behind.
const RECENT_HEIGHT_COUNT: Height = 2 * LIVE_HEIGHT_COUNT;

pub struct Server {
    ledger: RequestClass,
    recent_slices: RequestClass,
    recent_chunks: RequestClass,
    history: RequestClass,
    downloads: RequestClass,
    response_filter: Option<ResponseFilter>,
    /// The peers for which an undecodable request has been logged.
    reported_peers: Mutex<MemberSet>,
}

struct RequestClass {
    throttle: Arc<Throttle>,
    response_permits: Vec<Semaphore>,
}

impl Server {
    pub fn new(bounds: FaultBounds, response_filter: Option<ResponseFilter>) -> Self {
        let create_permits = |_| Semaphore::new(MAX_RESPONSES_PER_PEER);
        let [ledger, recent_slices, recent_chunks, history, downloads] =
            [LEDGER_BUDGET, SLICE_BUDGET, DISK_BUDGET, DISK_BUDGET, DOWNLOAD_BUDGET].map(
                |budget| RequestClass {
                    throttle: Throttle::new(bounds, budget),
                    response_permits: (0..MemberSet::CAPACITY).map(create_permits).collect(),
                },
            );
        Self {
            ledger,
            recent_slices,
            recent_chunks,
            history,
            downloads,
            response_filter,
            reported_peers: Mutex::default(),
        }
    }

    fn report_error(&self, peer: ValidatorIndex, error: &WireError) {
        if self.reported_peers.lock().insert(peer) {
            tracing::warn!(peer = peer.0, %error, "cannot decode a peer's request; compare the releases");
        }
    }
}

impl SyncService {
    /// Answers the requests of validator `peer`, in order, until the connection fails or closes.
    pub async fn serve_connection(&self, peer: ValidatorIndex, connection: Connection) {
        tokio::select! {
            () = connection.wait_for_eviction() => {}
            () = self.serve_requests(peer, connection) => {}
        }
    }

    async fn serve_requests(&self, peer: ValidatorIndex, connection: Connection) {
        connection.set_write_timeout(WRITE_TIMEOUT.max(get_request_timeout(&self.network)));
        let (mut reader, mut writer) = connection.split(MAX_REQUEST_BYTES);
        loop {
            // Requests that arrived together are answered in one write.
            let buffered = reader.read_message().now_or_never();
            let is_pipelined = buffered.is_some();
            let result = match buffered {
                Some(result) => result,
                None => match writer.flush().await {
                    Ok(()) => reader.read_message().await,
                    Err(_) => return,
                },
            };
            let Ok(Some(message)) = result else { return };
            if self.serve_request(peer, &message, is_pipelined, &mut writer).await.is_none() {
                return;
            }
        }
    }

    /// Returns `None` if the connection must be closed.
    async fn serve_request(
        &self,
        peer: ValidatorIndex,
        message: &[u8],
        is_pipelined: bool,
        writer: &mut MessageWriter,
    ) -> Option<()> {
        let (id, request) = wire::decode_peer_message(message)
            .inspect_err(|error| self.server.report_error(peer, error))
            .ok()?;
        let (class, disk_read_count) = self.classify_request(&request);
        let request_timeout = get_request_timeout(&self.network);
        let slot = class.response_permits.get(usize::from(peer))?.acquire();
        let Ok(Ok(_response_permit)) = timeout(request_timeout, slot).await else {
            // Closing the connection would discard the earlier responses that are still in transit.
            let refusal = wire::encode_peer_message(id, &PeerResponse::Unavailable);
            return writer.write_message(&refusal).await.ok();
        };
        let response = match class.throttle.admit_request(peer.0).await {
            Some(mut permit) => {
                if is_pipelined {
                    permit.cost_ns = PIPELINED_REQUEST_COST_NS;
                }
                permit.charge_bytes(message.len());
                permit.add_cost(disk_read_count * DISK_READ_COST_NS);
                self.build_response(permit, peer, id, request).await
            }
            None => Some(wire::encode_peer_message(id, &PeerResponse::Unavailable)),
        };
        match response {
            Some(bytes) => writer.queue_message(&bytes).await.ok(),
            None => Some(()),
        }
    }

    /// Returns the class of `request`, and its number of disk reads if that is known beforehand.
    fn classify_request(&self, request: &PeerRequest) -> (&RequestClass, u64) {
        let Server { ledger, recent_slices, recent_chunks, history, downloads, .. } = &self.server;
        let first_height = self.store.get_executed_height().saturating_sub(RECENT_HEIGHT_COUNT);
        let is_recent = |address: &BundleAddress| address.height >= first_height;
        match request {
            PeerRequest::Slices(queries) if queries.iter().all(|x| is_recent(&x.address)) => {
                (recent_slices, 0)
            }
            PeerRequest::Slices(_) => (history, 0),
            PeerRequest::Chunks(addresses) => {
                let class = if addresses.iter().all(is_recent) { recent_chunks } else { downloads };
                let batches = addresses.chunk_by(|x, y| x.batch == y.batch);
                (class, batches.count() as u64)
            }
            _ if request.is_download() => (downloads, 0),
            _ => (ledger, 0),
        }
    }

    /// Returns the encoded response, or `None` if the response filter suppresses it.
    async fn build_response(
        &self,
        mut permit: Permit,
        peer: ValidatorIndex,
        id: u64,
        request: PeerRequest,
    ) -> Option<Vec<u8>> {
        let filter = self.server.response_filter.clone();
        let encode_response = move |permit: &mut Permit, request: &PeerRequest, mut response| {
            if let Some(filter) = filter {
                response = filter(peer, request, response)?;
            }
            let bytes = wire::encode_peer_message(id, &response);
            permit.charge_bytes(bytes.len());
            Some(bytes)
        };
        let response_in_memory = match &request {
            PeerRequest::Slices(queries) => self.store.chunk_caches.get_cached_slices(queries),
            _ => None,
        };
        if let Some(response) = response_in_memory {
            return encode_response(&mut permit, &request, response);
        }
        let store = self.store.clone();
        let is_history = std::ptr::eq(self.classify_request(&request).0, &self.server.history);
        permit
            .run_job(move |permit| {
                let (response, miss_count) =
                    store.chunk_caches.count_misses(|| store.handle_peer_request(&request));
                permit.add_cost(if is_history { miss_count * DISK_READ_COST_NS } else { 0 });
                encode_response(permit, &request, response)
            })
            .await
    }
}
