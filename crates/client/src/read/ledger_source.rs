//! The connections over which an observer downloads the ledger.

use std::{
    pin::pin,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use pelham_flow::config::EXTENSION_INTERVAL_US;
use pelham_types::{
    CertifiedConfiguration, ClientKeys, Epoch, Height, Network, OPERATOR, ProofError,
    ValidatorIndex,
    client_protocol::{ClientRequest, ServerMessage},
    peer_protocol::{MAX_SNAPSHOT_HEAD_BYTES, PeerRequest, PeerResponse},
};
use tokio::time::timeout;

use super::Reader;
use crate::{ClientOptions, KeyError, ReadError, endpoint::Endpoint};

/// The read half of a [`Client`](crate::Client), with the current key of any account. Like a client, it
/// follows the committee's addresses and the rotations of its own key.
pub struct LedgerSource(Arc<Reader>);

impl LedgerSource {
    /// Opens connections on first use. It ignores [`ClientOptions::observer_address`].
    ///
    /// # Panics
    /// Outside a tokio runtime.
    pub fn new(
        network: Arc<Network>,
        keys: ClientKeys,
        options: ClientOptions,
    ) -> Result<Self, KeyError> {
        let member = network.genesis_configuration.find_owner(&keys).unwrap_or(OPERATOR);
        let options = ClientOptions { observer_address: None, ..options };
        let mut endpoint = Endpoint::new(network, member, keys, options)?;
        endpoint.max_message_bytes = MAX_SNAPSHOT_HEAD_BYTES;
        Ok(Self(Reader::start(endpoint.into(), None)))
    }

    /// Returns the newest committee that has been verified.
    pub fn get_epoch(&self) -> Arc<Epoch> {
        self.0.endpoint.get_configuration().committee.epoch.clone()
    }

    /// Returns the highest height whose certificate has been verified.
    pub fn get_known_height(&self) -> Height {
        self.0.known_height.load(Ordering::Relaxed)
    }

    /// Verifies a stored configuration, whose validators may be the only ones that are left.
    pub async fn adopt_configuration(
        &self,
        certified: &CertifiedConfiguration,
    ) -> Result<(), ProofError> {
        self.0.endpoint.adopt_configuration(certified).await?;
        self.0.record_height(certified.proof.header.height);
        Ok(())
    }

    /// Raises the known height to the newest one as of this call, on the word of f + 2k + 1 validators.
    pub async fn poll_validators(&self) -> Result<(), ReadError> {
        // An age of zero would make the poll a strict one, which is slower.
        self.0.poll_validators(Duration::from_nanos(1), self.0.get_deadline()).await
    }

    /// Waits until any validator proves a height above the known one.
    pub async fn wait_for_next_height(&self) -> Result<(), ReadError> {
        let min_height = self.get_known_height() + 1;
        let verify = |response| self.0.verify_header_response(response, None, min_height);
        let mut fetch =
            self.0.start_fetch(ClientRequest::Header { height: None, min_height }, None);
        fetch.next_answer(1, verify).await.map(drop)
    }

    /// Returns the unverified response of `validator`, or `Unavailable` after any failure. While a
    /// message of `validator` is arriving, it periodically calls `report_progress` with the bytes since the request.
    pub async fn send_request(
        &self,
        validator: ValidatorIndex,
        request: PeerRequest,
        report_progress: impl Fn(usize),
    ) -> PeerResponse {
        let request = ClientRequest::Ledger(request.into());
        let connections = &self.0.connections;
        let earlier_bytes = connections.count_received_bytes(validator);
        let mut response = pin!(connections.send_request(validator, request));
        loop {
            match timeout(Duration::from_micros(EXTENSION_INTERVAL_US), &mut response).await {
                Ok(Ok(ServerMessage::Ledger(response))) => return *response,
                Ok(_) => return PeerResponse::Unavailable,
                Err(_) if connections.is_receiving(validator) => {
                    let total_bytes = connections.count_received_bytes(validator);
                    report_progress(total_bytes.saturating_sub(earlier_bytes) as usize);
                }
                Err(_) => {}
            }
        }
    }

    /// Like [`Client::wait_until_refused`](crate::Client::wait_until_refused).
    pub async fn wait_until_refused(&self) {
        self.0.endpoint.wait_until_refused().await;
    }
}
