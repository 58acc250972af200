//! Damage is reported and restored, and no rebuild deletes what exists nowhere else.

use std::sync::Arc;

use pelham_execution::{
    HistoryFetcher, RepairedBatch, Scrubber, StoreConfig, StoreError, discard_store,
    testing::{
        TestChain, TestValidator, audit_directory, copy_store_by_snapshot, install_snapshot,
    },
};
use pelham_faultfs::MemoryFileSystem;
use pelham_storage::{Access, FileSystem, Log, LogPosition, LogReader, StorageError, state_file};
use pelham_types::{
    Height,
    peer_protocol::{BundleAddress, PeerRequest, PeerResponse},
};
use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use crate::{
    OWN_INDEX, build_chain, check_certified_heights, check_height, execute_chain, open_validator,
};

const SNAPSHOT_HEIGHT: Height = 50;

/// Makes each kind of read of each height, and returns the number of those that fail.
fn count_failed_reads(validator: &TestValidator, chain: &TestChain) -> usize {
    let (store, mut failed_count) = (&validator.store, 0);
    for height in 1..=store.get_certified_height() {
        failed_count += usize::from(check_height(store, chain, height).is_err());
        for (batch, bundles) in &chain.get_block(height).batches {
            let address = BundleAddress { height, batch: batch.id, bundle_index: 0 };
            let expected = Some(bundles[0].chunks.get_validator_chunk(OWN_INDEX));
            let response = store.handle_peer_request(&PeerRequest::Chunks(vec![address]));
            failed_count += usize::from(response != PeerResponse::Chunks(vec![expected]));
        }
    }
    let links = store.handle_peer_request(&PeerRequest::IdLinks(0..1));
    failed_count + usize::from(links == PeerResponse::Unavailable)
}

/// Returns a replaced disk that has backfilled 50 heights, has executed the others, and has all chunks.
fn create_replaced_disk(chain: &TestChain) -> Arc<MemoryFileSystem> {
    let source = execute_chain(&chain.copy_prefix(SNAPSHOT_HEIGHT, 1), true).1.store;
    let (disk, config) = (MemoryFileSystem::new(2), StoreConfig::with_small_limits());
    copy_store_by_snapshot(chain, &source, disk.clone(), OWN_INDEX, config).unwrap();
    let mut validator = open_validator(&disk, chain).unwrap();
    validator.catch_up(chain, true).unwrap();
    validator.write_checkpoint().unwrap();
    validator.repair_chunks(chain).unwrap();
    disk
}

#[track_caller]
fn assert_complete(disk: &Arc<MemoryFileSystem>, chain: &TestChain, context: &str) {
    let validator = open_validator(disk, chain).unwrap();
    assert_eq!(validator.store.get_certified_height(), chain.get_height(), "{context}");
    assert_eq!(count_failed_reads(&validator, chain), 0, "{context}");
    assert!(!validator.store.has_unrestored_data(), "{context}");
    let report = audit_directory(disk.clone(), chain.network.clone(), OWN_INDEX);
    assert_eq!(report.expect(context).unrepaired_batch_count, 0, "{context}");
}

/// Runs a whole scan, and returns whether the store has damage, or has lost chunks.
fn find_damage(validator: &TestValidator) -> bool {
    let loss_count = validator.store.damage.get_loss_count();
    validator.scrub_store();
    validator.store.has_unrestored_data() || validator.store.damage.get_loss_count() > loss_count
}

/// Runs a whole scan and the restoration that it causes, and returns the number of downloaded heights.
fn verify_history(validator: &TestValidator, chain: &TestChain) -> usize {
    validator.scrub_store();
    validator.restore_history(chain).unwrap()
}

#[test]
fn damage_that_a_read_finds_survives_a_restart_and_is_restored_in_place() {
    let chain = build_chain(100);
    let disk = create_replaced_disk(&chain);
    let intact = disk.take_snapshot();
    let damages = [
        ("log.00000000.segment", 4096 + 100),
        ("store.history.records", 230),
        ("store.history.summaries", 230),
        ("store.history.certificates", 56 * 3),
        ("store.history.ids", 3),
        ("store.history.ids", 100),
        ("store.history.backfill.records", 230),
        ("store.history.backfill.summaries", 230),
        ("store.history.backfill.log.00000000.segment", 4096 + 100),
        ("store.repair.log.00000000.segment", 4096 + 100),
        ("store.repair.locations", 30),
    ];
    for (name, offset) in damages {
        disk.restore_snapshot(&intact);
        let validator = open_validator(&disk, &chain).unwrap();
        assert!(disk.corrupt_byte(name, offset));
        count_failed_reads(&validator, &chain);
        drop(validator);
        disk.lose_power(1);
        let validator = open_validator(&disk, &chain).unwrap();
        assert!(validator.store.has_unrestored_data(), "{name}");
        assert_eq!(validator.store.get_executed_height(), 100, "{name}");
        assert!(validator.restore_history(&chain).unwrap() < 5, "{name}");
        validator.repair_chunks(&chain).unwrap();
        assert_complete(&disk, &chain, name);
    }
}

