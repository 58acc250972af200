//! Members' booked balances.

use std::{io, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use pelham_crypto::merkle::RangeProof;
use pelham_types::{AccountId, Configuration, CurrencyCode, Digest, Entry, LedgerState, Posting};

use super::MerkleTable;

/// Every member's balance in every currency. After a block, each is between 0 and 2^63 - 1 minor units.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize)]
pub struct Balances {
    currencies: Arc<Vec<CurrencyCode>>,
    #[borsh(skip)]
    column_hints: ColumnHints,
    /// A row for each member, with a cell for each currency.
    amounts: MerkleTable<i64>,
}

/// For each hash of a currency code, the column of one currency with that hash. A search of the
/// columns would mispredict a branch in each of the five look-ups of a payment.
#[derive(Clone, Debug, PartialEq, Eq)]
struct ColumnHints([u8; 256]);

impl ColumnHints {
    fn new(currencies: &[CurrencyCode]) -> Self {
        let mut hints = [0; 256];
        for (column, code) in (0..=u8::MAX).zip(currencies) {
            hints[Self::hash_code(*code)] = column;
        }
        Self(hints)
    }

    #[inline]
    fn hash_code(CurrencyCode([x, y, z]): CurrencyCode) -> usize {
        (u32::from_le_bytes([x, y, z, 0]).wrapping_mul(0x9e37_79b1) >> 24) as usize
    }
}

impl Balances {
    /// Returns the balances before the first block, which are all zero.
    pub fn new(configuration: &Configuration) -> Self {
        let currencies =
            Vec::from_iter(configuration.currencies.iter().map(|currency| currency.code));
        let mut amounts = MerkleTable::from_cells(currencies.len(), &[]);
        amounts.extend_to(configuration.members.len(), &0);
        Self { column_hints: ColumnHints::new(&currencies), currencies: currencies.into(), amounts }
    }

    /// Adds zero balances for the members and currencies that `configuration` has gained.
    pub(crate) fn extend_to(&mut self, configuration: &Configuration) {
        if configuration.currencies.len() > self.currencies.len() {
            let previous = std::mem::replace(self, Self::new(configuration));
            for (index, balances) in previous.iter_members().enumerate() {
                let row = self.amounts.get_row_mut(index).expect("accounts are never deleted");
                row[..balances.len()].copy_from_slice(balances);
            }
        }
        self.amounts.extend_to(configuration.members.len(), &0);
    }

    /// Iterates over the members' balances, each in the configuration's order of the currencies.
    pub fn iter_members(&self) -> impl Iterator<Item = &[i64]> {
        self.amounts.iter_rows()
    }

    /// Returns `member`'s balances, which are none if it does not exist.
    #[inline]
    pub fn get_member(&self, member: AccountId) -> &[i64] {
        self.amounts.get_row(member.into()).unwrap_or_default()
    }

    /// Returns the number of members.
    pub fn get_member_count(&self) -> usize {
        self.amounts.get_row_count()
    }

    /// Returns the number of members times the number of currencies.
    pub fn get_balance_count(&self) -> usize {
        self.get_member_count() * self.currencies.len()
    }

    /// Returns whether the members and currencies are those of `configuration`.
    pub(crate) fn has_layout(&self, configuration: &Configuration) -> bool {
        self.currencies.iter().eq(configuration.currencies.iter().map(|currency| &currency.code))
            && self.get_member_count() == configuration.members.len()
            && self.get_member(AccountId(0)).len() == self.currencies.len()
    }

    /// Hashes the changed balances, and returns [`pelham_types::CertifiedBalances::compute_root`].
    pub fn commit_root(&mut self, state: Option<&LedgerState>) -> Digest {
        self.amounts.commit_rows();
        self.amounts.compute_root(state.map(LedgerState::hash_leaf))
    }

    /// Returns the path from a member's leaf, or from that of `state` after them, to the committed root.
    pub(crate) fn prove_leaf(&self, index: usize, state: &LedgerState) -> RangeProof {
        self.amounts.prove_leaf(index, Some(state.hash_leaf()))
    }

    /// Iterates over the members whose balances may have changed since the last commit.
    pub(crate) fn iter_changed_members(&self) -> impl Iterator<Item = AccountId> {
        self.amounts.iter_dirty_rows().map(|index| AccountId(index as u16))
    }

    /// Returns whether the ledger settles `currency`.
    #[inline]
    pub(crate) fn has_currency(&self, currency: CurrencyCode) -> bool {
        self.find_column(currency).is_some()
    }

    /// Returns `member`'s balance in `currency`, if both exist.
    #[inline]
    pub fn get_balance(&self, member: AccountId, currency: CurrencyCode) -> Option<i64> {
        self.get_member(member).get(self.find_column(currency)?).copied()
    }

    /// Applies the postings of `entry`. It checks nothing, so the order of a block's entries does
    /// not matter.
    pub fn apply_entry(&mut self, entry: &Entry) {
        entry.get_postings().for_each(|posting| self.apply_posting(posting));
    }

    #[inline]
    pub(crate) fn apply_posting(&mut self, Posting { account, currency, amount }: Posting) {
        if let Some((column, row)) =
            self.find_column(currency).zip(self.amounts.get_row_mut(account.into()))
        {
            row[column] = row[column].wrapping_add(amount);
        }
    }

    #[inline]
    fn find_column(&self, currency: CurrencyCode) -> Option<usize> {
        let hint = usize::from(self.column_hints.0[ColumnHints::hash_code(currency)]);
        match self.currencies.get(hint) == Some(&currency) {
            true => Some(hint),
            false => self.search_columns(currency),
        }
    }

    #[cold]
    fn search_columns(&self, currency: CurrencyCode) -> Option<usize> {
        self.currencies.iter().position(|code| *code == currency)
    }
}

impl BorshDeserialize for Balances {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (currencies, amounts) = <(Vec<_>, Vec<_>)>::deserialize_reader(reader)?;
        // `has_layout` refuses balances that are no rows of the currencies.
        let has_rows = !currencies.is_empty() && amounts.len().is_multiple_of(currencies.len());
        let amounts =
            MerkleTable::from_cells(if has_rows { currencies.len() } else { 1 }, &amounts);
        Ok(Self {
            column_hints: ColumnHints::new(&currencies),
            currencies: currencies.into(),
            amounts,
        })
    }
}
