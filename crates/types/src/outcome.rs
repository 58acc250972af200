//! The result of an instruction. A variant's index is its code in the history and in leaves.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

/// The result of a transfer ID. It never changes.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    /// The amount was moved.
    Settled,
    /// The debited balance was below the amount.
    InsufficientFunds,
    /// Ledger time, or the bundle's submission time, was after the bundle's expiry time or the
    /// payment's deadline.
    Expired,
    /// The creditor is not a member.
    UnknownCreditor,
    /// The configuration does not list the currency.
    UnknownCurrency,
    /// The amount is zero, or negative in a member's transfer.
    InvalidAmount,
    /// The creditor is the debtor.
    SelfTransfer,
    /// The credited balance would exceed 2^63 - 1.
    BalanceOverflow,
    /// The debtor's payments are suspended.
    DebtorSuspended,
    /// Payments to the creditor are suspended.
    CreditorSuspended,
    /// The creditor is no longer a member.
    CreditorRemoved,
    /// The instruction's [`Operation`](crate::Operation) changed the configuration.
    Applied,
    /// The instruction's operation does not fit the configuration, and changed nothing.
    InvalidOperation,
    /// The key, slot, marker or report has taken its id, or the answer or control has taken effect.
    Recorded,
    /// The notice is in its creditor's stream.
    Delivered,
    /// The debtor has closed the id, which never pays.
    Closed,
    /// The debtor has closed the id, because another payment has one of the request's references.
    Duplicate,
    /// The debtor has closed the id, because the return would exceed its original.
    ExcessReturn,
    /// The amount is reserved. A final outcome follows.
    Reserved,
    /// The payment waits for funds. A final outcome follows.
    Queued,
    /// The creditor has rejected the reservation.
    Rejected,
    /// The debtor has taken the payment out of the queue.
    Cancelled,
    /// Another leg of the link has failed.
    LinkedFailed,
    /// The payment would pass an outflow limit, a bilateral limit or the balance floor of its debtor,
    /// or its deadline is too far ahead. Or the account has too many window limits.
    LimitExceeded,
    /// The creditor accepts no reservations.
    CreditorSignedOff,
    /// The amount is above its debtor's limit for one payment.
    PaymentLimitExceeded,
    /// The debtor has frozen its account.
    DebtorFrozen,
    /// The debtor has too many reserved and queued payments, in all or to this creditor.
    TooManyOpenPayments,
    /// The creditor must accept each payment, which this kind does not allow.
    AcceptanceRequired,
    /// The answer names no payment that its signer can still end.
    NotOpen,
    /// The control is looser than the current one, and lacks the administrators' approvals.
    NotAuthorized,
    /// The operators have revoked or replaced the debtor's key while the payment was open.
    DebtorKeyRevoked,
    /// The operators have revoked or replaced the creditor's key while the payment was open.
    CreditorKeyRevoked,
}

impl Outcome {
    /// Returns whether no further entry completes this one.
    pub fn is_final(self) -> bool {
        !matches!(self, Self::Reserved | Self::Queued)
    }

    /// Returns whether a payment with this first outcome takes its keys.
    pub fn takes_keys(self) -> bool {
        self == Self::Settled || !self.is_final()
    }

    /// Returns the name that JSON and CSV use.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Settled => "settled",
            Self::InsufficientFunds => "insufficient_funds",
            Self::Expired => "expired",
            Self::UnknownCreditor => "unknown_creditor",
            Self::UnknownCurrency => "unknown_currency",
            Self::InvalidAmount => "invalid_amount",
            Self::SelfTransfer => "self_transfer",
            Self::BalanceOverflow => "balance_overflow",
            Self::DebtorSuspended => "debtor_suspended",
            Self::CreditorSuspended => "creditor_suspended",
            Self::CreditorRemoved => "creditor_removed",
            Self::Applied => "applied",
            Self::InvalidOperation => "invalid_operation",
            Self::Recorded => "recorded",
            Self::Delivered => "delivered",
            Self::Closed => "closed",
            Self::Duplicate => "duplicate",
            Self::ExcessReturn => "excess_return",
            Self::Reserved => "reserved",
            Self::Queued => "queued",
            Self::Rejected => "rejected",
            Self::Cancelled => "cancelled",
            Self::LinkedFailed => "linked_failed",
            Self::LimitExceeded => "limit_exceeded",
            Self::CreditorSignedOff => "creditor_signed_off",
            Self::PaymentLimitExceeded => "payment_limit_exceeded",
            Self::DebtorFrozen => "debtor_frozen",
            Self::TooManyOpenPayments => "too_many_open_payments",
            Self::AcceptanceRequired => "acceptance_required",
            Self::NotOpen => "not_open",
            Self::NotAuthorized => "not_authorized",
            Self::DebtorKeyRevoked => "debtor_key_revoked",
            Self::CreditorKeyRevoked => "creditor_key_revoked",
        }
    }
}