#[test]
fn unreadable_sector_in_the_history_the_index_or_the_chunk_locations_is_restored() {
    let chain = build_chain(100);
    let disk = create_replaced_disk(&chain);
    let (intact, names) = (disk.take_snapshot(), disk.list_files().unwrap());
    for name in [
        "store.checkpoint",
        "store.ids.manifest",
        names.iter().find(|name| name.ends_with(".run")).unwrap(),
        "store.history.records",
        "store.history.summaries",
        "store.history.certificates",
        "store.history.backfill.records",
        "store.history.backfill.summaries",
        "store.history.backfill.certificates",
        "store.repair.locations",
    ] {
        for divisor in [3, 1] {
            disk.restore_snapshot(&intact);
            let length = disk.open_file(name, Access::Buffered).unwrap().get_length().unwrap();
            assert!(disk.fail_reads_at(name, length / divisor - 1));
            // The first run finds damage in the index, and the second rebuilds that.
            for _ in 0..2 {
                let validator = open_validator(&disk, &chain).expect(name);
                count_failed_reads(&validator, &chain);
                validator.restore_history(&chain).expect(name);
                validator.repair_chunks(&chain).expect(name);
            }
            let validator = open_validator(&disk, &chain).expect(name);
            assert_eq!(count_failed_reads(&validator, &chain), 0, "{name}");
            assert!(!validator.store.has_unrestored_data(), "{name}");
        }
    }
}

#[test]
fn restoration_overwrites_a_whole_unreadable_page_and_restores_all_its_data() {
    let chain = build_chain(400);
    for name in ["store.history.ids", "store.repair.locations"] {
        let (disk, validator) = execute_chain(&chain, false);
        validator.repair_chunks(&chain).unwrap();
        drop(validator);
        let validator = open_validator(&disk, &chain).unwrap();
        assert!(disk.fail_reads_at(name, 4000));
        assert!(find_damage(&validator) || count_failed_reads(&validator, &chain) > 0);
        validator.restore_history(&chain).unwrap();
        validator.repair_chunks(&chain).unwrap();
        assert!(!find_damage(&validator), "{name}");
        drop(validator);
        assert_complete(&disk, &chain, name);
    }
}

#[test]
fn small_file_that_is_missing_damaged_or_unreadable_is_restored_from_its_copy() {
    let chain = build_chain(60);
    let disk = create_replaced_disk(&chain);
    let config = StoreConfig { segment_bytes: Some(32 << 10), ..StoreConfig::with_small_limits() };
    TestValidator::open(disk.clone(), chain.network.clone(), OWN_INDEX, config).unwrap();
    let (intact, names) = (disk.take_snapshot(), disk.list_files().unwrap());
    let originals = Vec::from_iter(names.iter().filter_map(|name| name.strip_suffix(".copy")));
    assert_eq!(originals.len(), 12, "{originals:?}");
    let damages: [fn(&MemoryFileSystem, &str) -> bool; 3] = [
        |disk, name| disk.remove_file(name).is_ok(),
        |disk, name| disk.corrupt_byte(name, 10),
        |disk, name| disk.fail_reads_at(name, 10),
    ];
    for (name, apply_damage) in originals.iter().flat_map(|name| damages.map(|x| (name, x))) {
        disk.restore_snapshot(&intact);
        for name in [format!("{name}.copy"), name.to_string()] {
            assert!(apply_damage(&disk, &name));
            assert_complete(&disk, &chain, &name);
            assert_eq!(disk.list_files().unwrap(), names);
        }
    }
}

