//! Running programs follow a change of their key, and end only on evidence that they have none.

use std::{
    fs,
    io::{BufRead, BufReader, Write},
    process::Stdio,
    thread,
    time::{Duration, Instant},
};

use pelham_cluster::{ChildProcess, Signal};
use pelham_crypto::signature::SigningKey;
use pelham_types::{AccountId, ClientKeys, TransferId};
use serde_json::json;

use crate::{
    KEY_REFUSED,
    connector::TestConnector,
    support::{CommandResult, TIMEOUT, TestCluster},
};

const KEY_FILE: &str = "cluster/members/0/client.key";

fn post_payment(connector: &TestConnector, id: &str) -> u16 {
    let body = json!({"id": id, "creditor": 1, "amount": "1", "currency": "EUR"});
    connector.post_body("/v1/transfers", body).status
}

#[test]
fn a_watch_gets_the_payloads_for_a_rotated_key_and_exits_after_a_revocation() {
    let test = TestCluster::start();
    fs::write(test.get_path("invoice"), "invoice 4711").unwrap();
    let mut command = test.build_client_command(0, "watch --incoming --json");
    command.stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut watch = ChildProcess::spawn(command).unwrap();
    let mut lines = BufReader::new(watch.get_child().stdout.take().unwrap()).lines();
    let mut notes = BufReader::new(watch.get_child().stderr.take().unwrap()).lines();
    assert!(notes.any(|line| line.unwrap().starts_with("watching")));
    for index in 0..3 {
        // The paused process meets the rotation and the payment in one page.
        watch.send_signal(Signal::STOP);
        test.run_as(0, "key rotate").expect_exit(0);
        let payment = format!("transfer --to 0 --amount 1 --currency EUR --id INVOICE-{index}");
        test.run_as(1, &format!("{payment} --payload invoice")).expect_exit(0);
        watch.send_signal(Signal::CONT);
        let line = lines.find(|x| x.as_ref().unwrap().contains("\"debtor\":1")).unwrap().unwrap();
        assert!(line.contains(&format!("INVOICE-{index}")), "{line}");
    }
    test.apply_change("member revoke-key --member 0");
    assert_eq!(watch.wait_for_exit(TIMEOUT).unwrap().code(), Some(2));
    assert!(notes.any(|line| line.unwrap().starts_with("resume with --from")));
}

#[test]
fn a_connector_outlives_validators_that_restart_with_the_keys_of_an_old_checkpoint() {
    let mut test = TestCluster::start();
    test.run_as(0, "key rotate").expect_exit(0);
    let mut connector = TestConnector::start(&test, 0, "");
    assert_eq!(post_payment(&connector, "before"), 200);
    test.kill_validators(0..6);
    (0..3).for_each(|index| test.spawn_validator(index, &[]));
    assert_eq!(connector.process.wait_for_exit(Duration::from_secs(6)), None);
    test.start_validators(3..6);
    assert_eq!(post_payment(&connector, "after"), 200);
}

#[test]
fn a_connector_exits_or_pays_after_a_revocation_and_a_replacement() {
    let test = TestCluster::start();
    let mut connectors = [(); 3].map(|()| TestConnector::start(&test, 0, ""));
    assert!(connectors.iter().all(|connector| post_payment(connector, "before") == 200));
    let key = test.run_as(0, "key generate").expect_exit(0).stdout;
    test.apply_change("member revoke-key --member 0");
    // Between the ends of the two searches for a successor that release 0.3.0 made.
    thread::sleep(Duration::from_millis(1500));
    test.apply_change(&format!("member replace-key --member 0 --key {key}"));
    thread::sleep(Duration::from_secs(4));
    for connector in &mut connectors {
        crate::support::wait_until("the connector pays or has exited", || {
            let request = connector.agent.post(connector.url.clone() + "/v1/transfers");
            let body = json!({"id": "after", "creditor": 1, "amount": "1", "currency": "EUR"});
            let response =
                request.header("authorization", &connector.authorization).send(body.to_string());
            let exit_code = connector.process.get_exit_status().and_then(|status| status.code());
            (response.is_ok_and(|response| response.status() == 200) || exit_code == Some(2))
                .then_some(())
        });
    }
}

#[test]
fn a_command_that_starts_during_a_rotation_reads_the_key_file_again() {
    let mut test = TestCluster::start();
    let old_keys = fs::read(test.get_path(KEY_FILE)).unwrap();
    test.run_as(0, "key rotate").expect_exit(0);
    let new_keys = fs::read(test.get_path(KEY_FILE)).unwrap();
    fs::write(test.get_path(KEY_FILE), old_keys).unwrap();
    test.signal_validators(Signal::STOP);
    let mut command = test.build_client_command(0, "transfer --to 1 --amount 1 --currency EUR");
    let process = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    crate::support::wait_for_tcp_socket(process.id());
    fs::write(test.get_path(KEY_FILE), new_keys).unwrap();
    test.signal_validators(Signal::CONT);
    CommandResult::from(process.wait_with_output().unwrap()).expect_exit(0);
}

