//! Carries out a camt.050: the operator's funds or defunds at once, and a member's asks for that.
//! With several operators, its answer is the proposal that they approve.

use bytes::Bytes;
use pelham_client::{Transfer, TransferResult, get_unix_time_ms};
use pelham_iso20022::{Funding, LiquidityTransfer, pacs002::TransactionStatus};
use pelham_types::{OPERATOR, derive_transfer_id};

use crate::{
    Ledger, Unavailable,
    open_payments::{build_proposal, submit_funding},
    settlement::build_status,
};

/// Makes or requests the `funding` of `message` at most once.
pub(super) async fn submit_liquidity_transfer(
    ledger: &impl Ledger,
    message: &LiquidityTransfer,
    funding: Funding,
) -> TransactionStatus {
    let (reference, id) = (&message.reference, derive_transfer_id(&message.reference));
    let report_result = |result| build_status(message.to_references(), id, &result);
    if ledger.get_member() != OPERATOR || ledger.get_configuration().operator_threshold < 2 {
        return report_result(submit_funding(ledger, reference, funding, Bytes::new()).await);
    }
    let proposal = build_proposal(reference.clone(), funding.to_action(), get_unix_time_ms());
    let transfer = Transfer::new(funding.member, funding.currency.code, funding.amount);
    match ledger.find_entry(OPERATOR, id, 0).await {
        Ok(Some(entry)) if transfer.matches_values(&entry.get_entry().instruction) => {
            report_result(TransferResult::Certified(entry))
        }
        Ok(Some(entry)) => report_result(TransferResult::Conflict(entry)),
        Ok(None) | Err(Unavailable) => TransactionStatus {
            proposal: Some(proposal.into()),
            ..report_result(TransferResult::Unknown)
        },
    }
}
