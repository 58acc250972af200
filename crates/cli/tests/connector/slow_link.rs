//! A connector or a command whose connections to the validators are slow.

use std::{
    io::{self, Read, Write},
    net::{Shutdown, TcpListener, TcpStream},
    thread,
    time::Duration,
};

use pelham_config::{load_genesis, save_genesis};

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
    let connector = TestConnector::start(&cluster, 1, "--timeout 4");
    let response = wait_until("the payload has arrived", || {
        Some(connector.get_path("/v1/transfers/A/payload?debtor=0")).filter(|x| x.status != 503)
    });
    assert!(response.expect_text(200) == payload);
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
