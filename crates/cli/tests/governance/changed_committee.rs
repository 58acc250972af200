//! Commands and the status after validators were added or removed.

use std::time::{Duration, Instant};

use pelham_types::FaultBounds;
use serde_json::Value;

use crate::{
    OPERATOR,
    support::{TestCluster, wait_until},
};

fn fetch_status(test: &TestCluster, index: u16) -> Value {
    let (_, body) = wait_until("the status", || test.fetch_page(index, "/status"));
    serde_json::from_str(&body).unwrap()
}

#[test]
fn change_with_an_unwritable_receipt_path_plans_nothing() {
    let test = TestCluster::start();
    let arguments = "committee change --remove 5 --byzantine-count 0 --receipt absent/receipt.json";
    test.run_as(OPERATOR, arguments).expect_error(2, "absent/receipt.json");
    test.run_as(OPERATOR, "committee activate").expect_error(2, "no committee is planned");
}

#[test]
fn resolution_of_an_applied_change_succeeds() {
    let test = TestCluster::start();
    test.apply_change("committee change --id renewal");
    assert_eq!(test.run_json("cluster/operator", "resolve renewal", 0)["outcome"], "applied");
}

#[test]
fn cluster_starts_without_a_removed_validator() {
    let mut test = TestCluster::start();
    test.apply_change("committee change --remove 5 --byzantine-count 0");
    test.wait_for_epoch(0..5, 1);
    test.take_validator(5).wait_for_exit(Duration::from_secs(60)).unwrap();
    test.run_command("cluster start --directory cluster").expect_exit(0);
}

#[test]
fn cluster_start_reports_the_failure_of_a_validator_with_rotated_keys() {
    let mut test = TestCluster::start();
    test.run_command(
        "validator rotate-keys --config cluster/members/2/validator.toml --card card.json",
    )
    .expect_exit(0);
    test.apply_change("committee change --replace card.json");
    test.wait_for_epoch(0..6, 1);
    test.kill_validators([2]);
    std::fs::remove_file(test.get_path("cluster/members/2/validator.key")).unwrap();
    test.run_command("cluster start --directory cluster").expect_error(1, "validator 2 has exited");
}

/// See `journal/cluster-start-after-removal.md`.
#[test]
#[should_panic(expected = "the quorum is that of the genesis")]
fn known_issue_cluster_status_ignores_a_committee_change() {
    let test = TestCluster::start();
    test.apply_change("committee change --remove 5 --byzantine-count 0");
    test.wait_for_epoch(0..5, 1);
    let output = test.run_command("cluster status --directory cluster --json").stdout;
    let report: Value = serde_json::from_str(&output).unwrap();
    assert_eq!(report["quorum"], 3, "the quorum is that of the genesis");
}

/// See `journal/added-validator-lacks-versions.md`.
#[test]
#[should_panic(expected = "the added validator lacks a peer's version")]
fn known_issue_added_validator_does_not_report_the_versions_of_its_peers() {
    let mut test = TestCluster::start();
    let (addition, _) = test.start_candidate(6);
    test.apply_change(&format!("committee change --add {addition}"));
    test.wait_for_epoch(0..7, 1);
    let deadline = Instant::now() + Duration::from_secs(10);
    let lacks_version = |peer: &Value| peer["version"].is_null();
    while fetch_status(&test, 6)["peers"].as_array().unwrap().iter().any(lacks_version) {
        assert!(Instant::now() < deadline, "the added validator lacks a peer's version");
        std::thread::sleep(Duration::from_millis(200));
    }
}

/// See `journal/reduced-committee-reads.md`.
#[test]
#[should_panic(expected = "a quorum of 3 serves no client")]
fn known_issue_bare_quorum_of_a_reduced_committee_may_serve_no_client() {
    let mut test = TestCluster::start_with_bounds(FaultBounds::new(7, 0, 3).unwrap());
    test.apply_change("committee change --remove 5 --remove 6 --silenced-count 1");
    test.wait_for_epoch(0..5, 1);
    test.kill_validators([3, 4]);
    assert_eq!(fetch_status(&test, 0)["quorum"], 3);
    let result = test.run_as(0, "balance");
    assert_eq!(result.exit_code, Some(0), "a quorum of 3 serves no client");
}
