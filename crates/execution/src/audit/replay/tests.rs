//! Each check fails for a record or a state that is wrong although its checksums are valid.

use pelham_faultfs::MemoryFileSystem;
use pelham_ledger::ActivityTable;
use pelham_types::{
    AccountId, Instruction, Kind, TransferId, ValidatorIndex, client_protocol::Cursor, wire,
};

use super::*;
use crate::{
    StoreConfig,
    history::BlockRecord,
    testing::{EUR, TestChain, TestValidator},
};

const FUNDING: i64 = 0x0123_4567_89ab;
const AMOUNT: i64 = 100;

/// Returns an audit that has replayed a funding and two reservations of member 0, and the next
/// height, which accepts the first of them.
fn open_audit() -> (Audit, VerifiedHeight) {
    let mut chain = TestChain::new(6, 1);
    let build_payment = |id, creditor, amount| {
        Instruction::new(TransferId::from_u128(id), creditor, EUR, amount, &[])
    };
    let kind = Kind::Reservation { deadline_ms: 1 };
    let reservations =
        [1, 2].map(|id| Instruction { kind, ..build_payment(id, AccountId(1), AMOUNT) });
    let funding =
        chain.sign_bundle(OPERATOR, vec![build_payment(0, AccountId(0), FUNDING)], vec![]);
    chain.add_block(vec![vec![
        funding,
        chain.sign_bundle(AccountId(0), reservations.into(), vec![]),
    ]]);
    let answer =
        Instruction::new_accept(&chain.get_block(1).entries[1], Cursor { height: 1, position: 1 });
    chain.add_block(vec![vec![chain.sign_bundle(AccountId(1), vec![answer], vec![])]]);

    let (disk, index, config) =
        (MemoryFileSystem::new(1), ValidatorIndex(0), StoreConfig::default());
    let mut validator =
        TestValidator::open(disk.clone(), chain.network.clone(), index, config).unwrap();
    validator.catch_up(&chain, true).unwrap();
    validator.write_checkpoint().unwrap();
    let mut audit = Audit::open(disk, chain.network.clone(), index).unwrap();
    let [first, second] = [1, 2].map(|height| VerifiedHeight::read(&audit.source, height).unwrap());
    audit.replay_height(&first).unwrap();
    (audit, second)
}

fn assert_violation(result: Result<(), AuditError>, expected_text: &str) {
    let message = result.unwrap_err().to_string();
    assert!(message.contains(expected_text), "{message}");
}

fn replay_altered_record(alter: impl FnOnce(&mut BlockRecord)) -> Result<(), AuditError> {
    let (mut audit, mut verified) = open_audit();
    alter(&mut verified.record);
    audit.replay_height(&verified)
}

/// Returns a finished replay in whose ledger member 0 has the booked `balance`, and the last entries.
fn replace_booked_balance(balance: i64) -> (Audit, Vec<Entry>) {
    let (mut audit, verified) = open_audit();
    audit.replay_height(&verified).unwrap();
    let mut bytes = wire::to_bytes(&audit.state.ledger);
    let offset = bytes.windows(8).position(|x| x == (FUNDING - AMOUNT).to_le_bytes()).unwrap();
    bytes[offset..][..8].copy_from_slice(&balance.to_le_bytes());
    audit.state.ledger = borsh::from_slice(&bytes).unwrap();
    (audit, verified.record.iter_derived_entries().collect())
}

#[test]
fn unaltered_record_and_state_pass() {
    replay_altered_record(|_| ()).unwrap();
    let (mut audit, entries) = replace_booked_balance(FUNDING - AMOUNT);
    audit.check_totals(&entries).unwrap();
    audit.check_checkpoint().unwrap();
}

#[test]
fn altered_missing_or_repeated_derived_entry_fails() {
    let alterations: [fn(&mut Vec<Entry>); 4] = [
        |entries| entries[0].instruction.amount += 1,
        |entries| entries[0].outcome = Outcome::Rejected,
        Vec::clear,
        |entries| entries.push(entries[0]),
    ];
    for alter in alterations {
        let result = replay_altered_record(|record| {
            let mut entries = Vec::from_iter(record.iter_derived_entries());
            alter(&mut entries);
            record.derived_entries = entries.iter().flat_map(wire::to_bytes).collect();
        });
        assert_violation(result, "height 2: the stored outcomes differ");
    }
}

#[test]
fn altered_activity_fails() {
    let result = replay_altered_record(|record| {
        let table = ActivityTable::new(&[Default::default(); 7]);
        record.activity = Some(ActivityChanges::new(&table, 0));
    });
    assert_violation(result, "height 2: the stored state differs");
}

#[test]
fn reserved_amount_above_the_booked_balance_fails() {
    let (mut audit, entries) = replace_booked_balance(AMOUNT - 1);
    assert_violation(audit.check_totals(&entries), "an available balance is negative");
    assert_violation(audit.check_checkpoint(), "the reserved amounts differ");
}

#[test]
fn balances_that_differ_from_the_net_funding_fail() {
    let (mut audit, entries) = replace_booked_balance(FUNDING);
    assert_violation(audit.check_totals(&entries), "do not sum to its net funding");
    assert_violation(audit.check_checkpoint(), "the checkpoint differs");
}
