//! The set of transfer IDs that have an outcome.

use std::{collections::BTreeSet, convert::Infallible};

use pelham_types::{AccountId, Instruction, TransferId};

/// An exact set of transfer IDs.
pub trait TransferIndex {
    /// A failure to read or write the set.
    type Error;

    /// Adds (`debtor`, `id`) and returns true, unless that or the id of one of `keys` is present.
    /// `sequence` is the number of entries in the ledger before the one that a new ID gets.
    fn insert_if_absent(
        &mut self,
        debtor: AccountId,
        id: TransferId,
        keys: &[Instruction],
        sequence: u64,
    ) -> Result<bool, Self::Error>;
}

/// An index in memory, for checkers and tests.
#[derive(Clone, Debug, Default)]
pub struct MemoryIndex(BTreeSet<(AccountId, TransferId)>);

impl TransferIndex for MemoryIndex {
    type Error = Infallible;

    fn insert_if_absent(
        &mut self,
        debtor: AccountId,
        id: TransferId,
        keys: &[Instruction],
        _sequence: u64,
    ) -> Result<bool, Infallible> {
        Ok(!keys.iter().any(|key| self.0.contains(&(debtor, key.id)))
            && self.0.insert((debtor, id)))
    }
}
