//! The addresses and keys of the validators, for a key that they refuse.
//!
//! Such a key gets no configuration, so after moves or replacements it would reach too few validators
//! to learn of its refusal. But any key gets the proof of the committee.

use std::{pin::pin, sync::Arc, time::Duration};

use futures_util::{StreamExt, stream};
use parking_lot::Mutex;
use pelham_tls::{
    Identity, NetworkError,
    stream::{Connection, Protocol, connect_from, connect_with_protocol},
};
use pelham_types::{
    CommitteeProof, Epoch, Height, ValidatorIndex, client_protocol::MAX_MESSAGE_BYTES, wire,
};
use tokio::time::timeout;

use super::{MAX_CONCURRENT_PROBES, PROBE_TIMEOUT};
use crate::endpoint::Endpoint;

/// The first byte of the committee protocol's `ExchangeProofs`, and of its response. An optional
/// proof follows in both.
const PROOF_EXCHANGE_TAG: u8 = 0;
const EXCHANGE_TIMEOUT: Duration = Duration::from_secs(2);

/// The newest verified proof.
#[derive(Default)]
pub(super) struct ProvedCommittee(Mutex<Option<Arc<CommitteeProof>>>);

impl ProvedCommittee {
    /// Connects to `validator` as the newest known committee lists it.
    pub async fn connect_validator(
        &self,
        endpoint: &Endpoint,
        identity: &Identity,
        validator: ValidatorIndex,
    ) -> Result<Connection, NetworkError> {
        let (height, epoch) = self.get_newest_epoch(endpoint);
        if height == endpoint.get_configuration().height {
            return endpoint.connect_as(identity, validator).await;
        }
        let validator_info = epoch.validator_set.get_validator(validator);
        let validator_info =
            validator_info.ok_or_else(|| std::io::Error::other("the validator index is vacant"))?;
        let address = endpoint.network.get_addresses(validator, validator_info).service_address;
        connect_from(
            endpoint.options.source_ip,
            &address,
            identity,
            &validator_info.validator_key.0,
        )
        .await
    }

    /// Asks the validators until one proves a later committee, and returns whether one has.
    pub async fn fetch_successor(&self, endpoint: &Endpoint) -> bool {
        let (height, epoch) = &self.get_newest_epoch(endpoint);
        let fetch_proof = |validator| async move {
            let validator_info = epoch.validator_set.get_validator(validator)?;
            let address = endpoint.network.get_addresses(validator, validator_info).service_address;
            let proof =
                timeout(EXCHANGE_TIMEOUT, request_proof(endpoint, &address)).await.ok()??;
            let is_successor =
                proof.proof.header.height > *height && proof.committee.epoch != *epoch;
            is_successor.then_some(())?;
            proof.verify_commitment(&endpoint.network.id).ok()?;
            endpoint.verify_header(&proof.proof).await.ok().map(|()| Arc::new(proof))
        };
        let proofs = stream::iter(endpoint.validator_order.clone())
            .map(fetch_proof)
            .buffer_unordered(MAX_CONCURRENT_PROBES)
            .filter_map(std::future::ready);
        let Ok(Some(proof)) = timeout(PROBE_TIMEOUT, pin!(proofs).next()).await else {
            return false;
        };
        *self.0.lock() = Some(proof);
        true
    }

    /// Returns the epoch of the proof or of the configuration, whichever has the greater height.
    fn get_newest_epoch(&self, endpoint: &Endpoint) -> (Height, Arc<Epoch>) {
        let configuration = endpoint.get_configuration();
        match &*self.0.lock() {
            Some(proof) if proof.proof.header.height > configuration.height => {
                (proof.proof.header.height, proof.committee.epoch.clone())
            }
            _ => (configuration.height, configuration.committee.epoch.clone()),
        }
    }
}

/// The listener is not authenticated, and the result is not verified.
async fn request_proof(endpoint: &Endpoint, address: &str) -> Option<CommitteeProof> {
    let identity = Identity::new(&rand::random(), endpoint.network.id.0);
    let source_ip = endpoint.options.source_ip;
    let connection =
        connect_with_protocol(Protocol::Committee, source_ip, address, &identity, None);
    let (mut reader, mut writer) = connection.await.ok()?.split(MAX_MESSAGE_BYTES);
    writer.write_message(&[PROOF_EXCHANGE_TAG, 0]).await.ok()?;
    let response = reader.read_message().await.ok()??;
    wire::decode_versioned::<Option<CommitteeProof>>(PROOF_EXCHANGE_TAG, &response).ok()?
}
