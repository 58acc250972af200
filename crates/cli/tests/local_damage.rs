//! A validator process that finds damage in its data directory.

#![allow(clippy::unwrap_used, reason = "a failure should fail the test")]

mod support;

use std::fs;

use pelham_cluster::Signal;
use pelham_types::ValidatorIndex;
use serde_json::Value;
use support::{TIMEOUT, TestCluster, golden::GoldenCluster, wait_until};

fn fetch_status(test: &TestCluster, index: u16) -> Option<Value> {
    serde_json::from_str(&test.fetch_page(index, "/status")?.1).ok()
}

#[test]
fn validator_without_an_archive_reserves_the_space_for_a_catalog() {
    let mut test = TestCluster::create();
    test.spawn_validator(0, &[]);
    let path = test.cluster.get_data_directory(ValidatorIndex(0)).join("archive.reserve");
    wait_until("the reserve exists", || fs::metadata(&path).ok().filter(|file| file.len() > 0));
}

#[test]
fn damaged_old_log_record_fails_readiness_until_the_peers_have_replaced_it() {
    let mut test = TestCluster::start();
    let log_file = test.cluster.get_data_directory(ValidatorIndex(0)).join("log.00000000.segment");
    fs::write(test.get_path("payload"), [7; 3000]).unwrap();
    let transfer = "transfer --to 1 --amount 1 --currency EUR --json --id";
    let settled = test.run_as(0, &format!("{transfer} old --payload payload")).expect_json(0);
    let (id, height) =
        (pelham_types::derive_transfer_id("old"), settled["height"].as_u64().unwrap());
    // A restart replays the log of the last heights, and reads the batches of 64.
    for index in 0.. {
        test.run_as(0, &format!("{transfer} later-{index}")).expect_exit(0);
        if fetch_status(&test, 0).unwrap()["certified_height"].as_u64().unwrap() > height + 130 {
            break;
        }
    }
    let mut child = test.take_validator(0);
    child.send_signal(Signal::TERM);
    assert!(child.wait_for_exit(TIMEOUT).unwrap().success());
    let mut bytes = fs::read(&log_file).unwrap();
    let offsets =
        Vec::from_iter((0..bytes.len()).filter(|x| bytes[*x..].starts_with(id.as_bytes())));
    offsets.into_iter().for_each(|offset| bytes[offset] ^= 1);
    fs::write(&log_file, bytes).unwrap();
    test.start_validators([0]);

    // Without a quorum no checkpoint follows, so the restoration waits.
    test.kill_validators(3..6);
    let read_block = format!("block {height} --validator 0");
    let has_restored = || {
        let log = fs::read_to_string(test.cluster.get_log_file(ValidatorIndex(0))).unwrap();
        log.contains("restored the history")
    };
    wait_until("the damage is reported", || {
        test.run_as(0, &format!("{read_block} --timeout 3"));
        let status = fetch_status(&test, 0)?;
        let is_reported = status["damaged_file_count"] == 1
            && (&status["is_ready"], &status["is_repaired"]) == (&false.into(), &false.into());
        // It needs none if the last height happens to have one.
        (is_reported || has_restored()).then_some(())
    });
    test.start_validators(3..6);
    test.cluster.wait_until_ready([ValidatorIndex(0)], TIMEOUT).unwrap();
    test.run_as(0, &read_block).expect_exit(0);
    test.kill_validators(0..6);
    let audit = test.run_command("audit --json --config cluster/members/0/validator.toml");
    assert_eq!(audit.expect_json(0)["valid"], true);
}

#[test]
fn read_of_an_empty_block_restores_its_damaged_record() {
    let mut test = TestCluster::start();
    let fetch_height = || fetch_status(&test, 0)?["certified_height"].as_u64();
    wait_until("8 empty blocks are certified", || fetch_height().filter(|height| *height >= 8));
    // A restart replays the log of the last heights, and reads the batches of 64.
    for index in (0..).take_while(|_| fetch_height().unwrap() < 140) {
        let transfer = format!("transfer --to 1 --amount 1 --currency EUR --id later-{index}");
        test.run_as(0, &transfer).expect_exit(0);
    }
    let mut child = test.take_validator(0);
    child.send_signal(Signal::TERM);
    assert!(child.wait_for_exit(TIMEOUT).unwrap().success());
    let path = test.cluster.get_data_directory(ValidatorIndex(0)).join("store.history.records");
    let mut bytes = fs::read(&path).unwrap();
    bytes[700] ^= 1;
    fs::write(&path, bytes).unwrap();
    test.start_validators([0]);

    let run_audit = || {
        let audit = test.run_command("audit --json --config cluster/members/0/validator.toml");
        serde_json::from_str::<Value>(&audit.stdout).ok()
    };
    let verdict = wait_until("the audit has a verdict", run_audit);
    let (_, text) = verdict["reason"].as_str().unwrap().rsplit_once("height ").unwrap();
    let height = text.strip_suffix(" is unreadable").unwrap();
    let block = test.run_as(0, &format!("block {height} --validator 0 --json")).expect_json(0);
    assert_eq!(block["transfers"], serde_json::json!([]));
    wait_until("the audit passes", || (run_audit()?["valid"] == true).then_some(()));
}

/// A record of release 0.3.0 lacks `has_certificate_slot`, so only the checkpoint's count shows the loss.
#[test]
#[should_panic(expected = "certificates that the checkpoint counts are missing")]
fn known_issue_audit_does_not_locate_an_erased_certificate_of_release_0_3() {
    let golden = GoldenCluster::from_release(pelham_golden::RELEASE_0_3);
    let path = golden.test.get_path("cluster/members/0/data/store.history.certificates");
    let mut bytes = fs::read(&path).unwrap();
    bytes[56 * 2..56 * 5].fill(0);
    fs::write(&path, bytes).unwrap();
    let audit = golden.test.run_command("audit --json --config cluster/members/0/validator.toml");
    let reason = audit.expect_json(1)["reason"].to_string();
    assert!(reason.contains("slot of height 2 is erased"), "{reason}");
}
