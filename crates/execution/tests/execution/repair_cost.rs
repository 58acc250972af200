//! The cost of a repair follows the damage, and the scan reports its true period.

use pelham_execution::{
    HistoryFetcher, LOG_NAME, ScrubContext, Scrubber, StoreConfig, recover_log,
    testing::{TestChain, TestValidator, audit_directory},
};
use pelham_faultfs::MemoryFileSystem;
use pelham_storage::{Access, FileSystem, StorageError};
use pelham_types::Height;

use crate::{OWN_INDEX, build_chain, check_height, execute_chain, open_validator};

const RECORDS_NAME: &str = "store.history.records";
const DAY_SECONDS: u64 = 86_400;

fn get_length(disk: &MemoryFileSystem, name: &str) -> u64 {
    disk.open_file(name, Access::Buffered).unwrap().get_length().unwrap()
}

/// Damages the summaries of `heights`, and lets the store find that.
fn damage_heights(disk: &MemoryFileSystem, validator: &TestValidator, heights: &[Height]) {
    for height in heights {
        assert!(disk.corrupt_byte("store.history.summaries", 216 * height + 9));
    }
    validator.scrub_store();
}

fn assert_readable(validator: &TestValidator, chain: &TestChain) {
    assert!(!validator.store.has_unrestored_data());
    (1..=chain.get_height()).for_each(|x| check_height(&validator.store, chain, x).unwrap());
}

#[test]
fn repair_of_one_record_executes_few_heights_wherever_it_is() {
    let chain = build_chain(1500);
    let disk = execute_chain(&chain, true).0;
    let (intact, length) = (disk.take_snapshot(), get_length(&disk, RECORDS_NAME));
    for offset in [length / 3, length / 2, length - 10_000] {
        disk.restore_snapshot(&intact);
        assert!(disk.corrupt_byte(RECORDS_NAME, offset));
        let validator = open_validator(&disk, &chain).unwrap();
        validator.scrub_store();
        let (downloaded_count, executed_count) = validator.measure_restoration(&chain).unwrap();
        assert_eq!(downloaded_count, 1, "offset {offset}");
        assert!(executed_count < 250, "offset {offset}: {executed_count}");
        assert_readable(&validator, &chain);
    }
}

#[test]
fn repair_starts_from_an_earlier_ledger_if_the_nearest_ones_are_damaged() {
    let chain = build_chain(1000);
    let (disk, validator) = execute_chain(&chain, true);
    // Only a multiple of 16 stores a ledger.
    let heights = Vec::from_iter((640..=960).step_by(16));
    damage_heights(&disk, &validator, &heights);
    let (downloaded_count, executed_count) = validator.measure_restoration(&chain).unwrap();
    assert_eq!(downloaded_count, heights.len());
    assert!(executed_count < 600, "{executed_count}");
    assert_readable(&validator, &chain);
}

#[test]
fn repair_of_a_history_without_stored_ledgers_continues_after_a_restart() {
    let (chain, disk) = (build_chain(1000), MemoryFileSystem::new(1));
    let config =
        StoreConfig { stored_ledger_interval: 1 << 20, ..StoreConfig::with_small_limits() };
    let mut validator =
        TestValidator::open(disk.clone(), chain.network.clone(), OWN_INDEX, config).unwrap();
    validator.catch_up(&chain, true).unwrap();
    validator.write_checkpoint().unwrap();
    disk.remove_file("store.heights.records").unwrap();
    let validator = open_validator(&disk, &chain).unwrap();
    damage_heights(&disk, &validator, &[901]);
    let mut fetcher = HistoryFetcher::start(&validator.store).unwrap().unwrap();
    (0..600).for_each(|_| assert!(fetcher.process_local_height().unwrap()));
    drop((fetcher, validator));
    disk.lose_power(1);
    let validator = open_validator(&disk, &chain).unwrap();
    assert_eq!(validator.measure_restoration(&chain).unwrap(), (1, 901 - 512));
    assert!(validator.repair_chunks(&chain).unwrap().is_empty());
    assert_readable(&validator, &chain);
    let report = audit_directory(disk, chain.network.clone(), OWN_INDEX).unwrap();
    assert_eq!(report.unrepaired_batch_count, 0);
}

#[test]
fn segment_whose_heights_are_lost_makes_all_heights_suspect() {
    const NAME: &str = "store.heights.log";
    const SLOT_BYTES: u64 = 72;
    let chain = build_chain(60);
    let disk = execute_chain(&chain.copy_prefix(40, 1), true).0;
    let intact = disk.take_snapshot();
    for length in [0, SLOT_BYTES / 2, SLOT_BYTES, SLOT_BYTES + 9, u64::MAX] {
        disk.restore_snapshot(&intact);
        let file = disk.open_file(NAME, Access::Buffered).unwrap();
        match length {
            u64::MAX => file.write_all_at(&[0; SLOT_BYTES as usize], SLOT_BYTES).unwrap(),
            length => file.set_length(length).unwrap(),
        }
        let mut validator = open_validator(&disk, &chain).unwrap();
        validator.catch_up(&chain, true).unwrap();
        validator.write_checkpoint().unwrap();
        validator.store.report_segment("log.00000000.segment", true, &"a test");
        assert!(validator.store.count_damaged_heights() >= 40, "length {length}");
    }
}

