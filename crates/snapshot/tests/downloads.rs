//! Both downloads against a store in memory, with peers that lie and disks that lose power.

#![allow(clippy::unwrap_used, reason = "test helpers")]

use std::sync::Arc;

use pelham_execution::{
    AuditError, RepairedBatch, SnapshotOffer, Store, StoreConfig, StoreError,
    testing::{EUR, TestChain, TestValidator, audit_directory},
};
use pelham_faultfs::MemoryFileSystem;
use pelham_flow::SaturationDetector;
use pelham_ledger::LedgerBuilder;
use pelham_snapshot::{
    Backfill, Download, DownloadSetup, OutgoingRequest, POLL_INTERVAL_US, ResponseProgress,
    SnapshotDownload,
};
use pelham_storage::{Access, FileSystem, StorageError};
use pelham_types::{
    AccountId, BlockVersion, Height, Instruction, Kind, MemberSet, TransferId,
    ValidatorCryptography, ValidatorIndex,
    client_protocol::Cursor,
    peer_protocol::{PartId, PeerRequest, PeerResponse},
    wire,
};

const OWN_INDEX: ValidatorIndex = ValidatorIndex(0);
/// Peers other than this one answer only from this time on, so that every download asks it.
const FIRST_PEER: ValidatorIndex = ValidatorIndex(1);
const OTHER_PEERS_START_US: u64 = 500_000;
/// The size of the largest response that `pelham-sync` accepts.
const JUNK_BYTES: usize = 4 << 20;

/// The number of heights for which a peer offers one large snapshot.
const OFFER_HEIGHTS: Height = 64;

/// Changes a response of [`FIRST_PEER`].
type Forgery = fn(&mut PeerResponse);

struct Fixture {
    chain: TestChain,
    /// The store of every peer.
    source: TestValidator,
    setup: DownloadSetup,
    forgery: Forgery,
}

impl Fixture {
    /// The first third of the `block_count` blocks has version 1 headers.
    fn new(block_count: usize) -> Self {
        let mut chain = TestChain::new(6, 1);
        chain.block_version = BlockVersion::V1;
        chain.add_random_blocks(block_count / 3);
        chain.block_version = BlockVersion::V2;
        chain.add_block_with_repeats(&[chain.get_height() - 1, chain.get_height()], Vec::new());
        chain.add_random_blocks(block_count - block_count / 3 - 1);
        Self::from_chain(chain)
    }

    fn from_chain(chain: TestChain) -> Self {
        let (network, keys) = (chain.network.clone(), chain.keys.validator_keys[0].clone());
        let mut source = open_validator(&MemoryFileSystem::new(0), &chain).unwrap();
        source.catch_up(&chain, true).unwrap();
        for height in (1..chain.get_height()).step_by(3) {
            source.run_task(chain.certify_height(height)).unwrap();
        }
        let cryptography = ValidatorCryptography::new(network.clone(), keys).unwrap().unwrap();
        let cryptography = Some(Arc::new(cryptography) as _);
        let setup = DownloadSetup { network, own_index: OWN_INDEX, cryptography, seed: 0 };
        Self { chain, source, setup, forgery: |_| () }
    }

    /// Returns the peers that `download` has found faulty.
    fn run_download(&self, mut download: impl Download) -> Result<MemberSet, StoreError> {
        for now_us in (0..60_000_000).step_by(POLL_INTERVAL_US as usize) {
            for OutgoingRequest { id, peer, request } in download.poll_requests(now_us) {
                let mut response = self.source.store.handle_peer_request(&request);
                if peer == FIRST_PEER {
                    (self.forgery)(&mut response);
                } else if now_us < OTHER_PEERS_START_US
                    && !matches!(response, PeerResponse::SnapshotHead(_))
                {
                    response = PeerResponse::Unavailable;
                }
                download.handle_response(now_us, id, response);
            }
            while download.write_data()? {}
            if download.get_status().is_finished {
                return Ok(download.get_status().faulty_peers);
            }
        }
        panic!("the download is stuck at {:?}", download.get_status());
    }

    fn load_snapshot(&self, disk: &Arc<MemoryFileSystem>) -> Result<MemberSet, StoreError> {
        self.run_download(SnapshotDownload::start(self.setup.clone(), disk.clone(), get_config())?)
    }

    fn backfill_store(&self, store: &Arc<Store>) -> Result<MemberSet, StoreError> {
        let backfill = Backfill::start(self.setup.clone(), store)?;
        backfill.map_or(Ok(MemberSet::default()), |backfill| self.run_download(backfill))
    }

    /// Continues from any state of `disk`, like a starting validator.
    fn restore_disk(
        &self,
        disk: &Arc<MemoryFileSystem>,
    ) -> Result<(TestValidator, MemberSet), StoreError> {
        let is_empty = open_validator(disk, &self.chain)?.store.get_executed_height() == 0;
        let faulty = if is_empty { self.load_snapshot(disk)? } else { MemberSet::default() };
        let validator = open_validator(disk, &self.chain)?;
        let faulty = faulty.iter().chain(self.backfill_store(&validator.store)?.iter()).collect();
        Ok((validator, faulty))
    }

