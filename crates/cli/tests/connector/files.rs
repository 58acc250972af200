//! `pelham submit` and `pelham statement`.

use std::{collections::BTreeMap, fs};

use pelham_types::OPERATOR;
use serde_json::json;

use crate::{
    PACS008, PACS009, PAYMENTS, UETR,
    examples::{build_message, build_return, replace_element},
    list_texts,
    support::TestCluster,
};

pub const HEADER: &str = "id,creditor,amount,currency\n";

/// Returns each row's values in the space-separated `columns`, joined by spaces.
pub fn select_columns(text: &str, columns: &str) -> Vec<String> {
    let format_row = |row: BTreeMap<String, String>| {
        columns.split(' ').map(|name| &*row[name]).collect::<Vec<_>>().join(" ")
    };
    let rows = csv::Reader::from_reader(text.as_bytes()).into_deserialize();
    rows.map(|row| format_row(row.unwrap())).collect()
}

pub fn write_files(cluster: &TestCluster, files: &[(&str, &str)]) {
    files.iter().for_each(|(name, text)| fs::write(cluster.get_path(name), text).unwrap());
}

pub fn read_file(cluster: &TestCluster, name: &str) -> String {
    fs::read_to_string(cluster.get_path(name)).unwrap()
}

#[test]
fn files_settle_once_however_often_they_are_submitted() {
    let cluster = TestCluster::start();
    let payments = format!("{PAYMENTS}=1+1,1,2000000,GBP\n");
    let invalid = format!("{HEADER}X-1,1,5,EUR\nY-1,1,1.000,EUR\n");
    let files = [("a.csv", &*payments), ("b.xml", PACS008), ("c.xml", "<"), ("d.csv", &invalid)];
    write_files(&cluster, &files);
    let refused = cluster.run_as(0, "submit a.csv d.csv --intact-ids");
    refused.expect_error(2, "line 3: amount \"1.000\" is ambiguous");
    assert!(!cluster.get_path("a.outcomes.csv").exists());

    let [first, second] = [(); 2].map(|()| {
        let report =
            cluster.run_as(0, "submit a.csv b.xml c.xml --json --intact-ids").expect_json(1);
        assert_eq!((&report["settled_count"], &report["rejected_count"]), (&json!(4), &json!(2)));
        read_file(&cluster, "a.outcomes.csv")
    });
    let columns = "line id transfer_id creditor amount currency outcome height position time";
    assert_eq!(select_columns(&first, columns), select_columns(&second, columns));
    assert_eq!(
        select_columns(&first, "line id amount outcome"),
        [
            "2 INV-2027-001 1250.50 settled",
            "3 INV-2027-002 19.99 settled",
            "4 b1946ac9-2492-4c47-8d61-0f3e7a55c2d4 4500 settled",
            "5 '=1+1 2000000.00 insufficient_funds",
        ]
    );
    assert_eq!(list_texts(&read_file(&cluster, "b.pacs002.xml"), "TxSts"), ["ACSC"]);
    assert_eq!(list_texts(&read_file(&cluster, "c.pacs002.xml"), "Rsn/Cd"), ["FF01"]);
    cluster.run_as(0, "submit a.outcomes.csv").expect_error(2, "submit the original file");

    write_files(&cluster, &[("e.csv", &format!("{HEADER}INV-2027-001,1,7,EUR\nZ-1,1,1,EUR\n"))]);
    cluster.run_as(0, "submit e.csv --output-directory out").expect_exit(1);
    let outcomes = read_file(&cluster, "out/e.outcomes.csv");
    assert_eq!(select_columns(&outcomes, "outcome"), ["conflict", "settled"]);
    let height = &select_columns(&outcomes, "height")[1];
    let statement = cluster.run_as(0, &format!("statement --to-height {height}")).expect_exit(0);
    let rows = select_columns(&statement.stdout, "type currency balance");
    assert!(rows.contains(&"closing_balance EUR 998623.00".into()), "{rows:?}");
}

#[test]
fn a_check_sends_nothing_and_without_validators_a_submission_is_unknown() {
    let mut cluster = TestCluster::start();
    let opening_balances =
        cluster.run_as(0, "balance --all --json").expect_json(0)["members"].take();
    write_files(&cluster, &[("a.csv", PAYMENTS), ("b.xml", PACS009)]);
    let report = cluster.run_as(0, "submit a.csv b.xml --check --json").expect_json(0);
    assert_eq!(report["files"][0]["valid_count"], 3);
    assert_eq!(report["files"][1]["totals"], json!({"JPY": "70000", "USD": "900.25"}));
    let report = cluster.run_as(1, "submit b.xml --check --json").expect_json(1);
    assert_eq!(report["files"][0]["transactions"][0]["reason"], "AG01");
    assert_eq!(
        cluster.run_as(0, "balance --all --json").expect_json(0)["members"],
        opening_balances
    );

    cluster.kill_validators(0..6);
    cluster.run_as(0, "submit a.csv b.xml --timeout 1").expect_exit(3);
    assert_eq!(select_columns(&read_file(&cluster, "a.outcomes.csv"), "outcome"), ["unknown"; 3]);
    assert_eq!(list_texts(&read_file(&cluster, "b.pacs002.xml"), "TxSts"), ["PDNG"; 2]);
}

