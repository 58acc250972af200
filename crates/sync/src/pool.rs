//! Spare connections for blocks, batches and certificates, while a peer's standing one is busy.
//!
//! A connection carries one request at a time, and is closed if that request does not complete.
//! So a pooled connection has no unacknowledged data, and a request that starts after a cut-off
//! never waits for TCP's retransmission backoff or behind another response.

use std::{collections::VecDeque, net::IpAddr, sync::Arc, time::Duration};

use parking_lot::Mutex;
use pelham_tls::Identity;
use pelham_types::{
    MemberSet, Network, ValidatorIndex,
    peer_protocol::{MAX_SNAPSHOT_HEAD_BYTES, PeerRequest, PeerResponse},
    wire,
};
use tokio::{sync::oneshot, time::sleep};

use crate::{
    clock::{get_time_us, wait_until},
    dialer::{Dialer, LONG_REQUEST_TIMEOUT, MAX_MESSAGE_BYTES, Stream, get_request_timeout},
    downlink::RequestMeter,
};

const MAX_IDLE_CONNECTIONS_PER_PEER: usize = 4;
/// A further request cancels the oldest, so that stalled requests never block a new one.
const MAX_REQUESTS_PER_PEER: usize = 32;

#[derive(Default)]
struct Peer {
    idle_streams: Vec<Stream>,
    /// Oldest first. Dropping a sender cancels its request.
    requests: VecDeque<oneshot::Sender<()>>,
    /// The request with [`LONG_REQUEST_TIMEOUT`]. It is never cancelled, and leaves a connection in the pool.
    long_request: Option<oneshot::Sender<()>>,
}

/// Connections that carry one request at a time. It needs no store, so a snapshot download and a
/// backfill have their own.
pub struct ConnectionPool {
    pub(crate) dialer: Arc<Dialer>,
    peers: Vec<Mutex<Peer>>,
}

impl ConnectionPool {
    /// Connections are opened on first use, from `source_ip` if that is set.
    pub fn new(network: Arc<Network>, identity: Identity, source_ip: Option<IpAddr>) -> Self {
        let peers = (0..MemberSet::CAPACITY).map(|_| Mutex::default()).collect();
        Self { dialer: Arc::new(Dialer::new(network, identity, source_ip)), peers }
    }

    pub(crate) fn close_connections(&self, peer: ValidatorIndex) {
        *self.peers[usize::from(peer)].lock() = Default::default();
    }

    pub(crate) fn has_idle_connection(&self, peer: ValidatorIndex) -> bool {
        !self.peers[usize::from(peer)].lock().idle_streams.is_empty()
    }

    /// Like [`Self::send_request`]. While the response is arriving, it periodically calls `report_progress`
    /// with the bytes so far, and with whether a saturated link extends the timeout.
    pub async fn send_extensible_request(
        &self,
        peer: ValidatorIndex,
        request: &PeerRequest,
        report_progress: impl Fn(usize, bool),
    ) -> PeerResponse {
        let meter = Arc::default();
        let response = self.send_metered_request(peer, request, &meter);
        self.dialer.downlink.report_progress(&meter, response, report_progress).await
    }

    /// Returns the unverified response of `peer`, or `Unavailable` after a failure or a timeout.
    pub async fn send_request(&self, peer: ValidatorIndex, request: &PeerRequest) -> PeerResponse {
        self.send_metered_request(peer, request, &Arc::default()).await
    }

    pub(crate) async fn send_metered_request(
        &self,
        peer: ValidatorIndex,
        request: &PeerRequest,
        meter: &Arc<RequestMeter>,
    ) -> PeerResponse {
        let state = &self.peers[usize::from(peer)];
        let normal_timeout = get_request_timeout(&self.dialer.network);
        let (cancellation, request_timeout) = state.lock().register_request(normal_timeout);
        let response = tokio::select! {
            biased;
            response = self.exchange_request(peer, state, request, meter) => response,
            () = self.wait_for_timeout(request_timeout, meter) => None,
            _ = cancellation => None,
        };
        response.unwrap_or(PeerResponse::Unavailable)
    }

