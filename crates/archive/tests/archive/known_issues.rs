//! The README's known issues. Each test panics until its issue is fixed.

use pelham_archive::testing::ArchiveFault;

use crate::{Process, create_archived_ledger};

#[test]
#[should_panic(expected = "the start needs the archive")]
fn known_issue_damage_at_the_checkpoint_waits_for_an_archive_outage() {
    let (disk, backend, _) = create_archived_ledger(200);
    let (offset, segment_bytes) = (216 * 200 + 10, u64::from(crate::SEGMENT_BYTES / 4));
    let name = format!("store.history.summaries.{:08}.segment", offset / segment_bytes);
    assert!(disk.corrupt_byte(&name, offset % segment_bytes));
    *backend.fault.lock() = Some(ArchiveFault::Outage);
    assert!(Process::open(&disk, backend).is_ok(), "the start needs the archive");
}
