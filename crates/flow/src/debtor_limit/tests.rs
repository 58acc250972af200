use pelham_types::{
    CloseReason, Control, CurrencyCode, Instruction, Kind, Network, TransferId, ValidatorIndex,
    client_protocol::Cursor, development::DevelopmentNetwork,
};

use super::{BundleClass::*, *};
use crate::network_window::MAX_PENDING_ROUNDS;

const BANK: AccountId = AccountId(0);
const FLOODER: AccountId = AccountId(1);

fn create_limit(validator_count: usize) -> DebtorLimit {
    let bounds = FaultBounds::from_validator_count(validator_count).unwrap();
    DebtorLimit::new(bounds, Timing::from_round_trip(30))
}

fn name_batch(round: u8) -> BatchName {
    BatchName { round: round.into(), author: ValidatorIndex(0) }
}

fn build_load(transfer_count: u64) -> BundleLoad {
    let cost = MIN_COST_PER_TRANSFER * transfer_count;
    BundleLoad { weight: transfer_count as u32, transfer_count, cost, ..BundleLoad::default() }
}

#[test]
fn neither_keys_nor_answers_count_toward_a_rate() {
    let bounds = FaultBounds::from_validator_count(6).unwrap();
    let keys = DevelopmentNetwork::generate(bounds, &mut rand::rng());
    let network = Network::new(keys.genesis).unwrap();
    let payment_id = TransferId::from_u128(1);
    let measure_kinds = |kinds: &[Kind]| {
        let instructions = (1..).zip(kinds).map(|(id, &kind)| Instruction {
            kind,
            ..Instruction::new(TransferId::from_u128(id), FLOODER, CurrencyCode(*b"EUR"), 1, &[])
        });
        let key = &keys.client_keys[0];
        BundleLoad::new(&Bundle::sign(&network, BANK, key, 0, instructions.collect(), &[]))
    };
    let (key, payment) = (Kind::Key { payment_id }, measure_kinds(&[Kind::Transfer]));
    assert_eq!(measure_kinds(&[Kind::Transfer, key, key]), payment);
    let answer = Kind::Accept { payment_id, first_entry: Cursor::default() };
    assert_eq!(
        measure_kinds(&[answer]),
        BundleLoad { class: Priority, transfer_count: 0, answer_count: 1, cost: 0, ..payment }
    );
    assert_eq!(measure_kinds(&[Kind::Transfer, answer]).cost, payment.cost);
}

#[test]
fn large_bank_precedes_a_lighter_flooder_with_history_or_with_rates() {
    let is_bank_first = |prepare: fn(&mut DebtorLimit)| {
        let mut limit = create_limit(120);
        prepare(&mut limit);
        limit.record_stored(0, BANK, name_batch(0), build_load(17_000));
        limit.record_stored(0, FLOODER, name_batch(1), build_load(5000));
        limit.get_relative_usage(BANK) < limit.get_relative_usage(FLOODER)
    };
    assert!(!is_bank_first(|_| ()));
    assert!(is_bank_first(|x| x.record_settled(BANK, 100.0)));
    assert!(is_bank_first(
        |x| x.set_rate_limits([(BANK, Some(9000)), (FLOODER, Some(900))].into_iter())
    ));
}

/// Returns the limit of a gateway whose first round began at 0, with rates of 100 a second.
fn create_configured_limit() -> DebtorLimit {
    let mut limit = create_limit(120);
    limit.set_rate_limits([(BANK, Some(100)), (FLOODER, Some(100))].into_iter());
    limit.start_round(0, 0);
    limit
}

#[test]
fn debtor_beyond_its_rate_can_still_answer_incoming_payments() {
    let mut limit = create_configured_limit();
    limit.record_stored(0, BANK, name_batch(0), build_load(500));
    assert_eq!([Payment, Priority].map(|x| limit.is_admitted(0, BANK, x)), [false, true]);
}

#[test]
fn tokens_of_a_stall_pay_for_its_backlog_until_the_window_ends() {
    for (backlog_at_s, transfer_count, is_admitted) in
        [(10, 950, true), (10, 1200, false), (20, 1900, true), (36, 200, false)]
    {
        let (mut limit, now_us) = (create_configured_limit(), backlog_at_s * 1_000_000);
        (10..=backlog_at_s).for_each(|time_s| limit.start_round(time_s * 1_000_000, time_s));
        limit.record_stored(now_us, BANK, name_batch(0), build_load(transfer_count));
        assert_eq!(limit.is_admitted(now_us, BANK, Payment), is_admitted, "{transfer_count}");
    }
}

