//! The ID index on a real disk, with concurrent readers, and under corruption and failing jobs.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, mpsc};

use pelham_faultfs::MemoryFileSystem;
use pelham_storage::{
    DiskFileSystem, FileSystem, IdIndex, IdIndexConfig, IdIndexImporter, Job, PAGE_BYTES, Result,
    StagedEntries, StorageError,
};

fn open_index(
    file_system: Arc<dyn FileSystem>,
    memtable_capacity: usize,
) -> Result<(IdIndex, Option<Vec<u8>>)> {
    IdIndex::open_with_config(
        file_system,
        "ids",
        IdIndexConfig { memtable_capacity, ..Default::default() },
    )
}

fn get_random_id(sequence: u64) -> u128 {
    u128::from(sequence).wrapping_mul(0x2360_ed05_1fc6_5da4_4385_df64_9fcc_f645)
}

fn insert_ids(index: &mut IdIndex, id_count: u64, get_id: fn(u64) -> u128) {
    for sequence in 0..id_count {
        assert!(index.insert_if_absent(3, get_id(sequence), sequence).expect("insert"));
        index.take_job().map_or(Ok(()), Job::run).expect("job");
    }
    save_checkpoint(index);
}

fn save_checkpoint(index: &mut IdIndex) {
    index.checkpoint(b"state".to_vec(), || Ok(())).expect("checkpoint");
    index.take_job().expect("a pending job").run().expect("job");
    index.publish();
}

/// Looks up the IDs of `sequences` together, and expects exactly those below `id_count`.
fn assert_values(index: &IdIndex, sequences: impl Iterator<Item = u64> + Clone, id_count: u64) {
    let ids = Vec::from_iter(sequences.clone().map(|sequence| (3, get_random_id(sequence))));
    let lookups = index.get_reader().look_up_ids(&ids).expect("look-up");
    assert_eq!(lookups.len(), ids.len());
    for (sequence, lookup) in sequences.zip(lookups) {
        assert_eq!(lookup.get_value(), (sequence < id_count).then_some(sequence));
    }
}

fn import_ids(
    file_system: Arc<dyn FileSystem>,
    config: IdIndexConfig,
    id_count: u64,
) -> Result<()> {
    let mut importer = IdIndexImporter::create(file_system, "ids", config)?;
    importer.add_entries((0..id_count).rev().map(|value| (3, get_random_id(value), value)))?;
    importer.finish(b"state".to_vec())
}

#[test]
fn readers_see_every_published_entry_while_jobs_run() {
    const ID_COUNT: u64 = 200_000;
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let file_system = Arc::new(DiskFileSystem::open(&directory).unwrap());
    let (mut index, _) = open_index(file_system.clone(), 3000).unwrap();
    let (reader, published_count) = (index.get_reader(), AtomicU64::new(0));
    std::thread::scope(|scope| {
        let (job_sender, job_receiver) = mpsc::sync_channel::<Job>(1);
        scope.spawn(|| job_receiver.into_iter().for_each(|job| job.run().unwrap()));
        let writer = scope.spawn(|| {
            let job_sender = job_sender;
            for sequence in 0..ID_COUNT {
                assert!(index.insert_if_absent(3, get_random_id(sequence), sequence).unwrap());
                if sequence % 500 == 0 {
                    index.publish();
                    published_count.store(sequence + 1, SeqCst);
                    index.take_job().into_iter().for_each(|job| job_sender.send(job).unwrap());
                }
            }
        });
        while !writer.is_finished() {
            let count = published_count.load(SeqCst);
            for sequence in (0..18).filter_map(|exponent| count.checked_sub(1 << exponent)) {
                assert_eq!(reader.get(3, get_random_id(sequence)).unwrap(), Some(sequence));
            }
        }
    });
    save_checkpoint(&mut index);
    drop(index);
    let (mut index, state) = open_index(file_system, 3000).unwrap();
    assert_eq!((index.get_statistics().entry_count, state.unwrap()), (ID_COUNT, b"state".to_vec()));
    assert_values(&index, (0..2 * ID_COUNT).step_by(41), ID_COUNT);
    for sequence in (0..ID_COUNT).step_by(199) {
        assert_eq!(index.get_or_insert(3, get_random_id(sequence), 0).unwrap(), Some(sequence));
    }
}