    /// Waits for `request_timeout`, and until the connection has had no extension for a normal timeout.
    async fn wait_for_timeout(&self, request_timeout: Duration, meter: &RequestMeter) {
        sleep(request_timeout).await;
        let timeout_us = get_request_timeout(&self.dialer.network).as_micros() as u64;
        loop {
            let progress = self.dialer.downlink.get_request_progress(meter);
            let deadline_us = progress.extended_until_us + timeout_us;
            if progress.extended_until_us == 0 || deadline_us <= get_time_us() {
                return;
            }
            wait_until(Some(deadline_us)).await;
        }
    }

    /// Links `meter` to the connection that carries `request`.
    async fn exchange_request(
        &self,
        peer: ValidatorIndex,
        state: &Mutex<Peer>,
        request: &PeerRequest,
        meter: &Arc<RequestMeter>,
    ) -> Option<PeerResponse> {
        let idle_stream = state.lock().idle_streams.pop();
        if let Some(mut stream) = idle_stream {
            stream.0.track_request(meter);
            match exchange_on_stream(stream, state, request).await {
                Some(response) => return Some(response),
                // The peer has probably restarted, which has closed the other streams too.
                None => state.lock().idle_streams.clear(),
            }
        }
        let mut stream = self.dialer.connect_peer(peer).await?;
        stream.0.track_request(meter);
        exchange_on_stream(stream, state, request).await
    }
}

impl Peer {
    /// Returns a future that completes if the new request is cancelled, and its timeout.
    fn register_request(&mut self, normal_timeout: Duration) -> (oneshot::Receiver<()>, Duration) {
        let (sender, receiver) = oneshot::channel();
        if self.long_request.as_ref().is_none_or(oneshot::Sender::is_closed) {
            self.long_request = Some(sender);
            return (receiver, normal_timeout.max(LONG_REQUEST_TIMEOUT));
        }
        self.requests.retain(|request| !request.is_closed());
        if self.requests.len() == MAX_REQUESTS_PER_PEER {
            self.requests.pop_front();
        }
        self.requests.push_back(sender);
        (receiver, normal_timeout)
    }
}

/// Sends `request` and reads the response. Only then does the stream return to the pool.
async fn exchange_on_stream(
    (mut reader, mut writer): Stream,
    state: &Mutex<Peer>,
    request: &PeerRequest,
) -> Option<PeerResponse> {
    let is_head = matches!(request, PeerRequest::SnapshotHead);
    reader.set_max_message_bytes(if is_head { MAX_SNAPSHOT_HEAD_BYTES } else { MAX_MESSAGE_BYTES });
    writer.write_message(&wire::encode_peer_message(0, request)).await.ok()?;
    let (_, response) = wire::decode_peer_message(&reader.read_message().await?).ok()?;
    let idle_streams = &mut state.lock().idle_streams;
    if idle_streams.len() < MAX_IDLE_CONNECTIONS_PER_PEER {
        idle_streams.push((reader, writer));
    }
    Some(response)
}

#[cfg(test)]
mod tests {
    use tokio::sync::oneshot::error::TryRecvError;

    use super::*;

    #[test]
    fn one_request_outlasts_the_normal_timeout_and_any_number_of_later_ones() {
        let (mut peer, normal_timeout) = (Peer::default(), Duration::from_secs(2));
        let mut requests: Vec<_> =
            (0..100).map(|_| peer.register_request(normal_timeout)).collect();
        assert_eq!([requests[0].1, requests[1].1], [LONG_REQUEST_TIMEOUT, normal_timeout]);
        assert_eq!(requests[0].0.try_recv(), Err(TryRecvError::Empty));
        assert_eq!(requests[1].0.try_recv(), Err(TryRecvError::Closed));
        requests.clear();
        assert_eq!(peer.register_request(normal_timeout).1, LONG_REQUEST_TIMEOUT);
    }
}
