//! The index of a validator. It is defined here because threshold shares are evaluated at it.

use std::{
    fmt,
    iter::{Map, Zip},
    num::ParseIntError,
    ops::Range,
    str::FromStr,
};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

/// A validator's position in the validator set, which is also the index of its threshold share.
///
/// It is neither an account, a count nor a chunk index. Every encoding, and the text of `Display`
/// and `Debug`, is that of a `u16`.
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
pub struct ValidatorIndex(pub u16);

/// An iterator over consecutive validator indexes.
pub type ValidatorIndexes = Map<Range<usize>, fn(usize) -> ValidatorIndex>;

impl ValidatorIndex {
    /// The largest index, which no validator has.
    pub const MAX: Self = Self(u16::MAX);

    /// Returns the index of the validator at `position` in a list that has one item for each.
    pub const fn from_position(position: usize) -> Self {
        debug_assert!(position <= u16::MAX as usize, "position exceeds u16::MAX");
        Self(position as u16)
    }

    /// Iterates over the indexes of a set of `validator_count` validators, in ascending order.
    pub fn iter_first(validator_count: usize) -> ValidatorIndexes {
        Self::iter_range(0..validator_count)
    }

    /// Pairs each of `items`, of which there is one for each validator, with that validator's index.
    pub fn enumerate<I: IntoIterator>(items: I) -> Zip<ValidatorIndexes, I::IntoIter> {
        Self::iter_first(Self::MAX.into()).zip(items)
    }

    /// Iterates over the indexes of the validators at `positions`, in ascending order.
    pub fn iter_range(positions: Range<usize>) -> ValidatorIndexes {
        positions.map(Self::from_position)
    }
}

impl From<ValidatorIndex> for usize {
    fn from(index: ValidatorIndex) -> Self {
        index.0.into()
    }
}

impl From<ValidatorIndex> for u64 {
    fn from(index: ValidatorIndex) -> Self {
        index.0.into()
    }
}

impl FromStr for ValidatorIndex {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        text.parse().map(Self)
    }
}

impl fmt::Display for ValidatorIndex {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(&self.0, formatter)
    }
}

impl fmt::Debug for ValidatorIndex {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(&self.0, formatter)
    }
}
