//! Returns, cancellation requests, status requests and deadlines. Member 0 pays member 1.

use std::thread;

use base64::{Engine, prelude::BASE64_STANDARD};
use serde_json::{Value, json};

use crate::{
    PACS008, UETR,
    examples::{
        CAMT029, CAMT056, PACS004, PACS028, build_message, build_return, format_agent,
        replace_element,
    },
    files::{read_file, select_columns, write_files},
    list_texts,
    lost_keys::replace_lost_key,
    messages::{post_message, summarize_report},
    process::TestConnector,
    support::TestCluster,
};

#[track_caller]
pub fn assert_statuses<const N: usize>(connector: &TestConnector, cases: [(String, &str); N]) {
    for (message, expected) in cases {
        let report = post_message(connector, &message);
        assert_eq!(summarize_report(&report), expected, "{message}\n{report}");
    }
}

/// Returns member 0's EUR balance, after a transfer in USD that follows all earlier ones.
fn read_euro_balance(cluster: &TestCluster, connector: &TestConnector) -> Value {
    let last = cluster.run_as(4, "transfer --to 5 --amount 1 --currency USD --json").expect_json(0);
    let path = format!("/v1/balances?member=0&min_height={}", last["height"]);
    connector.get_path(&path).expect_json(200)["balances"]["EUR"].take()
}

#[test]
fn returns_that_race_through_two_connectors_settle_once_and_within_the_original() {
    let cluster = TestCluster::start();
    write_files(&cluster, &[("a.xml", PACS008)]);
    cluster.run_as(0, "submit a.xml").expect_exit(0);
    let connectors = [(); 2].map(|()| TestConnector::start(&cluster, 1, ""));
    let reports = thread::scope(|scope| {
        let requests: [_; 8] = std::array::from_fn(|index| {
            connectors.each_ref().map(|connector| {
                let message = build_return(&format!("R-{index}"), "40");
                scope.spawn(move || {
                    post_message(connector, &format!("{message}<!--{}-->", connector.url))
                })
            })
        });
        requests.map(|pair| pair.map(|request| request.join().unwrap()))
    });
    for [first, second] in &reports {
        assert_eq!(summarize_report(first), summarize_report(second));
        assert_eq!(list_texts(first, "ClrSysRef"), list_texts(second, "ClrSysRef"));
    }
    let mut statuses = reports.map(|[first, _]| summarize_report(&first));
    statuses.sort();
    assert_eq!(statuses[..], [&["ACSC"; 3][..], &["RJCT AM09"; 5]].concat());
    assert_eq!(read_euro_balance(&cluster, &connectors[0]), "999994.50");
}

#[test]
fn notices_reach_the_other_bank_once_and_move_no_money() {
    let cluster = TestCluster::start();
    let [debtor, creditor] = [0, 1].map(|member| TestConnector::start(&cluster, member, ""));
    let other_assignee = format!("{}<CxlRsnInf>", format_agent("Assgne", "BKACZZ00"));
    assert_statuses(
        &debtor,
        [
            (PACS008.into(), "ACSC"),
            (CAMT056.replace("BKABZZ00", "BKACZZ00"), "AGNT"),
            (CAMT056.replace("<CxlRsnInf>", &other_assignee), "AGNT"),
            (CAMT056.replace("BKABZZ00", "NONEZZ00"), "CNOR"),
            (replace_element(CAMT056, "Assgne", ""), "FF01"),
            (CAMT029.into(), "AG01"),
            (CAMT056.into(), "ACTC"),
            (CAMT056.into(), "ACTC"),
            (CAMT056.replace("10:00:00", "10:30:00"), "ACTC"),
            (CAMT056.replace("DUPL", "FRAD"), "AM05"),
        ],
    );
    write_files(&cluster, &[("a.xml", CAMT029)]);
    let report = cluster.run_as(1, "submit a.xml --json").expect_json(0);
    assert_eq!([&report["delivered_count"], &report["settled_count"]], [1, 0]);
    assert_eq!(read_euro_balance(&cluster, &debtor), "999874.50");

    for (connector, member, message) in [(&creditor, 1, CAMT056), (&debtor, 0, CAMT029)] {
        let arguments = format!("transfer --to {member} --amount 1 --currency USD --json");
        let last = cluster.run_as(2, &arguments).expect_json(0);
        let items = connector.list_transfers("direction=incoming&payloads=true", &last["id"]);
        let notices: Vec<_> = items.iter().filter(|item| item["outcome"] != "settled").collect();
        assert_eq!(notices.len(), 1, "{items:?}");
        assert_eq!([&notices[0]["outcome"], &notices[0]["amount"]], ["delivered", "0"]);
        assert_eq!(notices[0]["payload_base64"], BASE64_STANDARD.encode(message));
    }
    let (_, metrics) = cluster.fetch_page(0, "/metrics").unwrap();
    assert!(metrics.contains("\npelham_rejected_transfers_total 0\n"), "{metrics}");
}

