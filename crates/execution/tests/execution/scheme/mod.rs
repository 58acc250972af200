//! Reservations, limits, queues, links and business days: against a model, and on a store.

mod model;
mod workload;

use std::collections::{BTreeMap, BTreeSet, HashSet};

use pelham_execution::{
    Store, StoreConfig,
    testing::{TestChain, TestValidator, audit_directory, copy_store_by_snapshot},
};
use pelham_faultfs::MemoryFileSystem;
use pelham_types::{
    AccountId, CertifiedAccount, CurrencyCode, Entry, Instruction, Kind, OPERATOR, Outcome, Role,
    TransferId,
    client_protocol::{AccountPage, Cursor},
};

use self::{
    model::{Model, RULES, Rule},
    workload::Workload,
};
use crate::{OWN_INDEX, execute_chain};

const MEMBER_COUNT: u16 = 140;
const CURRENCIES: [CurrencyCode; 2] = [CurrencyCode(*b"EUR"), CurrencyCode(*b"USD")];
const DAY_MS: u64 = 86_400_000;
const SEED_COUNT: u64 = 18;
const BLOCK_COUNT: usize = 300;

/// Returns the first height at which the ledger differs from the model, and the model's entries.
fn find_difference(workload: &Workload, omitted_rule: Option<Rule>) -> Option<(u64, Vec<Entry>)> {
    let mut model = Model::new(omitted_rule, workload.chain.network.genesis.get_rule_version());
    (1..).zip(&workload.blocks).find_map(|(height, bundles)| {
        let block = workload.chain.get_block(height);
        let entries = model.execute_block(block.header.time_ms, bundles);
        (entries != block.entries).then_some((height, entries))
    })
}

/// Checks Invariants 8 and 14 from the entries and the balances alone.
fn check_invariants(chain: &TestChain) {
    let (mut keys, mut open, mut funding) = (BTreeSet::new(), BTreeMap::new(), [0i128; 2]);
    for (height, block) in (1..=chain.get_height()).map(|height| (height, chain.get_block(height)))
    {
        let mut settled_links = Vec::new();
        for (position, entry @ Entry { debtor, instruction, outcome }) in (0..).zip(&block.entries)
        {
            assert!(keys.insert(entry.get_key()), "{entry:?} has a used id");
            let mut kind = instruction.kind;
            if let Kind::Completion { first_entry, .. } = kind {
                let first: Entry = open.remove(&first_entry).expect("the payment is open");
                assert!(
                    outcome.is_final()
                        && (first.debtor, first.instruction.id) == (*debtor, instruction.id)
                );
                kind = first.instruction.kind;
            }
            open.extend((!outcome.is_final()).then_some((Cursor { height, position }, *entry)));
            if *outcome != Outcome::Settled {
                continue;
            }
            if let Kind::LinkedTransfer { link } | Kind::LinkedReservation { link, .. } = kind {
                settled_links.push(link);
            }
            if let Kind::Reservation { deadline_ms }
            | Kind::QueuedTransfer { deadline_ms, .. }
            | Kind::LinkedReservation { deadline_ms, .. } = kind
            {
                assert!(block.header.time_ms <= deadline_ms, "{entry:?} settled late");
            }
            let sign =
                i128::from(*debtor == OPERATOR) - i128::from(instruction.creditor == OPERATOR);
            funding[usize::from(instruction.currency == CURRENCIES[1])] +=
                sign * i128::from(instruction.amount);
        }
        for link in &settled_links {
            assert_eq!(
                settled_links.iter().filter(|x| *x == link).count(),
                usize::from(link.leg_count)
            );
        }
        for (column, currency) in CURRENCIES.into_iter().enumerate() {
            let mut available =
                Vec::from_iter(block.balances.iter().map(|row| i128::from(row[column])));
            assert_eq!(available.iter().sum::<i128>(), funding[column], "height {height}");
            for entry in open
                .values()
                .filter(|x| x.outcome == Outcome::Reserved && x.instruction.currency == currency)
            {
                available[usize::from(entry.debtor)] -= i128::from(entry.instruction.amount.max(0));
            }
            assert!(available.iter().all(|amount| *amount >= 0), "height {height}");
        }
    }
}

