//! Known issues with what earlier releases left on the ledger. Member 0 pays member 1.
//!
//! Each test asserts the right behavior, and is expected to fail at that assertion.

use pelham_client::{Guard, Transfer, TransferResult};
use pelham_golden::RELEASE_0_2;
use pelham_iso20022::derive_custom_id;
use pelham_types::{AccountId, CurrencyCode, OPERATOR, Outcome, TransferId, derive_transfer_id};

use crate::{
    copies::{EUR, build_record, send_transfer},
    exceptions::{CAMT056, replace_element},
    identity::convert_to_pacs009,
    list_texts,
    messages::{build_message, post_message, summarize_report},
    process::TestConnector,
    support::{TestCluster, golden::GoldenCluster},
};

fn submit_message(cluster: &TestCluster, message: &str) -> String {
    summarize_report(&post_message(&TestConnector::start(cluster, 0, ""), message))
}

/// Pays `message`, of 125.50 EUR, under `id` and with one guard.
fn pay_with_guard(cluster: &TestCluster, message: String, id: TransferId, guard: Guard) {
    let transfer = Transfer::new(AccountId(1), EUR, 12_550).with_id(id).with_payload(message);
    send_transfer(cluster, Transfer { guards: vec![guard], ..transfer });
}

#[test]
#[should_panic(expected = "a payment with its own UETR was refused")]
fn known_issue_an_end_to_end_id_that_a_first_message_registered_stays() {
    let cluster = TestCluster::start();
    let registration = Transfer::new(OPERATOR, CurrencyCode(*b"XEE"), 0);
    send_transfer(
        &cluster,
        registration.with_id(derive_custom_id("pelham/registration", &"pacs.008")),
    );
    cluster.run_as(0, "register UETR");
    assert_eq!(submit_message(&cluster, &build_message(1, "UETR")), "ACSC");
    let status = submit_message(&cluster, &build_message(2, "UETR").replace("ORDER-2", "ORDER-1"));
    assert_eq!(status, "ACSC", "a payment with its own UETR was refused");
}

#[test]
#[should_panic(expected = "the copy was paid")]
fn known_issue_a_split_copy_of_the_other_type_repeats_a_payment_of_0_3() {
    let (cluster, message) = (TestCluster::start(), build_message(1, "UETR"));
    let id = list_texts(&message, "UETR")[0].parse().unwrap();
    let (record, hashes) = build_record(id, false, 12_550);
    // It was its message's second transaction with this `EndToEndId`.
    let key = (hashes, 1u32, AccountId(1), EUR, 12_550i64);
    let guard =
        Guard { id: derive_custom_id("pelham/record/content", &key), payload: record.into() };
    pay_with_guard(&cluster, message, id, guard);
    let status = submit_message(&cluster, &convert_to_pacs009(&build_message(1, "TxId")));
    assert_ne!(status, "ACSC", "the copy was paid");
}

#[test]
#[should_panic(expected = "the copy was paid")]
fn known_issue_a_copy_with_only_its_reused_transaction_id_repeats_a_payment_of_0_3() {
    let cluster = TestCluster::start();
    cluster.run_as(0, "register EndToEndId").expect_exit(0);
    let first_use = build_message(9, "TxId UETR").replace("TX-9", "TX-1").replace("125.50", "9");
    assert_eq!(submit_message(&cluster, &first_use), "ACSC");
    let id = derive_transfer_id("ORDER-1");
    let (record, [message_hash, _]) = build_record(id, true, 12_550);
    let key = (derive_transfer_id("TX-1"), message_hash);
    let guard =
        Guard { id: derive_custom_id("pelham/record/message", &key), payload: record.into() };
    pay_with_guard(&cluster, build_message(1, "TxId UETR"), id, guard);
    let status = submit_message(&cluster, &build_message(2, "TxId").replace("TX-2", "TX-1"));
    assert_ne!(status, "ACSC", "the copy was paid");
}

#[test]
#[should_panic(expected = "the library paid the TxId")]
fn known_issue_the_library_repeats_a_released_message_by_its_transaction_id() {
    let mut golden = GoldenCluster::from_release(RELEASE_0_2);
    golden.test.start_validators(0..6);
    let transfer = Transfer::new(AccountId(1), EUR, 12_550).with_reference("TX-3");
    let result = send_transfer(&golden.test, transfer);
    let is_paid =
        matches!(result, TransferResult::Certified(x) if x.get_outcome() == Outcome::Settled);
    assert!(!is_paid, "the library paid the TxId");
}

#[test]
#[should_panic(expected = "a delivered notice was rejected")]
fn known_issue_a_delivered_notice_about_a_whole_message_is_rejected_when_sent_again() {
    let cluster = TestCluster::start();
    let group = "<OrgnlGrpInfAndCxl><OrgnlMsgId>EXAMPLE-0008</OrgnlMsgId></OrgnlGrpInfAndCxl>";
    let notice = replace_element(CAMT056, "TxInf", group);
    let key = ("camt.056", AccountId(1), list_texts(&notice, "Assgnmt/Id").remove(0));
    let transfer = Transfer::new(AccountId(1), EUR, 0).with_payload(notice.clone());
    send_transfer(&cluster, transfer.with_id(derive_custom_id("pelham/notice", &key)));
    assert_eq!(submit_message(&cluster, &notice), "ACTC", "a delivered notice was rejected");
}
