//! Proposals whose content or context has changed since they were written.

use std::{
    fs,
    io::{BufRead, BufReader},
    process::Stdio,
};

use pelham_client::TransferResult;
use pelham_cluster::ChildProcess;
use pelham_types::{Outcome, ProposedAction};
use serde_json::Value;

use crate::{KEY_REFUSED, OPERATOR, support::TestCluster};

#[test]
fn pending_proposals_cannot_together_leave_no_spare_operator_key() {
    let test = TestCluster::start();
    test.require_two_operators();
    test.create_client_directory("fourth", "ceremony operator-keygen");
    let apply_proposal = |name: &str| test.run_json("second", &format!("approve {name}.json"), 0);
    let propose_change = |name: &str, options: &str| {
        test.run_as(OPERATOR, &format!("operator change {options} --proposal {name}.json"))
            .expect_exit(0)
    };
    propose_change("addition", "--add fourth/operator.json");
    apply_proposal("addition");
    let key = pelham_ceremony::load_operator_key(&test.get_path("fourth/operator.json")).unwrap();
    propose_change("threshold", "--threshold 3");
    propose_change("revocation", &format!("--revoke {key}"));
    apply_proposal("revocation");
    test.run_command("approve threshold.json --config second/client.toml")
        .expect_error(2, "3 of 3 operator keys, so that none is spare");

    propose_change("deliberate", "--threshold 3 --allow-no-spare-key");
    assert_eq!(apply_proposal("deliberate")["outcome"], "applied");
}

#[test]
fn proposal_that_is_valid_for_more_than_720_hours_is_not_signed() {
    let test = TestCluster::start();
    test.run_as(OPERATOR, "currency add CHF --proposal long.json --valid-hours 720").expect_exit(0);
    test.run_as(OPERATOR, "approve long.json --offline").expect_exit(0);
    let path = test.get_path("long.json");
    let mut file: Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    let proposal = &mut file["proposal"];
    proposal["expires_at_ms"] = (proposal["expires_at_ms"].as_u64().unwrap() + 3_600_000).into();
    proposal["approvals"] = Value::Array(Vec::new());
    fs::write(&path, file.to_string()).unwrap();
    test.run_as(OPERATOR, "approve long.json --offline").expect_error(2, "more than 720 hours");
    assert_eq!(fs::read_to_string(path).unwrap(), file.to_string());
}

#[test]
fn operator_reshares_after_a_proposal_has_rotated_its_key() {
    let test = TestCluster::start();
    test.run_as(OPERATOR, "key rotate --proposal rotation.json").expect_exit(0);
    test.apply_change("approve rotation.json");
    test.apply_change("committee change");
}

#[test]
fn pending_rename_keeps_a_name_that_changed_after_it_was_written() {
    let test = TestCluster::start();
    let rename = "member rename --member 2 --name Renamed --id rename";
    test.run_as(OPERATOR, &format!("{rename} --proposal name.json")).expect_exit(0);
    test.apply_change("member rename --member 2 --bic NEWBDEFF");
    test.apply_change("approve name.json");
    let member = &test.run_as(OPERATOR, "configuration --json").expect_json(0)["members"][2];
    assert_eq!([&member["name"], &member["bic"]], ["Renamed", "NEWBDEFF"]);
    test.apply_change("member rename --member 2 --clearing-id 555");
    test.apply_change(rename);
}

#[test]
fn no_command_leaves_the_supervisor_without_a_key() {
    let test = TestCluster::start();
    test.run_as(OPERATOR, "member revoke-key --member 5 --proposal early.json").expect_exit(0);
    test.apply_change("member revoke-key --member 4");
    test.apply_change("supervisor set --member 5");
    for change in
        ["member revoke-key --member 5", "approve early.json", "supervisor set --member 4"]
    {
        test.run_as(OPERATOR, change).expect_error(2, "the supervisor would have no key");
    }
    test.apply_change("supervisor clear");
    test.apply_change("approve early.json");
}

