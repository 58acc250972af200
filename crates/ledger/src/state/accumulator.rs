//! The part of the [`LedgerState`] that follows from the blocks and their entries alone.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use pelham_types::{
    AccountActivity, AccountId, ActivityProof, Digest, Entry, Height, LedgerState, RuleCommitment,
};

use super::MerkleTable;
use crate::IdChain;

/// So many entries fit in the L1 cache.
const CHUNK_ENTRIES: usize = 128;

/// Counters and the ID chain over all blocks from height 1.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StateAccumulator {
    entry_count: u64,
    batch_count: u64,
    id_chain: IdChain,
    activity: ActivityTable,
}

/// The activity of the operator and of each member, by [`AccountActivity::get_index`].
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize)]
pub struct ActivityTable(MerkleTable<AccountActivity>);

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
        self.add_block_with(height, account_count, batch_count, entries, |_| ())
    }

    /// Like [`Self::add_block`], and passes `on_chunk` consecutive entries while they are in the CPU cache.
    pub(crate) fn add_block_with(
        &mut self,
        height: Height,
        account_count: usize,
        batch_count: usize,
        entries: &[Entry],
        mut on_chunk: impl FnMut(&[Entry]),
    ) -> Vec<u8> {
        self.entry_count += entries.len() as u64;
        self.batch_count += batch_count as u64;
        let table = &mut self.activity.0;
        table.extend_to(account_count + 1, &AccountActivity::default());
        let mut count_entries = |account, count: usize| {
            if let Some([activity]) = table.get_row_mut(AccountActivity::get_index(account)) {
                activity.entry_count += count as u64;
                activity.last_height = height;
            }
        };
        let mut id_bytes = Vec::with_capacity(IdChain::count_bytes(entries.len() as u64) as usize);
        for chunk in entries.chunks(CHUNK_ENTRIES) {
            on_chunk(chunk);
            for run in chunk.chunk_by(|first, second| first.debtor == second.debtor) {
                count_entries(run[0].debtor, run.len());
                for entry in run.iter().filter(|entry| entry.instruction.creditor != entry.debtor) {
                    count_entries(entry.instruction.creditor, 1);
                }
            }
            id_bytes.extend(self.id_chain.append_ids(chunk.iter().map(Entry::get_key)));
        }
        table.commit_rows();
        id_bytes
    }

    /// Returns the ID chain.
    pub fn get_id_chain(&self) -> &IdChain {
        &self.id_chain
    }

    pub(crate) fn get_activity(&self) -> &ActivityTable {
        &self.activity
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
            activity: if rules.is_none() {
                self.activity.iter_accounts().collect()
            } else {
                Vec::new()
            },
            rules,
        }
    }
}

impl ActivityTable {
    /// Returns the table with these rows.
    pub fn new(activity: &[AccountActivity]) -> Self {
        let mut table = MerkleTable::from_cells(1, activity);
        table.commit_rows();
        Self(table)
    }

    /// Returns the number of members, plus 1.
    pub fn get_row_count(&self) -> usize {
        self.0.get_row_count()
    }

    /// Iterates over the rows.
    pub fn iter_accounts(&self) -> impl Iterator<Item = AccountActivity> {
        self.0.iter_cells().copied()
    }

    /// Returns [`RuleCommitment::activity_root`].
    pub fn compute_root(&self) -> Digest {
        self.0.compute_root(None)
    }

    /// Returns the activity of `account`, if that exists.
    pub fn get_account(&self, account: AccountId) -> Option<AccountActivity> {
        Some(self.0.get_row(AccountActivity::get_index(account))?[0])
    }

    /// Returns the activity of `account` with its path, if that account exists.
    pub fn prove_account(&self, account: AccountId) -> Option<ActivityProof> {
        let activity = self.get_account(account)?;
        let merkle_path = self.0.prove_leaf(AccountActivity::get_index(account), None);
        Some(ActivityProof { activity, merkle_path })
    }
}

impl BorshDeserialize for ActivityTable {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Ok(Self::new(&Vec::deserialize_reader(reader)?))
    }
}
