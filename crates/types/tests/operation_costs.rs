//! A member's invalid operation costs no copy of the configuration, which its weight does not cover.

use std::{
    alloc::{GlobalAlloc, Layout, System},
    cell::Cell,
};

use pelham_crypto::signature::{PublicKey, SigningKey};
use pelham_types::{
    AccountId, BlockVersion, Configuration, Digest, FaultBounds, IdElement, IdElements, Operation,
    OperationContext, PublicKeyPair, development::DevelopmentNetwork,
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

#[test]
fn invalid_operation_of_a_member_does_not_copy_the_configuration() {
    let bounds = FaultBounds::from_validator_count(6).unwrap();
    let network = DevelopmentNetwork::generate(bounds, &mut rand::rng());
    let mut configuration = Configuration::from_genesis(&network.genesis);
    let id_elements = IdElements::from_fn(|_| Some(IdElement::Uetr));
    configuration.members[0].id_elements = id_elements;
    configuration.members.resize(ACCOUNT_COUNT, configuration.members[1].clone());
    let context = OperationContext {
        network_id: Digest::ZERO,
        height: 1,
        time_ms: 0,
        block_digest: Digest::ZERO,
        block_version: BlockVersion::CURRENT,
        debtor: AccountId(0),
        has_balance: &|_| false,
    };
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
