//! The content of a validator's key file, across epochs.

use pelham_crypto::{
    ring::RingSecretKey,
    signature::SigningKey,
    threshold::{SecretShare, ShareKey},
};
use pelham_types::{Epoch, Height, ValidatorIndex, ValidatorKeys, ValidatorSet};
use rand::CryptoRng;
use serde::{Deserialize, Serialize};

use crate::{Refusal, Session};

/// A resharing stores one share for each attempt, and f Byzantine dealers cause f + 1 attempts.
const MAX_PENDING_SHARES: usize = 512;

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
    /// The keys that replace `identity` and `ring` once an epoch lists them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub next_keys: Option<IdentityKeys>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pending: Option<PendingShares>,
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
        }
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

    /// Drops every share and key that `epoch` has made obsolete. Returns whether anything changed.
    pub fn erase_obsolete_keys(&mut self, epoch: &Epoch) -> bool {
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

    /// Adds a share for the plan of `plan_height`. Only a later plan, which makes the activation
    /// of this one impossible, removes it. Otherwise a coordinator could destroy the key.
    pub(crate) fn add_pending_share(
        &mut self,
        plan_height: Height,
        share: SecretShare,
    ) -> Result<(), Refusal> {
        self.pending.take_if(|pending| pending.plan_height < plan_height);
        let pending = self.pending.get_or_insert(PendingShares { plan_height, shares: Vec::new() });
        if pending.plan_height > plan_height {
            return Err(Refusal::ReplacedPlan);
        }
        // A relay can repeat a step.
        pending.shares.retain(|stored| stored.to_bytes() != share.to_bytes());
        if pending.shares.len() == MAX_PENDING_SHARES {
            return Err(Refusal::TooManyAttempts);
        }
        pending.shares.push(share);
        Ok(())
    }
}

fn is_zero(number: &u32) -> bool {
    *number == 0
}
