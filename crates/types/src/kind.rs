//! What an instruction does. A variant's index is its code in encodings and leaves.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{AccountId, Control, Link, ReasonCode, TransferId, Turnover, client_protocol::Cursor};

/// The kind of an [`Instruction`](crate::Instruction), with the fields that only this kind has.
///
/// Execution skips a kind that the active rules lack, and leaves its id unused. Rule version 4 has
/// all kinds but `Extension`.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
#[allow(missing_docs, reason = "the variants document their fields")]
pub enum Kind {
    /// Any instruction of releases 0.1.0 to 0.6.0. [`Entry::get_role`](crate::Entry::get_role) tells
    /// what it meant.
    #[default]
    Legacy,
    /// Pays the creditor at once, or is rejected. The operator's funds or defunds the creditor.
    Transfer,
    /// A transfer that pays back the creditor's payment `original_id`, by the debtor's own claim.
    Return { original_id: TransferId },
    /// Carries its payload to the creditor, and moves no money.
    Notice,
    /// Commits to its bundle's [`Operation`](crate::Operation).
    Operation,
    /// Publishes `value` under the id. It never expires.
    Marker {
        #[serde(with = "hex")]
        value: [u8; 16],
    },
    /// A further id of the payment `payment_id`, which it follows in their group.
    Key { payment_id: TransferId },
    /// A key with an amount in its payment's currency, which it does not post.
    Slot { payment_id: TransferId },
    /// Uses up the id without paying. It never expires.
    Close { reason: CloseReason },
    /// Reserves the amount until the creditor answers or `deadline_ms` passes. If the creditor is the
    /// operator, a positive amount requests defunding, and a negative one funding.
    Reservation { deadline_ms: u64 },
    /// A transfer that waits for funds until `deadline_ms`.
    QueuedTransfer { deadline_ms: u64, is_urgent: bool },
    /// A transfer that settles together with the other legs of `link`, or not at all. They are
    /// consecutive groups of one bundle.
    LinkedTransfer { link: Link },
    /// Reserves the amount until all legs of `link` are reserved, or a deadline of one passes.
    ///
    /// The legs form a ring, and each names the debtors of its neighbors. So no other member can add
    /// a leg, although `link` is public.
    LinkedReservation {
        deadline_ms: u64,
        link: Link,
        leg_index: u8,
        previous_debtor: AccountId,
        next_debtor: AccountId,
    },
    /// Settles the reservation `payment_id` at `first_entry`, whose debtor is this instruction's
    /// creditor, and whose currency and amount this instruction repeats.
    Accept { payment_id: TransferId, first_entry: Cursor },
    /// Releases such a reservation.
    Reject { payment_id: TransferId, first_entry: Cursor, reason_code: ReasonCode },
    /// Takes the debtor's payment `payment_id` at `first_entry` out of the queue. The instruction
    /// repeats its creditor, currency and amount.
    Cancel { payment_id: TransferId, first_entry: Cursor },
    /// Sets `control` on the debtor's account.
    SetControl { control: Control },
    /// The final outcome of the reserved or queued payment at `first_entry`, whose id, parties,
    /// currency and amount it repeats. Only the ledger writes this and the next three kinds.
    Completion { first_entry: Cursor, reason_code: Option<ReasonCode> },
    /// The debtor's postings in one currency on a business day. The amount is its closing balance.
    DayTotals { business_date: u32, turnover: Turnover },
    /// The end of the business day that is `business_date` days after 1970-01-01.
    DayEnd { business_date: u32, day_number: u32, first_height: u64, last_height: u64 },
    /// The debtor's available balance, which is the amount, has crossed its alert threshold.
    BalanceAlert { is_low: bool },
    /// A kind that a later rule version defines. This program can store it and ACK its batch, so
    /// validators can be upgraded one at a time.
    Extension {
        code: u8,
        #[serde(with = "hex")]
        fields: [u8; 42],
    },
}

/// Why a [`Kind::Close`] uses up its id.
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
#[serde(rename_all = "snake_case", deny_unknown_fields)]
#[allow(missing_docs, reason = "the variants document their fields")]
pub enum CloseReason {
    /// The debtor wants a final answer for the id.
    Resolved,
    /// The request's key `related_id`, or an earlier payment under that id, is in use.
    Duplicate { related_id: TransferId },
    /// The return would exceed its original.
    ExcessReturn,
}

impl Kind {
    /// The length of the longest encoding.
    pub const MAX_ENCODED_BYTES: usize = 47;

    /// Returns whether this is [`Kind::Legacy`].
    #[inline]
    pub fn is_legacy(&self) -> bool {
        matches!(self, Self::Legacy)
    }

    /// Returns whether this kind orders money to be moved.
    pub fn is_payment(&self) -> bool {
        matches!(
            self,
            Self::Transfer
                | Self::Return { .. }
                | Self::Reservation { .. }
                | Self::QueuedTransfer { .. }
                | Self::LinkedTransfer { .. }
                | Self::LinkedReservation { .. }
        )
    }

    /// Returns whether this kind ends an open payment.
    #[inline]
    pub fn is_answer(&self) -> bool {
        matches!(self, Self::Accept { .. } | Self::Reject { .. } | Self::Cancel { .. })
    }

    /// Returns whether this kind answers or stops payments. Without a payload, it never waits behind them.
    #[inline]
    pub fn has_priority(&self) -> bool {
        self.is_answer() || matches!(self, Self::Close { .. } | Self::SetControl { .. })
    }

    /// Returns whether only the ledger writes this kind.
    #[inline]
    pub fn is_derived(&self) -> bool {
        matches!(
            self,
            Self::Completion { .. }
                | Self::DayTotals { .. }
                | Self::DayEnd { .. }
                | Self::BalanceAlert { .. }
        )
    }

    /// Returns the id of the payment to which this key or slot belongs.
    #[inline]
    pub fn get_keyed_payment_id(&self) -> Option<TransferId> {
        match *self {
            Self::Key { payment_id } | Self::Slot { payment_id } => Some(payment_id),
            _ => None,
        }
    }

    /// Returns whether this is a key or a slot.
    #[inline]
    pub fn is_key(&self) -> bool {
        self.get_keyed_payment_id().is_some()
    }
}
