//! Immediate payments and headers, by example and against a naive model.

use std::collections::BTreeSet;

use pelham_crypto::{hash_bytes, merkle::MerkleTree, ring::Tag};
use pelham_ledger::{Execution, ExecutionError, IdChain, Ledger, UpgradeRequired};
use pelham_types::{
    AccountActivity, AccountId, BlockVersion, Bundle, CertifiedBalances, CloseReason, CurrencyCode,
    Digest, Entry, FullBlock, Instruction, Kind, OPERATOR, Outcome, Outcome::*, TransferId, wire,
};
use proptest::prelude::*;

use crate::{EUR, Fixture, MEMBER_COUNT, NETWORK, build_bundle};

fn convert_to_legacy(mut bundle: Bundle) -> Bundle {
    bundle.instructions.iter_mut().for_each(|instruction| *instruction = instruction.to_legacy());
    Bundle { submitted_at_ms: None, ..bundle }
}

#[test]
fn each_rule_gives_its_outcome_and_only_settlement_moves_money() {
    let max = i64::MAX;
    let cases = [
        (OPERATOR.0, 0, 100, Settled, [100, 0]),
        (0, 1, 101, InsufficientFunds, [100, 0]),
        (0, 1, 100, Settled, [0, 100]),
        (1, 0, 0, InvalidAmount, [0, 100]),
        (0, 1, -1, InvalidAmount, [0, 100]),
        (0, 1, i64::MIN, InvalidAmount, [0, 100]),
        (1, 1, 1, SelfTransfer, [0, 100]),
        (1, MEMBER_COUNT, 1, UnknownCreditor, [0, 100]),
        (1, OPERATOR.0, 1, UnknownCreditor, [0, 100]),
        (OPERATOR.0, OPERATOR.0, 1, UnknownCreditor, [0, 100]),
        (OPERATOR.0, 1, 0, InvalidAmount, [0, 100]),
        (OPERATOR.0, 1, -101, InsufficientFunds, [0, 100]),
        (OPERATOR.0, 1, i64::MIN, InsufficientFunds, [0, 100]),
        (OPERATOR.0, 1, -40, Settled, [0, 60]),
        (OPERATOR.0, 0, max, Settled, [max, 60]),
        (OPERATOR.0, 0, 1, BalanceOverflow, [max, 60]),
        (1, 0, 1, BalanceOverflow, [max, 60]),
        (1, 0, 61, InsufficientFunds, [max, 60]),
        (0, 1, max - 60, Settled, [60, max]),
    ];
    let mut fixture = Fixture::new();
    for (id, (debtor, creditor, amount, outcome, balances)) in (0..).zip(cases) {
        let execution = fixture
            .execute_block(0, &[build_bundle(id, AccountId(debtor), AccountId(creditor), amount)]);
        assert_eq!(execution.outcomes, [Some(outcome)], "case {id}");
        assert_eq!(fixture.get_euro_balances()[..2], balances, "case {id}");
    }
    let mut bundle = build_bundle(99, AccountId(0), AccountId(1), 1);
    bundle.instructions[0].currency = CurrencyCode(*b"CHF");
    assert_eq!(fixture.execute_block(0, &[bundle]).outcomes, [Some(UnknownCurrency)]);
}

#[test]
fn the_first_outcome_of_an_id_is_final() {
    let mut fixture = Fixture::new();
    let transfer = build_bundle(1, AccountId(0), AccountId(1), 50);
    let execution = fixture.execute_block(0, std::slice::from_ref(&transfer));
    assert_eq!(execution.outcomes, [Some(InsufficientFunds)]);
    let (funding, conflict) = (
        build_bundle(1, OPERATOR, AccountId(0), 100),
        build_bundle(1, AccountId(0), AccountId(2), 10),
    );
    let execution = fixture.execute_block(0, &[funding.clone(), funding, transfer, conflict]);
    assert_eq!(execution.outcomes, [Some(Settled), None, None, None]);
    assert_eq!(execution.header.entry_count, 1);
    assert_eq!(fixture.get_euro_balances()[..3], [100, 0, 0]);
}

