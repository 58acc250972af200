//! A catch-up, whose log starts with a batch of a much later round.

use std::sync::Arc;

use pelham_archive::testing::MemoryBackend;
use pelham_faultfs::MemoryFileSystem;
use pelham_types::{AccountId, Height};

use crate::{CHAIN, Process, create_archived_ledger};

const LAST_HEIGHT: Height = 500;

/// Returns a validator that is about to reach its first logged batch, and has moved what is sealed.
fn start_catch_up() -> (Arc<MemoryFileSystem>, Arc<MemoryBackend>, Process) {
    let (disk, backend, mut process) = create_archived_ledger(10);
    let height = (400..).find(|height| !CHAIN.get_block(*height).batches.is_empty()).unwrap();
    process.validator.log_block(CHAIN.get_block(height), true).unwrap();
    let mut process = Process::open(&disk, backend.clone()).unwrap();
    process.execute_to(390).unwrap();
    process.move_segments().unwrap();
    (disk, backend, process)
}

fn count_segments(process: &Process) -> usize {
    (0..200).filter(|index| process.has_local_file(&format!("log.{index:08}.segment"))).count()
}

#[test]
#[should_panic(expected = "the log stays local")]
fn known_issue_catch_up_exceeds_max_hot_bytes() {
    assert!(count_segments(&start_catch_up().2) < 20, "the log stays local");
}

#[test]
fn no_unsealed_segment_of_a_store_that_keeps_up_may_move() {
    let mut chain = CHAIN.copy_prefix(10, 1);
    for _ in 0..100 {
        let bundle = chain.generate_bundle(AccountId(0), 1, 20_000);
        chain.add_block(vec![vec![bundle]]);
    }
    let (_, _, mut process) = create_archived_ledger(10);
    process.validator.catch_up(&chain, true).unwrap();
    process.validator.write_checkpoint().unwrap();
    process.move_segments().unwrap();
    // As on a validator under load, the last heights fill many segments.
    assert!(count_segments(&process) > 16);
    assert_eq!(process.validator.store.count_catch_up_segments().unwrap(), []);
}

#[test]
fn store_restarts_from_the_log_segments_that_left_a_full_disk() {
    let (disk, backend, mut process) = start_catch_up();
    let counts = process.validator.store.count_catch_up_segments().unwrap();
    while process.archiver.free_space(&counts).unwrap() {}
    assert!(count_segments(&process) < 20);

    disk.lose_power(1);
    let mut process = Process::open(&disk, backend).unwrap();
    process.execute_to(LAST_HEIGHT).unwrap();
    process.move_segments().unwrap();
    process.check_heights(1..=LAST_HEIGHT).unwrap();
    assert!((1..=LAST_HEIGHT).all(|height| process.has_chunks(height)));
}
