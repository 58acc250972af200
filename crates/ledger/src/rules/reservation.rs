//! Payments in two phases, requests for liquidity, and the answers that end open payments.

use pelham_types::{
    AccountId, Bundle, Instruction, Kind, LinkLeg, MAX_OPEN_DURATION_MS, OPERATOR, Outcome,
};

use super::{
    BlockContext, Decision,
    checks::{CheckedPayment, Stage},
};
use crate::state::{Condition, OpenPayment};

impl<Index> BlockContext<'_, Index> {
    /// Returns the time in which `creditor` answers, if it must accept each member's payment.
    #[inline]
    pub(super) fn get_acceptance_timeout_ms(&self, creditor: AccountId) -> Option<u32> {
        self.accounts.get_account(creditor).acceptance_timeout_ms
    }

    /// Reserves a transfer whose creditor accepts each payment within `timeout_ms`.
    pub(super) fn reserve_transfer(
        &mut self,
        bundle: &Bundle,
        instruction: &Instruction,
        timeout_ms: u32,
    ) -> Result<Outcome, Outcome> {
        let timeout_ms = u64::from(timeout_ms).min(MAX_OPEN_DURATION_MS / 2);
        let deadline_ms = self.get_bundle_time_ms(bundle).saturating_add(timeout_ms);
        self.reserve_payment(bundle, instruction, deadline_ms.min(bundle.expires_at_ms))
    }

    pub(super) fn reserve_payment(
        &mut self,
        bundle: &Bundle,
        instruction: &Instruction,
        deadline_ms: u64,
    ) -> Result<Outcome, Outcome> {
        let terms = LinkLeg::from_instruction(bundle.debtor, instruction);
        self.check_deadline(bundle, deadline_ms)?;
        if terms.creditor == OPERATOR && terms.debtor != OPERATOR {
            self.check_payment(Stage::LiquidityRequest, CheckedPayment::new(&terms))?;
        } else {
            self.check_payment(Stage::Reservation, CheckedPayment::new(&terms))?;
        }
        self.open_payment(terms, deadline_ms, Condition::Answer).map(|()| Outcome::Reserved)
    }

    /// Executes an acceptance, a rejection or a cancellation.
    pub(super) fn apply_answer(
        &mut self,
        bundle: &Bundle,
        answer: &Instruction,
    ) -> Result<Outcome, Outcome> {
        let own_terms = LinkLeg::from_instruction(bundle.debtor, answer);
        let (first_entry, terms, is_cancel) = match answer.kind {
            Kind::Accept { payment_id, first_entry }
            | Kind::Reject { payment_id, first_entry, .. } => {
                let (debtor, creditor) = (own_terms.creditor, own_terms.debtor);
                (first_entry, LinkLeg { debtor, id: payment_id, creditor, ..own_terms }, false)
            }
            Kind::Cancel { payment_id, first_entry } => {
                (first_entry, LinkLeg { id: payment_id, ..own_terms }, true)
            }
            _ => return Err(Outcome::NotOpen),
        };
        let time_ms = self.get_bundle_time_ms(bundle);
        let is_answerable = |payment: &OpenPayment| {
            let is_permitted = match payment.condition {
                Condition::Answer => !is_cancel,
                Condition::Funds { .. } => is_cancel,
                Condition::OtherLegs(_) => false,
            };
            is_permitted && payment.terms == terms && time_ms <= payment.deadline_ms
        };
        let payment = self.open_payments.take_payment_if(first_entry, is_answerable);
        let payment = payment.ok_or(Outcome::NotOpen)?;
        self.decisions.push(match answer.kind {
            Kind::Accept { .. } => Decision::Accept(payment),
            Kind::Reject { reason_code, .. } => {
                Decision::End(payment, Outcome::Rejected, Some(reason_code))
            }
            _ => Decision::End(payment, Outcome::Cancelled, None),
        });
        Ok(Outcome::Recorded)
    }

    /// Completes an accepted `payment`.
    pub(super) fn settle_reservation(&mut self, payment: OpenPayment) {
        let checked = CheckedPayment::from_open(&payment.terms, payment.first_entry);
        let result = match payment.terms.creditor {
            OPERATOR => self.check_payment(Stage::AcceptedRequest, checked),
            _ => self.check_payment(Stage::AcceptedReservation, checked),
        };
        self.complete_payment(&payment, result.err().unwrap_or(Outcome::Settled), None);
    }
}