#[test]
fn height_that_no_peer_provides_does_not_block_a_later_one() {
    let chain = build_chain(1000);
    let (disk, validator) = execute_chain(&chain, true);
    damage_heights(&disk, &validator, &[101, 901]);
    let mut fetcher = HistoryFetcher::start(&validator.store).unwrap().unwrap();
    while fetcher.process_local_height().unwrap() {}
    assert_eq!(fetcher.get_download_heights(), 101..102);
    assert!(fetcher.skip_download().unwrap());
    while fetcher.process_local_height().unwrap() {}
    assert!(!fetcher.skip_download().unwrap());
    assert_eq!(fetcher.get_download_heights(), 901..902);
    fetcher.append_block(chain.build_backfill_block(901, false)).unwrap();
    assert!(fetcher.is_finished());
    drop(fetcher);
    check_height(&validator.store, &chain, 901).unwrap();
    assert_eq!(validator.restore_history(&chain).unwrap(), 1);
    assert_readable(&validator, &chain);
}

#[test]
fn log_continues_after_a_damaged_tail_despite_a_power_loss_at_any_operation() {
    let (chain, disk) = (build_chain(110), MemoryFileSystem::new(1));
    let mut validator = open_validator(&disk, &chain).unwrap();
    // This batch keeps the replay position before the records of checkpointed heights.
    let last_height = (1..=110).rfind(|x| !chain.get_block(*x).batches.is_empty()).unwrap();
    validator.execute_heights(&chain, 1..=80, true).unwrap();
    validator.log_block(chain.get_block(last_height), true).unwrap();
    let mut validator = open_validator(&disk, &chain).unwrap();
    validator.catch_up(&chain.copy_prefix(100, 1), true).unwrap();
    validator.write_checkpoint().unwrap();
    drop(validator);
    let name = "log.00000000.segment";
    let (file, mut bytes) = (disk.open_file(name, Access::Buffered).unwrap(), Vec::new());
    bytes.resize(get_length(&disk, name) as usize, 0);
    file.read_exact_at(&mut bytes, 0).unwrap();
    let last_offset = bytes.iter().rposition(|byte| *byte != 0).unwrap();
    assert!(disk.corrupt_byte(name, last_offset as u64 - 100));
    let (damaged, cause) = (disk.take_snapshot(), StorageError::damaged(LOG_NAME, "a test"));
    let skip_tail = || {
        let config = StoreConfig::with_small_limits();
        recover_log(disk.clone(), chain.network.clone(), OWN_INDEX, config, &cause)
    };
    assert!(open_validator(&disk, &chain).is_err());
    for operation_count in 0.. {
        disk.restore_snapshot(&damaged);
        disk.fail_after_operations(Some(operation_count));
        let is_finished = skip_tail().is_ok();
        disk.lose_power(operation_count);
        let mut validator = open_validator(&disk, &chain)
            .or_else(|_| skip_tail().and_then(|()| open_validator(&disk, &chain)))
            .unwrap();
        assert_eq!(validator.store.get_executed_height(), 100);
        validator.catch_up(&chain, true).unwrap();
        validator.write_checkpoint().unwrap();
        assert_eq!(validator.restore_history(&chain).unwrap(), 1);
        validator.repair_chunks(&chain).unwrap();
        assert_readable(&validator, &chain);
        let report = audit_directory(disk.clone(), chain.network.clone(), OWN_INDEX).unwrap();
        assert_eq!((report.certified_height, report.unrepaired_batch_count), (110, 0));
        if is_finished {
            break;
        }
    }
}

#[test]
fn scan_period_is_what_the_rate_allows_or_what_the_scan_has_taken() {
    let mut scrubber = Scrubber::new(execute_chain(&build_chain(200), true).1.store);
    let build_context = |day: u64, archived_bytes| ScrubContext {
        now_seconds: day * DAY_SECONDS,
        local_bytes: 0,
        archived_bytes,
    };
    for (archived_bytes, expected_days) in [(0, 7), (1 << 40, 30), (10_u64.pow(15), 689)] {
        let period_seconds = scrubber.get_period_seconds(build_context(1, archived_bytes));
        assert_eq!(period_seconds / DAY_SECONDS, expected_days);
    }
    assert!(scrubber.run_step(build_context(1, 1)).is_empty());
    assert_eq!(scrubber.get_period_seconds(build_context(101, 1)), 100 * DAY_SECONDS);
}
