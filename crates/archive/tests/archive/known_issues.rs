//! The README's known issues. Each test panics until its issue is fixed.

use std::sync::Arc;

use pelham_archive::testing::{ArchiveFault, MemoryBackend};
use pelham_execution::testing::{EUR, TestChain};
use pelham_faultfs::MemoryFileSystem;
use pelham_types::{AccountId, Instruction, Kind, Outcome, TransferId};

use crate::{Process, create_archived_ledger};

#[test]
#[should_panic(expected = "the start needs the archive")]
fn known_issue_damage_to_both_the_id_index_and_the_id_chain_waits_for_an_archive_outage() {
    let (disk, backend, _) = create_archived_ledger(200);
    assert!(disk.corrupt_byte("store.ids.manifest", 100));
    assert!(disk.corrupt_byte("store.history.ids", 100));
    *backend.fault.lock() = Some(ArchiveFault::Outage);
    assert!(Process::open(&disk, backend).is_ok(), "the start needs the archive");
}

/// A cancellation, an answer and a streamed completion each need that receipt. See
/// `journal/bug-archived-first-entry.md`.
#[test]
#[should_panic(expected = "the first entry of an open payment needs the archive")]
fn known_issue_an_archive_outage_hides_the_first_entry_of_an_open_payment() {
    let (debtor, id) = (AccountId(0), TransferId::from_u128(u128::MAX / 2));
    let kind = Kind::QueuedTransfer { deadline_ms: 3_600_000, is_urgent: false };
    let payment = Instruction { kind, ..Instruction::new(id, AccountId(1), EUR, 1 << 40, &[]) };
    let mut chain = TestChain::new(6, 1);
    chain.add_block(vec![vec![chain.sign_bundle(debtor, vec![payment], Vec::new())]]);
    chain.add_random_blocks(1700);
    assert_eq!(chain.get_ledger().count_open_payments(), 1);
    let (disk, backend) = (MemoryFileSystem::new(1), Arc::new(MemoryBackend::default()));
    let mut process = Process::open(&disk, backend.clone()).unwrap();
    process.validator.catch_up(&chain, true).unwrap();
    process.validator.write_checkpoint().unwrap();
    process.move_segments().unwrap();
    let receipt = process.validator.store.get_receipt(debtor, id).unwrap().unwrap();
    assert_eq!(receipt.entry.outcome, Outcome::Queued);

    let store = Process::open(&disk, backend.clone()).unwrap().validator.store;
    *backend.fault.lock() = Some(ArchiveFault::Outage);
    assert!(
        store.get_receipt(debtor, id).is_ok(),
        "the first entry of an open payment needs the archive"
    );
}
