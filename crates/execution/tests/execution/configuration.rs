//! Changes to the configuration across restarts, repeated batches and reads of old heights.

use std::sync::Arc;

use pelham_crypto::signature::SigningKey;
use pelham_execution::{
    Audit, AuditReport, AuditState, StoreConfig,
    testing::{EUR, TestBundle, TestChain, audit_directory, copy_store_by_snapshot},
};
use pelham_faultfs::MemoryFileSystem;
use pelham_storage::state_file;
use pelham_types::{
    AccountId, Currency, CurrencyCode, Height, Instruction, Operation, REPEAT_WINDOW_ROUNDS,
    TransferId, wire,
};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::SliceRandom};

use crate::{
    OWN_INDEX, check_certified_heights, execute_chain, open_validator, tentative::prepare_block,
};

const MEMBER: AccountId = AccountId(1);

/// Makes `chain` sign [`MEMBER`]'s bundles with a new key, and returns the bundle that adds it.
fn replace_key(chain: &mut TestChain) -> TestBundle {
    let key = SigningKey::from_bytes(&[7; 32]);
    let operation = Operation::ReplaceKey { member: MEMBER, key: Some(key.get_public_key()) };
    chain.keys.client_keys[usize::from(MEMBER)] = key;
    chain.sign_operation(operation)
}

#[test]
fn a_repeated_batch_is_executed_again_if_its_bundle_has_gained_authority() {
    let mut chain = TestChain::new(6, 1);
    let replacement = replace_key(&mut chain);
    let early = chain.generate_bundle(MEMBER, 3, 0);
    chain.add_block(vec![vec![early, replacement]]);
    chain.add_block_with_repeats(&[1], Vec::new());
    assert_eq!([1, 2].map(|height| chain.get_block(height).entries.len()), [1, 3]);
    check_certified_heights(&execute_chain(&chain, true).1.store, &chain);
}

#[test]
fn a_repeated_batch_is_executed_again_after_a_change_in_the_repeating_block() {
    let mut chain = TestChain::new(6, 1);
    let operator_key = SigningKey::from_bytes(&[8; 32]);
    let added = vec![operator_key.get_public_key()];
    let addition = chain.sign_operation(Operation::ChangeOperators {
        added,
        revoked: Vec::new(),
        threshold: None,
    });
    chain.keys.operator_key = operator_key;
    let replacement = replace_key(&mut chain);
    let early = chain.generate_bundle(MEMBER, 3, 0);
    // The first block's bundle has authority only after the second, and then authorizes the third's.
    [replacement, addition, early]
        .into_iter()
        .for_each(|bundle| chain.add_block(vec![vec![bundle]]));
    chain.add_block_with_repeats(&[1, 3], Vec::new());
    assert_eq!([1, 2, 3, 4].map(|height| chain.get_block(height).entries.len()), [0, 1, 0, 4]);
    check_certified_heights(&execute_chain(&chain, true).1.store, &chain);
}

#[test]
fn a_repeated_batch_is_skipped_despite_a_revoked_unknown_or_stale_key() {
    let mut chain = TestChain::new(6, 1);
    let revoked = chain.generate_bundle(MEMBER, 1, 0);
    let replacement = replace_key(&mut chain);
    chain.keys.client_keys[3] = SigningKey::from_bytes(&[9; 32]);
    let unknown = chain.generate_bundle(AccountId(3), 1, 0);
    let instructions = vec![Instruction::new(TransferId::max(), MEMBER, EUR, 1, b"payload")];
    let mut stale = chain.sign_bundle(AccountId(2), instructions, b"payload".into());
    stale.bundle.recipients = Some(chain.network.genesis_configuration.get_recipients());
    stale.bundle.signature =
        chain.keys.client_keys[2].sign(&stale.bundle.compute_digest(&chain.network.id));
    chain.add_block(vec![vec![replacement, revoked]]);
    chain.add_block(vec![vec![unknown], vec![stale]]);
    chain.add_block_with_repeats(&[1, 2], Vec::new());
    assert_eq!([1, 2, 3].map(|height| chain.get_block(height).entries.len()), [1, 0, 0]);
    let store = execute_chain(&chain, true).1.store;
    check_certified_heights(&store, &chain);
    assert_eq!(store.get_block(3).unwrap().unwrap().bundles, []);
}

