//! Makes the ledger refuse a second spelling of a row's id.
//!
//! Each row is sent with a [`Guard`] whose id follows from the canonical form of the row's id, and
//! from its creditor, currency and amount. The guard names the exact transfer id. If that transfer
//! ends without paying, the next spelling takes the next guard id of a chain, so at most one
//! spelling pays. See `journal/respelled-csv-ids.md`.

use pelham_client::{CertifiedEntry, Guard, PendingTransfer, Transfer, TransferResult};
use pelham_iso20022::{derive_custom_id, format_time};
use pelham_types::{Outcome, TransferId};

use super::{canonical_id::list_canonical_forms, date_serial::parse_serial, row::CheckedRow};
use crate::{
    Submission,
    identity::{Values, follow_records, get_values},
    ledger::{Ledger, Unavailable, encode_value},
};

/// The first byte of a guard's payload, which continues with the transfer id.
const FORMAT_VERSION: u8 = 16;

/// What the ledger holds under a chain of guard ids.
pub(super) enum GuardState {
    /// No spelling has paid or can pay. This is the first unused id of the chain.
    Unused(TransferId),
    /// The guard names the row's own id.
    Own,
    /// The settlement of another spelling, or its guard if it may still settle.
    Taken(CertifiedEntry),
}

/// Returns the first id of each of `row`'s chains. A date serial also has the chain of its date.
pub(super) fn list_guard_ids(row: &CheckedRow) -> Vec<TransferId> {
    derive_guard_ids(&row.reference, row.get_values())
}

/// Like [`list_guard_ids`] for any payment whose id is `reference`.
pub(super) fn derive_guard_ids(reference: &str, values: Values) -> Vec<TransferId> {
    let derive_id = |form: String| derive_custom_id("pelham/spelling/first", &(form, values));
    let date_forms = parse_serial(reference).map(|time| list_canonical_forms(&time.to_string()));
    list_canonical_forms(reference)
        .into_iter()
        .chain(date_forms.unwrap_or_default())
        .map(derive_id)
        .collect()
}

pub(super) fn build_guard(guard_id: TransferId, transfer_id: TransferId) -> Guard {
    Guard { id: guard_id, payload: encode_value(FORMAT_VERSION, &transfer_id) }
}

/// Appends the guards with `guard_ids` to those of `transfer`.
pub(crate) fn add_guards(mut transfer: Transfer, guard_ids: &[TransferId]) -> Transfer {
    transfer.guards.extend(guard_ids.iter().map(|id| build_guard(*id, transfer.id)));
    transfer
}

/// Follows the chain that starts at `guard_id`, for the payment `own_id` with `values`.
pub(super) async fn fetch_guard_state(
    ledger: &Ledger<'_>,
    own_id: TransferId,
    values: Values,
    mut guard_id: TransferId,
) -> Result<GuardState, Unavailable> {
    while let Some(guard) = ledger.find_entry(guard_id, 0).await? {
        // Without the payload's key, the guard may be that of any spelling.
        let Some(holder_id) = ledger.fetch_value::<TransferId>(&guard, FORMAT_VERSION).await?
        else {
            return Ok(GuardState::Taken(guard));
        };
        if holder_id == own_id {
            return Ok(GuardState::Own);
        }
        let Some(holder) = ledger.find_entry(holder_id, 0).await? else {
            return Ok(GuardState::Taken(guard));
        };
        if let Some(entry) = find_payment(ledger, values, holder).await? {
            return Ok(GuardState::Taken(entry));
        }
        guard_id = derive_custom_id("pelham/spelling/next", &guard_id);
    }
    Ok(GuardState::Unused(guard_id))
}

/// Returns the settlement with `values` that `holder` is or leads to, or `holder` if it
/// is the record of a transaction whose outcome is unknown.
pub(super) async fn find_payment(
    ledger: &Ledger<'_>,
    values: Values,
    holder: CertifiedEntry,
) -> Result<Option<CertifiedEntry>, Unavailable> {
    let Ok(entry) = follow_records(ledger, holder.clone()).await? else { return Ok(Some(holder)) };
    let is_paid = entry.get_outcome() == Outcome::Settled
        && values == get_values(&entry.get_entry().instruction);
    Ok((is_paid || entry.get_entry().is_record()).then_some(entry))
}

/// Sends `row` again after one of its guard ids was in use. The inner error is the entry of another
/// spelling that prevents that, which `has_intact_ids` rules out.
pub(super) async fn settle_blocked_row(
    submission: &Submission,
    ledger: &Ledger<'_>,
    row: &CheckedRow,
    has_intact_ids: bool,
) -> Result<Result<TransferResult, CertifiedEntry>, Unavailable> {
    let mut transfers = [row.to_transfer()];
    submission.resolve_ids(&mut transfers).await.ok_or(Unavailable)?;
    let [transfer] = transfers;
    loop {
        // An id that has an entry cannot pay, and needs no guard to get its outcome.
        let is_used = ledger.find_entry(transfer.id, 0).await?.is_some();
        let mut guard_ids = Vec::new();
        for first_id in list_guard_ids(row).into_iter().filter(|_| !is_used) {
            match fetch_guard_state(ledger, transfer.id, row.get_values(), first_id).await? {
                GuardState::Unused(id) => guard_ids.push(id),
                GuardState::Taken(entry) if !has_intact_ids => return Ok(Err(entry)),
                GuardState::Own | GuardState::Taken(_) => {}
            }
        }
        let pending = submission.start_transfer(add_guards(transfer.clone(), &guard_ids)).await;
        if let Some(result) =
            wait_unless_blocked(submission, transfer.id, pending, &guard_ids).await
        {
            return Ok(Ok(submission.resolve_conflict(ledger, result).await));
        }
    }
}

/// Returns the result of `pending`, which has the transfer `id`, or `None` if one of its `guard_ids` was in use.
/// A conflict still needs [`Submission::resolve_conflict`].
pub(crate) async fn wait_unless_blocked(
    submission: &Submission,
    id: TransferId,
    pending: Option<PendingTransfer>,
    guard_ids: &[TransferId],
) -> Option<TransferResult> {
    match submission.wait_for_entry(pending).await {
        TransferResult::Conflict(entry)
            if guard_ids.contains(&entry.get_entry().instruction.id) =>
        {
            let is_answered = submission.discard_blocked_attempts(id, &entry).await.is_some();
            (!is_answered).then_some(TransferResult::Unknown)
        }
        result => Some(result),
    }
}

/// Explains why the row with the id `reference` is not paid. `spelling` is the id of `entry`, if known.
pub(super) fn describe_other_spelling(
    reference: &str,
    entry: &CertifiedEntry,
    spelling: Option<&str>,
) -> String {
    let (id, time_ms) = (entry.get_entry().instruction.id, entry.get_header().time_ms);
    let spelling = spelling.map_or(id.to_string(), |text| format!("{text:?}"));
    let event = match entry.get_entry().is_record() {
        true => "may have been sent with another spelling of its id".into(),
        false => format!("settled with the id {spelling}"),
    };
    format!(
        "the same payment {event} at {}, and {reference:?} would pay again; restore the ids, or \
         pass --intact-ids if they are right",
        format_time(time_ms)
    )
}
