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
    /// Ledger time, or the bundle's submission time, was after the bundle's expiry time.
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
    /// The key, slot or marker has taken its id.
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
    /// The payment would pass a limit of its debtor, or a cap on open payments.
    LimitExceeded,
    /// The creditor accepts no reservations.
    CreditorSignedOff,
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
        }
    }
}
