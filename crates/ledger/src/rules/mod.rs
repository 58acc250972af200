//! The rules that turn a block's bundles into entries. Each has one module.

mod group;
mod legacy;
mod notice;
mod operation;
mod payment;
mod time;

use std::{collections::BTreeSet, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use pelham_crypto::hash_value;
use pelham_types::{
    AccountId, BlockId, BlockVersion, Bundle, Configuration, Digest, Entry, FIRST_RULE_VERSION,
    Instruction, Outcome, RuleCommitment, RuleVersion,
};

pub use self::time::LedgerClock;
use crate::{Balances, IdClaim, TransferIndex};

/// The state that only rule versions from 4 have. Headers commit to all of it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RuleState {
    /// The rules that executed the last block.
    pub rule_version: RuleVersion,
    /// The source of ledger time.
    pub clock: LedgerClock,
}

/// One block, while it is executed.
pub(crate) struct BlockContext<'a, Index> {
    pub network_id: Digest,
    pub block: BlockId,
    /// [`BlockVersion::V4`] for every block from the first of that version.
    pub block_version: BlockVersion,
    pub time_ms: u64,
    /// The sequence number of the block's first entry.
    pub first_sequence: u64,
    pub balances: &'a mut Arc<Balances>,
    pub configuration: &'a mut Arc<Configuration>,
    /// `None` under the rules of earlier releases.
    pub rule_state: Option<&'a mut RuleState>,
    pub index: &'a mut Index,
    pub results: BlockResults,
}

/// The fields of an [`Execution`](crate::Execution) that the rules produce.
#[derive(Default)]
pub(crate) struct BlockResults {
    pub entries: Vec<Entry>,
    pub outcomes: Vec<Option<Outcome>>,
    pub unauthorized_bundle_count: u64,
    pub incomplete_bundles: BTreeSet<usize>,
}

impl RuleState {
    /// Returns the state before the first block of version 4.
    pub(crate) fn new() -> Self {
        Self { rule_version: FIRST_RULE_VERSION, clock: LedgerClock::default() }
    }

    pub(crate) fn compute_commitment(&self) -> RuleCommitment {
        let digest = hash_value("pelham/rule-state", self);
        let time_decrease_heights = self.clock.get_decrease_heights().to_vec();
        RuleCommitment {
            rule_version: self.rule_version,
            digest,
            accounts_root: Digest::ZERO,
            time_decrease_heights,
            is_time_reset_pending: self.clock.is_reset_pending(),
        }
    }
}

impl<Index: TransferIndex> BlockContext<'_, Index> {
    /// Executes the block's bundle with `bundle_index`.
    pub fn execute_bundle(
        &mut self,
        bundle_index: usize,
        bundle: &Bundle,
    ) -> Result<(), Index::Error> {
        let outcome_count = self.results.outcomes.len() + bundle.instructions.len();
        let has_legacy_rules = self.block_version < BlockVersion::V4;
        // An old program would pay again what a new one has paid under another id. Conversely, no
        // honest validator has voted for an earlier block version with a new bundle.
        let is_complete = if bundle.is_legacy() != has_legacy_rules {
            true
        } else if self
            .configuration
            .check_authority(&self.network_id, bundle, self.block_version)
            .is_err()
        {
            self.results.unauthorized_bundle_count += 1;
            self.configuration.has_revoked_signing_key(bundle)
        } else if has_legacy_rules {
            self.execute_guarded_groups(bundle)?
        } else {
            self.execute_groups(bundle)?
        };
        self.results.incomplete_bundles.extend((!is_complete).then_some(bundle_index));
        self.results.outcomes.resize(outcome_count, None);
        Ok(())
    }

    /// Takes the id of `instruction`, unless that or the id of one of `keys` has an entry.
    fn claim_id(
        &mut self,
        debtor: AccountId,
        instruction: &Instruction,
        keys: &[Instruction],
    ) -> Result<bool, Index::Error> {
        let sequence = self.first_sequence + self.results.entries.len() as u64;
        let (id, instruction_index) = (instruction.id, self.results.outcomes.len());
        self.index.insert_if_absent(IdClaim { debtor, id, keys, instruction_index, sequence })
    }

    fn has_stale_keys(&self, bundle: &Bundle, instruction: &Instruction) -> bool {
        bundle.recipients.is_some_and(|recipients| {
            self.configuration.has_stale_keys(recipients, bundle.expires_at_ms, instruction)
        })
    }

    /// Adds the entry of a claimed id, and applies its postings. Nothing else changes a balance.
    fn append_entry(&mut self, debtor: AccountId, instruction: &Instruction, outcome: Outcome) {
        let entry = Entry { debtor, instruction: *instruction, outcome };
        Arc::make_mut(self.balances).apply_entry(&entry);
        self.results.outcomes.push(Some(outcome));
        self.results.entries.push(entry);
    }
}