#[test]
fn erased_locations_of_repaired_chunks_fail_the_audit_and_are_restored() {
    const NAME: &str = "store.repair.locations";
    let chain = build_chain(60);
    let disk = create_replaced_disk(&chain);
    let intact = disk.take_snapshot();
    for is_truncated in [true, false] {
        disk.restore_snapshot(&intact);
        let file = disk.open_file(NAME, Access::Buffered).unwrap();
        match is_truncated {
            true => file.set_length(200).unwrap(),
            false => file.write_all_at(&[0; 200], 200).unwrap(),
        }
        let result = audit_directory(disk.clone(), chain.network.clone(), OWN_INDEX);
        assert!(result.unwrap_err().to_string().starts_with(&format!("{NAME} is damaged")));
        let validator = open_validator(&disk, &chain).unwrap();
        assert_eq!(validator.store.has_unrestored_data(), is_truncated);
        // The repair log still has the chunks, so no peer is needed.
        assert_eq!(verify_history(&validator, &chain), 0);
        assert!(validator.repair_chunks(&chain).unwrap().is_empty());
        assert_complete(&disk, &chain, NAME);
    }
}

#[test]
fn damage_in_a_log_record_of_no_block_affects_no_height() {
    let (chain, disk) = (build_chain(40), MemoryFileSystem::new(1));
    let mut log = Log::create(disk.clone(), "log").unwrap();
    log.append(&[0xee; 100]);
    log.sync().unwrap();
    let mut validator = open_validator(&disk, &chain).unwrap();
    validator.catch_up(&chain, true).unwrap();
    validator.write_checkpoint().unwrap();
    assert!(disk.corrupt_byte("log.00000000.segment", 4096 + 50));
    assert!(!find_damage(&validator));
    assert_complete(&disk, &chain, "a record of no block");
}

/// See `journal/bug-audit-skips-log-records.md`.
#[test]
#[should_panic(expected = "the audit passes a log that a replay cannot read")]
fn known_issue_audit_passes_a_log_that_a_replay_cannot_read() {
    let (chain, disk) = (build_chain(40), MemoryFileSystem::new(1));
    let mut validator = open_validator(&disk, &chain).unwrap();
    validator.catch_up(&chain, true).unwrap();
    validator.write_checkpoint().unwrap();
    let is_replayable =
        || LogReader::open(disk.clone(), "log", LogPosition::START, |_, _| ()).is_ok();
    // The byte is in the checksum of the first group's start frame.
    assert!(is_replayable() && disk.corrupt_byte("log.00000000.segment", 6) && !is_replayable());
    let result = audit_directory(disk.clone(), chain.network.clone(), OWN_INDEX);
    assert!(result.is_err(), "the audit passes a log that a replay cannot read");
}

#[test]
fn scan_finds_each_further_damage_in_a_restored_log_segment() {
    let chain = build_chain(200);
    let disk = create_replaced_disk(&chain);
    for log in ["log", "store.repair.log", "store.history.backfill.log"] {
        let name = format!("{log}.00000000.segment");
        let restore_damage = |add_damage: &dyn Fn() -> bool| {
            let validator = open_validator(&disk, &chain).unwrap();
            assert!(!find_damage(&validator) && add_damage(), "{name}");
            assert!(find_damage(&validator), "{name}");
            validator.restore_history(&chain).expect(&name);
            validator.repair_chunks(&chain).expect(&name);
            assert!(!find_damage(&validator), "{name}");
            assert_eq!(count_failed_reads(&validator, &chain), 0, "{name}");
        };
        for offset in [4196, 8292] {
            restore_damage(&|| disk.corrupt_byte(&name, offset));
            assert_complete(&disk, &chain, &name);
        }
        let readable = disk.take_snapshot();
        restore_damage(&|| disk.fail_reads_at(&name, 12_388));
        disk.restore_snapshot(&readable);
    }
}

#[test]
fn scan_finds_damage_in_the_id_index_and_in_each_part_of_the_id_chain() {
    const CHAIN_NAME: &str = "store.history.ids";
    let chain = build_chain(100);
    assert!(!find_damage(&open_validator(&MemoryFileSystem::new(1), &chain).unwrap()));
    let disk = create_replaced_disk(&chain);
    assert!(!find_damage(&open_validator(&disk, &chain).unwrap()));
    let (intact, names) = (disk.take_snapshot(), disk.list_files().unwrap());
    let chain_bytes = disk.open_file(CHAIN_NAME, Access::Buffered).unwrap().get_length().unwrap();
    let run_name = names.iter().find(|name| name.ends_with(".run")).unwrap();
    for (name, offset) in
        [(CHAIN_NAME, 3), (CHAIN_NAME, 100), (CHAIN_NAME, chain_bytes - 1), (run_name, 4196)]
    {
        disk.restore_snapshot(&intact);
        let validator = open_validator(&disk, &chain).unwrap();
        assert!(disk.corrupt_byte(name, offset));
        assert!(find_damage(&validator), "{name} at {offset}");
        validator.restore_history(&chain).unwrap();
        drop(validator);
        assert_complete(&disk, &chain, name);
        assert!(!find_damage(&open_validator(&disk, &chain).unwrap()));
    }
}

