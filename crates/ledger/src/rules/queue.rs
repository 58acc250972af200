//! The queues of payments that wait for funds, and multilateral offsetting.
//!
//! A run takes the head of every queue, and drops the last payment of each debtor whose balance
//! would fall below its floor, until none would. What remains is the largest set of prefixes that can
//! settle together, in whichever order the debtors are visited. It includes every payment that could
//! settle alone, so a credit needs no release mechanism of its own.

use std::collections::{BTreeMap, BTreeSet};

use pelham_types::{
    AccountId, Bundle, CurrencyCode, Instruction, LinkLeg, Outcome, client_protocol::Cursor,
};

use super::{
    BlockContext,
    checks::{CheckedPayment, EarlierDebits, Stage},
};
use crate::state::{Condition, OpenPayment, QueueId};

/// The most payments that one run considers, unless there are more queues. Queues share them
/// equally, so a long queue takes none from a short one.
pub const MAX_OFFSETTING_STEPS: u64 = 1 << 16;
/// A run is followed by 1 ms of ledger time without one, for each this many of its steps.
pub const OFFSETTING_STEPS_PER_MS: u64 = 128;
/// How often one run holds back the payments to balances that would overflow, and starts again.
const MAX_OVERFLOW_PASSES: usize = 8;

/// The payments of one queue that a run may still settle.
struct Prefix {
    id: QueueId,
    payments: Vec<Candidate>,
    /// The available balance above the floor.
    funds: i128,
    /// The same, if all prefixes settle.
    surplus: i128,
}

/// What a run needs of a queued payment.
struct Candidate {
    first_entry: Cursor,
    amount: i64,
    creditor: AccountId,
    /// The index of the creditor's queue in the same currency, if it has one.
    creditor_index: Option<u32>,
}

impl<Index> BlockContext<'_, Index> {
    pub(super) fn queue_payment(
        &mut self,
        bundle: &Bundle,
        instruction: &Instruction,
        deadline_ms: u64,
        is_urgent: bool,
    ) -> Result<Outcome, Outcome> {
        let terms = LinkLeg::from_instruction(bundle.debtor, instruction);
        self.check_deadline(bundle, deadline_ms)?;
        self.check_payment(Stage::QueuedTransfer, CheckedPayment::new(&terms))?;
        let head = self.open_payments.iter_queue((terms.debtor, terms.currency)).next();
        let is_first = head.is_none_or(|head| {
            is_urgent && head.condition == Condition::Funds { is_urgent: false }
        });
        if is_first && self.check_transfer(&terms).is_ok() {
            return Ok(Outcome::Settled);
        }
        self.open_payment(terms, deadline_ms, Condition::Funds { is_urgent })
            .map(|()| Outcome::Queued)
    }

    /// Runs offsetting, unless the pause after the last run lasts.
    pub(super) fn offset_queues(&mut self) {
        let get_pause_ms = |context: &Self| {
            let (last_ms, pause_ms) = context.rule_state.as_ref()?.last_offsetting;
            (pause_ms > 0).then_some(last_ms..last_ms.saturating_add(pause_ms))
        };
        let mut entry_count = 0;
        if !get_pause_ms(self).is_some_and(|pause_ms| pause_ms.contains(&self.time_ms)) {
            entry_count = self.results.entries.len();
            self.open_payments.pending_work_ms = None;
            self.run_offsetting();
        }
        // No run has considered these entries, and the next one must not wait for idle rounds.
        if self.results.entries.len() > entry_count {
            self.open_payments.pending_work_ms = get_pause_ms(self).map(|pause_ms| pause_ms.end);
        }
    }

    fn run_offsetting(&mut self) {
        let Some(state) = &mut self.rule_state else { return };
        let get_length = |(debtor, currency)| {
            self.accounts.get_account(debtor).get_position(currency).queued_count
        };
        let ids = Vec::from_iter(self.open_payments.iter_queue_ids());
        let lengths = Vec::from_iter(ids.iter().map(|id| u64::from(get_length(*id))));
        let depth = compute_depth(lengths.clone());
        let step_count: u64 = lengths.iter().map(|length| depth.min(*length)).sum();
        let pause_ms = step_count / OFFSETTING_STEPS_PER_MS;
        // Without a pause the state stays the same, so that an idle block changes nothing.
        state.last_offsetting = if pause_ms > 0 { (self.time_ms, pause_ms) } else { (0, 0) };
        // For each currency, the indexes of its prefixes by account.
        let mut queue_indexes = BTreeMap::<CurrencyCode, Vec<Option<u32>>>::new();
        for (index, &(debtor, currency)) in (0..).zip(&ids) {
            let indexes = queue_indexes
                .entry(currency)
                .or_insert_with(|| vec![None; self.balances.get_member_count()]);
            indexes[usize::from(debtor)] = Some(index);
        }
        let select_prefix = |id: QueueId| self.select_prefix(id, depth, &queue_indexes[&id.1]);
        let mut prefixes = Vec::from_iter(ids.into_iter().map(select_prefix));
        let held_currencies = self.select_payments(&mut prefixes);
        for prefix in prefixes.iter().filter(|prefix| !held_currencies.contains(&prefix.id.1)) {
            for payment in &prefix.payments {
                self.end_queued_payment(payment.first_entry, Outcome::Settled);
            }
        }
    }

    /// Returns the first `depth` payments of queue `id`, up to one that has expired or that the
    /// debtor's controls hold back. Ends those of the `depth` that may never settle.
    fn select_prefix(&mut self, id: QueueId, depth: u64, queue_indexes: &[Option<u32>]) -> Prefix {
        let account = self.accounts.get_account(id.0);
        let position = account.get_position(id.1);
        let mut payments = Vec::with_capacity(depth.min(position.queued_count.into()) as usize);
        let (mut forbidden, mut total, mut pair_totals) = (Vec::new(), 0, BTreeMap::new());
        let mut is_held = false;
        for OpenPayment { first_entry, terms, deadline_ms, .. } in
            self.open_payments.iter_queue(id).take(depth as usize)
        {
            let LinkLeg { creditor, amount, .. } = terms;
            let payment = CheckedPayment::from_open(&terms, first_entry);
            if is_held && !self.has_version_5() {
                break;
            } else if deadline_ms < self.time_ms {
                is_held = true;
            } else if let Err(outcome) = self.check_payment(Stage::QueueEnd, payment) {
                forbidden.push((first_entry, outcome));
            } else if !is_held {
                let mut earlier = EarlierDebits { total, to_creditor: 0 };
                if !account.window_limits.is_empty() {
                    let to_creditor: &mut i128 = pair_totals.entry(creditor).or_default();
                    earlier.to_creditor = *to_creditor;
                    *to_creditor += i128::from(amount);
                }
                total += i128::from(amount);
                is_held = self
                    .check_payment(Stage::QueueHold, CheckedPayment { earlier, ..payment })
                    .is_err();
                let creditor_index = queue_indexes[usize::from(creditor)];
                payments.extend((!is_held).then_some(Candidate {
                    first_entry,
                    amount,
                    creditor,
                    creditor_index,
                }));
            }
        }
        for (first_entry, outcome) in forbidden {
            self.end_queued_payment(first_entry, outcome);
        }
        let funds = i128::from(self.get_available(id.0, id.1)) - i128::from(position.balance_floor);
        Prefix { id, payments, funds, surplus: 0 }
    }

    /// Shortens `prefixes` until they can settle together, and returns the currencies in which a balance
    /// would still overflow. Those wait. Rule version 4 holds back no single payment for that.
    fn select_payments(&self, prefixes: &mut [Prefix]) -> BTreeSet<CurrencyCode> {
        let mut remaining_passes = if self.has_version_5() { MAX_OVERFLOW_PASSES } else { 0 };
        loop {
            shorten_prefixes(prefixes);
            let overflowing = self.find_overflowing_balances(prefixes);
            if overflowing.is_empty() || remaining_passes == 0 {
                return overflowing.into_iter().map(|(_, currency)| currency).collect();
            }
            remaining_passes -= 1;
            for Prefix { id, payments, .. } in prefixes.iter_mut() {
                let index = payments.iter().position(|x| overflowing.contains(&(x.creditor, id.1)));
                payments.truncate(index.unwrap_or(usize::MAX));
            }
        }
    }

    /// Returns the accounts and currencies whose balances `prefixes` would overflow.
    fn find_overflowing_balances(&self, prefixes: &[Prefix]) -> BTreeSet<QueueId> {
        let mut net_credits = BTreeMap::<QueueId, i128>::new();
        for Prefix { id, payments, .. } in prefixes {
            for &Candidate { amount, creditor, .. } in payments {
                *net_credits.entry(*id).or_default() -= i128::from(amount);
                *net_credits.entry((creditor, id.1)).or_default() += i128::from(amount);
            }
        }
        net_credits
            .retain(|&(account, currency), amount| !self.can_credit(account, currency, *amount));
        net_credits.into_keys().collect()
    }

    fn end_queued_payment(&mut self, first_entry: Cursor, outcome: Outcome) {
        let payment = self.open_payments.take_payment(first_entry);
        self.complete_payment(&payment, outcome, None);
    }
}

