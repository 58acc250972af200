//! Commands and the status after validators were added or removed.

use std::{
    fs,
    time::{Duration, Instant},
};

use pelham_types::{FaultBounds, ValidatorIndex};
use serde_json::{Value, json};

use crate::{
    OPERATOR,
    support::{TIMEOUT, TestCluster, wait_until},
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
    fs::remove_file(test.get_path("cluster/members/2/validator.key")).unwrap();
    test.run_command("cluster start --directory cluster").expect_error(1, "validator 2 has exited");
}

#[test]
fn cluster_status_has_the_quorum_of_a_reduced_committee_also_while_it_is_stopped() {
    let mut test = TestCluster::start();
    test.apply_change("committee change --remove 5 --byzantine-count 0");
    test.wait_for_epoch(0..5, 1);
    test.kill_validators([3, 4]);
    let arguments = "cluster status --directory cluster --json";
    let report = wait_until("three validators are a quorum", || {
        Some(test.run_command(arguments)).filter(|result| result.exit_code == Some(0))
    });
    assert_eq!(report.expect_json(0)["ready_count"], 3);
    test.kill_validators(0..3);
    let report = test.run_command(arguments).expect_json(1);
    assert_eq!((&report["quorum"], report["validators"].as_array().unwrap().len()), (&3.into(), 5));
}

#[test]
fn cluster_commands_count_the_validators_that_run_from_other_directories() {
    let mut test = TestCluster::start();
    let config_files = [5, 6].map(|it| test.cluster.get_validator_config_file(ValidatorIndex(it)));
    let replaced_config = fs::read(&config_files[0]).unwrap();
    let ((replacement, replaced), (addition, _)) =
        (test.start_candidate(5), test.start_candidate(6));
    test.apply_change(&format!("committee change --replace {replacement} --add {addition}"));
    test.wait_for_epoch(0..7, 1);
    replaced.unwrap().wait_for_exit(TIMEOUT).unwrap();
    // `start_candidate` has put the new validators into the cluster's directory.
    fs::write(&config_files[0], replaced_config).unwrap();
    fs::remove_file(&config_files[1]).unwrap();
    test.run_command("cluster start --directory cluster").expect_exit(0);

    test.kill_validators([3, 4]);
    let arguments = "cluster status --directory cluster --json";
    let wait_for_exit_code = |test: &TestCluster, exit_code| {
        let result = wait_until("the status has the expected exit code", || {
            Some(test.run_command(arguments)).filter(|result| result.exit_code == Some(exit_code))
        });
        result.expect_json(exit_code)
    };
    let report = wait_for_exit_code(&test, 0);
    assert_eq!((&report["ready_count"], &report["quorum"]), (&5.into(), &5.into()));
    let expected = json!([{"index": 5, "is_voting": true}, {"index": 6, "is_voting": true}]);
    assert_eq!(report["external_validators"], expected);
    test.kill_validators([6]);
    wait_for_exit_code(&test, 1);
}

#[test]
fn added_validator_reports_the_versions_of_its_peers() {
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

#[test]
fn bare_quorum_of_a_reduced_committee_serves_clients_and_fewer_validators_do_not() {
    let mut test = TestCluster::start_with_bounds(FaultBounds::new(7, 0, 3).unwrap());
    test.apply_change("committee change --remove 5 --remove 6 --silenced-count 1");
    test.wait_for_epoch(0..5, 1);
    test.kill_validators([3, 4]);
    assert_eq!(fetch_status(&test, 0)["quorum"], 3);
    let result = test.run_as(0, "balance");
    assert_eq!(result.exit_code, Some(0), "a quorum of 3 serves no client");
    assert_eq!(test.pay_one_euro(0, 1), "settled");
    std::fs::write(test.get_path("a.csv"), "id,creditor,amount,currency\nPAY-A,1,1,EUR\n").unwrap();
    test.run_as(0, "submit a.csv").expect_exit(0);
    let has_entry = tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = test.cluster.create_client(pelham_types::AccountId(0)).unwrap();
        client.has_entry(pelham_types::TransferId::from_u128(1)).await
    });
    assert!(!has_entry.unwrap());
    test.kill_validators([2]);
    test.run_as(0, "balance --timeout 3").expect_exit(3);
}

#[test]
fn bare_quorum_with_an_added_validator_serves_clients_and_fewer_validators_do_not() {
    let mut test = TestCluster::start_with_bounds(FaultBounds::new(7, 0, 3).unwrap());
    let (addition, _) = test.start_candidate(7);
    test.apply_change(&format!("committee change --remove 6 --add {addition} --silenced-count 2"));
    test.wait_for_epoch([0, 1, 2, 3, 4, 5, 7], 1);
    test.kill_validators([3, 4, 5]);
    assert_eq!(fetch_status(&test, 0)["quorum"], 4);
    test.run_as(0, "balance").expect_exit(0);
    assert_eq!(test.pay_one_euro(0, 1), "settled");
    let lookup = test.run_as(0, "lookup NEVER-SENT").expect_exit(3);
    assert!(lookup.stdout.contains("has no outcome up to height"), "{lookup:?}");
    let has_entry = tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = test.cluster.create_client(pelham_types::AccountId(0)).unwrap();
        client.has_entry(pelham_types::TransferId::from_u128(1)).await
    });
    assert!(!has_entry.unwrap());
    test.kill_validators([7]);
    test.run_as(0, "balance --timeout 3").expect_exit(3);
}
