//! The workload's reservations, queued payments, links and controls, and the check that each
//! deferred payment gets exactly one final outcome, by its deadline.
//!
//! Every choice follows from a random transfer id, so the simulation's other draws stay the same.

use std::collections::BTreeMap;

use pelham_execution::ExecutedBlock;
use pelham_types::{
    AccountId, Control, Entry, Instruction, Kind, Link, LinkLeg, OPERATOR, Outcome, ReasonCode,
    TransferId, client_protocol::Cursor,
};

/// The longest time from the last certified block to a deadline.
const MAX_TIMEOUT_MS: u64 = 8000;

#[derive(Default)]
pub(crate) struct DeferredPayments {
    time_ms: u64,
    open: BTreeMap<Cursor, Entry>,
    /// The answers and legs that each member adds to its next bundle.
    unsent: BTreeMap<AccountId, Vec<Instruction>>,
}

impl DeferredPayments {
    /// Adds instructions without payloads to a bundle whose first instruction has a random id.
    pub fn extend_bundle(&mut self, debtor: AccountId, instructions: &mut Vec<Instruction>) {
        if debtor == OPERATOR {
            return;
        }
        let Instruction { id, creditor, currency, amount, .. } = instructions[0];
        let build_payment = |index: u128, creditor| {
            let id = TransferId::from_u128(id.as_u128() ^ index << 64);
            Instruction::new(id, creditor, currency, amount / 4 + 1, &[])
        };
        let (payment, choice) = (build_payment(1, creditor), id.as_u64_pair().0);
        let deadline_ms = self.time_ms + (choice >> 8) % MAX_TIMEOUT_MS;
        let with_kind = |kind, instruction| Instruction { kind, ..instruction };
        match choice % 8 {
            0 | 1 => instructions.push(with_kind(Kind::Reservation { deadline_ms }, payment)),
            2 | 3 => {
                let kind = Kind::QueuedTransfer { deadline_ms, is_urgent: choice % 8 == 2 };
                instructions.push(with_kind(kind, Instruction { amount, ..payment }));
            }
            4 => {
                let payments = [payment, build_payment(2, creditor)];
                let link = Link::new(&payments.map(|x| LinkLeg::from_instruction(debtor, &x)));
                let kind = Kind::LinkedTransfer { link: link.expect("the ids differ") };
                instructions.extend(payments.map(|payment| with_kind(kind, payment)));
            }
            5 => {
                let payments = [(debtor, payment), (creditor, build_payment(2, debtor))];
                let legs = payments.map(|(debtor, x)| LinkLeg::from_instruction(debtor, &x));
                for (debtor, payment) in payments {
                    let kind = Link::build_reservation_kind(&legs, debtor, payment.id, deadline_ms);
                    self.unsent
                        .entry(debtor)
                        .or_default()
                        .extend(kind.map(|x| with_kind(x, payment)));
                }
            }
            6 => {
                let (control, amount) = match choice >> 8 & 1 {
                    0 => (Control::LowBalanceAlert, amount),
                    _ => (Control::OutflowLimit { window_ms: 1000 }, 100 + amount),
                };
                instructions
                    .push(Instruction::new_limit(payment.id, control, None, currency, amount));
            }
            _ => {}
        }
        instructions.extend(self.unsent.remove(&debtor).into_iter().flatten().take(100));
    }

    /// Records the next certified block.
    pub fn add_block(&mut self, block: &ExecutedBlock) {
        self.time_ms = block.header.time_ms;
        for (position, entry) in (0..).zip(&block.entries) {
            if let Kind::Completion { first_entry, .. } = entry.instruction.kind {
                let payment =
                    self.open.remove(&first_entry).expect("a completion's payment is open");
                let is_timely = get_deadline_ms(&payment) >= self.time_ms;
                assert!(is_timely || entry.outcome != Outcome::Settled, "{entry:?} settled late");
            } else if !entry.outcome.is_final() {
                let cursor = Cursor { height: block.header.height, position };
                self.open.insert(cursor, *entry);
                self.plan_answer(entry, cursor);
            }
        }
        let overdue = self.open.values().find(|payment| get_deadline_ms(payment) < self.time_ms);
        assert_eq!(overdue, None, "the payment is open after its deadline");
    }

    fn plan_answer(&mut self, entry: &Entry, cursor: Cursor) {
        let Instruction { id, creditor, kind, .. } = entry.instruction;
        let (signer, answer) = match (kind, id.as_u128() >> 4 & 3) {
            (Kind::Reservation { .. }, 0 | 1) => (creditor, Instruction::new_accept(entry, cursor)),
            (Kind::Reservation { .. }, 2) => {
                (creditor, Instruction::new_reject(entry, cursor, ReasonCode(*b"AC04")))
            }
            (Kind::QueuedTransfer { .. }, 0) => {
                (entry.debtor, Instruction::new_cancel(entry, cursor))
            }
            _ => return,
        };
        self.unsent.entry(signer).or_default().push(answer);
    }
}

fn get_deadline_ms(payment: &Entry) -> u64 {
    match payment.instruction.kind {
        Kind::Reservation { deadline_ms }
        | Kind::QueuedTransfer { deadline_ms, .. }
        | Kind::LinkedReservation { deadline_ms, .. } => deadline_ms,
        _ => u64::MAX,
    }
}
