//! Committee changes during which a validator is stopped, restored or misconfigured.

use std::{
    fs,
    net::{TcpListener, TcpStream, UdpSocket},
    os::unix::fs::{MetadataExt, chown},
};

use pelham_cluster::ChildProcess;
use pelham_config::ValidatorConfig;
use pelham_types::ValidatorIndex;
use serde_json::Value;

use crate::{
    OPERATOR,
    committee::find_free_addresses,
    support::{TIMEOUT, TestCluster, copy_directory, wait_until},
};

/// Plans a change with `options`, reshares the key, and writes `activation.json`.
pub fn propose_activation(test: &TestCluster, options: &str) {
    test.require_two_operators();
    test.run_as(OPERATOR, &format!("committee change {options} --proposal plan.json"))
        .expect_exit(0);
    test.run_json("second", "approve plan.json", 0);
    test.run_as(OPERATOR, "committee activate --proposal activation.json").expect_exit(0);
}

/// Restarts validator `index` at new mesh and service addresses, and returns them.
pub fn move_validator(test: &mut TestCluster, index: u16) -> [String; 2] {
    let [mesh, service, _] = find_free_addresses();
    let report = test.apply_change(&format!(
        "committee set-addresses --index {index} --mesh-address {mesh} --service-address {service}"
    ));
    wait_until("the validator has executed the change", || {
        let status: Value = serde_json::from_str(&test.fetch_page(index, "/status")?.1).ok()?;
        (status["executed_height"].as_u64()? >= report["height"].as_u64()?).then_some(())
    });
    pelham_cluster::stop_children([test.take_validator(index)]);
    test.start_validators([index]);
    TcpStream::connect(&service).unwrap();
    [mesh, service]
}

#[test]
fn validator_that_was_replaced_while_stopped_erases_its_share_and_exits() {
    let mut test = TestCluster::start();
    let config_file = test.cluster.get_validator_config_file(ValidatorIndex(2));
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
        fs::remove_dir_all(test.cluster.get_data_directory(ValidatorIndex(2))).unwrap();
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
    fs::remove_file(pelham_runtime::get_mirror_path(
        test.cluster.get_network().id,
        ValidatorIndex(2),
    ))
    .unwrap();
    test.spawn_validator(2, &[]);
    let reason = wait_until("validator 2 asks its peers", || {
        Some(test.fetch_page(2, "/readyz")?.1).filter(|text| text.contains("restart query"))
    });
    assert!(reason.contains("4 more validators"), "{reason}");
}

const ROTATE_KEYS: &str =
    "validator rotate-keys --config cluster/members/1/validator.toml --card card.json";

#[test]
fn validator_that_was_stopped_during_its_key_rotation_rejoins() {
    let mut test = TestCluster::start();
    test.run_command(ROTATE_KEYS).expect_exit(0);
    propose_activation(&test, "--replace card.json");
    test.kill_validators([1]);
    test.run_json("second", "approve activation.json", 0);
    test.wait_for_epoch([0, 2, 3, 4, 5], 1);
    test.spawn_validator(1, &[]);
    test.wait_for_epoch([1], 1);
}

#[test]
fn successor_that_exits_at_the_handover_needs_only_a_restart_and_can_move() {
    let mut test = TestCluster::start();
    let (card, _predecessor) = test.start_candidate(2);
    test.kill_validators([2, 4, 5]);
    let config =
        ValidatorConfig::load(&test.cluster.get_validator_config_file(ValidatorIndex(2))).unwrap();
    let status_socket = TcpListener::bind(config.status_address).unwrap();
    test.spawn_validator(2, &[]);
    assert_eq!(test.take_validator(2).wait_for_exit(TIMEOUT).unwrap().code(), Some(1));
    drop(status_socket);
    // Until its `exec`, a child of another test holds a copy of each socket.
    wait_until("the status port is free", || TcpListener::bind(config.status_address).ok());

    let content: Value = serde_json::from_slice(&fs::read(test.get_path(&card)).unwrap()).unwrap();
    let mesh_address = content["seat"]["addresses"]["mesh_address"].as_str().unwrap();
    let mesh_socket = UdpSocket::bind(mesh_address).unwrap();
    test.spawn_validator(2, &[]);
    // The receipt may be unavailable until the successor votes.
    let arguments =
        format!("committee change --replace {card} --timeout 90 --allow-missing-shares");
    let change = ChildProcess::spawn(test.build_client_command(OPERATOR, &arguments));
    assert_eq!(test.take_validator(2).wait_for_exit(TIMEOUT).unwrap().code(), Some(1));
    drop(mesh_socket);
    wait_until("the mesh port is free", || UdpSocket::bind(mesh_address).ok());
    test.start_validators([2]);
    assert_eq!(change.unwrap().wait_for_exit(TIMEOUT).unwrap().code(), Some(0));
    assert_eq!(test.pay_one_euro(0, 1), "settled");

    move_validator(&mut test, 2);
}

#[test]
fn share_is_recovered_from_peers_that_have_moved_within_the_epoch() {
    let mut test = TestCluster::start();
    for index in [4, 5] {
        move_validator(&mut test, index);
    }
    test.assert_share_is_recovered(1, 0);
}

#[test]
fn replaced_client_key_is_found_although_too_few_validators_can_refuse_the_old_one() {
    let mut test = TestCluster::start();
    let new_key = test.run_as(0, "key generate").stdout.trim().to_owned();
    test.apply_change(&format!("member replace-key --member 0 --key {new_key}"));
    for index in [4, 5] {
        move_validator(&mut test, index);
    }
    test.kill_validators([0, 1]);
    assert_eq!(test.pay_one_euro(0, 1), "settled");
}

#[test]
#[ignore = "needs root"]
fn key_rotation_by_root_keeps_the_owner_of_the_key_file() {
    let test = TestCluster::create();
    let key_file = test.get_path("cluster/members/1/validator.key");
    chown(&key_file, Some(4321), Some(4321)).unwrap();
    test.run_command(ROTATE_KEYS).expect_exit(0);
    let metadata = fs::metadata(key_file).unwrap();
    assert_eq!((metadata.uid(), metadata.gid()), (4321, 4321));
}