    /// Returns one result for each kind of read of `height`, and asserts that none is wrong.
    fn check_height(&self, store: &Store, height: Height) -> Vec<Result<(), StoreError>> {
        let expected = self.chain.get_block(height);
        let mut results = vec![
            store.get_block(height).map(|x| assert_eq!(x.unwrap().entries, expected.entries)),
            store.get_balances(Some(height)).map(Option::unwrap).map(|certified| {
                certified.verify_root().unwrap();
                certified.proof.follow_chain(&self.chain.network.id).unwrap();
                assert_eq!(certified.proof.header, expected.header);
            }),
        ];
        results.extend((0..).zip(&expected.entries).map(|(position, entry)| {
            let cursor = store.find_transfer(entry.debtor, entry.instruction.id);
            cursor.map(|cursor| assert_eq!(cursor, Some(Cursor { height, position })))
        }));
        results.extend(expected.entries.first().map(|entry| {
            let receipt = store.get_receipt(entry.debtor, entry.instruction.id);
            receipt.map(|receipt| assert_eq!(receipt.unwrap().entry, *entry))
        }));
        results
    }

    fn check_all_heights(&self, store: &Store) {
        let results = (1..=self.chain.get_height()).flat_map(|x| self.check_height(store, x));
        results.for_each(Result::unwrap);
    }

    fn count_unrepaired_batches(&self, disk: &Arc<MemoryFileSystem>) -> Result<u64, AuditError> {
        let report = audit_directory(disk.clone(), self.chain.network.clone(), OWN_INDEX);
        Ok(report?.unrepaired_batch_count)
    }

    fn repair_chunks(&self, store: &Store) {
        for batch in store.get_chunk_repair().plan_repair(u32::MAX).unwrap() {
            let mut batches = self.chain.get_block(batch.height).batches.iter();
            let (_, bundles) = batches.find(|x| x.0.id == batch.bundles[0].address.batch).unwrap();
            let chunks =
                bundles.iter().map(|x| Some(x.chunks.get_validator_chunk(OWN_INDEX))).collect();
            let repaired = RepairedBatch { height: batch.height, sequence: batch.sequence, chunks };
            store.get_chunk_repair().write_repaired_chunks(&[repaired]).unwrap();
        }
    }
}

fn get_config() -> StoreConfig {
    StoreConfig { segment_bytes: Some(32 << 10), ..StoreConfig::with_small_limits() }
}

fn open_validator(
    disk: &Arc<MemoryFileSystem>,
    chain: &TestChain,
) -> Result<TestValidator, StoreError> {
    TestValidator::open(disk.clone(), chain.network.clone(), OWN_INDEX, get_config())
}

fn flip_last_bit(bytes: &mut bytes::Bytes) {
    let mut changed = bytes.to_vec();
    *changed.last_mut().unwrap() ^= 1;
    *bytes = changed.into();
}

#[test]
fn a_store_executes_from_its_snapshot_and_has_all_history_after_the_backfill() {
    let (mut fixture, disk) = (Fixture::new(100), MemoryFileSystem::new(1));
    fixture.load_snapshot(&disk).unwrap();
    // Every ID of the snapshot is repeated, and must get no second entry.
    let batches = (1..=100).flat_map(|height| fixture.chain.get_block(height).batches.clone());
    let bundles = batches.flat_map(|(_, bundles)| bundles).collect();
    fixture.chain.add_block(vec![bundles]);
    fixture.chain.add_random_blocks(20);
    let mut validator = open_validator(&disk, &fixture.chain).unwrap();
    validator.catch_up(&fixture.chain, false).unwrap();
    validator.write_checkpoint().unwrap();
    let store = &validator.store;

    let is_unavailable =
        |result: &_| matches!(result, Err(StoreError::Storage(StorageError::NotBackfilled)));
    assert!((1..100).all(|height| fixture.check_height(store, height).iter().all(is_unavailable)));
    (101..=121).flat_map(|height| fixture.check_height(store, height)).for_each(Result::unwrap);
    assert!(store.find_nonempty_height(1).is_err());
    assert!(matches!(fixture.count_unrepaired_batches(&disk), Err(AuditError::Incomplete(_))));
    (0..3).for_each(|_| fixture.repair_chunks(store));
    assert!(store.get_chunk_repair().get_unrepaired_batch_count().unwrap() > 0);

    fixture.backfill_store(store).unwrap();
    fixture.check_all_heights(store);
    assert!(fixture.count_unrepaired_batches(&disk).unwrap() > 0);
    (0..3).for_each(|_| fixture.repair_chunks(store));
    assert_eq!(store.get_chunk_repair().get_unrepaired_batch_count().unwrap(), 0);
    assert_eq!(fixture.count_unrepaired_batches(&disk).unwrap(), 0);

    fixture.source = validator;
    fixture.check_all_heights(&fixture.restore_disk(&MemoryFileSystem::new(2)).unwrap().0.store);
}

#[test]
fn each_false_response_identifies_its_sender_and_changes_nothing() {
    use PeerResponse::{Bodies, Headers, IdLinks, SnapshotHead};
    macro_rules! forge {
        ($pattern:pat => $change:expr) => {
            (stringify!($change), |response| {
                if let $pattern = response {
                    $change;
                }
            })
        };
    }
    let cases: [(&str, Forgery); 11] = [
        forge!(SnapshotHead(Some(head)) => flip_last_bit(head)),
        forge!(IdLinks(links) => flip_last_bit(links)),
        forge!(IdLinks(links) => links.truncate(100)),
        forge!(IdLinks(links) => *links = links.repeat(2).into()),
        forge!(Headers(headers) => headers[1].0.time_ms += 1),
        forge!(Headers(headers) => headers[1].1 = headers.last().unwrap().1),
        forge!(Headers(headers) => headers.last_mut().unwrap().1 = None),
        forge!(Headers(headers) => headers.remove(0)),
        forge!(Bodies(bodies) => Arc::make_mut(&mut bodies[0].0).block.timestamp_ms += 1),
        forge!(Bodies(bodies) => for x in bodies { Arc::make_mut(&mut x.0).batches.pop(); x.1.pop(); }),
        forge!(Bodies(bodies) => for batch in bodies.iter_mut().flat_map(|x| &mut x.1) {
            Arc::make_mut(batch).bundles[0].signature.0[0] ^= 1;
        }),
    ];
    let mut fixture = Fixture::new(160);
    for (name, forgery) in cases {
        fixture.forgery = forgery;
        let (validator, faulty) = fixture.restore_disk(&MemoryFileSystem::new(1)).unwrap();
        assert_eq!(faulty, MemberSet::from_iter([FIRST_PEER]), "{name}");
        fixture.check_all_heights(&validator.store);
    }
}

