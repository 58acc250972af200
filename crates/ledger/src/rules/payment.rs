//! Immediate payments and funding, and the checks that all kinds of payment share.
//!
//! Each check returns the outcome of a payment that fails it. The operator has no balance: its
//! positive amount funds the creditor, and its negative amount defunds it.

use pelham_types::{AccountId, Bundle, CurrencyCode, Instruction, LinkLeg, OPERATOR, Outcome};

use super::BlockContext;

pub(super) type Check = Result<(), Outcome>;

/// The amounts in a payment's currency that are checked together with it, and not yet posted.
#[derive(Clone, Copy, Default)]
pub(super) struct EarlierDebits {
    /// Of all earlier payments of the debtor.
    pub total: i128,
    /// Of those to the same creditor.
    pub to_creditor: i128,
}

impl<Index> BlockContext<'_, Index> {
    /// Decides a new, unexpired transfer or return.
    pub(super) fn decide_transfer(
        &mut self,
        bundle: &Bundle,
        instruction: &Instruction,
    ) -> Result<Outcome, Outcome> {
        let terms = LinkLeg::from_instruction(bundle.debtor, instruction);
        if let Some(timeout_ms) = self.get_acceptance_timeout_ms(terms.creditor)
            && terms.debtor != OPERATOR
        {
            return self.reserve_transfer(bundle, instruction, timeout_ms);
        }
        self.check_transfer(&terms).map(|()| Outcome::Settled)
    }

    /// Checks an immediate payment. Without controls and reservations, this is the rule of every
    /// earlier version too.
    #[inline]
    pub(super) fn check_transfer(&self, terms: &LinkLeg) -> Check {
        self.check_terms(terms)?;
        if terms.debtor != OPERATOR {
            self.check_controls(terms)?;
            self.check_debit(terms, EarlierDebits::default())?;
        } else if self.get_available(terms.creditor, terms.currency).saturating_add(terms.amount)
            < 0
        {
            return Err(Outcome::InsufficientFunds);
        }
        self.check_credit(terms.creditor, terms.currency, terms.amount.into())
    }

    /// Checks the parties, the currency and the amount.
    #[inline]
    pub(super) fn check_terms(&self, terms: &LinkLeg) -> Check {
        let &LinkLeg { debtor, creditor, currency, amount, .. } = terms;
        self.configuration.get_account(creditor).ok_or(Outcome::UnknownCreditor)?;
        require(self.balances.has_currency(currency), Outcome::UnknownCurrency)?;
        require(amount > 0 || (amount < 0 && debtor == OPERATOR), Outcome::InvalidAmount)?;
        require(creditor != debtor, Outcome::SelfTransfer)?;
        self.check_statuses(terms)
    }

    /// Checks a kind of payment that only members may make, up to the debtor's controls.
    pub(super) fn check_member_payment(&self, terms: &LinkLeg) -> Check {
        require(terms.debtor != OPERATOR, Outcome::NotAuthorized)?;
        self.check_terms(terms)?;
        self.check_controls(terms)
    }

    pub(super) fn check_statuses(&self, terms: &LinkLeg) -> Check {
        self.configuration.find_restriction(terms.debtor, terms.creditor).map_or(Ok(()), Err)
    }

    /// Checks the debtor's available balance, its floor and its window limits.
    #[inline]
    pub(super) fn check_debit(&self, terms: &LinkLeg, earlier: EarlierDebits) -> Check {
        let position = self.accounts.get_account(terms.debtor).get_position(terms.currency);
        let available = self.get_booked(terms.debtor, terms.currency) - position.reserved;
        let remainder = i128::from(available) - earlier.total - i128::from(terms.amount);
        require(remainder >= 0, Outcome::InsufficientFunds)?;
        require(remainder >= position.balance_floor.into(), Outcome::LimitExceeded)?;
        self.check_window_limits(terms, earlier)
    }

    /// Checks that the balance of `account` can take `amount`.
    #[inline]
    pub(super) fn check_credit(
        &self,
        account: AccountId,
        currency: CurrencyCode,
        amount: i128,
    ) -> Check {
        let balance = i128::from(self.get_booked(account, currency)) + amount;
        require(balance <= i64::MAX.into(), Outcome::BalanceOverflow)
    }

    pub(super) fn get_available(&self, account: AccountId, currency: CurrencyCode) -> i64 {
        self.get_booked(account, currency)
            - self.accounts.get_account(account).get_position(currency).reserved
    }

    #[inline]
    fn get_booked(&self, account: AccountId, currency: CurrencyCode) -> i64 {
        self.balances.get_balance(account, currency).unwrap_or(0)
    }
}

#[inline]
pub(super) fn require(condition: bool, rejection: Outcome) -> Check {
    condition.then_some(()).ok_or(rejection)
}
