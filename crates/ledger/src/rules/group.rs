//! Atomic groups: an instruction gets an entry only if all ids of its group are unused, and its keys
//! get entries only if it takes effect.

use pelham_types::{Bundle, CloseReason, Instruction, Kind, Outcome};

use super::BlockContext;
use crate::TransferIndex;

impl<Index: TransferIndex> BlockContext<'_, Index> {
    /// Returns false if another configuration may execute a group that was skipped.
    pub(super) fn execute_groups(&mut self, bundle: &Bundle) -> Result<bool, Index::Error> {
        let mut is_complete = true;
        for (first, keys) in bundle.iter_groups().filter_map(<[_]>::split_first) {
            let outcome_count = self.results.outcomes.len() + 1 + keys.len();
            if !is_supported(first.kind) || self.has_stale_keys(bundle, first) {
                is_complete = false;
            } else if self.claim_id(bundle.debtor, first, keys)? {
                let outcome = self.execute_instruction(bundle, first);
                self.append_entry(bundle.debtor, first, outcome);
                for key in keys.iter().filter(|_| outcome.takes_keys()) {
                    if self.claim_id(bundle.debtor, key, &[])? {
                        self.append_entry(bundle.debtor, key, Outcome::Recorded);
                    }
                }
            }
            self.results.outcomes.resize(outcome_count, None);
        }
        Ok(is_complete)
    }

    fn execute_instruction(&mut self, bundle: &Bundle, instruction: &Instruction) -> Outcome {
        match (instruction.kind, bundle.get_operation()) {
            (Kind::Close { reason: CloseReason::Resolved }, _) => Outcome::Closed,
            (Kind::Close { reason: CloseReason::Duplicate { .. } }, _) => Outcome::Duplicate,
            (Kind::Close { reason: CloseReason::ExcessReturn }, _) => Outcome::ExcessReturn,
            (Kind::Marker { .. }, _) => Outcome::Recorded,
            _ if bundle.is_expired_at(self.time_ms) => Outcome::Expired,
            (_, Some(operation)) => self.apply_operation(bundle.debtor, operation),
            (Kind::Notice, _) => self.decide_notice(bundle.debtor, instruction),
            _ => self.decide_payment(bundle.debtor, instruction),
        }
    }
}

/// Returns whether the active rules execute a group that starts with `kind`.
fn is_supported(kind: Kind) -> bool {
    matches!(
        kind,
        Kind::Transfer
            | Kind::Return { .. }
            | Kind::Notice
            | Kind::Operation
            | Kind::Marker { .. }
            | Kind::Close { .. }
    )
}
