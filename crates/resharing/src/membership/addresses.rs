//! The validators' addresses, which can change within an epoch.
//!
//! A validator without its share has not opened its ledger, so it gets them from a peer's proof.

use std::sync::Arc;

use pelham_types::{CommitteeProof, Configuration, Epoch, Height};

use super::{Membership, MembershipError};

impl Membership {
    /// Adopts the addresses in an executed `configuration`, unless a proof has newer ones.
    pub fn follow_addresses(&self, configuration: &Configuration) -> Result<(), MembershipError> {
        let epoch_proof = self.proof.lock();
        match configuration.height > self.get_proven_height(&epoch_proof) {
            true => self.replace_addresses(&configuration.committee.epoch).map(drop),
            false => Ok(()),
        }
    }

    /// Returns whether some adopted address has no proof yet that peers could be given.
    pub fn needs_address_proof(&self) -> bool {
        let epoch_proof = self.proof.lock();
        let proof = self.address_proof.lock().clone().or_else(|| epoch_proof.clone());
        let genesis_epoch = &self.setup.genesis_network.epoch;
        let proven = proof.as_ref().map_or(genesis_epoch, |proof| &proof.committee.epoch);
        proven.validator_set != self.get_network().epoch.validator_set
    }

    /// Adopts the addresses in the verified `proof`, if it is the newest one of the current epoch.
    pub fn adopt_address_proof(&self, proof: Arc<CommitteeProof>) -> Result<(), MembershipError> {
        let epoch_proof = self.proof.lock();
        if proof.proof.header.height > self.get_proven_height(&epoch_proof)
            && self.replace_addresses(&proof.committee.epoch)?
        {
            *self.address_proof.lock() = Some(proof);
        }
        Ok(())
    }

    fn get_proven_height(&self, epoch_proof: &Option<Arc<CommitteeProof>>) -> Height {
        let address_proof = self.address_proof.lock();
        address_proof.as_ref().or(epoch_proof.as_ref()).map_or(0, |it| it.proof.header.height)
    }

    /// Returns whether `epoch` is the current one. Any other is ignored.
    fn replace_addresses(&self, epoch: &Arc<Epoch>) -> Result<bool, MembershipError> {
        let network = self.get_network();
        let is_current = epoch.get_number() == network.epoch.get_number();
        if is_current && epoch.validator_set != network.epoch.validator_set {
            self.network.send_replace(network.with_epoch(epoch.clone())?.into());
        }
        Ok(is_current)
    }
}