#[test]
fn expiry_uses_a_block_time_that_never_decreases() {
    let mut fixture = Fixture::new();
    for (id, timestamp_ms, time_ms, outcome) in
        [(1, 1000, 1000, Settled), (2, 1001, 1001, Expired), (3, 5, 1001, Expired)]
    {
        let execution =
            fixture.execute_block(timestamp_ms, &[build_bundle(id, OPERATOR, AccountId(0), 1)]);
        assert_eq!((execution.header.time_ms, execution.entries[0].outcome), (time_ms, outcome));
    }
    assert_eq!(fixture.get_euro_balances()[0], 1);
}

#[test]
fn headers_have_version_2_from_the_first_version_2_block_on() {
    use BlockVersion::{V1, V2};
    let mut fixture = Fixture::new();
    let cases = [(V1, None), (V1, None), (V2, Some(3)), (V1, Some(4))];
    for (id, (block_version, expected_entry_count)) in (0..).zip(cases) {
        fixture.block_version = block_version;
        let bundle = convert_to_legacy(build_bundle(id, OPERATOR, AccountId(0), 1));
        let execution = fixture.execute_block(0, &[bundle]);
        let state = execution.state_proof.map(|proof| proof.state);
        assert_eq!(state.as_ref().map(|state| state.entry_count), expected_entry_count);
        let rows = fixture.ledger.get_balances().iter_members();
        let root = CertifiedBalances::compute_root(rows, state.map(|state| state.compute_digest()));
        assert_eq!(execution.header.balances_root, root);
    }
}

#[test]
fn a_version_2_header_commits_to_every_byte_of_the_ledger() {
    let mut fixture = Fixture::new();
    let mut bundles =
        Vec::from_iter((0..300).map(|id| build_bundle(id, OPERATOR, AccountId(1), 5)));
    bundles.push(build_bundle(0, AccountId(1), AccountId(2), 5));
    bundles[300].instructions[0].kind = Kind::Reservation { deadline_ms: 9 };
    let header = fixture.execute_block(0, &bundles).header;
    let verify_bytes = |bytes: &[u8]| {
        borsh::from_slice::<Ledger>(bytes).ok().and_then(|ledger| ledger.verify_snapshot(&NETWORK))
    };
    let mut bytes = wire::to_bytes(&fixture.ledger);
    assert_eq!(verify_bytes(&bytes), Some(header));
    for index in 0..bytes.len() {
        bytes[index] ^= 1;
        assert_ne!(verify_bytes(&bytes), Some(header), "byte {index} is not covered");
        bytes[index] ^= 1;
    }
}

fn compute_id_digest(entries: &[(u64, Entry)]) -> Digest {
    let mut link = vec![0; 32];
    for (index, (_, entry)) in entries.iter().enumerate() {
        link.extend(&wire::to_bytes(entry)[..18]);
        if index % 256 == 255 {
            link = hash_bytes(&link).0.to_vec();
        }
    }
    hash_bytes(&link)
}

fn compute_activity(entries: &[(u64, Entry)], account: AccountId) -> AccountActivity {
    let heights: Vec<_> = (entries.iter())
        .filter(|(_, entry)| entry.debtor == account || entry.instruction.creditor == account)
        .map(|(height, _)| *height)
        .collect();
    let last_height = heights.last().copied().unwrap_or(0);
    AccountActivity { entry_count: heights.len() as u64, last_height }
}

