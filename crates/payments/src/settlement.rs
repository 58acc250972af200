//! Results, in the form that all input formats share.

use std::{fmt, iter::Sum};

use bytes::Bytes;
use pelham_client::{CertifiedEntry, Transfer, TransferResult};
use pelham_iso20022::{
    PayloadContext, Payment, Reason, References, Rejection, format_time,
    pacs002::{LOST_KEY_DETAIL, Original, Status, TransactionStatus},
};
use pelham_types::{AccountId, Configuration, Entry, Kind, Outcome, Role, TransferId};
use serde::Serialize;

use crate::message::MAX_RETURN_COUNT;

/// Explains a conflict with an entry that leads to no payment.
pub const RECORD_CONFLICT: &str = "the id or a reference is in use by an earlier transaction, which may have settled; send that again to get its outcome";

/// The number of transfers with each kind of result.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct OutcomeCounts {
    /// Certified as settled.
    pub settled_count: u64,
    /// Those of `settled_count` that an earlier submission settled, so that this one moved no money.
    pub already_settled_count: u64,
    /// Notices that were certified, now or earlier.
    #[serde(skip_serializing_if = "is_zero")]
    pub delivered_count: u64,
    /// Reserved or queued: not paid, and not final.
    #[serde(skip_serializing_if = "is_zero")]
    pub open_count: u64,
    /// Rejected, by the ledger or before submission, including conflicts.
    pub rejected_count: u64,
    /// Without a certified outcome.
    pub unknown_count: u64,
}

fn is_zero(count: &u64) -> bool {
    *count == 0
}

impl OutcomeCounts {
    /// Counts one result.
    pub fn add_status(&mut self, status: &Status, is_already_settled: bool) {
        self.already_settled_count += u64::from(is_already_settled);
        match status {
            Status::Settled { .. } => self.settled_count += 1,
            Status::Delivered { .. } => self.delivered_count += 1,
            Status::Open { .. } => self.open_count += 1,
            Status::Rejected(_) => self.rejected_count += 1,
            Status::Pending => self.unknown_count += 1,
        }
    }
}

impl Sum for OutcomeCounts {
    fn sum<I: Iterator<Item = Self>>(items: I) -> Self {
        items.fold(Self::default(), |total, item| Self {
            settled_count: total.settled_count + item.settled_count,
            already_settled_count: total.already_settled_count + item.already_settled_count,
            delivered_count: total.delivered_count + item.delivered_count,
            open_count: total.open_count + item.open_count,
            rejected_count: total.rejected_count + item.rejected_count,
            unknown_count: total.unknown_count + item.unknown_count,
        })
    }
}

impl fmt::Display for OutcomeCounts {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            settled_count,
            already_settled_count,
            delivered_count,
            open_count,
            rejected_count,
            unknown_count,
        } = self;
        write!(formatter, "{} settled, ", settled_count - already_settled_count)?;
        if *already_settled_count > 0 {
            write!(formatter, "{already_settled_count} already settled, ")?;
        }
        if *delivered_count > 0 {
            write!(formatter, "{delivered_count} delivered, ")?;
        }
        if *open_count > 0 {
            write!(formatter, "{open_count} reserved or queued, ")?;
        }
        write!(formatter, "{rejected_count} rejected, {unknown_count} unknown")
    }
}

/// Returns the transfer that settles `payment`, but not after the Unix time `deadline_ms`.
pub fn build_transfer(payment: Payment, payload: Bytes, deadline_ms: Option<u64>) -> Transfer {
    let Payment { id, creditor, currency, amount } = payment;
    let transfer = Transfer::new(creditor, currency.code, amount).with_id(id).with_payload(payload);
    Transfer { expires_at_ms: deadline_ms, ..transfer }
}

