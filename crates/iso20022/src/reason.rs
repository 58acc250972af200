//! Reasons for rejection, from the ISO 20022 external code set `ExternalStatusReason1Code`.

use pelham_types::{AmountError, Outcome, ReasonCode};

/// Why a transaction is rejected.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reason {
    /// The debtor's balance is below the amount.
    InsufficientFunds,
    /// The transfer id is in use by another instruction.
    ConflictingId,
    /// The network does not settle the currency.
    UnknownCurrency,
    /// The amount has more decimal digits than its currency.
    TooManyDecimals,
    /// The amount is zero.
    ZeroAmount,
    /// The amount exceeds a limit for one payment, or it or the resulting balance 2^63 - 1 minor units.
    AmountTooLarge,
    /// The creditor is not a member.
    UnknownCreditor,
    /// The debtor is not the signing member, or it is also the creditor.
    Forbidden,
    /// The transfer reached a block after its expiry time.
    Expired,
    /// The message or the transaction is malformed.
    Malformed,
    /// The message is an advice or a copy, or is to be settled outside this ledger.
    NotSettlementInstruction,
    /// The settlement account is not an account of this ledger.
    UnknownAccount,
    /// Two elements name different banks for one role, or the chain of agents has a gap.
    IncorrectAgent,
    /// The amount contradicts the instructed amount, the charges or the exchange rate.
    WrongAmount,
    /// A total in the group header contradicts the transactions.
    WrongControlSum,
    /// The requested date or time is in the future, or two settlement dates differ.
    InvalidDate,
    /// The latest time for settlement has passed.
    DeadlinePassed,
    /// The debtor's or the creditor's account is suspended.
    BlockedAccount,
    /// The creditor's account is removed.
    ClosedAccount,
    /// The ledger has no settled payment that matches the original references.
    UnknownOriginal,
    /// The transaction lacks the element that identifies the payment.
    MissingElement,
    /// The creditor has rejected the payment with this code.
    ByCreditor(ReasonCode),
    /// The creditor has not answered before the deadline.
    AnswerTimeout,
    /// The creditor has signed off.
    CreditorOffline,
    /// The payment would pass a limit on the debtor's outflow or open payments, or its balance floor.
    LimitExceeded,
    /// The debtor has taken the payment out of the queue.
    Cancelled,
    /// Another leg of the link is rejected or missing.
    LinkFailed,
}

/// A reason, with a description for people.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{detail}")]
pub struct Rejection {
    /// The reason.
    pub reason: Reason,
    /// The offending value and the fix.
    pub detail: String,
}

impl Reason {
    /// Returns the four-character code.
    pub fn get_code(&self) -> &str {
        match self {
            Self::InsufficientFunds => "AM04",
            Self::ConflictingId => "AM05",
            Self::UnknownCurrency => "AM03",
            Self::TooManyDecimals => "CH20",
            Self::ZeroAmount => "AM01",
            Self::AmountTooLarge => "AM02",
            Self::UnknownCreditor => "CNOR",
            Self::Forbidden => "AG01",
            Self::Expired => "AB03",
            Self::Malformed => "FF01",
            Self::NotSettlementInstruction => "AG03",
            Self::UnknownAccount => "AC01",
            Self::IncorrectAgent => "AGNT",
            Self::WrongAmount => "AM09",
            Self::WrongControlSum => "AM10",
            Self::InvalidDate => "DT01",
            Self::DeadlinePassed => "TM01",
            Self::BlockedAccount => "AC06",
            Self::ClosedAccount => "AC04",
            Self::UnknownOriginal => "AG09",
            Self::MissingElement => "CH21",
            Self::ByCreditor(code) => str::from_utf8(&code.0).unwrap_or("MS03"),
            Self::AnswerTimeout => "AB05",
            Self::CreditorOffline => "AB08",
            Self::LimitExceeded => "AM14",
            Self::Cancelled => "DS02",
            Self::LinkFailed => "ED05",
        }
    }

    /// Returns the reason that a certified outcome implies, or `None` if it is no rejection.
    pub fn from_outcome(outcome: Outcome) -> Option<Self> {
        match outcome {
            Outcome::Settled | Outcome::Delivered | Outcome::Reserved | Outcome::Queued => None,
            Outcome::InsufficientFunds => Some(Self::InsufficientFunds),
            Outcome::Expired | Outcome::Closed => Some(Self::Expired),
            Outcome::Cancelled => Some(Self::Cancelled),
            Outcome::LinkedFailed => Some(Self::LinkFailed),
            Outcome::UnknownCreditor => Some(Self::UnknownCreditor),
            Outcome::UnknownCurrency => Some(Self::UnknownCurrency),
            Outcome::InvalidAmount => Some(Self::ZeroAmount),
            Outcome::SelfTransfer
            | Outcome::Rejected
            | Outcome::AcceptanceRequired
            | Outcome::NotOpen
            | Outcome::NotAuthorized => Some(Self::Forbidden),
            Outcome::CreditorSignedOff => Some(Self::CreditorOffline),
            Outcome::DebtorFrozen
            | Outcome::DebtorKeyRevoked
            | Outcome::CreditorKeyRevoked
            | Outcome::DebtorSuspended
            | Outcome::CreditorSuspended => Some(Self::BlockedAccount),
            Outcome::CreditorRemoved => Some(Self::ClosedAccount),
            Outcome::Recorded
            | Outcome::Duplicate
            | Outcome::Applied
            | Outcome::InvalidOperation => Some(Self::ConflictingId),
            Outcome::BalanceOverflow | Outcome::PaymentLimitExceeded => Some(Self::AmountTooLarge),
            Outcome::LimitExceeded | Outcome::TooManyOpenPayments => Some(Self::LimitExceeded),
            Outcome::ExcessReturn => Some(Self::WrongAmount),
        }
    }
}

impl Rejection {
    /// Combines `reason` and `detail`.
    pub fn new(reason: Reason, detail: impl Into<String>) -> Self {
        Self { reason, detail: detail.into() }
    }
}

/// Returns a rejection with the reason FF01.
pub(crate) fn reject_malformed(detail: impl Into<String>) -> Rejection {
    Rejection::new(Reason::Malformed, detail)
}

impl From<AmountError> for Rejection {
    fn from(error: AmountError) -> Self {
        let reason = match error {
            AmountError::MalformedCurrency(_) => Reason::UnknownCurrency,
            AmountError::Malformed(_) | AmountError::Refused { .. } => Reason::Malformed,
            AmountError::TooManyDecimals { .. } => Reason::TooManyDecimals,
            AmountError::TooLarge(_) => Reason::AmountTooLarge,
        };
        Self::new(reason, error.to_string())
    }
}
