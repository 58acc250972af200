//! Network restarts around a committee change (n = 6, q = 4).

use std::{fs, path::PathBuf, process::Stdio, time::Duration};

use pelham_types::ValidatorIndex;
use serde_json::Value;

use crate::{
    committee_faults::propose_activation,
    committee_interactions::run_restart_step,
    support::{TestCluster, copy_directory, wait_until},
};

fn get_data_directory(test: &TestCluster, index: u16) -> PathBuf {
    test.cluster.get_data_directory(ValidatorIndex(index))
}

/// Runs the command three times on each of `indexes`, and expects the last runs to succeed.
fn restart_network(test: &TestCluster, indexes: [u16; 6], options: &str) {
    for index in indexes.repeat(2) {
        let result = run_restart_step(test, index, options);
        assert!(matches!(result.exit_code, Some(0 | 3)), "{result:#?}");
    }
    for index in indexes {
        run_restart_step(test, index, options).expect_exit(0);
    }
}

#[test]
fn key_files_alone_prove_the_epoch_to_survivors_that_missed_the_handover() {
    let mut test = TestCluster::start();
    propose_activation(&test, "");
    test.kill_validators([4, 5]);
    test.run_json("second", "approve activation.json --allow-missing-shares --step-timeout 3", 0);
    test.wait_for_epoch(0..4, 1);
    let transfer = "transfer --to 1 --amount 1 --currency EUR --id before --json";
    let height = test.run_as(0, transfer).expect_json(0)["height"].take();
    test.kill_validators(0..4);
    (0..3).for_each(|index| fs::remove_dir_all(get_data_directory(&test, index)).unwrap());
    fs::remove_file(get_data_directory(&test, 3).join("epoch")).unwrap();

    // Validators 4 and 5 first report in epoch 0, and their logs must still count as intact.
    restart_network(&test, [4, 5, 0, 1, 2, 3], "");
    let stale = "validator restart-network --directory exchange --incident flood \
                 --config cluster/members/3/validator.toml";
    test.run_command(stale).expect_error(2, "is for the incident \"fire\"");
    test.start_validators(0..6);
    assert_eq!(test.run_as(0, "lookup before --json").expect_json(0)["height"], height);
    assert_eq!(test.pay_one_euro(0, 1), "settled");
}

#[test]
fn network_that_restarts_between_the_boundary_and_the_handover_enters_the_new_epoch() {
    let mut test = TestCluster::start();
    propose_activation(&test, "");
    // A validator exits when it cannot store the proof.
    let obstacles = [0, 1, 2, 3, 4, 5].map(|it| get_data_directory(&test, it).join("epoch.tmp"));
    obstacles.iter().for_each(|path| fs::create_dir(path).unwrap());
    let mut command = crate::support::build_command_in(
        &test.get_path(""),
        "approve activation.json --config second/client.toml",
    );
    let mut approval = command.stdin(Stdio::null()).stdout(Stdio::null()).spawn().unwrap();
    wait_until("a validator has certified the boundary", || {
        test.validators.iter_mut().flatten().find_map(|it| it.wait_for_exit(Duration::ZERO))
    });
    test.kill_validators(0..6);
    approval.kill().and_then(|()| approval.wait()).unwrap();
    obstacles.iter().for_each(|path| fs::remove_dir(path).unwrap());
    (0..2).for_each(|index| fs::remove_dir_all(get_data_directory(&test, index)).unwrap());

    restart_network(&test, [0, 1, 2, 3, 4, 5], "--receipts-complete");
    (0..6).for_each(|index| test.spawn_validator(index, &[]));
    test.wait_for_epoch(0..6, 1);
    assert_eq!(test.pay_one_euro(0, 1), "settled");
}

#[test]
fn key_file_of_an_earlier_release_gets_the_proof_of_its_epoch() {
    let mut test = TestCluster::start();
    test.apply_change("committee change");
    test.wait_for_epoch([0], 1);
    test.kill_validators([0]);
    let read_file =
        |test: &TestCluster| serde_json::from_str::<Value>(&test.read_key_file(0)).unwrap();
    let (current, mut earlier) = (read_file(&test), read_file(&test));
    assert_eq!(current["format_version"], 2);
    earlier["format_version"] = 1.into();
    earlier["secret"].as_object_mut().unwrap().remove("epoch_proof").unwrap();
    fs::write(test.get_path("cluster/members/0/validator.key"), earlier.to_string()).unwrap();
    test.start_validators([0]);
    assert!(read_file(&test) == current, "the key file differs");
}

#[test]
fn backups_from_before_a_change_restart_the_network_only_beside_a_later_one() {
    let mut test = TestCluster::start();
    test.kill_validators(0..6);
    let get_backup = |test: &TestCluster, index| test.get_path(&format!("backup-{index}"));
    for index in 0..6 {
        copy_directory(&get_data_directory(&test, index), &get_backup(&test, index)).unwrap();
    }
    test.start_validators(0..6);
    test.apply_change("committee change");
    test.wait_for_epoch(0..6, 1);
    pelham_cluster::stop_children([test.take_validator(5)]);
    test.kill_validators(0..5);
    fs::rename(get_data_directory(&test, 5), test.get_path("later")).unwrap();
    for index in 0..6 {
        _ = fs::remove_dir_all(get_data_directory(&test, index));
        copy_directory(&get_backup(&test, index), &get_data_directory(&test, index)).unwrap();
    }
    let read_key_files =
        |test: &TestCluster| Vec::from_iter((0..6).map(|it| test.read_key_file(it)));
    let key_files = read_key_files(&test);
    for index in 0..5 {
        run_restart_step(&test, index, "--receipts-complete").expect_exit(3);
    }
    for index in (0..6).rev() {
        run_restart_step(&test, index, "--receipts-complete")
            .expect_error(1, "a backup from after that change");
    }
    assert!(read_key_files(&test) == key_files, "the refusal has changed a key file");

    fs::remove_dir_all(test.get_path("exchange")).unwrap();
    fs::remove_dir_all(get_data_directory(&test, 5)).unwrap();
    fs::rename(test.get_path("later"), get_data_directory(&test, 5)).unwrap();
    restart_network(&test, [0, 1, 2, 3, 4, 5], "--receipts-complete");
    test.start_validators(0..6);
    assert_eq!(test.pay_one_euro(0, 1), "settled");
}
