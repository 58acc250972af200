//! A store whose sealed segments move to an archive.

#![allow(clippy::unwrap_used, reason = "test helpers")]

mod catch_up;
mod checkpoint_damage;
mod damage;
mod failed_downloads;
mod importing;
mod known_issues;
mod late_archive;
mod moving;
mod open_payments;
mod remote;
mod restoring;
mod retained_size;
mod s3_settings;
mod unreported_damage;

use std::{
    collections::BTreeSet,
    ops::RangeInclusive,
    sync::{Arc, LazyLock},
};

use pelham_archive::{
    ArchiveBackend, ArchiveOwner, ArchivedFileSystem, Archiver, testing::MemoryBackend,
};
use pelham_execution::{
    StoreConfig, StoreError,
    testing::{TestChain, TestValidator},
};
use pelham_faultfs::MemoryFileSystem;
use pelham_storage::{ArchiveFailure, FileSystem, StorageError};
use pelham_types::{
    Height, ValidatorIndex,
    peer_protocol::{BundleAddress, PeerRequest, PeerResponse},
};

const OWN_INDEX: ValidatorIndex = ValidatorIndex(2);
const SEGMENT_BYTES: u32 = 32 << 10;
/// Long enough that history segments are sealed too.
static CHAIN: LazyLock<TestChain> = LazyLock::new(|| {
    let mut chain = TestChain::new(6, 1);
    chain.add_random_blocks(1700);
    chain
});

/// One run of a validator, which archives every sealed segment.
struct Process {
    validator: TestValidator,
    file_system: Arc<ArchivedFileSystem>,
    archiver: Archiver,
}

impl Process {
    fn open(
        disk: &Arc<MemoryFileSystem>,
        backend: Arc<dyn ArchiveBackend>,
    ) -> Result<Self, StoreError> {
        let owner = ArchiveOwner { network_id: CHAIN.network.id, index: OWN_INDEX };
        let file_system = ArchivedFileSystem::open(disk.clone(), Some(backend), owner)?;
        let config =
            StoreConfig { segment_bytes: Some(SEGMENT_BYTES), ..StoreConfig::with_small_limits() };
        let validator =
            TestValidator::open(file_system.clone(), CHAIN.network.clone(), OWN_INDEX, config)?;
        Ok(Self { validator, archiver: Archiver::new(file_system.clone(), 0), file_system })
    }

    fn execute_to(&mut self, height: Height) -> Result<(), StoreError> {
        execute_to(&mut self.validator, height, true)
    }

    fn move_segments(&mut self) -> Result<(), StoreError> {
        while self.archiver.move_segment(&self.validator.store)? {}
        Ok(())
    }

    /// Asserts that each read of `heights` equals the chain's value, unless it returns an error.
    fn check_heights(&self, heights: RangeInclusive<Height>) -> Result<(), StoreError> {
        let store = &self.validator.store;
        for height in heights {
            let expected = CHAIN.get_block(height);
            assert_eq!(store.get_block(height)?.unwrap().entries, expected.entries);
            assert_eq!(store.get_header_proof(height)?.unwrap().header, expected.header);
            if let Some(entry) = expected.entries.last() {
                let receipt = store.get_receipt(entry.debtor, entry.instruction.id)?.unwrap();
                assert_eq!((receipt.entry, receipt.proof.header), (*entry, expected.header));
            }
        }
        Ok(())
    }

    /// Returns whether the chunks of `height` are served. Otherwise they must be unavailable.
    fn has_chunks(&self, height: Height) -> bool {
        CHAIN.get_block(height).batches.iter().all(|(batch, bundles)| {
            let request = PeerRequest::Chunks(vec![BundleAddress {
                height,
                batch: batch.id,
                bundle_index: 0,
            }]);
            let response = self.validator.store.handle_peer_request(&request);
            let expected =
                PeerResponse::Chunks(vec![Some(bundles[0].chunks.get_validator_chunk(OWN_INDEX))]);
            assert!(response == expected || response == PeerResponse::Unavailable, "{response:?}");
            response == expected
        })
    }

    /// Takes the missing chunks from the chain, and returns their heights.
    fn repair_chunks(&self) -> BTreeSet<Height> {
        self.validator.repair_chunks(&CHAIN).unwrap()
    }

    fn has_local_file(&self, name: &str) -> bool {
        self.file_system.list_files().unwrap().iter().any(|local| local == name)
    }
}

fn create_archived_ledger(height: u64) -> (Arc<MemoryFileSystem>, Arc<MemoryBackend>, Process) {
    let (disk, backend) = (MemoryFileSystem::new(1), Arc::new(MemoryBackend::default()));
    let mut process = Process::open(&disk, backend.clone()).unwrap();
    process.execute_to(height).unwrap();
    process.move_segments().unwrap();
    (disk, backend, process)
}

/// Executes and certifies the chain up to `height`, and writes a checkpoint.
fn execute_to(
    validator: &mut TestValidator,
    height: Height,
    has_chunks: bool,
) -> Result<(), StoreError> {
    for next in validator.store.get_executed_height() + 1..=height {
        validator.execute_heights(&CHAIN, next..=next, has_chunks)?;
        if next % 50 == 0 {
            validator.run_task(CHAIN.certify_height(next))?;
        }
    }
    validator.run_task(CHAIN.certify_height(height))?;
    validator.write_checkpoint()
}

#[track_caller]
fn assert_unavailable<T: std::fmt::Debug>(result: Result<T, StoreError>) {
    let is_unavailable = matches!(
        result,
        Err(StoreError::Storage(StorageError::Archive(
            ArchiveFailure::Unavailable(_) | ArchiveFailure::TimedOut(_)
        )))
    );
    assert!(is_unavailable, "{result:?}");
}

#[track_caller]
fn assert_damaged<T: std::fmt::Debug>(result: Result<T, StoreError>) {
    let is_damaged = matches!(
        result,
        Err(StoreError::Storage(StorageError::Archive(ArchiveFailure::Damaged { .. })))
    );
    assert!(is_damaged, "{result:?}");
}