/// Returns a fixture whose open payments take about four messages.
fn build_fixture_with_open_payments() -> Fixture {
    let mut chain = TestChain::new(6, 1);
    for debtor in (0..6).map(AccountId) {
        let build_bundle = |index: u128| {
            let build_payment = |id| Instruction {
                kind: Kind::QueuedTransfer { deadline_ms: 1, is_urgent: false },
                ..Instruction::new(
                    TransferId::from_u128(id),
                    AccountId(u16::from(debtor.0 == 0)),
                    EUR,
                    1 + i64::from(debtor.0),
                    &[],
                )
            };
            chain.sign_bundle(
                debtor,
                (index * 256..(index + 1) * 256).map(build_payment).collect(),
                Vec::new(),
            )
        };
        let bundles = (0..48).map(build_bundle).collect();
        chain.add_block(vec![bundles]);
    }
    assert!(chain.get_ledger().count_open_payments() > 50_000);
    Fixture::from_chain(chain)
}

#[test]
fn a_large_ledger_arrives_in_parts_although_a_peer_withholds_or_forges_them() {
    use PeerResponse::SnapshotParts;
    let cases: [(Forgery, bool); 3] = [
        (|_| (), false),
        (
            |response| {
                if let SnapshotParts(parts) = response {
                    parts.clear()
                }
            },
            false,
        ),
        (
            |response| {
                if let SnapshotParts(parts) = response {
                    flip_last_bit(&mut parts[1])
                }
            },
            true,
        ),
    ];
    let mut fixture = build_fixture_with_open_payments();
    fixture.chain.time_offset_ms = 1000;
    fixture.chain.add_block(Vec::new());
    for (forgery, is_false) in cases {
        fixture.forgery = forgery;
        let mut has_detected_peer = false;
        // The seed orders the peers, and the last of equal snapshots is chosen.
        for seed in 0..8 {
            fixture.setup.seed = seed;
            let disk = MemoryFileSystem::new(1);
            has_detected_peer |= fixture.load_snapshot(&disk).unwrap().contains(FIRST_PEER);
            // The next block expires payments of the snapshot, and its header commits to the others.
            open_validator(&disk, &fixture.chain).unwrap().catch_up(&fixture.chain, false).unwrap();
        }
        assert_eq!(has_detected_peer, is_false);
    }
}

#[test]
fn a_peer_that_omits_certificates_lengthens_no_receipt() {
    let mut fixture = Fixture::new(160);
    fixture.forgery = |response| {
        if let PeerResponse::Headers(headers) = response {
            headers.iter_mut().rev().skip(1).for_each(|(_, certificate)| *certificate = None);
        }
    };
    let store = fixture.restore_disk(&MemoryFileSystem::new(1)).unwrap().0.store;
    for height in 1..=160 {
        let expected = fixture.source.store.get_header_proof(height).unwrap();
        assert_eq!(store.get_header_proof(height).unwrap(), expected);
    }
}

#[test]
fn a_block_that_exceeds_a_response_arrives_in_parts() {
    let mut chain = TestChain::new(6, 1);
    let mut generate_batch =
        |_| (0..32).map(|_| chain.generate_bundle(AccountId(1), 256, 0)).collect();
    let batches = (0..6).map(&mut generate_batch).collect();
    chain.add_block(batches);
    chain.add_random_blocks(3);
    let fixture = Fixture::from_chain(chain);
    fixture.check_all_heights(&fixture.restore_disk(&MemoryFileSystem::new(1)).unwrap().0.store);
}

#[test]
fn a_power_loss_at_any_disk_operation_leaves_an_empty_store_or_a_whole_snapshot() {
    let fixture = Fixture::new(40);
    for operation_count in 0.. {
        let disk = MemoryFileSystem::new(operation_count);
        disk.fail_after_operations(Some(operation_count));
        if fixture.restore_disk(&disk).is_ok() {
            assert!(operation_count > 100);
            break;
        }
        disk.fail_after_operations(None);
        disk.lose_power(operation_count);
        let height = open_validator(&disk, &fixture.chain).unwrap().store.get_executed_height();
        assert!([0, 40].contains(&height), "height {height} after {operation_count} operations");
        fixture.check_all_heights(&fixture.restore_disk(&disk).unwrap().0.store);
    }
}

#[test]
fn the_store_stays_empty_if_no_header_has_version_2() {
    let mut chain = TestChain::new(6, 1);
    chain.block_version = BlockVersion::V1;
    chain.add_random_blocks(5);
    let (validator, faulty) =
        Fixture::from_chain(chain).restore_disk(&MemoryFileSystem::new(1)).unwrap();
    assert_eq!((validator.store.get_executed_height(), faulty), (0, MemberSet::default()));
}