#[test]
fn ledger_matches_the_model_and_keeps_the_invariants() {
    let mut outcomes = HashSet::new();
    for seed in 0..SEED_COUNT {
        let workload = Workload::generate(seed, BLOCK_COUNT);
        if let Some((height, expected)) = find_difference(&workload, None) {
            let actual = &workload.chain.get_block(height).entries;
            let position = actual.iter().zip(&expected).take_while(|(x, y)| x == y).count();
            let (actual, expected) = (actual.get(position), expected.get(position));
            panic!("seed {seed}, height {height}: {actual:?}\ninstead of {expected:?}");
        }
        check_invariants(&workload.chain);
        assert!(workload.chain.get_ledger().has_consistent_reservations());
        let entries =
            (1..=workload.chain.get_height()).flat_map(|x| &workload.chain.get_block(x).entries);
        outcomes.extend(
            entries.filter(|x| x.is_derived() && x.get_role() == Role::Payment).map(|x| x.outcome),
        );
    }
    assert_eq!(outcomes.len(), 12, "the final outcomes are only {outcomes:?}");
}

#[test]
fn comparison_fails_without_any_one_rule() {
    let mut unnoticed_rules = RULES.to_vec();
    for workload in (0..SEED_COUNT).map(|seed| Workload::generate(seed, BLOCK_COUNT)) {
        assert_eq!(find_difference(&workload, None), None);
        unnoticed_rules.retain(|rule| find_difference(&workload, Some(*rule)).is_none());
    }
    assert_eq!(unnoticed_rules, []);
}

/// Reads every block, balance and receipt of `chain`, and the entries of some accounts.
fn check_reads(store: &Store, chain: &TestChain, restored_count: usize) {
    for (height, block) in (1..=chain.get_height()).map(|height| (height, chain.get_block(height)))
    {
        assert_eq!(store.get_block(height).unwrap().unwrap().entries, block.entries);
        let certified = store.get_balances(Some(height)).unwrap().unwrap();
        assert_eq!((certified.verify_root(), &certified.balances), (Ok(()), &block.balances));
        for (position, entry) in (0..).zip(&block.entries) {
            let (debtor, id) = entry.get_key();
            assert_eq!(store.find_transfer(debtor, id).unwrap(), Some(Cursor { height, position }));
        }
    }
    // A restored height has no entry table, and is read whole.
    let mut whole_heights = BTreeSet::new();
    for account in [AccountId(0), AccountId(5), AccountId(50), OPERATOR] {
        let (mut height, mut entries) = (2, Vec::new());
        while height <= chain.get_height() {
            let Some(page) = store.read_account_page(account, height, || true).unwrap() else {
                whole_heights.insert(height);
                entries.extend(
                    chain.get_block(height).entries.iter().filter(|x| x.has_party(account)),
                );
                height += 1;
                continue;
            };
            let AccountPage { start, blocks, end } = page;
            let [first_count, last_count] = [start.as_ref().unwrap(), &end].map(|state| {
                state.state.verify(&state.proof.header).unwrap();
                state.count_entries(account).unwrap().unwrap()
            });
            let ranges = blocks.into_iter().flat_map(|block| block.sets);
            let own = Vec::from_iter(
                ranges.flat_map(|range| range.entries).filter(|x| x.has_party(account)),
            );
            assert_eq!(first_count + own.len() as u64, last_count);
            entries.extend(own);
            height = end.proof.header.height + 1;
        }
        let expected = (2..=chain.get_height()).flat_map(|height| &chain.get_block(height).entries);
        assert!(entries.iter().eq(expected.filter(|entry| entry.has_party(account))), "{account}");
    }
    assert!(whole_heights.len() <= restored_count, "{whole_heights:?}");
    assert_eq!(store.damage.list_unrestored_files(), [""; 0]);
}

#[test]
fn store_agrees_with_the_model_across_power_losses_and_a_snapshot() {
    let (Workload { chain, blocks, .. }, config) =
        (Workload::generate(1, BLOCK_COUNT), StoreConfig::with_small_limits());
    let open_validator = |disk: &std::sync::Arc<MemoryFileSystem>| {
        TestValidator::open(disk.clone(), chain.network.clone(), OWN_INDEX, config).unwrap()
    };
    let (mut disk, mut model) =
        (MemoryFileSystem::new(1), Model::new(None, chain.network.genesis.get_rule_version()));
    let mut validator = open_validator(&disk);
    for (height, bundles) in (1..).zip(&blocks) {
        let first_height = validator.store.get_executed_height() + 1;
        validator.execute_heights(&chain, first_height..=height, true).unwrap();
        validator.run_task(chain.certify_height(height)).unwrap();
        model.execute_block(chain.get_block(height).header.time_ms, bundles);
        let member = AccountId(height as u16 % 6);
        let account = validator.store.get_account(member).unwrap().unwrap();
        assert_eq!((account.verify_commitment(), account.proof.header.height), (Ok(()), height));
        for (currency, booked) in CURRENCIES.into_iter().zip(account.balances) {
            let actual = [booked, account.state.get_position(currency).reserved].map(i128::from);
            assert_eq!(
                actual,
                [model.get_booked((member, currency)), model.get_reserved((member, currency))]
            );
        }
        if height == 130 {
            disk = MemoryFileSystem::new(2);
            copy_store_by_snapshot(&chain, &validator.store, disk.clone(), OWN_INDEX, config)
                .unwrap();
            validator = open_validator(&disk);
        } else if height % 23 == 0 {
            drop(validator);
            disk.lose_power(height);
            validator = open_validator(&disk);
        }
    }
    validator.write_checkpoint().unwrap();
    drop(validator);
    check_reads(&open_validator(&disk).store, &chain, 0);

    // A pass replaces a damaged height, and the heights that refer to it stay readable.
    assert!(disk.corrupt_byte("store.history.records", 100_000));
    let mut validator = open_validator(&disk);
    assert!((1..=chain.get_height()).any(|height| {
        validator.store.get_block(height).is_err()
            || !validator.store.damage.list_unrestored_files().is_empty()
    }));
    validator.write_checkpoint().unwrap();
    assert_eq!(validator.restore_history(&chain).unwrap(), 1);
    drop(validator);
    check_reads(&open_validator(&disk).store, &chain, 1);
    let report = audit_directory(disk, chain.network.clone(), OWN_INDEX).unwrap();
    assert_eq!(report.certified_height, chain.get_height());
}

