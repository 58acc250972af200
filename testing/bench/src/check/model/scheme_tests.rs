//! The model accepts each correct history, and no history with one outcome changed or one completion
//! removed.

use Outcome::*;
use pelham_types::{Link, LinkLeg, ReasonCode};

use super::*;

const EUR: CurrencyCode = CurrencyCode(*b"EUR");
const DEADLINE_MS: u64 = 50_000;
const RESERVATION: Kind = Kind::Reservation { deadline_ms: DEADLINE_MS };
const NORMAL: Kind = Kind::QueuedTransfer { deadline_ms: DEADLINE_MS, is_urgent: false };
const URGENT: Kind = Kind::QueuedTransfer { deadline_ms: DEADLINE_MS, is_urgent: true };

/// The ledger time and the entries of each block, from height 1. Each member starts with 100.
type History = Vec<(u64, Vec<Entry>)>;

fn build_payment(
    id: u128,
    (debtor, creditor): (u16, u16),
    amount: i64,
    kind: Kind,
    outcome: Outcome,
) -> Entry {
    let instruction =
        Instruction::new(TransferId::from_u128(id), AccountId(creditor), EUR, amount, &[]);
    Entry { debtor: AccountId(debtor), instruction: Instruction { kind, ..instruction }, outcome }
}

/// `first` is at `position` of the first block.
fn build_completion(first: Entry, position: u32, outcome: Outcome) -> Entry {
    let kind = Kind::Completion { first_entry: Cursor { height: 1, position }, reason_code: None };
    Entry { instruction: Instruction { kind, ..first.instruction }, outcome, ..first }
}

fn build_answer(first: Entry, position: u32, is_accepted: bool, outcome: Outcome) -> Entry {
    let cursor = Cursor { height: 1, position };
    let instruction = match is_accepted {
        true => Instruction::new_accept(&first, cursor),
        false => Instruction::new_reject(&first, cursor, ReasonCode(*b"AC04")),
    };
    Entry { debtor: first.instruction.creditor, instruction, outcome }
}

fn link_entries<const N: usize>(mut entries: [Entry; N]) -> [Entry; N] {
    let legs = entries.map(|entry| LinkLeg::from_instruction(entry.debtor, &entry.instruction));
    for Entry { debtor, instruction, .. } in &mut entries {
        instruction.kind = match instruction.kind {
            Kind::Transfer => Kind::LinkedTransfer { link: Link::new(&legs).unwrap() },
            _ => Link::build_reservation_kind(&legs, *debtor, instruction.id, DEADLINE_MS).unwrap(),
        };
    }
    entries
}

/// Returns whether the model accepts `history`, followed by empty blocks for 10 s.
fn is_accepted(history: &History) -> bool {
    let mut model = LedgerModel::new(3, vec![EUR]);
    model.balances = vec![vec![100]; 3];
    let last_time_ms = history.last().unwrap().0;
    let idle_blocks = (1..=100).map(|index| (last_time_ms + 100 * index, Vec::new()));
    (1..).zip(history.iter().cloned().chain(idle_blocks)).all(|(height, (time_ms, entries))| {
        model.start_block(time_ms, false);
        let mut entries = (0..).zip(&entries);
        entries
            .all(|(position, entry)| model.apply_entry(Cursor { height, position }, entry).is_ok())
            && model.finish_block(height).is_empty()
    })
}

fn check_history(history: History) {
    assert!(is_accepted(&history));
    for (block, index) in
        (0..history.len()).flat_map(|x| (0..history[x].1.len()).map(move |y| (x, y)))
    {
        let entry = history[block].1[index];
        let outcomes = [
            Settled,
            Reserved,
            Queued,
            Rejected,
            Expired,
            Recorded,
            NotOpen,
            LinkedFailed,
            InsufficientFunds,
        ];
        for outcome in outcomes.into_iter().filter(|outcome| *outcome != entry.outcome) {
            let mut changed = history.clone();
            changed[block].1[index].outcome = outcome;
            assert!(!is_accepted(&changed), "{entry:?} may be {outcome:?}");
        }
        if matches!(entry.instruction.kind, Kind::Completion { .. }) {
            let (mut missing, mut repeated) = (history.clone(), history.clone());
            missing[block].1.remove(index);
            repeated[block].1.push(entry);
            assert!(!is_accepted(&missing) && !is_accepted(&repeated), "{entry:?}");
        }
    }
}