#[test]
fn statements_reconcile_for_heights_and_times() {
    let cluster = TestCluster::start();
    let run_json = |member, arguments: &str, exit_code| {
        cluster.run_as(member, &format!("{arguments} --currency EUR --json")).expect_json(exit_code)
    };
    let first = run_json(0, &format!("transfer --to 1 --amount 125.50 --id {UETR}"), 0);
    run_json(1, "transfer --to 0 --amount 2000000", 1);
    run_json(2, "transfer --to 3 --amount 1", 0);
    run_json(1, "transfer --to 2 --amount 25", 0);
    let last = run_json(OPERATOR.0, "defund --member 1 --amount 0.50 --id D", 0);
    let get_statement =
        |range: &str| cluster.run_as(1, &format!("statement {range}")).expect_exit(0).stdout;
    let list_euro_rows = |range: &str| {
        let rows = select_columns(&get_statement(range), "currency type amount balance");
        rows.iter().filter_map(|row| row.strip_prefix("EUR ")).map(String::from).collect::<Vec<_>>()
    };

    let range = format!("--from-height {} --to-height {}", first["height"], last["height"]);
    let expected = [
        "opening_balance  1000000.00",
        "credit 125.50 1000125.50",
        "debit -25.00 1000100.50",
        "debit -0.50 1000100.00",
        "closing_balance  1000100.00",
    ];
    assert_eq!(list_euro_rows(&range), expected);
    let xml = get_statement(&format!("{range} --format camt053"));
    assert_eq!(list_texts(&xml, "Bal/Amt")[..2], ["1000000.00", "1000100.00"]);
    assert_eq!(list_texts(&xml, "Ntry/Amt"), ["125.50", "25.00", "0.50"]);
    assert_eq!(list_texts(&xml, "Ntry/CdtDbtInd"), ["CRDT", "DBIT", "DBIT"]);
    assert_eq!(list_texts(&xml, "UETR"), [UETR]);

    // Two periods that meet at a block's time hold each entry once, and that block in the second.
    let time = last["time"].as_str().unwrap();
    let before = list_euro_rows(&format!("--from-time 2020-01-01 --to-time {time}"));
    let after = list_euro_rows(&format!("--from-time {time} --to-height {}", last["height"]));
    let xml = get_statement(&format!("--from-time 2020-01-01 --to-time {time} --format camt053"));
    assert_eq!(list_texts(&xml, "FrDtTm")[0], "2020-01-01T00:00:00.000Z");
    assert!(after.contains(&expected[3].into()), "{after:?}");
    assert_eq!(before.last().unwrap().replace("closing", "opening"), after[0]);
    let joined = [&before[..before.len() - 1], &after[1..]].concat();
    assert_eq!(joined, list_euro_rows(&format!("--to-height {}", last["height"])));

    let statement = cluster.run_as(1, &format!("statement {range} --json")).expect_json(0);
    assert_eq!(statement["rows"][4]["transfer_id"], UETR);
    cluster.run_as(1, "statement --to-time 2999-01-01").expect_error(2, "omit the end");
    cluster.run_as(1, "statement --to-time 2027-01-04T09:00").expect_error(2, "with an offset");
}

#[test]
fn inputs_are_compared_by_the_registered_element() {
    for (element, prefix) in [("TxId", "TX"), ("EndToEndId", "ORDER")] {
        let cluster = TestCluster::start_with_element(Some(element.parse().unwrap()));
        let [first, second] = [1, 2].map(|index| build_message(index, "TxId UETR"));
        let repeat = second.replace(&format!("{prefix}-2"), &format!("{prefix}-1"));
        let row = format!("{HEADER}{prefix}-1,1,5,EUR\n");
        write_files(&cluster, &[("a.xml", &first), ("b.xml", &second)]);
        write_files(&cluster, &[("c.xml", &repeat), ("d.csv", &row)]);
        for arguments in ["a.xml c.xml --check", "a.xml c.xml", "d.csv a.xml"] {
            cluster.run_as(0, &format!("submit {arguments}")).expect_error(2, "repeats the id");
        }
        let report = cluster.run_as(0, "submit a.xml b.xml --json").expect_json(0);
        assert_eq!([&report["settled_count"], &report["already_settled_count"]], [2, 0]);
    }
}

#[test]
fn returns_without_a_return_id_are_compared_by_their_message_ids() {
    let cluster = TestCluster::start();
    let [first, second] = [("M-1", "1"), ("M-2", "2")]
        .map(|(id, amount)| replace_element(&build_return(id, amount), "RtrId", ""));
    write_files(&cluster, &[("a.xml", PACS008), ("b.xml", &first), ("c.xml", &second)]);
    cluster.run_as(0, "submit a.xml").expect_exit(0);
    cluster.run_as(1, "submit b.xml ./b.xml").expect_error(2, "repeats the id");
    // A payment takes only one such return.
    let report = cluster.run_as(1, "submit b.xml c.xml --json").expect_json(1);
    assert_eq!([&report["settled_count"], &report["rejected_count"]], [1, 1]);
}
