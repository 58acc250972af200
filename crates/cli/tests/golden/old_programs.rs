//! The programs of releases 0.6.0 and 0.7.0 are refused by today's directories and networks, and change nothing.

use std::process::Command;

use pelham_golden::{RELEASE_0_2, RELEASE_0_6, RELEASE_0_7, Release};
use pelham_types::ValidatorIndex;

use crate::{
    repeated_requests::{
        REGISTRATIONS, assert_released_balances, extract_payments, get_released_location,
        submit_altered_request,
    },
    support::{
        CommandResult, TIMEOUT, TestCluster,
        golden::{assert_unchanged, read_files},
    },
};

const PROGRAM_0_6: &str = "RELEASED_PROGRAM_0_6";
const PROGRAM_0_7: &str = "RELEASED_PROGRAM_0_7";

/// `program` is the name of the environment variable that has its path.
fn build_released_command(program: &str) -> Command {
    Command::new(std::env::var(program).unwrap())
}

fn run_released_program(
    program: &str,
    test: &TestCluster,
    config: &str,
    arguments: &str,
) -> CommandResult {
    let mut command = build_released_command(program);
    command.args(arguments.split(' ')).args(["--config", &format!("cluster/members/{config}")]);
    command.current_dir(test.get_path("")).output().unwrap().into()
}

fn start_released_validators(program: &str, test: &mut TestCluster, indexes: std::ops::Range<u16>) {
    for index in indexes {
        let mut command = build_released_command(program);
        command.args(["validator", "run"]);
        let child = test.cluster.start_child(ValidatorIndex(index), command).unwrap();
        test.validators[usize::from(index)] = Some(child);
    }
}

fn check_upgraded_directory(program: &str, release: Release) {
    let assert_refused = |test: &TestCluster| {
        let directory = test.cluster.get_data_directory(ValidatorIndex(0));
        let files = read_files(&directory);
        for command in
            ["validator run", "audit", "validator restart-network --directory x --incident y"]
        {
            run_released_program(program, test, "0/validator.toml", command)
                .expect_error(2, "owner has format version 4");
            assert_unchanged(&directory, &files, command);
        }
    };
    let mut golden = extract_payments(release);
    golden.interrupt_upgrades();
    assert_refused(&golden.test);
    golden.test.start_validators(0..6);
    golden.test.kill_validators(0..6);
    assert_refused(&golden.test);
}

fn check_new_network(program: &str) {
    let test = TestCluster::create();
    for (config, command) in [("0/validator.toml", "validator run"), ("0/client.toml", "balance")] {
        run_released_program(program, &test, config, command)
            .expect_error(2, "has format_version 3");
    }
}

fn check_upgraded_network(program: &str, release: Release) {
    let mut golden = extract_payments(release);
    let test = &mut golden.test;
    // The old client can reach one validator of its own release.
    start_released_validators(program, test, 5..6);
    test.start_validators(0..5);
    let transfer = "transfer --to 1 --amount 1 --currency EUR --id OLD-1 --timeout 3";
    run_released_program(program, test, "0/client.toml", transfer)
        .expect_error(3, "nothing is sent");
    test.kill_validators([5]);
    test.start_validators([5]);
    assert_eq!(
        test.run_as(0, "resolve OLD-1 --transfer-id --json").expect_json(1)["outcome"],
        "expired"
    );
    assert_released_balances(test);
    test.kill_validators(0..6);
    test.run_command("audit --config cluster/members/5/validator.toml").expect_exit(0);
}

#[test]
#[ignore = "needs RELEASED_PROGRAM_0_6"]
fn validator_of_0_6_refuses_an_upgraded_directory() {
    check_upgraded_directory(PROGRAM_0_6, RELEASE_0_6);
}

#[test]
#[ignore = "needs RELEASED_PROGRAM_0_6"]
fn program_of_0_6_refuses_a_new_network() {
    check_new_network(PROGRAM_0_6);
}

#[test]
#[ignore = "needs RELEASED_PROGRAM_0_6"]
fn client_of_0_6_pays_nothing_on_an_upgraded_network_and_its_validator_joins_late() {
    check_upgraded_network(PROGRAM_0_6, RELEASE_0_6);
}

#[test]
#[ignore = "needs RELEASED_PROGRAM_0_7"]
fn validator_of_0_7_refuses_an_upgraded_directory() {
    check_upgraded_directory(PROGRAM_0_7, RELEASE_0_7);
}

#[test]
#[ignore = "needs RELEASED_PROGRAM_0_7"]
fn program_of_0_7_refuses_a_new_network() {
    check_new_network(PROGRAM_0_7);
}

#[test]
#[ignore = "needs RELEASED_PROGRAM_0_7"]
fn client_of_0_7_pays_nothing_on_an_upgraded_network_and_its_validator_joins_late() {
    check_upgraded_network(PROGRAM_0_7, RELEASE_0_7);
}

#[test]
#[ignore = "needs RELEASED_PROGRAM_0_6"]
fn registrations_and_migrations_of_0_6_count_on_a_network_of_0_2() {
    let (program, mut golden) = (PROGRAM_0_6, extract_payments(RELEASE_0_2));
    let test = &mut golden.test;
    start_released_validators(program, test, 0..6);
    test.cluster.wait_until_ready((0..6).map(ValidatorIndex), TIMEOUT).unwrap();
    for (member, arguments) in &REGISTRATIONS[..3] {
        let config = format!("{member}/client.toml");
        run_released_program(program, test, &config, &format!("register {arguments}"))
            .expect_exit(0);
    }
    run_released_program(program, test, "0/client.toml", "migrate").expect_exit(0);
    test.kill_validators(0..6);
    test.start_validators(0..6);

    let status = submit_altered_request(test, 0, "institution", &[("8000-", "9000-")]);
    let location = get_released_location(test, "institution");
    assert_eq!(status, format!("RJCT AM05 ORIGINAL-ACSC {location}"));
    for (member, name, replacement) in
        [(2, "tx-and-uetr", ("8000-", "9000-")), (3, "end-to-end-and-tx", ("TX-32", "TX-33"))]
    {
        let expected = format!("RJCT AM05 ORIGINAL-ACSC {}", get_released_location(test, name));
        assert_eq!(submit_altered_request(test, member, name, &[replacement]), expected);
    }
    assert_released_balances(test);
}
