//! Immediate payments and funding.

use pelham_types::{Bundle, Instruction, LinkLeg, OPERATOR, Outcome};

use super::{
    BlockContext,
    checks::{Check, CheckedPayment, Stage},
};

impl<Index> BlockContext<'_, Index> {
    /// Decides a new, unexpired transfer or return.
    pub(super) fn decide_transfer(
        &mut self,
        bundle: &Bundle,
        instruction: &Instruction,
    ) -> Result<Outcome, Outcome> {
        let terms = LinkLeg::from_instruction(bundle.debtor, instruction);
        if let Some(timeout_ms) = self.get_acceptance_timeout_ms(terms.creditor)
            && terms.debtor != OPERATOR
        {
            return self.reserve_transfer(bundle, instruction, timeout_ms);
        }
        self.check_transfer(&terms).map(|()| Outcome::Settled)
    }

    /// Checks an immediate payment. Without controls and reservations, this is the rule of every
    /// earlier version too.
    #[inline]
    pub(super) fn check_transfer(&self, terms: &LinkLeg) -> Check {
        match terms.debtor {
            OPERATOR => self.check_payment(Stage::Funding, CheckedPayment::new(terms)),
            _ => self.check_payment(Stage::Transfer, CheckedPayment::new(terms)),
        }
    }
}
