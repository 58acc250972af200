//! A transfer id that a record of another transaction holds. Member 0 pays member 1.

use std::{thread, time::Duration};

use crate::{
    exceptions::assert_statuses,
    identity::convert_to_pacs009,
    messages::{assert_payment_count, build_message, summarize_report},
    process::TestConnector,
    support::{OPENING_BALANCE, TestCluster},
};

#[test]
fn a_copy_whose_end_to_end_id_is_its_transaction_id_pays_nothing() {
    let duplicate = "RJCT AM05 ORIGINAL-ACSC";
    for element in ["EndToEndId", "TxId"] {
        let cluster = TestCluster::start();
        cluster.run_as(0, "register UETR --message-type pacs.009").expect_exit(0);
        cluster.run_as(0, &format!("register {element} --message-type pacs.008")).expect_exit(0);
        let build_copy = |names| build_message(1, names).replace("ORDER-1", "TX-1");
        let connector = TestConnector::start(&cluster, 0, "");
        let original = convert_to_pacs009(&build_message(1, "TxId UETR"));
        assert_statuses(&connector, [(original, "ACSC")]);
        if element == "EndToEndId" {
            assert_statuses(&connector, [(build_copy(""), duplicate)]);
        }
        assert_statuses(&connector, [(build_copy("TxId"), duplicate)]);
        assert_payment_count(&cluster, 1);
    }
}

#[test]
fn a_resolution_closes_the_fallback_id() {
    let cluster = TestCluster::start();
    cluster.run_as(0, "register EndToEndId").expect_exit(0);
    let connector = TestConnector::start(&cluster, 0, "");
    for (index, names) in [(1, "TxId UETR"), (2, "")] {
        let first = build_message(index, "TxId UETR");
        let message = build_message(index + 10, names).replace("125.50", "7");
        let message = message.replace(&format!("ORDER-1{index}"), &format!("TX-{index}"));
        assert_statuses(&connector, [(first, "ACSC")]);
        let report = connector.post_body("/v1/iso20022/resolve", message.replace("BKAB", "NONE"));
        assert_eq!(summarize_report(&report.text), "RJCT AB03");
        assert_statuses(&connector, [(message, "RJCT AB03")]);
    }
}

#[test]
fn a_registered_transaction_id_of_several_earlier_payments_never_gives_the_outcome_of_another() {
    let cluster = TestCluster::start();
    cluster.run_as(0, "register UETR --message-type pacs.009").expect_exit(0);
    cluster.run_as(0, "register TxId --message-type pacs.008").expect_exit(0);
    let build = |index, names| build_message(index, names).replace(&format!("TX-{index}"), "TX-1");
    let overdraft = build(1, "TxId UETR").replace("125.50", &(2 * OPENING_BALANCE).to_string());
    assert_statuses(
        &TestConnector::start(&cluster, 0, ""),
        [
            (convert_to_pacs009(&overdraft), "RJCT AM04"),
            (convert_to_pacs009(&build(2, "TxId UETR")), "ACSC"),
            (build(2, "TxId").replace("125.50", "126"), "RJCT AM05 ORIGINAL-ACSC"),
            (build(3, "TxId"), "RJCT AM05"),
        ],
    );
}

#[test]
fn a_row_with_another_spelling_of_a_fallback_id_is_refused() {
    let cluster = TestCluster::start();
    cluster.run_as(0, "register EndToEndId").expect_exit(0);
    let first = build_message(1, "TxId").replace("TX-1", "0042");
    let second = build_message(2, "").replace("ORDER-2", "0042").replace("125.50", "7");
    assert_statuses(&TestConnector::start(&cluster, 0, ""), [(first, "ACSC"), (second, "ACSC")]);
    for (amount, exit_code) in [(7, 2), (8, 0)] {
        let rows = format!("id,creditor,amount,currency\n42,1,{amount},EUR\n");
        std::fs::write(cluster.get_path("rows.csv"), rows).unwrap();
        cluster.run_as(0, "submit rows.csv").expect_exit(exit_code);
    }
}

/// A record can take a transaction's id between any two of its reads.
#[test]
fn concurrent_payments_whose_references_are_overlapping_counters_all_settle() {
    const CHAIN_COUNT: u32 = 40;
    let cluster = TestCluster::start();
    cluster.run_as(0, "register EndToEndId").expect_exit(0);
    let connector = &TestConnector::start(&cluster, 0, "");
    for round in 0..4 {
        thread::scope(|scope| {
            let chains = round * CHAIN_COUNT..(round + 1) * CHAIN_COUNT;
            for index in chains.flat_map(|chain| 10 * chain..10 * chain + 4) {
                let message = build_message(index, "TxId UETR")
                    .replace(&format!("TX-{index}"), &format!("ORDER-{}", index + 1))
                    .replace("125.50", &format!("1.{}", index % 10));
                scope.spawn(move || {
                    let delay_ms = if index % 3 == 0 { index * 37 % 300 } else { 0 };
                    thread::sleep(Duration::from_millis(delay_ms.into()));
                    assert_statuses(connector, [(message, "ACSC")]);
                });
            }
        });
    }
}
