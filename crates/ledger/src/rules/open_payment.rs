//! What reserved and queued payments share: their caps, their deadlines, and exactly one completion.
//!
//! Whatever ends a payment takes it out of the table, and only a payment that was taken gets a
//! completion. So none gets two.

use std::{cmp::Reverse, collections::BinaryHeap};

use pelham_types::{
    AccountId, Bundle, Entry, Instruction, Kind, LinkLeg, MAX_OPEN_DURATION_MS, Outcome,
    ReasonCode, client_protocol::Cursor,
};

use super::{
    BlockContext,
    checks::{Check, require},
};
use crate::state::{Condition, OpenPayment};

/// The most expiries in one block, apart from the other legs of the last one's link. The others wait,
/// and can no longer settle.
pub const MAX_BLOCK_EXPIRIES: usize = 16_384;

/// Open payments that an instruction has taken out of the table.
pub(crate) enum Decision {
    /// An accepted reservation.
    Accept(OpenPayment),
    /// All legs of a link.
    SettleLegs(Vec<OpenPayment>),
    /// A payment that does not settle.
    End(OpenPayment, Outcome, Option<ReasonCode>),
}

impl<Index> BlockContext<'_, Index> {
    pub(super) fn check_deadline(&self, bundle: &Bundle, deadline_ms: u64) -> Check {
        require(self.get_bundle_time_ms(bundle) <= deadline_ms, Outcome::Expired)?;
        // Ledger time is 0 in a network's first blocks.
        let is_near = self.time_ms == 0 || deadline_ms - self.time_ms <= MAX_OPEN_DURATION_MS;
        require(is_near, Outcome::LimitExceeded)
    }

    /// Opens the payment that gets the next entry, unless its debtor or the ledger has too many.
    ///
    /// One creditor can take only a third of the capacity that the debtor's other payments leave.
    /// So a silent creditor blocks only payments to itself.
    pub(super) fn open_payment(
        &mut self,
        terms: LinkLeg,
        deadline_ms: u64,
        condition: Condition,
    ) -> Check {
        let open_count = self.accounts.get_account(terms.debtor).open_payment_count;
        let free_count =
            self.configuration.get_open_payment_limit(terms.debtor).saturating_sub(open_count);
        let pair_count = self.open_payments.count_pair_payments(&terms);
        let is_full = self.has_version_5() && self.open_payments.is_full();
        require(2 * pair_count < free_count && !is_full, Outcome::TooManyOpenPayments)?;
        let payment =
            OpenPayment { first_entry: self.get_next_cursor(), terms, deadline_ms, condition };
        self.count_payment(&payment, 1);
        self.open_payments.insert_payment(payment);
        Ok(())
    }

    pub(super) fn get_next_cursor(&self) -> Cursor {
        Cursor { height: self.block.round, position: self.results.entries.len() as u32 }
    }

    pub(super) fn complete_decisions(&mut self) {
        let decisions = std::mem::take(&mut self.decisions);
        self.results.entries.reserve_exact(decisions.len());
        for decision in decisions {
            match decision {
                Decision::Accept(payment) => self.settle_reservation(payment),
                Decision::SettleLegs(legs) => self.settle_legs(&legs),
                Decision::End(payment, outcome, reason_code) => {
                    self.complete_payment(&payment, outcome, reason_code);
                }
            }
        }
    }

    /// Ends the payments whose deadlines have passed.
    pub(super) fn expire_payments(&mut self) {
        let debtors = self.open_payments.sweep_pages(self.time_ms);
        let payments = match self.has_version_5() {
            true => self.take_overdue_by_debtor(debtors),
            false => self.take_overdue_by_deadline(debtors),
        };
        self.results.entries.reserve_exact(payments.len());
        payments.iter().for_each(|payment| self.complete_payment(payment, Outcome::Expired, None));
    }

    /// Returns overdue payments of `debtors` in ledger order.
    ///
    /// Debtors share the budget equally: the one that has used the least of it gives its earliest
    /// deadline next, and is charged for all legs of a link. So no debtor's backlog delays another's.
    fn take_overdue_by_debtor(&mut self, debtors: Vec<AccountId>) -> Vec<OpenPayment> {
        let mut usages = BinaryHeap::from_iter(debtors.into_iter().map(|x| Reverse((0, x))));
        let mut payments = Vec::new();
        while payments.len() < MAX_BLOCK_EXPIRIES
            && let Some(Reverse((used_count, debtor))) = usages.pop()
        {
            if let Some((_, first_entry)) =
                self.open_payments.find_overdue_payment(debtor, self.time_ms)
            {
                let payment = self.open_payments.take_payment(first_entry);
                let other_legs = self.fail_link(debtor, payment.condition);
                usages.push(Reverse((used_count + 1 + other_legs.len(), debtor)));
                payments.extend(other_legs.into_iter().chain([payment]));
            }
        }
        payments.sort_by_cached_key(|payment| payment.first_entry);
        payments
    }

    /// The order of rule version 4: the earliest deadline first, with its link's legs in ledger order.
    fn take_overdue_by_deadline(&mut self, debtors: Vec<AccountId>) -> Vec<OpenPayment> {
        let find_key = |context: &Self, debtor| {
            let key = context.open_payments.find_overdue_payment(debtor, context.time_ms)?;
            Some(Reverse((key, debtor)))
        };
        let mut keys = BinaryHeap::from_iter(debtors.into_iter().filter_map(|x| find_key(self, x)));
        let mut payments = Vec::new();
        while payments.len() < MAX_BLOCK_EXPIRIES
            && let Some(Reverse(((_, first_entry), debtor))) = keys.pop()
        {
            // Another debtor's leg may have taken it.
            if let Some(payment) = self.open_payments.take_payment_if(first_entry, |_| true) {
                let start = payments.len();
                payments.extend(self.fail_link(debtor, payment.condition));
                payments.push(payment);
                payments[start..].sort_by_key(|payment| payment.first_entry);
            }
            keys.extend(find_key(self, debtor));
        }
        payments
    }

    /// Writes the final entry of a `payment` that was taken out of the table.
    pub(super) fn complete_payment(
        &mut self,
        payment: &OpenPayment,
        outcome: Outcome,
        reason_code: Option<ReasonCode>,
    ) {
        self.count_payment(payment, -1);
        self.open_payments.release_payment(payment);
        let LinkLeg { debtor, id, creditor, currency, amount } = payment.terms;
        let kind = Kind::Completion { first_entry: payment.first_entry, reason_code };
        self.post_entry(|| Entry {
            debtor,
            instruction: Instruction {
                kind,
                ..Instruction::new(id, creditor, currency, amount, &[])
            },
            outcome,
        });
    }

    /// Adds `payment` to its debtor's counters if `sign` is 1, and subtracts it if that is -1.
    fn count_payment(&mut self, payment: &OpenPayment, sign: i32) {
        let add_sign = |count: &mut u32| {
            *count = count.checked_add_signed(sign).expect("only an open payment is subtracted");
        };
        let account = self.accounts.get_account_mut(payment.terms.debtor);
        add_sign(&mut account.open_payment_count);
        let position = account.get_position_mut(payment.terms.currency);
        position.reserved += i64::from(sign) * payment.get_reserved_amount();
        if matches!(payment.condition, Condition::Funds { .. }) {
            add_sign(&mut position.queued_count);
        }
    }
}
