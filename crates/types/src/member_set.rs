//! A fixed-size set of member indexes.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::ValidatorIndex;

/// A set of member indexes below [`MemberSet::CAPACITY`].
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct MemberSet([u64; 4]);

impl MemberSet {
    /// The largest supported number of members.
    pub const CAPACITY: usize = 256;

    /// Adds `member`, and returns whether it was absent.
    pub fn insert(&mut self, member: ValidatorIndex) -> bool {
        let was_absent = !self.contains(member);
        self.0[usize::from(member.0 / 64)] |= 1 << (member.0 % 64);
        was_absent
    }

    /// Removes `member`.
    pub fn remove(&mut self, member: ValidatorIndex) {
        self.0[usize::from(member.0 / 64)] &= !(1 << (member.0 % 64));
    }

    /// Returns whether `member` is in the set.
    pub fn contains(&self, member: ValidatorIndex) -> bool {
        self.0.get(usize::from(member.0 / 64)).is_some_and(|word| word >> (member.0 % 64) & 1 == 1)
    }

    /// Returns the number of members.
    pub fn len(&self) -> usize {
        self.0.iter().map(|word| word.count_ones() as usize).sum()
    }

    /// Returns whether the set has no member.
    pub fn is_empty(&self) -> bool {
        self.0 == [0; 4]
    }

    /// Returns the members that are not in `other`.
    pub fn subtract(&self, other: &Self) -> Self {
        Self(std::array::from_fn(|index| self.0[index] & !other.0[index]))
    }

    /// Returns the members of either set.
    pub fn unite(&self, other: &Self) -> Self {
        Self(std::array::from_fn(|index| self.0[index] | other.0[index]))
    }

    /// Returns the members that are also in `other`.
    pub fn intersect(&self, other: &Self) -> Self {
        Self(std::array::from_fn(|index| self.0[index] & other.0[index]))
    }

    /// Iterates in ascending order.
    pub fn iter(&self) -> impl Iterator<Item = ValidatorIndex> + use<> {
        self.0.into_iter().zip((0..).step_by(64)).flat_map(|(mut word, base): (u64, u16)| {
            std::iter::from_fn(move || {
                let bit = (word != 0).then(|| word.trailing_zeros() as u16)?;
                word &= word - 1;
                Some(ValidatorIndex(base + bit))
            })
        })
    }
}

impl FromIterator<ValidatorIndex> for MemberSet {
    fn from_iter<I: IntoIterator<Item = ValidatorIndex>>(members: I) -> Self {
        let mut set = Self::default();
        for member in members {
            set.insert(member);
        }
        set
    }
}

impl std::fmt::Debug for MemberSet {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_set().entries(self.iter()).finish()
    }
}