/// Applies the creditor's check to the payload of the payment `transfer`, before `debtor` signs it.
pub fn check_attachment(
    configuration: &Configuration,
    debtor: AccountId,
    transfer: &Transfer,
) -> Result<(), String> {
    if transfer.payload.is_empty() {
        return Ok(());
    }
    let is_reserved = matches!(transfer.kind, Kind::Reservation { .. });
    let outcome = if is_reserved { Outcome::Reserved } else { Outcome::Settled };
    let entry = &Entry { debtor, instruction: transfer.to_bare_instruction(), outcome };
    let context = PayloadContext { configuration, entry, is_settled: !is_reserved };
    context.check_payload(None, &transfer.payload).map(drop).map_err(|contradiction| {
        format!("{contradiction}, so its creditor would not get it; correct or omit the payload")
    })
}

/// Returns whether `result` is the settlement of an earlier submission.
pub fn is_already_settled(result: &TransferResult) -> bool {
    matches!(result, TransferResult::Certified(entry)
        if entry.get_outcome() == Outcome::Settled && !entry.is_own())
}

/// Returns whether `entry` states an outcome, which a key, a marker and a duplicate only point to.
pub fn has_outcome(entry: &CertifiedEntry) -> bool {
    !matches!(entry.get_entry().get_role(), Role::Key | Role::Marker)
        && entry.get_outcome() != Outcome::Duplicate
}

/// Returns what a user needs to know about any result but a new settlement.
pub fn explain_result(result: &TransferResult, is_already_settled: bool) -> Option<String> {
    match get_status(result) {
        Status::Settled { time_ms, .. } => is_already_settled.then(|| describe_repeat(time_ms)),
        Status::Pending if let TransferResult::Unverified(original) = result => {
            Some(format!("{LOST_KEY_DETAIL}: {}", describe_entry(original)))
        }
        Status::Delivered { .. } => None,
        Status::Open { .. } => Some(
            "not paid yet; the stream gets the final outcome, and so does this request if it is sent again".into(),
        ),
        Status::Pending => Some(
            "no certified outcome arrived and the transfer may still settle; submit it again with the same id".into(),
        ),
        Status::Rejected(rejection) => Some(rejection.detail),
    }
}

/// Describes a transfer that an earlier submission settled at `time_ms`.
pub fn describe_repeat(time_ms: u64) -> String {
    format!("already settled at {}; this submission moved no money", format_time(time_ms))
}

/// Explains why a look-up of `id`, whose entry is no payment, gives no outcome.
pub fn describe_record(id: TransferId) -> String {
    format!(
        "id {id} is no transfer id, but a record that names no payment; a payment with this \
         reference may have settled, so look that up by the element that its debtor has registered, such as its UETR"
    )
}

/// Returns the outcome's name, or that of a result without an outcome, such as `conflict`.
pub fn get_result_name(result: &TransferResult) -> &'static str {
    match result {
        TransferResult::Certified(entry) | TransferResult::Open(entry) => {
            entry.get_entry().get_outcome_name()
        }
        TransferResult::Conflict(_) => "conflict",
        TransferResult::Unverified(_) => "unverified",
        TransferResult::NoCreditorKey => "no_creditor_key",
        TransferResult::Unknown => "unknown",
    }
}

