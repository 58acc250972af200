//! The rules of block versions 1 to 3. They are frozen, because every replay starts with them.
//!
//! An instruction has no kind. It is its bundle's operation, or else a payment. A guard keeps its
//! entry even if the instruction that it guards is skipped or rejected.

use pelham_types::{Bundle, LinkLeg, Outcome};

use super::BlockContext;
use crate::TransferIndex;

impl<Index: TransferIndex> BlockContext<'_, Index> {
    /// Returns false if another configuration may execute an instruction that was skipped.
    pub(super) fn execute_guarded_groups(&mut self, bundle: &Bundle) -> Result<bool, Index::Error> {
        let mut is_complete = true;
        for group in bundle.iter_guarded_groups() {
            let outcome_count = self.results.outcomes.len() + group.len();
            let has_stale_keys = self.has_stale_keys(bundle, &group[group.len() - 1]);
            is_complete &= !has_stale_keys;
            for instruction in group {
                if has_stale_keys || !self.claim_id(bundle.debtor, instruction, &[])? {
                    break;
                }
                let outcome = match bundle.get_operation() {
                    _ if self.time_ms > bundle.expires_at_ms => Outcome::Expired,
                    Some(operation) => self.apply_operation(bundle.debtor, operation),
                    None => {
                        let terms = LinkLeg::from_instruction(bundle.debtor, instruction);
                        self.check_transfer(&terms).err().unwrap_or(Outcome::Settled)
                    }
                };
                self.append_entry(bundle.debtor, instruction, outcome);
            }
            self.results.outcomes.resize(outcome_count, None);
        }
        Ok(is_complete)
    }
}
