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
    /// The index of the last included debtor, whose IDs are usually consecutive.
    #[borsh(skip)]
    last_index: usize,
}

impl IdRanges {
    #[inline]
    pub fn contains_id(&self, debtor: u16, id: u128) -> bool {
        let bounds = self.find_debtor(debtor).ok().and_then(|index| self.bounds.get(index));
        bounds.is_some_and(|&(lowest, highest)| lowest <= id && id <= highest)
    }

    #[inline]
    pub fn include_id(&mut self, debtor: u16, id: u128) {
        if self.debtors.get(self.last_index) != Some(&debtor) {
            self.last_index = self.find_debtor(debtor).unwrap_or_else(|index| {
                self.debtors.insert(index, debtor);
                self.bounds.insert(index, (id, id));
                index
            });
        }
        let (lowest, highest) = &mut self.bounds[self.last_index];
        (*lowest, *highest) = (id.min(*lowest), id.max(*highest));
    }

    pub fn include_ranges(&mut self, other: &Self) {
        for (&debtor, &(lowest, highest)) in other.debtors.iter().zip(&other.bounds) {
            self.include_id(debtor, lowest);
            self.include_id(debtor, highest);
        }
    }

    #[inline]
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