#[test]
fn a_status_request_gets_the_certified_outcome_and_absence_is_pending() {
    let cluster = TestCluster::start();
    let [debtor, creditor] = [0, 1].map(|member| TestConnector::start(&cluster, member, ""));
    let add_element = |element: &str| PACS028.replace("</TxInf>", &format!("{element}</TxInf>"));
    let add_reference = |element: &str| add_element(&format!("<OrgnlTxRef>{element}</OrgnlTxRef>"));
    let without_uetr = replace_element(PACS028, "OrgnlUETR", "");
    assert_statuses(
        &debtor,
        [
            (PACS028.into(), "PDNG"),
            (PACS008.into(), "ACSC"),
            (PACS028.into(), "ACSC"),
            (without_uetr, "PDNG"),
            (PACS028.replace("EXAMPLE-0008", "M-9"), "PDNG"),
            (PACS028.replace("3f6c1b52", "00000002"), "PDNG"),
            (PACS028.replace(">pacs.008", ">pacs.009"), "PDNG"),
            (add_reference("<IntrBkSttlmAmt Ccy='EUR'>125.5</IntrBkSttlmAmt>"), "ACSC"),
            (add_reference("<IntrBkSttlmAmt Ccy='EUR'>7</IntrBkSttlmAmt>"), "PDNG"),
            (add_element(&format_agent("InstdAgt", "BKACZZ00")), "PDNG"),
            (add_element(&format_agent("InstgAgt", "BKACZZ00")), "AG01"),
            (replace_element(PACS028, "TxInf", ""), "FF01"),
            (build_message(1, "UETR").replace("125.50", "2000000"), "RJCT AM04"),
            (
                PACS028
                    .replace("3f6c1b52", "00000001")
                    .replace("-4471", "-1")
                    .replace("EXAMPLE-0008", "M-1"),
                "RJCT AM04",
            ),
        ],
    );
    debtor
        .post_body(&format!("/v1/transfers/00000002{}/resolve?transfer_id=true", &UETR[8..]), "")
        .expect_json(200);
    assert_statuses(&debtor, [(PACS028.replace("3f6c1b52", "00000002"), "RJCT AB03")]);

    let [payment, answer] = [PACS008, PACS028].map(|message| post_message(&debtor, message));
    for path in ["ClrSysRef", "OrgnlMsgId", "OrgnlUETR", "FctvIntrBkSttlmDt/DtTm"] {
        assert_eq!(list_texts(&answer, path), list_texts(&payment, path));
    }
    assert_eq!(list_texts(&answer, "StsId"), ["QUERY-1"]);

    let about_return = add_element(&format_agent("InstdAgt", "BKAAZZ00"))
        .replace("<OrgnlEndToEndId>", "<OrgnlInstrId>RETURN-1</OrgnlInstrId><OrgnlEndToEndId>")
        .replace("EXAMPLE-0008", "EXAMPLE-0004")
        .replace(">pacs.008", ">pacs.004");
    assert_statuses(
        &creditor,
        [
            (about_return.clone(), "PDNG"),
            (PACS004.into(), "ACSC"),
            (about_return.replace("EXAMPLE-0004", "M-9"), "PDNG"),
            (about_return, "ACSC"),
            (
                add_reference(
                    &[("DbtrAgt", "BKAAZZ00"), ("CdtrAgt", "BKABZZ00")]
                        .map(|(role, bic)| format_agent(role, bic))
                        .concat(),
                ),
                "ACSC",
            ),
        ],
    );
}

#[test]
fn a_payment_under_lost_keys_can_be_recalled_and_returned_once() {
    let cluster = TestCluster::start();
    let lose_key = |member| replace_lost_key(&cluster, member);
    assert_statuses(&TestConnector::start(&cluster, 0, ""), [(PACS008.into(), "ACSC")]);
    let misaddressed = CAMT056.replace("BKABZZ00", "BKACZZ00");
    assert_statuses(
        &lose_key(0),
        [(PACS028.into(), "ACSC"), (misaddressed, "AGNT"), (CAMT056.into(), "ACTC")],
    );
    let report = post_message(&lose_key(0), &CAMT056.replace("DUPL", "FRAD"));
    assert_eq!(summarize_report(&report), "PDNG");
    assert_statuses(&lose_key(1), [(build_return("R-1", "50"), "ACSC")]);
    let creditor = lose_key(1);
    let report = post_message(&creditor, &(build_return("R-1", "50") + " "));
    assert_eq!(summarize_report(&report), "PDNG ORIGINAL-ACSC");
    assert!(report.contains("its key is lost"), "{report}");
    assert_eq!(read_euro_balance(&cluster, &creditor), "999924.50");
}

#[test]
fn every_interface_has_a_deadline_that_spares_the_retry_of_a_settled_transfer() {
    const FUTURE: &str = "2999-01-01T00:00:00+01:00";
    const PAST: &str = "2020-01-01T00:00:00Z";
    let cluster = TestCluster::start();
    let connector = TestConnector::start(&cluster, 0, "");
    for (index, deadline, expected) in [
        (1, FUTURE, "settled"),
        (1, PAST, "settled"),
        (2, PAST, "expired"),
        (2, FUTURE, "expired"),
        (3, "2999-01-01", ""),
    ] {
        let arguments = format!("transfer --id A-{index} --to 1 --amount 1 --currency EUR --json");
        let command = cluster.run_as(0, &format!("{arguments} --deadline {deadline}"));
        let id = format!("B-{index}");
        let body = json!({"id": id, "creditor": 1, "amount": "1", "currency": "EUR", "deadline": deadline});
        let response = connector.post_body("/v1/transfers", body);
        let rows = format!("id,creditor,amount,currency,Deadline\nC-{index},1,1,EUR,{deadline}\n");
        write_files(&cluster, &[("a.csv", &rows)]);
        let submission = cluster.run_as(0, "submit a.csv");
        if expected.is_empty() {
            [command, submission]
                .into_iter()
                .for_each(|result| result.expect_error(2, "UTC offset"));
            assert!(response.expect_text(400).contains("UTC offset"));
            continue;
        }
        for text in [command.stdout, response.text] {
            assert_eq!(serde_json::from_str::<Value>(&text).unwrap()["outcome"], expected);
        }
        assert_eq!(select_columns(&read_file(&cluster, "a.outcomes.csv"), "outcome"), [expected]);
    }
    assert_eq!(read_euro_balance(&cluster, &connector), "999997.00");
}
