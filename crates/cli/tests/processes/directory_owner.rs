//! A data directory is not changed by an earlier release, or by another network's validator.

#![allow(clippy::unwrap_used, reason = "a failure should fail the test")]

use std::{collections::BTreeMap, fs, path::Path, process::Command};

use pelham_cluster::{ChildProcess, Signal};
use pelham_golden::{RELEASE_0_1, RELEASE_0_2, RELEASE_0_4, RELEASE_0_5, Release};
use pelham_types::ValidatorIndex;

use crate::support::{
    TIMEOUT, TestCluster, copy_directory,
    golden::{GoldenCluster, start_upgraded_cluster},
    wait_until,
};

const PROGRAM_VARIABLES: [&str; 3] =
    ["RELEASED_PROGRAM_0_1", "RELEASED_PROGRAM_0_2", "RELEASED_PROGRAM_0_3"];

fn read_files(directory: &Path) -> BTreeMap<String, Vec<u8>> {
    let entries = fs::read_dir(directory).unwrap().map(Result::unwrap);
    entries.map(|x| (x.file_name().into_string().unwrap(), fs::read(x.path()).unwrap())).collect()
}

#[track_caller]
fn assert_unchanged(directory: &Path, expected: &BTreeMap<String, Vec<u8>>, context: &str) {
    let actual = read_files(directory);
    let names = actual.keys().chain(expected.keys());
    let changed = Vec::from_iter(names.filter(|name| actual.get(*name) != expected.get(*name)));
    assert!(changed.is_empty(), "{context} has changed {changed:?}");
}

fn read_owner_version(test: &TestCluster, index: u16) -> Option<u32> {
    let path = test.cluster.get_data_directory(ValidatorIndex(index)).join("owner");
    Some(u32::from_le_bytes(fs::read(path).ok()?[4..8].try_into().unwrap()))
}

fn start_released_program(test: &TestCluster, variable: &str, index: u16) -> ChildProcess {
    let mut command = Command::new(std::env::var(variable).unwrap());
    command.args(["validator", "run"]);
    test.cluster.start_child(ValidatorIndex(index), command).unwrap()
}

/// Asserts that each program in `variables` fails on each data directory, and changes no file.
fn assert_refused(test: &TestCluster, variables: &[&str]) {
    for (variable, index) in variables.iter().flat_map(|x| (0..6).map(move |index| (x, index))) {
        let directory = test.cluster.get_data_directory(ValidatorIndex(index));
        let (files, context) = (read_files(&directory), format!("{variable} on validator {index}"));
        let status = start_released_program(test, variable, index).wait_for_exit(TIMEOUT);
        assert!(status.is_some_and(|status| !status.success()), "{context}: {status:?}");
        assert_unchanged(&directory, &files, &context);
    }
}

/// Kills each validator as soon as it has replaced `owner`.
fn interrupt_upgrades(test: &mut TestCluster) {
    for index in 0..6 {
        test.spawn_validator(index, &[]);
        wait_until("`owner` has a version above 1", || {
            read_owner_version(test, index).filter(|version| *version > 1)
        });
        test.kill_validators([index]);
    }
}

fn stop_validators(test: &mut TestCluster) {
    let mut children = Vec::from_iter((0..6).map(|index| test.take_validator(index)));
    children.iter_mut().for_each(|child| child.send_signal(Signal::TERM));
    for mut child in children {
        assert!(child.wait_for_exit(TIMEOUT).unwrap().success());
    }
}

#[test]
fn upgrade_raises_the_version_that_earlier_releases_check() {
    let mut golden = GoldenCluster::from_release(RELEASE_0_2);
    assert_eq!(read_owner_version(&golden.test, 3), Some(1));
    interrupt_upgrades(&mut golden.test);
    golden.test.start_validators(0..6);
    golden.assert_payload("first", 0, 1, 3);
}

#[test]
#[ignore = "needs the released programs in RELEASED_PROGRAM_0_1, _0_2 and _0_3"]
fn released_programs_refuse_directories_upgraded_from_0_1() {
    let mut golden = GoldenCluster::from_release(RELEASE_0_1);
    interrupt_upgrades(&mut golden.test);
    assert_refused(&golden.test, &PROGRAM_VARIABLES[1..]);
    golden.test.start_validators(0..6);
    stop_validators(&mut golden.test);
    assert_refused(&golden.test, &PROGRAM_VARIABLES);
    golden.test.start_validators(0..6);
    golden.assert_released_transfers();
}

