//! The local copies of open payments leave the data directory below `max_hot_bytes`.

use std::sync::{Arc, LazyLock};

use pelham_archive::{
    Archiver, measure_hot_bytes,
    testing::{ArchiveFault, MemoryBackend},
};
use pelham_execution::testing::{EUR, TestChain};
use pelham_faultfs::MemoryFileSystem;
use pelham_types::{AccountId, Height, Instruction, Kind, TransferId};

use crate::Process;

const DEBTOR: AccountId = AccountId(0);
const MAX_HOT_BYTES: u64 = 4 << 20;
/// Each of these heights opens one payment. Their chunks take about 8 MB.
const PAYMENT_COUNT: Height = 256;

static CHAIN: LazyLock<TestChain> = LazyLock::new(|| {
    let mut chain = TestChain::new(6, 1);
    let (kind, payload) =
        (Kind::QueuedTransfer { deadline_ms: 3_600_000, is_urgent: false }, vec![7; 60_000]);
    for height in 1..=PAYMENT_COUNT {
        let id = TransferId::from_u128(height.into());
        let transfer = Instruction::new(id, AccountId(1), EUR, 1 << 40, &payload);
        let instructions = vec![Instruction { kind, ..transfer }];
        chain.add_block(vec![vec![chain.sign_bundle(DEBTOR, instructions, payload.clone())]]);
    }
    for _ in 0..1200 {
        chain.add_block(Vec::new());
    }
    assert_eq!(chain.get_ledger().count_open_payments() as Height, PAYMENT_COUNT);
    chain
});

/// If `is_space_low`, the segments move without copies, which are then made from the archive.
fn archive_chain(
    is_space_low: bool,
    max_hot_bytes: u64,
    capacity_bytes: u64,
) -> (Arc<MemoryFileSystem>, Arc<MemoryBackend>) {
    let (disk, backend) = (MemoryFileSystem::new(1), Arc::new(MemoryBackend::default()));
    let Process { mut validator, mut archiver, .. } =
        Process::open(&disk, backend.clone()).unwrap();
    for height in 1..=CHAIN.get_height() {
        validator.execute_heights(&CHAIN, height..=height, true).unwrap();
        validator.run_task(CHAIN.certify_height(height)).unwrap();
    }
    validator.write_checkpoint().unwrap();
    while is_space_low && archiver.free_store_space(&validator.store).unwrap() {}
    // A start updates the copies without waiting for further heights.
    drop((validator, archiver));
    let Process { validator, file_system, .. } = Process::open(&disk, backend.clone()).unwrap();
    let mut archiver = Archiver::new(file_system, max_hot_bytes);
    archiver.set_disk_capacity(capacity_bytes);
    while archiver.move_segment(&validator.store).unwrap() {}
    (disk, backend)
}

fn count_receipts(process: &Process) -> Height {
    let ids = (1..=PAYMENT_COUNT).map(|height| TransferId::from_u128(height.into()));
    let receipts = ids.filter_map(|id| process.validator.store.get_receipt(DEBTOR, id).ok()?);
    receipts.filter(|receipt| receipt.verify(&CHAIN.network).is_ok()).count() as Height
}

#[test]
fn copies_of_many_open_payments_stay_within_max_hot_bytes() {
    for is_space_low in [false, true] {
        let (disk, backend) = archive_chain(is_space_low, MAX_HOT_BYTES, u64::MAX);
        let process = Process::open(&disk, backend).unwrap();
        let hot_bytes = measure_hot_bytes(&process.file_system).unwrap();
        assert!(hot_bytes < MAX_HOT_BYTES, "hot_bytes {hot_bytes}, is_space_low {is_space_low}");
        assert_eq!(count_receipts(&process), PAYMENT_COUNT);
    }
}

#[test]
fn copies_leave_space_on_a_disk_that_is_smaller_than_max_hot_bytes() {
    let capacity_bytes = 4 << 20;
    let (disk, backend) = archive_chain(true, 1 << 30, capacity_bytes);
    let process = Process::open(&disk, backend).unwrap();
    let hot_bytes = measure_hot_bytes(&process.file_system).unwrap();
    assert!(hot_bytes < capacity_bytes, "hot_bytes {hot_bytes}");
    assert_eq!(count_receipts(&process), PAYMENT_COUNT);
}

/// See `journal/bug-open-payment-copies-fill-the-disk.md`.
#[test]
#[should_panic(expected = "open payments need the archive")]
fn known_issue_open_payments_beyond_the_limit_on_copies_need_the_archive() {
    let (disk, backend) = archive_chain(true, MAX_HOT_BYTES, u64::MAX);
    *backend.fault.lock() = Some(ArchiveFault::Outage);
    let receipt_count = count_receipts(&Process::open(&disk, backend).unwrap());
    assert!(receipt_count > 0, "no payment has a copy");
    assert_eq!(receipt_count, PAYMENT_COUNT, "open payments need the archive");
}
