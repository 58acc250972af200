//! The connector's timeouts and limits hold, whatever its callers and the network do.

use std::{
    io::{BufRead, BufReader, Write},
    net::TcpStream,
    thread,
    time::{Duration, Instant},
};

use base64::{Engine, prelude::BASE64_STANDARD};
use serde_json::{Value, json};

use crate::{
    PACS008,
    process::TestConnector,
    support::{TIMEOUT, TestCluster, wait_until},
};

fn build_batch(transfer_count: usize, payload_bytes: usize) -> Value {
    let payload = BASE64_STANDARD.encode(vec![7; payload_bytes]);
    let build_transfer = |index| json!({"id": format!("T-{index}"), "creditor": 1, "amount": "1", "currency": "EUR", "payload_base64": payload});
    json!({"transfers": (0..transfer_count).map(build_transfer).collect::<Vec<_>>()})
}

/// Sends a request's head with further `headers`, and leaves the connection open.
fn send_head(connector: &TestConnector, method_and_path: &str, headers: &str) -> TcpStream {
    let mut socket = TcpStream::connect(connector.url.trim_start_matches("http://")).unwrap();
    socket.set_read_timeout(Some(TIMEOUT)).unwrap();
    let authorization = &connector.authorization;
    write!(socket, "{method_and_path} HTTP/1.1\r\nhost: test\r\nauthorization: {authorization}\r\n{headers}\r\n").unwrap();
    socket
}

fn read_status(socket: &TcpStream) -> u16 {
    let line = BufReader::new(socket).lines().next().unwrap().unwrap();
    line.split(' ').nth(1).unwrap().parse().unwrap()
}

#[test]
fn stalled_stream_consumers_do_not_block_reads_and_are_evicted() {
    let cluster = TestCluster::start();
    let connector = TestConnector::start(&cluster, 0, "");
    connector.post_body("/v1/batches", build_batch(40, 65_536)).expect_json(200);
    let open_stream = || send_head(&connector, "GET /v1/stream?payloads=true", "");
    let consumers: Vec<_> = (0..64).map(|_| open_stream()).collect();
    assert!(consumers.iter().all(|socket| read_status(socket) == 200));
    connector.get_path("/v1/blocks/1").expect_json(200);
    connector.get_path("/v1/transfers").expect_json(200);
    wait_until("a consumer is evicted", || (read_status(&open_stream()) == 200).then_some(()));
}

#[test]
fn stalled_uploads_do_not_block_submissions() {
    let cluster = TestCluster::create();
    let connector = TestConnector::start(&cluster, 0, "--timeout 1");
    let headers = "transfer-encoding: chunked\r\nexpect: 100-continue\r\n";
    let uploads: Vec<_> =
        (0..40).map(|_| send_head(&connector, "POST /v1/batches", headers)).collect();
    assert!(uploads.iter().all(|socket| read_status(socket) == 100));
    connector.post_body("/v1/batches", build_batch(1, 0)).expect_json(200);
}

#[test]
fn a_batch_that_waits_during_an_overload_ends_at_the_timeout() {
    let mut cluster = TestCluster::start();
    let connector = TestConnector::start(&cluster, 0, "--timeout 6");
    let build_transfer = |id| json!({"id": id, "creditor": 1, "amount": "1", "currency": "EUR"});
    connector.post_body("/v1/transfers", build_transfer("timely")).expect_json(200);
    cluster.kill_validators(3..6);
    let batch = build_batch(10_000, 512).to_string();
    let (response, elapsed) = thread::scope(|scope| {
        // A backlog of overdue transfers makes the client admit no others.
        let overdue = build_batch(3000, 512).to_string().replace("T-", "overdue-");
        scope.spawn(|| connector.post_body("/v1/batches", overdue).expect_json(200));
        thread::sleep(Duration::from_secs(3));
        let started_at = Instant::now();
        (connector.post_body("/v1/batches", batch).expect_json(200), started_at.elapsed())
    });
    assert!(elapsed < Duration::from_secs(17), "{elapsed:?} is about three timeouts or more");
    let results = response["results"].as_array().unwrap();
    assert_eq!(results.iter().filter(|result| result["outcome"] == "unknown").count(), 10_000);
}

#[test]
fn a_stalled_message_makes_new_submissions_fail_with_429() {
    let cluster = TestCluster::create();
    let connector = TestConnector::start(&cluster, 0, "--timeout 600");
    let mut socket = send_head(
        &connector,
        "POST /v1/iso20022",
        &format!("content-length: {}\r\n", PACS008.len()),
    );
    socket.write_all(PACS008.as_bytes()).unwrap();
    // An empty batch waits for nothing, so it cannot cause the refusal itself.
    wait_until("a submission is refused", || {
        (connector.post_body("/v1/batches", build_batch(0, 0)).status == 429).then_some(())
    });
}

#[test]
fn a_height_beyond_the_ledger_is_a_usage_error() {
    let cluster = TestCluster::start();
    let connector = TestConnector::start(&cluster, 0, "");
    thread::scope(|scope| {
        for path in [
            "transfers?cursor=999999999",
            "transfers?cursor=1-999",
            "stream?cursor=999999999-1",
            "blocks/999999999",
            "balances?height=999999999",
            "transfers/A?min_height=999999999",
        ] {
            let connector = &connector;
            scope.spawn(move || {
                let text = connector.get_path(&format!("/v1/{path}")).expect_text(400);
                assert!(text.contains("is beyond the"), "{text}");
            });
        }
        for arguments in ["block 999999999", "balance --height 999999999", "watch --from 1:999"] {
            cluster.run_as(0, arguments).expect_error(2, "is beyond the");
        }
    });
}

#[test]
fn the_openapi_document_lists_every_refusal() {
    let cluster = TestCluster::create();
    let document = TestConnector::start(&cluster, 0, "").get_path("/openapi.json").expect_json(200);
    for (path, item) in document["paths"].as_object().unwrap() {
        for (method, operation) in item.as_object().unwrap() {
            let mut expected = vec!["401"];
            expected.extend(
                (!["/v1/status", "/v1/network", "/metrics"].contains(&&**path)).then_some("400"),
            );
            expected.extend(
                operation.get("requestBody").into_iter().flat_map(|_| ["408", "413", "429"]),
            );
            for status in expected {
                let schema =
                    &operation["responses"][status]["content"]["application/json"]["schema"];
                assert_eq!(
                    schema["$ref"], "#/components/schemas/Error",
                    "{method} {path} {status}"
                );
            }
        }
    }
}
