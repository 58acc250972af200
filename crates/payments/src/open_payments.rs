//! Reserved and queued payments: their current state, and the requests that end them.
//!
//! Whatever becomes of an answer or a cancellation, its result is the payment's own outcome. So a
//! repeated, late or concurrent one needs no case of its own.

use pelham_client::{CertifiedEntry, Transfer, TransferResult};
use pelham_types::{AccountId, Kind, Outcome, ReasonCode, Role, TransferId};

use crate::{Ledger, Unavailable, ledger::confirm_read, links::find_keyed_entry};

/// Returns the completion of `entry` if that is an open payment's first entry and has one, and
/// otherwise `entry`.
pub(crate) async fn find_latest_entry(
    ledger: &impl Ledger,
    entry: CertifiedEntry,
) -> Result<CertifiedEntry, Unavailable> {
    if entry.get_outcome().is_final() {
        return Ok(entry);
    }
    let (debtor, id) = entry.get_payment_key();
    let lookup = ledger.find_entry(debtor.to_completion_range(), id, entry.get_header().height);
    Ok(match Box::pin(lookup).await? {
        Some(completion) => completion.with_first_entry(entry),
        None => entry,
    })
}

/// Replaces an open payment's result by its final one, if it has one or the terms wait for it.
pub async fn finish_open_payment(ledger: &impl Ledger, result: TransferResult) -> TransferResult {
    match refresh_open_payment(ledger, result).await {
        TransferResult::Open(first) if ledger.get_terms().waits_for(first.get_entry()) => {
            Box::pin(wait_for_open_payment(ledger, &first)).await
        }
        result => result,
    }
}

/// Replaces an open payment's result by its current one, unless this request has just opened it. The
/// payment of a retry may have ended long ago.
pub(crate) async fn refresh_open_payment(
    ledger: &impl Ledger,
    result: TransferResult,
) -> TransferResult {
    match result {
        TransferResult::Open(first) if !first.is_own() => {
            convert_latest_entry(Box::pin(find_latest_entry(ledger, first)).await)
        }
        result => result,
    }
}

/// Waits for the final result of the open payment `first`, or else returns [`confirm_open_payment`].
pub(crate) async fn wait_for_open_payment(
    ledger: &impl Ledger,
    first: &CertifiedEntry,
) -> TransferResult {
    match ledger.wait_for_completion(first, 0).await {
        Ok(completion) => TransferResult::Certified(completion),
        Err(Unavailable) => Box::pin(confirm_open_payment(ledger, first)).await,
    }
}

/// Returns the result of `first` after a wait for it has ended. That is no evidence, because the client may
/// have been cut off, so the payment is open only if a new read shows it.
pub(crate) async fn confirm_open_payment(
    ledger: &impl Ledger,
    first: &CertifiedEntry,
) -> TransferResult {
    let completion = ledger.find_late_completion(first).await;
    convert_latest_entry(completion.map(|entry| entry.unwrap_or_else(|| first.clone())))
}

fn convert_latest_entry(latest: Result<CertifiedEntry, Unavailable>) -> TransferResult {
    latest.map_or(TransferResult::Unknown, |entry| TransferResult::Certified(entry).separate_open())
}

/// Returns the first entry of the payment `id` of `debtor`, if the member is one of its parties. Only its own
/// payment is also found by a key, because another debtor could repeat that in a later payload.
pub async fn find_payment(
    ledger: &impl Ledger,
    debtor: AccountId,
    id: TransferId,
) -> Result<Option<CertifiedEntry>, Unavailable> {
    let find_entry = || async move {
        match debtor == ledger.get_member() {
            true => find_keyed_entry(ledger, debtor, id).await,
            false => ledger.find_entry(debtor, id, 0).await,
        }
    };
    let entry = confirm_read(ledger, find_entry, Option::is_none).await?;
    Ok(entry.filter(|certified| {
        let entry = certified.get_entry();
        entry.get_role() == Role::Payment && entry.has_party(ledger.get_member())
    }))
}

/// Returns whether `first` is a reservation that `member` can accept or reject.
pub fn awaits_answer_of(first: &CertifiedEntry, member: AccountId) -> bool {
    let entry = first.get_entry();
    entry.outcome == Outcome::Reserved
        && entry.instruction.creditor == member
        && !matches!(entry.instruction.kind, Kind::LinkedReservation { .. })
}

/// Rejects the incoming payment `first` with `reason_code`, or else accepts it, and returns its final
/// outcome. A payment that awaits no answer of the member only gets its current outcome.
pub async fn answer_payment(
    ledger: &impl Ledger,
    first: CertifiedEntry,
    reason_code: Option<ReasonCode>,
) -> TransferResult {
    let is_answerable = awaits_answer_of(&first, ledger.get_member());
    let request = is_answerable.then(|| Transfer::new_answer(&first, reason_code));
    end_payment(ledger, first, request).await
}

/// Takes the member's payment `first` out of the queue, and returns its final outcome. Any other
/// payment only gets its current outcome.
pub async fn cancel_payment(ledger: &impl Ledger, first: CertifiedEntry) -> TransferResult {
    let is_cancellable =
        first.get_outcome() == Outcome::Queued && first.get_entry().debtor == ledger.get_member();
    let request = is_cancellable.then(|| Transfer::new_cancellation(&first));
    end_payment(ledger, first, request).await
}

async fn end_payment(
    ledger: &impl Ledger,
    first: CertifiedEntry,
    request: Option<Transfer>,
) -> TransferResult {
    convert_latest_entry(match request {
        None => find_latest_entry(ledger, first).await,
        Some(request) => submit_ending_request(ledger, first, request).await,
    })
}

/// Submits the answer or cancellation `request`, and returns the completion of its payment `first`.
///
/// All such requests for one payment share an id. If an ineffective one has used that up, such as one
/// whose bundle has expired in a halt, this one takes a new id. The ledger ends a payment only once.
async fn submit_ending_request(
    ledger: &impl Ledger,
    first: CertifiedEntry,
    request: Transfer,
) -> Result<CertifiedEntry, Unavailable> {
    let mut result = ledger.submit_transfer(request.clone()).await;
    let entry = result.get_entry().ok_or(Unavailable)?;
    let is_too_late = entry.is_own() && entry.get_outcome() == Outcome::NotOpen;
    if !has_ended_payment(entry) && !is_too_late {
        let latest = find_latest_entry(ledger, first.clone()).await?;
        if latest.get_outcome().is_final() {
            return Ok(latest);
        }
        result = Box::pin(ledger.submit_transfer(request.with_id(TransferId::now_v7()))).await;
    }
    wait_for_ending(ledger, &first, result.get_entry().ok_or(Unavailable)?).await
}

/// Returns the completion of `first`, whose answer or cancellation has the entry `request`.
pub(crate) async fn wait_for_ending(
    ledger: &impl Ledger,
    first: &CertifiedEntry,
    request: &CertifiedEntry,
) -> Result<CertifiedEntry, Unavailable> {
    // A request that takes effect has the completion in its own block.
    let min_height = if has_ended_payment(request) { request.get_header().height } else { 0 };
    Ok(ledger.wait_for_completion(first, min_height).await?.with_ending_request(request))
}

fn has_ended_payment(entry: &CertifiedEntry) -> bool {
    entry.get_outcome() == Outcome::Recorded && entry.get_entry().get_role() == Role::Answer
}
