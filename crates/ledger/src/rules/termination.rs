//! The end of open payments by an operators' change: a revoked key, a removal or a suspension.
//!
//! The change records its position, and no payment that was open there settles, whatever follows.
//! A member may be a party to millions, so a scan over several blocks writes their completions.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use pelham_types::{
    AccountId, AccountStatus, LinkLeg, Operation, Outcome, client_protocol::Cursor,
};

use super::{
    BlockContext,
    checks::{Check, Stage},
};
use crate::state::{Condition, OpenPayment};

/// The most payments that one block's scan ends, apart from the other legs of the last one's link.
pub const MAX_BLOCK_TERMINATIONS: usize = 16_384;
/// The most payments that one block's scan reads.
const MAX_SCANNED_PAYMENTS: usize = 1 << 16;

/// What has happened to a member. The order of the variants is a stored format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
enum Cause {
    /// A thief may have signed any of its payments, also with a key that it has rotated since. And
    /// the member may be unable to read the payload of any payment to it.
    KeyRevoked,
    /// A removal revokes the key too, and needs the member's own payments to have ended.
    Removed,
    /// Ends only its queued payments.
    DebitsSuspended,
    /// Ends only the queued payments to it.
    CreditsSuspended,
}

/// The changes whose scan has not ended.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Terminations {
    /// The position of the latest change of each member and cause.
    positions: BTreeMap<(AccountId, Cause), Cursor>,
    /// The first entry at which the scan continues.
    next_entry: Cursor,
}

impl Terminations {
    /// Returns the outcome of the open payment at `first_entry`, if a change has ended it.
    fn find_outcome(
        &self,
        terms: &LinkLeg,
        first_entry: Cursor,
        is_queued: bool,
    ) -> Option<Outcome> {
        let rules = [
            (terms.debtor, Cause::KeyRevoked, true, Outcome::DebtorKeyRevoked),
            (terms.debtor, Cause::DebitsSuspended, is_queued, Outcome::DebtorSuspended),
            (terms.creditor, Cause::CreditsSuspended, is_queued, Outcome::CreditorSuspended),
            (terms.creditor, Cause::Removed, true, Outcome::CreditorRemoved),
            (terms.creditor, Cause::KeyRevoked, true, Outcome::CreditorKeyRevoked),
        ];
        rules.into_iter().find_map(|(member, cause, is_affected, outcome)| {
            let position = self.positions.get(&(member, cause))?;
            (is_affected && first_entry < *position).then_some(outcome)
        })
    }

    fn find_payment_outcome(&self, payment: &OpenPayment) -> Option<Outcome> {
        let is_queued = matches!(payment.condition, Condition::Funds { .. });
        self.find_outcome(&payment.terms, payment.first_entry, is_queued)
    }
}

impl<Index> BlockContext<'_, Index> {
    /// Checks that no change has ended the open payment at `first_entry`.
    #[inline]
    pub(super) fn check_termination(
        &self,
        terms: &LinkLeg,
        first_entry: Option<Cursor>,
        stage: Stage,
    ) -> Check {
        let is_queued = matches!(stage, Stage::QueueEnd);
        let outcome = self
            .get_terminations()
            .zip(first_entry)
            .and_then(|(terminations, entry)| terminations.find_outcome(terms, entry, is_queued));
        outcome.map_or(Ok(()), Err)
    }

    /// Records what the applied `operation` ends. A member's own rotation ends nothing.
    pub(super) fn add_operation_terminations(&mut self, operation: &Operation) {
        let position = self.get_next_cursor();
        match *operation.get_base() {
            Operation::ReplaceKey { member, .. } => {
                self.add_termination(member, Cause::KeyRevoked, position);
            }
            Operation::SetStatus { member, status } => {
                self.add_status_terminations(member, status, position);
            }
            _ => {}
        }
    }

    /// Records what the changes under rule version 4 would have ended.
    ///
    /// A key's history shows neither who has retired it nor where in the block. So a rotation counts
    /// as a revocation here, at the end of its block.
    pub(super) fn add_version_4_terminations(&mut self) {
        let (configuration, position) = (self.configuration.clone(), self.get_next_cursor());
        for (member, account) in configuration.iter_accounts() {
            self.add_status_terminations(member, account.status, position);
            let records = account.keys.get_records().iter();
            if let Some(height) = records.filter_map(|record| record.revoked_height).max() {
                let position = Cursor { height, position: u32::MAX };
                self.add_termination(member, Cause::KeyRevoked, position);
            }
        }
    }

    fn add_status_terminations(
        &mut self,
        member: AccountId,
        status: AccountStatus,
        position: Cursor,
    ) {
        let causes: &[Cause] = match status {
            AccountStatus::Active => &[],
            AccountStatus::DebitsSuspended => &[Cause::DebitsSuspended],
            AccountStatus::CreditsSuspended => &[Cause::CreditsSuspended],
            AccountStatus::Suspended => &[Cause::DebitsSuspended, Cause::CreditsSuspended],
            AccountStatus::Removed => &[Cause::Removed],
        };
        causes.iter().for_each(|cause| self.add_termination(member, *cause, position));
    }

    fn add_termination(&mut self, member: AccountId, cause: Cause, position: Cursor) {
        if let Some(state) = self.get_version_5_state_mut() {
            state.terminations.positions.insert((member, cause), position);
            state.terminations.next_entry = Cursor::default();
        }
    }

    /// Continues the scan, in ledger order. A leg also fails the legs that are connected to it.
    pub(super) fn terminate_payments(&mut self) {
        let Some(terminations) = self.get_terminations().cloned() else { return };
        let end = terminations.positions.values().max().copied();
        let is_before_end = |payment: &&OpenPayment| Some(payment.first_entry) < end;
        let scanned = self.open_payments.iter_payments_from(terminations.next_entry);
        let mut scanned = scanned.take_while(is_before_end);
        let selected = (scanned.by_ref().take(MAX_SCANNED_PAYMENTS))
            .filter(|payment| terminations.find_payment_outcome(payment).is_some());
        let first_entries = Vec::from_iter(selected.map(|payment| payment.first_entry));
        let mut next_entry = scanned.next().map(|payment| payment.first_entry);
        drop(scanned);
        let mut payments = Vec::new();
        for first_entry in first_entries {
            if payments.len() >= MAX_BLOCK_TERMINATIONS {
                next_entry = Some(first_entry);
                break;
            }
            // An earlier leg may have taken it.
            if let Some(payment) = self.open_payments.take_payment_if(first_entry, |_| true) {
                payments.extend(self.fail_link(payment.terms.debtor, payment.condition));
                payments.push(payment);
            }
        }
        payments.sort_by_key(|payment| payment.first_entry);
        for payment in &payments {
            let outcome = terminations.find_payment_outcome(payment);
            self.complete_payment(payment, outcome.unwrap_or(Outcome::LinkedFailed), None);
        }
        if let Some(state) = self.get_version_5_state_mut() {
            let continue_at = |next_entry| Terminations { next_entry, ..terminations };
            state.terminations = next_entry.map_or_else(Terminations::default, continue_at);
        }
    }

    /// Returns `None` unless a scan is in progress.
    #[inline]
    pub(super) fn get_terminations(&self) -> Option<&Terminations> {
        Some(&self.get_version_5_state()?.terminations).filter(|x| !x.positions.is_empty())
    }
}
