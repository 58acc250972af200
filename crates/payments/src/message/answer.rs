//! Carries out one transaction of a creditor's pacs.002.
//!
//! Its status is always the payment's. So an answer that is not sent is pending, and says why.

use futures_util::future::try_join_all;
use pelham_client::{CertifiedEntry, TransferResult};
use pelham_iso20022::{
    Answer, Debtors, Reason, Rejection, Routing, StatusQuery,
    pacs002::{Inquiry, Status, TransactionStatus},
};
use pelham_types::AccountId;

use super::{
    selection::{
        Search, Selection, has_no_original, list_forwarded_payments, reject_ambiguous_debtor,
    },
    status_query::PreparedQuery,
};
use crate::{
    Ledger, OperationResult,
    answers::{NamedPayment, answer_named_payments},
    ledger::confirm_read,
    open_payments::awaits_answer_of,
    settlement::build_status,
};

/// An answer, and the possible debtors of its payment.
pub(super) struct PreparedAnswer {
    pub answer: Answer,
    debtors: Debtors,
}

impl PreparedAnswer {
    pub fn new(routing: Routing, signer: AccountId, answer: Answer) -> Result<Self, Rejection> {
        let mut debtors = answer.resolve_debtors(routing, signer)?;
        debtors.members.remove(&signer);
        if debtors.members.is_empty() {
            let detail = format!("only its creditor answers a payment of member {signer}");
            return Err(Rejection::new(Reason::Forbidden, detail));
        }
        Ok(Self { answer, debtors })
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
        let selection =
            confirm_read(ledger, || self.search_debtors(ledger), has_no_original).await?;
        Ok(selection.map_err(|rejection| rejection.detail))
    }

    async fn search_debtors(&self, ledger: &impl Ledger) -> Selection<CertifiedEntry> {
        let Debtors { members, may_be_forwarded } = &self.debtors;
        match members.first().filter(|_| members.len() == 1 && !may_be_forwarded) {
            Some(&debtor) => self.search_debtor(ledger, debtor).await,
            None => Box::pin(self.select_only_match(ledger)).await,
        }
    }

    /// Ids are unique only for a debtor, so the answer counts only if one possible debtor has such a payment.
    async fn select_only_match(&self, ledger: &impl Ledger) -> Selection<CertifiedEntry> {
        let (named, member) = (&self.debtors.members, ledger.get_member());
        let searches = named.iter().map(|debtor| self.search_debtor(ledger, *debtor));
        let mut selections = try_join_all(Vec::from_iter(searches)).await?;
        let own = selections.iter().flatten().filter(|first| awaits_answer_of(first, member));
        let matched = own.clone().map(|first| first.get_entry().debtor).collect();
        let senders = (!self.debtors.may_be_forwarded).then_some(named);
        let forwarded =
            list_forwarded_payments(ledger, &self.answer.subject, named, &matched, senders).await?;
        let matches = Vec::from_iter(own.chain(&forwarded));
        Ok(match matches[..] {
            [] => selections.swap_remove(0),
            [only] if forwarded.is_empty() => Ok(only.clone()),
            [only] => self.search_debtor(ledger, only.get_entry().debtor).await?,
            [first, second, ..] => {
                Err(reject_ambiguous_debtor([first, second].map(|x| x.get_entry().debtor)))
            }
        })
    }

    async fn search_debtor(
        &self,
        ledger: &impl Ledger,
        debtor: AccountId,
    ) -> Selection<CertifiedEntry> {
        let original = &self.answer.subject;
        if original.get_type_name().is_some_and(|name| name == "pacs.004") {
            let query = StatusQuery::from_subject(original.clone());
            return Box::pin(PreparedQuery::select_incoming_return(ledger, query, debtor)).await;
        }
        Search { original, debtor, counterparty: Some(debtor) }.select_first_entry(ledger).await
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
