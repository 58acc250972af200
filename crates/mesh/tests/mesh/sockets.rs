//! Meshes on loopback, all driven by the test's thread.
#![allow(clippy::unwrap_used)]

use std::{
    io,
    net::{Ipv4Addr, SocketAddr, UdpSocket},
    sync::{Arc, Mutex, mpsc},
    thread,
    time::{Duration, Instant},
};

use pelham_mesh::{
    Content, EndpointConfig, LinkTiming, MAX_MESSAGE_BYTES, Mesh, MeshConfig, MeshError, MeshPeer,
    Priority, Publication,
};
use pelham_types::ValidatorIndex;
use ring::signature::{Ed25519KeyPair, KeyPair};

const TEST_TIMEOUT: Duration = Duration::from_secs(30);
const FLOOD_DATAGRAM_BYTES: usize = 8000;

struct Node {
    mesh: Mesh<u8>,
    messages: Vec<(usize, Vec<u8>)>,
}

/// Takes a random loopback IP address, so that its ephemeral port stays free.
fn find_free_address() -> SocketAddr {
    let ip_address = Ipv4Addr::new(127, rand::random_range(100..200), rand::random(), 1);
    let port = UdpSocket::bind("0.0.0.0:0").unwrap().local_addr().unwrap().port();
    (ip_address, port).into()
}

fn create_peers(node_count: usize) -> Vec<MeshPeer> {
    let create_peer = |index| {
        let pair = Ed25519KeyPair::from_seed_unchecked(&[index as u8; 32]).unwrap();
        let public_key = pair.public_key().as_ref().try_into().unwrap();
        MeshPeer { address: find_free_address().to_string(), public_key }
    };
    (0..node_count).map(create_peer).collect()
}

fn create_config(own_index: usize, peers: &[MeshPeer]) -> MeshConfig {
    let timing = LinkTiming {
        round_trip_us: 30_000,
        repeat_interval_us: 10_000,
        ack_delay_us: 20_000,
        ack_timeout_us: 50_000,
    };
    MeshConfig {
        endpoint: EndpointConfig {
            own_index,
            validator_count: peers.len(),
            timing,
            max_repeating_link_count: 48,
            min_pause_us: 80_000,
            min_responsive_count: 0,
        },
        wire_version: 3,
        network_id: [7; 32],
        key_seed: [own_index as u8; 32].into(),
        listen_address: peers[own_index].address.clone(),
        peers: peers.iter().cloned().map(Some).collect(),
        drain_interval_us: 0,
        resolver: None,
        packet_filter: None,
    }
}

fn start_node(config: MeshConfig) -> Node {
    Node { mesh: Mesh::start(config).unwrap(), messages: Vec::new() }
}

fn start_nodes(peers: &[MeshPeer], node_count: usize) -> Vec<Node> {
    (0..node_count).map(|index| start_node(create_config(index, peers))).collect()
}

fn publish_message(node: &mut Node, recipient: usize, message: &[u8]) {
    let recipients = [ValidatorIndex::from_position(recipient)].into_iter().collect();
    let content = Content::new(message.to_vec());
    let publication =
        Publication { topic: 0, repeats_urgent: false, is_superseding: false, recipients, content };
    node.mesh.endpoint.publish_message(publication, Priority::Normal);
}

fn poll_until(nodes: &mut [Node], mut is_done: impl FnMut(&mut [Node]) -> bool) {
    let started_at = Instant::now();
    while !is_done(nodes) {
        assert!(started_at.elapsed() < TEST_TIMEOUT, "condition not reached in {TEST_TIMEOUT:?}");
        for Node { mesh, messages } in nodes.iter_mut() {
            mesh.send_packets();
            let deliver = |index, message: &[u8]| messages.push((index, message.to_vec()));
            mesh.receive_messages(Duration::from_millis(1), deliver).unwrap();
        }
    }
}

fn poll_for(nodes: &mut [Node], duration: Duration) {
    let started_at = Instant::now();
    poll_until(nodes, |_| started_at.elapsed() > duration);
}

fn assert_delivered(nodes: &mut [Node], sender: usize, recipient: usize, size_bytes: usize) {
    let message: Vec<u8> = rand::random_iter().take(size_bytes).collect();
    publish_message(&mut nodes[sender], recipient, &message);
    let expected = (sender, message);
    poll_until(nodes, |nodes| nodes[recipient].messages.contains(&expected));
}

/// Polls until node 1 has had a fresh packet of node 0.
fn establish_link(nodes: &mut [Node]) {
    assert_delivered(nodes, 0, 1, 10);
    poll_until(nodes, |nodes| {
        let mesh = &nodes[1].mesh;
        mesh.endpoint.get_link_status(mesh.read_clock_us(), 0).is_up
    });
}

