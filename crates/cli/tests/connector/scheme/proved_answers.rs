//! A wait that ends, or a caller that leaves, makes no answer false.

use std::{io::Write, net::TcpStream};

use pelham_cluster::{ChildProcess, Signal};

use super::*;
use crate::{
    examples::{build_message, combine_messages},
    files::{HEADER, write_files},
    list_texts,
    support::TIMEOUT,
};

const RESERVE: &str = "--mode two-phase --timeout-ms 600000";

#[test]
fn an_open_payment_is_reported_as_open_only_while_a_read_shows_it() {
    let cluster = TestCluster::start();
    let pay =
        format!("transfer --to 1 --amount 1 --currency EUR --id INV-1 {RESERVE} --timeout 3600");
    let mut process = ChildProcess::spawn(cluster.build_client_command(0, &pay)).unwrap();
    wait_until("the payment is reserved", || {
        (cluster.run_as(0, "lookup INV-1").exit_code == Some(4)).then_some(())
    });
    process.send_signal(Signal::INT);
    assert_eq!(process.wait_for_exit(TIMEOUT).unwrap().code(), Some(3));
    cluster.run_as(0, "cancel INV-1").expect_exit(4);

    // With one timeout for each row, these would expire before the command ends.
    let rows = String::from_iter((2..60).map(|index| format!("INV-{index},1,1,EUR\n")));
    write_files(&cluster, &[("a.csv", &format!("{HEADER}{rows}"))]);
    let submit = "submit a.csv --mode two-phase --timeout-ms 80000 --json";
    cluster.run_as(0, &format!("{submit} --no-wait")).expect_exit(4);
    let report = cluster.run_as(0, &format!("{submit} --timeout 10")).expect_json(4);
    assert_eq!(report["rejected_count"], 0, "{report}");
}

#[test]
fn the_remedy_for_an_unknown_answer_names_no_id_of_the_creditor() {
    let mut cluster = TestCluster::start_with_small_polls();
    let pay = format!("transfer --to 1 --amount 1 --currency EUR --id INV-1 {RESERVE} --no-wait");
    cluster.run_as(0, &pay).expect_exit(4);
    // The others serve reads, and certify nothing.
    cluster.kill_validators(3..6);
    let result = wait_until("the command has read the configuration", || {
        let result = cluster.run_as(1, "accept INV-1 --debtor 0 --timeout 2").expect_exit(3);
        result.stdout.contains("unknown").then_some(result)
    });
    assert!(
        result.stdout.contains("same command") && !result.stdout.contains("resolve"),
        "{result:?}"
    );
}

#[test]
fn the_answers_of_a_disconnected_caller_are_all_sent() {
    const PAYMENT_COUNT: usize = 2000;
    let cluster = TestCluster::start();
    let ids = Vec::from_iter((0..PAYMENT_COUNT).map(|index| format!("INV-{index}")));
    let rows = String::from_iter(ids.iter().map(|id| format!("{id},1,1,EUR\n")));
    write_files(&cluster, &[("a.csv", &format!("{HEADER}{rows}"))]);
    cluster.run_as(0, &format!("submit a.csv {RESERVE} --no-wait")).expect_exit(4);
    let [debtor, creditor] = [0, 1].map(|member| TestConnector::start(&cluster, member, ""));
    let answers = ids.iter().map(|id| json!({ "debtor": 0, "id": id, "answer": "accept" }));
    let body = json!({ "answers": Vec::from_iter(answers) }).to_string();
    let mut socket = TcpStream::connect(creditor.url.trim_start_matches("http://")).unwrap();
    let (authorization, length) = (&creditor.authorization, body.len());
    let headers =
        format!("host: localhost\r\nauthorization: {authorization}\r\ncontent-length: {length}");
    socket
        .write_all(format!("POST /v1/answers HTTP/1.1\r\n{headers}\r\n\r\n{body}").as_bytes())
        .unwrap();
    wait_until("an answer has taken effect", || {
        let account = debtor.get_path("/v1/account").expect_json(200);
        (account["open_payment_count"] != PAYMENT_COUNT).then_some(())
    });
    drop(socket);
    wait_for_position(&cluster, 0, ["998000.00", "0.00"]);
}

#[test]
fn a_streamed_report_has_no_status_for_the_other_transactions_of_its_message() {
    let cluster = TestCluster::start();
    let connector = TestConnector::start(&cluster, 0, "");
    let transactions =
        [build_message(1, "UETR"), build_message(2, "UETR").replace("125.50", "9999999")];
    assert_eq!(submit_message(&connector, "", &combine_messages(transactions)), "ACSC RJCT AM04");
    for item in wait_for_items(&connector, "documents=true", 1) {
        let report = validate_schema(item["status_report"].as_str().unwrap());
        assert_eq!(list_texts(report, "OrgnlMsgId"), ["M-1"]);
        assert!(list_texts(report, "GrpSts").is_empty(), "{report}");
    }
}
