//! The README's known issues. Each test panics until its issue is fixed.

use pelham_execution::testing::audit_directory;
use pelham_storage::{Access, FileSystem};
use pelham_types::ValidatorIndex;

use crate::upgrade::copy_directory;

#[test]
#[should_panic(expected = "the audit passes")]
fn known_issue_audit_passes_an_erased_certificate_of_release_0_1() {
    let directory = pelham_golden::RELEASE_0_1.extract_network();
    let network = pelham_config::load_network(&directory.path().join("genesis.json")).unwrap();
    let disk = copy_directory(&directory.path().join("members/0/data"));
    let run_audit = || audit_directory(disk.clone(), network.clone(), ValidatorIndex(0));
    let intact_count = run_audit().unwrap().certificate_count;
    let file = disk.open_file("store.history.certificates", Access::Buffered).unwrap();
    file.write_all_at(&[0; 56 * 3], 56).unwrap();
    if let Ok(report) = run_audit() {
        assert!(report.certificate_count < intact_count, "heights 1 to 3 had no certificate");
        panic!("the audit passes");
    }
}
