//! Today's program on the files of release 0.2.0.

use pelham_golden::RELEASE_0_2;

use crate::{assert_offline_checks, finish_ceremony, support::golden::GoldenCluster};

#[test]
fn released_network_resumes_in_its_second_epoch_with_its_archive() {
    let mut golden = GoldenCluster::from_release(RELEASE_0_2);
    golden.interrupt_upgrades();
    golden.test.start_validators(0..6);
    let test = &golden.test;
    golden.assert_transfers(("supervised", 1, 2, 20, 0));
    golden.assert_payload("supervised", 1, 5, 5);
    // Validator 3 has this height from its backfill.
    golden.assert_payload("first", 0, 1, 3);

    golden.assert_already_settled("pacs008-aliases");
    test.run_as(0, "submit cluster/inputs/camt056.xml").expect_exit(0);
    test.run_as(1, "submit cluster/inputs/pacs004.xml").expect_exit(0);
    test.run_as(1, "submit cluster/inputs/pacs004-without-id.xml").expect_exit(0);
    test.run_as(0, "transfer --to 1 --amount 1 --currency EUR --id resolved").expect_exit(1);
    test.run_as(0, "transfer --to 4 --amount 7 --currency EUR --id unfinalized").expect_exit(0);
    let transfer = "transfer --to 6 --amount 5 --currency EUR --id to-revoked-key \
                    --payload cluster/payloads/to-revoked-key";
    test.run_as(0, transfer).expect_exit(0);
    golden.assert_balances(["8588.50", "11361.00", "33.50", "5.00", "7.00", "0.00"]);

    golden.test.kill_validators(0..6);
    for index in [0, 2, 3] {
        let arguments = format!("audit --config cluster/members/{index}/validator.toml");
        golden.test.run_command(&arguments).expect_exit(0);
    }
}

#[test]
fn released_data_directories_and_proofs_verify_offline() {
    assert_offline_checks(RELEASE_0_2);
}

#[test]
fn released_ceremony_verifies_and_its_copy_completes_without_the_skipped_member() {
    assert!(finish_ceremony(RELEASE_0_2, 5, "--without 5").is_string());
}