/// Each response takes 40 s. Its timeout is first extended after 1 s, when it is overdue.
#[test]
fn backfill_accepts_late_responses_and_repeats_no_request_with_an_extended_timeout() {
    let (fixture, disk) = (Fixture::new(16), MemoryFileSystem::new(1));
    fixture.load_snapshot(&disk).unwrap();
    let store = open_validator(&disk, &fixture.chain).unwrap().store;
    let mut backfill = Backfill::start(fixture.setup.clone(), &store).unwrap().unwrap();
    let (mut pending, mut request_count) = (Vec::<(u64, OutgoingRequest)>::new(), 0);
    for now_us in (0..170_000_000).step_by(POLL_INTERVAL_US as usize) {
        for (_, sent) in pending.extract_if(.., |x| x.0 + 40_000_000 <= now_us) {
            let response = fixture.source.store.handle_peer_request(&sent.request);
            backfill.handle_response(now_us, sent.id, response);
            request_count += 1;
        }
        for (_, sent) in pending.iter().filter(|x| x.0 + 1_000_000 <= now_us) {
            let progress = ResponseProgress { received_bytes: 1, is_extended: true };
            backfill.record_progress(now_us, sent.id, progress);
        }
        pending.extend(backfill.poll_requests(now_us).into_iter().map(|sent| (now_us, sent)));
        while backfill.write_data().unwrap() {}
    }
    assert!(backfill.get_status().is_finished);
    assert!(request_count <= 15, "the backfill sent {request_count} requests");
}

/// Asserts that a backfill serves the heights up to `last_height`, after which its peers have none.
fn check_stalled_backfill(last_height: Height) {
    let (mut fixture, disk) = (Fixture::new(60), MemoryFileSystem::new(1));
    fixture.load_snapshot(&disk).unwrap();
    let config = StoreConfig {
        checkpoint_block_count: 256,
        checkpoint_entry_count: 1 << 20,
        ..get_config()
    };
    let validator =
        TestValidator::open(disk, fixture.chain.network.clone(), OWN_INDEX, config).unwrap();
    fixture.source = open_validator(&MemoryFileSystem::new(2), &fixture.chain).unwrap();
    fixture.source.execute_heights(&fixture.chain, 1..=last_height, true).unwrap();
    fixture.source.run_task(fixture.chain.certify_height(last_height)).unwrap();

    let mut backfill = Backfill::start(fixture.setup.clone(), &validator.store).unwrap().unwrap();
    for now_us in (0..60_000_000).step_by(POLL_INTERVAL_US as usize) {
        for OutgoingRequest { id, request, .. } in backfill.poll_requests(now_us) {
            backfill.handle_response(
                now_us,
                id,
                fixture.source.store.handle_peer_request(&request),
            );
        }
        while backfill.write_data().unwrap() {}
    }
    assert_eq!(validator.store.get_missing_heights(), last_height + 1..61, "heights are missing");
    (1..=last_height)
        .flat_map(|height| fixture.check_height(&validator.store, height))
        .for_each(Result::unwrap);
}

#[test]
fn stalled_backfill_serves_the_heights_that_it_has_written() {
    check_stalled_backfill(32);
}

#[test]
fn backfill_gets_the_heights_that_share_a_span_with_a_lost_one() {
    (17..32).step_by(2).for_each(check_stalled_backfill);
}

#[test]
fn backfill_gets_the_bodies_that_share_a_request_with_a_lost_one() {
    const LOST_HEIGHT: Height = 22;
    let (fixture, disk) = (Fixture::new(40), MemoryFileSystem::new(1));
    fixture.load_snapshot(&disk).unwrap();
    let store = open_validator(&disk, &fixture.chain).unwrap().store;
    let mut backfill = Backfill::start(fixture.setup.clone(), &store).unwrap().unwrap();
    for now_us in (0..60_000_000).step_by(POLL_INTERVAL_US as usize) {
        for OutgoingRequest { id, request, .. } in backfill.poll_requests(now_us) {
            let response = match &request {
                PeerRequest::Bodies { heights, .. } if heights.contains(&LOST_HEIGHT) => {
                    PeerResponse::Unavailable
                }
                _ => fixture.source.store.handle_peer_request(&request),
            };
            backfill.handle_response(now_us, id, response);
        }
        while backfill.write_data().unwrap() {}
    }
    assert_eq!(store.get_missing_heights(), LOST_HEIGHT..41);
}

#[test]
fn the_highest_snapshot_is_loaded_although_stalled_peers_answer_first_and_one_is_silent() {
    let (fixture, disk) = (Fixture::new(30), MemoryFileSystem::new(1));
    let stalled = Fixture::from_chain(fixture.chain.copy_prefix(20, 1));
    let mut download =
        SnapshotDownload::start(fixture.setup.clone(), disk.clone(), get_config()).unwrap();
    let mut requests = Vec::new();
    for now_us in (0..60_000_000).step_by(POLL_INTERVAL_US as usize) {
        requests.extend(download.poll_requests(now_us));
        requests.retain(|OutgoingRequest { id, peer, request }| {
            let store = match peer.0 {
                1..=3 => &stalled.source.store,
                4 if now_us >= 500_000 => &fixture.source.store,
                _ => return true,
            };
            download.handle_response(now_us, *id, store.handle_peer_request(request));
            false
        });
        while download.write_data().unwrap() {}
    }
    assert!(download.get_status().is_finished);
    assert_eq!(open_validator(&disk, &fixture.chain).unwrap().store.get_executed_height(), 30);
}

