//! A final rejection stays final, and stops no other payment. Member 0 pays member 1.

use std::time::{Duration, SystemTime};

use pelham_types::OPERATOR;

use crate::{
    PACS008, UETR,
    examples::{CAMT056, PACS004, add_element, build_message},
    exceptions::assert_statuses,
    list_texts,
    messages::{assert_payment_count, post_message, submit_with_clock_offset, summarize_report},
    process::TestConnector,
    support::{OPENING_BALANCE, TestCluster, wait_until},
};

pub fn resolve_message(connector: &TestConnector, message: &str) -> String {
    summarize_report(&connector.post_body("/v1/iso20022/resolve", message).text)
}

/// Returns the elements that make `start` the start of a transaction.
fn format_start(start: SystemTime) -> String {
    let start_ms = start.duration_since(SystemTime::UNIX_EPOCH).unwrap().as_millis() as u64;
    let time = pelham_iso20022::format_time(start_ms);
    let (date, time) = time.split_once('T').unwrap();
    format!("<IntrBkSttlmDt>{date}</IntrBkSttlmDt><SttlmTmReq><FrTm>{time}</FrTm></SttlmTmReq>")
}

#[test]
fn a_resolved_transaction_never_pays_once_it_has_become_valid() {
    let cluster = TestCluster::start();
    let connector = TestConnector::start(&cluster, 0, "");
    let start = SystemTime::now() + Duration::from_secs(3);
    let messages = [
        build_message(2, "TxId UETR").replace("EUR", "CHF"),
        build_message(3, "TxId UETR").replace("BKABZZ00", "NEWBZZ00"),
        add_element(&build_message(4, "TxId UETR"), &format_start(start)),
    ];
    for message in &messages {
        assert_eq!(resolve_message(&connector, message), "RJCT AB03", "{message}");
    }
    // The advice of a cover payment has its references.
    let advice = build_message(5, "UETR").replace("BKABZZ00", "NONEZZ00").replace("CLRG", "COVE");
    assert_eq!(resolve_message(&connector, &advice), "RJCT CNOR");
    assert_statuses(&connector, [(build_message(5, "UETR"), "ACSC")]);

    for change in ["currency add CHF", "member rename --member 2 --name New --bic NEWBZZ00"] {
        cluster.run_as(OPERATOR.0, change).expect_exit(0);
    }
    wait_until("the start has passed", || start.elapsed().ok());
    let connector = TestConnector::start(&cluster, 0, "");
    for message in &messages {
        let status = wait_until("the ledger's time passes the start", || {
            Some(summarize_report(&post_message(&connector, message))).filter(|x| x != "PDNG")
        });
        assert_eq!(status, "RJCT AB03", "{message}");
    }
    assert_payment_count(&cluster, 1);
}

#[test]
#[ignore = "needs faketime on PATH"]
fn a_wrong_clock_neither_pays_before_a_start_nor_rejects_what_can_settle() {
    let cluster = TestCluster::start();
    let submit = |offset, message: String| submit_with_clock_offset(&cluster, &message, offset);
    let build = |index, start| add_element(&build_message(index, "UETR"), &format_start(start));
    let start = SystemTime::now() + Duration::from_secs(6);
    let start_ms = start.duration_since(SystemTime::UNIX_EPOCH).unwrap().as_millis() as u64;
    let report = submit("+8s", build(1, start));
    assert_ne!(list_texts(&report, "TxSts"), ["RJCT"]);
    for time in list_texts(&report, "FctvIntrBkSttlmDt/DtTm") {
        assert!(time >= pelham_iso20022::format_time(start_ms), "{report}");
    }
    let passed_start = SystemTime::now() - Duration::from_secs(600);
    assert_eq!(summarize_report(&submit("-1200s", build(2, passed_start))), "PDNG");
    let future = build(3, SystemTime::now() + Duration::from_secs(600))
        .replace("</FrTm>", "</FrTm><RjctTm>24:00:00Z</RjctTm>");
    assert_eq!(summarize_report(&submit("+7d", future)), "PDNG");
}

#[test]
fn a_creditor_cannot_resolve_the_uetr_of_an_incoming_payment() {
    let cluster = TestCluster::start_with_element(None);
    cluster.run_as(0, "register UETR").expect_exit(0);
    assert_statuses(&TestConnector::start(&cluster, 0, ""), [(PACS008.into(), "ACSC")]);
    cluster.run_as(1, &format!("resolve {UETR}")).expect_error(2, "--debtor 0");
    cluster.run_as(1, &format!("resolve 00000001{}", &UETR[8..])).expect_exit(1);
}

#[test]
fn a_notice_to_a_removed_member_is_rejected() {
    let cluster = TestCluster::start();
    let connector = TestConnector::start(&cluster, 0, "");
    assert_statuses(&connector, [(PACS008.into(), "ACSC"), (CAMT056.into(), "ACTC")]);
    let full_return = PACS004.replace("120.00", "125.50");
    assert_statuses(&TestConnector::start(&cluster, 1, ""), [(full_return, "ACSC")]);
    for code in ["EUR", "USD", "GBP", "JPY"] {
        let values = format!("--amount {OPENING_BALANCE} --currency {code} --id {code}");
        cluster.run_as(OPERATOR.0, &format!("defund --member 1 {values}")).expect_exit(0);
    }
    cluster.run_as(OPERATOR.0, "member remove --member 1").expect_exit(0);
    let id = list_texts(CAMT056, "Assgnmt/Id").remove(0);
    assert_statuses(
        &connector,
        [(CAMT056.replace(&id, "CASE-2"), "AC04"), (CAMT056.into(), "ACTC")],
    );
}

#[test]
fn a_notice_that_a_revocation_stops_is_delivered_after_the_replacement() {
    let cluster = TestCluster::start();
    let connector = TestConnector::start(&cluster, 0, "");
    assert_statuses(&connector, [(PACS008.into(), "ACSC")]);
    let key = cluster.run_as(1, "key generate").expect_exit(0).stdout;
    cluster.run_as(OPERATOR.0, "member revoke-key --member 1").expect_exit(0);
    assert_statuses(&connector, [(CAMT056.into(), "AC06")]);
    cluster
        .run_as(OPERATOR.0, &format!("member replace-key --member 1 --key {key}"))
        .expect_exit(0);
    assert_statuses(&TestConnector::start(&cluster, 0, ""), [(CAMT056.into(), "ACTC")]);
}
