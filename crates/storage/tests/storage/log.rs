//! The log under power loss, corruption, a full disk and failing syncs.

use std::ops::ControlFlow;
use std::sync::Arc;

use pelham_faultfs::MemoryFileSystem;
use pelham_storage::{
    Access, DiskFileSystem, FileSystem, Log, LogLocation, LogPosition, LogReader, PAGE_BYTES,
    Result, StorageError,
};
use proptest::prelude::*;
use rand::{Rng, RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;

const SEGMENT_BYTES: u32 = 32 << 10;
const FIRST_SEGMENT: &str = "log.00000000.segment";

type Record = (LogLocation, Vec<u8>);

fn create_log(seed: u64) -> (Arc<MemoryFileSystem>, Log) {
    let file_system = MemoryFileSystem::new(seed);
    let log =
        Log::create_with_segment_size(file_system.clone(), "log", SEGMENT_BYTES).expect("create");
    (file_system, log)
}

fn open_log(
    file_system: Arc<dyn FileSystem>,
    replay_from: LogPosition,
) -> Result<(Log, Vec<Record>)> {
    let mut records = Vec::new();
    let visit = |location, payload: &[u8]| records.push((location, payload.to_vec()));
    Log::open(file_system, "log", replay_from, visit).map(|log| (log, records))
}

fn append_record(log: &mut Log, length: usize, rng: &mut impl RngCore) -> Record {
    let mut payload = vec![0; length];
    rng.fill_bytes(&mut payload);
    (log.append(&payload), payload)
}

/// Writes one group for each of `lengths`.
fn write_groups(log: &mut Log, lengths: &[usize]) -> Vec<Record> {
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    let write_group = |&length: &usize| {
        let record = append_record(log, length, &mut rng);
        log.sync().expect("sync");
        record
    };
    lengths.iter().map(write_group).collect()
}

#[track_caller]
fn assert_damaged<T>(result: Result<T>) {
    let error = result.err();
    assert!(matches!(error, Some(StorageError::Damaged { .. })), "expected damage, got {error:?}");
}

#[derive(Clone, Copy, Debug)]
enum Fault {
    FailAfter(u64),
    FreeBytes(u64),
    FailingSync,
}

fn generate_fault() -> impl Strategy<Value = Fault> {
    prop_oneof![
        4 => (0..30_u64).prop_map(Fault::FailAfter),
        1 => (0..60_000_u64).prop_map(Fault::FreeBytes),
        1 => Just(Fault::FailingSync),
    ]
}

fn inject_fault(file_system: &MemoryFileSystem, fault: Fault) {
    match fault {
        Fault::FailAfter(count) => file_system.fail_after_operations(Some(count)),
        Fault::FreeBytes(count) => {
            file_system.set_capacity(Some(file_system.get_used_bytes() + count))
        }
        Fault::FailingSync => file_system.set_sync_failing(true),
    }
}

/// Ends the process, with or without power loss, and clears the faults.
fn crash_process(file_system: &MemoryFileSystem, rng: &mut impl Rng) {
    file_system.fail_after_operations(None);
    file_system.set_capacity(None);
    file_system.set_sync_failing(false);
    if rng.random_bool(0.7) {
        file_system.lose_power(rng.random());
    }
}

/// Writes groups until one fails, and returns that one.
fn write_until_failure(log: &mut Log, synced: &mut Vec<Record>, rng: &mut impl Rng) -> Vec<Record> {
    for _ in 0..rng.random_range(0..12) {
        let mut group = Vec::new();
        for _ in 0..rng.random_range(1..4) {
            let length =
                [0, 1, PAGE_BYTES - 36, rng.random_range(0..12_000)][rng.random_range(0..4)];
            group.push(append_record(log, length, rng));
        }
        if log.sync().is_err() {
            assert!(matches!(log.sync(), Err(StorageError::Poisoned { .. })));
            return group;
        }
        synced.extend(group);
    }
    Vec::new()
}

/// Checks that each restart yields the synced records, and the unsynced group whole or not at all.
fn run_crash_cycles(faults: &[Fault], seed: u64, zero_fill_bytes: usize, is_sync_ignored: bool) {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let (file_system, mut log) = create_log(seed);
    file_system.set_sync_ignored(is_sync_ignored);
    let mut synced = Vec::new();
    for &fault in faults {
        log.set_zero_fill_bytes(zero_fill_bytes);
        inject_fault(&file_system, fault);
        let unsynced = write_until_failure(&mut log, &mut synced, &mut rng);
        let skipped_count = rng.random_range(0..=synced.len());
        let replay_from = synced[..skipped_count]
            .last()
            .map_or(LogPosition::START, |record| record.0.get_end_position());
        for _ in 0..rng.random_range(0..3) {
            crash_process(&file_system, &mut rng);
            file_system.fail_after_operations(Some(rng.random_range(0..9)));
            let result = open_log(file_system.clone(), replay_from);
            assert!(
                matches!(result, Ok(_) | Err(StorageError::Io { .. })),
                "lost records: {:?}",
                result.err()
            );
        }
        crash_process(&file_system, &mut rng);
        let (reopened, records) = open_log(file_system.clone(), replay_from).expect("lost records");
        if skipped_count + records.len() > synced.len() {
            synced.extend(unsynced);
        }
        assert!(records == synced[skipped_count..], "lost records, or part of a group");
        log = reopened;
        for (location, payload) in &synced {
            assert_eq!(log.get_reader().read(*location).expect("lost records"), payload);
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(1500))]

    #[test]
    fn synced_records_survive_crashes(faults in prop::collection::vec(generate_fault(), 1..7), seed: u64) {
        run_crash_cycles(&faults, seed, 0, false);
    }

    #[test]
    fn synced_records_survive_crashes_with_zero_fill(
        faults in prop::collection::vec(generate_fault(), 1..7),
        seed: u64,
        zero_fill_bytes in PAGE_BYTES..40_000,
    ) {
        run_crash_cycles(&faults, seed, zero_fill_bytes, false);
    }

    #[test]
    fn arbitrary_bytes_never_yield_a_wrong_record(
        bytes in prop::collection::vec(prop_oneof![Just(0), Just(255), any::<u8>()], 1..600),
        offset in 0..30_000_u64,
    ) {
        let (file_system, mut log) = create_log(0);
        let expected = write_groups(&mut log, &[4000, 100, 7000]);
        file_system.open_file(FIRST_SEGMENT, Access::Buffered)?.write_all_at(&bytes, offset)?;
        match open_log(file_system, LogPosition::START) {
            Ok((_, records)) => prop_assert_eq!(records, expected),
            error => assert_damaged(error),
        }
    }

    #[test]
    fn arbitrary_locations_are_errors(segment in 0..3_u32, offset in prop_oneof![0..40_000_u32, any::<u32>()], length: u32) {
        let (file_system, mut log) = create_log(0);
        write_groups(&mut log, &[30_000, 100]);
        let location: LogLocation = borsh::from_slice(&borsh::to_vec(&(segment, offset | 1, length))?)?;
        prop_assert!(log.get_reader().read(location).is_err());
        assert_damaged(open_log(file_system, location.get_position()));
    }
}

#[test]
#[should_panic(expected = "lost records")]
fn crash_cycles_detect_an_ignored_fsync() {
    run_crash_cycles(&[Fault::FailAfter(29); 10], 0, 0, true);
}

#[test]
fn zero_fill_extends_a_segment_in_steps_up_to_its_size() {
    let (file_system, mut log) = create_log(0);
    log.set_zero_fill_bytes(3 * PAGE_BYTES);
    let file = file_system.open_file(FIRST_SEGMENT, Access::Buffered).unwrap();
    let page_counts = [(); 7].map(|()| {
        write_groups(&mut log, &[100]);
        file.get_length().unwrap() as usize / PAGE_BYTES
    });
    assert_eq!(page_counts, [5, 5, 5, 8, 8, 8, 8]);
}

#[test]
fn zero_fill_neither_fails_a_group_that_fits_nor_hides_damage() {
    let (file_system, mut log) = create_log(0);
    log.set_zero_fill_bytes(4 * PAGE_BYTES);
    inject_fault(&file_system, Fault::FreeBytes(PAGE_BYTES as u64));
    let mut expected = write_groups(&mut log, &[100]);
    file_system.set_capacity(None);
    expected.extend(write_groups(&mut log, &[100; 9]));
    let mut records = Vec::new();
    let visit = |location, payload: &[u8]| records.push((location, payload.to_vec()));
    LogReader::open(file_system.clone(), "log", LogPosition::START, visit).unwrap();
    assert_eq!(records, expected);
    let last_segment = file_system.open_file("log.00000001.segment", Access::Buffered).unwrap();
    last_segment.write_all_at(&[0; PAGE_BYTES], 2 * PAGE_BYTES as u64).unwrap();
    assert_damaged(open_log(file_system, LogPosition::START));
}

#[test]
fn corruption_of_any_synced_frame_byte_is_damage() {
    let (file_system, mut log) = create_log(0);
    write_groups(&mut log, &[20, 20]);
    let groups = [0..24, PAGE_BYTES..PAGE_BYTES + 56, 2 * PAGE_BYTES..2 * PAGE_BYTES + 56];
    for offset in groups.into_iter().flatten() {
        assert!(file_system.corrupt_byte(FIRST_SEGMENT, offset as u64));
        assert_damaged(open_log(file_system.clone(), LogPosition::START));
        file_system.corrupt_byte(FIRST_SEGMENT, offset as u64);
    }
    assert_eq!(open_log(file_system, LogPosition::START).unwrap().1.len(), 2);
}

#[test]
fn without_the_watermark_only_the_last_group_can_pass_as_torn() {
    for (group_index, expected_count) in [(1, None), (2, Some(1))] {
        let (file_system, mut log) = create_log(0);
        write_groups(&mut log, &[20, 20]);
        file_system.remove_file("log.watermark").unwrap();
        file_system.corrupt_byte(FIRST_SEGMENT, (group_index * PAGE_BYTES) as u64);
        let record_count =
            open_log(file_system, LogPosition::START).ok().map(|(_, records)| records.len());
        assert_eq!(record_count, expected_count);
    }
}

#[test]
fn removed_or_truncated_segments_are_damage() {
    for segment in 0..3 {
        let name = format!("log.{segment:08}.segment");
        let (file_system, mut log) = create_log(0);
        write_groups(&mut log, &[40_000, 40_000, 5000]);
        file_system
            .open_file(&name, Access::Buffered)
            .unwrap()
            .set_length(PAGE_BYTES as u64)
            .unwrap();
        assert_damaged(open_log(file_system.clone(), LogPosition::START));
        file_system.remove_file(&name).unwrap();
        assert_damaged(open_log(file_system, LogPosition::START));
    }
}

#[test]
fn open_reads_nothing_before_the_replay_position() {
    let (file_system, mut log) = create_log(0);
    let records = write_groups(&mut log, &[40_000, 100, 100]);
    file_system.remove_file(FIRST_SEGMENT).unwrap();
    file_system.corrupt_byte("log.00000001.segment", 50);
    let (log, replayed) = open_log(file_system, records[2].0.get_position()).unwrap();
    assert_eq!(replayed, records[2..]);
    assert_damaged(log.get_reader().read(records[0].0));
    assert_damaged(log.get_reader().read(records[1].0));
}

#[test]
fn log_reopens_while_the_disk_is_still_full() {
    for seed in 0..20 {
        let (file_system, mut log) = create_log(seed);
        let expected = write_groups(&mut log, &[5000]);
        file_system.set_capacity(Some(file_system.get_used_bytes() + 5000));
        log.append(&[1; 9000]);
        assert!(matches!(log.sync(), Err(StorageError::DiskFull { .. })));
        file_system.lose_power(seed);
        file_system.set_capacity(Some(0));
        assert_eq!(open_log(file_system, LogPosition::START).unwrap().1, expected);
    }
}

#[test]
fn interrupted_creation_leaves_the_old_log_no_log_or_the_new_log() {
    for seed in 0..600 {
        let (file_system, mut log) = create_log(seed);
        let old_records = write_groups(&mut log, &[40_000, 100]);
        file_system.fail_after_operations(Some(seed % 20));
        let is_created = Log::create(file_system.clone(), "log").is_ok();
        file_system.lose_power(seed);
        match open_log(file_system, LogPosition::START) {
            Ok((_, records)) => {
                assert!(records.is_empty() || (!is_created && records == old_records))
            }
            Err(error) => assert!(!is_created && matches!(error, StorageError::Missing { .. })),
        }
    }
}

#[test]
fn reader_sees_only_synced_records_and_resumes_a_scan() {
    let (_, mut log) = create_log(0);
    let expected = write_groups(&mut log, &[40_000, 0, 100, 40_000, 7]);
    let (reader, unsynced) = (log.get_reader(), log.append(b"unsynced"));
    assert!(matches!(reader.read(unsynced), Err(StorageError::InvalidRequest { .. })));
    let (mut position, mut records) = (LogPosition::START, Vec::new());
    for _ in 0..expected.len() + 1 {
        let visit = |location, payload: &[u8]| {
            records.push((location, payload.to_vec()));
            ControlFlow::Break(())
        };
        position = reader.scan(position, visit).unwrap();
    }
    assert_eq!((records, position), (expected, reader.get_synced_position()));
}

#[test]
fn read_many_returns_records_in_the_requested_order() {
    let (_, mut log) = create_log(0);
    let records = write_groups(&mut log, &[10, 40_000, 0, 100, 7]);
    let (locations, expected): (Vec<_>, Vec<_>) =
        [4, 0, 2, 1, 4].map(|index| records[index].clone()).into_iter().unzip();
    assert_eq!(log.get_reader().read_many(&locations).unwrap(), expected);
}

#[test]
fn log_reopens_on_a_real_disk() {
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let file_system = Arc::new(DiskFileSystem::open(&directory).unwrap());
    assert!(matches!(
        open_log(file_system.clone(), LogPosition::START),
        Err(StorageError::Missing { .. })
    ));
    let mut log = Log::create_with_segment_size(file_system.clone(), "log", 4 << 20).unwrap();
    let expected = write_groups(&mut log, &[1, 5_000_000, 0, 70_000]);
    let end_position = log.get_end_position();
    let (log, records) = open_log(file_system.clone(), LogPosition::START).unwrap();
    assert!(records == expected);
    assert!(
        expected
            .iter()
            .all(|(location, payload)| log.get_reader().read(*location).unwrap() == payload)
    );
    assert_eq!(open_log(file_system.clone(), end_position).unwrap().1, []);
    assert!(file_system.get_written_bytes() > 5_070_000);
}
