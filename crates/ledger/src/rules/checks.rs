//! The one table of the checks that each kind of payment passes in each phase.
//!
//! The first check that fails gives the outcome. The deadline precedes the table, because it depends
//! on the bundle. The cap on open payments follows it, because it applies only to one that stays open.

use pelham_types::{AccountId, CurrencyCode, LinkLeg, OPERATOR, Outcome, client_protocol::Cursor};

use super::BlockContext;

/// An error is the outcome of a payment that fails the check.
pub(super) type Check = Result<(), Outcome>;

/// A kind of payment in one phase. The variants are the table's columns, in their order.
#[derive(Clone, Copy)]
pub(super) enum Stage {
    /// A member's transfer or return, or a queued transfer that need not wait.
    Transfer,
    /// The operator's positive amount funds the creditor, and its negative amount defunds it.
    Funding,
    /// The first entry of a reservation.
    Reservation,
    /// The first entry of a reservation to the operator.
    LiquidityRequest,
    /// The first entry of a queued transfer.
    QueuedTransfer,
    /// A leg of one debtor's link.
    LinkedTransfer,
    /// The first entry of a linked reservation.
    LinkedReservation,
    /// The settlement of a reservation. The debtor's controls no longer apply, or it could cancel.
    AcceptedReservation,
    /// The settlement of a liquidity request.
    AcceptedRequest,
    /// The settlement of a linked reservation, when all legs are open.
    CompleteLink,
    /// A queued payment in an offsetting run. A failure ends it.
    QueueEnd,
    /// The same payment, which a failure only holds back. The run itself checks all balances.
    QueueHold,
}

/// Whether a check applies in a stage.
#[derive(Clone, Copy)]
enum Cell {
    Never,
    Always,
    FromVersion5,
}

/// A payment, with what its checks need besides the ledger's state.
#[derive(Clone, Copy)]
pub(super) struct CheckedPayment<'a> {
    pub terms: &'a LinkLeg,
    pub earlier: EarlierDebits,
    /// `None` unless the payment is open.
    pub first_entry: Option<Cursor>,
    /// Whether the creditor is a debtor of the same link, and so has accepted its other legs.
    pub has_creditor_leg: bool,
}

/// The amounts in a payment's currency that are checked together with it, and not yet posted.
#[derive(Clone, Copy, Default)]
pub(super) struct EarlierDebits {
    /// Of all earlier payments of the debtor.
    pub total: i128,
    /// Of those to the same creditor.
    pub to_creditor: i128,
}

impl<'a> CheckedPayment<'a> {
    /// Returns a new payment that is checked alone.
    #[inline]
    pub fn new(terms: &'a LinkLeg) -> Self {
        let earlier = EarlierDebits::default();
        Self { terms, earlier, first_entry: None, has_creditor_leg: false }
    }

    /// Returns an open payment that is checked alone.
    #[inline]
    pub fn from_open(terms: &'a LinkLeg, first_entry: Cursor) -> Self {
        Self { first_entry: Some(first_entry), ..Self::new(terms) }
    }
}

