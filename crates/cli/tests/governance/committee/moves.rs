//! Crashes, lost disks and backups after validators have moved to other addresses.

use std::{fs, net::TcpStream};

use pelham_config::{ValidatorConfig, load_genesis, save_genesis};
use pelham_types::ValidatorIndex;
use serde_json::Value;

use crate::{
    OPERATOR,
    committee::find_free_addresses,
    committee_faults::move_validator,
    support::{TestCluster, copy_directory, wait_until},
};

/// Makes the genesis address of validator `index`, in its own files, one that no machine has.
fn remove_genesis_address(test: &TestCluster, index: u16) {
    let config_file = test.cluster.get_validator_config_file(ValidatorIndex(index));
    let mut config = ValidatorConfig::load(&config_file).unwrap();
    let mut genesis = load_genesis(&config.genesis_file).unwrap();
    let member = &mut genesis.members[usize::from(index)];
    (member.mesh_address, member.service_address) =
        ("192.0.2.1:7400".into(), "192.0.2.1:7401".into());
    config.genesis_file = test.get_path("moved-genesis.json");
    save_genesis(&config.genesis_file, &genesis).unwrap();
    config.save(&config_file).unwrap();
}

#[test]
fn moved_addresses_survive_a_crash_of_all_validators() {
    let mut test = TestCluster::start();
    (3..6).for_each(|index| _ = move_validator(&mut test, index));
    test.kill_validators(0..6);
    test.start_validators(0..6);
    assert_eq!(test.pay_one_euro(0, 1), "settled");
}

#[test]
fn moved_validator_restores_a_backup_or_an_empty_disk_whether_or_not_its_old_address_exists() {
    let mut test = TestCluster::start();
    let directory = test.cluster.get_data_directory(ValidatorIndex(3));
    test.kill_validators([3]);
    copy_directory(&directory, &test.get_path("backup")).unwrap();
    test.start_validators([3]);
    move_validator(&mut test, 3);
    for (is_old_address_gone, has_backup) in [(false, true), (true, true), (true, false)] {
        test.kill_validators([3]);
        fs::remove_dir_all(&directory).unwrap();
        if has_backup {
            copy_directory(&test.get_path("backup"), &directory).unwrap();
        }
        if is_old_address_gone {
            remove_genesis_address(&test, 3);
        }
        test.spawn_validator(3, &["--recover"]);
        test.wait_for_epoch([3], 0);
    }
}

#[test]
fn download_follows_the_addresses_that_it_learns_after_its_start() {
    let mut test = TestCluster::start();
    (4..6).for_each(|index| _ = move_validator(&mut test, index));
    // Only validator 1 is at its genesis address, and the download needs two peers.
    test.kill_validators([0, 2, 3]);
    fs::remove_dir_all(test.cluster.get_data_directory(ValidatorIndex(0))).unwrap();
    test.spawn_validator(0, &[]);
    wait_until("validator 0 has finished its download", || {
        let status: Value = serde_json::from_str(&test.fetch_page(0, "/status")?.1).ok()?;
        (status["phase"] == "recovering").then_some(())
    });
}

const ROTATE_KEYS: &str =
    "validator rotate-keys --config cluster/members/3/validator.toml --card card.json";

#[test]
fn pending_key_rotation_does_not_undo_a_move() {
    let mut test = TestCluster::start();
    test.run_command(ROTATE_KEYS).expect_exit(0);
    test.run_as(OPERATOR, "committee change --replace card.json --proposal plan.json")
        .expect_exit(0);
    move_validator(&mut test, 3);
    test.run_as(OPERATOR, "approve plan.json").expect_error(2, "would move it back");
    test.apply_change("committee change --replace card.json");
    test.wait_for_epoch(0..6, 1);
}

#[test]
fn ipv6_validator_among_ipv4_ones_is_refused() {
    let test = TestCluster::start();
    let addresses = "--index 3 --mesh-address [::1]:7400 --service-address [::1]:7401";
    test.run_command(&format!(
        "validator keygen --genesis cluster/genesis.json --name New --directory new {addresses}"
    ))
    .expect_exit(0);
    for change in [&format!("set-addresses {addresses}"), "change --replace new/validator.json"] {
        test.run_as(OPERATOR, &format!("committee {change} --proposal change.json"))
            .expect_error(2, "one IP version");
    }
}

#[test]
fn running_validator_takes_new_addresses_of_its_own_machine() {
    let test = TestCluster::start();
    let [mesh, service, _] = find_free_addresses();
    test.apply_change(&format!(
        "committee set-addresses --index 3 --mesh-address {mesh} --service-address {service}"
    ));
    wait_until("validator 3 listens on its new address", || TcpStream::connect(&service).ok());
    test.wait_for_epoch([3], 0);
}

#[test]
fn empty_disk_asks_the_edited_genesis_addresses_beside_those_of_its_key_file() {
    let mut test = TestCluster::start();
    (1..6).for_each(|index| move_listed_validator(&mut test, index));
    test.apply_change("committee change");
    test.wait_for_epoch(0..6, 1);
    test.kill_validators([0]);
    (1..6).for_each(|index| move_listed_validator(&mut test, index));
    fs::remove_dir_all(test.cluster.get_data_directory(ValidatorIndex(0))).unwrap();
    test.spawn_validator(0, &[]);
    test.wait_for_epoch([0], 1);
}

