//! A message is paid only under a registered element, which no message sets and nothing changes.

use std::{fs, io::BufRead};

use pelham_golden::{RELEASE_0_1, RELEASE_0_3, RELEASE_0_6};
use serde_json::json;

use crate::{
    connector_process::TestConnector,
    repeated_requests::{get_released_location, start_payments, submit_altered_request},
};

/// Turns member 0's `uetr-only.xml` into a new payment by member 1 to member 2.
const NEW_PAYMENT: [(&str, &str); 2] = [("GLDBZZ00", "GLDCZZ00"), ("GLDAZZ00", "GLDBZZ00")];

#[test]
fn message_is_refused_without_using_its_id_until_its_type_is_registered() {
    let golden = start_payments(RELEASE_0_6);
    let test = &golden.test;
    for _ in 0..2 {
        assert_eq!(submit_altered_request(test, 1, "uetr-only", &NEW_PAYMENT), "RJCT CH21");
    }
    let report = fs::read_to_string(test.get_path("altered.pacs002.xml")).unwrap();
    assert!(
        report.contains("run `pelham register UETR` (or TxId), and send this again"),
        "{report}"
    );
    let registration = test.run_as(1, "register --json").expect_json(0);
    assert_eq!(registration, json!({"pacs.008": null, "pacs.009": null}));

    test.run_as(1, "register UETR --message-type pacs.008").expect_exit(0);
    assert!(submit_altered_request(test, 1, "uetr-only", &NEW_PAYMENT).starts_with("ACSC"));
    let registration = test.run_as(1, "register TxId --json").expect_json(1);
    assert_eq!(registration, json!({"pacs.008": "UETR", "pacs.009": null}));

    let (reader, writer) = std::io::pipe().unwrap();
    let mut command = test.build_client_command(1, "connector");
    command.stderr(writer);
    let _connector = TestConnector::spawn(command);
    let mut lines = std::io::BufReader::new(reader).lines().map(Result::unwrap);
    let warning = lines.find(|line| line.contains("no id element")).unwrap();
    assert!(warning.contains("--message-type pacs.009"), "{warning}");
}

#[test]
fn registrations_of_earlier_releases_stay() {
    // Release 0.3.0 wrote no summaries.
    for release in [RELEASE_0_3, RELEASE_0_6] {
        let golden = start_payments(release);
        let registration = golden.test.run_as(5, "register EndToEndId --json").expect_json(1);
        assert_eq!(registration, json!({"pacs.008": "UETR", "pacs.009": "TxId"}));
        golden.test.run_as(2, "register TxId").expect_exit(0);
    }
}

#[test]
fn operators_register_the_element_of_a_new_member() {
    let golden = start_payments(RELEASE_0_1);
    let test = &golden.test;
    test.run_command("member keygen --directory new --name Alpine --bic ALPICHZZ").expect_exit(0);
    fs::copy(test.get_path("cluster/genesis.json"), test.get_path("new/genesis.json")).unwrap();
    let addition = "member add --member new/account.json --id-element TxId --json";
    let added = test.run_command(&format!("{addition} --config cluster/operator/client.toml"));
    assert_eq!(added.expect_json(0)["member"], 6);
    let registration = test.run_command("register --json --config new/client.toml").expect_json(0);
    assert_eq!(registration, json!({"pacs.008": "TxId", "pacs.009": "TxId"}));
}

#[test]
fn reused_transaction_id_pays_only_if_it_is_declared_not_unique() {
    let golden = start_payments(RELEASE_0_6);
    let test = &golden.test;
    let send_payment = |prefix| submit_altered_request(test, 0, "reused-tx", &[("8000-", prefix)]);
    let duplicate = format!("RJCT AM05 ORIGINAL-ACSC {}", get_released_location(test, "reused-tx"));
    assert_eq!(send_payment("9000-"), duplicate);
    let path = test.get_path("cluster/members/0/client.toml");
    fs::write(&path, fs::read_to_string(&path).unwrap() + "unique_transaction_id = false\n")
        .unwrap();
    assert_eq!(send_payment("9000-"), duplicate);
    assert!(send_payment("a000-").starts_with("ACSC"));

    let message =
        fs::read_to_string(test.get_path("altered.xml")).unwrap().replace("a000-", "b000-");
    let connector = TestConnector::start(test, 0, "");
    let other_payment = message.replace("b000-", "c000-").replace("E2E-", "OTHER-");
    for (message, expected) in [(message, "<Cd>AM05"), (other_payment, "<TxSts>ACSC")] {
        let report = connector.post_body("/v1/iso20022", message).text;
        assert!(report.contains(expected), "{report}");
    }
}