/// Executes one transfer with wide integers. `balances` has one item for each member.
fn run_model(balances: &mut [i128], debtor: AccountId, instruction: &Instruction) -> Outcome {
    let (creditor, amount) = (instruction.creditor, i128::from(instruction.amount));
    match () {
        () if creditor >= AccountId(MEMBER_COUNT) => return UnknownCreditor,
        () if amount == 0 || amount < 0 && debtor != OPERATOR => return InvalidAmount,
        () if creditor == debtor => return SelfTransfer,
        () => {}
    }
    let mut result = balances.to_vec();
    result[usize::from(creditor)] += amount;
    if debtor != OPERATOR {
        result[usize::from(debtor)] -= amount;
    }
    match () {
        () if result.iter().any(|balance| *balance < 0) => return InsufficientFunds,
        () if result.iter().any(|balance| *balance > i64::MAX.into()) => return BalanceOverflow,
        () => balances.copy_from_slice(&result),
    }
    Settled
}

fn generate_bundle() -> impl Strategy<Value = Bundle> {
    let debtor = prop_oneof![3 => 0..MEMBER_COUNT, 1 => Just(OPERATOR.0)];
    let amount = prop_oneof![5 => -5..50i64, 1 => any::<i64>(), 1 => Just(i64::MAX)];
    (0..200u128, debtor, 0..=MEMBER_COUNT, amount).prop_map(|(id, debtor, creditor, amount)| {
        build_bundle(id, AccountId(debtor), AccountId(creditor), amount)
    })
}

proptest! {
    #[test]
    fn execution_matches_the_model(
        blocks in prop::collection::vec(prop::collection::vec(generate_bundle(), 0..300), 1..4),
    ) {
        let (mut fixture, mut previous_header) = (Fixture::new(), NETWORK.id);
        let (mut balances, mut ids) = ([0; MEMBER_COUNT as usize], BTreeSet::new());
        let (mut all_entries, mut links) = (Vec::new(), vec![0; 32]);
        for bundles in blocks {
            let Execution { header, entries, state_proof, id_chain_bytes, .. } = fixture.execute_block(0, &bundles);
            let expected_entries: Vec<_> = (bundles.iter())
                .map(|bundle| (bundle.debtor, bundle.instructions[0]))
                .filter(|(debtor, instruction)| ids.insert((*debtor, instruction.id)))
                .map(|(debtor, instruction)| {
                    let outcome = run_model(&mut balances, debtor, &instruction);
                    Entry { debtor, instruction, outcome }
                })
                .collect();
            prop_assert_eq!(&entries, &expected_entries);
            prop_assert_eq!(fixture.get_euro_balances(), balances.map(|balance| balance as i64));
            let tree = MerkleTree::new(entries.iter().map(Entry::hash_leaf).collect());
            prop_assert_eq!(header.outcomes_root, tree.get_root());
            let rows = fixture.ledger.get_balances().iter_members();
            let state_proof = state_proof.unwrap();
            prop_assert_eq!(state_proof.verify(&header), Ok(()));
            let state = &state_proof.state;
            let expected_root = CertifiedBalances::compute_root(rows, Some(state.compute_digest()));
            prop_assert_eq!(header.balances_root, expected_root);
            all_entries.extend(entries.iter().map(|entry| (header.height, *entry)));
            prop_assert_eq!(state.id_digest, compute_id_digest(&all_entries));
            for account in (0..MEMBER_COUNT).map(AccountId).chain([OPERATOR]) {
                let proof = fixture.ledger.get_activity().prove_account(account);
                let activity = state_proof.verify_activity(account, proof.as_ref());
                prop_assert_eq!(activity, Ok(Some(compute_activity(&all_entries, account))));
            }
            links.extend(id_chain_bytes);
            prop_assert_eq!(links.len() as u64, IdChain::count_bytes(state.entry_count));
            let ids = all_entries.iter().map(|(_, entry)| (entry.debtor, entry.instruction.id));
            prop_assert!(IdChain::iter_ids(&links).eq(ids));
            prop_assert_eq!(header.previous_header, previous_header);
            previous_header = header.compute_digest(&NETWORK.id);
        }
    }
}

