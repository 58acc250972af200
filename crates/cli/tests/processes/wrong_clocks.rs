//! Validator processes whose wall clocks libfaketime has shifted (n = 6, f = 1, k = 1).

#![allow(clippy::unwrap_used, reason = "a failure should fail the test")]

use std::{process::Command, time::UNIX_EPOCH};

use pelham_client::Transfer;
use pelham_cluster::stop_children;
use pelham_types::{AccountId, CurrencyCode};
use serde_json::Value;

use crate::support::{CommandResult, TestCluster, wait_until};

/// Returns the variables that shift the wall clock by `offset`, such as `+1d`.
fn build_clock_environment(offset: &str) -> Vec<(String, String)> {
    let output =
        Command::new("faketime").args(["-m", "-f", "+0", "printenv", "LD_PRELOAD"]).output();
    let library = String::from_utf8(output.unwrap().stdout).unwrap();
    [("LD_PRELOAD", library.trim()), ("FAKETIME", offset), ("FAKETIME_DONT_FAKE_MONOTONIC", "1")]
        .map(|(name, value)| (name.into(), value.into()))
        .into()
}

#[test]
#[ignore = "needs faketime on PATH"]
fn restart_of_all_validators_during_a_clock_step_moves_neither_ledger_time_nor_deadlines() {
    let mut test = TestCluster::start();
    let network = test.cluster.get_network();
    for index in network.bounds.iter_members() {
        let path = pelham_runtime::get_clock_record_path(network.id, index);
        wait_until("each validator has recorded its time", || {
            std::fs::read(&path).ok().filter(|bytes| bytes.iter().any(|byte| *byte != 0))
        });
    }
    test.kill_validators(0..6);
    test.environment = build_clock_environment("+1d");
    test.start_validators(0..6);
    let (header, client_time_ms) = tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = test.cluster.create_client(AccountId(0)).unwrap();
        let height = client.get_header(None, Default::default()).await.unwrap().header.height;
        // The next two blocks may have been proposed before the restart.
        let options = pelham_client::ReadOptions { validator: None, min_height: height + 3 };
        let header = client.get_header(None, options).await.unwrap().header;
        // The first transfer makes the client read the validators' clocks.
        client.submit(Transfer::new(AccountId(1), CurrencyCode(*b"EUR"), 1)).await.unwrap().await;
        (header, client.get_time_ms())
    });
    stop_children(test.validators.drain(..).flatten());
    let now_ms = UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    for time_ms in [header.time_ms, client_time_ms] {
        assert!(time_ms.abs_diff(now_ms) < 600_000, "{time_ms} ms at {now_ms} ms");
    }
}

#[test]
#[ignore = "needs faketime on PATH"]
fn validator_that_starts_with_a_slow_clock_is_not_voting_until_that_is_corrected() {
    let mut test = TestCluster::start();
    let wait_for_state = |test: &TestCluster, expected: &str| {
        for observer in [0, 5] {
            wait_until(&format!("validator {observer} shows validator 5 as {expected}"), || {
                let status: Value =
                    serde_json::from_str(&test.fetch_page(observer, "/status")?.1).ok()?;
                (status["peers"][5]["state"] == expected).then_some(())
            });
        }
    };
    test.kill_validators([5]);
    test.environment = build_clock_environment("-1h");
    test.spawn_validator(5, &[]);
    wait_until("/readyz names the clock", || {
        test.fetch_page(5, "/readyz").filter(|(code, body)| *code == 503 && body.contains("clock"))
    });
    wait_for_state(&test, "not_voting");

    stop_children([test.take_validator(5)]);
    test.environment.clear();
    test.start_validators([5]);
    wait_for_state(&test, "voting");
}

#[test]
#[ignore = "needs faketime on PATH"]
fn client_with_a_slow_clock_pays_through_a_quorum_of_a_reduced_committee() {
    let mut test = TestCluster::start();
    test.run_as(pelham_types::OPERATOR.0, "committee change --remove 5 --byzantine-count 0")
        .expect_exit(0);
    for index in 0..5 {
        wait_until(&format!("validator {index} is ready in epoch 1"), || {
            let status: Value = serde_json::from_str(&test.fetch_page(index, "/status")?.1).ok()?;
            (status["epoch"] == 1 && test.fetch_page(index, "/readyz")?.0 == 200).then_some(())
        });
    }
    test.kill_validators([3, 4]);
    test.environment = build_clock_environment("-60");
    test.run_as(0, "transfer --to 1 --amount 1 --currency EUR").expect_exit(0);
}

#[test]
#[ignore = "needs faketime on PATH"]
fn operator_with_a_fast_clock_signs_no_proposal_that_is_valid_for_more_than_720_hours() {
    let test = TestCluster::start();
    let run_with_offset = |offset: &str, arguments: &str| {
        let mut command = test.build_client_command(pelham_types::OPERATOR.0, arguments);
        CommandResult::from(command.envs(build_clock_environment(offset)).output().unwrap())
    };
    run_with_offset("+0", "currency add CHF --proposal edited.json").expect_exit(0);
    for offset in ["-400d", "+400d"] {
        run_with_offset(offset, "approve edited.json --offline").expect_exit(0);
    }
    let path = test.get_path("edited.json");
    let mut file: Value = serde_json::from_slice(&std::fs::read(&path).unwrap()).unwrap();
    let expires_at_ms = &mut file["proposal"]["expires_at_ms"];
    *expires_at_ms = (expires_at_ms.as_u64().unwrap() + 400 * 86_400_000).into();
    file["proposal"]["approvals"] = Value::Array(Vec::new());
    std::fs::write(&path, file.to_string()).unwrap();
    run_with_offset("+400d", "approve edited.json --offline")
        .expect_error(2, "more than 720 hours");
    assert_eq!(std::fs::read_to_string(path).unwrap(), file.to_string());
}

#[test]
#[ignore = "needs faketime on PATH"]
fn wrong_local_clock_does_not_change_the_validity_of_a_proposal() {
    let mut test = TestCluster::start();
    for offset in ["+10d", "+400d", "-10d"] {
        let file_name = format!("offset{offset}.json");
        test.environment = build_clock_environment(offset);
        let arguments = format!("currency add CHF --proposal {file_name} --valid-hours 24");
        let get_unix_time_ms = || UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
        let start_ms = get_unix_time_ms();
        test.run_as(pelham_types::OPERATOR.0, &arguments).expect_exit(0);
        let file: Value =
            serde_json::from_slice(&std::fs::read(test.get_path(&file_name)).unwrap()).unwrap();
        let time_ms = file["proposal"]["expires_at_ms"].as_u64().unwrap() - 24 * 3_600_000;
        let expected_ms = start_ms - 2000..get_unix_time_ms() + 2000;
        assert!(expected_ms.contains(&time_ms), "{offset}: {time_ms} is outside {expected_ms:?}");
    }
}