#[test]
fn reservation_holds_its_amount_until_its_answer() {
    let [accepted, rejected] =
        [1, 2].map(|id| build_payment(id, (0, 1), 40, RESERVATION, Reserved));
    check_history(vec![
        (
            1000,
            vec![
                accepted,
                rejected,
                build_payment(3, (0, 2), 21, Kind::Transfer, InsufficientFunds),
            ],
        ),
        (
            1100,
            vec![
                build_answer(accepted, 0, true, Recorded),
                build_answer(rejected, 1, false, Recorded),
                build_completion(accepted, 0, Settled),
                build_completion(rejected, 1, Rejected),
            ],
        ),
        (1200, vec![build_payment(4, (0, 2), 60, Kind::Transfer, Settled)]),
    ]);
}

#[test]
fn reservation_expires_at_its_deadline_and_no_answer_counts_afterwards() {
    let first = build_payment(1, (0, 1), 100, RESERVATION, Reserved);
    let expiry = vec![build_answer(first, 0, true, NotOpen), build_completion(first, 0, Expired)];
    check_history(vec![(1000, vec![first]), (DEADLINE_MS + 1, expiry.clone())]);
    assert!(!is_accepted(&vec![(1000, vec![first]), (DEADLINE_MS, expiry)]));
}

#[test]
fn gridlock_clears_as_a_whole() {
    let cycle =
        [(0, 1), (1, 2), (2, 0)].map(|parties| build_payment(1, parties, 500, NORMAL, Queued));
    let completions = (0..3).map(|index| build_completion(cycle[index], index as u32, Settled));
    check_history(vec![(1000, cycle.into_iter().chain(completions).collect())]);
    assert!(!is_accepted(&vec![(1000, cycle.into())]));
}

#[test]
fn queue_settles_urgent_payments_first_and_the_others_in_order() {
    let entries = vec![
        build_payment(1, (0, 1), 120, NORMAL, Queued),
        build_payment(2, (0, 1), 10, NORMAL, Queued),
        build_payment(3, (0, 1), 50, URGENT, Settled),
    ];
    let mut credit = vec![build_payment(4, (2, 0), 80, Kind::Transfer, Settled)];
    credit.extend([0, 1].map(|index| build_completion(entries[index], index as u32, Settled)));
    check_history(vec![(1000, entries.clone()), (1100, credit.clone())]);
    credit.swap(1, 2);
    assert!(!is_accepted(&vec![(1000, entries), (1100, credit)]));
}

#[test]
fn linked_transfers_settle_together_or_not_at_all() {
    let build_leg =
        |id, amount, outcome| build_payment(id, (0, 1), amount, Kind::Transfer, outcome);
    let failed =
        link_entries([build_leg(1, 60, LinkedFailed), build_leg(2, 60, InsufficientFunds)]);
    let settled = link_entries([build_leg(3, 60, Settled), build_leg(4, 40, Settled)]);
    check_history(vec![(1000, [failed, settled].concat())]);
    assert!(!is_accepted(&vec![(1000, vec![settled[0]])]));
}

#[test]
fn linked_reservations_settle_with_the_last_leg() {
    let legs =
        link_entries([(0, 1), (1, 0)].map(|x| build_payment(1, x, 70, RESERVATION, Reserved)));
    let completions = [0, 1].map(|index| build_completion(legs[index], index as u32, Settled));
    check_history(vec![(1000, [legs, completions].concat())]);
    assert!(!is_accepted(&vec![(1000, vec![legs[0], completions[0]])]));
}
