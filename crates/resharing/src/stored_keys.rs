//! The content of a validator's key file, across epochs.

use pelham_crypto::{
    ring::RingSecretKey,
    signature::{PublicKey, SigningKey},
    threshold::{SecretShare, ShareKey},
};
use pelham_types::{
    CommitteeProof, Epoch, Height, ValidatorIndex, ValidatorKeys, ValidatorSet, wire,
};
use rand::CryptoRng;
use serde::{Deserialize, Serialize};

use crate::{Refusal, Session};

/// A resharing stores one share for each attempt, and f Byzantine dealers cause f + 1 attempts.
/// The limit applies to each operator key, so that no operator can use up that of the others.
const MAX_PENDING_SHARES: usize = 512;
/// The first byte of `epoch_proof`.
const PROOF_VERSION: u8 = 1;

/// The keys that identify a validator.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct IdentityKeys {
    /// The TLS identity, which also signs vote statements.
    pub identity: SigningKey,
    /// The election key.
    pub ring: RingSecretKey,
}

/// The shares that a validator has confirmed for one plan. Any of them may be activated.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct PendingShares {
    plan_height: Height,
    shares: Vec<SecretShare>,
    /// How many of `shares` each coordinator has added.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    share_counts: Vec<(PublicKey, usize)>,
}

/// A validator's secrets. With only a `share`, it has the encoding of [`ValidatorKeys`].
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StoredKeys {
    /// The validator's index.
    pub index: ValidatorIndex,
    /// See [`IdentityKeys::identity`].
    pub identity: SigningKey,
    /// See [`IdentityKeys::ring`].
    pub ring: RingSecretKey,
    /// Whether no epoch has listed the validator yet.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_joining: bool,
    /// The newest epoch that the validator has seen since it joined.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub epoch_number: u32,
    /// The share of the current epoch, unless it is lost or the validator has not joined yet.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub share: Option<SecretShare>,
    /// Whether `share` comes from a recovery, so that this file may be a backup from an earlier epoch.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_share_recovered: bool,
    /// The keys that replace `identity` and `ring` once an epoch lists them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub next_keys: Option<IdentityKeys>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pending: Option<PendingShares>,
    /// The proof of `epoch_number`. The shares are useless without it, and all data disks may be lost.
    #[serde(default, with = "hex", skip_serializing_if = "Vec::is_empty")]
    epoch_proof: Vec<u8>,
}

impl IdentityKeys {
    /// Draws new keys.
    pub fn generate(rng: &mut impl CryptoRng) -> Self {
        Self { identity: SigningKey::generate(rng), ring: RingSecretKey::generate(rng) }
    }
}

impl From<ValidatorKeys> for StoredKeys {
    fn from(ValidatorKeys { index, identity, ring, share }: ValidatorKeys) -> Self {
        Self {
            is_joining: false,
            share: Some(share),
            ..Self::new(index, IdentityKeys { identity, ring })
        }
    }
}

impl StoredKeys {
    /// Returns the secrets of a validator that has yet to join.
    pub fn new(index: ValidatorIndex, IdentityKeys { identity, ring }: IdentityKeys) -> Self {
        Self {
            index,
            identity,
            ring,
            is_joining: true,
            epoch_number: 0,
            share: None,
            next_keys: None,
            pending: None,
            is_share_recovered: false,
            epoch_proof: Vec::new(),
        }
    }

    /// Returns the `format_version` that the fields in use need.
    pub fn get_format_version(&self) -> u32 {
        let has_counts = self.pending.as_ref().is_some_and(|it| !it.share_counts.is_empty());
        if has_counts || self.is_share_recovered || !self.epoch_proof.is_empty() { 2 } else { 1 }
    }

    /// Returns the unverified proof of `epoch_number`, unless it is absent or malformed.
    pub fn decode_proof(&self) -> Option<CommitteeProof> {
        wire::decode_versioned(PROOF_VERSION, &self.epoch_proof).ok()
    }

    pub(crate) fn set_proof(&mut self, proof: &CommitteeProof) {
        self.epoch_proof = wire::to_bytes(&(PROOF_VERSION, proof));
    }

    /// Returns the current or next keys, whichever `validator_set` lists at this validator's index.
    pub fn find_identity(&self, validator_set: &ValidatorSet) -> Option<IdentityKeys> {
        let validator_info = validator_set.get_validator(self.index)?;
        let current = IdentityKeys { identity: self.identity.clone(), ring: self.ring.clone() };
        [current].into_iter().chain(self.next_keys.clone()).find(|keys| {
            keys.identity.get_public_key() == validator_info.validator_key
                && keys.ring.get_public_key() == validator_info.ring_key
        })
    }

    /// Returns the keys of `epoch`, if this validator is in its validator set and has a share.
    pub fn find_keys(&self, epoch: &Epoch) -> Option<ValidatorKeys> {
        let IdentityKeys { identity, ring } = self.find_identity(&epoch.validator_set)?;
        let share_key = epoch.share_keys.get(usize::from(self.index))?;
        let pending = self.pending.iter().flat_map(|pending| pending.shares.iter().rev());
        let share = self.share.iter().chain(pending).find(|x| x.get_share_key() == *share_key)?;
        Some(ValidatorKeys { index: self.index, identity, ring, share: share.clone() })
    }

    /// Returns whether a resharing has given this validator a share that is not yet in use.
    pub fn has_pending_share(&self) -> bool {
        self.pending.is_some()
    }