#[test]
fn reopened_store_proves_accounts_before_it_executes_another_block() {
    let chain = Workload::generate(2, 40).chain;
    let (disk, validator) = execute_chain(&chain, true);
    let expected = validator.store.get_account(AccountId(1)).unwrap().unwrap();
    drop(validator);
    let store = crate::open_validator(&disk, &chain).unwrap().store;
    assert_eq!(store.get_account(AccountId(1)).unwrap(), Some(expected.clone()));
    // This caches a rebuilt block, which has no accounts.
    store.get_block(chain.get_height()).unwrap().unwrap();
    assert_eq!(store.get_account(AccountId(1)).unwrap(), Some(expected));
}

#[test]
fn altered_account_or_activity_does_not_verify() {
    let chain = Workload::generate(2, 40).chain;
    let store = execute_chain(&chain, true).1.store;
    let account = store.get_account(AccountId(1)).unwrap().unwrap();
    let alterations: [fn(&mut CertifiedAccount); 5] = [
        |certified| certified.account.0 += 1,
        |certified| certified.balances[0] += 1,
        |certified| certified.state.is_frozen ^= true,
        |certified| certified.state.positions[0].reserved += 1,
        |certified| certified.state_proof.state.rules = None,
    ];
    for (index, alter) in alterations.into_iter().enumerate() {
        let mut altered = account.clone();
        alter(&mut altered);
        assert!(altered.verify_commitment().is_err(), "alteration {index}");
    }
    assert_eq!(store.get_account(AccountId(MEMBER_COUNT)).unwrap(), None);
    let mut state = store.read_account_page(AccountId(1), 2, || false).unwrap().unwrap().end;
    assert!(state.count_entries(AccountId(2)).is_err());
    state.activity = None;
    assert!(state.count_entries(AccountId(1)).is_err());
    assert_eq!(state.count_entries(AccountId(MEMBER_COUNT)), Ok(None));
}

#[test]
fn checkpoint_waits_for_as_much_work_as_it_has_open_payments() {
    let mut chain = TestChain::new(6, 1);
    let build_payment = |id| Instruction {
        kind: Kind::QueuedTransfer { deadline_ms: 1, is_urgent: false },
        ..Instruction::new(TransferId::from_u128(id), AccountId(1), CURRENCIES[0], 1, &[])
    };
    let payments = Vec::from_iter((0..26_624).map(build_payment));
    let bundles =
        payments.chunks(256).map(|x| chain.sign_bundle(AccountId(0), x.into(), Vec::new()));
    chain.add_block(vec![bundles.collect()]);
    let (disk, config) = (
        MemoryFileSystem::new(1),
        StoreConfig { checkpoint_block_count: 10, ..StoreConfig::default() },
    );
    (0..450).for_each(|_| chain.add_block(Vec::new()));
    let mut validator =
        TestValidator::open(disk.clone(), chain.network.clone(), OWN_INDEX, config).unwrap();
    let execute_height = |height| {
        validator.execute_heights(&chain, height..=height, true).unwrap();
        pelham_execution::read_checkpoint_height(&*disk, &chain.network, OWN_INDEX).unwrap()
    };
    let heights = Vec::from_iter(BTreeSet::from_iter((1..=450).filter_map(execute_height)));
    assert_eq!(heights, [heights[0], heights[0] + 200, heights[0] + 400]);
}
