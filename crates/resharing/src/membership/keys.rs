//! Keeps the key file in step with the newest stored epoch.

use pelham_crypto::threshold::SecretShare;
use pelham_types::CommitteeProof;

use super::{EpochKeys, Membership, MembershipError};
use crate::StoredKeys;

impl Membership {
    /// Erases the obsolete keys. Returns those of the newest stored epoch, if they include its share.
    pub fn find_keys(&self) -> Result<Option<EpochKeys>, MembershipError> {
        self.store_keys(None)
    }

    pub(super) fn store_keys(
        &self,
        recovered_share: Option<SecretShare>,
    ) -> Result<Option<EpochKeys>, MembershipError> {
        let (network, proof, latest_proof) = {
            let proofs = self.proofs.lock();
            (self.get_network(), proofs.first.clone(), proofs.latest.clone())
        };
        let (number, mut stored) = (network.epoch.get_number(), self.setup.key_store.read_keys()?);
        let is_behind = stored.epoch_number < number;
        let result = self.setup.key_store.update_keys(Box::new(|keys| {
            let mut is_changed = proof.as_ref().is_some_and(|proof| {
                keys.erase_obsolete_keys(proof) || self.add_missing_proof(keys, proof)
            });
            is_changed |= latest_proof.is_some_and(|proof| keys.erase_replaced_shares(&proof));
            if let Some(share) = recovered_share {
                (keys.share, keys.is_share_recovered, is_changed) = (Some(share), true, true);
            }
            stored = keys.clone();
            is_changed
        }));
        match result {
            // A network restart concludes from the old share that nothing was signed after it.
            Err(cause) if is_behind => return Err(MembershipError::KeyFileBehind(number, cause)),
            Err(error) => tracing::error!(%error, "cannot update the key file; make it writable"),
            Ok(()) => {}
        }
        if stored.is_joining || stored.epoch_number > number {
            return Ok(None);
        }
        let listed = stored.find_identity(&network.epoch.validator_set);
        let listed = listed.ok_or(MembershipError::Removed(number))?;
        let public_key = listed.identity.get_public_key();
        *self.identity.lock() = listed.identity;
        let Some(keys) = stored.find_keys(&network.epoch) else { return Ok(None) };
        if *self.running_key.get_or_init(|| public_key) != public_key {
            return Err(MembershipError::KeysRotated);
        }
        Ok(Some(EpochKeys { network, proof, keys, is_share_recovered: stored.is_share_recovered }))
    }

    /// Returns whether `keys` were in the epoch of `proof` without a valid one, as up to release 0.3.0.
    fn add_missing_proof(&self, keys: &mut StoredKeys, proof: &CommitteeProof) -> bool {
        let is_missing = keys.epoch_number == proof.get_epoch_number()
            && !keys.decode_proof().is_some_and(|it| it == *proof || self.setup.verify_proof(&it));
        if is_missing {
            keys.set_proof(proof);
        }
        is_missing
    }
}
