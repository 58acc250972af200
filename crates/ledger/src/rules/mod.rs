//! The rules that turn a block's bundles into entries. Each has one module.
//!
//! The ledger's own, *derived* entries follow those of the bundles, and take effect in their order:
//! the reports of a day that has ended, the completions that the bundles have decided, expiries,
//! terminations, offsetting, and balance alerts. So a completion's credit funds no instruction of its block.

mod checks;
mod controls;
mod day;
mod group;
mod legacy;
mod link;
mod notice;
mod open_payment;
mod operation;
mod payment;
mod queue;
mod reservation;
mod rule_state;
mod termination;
mod time;

use std::{collections::BTreeSet, sync::Arc};

use pelham_types::{
    AccountId, BlockId, BlockVersion, Bundle, Configuration, Digest, Entry, Instruction, Outcome,
    Posting,
};
use prefetch_index::prefetch_index;

use self::{open_payment::Decision, rule_state::Version5State};
pub use self::{
    open_payment::MAX_BLOCK_EXPIRIES,
    queue::{MAX_OFFSETTING_STEPS, OFFSETTING_STEPS_PER_MS},
    rule_state::RuleState,
    termination::MAX_BLOCK_TERMINATIONS,
    time::LedgerClock,
};
use crate::{
    Balances, IdClaim, TransferIndex,
    state::{AccountTable, OpenPayments},
};

/// Execution starts loading the instruction that is this many ahead.
const PREFETCH_DISTANCE: usize = 6;
const CACHE_LINE_BYTES: usize = 64;

/// One block, while it is executed.
pub(crate) struct BlockContext<'a, Index> {
    pub network_id: Digest,
    pub block: BlockId,
    /// [`BlockVersion::V4`] for every block from the first of that version.
    pub block_version: BlockVersion,
    pub time_ms: u64,
    pub parent_time_ms: u64,
    /// Whether this is the first block under rule version 5 or a later one.
    pub is_version_5_start: bool,
    /// The sequence number of the block's first entry.
    pub first_sequence: u64,
    pub balances: &'a mut Balances,
    pub accounts: &'a mut AccountTable,
    pub open_payments: &'a mut OpenPayments,
    pub configuration: &'a mut Arc<Configuration>,
    /// `None` under the rules of earlier releases.
    pub rule_state: Option<&'a mut RuleState>,
    pub index: &'a mut Index,
    pub results: BlockResults,
    /// The open payments that the bundles have ended, which await their completions.
    pub decisions: Vec<Decision>,
}

/// The fields of an [`Execution`](crate::Execution) that the rules produce.
#[derive(Default)]
pub(crate) struct BlockResults {
    pub entries: Vec<Entry>,
    pub outcomes: Vec<Option<Outcome>>,
    pub unauthorized_bundle_count: u64,
    pub incomplete_bundles: BTreeSet<usize>,
}

impl<Index: TransferIndex> BlockContext<'_, Index> {
    /// Executes the whole block.
    pub fn execute_bundles<'b>(
        mut self,
        bundles: impl Iterator<Item = &'b Bundle>,
    ) -> Result<BlockResults, Index::Error> {
        self.extend_accounts();
        if self.is_version_5_start {
            self.add_version_4_terminations();
        }
        if self.is_version_5_start || (self.has_version_5() && self.time_ms < self.parent_time_ms) {
            self.rebase_window_limits();
        }
        let day_reports = self.advance_day();
        let mut bundles = bundles.enumerate().peekable();
        while let Some((bundle_index, bundle)) = bundles.next() {
            if let Some(next) = bundles.peek().and_then(|(_, next)| next.instructions.first()) {
                (0..PREFETCH_DISTANCE).for_each(|index| prefetch_item::<Instruction>(next, index));
            }
            self.execute_bundle(bundle_index, bundle)?;
        }
        if self.rule_state.is_some() {
            self.results.entries.extend(day_reports);
            self.complete_decisions();
            self.expire_payments();
            self.terminate_payments();
            self.trim_failed_legs();
            self.offset_queues();
            self.report_low_balances();
            if self.get_terminations().is_some() {
                self.open_payments.pending_work_ms = Some(self.time_ms);
            }
        }
        Ok(self.results)
    }

    fn execute_bundle(&mut self, bundle_index: usize, bundle: &Bundle) -> Result<(), Index::Error> {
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
        self.index.insert_if_absent(self.build_claim(debtor, instruction, keys))
    }
}