#[test]
fn pause_of_the_gateway_leaves_no_tokens_for_a_debtor_that_used_them_elsewhere() {
    let (mut limit, now_us) = (create_configured_limit(), 10_000_000);
    limit.start_round(now_us, 100);
    limit.record_stored_late(now_us, FLOODER, build_load(5000));
    assert!(limit.is_admitted(now_us, FLOODER, Payment));
    limit.record_stored(now_us, FLOODER, name_batch(0), build_load(100));
    assert!(!limit.is_admitted(now_us, FLOODER, Payment));
}

#[test]
fn credit_limits_a_debtor_only_while_little_of_its_weight_settles() {
    let mut limit = create_limit(120);
    let mut times_us = (0..).step_by(100_000);
    let admitted_counts = [0.3, 0.0, 1.0].map(|settled_fraction| {
        let submit_bundle = |&now_us: &u64| {
            let is_admitted = limit.is_admitted(now_us, BANK, Payment);
            if is_admitted {
                limit.charge_credit(BANK, 200.0);
                let rejected_fraction = 1.0 - settled_fraction;
                limit.return_credit(
                    BANK,
                    200,
                    BundleEffect { settled_fraction, rejected_fraction },
                    1,
                );
            }
            is_admitted
        };
        times_us.by_ref().take(100).filter(submit_bundle).count()
    });
    assert!(matches!(admitted_counts, [100, 5..15, 85..=100]), "{admitted_counts:?}");
}

/// Returns a limit in round 10, whose window [`FLOODER`] has filled with 100 s of its rate.
fn create_full_limit() -> DebtorLimit {
    let mut limit = create_limit(6);
    limit.start_round(0, 10);
    (0..200).for_each(|x| limit.record_stored(0, FLOODER, name_batch(x), build_load(5000)));
    limit
}

#[test]
fn full_window_refuses_only_a_debtor_above_its_rate_until_it_is_certified() {
    let mut limit = create_full_limit();
    assert!(!limit.is_admitted(0, FLOODER, Payment) && limit.is_admitted(0, BANK, Payment));
    (0..200).for_each(|index| limit.record_certified(name_batch(index)));
    assert!(limit.is_admitted(0, FLOODER, Payment));
}

#[test]
fn debtor_has_its_rate_again_within_two_seconds_of_any_burst() {
    let mut limit = create_full_limit();
    limit.start_round(2_000_000, 11);
    assert!(limit.is_admitted(2_000_000, FLOODER, Payment));
}

/// Slow disks make every bundle take 700 ms, although the validators have spare capacity.
#[test]
#[should_panic(expected = "a steady load was refused")]
fn known_issue_slow_rounds_hold_a_large_debtor_to_the_default_rate() {
    const INTERVAL_MS: u64 = 100;
    let mut limit = create_limit(6);
    for step in 0..100 {
        let now_us = 1000 * INTERVAL_MS * u64::from(step);
        limit.start_round(now_us, step.into());
        limit.record_certified(name_batch(u8::wrapping_sub(step, 7)));
        assert!(step < 50 || limit.is_admitted(now_us, BANK, Payment), "a steady load was refused");
        limit.record_stored(now_us, BANK, name_batch(step), build_load(25 * INTERVAL_MS));
    }
}

#[test]
fn bundles_that_are_never_certified_leave_the_window_also_if_the_round_falls() {
    for round in [10 + MAX_PENDING_ROUNDS, 9] {
        let mut limit = create_full_limit();
        limit.record_queued(FLOODER, build_load(1_000_000));
        limit.start_round(0, round);
        assert!(limit.is_admitted(0, FLOODER, Payment), "round {round}");
    }
}

#[test]
fn initial_credit_covers_a_second_of_a_high_rate_limit() {
    let count_admitted_weight = |rate_limit| {
        let mut limit = create_limit(120);
        limit.set_rate_limits([(BANK, rate_limit)].into_iter());
        let charge = |_: &u32| {
            let is_admitted = limit.is_admitted(0, BANK, Payment);
            limit.charge_credit(BANK, 1.0);
            is_admitted
        };
        (0..).take_while(charge).count()
    };
    assert_eq!([None, Some(100), Some(320_000)].map(count_admitted_weight), [1093, 1093, 8000]);
}

