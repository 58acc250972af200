//! Duplicates and retries of ISO 20022 transactions, through `pelham submit` and the connector.

use std::{
    fs, thread,
    time::{Duration, SystemTime},
};

use pelham_types::IdElement;
use serde_json::json;

use crate::{
    UETR,
    examples::{build_message, combine_messages},
    files::{HEADER, read_file, select_columns, write_files},
    list_texts,
    process::TestConnector,
    support::{CommandResult, TestCluster, clock::build_clock_environment, wait_until},
};

pub fn summarize_report(report: &str) -> String {
    ["TxSts", "Rsn/Cd", "Rsn/Prtry"].map(|path| list_texts(report, path)).concat().join(" ")
}

pub fn post_message(connector: &TestConnector, message: &str) -> String {
    connector.post_body("/v1/iso20022", message).text
}

fn submit_message(cluster: &TestCluster, message: &str) -> String {
    submit_with_environment(cluster, message, Vec::new())
}

/// Like [`submit_message`], with the command's wall clock shifted by `offset`.
pub fn submit_with_clock_offset(cluster: &TestCluster, message: &str, offset: &str) -> String {
    // A command that fails must not be judged by its predecessor's report.
    fs::remove_file(cluster.get_path("a.pacs002.xml")).ok();
    submit_with_environment(cluster, message, build_clock_environment(offset))
}

fn submit_with_environment(
    cluster: &TestCluster,
    message: &str,
    environment: Vec<(String, String)>,
) -> String {
    fs::write(cluster.get_path("a.xml"), message).unwrap();
    let output = cluster.build_client_command(0, "submit a.xml").envs(environment).output();
    let result = CommandResult::from(output.unwrap());
    fs::read_to_string(cluster.get_path("a.pacs002.xml"))
        .unwrap_or_else(|error| panic!("cannot read the report: {error}; {result:#?}"))
}

/// Checks the number of member 0's payments, after a transfer that follows all of them.
#[track_caller]
pub fn assert_payment_count(cluster: &TestCluster, expected: usize) {
    let last = cluster.run_as(0, "transfer --to 5 --amount 1 --currency EUR --json").expect_json(0);
    let arguments = format!("statement --to-height {}", last["height"]);
    let statement = cluster.run_as(0, &arguments).expect_exit(0).stdout;
    assert_eq!(statement.matches("\ndebit,").count() - 1, expected, "{statement}");
}

