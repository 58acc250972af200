//! Validator processes whose wall clocks libfaketime has shifted (n = 6, f = 1, k = 1).

#![allow(clippy::unwrap_used, reason = "a failure should fail the test")]

use std::{path::Path, time::UNIX_EPOCH};

use pelham_client::Transfer;
use pelham_cluster::stop_children;
use pelham_iso20022::format_time;
use pelham_types::{AccountId, CurrencyCode, OPERATOR, ValidatorIndex};
use serde_json::Value;

use crate::support::{
    CommandResult, TestCluster,
    clock::{build_clock_environment, build_file_clock_environment},
    wait_until,
};

const DAY_MS: u64 = 86_400_000;

fn write_clock_offset(path: &Path, offset: &str) {
    std::fs::write(path.with_extension("new"), offset).unwrap();
    std::fs::rename(path.with_extension("new"), path).unwrap();
}

fn get_unix_time_ms() -> u64 {
    UNIX_EPOCH.elapsed().unwrap().as_millis() as u64
}

/// Waits until the metric `name` of validator `index` is within a minute of `expected_s`.
fn wait_for_metric(test: &TestCluster, index: u16, name: &str, expected_s: f64) {
    wait_until(&format!("{name} of validator {index} is near {expected_s}"), || {
        let (_, document) = test.fetch_page(index, "/metrics")?;
        let value = document.lines().find_map(|line| line.strip_prefix(name))?;
        ((value.trim().parse::<f64>().unwrap() - expected_s).abs() < 60.0).then_some(())
    });
}

/// Pays `amount` euros with a deadline in an hour, and returns the outcome.
fn pay_with_deadline(test: &TestCluster, amount: u32, expected_exit_code: i32) -> Value {
    let deadline = format_time(get_unix_time_ms() + 3_600_000);
    let arguments =
        format!("transfer --to 1 --amount {amount} --currency EUR --deadline {deadline} --json");
    test.run_as(0, &arguments).expect_json(expected_exit_code)["outcome"].clone()
}

/// Returns the amounts of the debits in member 0's statement for `range_ms`.
fn list_debits(test: &TestCluster, range_ms: std::ops::Range<u64>) -> Vec<String> {
    let (from, to) = (format_time(range_ms.start), format_time(range_ms.end));
    let result = test.run_as(0, &format!("statement --from-time {from} --to-time {to}"));
    let stdout = result.expect_exit(0).stdout;
    let debits = stdout.lines().filter(|line| line.starts_with("debit,"));
    debits.map(|line| line.split(',').nth(8).unwrap().trim_start_matches('-').into()).collect()
}

