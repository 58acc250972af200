//! Links: transfers of one debtor that settle at once, and reservations of several that settle when
//! the last arrives. Every leg is checked before any is posted.

use std::{collections::BTreeSet, sync::Arc};

use pelham_types::{AccountId, Bundle, Instruction, Kind, Link, LinkLeg, Outcome};

use super::{
    BlockContext, Decision,
    checks::{Check, CheckedPayment, EarlierDebits, Stage, require},
};
use crate::{
    IdClaim, TransferIndex,
    state::{Condition, OpenPayment, RingPosition},
};

impl<Index: TransferIndex> BlockContext<'_, Index> {
    /// Executes the consecutive `groups` of `link`. Returns false if another configuration may execute them.
    pub(super) fn execute_linked_transfers(
        &mut self,
        bundle: &Bundle,
        link: Link,
        groups: &[&[Instruction]],
    ) -> Result<bool, Index::Error> {
        if groups.iter().any(|group| self.has_stale_keys(bundle, &group[0])) {
            groups.iter().for_each(|group| self.skip_group(group));
            return Ok(false);
        }
        let legs =
            Vec::from_iter(groups.iter().map(|x| LinkLeg::from_instruction(bundle.debtor, &x[0])));
        let outcomes = if bundle.is_expired_at(self.time_ms) {
            vec![Outcome::Expired; legs.len()]
        } else if Link::new(&legs) != Some(link) || !self.are_ids_unused(bundle.debtor, groups)? {
            vec![Outcome::LinkedFailed; legs.len()]
        } else {
            decide_legs(&legs, |_, leg| self.check_payment(Stage::LinkedTransfer, leg))
        };
        for (group, outcome) in groups.iter().zip(outcomes) {
            self.execute_group(bundle.debtor, group, |_| outcome)?;
        }
        Ok(true)
    }

    /// Returns whether all ids of `groups`, which are the next ones, are distinct and have no entry.
    fn are_ids_unused(
        &mut self,
        debtor: AccountId,
        groups: &[&[Instruction]],
    ) -> Result<bool, Index::Error> {
        let mut ids = BTreeSet::new();
        for group in groups {
            let claim = self.build_claim(debtor, &group[0], &group[1..]);
            let claim = IdClaim { instruction_index: claim.instruction_index + ids.len(), ..claim };
            if !group.iter().all(|item| ids.insert(item.id)) || !self.index.is_absent(claim)? {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

impl<Index> BlockContext<'_, Index> {
    /// Executes a [`Kind::LinkedReservation`].
    pub(super) fn reserve_leg(
        &mut self,
        bundle: &Bundle,
        instruction: &Instruction,
    ) -> Result<Outcome, Outcome> {
        let Kind::LinkedReservation { deadline_ms, link, leg_index, previous_debtor, next_debtor } =
            instruction.kind
        else {
            return Err(Outcome::LinkedFailed);
        };
        let terms = LinkLeg::from_instruction(bundle.debtor, instruction);
        let position = RingPosition { link, leg_index, previous_debtor, next_debtor };
        let condition = Condition::OtherLegs(position);
        // A second leg in the same position must not let its debtor cancel the first.
        require(
            self.open_payments.find_leg(link, leg_index, terms.debtor).is_none(),
            Outcome::LinkedFailed,
        )?;
        let first_entry = self.get_next_cursor();
        if let Err(rejection) = self.open_leg(bundle, terms, deadline_ms, position) {
            let legs = self.fail_link(terms.debtor, condition);
            self.end_legs(legs, Outcome::LinkedFailed);
            return Err(rejection);
        }
        if self.list_other_legs(terms.debtor, condition).len() + 1 == link.leg_count.into() {
            let mut legs = self.take_other_legs(terms.debtor, condition);
            legs.push(self.open_payments.take_payment(first_entry));
            if legs.iter().any(|leg| leg.deadline_ms < self.get_bundle_time_ms(bundle)) {
                self.end_legs(legs, Outcome::Expired);
            } else if Link::new(&Vec::from_iter(legs.iter().map(|leg| leg.terms))) != Some(link) {
                self.end_legs(legs, Outcome::LinkedFailed);
            } else {
                self.decisions.push(Decision::SettleLegs(legs));
            }
        }
        Ok(Outcome::Reserved)
    }

    fn open_leg(
        &mut self,
        bundle: &Bundle,
        terms: LinkLeg,
        deadline_ms: u64,
        position: RingPosition,
    ) -> Check {
        require(!bundle.is_expired_at(self.time_ms), Outcome::Expired)?;
        self.check_deadline(bundle, deadline_ms)?;
        self.check_payment(Stage::LinkedReservation, CheckedPayment::new(&terms))?;
        let has_failed = (self.get_version_5_state())
            .is_some_and(|state| state.failed_legs.has_failed_link(terms.debtor, position));
        require(!has_failed, Outcome::LinkedFailed)?;
        self.open_payment(terms, deadline_ms, Condition::OtherLegs(position))
    }

    fn end_legs(&mut self, legs: Vec<OpenPayment>, outcome: Outcome) {
        self.decisions.extend(legs.into_iter().map(|leg| Decision::End(leg, outcome, None)));
    }

    /// Completes all `payments` of a link. A creditor that has a leg of its own has accepted the others.
    pub(super) fn settle_legs(&mut self, payments: &[OpenPayment]) {
        let legs = Vec::from_iter(payments.iter().map(|payment| payment.terms));
        let outcomes = decide_legs(&legs, |index, leg| {
            let has_creditor_leg = legs.iter().any(|other| other.debtor == leg.terms.creditor);
            let first_entry = Some(payments[index].first_entry);
            self.check_payment(
                Stage::CompleteLink,
                CheckedPayment { first_entry, has_creditor_leg, ..leg },
            )
        });
        for (payment, outcome) in payments.iter().zip(outcomes) {
            self.complete_payment(payment, outcome, None);
        }
    }

    /// Records that `debtor`'s payment with `condition` has failed, if it is a leg. Returns the legs that
    /// fail with it, which it takes out of the table.
    pub(super) fn fail_link(
        &mut self,
        debtor: AccountId,
        condition: Condition,
    ) -> Vec<OpenPayment> {
        let (legs, time_ms) = (self.take_other_legs(debtor, condition), self.time_ms);
        let others = legs.iter().map(|leg| (leg.terms.debtor, leg.condition));
        for (debtor, condition) in others.chain([(debtor, condition)]) {
            if let Condition::OtherLegs(position) = condition
                && let Some(state) = self.get_version_5_state_mut()
            {
                Arc::make_mut(&mut state.failed_legs).insert_leg(debtor, position, time_ms);
            }
        }
        legs
    }

    pub(super) fn trim_failed_legs(&mut self) {
        let time_ms = self.time_ms;
        if let Some(state) = self.get_version_5_state_mut()
            && state.failed_legs.has_excess_legs(time_ms)
        {
            Arc::make_mut(&mut state.failed_legs).drop_excess_legs(time_ms);
        }
    }

    /// Takes the result of [`Self::list_other_legs`] out of the table.
    fn take_other_legs(&mut self, debtor: AccountId, condition: Condition) -> Vec<OpenPayment> {
        let legs = self.list_other_legs(debtor, condition);
        legs.iter().map(|leg| self.open_payments.take_payment(leg.first_entry)).collect()
    }

    /// Returns the open legs to which `debtor`'s leg with `condition` is connected, in ledger order.
    /// Two neighbors are connected only if each names the other's debtor.
    fn list_other_legs(&self, debtor: AccountId, condition: Condition) -> Vec<OpenPayment> {
        let Condition::OtherLegs(start) = condition else { return Vec::new() };
        let mut legs = Vec::new();
        for is_forward in [true, false] {
            let mut current = (debtor, start);
            while legs.len() + 1 < start.link.leg_count.into()
                && let Some((leg, position)) = self.find_neighbor(current, is_forward)
            {
                current = (leg.terms.debtor, position);
                legs.push(leg);
            }
        }
        legs.sort_by_key(|leg| leg.first_entry);
        legs
    }

    fn find_neighbor(
        &self,
        (debtor, own): (AccountId, RingPosition),
        is_forward: bool,
    ) -> Option<(OpenPayment, RingPosition)> {
        let (leg_index, neighbor) = own.get_neighbor(is_forward);
        let leg = self.open_payments.find_leg(own.link, leg_index, neighbor)?;
        let Condition::OtherLegs(position) = leg.condition else { return None };
        (position.get_neighbor(!is_forward).1 == debtor).then_some((*leg, position))
    }
}

/// Returns each leg's outcome. `check_leg` gets a leg's index, and that leg with the earlier ones' amounts.
fn decide_legs(
    legs: &[LinkLeg],
    check_leg: impl Fn(usize, CheckedPayment) -> Check,
) -> Vec<Outcome> {
    let find_failure = |(index, terms): (usize, &LinkLeg)| {
        let mut earlier = EarlierDebits::default();
        for leg in legs[..index].iter().filter(|leg| leg.currency == terms.currency) {
            earlier.total += i128::from(leg.amount) * i128::from(leg.debtor == terms.debtor);
            earlier.to_creditor +=
                i128::from(leg.amount) * i128::from(leg.creditor == terms.creditor);
        }
        Some((
            index,
            check_leg(index, CheckedPayment { earlier, ..CheckedPayment::new(terms) }).err()?,
        ))
    };
    let failure = legs.iter().enumerate().find_map(find_failure);
    let get_outcome = |index| match failure {
        None => Outcome::Settled,
        Some((failed_index, outcome)) if failed_index == index => outcome,
        Some(_) => Outcome::LinkedFailed,
    };
    (0..legs.len()).map(get_outcome).collect()
}
