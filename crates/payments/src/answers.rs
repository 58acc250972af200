//! A creditor's answers to reservations, and the operators' to requests for funding.

use std::collections::HashMap;

use futures_util::{StreamExt, future::join_all, stream::FuturesOrdered};
use pelham_client::{CertifiedEntry, Transfer, TransferResult};
use pelham_iso20022::format_ledger_reference;
use pelham_types::{AccountId, Action, ReasonCode, TransferId};

use crate::{
    Ledger, OperationResult, Unavailable,
    open_payments::{answer_payment, awaits_answer_of, find_latest_entry, find_payment},
    operation::{needs_approvals, propose_action},
};

/// The answer to one payment.
#[derive(Clone, Copy, Debug)]
pub struct Answer {
    /// The member who pays, or who asks for funding.
    pub debtor: AccountId,
    /// The payment's transfer id.
    pub id: TransferId,
    /// The reason of a rejection, or `None` for an acceptance.
    pub reason_code: Option<ReasonCode>,
}

/// The first entry of the payment that an answer names, or why there is none.
pub(crate) type NamedPayment = Result<Result<CertifiedEntry, String>, Unavailable>;

/// Returns the result of each of `answers`. If `is_proposed`, none is sent, even if one operator suffices.
pub async fn submit_answers(
    ledger: &impl Ledger,
    answers: &[Answer],
    is_proposed: bool,
) -> Vec<OperationResult> {
    let select_payment = |&Answer { debtor, id, reason_code }: &Answer| {
        let describe =
            move || format!("member {debtor} has no certified payment {id} to this member");
        let selection =
            async move { Ok(find_payment(ledger, debtor, id).await?.ok_or_else(describe)) };
        (selection, reason_code)
    };
    answer_named_payments(ledger, answers.iter().map(select_payment).collect(), is_proposed).await
}

/// Answers the payment of each selection with its reason code. Of several answers to one payment, the
/// first in `answers` counts.
pub(crate) async fn answer_named_payments(
    ledger: &impl Ledger,
    answers: Vec<(impl Future<Output = NamedPayment> + Send, Option<ReasonCode>)>,
    is_proposed: bool,
) -> Vec<OperationResult> {
    let submit_answer = |payment, reason_code| async move {
        let result = answer_named_payment(ledger, payment, reason_code, is_proposed).await;
        result.unwrap_or_else(OperationResult::from)
    };
    let (selections, reason_codes): (Vec<_>, Vec<_>) = answers.into_iter().unzip();
    // The order of equal answers has no effect, so none waits for another one's selection.
    if let [reason_code, ..] = reason_codes[..]
        && reason_codes.iter().all(|other| *other == reason_code)
    {
        let submit_selected =
            |selection| async move { submit_answer(selection.await, reason_code).await };
        return join_all(Vec::from_iter(selections.into_iter().map(submit_selected))).await;
    }
    let (mut first_codes, mut is_order_known, mut index) = (HashMap::new(), true, 0);
    let submit_in_order = move |payment: NamedPayment| {
        let mut reason_code = reason_codes[index];
        index += 1;
        // An answer whose selection has failed may name the payment of any later one.
        is_order_known &= payment.is_ok();
        if let Ok(Ok(first)) = &payment {
            reason_code = *first_codes.entry(first.get_payment_key()).or_insert(reason_code);
        }
        submit_answer(if is_order_known { payment } else { Err(Unavailable) }, reason_code)
    };
    let pending = FuturesOrdered::from_iter(selections).map(submit_in_order);
    pending.buffered(usize::MAX).boxed().collect().await
}

async fn answer_named_payment(
    ledger: &impl Ledger,
    payment: NamedPayment,
    reason_code: Option<ReasonCode>,
    is_proposed: bool,
) -> Result<OperationResult, Unavailable> {
    let first = match payment? {
        Ok(first) => first,
        Err(cause) => return Ok(OperationResult::NotFound(cause)),
    };
    // A debtor could otherwise make a reservation's payload name a payment that has settled without
    // an answer. The creditor would read the outcome of that as the reservation's.
    if !awaits_answer_of(&first, ledger.get_member()) {
        return Ok(OperationResult::Refusal(format!(
            "the payment at {} takes no answer from this member; name a reserved one as the stream shows it",
            format_ledger_reference(first.get_cursor())
        )));
    }
    if is_proposed || needs_approvals(ledger) {
        return Box::pin(propose_answer(ledger, first, reason_code)).await;
    }
    Ok(OperationResult::Outcome(answer_payment(ledger, first, reason_code).await))
}

/// Each proposal has a new id, so that one that is approved too late does not use up that of the next.
async fn propose_answer(
    ledger: &impl Ledger,
    first: CertifiedEntry,
    reason_code: Option<ReasonCode>,
) -> Result<OperationResult, Unavailable> {
    let latest = find_latest_entry(ledger, first).await?;
    if latest.get_outcome().is_final() {
        return Ok(OperationResult::Outcome(TransferResult::Certified(latest)));
    }
    let answer = Transfer::new_answer(&latest, reason_code).with_id(TransferId::now_v7());
    propose_action(ledger, answer.id.to_string(), Action::Answer(answer.to_bare_instruction()))
        .await
}