/// Returns the most payments of each queue that keep a run within its steps, and at least 1.
fn compute_depth(mut lengths: Vec<u64>) -> u64 {
    lengths.sort_unstable();
    let mut remaining_steps = MAX_OFFSETTING_STEPS;
    for (index, length) in lengths.iter().enumerate() {
        let share = remaining_steps / (lengths.len() - index) as u64;
        if *length > share {
            return share.max(1);
        }
        remaining_steps -= length;
    }
    MAX_OFFSETTING_STEPS
}

/// Drops payments until no debtor with one has a negative surplus. Each is dropped at most once.
fn shorten_prefixes(prefixes: &mut [Prefix]) {
    prefixes.iter_mut().for_each(|prefix| prefix.surplus = prefix.funds);
    for index in 0..prefixes.len() {
        let payments = std::mem::take(&mut prefixes[index].payments);
        for &Candidate { amount, creditor_index, .. } in &payments {
            prefixes[index].surplus -= i128::from(amount);
            if let Some(creditor_index) = creditor_index {
                prefixes[creditor_index as usize].surplus += i128::from(amount);
            }
        }
        prefixes[index].payments = payments;
    }
    let mut unchecked = Vec::from_iter(0..prefixes.len());
    while let Some(index) = unchecked.pop() {
        while prefixes[index].surplus < 0
            && let Some(Candidate { amount, creditor_index, .. }) = prefixes[index].payments.pop()
        {
            prefixes[index].surplus += i128::from(amount);
            if let Some(creditor_index) = creditor_index.map(|index| index as usize) {
                let surplus = &mut prefixes[creditor_index].surplus;
                unchecked.extend((0..amount.into()).contains(surplus).then_some(creditor_index));
                *surplus -= i128::from(amount);
            }
        }
    }
}
