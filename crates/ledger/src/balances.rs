//! Members' balances.

use borsh::{BorshDeserialize, BorshSerialize};
use pelham_crypto::merkle::{MerkleTree, hash_leaves};
use pelham_types::{AccountId, Configuration, CurrencyCode, Entry, LedgerState, Posting};

/// Every member's balance in every currency. Each is between 0 and 2^63 - 1 minor units.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Balances {
    currencies: Vec<CurrencyCode>,
    /// By member, then by currency.
    amounts: Vec<i64>,
}

impl Balances {
    /// Returns the balances before the first block, which are all zero.
    pub fn new(configuration: &Configuration) -> Self {
        Self {
            currencies: configuration.currencies.iter().map(|currency| currency.code).collect(),
            amounts: vec![0; configuration.members.len() * configuration.currencies.len()],
        }
    }

    /// Adds zero balances for the members and currencies that `configuration` has gained.
    pub(crate) fn extend_to(&mut self, configuration: &Configuration) {
        let previous = std::mem::replace(self, Self::new(configuration));
        for (row, balances) in
            self.amounts.chunks_mut(self.currencies.len()).zip(previous.iter_members())
        {
            row[..balances.len()].copy_from_slice(balances);
        }
    }

    /// Returns whether any of `member`'s balances is not zero.
    pub(crate) fn has_balance(&self, member: AccountId) -> bool {
        self.iter_members().nth(member.into()).is_some_and(|row| row.iter().any(|x| *x != 0))
    }

    /// Iterates over the members' balances, each in the configuration's order of the currencies.
    pub fn iter_members(&self) -> impl Iterator<Item = &[i64]> {
        self.amounts.chunks(self.currencies.len())
    }

    /// Returns the number of members times the number of currencies.
    pub fn get_account_count(&self) -> usize {
        self.amounts.len()
    }

    /// Returns whether the members and currencies are those of `configuration`.
    pub(crate) fn has_layout(&self, configuration: &Configuration) -> bool {
        self.currencies.iter().eq(configuration.currencies.iter().map(|currency| &currency.code))
            && self.amounts.len() == configuration.members.len() * self.currencies.len()
    }

    /// Returns the tree of [`pelham_types::CertifiedBalances::compute_root`], using SIMD.
    pub fn build_tree(&self, state: Option<&LedgerState>) -> MerkleTree {
        let mut leaves = Vec::with_capacity(2 * size_of_val(&self.amounts[..]));
        for balances in self.iter_members() {
            pelham_types::wire::append_value(&mut leaves, balances);
        }
        let leaf_length = size_of::<u32>() + self.currencies.len() * size_of::<i64>();
        let mut digests = hash_leaves(&leaves, leaf_length);
        digests.extend(state.map(LedgerState::hash_leaf));
        MerkleTree::new(digests)
    }

    /// Returns `member`'s balance in `currency`, if both exist.
    pub fn get_balance(&self, member: AccountId, currency: CurrencyCode) -> Option<i64> {
        self.find_index(member, currency).map(|index| self.amounts[index])
    }

    /// Applies the postings of `entry`. It checks nothing, so the order of a block's entries does
    /// not matter.
    pub fn apply_entry(&mut self, entry: &Entry) {
        for Posting { account, currency, amount } in entry.get_postings() {
            if let Some(index) = self.find_index(account, currency) {
                self.amounts[index] = self.amounts[index].wrapping_add(amount);
            }
        }
    }

    fn find_index(&self, member: AccountId, currency: CurrencyCode) -> Option<usize> {
        let column = self.currencies.iter().position(|code| *code == currency)?;
        let index = usize::from(member) * self.currencies.len() + column;
        (index < self.amounts.len()).then_some(index)
    }
}
