//! What statements and streams say about an entry is true, and so is a statement's identifier.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use serde_json::Value;

use crate::{
    PACS008, UETR,
    examples::{PACS004, build_message, build_return, combine_messages},
    exceptions::assert_statuses,
    files::write_files,
    list_texts,
    lost_keys::replace_lost_key,
    messages::post_message,
    process::TestConnector,
    support::TestCluster,
};

#[test]
fn a_transfer_under_the_id_of_a_slot_is_not_shown_as_a_return() {
    let cluster = TestCluster::start();
    let debtor = TestConnector::start(&cluster, 0, "");
    assert_statuses(&debtor, [(PACS008.into(), "ACSC")]);
    assert_statuses(&TestConnector::start(&cluster, 1, ""), [(build_return("R-1", "100"), "ACSC")]);
    let mut last = Value::Null;
    for (member, id, values) in [
        (1, format!("{UETR}/3"), "1 --currency EUR"),
        (1, format!("{UETR}/2"), "26 --currency EUR"),
        (2, format!("{UETR}/1"), "1 --currency EUR"),
        (1, format!("00000001{}/1", &UETR[8..]), "1 --currency EUR"),
        (1, format!("{UETR}/0"), "1 --currency USD"),
    ] {
        let (amount, currency) = values.split_once(" --currency ").unwrap();
        let message = build_return("RETURN-1", amount).replace("EUR", currency);
        write_files(&cluster, &[("payload", &message)]);
        let arguments = format!("--id pacs.004/0/{id} --to 0 --amount {values} --payload payload");
        last = cluster.run_as(member, &format!("transfer {arguments} --json")).expect_json(0);
    }
    let list_returns = |items: &[Value]| {
        let returns = items.iter().filter(|item| item.get("original_id").is_some());
        Vec::from_iter(returns.map(|item| item["amount"].clone()))
    };
    let statement = cluster.run_as(0, &format!("statement --json --to-height {}", last["height"]));
    assert_eq!(list_returns(statement.expect_json(0)["rows"].as_array().unwrap()), ["100.00"]);
    let items = debtor.list_transfers("direction=both", &last["id"]);
    assert_eq!(list_returns(&items), ["100.00"]);
    let watch = cluster.run_as(0, &format!("watch --json --from 1 --count {}", items.len()));
    let lines = Vec::from_iter(watch.stdout.lines().map(|line| line.parse().unwrap()));
    assert_eq!(list_returns(&lines), ["100.00"]);
}

#[test]
fn a_statement_without_a_lost_keys_references_has_another_identifier_and_a_warning() {
    let cluster = TestCluster::start();
    let transfer = "transfer --id INV-1 --to 1 --amount 1 --currency EUR --json";
    let height = cluster.run_as(0, transfer).expect_json(0)["height"].take();
    let arguments = format!("statement --format camt053 --to-height {height}");
    let before = cluster.run_as(1, &arguments).expect_exit(0);
    drop(replace_lost_key(&cluster, 1));
    let after = cluster.run_as(1, &arguments).expect_exit(0);
    assert!(before.stdout.contains("INV-1") && !after.stdout.contains("INV-1"));
    assert_ne!(
        list_texts(&before.stdout, "GrpHdr/MsgId"),
        list_texts(&after.stdout, "GrpHdr/MsgId")
    );
    assert_eq!([before, after].map(|result| result.stderr.contains("key file")), [false, true]);
}

#[test]
fn a_statement_keeps_a_proprietary_reason_and_calls_no_customer_payment_a_banks_own() {
    let cluster = TestCluster::start();
    assert_statuses(&TestConnector::start(&cluster, 0, ""), [(PACS008.into(), "ACSC")]);
    let message = PACS004.replace("<Cd>FOCR</Cd>", "<Prtry>MINE</Prtry>");
    assert_statuses(&TestConnector::start(&cluster, 1, ""), [(message, "ACSC")]);
    let statement = cluster.run_as(1, "statement --format camt053").expect_exit(0).stdout;
    assert_eq!(list_texts(&statement, "RtrInf/Rsn/Prtry"), ["MINE"]);
    assert_eq!(list_texts(&statement, "SubFmlyCd"), ["OTHR", "RRTN"]);
}

#[test]
fn a_misspelled_reversed_or_future_range_is_refused() {
    let cluster = TestCluster::start();
    for (range, expected) in [
        ("--to-time 09-01-27", "expected a date"),
        ("--from-time 2020-1-4", "expected a date"),
        ("--from-time 2020-01-05 --to-time 2020-01-04", "after its end"),
        ("--from-time 2999-01-01", "latest certified block"),
    ] {
        cluster.run_as(0, &format!("statement {range}")).expect_error(2, expected);
    }
}

#[test]
fn a_halted_ledger_does_not_refuse_the_end_of_a_range() {
    let mut cluster = TestCluster::start();
    cluster.kill_validators(3..6);
    cluster.run_as(0, "statement --to-height 1000000 --validator 0 --timeout 2").expect_exit(3);
}

#[test]
fn a_sole_creditor_gets_the_supplementary_data_however_it_is_named() {
    let cluster = TestCluster::start();
    let connector = TestConnector::start(&cluster, 0, "");
    for (index, bic, expected) in [(1, "BKABZZ00ABC", true), (3, "BKACZZ00", false)] {
        let second = build_message(index + 1, "UETR").replace("BKABZZ00XXX", bic);
        let message = combine_messages([build_message(index, "UETR"), second])
            .replace("</FIToFI", "<SplmtryData>REPORT</SplmtryData></FIToFI");
        let id = list_texts(&post_message(&connector, &message), "AcctSvcrRef").remove(0);
        let id = id.parse::<uuid::Uuid>().unwrap();
        let payload = connector.get_path(&format!("/v1/transfers/{id}/payload")).expect_text(200);
        assert_eq!(payload.contains("REPORT"), expected, "{payload}");
    }
}

#[test]
fn the_time_to_find_its_range_does_not_shorten_a_page() {
    let cluster = TestCluster::start();
    let connector = TestConnector::start(&cluster, 0, "");
    // The range is known only at its end, after more than a quarter of the read timeout.
    let end = SystemTime::now().duration_since(UNIX_EPOCH).unwrap() + Duration::from_secs(3);
    let end = pelham_iso20022::format_time(end.as_millis() as u64);
    let page = connector.get_path(&format!("/v1/statement?format=csv&to_time={end}"));
    let page = page.expect_text(200);
    assert!(page.contains("\ncredit,"), "{page}");
}