#[test]
fn erased_certificate_is_found_by_a_read_and_restored() {
    let chain = build_chain(60);
    let (disk, mut validator) = execute_chain(&chain, true);
    validator.run_task(chain.certify_height(50)).unwrap();
    let file = disk.open_file("store.history.certificates", Access::Buffered).unwrap();
    file.write_all_at(&[0; 56], 56 * 50).unwrap();
    assert_eq!(validator.store.get_header_proof(50).unwrap().unwrap().later_headers.len(), 10);
    assert_eq!(validator.restore_history(&chain).unwrap(), 1);
    assert!(validator.store.get_header_proof(50).unwrap().unwrap().later_headers.is_empty());
    assert_complete(&disk, &chain, "the certificate of height 50");
}

#[test]
fn missing_file_is_found_at_the_start_and_restored() {
    let chain = build_chain(100);
    let disk = create_replaced_disk(&chain);
    let intact = disk.take_snapshot();
    for name in [
        "store.history.ids",
        "store.history.backfill.records",
        "store.history.backfill.summaries",
        "store.repair.locations",
        "store.repair.log.00000000.segment",
        "store.history.backfill.log.00000000.segment",
        "store.history.summaries",
        "store.history.records",
        "store.history.certificates",
    ] {
        disk.restore_snapshot(&intact);
        disk.remove_file(name).unwrap();
        let validator = open_validator(&disk, &chain).unwrap();
        assert!(validator.store.has_unrestored_data(), "{name}");
        assert_eq!(validator.store.get_executed_height(), 100, "{name}");
        validator.restore_history(&chain).unwrap();
        validator.repair_chunks(&chain).unwrap();
        assert_complete(&disk, &chain, name);
    }
}

#[test]
fn damage_counts_although_the_disk_is_full() {
    let chain = build_chain(30);
    let (disk, validator) = execute_chain(&chain, true);
    assert!(disk.corrupt_byte("store.history.summaries", 230));
    disk.set_capacity(Some(disk.get_used_bytes()));
    assert!(count_failed_reads(&validator, &chain) > 0 && validator.store.has_unrestored_data());
    assert!(validator.store.damage.save_report().is_err());
}

#[test]
fn fetcher_waits_for_a_checkpoint_above_the_damage() {
    let chain = build_chain(40);
    let disk = MemoryFileSystem::new(1);
    let (network, config) = (chain.network.clone(), StoreConfig::default());
    let mut validator = TestValidator::open(disk.clone(), network, OWN_INDEX, config).unwrap();
    validator.execute_heights(&chain, 1..=39, true).unwrap();
    validator.run_task(chain.certify_height(39)).unwrap();
    let summaries = disk.open_file("store.history.summaries", Access::Buffered).unwrap();
    summaries.write_all_at(&[0xff; 8], 216 * 38).unwrap();
    assert!(validator.store.get_header_proof(38).is_err());
    assert_eq!(validator.restore_history(&chain).unwrap(), 0);
    validator.catch_up(&chain, true).unwrap();
    assert_eq!(validator.store.get_checkpoint_height(), 40);
    assert_eq!(validator.restore_history(&chain).unwrap(), 1);
    validator.repair_chunks(&chain).unwrap();
    validator.write_checkpoint().unwrap();
    assert_complete(&disk, &chain, "the summary of height 38");
}

#[test]
fn damaged_index_is_rebuilt_from_the_id_chain_whichever_operation_is_the_last() {
    let chain = build_chain(60);
    let disk = create_replaced_disk(&chain);
    let (intact, names) = (disk.take_snapshot(), disk.list_files().unwrap());
    let run_name = names.iter().find(|name| name.ends_with(".run")).unwrap();
    for name in ["store.ids.manifest", run_name] {
        disk.restore_snapshot(&intact);
        disk.remove_file(name).unwrap();
        assert_complete(&disk, &chain, name);
    }
    for operation_count in 0.. {
        disk.restore_snapshot(&intact);
        assert!(disk.corrupt_byte("store.ids.manifest", 100));
        disk.fail_after_operations(Some(operation_count));
        let is_finished = open_validator(&disk, &chain).is_ok();
        disk.fail_after_operations(None);
        disk.lose_power(operation_count);
        let validator = open_validator(&disk, &chain).unwrap();
        assert_eq!(validator.store.get_executed_height(), 60, "{operation_count}");
        if is_finished {
            break;
        }
    }
    assert_complete(&disk, &chain, "store.ids.manifest");
}

