//! Opening connections to peers.

use std::{net::IpAddr, sync::Arc, time::Duration};

use futures_util::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use pelham_execution::MAX_RESPONSE_BYTES;
use pelham_flow::{TokenBucket, config::SPARE_CONNECTION_RATE};
use pelham_tls::{
    Identity,
    stream::{MessageWriter, connect_from},
};
use pelham_types::{Epoch, MAX_STEP_US, Network, ValidatorIndex};
use tokio::time::sleep;

use crate::{
    clock::get_time_us,
    downlink::{Downlink, MeteredReader},
};

/// A response holds items up to the store's limit, or one longer item. The longest is a batch of
/// operations under the highest `max_batch_weight`, with 3.9 MB.
pub const MAX_MESSAGE_BYTES: usize = 2 * MAX_RESPONSE_BYTES;
const MAX_CONNECT_ATTEMPTS: usize = 4;
/// The timeout of one response at a time, on links that are much slower than the genesis timing.
pub const LONG_REQUEST_TIMEOUT: Duration = Duration::from_micros(3 * MAX_STEP_US);

pub type Stream = (MeteredReader, MessageWriter);

pub struct Dialer {
    pub network: Arc<Network>,
    /// The newest committee, which may differ from that of `network`.
    pub epoch: Mutex<Arc<Epoch>>,
    pub downlink: Arc<Downlink>,
    identity: Identity,
    source_ip: Option<IpAddr>,
    spare_bucket: Mutex<TokenBucket>,
}

/// Returns the time in which a reachable peer normally connects and answers.
pub fn get_connect_time(network: &Network) -> Duration {
    Duration::from_millis(100 + 4 * network.genesis.timing.round_trip_ms)
}

pub fn get_request_timeout(network: &Network) -> Duration {
    Duration::from_secs(2) + 2 * get_connect_time(network)
}

impl Dialer {
    pub fn new(network: Arc<Network>, identity: Identity, source_ip: Option<IpAddr>) -> Self {
        let spare_bucket = Mutex::new(TokenBucket::new(SPARE_CONNECTION_RATE));
        let (epoch, downlink) = (network.epoch.clone().into(), Downlink::new(&network).into());
        Self { epoch, downlink, network, identity, source_ip, spare_bucket }
    }

    /// Returns whether the caller may open a *spare* connection, to overtake a stalled one.
    pub fn try_reserve_spare(&self) -> bool {
        self.spare_bucket.lock().try_take_tokens(get_time_us(), 1)
    }

    /// Starts further attempts at doubling intervals, because TCP resends a lost SYN only after 1 s.
    pub async fn connect_peer(&self, peer: ValidatorIndex) -> Option<Stream> {
        let validator_info = self.epoch.lock().validator_set.get_validator(peer)?.clone();
        let (addresses, validator_key) =
            (self.network.get_addresses(peer, &validator_info), validator_info.validator_key);
        let (mut attempts, mut delay) = (FuturesUnordered::new(), get_connect_time(&self.network));
        loop {
            if attempts.is_empty() || self.try_reserve_spare() {
                attempts.push(connect_from(
                    self.source_ip,
                    &addresses.service_address,
                    &self.identity,
                    &validator_key.0,
                ));
            }
            let has_attempts_left = attempts.len() < MAX_CONNECT_ATTEMPTS;
            tokio::select! {
                result = attempts.next() => {
                    let connection = result?.inspect_err(|error| tracing::debug!("{error}")).ok()?;
                    let (reader, writer) = connection.split(MAX_MESSAGE_BYTES);
                    return Some((MeteredReader::new(self.downlink.clone(), peer, reader), writer));
                }
                () = sleep(delay), if has_attempts_left => delay *= 2,
            }
        }
    }
}
