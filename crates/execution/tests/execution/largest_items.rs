//! Whatever the ledger can write, a peer can read, and no limit turns into a denial.

use pelham_crypto::signature::SigningKey;
use pelham_execution::{
    MAX_RESPONSE_BYTES, Store, StoreConfig,
    testing::{TestBundle, TestChain, TestValidator, audit_directory, copy_store_by_snapshot},
};
use pelham_faultfs::MemoryFileSystem;
use pelham_types::{
    AccountId, Currency, CurrencyCode, Cutover, Height, Instruction, MAX_ACCOUNTS, MemberIdentity,
    NewMember, OPERATOR, Operation, TransferId,
    client_protocol::MAX_MESSAGE_BYTES,
    peer_protocol::{
        BundleAddress, MAX_SNAPSHOT_HEAD_BYTES, PeerRequest, PeerResponse, SliceQuery,
    },
    wire,
};

use crate::{OWN_INDEX, execute_chain};

const CURRENCY_COUNT: usize = 28;
const DAY_MS: u64 = 86_400_000;
const CUTOVER_HEIGHT: Height = 3;

/// Returns a chain whose block at [`CUTOVER_HEIGHT`] closes a day of the most accounts, and has payments.
fn build_cutover_chain() -> TestChain {
    let mut chain = TestChain::new(6, 1);
    chain.time_offset_ms = 1_000_000;
    let build_member = |index| NewMember {
        identity: MemberIdentity { name: format!("Bank {index}"), bic: None, clearing_id: None },
        key: SigningKey::generate(&mut rand::rng()).get_public_key(),
        id_element: None,
    };
    let members = Vec::from_iter((6..MAX_ACCOUNTS).map(build_member));
    let currencies = (chain.network.genesis.currencies.len()..CURRENCY_COUNT).map(|index| {
        Currency { code: CurrencyCode([b'Z', b'Z', b'A' + index as u8]), exponent: 2 }
    });
    let operations = (members.chunks(1500).map(|members| Operation::AddMembers(members.into())))
        .chain(currencies.map(Operation::AddCurrency))
        .chain([Operation::SetCutover(Cutover { first_date: 0, offset_ms: 0 })]);
    chain.add_block(vec![operations.map(|operation| chain.sign_operation(operation)).collect()]);

    let currencies = &chain.get_ledger().get_configuration().currencies;
    let fund_account = |member| {
        currencies
            .iter()
            .map(move |x| Instruction::new(TransferId::new_v4(), member, x.code, 9000, &[]))
    };
    let fundings = Vec::from_iter(AccountId::iter_first(MAX_ACCOUNTS).flat_map(fund_account));
    let sign_bundle = |items: &[Instruction]| chain.sign_bundle(OPERATOR, items.into(), Vec::new());
    let bundles = Vec::from_iter(fundings.chunks(256).map(sign_bundle));
    chain.add_block(bundles.chunks(bundles.len().div_ceil(6)).map(Vec::from).collect());

    chain.time_offset_ms += DAY_MS;
    let batches = (0..6).map(|debtor| vec![chain.generate_bundle(AccountId(debtor), 2, 100)]);
    let batches = batches.collect();
    chain.add_block(batches);
    assert!(chain.get_block(CUTOVER_HEIGHT).entries.len() > MAX_ACCOUNTS * CURRENCY_COUNT);
    // These remove the block's batches from the pending data.
    (0..20).for_each(|_| chain.add_block(Vec::new()));
    chain
}

/// Returns the address and the content of each bundle at `height`.
fn list_bundles(chain: &TestChain, height: Height) -> Vec<(BundleAddress, &TestBundle)> {
    let batches = chain.get_block(height).batches.iter();
    let bundles = batches.flat_map(|(batch, bundles)| {
        (0..).zip(bundles).map(|(bundle_index, bundle)| {
            (BundleAddress { height, batch: batch.id, bundle_index }, bundle)
        })
    });
    bundles.collect()
}

/// Asserts that requests for what the earlier responses have omitted return every chunk and a slice
/// of each, and that none is denied. Returns the number of requests for chunks and for slices.
fn fetch_all_chunks(store: &Store, bundles: &[(BundleAddress, &TestBundle)]) -> [usize; 2] {
    let (mut chunks, mut slices, mut request_counts) = (Vec::new(), Vec::new(), [0, 0]);
    while chunks.len() < bundles.len() {
        let request = PeerRequest::Chunks(bundles[chunks.len()..].iter().map(|x| x.0).collect());
        match store.handle_peer_request(&request) {
            PeerResponse::Chunks(response) if !response.is_empty() => chunks.extend(response),
            response => panic!("the request for chunks got {response:?}"),
        }
        request_counts[0] += 1;
    }
    while slices.len() < bundles.len() {
        let build_query = |x: &(_, _)| SliceQuery { address: x.0, ranges: vec![0..1, 1..8] };
        let queries = bundles[slices.len()..].iter().map(build_query).collect();
        match store.handle_peer_request(&PeerRequest::Slices(queries)) {
            PeerResponse::Slices(response) if !response.is_empty() => slices.extend(response),
            response => panic!("the request for slices got {response:?}"),
        }
        request_counts[1] += 1;
    }
    for (((address, bundle), chunk), slice) in bundles.iter().zip(chunks).zip(slices) {
        let expected = bundle.chunks.get_validator_chunk(OWN_INDEX);
        assert_eq!(slice, Some(expected.data.slice(..8)), "{address:?}");
        assert!(chunk == Some(expected), "the chunk at {address:?} is denied or wrong");
    }
    request_counts
}

