//! References, paged statements, metrics, the request log and read-only tokens.

use std::fs::File;

use serde_json::{Value, json};

use crate::{
    UETR,
    examples::PACS004,
    files::{HEADER, read_file, select_columns, write_files},
    list_texts,
    messages::post_message,
    process::TestConnector,
    support::{TestCluster, wait_until},
};

const COLUMNS: [&str; 6] =
    ["reference", "end_to_end_id", "transaction_id", "return_id", "reason", "original_id"];

fn build_transfer(id: &str, amount: &str) -> Value {
    json!({"id": id, "creditor": 1, "amount": amount, "currency": "EUR"})
}

/// Returns the space-separated references of each item that has any.
fn list_references(items: &[Value]) -> Vec<String> {
    let join_texts = |item: &Value| {
        Vec::from_iter(COLUMNS.iter().filter_map(|name| item[name].as_str())).join(" ")
    };
    items.iter().map(join_texts).filter(|text| !text.is_empty()).collect()
}

#[test]
fn both_banks_see_the_references_in_streams_and_statements() {
    let cluster = TestCluster::start();
    let connectors = [0, 1].map(|member| TestConnector::start(&cluster, member, ""));
    write_files(&cluster, &[("a.csv", &format!("{HEADER}CSV-1,1,1,EUR\n"))]);
    cluster.run_as(0, "submit a.csv").expect_exit(0);
    cluster.run_as(0, "transfer --id =CLI --to 1 --amount 2 --currency EUR").expect_exit(0);
    let id = connectors[0]
        .post_body("/v1/transfers", build_transfer("JSON-1", "3"))
        .expect_json(200)["id"]
        .take();
    // The reference is no part of a payment's identity.
    for repeat in [build_transfer(id.as_str().unwrap(), "3"), build_transfer("CSV-1", "1")] {
        connectors[0].post_body("/v1/transfers", repeat).expect_json(200);
    }
    post_message(&connectors[0], &crate::PACS008.replace("<UETR>", "<TxId>TX-1</TxId><UETR>"));
    let report = post_message(&connectors[1], PACS004);
    let last_id = json!(list_texts(&report, "AcctSvcrRef")[0].parse::<uuid::Uuid>().unwrap());
    let location = list_texts(&report, "ClrSysRef").remove(0);
    let height = location.split_once('-').unwrap().0;
    let of_return = format!("ORDER-4471 RETURN-1 FOCR {UETR}");
    let expected = ["CSV-1", "=CLI", "JSON-1", "ORDER-4471 TX-1", &of_return];

    for (member, connector) in (0..).zip(&connectors) {
        let items = connector.list_transfers("direction=both", &last_id);
        assert_eq!(list_references(&items), expected);
        assert!(items.iter().all(|item| item.get("payload_base64").is_none()));
        assert_eq!(
            list_references(&connector.list_transfers("references=false", &last_id)),
            [""; 0]
        );
        let watch =
            cluster.run_as(member, &format!("watch --json --from 1 --count {}", items.len()));
        let lines = Vec::from_iter(watch.stdout.lines().map(|line| line.parse().unwrap()));
        assert_eq!(list_references(&lines), expected);

        let [json, csv, xml] = ["json", "csv", "camt053"].map(|format| {
            let path = format!("/v1/statement?to_height={height}&format={format}");
            let command = cluster
                .run_as(member, &format!("statement --to-height {height} --format {format}"));
            assert_eq!(connector.get_path(&path).expect_text(200), command.stdout);
            command.stdout
        });
        assert_eq!(
            list_references(json.parse::<Value>().unwrap()["rows"].as_array().unwrap()),
            expected
        );
        let column = select_columns(&csv, "reference").concat();
        assert_eq!(column, "CSV-1'=CLIJSON-1");
        assert_eq!(list_texts(&xml, "Refs/TxId"), ["CSV-1", "=CLI", "JSON-1", "TX-1"]);
        assert_eq!(list_texts(&xml, "Refs/EndToEndId"), ["ORDER-4471"; 2]);
        assert_eq!(list_texts(&xml, "Refs/UETR"), [UETR; 2]);
        assert_eq!(list_texts(&xml, "SubFmlyCd"), ["FICT", "FICT", "FICT", "OTHR", "RRTN"]);
        assert_eq!(list_texts(&xml, "RtrInf/Rsn/Cd"), ["FOCR"]);
    }
}