#[test]
fn stalled_restoration_serves_the_heights_that_it_has_written_and_resumes_after_a_power_loss() {
    const LAST_SERVED_HEIGHT: Height = 32;
    const NAME: &str = "store.history.records";
    let (fixture, disk) = (Fixture::new(200), MemoryFileSystem::new(1));
    let open_store = || {
        let config = StoreConfig { checkpoint_block_count: 256, ..StoreConfig::default() };
        TestValidator::open(disk.clone(), fixture.chain.network.clone(), OWN_INDEX, config).unwrap()
    };
    let mut validator = open_store();
    validator.execute_heights(&fixture.chain, 1..=60, true).unwrap();
    validator.write_checkpoint().unwrap();
    let file = disk.open_file(NAME, Access::Buffered).unwrap();
    let erased_bytes = vec![0; file.get_length().unwrap() as usize];
    validator.catch_up(&fixture.chain, true).unwrap();
    validator.write_checkpoint().unwrap();
    file.write_all_at(&erased_bytes, 0).and_then(|()| file.sync_data()).unwrap();
    let validator = open_store();
    assert!(validator.store.get_block(1).is_err());

    let mut peer = open_validator(&MemoryFileSystem::new(2), &fixture.chain).unwrap();
    peer.execute_heights(&fixture.chain, 1..=LAST_SERVED_HEIGHT, true).unwrap();
    peer.run_task(fixture.chain.certify_height(LAST_SERVED_HEIGHT)).unwrap();
    validator.scrub_store();
    let mut download = Backfill::start(fixture.setup.clone(), &validator.store).unwrap().unwrap();
    for now_us in (0..60_000_000).step_by(POLL_INTERVAL_US as usize) {
        for OutgoingRequest { id, request, .. } in download.poll_requests(now_us) {
            download.handle_response(now_us, id, peer.store.handle_peer_request(&request));
        }
        while download.write_data().unwrap() {}
    }
    let count_served_heights = |store: &Store| {
        let is_served = |height: &Height| {
            let expected = &fixture.chain.get_block(*height).entries;
            store.get_block(*height).is_ok_and(|block| block.unwrap().entries == *expected)
        };
        (1..=200).take_while(is_served).count() as Height
    };
    assert_eq!(count_served_heights(&validator.store), LAST_SERVED_HEIGHT);

    drop((download, validator));
    disk.lose_power(1);
    let validator = open_store();
    assert_eq!(count_served_heights(&validator.store), LAST_SERVED_HEIGHT);
    assert_eq!(
        validator.restore_history(&fixture.chain).unwrap() as Height,
        60 - LAST_SERVED_HEIGHT
    );
    assert_eq!(count_served_heights(&validator.store), 200);
}

#[test]
fn the_highest_snapshot_is_loaded_although_its_peer_is_asked_last_and_all_answer_slowly() {
    const LATENCY_US: u64 = 1_500_000;
    let mut chain = TestChain::new(64, 1);
    chain.add_random_blocks(4);
    let stalled = Fixture::from_chain(chain.copy_prefix(2, 1));
    let (fixture, disk) = (Fixture::from_chain(chain), MemoryFileSystem::new(1));
    let mut download =
        SnapshotDownload::start(fixture.setup.clone(), disk.clone(), get_config()).unwrap();
    let (mut requests, mut asked_peers) = (Vec::new(), Vec::new());
    for now_us in (0..60_000_000).step_by(POLL_INTERVAL_US as usize) {
        for request in download.poll_requests(now_us) {
            if !asked_peers.contains(&request.peer) {
                asked_peers.push(request.peer);
            }
            requests.push((now_us + LATENCY_US, request));
        }
        for (_, request) in requests.extract_if(.., |(at_us, _)| *at_us <= now_us) {
            let store = match asked_peers.iter().position(|peer| *peer == request.peer) {
                Some(0..10) => continue,
                Some(62) => &fixture.source.store,
                _ => &stalled.source.store,
            };
            download.handle_response(
                now_us,
                request.id,
                store.handle_peer_request(&request.request),
            );
        }
        while download.write_data().unwrap() {}
    }
    assert_eq!(open_validator(&disk, &fixture.chain).unwrap().store.get_executed_height(), 4);
}

fn build_fixture_with_large_blocks(validator_count: usize, block_count: usize) -> Fixture {
    let mut chain = TestChain::new(validator_count, 1);
    // The scenarios are sized for 65 bytes an instruction. Version 4 omits an empty payload's hash.
    chain.block_version = BlockVersion::V3;
    for _ in 0..block_count {
        let bundles = (0..4).map(|_| chain.generate_bundle(AccountId(1), 256, 0)).collect();
        chain.add_block(vec![bundles]);
    }
    Fixture::from_chain(chain)
}

/// What a backfill has received over a simulated link.
#[derive(Debug, Default)]
struct LinkTotals {
    received_bytes: usize,
    /// The size of all blocks with their batches.
    distinct_bytes: usize,
    /// The most bytes of one junk response that arrived before an honest peer got its request.
    max_blocking_junk_bytes: usize,
}

