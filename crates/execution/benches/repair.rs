//! The cost of restoring damaged records, by the length of the history and the number of records.
//!
//! Each block has 50 transfers. The disk is in memory, and the scan that finds the damage is not timed.

#![allow(clippy::unwrap_used, missing_docs, reason = "a benchmark")]

use std::time::Instant;

use pelham_execution::{
    StoreConfig,
    testing::{TestChain, TestValidator},
};
use pelham_faultfs::MemoryFileSystem;
use pelham_storage::{Access, FileSystem};
use pelham_types::{Height, OPERATOR, TransferId, ValidatorIndex};

const RECORDS_NAME: &str = "store.history.records";
const BLOCK_TRANSFERS: usize = 50;
const HEIGHT_COUNTS: [Height; 3] = [3000, 12_000, 48_000];

/// Damages one byte in each of `record_count` equal parts of the records, and restores them.
fn measure_repair(chain: &TestChain, record_count: u64) {
    let (disk, config) = (MemoryFileSystem::new(1), StoreConfig::default());
    let open_validator =
        || TestValidator::open(disk.clone(), chain.network.clone(), ValidatorIndex(0), config);
    let mut validator = open_validator().unwrap();
    validator.catch_up(chain, true).unwrap();
    validator.write_checkpoint().unwrap();
    drop(validator);
    let length = disk.open_file(RECORDS_NAME, Access::Buffered).unwrap().get_length().unwrap();
    let part_bytes = length / record_count;
    for index in 0..record_count {
        let offset = index * part_bytes + rand::random_range(0..part_bytes * 9 / 10);
        assert!(disk.corrupt_byte(RECORDS_NAME, offset));
    }
    let validator = open_validator().unwrap();
    validator.scrub_store();
    let started_at = Instant::now();
    let (downloaded_count, executed_count) = validator.measure_restoration(chain).unwrap();
    let (height_count, elapsed_ms) = (chain.get_height(), started_at.elapsed().as_millis());
    assert!(downloaded_count > 0 && !validator.store.has_unrestored_data());
    println!(
        "{height_count:>6} heights, {record_count} damaged: {downloaded_count} downloaded, \
         {executed_count:>5} executed, {elapsed_ms:>4} ms"
    );
}

fn main() {
    let mut chain = TestChain::new(6, 1);
    // The store does not verify signatures, so the blocks share their chunks.
    let mut bundle = chain.generate_bundle(OPERATOR, BLOCK_TRANSFERS, 16);
    bundle.payloads.clear();
    for height_count in HEIGHT_COUNTS {
        while chain.get_height() < height_count {
            bundle.bundle.instructions.iter_mut().for_each(|x| x.id = TransferId::new_v4());
            chain.add_block(vec![vec![bundle.clone()]]);
        }
        for record_count in [1, 1, 1, 8] {
            measure_repair(&chain, record_count);
        }
    }
}
