//! A member's operation costs no copy of the configuration, which its weight does not cover.
#![allow(clippy::unwrap_used)]

use std::{
    alloc::{GlobalAlloc, Layout, System},
    cell::Cell,
    sync::Arc,
};

use pelham_crypto::signature::{PublicKey, SigningKey};
use pelham_types::{
    AccountId, BlockVersion, Configuration, Digest, FIRST_RULE_VERSION, FaultBounds, IdElement,
    IdElements, Operation, OperationContext, OperationError, PublicKeyPair,
    development::DevelopmentNetwork,
};

const ACCOUNT_COUNT: usize = 1000;

thread_local! {
    static ALLOCATION_COUNT: Cell<usize> = const { Cell::new(0) };
}

struct CountingAllocator;

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

#[allow(unsafe_code, reason = "an allocator has no safe interface")]
// SAFETY: Each call is forwarded to the system's allocator.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        ALLOCATION_COUNT.set(ALLOCATION_COUNT.get() + 1);
        // SAFETY: The caller meets the same requirements.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        // SAFETY: The caller meets the same requirements.
        unsafe { System.dealloc(pointer, layout) }
    }
}

fn build_context() -> OperationContext<'static> {
    OperationContext {
        network_id: Digest::ZERO,
        height: 1,
        time_ms: 0,
        block_digest: Digest::ZERO,
        block_version: BlockVersion::CURRENT,
        debtor: AccountId(0),
        has_balance: &|_| false,
    }
}

fn build_configuration() -> Configuration {
    let bounds = FaultBounds::from_validator_count(6).unwrap();
    let network = DevelopmentNetwork::generate(bounds, &mut rand::rng());
    let mut configuration = Configuration::from_genesis(&network.genesis);
    configuration.members.resize(ACCOUNT_COUNT, configuration.members[1].clone());
    configuration
}

fn build_valid_rotation(seed: u8, has_encryption_key: bool) -> Operation {
    let key = SigningKey::from_bytes(&[seed; 32]);
    let encryption_key = has_encryption_key.then(|| key.get_public_key());
    let pair = PublicKeyPair { key: key.get_public_key(), encryption_key };
    Operation::build_rotation(&Digest::ZERO, AccountId(0), &key).with_encryption_keys([pair])
}

/// Returns `configuration` with a network name that makes its encoding `size_bytes` long.
fn pad_configuration(configuration: &Configuration, size_bytes: usize) -> Arc<Configuration> {
    let padding = "x".repeat(size_bytes - borsh::object_length(configuration).unwrap());
    let network_name = configuration.network_name.clone() + &padding;
    Arc::new(Configuration { network_name, ..configuration.clone() })
}

#[test]
fn rotations_share_one_copy_of_the_configuration() {
    let (parent, context) = (Arc::new(build_configuration()), build_context());
    let (mut configuration, mut expected) = (parent.clone(), (*parent).clone());
    for seed in 1..=20 {
        let operation = build_valid_rotation(seed, seed % 2 == 0);
        ALLOCATION_COUNT.set(0);
        Configuration::apply_operation_in_place(&mut configuration, &operation, &context).unwrap();
        assert!(seed == 1 || ALLOCATION_COUNT.get() < 10, "{seed}: {}", ALLOCATION_COUNT.get());
        expected = expected.apply_operation(&operation, &context).unwrap();
        assert_eq!(*configuration, expected);
        assert_eq!(configuration.get_part_hashes(), expected.get_part_hashes());
    }
    assert_eq!(parent.members[0].keys.get_records().len(), 1);
}

/// See `journal/bug-rotations-copy-the-configuration.md`.
#[test]
#[should_panic(expected = "a block's first rotation copies every account")]
fn known_issue_block_with_a_rotation_copies_the_configuration() {
    let (parent, operation) = (Arc::new(build_configuration()), build_valid_rotation(1, true));
    let mut configuration = parent.clone();
    ALLOCATION_COUNT.set(0);
    Configuration::apply_operation_in_place(&mut configuration, &operation, &build_context())
        .unwrap();
    assert!(
        ALLOCATION_COUNT.get() < ACCOUNT_COUNT,
        "a block's first rotation copies every account"
    );
}

