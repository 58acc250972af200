//! Rule version 4 keeps the encodings and the order of entries that release 0.7.0 has certified.

use pelham_types::{Kind, Outcome, wire};

use crate::banks::{Banks, START_MS};

#[test]
fn only_version_5_extends_the_committed_state() {
    // The version, three digests, an empty list and a flag.
    const COMMITMENT_BYTES: usize = 4 + 3 * 32 + 4 + 1;
    // The version, a height, a clock with 12 readings, no day, the last run and two roots.
    const STATE_BYTES: usize = 4 + 8 + (4 + 12 * 18 + 8 + 8 + 1 + 4) + 1 + 16 + 2 * 32;
    let mut banks = Banks::with_rule_version(4);
    banks.activate_version_5();
    for rule_version in [4, 5] {
        (0..200).for_each(|_| banks.add_funding(0, 1));
        banks.execute_block(0);
        banks.restore_ledger();
        let ledger = &banks.fixture.ledger;
        let rules = ledger.get_state().unwrap().rules.unwrap();
        let [commitment, state] =
            [wire::to_bytes(&rules), wire::to_bytes(ledger.get_rule_state().unwrap())];
        assert_eq!(rules.rule_version, rule_version);
        assert_eq!(rules.bucket_digests.is_empty(), rule_version == 4);
        let are_released = [commitment.len() == COMMITMENT_BYTES, state.len() == STATE_BYTES];
        assert_eq!(are_released, [rule_version == 4; 2]);
        assert_eq!(Some(rules), borsh::from_slice(&commitment).ok());
    }
}

#[test]
fn version_4_expires_by_deadline_and_version_5_in_ledger_order() {
    for (rule_version, expected) in [(4, [4, 2, 3, 1]), (5, [1, 2, 3, 4])] {
        let mut banks = Banks::with_rule_version(rule_version);
        for (debtor, amount, timeout_ms) in [(0, 1, 30), (1, 2, 20), (0, 3, 20), (0, 4, 10)] {
            let kind =
                Kind::QueuedTransfer { deadline_ms: START_MS + timeout_ms, is_urgent: false };
            banks.add_payment(kind, debtor, 2, amount);
        }
        banks.execute_block(0);
        let entries = banks.execute_block(100);
        let actual = entries.iter().map(|entry| (entry.instruction.amount, entry.outcome));
        assert_eq!(Vec::from_iter(actual), expected.map(|amount| (amount, Outcome::Expired)));
    }
}
