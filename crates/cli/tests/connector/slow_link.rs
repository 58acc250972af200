//! A connector or a command whose connections to the validators are slow.

use std::{
    io::{self, Read, Write},
    net::{Shutdown, TcpListener, TcpStream},
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    thread,
    time::{Duration, Instant},
};

use pelham_config::{load_genesis, save_genesis};
use serde_json::json;

use crate::{
    files::write_files,
    process::TestConnector,
    respelling::submit_row,
    support::{TestCluster, wait_until},
};

/// With [`CHUNK_INTERVAL`], 64 KiB take at least 6.4 s on one connection.
const CHUNK_BYTES: usize = 512;
const CHUNK_INTERVAL: Duration = Duration::from_millis(50);

/// Returns the address of a proxy to `address` that limits the responses of each connection.
fn start_slow_proxy(address: String, response_bytes: Arc<AtomicUsize>) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let proxy_address = listener.local_addr().unwrap().to_string();
    thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let Ok(server) = TcpStream::connect(&address) else { continue };
            let response_bytes = Arc::clone(&response_bytes);
            thread::spawn(move || {
                thread::scope(|scope| {
                    scope.spawn(|| {
                        io::copy(&mut &client, &mut &server).ok();
                        server.shutdown(Shutdown::Both).ok();
                    });
                    let mut chunk = [0; CHUNK_BYTES];
                    while let Ok(length @ 1..) = (&server).read(&mut chunk)
                        && (&client).write_all(&chunk[..length]).is_ok()
                    {
                        response_bytes.fetch_add(length, Ordering::Relaxed);
                        thread::sleep(CHUNK_INTERVAL * length as u32 / CHUNK_BYTES as u32);
                    }
                    client.shutdown(Shutdown::Both).ok();
                });
            });
        }
    });
    proxy_address
}

/// Returns the counter of the response bytes that all proxies have forwarded.
fn install_slow_proxies(cluster: &TestCluster) -> Arc<AtomicUsize> {
    let response_bytes = Arc::default();
    let path = cluster.get_path("cluster/genesis.json");
    let mut genesis = load_genesis(&path).unwrap();
    for member in &mut genesis.members {
        member.service_address =
            start_slow_proxy(member.service_address.clone(), Arc::clone(&response_bytes));
    }
    save_genesis(&path, &genesis).unwrap();
    response_bytes
}

#[test]
fn a_payload_that_takes_longer_than_the_read_timeout_arrives() {
    let (cluster, payload) = (TestCluster::start(), "x".repeat(65_536));
    write_files(&cluster, &[("payload", &payload)]);
    let transfer = "transfer --to 1 --amount 1 --currency EUR --id A --payload payload";
    cluster.run_as(0, transfer).expect_exit(0);
    install_slow_proxies(&cluster);
    let connector = TestConnector::start(&cluster, 1, "--timeout 4");
    let response = wait_until("the payload has arrived", || {
        Some(connector.get_path("/v1/transfers/A/payload?debtor=0")).filter(|x| x.status != 503)
    });
    assert!(response.expect_text(200) == payload);
}

/// Returns a cluster behind slow proxies, and the height of a block with 800 transfers to member 1.
fn start_with_large_block() -> (TestCluster, u64) {
    let cluster = TestCluster::start();
    let (debtor, mut ids) = (TestConnector::start(&cluster, 0, ""), 0..);
    let height = wait_until("a block has 800 of the transfers", || {
        let build_transfer = |id| json!({ "id": format!("T-{id}"), "creditor": 1, "amount": "1", "currency": "EUR" });
        let transfers = Vec::from_iter(ids.by_ref().take(1000).map(build_transfer));
        let batch = debtor.post_body("/v1/batches", json!({ "transfers": transfers }));
        let batch = batch.expect_json(200);
        let get_height = |index: usize| batch["results"][index]["transfer"]["height"].as_u64();
        let entry_count = (0..1000).filter(|&index| get_height(index) == get_height(500)).count();
        get_height(500).filter(|_| entry_count >= 800)
    });
    install_slow_proxies(&cluster);
    (cluster, height)
}

/// See `journal/entry-page-on-slow-link.md`.
#[test]
#[should_panic(expected = "no retry has the page")]
fn known_issue_a_long_poll_that_its_caller_cancels_starts_again() {
    let (cluster, height) = start_with_large_block();
    let connector = TestConnector::start(&cluster, 1, "");
    let path = format!("/v1/transfers?cursor={height}&references=false");
    let run_attempt = || connector.build_curl_command(&path).args(["--max-time", "3"]).output();
    assert!((0..8).any(|_| run_attempt().unwrap().status.success()), "no retry has the page");
}

#[test]
fn entries_that_take_longer_than_the_read_timeout_arrive() {
    let (cluster, height) = start_with_large_block();
    let paths =
        [format!("/v1/transfers?cursor={height}&references=false"), format!("/v1/blocks/{height}")];
    let has_entries = |path: &str| {
        let response = TestConnector::start(&cluster, 1, "--timeout 4").get_path(path);
        response.status != 503 && response.expect_json(200)["transfers"].get(799).is_some()
    };
    // A handshake or a small read can time out on a busy machine.
    assert_eq!(paths.map(|path| (0..3).any(|_| has_entries(&path))), [true; 2]);
}

/// The rows need about 180,000 look-ups.
#[test]
fn a_spelling_check_that_takes_longer_than_the_timeout_reaches_the_last_row() {
    let cluster = TestCluster::start();
    submit_row(&cluster, "02000,1,5", "").expect_exit(0);
    install_slow_proxies(&cluster);
    let rows = String::from_iter((1..2000).map(|id| format!("{id},1,5,EUR\n")));
    submit_row(&cluster, &format!("{rows}2000,1,5"), "--timeout 10").expect_error(2, "\"02000\"");
}

#[test]
fn an_outage_during_the_spelling_check_ends_submit_after_one_timeout() {
    let mut cluster = TestCluster::start();
    let response_bytes = install_slow_proxies(&cluster);
    let validators = std::mem::take(&mut cluster.validators);
    let rows = String::from_iter((1..2000).map(|id| format!("{id},1,5,EUR\n"))) + "2000,1,5";
    thread::scope(|scope| {
        let submit = scope.spawn(|| submit_row(&cluster, &rows, "--timeout 20"));
        wait_until("the batches exceed their minimal size", || {
            (response_bytes.load(Ordering::Relaxed) > 150_000).then_some(())
        });
        drop(validators);
        let stopped_at = Instant::now();
        submit.join().unwrap().expect_exit(3);
        let elapsed = stopped_at.elapsed();
        assert!(elapsed < Duration::from_secs(32), "submit ended {elapsed:?} after the validators");
    });
}

#[test]
fn a_statement_page_waits_for_payloads_that_take_longer_than_the_read_timeout() {
    let cluster = TestCluster::start();
    write_files(&cluster, &[("payload", &"x".repeat(65_536))]);
    let transfer = "transfer --to 1 --amount 1 --currency EUR --id INV-1 --payload payload";
    cluster.run_as(0, transfer).expect_exit(0);
    install_slow_proxies(&cluster);
    // A connector keeps the progress of a cancelled download, so each attempt starts a new one.
    let response = wait_until("the page has arrived", || {
        let connector = TestConnector::start(&cluster, 1, "--timeout 4");
        Some(connector.get_path("/v1/statement?format=csv")).filter(|x| x.status != 503)
    });
    assert!(response.expect_text(200).contains("INV-1"));
}