/// Backfills `block_count` large blocks in simulated time, over 10 Mbit/s that all responses share
/// equally. As in `pelham-sync`, each request has its own connection, and a [`SaturationDetector`]
/// extends its timeouts. `junk_peer` answers each request for bodies with 4 MiB that do not decode.
fn simulate_slow_backfill(
    validator_count: usize,
    block_count: usize,
    junk_peer: Option<ValidatorIndex>,
) -> LinkTotals {
    const STEP_US: usize = 10_000;
    const STEP_BYTES: usize = 12_500;
    const REQUEST_TIMEOUT_US: u64 = 2_400_000;
    struct PendingResponse {
        sent: OutgoingRequest,
        /// `None` for junk.
        response: Option<PeerResponse>,
        received_bytes: usize,
        remaining_bytes: usize,
        deadline_us: u64,
    }

    let fixture = build_fixture_with_large_blocks(validator_count, block_count);
    let disk = MemoryFileSystem::new(1);
    fixture.load_snapshot(&disk).unwrap();
    let store = open_validator(&disk, &fixture.chain).unwrap().store;
    let mut backfill = Backfill::start(fixture.setup.clone(), &store).unwrap().unwrap();
    let min_slow_peer_count = fixture.chain.network.bounds.get_unimpaired_quorum();
    let mut detector = SaturationDetector::new(min_slow_peer_count, REQUEST_TIMEOUT_US);
    let count_body_bytes = |height| {
        let request = PeerRequest::Bodies { heights: height..height + 1, skipped_count: 0 };
        wire::to_bytes(&fixture.source.store.handle_peer_request(&request)).len()
    };
    let get_position = |request: &PeerRequest| match request {
        PeerRequest::Bodies { heights, skipped_count } => Some((heights.start, *skipped_count)),
        _ => None,
    };
    let distinct_bytes = (1..=block_count as Height).map(count_body_bytes).sum();
    let mut totals = LinkTotals { distinct_bytes, ..LinkTotals::default() };
    let mut honest_positions = Vec::new();
    let mut responses = Vec::new();
    for now_us in (0..120_000_000).step_by(STEP_US) {
        for sent in backfill.poll_requests(now_us) {
            let response = Some(fixture.source.store.handle_peer_request(&sent.request))
                .filter(|x| Some(sent.peer) != junk_peer || !matches!(x, PeerResponse::Bodies(_)));
            let remaining_bytes = response.as_ref().map_or(JUNK_BYTES, |x| wire::to_bytes(x).len());
            if response.is_some() {
                honest_positions.push(get_position(&sent.request));
            }
            let deadline_us = now_us + REQUEST_TIMEOUT_US;
            responses.push(PendingResponse {
                sent,
                response,
                received_bytes: 0,
                remaining_bytes,
                deadline_us,
            });
        }
        let share_bytes = STEP_BYTES / responses.len().max(1);
        responses.retain_mut(
            |PendingResponse { sent, response, received_bytes, remaining_bytes, deadline_us }| {
                let byte_count = share_bytes.min(*remaining_bytes);
                *remaining_bytes -= byte_count;
                *received_bytes += byte_count;
                totals.received_bytes += byte_count;
                detector.record_bytes(
                    now_us,
                    (sent.id, sent.peer),
                    byte_count,
                    *remaining_bytes > 0,
                );
                let progress = detector.get_connection_progress(sent.id);
                *deadline_us = (*deadline_us).max(progress.extended_until_us + REQUEST_TIMEOUT_US);
                if *remaining_bytes > 0 && now_us < *deadline_us {
                    let is_extended = progress.is_extended(now_us);
                    let progress =
                        ResponseProgress { received_bytes: *received_bytes, is_extended };
                    backfill.record_progress(now_us, sent.id, progress);
                    return true;
                }
                if response.is_none() && !honest_positions.contains(&get_position(&sent.request)) {
                    totals.max_blocking_junk_bytes =
                        totals.max_blocking_junk_bytes.max(JUNK_BYTES - *remaining_bytes);
                }
                detector.close_connection(sent.id);
                let response = response.take().filter(|_| *remaining_bytes == 0);
                backfill.handle_response(
                    now_us,
                    sent.id,
                    response.unwrap_or(PeerResponse::Unavailable),
                );
                false
            },
        );
        while backfill.write_data().unwrap() {}
        if backfill.get_status().is_finished {
            return totals;
        }
    }
    panic!("the backfill is stuck at {:?}", backfill.get_status());
}

#[test]
fn backfill_over_a_slow_link_downloads_few_copies() {
    for (validator_count, block_count) in [(6, 16), (19, 16), (31, 16), (31, 160)] {
        let totals = simulate_slow_backfill(validator_count, block_count, None);
        assert!(10 * totals.received_bytes <= 11 * totals.distinct_bytes, "{totals:?}");
    }
}

#[test]
fn junk_delays_a_backfill_request_on_a_slow_link_only_briefly() {
    for junk_peer in (1..6).map(ValidatorIndex) {
        let totals = simulate_slow_backfill(6, 80, Some(junk_peer));
        assert!(totals.max_blocking_junk_bytes < JUNK_BYTES / 4, "{totals:?}");
    }
}

/// Each response starts after 400 ms, as from an archive, and then arrives at once.
#[test]
fn slow_peers_behind_a_fast_link_do_not_shrink_a_backfills_requests() {
    let (fixture, disk) = (build_fixture_with_large_blocks(6, 320), MemoryFileSystem::new(1));
    fixture.load_snapshot(&disk).unwrap();
    let store = open_validator(&disk, &fixture.chain).unwrap().store;
    let mut backfill = Backfill::start(fixture.setup.clone(), &store).unwrap().unwrap();
    let mut pending = Vec::<(u64, OutgoingRequest)>::new();
    for now_us in (0..15_000_000).step_by(POLL_INTERVAL_US as usize) {
        for (_, sent) in pending.extract_if(.., |x| x.0 + 400_000 <= now_us) {
            let response = fixture.source.store.handle_peer_request(&sent.request);
            backfill.handle_response(now_us, sent.id, response);
        }
        pending.extend(backfill.poll_requests(now_us).into_iter().map(|sent| (now_us, sent)));
        while backfill.write_data().unwrap() {}
    }
    assert!(backfill.get_status().is_finished, "{:?}", backfill.get_status());
}