    pub(crate) fn holds_pending_share(&self, share_key: &ShareKey) -> bool {
        let mut shares = self.pending.iter().flat_map(|pending| pending.shares.iter().rev());
        shares.any(|share| share.get_share_key() == *share_key)
    }

    /// Returns the epoch number and the key of the newest pending share, if this validator is not
    /// among the dealers of `session`.
    pub fn get_first_share(&self, session: &Session) -> Option<(u32, ShareKey)> {
        let share = self.pending.as_ref()?.shares.last()?;
        let is_dealer = self.find_identity(&session.epoch.validator_set).is_some();
        (!is_dealer).then(|| (session.epoch.get_number() + 1, share.get_share_key()))
    }

    /// Drops every share and key that the epoch of the verified `proof` has made obsolete, and keeps
    /// `proof` in their place. Returns whether anything changed.
    pub fn erase_obsolete_keys(&mut self, proof: &CommitteeProof) -> bool {
        let epoch = &proof.committee.epoch;
        let boundary_height = epoch.boundaries.last().map_or(0, |block| block.round);
        let is_obsolete = |pending: &mut PendingShares| pending.plan_height < boundary_height;
        if self.is_joining && self.find_identity(&epoch.validator_set).is_none() {
            return self.pending.take_if(is_obsolete).is_some();
        }
        if epoch.get_number() <= self.epoch_number {
            return false;
        }
        (self.is_joining, self.epoch_number) = (false, epoch.get_number());
        self.share = self.find_keys(epoch).map(|keys| keys.share);
        self.is_share_recovered = false;
        self.set_proof(proof);
        self.pending.take_if(is_obsolete);
        let listed_key = epoch
            .validator_set
            .get_validator(self.index)
            .map(|validator_info| validator_info.validator_key);
        let is_listed =
            |keys: &mut IdentityKeys| Some(keys.identity.get_public_key()) == listed_key;
        if let Some(IdentityKeys { identity, ring }) = self.next_keys.take_if(is_listed) {
            (self.identity, self.ring) = (identity, ring);
        }
        true
    }

    /// Drops the shares of a plan that the verified `proof` shows to be replaced or cancelled.
    /// Returns whether there were any.
    pub(crate) fn erase_replaced_shares(&mut self, proof: &CommitteeProof) -> bool {
        let boundary_height = proof.committee.epoch.boundaries.last().map_or(0, |it| it.round);
        let plan_height = proof.committee.plan.as_ref().map(|plan| plan.height);
        let is_replaced = |pending: &mut PendingShares| {
            (boundary_height..=proof.proof.header.height).contains(&pending.plan_height)
                && plan_height != Some(pending.plan_height)
        };
        self.pending.take_if(is_replaced).is_some()
    }

    /// Adds a share for the plan of `plan_height`. Only a later plan, which makes the activation
    /// of this one impossible, removes it. Otherwise a coordinator could destroy the key.
    pub(crate) fn add_pending_share(
        &mut self,
        plan_height: Height,
        coordinator: PublicKey,
        share: SecretShare,
    ) -> Result<(), Refusal> {
        self.pending.take_if(|pending| pending.plan_height < plan_height);
        let pending = self.pending.get_or_insert(PendingShares {
            plan_height,
            shares: Vec::new(),
            share_counts: Vec::new(),
        });
        if pending.plan_height > plan_height {
            return Err(Refusal::ReplacedPlan);
        }
        // A relay can repeat a step.
        let previous_count = pending.shares.len();
        pending.shares.retain(|stored| stored.to_bytes() != share.to_bytes());
        if pending.shares.len() == previous_count {
            match pending.share_counts.iter_mut().find(|(key, _)| *key == coordinator) {
                Some((_, MAX_PENDING_SHARES..)) => return Err(Refusal::TooManyAttempts),
                Some((_, count)) => *count += 1,
                None => pending.share_counts.push((coordinator, 1)),
            }
        }
        pending.shares.push(share);
        Ok(())
    }
}

fn is_zero(number: &u32) -> bool {
    *number == 0
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn coordinator_that_reaches_its_limit_blocks_no_other_and_displaces_no_share() {
        let rng = &mut rand::rng();
        let mut keys = StoredKeys::new(ValidatorIndex(0), IdentityKeys::generate(rng));
        let ([hostile, honest], first) =
            ([1, 2].map(|it| PublicKey([it; 32])), SecretShare::generate(rng));
        keys.add_pending_share(5, honest, first.clone()).unwrap();
        let mut add_share = |key| keys.add_pending_share(5, key, SecretShare::generate(rng));
        (0..MAX_PENDING_SHARES).for_each(|_| add_share(hostile).unwrap());
        assert_eq!(add_share(hostile), Err(Refusal::TooManyAttempts));
        assert_eq!(add_share(honest), Ok(()));
        assert!(keys.holds_pending_share(&first.get_share_key()));
    }

    /// See `journal/bug-lost-plan-blocks-committee-changes.md`.
    #[test]
    #[should_panic(expected = "ReplacedPlan")]
    fn known_issue_plan_that_a_network_restart_has_revoked_blocks_lower_plans() {
        let (rng, coordinator) = (&mut rand::rng(), PublicKey([1; 32]));
        let mut keys = StoredKeys::new(ValidatorIndex(0), IdentityKeys::generate(rng));
        keys.add_pending_share(750, coordinator, SecretShare::generate(rng)).unwrap();
        // A restart from backups continues at height 350, and leaves the key file unchanged.
        keys.add_pending_share(380, coordinator, SecretShare::generate(rng)).unwrap();
    }
}
