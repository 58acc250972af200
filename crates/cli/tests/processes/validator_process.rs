//! Stopping, killing, wiping and misconfiguring real validator processes.

use std::{fs, os::unix::fs::PermissionsExt};

use pelham_cluster::Signal;
use pelham_config::{ValidatorConfig, load_genesis, save_genesis};
use pelham_types::ValidatorIndex;

use crate::support::{TIMEOUT, TestCluster, copy_directory};

const PAY: &str = "transfer --to 1 --amount 7.25 --currency EUR --json";
const RUN_VALIDATOR_0: &str = "validator run --config cluster/members/0/validator.toml";

fn stop_validator(test: &mut TestCluster, index: u16) {
    let mut validator = test.take_validator(index);
    validator.send_signal(Signal::TERM);
    assert_eq!(validator.wait_for_exit(TIMEOUT).and_then(|status| status.code()), Some(0));
}

#[test]
fn receipts_and_payloads_survive_sigkill_of_all_validators() {
    let mut test = TestCluster::start();
    fs::write(test.get_path("sent"), "a payload".repeat(300)).unwrap();
    let pay = format!("{PAY} --id first --payload sent");
    let transfer = test.run_as(0, &pay).expect_json(0);
    test.kill_validators(0..6);
    test.start_validators(0..6);
    for index in 0..6 {
        let lookup = format!("lookup first --json --validator {index} --payload copy{index}");
        assert_eq!(test.run_as(0, &lookup).expect_json(0), transfer);
        let copy = fs::read_to_string(test.get_path(&format!("copy{index}"))).unwrap();
        assert_eq!(copy, "a payload".repeat(300));
    }
    let mut repeat = test.run_as(0, &pay).expect_json(0);
    assert_eq!(repeat.as_object_mut().unwrap().remove("already_settled"), Some(true.into()));
    assert_eq!(repeat, transfer);
    assert_eq!(test.run_as(0, "balance --json").expect_json(0)["balances"]["EUR"], "999992.75");
}

#[test]
fn outcome_is_unknown_without_a_quorum_and_settles_once_afterwards() {
    let mut test = TestCluster::start();
    test.kill_validators(0..2);
    test.run_as(0, PAY).expect_exit(0);
    test.validators[2].as_mut().unwrap().send_signal(Signal::STOP);
    let pay = format!("{PAY} --id delayed");
    assert_eq!(test.run_as(0, &format!("{pay} --timeout 2")).expect_json(3)["outcome"], "unknown");
    test.validators[2].as_mut().unwrap().send_signal(Signal::CONT);
    let height = &test.run_as(0, &pay).expect_json(0)["height"];
    let balance = test.run_as(0, &format!("balance --json --min-height {height}")).expect_json(0);
    assert_eq!(balance["balances"]["EUR"], "999985.50");
    test.run_as(0, "balance --validator 0 --timeout 1").expect_exit(3);
}

#[test]
fn wiped_and_restored_validators_recover() {
    let mut test = TestCluster::start();
    let (data_directory, backup) =
        (test.cluster.get_data_directory(ValidatorIndex(5)), test.get_path("backup"));
    stop_validator(&mut test, 5);
    copy_directory(&data_directory, &backup).unwrap();
    for is_restored in [false, true] {
        let transfer = test.run_as(0, PAY).expect_json(0);
        fs::remove_dir_all(&data_directory).unwrap();
        fs::remove_file(test.cluster.get_log_file(ValidatorIndex(5))).unwrap();
        if is_restored {
            copy_directory(&backup, &data_directory).unwrap();
        }
        test.spawn_validator(5, if is_restored { &["--recover"] } else { &[] });
        test.cluster.wait_until_ready([5].map(ValidatorIndex), TIMEOUT).unwrap();
        let lookup = format!("lookup {} --validator 5 --json", transfer["id"].as_str().unwrap());
        assert_eq!(test.run_as(0, &lookup).expect_json(0), transfer);
        stop_validator(&mut test, 5);
        assert!(
            fs::read_to_string(test.cluster.get_log_file(ValidatorIndex(5)))
                .unwrap()
                .contains("recovering")
        );
    }
    // With validators 0 and 1 down, every certificate needs the recovered validator.
    test.start_validators([5]);
    test.kill_validators(0..2);
    test.run_as(0, PAY).expect_exit(0);
}

