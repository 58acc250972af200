//! Today's program on the files of release 0.3.0.

use std::fs;

use pelham_golden::{RELEASE_0_3, Release};

use crate::{assert_offline_checks, finish_ceremony, support::golden::GoldenCluster};

#[test]
fn released_network_resumes_with_its_records_and_its_archive() {
    assert_network_resumes(RELEASE_0_3);
}

/// Starts the network of `release`, which is 0.3.0 or later, and asserts that no repeat pays.
pub fn assert_network_resumes(release: Release) {
    let mut golden = GoldenCluster::from_release(release);
    golden.interrupt_upgrades();
    golden.test.start_validators(0..6);
    let test = &golden.test;
    golden.assert_transfers(("supervised", 1, 2, 20, 0));
    golden.assert_payload("supervised", 1, 5, 5);
    // Validator 3 has this height from its backfill.
    golden.assert_payload("first", 0, 1, 3);

    test.run_as(0, "submit cluster/inputs/pacs008-records.xml").expect_exit(0);
    test.run_as(0, "submit cluster/inputs/camt056.xml").expect_exit(0);
    test.run_as(1, "submit cluster/inputs/pacs004.xml").expect_exit(0);
    test.run_as(1, "submit cluster/inputs/pacs004-without-id.xml").expect_exit(0);
    fs::write(test.get_path("copy.csv"), "id,creditor,amount,currency\nTX-3,1,125.50,EUR\n")
        .unwrap();
    test.run_as(0, "submit copy.csv").expect_exit(1);
    test.run_as(0, "transfer --to 1 --amount 1 --currency EUR --id resolved").expect_exit(1);
    test.run_as(0, "transfer --to 4 --amount 7 --currency EUR --id unfinalized").expect_exit(0);
    golden.assert_balances(["8593.50", "11361.00", "33.50", "5.00", "7.00", "0.00"]);

    golden.test.kill_validators(0..6);
    for index in [0, 2, 3] {
        let arguments = format!("audit --config cluster/members/{index}/validator.toml");
        golden.test.run_command(&arguments).expect_exit(0);
    }
}

#[test]
fn released_data_directories_and_proofs_verify_offline() {
    assert_offline_checks(RELEASE_0_3);
}

#[test]
fn released_ceremony_verifies_and_its_copy_completes_without_the_skipped_member() {
    assert!(finish_ceremony(RELEASE_0_3, 5, "--without 5").is_string());
}