#[test]
fn a_batch_that_was_skipped_once_is_executed_after_a_change_and_passes_the_audit() {
    let mut chain = TestChain::new(6, 1);
    let replacement = replace_key(&mut chain);
    let early = chain.generate_bundle(MEMBER, 3, 0);
    chain.add_block(vec![vec![early]]);
    chain.add_block_with_repeats(&[1], Vec::new());
    chain.add_block(vec![vec![replacement]]);
    chain.add_block_with_repeats(&[1], Vec::new());
    assert_eq!([1, 2, 3, 4].map(|height| chain.get_block(height).entries.len()), [0, 0, 1, 3]);
    let (disk, validator) = execute_chain(&chain, true);
    check_certified_heights(&validator.store, &chain);
    drop(validator);
    audit_directory(disk, chain.network.clone(), OWN_INDEX).unwrap();
}

/// Returns the last state file of an audit of `disk`.
fn encode_audit_state(disk: Arc<MemoryFileSystem>, chain: &TestChain) -> Vec<u8> {
    let mut contents = Vec::new();
    let audit = Audit::open(disk, chain.network.clone(), OWN_INDEX).unwrap();
    audit.run(|_, state| _ = state.inspect(|state| contents = state.encode())).unwrap();
    contents
}

/// After the audit of 0.2.0, the directory returns to a backup whose checkpoint is older. So the
/// upgraded validator executes the batch below the audited height, and skips it above.
#[test]
fn a_resumed_audit_accepts_a_skip_across_its_height_with_either_state_version() {
    let mut chain = TestChain::new(6, 1);
    replace_key(&mut chain);
    let early = chain.generate_bundle(MEMBER, 3, 0);
    chain.add_block(vec![vec![early]]);
    chain.add_block_with_repeats(&[1], Vec::new());
    let disk = MemoryFileSystem::new(1);
    let mut validator = open_validator(&disk, &chain).unwrap();
    validator.write_checkpoint().unwrap();
    validator.execute_heights(&chain, 1..=1, true).unwrap();
    let backup = disk.take_snapshot();
    validator.write_checkpoint().unwrap();
    let state = encode_audit_state(disk.clone(), &chain);
    let bytes = state_file::decode_contents("state", 5, &state).unwrap();
    // Version 4 has appended an `Option` of six 8-byte values, of which one is optional, and
    // version 5 a `u64`.
    let bytes = &bytes[..bytes.len() - 50 - 8];
    let incomplete = wire::to_bytes(&vec![(chain.get_block(1).batches[0].0.id, 1u64)]);
    let old_state = state_file::encode_contents(1, bytes.strip_suffix(&incomplete[..]).unwrap());
    drop(validator);

    disk.restore_snapshot(&backup);
    let mut validator = open_validator(&disk, &chain).unwrap();
    validator.execute_heights(&chain, 1..=1, true).unwrap();
    validator.write_checkpoint().unwrap();
    let state = encode_audit_state(disk.clone(), &chain);
    validator.catch_up(&chain, true).unwrap();
    validator.write_checkpoint().unwrap();
    assert_eq!(validator.store.get_block(2).unwrap().unwrap().bundles, []);
    let expected = audit_directory(disk.clone(), chain.network.clone(), OWN_INDEX).unwrap();
    for (contents, resumed_height) in [(old_state, 0), (state, 1)] {
        let mut audit = Audit::open(disk.clone(), chain.network.clone(), OWN_INDEX).unwrap();
        audit.resume(AuditState::decode("state", &contents).unwrap()).unwrap();
        assert_eq!(
            audit.run(|_, _| ()).unwrap(),
            AuditReport { resumed_height, ..expected.clone() }
        );
    }
}

/// Returns a chain of changes and repeats in a random order. It executes every batch of every block,
/// so it is the reference for the executor's skips. `fork` has a height, and the seed from there on.
fn generate_chain(seed: u64, fork: Option<(Height, u64)>) -> TestChain {
    let mut random = StdRng::seed_from_u64(seed);
    let mut chain = TestChain::new(6, 1);
    let instructions = vec![Instruction::new(TransferId::max(), MEMBER, EUR, 1, b"payload")];
    let mut stale = chain.sign_bundle(AccountId(2), instructions, b"payload".into());
    stale.bundle.recipients = Some(chain.network.genesis_configuration.get_recipients());
    stale.bundle.signature =
        chain.keys.client_keys[2].sign(&stale.bundle.compute_digest(&chain.network.id));
    let mut bundles = vec![stale, chain.generate_bundle(MEMBER, 1, 0)];
    let operator_key = SigningKey::from_bytes(&[8; 32]);
    bundles.push(chain.sign_operation(Operation::ChangeOperators {
        added: vec![operator_key.get_public_key()],
        revoked: Vec::new(),
        threshold: None,
    }));
    chain.keys.operator_key = operator_key;
    bundles.extend([replace_key(&mut chain), chain.generate_bundle(MEMBER, 3, 0)]);
    bundles.shuffle(&mut random);
    let mut batch_heights = Vec::new();
    for height in 1..=16 {
        if let Some((_, fork_seed)) = fork.filter(|(fork_height, _)| *fork_height == height) {
            random = StdRng::seed_from_u64(fork_seed);
            bundles.shuffle(&mut random);
        }
        let mut repeats = batch_heights.clone();
        repeats.retain(|_| random.random_bool(0.4));
        let bundle = random.random_bool(0.5).then(|| bundles.pop()).flatten();
        batch_heights.extend(bundle.is_some().then_some(height));
        chain.add_block_with_repeats(&repeats, Vec::from_iter(bundle.map(|it| vec![it])));
    }
    chain
}