#[test]
fn delivers_small_and_large_messages_also_after_a_restart() {
    let peers = create_peers(3);
    let mut nodes = start_nodes(&peers, 3);
    for size_bytes in [1, 1500, 200_000] {
        assert_delivered(&mut nodes, 0, 2, size_bytes);
    }
    nodes.pop();
    nodes.push(start_node(create_config(2, &peers)));
    assert_delivered(&mut nodes, 2, 0, 100);
    poll_until(&mut nodes, |nodes| nodes[2].messages.len() == 3);
}

#[test]
fn delivers_largest_message_at_input_rate_of_120_validators() {
    let mut nodes = start_nodes(&create_peers(120), 2);
    assert_delivered(&mut nodes, 0, 1, 10);
    assert_delivered(&mut nodes, 0, 1, MAX_MESSAGE_BYTES);
}

#[test]
fn follows_a_name_through_failures_stale_answers_and_several_addresses() {
    let mut peers = create_peers(2);
    let moved = create_config(1, &peers);
    let address: SocketAddr = moved.listen_address.parse().unwrap();
    peers[1].address = "validator.example:1".into();
    let stale = find_free_address();
    let answers = Mutex::new(vec![Ok(vec![stale]), Err(io::Error::other("no such name"))]);
    let resolve = move |_: &str| answers.lock().unwrap().pop().unwrap_or(Ok(vec![stale, address]));
    let config = MeshConfig { resolver: Some(Arc::new(resolve)), ..create_config(0, &peers) };
    assert_delivered(&mut [start_node(config), start_node(moved)], 0, 1, 100);
}

#[test]
fn late_lookup_does_not_replace_an_address_that_works() {
    let mut peers = create_peers(2);
    let peer_config = create_config(1, &peers);
    let address: SocketAddr = peer_config.listen_address.parse().unwrap();
    peers[1].address = "validator.example:1".into();
    let (request_sender, requests) = mpsc::channel();
    let resolve = move |_: &str| {
        let (answer_sender, answer) = mpsc::channel();
        drop(request_sender.send(answer_sender));
        answer.recv().map_err(io::Error::other)
    };
    let config = MeshConfig { resolver: Some(Arc::new(resolve)), ..create_config(0, &peers) };
    let wait_for_request = |nodes: &mut [Node]| {
        let mut request = None;
        poll_until(nodes, |_| {
            request = requests.try_recv().ok();
            request.is_some()
        });
        request.unwrap()
    };
    let mut nodes = vec![start_node(config)];
    wait_for_request(&mut nodes).send(vec![address]).unwrap();
    let late_request = wait_for_request(&mut nodes);
    nodes.push(start_node(peer_config));
    assert_delivered(&mut nodes, 0, 1, 100);
    poll_until(&mut nodes, |nodes| {
        let mesh = &nodes[0].mesh;
        !mesh.endpoint.get_link_status(mesh.read_clock_us(), 1).is_dormant
    });
    late_request.send(vec![find_free_address()]).unwrap();
    poll_for(&mut nodes, Duration::from_millis(300));
    assert_delivered(&mut nodes, 0, 1, 100);
}

/// Floods `address`, that of node 1, with `datagram` from `socket`, and checks that a single packet
/// of node 0 then arrives.
fn assert_flood_displaces_nothing(
    nodes: &mut [Node],
    socket: &UdpSocket,
    address: &str,
    datagram: &[u8],
) {
    let send_flood = || (0..2000).for_each(|_| _ = socket.send_to(datagram, address));
    for _ in 0..2 {
        send_flood();
        poll_for(&mut nodes[1..], Duration::from_millis(20));
    }
    send_flood();
    publish_message(&mut nodes[0], 1, &[1; FLOOD_DATAGRAM_BYTES]);
    nodes[0].mesh.send_packets();
    // The sender is not polled again, so it repeats nothing.
    let expected = (0, vec![1; FLOOD_DATAGRAM_BYTES]);
    poll_until(&mut nodes[1..], |nodes| nodes[0].messages.contains(&expected));
}

#[test]
fn invalid_datagrams_displace_no_messages_after_first_drain() {
    // A node on a wildcard address sends from 127.0.0.1, and is reached at a secondary address. So
    // its peer sees what it would see behind a NAT.
    let has_ipv6 = UdpSocket::bind("[::1]:0").is_ok();
    let hosts = [None, Some("0.0.0.0"), has_ipv6.then_some("[::]")];
    for listen_hosts in hosts.into_iter().flat_map(|host| [[None, host], [hosts[1], host]]) {
        let peers = create_peers(2);
        let mut nodes = [0, 1].map(|index| {
            let mut config = create_config(index, &peers);
            if let Some(host) = listen_hosts[index] {
                let port = config.listen_address.parse::<SocketAddr>().unwrap().port();
                config.listen_address = format!("{host}:{port}");
            }
            start_node(config)
        });
        establish_link(&mut nodes);
        let socket = UdpSocket::bind(find_free_address()).unwrap();
        assert_flood_displaces_nothing(
            &mut nodes,
            &socket,
            &peers[1].address,
            &[3; FLOOD_DATAGRAM_BYTES],
        );
    }
}