/// Each pair of sets of references with which one payment can be sent, if the first has its `UETR`.
fn list_reference_pairs() -> impl Iterator<Item = (u32, [&'static str; 2])> {
    let sets = ["UETR", "TxId UETR", "", "TxId"];
    (0..).zip(sets.into_iter().take(2).flat_map(move |first| sets.map(|second| [first, second])))
}

#[test]
fn a_payment_settles_once_whichever_references_each_copy_has() {
    let cluster = TestCluster::start();
    let connector = TestConnector::start(&cluster, 0, "");
    for (index, [first, second]) in list_reference_pairs() {
        let original = post_message(&connector, &build_message(index, first));
        let repeat = submit_message(&cluster, &build_message(index, second));
        if !second.contains("UETR") {
            let has_common_key = second == "TxId" && first.contains("TxId");
            let expected = if has_common_key { "RJCT CH21 ORIGINAL-ACSC" } else { "RJCT CH21" };
            assert_eq!(summarize_report(&repeat), expected);
            continue;
        }
        assert_eq!(summarize_report(&repeat), "ACSC", "{first:?}, then {second:?}");
        assert!(!original.contains("already settled"));
        assert!(repeat.contains("already settled"));
        for path in ["ClrSysRef", "AcctSvcrRef"] {
            assert_eq!(list_texts(&repeat, path), list_texts(&original, path));
        }
    }
    assert_payment_count(&cluster, 8);
    let page =
        connector.get_path("/v1/transfers?direction=outgoing&rejected=true").expect_text(200);
    assert!(page.contains("125.50") && !page.contains("unknown_creditor"), "{page}");
}

#[test]
fn copies_that_race_through_two_connectors_settle_once() {
    let cluster = TestCluster::start_with_element(Some(IdElement::EndToEndId));
    let connectors = [(); 2].map(|()| TestConnector::start(&cluster, 0, ""));
    thread::scope(|scope| {
        for (index, pair) in list_reference_pairs() {
            for (connector, names) in connectors.iter().zip(pair) {
                scope.spawn(move || {
                    let report = post_message(connector, &build_message(index, names));
                    assert_eq!(summarize_report(&report), "ACSC", "{pair:?}");
                });
            }
        }
    });
    assert_payment_count(&cluster, 8);
}

#[test]
fn a_transaction_with_a_uetr_is_not_paid_again_under_its_transaction_id() {
    let cluster = TestCluster::start();
    let connector = TestConnector::start(&cluster, 0, "");
    let build_transfer =
        |id, amount| json!({"id": id, "creditor": 1, "amount": amount, "currency": "EUR"});
    connector.post_body("/v1/transfers", build_transfer("TX-1", "125.50")).expect_json(200);
    let reports = [1, 2].map(|index| submit_message(&cluster, &build_message(index, "TxId UETR")));
    assert_eq!(
        reports.map(|report| summarize_report(&report)),
        ["RJCT AM05 ORIGINAL-ACSC", "ACSC"]
    );

    let repeat = build_transfer("TX-2", "125.50");
    let conflict = connector.post_body("/v1/transfers", &repeat).expect_json(409);
    assert_eq!(conflict["transfer"]["id"], format!("00000002{}", &UETR[8..]));
    let batch = json!({"transfers": [repeat]});
    assert_eq!(connector.post_body("/v1/batches", batch).expect_json(200)["results"][0], conflict);
    let arguments = "transfer --to 1 --amount 125.50 --currency EUR --id TX-2 --json";
    assert_eq!(cluster.run_as(0, arguments).expect_json(1)["outcome"], "conflict");
    let rows: String = (1..=3).map(|index| format!("TX-{index},1,125.50,EUR\n")).collect();
    write_files(&cluster, &[("b.csv", &format!("{HEADER}{rows}"))]);
    cluster.run_as(0, "submit b.csv").expect_exit(1);
    let outcomes = select_columns(&read_file(&cluster, "b.outcomes.csv"), "outcome");
    assert_eq!(outcomes, ["settled", "conflict", "settled"]);

    let uuid = "0123456789ab4def8123456789abcdef";
    submit_message(&cluster, &build_message(4, "TxId UETR").replace("TX-4", uuid));
    connector.post_body("/v1/transfers", build_transfer(uuid, "125.50")).expect_json(409);

    connector.post_body("/v1/transfers", build_transfer("TX-2", "7")).expect_json(409);
    assert_eq!(summarize_report(&submit_message(&cluster, &build_message(2, "TxId UETR"))), "ACSC");
    assert_payment_count(&cluster, 4);
    let (_, status) = cluster.fetch_page(0, "/metrics").unwrap();
    assert!(status.contains("\npelham_rejected_transfers_total 0\n"), "records count: {status}");
}

#[test]
fn combined_lookups_find_each_transaction_id_that_a_file_has_paid() {
    let cluster = TestCluster::start();
    let rows: String =
        (0..1500).step_by(7).map(|index| format!("TX-{index},1,125.50,EUR\n")).collect();
    write_files(&cluster, &[("b.csv", &format!("{HEADER}{rows}"))]);
    cluster.run_as(0, "submit b.csv").expect_exit(0);
    let message = combine_messages((0..1500).map(|index| build_message(index, "TxId UETR")));
    let expected =
        Vec::from_iter((0..1500).map(|index| if index % 7 == 0 { "RJCT" } else { "ACSC" }));
    assert_eq!(list_texts(&submit_message(&cluster, &message), "TxSts"), expected);
    assert_payment_count(&cluster, 1500);
}

#[test]
fn two_copies_in_one_command_pay_once() {
    let cluster = TestCluster::start();
    for (name, references) in [("a.xml", "TxId other-UETR"), ("b.xml", "TxId UETR")] {
        fs::write(cluster.get_path(name), build_message(1, references)).unwrap();
    }
    let report = cluster.run_as(0, "submit a.xml b.xml --json").expect_json(1);
    assert_eq!([&report["settled_count"], &report["rejected_count"]], [1, 1], "{report}");
    assert_payment_count(&cluster, 1);
}

#[test]
fn a_deadline_rejects_a_new_payment_but_not_the_retry_of_a_settled_one() {
    let cluster = TestCluster::start();
    let connector = TestConnector::start(&cluster, 0, "");
    let deadline = SystemTime::now() + Duration::from_secs(15);
    let deadline_ms = deadline.duration_since(SystemTime::UNIX_EPOCH).unwrap().as_millis() as u64;
    let expiry =
        format!("<XpryDtTm>{}</XpryDtTm><NbOfTxs>", pelham_iso20022::format_time(deadline_ms));
    let submit = |index| {
        let message = build_message(index, "UETR").replace("<NbOfTxs>", &expiry);
        summarize_report(&post_message(&connector, &message))
    };
    assert_eq!(submit(1), "ACSC");
    thread::sleep(
        deadline.duration_since(SystemTime::now()).unwrap_or_default() + Duration::from_millis(2),
    );
    let status = wait_until("the ledger's time passes the deadline", || {
        Some(submit(2)).filter(|status| status != "PDNG")
    });
    assert_eq!([status, submit(1)], ["RJCT TM01", "ACSC"]);
    assert_payment_count(&cluster, 1);
}

#[test]
#[ignore = "needs faketime on PATH"]
fn a_clock_that_is_ahead_does_not_pay_a_future_message() {
    let cluster = TestCluster::start();
    let future = SystemTime::now() + Duration::from_secs(3 * 86_400);
    let future_ms = future.duration_since(SystemTime::UNIX_EPOCH).unwrap().as_millis() as u64;
    let future_time = pelham_iso20022::format_time(future_ms);
    for (index, date, expected) in [(1, &future_time[..10], "PDNG"), (2, "2020-01-01", "ACSC")] {
        let element = format!("<IntrBkSttlmDt>{date}</IntrBkSttlmDt><ChrgBr>");
        let message = build_message(index, "UETR").replace("<ChrgBr>", &element);
        assert_eq!(
            summarize_report(&submit_with_clock_offset(&cluster, &message, "+7d")),
            expected
        );
    }
    assert_payment_count(&cluster, 1);
}
