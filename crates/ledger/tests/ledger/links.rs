//! Legs that arrive after their link has failed, and copies of a link.

use pelham_types::{AccountId, Instruction, Kind, Link, LinkLeg, Outcome::*, TransferId};

use crate::{
    EUR,
    banks::{Banks, build_ring, list_outcomes},
};

#[test]
fn late_leg_reserves_nothing_and_passes_the_failure_on() {
    for (rule_version, expected) in
        [(4, vec![Reserved, Reserved]), (5, vec![LinkedFailed, LinkedFailed, LinkedFailed])]
    {
        let (mut banks, legs) = (Banks::with_rule_version(rule_version), build_ring(4, 5));
        (1..4).for_each(|bank| banks.add_funding(bank, 5));
        [0, 2].into_iter().for_each(|bank| banks.add_bundle(bank, vec![legs[usize::from(bank)]]));
        assert_eq!(list_outcomes(&banks.execute_block(0)[3..]), [InsufficientFunds, Reserved]);
        banks.restore_ledger();
        [1, 3].into_iter().for_each(|bank| banks.add_bundle(bank, vec![legs[usize::from(bank)]]));
        assert_eq!(list_outcomes(&banks.execute_block(0)), expected);
    }
}

#[test]
fn failed_legs_of_an_outsider_fail_no_link_and_evict_no_other_record() {
    let (mut banks, valid_legs, failed_legs) = (Banks::new(), build_ring(2, 5), build_ring(2, 6));
    banks.add_bundle(0, vec![failed_legs[0]]);
    (0..10_000).for_each(|index| banks.add_instruction(7, valid_legs[index % 2]));
    banks.execute_block(0);
    assert!(borsh::object_length(banks.fixture.ledger.get_rule_state().unwrap()).unwrap() < 20_000);
    (0..2).for_each(|bank| banks.add_funding(bank, 20));
    banks.add_bundle(1, vec![failed_legs[1]]);
    (0..2).for_each(|bank| banks.add_bundle(bank, vec![valid_legs[usize::from(bank)]]));
    assert_eq!(
        list_outcomes(&banks.execute_block(0)[2..]),
        [LinkedFailed, Reserved, Reserved, Settled, Settled]
    );
    banks.execute_block(8 * 86_400_000);
    assert!(borsh::object_length(banks.fixture.ledger.get_rule_state().unwrap()).unwrap() < 500);
}

#[test]
fn second_copy_in_one_bundle_fails_no_link() {
    for (rule_version, expected) in [(4, LinkedFailed), (5, Settled)] {
        let mut banks = Banks::with_rule_version(rule_version);
        let payments =
            [1, 2].map(|id| Instruction::new(TransferId::from_u128(id), AccountId(1), EUR, 5, &[]));
        let link =
            Link::new(&payments.map(|x| LinkLeg::from_instruction(AccountId(0), &x))).unwrap();
        banks.add_funding(0, 20);
        let kind = Kind::LinkedTransfer { link };
        banks.add_bundle(0, payments.map(|payment| Instruction { kind, ..payment }).repeat(2));
        assert_eq!(list_outcomes(&banks.execute_block(0)[1..]), [expected; 2]);
    }
}

/// See `journal/bug-late-leg-holds-funds.md`.
#[test]
#[should_panic(expected = "the leg holds its funds")]
fn known_issue_leg_that_missing_legs_separate_from_a_failure_stays_reserved() {
    let (mut banks, legs) = (Banks::new(), build_ring(4, 5));
    banks.add_funding(2, 5);
    [0, 2].into_iter().for_each(|bank| banks.add_bundle(bank, vec![legs[usize::from(bank)]]));
    assert_eq!(banks.execute_block(0)[1].outcome, InsufficientFunds);
    assert_eq!(banks.fixture.ledger.count_open_payments(), 0, "the leg holds its funds");
}