#[test]
#[ignore = "needs faketime on PATH"]
fn operators_undo_a_step_of_all_clocks_and_statements_have_each_payment_once() {
    let start_ms = get_unix_time_ms() - DAY_MS;
    let mut test = TestCluster::start();
    assert_eq!(pay_with_deadline(&test, 1, 0), "settled");
    test.kill_validators(0..6);
    // As after a reboot, no validator remembers its earlier time.
    let (network, offset_path) = (test.cluster.get_network(), test.get_path("clock-offset"));
    for index in network.bounds.iter_members() {
        std::fs::remove_file(pelham_runtime::get_clock_record_path(network.id, index)).unwrap();
    }
    write_clock_offset(&offset_path, "+1d");
    test.environment = build_file_clock_environment(&offset_path);
    test.start_validators(0..6);
    test.environment.clear();
    let wrong_s = (get_unix_time_ms() + DAY_MS) as f64 / 1000.0;
    (0..6).for_each(|index| wait_for_metric(&test, index, "pelham_ledger_time_seconds", wrong_s));
    assert_eq!(pay_with_deadline(&test, 2, 1), "expired");
    test.run_as(0, "transfer --to 1 --amount 3 --currency EUR").expect_exit(0);
    let middle_ms = get_unix_time_ms();
    assert_eq!(list_debits(&test, start_ms..middle_ms), ["1.00"]);
    let future = format_time(middle_ms + DAY_MS / 2);
    test.run_as(0, &format!("statement --to-time {future}")).expect_error(2, "ahead of the local");

    let propose_funding = |path: &str| {
        let funding = "fund --member 2 --amount 1 --currency EUR --valid-hours 1";
        test.run_as(OPERATOR.0, &format!("{funding} --id {path} --proposal {path}")).expect_exit(0);
    };
    propose_funding("before-reset.json");

    write_clock_offset(&offset_path, "+0");
    for index in 0..6 {
        wait_for_metric(&test, index, "pelham_held_clock_step_seconds", -86_400.0);
        wait_for_metric(&test, index, "pelham_clock_offset_seconds", -86_400.0);
    }
    test.run_as(OPERATOR.0, "time reset").expect_exit(0);
    (0..6).for_each(|index| wait_for_metric(&test, index, "pelham_clock_offset_seconds", 0.0));
    assert_eq!(pay_with_deadline(&test, 4, 0), "settled");
    assert_eq!(list_debits(&test, start_ms..middle_ms), ["1.00"]);
    assert_eq!(list_debits(&test, middle_ms..get_unix_time_ms()), ["3.00", "4.00"]);
    // It would be valid for 25 hours.
    test.run_as(OPERATOR.0, "approve before-reset.json").expect_error(2, "ledger time was reset");
    propose_funding("after-reset.json");
    test.run_as(OPERATOR.0, "approve after-reset.json").expect_exit(0);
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
        // The first blocks may have only clock readings from before the restart.
        let options = pelham_client::ReadOptions { validator: None, min_height: height + 6 };
        let header = client.get_header(None, options).await.unwrap().header;
        // The first transfer makes the client read the validators' clocks.
        client.submit(Transfer::new(AccountId(1), CurrencyCode(*b"EUR"), 1)).await.unwrap().await;
        (header, client.get_time_ms())
    });
    stop_children(test.validators.drain(..).flatten());
    let now_ms = get_unix_time_ms();
    for time_ms in [header.time_ms, client_time_ms] {
        assert!(time_ms.abs_diff(now_ms) < 600_000, "{time_ms} ms at {now_ms} ms");
    }
}

#[test]
#[ignore = "needs faketime on PATH"]
fn quorum_with_a_slow_and_a_fast_clock_settles_on_time() {
    let mut test = TestCluster::start();
    test.kill_validators(2..6);
    let network_id = test.cluster.get_network().id;
    for (index, offset) in [(2, "-2h"), (3, "+2h")] {
        let path = pelham_runtime::get_clock_record_path(network_id, ValidatorIndex(index));
        std::fs::remove_file(path).unwrap();
        test.environment = build_clock_environment(offset);
        test.spawn_validator(index, &[]);
    }
    test.environment.clear();
    let restarted_ms = get_unix_time_ms();
    wait_until("ledger time advances", || {
        let status: Value = serde_json::from_str(&test.fetch_page(0, "/status")?.1).ok()?;
        (status["ledger_time_ms"].as_u64()? > restarted_ms).then_some(())
    });
    assert_eq!(pay_with_deadline(&test, 1, 0), "settled");
    wait_for_metric(&test, 2, "pelham_clock_offset_seconds", -7200.0);
    wait_for_metric(&test, 3, "pelham_clock_offset_seconds", 7200.0);
}

#[test]
#[ignore = "needs faketime on PATH"]
fn client_with_a_slow_clock_pays_through_a_quorum_of_a_reduced_committee() {
    let mut test = TestCluster::start();
    test.run_as(OPERATOR.0, "committee change --remove 5 --byzantine-count 0").expect_exit(0);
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
        let mut command = test.build_client_command(OPERATOR.0, arguments);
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
        let start_ms = get_unix_time_ms();
        test.run_as(OPERATOR.0, &arguments).expect_exit(0);
        let file: Value =
            serde_json::from_slice(&std::fs::read(test.get_path(&file_name)).unwrap()).unwrap();
        let time_ms = file["proposal"]["expires_at_ms"].as_u64().unwrap() - 24 * 3_600_000;
        let expected_ms = start_ms - 2000..get_unix_time_ms() + 2000;
        assert!(expected_ms.contains(&time_ms), "{offset}: {time_ms} is outside {expected_ms:?}");
    }
}
