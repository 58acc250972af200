//! Streams on loopback: authentication, framing and limits.
#![allow(clippy::unwrap_used)]

use std::{io::ErrorKind, net::SocketAddr, time::Duration};

use pelham_tls::stream::{
    Listener, ListenerLimits, MessageReader, MessageWriter, connect, connect_from,
};
use pelham_tls::{Identity, NetworkError};
use tokio::io::{AsyncReadExt, copy};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;

const MAX_MESSAGE_BYTES: usize = 1 << 20;
const SERVER_SEED: u8 = 9;

fn create_identity(seed: u8) -> Identity {
    Identity::new(&[seed; 32], [7; 32])
}

/// Starts a server for the seeds 0 and 1 that echoes each message after the client's key index.
async fn start_echo_server(limits: ListenerLimits) -> String {
    let keys = [0, 1].map(|seed| create_identity(seed).get_public_key()).to_vec();
    let identity = create_identity(SERVER_SEED);
    let mut listener =
        Listener::bind_with_limits("127.0.0.1:0", &identity, keys, limits).await.unwrap();
    let address = listener.get_local_address().to_string();
    tokio::spawn(async move {
        loop {
            let (key_index, connection) = listener.accept().await;
            let (mut reader, mut writer) = connection.split(MAX_MESSAGE_BYTES);
            tokio::spawn(async move {
                while let Ok(Some(message)) = reader.read_message().await {
                    let reply = [&[key_index as u8], &message[..]].concat();
                    writer.write_message(&reply).await.unwrap();
                }
            });
        }
    });
    address
}

async fn connect_client(address: &str, seed: u8) -> (MessageReader, MessageWriter) {
    let server_key = create_identity(SERVER_SEED).get_public_key();
    connect(address, &create_identity(seed), &server_key).await.unwrap().split(usize::MAX)
}

async fn is_echoed((reader, writer): &mut (MessageReader, MessageWriter), message: &[u8]) -> bool {
    writer.write_message(message).await.is_ok()
        && matches!(reader.read_message().await, Ok(Some(reply)) if reply[1..] == *message)
}

#[tokio::test]
async fn delivers_messages_in_order_with_key_index() {
    let address = start_echo_server(ListenerLimits::default()).await;
    let (mut reader, mut writer) = connect_client(&address, 1).await;
    let sizes = [0, 1, 20_000, MAX_MESSAGE_BYTES, 3];
    for size in sizes {
        writer.queue_message(&vec![1; size]).await.unwrap();
    }
    writer.flush().await.unwrap();
    for size in sizes {
        assert_eq!(reader.read_message().await.unwrap().unwrap(), vec![1; size + 1]);
    }
}

#[tokio::test]
async fn connects_from_requested_source_address() {
    let (identity, source_ip) = (create_identity(0), "127.0.0.2".parse().unwrap());
    let key = identity.get_public_key();
    let mut listener = Listener::bind("127.0.0.1:0", &identity, vec![key]).await.unwrap();
    let address = listener.get_local_address().to_string();
    let (client, (_, server)) =
        tokio::join!(connect_from(Some(source_ip), &address, &identity, &key), listener.accept());
    assert_eq!(client.unwrap().get_remote_address().to_string(), address);
    assert_eq!(server.get_remote_address().ip(), source_ip);
}

#[tokio::test]
async fn refuses_wrong_key_or_network() {
    let address = start_echo_server(ListenerLimits::default()).await;
    let cases = [
        ("unlisted client", create_identity(2), SERVER_SEED),
        ("unexpected server", create_identity(0), 1),
        ("other network", Identity::new(&[0; 32], [8; 32]), SERVER_SEED),
    ];
    for (name, identity, server_seed) in cases {
        let result =
            connect(&address, &identity, &create_identity(server_seed).get_public_key()).await;
        assert!(matches!(result, Err(NetworkError::Handshake { .. })), "{name}: {result:?}");
    }
}

#[tokio::test]
async fn closes_connection_on_oversized_message() {
    let address = start_echo_server(ListenerLimits::default()).await;
    let mut client = connect_client(&address, 0).await;
    assert!(!is_echoed(&mut client, &vec![0; MAX_MESSAGE_BYTES + 1]).await);
}

#[tokio::test]
async fn a_keys_large_messages_wait_while_earlier_ones_hold_its_budget() {
    let keys = [0, 1].map(|seed| create_identity(seed).get_public_key()).to_vec();
    let mut listener =
        Listener::bind("127.0.0.1:0", &create_identity(SERVER_SEED), keys).await.unwrap();
    let address = listener.get_local_address().to_string();
    let mut send_message = async |seed, size_bytes| {
        let ((_, mut writer), (_, connection)) =
            tokio::join!(connect_client(&address, seed), listener.accept());
        tokio::spawn(async move { writer.write_message(&vec![0; size_bytes]).await });
        connection.split(MAX_MESSAGE_BYTES).0
    };
    let mut held_messages = Vec::new();
    // A small message and another key's are not affected by the exhausted budget.
    let others = [(0, 1000), (1, MAX_MESSAGE_BYTES)];
    for (seed, size_bytes) in [(0, MAX_MESSAGE_BYTES); 8].into_iter().chain(others) {
        let mut reader = send_message(seed, size_bytes).await;
        held_messages.push(reader.read_message().await.unwrap().unwrap());
    }
    let mut reader = send_message(0, MAX_MESSAGE_BYTES).await;
    assert!(timeout(Duration::from_millis(300), reader.read_message()).await.is_err());
    drop(held_messages.remove(0));
    assert_eq!(reader.read_message().await.unwrap().unwrap().len(), MAX_MESSAGE_BYTES);
}