#[test]
#[ignore = "needs the released programs in RELEASED_PROGRAM_0_1, _0_2 and _0_3"]
fn released_programs_refuse_directories_upgraded_from_0_2_and_0_3() {
    for has_run_0_3 in [false, true] {
        let mut golden = GoldenCluster::from_release(RELEASE_0_2);
        let test = &mut golden.test;
        if has_run_0_3 {
            let start_child = |x| Some(start_released_program(test, PROGRAM_VARIABLES[2], x));
            test.validators = (0..6).map(start_child).collect();
            test.cluster.wait_until_ready((0..6).map(ValidatorIndex), TIMEOUT).unwrap();
            stop_validators(test);
        }
        interrupt_upgrades(test);
        assert_refused(test, &PROGRAM_VARIABLES);
        test.start_validators(0..6);
        stop_validators(test);
        assert_refused(test, &PROGRAM_VARIABLES);
        test.start_validators(0..6);
        golden.assert_transfers(("supervised", 1, 2, 20, 0));
        golden.assert_payload("first", 0, 1, 3);
    }
}

#[test]
#[ignore = "needs the program of release 0.4.0 in RELEASED_PROGRAM_0_4"]
fn release_0_4_shares_directories_and_a_quorum_with_this_release() {
    assert_shared_directories_and_quorum(RELEASE_0_4, "RELEASED_PROGRAM_0_4");
}

#[test]
#[ignore = "needs the program of release 0.5.0 in RELEASED_PROGRAM_0_5"]
fn release_0_5_shares_directories_and_a_quorum_with_this_release() {
    assert_shared_directories_and_quorum(RELEASE_0_5, "RELEASED_PROGRAM_0_5");
}

/// Asserts that validators of `release` can be upgraded one at a time, and rolled back.
fn assert_shared_directories_and_quorum(release: Release, program_variable: &str) {
    let mut golden = GoldenCluster::from_release(release);
    let test = &mut golden.test;
    test.start_validators(0..6);
    stop_validators(test);
    // The quorum of 4 needs both programs.
    for index in [0, 3] {
        let child = start_released_program(test, program_variable, index);
        test.validators[usize::from(index)] = Some(child);
    }
    test.start_validators([1, 2]);
    test.run_as(0, "transfer --to 1 --amount 1 --currency EUR --id mixed").expect_exit(0);
    golden.assert_transfers(("supervised", 1, 2, 20, 0));
    golden.test.kill_validators(0..4);
    for index in 0..4 {
        let arguments = format!("audit --config cluster/members/{index}/validator.toml");
        golden.test.run_command(&arguments).expect_exit(0);
    }
}

#[test]
fn validator_in_a_later_epoch_writes_nothing_into_another_networks_directory() {
    let mut golden = GoldenCluster::from_release(RELEASE_0_2);
    let test = &mut golden.test;
    test.start_validators(1..6);
    let (other, released) = (TestCluster::create(), RELEASE_0_1.extract_network());
    let directory = test.cluster.get_data_directory(ValidatorIndex(0));
    // Release 0.1.0 wrote no `owner`.
    let sources = [
        other.cluster.get_data_directory(ValidatorIndex(0)),
        released.path().join("members/0/data"),
    ];
    for source in sources {
        fs::remove_dir_all(&directory).unwrap();
        copy_directory(&source, &directory).unwrap();
        test.spawn_validator(0, &[]);
        assert_eq!(test.take_validator(0).wait_for_exit(TIMEOUT).unwrap().code(), Some(1));
        assert_unchanged(&directory, &read_files(&source), "the refused validator");
    }
}

#[test]
fn file_of_a_later_release_is_refused_with_exit_code_2() {
    let test = TestCluster::create();
    let directory = test.cluster.get_data_directory(ValidatorIndex(0));
    let commands =
        ["audit", "validator run", "validator restart-network --directory x --incident y"];
    for name in ["owner", "store.ids.manifest", "archive.catalog"] {
        let (path, files) = (directory.join(name), read_files(&directory));
        fs::write(&path, pelham_storage::state_file::encode_contents(99, &[])).unwrap();
        for command in commands {
            test.run_command(&format!("{command} --config cluster/members/0/validator.toml"))
                .expect_error(2, &format!("{name} has format version 99"));
        }
        files.get(name).map_or_else(|| fs::remove_file(&path), |x| fs::write(&path, x)).unwrap();
    }
}

/// The checks that protect the committee key and the choice of the creditor are in the client.
#[test]
#[ignore = "needs the released programs in RELEASED_PROGRAM_0_1, _0_2 and _0_3"]
fn an_earlier_release_cannot_use_upgraded_validators() {
    let test = start_upgraded_cluster();
    let transfer = "transfer --to 1 --amount 1 --currency EUR --id old --timeout 3";
    let arguments = test.build_client_command(0, transfer);
    let mut command = Command::new(std::env::var(PROGRAM_VARIABLES[2]).unwrap());
    let output =
        command.args(arguments.get_args()).current_dir(test.get_path("")).output().unwrap();
    assert_eq!(output.status.code(), Some(3), "{output:?}");
    let outcome = test.run_as(0, "resolve old --json").expect_json(1);
    assert_eq!(outcome["outcome"], "expired");
}
