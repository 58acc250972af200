//! Measures the responses of all connections, and derives the extensions of their timeouts.

use std::{
    future::poll_fn,
    pin::pin,
    sync::{
        Arc, Weak,
        atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    task::Poll,
    time::Duration,
};

use bytes::Bytes;
use parking_lot::Mutex;
use pelham_flow::{ConnectionId, Progress, SaturationDetector, config::EXTENSION_INTERVAL_US};
use pelham_tls::stream::MessageReader;
use pelham_types::{FaultBounds, Network, ValidatorIndex, peer_protocol::PeerResponse};
use tokio::time::timeout;

use crate::{
    clock::get_time_us,
    dialer::{MAX_MESSAGE_BYTES, get_request_timeout},
};

const POLL_INTERVAL: Duration = Duration::from_micros(EXTENSION_INTERVAL_US);

/// Links one request to the connection that carries it. No other connection extends its timeout.
#[derive(Default)]
pub struct RequestMeter {
    /// 0 until the request is written.
    connection_id: AtomicU64,
    /// The bytes on its connections since then, including those of earlier pipelined responses.
    received_bytes: AtomicUsize,
}

pub struct Downlink {
    detector: Mutex<SaturationDetector>,
    connection_count: AtomicU64,
    request_timeout: Duration,
}

impl Downlink {
    pub fn new(network: &Network) -> Self {
        let request_timeout = get_request_timeout(network);
        let peer_count = network.bounds.get_unimpaired_quorum();
        let detector = SaturationDetector::new(peer_count, request_timeout.as_micros() as u64);
        Self { detector: detector.into(), connection_count: AtomicU64::new(0), request_timeout }
    }

    pub fn set_bounds(&self, bounds: FaultBounds) {
        self.detector.lock().min_slow_peer_count = bounds.get_unimpaired_quorum();
    }

    pub fn get_connection_progress(&self, id: ConnectionId) -> Progress {
        self.detector.lock().get_connection_progress(id)
    }

    pub fn get_request_progress(&self, meter: &RequestMeter) -> Progress {
        self.get_connection_progress(meter.connection_id.load(Relaxed))
    }

    /// Returns whether the request's connection delivers over the saturated link, and has delivered
    /// at most [`MAX_MESSAGE_BYTES`] since the request.
    pub fn is_extended(&self, meter: &RequestMeter) -> bool {
        meter.received_bytes.load(Relaxed) <= MAX_MESSAGE_BYTES
            && self.get_request_progress(meter).is_extended(get_time_us())
    }

    /// Returns whether an incomplete response on the request's connection has grown within the request timeout.
    pub fn is_receiving(&self, meter: &RequestMeter) -> bool {
        let partial_at_us = self.get_request_progress(meter).partial_at_us;
        partial_at_us.is_some_and(|x| get_time_us() < x + self.request_timeout.as_micros() as u64)
    }

    /// Awaits `response`, and calls `extend_timeout` periodically while it [is extended](Self::is_extended).
    pub async fn report_extensions(
        &self,
        meter: &RequestMeter,
        response: impl Future<Output = PeerResponse>,
        extend_timeout: impl Fn(),
    ) -> PeerResponse {
        let report_progress = |_, is_extended: bool| _ = is_extended.then(&extend_timeout);
        self.report_progress(meter, response, report_progress).await
    }

    /// Awaits `response`. Once its connection has delivered bytes or is extended, it periodically calls
    /// `report_progress` with their number, and with whether it [is extended](Self::is_extended).
    pub async fn report_progress(
        &self,
        meter: &RequestMeter,
        response: impl Future<Output = PeerResponse>,
        report_progress: impl Fn(usize, bool),
    ) -> PeerResponse {
        let mut response = pin!(response);
        loop {
            if let Ok(response) = timeout(POLL_INTERVAL, &mut response).await {
                return response;
            }
            let (received_bytes, is_extended) =
                (meter.received_bytes.load(Relaxed), self.is_extended(meter));
            if received_bytes > 0 || is_extended {
                report_progress(received_bytes, is_extended);
            }
        }
    }

    /// Awaits `response`, but returns `Unavailable` if its connection trickles after the request timeout.
    /// For callers that ask no other peer meanwhile.
    pub async fn abort_if_trickling(
        &self,
        meter: &RequestMeter,
        response: impl Future<Output = PeerResponse>,
    ) -> PeerResponse {
        let (mut response, mut delay) = (pin!(response), self.request_timeout);
        loop {
            match timeout(delay, &mut response).await {
                Ok(response) => return response,
                Err(_) if self.is_receiving(meter) && !self.is_extended(meter) => {
                    return PeerResponse::Unavailable;
                }
                Err(_) => delay = POLL_INTERVAL,
            }
        }
    }
}

/// A reader that reports its bytes to a [`Downlink`] as they arrive.
pub struct MeteredReader {
    /// Never 0.
    pub id: ConnectionId,
    peer: ValidatorIndex,
    reader: MessageReader,
    downlink: Arc<Downlink>,
    gauge: Arc<AtomicUsize>,
    /// The part of `gauge` that has been reported.
    reported_bytes: usize,
    request_meters: Vec<Weak<RequestMeter>>,
}

impl MeteredReader {
    pub fn new(downlink: Arc<Downlink>, peer: ValidatorIndex, mut reader: MessageReader) -> Self {
        let (id, gauge) = (downlink.connection_count.fetch_add(1, Relaxed) + 1, Arc::default());
        reader.set_progress_gauge(Arc::clone(&gauge));
        Self { id, peer, reader, downlink, gauge, reported_bytes: 0, request_meters: Vec::new() }
    }

    /// Records that this connection carries the request of `meter`, until that is dropped.
    pub fn track_request(&mut self, meter: &Arc<RequestMeter>) {
        meter.connection_id.store(self.id, Relaxed);
        self.request_meters.push(Arc::downgrade(meter));
    }

    pub fn set_max_message_bytes(&mut self, max_message_bytes: usize) {
        self.reader.set_max_message_bytes(max_message_bytes);
    }

    /// Returns `None` if the connection has failed or closed. Cancel-safe.
    pub async fn read_message(&mut self) -> Option<Bytes> {
        let mut read = pin!(self.reader.read_message());
        poll_fn(|context| {
            let result = read.as_mut().poll(context).map(|result| result.ok().flatten());
            let message_bytes = if let Poll::Ready(Some(x)) = &result { x.len() } else { 0 };
            let partial_bytes = self.gauge.load(Relaxed);
            let reported_bytes = std::mem::replace(&mut self.reported_bytes, partial_bytes);
            if result.is_ready() || partial_bytes != reported_bytes {
                let byte_count = (message_bytes + partial_bytes).saturating_sub(reported_bytes);
                self.request_meters.retain(|meter| {
                    meter
                        .upgrade()
                        .map(|x| x.received_bytes.fetch_add(byte_count, Relaxed))
                        .is_some()
                });
                let (mut detector, key) = (self.downlink.detector.lock(), (self.id, self.peer));
                detector.record_bytes(get_time_us(), key, byte_count, partial_bytes > 0);
            }
            result
        })
        .await
    }
}

impl Drop for MeteredReader {
    fn drop(&mut self) {
        self.downlink.detector.lock().close_connection(self.id);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_extension_of_a_request_ends_after_max_message_bytes() {
        let mut detector = SaturationDetector::new(1, 2_400_000);
        // The samples lie an hour ahead, so the extension cannot expire during the test.
        let start_us = get_time_us() + 3_600_000_000;
        for step in 0..40 {
            detector.record_bytes(start_us + step * 25_000, (1, ValidatorIndex(1)), 4000, true);
        }
        let downlink = Downlink {
            detector: detector.into(),
            connection_count: 1.into(),
            request_timeout: Duration::from_millis(2400),
        };
        for (byte_count, expected) in [(MAX_MESSAGE_BYTES, true), (MAX_MESSAGE_BYTES + 1, false)] {
            let meter = RequestMeter { connection_id: 1.into(), received_bytes: byte_count.into() };
            assert_eq!(downlink.is_extended(&meter), expected, "received_bytes = {byte_count}");
        }
    }
}
