//! A committee change in combination with new clients, proposals, linked key files and network restarts.

use std::{fs, os::unix::fs::symlink};

use pelham_types::ValidatorIndex;
use serde_json::Value;

use crate::{
    OPERATOR,
    support::{CommandResult, TestCluster, wait_until},
};

fn read_json_file(test: &TestCluster, name: &str) -> Value {
    serde_json::from_slice(&fs::read(test.get_path(name)).unwrap()).unwrap()
}

/// Deletes all files of a stopped validator's data directory, except `epoch`.
fn delete_ledger_files(test: &TestCluster, index: u16) {
    let files =
        fs::read_dir(test.cluster.get_data_directory(ValidatorIndex(index))).unwrap().flatten();
    for file in files.filter(|file| file.file_name() != "epoch") {
        fs::remove_file(file.path()).unwrap();
    }
}

pub fn run_restart_step(test: &TestCluster, index: u16, options: &str) -> CommandResult {
    test.run_command(&format!(
        "validator restart-network --directory exchange --incident fire {options} \
         --config cluster/members/{index}/validator.toml"
    ))
}

#[test]
fn clients_and_empty_disks_start_after_all_validator_keys_are_rotated() {
    let mut test = TestCluster::start();
    test.rotate_all_validator_keys();
    assert_eq!(test.pay_one_euro(0, 1), "settled");

    test.kill_validators([0]);
    fs::remove_dir_all(test.cluster.get_data_directory(ValidatorIndex(0))).unwrap();
    test.spawn_validator(0, &[]);
    test.wait_for_epoch([0], 6);
    assert_eq!(test.run_json("cluster/operator", "committee show", 0)["epoch"], 6);

    // Without a certified configuration, the genesis must not be shown as current.
    test.kill_validators(0..6);
    test.run_as(OPERATOR, "committee show --timeout 1").expect_exit(3);
}

#[test]
fn proposer_cannot_hide_the_validators_without_a_new_share() {
    let mut test = TestCluster::start();
    test.require_two_operators();
    test.kill_validators([5]);
    test.run_as(OPERATOR, "committee change --proposal plan.json").expect_exit(0);
    test.run_json("second", "approve plan.json", 0);
    test.run_as(OPERATOR, "committee activate --step-timeout 3 --proposal activation.json")
        .expect_exit(0);
    let report = test.run_json("second", "approve activation.json --show", 0);
    assert!(report["description"].as_str().unwrap().ends_with("5]"), "{report}");

    // The plan's proposal has a certified configuration that predates the plan.
    let mut altered = read_json_file(&test, "activation.json");
    altered["certified_configuration"] =
        read_json_file(&test, "plan.json")["certified_configuration"].take();
    fs::write(test.get_path("altered.json"), altered.to_string()).unwrap();
    test.run_command("approve altered.json --offline --config second/client.toml")
        .expect_error(2, "the activation does not match");
    assert_eq!(test.run_json("second", "approve activation.json", 0)["outcome"], "applied");
}

#[test]
fn old_share_is_erased_at_the_target_of_a_symbolic_link() {
    let mut test = TestCluster::create();
    let link = test.get_path("cluster/members/0/validator.key");
    fs::rename(&link, test.get_path("target.key")).unwrap();
    symlink(test.get_path("target.key"), &link).unwrap();
    let old_share = read_json_file(&test, "target.key")["secret"]["share"].take();
    test.start_validators(0..6);
    test.apply_change("committee change");
    test.wait_for_epoch([0], 1);
    let content = fs::read_to_string(test.get_path("target.key")).unwrap();
    assert!(!content.contains(old_share.as_str().unwrap()), "target.key has the old share");
    assert!(link.is_symlink());
}

#[test]
fn network_restart_is_refused_below_the_boundary() {
    let mut test = TestCluster::start();
    test.apply_change("committee change");
    test.wait_for_epoch(0..6, 1);
    test.kill_validators(0..6);
    (0..6).for_each(|index| delete_ledger_files(&test, index));
    for index in 0..5 {
        run_restart_step(&test, index, "--receipts-complete").expect_exit(3);
    }
    run_restart_step(&test, 5, "--receipts-complete")
        .expect_error(1, "a backup from after that change");
}

#[test]
fn network_restart_does_not_count_a_vacant_index() {
    let mut test = TestCluster::start();
    test.apply_change("committee change --remove 5 --byzantine-count 0");
    test.wait_for_epoch(0..5, 1);
    test.kill_validators(0..5);
    (0..3).for_each(|index| delete_ledger_files(&test, index));
    for index in 0..4 {
        run_restart_step(&test, index, "").expect_exit(3);
    }
    // n = 5 and q = 3, so n - q + 1 = 3.
    run_restart_step(&test, 4, "").expect_error(1, "intact, 3 are required");
    run_restart_step(&test, 4, "--absent 0 --absent 1 --absent 2")
        .expect_error(2, "leaves 2 validators");
    for (index, exit_code) in [(0, 3), (1, 3), (2, 0), (3, 0), (4, 0), (0, 0), (1, 0)] {
        run_restart_step(&test, index, "--receipts-complete").expect_exit(exit_code);
    }
    test.start_validators(0..5);
    assert_eq!(test.pay_one_euro(5, 0), "settled");
}

#[test]
fn vacant_index_does_not_count_toward_an_unreachable_quorum_that_may_be_settling() {
    let mut test = TestCluster::start();
    test.apply_change("committee change --remove 2 --byzantine-count 0");
    test.wait_for_epoch([0, 1, 3, 4, 5], 1);
    test.kill_validators(3..6);
    test.spawn_validator(3, &["--recover"]);
    wait_until("validator 0 reports that settlement has stopped", || {
        let status: Value = serde_json::from_str(&test.fetch_page(0, "/status")?.1).ok()?;
        assert_eq!(status["quorum"], 3);
        let peers = status["peers"].as_array()?.iter();
        let unreachable_count = peers.filter(|peer| peer["state"] == "unreachable").count();
        (unreachable_count == 2 && status["settlement"] == "stopped").then_some(())
    });
}
