//! Rotation, revocation and replacement of a member's key.

use std::{
    fs,
    sync::atomic::{AtomicBool, AtomicUsize, Ordering},
    thread,
    time::Duration,
};

use pelham_client::{Transfer, TransferResult};
use pelham_cluster::Signal;
use pelham_types::{AccountId, CurrencyCode};
use serde_json::json;

use crate::{
    KEY_REFUSED, OPERATOR,
    connector::TestConnector,
    support::{TIMEOUT, TestCluster},
};

const PACS008: &str = include_str!("../../../../examples/messages/pacs008.xml");
const KEY_FILE: &str = "cluster/members/0/client.key";
const FIRST_TRANSFER: &str =
    "transfer --to 1 --amount 5 --currency EUR --id first --payload message";

#[test]
fn rotation_refuses_the_old_key_and_preserves_outcomes_and_payloads() {
    let test = TestCluster::start();
    fs::write(test.get_path("message"), "invoice 4711").unwrap();
    let original = test.run_json("cluster/members/0", FIRST_TRANSFER, 0);
    test.copy_key(KEY_FILE, "copy");
    for member in [0, 1, 0] {
        test.run_as(member, "key rotate").expect_exit(0);
    }
    let transfer = "transfer --to 2 --amount 9 --currency EUR --id second";
    test.run_command(&format!("{transfer} --config copy/client.toml")).expect_error(2, KEY_REFUSED);

    assert!(test.run_json("cluster/members/0", transfer, 0).get("already_settled").is_none());
    let retry = test.run_json("cluster/members/0", FIRST_TRANSFER, 0);
    assert_eq!((&retry["height"], &retry["already_settled"]), (&original["height"], &true.into()));
    test.run_as(1, "lookup first --debtor 0 --payload received").expect_exit(0);
    assert_eq!(fs::read(test.get_path("received")).unwrap(), b"invoice 4711");
}

#[test]
fn a_revoked_key_is_refused_even_if_most_validators_answer_late() {
    let mut test = TestCluster::start();
    test.copy_key(KEY_FILE, "copy");
    test.run_as(0, "key rotate").expect_exit(0);
    let height = test.run_json("cluster/members/0", "balance", 0)["height"].clone();
    for index in 0..6 {
        test.run_as(1, &format!("balance --validator {index} --min-height {height} --timeout 60"))
            .expect_exit(0);
    }
    // Two refusals are one too few.
    let mut paused = [2, 3, 4, 5].map(|index| test.take_validator(index));
    paused.iter_mut().for_each(|process| process.send_signal(Signal::STOP));
    let command =
        "transfer --to 2 --amount 9 --currency EUR --timeout 60 --config copy/client.toml";
    thread::scope(|scope| {
        scope.spawn(|| test.run_command(command).expect_error(2, KEY_REFUSED));
        thread::sleep(Duration::from_secs(3));
        paused.iter_mut().for_each(|process| process.send_signal(Signal::CONT));
    });
}

#[test]
fn operators_restore_an_account_whose_copied_key_was_rotated_or_whose_key_is_lost() {
    let test = TestCluster::start();
    let replace_key = || {
        let key = test.run_as(0, "key generate").expect_exit(0).stdout;
        test.run_as(0, "balance").expect_error(2, KEY_REFUSED);
        test.apply_change(&format!("member replace-key --member 0 --key {key}"));
        assert_eq!(test.pay_one_euro(0, 1), "settled");
        key
    };
    test.copy_key(KEY_FILE, "copy");
    let mut connector = TestConnector::start(&test, 0, "");
    test.run_json("copy", "key rotate", 0);
    assert_eq!(connector.process.wait_for_exit(TIMEOUT).unwrap().code(), Some(2));
    test.apply_change("member revoke-key --member BKAAZZ00");
    test.run_command("key rotate --config copy/client.toml").expect_error(2, KEY_REFUSED);
    assert_eq!(test.pay_one_euro(1, 0), "settled");
    let lost_key = replace_key();

    fs::remove_file(test.get_path(KEY_FILE)).unwrap();
    replace_key();
    let reuse = test.run_as(OPERATOR, &format!("member replace-key --member 2 --key {lost_key}"));
    reuse.expect_error(2, "in use or revoked");
}