/// Moves validator `index`, and puts its new addresses into the genesis file.
fn move_listed_validator(test: &mut TestCluster, index: u16) {
    let [mesh, service] = move_validator(test, index);
    let path = test.get_path("cluster/genesis.json");
    let mut genesis = load_genesis(&path).unwrap();
    let member = &mut genesis.members[usize::from(index)];
    (member.mesh_address, member.service_address) = (mesh, service);
    save_genesis(&path, &genesis).unwrap();
}

#[test]
fn applied_plan_survives_a_move_and_has_the_new_addresses() {
    let mut test = TestCluster::start();
    let rotation =
        "validator rotate-keys --config cluster/members/3/validator.toml --card card.json";
    test.run_command(rotation).expect_exit(0);
    test.run_as(OPERATOR, "committee change --replace card.json --proposal plan.json")
        .expect_exit(0);
    test.apply_change("approve plan.json");
    let [_, service] = move_validator(&mut test, 3);
    test.apply_change("committee activate");
    test.wait_for_epoch(0..6, 1);
    let report = test.run_as(OPERATOR, "committee show --json").expect_json(0);
    assert!(report["roster"].to_string().contains(&service), "{report}");
}

#[test]
fn move_to_a_malformed_or_occupied_address_is_refused() {
    let test = TestCluster::start();
    let network = test.cluster.get_network();
    let (other, [mesh, service, _]) = (&network.genesis.members[0], find_free_addresses());
    for (mesh, service, expected) in [
        ("127.0.0.1:0", &*service, "must be HOST:PORT"),
        (&mesh, "127.0.0.999:7401", "must be HOST:PORT"),
        (&other.mesh_address, &service, "belongs to another validator"),
        (&mesh, &other.service_address, "belongs to another validator"),
    ] {
        let command = format!(
            "committee set-addresses --index 3 --mesh-address {mesh} --service-address {service} \
             --proposal move.json"
        );
        test.run_as(OPERATOR, &command).expect_error(2, expected);
    }
}

#[test]
fn move_is_refused_if_its_address_has_since_been_taken_or_planned() {
    let mut test = TestCluster::start();
    let [mesh, service, _] = find_free_addresses();
    let options = format!("--mesh-address {mesh} --service-address {service}");
    let genesis = "--genesis cluster/genesis.json";
    test.run_command(&format!(
        "validator keygen {genesis} --index 6 --name New --directory new {options}"
    ))
    .expect_exit(0);
    for (name, change) in [
        ("2", format!("set-addresses --index 2 {options}")),
        ("3", format!("set-addresses --index 3 {options}")),
        ("addition", "change --add new/validator.json".into()),
        ("renewal", "change".into()),
    ] {
        test.run_as(OPERATOR, &format!("committee {change} --proposal {name}.json")).expect_exit(0);
    }
    test.kill_validators([2]);
    for applied in ["addition", "2"] {
        test.apply_change(&format!("approve {applied}.json"));
        test.run_as(OPERATOR, "approve 3.json").expect_error(2, "belongs to another validator");
        test.apply_change("approve renewal.json");
    }
}

#[test]
fn restart_for_rotated_keys_keeps_the_recover_flag_until_the_restart_check_has_passed() {
    let mut test = TestCluster::start();
    let has_recover_flag = |test: &TestCluster| {
        let process_id = test.validators[3].as_ref().unwrap().get_pid();
        fs::read_to_string(format!("/proc/{process_id}/cmdline")).unwrap().contains("--recover")
    };
    let config_file = test.cluster.get_validator_config_file(ValidatorIndex(3));
    let ValidatorConfig { data_directory: directory, key_file, .. } =
        ValidatorConfig::load(&config_file).unwrap();
    let backup = test.get_path("backup");
    test.run_command(ROTATE_KEYS).expect_exit(0);
    test.run_as(OPERATOR, "committee change --replace card.json --proposal plan.json")
        .expect_exit(0);
    test.apply_change("approve plan.json");
    test.run_as(OPERATOR, "committee activate --proposal activation.json").expect_exit(0);
    test.kill_validators([3]);
    copy_directory(&directory, &backup).unwrap();
    let key_backup = fs::read(&key_file).unwrap();
    test.spawn_validator(3, &["--recover"]);
    test.wait_for_epoch([3], 0);
    test.apply_change("approve activation.json");
    test.wait_for_epoch(0..6, 1);
    assert!(!has_recover_flag(&test));

    // Without its old address, the validator restarts before it has logged the recovery.
    let results = [false, true].map(|is_old_address_gone| {
        if is_old_address_gone {
            move_validator(&mut test, 3);
        }
        test.kill_validators([3]);
        fs::remove_dir_all(&directory).unwrap();
        copy_directory(&backup, &directory).unwrap();
        fs::write(&key_file, &key_backup).unwrap();
        if is_old_address_gone {
            remove_genesis_address(&test, 3);
        }
        test.spawn_validator(3, &["--recover"]);
        test.wait_for_epoch([3], 1);
        has_recover_flag(&test)
    });
    assert_eq!(results, [true, true]);
}

#[test]
fn revoked_key_is_refused_after_validators_have_moved() {
    let mut test = TestCluster::start();
    (3..6).for_each(|index| _ = move_validator(&mut test, index));
    test.apply_change("member revoke-key --member 1");
    test.kill_validators([0]);
    assert_eq!(test.run_as(1, "balance").exit_code, Some(2), "the revocation is not recognized");
}