#[test]
fn marker_of_an_earlier_release_deletes_nothing() {
    let chain = build_chain(60);
    let disk = create_replaced_disk(&chain);
    for reason in ["store.history.records is damaged", "store.ids.00000001.run is damaged"] {
        state_file::write_value(&*disk, "store.damaged", 1, &reason.to_owned()).unwrap();
        let validator = open_validator(&disk, &chain).unwrap();
        assert_eq!(validator.restore_history(&chain).unwrap(), 0);
        assert!(validator.repair_chunks(&chain).unwrap().is_empty());
        assert_complete(&disk, &chain, reason);
        assert!(disk.open_file("store.damaged", Access::Buffered).is_err());
    }
}

#[test]
fn files_that_no_log_reproduces_are_set_aside() {
    let chain = build_chain(60);
    let disk = create_replaced_disk(&chain);
    let list_names = |prefix: &str| {
        let names = disk.list_files().unwrap().into_iter();
        Vec::from_iter(names.filter_map(|name| Some(name.strip_prefix(prefix)?.to_owned())))
    };
    let expected = ["store.history.backfill.", "store.repair."].map(list_names);
    for name in ["store.history.backfill.progress", "store.history.backfill.progress.copy"] {
        assert!(disk.corrupt_byte(name, 20));
    }
    let mut validator = open_validator(&disk, &chain).unwrap();
    assert_eq!(list_names("damaged-store.history.backfill."), expected[0]);
    validator.catch_up(&chain, false).unwrap();
    check_certified_heights(&validator.store, &chain);
    assert_eq!(count_failed_reads(&validator, &chain), 0);
    drop(validator);
    discard_store(disk.clone()).unwrap();
    assert_eq!(list_names("damaged-store.repair."), expected[1]);
}

#[test]
fn balances_of_a_snapshot_that_awaits_its_backfill_are_unavailable_and_no_damage() {
    let mut chain = build_chain(10);
    (10..64).for_each(|_| chain.add_block(Vec::new()));
    let (source, disk) = (execute_chain(&chain, true).1.store, MemoryFileSystem::new(2));
    let config = StoreConfig::with_small_limits();
    install_snapshot(&chain, &source, disk.clone(), OWN_INDEX, config).unwrap();
    let store = open_validator(&disk, &chain).unwrap().store;
    let mut fetcher = HistoryFetcher::start(&store).unwrap().unwrap();
    for height in 1..=64 {
        let result = store.get_balances(Some(64));
        let is_unavailable =
            matches!(result, Err(StoreError::Storage(StorageError::NotBackfilled)));
        assert!(is_unavailable, "before height {height}: {result:?}");
        fetcher.append_block(chain.build_backfill_block(height, false)).unwrap();
    }
    assert!(!store.has_unrestored_data());
    check_certified_heights(&store, &chain);
}

#[test]
fn failed_sync_of_the_repair_locations_is_never_retried() {
    let chain = build_chain(20);
    let (disk, validator) = execute_chain(&chain, false);
    let repair = validator.store.get_chunk_repair();
    let sequence = repair.plan_repair(1).unwrap()[0].sequence;
    repair
        .write_repaired_chunks(&[RepairedBatch { height: 20, sequence, chunks: Vec::new() }])
        .unwrap();
    disk.set_sync_failing(true);
    assert!(repair.save_repair_progress().is_err());
    disk.set_sync_failing(false);
    let result = repair.save_repair_progress();
    assert!(
        matches!(result, Err(StoreError::Storage(StorageError::Poisoned { .. }))),
        "{result:?}"
    );
}

#[test]
fn missing_file_of_backfilled_certificates_is_restored() {
    let chain = build_chain(60);
    let (source, disk) = (execute_chain(&chain, true).1.store, MemoryFileSystem::new(2));
    install_snapshot(&chain, &source, disk.clone(), OWN_INDEX, StoreConfig::with_small_limits())
        .unwrap();
    let store = open_validator(&disk, &chain).unwrap().store;
    let mut fetcher = HistoryFetcher::start(&store).unwrap().unwrap();
    for height in 1..=60 {
        fetcher.append_block(chain.build_backfill_block(height, height == 50)).unwrap();
    }
    disk.remove_file("store.history.backfill.certificates").unwrap();
    let validator = open_validator(&disk, &chain).unwrap();
    // The snapshot has the certificate of its own height.
    assert_eq!(validator.restore_history(&chain).unwrap(), 59);
    validator.repair_chunks(&chain).unwrap();
    assert!(validator.store.get_header_proof(50).unwrap().unwrap().later_headers.is_empty());
    assert_complete(&disk, &chain, "store.history.backfill.certificates");
}