/// Returns the ISO 20022 status of `result`.
pub fn get_status(result: &TransferResult) -> Status {
    match result {
        TransferResult::Certified(entry) if is_delivered(entry.get_entry()) => {
            Status::Delivered { location: entry.get_cursor() }
        }
        TransferResult::Certified(entry) | TransferResult::Open(entry) => {
            match find_reason(entry) {
                None if !entry.get_outcome().is_final() => Status::Open {
                    location: entry.get_cursor(),
                    is_queued: entry.get_outcome() == Outcome::Queued,
                },
                None => Status::Settled {
                    location: entry.get_cursor(),
                    time_ms: entry.get_header().time_ms,
                },
                Some(reason) if entry.get_outcome() == Outcome::ExcessReturn => {
                    let detail = format!(
                        "the return exceeds what is left of its original, or follows one without a RtrId or \
                     {MAX_RETURN_COUNT} others; a new attempt needs a new RtrId"
                    );
                    Status::Rejected(Rejection::new(reason, detail))
                }
                Some(reason) => {
                    let detail = format!("{}; a new attempt needs a new id", describe_entry(entry));
                    Status::Rejected(Rejection::new(reason, detail))
                }
            }
        }
        TransferResult::Conflict(entry) if !has_outcome(entry) => {
            Status::Rejected(Rejection::new(Reason::ConflictingId, RECORD_CONFLICT))
        }
        TransferResult::Conflict(original) => {
            let original = describe_entry(original);
            let detail =
                format!("the id or a reference was used with other values or content: {original}");
            Status::Rejected(Rejection::new(Reason::ConflictingId, detail))
        }
        TransferResult::NoCreditorKey => Status::Rejected(Rejection::new(
            Reason::BlockedAccount,
            "the creditor's key is revoked; the id is unused, so submit it again once the key is replaced",
        )),
        TransferResult::Unverified(_) | TransferResult::Unknown => Status::Pending,
    }
}

/// Returns the answer to the transaction `id` with `references`.
pub(crate) fn build_status(
    references: References,
    id: TransferId,
    result: &TransferResult,
) -> TransactionStatus {
    let status = TransactionStatus::new(references, Some(id), get_status(result));
    match result {
        TransferResult::Certified(entry) | TransferResult::Open(entry) => {
            TransactionStatus { is_repeat: !entry.is_own(), ..status }
        }
        TransferResult::Conflict(entry) | TransferResult::Unverified(entry) => {
            let is_content_unverified = matches!(result, TransferResult::Unverified(_));
            TransactionStatus {
                original: describe_original(entry),
                is_content_unverified,
                ..status
            }
        }
        TransferResult::NoCreditorKey | TransferResult::Unknown => status,
    }
}

/// Returns the outcome and the location of `entry`, for the answer to its duplicate.
pub(crate) fn describe_original(entry: &CertifiedEntry) -> Option<Original> {
    let (location, is_open) = (entry.get_cursor(), !entry.get_outcome().is_final());
    has_outcome(entry).then_some(Original { location, reason: find_reason(entry), is_open })
}

/// Returns why the payment of `entry` is rejected, if it is.
fn find_reason(entry: &CertifiedEntry) -> Option<Reason> {
    let Kind::Completion { reason_code, .. } = entry.get_entry().instruction.kind else {
        return Reason::from_outcome(entry.get_outcome());
    };
    match (entry.get_outcome(), entry.get_first_entry().get_entry().instruction.kind) {
        (Outcome::Expired, Kind::QueuedTransfer { .. }) => Some(Reason::InsufficientFunds),
        (Outcome::Expired, Kind::LinkedReservation { .. }) => Some(Reason::LinkFailed),
        (Outcome::Expired, _) => Some(Reason::AnswerTimeout),
        (outcome, _) => reason_code.map(Reason::ByCreditor).or(Reason::from_outcome(outcome)),
    }
}

/// Returns whether `entry` is a delivered notice of any release.
pub fn is_delivered(entry: &Entry) -> bool {
    entry.get_outcome_name() == Outcome::Delivered.get_name()
}

fn describe_entry(entry: &CertifiedEntry) -> String {
    let (outcome, header) = (entry.get_entry().get_outcome_name(), entry.get_header());
    format!("{outcome} at height {} on {}", header.height, format_time(header.time_ms))
}

/// Cuts the middle out of a long message, which is where it quotes an oversized value.
pub fn shorten_message(message: String) -> String {
    const KEPT_BYTES: usize = 200;
    if message.len() <= 2 * KEPT_BYTES {
        return message;
    }
    let start = &message[..message.floor_char_boundary(KEPT_BYTES)];
    let end = &message[message.ceil_char_boundary(message.len() - KEPT_BYTES)..];
    format!("{start}...{end}")
}