#[test]
fn audit_accepts_a_running_or_stopped_validator_resumes_and_detects_damage() {
    let mut test = TestCluster::start();
    let transfer = test.run_as(0, PAY).expect_json(0);
    let height = transfer["height"].as_u64().unwrap();
    test.run_as(0, &format!("balance --validator 0 --min-height {height}")).expect_exit(0);
    let audit = "audit --config cluster/members/0/validator.toml --json";
    assert_eq!(test.run_command(audit).expect_json(0)["verified"]["settled_count"], 6 * 4 + 1);
    stop_validator(&mut test, 0);
    let verdict = test.run_command(audit).expect_json(0);
    assert!(verdict["verified"]["certified_height"].as_u64().unwrap() >= height);
    assert_eq!(verdict["verified"]["settled_count"], 6 * 4 + 1);
    assert_eq!(verdict["totals"]["EUR"], "6000000.00");

    let resume = format!("{audit} --state-file audit.state");
    assert_eq!(test.run_command(&resume).expect_json(0), verdict);
    let mut expected = verdict.clone();
    expected["verified"]["resumed_height"] = verdict["verified"]["executed_height"].clone();
    assert_eq!(test.run_command(&resume).expect_json(0), expected);
    let other_file = format!("{audit} --state-file cluster/genesis.json");
    test.run_command(&other_file).expect_error(2, "cannot resume from --state-file");

    let keyless = "audit --directory cluster/members/0/data --genesis cluster/genesis.json";
    test.run_command(&format!("{keyless} --validator 0")).expect_exit(0);
    test.run_command(&format!("{keyless} --validator 1")).expect_error(2, "belongs to validator 0");
    // Changes the transfer's amount in the log: 725 minor units in LEB128, before the transfer's ID.
    let id: pelham_types::TransferId = transfer["id"].as_str().unwrap().parse().unwrap();
    let (pattern, mut damaged_count) = ([b"\xd5\x05".as_slice(), id.as_bytes()].concat(), 0);
    for file in fs::read_dir(test.cluster.get_data_directory(ValidatorIndex(0))).unwrap().flatten()
    {
        let mut content = fs::read(file.path()).unwrap();
        if let Some(offset) = content.windows(pattern.len()).position(|bytes| bytes == pattern) {
            content[offset] += 1;
            fs::write(file.path(), content).unwrap();
            damaged_count += 1;
        }
    }
    assert!(damaged_count > 0, "no file holds the amount");
    assert_eq!(test.run_command(audit).expect_json(1)["valid"], false);

    let directory = test.cluster.get_data_directory(ValidatorIndex(0));
    fs::remove_dir_all(&directory).and_then(|()| fs::create_dir(&directory)).unwrap();
    test.run_command(audit).expect_error(3, "run the validator until it is ready");
}

#[test]
fn second_process_on_one_data_directory_is_refused() {
    let test = TestCluster::start();
    test.run_command(RUN_VALIDATOR_0).expect_error(1, "in use by another process");
    test.run_as(0, "balance --validator 0").expect_exit(0);
}

#[test]
fn data_directory_or_archive_on_tmpfs_is_refused() {
    let (test, tmpfs) = (TestCluster::create(), tempfile::tempdir_in("/dev/shm").unwrap());
    let config_file = test.cluster.get_validator_config_file(ValidatorIndex(0));
    let config = ValidatorConfig::load(&config_file).unwrap();
    let mut genesis = load_genesis(&config.genesis_file).unwrap();
    genesis.is_development = false;
    save_genesis(&config.genesis_file, &genesis).unwrap();
    let directory = tmpfs.path().join("absent");
    let archive_url = Some(format!("file://{}", directory.display()));
    let mut cases = vec![(
        "data_directory",
        ValidatorConfig { data_directory: directory.clone(), ..config.clone() },
    )];
    // The temporary directory may be a tmpfs too.
    let data_directory = env!("CARGO_TARGET_TMPDIR").into();
    cases.push(("archive_url", ValidatorConfig { archive_url, data_directory, ..config }));
    for (setting, config) in cases {
        config.save(&config_file).unwrap();
        let expected = format!("{setting} {} is on tmpfs", directory.display());
        test.run_command(RUN_VALIDATOR_0).expect_error(2, &expected);
        assert!(!directory.exists());
    }
}

#[test]
fn unusable_key_files_are_refused() {
    let (test, other) = (TestCluster::create(), TestCluster::create());
    let key_file = test.get_path("cluster/members/0/validator.key");
    fs::set_permissions(&key_file, fs::Permissions::from_mode(0o640)).unwrap();
    test.run_command(RUN_VALIDATOR_0).expect_error(2, "chmod 600");
    fs::copy(other.get_path("cluster/members/0/validator.key"), &key_file).unwrap();
    test.run_command(RUN_VALIDATOR_0).expect_error(2, "belongs to no member");
}

#[test]
fn write_error_stops_the_validator_and_leaves_a_usable_disk() {
    let mut test = TestCluster::start();
    stop_validator(&mut test, 5);
    // With SIGXFSZ ignored, a write above the file size limit fails as on a full disk.
    let mut command = std::process::Command::new("sh");
    let script = r#"trap '' XFSZ; ulimit -f 32; exec "$0" validator run "$@""#;
    command.args(["-c", script, env!("CARGO_BIN_EXE_pelham")]);
    let mut validator = test.cluster.start_child(ValidatorIndex(5), command).unwrap();
    assert_eq!(validator.wait_for_exit(TIMEOUT).and_then(|status| status.code()), Some(1));
    let message = test.cluster.check_not_exited(ValidatorIndex(5)).unwrap_err().to_string();
    assert!(message.contains("File too large"), "{message}");
    test.start_validators([5]);
    stop_validator(&mut test, 5);
    assert!(
        !fs::read_to_string(test.cluster.get_log_file(ValidatorIndex(5)))
            .unwrap()
            .contains("recovering")
    );
}
