//! The ID index on a real disk, with concurrent readers, and under corruption and failing jobs.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, mpsc};

use pelham_faultfs::MemoryFileSystem;
use pelham_storage::{
    DiskFileSystem, FileSystem, IdIndex, IdIndexConfig, Job, PAGE_BYTES, Result, StorageError,
};

fn open_index(
    file_system: Arc<dyn FileSystem>,
    memtable_capacity: usize,
) -> Result<(IdIndex, Option<Vec<u8>>)> {
    IdIndex::open_with_config(file_system, "ids", IdIndexConfig { memtable_capacity })
}

fn get_random_id(sequence: u64) -> u128 {
    u128::from(sequence).wrapping_mul(0x2360_ed05_1fc6_5da4_4385_df64_9fcc_f645)
}

fn insert_ids(index: &mut IdIndex, id_count: u64, get_id: fn(u64) -> u128) {
    index.prefetch_ids(3, (0..id_count).map(get_id));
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
    assert!(statistics.queued_task_count <= 8 && statistics.run_count <= 17 * 41, "{statistics:?}");
}

#[test]
fn corruption_of_any_page_is_an_error_and_never_a_wrong_answer() {
    let file_system = MemoryFileSystem::new(0);
    insert_ids(&mut open_index(file_system.clone(), 1000).unwrap().0, 500, get_random_id);
    let repeat_ids = || -> Result<()> {
        let (mut index, _) = open_index(file_system.clone(), 1000)?;
        (0..500).try_for_each(|sequence| {
            assert_eq!(index.get_or_insert(3, get_random_id(sequence), 0)?, Some(sequence));
            // Only a search that finds nothing loads the filter's pages.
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
