//! Input that was checked on an earlier business date does not pay a bank's former member, and a move lets no row pay again.

use pelham_client::{Client, ClientOptions, get_unix_time_ms};
use pelham_config::ClientConfig;
use pelham_iso20022::{Routing, format_date};
use pelham_payments::{
    Settler,
    message::{PreparedMessage, render_report},
    payment_file::{CheckOptions, PaymentFile},
};
use pelham_types::AccountId;

use super::*;
use crate::{
    examples::build_message,
    files::{read_file, select_columns, write_files},
    support::TIMEOUT,
};

const DAY_MS: u64 = 86_400_000;

#[test]
fn input_of_an_earlier_date_is_sent_only_if_its_banks_have_not_moved() {
    let cluster = TestCluster::start();
    let today = (get_unix_time_ms() / DAY_MS) as u32;
    let [last, first] = [today - 3, today - 2].map(format_date);
    let directory = format!(
        "identifier,name,member,first_date,last_date\nMOVEZZ00,Moved,1,,{last}\nMOVEZZ00,Moved,2,{first},\n\
         BKABZZ00LON,Branch,2,{first},\nSAVEZZ00,Debtor,0,,{last}\nSTAYZZ00,Unchanged,1,,\n"
    );
    write_files(&cluster, &[("directory.csv", &directory)]);
    cluster.run_as(OPERATOR, "directory change --add directory.csv").expect_exit(0);
    let config = ClientConfig::load(&cluster.cluster.get_client_config_file(AccountId(0)));
    let credentials = config.unwrap().load_credentials().unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let options = ClientOptions { read_timeout: TIMEOUT, ..ClientOptions::default() };
        let client = Client::connect(credentials.network, credentials.key, options).await.unwrap();
        let configuration = client.fetch_recent_configuration(Default::default()).await.unwrap();
        let routing = Routing::new(&configuration, u64::from(today - 3) * DAY_MS);
        let settler = Settler::new(client, TIMEOUT);
        for (index, debtor, creditor, expected) in [
            (1, "BKAAZZ00", "MOVEZZ00", "PDNG"),
            (2, "BKAAZZ00", "BKABZZ00LON", "PDNG"),
            (3, "SAVEZZ00", "BKABZZ00", "PDNG"),
            (4, "BKAAZZ00", "STAYZZ00", "ACSC"),
        ] {
            let text = build_message(index, "UETR");
            let text = text.replace("BKAAZZ00", debtor).replace("BKABZZ00XXX", creditor);
            let message = PreparedMessage::new(routing, AccountId(0), &text.into());
            let report = render_report(&settler.begin_submission().settle_message(&message).await);
            assert_eq!(summarize_report(&String::from_utf8(report).unwrap()), expected, "{index}");

            let rows = format!(
                "id,debtor,creditor,amount,currency\nR-{index},{debtor},{creditor},1.00,EUR\n"
            );
            let options = CheckOptions::new(routing, AccountId(0));
            let file = PaymentFile::check(std::io::Cursor::new(rows), &options).unwrap();
            let counts = file.settle_rows(settler.begin_submission(), Vec::new(), || {}).await;
            assert_eq!(counts.unwrap().unknown_count == 1, expected == "PDNG", "row {index}");
        }
    });
    wait_for_position(&cluster, 0, ["999873.50", "0.00"]);
}

#[test]
fn a_row_with_a_rewritten_id_is_a_conflict_after_its_creditor_bank_has_moved() {
    let cluster = TestCluster::start();
    let change_directory = |rows: &str, options: &str| {
        write_files(&cluster, &[("directory.csv", &format!("identifier,name,member\n{rows}"))]);
        let command = format!("directory change --add directory.csv {options}");
        cluster.run_as(OPERATOR, command.trim()).expect_exit(0);
    };
    let submit_rows = |[first, second]: [&str; 2], exit_code| {
        let rows = format!(
            "id,creditor,amount,currency\n{first},MOVEZZ00,1.00,EUR\n{second},BKABZZ00LON,2.00,EUR\n"
        );
        write_files(&cluster, &[("a.csv", &rows)]);
        cluster.run_as(0, "submit a.csv --intact-ids").expect_exit(exit_code);
        select_columns(&read_file(&cluster, "a.outcomes.csv"), "outcome")
    };
    change_directory("MOVEZZ00,Moved,1\n", "");
    assert_eq!(submit_rows(["0042", "INV-1"], 0), ["settled"; 2]);
    change_directory("MOVEZZ00,Moved,2\nBKABZZ00LON,Branch,2\n", "--remove MOVEZZ00");
    assert_eq!(submit_rows(["42", "inv-1"], 1), ["conflict"; 2]);
    assert_eq!(submit_rows(["0042", "INV-1"], 0), ["settled"; 2]);
    assert_eq!(submit_rows(["43", "INV-2"], 0), ["settled"; 2]);
    wait_for_position(&cluster, 0, ["999994.00", "0.00"]);
}

/// Before its entry, a row to the branch gave the same transfer as a row to the head office.
#[test]
#[should_panic(expected = "the branch's row counts as a copy")]
fn known_issue_a_row_to_a_branch_conflicts_with_an_equal_row_to_its_head_office() {
    let cluster = TestCluster::start();
    let format_row = |row| format!("id,creditor,amount,currency\n{row},1.00,EUR\n");
    let [head_office, branch] = ["0042,BKABZZ00", "42,BKABZZ00LON"].map(format_row);
    let directory = "identifier,name,member\nBKABZZ00LON,Branch,2\n";
    write_files(
        &cluster,
        &[("directory.csv", directory), ("a.csv", &head_office), ("b.csv", &branch)],
    );
    cluster.run_as(OPERATOR, "directory change --add directory.csv").expect_exit(0);
    cluster.run_as(0, "submit a.csv --intact-ids").expect_exit(0);
    cluster.run_as(0, "submit b.csv --intact-ids");
    let outcomes = select_columns(&read_file(&cluster, "b.outcomes.csv"), "outcome");
    assert_ne!(outcomes, ["conflict"], "the branch's row counts as a copy");
}
