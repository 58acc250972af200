//! Carries out one transaction of a creditor's pacs.002.
//!
//! Its status is always the payment's. So an answer that is not sent is pending, and says why.

use pelham_client::TransferResult;
use pelham_iso20022::{
    Answer, Reason, Rejection, Routing, StatusQuery,
    pacs002::{Inquiry, Status, TransactionStatus},
};
use pelham_types::AccountId;

use super::{selection::Search, status_query::PreparedQuery};
use crate::{
    Ledger, OperationResult,
    answers::{NamedPayment, answer_named_payments},
    settlement::build_status,
};

/// An answer, and the debtor of its payment.
pub(super) struct PreparedAnswer {
    answer: Answer,
    debtor: AccountId,
}

impl PreparedAnswer {
    pub fn new(routing: Routing, signer: AccountId, answer: Answer) -> Result<Self, Rejection> {
        let debtor = answer.resolve_debtor(routing, signer)?;
        if debtor == signer {
            let detail = format!("only its creditor answers a payment of member {signer}");
            return Err(Rejection::new(Reason::Forbidden, detail));
        }
        Ok(Self { answer, debtor })
    }

    /// Returns the status of each of `answers`.
    pub async fn submit_all(ledger: &impl Ledger, answers: &[Self]) -> Vec<TransactionStatus> {
        let selections = answers.iter().map(|x| (x.select_payment(ledger), x.answer.reason_code));
        let results = answer_named_payments(ledger, selections.collect(), false).await;
        answers.iter().zip(results).map(|(answer, result)| answer.report_result(result)).collect()
    }

    fn report_result(&self, result: OperationResult) -> TransactionStatus {
        let Answer { id, subject, .. } = &self.answer;
        let references = subject.references.clone();
        let (mut status, detail) = match result {
            OperationResult::Outcome(TransferResult::Certified(entry)) => {
                let id = entry.get_entry().instruction.id;
                (build_status(references, id, &TransferResult::Certified(entry)), None)
            }
            result => {
                let status = TransactionStatus::new(references, None, Status::Pending);
                (status, Some(explain_pending_answer(result)))
            }
        };
        if let Status::Rejected(rejection) = &mut status.status
            && rejection.reason == Reason::AnswerTimeout
        {
            rejection.reason = Reason::DeadlinePassed;
        }
        let (message_id, message_name) = (subject.message_id.clone(), subject.message_name.clone());
        let inquiry = Inquiry { request_id: id.clone(), message_id, message_name, detail };
        TransactionStatus { inquiry: Some(inquiry.into()), ..status }
    }

    async fn select_payment(&self, ledger: &impl Ledger) -> NamedPayment {
        let (original, debtor) = (&self.answer.subject, self.debtor);
        let search = Search { original, debtor, counterparty: Some(debtor) };
        let selection = match original.get_type_name().is_some_and(|name| name == "pacs.004") {
            true => {
                let query = StatusQuery::from_subject(original.clone());
                Box::pin(PreparedQuery::select_incoming_return(ledger, query, debtor)).await?
            }
            false => search.select_first_entry(ledger).await?,
        };
        Ok(selection.map_err(|rejection| rejection.detail))
    }
}

fn explain_pending_answer(result: OperationResult) -> String {
    let cause = match &result {
        OperationResult::Outcome(_) => {
            return "the answer's outcome is unknown; send it again".into();
        }
        OperationResult::Proposal(_) => {
            "it needs several operators' approvals; use POST /v1/answers, or `pelham accept --proposal`"
        }
        OperationResult::NotFound(cause) | OperationResult::Refusal(cause) => cause,
    };
    format!("the answer was not sent: {cause}")
}
