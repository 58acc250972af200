//! Atomic groups: an instruction gets an entry only if all ids of its group are unused, and its keys
//! get entries only if it takes effect.

use std::cell::OnceCell;

use pelham_types::{AccountId, Bundle, CloseReason, Instruction, Kind, Outcome};

use super::BlockContext;
use crate::TransferIndex;

impl<Index: TransferIndex> BlockContext<'_, Index> {
    /// Returns false if another configuration may execute a group that was skipped.
    pub(super) fn execute_groups(&mut self, bundle: &Bundle) -> Result<bool, Index::Error> {
        let (mut is_complete, is_approved) = (true, OnceCell::new());
        let mut groups = bundle.iter_groups().peekable();
        while let Some(group) = groups.next() {
            let first = &group[0];
            self.prefetch_after(first);
            if let Kind::LinkedTransfer { link } = first.kind {
                let later_legs = std::iter::from_fn(|| groups.next_if(|x| x[0].kind == first.kind));
                // Rule version 4 takes a second copy for more legs, and so fails the link.
                let max_count =
                    if self.has_version_5() { link.leg_count.into() } else { usize::MAX };
                let legs = Vec::from_iter(
                    [group].into_iter().chain(later_legs.take(max_count.saturating_sub(1))),
                );
                is_complete &= self.execute_linked_transfers(bundle, link, &legs)?;
            } else if !is_supported(first.kind) || self.has_stale_keys(bundle, first) {
                is_complete = false;
                self.skip_group(group);
            } else {
                self.execute_group(bundle.debtor, group, |context| {
                    context.execute_instruction(bundle, first, &is_approved)
                })?;
            }
        }
        Ok(is_complete)
    }

    /// Gives `group` the outcome that `decide` returns, unless one of its ids has an entry.
    #[inline]
    pub(super) fn execute_group(
        &mut self,
        debtor: AccountId,
        group: &[Instruction],
        decide: impl FnOnce(&mut Self) -> Outcome,
    ) -> Result<(), Index::Error> {
        let outcome_count = self.results.outcomes.len() + group.len();
        let (first, keys) = (&group[0], &group[1..]);
        if self.claim_id(debtor, first, keys)? {
            let outcome = decide(self);
            self.append_entry(debtor, first, outcome);
            for key in keys.iter().filter(|_| outcome.takes_keys()) {
                if self.claim_id(debtor, key, &[])? {
                    self.append_entry(debtor, key, Outcome::Recorded);
                }
            }
        }
        self.results.outcomes.resize(outcome_count, None);
        Ok(())
    }

    pub(super) fn skip_group(&mut self, group: &[Instruction]) {
        self.results.outcomes.extend(group.iter().map(|_| None));
    }

    /// `is_approved` caches whether the debtor's administrators have approved `bundle`.
    fn execute_instruction(
        &mut self,
        bundle: &Bundle,
        instruction: &Instruction,
        is_approved: &OnceCell<bool>,
    ) -> Outcome {
        let result = match (instruction.kind, bundle.get_operation()) {
            (Kind::Close { reason: CloseReason::Resolved }, _) => Ok(Outcome::Closed),
            (Kind::Close { reason: CloseReason::Duplicate { .. } }, _) => Ok(Outcome::Duplicate),
            (Kind::Close { reason: CloseReason::ExcessReturn }, _) => Ok(Outcome::ExcessReturn),
            (Kind::Marker { .. }, _) => Ok(Outcome::Recorded),
            // Even an expired leg ends the others.
            (Kind::LinkedReservation { .. }, _) => self.reserve_leg(bundle, instruction),
            _ if bundle.is_expired_at(self.time_ms) => Err(Outcome::Expired),
            (_, Some(operation)) => Ok(self.apply_operation(bundle.debtor, operation)),
            (Kind::Notice, _) => Ok(self.decide_notice(bundle.debtor, instruction)),
            (Kind::Reservation { deadline_ms }, _) => {
                self.reserve_payment(bundle, instruction, deadline_ms)
            }
            (Kind::QueuedTransfer { deadline_ms, is_urgent }, _) => {
                self.queue_payment(bundle, instruction, deadline_ms, is_urgent)
            }
            (Kind::Accept { .. } | Kind::Reject { .. } | Kind::Cancel { .. }, _) => {
                self.apply_answer(bundle, instruction)
            }
            (Kind::SetControl { control }, _) => {
                self.set_control(bundle, instruction, control, is_approved)
            }
            _ => self.decide_transfer(bundle, instruction),
        };
        result.unwrap_or_else(|rejection| rejection)
    }
}

/// Returns whether the active rules execute a group that starts with `kind`.
fn is_supported(kind: Kind) -> bool {
    !(matches!(kind, Kind::Legacy | Kind::Extension { .. }) || kind.is_key() || kind.is_derived())
}