#[test]
fn many_retired_keys_delay_neither_a_refusal_nor_the_current_key() {
    let test = TestCluster::start();
    let mut keys: ClientKeys = pelham_config::load_secret(&test.get_path(KEY_FILE)).unwrap();
    (0..100).for_each(|_| keys.rotate(SigningKey::generate(&mut rand::rng())));
    pelham_config::save_secret(&test.get_path(KEY_FILE), &keys).unwrap();
    let started_at = Instant::now();
    test.run_as(0, "balance --timeout 30").expect_exit(0);
    test.apply_change("member revoke-key --member 0");
    test.run_as(0, "balance --timeout 30").expect_error(2, KEY_REFUSED);
    assert!(started_at.elapsed() < Duration::from_secs(60));
}

#[test]
fn a_replaced_key_is_found_after_every_validator_has_rotated_its_keys() {
    let test = TestCluster::start();
    test.apply_change("member revoke-key --member 2");
    let key = test.run_as(0, "key generate").expect_exit(0).stdout;
    test.apply_change(&format!("member replace-key --member 0 --key {key}"));
    test.rotate_all_validator_keys();
    assert_eq!(test.pay_one_euro(0, 1), "settled");
    test.run_as(2, "balance --timeout 30").expect_error(2, KEY_REFUSED);
}

/// Revokes the key of `submit message.xml ARGUMENTS` between its connection and its first look-up.
fn assert_submit_ends_after_revocation(test: &TestCluster, arguments: &str) {
    let path = test.get_path("message.xml");
    assert!(std::process::Command::new("mkfifo").arg(&path).status().unwrap().success());
    let mut command =
        test.build_client_command(0, &format!("submit message.xml {arguments} --timeout 3600"));
    command.stderr(fs::File::create(test.get_path("stderr")).unwrap());
    let mut submit = ChildProcess::spawn(command).unwrap();
    // The command opens its input once it has connected.
    let mut input = fs::File::create(&path).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _context = runtime.enter();
    let client = test.cluster.create_client(AccountId(0)).unwrap();
    let read_presence = || runtime.block_on(client.has_entry(TransferId::nil()));
    read_presence().unwrap();
    test.apply_change("member revoke-key --member 0");
    // A validator answers an established session for 1 s after it has executed the revocation.
    crate::support::wait_until("the validators refuse a read", || read_presence().err());
    input.write_all(include_bytes!("../../../../examples/messages/pacs008.xml")).unwrap();
    drop(input);
    let exit_code = submit.wait_for_exit(Duration::from_secs(15)).and_then(|status| status.code());
    let stderr = fs::read_to_string(test.get_path("stderr")).unwrap();
    assert_eq!(exit_code, Some(3), "{stderr}");
    assert!(stderr.contains(&format!("nothing more is sent: {KEY_REFUSED}")), "{stderr}");
}

#[test]
fn submit_ends_before_its_timeout_after_a_revocation() {
    assert_submit_ends_after_revocation(&TestCluster::start(), "");
}

/// `--check` reads the registered element only for two or more inputs, and if the known configuration
/// has none.
#[test]
fn submit_check_ends_before_its_timeout_after_a_revocation() {
    let test = TestCluster::start_with_element(None);
    fs::write(test.get_path("rows.csv"), "id,creditor,amount,currency\nROW-1,1,5,EUR\n").unwrap();
    assert_submit_ends_after_revocation(&test, "rows.csv --check");
}

#[test]
fn a_rotation_with_an_unusable_output_path_leaves_the_key_file_unchanged() {
    let test = TestCluster::start();
    fs::write(test.get_path("existing.json"), "").unwrap();
    let key_file = test.get_path("cluster/operator/operator.key");
    let expected_content = fs::read(&key_file).unwrap();
    for (option, expected_error) in [
        ("--receipt absent/receipt.json", "cannot write"),
        ("--proposal existing.json", "name a new file"),
        ("--proposal existing.json/proposal.json", "cannot create"),
    ] {
        test.run_as(crate::OPERATOR, &format!("key rotate {option}"))
            .expect_error(2, expected_error);
        assert!(fs::read(&key_file).unwrap() == expected_content, "{option} changed the key file");
    }
}

#[test]
fn a_change_that_retires_an_encryption_key_outlasts_the_leases_of_the_clients() {
    let test = TestCluster::start();
    thread::scope(|scope| {
        for (account, change) in [
            (0, "key rotate"),
            (crate::OPERATOR, "member revoke-key --member 1"),
            (crate::OPERATOR, "supervisor set --member 2"),
        ] {
            let test = &test;
            scope.spawn(move || {
                let started_at = Instant::now();
                test.run_as(account, change).expect_exit(0);
                let genesis = &test.cluster.get_network().genesis;
                assert!(
                    started_at.elapsed() >= pelham_client::get_key_retirement_time(genesis),
                    "{change}"
                );
            });
        }
    });
}