#[test]
fn every_entry_survives_merges_of_many_pages() {
    let file_system = MemoryFileSystem::new(0);
    insert_ids(&mut open_index(file_system.clone(), 1500).unwrap().0, 120_000, get_random_id);
    file_system.lose_power(0);
    let (mut index, _) = open_index(file_system, 1500).unwrap();
    for sequence in 0..120_000 {
        assert_eq!(index.get_or_insert(3, get_random_id(sequence), 0).unwrap(), Some(sequence));
    }
}

#[test]
fn time_ordered_ids_need_fewer_writes_and_filters() {
    let [ordered, random] = [u128::from, get_random_id].map(|get_id| {
        let file_system = MemoryFileSystem::new(0);
        let (mut index, _) = open_index(file_system.clone(), 2000).unwrap();
        insert_ids(&mut index, 200_000, get_id);
        (file_system.get_written_bytes(), index.get_statistics().filter_bytes)
    });
    assert!(2 * ordered.0 < random.0 && 4 * ordered.1 < random.1, "{ordered:?} {random:?}");
}

#[test]
fn queue_and_runs_stay_bounded_if_no_job_is_taken() {
    let (mut index, _) = open_index(MemoryFileSystem::new(0), 10).unwrap();
    for sequence in 0..30_000 {
        index.insert_if_absent(3, get_random_id(sequence), sequence).unwrap();
    }
    let statistics = index.get_statistics();
    assert!(index.count_queued_tasks() <= 8 && statistics.run_count <= 17 * 41, "{statistics:?}");
}

#[test]
fn corruption_of_any_page_is_an_error_and_never_a_wrong_answer() {
    let file_system = MemoryFileSystem::new(0);
    insert_ids(&mut open_index(file_system.clone(), 1000).unwrap().0, 500, get_random_id);
    let repeat_ids = || -> Result<()> {
        let (mut index, _) = open_index(file_system.clone(), 1000)?;
        (0..500).try_for_each(|sequence| {
            assert_eq!(index.get_or_insert(3, get_random_id(sequence), 0)?, Some(sequence));
            assert_eq!(index.get(3, get_random_id(500 + sequence))?, None);
            Ok(())
        })
    };
    for name in file_system.list_files().unwrap() {
        for offset in
            (9..).step_by(PAGE_BYTES).take_while(|&offset| file_system.corrupt_byte(&name, offset))
        {
            assert!(
                matches!(repeat_ids(), Err(StorageError::Damaged { .. })),
                "{name} at {offset}"
            );
            file_system.corrupt_byte(&name, offset);
        }
    }
    repeat_ids().unwrap();
    assert_eq!(
        IdIndex::create(file_system.clone(), "ids").unwrap().get_statistics().entry_count,
        0
    );
    assert_eq!(file_system.get_used_bytes(), 0);
}

#[test]
fn failed_hook_poisons_the_index_and_keeps_the_previous_checkpoint() {
    let file_system = MemoryFileSystem::new(0);
    let (mut index, _) = open_index(file_system.clone(), 100).unwrap();
    insert_ids(&mut index, 10, get_random_id);
    index.insert_if_absent(4, 1, 10).unwrap();
    index
        .checkpoint(b"newer".to_vec(), || Err(StorageError::DiskFull { file: "blocks".into() }))
        .unwrap();
    drop(index.take_job());
    assert!(matches!(index.take_job().unwrap().run(), Err(StorageError::DiskFull { .. })));
    assert!(matches!(index.insert_if_absent(4, 2, 11), Err(StorageError::Poisoned { .. })));
    let (index, state) = open_index(file_system, 100).unwrap();
    assert_eq!((state.unwrap(), index.get(4, 1).unwrap()), (b"state".to_vec(), None));
}

