//! What must hold before the committee changes, and what a validator reports without its share.

use std::process::Stdio;

use pelham_cluster::Signal;
use serde_json::Value;

use crate::{
    OPERATOR,
    committee_faults::propose_activation,
    support::{CommandResult, TestCluster, wait_until},
};

#[test]
fn activation_is_refused_once_restored_key_files_have_lost_their_new_shares() {
    let mut test = TestCluster::start();
    propose_activation(&test, "");
    let approve = |test: &TestCluster, options: &str| {
        test.run_command(&format!("approve activation.json --config second/client.toml {options}"))
    };
    // q = 4 and f = 1.
    for index in [4, 5] {
        test.restore_key_backup(index);
    }
    approve(&test, "").expect_error(1, "4 validators hold their new shares, and [4, 5] do not");
    test.restore_key_backup(3);
    approve(&test, "--allow-missing-shares").expect_error(1, "the new committee needs q = 4");
    assert_eq!(test.run_json("second", "committee show", 0)["epoch"], 0);

    test.run_as(OPERATOR, "committee activate --proposal repeated.json").expect_exit(0);
    for _ in 0..2 {
        assert_eq!(test.run_json("second", "approve repeated.json", 0)["outcome"], "applied");
    }
    test.wait_for_epoch(0..6, 1);
}

#[test]
fn change_with_only_q_holders_needs_an_option_that_names_the_others() {
    let mut test = TestCluster::start();
    test.kill_validators([4, 5]);
    test.run_as(OPERATOR, "committee change --step-timeout 3")
        .expect_error(1, "fewer than q + f = 5");
    test.run_as(OPERATOR, "committee activate --step-timeout 3 --allow-missing-shares")
        .expect_error(0, "[4, 5] do not");
    test.wait_for_epoch(0..4, 1);
}

#[test]
fn validator_without_its_new_share_is_unready_and_names_the_cause() {
    let mut test = TestCluster::start();
    test.validators[3].as_mut().unwrap().send_signal(Signal::STOP);
    test.apply_change("committee change --step-timeout 3");
    test.wait_for_epoch([0, 1, 2], 1);
    test.kill_validators([4, 5]);
    test.validators[3].as_mut().unwrap().send_signal(Signal::CONT);
    let read_status = || serde_json::from_str::<Value>(&test.fetch_page(3, "/status")?.1).ok();
    wait_until("validator 3 knows epoch 1", || read_status().filter(|it| it["epoch"] == 1));
    let (code, reason) = test.fetch_page(3, "/readyz").unwrap();
    assert_eq!(code, 503, "{reason}");
    let status = wait_until("validator 3 reports that it does not vote", || {
        read_status().filter(|it| it["phase"] == "recovering" && it["voting_count"] == 0)
    });
    assert!(status["unready_reason"].as_str().unwrap().contains("share of epoch 1"), "{status}");
    assert_eq!(test.fetch_page(3, "/healthz").unwrap().0, 200);

    test.spawn_validator(4, &[]);
    test.wait_for_epoch([3], 1);
}

#[test]
fn each_of_two_concurrent_changes_reports_its_own_effect() {
    let test = TestCluster::start();
    let new_keys = [3, 4].map(|index| {
        let config = format!("--config cluster/members/{index}/validator.toml");
        let command = format!("validator rotate-keys {config} --card {index}.json --json");
        test.run_command(&command).expect_json(0)["seat"]["validator_key"].take()
    });
    let commands = [3, 4].map(|index| {
        let arguments = format!("committee change --replace {index}.json --id change-{index}");
        let mut command = test.build_client_command(OPERATOR, &arguments);
        command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()
    });
    let results = commands.map(|child| CommandResult::from(child.wait_with_output().unwrap()));
    test.wait_for_epoch(0..6, results.iter().filter(|it| it.exit_code == Some(0)).count() as u32);
    let committee = test.run_json("cluster/operator", "committee show", 0);
    for ((index, key), result) in [3, 4].into_iter().zip(new_keys).zip(results) {
        let is_replaced = committee["roster"]["seats"][index]["validator_key"] == key;
        assert_eq!(result.exit_code == Some(0), is_replaced, "{result:#?}");
    }
}

#[test]
fn repeated_change_is_a_conflict_if_its_id_has_activated_another_plan() {
    let mut test = TestCluster::start();
    test.run_command(
        "validator rotate-keys --config cluster/members/3/validator.toml --card 3.json",
    )
    .expect_exit(0);
    let change = "committee change --replace 3.json --id decision --step-timeout 3";
    test.kill_validators([4, 5]);
    test.run_as(OPERATOR, change).expect_error(1, "the committee is unchanged");
    test.start_validators([4, 5]);
    test.run_as(OPERATOR, "committee change --proposal other.json").expect_exit(0);
    test.apply_change("approve other.json");
    test.apply_change("committee activate --id decision");
    assert_eq!(test.run_json("cluster/operator", change, 1)["outcome"], "conflict");
    test.wait_for_epoch(0..6, 1);
    test.apply_change("committee change");
    assert_eq!(test.run_json("cluster/operator", change, 1)["outcome"], "conflict");
}

#[test]
fn additions_that_would_stop_settlement_are_refused_and_smaller_ones_do_not_stop_it() {
    let mut test = TestCluster::start();
    let options = [6, 7, 8].map(|index| format!("--add {}", test.start_candidate(index).0));
    test.run_as(OPERATOR, &format!("committee change {}", options.join(" ")))
        .expect_error(2, "add fewer at a time");
    test.apply_change(&format!("committee change {}", options[..2].join(" ")));
    test.kill_validators(6..9);
    assert_eq!(test.pay_one_euro(0, 1), "settled");
}