#[test]
fn host_that_copies_a_packet_does_not_take_over_its_link() {
    let (peers, tap) = (create_peers(120), UdpSocket::bind(find_free_address()).unwrap());
    let mut nodes = start_nodes(&peers, 2);
    establish_link(&mut nodes);
    // One packet is diverted to `tap`, so that its first copy is fresh.
    let mut tapped_peers = peers.clone();
    tapped_peers[1].address = tap.local_addr().unwrap().to_string();
    nodes[0].mesh.replace_peers(&create_config(0, &tapped_peers), false).unwrap();
    publish_message(&mut nodes[0], 1, &[0; FLOOD_DATAGRAM_BYTES]);
    nodes[0].mesh.send_packets();
    nodes[0].mesh.replace_peers(&create_config(0, &peers), false).unwrap();
    let mut packet = vec![0; 2 * FLOOD_DATAGRAM_BYTES];
    let length = tap.recv(&mut packet).unwrap();
    assert_flood_displaces_nothing(&mut nodes, &tap, &peers[1].address, &packet[..length]);
}

#[test]
fn throttles_flooding_peer_and_serves_others() {
    let mut nodes = start_nodes(&create_peers(120), 3);
    assert_delivered(&mut nodes, 0, 2, 10);
    let started_at = Instant::now();
    poll_until(&mut nodes, |nodes| {
        (0..8).for_each(|_| publish_message(&mut nodes[0], 2, &[0; 60_000]));
        nodes[0].mesh.send_packets();
        nodes[0].mesh.endpoint.update_priorities(|_| None);
        started_at.elapsed() > Duration::from_secs(1)
    });
    let received_bytes = nodes[2].mesh.endpoint.get_link_status(0, 0).received_bytes as f64;
    let limit_bytes = 1e9 / 120.0 * (started_at.elapsed().as_secs_f64() + 0.7);
    assert!(received_bytes < limit_bytes, "{received_bytes} bytes, limit {limit_bytes}");
    assert_delivered(&mut nodes, 1, 2, 10);
}

#[test]
fn other_network_and_other_version_deliver_nothing() {
    let peers = create_peers(3);
    let mut nodes = [
        start_node(create_config(0, &peers)),
        start_node(MeshConfig { network_id: [8; 32], ..create_config(1, &peers) }),
        start_node(MeshConfig { wire_version: 4, ..create_config(2, &peers) }),
    ];
    (1..3).for_each(|index| publish_message(&mut nodes[index], 0, b"foreign"));
    poll_for(&mut nodes, Duration::from_millis(300));
    assert_eq!(nodes[0].messages, []);
}

#[test]
fn waker_ends_the_wait() {
    let mut config = create_config(0, &create_peers(1));
    config.drain_interval_us = 1_000_000_000;
    let mut node = start_node(config);
    let waker = node.mesh.get_waker();
    thread::spawn(move || waker.wake());
    let started_at = Instant::now();
    node.mesh.receive_messages(2 * TEST_TIMEOUT, |_, _| {}).unwrap();
    assert!(started_at.elapsed() < TEST_TIMEOUT);
}

#[test]
fn refuses_wrong_key_and_used_port() {
    let peers = create_peers(2);
    let config = MeshConfig { key_seed: [9; 32].into(), ..create_config(0, &peers) };
    assert!(matches!(Mesh::<u8>::start(config), Err(MeshError::InvalidKey(0))));
    let _first = start_node(create_config(0, &peers));
    assert!(matches!(Mesh::<u8>::start(create_config(0, &peers)), Err(MeshError::Bind { .. })));
}

#[test]
fn repeatedly_paused_node_reads_only_recent_packets_and_gets_the_others_again() {
    let peers = create_peers(2);
    let mut nodes = [0, 1].map(|index| {
        let mut config = create_config(index, &peers);
        config.endpoint.min_pause_us = 1_000_000;
        start_node(config)
    });
    poll_for(&mut nodes, Duration::from_millis(600));
    let mut list_messages_after_pause = |old: u8, recent: u8| {
        for (message, pause_ms) in [(old, 1100), (recent, 0)] {
            publish_message(&mut nodes[0], 1, &[message]);
            nodes[0].mesh.send_packets();
            thread::sleep(Duration::from_millis(pause_ms));
        }
        let mut messages = Vec::new();
        let deliver = |_, message: &[u8]| messages.push(message[0]);
        nodes[1].mesh.receive_messages(Duration::ZERO, deliver).unwrap();
        messages
    };
    assert_eq!(list_messages_after_pause(1, 2), [1, 2], "a single pause loses nothing");
    assert_eq!(list_messages_after_pause(3, 4), [4]);
    poll_until(&mut nodes, |nodes| nodes[1].messages.contains(&(0, vec![3])));
}

