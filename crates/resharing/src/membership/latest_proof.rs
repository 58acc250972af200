//! The validators' addresses and the plan, which change within an epoch.
//!
//! The ledger has them only from the checkpoint on, and executes nothing until q peers answer. So
//! their latest proof is stored in a file of its own, and exchanged like that of an epoch.

use std::sync::Arc;

use pelham_storage::{FileSystem, StorageError, state_file};
use pelham_types::{CommitteeProof, Configuration, Epoch, Height};

use super::{Membership, MembershipError};

const FILE_NAME: &str = "committee";
const FORMAT_VERSION: u32 = 1;

/// Returns the stored, unverified proof. Peers and the ledger replace a damaged one.
pub(super) fn read_latest_proof(
    file_system: &dyn FileSystem,
) -> Result<Option<Arc<CommitteeProof>>, StorageError> {
    match state_file::read_value(file_system, FILE_NAME, FORMAT_VERSION) {
        Err(error) if error.is_data_loss() => Ok(None),
        result => result,
    }
}

fn get_height(proof: &Option<Arc<CommitteeProof>>) -> Height {
    proof.as_ref().map_or(0, |proof| proof.proof.header.height)
}

impl Membership {
    /// Adopts the addresses in an executed `configuration`, unless a proof has newer ones.
    pub fn follow_addresses(&self, configuration: &Configuration) -> Result<(), MembershipError> {
        let proofs = self.proofs.lock();
        match configuration.height > get_height(&proofs.latest) {
            true => self.replace_addresses(&configuration.committee.epoch),
            false => Ok(()),
        }
    }

    /// Returns whether an executed `configuration` has addresses or a plan without a proof yet.
    pub fn needs_proof(&self, configuration: &Configuration) -> bool {
        let (latest, committee) = (self.get_latest_proof(), &configuration.committee);
        let genesis_committee = &self.setup.genesis_network.genesis_configuration.committee;
        configuration.height > get_height(&latest)
            && committee.epoch.get_number() == self.get_epoch_number()
            && committee != latest.as_ref().map_or(genesis_committee, |proof| &proof.committee)
    }

    /// Adopts the verified `proof`, if it is the latest one of the current epoch.
    pub fn adopt_latest_proof(&self, proof: Arc<CommitteeProof>) -> Result<(), MembershipError> {
        let mut proofs = self.proofs.lock();
        if proof.proof.header.height <= get_height(&proofs.latest)
            || proof.get_epoch_number() != self.get_epoch_number()
        {
            return Ok(());
        }
        let is_changed = proofs.latest.as_ref().is_none_or(|it| it.committee != proof.committee);
        if is_changed {
            state_file::write_value(&*self.setup.file_system, FILE_NAME, FORMAT_VERSION, &proof)?;
            self.replace_addresses(&proof.committee.epoch)?;
        }
        proofs.latest = Some(proof.clone());
        drop(proofs);
        let erase_shares =
            Box::new(|keys: &mut crate::StoredKeys| keys.erase_replaced_shares(&proof));
        if is_changed && let Err(error) = self.setup.key_store.update_keys(erase_shares) {
            tracing::error!(%error, "the key file keeps the shares of a replaced plan");
        }
        Ok(())
    }

    /// Returns the epoch and the addresses in the latest stored proof.
    pub fn get_proven_epoch(&self) -> Option<Arc<Epoch>> {
        self.get_latest_proof().map(|proof| proof.committee.epoch.clone())
    }

    pub(super) fn get_latest_proof(&self) -> Option<Arc<CommitteeProof>> {
        self.proofs.lock().latest.clone()
    }

    pub(super) fn get_proven_height(&self) -> Height {
        get_height(&self.proofs.lock().latest)
    }

    /// Ignores any `epoch` but the current one.
    fn replace_addresses(&self, epoch: &Arc<Epoch>) -> Result<(), MembershipError> {
        let network = self.get_network();
        if epoch.get_number() == network.epoch.get_number()
            && epoch.validator_set != network.epoch.validator_set
        {
            self.network.send_replace(network.with_epoch(epoch.clone())?.into());
        }
        Ok(())
    }
}
