//! Every transaction gets a final status after its debtor's key has changed or is lost.

use std::fs;

use pelham_client::{Transfer, TransferResult};
use pelham_iso20022::format_ledger_reference;
use pelham_types::{AccountId, OPERATOR};

use crate::{
    PACS008, UETR,
    copies::{EUR, send_transfer},
    exceptions::{CAMT056, PACS004, PACS028, assert_statuses, build_return, replace_element},
    identity::name_original,
    list_texts,
    messages::{assert_payment_count, build_message, combine_messages, post_message},
    process::TestConnector,
    rejections::{assert_return_closure, resolve_message},
    support::{TestCluster, golden::start_upgraded_cluster},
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

fn build_located_return(location: &str, items: &str) -> String {
    name_original(PACS004, format!("{items} ClrSysRef={location}").trim())
        .replace("ClrSysRef", "OrgnlClrSysRef")
}

/// Returns the item of [`name_original`] for the `UETR` that [`build_message`] gives `index`.
fn format_uetr_item(index: u32) -> String {
    format!("UETR={index:08}{}", &UETR[8..])
}

/// Pays message `index` under its `UETR` and without guards, as release 0.2.0 did. Returns its location.
fn pay_without_guards(cluster: &TestCluster, index: u32) -> String {
    let message = build_message(index, "TxId UETR");
    let id = list_texts(&message, "UETR")[0].parse().unwrap();
    let transfer = Transfer::new(AccountId(1), EUR, 12_550).with_id(id).with_payload(message);
    let TransferResult::Certified(entry) = send_transfer(cluster, transfer) else {
        panic!("message {index} was not certified")
    };
    format_ledger_reference(entry.get_cursor())
}

#[test]
fn each_transaction_is_final_after_a_lost_key() {
    let cluster = TestCluster::start();
    cluster.run_as(0, "register UETR").expect_exit(0);
    let messages = [PACS008.into(), build_message(1, "TxId UETR")];
    let connector = TestConnector::start(&cluster, 0, "");
    let locations =
        messages.each_ref().map(|x| list_texts(&post_message(&connector, x), "ClrSysRef"));
    assert_statuses(&connector, [(CAMT056.into(), "ACTC")]);
    assert_statuses(&TestConnector::start(&cluster, 1, ""), [(build_return("R-1", "30"), "ACSC")]);
    drop(connector);

    let connector = replace_lost_key(&cluster, 0);
    for (message, location) in messages.iter().zip(locations) {
        assert_eq!(list_texts(&post_message(&connector, message), "ClrSysRef"), location);
    }
    let with_used_id = build_message(2, "TxId UETR").replace("TX-2", "TX-1");
    assert_statuses(
        &connector,
        [
            (PACS008.replace("125.50", "125.51"), "RJCT AM05 ORIGINAL-ACSC"),
            (with_used_id.clone(), "RJCT AM05"),
            (with_used_id, "RJCT AM05"),
            (build_message(3, "TxId UETR"), "ACSC"),
            (CAMT056.into(), "AM05"),
        ],
    );
    let arguments = "transfer --id TX-1 --to 1 --amount 125.50 --currency EUR --json";
    assert_eq!(cluster.run_as(0, arguments).expect_json(1)["outcome"], "conflict");
    cluster.run_as(0, "resolve TX-1").expect_error(2, "a reference of messages");
    assert_statuses(
        &replace_lost_key(&cluster, 1),
        [(build_return("R-1", "30"), "RJCT AM05"), (build_return("R-2", "20"), "RJCT AM05")],
    );
    assert_payment_count(&cluster, 3);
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

#[test]
fn a_return_with_both_references_finds_the_payment_whose_id_is_its_transaction_id() {
    let cluster = TestCluster::start();
    cluster.run_as(0, "register TxId").expect_exit(0);
    // The spellings of a numeric `TxId` add guards between the record of the `UETR` and the payment.
    let payments = (0..3).map(|x| build_message(x, "TxId UETR").replace("TX-1", "00001001"));
    assert_statuses(
        &TestConnector::start(&cluster, 0, ""),
        [(combine_messages(payments), "ACSC ACSC ACSC")],
    );
    let format_items =
        |index: u32| format!("EndToEndId=ORDER-1 TxId=00001001 UETR={index:08}{}", &UETR[8..]);
    let query = format!("pacs.004=EXAMPLE-0004 {} InstdAgt=BKAAZZ00", format_items(1));
    assert_statuses(
        &replace_lost_key(&cluster, 1),
        [
            (name_original(PACS004, &format_items(0)), "PDNG"),
            (name_original(PACS004, &format_items(2)), "PDNG"),
            (name_original(PACS004, &format!("TxId=TX-2 UETR=00000002{}", &UETR[8..])), "ACSC"),
            (name_original(PACS004, &format_items(1)), "ACSC"),
            (name_original(PACS004, &format_items(1)), "ACSC"),
            (name_original(PACS028, &query), "ACSC"),
            (name_original(PACS028, &query.replace("ORDER-1", "ORDER-2")), "PDNG"),
        ],
    );
}

#[test]
fn a_reused_transaction_id_selects_no_unreadable_payment() {
    let cluster = TestCluster::start();
    cluster.run_as(0, "register UETR").expect_exit(0);
    cluster.run_as(0, "transfer --id TX-1 --to 1 --amount 9000000 --currency EUR").expect_exit(1);
    for id in ["TX-2", "TX-3"] {
        let arguments = format!("transfer --id {id} --to 1 --amount 500 --currency EUR");
        cluster.run_as(0, &arguments).expect_exit(0);
    }
    let payments = [1, 2].map(|index| (build_message(index, "TxId UETR"), "ACSC"));
    assert_statuses(&TestConnector::start(&cluster, 0, ""), payments);
    let [debtor, creditor] = [0, 1].map(|member| replace_lost_key(&cluster, member));
    let query = name_original(PACS028, "pacs.008=M-1 EndToEndId=ORDER-1 TxId=TX-1");
    assert_statuses(&debtor, [(query, "PDNG")]);
    let items = "pacs.008=M-2 EndToEndId=ORDER-2 TxId=TX-2";
    let transfer_return = name_original(PACS004, "TxId=TX-3 Amount=500");
    assert_statuses(
        &creditor,
        [
            (name_original(PACS004, items), "PDNG"),
            (name_original(PACS004, &format!("{items} UETR=00000002{}", &UETR[8..])), "ACSC"),
            (transfer_return.clone(), "ACSC"),
        ],
    );
    // A settled return keeps its outcome after its `OrgnlTxId` has become ambiguous.
    assert_statuses(&debtor, [(build_message(3, "TxId UETR"), "ACSC")]);
    assert_statuses(&creditor, [(transfer_return, "ACSC")]);
}

#[test]
fn a_return_by_location_needs_a_reference_of_its_unreadable_original() {
    let cluster = TestCluster::start();
    let [debtor, creditor] = [0, 1].map(|member| TestConnector::start(&cluster, member, ""));
    cluster.run_as(1, "transfer --id INV-1 --to 0 --amount 500 --currency EUR").expect_exit(0);
    let reverse_return = replace_element(&name_original(PACS004, "TxId=INV-1"), "InstgAgt", "")
        .replace("BKAAZZ00", "BKABZZ00");
    let payments = [1, 2, 3].map(|index| build_message(index, "TxId UETR"));
    let settle_message = |x: String| list_texts(&post_message(&debtor, &x), "ClrSysRef").remove(0);
    let (locations, return_location) =
        (payments.map(settle_message), settle_message(reverse_return));
    drop(creditor);
    let second_uetr = format!("UETR=00000002{}", &UETR[8..]);
    assert_statuses(
        &replace_lost_key(&cluster, 1),
        [
            (build_located_return(&return_location, "TxId=INV-1"), "PDNG"),
            (build_located_return(&return_location, ""), "PDNG"),
            (build_located_return(&locations[0], &second_uetr), "PDNG"),
            (build_located_return(&locations[0], "TxId=TX-2"), "PDNG"),
            (build_located_return(&locations[0], "TxId=TX-1"), "ACSC"),
            (build_located_return(&locations[1], &second_uetr), "ACSC"),
            (build_located_return(&locations[2], ""), "ACSC"),
        ],
    );
}

#[test]
fn a_return_never_pays_after_its_resolution_and_a_key_loss() {
    let cluster = TestCluster::start();
    let [debtor, creditor] = [0, 1].map(|member| TestConnector::start(&cluster, member, ""));
    let build_named_return =
        |id: &str, items: &str| name_original(PACS004, items).replace("RETURN-1", id);
    assert_return_closure(&creditor, &build_named_return("R-1", "TxId=TX-1"));
    assert_statuses(&debtor, [(build_message(1, "TxId UETR"), "ACSC")]);
    cluster.run_as(0, "register UETR").expect_exit(0);
    let after_registration = resolve_message(&creditor, &build_named_return("R-2", "TxId=TX-2"));
    assert_return_closure(&creditor, &build_located_return("1-999", "TxId=TX-3"));
    assert_statuses(&debtor, [2, 3].map(|index| (build_message(index, "TxId UETR"), "ACSC")));
    // R-1 remains usable for a readable payment that has no references.
    let arguments = format!("transfer --id {UETR} --to 1 --amount 500 --currency EUR");
    cluster.run_as(0, &arguments).expect_exit(0);
    assert_statuses(&creditor, [(build_named_return("R-1", &format!("UETR={UETR}")), "ACSC")]);
    drop(creditor);
    assert_statuses(
        &replace_lost_key(&cluster, 1),
        [
            (build_named_return("R-1", &format_uetr_item(1)), "RJCT AB03"),
            (name_original(PACS004, &format_uetr_item(3)), "RJCT AB03"),
            (build_named_return("R-2", &format_uetr_item(2)), "RJCT AB03"),
            (build_named_return("R-3", &format_uetr_item(1)), "ACSC"),
        ],
    );
    assert_eq!(after_registration, "RJCT CH21");
}

#[test]
fn a_transaction_id_that_0_2_may_have_reused_selects_no_unreadable_payment() {
    let cluster = start_upgraded_cluster();
    for id in ["TX-1", "TX-2"] {
        let arguments = format!("transfer --id {id} --to 1 --amount 500 --currency EUR");
        cluster.run_as(0, &arguments).expect_exit(0);
    }
    pay_without_guards(&cluster, 1);
    cluster.run_as(0, "register UETR").expect_exit(0);
    let settled_return = name_original(PACS004, "TxId=TX-2");
    assert_statuses(&TestConnector::start(&cluster, 1, ""), [(settled_return.clone(), "ACSC")]);
    let items = "pacs.008=M-1 EndToEndId=ORDER-1 TxId=TX-1";
    assert_statuses(
        &replace_lost_key(&cluster, 1),
        [
            (name_original(PACS004, items), "PDNG"),
            (name_original(PACS004, &format!("{items} {}", format_uetr_item(1))), "ACSC"),
            (settled_return, "RJCT AM05"),
        ],
    );
}

#[test]
fn a_settled_return_by_location_is_final_after_a_lost_key() {
    let cluster = start_upgraded_cluster();
    let released_location = pay_without_guards(&cluster, 1);
    cluster.run_as(0, "register TxId").expect_exit(0);
    let report = post_message(&TestConnector::start(&cluster, 0, ""), &build_message(2, "TxId"));
    let returns = [
        build_located_return(&list_texts(&report, "ClrSysRef")[0], ""),
        build_located_return(&released_location, "TxId=TX-1"),
    ];
    assert_statuses(&TestConnector::start(&cluster, 1, ""), returns.clone().map(|x| (x, "ACSC")));
    let creditor = replace_lost_key(&cluster, 1);
    for message in returns {
        assert_statuses(&creditor, [(message.clone(), "RJCT AM05")]);
        assert_eq!(resolve_message(&creditor, &message), "RJCT AM05");
    }
}

#[test]
fn a_notice_stays_delivered_after_its_unreadable_original_becomes_ambiguous() {
    let cluster = TestCluster::start();
    cluster.run_as(0, "register UETR").expect_exit(0);
    cluster.run_as(0, "transfer --id TX-1 --to 1 --amount 500 --currency EUR").expect_exit(0);
    let notice = name_original(CAMT056, "TxId=TX-1");
    assert_statuses(
        &replace_lost_key(&cluster, 0),
        [(notice.clone(), "ACTC"), (build_message(1, "TxId UETR"), "ACSC"), (notice, "ACTC")],
    );
}

/// Pays under `transaction_id`, and returns the `TxSts` of a return after the creditor's key is lost.
fn return_unreadable_payment(transaction_id: &str) -> String {
    let cluster = TestCluster::start();
    cluster.run_as(0, "register TxId").expect_exit(0);
    let payment = build_message(1, "TxId").replace("TX-1", transaction_id);
    assert_statuses(&TestConnector::start(&cluster, 0, ""), [(payment, "ACSC")]);
    let message = name_original(PACS004, &format!("TxId={transaction_id}"));
    list_texts(&post_message(&replace_lost_key(&cluster, 1), &message), "TxSts").remove(0)
}

#[test]
fn an_unreadable_payment_with_a_transaction_id_of_32_digits_is_returned() {
    assert_eq!(return_unreadable_payment("20270109071551000000000000000042"), "ACSC");
}

#[test]
#[should_panic(expected = "the TxId selected no payment")]
fn known_issue_an_unreadable_payment_whose_transaction_id_is_a_version_5_uuid_is_not_returned() {
    let status = return_unreadable_payment("20270109071551008000000000000042");
    assert_eq!(status, "ACSC", "the TxId selected no payment");
}

#[test]
#[should_panic(expected = "the location and the TxId selected no payment")]
fn known_issue_a_location_with_a_transaction_id_selects_no_unreadable_payment_of_0_2() {
    let cluster = start_upgraded_cluster();
    let message = build_located_return(&pay_without_guards(&cluster, 1), "TxId=TX-1");
    cluster.run_as(0, "register UETR").expect_exit(0);
    cluster.run_as(0, "migrate").expect_exit(0);
    let statuses = list_texts(&post_message(&replace_lost_key(&cluster, 1), &message), "TxSts");
    assert_eq!(statuses, ["ACSC"], "the location and the TxId selected no payment");
}

/// See `journal/settled-return-pending-after-key-loss.md`.
#[test]
#[should_panic(expected = "the settled return is pending")]
fn known_issue_a_settled_return_by_a_reused_transaction_id_is_pending_after_a_lost_key() {
    let cluster = TestCluster::start();
    cluster.run_as(0, "transfer --id TX-1 --to 1 --amount 500 --currency EUR").expect_exit(0);
    let message = name_original(PACS004, "TxId=TX-1");
    assert_statuses(&TestConnector::start(&cluster, 1, ""), [(message.clone(), "ACSC")]);
    assert_statuses(
        &TestConnector::start(&cluster, 0, ""),
        [(build_message(1, "TxId UETR"), "ACSC")],
    );
    let statuses = list_texts(&post_message(&replace_lost_key(&cluster, 1), &message), "TxSts");
    assert_ne!(statuses, ["PDNG"], "the settled return is pending");
}
