//! The network and the clock of the committee protocol.

use std::{net::IpAddr, pin::pin, time::Duration};

use futures_util::{
    StreamExt,
    future::{BoxFuture, Either, select},
    stream::FuturesUnordered,
};
use parking_lot::Mutex;
use pelham_crypto::signature::PublicKey;
use pelham_signer::Signer;
use pelham_tls::stream::{Connection, Protocol, connect_with_protocol};
use pelham_types::{Digest, Network, wire};
use tokio::time::{MissedTickBehavior, interval, sleep, timeout};

use crate::{Request, Response};

/// The longest request or response.
pub const MAX_MESSAGE_BYTES: usize = 2 << 20;
/// TCP repeats a lost SYN only after 1 s, and then doubles that, so attempts overlap.
const CONNECT_INTERVAL: Duration = Duration::from_millis(200);
const CONNECT_ATTEMPT_COUNT: u32 = 15;

/// All the I/O that coordinators and validators need, apart from storage.
pub trait Transport: Send + Sync {
    /// Makes one attempt, which need not end. Returns the listener's key and its unverified response.
    fn send_request<'a>(
        &'a self,
        own_key: &'a Signer,
        address: &'a str,
        request: &'a Request,
    ) -> BoxFuture<'a, Option<(PublicKey, Response)>>;

    /// Returns a future that ends `duration` after this call.
    fn start_timer(&self, duration: Duration) -> BoxFuture<'static, ()>;
}

/// Returns the output of `future`, or `None` if only `timer` has ended.
pub(crate) async fn run_until<T>(timer: impl Future, future: impl Future<Output = T>) -> Option<T> {
    match select(pin!(future), pin!(timer)).await {
        Either::Left((output, _)) => Some(output),
        Either::Right(_) => None,
    }
}

/// Sends one request on each TLS connection.
pub struct TlsTransport {
    network_id: Digest,
    connect_interval: Duration,
    source_ip: Mutex<Option<IpAddr>>,
}

impl TlsTransport {
    /// Returns a transport whose local address the operating system chooses.
    pub fn new(network: &Network) -> Self {
        let round_trip = Duration::from_millis(network.genesis.timing.round_trip_ms);
        let connect_interval = CONNECT_INTERVAL + 3 * round_trip;
        Self { network_id: network.id, connect_interval, source_ip: Mutex::default() }
    }

    /// Sets the local address of later connections.
    pub fn set_source_ip(&self, source_ip: Option<IpAddr>) {
        *self.source_ip.lock() = source_ip;
    }

    async fn open_connection(&self, own_key: &Signer, address: &str) -> Option<Connection> {
        let identity = own_key.build_identity(&self.network_id);
        let source_ip = *self.source_ip.lock();
        let (mut starts, mut attempts) = (interval(self.connect_interval), FuturesUnordered::new());
        starts.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                biased;
                Some(result) = attempts.next() => return Result::ok(result),
                _ = starts.tick() => {}
            }
            attempts.push(connect_with_protocol(
                Protocol::Committee,
                source_ip,
                address,
                &identity,
                None,
            ));
        }
    }
}

impl Transport for TlsTransport {
    fn send_request<'a>(
        &'a self,
        own_key: &'a Signer,
        address: &'a str,
        request: &'a Request,
    ) -> BoxFuture<'a, Option<(PublicKey, Response)>> {
        Box::pin(async move {
            let connect_timeout = CONNECT_ATTEMPT_COUNT * self.connect_interval;
            let connection =
                timeout(connect_timeout, self.open_connection(own_key, address)).await.ok()??;
            let peer_key = PublicKey(connection.get_peer_key());
            let (mut reader, mut writer) = connection.split(MAX_MESSAGE_BYTES);
            writer.write_message(&wire::to_bytes(request)).await.ok()?;
            Some((peer_key, borsh::from_slice(&reader.read_message().await.ok()??).ok()?))
        })
    }

    fn start_timer(&self, duration: Duration) -> BoxFuture<'static, ()> {
        Box::pin(sleep(duration))
    }
}
