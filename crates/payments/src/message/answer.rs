//! Carries out one transaction of a creditor's pacs.002.
//!
//! Its status is always the payment's. So an answer that is not sent is pending, and says why.

use pelham_client::TransferResult;
use pelham_iso20022::{
    Answer, Reason, Rejection, Routing, StatusQuery, format_ledger_reference,
    pacs002::{Inquiry, Status, TransactionStatus},
};
use pelham_types::AccountId;

use super::{
    selection::{Search, Selection},
    status_query::PreparedQuery,
};
use crate::{
    Ledger, Unavailable,
    open_payments::{answer_payment, awaits_answer_of},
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

    pub async fn submit_answer(&self, ledger: &impl Ledger) -> TransactionStatus {
        let Answer { id, subject, .. } = &self.answer;
        let references = subject.references.clone();
        let (mut status, detail) = match self.answer_selected_payment(ledger).await {
            Ok(Ok(status)) => (status, None),
            failure => {
                let detail = match failure {
                    Ok(Err(rejection)) => format!("the answer was not sent: {}", rejection.detail),
                    _ => "the answer's outcome is unknown; send it again".into(),
                };
                (TransactionStatus::new(references, None, Status::Pending), Some(detail))
            }
        };
        if let Status::Rejected(rejection) = &mut status.status
            && rejection.reason == Reason::AnswerTimeout
        {
            rejection.reason = Reason::DeadlinePassed;
        }
        let (message_id, message_name) = (subject.message_id.clone(), subject.message_name.clone());
        let inquiry = Inquiry { request_id: id.clone(), message_id, message_name, detail };
        TransactionStatus { inquiry: Some(inquiry.into()), is_repeat: false, ..status }
    }

    async fn answer_selected_payment(&self, ledger: &impl Ledger) -> Selection<TransactionStatus> {
        let (original, debtor) = (&self.answer.subject, self.debtor);
        let search = Search { original, debtor, counterparty: Some(debtor) };
        let selection = match original.get_type_name().is_some_and(|name| name == "pacs.004") {
            true => {
                let query = StatusQuery::from_subject(original.clone());
                Box::pin(PreparedQuery::select_incoming_return(ledger, query, debtor)).await?
            }
            false => search.select_first_entry(ledger).await?,
        };
        let first = match selection {
            Ok(first) => first,
            Err(rejection) => return Ok(Err(rejection)),
        };
        // A debtor could otherwise make a reservation's payload name a payment that has settled without
        // an answer. The creditor would read the ACSC of that as the reservation's.
        if !awaits_answer_of(&first, ledger.get_member()) {
            let detail = format!(
                "the payment at {} takes no answer; name a reserved one by its ClrSysRef",
                format_ledger_reference(first.get_cursor())
            );
            return Ok(Err(Rejection::new(Reason::UnknownOriginal, detail)));
        }
        let id = first.get_entry().instruction.id;
        match answer_payment(ledger, first, self.answer.reason_code).await {
            TransferResult::Unknown => Err(Unavailable),
            result => Ok(Ok(build_status(original.references.clone(), id, &result))),
        }
    }
}
