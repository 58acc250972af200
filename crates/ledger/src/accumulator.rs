//! The part of the [`LedgerState`] that follows from the blocks and their entries alone.

use borsh::{BorshDeserialize, BorshSerialize};
use pelham_types::{AccountActivity, Digest, Entry, Height, LedgerState, RuleCommitment};

use crate::IdChain;

/// Counters and the ID chain over all blocks from height 1.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StateAccumulator {
    entry_count: u64,
    batch_count: u64,
    id_chain: IdChain,
    activity: Vec<AccountActivity>,
}

impl StateAccumulator {
    /// Adds the block at `height`, after which `account_count` accounts exist. Returns the bytes by
    /// which the [`IdChain`] grows.
    pub fn add_block(
        &mut self,
        height: Height,
        account_count: usize,
        batch_count: usize,
        entries: &[Entry],
    ) -> Vec<u8> {
        self.entry_count += entries.len() as u64;
        self.batch_count += batch_count as u64;
        self.activity.resize(account_count + 1, AccountActivity::default());
        let mut count_entry = |account| {
            if let Some(activity) = self.activity.get_mut(AccountActivity::get_index(account)) {
                activity.entry_count += 1;
                activity.last_height = height;
            }
        };
        for Entry { debtor, instruction, .. } in entries {
            count_entry(*debtor);
            if instruction.creditor != *debtor {
                count_entry(instruction.creditor);
            }
        }
        self.id_chain.append_ids(entries.iter().map(|entry| (entry.debtor, entry.instruction.id)))
    }

    /// Returns the ID chain.
    pub fn get_id_chain(&self) -> &IdChain {
        &self.id_chain
    }

    /// Returns the state that a version 2 header commits to.
    pub fn build_state(
        &self,
        configuration_digest: Digest,
        rules: Option<RuleCommitment>,
    ) -> LedgerState {
        LedgerState {
            entry_count: self.entry_count,
            batch_count: self.batch_count,
            id_digest: self.id_chain.compute_digest(),
            configuration_digest,
            activity: self.activity.clone(),
            rules,
        }
    }
}
