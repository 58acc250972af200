//! The README's known issues. Each test panics until its issue is fixed.

use pelham_archive::testing::ArchiveFault;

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
