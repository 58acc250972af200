//! A validator process that finds damage in its data directory.

#![allow(clippy::unwrap_used, reason = "a failure should fail the test")]

use std::{fs, os::unix::fs::FileExt, path::Path};

use pelham_cluster::Signal;
use pelham_types::ValidatorIndex;
use serde_json::Value;

use crate::support::{TIMEOUT, TestCluster, golden::GoldenCluster, wait_until};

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

fn overwrite_bytes(path: &Path, bytes: &[u8], offset: u64) {
    fs::File::options().write(true).open(path).unwrap().write_all_at(bytes, offset).unwrap();
}

fn damage_early_record(test: &TestCluster) {
    let path = test.cluster.get_data_directory(ValidatorIndex(0)).join("store.history.records");
    overwrite_bytes(&path, &[fs::read(&path).unwrap()[700] ^ 1], 700);
}

/// Returns the log of validator `index`.
fn wait_for_history_scan(test: &TestCluster, index: u16) -> String {
    wait_until("the history is scanned", || {
        let log = fs::read_to_string(test.cluster.get_log_file(ValidatorIndex(index)));
        log.ok().filter(|log| log.contains("scanned the local history"))
    })
}

/// Returns a cluster whose first blocks are empty, and whose validator 0 has stopped above height 140.
fn start_with_stopped_validator() -> TestCluster {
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
    test
}

#[test]
fn read_of_an_empty_block_restores_its_damaged_record() {
    let mut test = start_with_stopped_validator();
    fs::remove_file(test.cluster.get_log_file(ValidatorIndex(0))).unwrap();
    test.start_validators([0]);
    // After the scan, only the read can find the damage.
    wait_for_history_scan(&test, 0);
    damage_early_record(&test);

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
fn erased_certificates_of_release_0_3_are_restored_after_a_start() {
    let mut golden = GoldenCluster::from_release(pelham_golden::RELEASE_0_3);
    let test = &mut golden.test;
    let path = test.get_path("cluster/members/0/data/store.history.certificates");
    let audit = "audit --json --config cluster/members/0/validator.toml";
    test.start_validators(1..6);
    // In the second iteration, the certificates of later heights must not compensate for the loss.
    for height in [2, 7] {
        overwrite_bytes(&path, &[0; 56], 56 * height);
        let reason = test.run_command(audit).expect_json(1)["reason"].to_string();
        assert!(reason.contains("certificates that the checkpoint counts are missing"), "{reason}");
        test.start_validators([0]);
        wait_until("the audit passes", || {
            (test.run_command(audit).exit_code == Some(0)).then_some(())
        });
        assert!(reason.contains(&format!("at height {height} or later")), "{reason}");
        for index in 0..3 {
            let transfer =
                format!("transfer --to 1 --amount 1 --currency EUR --id {height}-{index}");
            test.run_as(0, &transfer).expect_exit(0);
        }
        let mut child = test.take_validator(0);
        child.send_signal(Signal::TERM);
        assert!(child.wait_for_exit(TIMEOUT).unwrap().success());
    }
    for index in 1..6 {
        let log = wait_for_history_scan(test, index);
        assert!(!log.contains("checked and restored"), "{log}");
    }
}

#[test]
fn damaged_record_is_restored_without_a_read() {
    let mut test = start_with_stopped_validator();
    damage_early_record(&test);
    let audit = "audit --config cluster/members/0/validator.toml";
    test.run_command(audit).expect_exit(1);
    test.start_validators([0]);
    wait_until("the audit passes", || (test.run_command(audit).exit_code == Some(0)).then_some(()));
}

#[test]
fn damaged_tail_of_the_batch_log_keeps_the_store() {
    let mut test = start_with_stopped_validator();
    let directory = test.cluster.get_data_directory(ValidatorIndex(0));
    let path = directory.join("log.00000000.segment");
    let bytes = fs::read(&path).unwrap();
    let offset = bytes.iter().rposition(|byte| *byte != 0).unwrap();
    overwrite_bytes(&path, &[bytes[offset] ^ 1], offset as u64);
    test.start_validators([0]);
    let log = fs::read_to_string(test.cluster.get_log_file(ValidatorIndex(0))).unwrap();
    assert!(log.contains("the log is unusable") && !log.contains("snapshot"), "{log}");
    assert!(directory.join("log.00000001.segment").exists());
    assert!(!directory.join("damaged-log.format").exists());
    test.run_as(0, "transfer --to 1 --amount 1 --currency EUR --id last").expect_exit(0);
    test.kill_validators(0..6);
    test.run_command("audit --config cluster/members/0/validator.toml").expect_exit(0);
}