impl<Index> BlockContext<'_, Index> {
    /// Returns whether rule version 5 or a later one executes this block. The block that activates a
    /// version keeps its parent's rules, although its configuration has the new one.
    #[inline]
    fn has_version_5(&self) -> bool {
        self.get_version_5_state().is_some()
    }

    #[inline]
    fn get_version_5_state(&self) -> Option<&Version5State> {
        self.rule_state.as_ref().filter(|state| state.has_version_5()).map(|state| &state.version_5)
    }

    fn get_version_5_state_mut(&mut self) -> Option<&mut Version5State> {
        let state = self.rule_state.as_mut().filter(|state| state.has_version_5())?;
        Some(&mut state.version_5)
    }

    /// Returns the claim of `instruction`, if that is the next one.
    fn build_claim<'b>(
        &self,
        debtor: AccountId,
        instruction: &Instruction,
        keys: &'b [Instruction],
    ) -> IdClaim<'b> {
        let sequence = self.first_sequence + self.results.entries.len() as u64;
        let (id, instruction_index) = (instruction.id, self.results.outcomes.len());
        IdClaim { debtor, id, keys, instruction_index, sequence }
    }

    fn has_stale_keys(&self, bundle: &Bundle, instruction: &Instruction) -> bool {
        bundle.recipients.is_some_and(|recipients| {
            self.configuration.has_stale_keys(recipients, bundle.expires_at_ms, instruction)
        })
    }

    /// Returns the time against which the deadlines in `bundle` are checked.
    fn get_bundle_time_ms(&self, bundle: &Bundle) -> u64 {
        self.time_ms.max(bundle.submitted_at_ms.unwrap_or(0))
    }

    /// Adds the balances and the states of the accounts that the configuration has gained.
    fn extend_accounts(&mut self) {
        self.balances.extend_to(self.configuration);
        if self.rule_state.is_some() {
            self.accounts.extend_to(self.configuration.members.len());
        }
    }

    /// Adds the entry of a claimed id.
    #[inline]
    fn append_entry(&mut self, debtor: AccountId, instruction: &Instruction, outcome: Outcome) {
        self.results.outcomes.push(Some(outcome));
        self.post_entry(|| Entry { debtor, instruction: *instruction, outcome });
    }

    /// Adds an entry, and applies its postings. Nothing else changes a booked balance.
    ///
    /// `build_entry` writes to the list directly. A copy on the stack, or reading the list back, would
    /// wait for the earlier stores.
    #[inline(always)]
    fn post_entry(&mut self, build_entry: impl Fn() -> Entry) {
        let entry = build_entry();
        let (parties, postings) =
            ([entry.debtor, entry.instruction.creditor], entry.get_postings());
        self.results.entries.extend(std::iter::once_with(build_entry));
        postings.for_each(|posting| self.apply_posting(parties, posting));
    }

    #[inline]
    fn apply_posting(&mut self, parties: [AccountId; 2], posting: Posting) {
        self.balances.apply_posting(posting);
        self.add_to_day_totals(posting);
        self.add_to_window_limits(parties, posting);
    }

    /// Starts loading the memory that is read and written [`PREFETCH_DISTANCE`] instructions after
    /// `instruction`. Another thread has decoded that, rounds ago.
    #[inline]
    fn prefetch_after(&self, instruction: &Instruction) {
        prefetch_item::<Instruction>(instruction, PREFETCH_DISTANCE);
        if let Some(entry) = self.results.entries.last() {
            prefetch_item::<Entry>(&entry.instruction, PREFETCH_DISTANCE);
        }
    }
}

/// Starts loading as many bytes as an `Item` has, from `index` of those after `start`.
#[inline]
fn prefetch_item<Item>(start: &Instruction, index: usize) {
    for offset in (0..size_of::<Item>()).step_by(CACHE_LINE_BYTES) {
        prefetch_index(start.id.as_bytes(), index * size_of::<Item>() + offset);
    }
}
