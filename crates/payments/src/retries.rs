//! The results of transfers that today's checks refuse, but that an earlier request may have sent.

use futures_util::future::try_join_all;
use pelham_client::{Transfer, TransferResult};

use crate::{Ledger, Unavailable, links::find_conflicting_payment};

/// Returns the result of each of `transfers`, unless one has no entry or is a conflict. It sends nothing.
pub async fn find_earlier_results(
    ledger: &impl Ledger,
    transfers: &[Transfer],
) -> Option<Vec<TransferResult>> {
    let comparisons = transfers.iter().map(|transfer| async move {
        let result = match ledger.find_entry(ledger.get_member(), transfer.id, 0).await {
            Ok(entry) => ledger.compare_entry(transfer, entry.ok_or(())?).await,
            Err(Unavailable) => TransferResult::Unknown,
        };
        match result {
            TransferResult::Conflict(_) => Err(()),
            result => Ok(find_conflicting_payment(ledger, result).await),
        }
    });
    try_join_all(Vec::from_iter(comparisons)).await.ok().filter(|results| !results.is_empty())
}
