//! A connector or a command whose connections to the validators are slow.

use std::{
    io::{self, Read, Write},
    net::{Shutdown, TcpListener, TcpStream},
    thread,
    time::Duration,
};

use pelham_config::{load_genesis, save_genesis};
use serde_json::json;

use crate::{
    files::write_files,
    process::TestConnector,
    support::{TestCluster, wait_until},
};

/// With [`CHUNK_INTERVAL`], 64 KiB take at least 12.8 s on one connection.
const CHUNK_BYTES: usize = 512;
const CHUNK_INTERVAL: Duration = Duration::from_millis(100);
/// A payload or a page takes longer than this, and a handshake about a fortieth of it.
const TIMEOUT_OPTION: &str = "--timeout 8";

/// Returns the address of a proxy to `address` that limits the responses of each connection.
fn start_slow_proxy(address: String) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let proxy_address = listener.local_addr().unwrap().to_string();
    thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let Ok(server) = TcpStream::connect(&address) else { continue };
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
                        thread::sleep(CHUNK_INTERVAL * length as u32 / CHUNK_BYTES as u32);
                    }
                    client.shutdown(Shutdown::Both).ok();
                });
            });
        }
    });
    proxy_address
}

fn install_slow_proxies(cluster: &TestCluster) {
    let path = cluster.get_path("cluster/genesis.json");
    let mut genesis = load_genesis(&path).unwrap();
    for member in &mut genesis.members {
        member.service_address = start_slow_proxy(member.service_address.clone());
    }
    save_genesis(&path, &genesis).unwrap();
}

#[test]
fn a_payload_that_takes_longer_than_the_read_timeout_arrives() {
    let (cluster, payload) = (TestCluster::start(), "x".repeat(65_536));
    write_files(&cluster, &[("payload", &payload)]);
    let transfer = "transfer --to 1 --amount 1 --currency EUR --id A --payload payload";
    cluster.run_as(0, transfer).expect_exit(0);
    install_slow_proxies(&cluster);
    let connector = TestConnector::start(&cluster, 1, TIMEOUT_OPTION);
    let response = connector.get_path("/v1/transfers/A/payload?debtor=0");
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

/// Returns whether any attempt to get `path` succeeds, although none lasts long enough for a large block.
fn retry_with_short_timeout(connector: &TestConnector, path: &str) -> bool {
    (0..16).any(|_| {
        let output = connector.build_curl_command(path).args(["--max-time", "3"]).output();
        output.unwrap().status.success()
    })
}

#[test]
fn the_retries_of_a_cancelled_long_poll_continue_its_page() {
    let (cluster, height) = start_with_large_block();
    let connector = TestConnector::start(&cluster, 1, "");
    let path = format!("/v1/transfers?cursor={height}&references=false");
    assert!(retry_with_short_timeout(&connector, &path));
}

#[test]
fn known_issue_the_retries_of_a_cancelled_block_or_statement_start_again() {
    let (cluster, height) = start_with_large_block();
    let statement =
        format!("/v1/statement?from_height={height}&to_height={height}&references=false");
    thread::scope(|scope| {
        for path in [format!("/v1/blocks/{height}"), statement] {
            let connector = TestConnector::start(&cluster, 1, "");
            scope.spawn(move || {
                assert!(!retry_with_short_timeout(&connector, &path), "{path} has continued");
            });
        }
    });
}

#[test]
fn entries_that_take_longer_than_the_read_timeout_arrive() {
    let (cluster, height) = start_with_large_block();
    let paths =
        [format!("/v1/transfers?cursor={height}&references=false"), format!("/v1/blocks/{height}")];
    thread::scope(|scope| {
        for path in &paths {
            let connector = TestConnector::start(&cluster, 1, TIMEOUT_OPTION);
            scope.spawn(move || {
                let page = connector.get_path(path).expect_json(200);
                assert!(page["transfers"].get(799).is_some(), "{path}");
            });
        }
    });
}

#[test]
fn a_statement_page_waits_for_payloads_that_take_longer_than_the_read_timeout() {
    let cluster = TestCluster::start();
    write_files(&cluster, &[("payload", &"x".repeat(65_536))]);
    let transfer = "transfer --to 1 --amount 1 --currency EUR --id INV-1 --payload payload";
    cluster.run_as(0, transfer).expect_exit(0);
    install_slow_proxies(&cluster);
    let connector = TestConnector::start(&cluster, 1, TIMEOUT_OPTION);
    let response = connector.get_path("/v1/statement?format=csv");
    assert!(response.expect_text(200).contains("INV-1"));
}