#[test]
fn request_that_mixes_restored_and_pending_batches_reports_no_damage() {
    let mut chain = build_chain(20);
    let (disk, mut validator) = execute_chain(&chain, true);
    let height = (1..).find(|height| !chain.get_block(*height).batches.is_empty()).unwrap();
    assert!(disk.corrupt_byte("store.history.summaries", 216 * height));
    assert!(validator.store.get_header_proof(height).is_err());
    validator.restore_history(&chain).unwrap();
    let bundle = chain.generate_bundle(pelham_types::AccountId(0), 2, 10);
    chain.add_block(vec![vec![bundle]]);
    validator.log_block(chain.get_block(21), true).unwrap();

    // After a restart the pending batch is not cached.
    let store = open_validator(&disk, &chain).unwrap().store;
    let ids = [height, 21].map(|height| chain.get_block(height).block.batches[0]).to_vec();
    let response = store.handle_peer_request(&PeerRequest::Batches { height: Some(height), ids });
    assert!(matches!(response, PeerResponse::Batches(_)) && !store.has_unrestored_data());
}

/// Damages up to two of the store's files. A replaced disk must then get all its data back.
fn restore_random_damage(chain: &TestChain, disk: &Arc<MemoryFileSystem>, seed: u64) {
    let (mut rng, mut context) = (ChaCha8Rng::seed_from_u64(seed), format!("seed {seed}"));
    for _ in 0..rng.random_range(1..=2) {
        let mut names = disk.list_files().unwrap();
        names.retain(|name| name.starts_with("store."));
        let name = names.choose(&mut rng).unwrap();
        let file = disk.open_file(name, Access::Buffered).unwrap();
        let offset = rng.random_range(0..file.get_length().unwrap().max(1));
        let kind = rng.random_range(0..4);
        match kind {
            0 => disk.remove_file(name).and_then(|()| disk.sync_directory()).unwrap(),
            1 => file.set_length(offset).and_then(|()| file.sync_data()).unwrap(),
            _ => _ = disk.corrupt_byte(name, offset),
        }
        context += &format!(", damage {kind} at {offset} of {name}");
    }
    for run_index in 0..6 {
        disk.fail_after_operations((run_index < 2).then(|| rng.random_range(0..1500)));
        let result = open_validator(disk, chain).and_then(|mut validator| {
            let has_chunks = validator.store.get_executed_height() >= SNAPSHOT_HEIGHT;
            validator.catch_up(chain, has_chunks)?;
            validator.write_checkpoint()?;
            count_failed_reads(&validator, chain);
            validator.restore_history(chain)?;
            validator.repair_chunks(chain)
        });
        assert!(run_index < 5 || result.is_ok(), "{context}: {result:?}");
        disk.fail_after_operations(None);
        disk.lose_power(rng.random());
    }
    let validator = open_validator(disk, chain).unwrap();
    assert_eq!(count_failed_reads(&validator, chain), 0, "{context}");
    assert!(!validator.store.has_unrestored_data(), "{context}");
}

#[test]
fn random_damage_is_restored_across_power_losses() {
    let chain = build_chain(100);
    let disk = create_replaced_disk(&chain);
    let intact = disk.take_snapshot();
    for seed in 0..16 {
        disk.restore_snapshot(&intact);
        restore_random_damage(&chain, &disk, seed);
    }
}

#[test]
fn missing_format_file_of_the_certificates_of_an_ended_backfill_is_found_at_the_start() {
    let chain = build_chain(60);
    let (source, disk) = (execute_chain(&chain, true).1.store, MemoryFileSystem::new(2));
    // A segment of the history holds 18 certificates.
    let config = StoreConfig { segment_bytes: Some(4 << 10), ..StoreConfig::with_small_limits() };
    copy_store_by_snapshot(&chain, &source, disk.clone(), OWN_INDEX, config).unwrap();
    let has_damage = || {
        let validator = TestValidator::open(disk.clone(), chain.network.clone(), OWN_INDEX, config);
        validator.unwrap().store.has_unrestored_data()
    };
    assert!(!has_damage() && !has_damage());
    for suffix in ["format", "format.copy"] {
        disk.remove_file(&format!("store.history.backfill.certificates.{suffix}")).unwrap();
    }
    assert!(has_damage());
}

