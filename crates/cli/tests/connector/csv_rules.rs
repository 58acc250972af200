//! The id and column rules of CSV files, through the options and `client.toml`.

use serde_json::json;

use crate::{
    files::{HEADER, read_file, select_columns, write_files},
    support::{CommandResult, TestCluster},
};

pub fn submit_rows(cluster: &TestCluster, rows: &str, options: &str) -> CommandResult {
    write_files(cluster, &[("a.csv", &format!("{HEADER}{rows}"))]);
    cluster.run_as(0, &format!("submit a.csv {options}"))
}

#[test]
fn declared_columns_reach_the_creditor_and_an_option_overrides_the_configuration() {
    let cluster = TestCluster::start();
    let payroll =
        "id,creditor,amount,currency,Creditor Name,IBAN,note\n0042,1,2500,EUR,Bob,DE89,x\n";
    write_files(&cluster, &[("a.csv", payroll)]);
    cluster.run_as(0, "submit a.csv").expect_error(2, r#"["Creditor Name", "IBAN", "note"]"#);

    let path = "cluster/members/0/client.toml";
    let settings = "[csv]\nintact_ids = true\npayload_columns = ['creditor name']\n\
                    ignored_columns = ['note', 'iban']\n";
    write_files(&cluster, &[(path, &(read_file(&cluster, path) + settings))]);
    let submit_payroll = || cluster.run_as(0, "submit a.csv --payload-column iban --json");
    let report = &submit_payroll().expect_json(0)["files"][0];
    assert_eq!(report["payload_columns"], json!(["Creditor Name", "IBAN"]));
    assert_eq!(report["ignored_columns"], json!(["note"]));
    cluster.run_as(1, "lookup 0042 --debtor 0 --payload received").expect_exit(0);
    assert_eq!(read_file(&cluster, "received"), r#"{"creditor name":"Bob","iban":"DE89"}"#);

    let reordered = "iban;CREDITOR NAME;id;creditor;amount;currency\r\nDE89;Bob;0042;1;2500,00;EUR";
    write_files(&cluster, &[("a.csv", reordered)]);
    assert_eq!(submit_payroll().expect_json(0)["already_settled_count"], 1);
}

#[test]
fn a_rewritten_id_stops_the_whole_file() {
    let cluster = TestCluster::start();
    submit_rows(&cluster, "JAN-2027,1,5,EUR\n", "").expect_exit(0);
    submit_rows(&cluster, "FEB-2027,1,5,EUR\nJan-27,1,5,EUR\n", "")
        .expect_error(2, "line 3: id \"Jan-27\" is ambiguous");
    let result = submit_rows(&cluster, "FEB-2027,1,5,EUR\nJAN-2027,1,5,EUR\n", "").expect_exit(0);
    assert!(result.stdout.contains("1 settled, 1 already settled"), "{result:?}");
}

#[test]
fn a_copy_whose_id_has_another_letter_case_pays_only_after_a_rejection() {
    let cluster = TestCluster::start();
    let submit_row = |row: &str, options| {
        submit_rows(&cluster, &format!("{row}\n"), options);
        select_columns(&read_file(&cluster, "a.outcomes.csv"), "outcome").concat()
    };
    assert_eq!(submit_row("inv-1,1,5,EUR", "--intact-ids"), "settled");
    assert_eq!(submit_row("INV-1,1,5,EUR", ""), "conflict");
    assert!(read_file(&cluster, "a.outcomes.csv").contains("ignoring letter case, settled at"));
    assert_eq!(submit_row("Inv-1,1,6,EUR", "--intact-ids"), "settled");
    assert_eq!(submit_row("inv-1,1,5,EUR", "--intact-ids"), "settled");

    assert_eq!(submit_row("inv-2,1,1000000,EUR", "--intact-ids"), "insufficient_funds");
    cluster.run_as(1, "transfer --to 0 --amount 11 --currency EUR").expect_exit(0);
    assert_eq!(submit_row("INV-2,1,1000000,EUR", ""), "settled");
}

#[test]
fn a_file_of_conflicts_gets_all_its_outcomes() {
    const ROW_COUNT: usize = 2500;
    let cluster = TestCluster::start();
    for (amount, exit_code) in [(1, 0), (2, 1)] {
        let rows = (0..ROW_COUNT).map(|index| format!("PAY-{index},1,{amount},EUR\n"));
        submit_rows(&cluster, &String::from_iter(rows), "").expect_exit(exit_code);
    }
    let outcomes = select_columns(&read_file(&cluster, "a.outcomes.csv"), "outcome");
    assert_eq!(outcomes, vec!["conflict"; ROW_COUNT]);
}

#[test]
fn a_row_that_is_the_sum_of_the_others_pays_only_with_the_option() {
    let cluster = TestCluster::start();
    let rows = "id,creditor,amount,currency\nA-1,1,100,EUR\nA-2,1,200,EUR\nA-3,1,300,EUR\n";
    write_files(&cluster, &[("rows.csv", rows)]);
    cluster.run_as(0, "submit rows.csv").expect_error(2, "line 4: the amount is the sum");
    let report = cluster.run_as(0, "submit rows.csv --no-total-rows --json").expect_json(0);
    assert_eq!([&report["settled_count"], &report["already_settled_count"]], [3, 0]);
}
