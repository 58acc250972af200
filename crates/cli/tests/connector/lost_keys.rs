//! After its debtor's key has changed or is lost, a transaction gets its outcome only if it can be compared.

use std::fs;

use pelham_types::OPERATOR;
use serde_json::json;

use crate::{
    PACS008,
    examples::{CAMT056, PACS028, build_message, build_return, combine_messages},
    exceptions::assert_statuses,
    files::write_files,
    list_texts,
    messages::{assert_payment_count, post_message, summarize_report},
    process::TestConnector,
    support::TestCluster,
};

/// Deletes `member`'s keys, has the operator install a new one, and starts a connector with it.
pub fn replace_lost_key(cluster: &TestCluster, member: u16) -> TestConnector {
    fs::remove_file(cluster.get_path(&format!("cluster/members/{member}/client.key"))).unwrap();
    let key = cluster.run_as(member, "key generate").expect_exit(0).stdout;
    cluster
        .run_as(OPERATOR.0, &format!("member replace-key --member {member} --key {key}"))
        .expect_exit(0);
    TestConnector::start(cluster, member, "")
}

#[test]
fn after_a_lost_key_a_repeat_is_pending_with_the_outcome_of_its_id() {
    let cluster = TestCluster::start();
    let messages = [PACS008.into(), build_message(1, "TxId UETR")];
    let connector = TestConnector::start(&cluster, 0, "");
    let locations =
        messages.each_ref().map(|x| list_texts(&post_message(&connector, x), "ClrSysRef"));
    assert_statuses(&connector, [(CAMT056.into(), "ACTC")]);
    let transfer = json!({ "id": "J-1", "creditor": 1, "amount": "5", "currency": "EUR", "payload_base64": "Qm9i" });
    connector.post_body("/v1/transfers", &transfer).expect_json(200);
    assert_statuses(&TestConnector::start(&cluster, 1, ""), [(build_return("R-1", "30"), "ACSC")]);
    drop(connector);

    let connector = replace_lost_key(&cluster, 0);
    for (message, location) in messages.iter().zip(locations) {
        for copy in [message.clone(), message.replace("Order", "Other")] {
            let report = post_message(&connector, &copy);
            assert_eq!(summarize_report(&report), "PDNG ORIGINAL-ACSC");
            assert_eq!(list_texts(&report, "AddtlInf").last(), location.first());
        }
    }
    let result = connector.post_body("/v1/transfers", &transfer).expect_json(409);
    assert_eq!([&result["outcome"], &result["transfer"]["outcome"]], ["unverified", "settled"]);
    // An unverified row, unlike an unknown one, does not stop the file.
    write_files(
        &cluster,
        &[("rows.csv", "id,creditor,amount,currency,payload\nJ-1,1,5,EUR,Eve\nJ-2,1,5,EUR,Eve\n")],
    );
    cluster.run_as(0, "submit rows.csv").expect_exit(3);
    let outcomes = fs::read_to_string(cluster.get_path("rows.outcomes.csv")).unwrap();
    let outcomes = outcomes.lines().skip(1).map(|line| line.split(',').nth(6).unwrap());
    assert_eq!(Vec::from_iter(outcomes), ["unverified", "settled"]);
    let with_used_id = build_message(2, "TxId UETR").replace("TX-2", "TX-1");
    assert_statuses(
        &connector,
        [
            (PACS008.replace("125.50", "125.51"), "RJCT AM05 ORIGINAL-ACSC"),
            (with_used_id.clone(), "RJCT AM05 ORIGINAL-ACSC"),
            (with_used_id, "RJCT AM05 ORIGINAL-ACSC"),
            (build_message(3, "TxId UETR"), "ACSC"),
            (CAMT056.into(), "PDNG"),
            (PACS028.into(), "ACSC"),
        ],
    );
    let arguments = "transfer --id TX-1 --to 1 --amount 125.50 --currency EUR --json";
    assert_eq!(cluster.run_as(0, arguments).expect_json(1)["outcome"], "conflict");
    assert_eq!(cluster.run_as(0, "resolve TX-1 --json").expect_json(1)["outcome"], "conflict");
    assert_statuses(
        &replace_lost_key(&cluster, 1),
        [
            (build_return("R-1", "30"), "PDNG ORIGINAL-ACSC"),
            (build_return("R-2", "95.51"), "RJCT AM09"),
            (build_return("R-3", "95.50"), "ACSC"),
        ],
    );
    assert_payment_count(&cluster, 5);
}

#[test]
fn a_large_message_gets_its_outcomes_after_a_rotation() {
    const TRANSACTION_COUNT: u32 = 2000;
    let cluster = TestCluster::start();
    let connector = TestConnector::start(&cluster, 0, "");
    let message = combine_messages((0..TRANSACTION_COUNT).map(|x| build_message(x, "TxId UETR")));
    let locations = list_texts(&post_message(&connector, &message), "ClrSysRef");
    assert_eq!(locations.len(), TRANSACTION_COUNT as usize);
    cluster.run_as(0, "key rotate").expect_exit(0);
    for copy in [message.replace("09:15", "10:30"), message] {
        assert_eq!(list_texts(&post_message(&connector, &copy), "ClrSysRef"), locations);
    }
}