#[test]
fn skips_match_full_execution_in_random_orders_of_changes_and_repeats() {
    for _ in 0..40 {
        let seed = pelham_seed::draw_seed();
        println!("seed {seed}");
        let chain = generate_chain(seed, None);
        let (disk, validator) = execute_chain(&chain, true);
        check_certified_heights(&validator.store, &chain);
        drop(validator);
        audit_directory(disk, chain.network.clone(), OWN_INDEX).unwrap();
    }
}

#[test]
fn skips_match_full_execution_across_branches_restarts_and_snapshots() {
    for _ in 0..40 {
        let seed = pelham_seed::draw_seed();
        println!("seed {seed}");
        let (chain, mut random) = (generate_chain(seed, None), StdRng::seed_from_u64(!seed));
        let (mut disk, last_height) = (MemoryFileSystem::new(seed), chain.get_height());
        let mut validator = open_validator(&disk, &chain).unwrap();
        while let height = validator.store.get_executed_height() + 1
            && height <= last_height
        {
            let mut draw_height = || (height + random.random_range(0..3)).min(last_height);
            let [fork_height, prepared_height, committed_height] = [(); 3].map(|()| draw_height());
            let fork = generate_chain(seed, Some((fork_height, random.random())));
            for branch in [&fork, &chain].into_iter().filter(|_| random.random_bool(0.6)) {
                for block in (height..=prepared_height).map(|height| branch.get_block(height)) {
                    prepare_block(&mut validator, block).unwrap();
                }
            }
            validator.execute_heights(&chain, height..=committed_height, true).unwrap();
            validator.run_task(chain.certify_height(committed_height)).unwrap();
            match random.random_range(0..10) {
                0 => validator.write_checkpoint().unwrap(),
                1 => {
                    let (source, config) = (&validator.store, StoreConfig::with_small_limits());
                    disk = MemoryFileSystem::new(random.random());
                    copy_store_by_snapshot(&chain, source, disk.clone(), OWN_INDEX, config)
                        .unwrap();
                }
                2 => {}
                _ => continue,
            }
            drop(validator);
            validator = open_validator(&disk, &chain).unwrap();
        }
        validator.catch_up(&chain, true).unwrap();
        validator.write_checkpoint().unwrap();
        check_certified_heights(&validator.store, &chain);
        drop(validator);
        audit_directory(disk, chain.network.clone(), OWN_INDEX).unwrap();
    }
}

#[test]
fn balances_and_the_configuration_read_back_after_a_restart() {
    let mut chain = TestChain::new(6, 1);
    let currency = Currency { code: CurrencyCode(*b"SEK"), exponent: 2 };
    chain.add_random_blocks(5);
    chain.add_block(vec![vec![chain.sign_operation(Operation::AddCurrency(currency))]]);
    chain.add_random_blocks(5);
    let disk = execute_chain(&chain, true).0;
    let store = open_validator(&disk, &chain).unwrap().store;
    check_certified_heights(&store, &chain);

    let mut certified = store.get_certified_configuration().unwrap().unwrap();
    assert_eq!(certified.configuration.currencies.last(), Some(&currency));
    certified.verify(&chain.network).unwrap();
    certified.configuration = chain.network.genesis_configuration.clone();
    certified.verify(&chain.network).unwrap_err();
}

#[test]
fn an_author_is_reported_only_for_a_key_that_no_honest_gateway_admits() {
    for (age, is_violation) in [(REPEAT_WINDOW_ROUNDS - 1, false), (REPEAT_WINDOW_ROUNDS, true)] {
        let mut chain = TestChain::new(6, 1);
        let revoked = chain.generate_bundle(MEMBER, 1, 0);
        let replacement = replace_key(&mut chain);
        chain.add_block(vec![vec![replacement]]);
        (0..age).for_each(|_| chain.add_block(Vec::new()));
        chain.add_block(vec![vec![revoked]]);
        let name = chain.get_block(chain.get_height()).batches[0].0.id.name;
        assert_eq!(name.round, 1 + age);
        assert_eq!(
            execute_chain(&chain, true).1.store.take_key_violation(name.author),
            is_violation
        );
    }
}