#[test]
fn filters_stay_within_their_limit_and_lose_precision_gradually() {
    const ID_COUNT: u64 = 100_000;
    // Complete filters of these small runs take 5 bytes an ID.
    for (max_filter_bytes, max_read_count) in [(600_000, 10), (200_000, 400), (80_000, 3500)] {
        let config = IdIndexConfig { memtable_capacity: 500, max_filter_bytes };
        let (mut index, _) =
            IdIndex::open_with_config(MemoryFileSystem::new(0), "ids", config).unwrap();
        for sequence in 0..ID_COUNT {
            assert!(index.insert_if_absent(3, get_random_id(sequence), sequence).unwrap());
            if let Some(job) = index.take_job() {
                job.run().unwrap();
                index.publish();
                assert!(index.get_statistics().filter_bytes as u64 <= max_filter_bytes);
            }
        }
        let earlier_count = index.get_statistics().page_read_count;
        assert_values(&index, ID_COUNT..ID_COUNT + 10_000, ID_COUNT);
        let read_count = index.get_statistics().page_read_count - earlier_count;
        assert!(read_count <= max_read_count, "{read_count} reads with {max_filter_bytes} bytes");
        assert_values(&index, 0..ID_COUNT, ID_COUNT);
    }
}

/// Returns the number of bytes that the calling thread has read.
fn count_read_bytes() -> u64 {
    let counters = std::fs::read_to_string("/proc/thread-self/io").expect("I/O counters");
    counters.split_whitespace().nth(1).and_then(|rchar| rchar.parse().ok()).expect("rchar")
}

#[test]
fn opening_reads_no_more_than_the_filters_that_it_keeps() {
    const ID_COUNT: u64 = 600_000;
    let directory = tempfile::tempdir().unwrap();
    let file_system = Arc::new(DiskFileSystem::open(&directory).unwrap());
    // The complete filters take 3 MB.
    let config = IdIndexConfig { memtable_capacity: 10_000, max_filter_bytes: 800_000 };
    import_ids(file_system.clone(), config, ID_COUNT).unwrap();
    let measure_opening = || {
        let initial_bytes = count_read_bytes();
        let (mut index, _) = IdIndex::open_with_config(file_system.clone(), "ids", config).unwrap();
        let result = (count_read_bytes() - initial_bytes, index.get_statistics().filter_bytes);
        assert_values(&index, ID_COUNT - 2000..ID_COUNT + 2000, ID_COUNT);
        save_checkpoint(&mut index);
        result
    };
    measure_opening();
    let (read_bytes, filter_bytes) = measure_opening();
    assert!(read_bytes < 1_100_000 && filter_bytes > 700_000, "{read_bytes}, {filter_bytes}");

    for name in file_system.list_files().unwrap().iter().filter(|name| name.ends_with(".filter")) {
        let mut content = std::fs::read(directory.path().join(name)).unwrap();
        content[PAGE_BYTES..].fill(0);
        std::fs::write(directory.path().join(name), content).unwrap();
    }
    assert!(measure_opening().0 > 3_000_000);
    assert!(measure_opening().0 < 1_100_000);
}

#[test]
fn staging_reads_nothing_after_a_look_up_and_finds_ids_inserted_since() {
    let file_system = MemoryFileSystem::new(0);
    let config = IdIndexConfig { memtable_capacity: 100, max_filter_bytes: 0 };
    import_ids(file_system.clone(), config, 5000).unwrap();
    let (mut index, _) = IdIndex::open_with_config(file_system, "ids", config).unwrap();
    let ids = Vec::from_iter((4000..11_000).map(|sequence| (3, get_random_id(sequence))));
    let lookups = index.get_reader().look_up_ids(&ids).unwrap();
    let count_new_ids = |index: &mut IdIndex| {
        let staged = &mut StagedEntries::with_capacity(0);
        lookups
            .iter()
            .filter(|lookup| index.stage_if_absent(staged, &[], lookup, 0).unwrap())
            .count()
    };
    let read_count = index.get_statistics().page_read_count;
    assert!((6900..7500).contains(&read_count), "{read_count} reads for 7000 IDs");
    assert_eq!(count_new_ids(&mut index), 6000);
    assert_eq!(index.get_statistics().page_read_count, read_count);
    // These end up in the active memtable, in the root, and merged with the imported runs.
    for sequence in 5000..10_050 {
        index.insert_if_absent(3, get_random_id(sequence), sequence).unwrap();
        index.take_job().map_or(Ok(()), Job::run).unwrap();
        if [5099, 10_049].contains(&sequence) {
            index.publish();
            assert_eq!(count_new_ids(&mut index) as u64, 10_999 - sequence);
        }
    }
}