#[test]
fn link_stays_up_after_a_cut_off_behind_a_firewall_that_filters_source_ports() {
    let peers = create_peers(2);
    let (firewall, inner_address) =
        (UdpSocket::bind(&peers[1].address).unwrap(), find_free_address());
    firewall.set_nonblocking(true).unwrap();
    let (admitted_source, mut buffer) = (peers[0].address.parse().unwrap(), vec![0; 1 << 16]);
    let mut nodes = start_nodes(&peers, 1);
    let listen_address = inner_address.to_string();
    nodes.push(start_node(MeshConfig { listen_address, ..create_config(1, &peers) }));
    let mut forward_packets = |is_cut_off: bool| {
        while let Ok((length, source)) = firewall.recv_from(&mut buffer) {
            if !is_cut_off && source == admitted_source {
                firewall.send_to(&buffer[..length], inner_address).unwrap();
            }
        }
    };
    let is_dormant = |nodes: &[Node]| {
        let mesh = &nodes[0].mesh;
        mesh.endpoint.get_link_status(mesh.read_clock_us(), 1).is_dormant
    };
    // Each row is whether the link is cut off, and for how long its expected state must last.
    for (is_cut_off, duration_ms) in [(false, 0), (true, 1000), (false, 1000)] {
        poll_until(&mut nodes, |nodes| {
            forward_packets(is_cut_off);
            is_dormant(nodes) == is_cut_off
        });
        let started_at = Instant::now();
        poll_until(&mut nodes, |_| {
            forward_packets(is_cut_off);
            started_at.elapsed().as_millis() >= duration_ms
        });
    }
    publish_message(&mut nodes[0], 1, b"after");
    poll_until(&mut nodes, |nodes| {
        forward_packets(false);
        assert!(!is_dormant(nodes), "the link is dormant again without a cut-off");
        nodes[1].messages.contains(&(0, b"after".to_vec()))
    });
}

/// The peer sends from another port of its configured IP address, as it does through a NAT whose flow
/// from the configured port leads to its old inner address.
#[test]
fn peer_behind_a_stale_nat_flow_gets_copies_until_its_configured_port_works() {
    let peers = create_peers(2);
    let configured_port = UdpSocket::bind(&peers[1].address).unwrap();
    let other_port = UdpSocket::bind((configured_port.local_addr().unwrap().ip(), 0)).unwrap();
    let (inner_address, outer_address) = (find_free_address(), peers[0].address.clone());
    for port in [&configured_port, &other_port] {
        port.set_nonblocking(true).unwrap();
    }
    let mut nodes = start_nodes(&peers, 1);
    let mut inner_peers = peers.clone();
    inner_peers[0].address = other_port.local_addr().unwrap().to_string();
    inner_peers[1].address = inner_address.to_string();
    nodes.push(start_node(create_config(1, &inner_peers)));
    // Returns the packets of node 0 that have arrived at each port.
    let forward_packets = |is_flow_stale: bool| {
        let (mut buffer, mut counts) = (vec![0; 1 << 16], [0; 2]);
        for (index, port) in [&configured_port, &other_port].into_iter().enumerate() {
            while let Ok((length, source)) = port.recv_from(&mut buffer) {
                if source == inner_address {
                    port.send_to(&buffer[..length], &outer_address).unwrap();
                    continue;
                }
                counts[index] += 1;
                if index == 1 || !is_flow_stale {
                    other_port.send_to(&buffer[..length], inner_address).unwrap();
                }
            }
        }
        counts
    };
    // The messages outlast the first probe, which is lost.
    let (started_at, mut message_count) = (Instant::now(), 0u32);
    while message_count < 20 || started_at.elapsed() < Duration::from_secs(5) {
        message_count += 1;
        publish_message(&mut nodes[0], 1, &message_count.to_le_bytes());
        poll_until(&mut nodes, |nodes| {
            let [configured_count, other_count] = forward_packets(true);
            assert!(configured_count >= other_count, "the configured port misses a packet");
            nodes[1].messages.last() == Some(&(0, message_count.to_le_bytes().to_vec()))
        });
    }
    let mut uncopied_count = 0;
    poll_until(&mut nodes, |_| {
        let [configured_count, other_count] = forward_packets(false);
        uncopied_count = if other_count == 0 { uncopied_count + configured_count } else { 0 };
        uncopied_count >= 8
    });
}
