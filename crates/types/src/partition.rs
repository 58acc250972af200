//! Divides a member's transfers among several readers.

use std::{fmt, ops::BitOr, str::FromStr};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::TransferId;

/// A set of the 64 *buckets*. A transfer's bucket is the last byte of its id, modulo 64, so both entries
/// of a deferred payment have the same. Users' cursors depend on this mapping.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Partition(u64);

/// A text or a pair of numbers that is no partition.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a partition is INDEX/COUNT, such as 0/4, with INDEX below COUNT and COUNT up to 64")]
pub struct PartitionError;

impl Partition {
    /// The number of buckets, and so the most partitions.
    pub const BUCKET_COUNT: u32 = u64::BITS;
    /// All transfers.
    pub const ALL: Self = Self(u64::MAX);
    /// No transfer.
    pub const NONE: Self = Self(0);

    /// Returns the buckets that are `index` modulo `count`.
    pub fn new(index: u32, count: u32) -> Result<Self, PartitionError> {
        (index < count && count <= Self::BUCKET_COUNT).then_some(()).ok_or(PartitionError)?;
        let buckets = (index..Self::BUCKET_COUNT).step_by(count as usize);
        Ok(Self(buckets.map(|bucket| 1 << bucket).sum()))
    }

    /// Returns whether the transfer `id` is in one of the buckets.
    pub fn contains_id(self, id: TransferId) -> bool {
        self.0 >> Self::get_bucket(id) & 1 == 1
    }

    /// Returns the bucket of the transfer `id`.
    #[inline]
    pub fn get_bucket(id: TransferId) -> u32 {
        u32::from(id.as_bytes()[15]) % Self::BUCKET_COUNT
    }

    /// Iterates over the buckets in ascending order.
    pub fn iter_buckets(self) -> impl Iterator<Item = u32> {
        (0..Self::BUCKET_COUNT).filter(move |bucket| self.0 >> bucket & 1 == 1)
    }

    /// Returns the number of buckets.
    pub fn count_buckets(self) -> u32 {
        self.0.count_ones()
    }

    /// Returns the lowest bucket, or 64 if there is none. It differs between disjoint partitions.
    pub fn get_first_bucket(self) -> u32 {
        self.0.trailing_zeros()
    }
}

impl Default for Partition {
    fn default() -> Self {
        Self::ALL
    }
}

impl BitOr for Partition {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

/// Writes `INDEX/COUNT`, or else the buckets as a bit mask.
impl fmt::Display for Partition {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let index = self.get_first_bucket();
        match (1..=Self::BUCKET_COUNT).find(|&count| Self::new(index, count) == Ok(*self)) {
            Some(count) => write!(formatter, "{index}/{count}"),
            None => write!(formatter, "{:#x}", self.0),
        }
    }
}

impl FromStr for Partition {
    type Err = PartitionError;

    fn from_str(text: &str) -> Result<Self, PartitionError> {
        let (index, count) = text.split_once('/').ok_or(PartitionError)?;
        let [index, count] = [index, count].map(|number| number.parse().or(Err(PartitionError)));
        Self::new(index?, count?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_id_is_in_the_one_partition_that_the_manual_states() {
        for (count, last_byte) in (1..=64).flat_map(|count| (0..256).map(move |x| (count, x))) {
            let id = TransferId::from_u128(0xab00 + u128::from(last_byte));
            let indexes = (0..count).filter(|&x| Partition::new(x, count).unwrap().contains_id(id));
            assert_eq!(Vec::from_iter(indexes), [last_byte % 64 % count]);
        }
    }

    #[test]
    fn only_an_index_below_a_count_of_up_to_64_is_a_partition() {
        assert_eq!("0/1".parse(), Ok(Partition::ALL));
        for text in ["", "1", "0/0", "4/4", "0/65", "-1/2", "1/2/3", "1/ 2"] {
            assert_eq!(text.parse::<Partition>(), Err(PartitionError), "{text}");
        }
    }
}