#[test]
fn truncated_or_missing_certificates_of_an_ended_backfill_are_found_at_the_start() {
    const NAME: &str = "store.history.backfill.certificates";
    let chain = build_chain(60);
    let disk = create_replaced_disk(&chain);
    let config = StoreConfig { segment_bytes: Some(32 << 10), ..StoreConfig::with_small_limits() };
    let has_damage = || {
        let validator = TestValidator::open(disk.clone(), chain.network.clone(), OWN_INDEX, config);
        validator.unwrap().store.has_unrestored_data()
    };
    // The first start ends the segments.
    assert!(!has_damage() && !has_damage());
    let intact = disk.take_snapshot();
    disk.open_file(NAME, Access::Buffered).unwrap().set_length(0).unwrap();
    assert!(has_damage());
    disk.restore_snapshot(&intact);
    let names = disk.list_files().unwrap().into_iter().filter(|name| name.starts_with(NAME));
    names.for_each(|name| disk.remove_file(&name).unwrap());
    assert!(has_damage());
}

#[test]
fn read_of_the_block_that_the_audit_names_finds_the_damage() {
    let chain = build_chain(60);
    let disk = create_replaced_disk(&chain);
    let intact = disk.take_snapshot();
    for suffix in ["records", "certificates", "backfill.records", "backfill.certificates"] {
        let name = format!("store.history.{suffix}");
        // Slot 0 belongs to no height.
        for step in 2..13 {
            disk.restore_snapshot(&intact);
            let length = disk.open_file(&name, Access::Buffered).unwrap().get_length().unwrap();
            assert!(disk.corrupt_byte(&name, length * step / 17));
            let result = audit_directory(disk.clone(), chain.network.clone(), OWN_INDEX);
            let message = result.expect_err(&name).to_string();
            let (_, text) = message.rsplit_once("height ").expect(&message);
            let height: Height = text.split(' ').next().unwrap().parse().expect(&message);
            let validator = open_validator(&disk, &chain).unwrap();
            // This covers only the store. `local_damage.rs` of the CLI runs `pelham block`.
            _ = validator.store.get_header_proof(height);
            _ = validator.store.get_block(height);
            // The start itself may have cleared a damaged certificate slot.
            if validator.store.has_unrestored_data() {
                validator.restore_history(&chain).unwrap();
                validator.repair_chunks(&chain).unwrap();
            }
            assert_complete(&disk, &chain, &message);
        }
    }
}

#[test]
fn scan_finds_damage_in_each_history_file() {
    let chain = build_chain(100);
    let disk = create_replaced_disk(&chain);
    let intact = disk.take_snapshot();
    for prefix in ["store.history", "store.history.backfill"] {
        for (suffix, offset, byte) in [
            ("summaries", 216 * 3, 7),
            ("records", 0, 7),
            ("records", 3000, 7),
            ("certificates", 56 * 3, 7),
            ("certificates", 56 * 3, 0),
        ] {
            disk.restore_snapshot(&intact);
            let (name, validator) =
                (format!("{prefix}.{suffix}"), open_validator(&disk, &chain).unwrap());
            let assert_no_report = || {
                let written_bytes = disk.get_written_bytes();
                verify_history(&validator, &chain);
                assert_eq!(disk.get_written_bytes(), written_bytes, "{name}");
            };
            assert_no_report();
            let file = disk.open_file(&name, Access::Buffered).unwrap();
            file.write_all_at(&[byte; 56], offset).unwrap();
            assert!((1..=2).contains(&verify_history(&validator, &chain)), "{name}");
            validator.repair_chunks(&chain).unwrap();
            assert_no_report();
            assert_complete(&disk, &chain, &name);
        }
    }
}

#[test]
fn scan_repeats_a_height_after_a_transient_read_error() {
    const NAME: &str = "store.history.records";
    let chain = build_chain(40);
    let (disk, _) = execute_chain(&chain, true);
    let validator = open_validator(&disk, &chain).unwrap();
    assert!(disk.corrupt_byte(NAME, 0) && disk.fail_next_read_at(NAME, 0));
    assert_eq!(verify_history(&validator, &chain), 1);
}

#[test]
fn lost_heights_are_those_that_known_damage_makes_unreadable() {
    let chain = build_chain(100);
    let disk = create_replaced_disk(&chain);
    let validator = open_validator(&disk, &chain).unwrap();
    let store = &validator.store;
    assert_eq!(store.find_lost_heights(|| true), Default::default());
    assert!(disk.corrupt_byte("store.history.backfill.summaries", 216 * 7));
    assert!(disk.corrupt_byte("log.00000000.segment", 4096 + 100));
    assert!(store.get_block(7).is_err());
    assert_eq!(store.find_lost_heights(|| true).unchecked_heights, 1..101);
    let lost_heights = store.find_lost_heights(|| false);
    let expected = Vec::from_iter((1..=100).filter(|height| store.get_block(*height).is_err()));
    assert!(expected.len() > 1 && lost_heights.unchecked_heights.is_empty());
    assert_eq!(Vec::from_iter(lost_heights.ranges.iter().cloned().flatten()), expected);
    assert_eq!(store.find_lost_heights(|| true), lost_heights);
    validator.restore_history(&chain).unwrap();
    assert_eq!(store.find_lost_heights(|| false), Default::default());
}

