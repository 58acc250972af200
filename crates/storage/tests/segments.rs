//! Segmented files, and logs whose segment size changes.

#![allow(clippy::unwrap_used, reason = "a panic fails the test")]

use std::ops::ControlFlow;

use pelham_faultfs::MemoryFileSystem;
use pelham_storage::{File, FileSystem, Log, LogPosition, SegmentedFile};
use rand::Rng;

fn read_file(file: &SegmentedFile) -> Vec<u8> {
    let mut bytes = vec![0; file.get_length().unwrap() as usize];
    file.read_exact_at(&mut bytes, 0).unwrap();
    bytes
}

#[test]
fn segmented_file_equals_a_vector_after_each_sync_and_power_loss() {
    let (disk, mut rng, mut expected) = (MemoryFileSystem::new(0), rand::rng(), Vec::new());
    let mut file = SegmentedFile::open(disk.clone(), "file").unwrap();
    for step in 0..2000 {
        let offset = rng.random_range(0..3000);
        if rng.random_ratio(1, 8) {
            file.set_length(offset as u64).unwrap();
            expected.resize(offset, 0);
        } else {
            let bytes = vec![rng.random(); rng.random_range(1..300)];
            file.write_all_at(&bytes, offset as u64).unwrap();
            expected.resize(expected.len().max(offset + bytes.len()), 0);
            expected[offset..][..bytes.len()].copy_from_slice(&bytes);
        }
        if step % 10 == 9 {
            file.sync_data().unwrap();
            disk.lose_power(rng.random());
            file = SegmentedFile::open_segmented(disk.clone(), "file", 128).unwrap();
        }
        assert_eq!(read_file(&file), expected, "step {step}");
        assert!(file.read_exact_at(&mut [0], expected.len() as u64).is_err());
    }
}

#[test]
fn resized_log_replays_every_record() {
    let disk = MemoryFileSystem::new(0);
    Log::create(disk.clone(), "log").unwrap();
    let mut expected = Vec::new();
    for segment_bytes in [None, Some(8192), Some(40_000), None, Some(4096)] {
        let mut replayed = Vec::new();
        let visit = |_, record: &[u8]| replayed.push(record.to_vec());
        let log = Log::open(disk.clone(), "log", LogPosition::START, visit).unwrap();
        assert_eq!(replayed, expected);
        let mut log = log.resize_segments(segment_bytes).unwrap();
        for _ in 0..15 {
            expected.push(vec![expected.len() as u8; 100]);
            log.append(expected.last().unwrap());
            log.sync().unwrap();
        }
        let mut record_count = 0;
        let count_record = |_, _: &[u8]| {
            record_count += 1;
            ControlFlow::Continue(())
        };
        log.get_reader().scan(LogPosition::START, count_record).unwrap();
        assert_eq!(record_count, expected.len());
        disk.lose_power(0);
    }
    assert!(disk.list_files().unwrap().contains(&"log.00000024.segment".to_owned()));
}

#[test]
fn only_an_unreadable_page_is_cleared() {
    let disk = MemoryFileSystem::new(0);
    let file = SegmentedFile::open(disk.clone(), "file").unwrap();
    let mut expected = vec![7; 3 * 4096 + 100];
    file.write_all_at(&expected, 0).unwrap();
    file.sync_data().unwrap();
    assert!(disk.fail_reads_at("file", 5000));
    assert!(!file.clear_unreadable_pages(10..4096).unwrap());
    assert!(file.clear_unreadable_pages(4090..4100).unwrap());
    assert!(!file.clear_unreadable_pages(0..expected.len() as u64).unwrap());
    expected[4096..8192].fill(0);
    assert_eq!(read_file(&file), expected);
}
