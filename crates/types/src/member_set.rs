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
    #[inline]
    pub fn insert(&mut self, member: ValidatorIndex) -> bool {
        let was_absent = !self.contains(member);
        self.0[usize::from(member.0 / 64)] |= 1 << (member.0 % 64);
        was_absent
    }

    /// Removes `member`.
    #[inline]
    pub fn remove(&mut self, member: ValidatorIndex) {
        self.0[usize::from(member.0 / 64)] &= !(1 << (member.0 % 64));
    }

    /// Returns whether `member` is in the set.
    #[inline]
    pub fn contains(&self, member: ValidatorIndex) -> bool {
        self.0.get(usize::from(member.0 / 64)).is_some_and(|word| word >> (member.0 % 64) & 1 == 1)
    }

    /// Returns the number of members.
    #[inline]
    pub fn len(&self) -> usize {
        self.0.iter().map(|word| word.count_ones() as usize).sum()
    }

    /// Returns whether the set has no member.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0 == [0; 4]
    }

    /// Returns the members that are not in `other`.
    #[inline]
    pub fn subtract(&self, other: &Self) -> Self {
        Self(std::array::from_fn(|index| self.0[index] & !other.0[index]))
    }

    /// Returns the members of either set.
    #[inline]
    pub fn unite(&self, other: &Self) -> Self {
        Self(std::array::from_fn(|index| self.0[index] | other.0[index]))
    }

    /// Returns the members that are also in `other`.
    #[inline]
    pub fn intersect(&self, other: &Self) -> Self {
        Self(std::array::from_fn(|index| self.0[index] & other.0[index]))
    }

    /// Iterates in ascending order.
    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = ValidatorIndex> + use<> {
        let (words, mut word_index, mut word) = (self.0, 0, self.0[0]);
        std::iter::from_fn(move || {
            while word == 0 {
                word = *words.get(word_index + 1)?;
                word_index += 1;
            }
            let bit = word.trailing_zeros() as usize;
            word &= word - 1;
            Some(ValidatorIndex((64 * word_index + bit) as u16))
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