#[test]
fn backup_that_is_copied_over_a_store_with_a_later_snapshot_is_refused() {
    let chain = build_chain(100);
    let (disk, (backup, _)) =
        (create_replaced_disk(&chain), execute_chain(&chain.copy_prefix(30, 1), true));
    for name in backup.list_files().unwrap() {
        let file = backup.open_file(&name, Access::Buffered).unwrap();
        let mut bytes = vec![0; file.get_length().unwrap() as usize];
        file.read_exact_at(&mut bytes, 0).unwrap();
        disk.create_file(&name, Access::Buffered).unwrap().write_all_at(&bytes, 0).unwrap();
    }
    let names = disk.list_files().unwrap();
    let message = open_validator(&disk, &chain).err().unwrap().to_string();
    assert!(message.contains("precedes the snapshot at height 50"), "{message}");
    assert_eq!(disk.list_files().unwrap(), names);
}

#[test]
fn scan_passes_a_height_whose_read_always_fails_and_ends_only_after_reading_it() {
    const NAME: &str = "store.history.summaries";
    let chain = build_chain(100);
    for damaged_name in ["store.history.records", "store.history.backfill.records"] {
        let disk = create_replaced_disk(&chain);
        let validator = open_validator(&disk, &chain).unwrap();
        assert!(disk.corrupt_byte(damaged_name, 0));
        let (mut scrubber, mut downloaded_count) = (Scrubber::new(validator.store.clone()), 0);
        for _ in 0..20 {
            assert!(disk.fail_next_read_at(NAME, 216 * 20));
            scrubber.run_step(Default::default());
            assert!(disk.fail_next_read_at(NAME, u64::MAX));
            downloaded_count += validator.restore_history(&chain).unwrap();
        }
        assert_eq!(
            (downloaded_count, scrubber.is_local_scan_finished()),
            (1, false),
            "{damaged_name}"
        );
        assert!(scrubber.run_step(Default::default()).is_empty());
        assert!(scrubber.is_local_scan_finished());
    }
}

/// The runtime stops after `StorageError::Io`, because that may be a failed write.
#[test]
fn fetcher_distinguishes_a_failed_read_from_a_failed_write() {
    let chain = build_chain(100);
    let disk = create_replaced_disk(&chain);
    let validator = open_validator(&disk, &chain).unwrap();
    assert!(disk.corrupt_byte("store.history.backfill.summaries", 216 * 49));
    assert!(find_damage(&validator));
    // This height has the stored ledger.
    assert!(disk.fail_next_read_at("store.history.backfill.summaries", 216 * 16));
    let error = validator.restore_history(&chain).unwrap_err();
    assert!(!matches!(error, StoreError::Storage(_)), "{error}");
    assert!(validator.store.has_unrestored_data());
    // A peer provides a height that precedes the damage, and gets no copy.
    assert!(disk.fail_next_read_at("store.history.backfill.summaries", 216 * 20));
    assert_eq!(validator.restore_history(&chain).unwrap(), 2);
    assert!(!validator.store.has_unrestored_data());
}

#[test]
fn unreadable_sector_at_the_end_of_a_growing_file_stops_nothing() {
    let chain = build_chain(40);
    let (disk, _) = execute_chain(&chain.copy_prefix(20, 1), true);
    let intact = disk.take_snapshot();
    for suffix in [
        "history.ids",
        "history.records",
        "history.summaries",
        "history.certificates",
        "heights.log",
    ] {
        disk.restore_snapshot(&intact);
        let name = format!("store.{suffix}");
        let length = disk.open_file(&name, Access::Buffered).unwrap().get_length().unwrap();
        assert!(disk.fail_reads_and_partial_writes_at(&name, length - 1));
        let mut validator = open_validator(&disk, &chain).expect(&name);
        validator.catch_up(&chain, true).expect(&name);
        validator.write_checkpoint().expect(&name);
        validator.restore_history(&chain).expect(&name);
        validator.repair_chunks(&chain).expect(&name);
        assert_complete(&disk, &chain, &name);
    }
}