#[test]
fn a_legacy_guard_whose_id_is_in_use_skips_only_its_own_instruction() {
    let build_instruction = |(id, is_guard)| match is_guard {
        true => {
            Instruction::new(TransferId::from_u128(id), OPERATOR, Instruction::NO_CURRENCY, 0, b"")
        }
        false => Instruction::new(TransferId::from_u128(id), AccountId(1), EUR, 5, b""),
    };
    let groups: [&[u128]; 7] = [&[1], &[1, 2], &[3, 4], &[3], &[5, 4, 6], &[2], &[7, 1]];
    let instructions =
        groups.iter().flat_map(|ids| (1..).zip(*ids).map(|(count, id)| (*id, count < ids.len())));
    let instructions = Vec::from_iter(instructions.map(build_instruction));
    let current = Some(NETWORK.genesis_configuration.get_recipients());
    for (recipients, expected) in
        [(current, &[1, 3, 4, 5, 2, 7][..]), (None, &[1, 2, 3, 4, 5, 6, 7])]
    {
        let template = build_bundle(0, AccountId(0), AccountId(1), 5);
        let bundle = Bundle { instructions: instructions.clone(), recipients, ..template };
        let bundle = convert_to_legacy(bundle);
        let mut fixture = Fixture { block_version: BlockVersion::V3, ..Fixture::new() };
        let entries = fixture.execute_block(1, &[bundle.clone(), bundle]).entries;
        assert_eq!(
            Vec::from_iter(entries.iter().map(|entry| entry.instruction.id.as_u128())),
            expected
        );
    }
}

/// Returns a payment of member 0 with `key_ids`.
fn build_group(id: u128, amount: i64, key_ids: &[u128]) -> Bundle {
    let mut bundle = build_bundle(id, AccountId(0), AccountId(1), amount);
    let payment_id = TransferId::from_u128(id);
    let keys =
        key_ids.iter().map(|key| Instruction::new_key(TransferId::from_u128(*key), payment_id));
    bundle.instructions.extend(keys);
    bundle
}

#[test]
fn a_group_takes_all_of_its_ids_or_only_the_first_or_none() {
    let cases: [(_, _, &[u128], &[_]); 7] = [
        (1, 10, &[2, 3], &[Some(Settled), Some(Recorded), Some(Recorded)]),
        (1, 10, &[4], &[None, None]),
        (5, 10, &[4, 3], &[None, None, None]),
        (2, 10, &[], &[None]),
        (6, 1000, &[4], &[Some(InsufficientFunds), None]),
        (7, 10, &[6], &[None, None]),
        (5, 10, &[4], &[Some(Settled), Some(Recorded)]),
    ];
    let mut fixture = Fixture::new();
    fixture.execute_block(0, &[build_bundle(1, OPERATOR, AccountId(0), 100)]);
    for (id, amount, key_ids, expected) in cases {
        let execution = fixture.execute_block(0, &[build_group(id, amount, key_ids)]);
        assert_eq!(execution.outcomes, expected, "id {id} with keys {key_ids:?}");
        assert!(execution.incomplete_bundles.is_empty());
    }
    assert_eq!(fixture.get_euro_balances()[..2], [80, 20]);
}

