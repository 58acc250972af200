//! The configuration of the last committed block, and the authors that have ignored it.

use std::sync::Arc;

use pelham_types::{
    Bundle, CertifiedConfiguration, Configuration, HashedBatch, REPEAT_WINDOW_ROUNDS, Round,
    ValidatorIndex,
};

use crate::{Store, error::Result};

impl Store {
    /// Returns the configuration after the executed height. It is final, but may lack a certificate.
    pub fn get_configuration(&self) -> Arc<Configuration> {
        self.configuration.read().clone()
    }

    /// Returns that configuration with its proof, or `None` while it has no certificate.
    pub fn get_certified_configuration(&self) -> Result<Option<CertifiedConfiguration>> {
        // In this order, no change can lie between the configuration's height and `height`.
        let (height, configuration) = (self.get_certified_height(), self.get_configuration());
        if configuration.height > height {
            return Ok(None);
        }
        // This thread may block, unlike those that build the subscribers' deltas.
        configuration.get_parts();
        let proofs = self.get_state_proof(height)?.zip(self.get_header_proof(height)?);
        Ok(proofs.map(|(state_proof, proof)| CertifiedConfiguration {
            configuration,
            state_proof,
            proof,
        }))
    }

    /// Returns whether a batch of `author` that was executed since the last call had a bundle that
    /// no honest gateway admits, because its key is unknown or was revoked long before.
    pub fn take_key_violation(&self, author: ValidatorIndex) -> bool {
        self.key_violators.lock().remove(&author)
    }

    /// Publishes the `configuration` after a block, which has executed `batches`.
    pub(crate) fn publish_configuration(
        &self,
        configuration: &Arc<Configuration>,
        batches: &[Arc<HashedBatch>],
    ) {
        *self.configuration.write() = configuration.clone();
        for HashedBatch { batch, .. } in batches.iter().map(Arc::as_ref) {
            let round = batch.name.round;
            if !batch.bundles.iter().all(|bundle| is_admissible(configuration, bundle, round)) {
                self.key_violators.lock().insert(batch.name.author);
            }
        }
    }
}

/// An honest gateway checks the key at its certified height, and drops a bundle that it has not
/// sealed within [`REPEAT_WINDOW_ROUNDS`] of that height.
fn is_admissible(configuration: &Configuration, bundle: &Bundle, round: Round) -> bool {
    let key = configuration.get_signing_key(bundle);
    let records = configuration.get_keys(bundle.debtor).map(|keys| keys.get_records());
    let record = records.unwrap_or_default().iter().rfind(|record| Some(record.key) == key);
    record.is_some_and(|record| {
        record.revoked_height.is_none_or(|height| round < height + REPEAT_WINDOW_ROUNDS)
    })
}
