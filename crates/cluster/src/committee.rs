//! The cluster's current committee, and which of its validators the directory holds.

use pelham_config::{ValidatorConfig, load_secret};
use pelham_resharing::StoredKeys;
use pelham_types::{MemberSet, ValidatorIndex, ValidatorSet};

use crate::Cluster;

impl Cluster {
    /// Returns the validators of the newest epoch that a key file proves. Each validator saves that
    /// certified proof at a handover, so none needs to be running.
    pub fn load_validator_set(&self) -> ValidatorSet {
        let network = self.get_network();
        let proofs = self
            .iter_configured_indexes()
            .filter_map(|index| self.load_keys(index)?.decode_proof());
        let newest =
            proofs.filter(|it| it.verify(network).is_ok()).max_by_key(|it| it.get_epoch_number());
        newest.as_ref().map_or(&network.epoch, |it| &it.committee.epoch).validator_set.clone()
    }

    /// Returns the indexes whose validator in `validator_set` runs from this directory. One with an
    /// unreadable key file counts, so that its failure is reported.
    pub fn list_local_indexes(&self, validator_set: &ValidatorSet) -> Vec<ValidatorIndex> {
        let is_listed = |index: &ValidatorIndex| {
            validator_set.get_validator(*index).is_some()
                && self.load_keys(*index).is_none_or(|it| it.find_identity(validator_set).is_some())
        };
        self.iter_configured_indexes().filter(is_listed).collect()
    }

    /// Iterates over the indexes of the genesis, and any later ones that have a `validator.toml`.
    pub(crate) fn iter_configured_indexes(&self) -> impl Iterator<Item = ValidatorIndex> {
        (0..MemberSet::CAPACITY as u16).map(ValidatorIndex).filter(|index| {
            usize::from(*index) < self.get_network().bounds.validator_count
                || self.get_validator_config_file(*index).exists()
        })
    }

    fn load_keys(&self, index: ValidatorIndex) -> Option<StoredKeys> {
        let config = ValidatorConfig::load(&self.get_validator_config_file(index)).ok()?;
        load_secret(&config.key_file).ok()
    }
}