impl<Index> BlockContext<'_, Index> {
    /// Runs the checks of `stage`. Each caller's `stage` is a constant, so only its column is compiled.
    #[inline(always)]
    pub(super) fn check_payment(&self, stage: Stage, payment: CheckedPayment) -> Check {
        use Cell::{Always as XX, FromVersion5 as V5, Never as __};
        macro_rules! run_checks {
            ($($cells:tt $check:expr;)*) => {$(
                let cells: [Cell; Stage::QueueHold as usize + 1] = $cells;
                match cells[stage as usize] {
                    Cell::Always => $check?,
                    Cell::FromVersion5 if self.has_version_5() => $check?,
                    _ => {}
                }
            )*};
        }
        let CheckedPayment { terms, earlier, first_entry, has_creditor_leg } = payment;
        run_checks! {
        //   first entry                  open payment
        //   Tr  Fu  Res Req QT  LT  LR   Res Req CL  QE  QH
            [__, __, __, __, __, __, __,  V5, V5, V5, V5, __] self.check_termination(terms, first_entry, stage);
            [__, __, XX, __, XX, XX, XX,  __, __, __, __, __] require(terms.debtor != OPERATOR, Outcome::NotAuthorized);
            [XX, XX, XX, __, XX, XX, XX,  __, __, __, __, __] self.check_terms(terms);
            [__, __, __, XX, __, __, __,  __, __, __, __, __] self.check_request_terms(terms);
            [XX, XX, XX, __, XX, XX, XX,  XX, __, XX, XX, __] self.check_statuses(terms);
            [XX, __, XX, XX, XX, XX, XX,  __, __, __, __, XX] self.check_freeze(terms);
            [XX, __, XX, __, XX, XX, XX,  __, __, __, __, XX] self.check_payment_limit(terms);
            [__, __, XX, __, __, __, __,  __, __, __, __, __] self.check_sign_off(terms);
            [__, __, __, __, XX, XX, __,  __, __, XX, V5, __] self.check_acceptance(terms, has_creditor_leg);
            [XX, XX, XX, XX, __, XX, XX,  __, __, __, __, __] self.check_funds(terms, earlier);
            [XX, __, XX, __, __, XX, XX,  __, __, __, __, __] self.check_floor(terms, earlier);
            [XX, __, XX, __, __, XX, XX,  __, __, __, __, XX] self.check_window_limits(terms, earlier);
            [XX, XX, __, __, __, XX, __,  XX, XX, XX, __, __] self.check_overflow(terms, earlier);
        }
        Ok(())
    }

    /// Checks the parties, the currency and the amount.
    #[inline]
    fn check_terms(&self, terms: &LinkLeg) -> Check {
        let &LinkLeg { debtor, creditor, currency, amount, .. } = terms;
        self.configuration.get_account(creditor).ok_or(Outcome::UnknownCreditor)?;
        require(self.balances.has_currency(currency), Outcome::UnknownCurrency)?;
        require(amount > 0 || (amount < 0 && debtor == OPERATOR), Outcome::InvalidAmount)?;
        require(creditor != debtor, Outcome::SelfTransfer)
    }

    fn check_request_terms(&self, &LinkLeg { currency, amount, .. }: &LinkLeg) -> Check {
        require(self.balances.has_currency(currency), Outcome::UnknownCurrency)?;
        require(amount != 0 && amount != i64::MIN, Outcome::InvalidAmount)
    }

    #[inline]
    fn check_statuses(&self, terms: &LinkLeg) -> Check {
        self.configuration.find_restriction(terms.debtor, terms.creditor).map_or(Ok(()), Err)
    }

    /// A negative amount is a request for funding, which debits nothing.
    #[inline]
    fn check_freeze(&self, terms: &LinkLeg) -> Check {
        let is_frozen = self.accounts.get_account(terms.debtor).is_frozen;
        require(!is_frozen || terms.amount < 0, Outcome::DebtorFrozen)
    }

    #[inline]
    fn check_payment_limit(&self, terms: &LinkLeg) -> Check {
        let position = self.accounts.get_account(terms.debtor).get_position(terms.currency);
        require(terms.amount <= position.payment_limit, Outcome::PaymentLimitExceeded)
    }

    fn check_sign_off(&self, terms: &LinkLeg) -> Check {
        let is_signed_off = self.accounts.get_account(terms.creditor).is_signed_off;
        require(!is_signed_off, Outcome::CreditorSignedOff)
    }

    /// Checks that the creditor can be paid without its answer.
    fn check_acceptance(&self, terms: &LinkLeg, has_creditor_leg: bool) -> Check {
        let needs_answer = self.get_acceptance_timeout_ms(terms.creditor).is_some();
        require(!needs_answer || has_creditor_leg, Outcome::AcceptanceRequired)
    }

    #[inline]
    fn check_funds(&self, terms: &LinkLeg, earlier: EarlierDebits) -> Check {
        require(self.get_remainder(terms, earlier) >= 0, Outcome::InsufficientFunds)
    }

    #[inline]
    fn check_floor(&self, terms: &LinkLeg, earlier: EarlierDebits) -> Check {
        let position = self.accounts.get_account(terms.debtor).get_position(terms.currency);
        let remainder = self.get_remainder(terms, earlier);
        require(remainder >= position.balance_floor.into(), Outcome::LimitExceeded)
    }

    /// Returns the available balance after the payment: the debtor's, or else the defunded member's.
    #[inline]
    fn get_remainder(&self, terms: &LinkLeg, earlier: EarlierDebits) -> i128 {
        let (member, debit) = match terms.debtor {
            OPERATOR => (terms.creditor, -i128::from(terms.amount)),
            member => (member, earlier.total + i128::from(terms.amount)),
        };
        i128::from(self.get_available(member, terms.currency)) - debit
    }

    /// Checks the creditor's balance, or that of the member whose request the operator funds.
    #[inline]
    fn check_overflow(&self, terms: &LinkLeg, earlier: EarlierDebits) -> Check {
        let (member, credit) = match terms.creditor {
            OPERATOR => (terms.debtor, -i128::from(terms.amount)),
            member => (member, earlier.to_creditor + i128::from(terms.amount)),
        };
        require(self.can_credit(member, terms.currency, credit), Outcome::BalanceOverflow)
    }

    /// Returns whether the balance of `account` can take `amount`.
    #[inline]
    pub(super) fn can_credit(
        &self,
        account: AccountId,
        currency: CurrencyCode,
        amount: i128,
    ) -> bool {
        i128::from(self.get_booked(account, currency)) + amount <= i64::MAX.into()
    }

    #[inline]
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
