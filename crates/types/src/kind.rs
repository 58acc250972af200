//! What an instruction does. A variant's index is its code in encodings and leaves.

use borsh::{BorshDeserialize, BorshSerialize};
use pelham_crypto::Digest;
use serde::{Deserialize, Serialize};

use crate::TransferId;

/// The kind of an [`Instruction`](crate::Instruction), with the fields that only this kind has.
///
/// Execution skips a kind that the active rules lack, and leaves its id unused. Rule version 4 has
/// the kinds from `Transfer` to `Close`.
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
    /// Reserves the amount until the creditor answers, `link` is complete, or `deadline_ms` passes.
    Reservation { deadline_ms: u64, link: Option<Link> },
    /// A transfer that waits for funds until `deadline_ms`.
    QueuedTransfer { deadline_ms: u64, is_urgent: bool },
    /// A transfer that settles together with the other legs of `link`, or not at all.
    LinkedTransfer { link: Link },
    /// Settles the reservation `payment_id`, whose debtor is this instruction's creditor.
    Accept { payment_id: TransferId },
    /// Releases such a reservation, with an ISO 20022 status reason.
    Reject {
        payment_id: TransferId,
        #[serde(with = "hex")]
        reason_code: [u8; 4],
    },
    /// Takes the debtor's payment `payment_id` out of the queue.
    Cancel { payment_id: TransferId },
    /// Sets `control` on the debtor's account.
    SetControl { control: Control },
    /// The final outcome of the reserved or queued payment with this id. Only the ledger writes it.
    Completion,
    /// The end of the business day that is `business_date` days after 1970-01-01. Only the ledger
    /// writes it.
    DayEnd { business_date: u32 },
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

/// Payments that settle in one block, or not at all.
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
#[serde(deny_unknown_fields)]
pub struct Link {
    /// The hash of all legs' debtors, ids, creditors, currencies and amounts.
    pub digest: Digest,
    /// The number of legs.
    pub leg_count: u8,
}

/// A restriction on an account. A limit is the instruction's amount in its currency.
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
pub enum Control {
    /// The largest payment.
    PaymentLimit,
    /// The largest net outflow within `window_ms`.
    OutflowLimit { window_ms: u32 },
    /// The largest net outflow to the instruction's creditor within `window_ms`.
    BilateralLimit { window_ms: u32 },
    /// The lowest available balance after a payment.
    BalanceFloor,
    /// Whether all debits are refused.
    Freeze { is_frozen: bool },
    /// Whether every incoming payment needs the member's acceptance.
    Acceptance { is_required: bool },
    /// Whether new reservations to the member are refused.
    SignOff { is_signed_off: bool },
}

impl Kind {
    /// The length of the longest encoding.
    pub const MAX_ENCODED_BYTES: usize = 44;

    /// Returns whether this is [`Kind::Legacy`].
    pub fn is_legacy(&self) -> bool {
        *self == Self::Legacy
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
        )
    }

    /// Returns the id of the payment to which this key or slot belongs.
    pub fn get_keyed_payment_id(&self) -> Option<TransferId> {
        match *self {
            Self::Key { payment_id } | Self::Slot { payment_id } => Some(payment_id),
            _ => None,
        }
    }

    /// Returns whether this is a key or a slot.
    pub fn is_key(&self) -> bool {
        self.get_keyed_payment_id().is_some()
    }
}