#[tokio::test]
async fn evicts_oldest_connection_of_same_key() {
    let limits = ListenerLimits { max_connections_per_key: 1, ..Default::default() };
    let address = start_echo_server(limits).await;
    let mut other_key = connect_client(&address, 1).await;
    let mut oldest = connect_client(&address, 0).await;
    let mut newest = connect_client(&address, 0).await;
    assert!(is_echoed(&mut newest, b"x").await);
    assert!(is_echoed(&mut other_key, b"x").await);
    assert!(!is_echoed(&mut oldest, b"x").await);
}

#[tokio::test]
async fn idle_sockets_are_evicted_and_do_not_block_clients() {
    let handshake_timeout = Duration::from_secs(3600);
    let limits =
        ListenerLimits { max_pending_handshakes: 4, handshake_timeout, ..Default::default() };
    let address = start_echo_server(limits).await;
    let mut established = connect_client(&address, 0).await;
    let mut idle_sockets = Vec::new();
    for _ in 0..200 {
        idle_sockets.push(TcpStream::connect(&address).await.unwrap());
    }
    assert!(is_echoed(&mut connect_client(&address, 1).await, b"x").await);
    assert!(is_echoed(&mut established, b"x").await);
    for socket in &mut idle_sockets[..196] {
        assert!(socket.read_u8().await.is_err());
    }
}

#[tokio::test]
async fn closes_socket_after_handshake_timeout() {
    let handshake_timeout = Duration::from_millis(50);
    let address =
        start_echo_server(ListenerLimits { handshake_timeout, ..Default::default() }).await;
    assert!(TcpStream::connect(&address).await.unwrap().read_u8().await.is_err());
}

#[tokio::test]
async fn eviction_closes_the_socket_of_a_server_that_neither_reads_nor_writes() {
    let (identity, keys) =
        (create_identity(SERVER_SEED), vec![create_identity(0).get_public_key()]);
    let limits = ListenerLimits { max_connections_per_key: 1, ..Default::default() };
    let mut listener =
        Listener::bind_with_limits("127.0.0.1:0", &identity, keys, limits).await.unwrap();
    let address = listener.get_local_address().to_string();
    let (_client, (_, evicted)) = tokio::join!(connect_client(&address, 0), listener.accept());
    let is_open = || has_socket_descriptor(&address, evicted.get_remote_address());
    assert!(is_open());
    let _newest = tokio::join!(connect_client(&address, 0), listener.accept());
    assert!(!is_open());
    evicted.wait_for_eviction().await;
}

/// Returns whether a process has the socket of `local_address` that is connected to `remote_address`.
fn has_socket_descriptor(local_address: &str, remote_address: SocketAddr) -> bool {
    let addresses = [local_address.parse().unwrap(), remote_address];
    let [local_port, remote_port] = addresses.map(|address| format!(":{:04X}", address.port()));
    // A read of this table can skip rows while other sockets are opened or closed.
    (0..5).any(|_| {
        std::fs::read_to_string("/proc/net/tcp").unwrap().lines().any(|line| {
            let fields = Vec::from_iter(line.split_whitespace());
            let inode = fields[9];
            fields[1].ends_with(&local_port) && fields[2].ends_with(&remote_port) && inode != "0"
        })
    })
}

#[tokio::test]
async fn stalled_upload_fails_and_returns_its_keys_budget() {
    let (identity, keys) =
        (create_identity(SERVER_SEED), vec![create_identity(0).get_public_key()]);
    let mut listener = Listener::bind("127.0.0.1:0", &identity, keys).await.unwrap();
    let address = listener.get_local_address().to_string();
    let proxy = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let proxy_address = proxy.local_addr().unwrap().to_string();
    let mut upstream = TcpStream::connect(&address).await.unwrap();
    tokio::spawn(async move {
        let mut downstream = proxy.accept().await.unwrap().0;
        let ((upload, mut client), (mut download, mut server)) =
            (downstream.split(), upstream.split());
        let mut upload = upload.take(100_000);
        _ = tokio::join!(copy(&mut upload, &mut server), copy(&mut download, &mut client));
    });
    let mut readers = Vec::new();
    for address in [proxy_address, address] {
        let ((_, mut writer), (_, connection)) =
            tokio::join!(connect_client(&address, 0), listener.accept());
        tokio::spawn(async move { writer.write_message(&vec![0; 5 << 20]).await });
        readers.push(connection.split(usize::MAX).0);
    }
    let mut stalled = readers.remove(0);
    let result = timeout(Duration::from_secs(60), stalled.read_message()).await.unwrap();
    assert!(matches!(result, Err(NetworkError::Io(error)) if error.kind() == ErrorKind::TimedOut));
    drop(stalled);
    assert_eq!(readers[0].read_message().await.unwrap().unwrap().len(), 5 << 20);
}
