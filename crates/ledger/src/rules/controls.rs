//! A member's limits on its own payments, and its balance alerts.

use std::cell::OnceCell;

use pelham_types::{
    AccountId, Bundle, Control, Entry, Instruction, Kind, LinkLeg, MAX_WINDOW_LIMITS, NO_LIMIT,
    OPERATOR, Outcome, Position, Posting, WindowLimit, derive_alert_id,
};

use super::{
    BlockContext,
    checks::{Check, EarlierDebits, require},
};

impl<Index> BlockContext<'_, Index> {
    /// `is_approved` caches whether the debtor's administrators have approved `bundle`.
    pub(super) fn set_control(
        &mut self,
        bundle: &Bundle,
        instruction: &Instruction,
        control: Control,
        is_approved: &OnceCell<bool>,
    ) -> Result<Outcome, Outcome> {
        let (member, &Instruction { creditor, currency, amount, .. }) =
            (bundle.debtor, instruction);
        require(member != OPERATOR, Outcome::NotAuthorized)?;
        let is_known = creditor == OPERATOR || self.configuration.get_account(creditor).is_some();
        require(is_known, Outcome::UnknownCreditor)?;
        require(
            !control.has_amount() || self.balances.has_currency(currency),
            Outcome::UnknownCurrency,
        )?;
        require(amount >= 0, Outcome::InvalidAmount)?;
        if self.accounts.get_account(member).is_loosened_by(instruction) {
            let check_approvals =
                || self.configuration.has_administrator_approvals(&self.network_id, bundle);
            require(*is_approved.get_or_init(check_approvals), Outcome::NotAuthorized)?;
        }
        let account = self.accounts.get_account_mut(member);
        match control {
            Control::PaymentLimit => account.get_position_mut(currency).payment_limit = amount,
            Control::BalanceFloor => account.get_position_mut(currency).balance_floor = amount,
            Control::LowBalanceAlert => account.get_position_mut(currency).alert_threshold = amount,
            Control::Freeze { is_frozen } => account.is_frozen = is_frozen,
            Control::Acceptance { timeout_ms } => account.acceptance_timeout_ms = timeout_ms,
            Control::SignOff { is_signed_off } => account.is_signed_off = is_signed_off,
            Control::OutflowLimit { window_ms } | Control::BilateralLimit { window_ms } => {
                self.set_window_limit(member, instruction, window_ms)?;
            }
        }
        Ok(Outcome::Recorded)
    }

    /// A changed limit keeps its usage, so that setting it again gains a thief nothing.
    fn set_window_limit(
        &mut self,
        member: AccountId,
        instruction: &Instruction,
        window_ms: u32,
    ) -> Check {
        let &Instruction { creditor, currency, amount, .. } = instruction;
        let key = (currency, (creditor != OPERATOR).then_some(creditor));
        let build_limit = |usage| WindowLimit::new(key, amount, window_ms, self.time_ms, usage);
        let account = self.accounts.get_account_mut(member);
        let (index, limits) = (account.find_window_limit(key.0, key.1), &mut account.window_limits);
        match index {
            Ok(index) if amount == NO_LIMIT => _ = limits.remove(index),
            Ok(index) if limits[index].window_ms == window_ms => limits[index].amount = amount,
            Ok(index) => limits[index] = build_limit(limits[index].get_usage(self.time_ms)),
            Err(_) if amount == NO_LIMIT => {}
            Err(_) if limits.len() >= MAX_WINDOW_LIMITS => return Err(Outcome::LimitExceeded),
            Err(index) => limits.insert(index, build_limit(0)),
        }
        Ok(())
    }

    /// Checks the outflow and the bilateral limit. Open reservations count until they are posted.
    #[inline]
    pub(super) fn check_window_limits(&self, terms: &LinkLeg, earlier: EarlierDebits) -> Check {
        let account = self.accounts.get_account(terms.debtor);
        if account.window_limits.is_empty() {
            return Ok(());
        }
        for creditor in [None, Some(terms.creditor)] {
            let Ok(index) = account.find_window_limit(terms.currency, creditor) else { continue };
            let (reserved, earlier) = match creditor {
                None => (self.get_reserved_outflow(terms), earlier.total),
                Some(_) => (self.open_payments.get_pair_reserved(terms), earlier.to_creditor),
            };
            let limit = &account.window_limits[index];
            let amounts = [limit.get_usage(self.time_ms), reserved, terms.amount].map(i128::from);
            require(
                amounts.iter().sum::<i128>() + earlier <= limit.amount.into(),
                Outcome::LimitExceeded,
            )?;
        }
        Ok(())
    }

    /// Returns what the debtor of `terms` has reserved for other members. Rule version 4 also counts
    /// its requests for defunding.
    fn get_reserved_outflow(&self, terms: &LinkLeg) -> i64 {
        let reserved =
            self.accounts.get_account(terms.debtor).get_position(terms.currency).reserved;
        if reserved == 0 || !self.has_version_5() {
            return reserved;
        }
        reserved - self.open_payments.get_pair_reserved(&LinkLeg { creditor: OPERATOR, ..*terms })
    }

    /// Lets the flows that were counted before a decrease of ledger time age again.
    pub(super) fn rebase_window_limits(&mut self) {
        let (parent_time_ms, time_ms) = (self.parent_time_ms, self.time_ms);
        for member in AccountId::iter_first(self.configuration.members.len()) {
            let is_ahead = |limit: &WindowLimit| limit.is_ahead_of(time_ms);
            if self.accounts.get_account(member).window_limits.iter().any(is_ahead) {
                let limits = self.accounts.get_account_mut(member).window_limits.iter_mut();
                (limits.filter(|limit| is_ahead(limit)))
                    .for_each(|limit| limit.rebase_flows(parent_time_ms, time_ms));
            }
        }
    }

    /// Counts a `posting` of a payment between `parties`, unless that is funding or defunding.
    #[inline]
    pub(super) fn add_to_window_limits(&mut self, parties: [AccountId; 2], posting: Posting) {
        if self.accounts.get_account(posting.account).window_limits.is_empty()
            || parties.contains(&OPERATOR)
        {
            return;
        }
        let [debtor, creditor] = parties;
        let counterparty = if posting.amount < 0 { creditor } else { debtor };
        let account = self.accounts.get_account_mut(posting.account);
        for creditor in [None, Some(counterparty)] {
            if let Ok(index) = account.find_window_limit(posting.currency, creditor) {
                account.window_limits[index].record_outflow(self.time_ms, -posting.amount);
            }
        }
    }

    /// Writes an alert for each available balance that is on the other side of its threshold than
    /// after the previous block.
    pub(super) fn report_low_balances(&mut self) {
        let changed_states = self.accounts.0.iter_dirty_rows().map(|index| AccountId(index as u16));
        let mut alerts = Vec::new();
        for member in self.balances.iter_changed_members().chain(changed_states) {
            for &Position { currency, alert_threshold, is_low, .. } in
                &self.accounts.get_account(member).positions
            {
                let is_watched = is_low || alert_threshold > 0;
                if is_watched && (self.get_available(member, currency) < alert_threshold) != is_low
                {
                    alerts.push((member, currency, !is_low));
                }
            }
        }
        alerts.sort_unstable();
        alerts.dedup();
        for (member, currency, is_low) in alerts {
            self.accounts.get_account_mut(member).get_position_mut(currency).is_low = is_low;
            let (id, amount) =
                (derive_alert_id(self.block.round, currency), self.get_available(member, currency));
            let instruction = Instruction {
                currency,
                amount,
                ..Instruction::from_kind(id, Kind::BalanceAlert { is_low })
            };
            self.post_entry(|| Entry { debtor: member, instruction, outcome: Outcome::Recorded });
        }
    }
}