#[test]
fn the_receipt_and_the_proposal_of_an_operation_have_format_3() {
    let test = TestCluster::start();
    for (name, change) in
        [("rename", "member rename --member 2 --name Renamed"), ("currency", "currency add CHF")]
    {
        test.run_as(OPERATOR, &format!("{change} --proposal {name}.json")).expect_exit(0);
        test.apply_change(&format!("approve {name}.json --receipt {name}-receipt.json"));
        for file_name in [format!("{name}.json"), format!("{name}-receipt.json")] {
            let file: Value =
                serde_json::from_slice(&fs::read(test.get_path(&file_name)).unwrap()).unwrap();
            assert_eq!(file["format_version"], 3, "{file_name}");
        }
        test.run_command(&format!("verify {name}-receipt.json --genesis cluster/genesis.json"))
            .expect_exit(0);
    }
}

#[test]
fn ledger_rejects_the_second_of_two_simultaneous_changes_that_leave_no_spare_key() {
    let test = TestCluster::start();
    test.require_two_operators();
    test.create_client_directory("fourth", "ceremony operator-keygen");
    test.run_as(OPERATOR, "operator change --add fourth/operator.json --proposal addition.json")
        .expect_exit(0);
    test.run_json("second", "approve addition.json", 0);
    let key = pelham_ceremony::load_operator_key(&test.get_path("fourth/operator.json")).unwrap();
    let proposals = [format!("--revoke {key}"), "--threshold 3".into()].map(|options: String| {
        test.run_as(OPERATOR, &format!("operator change {options} --proposal change.json"))
            .expect_exit(0);
        test.run_json("second", "approve change.json --offline", 0);
        let path = test.get_path("change.json");
        let mut file: Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
        fs::remove_file(path).unwrap();
        serde_json::from_value::<ProposedAction>(file["proposal"].take()).unwrap()
    });
    // The library makes none of the checks of `approve`, which two simultaneous runs both pass.
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client =
        runtime.block_on(async { test.cluster.create_client(pelham_types::OPERATOR) }).unwrap();
    let outcomes = proposals.map(|it| match runtime.block_on(client.submit_action(&it)) {
        TransferResult::Certified(entry) => entry.get_outcome(),
        other => panic!("{other:?}"),
    });
    assert_eq!(outcomes, [Outcome::Applied, Outcome::InvalidOperation]);
}

#[test]
fn operator_change_in_the_form_of_earlier_releases_can_be_repeated() {
    let test = TestCluster::start();
    test.create_client_directory("second", "ceremony operator-keygen");
    let change = "operator change --add second/operator.json --id addition";
    let first = test.apply_change(&format!("{change} --allow-no-spare-key"));
    assert_eq!(test.apply_change(change)["height"], first["height"]);
}

#[test]
fn timing_change_keeps_the_tick_that_it_does_not_give() {
    let test = TestCluster::start();
    let genesis_tick_ms = test.cluster.get_network().genesis.timing.tick_ms;
    for (options, tick_ms) in [("3", genesis_tick_ms), ("4 --tick-ms 40", 40), ("5", 40)] {
        test.apply_change(&format!("timing set --round-trip-ms {options}"));
        let configuration = test.run_as(OPERATOR, "configuration --json").expect_json(0);
        assert_eq!(configuration["timing"]["tick_ms"], tick_ms, "{options}");
    }
}

#[test]
fn pending_revocation_covers_a_rotated_key_but_none_that_the_operators_have_installed() {
    let test = TestCluster::start();
    for member in 1..=3 {
        let revocation = format!("member revoke-key --member {member} --proposal {member}.json");
        test.run_as(OPERATOR, &revocation).expect_exit(0);
    }
    test.apply_change("member revoke-key --member 2");
    for member in 1..=2 {
        let key = test.run_as(member, "key generate").expect_exit(0).stdout;
        test.apply_change(&format!("member replace-key --member {member} --key {}", key.trim()));
        test.run_as(member, "key rotate").expect_exit(0);
        test.run_as(OPERATOR, &format!("approve {member}.json"))
            .expect_error(2, "a new key since this proposal");
        assert_eq!(test.pay_one_euro(member, 0), "settled");
    }
    // A thief can rotate the key, so a rotation must not void the proposal.
    test.run_as(3, "key rotate").expect_exit(0);
    test.apply_change("approve 3.json");
    test.run_as(3, "key rotate").expect_error(2, KEY_REFUSED);
}

