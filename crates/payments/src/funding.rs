//! Funding and defunding: the operator's order, a member's request, and the operators' approved actions.

use bytes::Bytes;
use pelham_client::{CertifiedEntry, Mode, Transfer, TransferResult};
use pelham_iso20022::Funding;
use pelham_types::{
    Action, Instruction, Kind, OPERATOR, Outcome, ProposedAction, Role, TransferId,
};

use crate::{
    Ledger, OperationResult, Unavailable,
    links::find_conflicting_payment,
    open_payments::{find_payment, wait_for_ending},
    operation::{needs_approvals, propose_action},
    terms::select_waiting_timeout,
};

/// Makes the operator's `funding` once for `reference`, or proposes it if several operators must approve.
/// A member asks the operator for it, and a defunding then reserves its amount.
pub async fn submit_funding(
    ledger: &impl Ledger,
    reference: &str,
    funding: Funding,
    payload: Bytes,
) -> OperationResult {
    let transfer = build_funding_transfer(ledger, reference, funding).with_payload(payload);
    submit_funding_transfer(ledger, reference, funding, transfer).await
}

/// Like [`submit_funding`] for a `transfer` from [`build_funding_transfer`].
pub(crate) async fn submit_funding_transfer(
    ledger: &impl Ledger,
    reference: &str,
    funding: Funding,
    transfer: Transfer,
) -> OperationResult {
    if needs_approvals(ledger) {
        let result = match find_earlier_funding(ledger, &transfer).await {
            Ok(Some(result)) => Ok(OperationResult::Outcome(result)),
            Ok(None) => propose_action(ledger, reference.into(), funding.to_action()).await,
            Err(error) => Err(error),
        };
        return result.unwrap_or_else(OperationResult::from);
    }
    let result = match ledger.submit_transfer(transfer.clone()).await {
        // Without its reference, the transfer has nothing to encrypt and needs no key.
        TransferResult::NoCreditorKey if transfer.payload.is_empty() => {
            ledger.submit_transfer(Transfer { reference: None, ..transfer }).await
        }
        result => result,
    };
    OperationResult::Outcome(find_conflicting_payment(ledger, result).await)
}

/// Returns the operator's transfer of `funding`, or the member's request for it.
pub(crate) fn build_funding_transfer(
    ledger: &impl Ledger,
    reference: &str,
    Funding { member, currency, amount }: Funding,
) -> Transfer {
    let transfer = Transfer::new(member, currency.code, amount).with_reference(reference);
    if ledger.get_member() == OPERATOR {
        return transfer;
    }
    let timeout_ms = select_waiting_timeout(ledger.get_terms().timeout_ms, &transfer);
    Transfer { creditor: OPERATOR, amount: -amount, ..transfer }
        .with_mode(Mode::TwoPhase, timeout_ms)
}

/// Returns the result of `transfer` if its id has an entry. It sends nothing.
pub(crate) async fn find_earlier_funding(
    ledger: &impl Ledger,
    transfer: &Transfer,
) -> Result<Option<TransferResult>, Unavailable> {
    let Some(entry) = ledger.find_entry(ledger.get_member(), transfer.id, 0).await? else {
        return Ok(None);
    };
    Ok(Some(find_conflicting_payment(ledger, ledger.compare_entry(transfer, entry).await).await))
}

/// Returns the id under which the result of `proposed` is reported: for an answer, that of its request.
pub fn get_reported_id(proposed: &ProposedAction) -> TransferId {
    let instruction = proposed.to_instruction();
    match instruction.kind {
        Kind::Accept { payment_id, .. } | Kind::Reject { payment_id, .. } => payment_id,
        _ => instruction.id,
    }
}

/// Returns what the approved action `proposed`, whose submission had `result`, means for its payment.
pub async fn finish_approved_action(
    ledger: &impl Ledger,
    proposed: &ProposedAction,
    result: TransferResult,
) -> OperationResult {
    match (&proposed.action, result) {
        (Action::Answer(_), TransferResult::Certified(answer)) => {
            finish_answer(ledger, proposed, &answer).await.unwrap_or_else(OperationResult::from)
        }
        (Action::Fund { .. }, TransferResult::Conflict(entry)) if is_repeat(proposed, &entry) => {
            OperationResult::Outcome(TransferResult::Certified(entry))
        }
        (_, result) => OperationResult::Outcome(result),
    }
}

/// Returns whether `entry` closes the id of the funding `proposed`, or is that with an encrypted reference.
fn is_repeat(proposed: &ProposedAction, entry: &CertifiedEntry) -> bool {
    let (original, own) = (entry.get_entry().instruction, proposed.to_instruction());
    // `payload_length` excludes the reference, which changes only `payload_hash`.
    let without_reference = Instruction { payload_hash: own.payload_hash, ..original };
    entry.get_entry().get_role() == Role::Close
        || (own.payload_length == 0 && proposed.matches_instruction(&without_reference))
}

async fn finish_answer(
    ledger: &impl Ledger,
    proposed: &ProposedAction,
    answer: &CertifiedEntry,
) -> Result<OperationResult, Unavailable> {
    if answer.get_outcome() == Outcome::Expired {
        let cause = "the proposal has expired without effect; answer the request again";
        return Ok(OperationResult::Refusal(cause.into()));
    }
    let debtor = answer.get_entry().instruction.creditor;
    let first =
        find_payment(ledger, debtor, get_reported_id(proposed)).await?.ok_or(Unavailable)?;
    let completion = wait_for_ending(ledger, &first, answer).await?;
    Ok(OperationResult::Outcome(TransferResult::Certified(completion)))
}
