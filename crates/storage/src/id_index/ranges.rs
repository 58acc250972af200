//! The lowest and highest ID of each debtor in a set of entries.
//!
//! An ID outside its debtor's range is absent from the set. So a time-ordered ID skips every run,
//! and one that is slightly late skips all but the newest.

use borsh::{BorshDeserialize, BorshSerialize};

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct IdRanges {
    /// Sorted.
    debtors: Vec<u16>,
    /// The inclusive bounds for each element of `debtors`.
    bounds: Vec<(u128, u128)>,
}

impl IdRanges {
    pub fn contains_id(&self, debtor: u16, id: u128) -> bool {
        let bounds = self.find_debtor(debtor).ok().and_then(|index| self.bounds.get(index));
        bounds.is_some_and(|&(lowest, highest)| lowest <= id && id <= highest)
    }

    pub fn include_id(&mut self, debtor: u16, id: u128) {
        match self.find_debtor(debtor) {
            Ok(index) => {
                let (lowest, highest) = self.bounds[index];
                self.bounds[index] = (lowest.min(id), highest.max(id));
            }
            Err(index) => {
                self.debtors.insert(index, debtor);
                self.bounds.insert(index, (id, id));
            }
        }
    }

    pub fn include_ranges(&mut self, other: &Self) {
        for (&debtor, &(lowest, highest)) in other.debtors.iter().zip(&other.bounds) {
            self.include_id(debtor, lowest);
            self.include_id(debtor, highest);
        }
    }

    fn find_debtor(&self, debtor: u16) -> Result<usize, usize> {
        // Debtors are member indices, so they are usually dense.
        if self.debtors.get(usize::from(debtor)) == Some(&debtor) {
            return Ok(debtor.into());
        }
        self.debtors.binary_search(&debtor)
    }
}

impl<'a> FromIterator<&'a IdRanges> for IdRanges {
    fn from_iter<I: IntoIterator<Item = &'a IdRanges>>(sets: I) -> Self {
        let mut union = Self::default();
        sets.into_iter().for_each(|ranges| union.include_ranges(ranges));
        union
    }
}
