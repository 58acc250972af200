//! The creditors' answers to reservations.

use std::{collections::HashMap, sync::Arc, time::Duration};

use pelham_client::{Client, PaymentKey, ResultHandler, StreamedTransfer, Transfer};
use pelham_types::{AccountId, Kind, Outcome, ReasonCode};
use tokio::time::sleep;

use crate::workload::{Decision, Submission, Workload};

/// The account is closed.
pub const REJECTION_REASON: ReasonCode = ReasonCode(*b"AC04");

/// Decides the reservations of all creditors.
pub struct Responder {
    /// The decisions other than an acceptance without a delay, with their delays.
    exceptions: HashMap<PaymentKey, (Decision, Duration)>,
    /// Whether a reservation awaits the answer of the member with this index.
    is_creditor: Vec<bool>,
    result_handler: Arc<dyn ResultHandler>,
}

impl Responder {
    /// `whole_load` covers all machines.
    pub fn new(whole_load: &Workload) -> Self {
        let (mut exceptions, mut is_creditor) = (HashMap::new(), Vec::new());
        let count =
            if whole_load.has_scheme_payments() { whole_load.get_submission_count() } else { 0 };
        for index in (0..count).filter(|index| whole_load.get_first_index(*index) == *index) {
            let Submission { debtor, id, creditor, terms, .. } = whole_load.get_submission(index);
            if !terms.needs_decision() {
                continue;
            }
            is_creditor.resize(is_creditor.len().max(usize::from(creditor) + 1), false);
            is_creditor[usize::from(creditor)] = true;
            if (terms.decision, terms.decision_delay_ms) != (Decision::Accept, 0) {
                let delay = Duration::from_millis(terms.decision_delay_ms.into());
                exceptions.insert((debtor, id), (terms.decision, delay));
            }
        }
        // The debtor reports what becomes of a payment.
        Self { exceptions, is_creditor, result_handler: Arc::new(|_, _| ()) }
    }

    /// Returns whether `creditor` must read its stream to answer.
    pub fn has_reservations(&self, creditor: AccountId) -> bool {
        self.is_creditor.get(usize::from(creditor)) == Some(&true)
    }

    /// Returns the reason if the payment `key` is rejected, and the delay of its answer. Returns `None`
    /// if it gets no answer.
    pub fn decide_payment(&self, key: PaymentKey) -> Option<(Option<ReasonCode>, Duration)> {
        match self.exceptions.get(&key).copied().unwrap_or_default() {
            (Decision::Accept, delay) => Some((None, delay)),
            (Decision::Reject, delay) => Some((Some(REJECTION_REASON), delay)),
            (Decision::None, _) => None,
        }
    }

    /// Answers the reservations in `page`, which is from the incoming stream of `client`.
    pub async fn answer_page(&self, client: &Client, page: &[StreamedTransfer]) {
        for StreamedTransfer { entry, .. } in page {
            if entry.get_outcome() != Outcome::Reserved
                || !matches!(entry.get_entry().instruction.kind, Kind::Reservation { .. })
            {
                continue;
            }
            let Some((reason_code, delay)) = self.decide_payment(entry.get_payment_key()) else {
                continue;
            };
            let answer = Transfer::new_answer(entry, reason_code);
            if delay.is_zero() {
                client.submit_with(answer, 0, &self.result_handler).await.ok();
            } else {
                let (client, handler) = (client.clone(), Arc::clone(&self.result_handler));
                tokio::spawn(async move {
                    sleep(delay).await;
                    client.submit_with(answer, 0, &handler).await.ok();
                });
            }
        }
    }
}
