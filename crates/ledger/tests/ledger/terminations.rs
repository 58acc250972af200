//! No payment that was open at an operators' revocation or suspension settles.

use pelham_ledger::MAX_BLOCK_TERMINATIONS;
use pelham_types::{
    AccountId, AccountStatus, Instruction, Operation, Outcome::*, client_protocol::Cursor,
};

use crate::banks::{Banks, QUEUED, RESERVED, build_ring, count_outcome, list_outcomes};

#[test]
fn revocation_ends_a_payment_that_its_block_has_accepted_and_none_of_the_new_key() {
    let mut banks = Banks::new();
    banks.add_funding(0, 10);
    banks.add_payment(RESERVED, 0, 1, 10);
    let reservation = banks.execute_block(0)[1];
    banks.add_instruction(
        1,
        Instruction::new_accept(&reservation, Cursor { height: 1, position: 1 }),
    );
    banks.replace_key(0);
    banks.add_payment(QUEUED, 0, 1, 10);
    assert_eq!(
        list_outcomes(&banks.execute_block(0)),
        [Recorded, Applied, Queued, DebtorKeyRevoked, Settled]
    );
}

#[test]
fn revocation_ends_the_payments_of_a_rotated_key_and_fails_their_links() {
    let (mut banks, legs) = (Banks::new(), build_ring(4, 5));
    (0..4).for_each(|bank| banks.add_funding(bank, 5));
    (0..3).for_each(|bank| banks.add_bundle(bank, vec![legs[usize::from(bank)]]));
    banks.rotate_key(1);
    assert_eq!(banks.execute_block(0).last().unwrap().outcome, Applied);
    banks.add_operation(Operation::ReplaceKey { member: AccountId(1), key: None });
    assert_eq!(
        list_outcomes(&banks.execute_block(0)),
        [Applied, CreditorKeyRevoked, DebtorKeyRevoked, LinkedFailed]
    );
    assert!(banks.fixture.ledger.has_consistent_reservations());
}

#[test]
fn activation_ends_the_payments_that_were_open_at_an_earlier_revocation() {
    let mut banks = Banks::with_rule_version(4);
    [(0, 1), (2, 0), (3, 4)].into_iter().for_each(|(x, y)| banks.add_payment(QUEUED, x, y, 10));
    banks.replace_key(0);
    banks.execute_block(0);
    banks.add_payment(QUEUED, 0, 1, 10);
    banks.activate_version_5();
    assert_eq!(list_outcomes(&banks.execute_block(0)), [Queued, Applied]);
    banks.restore_ledger();
    banks.add_funding(0, 20);
    assert_eq!(
        list_outcomes(&banks.execute_block(0)),
        [Settled, DebtorKeyRevoked, CreditorKeyRevoked, Settled]
    );
    // A payment from before the activation is covered by a later revocation too.
    banks.replace_key(3);
    assert_eq!(list_outcomes(&banks.execute_block(0)), [Applied, DebtorKeyRevoked]);
}

/// See `journal/bug-revoked-key-open-payments.md`.
#[test]
#[should_panic(expected = "the activation has ended a payment")]
fn known_issue_activation_ends_the_payments_of_a_rotated_key() {
    let mut banks = Banks::with_rule_version(4);
    banks.add_payment(QUEUED, 0, 1, 10);
    banks.rotate_key(0);
    banks.activate_version_5();
    assert_eq!(list_outcomes(&banks.execute_block(0)), [Queued, Applied, Applied]);
    assert_eq!(list_outcomes(&banks.execute_block(0)), [], "the activation has ended a payment");
}

#[test]
fn payment_that_the_scan_has_not_reached_cannot_settle() {
    let mut banks = Banks::new();
    banks.add_funding(0, 1 << 30);
    banks.fill_cap(QUEUED, 5, 1);
    banks.fill_cap(RESERVED, 0, 1);
    banks.add_payment(QUEUED, 0, 1, 1 << 40);
    let open_count = banks.fixture.ledger.count_open_payments();
    banks.add_operation(Operation::SetOpenPaymentLimit {
        member: AccountId(0),
        limit: Some(1 << 20),
    });
    banks.add_payment(RESERVED, 0, 1, 1);
    banks.add_payment(QUEUED, 0, 1, 1 << 40);
    let reservation = banks.execute_block(0)[2];
    assert_eq!(banks.fixture.ledger.count_open_payments(), open_count + 2);
    banks.replace_key(0);
    banks.execute_block(0);
    banks.restore_ledger();

    banks.add_instruction(
        1,
        Instruction::new_accept(&reservation, Cursor { height: 3, position: 2 }),
    );
    banks.add_funding(0, 1 << 41);
    let entries = banks.execute_block(1000);
    assert_eq!(list_outcomes(&entries[..3]), [Recorded, Settled, DebtorKeyRevoked]);
    assert_eq!(count_outcome(&entries, Settled), 1);
    while banks.fixture.ledger.get_time().next_deadline_ms <= Some(banks.time_ms) {
        assert!(banks.execute_block(0).len() <= MAX_BLOCK_TERMINATIONS);
    }
    let accounts = banks.fixture.ledger.get_accounts(None);
    assert_eq!(accounts.get_state(AccountId(0)).open_payment_count, 0);
    assert!(accounts.get_state(AccountId(5)).open_payment_count > 90_000);
    assert!(banks.fixture.ledger.has_consistent_reservations());
}

#[test]
fn short_suspension_ends_a_payment_behind_the_longest_queue() {
    let mut banks = Banks::new();
    (0..70_000).for_each(|index| banks.add_payment(QUEUED, 0, 2 + (index % 8) as u16, 1));
    banks.add_payment(QUEUED, 0, 1, 1);
    banks.execute_block(0);
    for status in [AccountStatus::Suspended, AccountStatus::Active] {
        banks.add_operation(Operation::SetStatus { member: AccountId(1), status });
    }
    let entries = [banks.execute_block(0), banks.execute_block(0)].concat();
    assert_eq!(list_outcomes(&entries), [Applied, Applied, CreditorSuspended]);
}
