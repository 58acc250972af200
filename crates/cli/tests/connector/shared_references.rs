//! Unrelated payments may have a reference in common. Member 0 pays member 1.

use std::thread;

use pelham_types::OPERATOR;

use crate::{
    PACS008, UETR,
    exceptions::{PACS004, assert_statuses, build_return},
    identity::{convert_to_pacs009, name_original},
    list_texts,
    messages::{assert_payment_count, build_message, post_message, summarize_report},
    process::TestConnector,
    support::TestCluster,
};

fn resolve_message(connector: &TestConnector, message: &str) -> String {
    summarize_report(&connector.post_body("/v1/iso20022/resolve", message).text)
}

/// Returns a payment with its own `UETR`, `MsgId` and `EndToEndId`, and the `TxId` TX-0.
fn build_reuse(index: u32) -> String {
    build_message(index, "TxId UETR").replace(&format!("TX-{index}"), "TX-0")
}

#[test]
fn a_resolved_return_never_pays_however_its_copy_names_the_original() {
    let cluster = TestCluster::start();
    cluster.run_as(0, "register EndToEndId").expect_exit(0);
    let [debtor, creditor] = [0, 1].map(|member| TestConnector::start(&cluster, member, ""));
    let build = |id, amount, items: &str| {
        let message = name_original(PACS004, &format!("EndToEndId=ORDER-4471{items}"));
        message.replace("RETURN-1", id).replace("120.00", amount)
    };
    assert_eq!(
        resolve_message(&creditor, &build("R-1", "10", &format!(" UETR={UETR}"))),
        "RJCT AB03"
    );
    assert_statuses(&debtor, [(PACS008.into(), "ACSC")]);
    assert_statuses(
        &creditor,
        [(build("R-1", "10", ""), "RJCT AB03"), (build("R-2", "20", ""), "ACSC")],
    );
}

#[test]
fn a_resolved_return_stops_another_letter_case_only_with_its_amount() {
    let cluster = TestCluster::start();
    let [debtor, creditor] = [0, 1].map(|member| TestConnector::start(&cluster, member, ""));
    assert_eq!(resolve_message(&creditor, &build_return("RA", "10")), "RJCT AB03");
    assert_statuses(&debtor, [(PACS008.into(), "ACSC")]);
    assert_statuses(
        &creditor,
        [
            (build_return("rA", "60"), "ACSC"),
            (build_return("RA", "20"), "RJCT AB03"),
            (build_return("ra", "10"), "RJCT AB03"),
        ],
    );
}

#[test]
fn of_overlapping_submissions_with_a_reused_transaction_id_exactly_one_is_new() {
    let cluster = TestCluster::start();
    let connectors = [0, 0].map(|member| TestConnector::start(&cluster, member, ""));
    assert_statuses(&connectors[0], [(build_reuse(0), "ACSC")]);
    // The first submission takes three commits, and the second starts during any of them.
    for index in 1..=20 {
        let (message, delay) = (&build_reuse(index), std::time::Duration::from_millis(10) * index);
        let reports = thread::scope(|scope| {
            let first = scope.spawn(|| post_message(&connectors[0], message));
            thread::sleep(delay);
            [post_message(&connectors[1], message), first.join().unwrap()]
        });
        assert!(
            reports.iter().all(|report| list_texts(report, "TxSts") == ["ACSC"]),
            "{reports:?}"
        );
        let repeats = reports.iter().filter(|report| report.contains("already settled"));
        assert_eq!(repeats.count(), 1, "{reports:?}");
    }
}