#[test]
fn large_merge_spans_many_checkpoints_and_survives_power_loss() {
    const ID_COUNT: u64 = 250_000;
    let file_system = MemoryFileSystem::new(0);
    import_ids(file_system.clone(), IdIndexConfig::default(), 200_000).unwrap();
    let (mut index, _) = open_index(file_system.clone(), 20).unwrap();
    let mut merging_checkpoint_count = 0;
    for sequence in 200_000..ID_COUNT {
        assert!(index.insert_if_absent(3, get_random_id(sequence), sequence).unwrap());
        if sequence % 20 < 19 {
            continue;
        }
        save_checkpoint(&mut index);
        // The output of an unfinished merge is the only file beside the manifest and its runs.
        if file_system.list_files().unwrap().len() > 1 + index.get_statistics().run_count {
            merging_checkpoint_count += 1;
            if merging_checkpoint_count == 5 {
                file_system.lose_power(sequence);
                index = open_index(file_system.clone(), 20).unwrap().0;
            }
        }
    }
    assert!(merging_checkpoint_count > 30, "{merging_checkpoint_count}");
    assert!(!file_system.list_files().unwrap().contains(&"ids.00000000.run".into()));
    assert_values(&index, 0..ID_COUNT + 1000, ID_COUNT);
}

#[test]
fn import_is_exact_at_any_size_and_atomic_under_power_loss() {
    let config = IdIndexConfig { memtable_capacity: 20, ..Default::default() };
    let sizes = [0, 1, 500, 60_000].map(|id_count| (id_count, None));
    for (id_count, operation_count) in sizes.into_iter().chain((0..300).map(|x| (1000, Some(x)))) {
        let file_system = MemoryFileSystem::new(id_count);
        file_system.fail_after_operations(operation_count);
        let result = import_ids(file_system.clone(), config, id_count);
        file_system.fail_after_operations(None);
        file_system.lose_power(operation_count.unwrap_or(0));
        let (index, state) = open_index(file_system, 20).unwrap();
        assert!(state.is_some() || (result.is_err() && operation_count.is_some()));
        let expected_count = state.map_or(0, |_| id_count);
        assert_eq!(index.get_statistics().entry_count, expected_count);
        assert_values(&index, 0..id_count + 100, expected_count);
    }
}

#[test]
fn import_on_several_threads_is_exact() {
    const ID_COUNT: u64 = 1_200_000;
    let config = IdIndexConfig { memtable_capacity: 35_000, ..Default::default() };
    let file_system = MemoryFileSystem::new(0);
    import_ids(file_system.clone(), config, ID_COUNT).unwrap();
    let (index, _) = open_index(file_system, 20).unwrap();
    assert_eq!(index.get_statistics().entry_count, ID_COUNT);
    assert_values(&index, 0..2000, ID_COUNT);
    assert_values(&index, ID_COUNT - 2000..ID_COUNT + 100, ID_COUNT);
}

#[test]
fn concurrent_reads_of_a_truncated_run_fail() {
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let file_system = Arc::new(DiskFileSystem::open(&directory).unwrap());
    import_ids(file_system.clone(), IdIndexConfig::default(), 20_000).unwrap();
    let (index, _) = open_index(file_system, 100).unwrap();
    assert_values(&index, 19_000..21_000, 20_000);
    std::fs::write(directory.path().join("ids.00000003.run"), []).unwrap();
    let ids = Vec::from_iter((0..1000).map(|sequence| (3, get_random_id(sequence))));
    assert!(matches!(index.get_reader().look_up_ids(&ids), Err(StorageError::Damaged { .. })));
}

