//! The identifier of a member's account.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::ValidatorIndex;

/// A member's account. Ids are consecutive from 0, in the order of admission, and never reused.
///
/// An account is not a validator: a member may have none. The encoding is that of a `u16`.
#[derive(
    Clone,
    Copy,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(transparent)]
pub struct AccountId(pub u16);

/// The debtor id of the settlement operator, who funds and defunds members and has no balance.
pub const OPERATOR: AccountId = AccountId(u16::MAX);

/// The most accounts, removed ones included. It keeps their ids and the derived ranges apart.
pub const MAX_ACCOUNTS: usize = 16_000;

impl AccountId {
    /// Returns the debtor under which the ledger indexes this debtor's completions. Nobody can sign for it.
    pub const fn to_completion_range(self) -> Self {
        Self(self.0 ^ 0x8000)
    }

    /// Like [`Self::to_completion_range`], for the entries with [`Role::Report`](crate::Role::Report).
    pub const fn to_report_range(self) -> Self {
        Self(self.0 ^ 0x4000)
    }

    /// Returns the account of the member that runs `validator` in the genesis.
    pub const fn from_genesis_validator(validator: ValidatorIndex) -> Self {
        Self(validator.0)
    }

    /// Returns the validator that this member runs in the genesis, if the member is in it.
    pub const fn to_genesis_validator(self) -> ValidatorIndex {
        ValidatorIndex(self.0)
    }

    /// Iterates over the first `account_count` ids.
    pub fn iter_first(account_count: usize) -> impl DoubleEndedIterator<Item = Self> + Clone {
        (0..account_count as u16).map(Self)
    }
}

impl From<u16> for AccountId {
    fn from(index: u16) -> Self {
        Self(index)
    }
}

impl From<AccountId> for usize {
    #[inline]
    fn from(account: AccountId) -> Self {
        account.0.into()
    }
}

impl fmt::Display for AccountId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

impl fmt::Debug for AccountId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}