#[test]
fn backfill_finds_the_only_peer_that_answers_after_an_outage() {
    const OUTAGE_US: u64 = 30_000_000;
    let fixture = Fixture::new(30);
    for working_peer in (1..6).map(ValidatorIndex) {
        let disk = MemoryFileSystem::new(1);
        fixture.load_snapshot(&disk).unwrap();
        let validator = open_validator(&disk, &fixture.chain).unwrap();
        let mut backfill =
            Backfill::start(fixture.setup.clone(), &validator.store).unwrap().unwrap();
        for now_us in (0..4 * OUTAGE_US).step_by(POLL_INTERVAL_US as usize) {
            for OutgoingRequest { id, peer, request } in backfill.poll_requests(now_us) {
                if now_us < OUTAGE_US {
                    backfill.handle_response(now_us, id, PeerResponse::Unavailable);
                } else if peer == working_peer {
                    let response = fixture.source.store.handle_peer_request(&request);
                    backfill.handle_response(now_us, id, response);
                }
            }
            while backfill.write_data().unwrap() {}
        }
        assert!(backfill.get_status().is_finished, "working_peer = {working_peer}");
    }
}

/// How a snapshot has loaded.
#[derive(Debug, Default)]
struct LoadTotals {
    elapsed_us: u64,
    /// The size of all responses with heads or parts.
    received_bytes: usize,
    /// The peers that were asked for parts.
    source_peers: MemberSet,
}

/// Loads a snapshot in simulated time, over a link that carries one response at a time. `serve_request`
/// gets the time, and returns a response with the time that its sender adds.
fn load_snapshot_at_rate(
    setup: &DownloadSetup,
    kilobits_per_s: u64,
    mut serve_request: impl FnMut(u64, &OutgoingRequest) -> (PeerResponse, u64),
) -> LoadTotals {
    let mut download =
        SnapshotDownload::start(setup.clone(), MemoryFileSystem::new(1), get_config()).unwrap();
    let (mut totals, mut responses, mut busy_until_us) = (LoadTotals::default(), Vec::new(), 0);
    for now_us in (0..600_000_000).step_by(POLL_INTERVAL_US as usize) {
        for sent in download.poll_requests(now_us) {
            let (response, delay_us) = serve_request(now_us, &sent);
            if matches!(sent.request, PeerRequest::IdLinks(_)) {
                download.handle_response(now_us, sent.id, response);
                continue;
            } else if sent.request != PeerRequest::SnapshotHead {
                totals.source_peers.insert(sent.peer);
            }
            let byte_count = wire::to_bytes(&response).len();
            totals.received_bytes += byte_count;
            busy_until_us = busy_until_us.max(now_us) + 8000 * byte_count as u64 / kilobits_per_s;
            responses.push((busy_until_us + delay_us, sent.id, response));
        }
        for (_, id, response) in responses.extract_if(.., |item| item.0 <= now_us) {
            download.handle_response(now_us, id, response);
        }
        while download.write_data().unwrap() {}
        if download.get_status().is_finished {
            return LoadTotals { elapsed_us: now_us, ..totals };
        }
    }
    panic!("the snapshot does not load at {kilobits_per_s} kbit/s: {totals:?}");
}

#[test]
fn a_snapshot_loads_over_a_slow_link_without_many_copies() {
    let fixture = build_fixture_with_open_payments();
    let ledger_bytes = wire::to_bytes(fixture.chain.get_ledger()).len();
    for (kilobits_per_s, max_percent) in [(10_000, 105), (1000, 135), (400, 200)] {
        let totals = load_snapshot_at_rate(&fixture.setup, kilobits_per_s, |_, sent| {
            (fixture.source.store.handle_peer_request(&sent.request), 0)
        });
        assert!(100 * totals.received_bytes <= max_percent * ledger_bytes, "{totals:?}");
    }
}

/// Each peer sends one response with parts, and has then dropped its snapshot for a newer one.
#[test]
fn the_next_snapshot_reuses_the_verified_parts() {
    let Fixture { mut chain, mut source, setup, .. } = build_fixture_with_open_payments();
    let mut has_sent_parts = false;
    let totals = load_snapshot_at_rate(&setup, 100_000, |_, sent| {
        if matches!(sent.request, PeerRequest::SnapshotParts(_)) {
            has_sent_parts = !has_sent_parts;
            if !has_sent_parts {
                (0..OFFER_HEIGHTS).for_each(|_| chain.add_block(Vec::new()));
                source.catch_up(&chain, true).unwrap();
                return (PeerResponse::SnapshotParts(Vec::new()), 0);
            }
        }
        (source.store.handle_peer_request(&sent.request), 0)
    });
    assert!(totals.source_peers.len() > 2 && totals.elapsed_us < 5_000_000, "{totals:?}");
    assert!(10 * totals.received_bytes < 11 * wire::to_bytes(chain.get_ledger()).len());
}

