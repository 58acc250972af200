//! The set of transfer IDs that have an outcome.

use std::{collections::BTreeSet, convert::Infallible};

use pelham_types::{AccountId, Instruction, TransferId};

/// An instruction that gets an entry if neither its ID nor that of one of its keys has one.
#[derive(Clone, Copy, Debug)]
pub struct IdClaim<'a> {
    /// The signer of the instruction.
    pub debtor: AccountId,
    /// The instruction's ID.
    pub id: TransferId,
    /// The instructions that follow it in its group.
    pub keys: &'a [Instruction],
    /// The number of earlier instructions in the executed batches of the block.
    pub instruction_index: usize,
    /// The number of entries in the ledger before the one that the instruction would get.
    pub sequence: u64,
}

/// An exact set of transfer IDs.
pub trait TransferIndex {
    /// A failure to read or write the set.
    type Error;

    /// Adds the ID of `claim` and returns true, unless that or the ID of one of its keys is present.
    fn insert_if_absent(&mut self, claim: IdClaim) -> Result<bool, Self::Error>;
}

/// An index in memory, for checkers and tests.
#[derive(Clone, Debug, Default)]
pub struct MemoryIndex(BTreeSet<(AccountId, TransferId)>);

impl TransferIndex for MemoryIndex {
    type Error = Infallible;

    fn insert_if_absent(&mut self, claim: IdClaim) -> Result<bool, Infallible> {
        let IdClaim { debtor, id, keys, .. } = claim;
        Ok(!keys.iter().any(|key| self.0.contains(&(debtor, key.id)))
            && self.0.insert((debtor, id)))
    }
}