/// Asserts that `store` serves the block at `height` and all of its batches.
fn assert_block_is_served(store: &Store, chain: &TestChain, height: Height) {
    let block = chain.get_block(height);
    let batches = Vec::from_iter(block.batches.iter().map(|(batch, _)| batch.batch.clone()));
    let requests_and_responses = [
        (
            PeerRequest::Blocks { newest: block.header.get_block_id(), count: 1 },
            PeerResponse::Blocks(vec![block.block.clone()]),
        ),
        (
            PeerRequest::Batches { height: Some(height), ids: block.block.batches.clone() },
            PeerResponse::Batches(batches.clone()),
        ),
        (
            PeerRequest::Bodies { heights: height..height + 1, skipped_count: 0 },
            PeerResponse::Bodies(vec![(block.block.clone(), batches)]),
        ),
    ];
    for (request, expected) in requests_and_responses {
        assert_eq!(store.handle_peer_request(&request), expected);
    }
}

#[test]
fn largest_cutover_block_is_served_through_every_path() {
    let chain = build_cutover_chain();
    let config = StoreConfig { pending_block_count: 16, ..StoreConfig::default() };
    let open_validator = |disk| TestValidator::open(disk, chain.network.clone(), OWN_INDEX, config);
    let disk = MemoryFileSystem::new(1);
    let mut validator = open_validator(disk.clone()).unwrap();
    validator.catch_up(&chain, true).unwrap();
    validator.write_checkpoint().unwrap();
    drop(validator);

    // A restart empties the caches, so each path reads the record first in turn.
    let bundles = list_bundles(&chain, CUTOVER_HEIGHT);
    fetch_all_chunks(&open_validator(disk.clone()).unwrap().store, &bundles);
    let store = open_validator(disk.clone()).unwrap().store;
    let first_id = bundles[0].0.batch;
    let request = PeerRequest::Batches { height: Some(CUTOVER_HEIGHT), ids: vec![first_id] };
    assert_ne!(store.handle_peer_request(&request), PeerResponse::Unavailable);
    assert_block_is_served(&store, &chain, CUTOVER_HEIGHT);

    let expected = chain.get_block(CUTOVER_HEIGHT);
    assert!(store.get_block(CUTOVER_HEIGHT).unwrap().unwrap().entries == expected.entries);
    let balances = store.get_balances(Some(CUTOVER_HEIGHT)).unwrap().unwrap();
    assert!(balances.balances == expected.balances);
    assert!(wire::to_bytes(&balances).len() < MAX_MESSAGE_BYTES);
    let page = store.read_account_page(AccountId(0), CUTOVER_HEIGHT, || false).unwrap().unwrap();
    assert_eq!(page.blocks[0].proof.header, expected.header);
    let head = store.handle_peer_request(&PeerRequest::SnapshotHead);
    assert!((1 << 20..MAX_SNAPSHOT_HEAD_BYTES).contains(&wire::to_bytes(&head).len()));

    // An empty disk backfills the block, repairs its chunks, and then serves both.
    let copy_disk = MemoryFileSystem::new(2);
    copy_store_by_snapshot(&chain, &store, copy_disk.clone(), OWN_INDEX, config).unwrap();
    let copy = open_validator(copy_disk).unwrap();
    assert!(copy.repair_chunks(&chain).unwrap().contains(&CUTOVER_HEIGHT));
    fetch_all_chunks(&copy.store, &bundles);
    assert_block_is_served(&copy.store, &chain, CUTOVER_HEIGHT);
    drop(store);
    audit_directory(disk, chain.network.clone(), OWN_INDEX).unwrap();
}

#[test]
fn response_at_a_limit_omits_chunks_and_denies_none() {
    let mut chain = TestChain::new(6, 1);
    for _ in 0..12 {
        let generate_batch = |_| vec![chain.generate_bundle(AccountId(0), 8, 64 << 10)];
        let batches = (0..6).map(generate_batch).collect();
        chain.add_block(batches);
    }
    let (disk, _) = execute_chain(&chain, true);
    let store = crate::open_validator(&disk, &chain).unwrap().store;
    let bundles = Vec::from_iter((1..=12).flat_map(|height| list_bundles(&chain, height)));
    let request_counts = fetch_all_chunks(&store, &bundles);
    assert!(request_counts.iter().all(|count| *count > 1), "{request_counts:?}");
}

#[test]
fn largest_batch_is_alone_in_its_response() {
    let mut chain = TestChain::new(6, 1);
    let removed = vec!["x".repeat(Operation::MAX_BYTES - 64)];
    let bundle = chain.sign_operation(Operation::ChangeDirectory { added: Vec::new(), removed });
    // The highest `max_batch_weight` of a genesis.
    let largest_count = (8192 / bundle.bundle.get_weight()) as usize;
    chain.add_block([4, largest_count].map(|count| vec![bundle.clone(); count]).into());
    let store = execute_chain(&chain, true).1.store;
    let ids = &chain.get_block(1).block.batches;
    for skipped_count in 0..2 {
        let requests = [
            PeerRequest::Batches { height: Some(1), ids: ids[skipped_count..].into() },
            PeerRequest::Bodies { heights: 1..2, skipped_count: skipped_count as u16 },
        ];
        let expected = &chain.get_block(1).batches[skipped_count].0.batch;
        for request in requests {
            let response = store.handle_peer_request(&request);
            assert!(wire::to_bytes(&response).len() < 2 * MAX_RESPONSE_BYTES, "{request:?}");
            let batches = match response {
                PeerResponse::Batches(batches) => batches,
                PeerResponse::Bodies(mut bodies) => bodies.remove(0).1,
                response => panic!("{request:?} got {response:?}"),
            };
            assert!(batches == [expected.clone()], "{request:?}");
        }
    }
}
