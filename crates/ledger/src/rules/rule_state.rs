//! The small state of the rules, and its encoding under each rule version.

use std::{io, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use pelham_crypto::hash_value;
use pelham_types::{AccountId, Digest, Height, RULE_VERSION_5, RuleCommitment, RuleVersion};

use super::{LedgerClock, day::BusinessDay, termination::Terminations, time::ReadingPeriods};
use crate::state::FailedLegs;

/// The state that only rule versions from 4 have, with the roots of their tables. Headers commit to
/// all of it, so the encoding under a released version never changes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RuleState {
    /// The rules that executed the last block.
    pub rule_version: RuleVersion,
    /// The height of the first block of version 4.
    pub first_height: Height,
    /// The source of ledger time.
    pub clock: LedgerClock,
    /// `None` until the configuration has a cut-over.
    pub(super) day: Option<BusinessDay>,
    /// The ledger time of the last offsetting run, and the pause that its steps have incurred.
    pub(super) last_offsetting: (u64, u64),
    pub(crate) accounts_root: Digest,
    pub(crate) open_payments_root: Digest,
    /// Under rule version 4 it has the default value, and is not encoded.
    pub(crate) version_5: Version5State,
}

/// The fields that rule version 5 adds.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Version5State {
    pub bucket_digests: Vec<(AccountId, Digest)>,
    pub(super) terminations: Terminations,
    pub(super) failed_legs: Arc<FailedLegs>,
    pub reading_periods: ReadingPeriods,
}

impl RuleState {
    /// Returns the state before the first block of version 4, which has `first_height`.
    pub(crate) fn new(first_height: Height, rule_version: RuleVersion) -> Self {
        Self {
            rule_version,
            first_height,
            clock: LedgerClock::default(),
            day: None,
            last_offsetting: (0, 0),
            accounts_root: Digest::ZERO,
            open_payments_root: Digest::ZERO,
            version_5: Version5State::default(),
        }
    }

    #[inline]
    pub(crate) fn has_version_5(&self) -> bool {
        self.rule_version >= RULE_VERSION_5
    }

    pub(crate) fn compute_commitment(&self, activity_root: Digest) -> RuleCommitment {
        RuleCommitment {
            rule_version: self.rule_version,
            digest: hash_value("pelham/rule-state", self),
            accounts_root: self.accounts_root,
            activity_root,
            bucket_digests: self.version_5.bucket_digests.clone(),
            time_decrease_heights: self.clock.get_decrease_heights().to_vec(),
            is_time_reset_pending: self.clock.is_reset_pending(),
        }
    }
}

impl BorshSerialize for RuleState {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        // The pattern names every field, so that a new one cannot be omitted by mistake.
        let Self {
            rule_version,
            first_height,
            clock,
            day,
            last_offsetting,
            accounts_root,
            open_payments_root,
            version_5,
        } = self;
        (rule_version, first_height, clock, day, last_offsetting).serialize(writer)?;
        (accounts_root, open_payments_root).serialize(writer)?;
        if self.has_version_5() { version_5.serialize(writer) } else { Ok(()) }
    }
}

impl BorshDeserialize for RuleState {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let rule_version = RuleVersion::deserialize_reader(reader)?;
        Ok(Self {
            rule_version,
            first_height: BorshDeserialize::deserialize_reader(reader)?,
            clock: BorshDeserialize::deserialize_reader(reader)?,
            day: BorshDeserialize::deserialize_reader(reader)?,
            last_offsetting: BorshDeserialize::deserialize_reader(reader)?,
            accounts_root: BorshDeserialize::deserialize_reader(reader)?,
            open_payments_root: BorshDeserialize::deserialize_reader(reader)?,
            version_5: match rule_version >= RULE_VERSION_5 {
                true => BorshDeserialize::deserialize_reader(reader)?,
                false => Version5State::default(),
            },
        })
    }
}