#[test]
fn rotations_of_its_own_key_fail_no_request_of_a_running_connector() {
    let test = TestCluster::start();
    let connector = &TestConnector::start(&test, 0, "");
    let (request_count, is_finished) = (&AtomicUsize::new(0), &AtomicBool::new(false));
    let send_requests = || {
        while !is_finished.load(Ordering::Relaxed) {
            let index = request_count.fetch_add(1, Ordering::Relaxed);
            if index % 2 == 0 {
                let body = json!({"id": format!("T{index}"), "creditor": 1, "amount": "125.50", "currency": "EUR"});
                let result = connector.post_body("/v1/transfers", body).expect_json(200);
                assert_eq!(result["already_settled"], false);
            } else {
                let message = PACS008.replace("3f6c1b52", &format!("{index:08}"));
                let message = message.replace("<UETR>", &format!("<TxId>T{index}</TxId><UETR>"));
                let report = connector.post_body("/v1/iso20022", message).expect_text(200);
                assert!(report.contains(">ACSC<") && !report.contains("already"), "{report}");
            }
            thread::sleep(Duration::from_millis(index as u64 % 50));
        }
    };
    thread::scope(|scope| {
        (0..8).for_each(|_| drop(scope.spawn(send_requests)));
        let rotations = [(); 3].map(|()| test.run_as(0, "key rotate"));
        is_finished.store(true, Ordering::Relaxed);
        rotations.into_iter().for_each(|result| drop(result.expect_exit(0)));
    });
    let balances = connector.get_path("/v1/balances?member=1").expect_json(200);
    let cents = 100_000_000 + 12_550 * request_count.load(Ordering::Relaxed);
    assert_eq!(balances["balances"]["EUR"], format!("{}.{:02}", cents / 100, cents % 100));
}

#[test]
fn rotation_to_a_generated_key_keeps_open_payments_and_the_connector_of_another_machine() {
    let test = TestCluster::start();
    test.copy_key(KEY_FILE, "copy");
    let connector =
        TestConnector::spawn(test.build_scratch_command("connector --config copy/client.toml"));
    let queued = "--amount 2000000 --currency EUR --id open --mode queued";
    test.run_as(0, &format!("transfer --to 1 {queued}")).expect_exit(4);
    test.run_as(2, &format!("transfer --to 0 {queued}")).expect_exit(4);
    let [key, foreign_key] =
        [0, 1].map(|member| test.run_as(member, "key generate").expect_exit(0).stdout);
    test.run_as(0, &format!("key rotate --key {foreign_key}")).expect_error(2, "lacks the key");
    fs::copy(test.get_path(KEY_FILE), test.get_path("copy/client.key")).unwrap();
    for _ in 0..2 {
        test.run_as(0, &format!("key rotate --id rotation --key {key}")).expect_exit(0);
    }
    let body = json!({"id": "T-1", "creditor": 1, "amount": "1.00", "currency": "USD"});
    connector.post_body("/v1/transfers", body).expect_json(200);
    for member in [0, 2] {
        test.run_as(member, "lookup open").expect_exit(4);
    }
}

#[test]
fn repeated_rotation_to_a_generated_key_succeeds_until_that_key_is_replaced() {
    let test = TestCluster::start();
    for member in [0, OPERATOR] {
        let key = test.run_as(member, "key generate").expect_exit(0).stdout;
        let rotate_key = || test.run_as(member, &format!("key rotate --json --key {key}"));
        let [first, second] = [(); 2].map(|()| rotate_key().expect_json(0));
        assert_eq!([&second["outcome"], &second["height"]], [&first["outcome"], &first["height"]]);
        test.run_as(member, "key rotate").expect_exit(0);
        rotate_key().expect_error(2, "is in use or revoked");
    }
}

#[test]
fn a_client_that_missed_its_rotation_finds_the_new_key() {
    let (test, runtime) = (TestCluster::start(), tokio::runtime::Runtime::new().unwrap());
    let _context = runtime.enter();
    let (client, key_file) =
        (test.cluster.create_client(AccountId(0)).unwrap(), test.get_path(KEY_FILE));
    client.follow_rotations(move || pelham_config::load_secret(&key_file).ok());
    test.run_as(0, "key rotate").expect_exit(0);
    let transfer = Transfer::new(AccountId(1), CurrencyCode(*b"EUR"), 1).with_payload("invoice");
    let result = runtime.block_on(client.transfer(transfer));
    assert!(matches!(result, Ok(TransferResult::Certified(_))), "{result:?}");
}