#[test]
fn junk_gets_less_credit_at_a_long_tick() {
    let count_admitted = |tick_ms, duration_s: u64| {
        let mut limit = create_limit(120);
        limit.set_timing(Timing { tick_ms, ..Timing::from_round_trip(30) });
        let submit_junk = |time_ms: &u64| {
            let is_admitted = limit.is_admitted(1000 * time_ms, FLOODER, Payment);
            limit.charge_credit(FLOODER, if is_admitted { 100.0 } else { 0.0 });
            is_admitted
        };
        (0..100 + 1000 * duration_s).filter(submit_junk).count()
    };
    assert_eq!([10, 25, 50, 250].map(|tick_ms| count_admitted(tick_ms, 0)), [12, 12, 6, 6]);
    assert_eq!([10, 25, 50, 250].map(|tick_ms| count_admitted(tick_ms, 30)), [52, 52, 26, 10]);
}

#[test]
fn rate_limit_counts_a_large_payload_as_several_transfers() {
    for (payload_bytes, expected_count) in [(0, 1000), (8192, 1000), (65_536, 152)] {
        let mut limit = create_limit(120);
        limit.set_rate_limits([(BANK, Some(1000))].into_iter());
        let weight = pelham_types::compute_weight(4, 4 * payload_bytes);
        let load =
            BundleLoad { weight, transfer_count: 4, cost: weight.into(), ..BundleLoad::default() };
        let mut admitted_count = 0;
        while limit.is_admitted(0, BANK, Payment) {
            limit.record_stored(0, BANK, name_batch(0), load);
            admitted_count += 4;
        }
        assert_eq!(admitted_count / 8, expected_count / 8, "payloads of {payload_bytes} bytes");
    }
}

#[test]
fn only_a_bundle_of_requests_that_answer_or_stop_payments_has_priority() {
    let bounds = FaultBounds::from_validator_count(6).unwrap();
    let keys = DevelopmentNetwork::generate(bounds, &mut rand::rng());
    let network = Network::new(keys.genesis).unwrap();
    let classify_bundle = |instructions| {
        let bundle = Bundle::sign(&network, BANK, &keys.client_keys[0], 0, instructions, &[]);
        BundleLoad::new(&bundle).class
    };
    let id = TransferId::from_u128(1);
    let payment = Instruction::new(id, FLOODER, CurrencyCode(*b"EUR"), 1, &[]);
    let cancellation = Kind::Cancel { payment_id: id, first_entry: Cursor::default() };
    for request in [
        Instruction::new_control(id, Control::Freeze { is_frozen: true }),
        Instruction::new_close(id, CloseReason::Resolved),
        Instruction { kind: cancellation, ..payment },
    ] {
        assert_eq!(classify_bundle(vec![request]), Priority, "{request:?}");
        assert_eq!(classify_bundle(vec![request, payment]), Payment, "{request:?}");
    }
}

#[test]
fn debt_of_a_rate_limit_leaves_one_operation_a_second() {
    let mut limit = create_configured_limit();
    limit.record_stored(0, BANK, name_batch(0), build_load(10_000));
    let submit_operation = |now_us: &u64| {
        let is_admitted = limit.is_admitted(*now_us, BANK, Operation);
        if is_admitted {
            let load = BundleLoad { class: Operation, ..build_load(1) };
            limit.record_stored(*now_us, BANK, name_batch(0), load);
        }
        is_admitted
    };
    assert_eq!((0..10_000_000).step_by(1000).filter(submit_operation).count(), 4 + 9);
}

#[test]
fn payments_leave_a_reserve_of_credit_that_does_not_raise_the_rate_of_junk() {
    let count_admitted_weight = |classes: &[(BundleClass, u32)], duration_s: u64| {
        let (mut limit, mut weights) = (create_limit(120), vec![0; classes.len()]);
        for now_us in (0..=duration_s * 1_000_000).step_by(20_000) {
            for (&(class, weight), admitted_weight) in classes.iter().zip(&mut weights) {
                while limit.is_admitted(now_us, FLOODER, class) {
                    limit.charge_credit(FLOODER, weight.into());
                    *admitted_weight += weight;
                }
            }
        }
        weights
    };
    let classes = [(Payment, 528), (Priority, 17)];
    assert_eq!(count_admitted_weight(&classes, 0), [3 * 528, 4 * 17]);
    let [alone, together] =
        [&classes[..1], &classes].map(|x| count_admitted_weight(x, 100).into_iter().sum::<u32>());
    assert!(together < alone + 528, "{together} against {alone}");
}

/// See `journal/bug-rate-limit-delays-freeze.md`.
#[test]
#[should_panic(expected = "junk of a stolen key delayed a freeze")]
fn known_issue_junk_with_priority_uses_up_the_reserve_of_credit() {
    let mut limit = create_limit(120);
    (0..6).for_each(|_| limit.charge_credit(BANK, 272.0));
    assert!(limit.is_admitted(0, BANK, Priority), "junk of a stolen key delayed a freeze");
}