#[test]
fn rotation_is_refused_exactly_above_the_size_limit_and_without_a_copy() {
    const MAX_BYTES: usize = 13 << 19;
    let context = build_context();
    let mut plain = build_configuration();
    plain.members.iter_mut().for_each(|account| account.id_elements = IdElements::default());
    (plain.rule_version, plain.encryption_keys) = (FIRST_RULE_VERSION, Default::default());
    let revocation = Operation::ReplaceKey { member: AccountId(0), key: None };
    let revoked = plain.apply_operation(&revocation, &context).unwrap();
    let extended = Configuration { time_reset_height: Some(1), ..plain.clone() };
    let registration =
        Operation::RegisterIdElements(IdElements::from_fn(|_| Some(IdElement::Uetr)));
    let rotate = build_valid_rotation;
    let sequences = [
        vec![rotate(1, false)],
        vec![rotate(1, true)],
        vec![rotate(1, false), rotate(2, true), rotate(3, true)],
        vec![rotate(1, false), registration, rotate(2, true)],
    ];
    for (initial, operations) in [&plain, &revoked, &extended]
        .into_iter()
        .flat_map(|x| sequences.iter().map(move |y| (x, y)))
    {
        let apply = |current: Configuration, x| current.apply_operation(x, &context).unwrap();
        let sizes = [initial, &operations.iter().fold(initial.clone(), apply)];
        let [initial_bytes, final_bytes] = sizes.map(|x| borsh::object_length(x).unwrap());
        for excess_bytes in [0, 1] {
            let size_bytes = MAX_BYTES + excess_bytes - (final_bytes - initial_bytes);
            let configuration = &mut pad_configuration(initial, size_bytes);
            let mut apply = |x| Configuration::apply_operation_in_place(configuration, x, &context);
            let (last, earlier) = operations.split_last().unwrap();
            earlier.iter().try_for_each(&mut apply).unwrap();
            assert_eq!(apply(last).is_ok(), excess_bytes == 0, "{operations:?}");
            if excess_bytes > 0 {
                ALLOCATION_COUNT.set(0);
                assert!(matches!(apply(last), Err(OperationError::TooLarge { .. })));
                assert!(ALLOCATION_COUNT.get() < 10, "{}", ALLOCATION_COUNT.get());
            }
        }
    }
}

#[test]
fn invalid_operation_of_a_member_does_not_copy_the_configuration() {
    let bounds = FaultBounds::from_validator_count(6).unwrap();
    let network = DevelopmentNetwork::generate(bounds, &mut rand::rng());
    let mut configuration = Configuration::from_genesis(&network.genesis);
    let id_elements = IdElements::from_fn(|_| Some(IdElement::Uetr));
    configuration.members[0].id_elements = id_elements;
    configuration.members.resize(ACCOUNT_COUNT, configuration.members[1].clone());
    let context = build_context();
    let [new_key, other_key] = [1, 2].map(|seed| SigningKey::from_bytes(&[seed; 32]));
    let build_rotation =
        |member, key| Operation::build_rotation(&Digest::ZERO, AccountId(member), key);
    let add_encryption_key = |key: &SigningKey, encryption_key| {
        let pair =
            PublicKeyPair { key: key.get_public_key(), encryption_key: Some(encryption_key) };
        build_rotation(0, &new_key).with_encryption_keys([pair])
    };
    for operation in [
        build_rotation(1, &new_key),
        build_rotation(0, &network.client_keys[5]),
        add_encryption_key(&other_key, new_key.get_public_key()),
        add_encryption_key(&new_key, PublicKey([0; 32])),
        Operation::RegisterIdElements(id_elements),
        Operation::Extension { code: 200, fields: Vec::new() },
    ] {
        ALLOCATION_COUNT.set(0);
        assert!(configuration.apply_operation(&operation, &context).is_err(), "{operation:?}");
        assert!(ALLOCATION_COUNT.get() < 10, "{operation:?}: {}", ALLOCATION_COUNT.get());
    }
}
