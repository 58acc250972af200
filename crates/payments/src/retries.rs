//! The results of transfers that an earlier request may have sent under another directory.
//!
//! The payload of a payment that is no message names its indirect participants. So one request has several *forms*,
//! which share its id: see [`Parties::list_retry_forms`](pelham_iso20022::Parties::list_retry_forms).

use futures_util::future::try_join_all;
use pelham_client::{CertifiedEntry, Transfer, TransferResult};

use crate::{Ledger, Unavailable, links::find_conflicting_payment};

/// Returns the result of the transfer with `forms`, unless it has no entry or is a conflict. It sends nothing.
pub async fn find_earlier_result(
    ledger: &impl Ledger,
    forms: &[Transfer],
) -> Option<TransferResult> {
    match ledger.find_entry(ledger.get_member(), forms.first()?.id, 0).await {
        Ok(entry) => compare_forms(ledger, forms, &entry?).await,
        Err(Unavailable) => Some(TransferResult::Unknown),
    }
}

/// Like [`find_earlier_result`] for the forms of each of several `transfers`. It needs a result for all.
pub async fn find_earlier_results(
    ledger: &impl Ledger,
    transfers: &[Vec<Transfer>],
) -> Option<Vec<TransferResult>> {
    let lookups =
        transfers.iter().map(async |forms| find_earlier_result(ledger, forms).await.ok_or(()));
    try_join_all(Vec::from_iter(lookups)).await.ok().filter(|results| !results.is_empty())
}

/// Returns `result`, unless it is a conflict with the entry of another form of the same transfer.
pub async fn compare_other_forms(
    ledger: &impl Ledger,
    result: TransferResult,
    list_forms: impl FnOnce() -> Vec<Transfer>,
) -> TransferResult {
    let TransferResult::Conflict(entry) = &result else { return result };
    let (entry, mut forms) = (entry.get_first_entry(), list_forms());
    let instruction = &entry.get_entry().instruction;
    forms.retain(|x| {
        x.id == instruction.id && x.payload.len() == instruction.payload_length as usize
    });
    Box::pin(compare_forms(ledger, &forms, entry)).await.unwrap_or(result)
}

async fn compare_forms(
    ledger: &impl Ledger,
    forms: &[Transfer],
    entry: &CertifiedEntry,
) -> Option<TransferResult> {
    for form in forms {
        match ledger.compare_entry(form, entry.clone()).await {
            TransferResult::Conflict(_) => {}
            result => return Some(find_conflicting_payment(ledger, result).await),
        }
    }
    None
}
