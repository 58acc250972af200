//! A payment that is submitted twice moves money once, and each answer says which happened.

use serde_json::{Value, json};

use crate::{
    PACS008, UETR,
    files::{HEADER, read_file, select_columns, write_files},
    process::TestConnector,
    support::TestCluster,
};

#[test]
fn an_id_that_two_inputs_share_is_refused() {
    let cluster = TestCluster::start();
    let opening_balances =
        cluster.run_as(0, "balance --all --json").expect_json(0)["members"].take();
    let (first, second) =
        (format!("{HEADER}A-1,1,5,EUR\n"), format!("{HEADER}B-1,1,5,EUR\nA-1,1,5,EUR\n"));
    let with_uetr = format!("{HEADER}{UETR},1,125.50,EUR\n");
    write_files(&cluster, &[("a.csv", &first), ("b.csv", &second), ("c.csv", &with_uetr)]);
    write_files(&cluster, &[("d.xml", PACS008), ("e.xml", PACS008)]);
    for (arguments, expected) in [
        ("a.csv b.csv", "b.csv line 3 repeats the id"),
        ("a.csv b.csv --check", "of a.csv line 2"),
        ("a.csv ./a.csv", "repeats the id"),
        ("c.csv d.xml", "d.xml repeats the id"),
        ("d.xml e.xml", "e.xml repeats the id"),
    ] {
        cluster.run_as(0, &format!("submit {arguments}")).expect_error(2, expected);
    }
    assert_eq!(
        cluster.run_as(0, "balance --all --json").expect_json(0)["members"],
        opening_balances
    );
}

#[test]
fn a_later_submission_is_reported_as_already_settled_with_its_time() {
    let cluster = TestCluster::start();
    let rows = "id,creditor,amount,currency,ValueDate\nA-1,1,5,EUR,today\n";
    write_files(
        &cluster,
        &[("a.csv", rows), ("b.csv", &format!("{rows}B-1,1,5,EUR\n")), ("c.xml", PACS008)],
    );
    cluster.run_as(0, "submit a.csv c.xml").expect_error(2, "--ignore-column");
    let first =
        cluster.run_as(0, "submit a.csv c.xml --json --ignore-column valuedate").expect_json(0);
    assert_eq!((&first["settled_count"], &first["already_settled_count"]), (&json!(2), &json!(0)));
    assert_eq!(first["files"][0]["ignored_columns"], json!(["ValueDate"]));
    let time = select_columns(&read_file(&cluster, "a.outcomes.csv"), "time").remove(0);
    let height = &cluster.run_as(0, &format!("lookup {UETR} --json")).expect_json(0)["height"];
    cluster.run_as(0, &format!("balance --validator 0 --min-height {height}")).expect_exit(0);

    let second =
        cluster.run_as(0, "submit b.csv c.xml --ignore-column ValueDate").expect_exit(0).stdout;
    assert!(second.contains("b.csv: 1 settled, 1 already settled"), "{second}");
    assert!(second.contains("c.xml: 0 settled, 1 already settled"), "{second}");
    assert!(second.contains("ignored columns: [\"ValueDate\"]"), "{second}");
    let detail = format!("already settled at {time}; this submission moved no money");
    let outcomes = select_columns(&read_file(&cluster, "b.outcomes.csv"), "outcome detail");
    assert_eq!(outcomes, [format!("settled {detail}"), "settled ".into()]);
    let text =
        cluster.run_as(0, "transfer --to 1 --amount 5 --currency EUR --id A-1").expect_exit(0);
    assert!(text.stdout.starts_with("already settled"), "{text:?}");

    let connector = TestConnector::start(&cluster, 0, "");
    let transfers =
        ["A-1", "C"].map(|id| json!({"id": id, "creditor": 1, "amount": "5", "currency": "EUR"}));
    let submit_batch = || -> Value {
        connector.post_body("/v1/batches", json!({"transfers": transfers})).expect_json(200)["results"].take()
    };
    let results = submit_batch();
    assert_eq!(
        (&results[0]["already_settled"], &results[0]["message"]),
        (&json!(true), &json!(detail))
    );
    assert_eq!(results[1]["already_settled"], false);
    assert_eq!(submit_batch()[1]["already_settled"], true);
}

#[test]
fn of_overlapping_submissions_exactly_one_reports_a_new_payment() {
    let cluster = TestCluster::start();
    let connectors = [(); 2].map(|()| TestConnector::start(&cluster, 0, ""));
    let post_twice = |path, body: String| {
        std::thread::scope(|scope| {
            let requests = connectors.each_ref().map(|x| scope.spawn(|| x.post_body(path, &body)));
            requests.map(|request| request.join().unwrap().expect_text(200))
        })
    };
    for index in 0..10 {
        let transfer =
            json!({"id": format!("A{index}"), "creditor": 1, "amount": "5", "currency": "EUR"});
        let results = post_twice("/v1/transfers", transfer.to_string());
        assert_eq!(
            results.iter().filter(|x| x.contains("already settled")).count(),
            1,
            "{results:?}"
        );
        let reports =
            post_twice("/v1/iso20022", PACS008.replace("3f6c1b52", &format!("{index:08}")));
        assert!(reports.iter().all(|report| report.contains(">ACSC<")), "{reports:?}");
        assert_eq!(
            reports.iter().filter(|x| x.contains("already settled")).count(),
            1,
            "{reports:?}"
        );
    }
}

#[test]
fn the_receipt_of_a_resolved_payment_proves_its_payload() {
    let cluster = TestCluster::start();
    write_files(&cluster, &[("invoice", "invoice 4711")]);
    cluster
        .run_as(0, "transfer --to 1 --amount 5 --currency EUR --id A --payload invoice")
        .expect_exit(0);
    cluster.run_as(0, "resolve A --receipt a.json").expect_exit(0);
    let connector = TestConnector::start(&cluster, 0, "");
    let result = connector.post_body("/v1/transfers/A/resolve?receipt=true", "").expect_json(200);
    write_files(&cluster, &[("b.json", &result["receipt"].to_string())]);
    for name in ["a.json", "b.json"] {
        let arguments = format!("verify {name} --genesis cluster/genesis.json --payload invoice");
        cluster.run_command(&arguments).expect_exit(0);
    }
}
