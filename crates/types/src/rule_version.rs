//! The version of the ledger's rules, and how the operators raise it without a joint restart.
//!
//! No proposal or ACK depends on the version. Each validator is upgraded at its own time, and then
//! signs that it is ready. The operators present those signatures in a [`RuleActivation`], and the
//! new rules execute the blocks after that operation's.

use borsh::{BorshDeserialize, BorshSerialize};
use pelham_crypto::{Digest, hash_value, signature::Signature};
use serde::{Deserialize, Serialize};

use crate::{MemberSet, ValidatorIndex, ValidatorSet};

/// The number of a set of ledger rules. Versions 1 to 3 were the blocks' own.
pub type RuleVersion = u32;

/// The rule version that the first block of version 4 activates.
pub const FIRST_RULE_VERSION: RuleVersion = 4;
/// The rule version of release 0.8.0. A network of an earlier release needs an activation for it.
pub const RULE_VERSION_5: RuleVersion = 5;

#[cfg(feature = "later-release")]
static IS_LATER_RELEASE: std::sync::OnceLock<()> = std::sync::OnceLock::new();

/// Returns the highest rule version that this program can execute.
pub fn get_latest_rule_version() -> RuleVersion {
    let latest_version = RULE_VERSION_5;
    #[cfg(feature = "later-release")]
    let latest_version = latest_version + RuleVersion::from(IS_LATER_RELEASE.get().is_some());
    latest_version
}

/// Gives this process one more rule version, whose rules equal the latest. Only tests may call it.
#[cfg(feature = "later-release")]
pub fn simulate_later_release() {
    IS_LATER_RELEASE.get_or_init(|| ());
}

/// The evidence that enough validators can execute a rule version.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RuleActivation {
    /// The new version.
    pub rule_version: RuleVersion,
    /// Current validators' signatures on [`Self::hash_readiness`], in ascending order.
    pub confirmations: Vec<(ValidatorIndex, Signature)>,
    /// Other validators, which the operators count as ready. Otherwise k + 1 could veto any change.
    pub waived: Vec<ValidatorIndex>,
}

/// An activation that the ledger refuses.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum RuleActivationError {
    #[error("rule version {requested} is not above the active version {active}")]
    NotHigher { requested: RuleVersion, active: RuleVersion },
    #[error("validator {0} is not in the committee, is named twice, or has an invalid signature")]
    InvalidValidator(ValidatorIndex),
    #[error(
        "{ready_count} validators are ready, and the ledger would halt with fewer than q = {quorum}"
    )]
    NoQuorum { ready_count: usize, quorum: usize },
    #[error("{count} validators are ready or waived, but n - k = {required_count} must be")]
    TooFewValidators { count: usize, required_count: usize },
}

impl RuleActivation {
    /// Returns the message by which a validator states that it can execute `rule_version`.
    pub fn hash_readiness(network_id: &Digest, rule_version: RuleVersion) -> Digest {
        hash_value("pelham/rule-readiness", &(network_id, rule_version))
    }

    /// Checks that the version may replace `active` under `validator_set`. Of n - k ready validators,
    /// q are honest.
    pub fn check_readiness(
        &self,
        network_id: &Digest,
        active: RuleVersion,
        validator_set: &ValidatorSet,
    ) -> Result<(), RuleActivationError> {
        if self.rule_version <= active {
            return Err(RuleActivationError::NotHigher { requested: self.rule_version, active });
        }
        let message = Self::hash_readiness(network_id, self.rule_version);
        let confirmations = self.confirmations.iter().map(|(index, signature)| {
            (*index, validator_set.verify_signature(*index, &message, signature))
        });
        let waivers =
            self.waived.iter().map(|index| (*index, validator_set.get_validator(*index).is_some()));
        let mut named = MemberSet::default();
        for (index, is_valid) in confirmations.chain(waivers) {
            if !is_valid || named.contains(index) {
                return Err(RuleActivationError::InvalidValidator(index));
            }
            named.insert(index);
        }
        let (bounds, ready_count) = (validator_set.get_bounds(), self.confirmations.len());
        let required_count = validator_set.iter_validators().count() - bounds.silenced_count;
        if ready_count < bounds.quorum {
            return Err(RuleActivationError::NoQuorum { ready_count, quorum: bounds.quorum });
        }
        let error = RuleActivationError::TooFewValidators { count: named.len(), required_count };
        (named.len() >= required_count).then_some(()).ok_or(error)
    }
}