#[test]
fn the_pages_of_a_statement_chain_and_hold_each_entry_once() {
    let cluster = TestCluster::start();
    let connector = TestConnector::start(&cluster, 0, "");
    for batch in 0..4 {
        let transfers = [0, 1, 2].map(|index| build_transfer(&format!("B-{batch}-{index}"), "1"));
        connector.post_body("/v1/batches", json!({"transfers": transfers})).expect_json(200);
    }
    let select_rows = |page: &Value, types: &str, column: &str| {
        let rows = page["rows"].as_array().unwrap().iter();
        Vec::from_iter(
            rows.filter(|row| types.contains(row["type"].as_str().unwrap()))
                .map(|row| row[column].clone()),
        )
    };
    let whole = connector.get_path("/v1/statement").expect_json(200);
    let mut pages = vec![connector.get_path("/v1/statement?limit=2").expect_json(200)];
    // A later payment must not extend the range.
    connector.post_body("/v1/transfers", build_transfer("LATE", "1")).expect_json(200);
    while let Some(cursor) = pages[pages.len() - 1]["next_cursor"].as_str() {
        let response = connector.get_path(&format!("/v1/statement?limit=2&cursor={cursor}"));
        let header =
            response.headers.get("next-cursor").map(|value| value.to_str().unwrap().to_owned());
        pages.push(response.expect_json(200));
        assert_eq!(pages[pages.len() - 1]["next_cursor"], json!(header));
    }
    assert!(pages.len() >= 5, "{pages:?}");
    let ids = Vec::from_iter(
        pages.iter().flat_map(|page| select_rows(page, "credit debit", "transfer_id")),
    );
    assert_eq!((ids.len(), ids), (16, select_rows(&whole, "credit debit", "transfer_id")));
    for [previous, next] in pages.array_windows() {
        for column in ["balance", "header_digest"] {
            assert_eq!(
                select_rows(previous, "closing_balance", column),
                select_rows(next, "opening_balance", column)
            );
        }
    }
    for query in [
        "limit=0",
        "cursor=x",
        "from_height=9&to_height=1",
        "to_height=1&to_time=2027-01-04",
        "from_time=9:00",
    ] {
        connector.get_path(&format!("/v1/statement?{query}")).expect_json(400);
    }
}

#[test]
fn a_read_only_token_reads_metrics_and_every_request_is_logged() {
    let mut cluster = TestCluster::start();
    let mut command = cluster.build_client_command(0, "connector --read-token-file audit.token");
    command.stderr(File::create(cluster.get_path("log")).unwrap());
    let mut connector = TestConnector::spawn(command);
    let settled =
        connector.post_body("/v1/transfers", build_transfer("A", "0.25")).expect_json(200);
    connector.post_body("/v1/transfers", build_transfer("B", "2000000")).expect_json(422);

    let token = read_file(&cluster, "audit.token");
    connector.authorization = format!("Bearer {}", token.trim());
    let document = connector.get_path("/openapi.json").expect_json(200);
    let paths = document["paths"].as_object().unwrap();
    for (path, item) in paths.iter().filter(|(_, item)| item.get("post").is_some()) {
        connector.post_body(&path.replace("{id}", "C"), build_transfer("C", "1")).expect_json(403);
        assert!(item["post"]["responses"].get("403").is_some(), "{path}");
    }
    connector.get_path("/v1/transfers/C").expect_json(404);
    let metrics = connector.get_path("/metrics").expect_text(200);
    for expected in [
        r#"balance{currency="EUR"} 999999.75"#,
        r#"transfers_total{outcome="rejected",reason="AM04"} 1"#,
        r#"requests_total{method="POST",route="/v1/transfers/{id}/resolve",status="403"} 1"#,
        "ledger_readable 1",
    ] {
        assert!(metrics.contains(&format!("\npelham_connector_{expected}\n")), "{metrics}");
    }

    let log = wait_until("the log is written", || {
        Some(read_file(&cluster, "log")).filter(|log| log.contains("/metrics"))
    });
    assert!(!log.contains(token.trim()));
    let lines = Vec::from_iter(log.lines().filter_map(|line| line.parse::<Value>().ok()));
    let submissions = Vec::from_iter(lines.iter().filter(|line| line["path"] == "/v1/transfers"));
    let summaries =
        submissions.iter().map(|line| json!([line["token"], line["status"], line["outcomes"]]));
    let expected = json!([
        ["connector.token", 200, "1 settled, 0 rejected, 0 unknown"],
        ["connector.token", 422, "0 settled, 1 rejected, 0 unknown"],
        ["audit.token", 403, null],
    ]);
    assert_eq!((Value::from_iter(summaries), &submissions[0]["id"]), (expected, &settled["id"]));

    cluster.kill_validators(0..6);
    let metrics = connector.get_path("/metrics").expect_text(200);
    assert!(metrics.contains("ledger_readable 0\n") && !metrics.contains("balance{"), "{metrics}");
    let arguments =
        "connector --listen 127.0.0.1:0 --token-file audit.token --read-token-file audit.token";
    cluster.run_as(0, arguments).expect_error(2, "repeats another token");
}
