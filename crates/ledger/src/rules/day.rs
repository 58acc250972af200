//! Business days. A day ends before the first block with another date, and before a decrease of
//! ledger time. Its reports are entries of that block, so receipts prove them for ever.

use borsh::{BorshDeserialize, BorshSerialize};
use pelham_types::{
    AccountId, CurrencyCode, Entry, Height, Instruction, Kind, OPERATOR, Outcome, Posting,
    Turnover, derive_day_id,
};

use super::BlockContext;

/// The open day. No two days have the same `date` and `reset_count`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct BusinessDay {
    date: u32,
    reset_count: u32,
    number: u32,
    first_height: Height,
}

impl BusinessDay {
    fn build_report(
        &self,
        debtor: AccountId,
        currency: CurrencyCode,
        amount: i64,
        kind: Kind,
    ) -> Entry {
        let id = derive_day_id(self.date, self.reset_count, currency);
        let instruction = Instruction { currency, amount, ..Instruction::from_kind(id, kind) };
        Entry { debtor, instruction, outcome: Outcome::Recorded }
    }
}

impl<Index> BlockContext<'_, Index> {
    /// Opens the day of this block, and returns the reports of the one that has ended, if any.
    pub(super) fn advance_day(&mut self) -> Vec<Entry> {
        let has_days = !self.configuration.cutovers.is_empty();
        let Some(state) = self.rule_state.as_mut().filter(|_| has_days) else { return Vec::new() };
        let date = self.configuration.get_business_date(self.time_ms);
        let reset_count = state.clock.get_decrease_heights().len() as u32;
        if state.day.is_some_and(|day| (day.date, day.reset_count) == (date, reset_count)) {
            return Vec::new();
        }
        let number = state.day.map_or(1, |day| day.number + 1);
        let day = BusinessDay { date, reset_count, number, first_height: self.block.round };
        state.day.replace(day).map_or_else(Vec::new, |ended| self.close_day(ended))
    }

    #[inline]
    pub(super) fn add_to_day_totals(&mut self, Posting { account, currency, amount }: Posting) {
        if self.rule_state.as_ref().is_some_and(|state| state.day.is_some()) {
            self.accounts
                .get_account_mut(account)
                .get_position_mut(currency)
                .day_totals
                .add_posting(amount);
        }
    }

    fn close_day(&mut self, day: BusinessDay) -> Vec<Entry> {
        let BusinessDay { date: business_date, number: day_number, first_height, .. } = day;
        let mut reports = Vec::new();
        for (member, balances) in (0..).map(AccountId).zip(self.balances.iter_members()) {
            for (currency, &balance) in
                self.configuration.currencies.iter().map(|x| x.code).zip(balances)
            {
                let turnover = self.accounts.get_account(member).get_position(currency).day_totals;
                if turnover != Turnover::default() {
                    let position = self.accounts.get_account_mut(member).get_position_mut(currency);
                    position.day_totals = Turnover::default();
                } else if balance == 0 {
                    continue;
                }
                reports.push(day.build_report(
                    member,
                    currency,
                    balance,
                    Kind::DayTotals { business_date, turnover },
                ));
            }
        }
        let last_height = self.block.round - 1;
        let kind = Kind::DayEnd { business_date, day_number, first_height, last_height };
        reports.push(day.build_report(OPERATOR, Instruction::NO_CURRENCY, 0, kind));
        reports
    }
}
