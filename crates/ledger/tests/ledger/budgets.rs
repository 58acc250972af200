//! Liquidity, caps and the budgets of one block, at their real sizes.

use std::collections::BTreeMap;

use pelham_ledger::{MAX_BLOCK_EXPIRIES, MAX_OFFSETTING_STEPS, OFFSETTING_STEPS_PER_MS};
use pelham_types::{
    AccountId, AccountStatus, Control, Instruction, Kind, OPERATOR, Operation, Outcome, TransferId,
    client_protocol::Cursor,
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{
    EUR, MEMBER_COUNT,
    banks::{Banks, QUEUED, RESERVED, START_MS, count_outcome, list_outcomes},
};

#[test]
fn cycles_clear_within_one_pause_although_two_banks_fill_their_queues() {
    let mut banks = Banks::new();
    [10, 11].into_iter().for_each(|debtor| banks.fill_cap(QUEUED, debtor, i64::MAX));
    let max_pause_ms = MAX_OFFSETTING_STEPS / OFFSETTING_STEPS_PER_MS;
    for length in 2..=10 {
        (0..length).for_each(|bank| banks.add_payment(QUEUED, bank, (bank + 1) % length, 100));
        assert_eq!(count_outcome(&banks.execute_block(1), Outcome::Queued), usize::from(length));
        let entries = banks.execute_block(max_pause_ms);
        assert_eq!(count_outcome(&entries, Outcome::Settled), usize::from(length));
    }
}

#[test]
fn one_run_settles_at_most_its_steps_and_shares_them_equally() {
    let mut banks = Banks::new();
    for index in 0..2 * MAX_OFFSETTING_STEPS {
        banks.add_payment(QUEUED, index as u16 % 4, 4 + (index / 4 % 8) as u16, 1);
    }
    banks.add_payment(QUEUED, 4, 5, 1_000_000);
    (0..5).for_each(|bank| banks.add_payment(Kind::Transfer, OPERATOR.0, bank, 1_000_000));
    let entries = banks.execute_block(0);
    let settled_counts = [0, 1, 2, 3, 4].map(|bank| {
        entries.iter().filter(|x| x.debtor.0 == bank && x.outcome == Outcome::Settled).count()
            as u64
    });
    let share = (MAX_OFFSETTING_STEPS - 1) / 4;
    assert_eq!(settled_counts, [share, share, share, share, 1]);
    assert_eq!(banks.execute_block(100), [], "the pause has not ended");
    assert_eq!(banks.execute_block(500).len() as u64, MAX_OFFSETTING_STEPS);
}

/// Returns the fraction of the value that settles, if each bank has its net debit and 1% of its outflow.
fn simulate_day(seed: u64, payment_count: usize, kind: Kind) -> f64 {
    let (mut banks, rng) = (Banks::new(), &mut ChaCha8Rng::seed_from_u64(seed));
    let draw_payment = |_| {
        let debtor = rng.random_range(0..MEMBER_COUNT);
        let normal = (0..12).map(|_| rng.random::<f64>()).sum::<f64>() - 6.0;
        (
            debtor,
            (debtor + rng.random_range(1..MEMBER_COUNT)) % MEMBER_COUNT,
            (13.0 + 2.0 * normal).exp() as i64 + 1,
        )
    };
    let payments = Vec::from_iter((0..payment_count).map(draw_payment));
    for bank in 0..MEMBER_COUNT {
        let outflow: i64 = payments.iter().filter(|x| x.0 == bank).map(|x| x.2).sum();
        let inflow: i64 = payments.iter().filter(|x| x.1 == bank).map(|x| x.2).sum();
        banks.add_payment(
            Kind::Transfer,
            OPERATOR.0,
            bank,
            (outflow - inflow).max(0) + outflow / 100,
        );
    }
    let mut entries = Vec::new();
    for block in payments.chunks(payment_count / 100) {
        block.iter().for_each(|&(debtor, creditor, amount)| {
            banks.add_payment(kind, debtor, creditor, amount)
        });
        entries.extend(banks.execute_block(100));
    }
    entries.extend(banks.execute_block(1000));
    let settled = entries.iter().filter(|x| x.debtor != OPERATOR && x.outcome == Outcome::Settled);
    settled.map(|x| x.instruction.amount).sum::<i64>() as f64
        / payments.iter().map(|x| x.2).sum::<i64>() as f64
}

#[test]
fn net_debit_and_one_percent_settle_a_whole_day() {
    for (seed, payment_count) in [(1, 1200), (2, 1200), (3, 1200), (4, 30_000)] {
        let immediate_fraction = simulate_day(seed, payment_count, Kind::Transfer);
        println!("{payment_count} immediate payments settle {immediate_fraction:.3} of the value");
        assert!(immediate_fraction < 0.99);
        assert_eq!(simulate_day(seed, payment_count, QUEUED), 1.0, "seed {seed}");
    }
}

#[test]
fn silent_creditor_and_full_debtors_block_no_other_payment() {
    let mut banks = Banks::new();
    (0..MEMBER_COUNT).for_each(|bank| banks.add_payment(Kind::Transfer, OPERATOR.0, bank, 1 << 30));
    (7..MEMBER_COUNT).for_each(|debtor| banks.fill_cap(RESERVED, debtor, 1));
    (0..60_000).for_each(|_| banks.add_payment(RESERVED, 0, 1, 1));
    (0..20_000).for_each(|_| banks.add_payment(RESERVED, 0, 2, 1));
    let entries = banks.execute_block(0);
    assert_eq!(count_outcome(&entries[..60_000], Outcome::Reserved), (1usize << 17).div_ceil(3));
    assert_eq!(count_outcome(&entries[60_000..], Outcome::Reserved), 20_000);
    let open_count = banks.fixture.ledger.count_open_payments() as usize;
    assert!(open_count > 600_000);

    // A payment whose expiry waits for a later block can no longer be accepted.
    let cursor = Cursor { height: banks.fixture.ledger.get_last_block().round, position: 79_999 };
    assert_eq!(banks.execute_block(10_000), []);
    banks.add_instruction(2, Instruction::new_accept(&entries[79_999], cursor));
    let entries = banks.execute_block(1);
    assert_eq!((entries[0].outcome, entries.len()), (Outcome::NotOpen, 1 + MAX_BLOCK_EXPIRIES));
    let block_count = open_count.div_ceil(MAX_BLOCK_EXPIRIES) - 1;
    let later_count: usize =
        (0..block_count).map(|_| count_outcome(&banks.execute_block(0), Outcome::Expired)).sum();
    assert_eq!(MAX_BLOCK_EXPIRIES + later_count, open_count);
    assert!(banks.fixture.ledger.has_consistent_reservations());
}

/// The operators have raised every limit. See `journal/bug-open-payments-exceed-a-checkpoint.md`.
#[test]
fn known_issue_only_rule_version_5_bounds_the_total_of_open_payments() {
    const MAX_COUNT: usize = 1 << 23;
    const BLOCK_PAYMENT_COUNT: usize = 1 << 14;
    let mut banks = Banks::with_rule_version(4);
    for member in 0..MEMBER_COUNT {
        banks.add_funding(member, 1 << 30);
        let (member, limit) = (AccountId(member), Some(1 << 20));
        banks.add_operation(Operation::SetOpenPaymentLimit { member, limit });
    }
    let open_payments = |banks: &mut Banks, count: usize, kind: Kind| {
        for index in 0..count as u16 {
            let debtor = index % MEMBER_COUNT;
            banks.add_payment(kind, debtor, (debtor + 1 + index % 11) % MEMBER_COUNT, 1);
        }
        // No id is repeated, and the index would take most of the memory.
        banks.fixture.index = Default::default();
        count_outcome(&banks.execute_block(0), Outcome::Reserved)
    };
    let lasting = Kind::Reservation { deadline_ms: START_MS + 86_400_000 };
    assert_eq!(open_payments(&mut banks, 3, RESERVED), 3);
    for index in 0..MAX_COUNT / BLOCK_PAYMENT_COUNT {
        let count = BLOCK_PAYMENT_COUNT - usize::from(index == 0);
        assert_eq!(open_payments(&mut banks, count, lasting), count);
    }
    banks.activate_version_5();
    banks.execute_block(0);
    banks.add_payment(lasting, 0, 1, 1);
    assert_eq!(list_outcomes(&banks.execute_block(0)), [Outcome::TooManyOpenPayments]);

    assert_eq!(count_outcome(&banks.execute_block(10_001), Outcome::Expired), 3);
    assert_eq!(open_payments(&mut banks, 2, lasting), 1);
}

/// See `journal/open-payments.md`.
#[test]
#[should_panic(expected = "an overdue payment holds its funds")]
fn known_issue_payments_with_one_deadline_expire_in_several_blocks() {
    let mut banks = Banks::new();
    banks.add_funding(0, 1 << 30);
    (0..=MAX_BLOCK_EXPIRIES).for_each(|_| banks.add_payment(RESERVED, 0, 1, 1));
    assert_eq!(count_outcome(&banks.execute_block(0), Outcome::Reserved), MAX_BLOCK_EXPIRIES + 1);
    assert!(count_outcome(&banks.execute_block(10_001), Outcome::Expired) > 0);
    assert_eq!(banks.fixture.ledger.count_open_payments(), 0, "an overdue payment holds its funds");
}

#[test]
fn full_debtors_with_one_earlier_deadline_delay_no_other_expiry() {
    let mut banks = Banks::new();
    (0..MEMBER_COUNT).for_each(|bank| banks.add_payment(Kind::Transfer, OPERATOR.0, bank, 1 << 30));
    (0..8).for_each(|debtor| banks.fill_cap(RESERVED, debtor, 1));
    let later = Kind::Reservation { deadline_ms: START_MS + 10_001 };
    (0..1000).for_each(|_| banks.add_payment(later, 10, 0, 1));
    (0..5000).for_each(|_| banks.add_payment(later, 11, 0, 1));
    banks.execute_block(0);
    assert!(banks.fixture.ledger.count_open_payments() > 800_000);
    for elapsed_ms in [10_002, 0] {
        let entries = banks.execute_block(elapsed_ms);
        assert_eq!(count_outcome(&entries, Outcome::Expired), MAX_BLOCK_EXPIRIES);
        let count_expiries = |bank| entries.iter().filter(|x| x.debtor.0 == bank).count();
        let small_count = if elapsed_ms > 0 { 1000 } else { 0 };
        assert_eq!(count_expiries(10), small_count);
        let share = (MAX_BLOCK_EXPIRIES - small_count) / 9;
        assert!((0..8).chain([11]).all(|bank| (share..=share + 1).contains(&count_expiries(bank))));
    }

    // The selection follows from the committed state, whatever an index has swept.
    let restored = borsh::from_slice(&borsh::to_vec(&banks.fixture.ledger).unwrap()).unwrap();
    let expected = banks.execute_block(0);
    banks.fixture.ledger = restored;
    assert_eq!(banks.execute_block(0), expected);
}

#[test]
fn removal_waits_for_a_members_own_payments_and_ends_those_to_it() {
    let mut banks = Banks::new();
    banks.add_payment(Kind::Transfer, OPERATOR.0, 0, 10);
    banks.add_payment(RESERVED, 0, 2, 10);
    banks.add_payment(QUEUED, 1, 2, 10);
    banks.execute_block(0);
    for member in [1, 2].map(AccountId) {
        banks.add_operation(Operation::SetStatus { member, status: AccountStatus::Removed });
    }
    assert_eq!(
        list_outcomes(&banks.execute_block(0)),
        [
            Outcome::InvalidOperation,
            Outcome::Applied,
            Outcome::CreditorRemoved,
            Outcome::CreditorRemoved
        ]
    );
}

#[test]
fn skipped_run_reports_the_end_of_the_pause_and_an_idle_block_does_not() {
    let mut banks = Banks::new();
    (0..10 * OFFSETTING_STEPS_PER_MS).for_each(|_| banks.add_payment(QUEUED, 3, 2, 1));
    let execute_block = |banks: &mut Banks, elapsed_ms| {
        let settled_count = count_outcome(&banks.execute_block(elapsed_ms), Outcome::Settled);
        let next_ms = banks.fixture.ledger.get_time().next_deadline_ms.unwrap() - START_MS;
        (settled_count, next_ms)
    };
    execute_block(&mut banks, 0);
    assert_eq!(execute_block(&mut banks, 1), (0, 86_400_000));
    [(0, 1), (1, 0)].into_iter().for_each(|(x, y)| banks.add_payment(QUEUED, x, y, 5));
    for (elapsed_ms, expected) in [(1, (0, 10)), (1, (0, 10)), (7, (2, 20)), (10, (0, 86_400_000))]
    {
        assert_eq!(execute_block(&mut banks, elapsed_ms), expected);
    }
}

#[test]
fn overflow_holds_back_only_the_payments_to_the_full_account() {
    for (rule_version, expected) in [(4, vec![]), (5, vec![2, 3])] {
        let mut banks = Banks::with_rule_version(rule_version);
        banks.add_funding(0, 10);
        banks.add_funding(1, i64::MAX);
        [(0, 1), (2, 3), (3, 2)].into_iter().for_each(|(x, y)| banks.add_payment(QUEUED, x, y, 5));
        let entries = banks.execute_block(0);
        let debtors = entries.iter().filter(|entry| entry.is_derived()).map(|x| x.debtor.0);
        assert_eq!(Vec::from_iter(debtors), expected, "rule version {rule_version}");
    }
}

#[test]
fn flow_ages_after_a_time_reset() {
    for rule_version in [4, 5] {
        let mut banks = Banks::with_rule_version(rule_version);
        let pay_after = |banks: &mut Banks, elapsed_ms| {
            banks.add_payment(Kind::Transfer, 0, 1, 100);
            banks.execute_block(elapsed_ms)[0].outcome
        };
        banks.add_funding(0, 1000);
        let control = Control::OutflowLimit { window_ms: 1000 };
        banks
            .add_instruction(0, Instruction::new_limit(TransferId::nil(), control, None, EUR, 100));
        banks.execute_block(86_400_000);
        assert_eq!(pay_after(&mut banks, 0), Outcome::Settled);
        banks.add_operation(Operation::ResetLedgerTime);
        banks.execute_block(0);
        banks.time_ms = START_MS;
        (0..2).for_each(|_| _ = banks.execute_block(0));
        assert_eq!(banks.fixture.ledger.get_time().time_ms, START_MS);
        if rule_version == 4 {
            assert_eq!(pay_after(&mut banks, 20_000), Outcome::LimitExceeded);
            banks.activate_version_5();
            (0..2).for_each(|_| _ = banks.execute_block(0));
        }
        assert_eq!(pay_after(&mut banks, 1000), Outcome::LimitExceeded);
        assert_eq!(pay_after(&mut banks, 125), Outcome::Settled);
    }
}

#[test]
fn no_interval_of_a_window_has_a_net_outflow_above_the_limit() {
    let (mut banks, rng) = (Banks::new(), &mut ChaCha8Rng::seed_from_u64(1));
    (0..2).for_each(|bank| banks.add_payment(Kind::Transfer, OPERATOR.0, bank, 1 << 30));
    let control = Control::OutflowLimit { window_ms: 1000 };
    banks.add_instruction(0, Instruction::new_limit(TransferId::nil(), control, None, EUR, 500));
    let mut outflows = BTreeMap::new();
    for index in 0..2000 {
        let debtor = u16::from(rng.random_ratio(1, 4));
        banks.add_payment(Kind::Transfer, debtor, 1 - debtor, rng.random_range(1..200));
        let entry = *banks.execute_block(rng.random_range(0..80)).last().unwrap();
        let outflow =
            entry.get_postings().filter(|x| x.account.0 == 0).map(|x| -x.amount).sum::<i64>();
        outflows.insert((banks.time_ms, index), outflow);
    }
    let find_peak = |&(start_ms, index): &(u64, i32)| {
        let window = outflows.range((start_ms, index)..=(start_ms + 1000, i32::MAX));
        window.scan(0, |sum, (_, outflow)| Some(*sum + outflow).inspect(|next| *sum = *next)).max()
    };
    assert_eq!(outflows.keys().filter_map(find_peak).max(), Some(500));
}