#[test]
fn entry_set_digest_accepts_only_the_exact_entries_without_duplicates() {
    let config = IdIndexConfig { memtable_capacity: 1000, ..IdIndexConfig::default() };
    let (mut index, _) =
        IdIndex::open_with_config(MemoryFileSystem::new(0), "ids", config).unwrap();
    let ids: Vec<_> = (0..20_000).map(|value| (value as u16 % 3, value / 3)).collect();
    for (&(debtor, id), value) in ids.iter().zip(0..) {
        assert!(index.insert_if_absent(debtor, id, value).unwrap());
    }
    index.checkpoint(Vec::new(), || Ok(())).unwrap();
    index.take_job().unwrap().run().unwrap();
    index.publish();
    let reader = index.get_reader();
    for (claimed_ids, first_value, other_id, expected) in [
        (&ids[..], 0, (3, 0), true),
        (&ids[..], 0, ids[777], false),
        (&ids[..], 1, (3, 0), false),
        (&ids[1..], 1, (3, 0), false),
    ] {
        let mut digest = pelham_storage::EntrySetDigest::new(&reader, 7);
        digest.add_ids(&reader, claimed_ids, first_value);
        assert_eq!(digest.verify_index(&reader, &[other_id]).unwrap(), expected);
    }
}

/// Returns the mean number of pages that each ID of `sequences` reads.
fn measure_reads(index: &IdIndex, sequences: std::ops::Range<u64>, id_count: u64) -> f64 {
    let earlier_count = index.get_statistics().page_read_count;
    assert_values(index, sequences.clone(), id_count);
    (index.get_statistics().page_read_count - earlier_count) as f64 / sequences.count() as f64
}

#[test]
fn new_id_reads_one_page_at_many_times_the_capacity_of_the_filters() {
    // At 1.4 bytes an ID, the limit holds the filters of 20,000.
    let config = IdIndexConfig { memtable_capacity: 250, max_filter_bytes: 28_000 };
    let file_system = MemoryFileSystem::new(0);
    let open_index = || IdIndex::open_with_config(file_system.clone(), "ids", config).unwrap().0;
    let (mut index, mut id_count) = (open_index(), 0);
    for (factor, max_read_count) in [(5, 1.0), (10, 1.0), (20, 1.0), (40, 1.02)] {
        let first_sequence = std::mem::replace(&mut id_count, factor * 20_000);
        let earlier_count = index.get_statistics().page_read_count;
        for sequence in first_sequence..id_count {
            assert!(index.insert_if_absent(3, get_random_id(sequence), sequence).unwrap());
            index.take_job().map_or(Ok(()), Job::run).unwrap();
        }
        let read_count = index.get_statistics().page_read_count - earlier_count;
        let mean_reads = read_count as f64 / (id_count - first_sequence) as f64;
        save_checkpoint(&mut index);
        file_system.lose_power(factor);
        index = open_index();
        let statistics = index.get_statistics();
        assert!(statistics.entry_count == id_count && statistics.filter_bytes <= 28_000);
        let new_reads = measure_reads(&index, id_count..id_count + 20_000, id_count);
        let old_reads = measure_reads(&index, 0..id_count, id_count);
        println!(
            "{factor}: {mean_reads} and {new_reads} reads for a new ID, {old_reads} for an old"
        );
        assert!(
            mean_reads.max(new_reads) <= max_read_count && old_reads < 8.0,
            "{factor} times the capacity"
        );
    }
}

/// A new network's first checkpoint holds only the operator's IDs, which no member's ID probes.
#[test]
fn merge_with_an_unprobed_older_run_keeps_the_filter_of_random_ids() {
    for older_count in [1, 40, 110] {
        let config = IdIndexConfig { memtable_capacity: 1000, ..IdIndexConfig::default() };
        let (mut index, _) =
            IdIndex::open_with_config(MemoryFileSystem::new(0), "ids", config).unwrap();
        (0..older_count).for_each(|id| assert!(index.insert_if_absent(4, id, 0).unwrap()));
        save_checkpoint(&mut index);
        // Jobs run between blocks, so a missing filter would cost every ID of a block a read.
        for block_start in (0..40_000).step_by(500) {
            for sequence in block_start..block_start + 500 {
                assert!(index.insert_if_absent(3, get_random_id(sequence), sequence).unwrap());
            }
            index.take_job().map_or(Ok(()), Job::run).unwrap();
            index.publish();
        }
        let read_count = index.get_statistics().page_read_count;
        assert!(read_count < 20, "{read_count} reads after {older_count} older IDs");
    }
}
