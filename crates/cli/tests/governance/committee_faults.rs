//! Committee changes during which a validator is stopped, restored or misconfigured.

use std::fs;

use crate::{
    OPERATOR,
    support::{TIMEOUT, TestCluster, copy_directory, wait_until},
};

/// Plans a change with `options`, reshares the key, and writes `activation.json`.
fn propose_activation(test: &TestCluster, options: &str) {
    test.require_two_operators();
    test.run_as(OPERATOR, &format!("committee change {options} --proposal plan.json"))
        .expect_exit(0);
    test.run_json("second", "approve plan.json", 0);
    test.run_as(OPERATOR, "committee activate --proposal activation.json").expect_exit(0);
}

#[test]
fn validator_that_was_replaced_while_stopped_erases_its_share_and_exits() {
    let mut test = TestCluster::start();
    let config_file = test.cluster.get_validator_config_file(2);
    let (config, keys) = (fs::read(&config_file).unwrap(), test.read_key_file(2));
    let share = test.read_secret(2, "share");
    test.kill_validators([2]);
    let (card, _) = test.start_candidate(2);
    test.apply_change(&format!("committee change --replace {card}"));
    test.wait_for_epoch(0..6, 1);

    let _successor = test.take_validator(2);
    fs::write(&config_file, config).unwrap();
    // The second start has an empty data directory.
    for _ in 0..2 {
        fs::write(test.get_path("cluster/members/2/validator.key"), &keys).unwrap();
        test.spawn_validator(2, &[]);
        assert_eq!(test.take_validator(2).wait_for_exit(TIMEOUT).unwrap().code(), Some(1));
        assert!(!test.read_key_file(2).contains(&share));
        fs::remove_dir_all(test.cluster.get_data_directory(2)).unwrap();
    }
}

#[test]
fn backup_from_before_the_first_epoch_is_no_attestation() {
    let mut test = TestCluster::start();
    let (card, _predecessor) = test.start_candidate(2);
    propose_activation(&test, &format!("--replace {card}"));
    let keys = fs::read(test.get_path("new-2/validator.key")).unwrap();
    copy_directory(&test.get_path("new-2/data"), &test.get_path("backup")).unwrap();
    test.run_json("second", "approve activation.json", 0);
    test.wait_for_epoch(0..6, 1);

    test.kill_validators(0..6);
    fs::write(test.get_path("new-2/validator.key"), keys).unwrap();
    fs::rename(test.get_path("new-2/data/epoch"), test.get_path("backup/epoch")).unwrap();
    fs::remove_dir_all(test.get_path("new-2/data")).unwrap();
    fs::rename(test.get_path("backup"), test.get_path("new-2/data")).unwrap();
    fs::remove_file(pelham_runtime::get_mirror_path(test.cluster.get_network().id, 2)).unwrap();
    test.spawn_validator(2, &[]);
    let reason = wait_until("validator 2 asks its peers", || {
        Some(test.fetch_page(2, "/readyz")?.1).filter(|text| text.contains("restart query"))
    });
    assert!(reason.contains("4 more validators"), "{reason}");
}
