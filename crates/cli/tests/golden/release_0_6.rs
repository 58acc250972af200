//! Today's program on the files of release 0.6.0.

use pelham_golden::RELEASE_0_6;

use crate::{assert_offline_checks, finish_ceremony, release_0_3::assert_network_resumes};

#[test]
fn released_network_resumes_with_its_records_and_its_archive() {
    assert_network_resumes(RELEASE_0_6);
}

#[test]
fn released_data_directories_and_proofs_verify_offline() {
    assert_offline_checks(RELEASE_0_6);
}

#[test]
fn released_ceremony_verifies_and_its_copy_completes_without_the_skipped_member() {
    assert!(finish_ceremony(RELEASE_0_6, 5, "--without 5").is_string());
}
