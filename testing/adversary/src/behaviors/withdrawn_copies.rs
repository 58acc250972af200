//! Seals bundles of the own bank that the bank then submits to every honest gateway. Those queue
//! them, and withdraw them once this validator's batch is available.

use pelham_crypto::signature::SigningKey;
use pelham_types::{AccountId, Bundle, EncodedBundle, Height, Network, TransferId};

use super::{Behavior, Context};
use crate::{Coalition, junk::sign_junk_bundle};

/// The time between two bundles of the coalition: a weight of 10,000 a second.
const BUNDLE_INTERVAL_MS: u64 = 27;

/// Derives a bank's bundles from the time, so that its validator and its client agree on them.
#[derive(Default)]
pub struct WithdrawnCopies {
    last_sequence: u64,
}

impl WithdrawnCopies {
    /// Returns the bundle of `signer` that is due at `unix_ms`, unless the last call returned it.
    pub fn poll_bundle(
        &mut self,
        network: &Network,
        signer: (AccountId, &SigningKey),
        unix_ms: u64,
    ) -> Option<EncodedBundle> {
        let member_count = network.bounds.byzantine_count.max(1) as u64;
        let sequence = (unix_ms / BUNDLE_INTERVAL_MS + u64::from(signer.0.0)) / member_count;
        let ids = (0..Bundle::MAX_INSTRUCTIONS as u64)
            .map(|index| TransferId::from_u64_pair(sequence, index));
        (std::mem::replace(&mut self.last_sequence, sequence) != sequence)
            .then(|| sign_junk_bundle(network, signer, ids, u64::MAX))
    }
}

impl Behavior for WithdrawnCopies {
    fn prepare_poll(&mut self, context: &mut Context) {
        let Coalition { network, own_index, client_key, .. } = context.coalition;
        let signer = (AccountId::from_genesis_validator(*own_index), client_key);
        if let Some(encoded) = self.poll_bundle(network, signer, context.now.unix_ms) {
            context.validator.get_bundle_queue_mut().push(encoded.into(), Height::MAX);
        }
    }
}