#[test]
fn only_a_payment_moves_money_and_a_late_submission_expires_no_close_or_marker() {
    let id = TransferId::from_u128(1);
    let transfer = Instruction::new(id, AccountId(1), EUR, 10, b"");
    let notice = Instruction { kind: Kind::Notice, amount: 0, ..transfer };
    let slot = Instruction::new_slot(TransferId::from_u128(2), id, EUR, 10);
    let return_kind = Kind::Return { original_id: TransferId::max() };
    let duplicate = CloseReason::Duplicate { related_id: TransferId::max() };
    let cases = [
        (vec![transfer], Settled, Expired),
        (vec![Instruction { kind: return_kind, ..transfer }, slot], Settled, Expired),
        (vec![notice], Delivered, Expired),
        (vec![Instruction { creditor: AccountId(0), ..notice }], SelfTransfer, Expired),
        (vec![Instruction { creditor: OPERATOR, ..notice }], UnknownCreditor, Expired),
        (vec![Instruction::new_marker(id, [1; 16])], Recorded, Recorded),
        (vec![Instruction::new_close(id, CloseReason::Resolved)], Closed, Closed),
        (vec![Instruction::new_close(id, duplicate)], Duplicate, Duplicate),
        (vec![Instruction::new_close(id, CloseReason::ExcessReturn)], ExcessReturn, ExcessReturn),
    ];
    for (instructions, timely_outcome, late_outcome) in cases {
        for (submitted_at_ms, expected) in [(1000, timely_outcome), (1001, late_outcome)] {
            let bundle = Bundle {
                submitted_at_ms: Some(submitted_at_ms),
                instructions: instructions.clone(),
                ..build_group(0, 0, &[])
            };
            assert_eq!(bundle.check_structure(), Ok(()));
            let mut fixture = Fixture::new();
            let funding = build_bundle(1, OPERATOR, AccountId(0), 100);
            assert_eq!(fixture.execute_block(0, &[funding, bundle]).outcomes[1], Some(expected));
            let balances = if expected == Settled { [90, 10] } else { [100, 0] };
            assert_eq!(fixture.get_euro_balances()[..2], balances, "{instructions:?}");
        }
    }
}

#[test]
fn a_kind_that_the_rules_lack_leaves_its_id_unused() {
    let mut fixture = Fixture::new();
    let funding = build_bundle(1, OPERATOR, AccountId(0), 100);
    let mut extension = funding.clone();
    extension.instructions[0].kind = Kind::Extension { code: 0, fields: [0; 42] };
    let execution = fixture.execute_block(0, &[extension, funding]);
    assert_eq!(execution.outcomes, [None, Some(Settled)]);
    assert_eq!(execution.incomplete_bundles, BTreeSet::from([0]));
}

#[test]
fn the_first_block_of_version_4_switches_the_rules_for_good() {
    check_rule_switch(Fixture::new(), 5);
    let genesis = pelham_types::Genesis { format_version: 2, ..NETWORK.genesis.clone() };
    let ledger = Ledger::new(&pelham_types::Network::new(genesis).unwrap());
    check_rule_switch(Fixture { ledger, ..Fixture::new() }, 4);
}

fn check_rule_switch(mut fixture: Fixture, first_version: u32) {
    use BlockVersion::{V1, V3, V4};
    let steps = [(V3, 3), (V4, first_version), (V3, first_version), (V1, first_version)];
    for (id, (block_version, rule_version)) in (0..).zip(steps) {
        fixture.block_version = block_version;
        let bundle = build_bundle(id, OPERATOR, AccountId(0), 1);
        let execution = fixture.execute_block(0, &[convert_to_legacy(bundle.clone()), bundle]);
        let expected =
            if rule_version == 3 { [Some(Settled), None] } else { [None, Some(Settled)] };
        assert_eq!(execution.outcomes, expected, "block {id}");
        assert_eq!(execution.state_proof.unwrap().state.get_rule_version(), rule_version);
    }
}

#[test]
fn a_block_of_an_unknown_version_requires_an_upgrade() {
    let Fixture { mut ledger, mut index, .. } = Fixture::new();
    let mut block =
        FullBlock::new(MEMBER_COUNT.into(), ledger.get_last_block(), Tag([0; 32]), vec![]);
    block.block.batches_digest = Digest::ZERO;
    let result = ledger.execute_block(&block, [].into_iter(), &mut index);
    let expected = UpgradeRequired::BlockVersion { height: 1 };
    assert!(matches!(result, Err(ExecutionError::UpgradeRequired(error)) if error == expected));
    assert_eq!(ledger, Ledger::new(&NETWORK));
}