#[test]
fn a_peer_that_trickles_or_repeats_its_parts_is_replaced() {
    let fixture = build_fixture_with_open_payments();
    for (delay_us, is_repeating) in [(1_000_000, false), (25_000_000, false), (0, true)] {
        let (mut faulty_peer, mut first_parts) = (None, None);
        let totals = load_snapshot_at_rate(&fixture.setup, 100_000, |_, sent| {
            match fixture.source.store.handle_peer_request(&sent.request) {
                PeerResponse::SnapshotParts(mut parts)
                    if *faulty_peer.get_or_insert(sent.peer) == sent.peer =>
                {
                    parts.truncate(1);
                    if is_repeating {
                        parts = first_parts.get_or_insert(parts).clone();
                    }
                    (PeerResponse::SnapshotParts(parts), delay_us)
                }
                response => (response, 0),
            }
        });
        assert!(totals.elapsed_us < 16_000_000, "delay_us = {delay_us}: {totals:?}");
    }
}

/// Returns the height of the snapshot that `store` offers, and the ids of its parts.
fn request_offer(store: &Store) -> (Height, Vec<PartId>) {
    let response = store.handle_peer_request(&PeerRequest::SnapshotHead);
    let PeerResponse::SnapshotHead(Some(head)) = response else { panic!("{response:?}") };
    let offer: SnapshotOffer = borsh::from_slice(&head).unwrap();
    let builder = LedgerBuilder::new(offer.ledger).unwrap();
    (offer.certified.header.height, builder.iter_missing_parts().collect())
}

fn has_part(store: &Store, id: PartId) -> bool {
    store.handle_peer_request(&PeerRequest::SnapshotParts(vec![id]))
        != PeerResponse::SnapshotParts(Vec::new())
}

#[test]
fn a_peer_retains_its_snapshot_while_its_parts_are_requested_but_not_for_ever() {
    let Fixture { mut chain, mut source, .. } = build_fixture_with_open_payments();
    let mut add_heights = |source: &mut TestValidator, count| {
        (0..count).for_each(|_| chain.add_block(Vec::new()));
        source.catch_up(&chain, true).unwrap();
    };
    let (_, ids) = request_offer(&source.store);
    add_heights(&mut source, 512);
    assert!(!has_part(&source.store, ids[0]), "a snapshot without requests is retained");

    let (_, ids) = request_offer(&source.store);
    let mut age_heights = 0;
    while has_part(&source.store, ids[0]) {
        assert!(age_heights < 512 + 32 * ids.len(), "a snapshot is retained for ever");
        add_heights(&mut source, 256);
        age_heights += 256;
    }
    assert!(age_heights >= 512 + 32 * ids.len(), "the peer has dropped a requested snapshot");
}

/// Changes the last part, so that no later snapshot has it, and adds [`OFFER_HEIGHTS`] heights.
fn change_last_part(chain: &mut TestChain, source: &mut TestValidator) {
    let id = TransferId::from_u128(u128::MAX - u128::from(chain.get_height()));
    let payment = Instruction {
        kind: Kind::QueuedTransfer { deadline_ms: 1, is_urgent: false },
        ..Instruction::new(id, AccountId(0), EUR, 6, &[])
    };
    let bundle = chain.sign_bundle(AccountId(5), vec![payment], Vec::new());
    chain.add_block(vec![vec![bundle]]);
    (1..OFFER_HEIGHTS).for_each(|_| chain.add_block(Vec::new()));
    source.catch_up(chain, true).unwrap();
}

#[test]
fn requests_make_a_peer_retain_few_snapshots_and_offer_no_old_one() {
    let Fixture { mut chain, mut source, .. } = build_fixture_with_open_payments();
    let mut offers = Vec::new();
    while chain.get_height() < 2000 {
        change_last_part(&mut chain, &mut source);
        let (height, ids) = request_offer(&source.store);
        assert!(chain.get_height() < height + OFFER_HEIGHTS, "height {height} is offered");
        offers.push((height, *ids.last().unwrap()));
        offers.retain(|(_, id)| has_part(&source.store, *id));
        let old_count = offers.iter().filter(|x| x.0 + 512 <= chain.get_height()).count();
        assert!(old_count <= 2 && offers.len() <= 10, "{offers:?}");
    }
}

#[test]
fn a_download_extends_the_retention_of_no_other_snapshot() {
    let Fixture { mut chain, mut source, .. } = build_fixture_with_open_payments();
    let mut ids = Vec::new();
    for _ in 0..3 {
        change_last_part(&mut chain, &mut source);
        (_, ids) = request_offer(&source.store);
    }
    for _ in 0..12 {
        source.store.handle_peer_request(&PeerRequest::SnapshotParts(ids[1..].to_vec()));
        change_last_part(&mut chain, &mut source);
    }
    assert!(has_part(&source.store, *ids.last().unwrap()));
}

/// Requests the last part of each of `download_count` snapshots for 768 heights. Returns whether the
/// newest one is then retained.
fn is_newest_download_retained(download_count: usize) -> bool {
    let Fixture { mut chain, mut source, .. } = build_fixture_with_open_payments();
    let mut ids = Vec::new();
    for _ in 0..download_count {
        change_last_part(&mut chain, &mut source);
        ids.push(*request_offer(&source.store).1.last().unwrap());
    }
    for _ in 0..12 {
        for id in &ids {
            source.store.handle_peer_request(&PeerRequest::SnapshotParts(vec![*id]));
        }
        change_last_part(&mut chain, &mut source);
    }
    has_part(&source.store, *ids.last().unwrap())
}

/// See `journal/bug-requests-age-the-offered-snapshot.md`.
#[test]
#[should_panic(expected = "a snapshot was dropped during its download")]
fn known_issue_other_requesters_occupy_both_extended_snapshots() {
    assert!(is_newest_download_retained(2));
    assert!(is_newest_download_retained(3), "a snapshot was dropped during its download");
}
