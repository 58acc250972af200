//! Damage in the files of release 0.1.0 costs no more than it does after the upgrade.

use std::fs;

use pelham_types::{TransferId, ValidatorIndex};
use serde_json::Value;

use crate::support::{TestCluster, golden::GoldenCluster, wait_until};

#[test]
fn upgrade_restores_a_damaged_log_record_from_the_peers_and_keeps_the_ledger() {
    let mut golden = GoldenCluster::create();
    let (test, index) = (&mut golden.test, ValidatorIndex(0));
    let receipt = fs::read_to_string(test.get_path("cluster/receipts/first.json")).unwrap();
    let receipt: Value = serde_json::from_str(&receipt).unwrap();
    let id: TransferId = receipt["entry"]["instruction"]["id"].as_str().unwrap().parse().unwrap();
    let path = test.cluster.get_data_directory(index).join("log.00000000.segment");
    let mut log = fs::read(&path).unwrap();
    let offset = log.windows(16).position(|bytes| bytes == id.as_bytes()).unwrap();
    log[offset] ^= 1;
    fs::write(&path, log).unwrap();
    test.start_validators(1..6);

    // The validator stops if execution meets the damage before the scan does.
    test.spawn_validator(0, &[]);
    let mut validator = test.take_validator(0);
    let is_ready =
        |test: &TestCluster| test.fetch_page(0, "/readyz").is_some_and(|page| page.0 == 200);
    let has_stopped = wait_until("validator 0 has stopped or is ready", || {
        let has_stopped = validator.get_exit_status().is_some();
        (has_stopped || is_ready(test)).then_some(has_stopped)
    });
    if has_stopped {
        test.spawn_validator(0, &[]);
        wait_until("validator 0 is ready", || is_ready(test).then_some(()));
    }
    let text = fs::read_to_string(test.cluster.get_log_file(index)).unwrap();
    assert!(!text.contains("rebuilt from height 0") && !text.contains("log is unusable"), "{text}");
    assert!(text.contains("restored the history"), "{text}");
    test.run_command("audit --config cluster/members/0/validator.toml").expect_exit(0);
    golden.assert_payload("first", 0, 1, 0);
}