#[test]
fn repeated_approval_gets_its_outcome_after_an_approvers_key_is_revoked() {
    let test = TestCluster::start();
    let funding = "fund --member 1 --amount 50 --currency EUR --id deposit --proposal deposit.json";
    test.run_as(OPERATOR, funding).expect_exit(0);
    let first = test.run_json("cluster/operator", "approve deposit.json", 0);
    test.apply_change("key rotate");
    let repeat = test.run_json("cluster/operator", "approve deposit.json", 0);
    assert_eq!([&repeat["height"], &repeat["outcome"]], [&first["height"], &first["outcome"]]);
}

#[test]
fn repeated_timing_change_gets_its_outcome_after_the_tick_has_changed() {
    let test = TestCluster::start();
    let change = "timing set --round-trip-ms 40 --id timing";
    let first = test.apply_change(change);
    test.apply_change("timing set --round-trip-ms 40 --tick-ms 333");
    assert_eq!(test.apply_change(change)["height"], first["height"]);
    let other = test.run_json("cluster/operator", "timing set --round-trip-ms 41 --id timing", 1);
    assert_eq!(other["outcome"], "conflict");
}

#[test]
fn repeated_move_is_no_conflict_after_its_validator_has_left() {
    let mut test = TestCluster::start();
    let change = "committee set-addresses --index 5 --mesh-address 127.0.0.1:1 \
                  --service-address 127.0.0.1:2 --id move";
    test.kill_validators([5]);
    let height = &test.apply_change(change)["height"];
    test.apply_change("committee change --remove 5 --byzantine-count 0");
    assert_eq!(&test.apply_change(change)["height"], height);
    let other = change.replace("127.0.0.1:2", "127.0.0.1:3");
    assert_eq!(test.run_json("cluster/operator", &other, 1)["outcome"], "conflict");
}

#[test]
fn of_overlapping_approvals_exactly_one_reports_a_new_funding() {
    let test = TestCluster::start();
    test.require_two_operators();
    for index in 0..4 {
        let options = format!("--id deposit-{index} --proposal deposit-{index}.json");
        test.run_as(OPERATOR, &format!("fund --member 1 --amount 5 --currency EUR {options}"))
            .expect_exit(0);
        let approval = format!("approve deposit-{index}.json");
        test.run_json("second", &format!("{approval} --offline"), 0);
        // Even runs with the same key are told apart.
        let commands = [0, 1, 2].map(|copy| {
            let name = format!("deposit-{index}-{copy}.json");
            fs::copy(test.get_path(&format!("deposit-{index}.json")), test.get_path(&name))
                .unwrap();
            format!("approve {name}")
        });
        let reports = std::thread::scope(|scope| {
            let runs = (commands.each_ref())
                .map(|command| scope.spawn(|| test.run_json("second", command, 0)));
            runs.map(|run| run.join().unwrap())
        });
        assert!(reports.iter().all(|report| report["outcome"] == "settled"), "{reports:?}");
        let new_count = reports.iter().filter(|report| report["already_settled"] != true).count();
        assert_eq!(new_count, 1, "{reports:?}");
        assert_eq!(test.run_json("second", &approval, 0)["already_settled"], true);
    }
}

#[test]
fn operators_watch_omits_the_markers_of_funding() {
    let test = TestCluster::start();
    let height = test.run_as(1, "balance --json").expect_json(0)["height"].as_u64().unwrap();
    let funding = "fund --member 1 --amount 5 --currency EUR";
    test.run_as(OPERATOR, &format!("{funding} --id approved --proposal file.json")).expect_exit(0);
    let expected = ["approve file.json", &format!("{funding} --id direct")]
        .map(|command| test.run_json("cluster/operator", command, 0)["id"].take());
    let arguments = format!("watch --from {} --json", height + 1);
    let mut command = test.build_client_command(OPERATOR, &arguments);
    command.stdout(Stdio::piped());
    let mut watch = ChildProcess::spawn(command).unwrap();
    let lines = BufReader::new(watch.get_child().stdout.take().unwrap()).lines();
    let ids = lines.map(|line| serde_json::from_str::<Value>(&line.unwrap()).unwrap()["id"].take());
    assert_eq!(Vec::from_iter(ids.take(2)), expected);
}
