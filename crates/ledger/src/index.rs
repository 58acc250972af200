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

/// An exact set of transfer IDs. Execution never claims the ID of a derived entry, which is unique by
/// construction. An index for look-ups adds those after the block.
pub trait TransferIndex {
    /// A failure to read or write the set.
    type Error;

    /// Adds the ID of `claim` and returns true, unless that or the ID of one of its keys is present.
    fn insert_if_absent(&mut self, claim: IdClaim) -> Result<bool, Self::Error>;

    /// Returns whether no entry before `claim.sequence` has the ID of `claim` or of one of its keys.
    /// The claim may be that of a later instruction of the current bundle.
    fn is_absent(&mut self, claim: IdClaim) -> Result<bool, Self::Error>;
}

/// An index in memory, for checkers and tests.
#[derive(Clone, Debug, Default)]
pub struct MemoryIndex(BTreeSet<(AccountId, TransferId)>);

impl TransferIndex for MemoryIndex {
    type Error = Infallible;

    fn insert_if_absent(&mut self, claim: IdClaim) -> Result<bool, Infallible> {
        Ok(self.is_absent(claim)? && self.0.insert((claim.debtor, claim.id)))
    }

    fn is_absent(&mut self, IdClaim { debtor, id, keys, .. }: IdClaim) -> Result<bool, Infallible> {
        Ok(!keys.iter().map(|key| key.id).chain([id]).any(|id| self.0.contains(&(debtor, id))))
    }
}
