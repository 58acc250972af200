//! Meshes on loopback, all driven by the test's thread.
#![allow(clippy::unwrap_used)]

use std::net::{Ipv4Addr, TcpListener, UdpSocket};
use std::thread;
use std::time::{Duration, Instant};

use pelham_network::mesh::{MAX_FRAME_BYTES, Mesh, MeshConfig, MeshEvent, MeshPeer, Transport};
use pelham_network::{Identity, NetworkError};

const TEST_TIMEOUT: Duration = Duration::from_secs(30);

struct Node {
    mesh: Mesh,
    frames: Vec<(usize, Vec<u8>)>,
    link_events: Vec<MeshEvent<'static>>,
}

fn create_identity(index: usize) -> Identity {
    Identity::new(&[index as u8; 32], [7; 32])
}

/// Gives each node a random loopback IP address, so that its ephemeral port stays free.
fn create_configs(node_count: usize, transport: Transport) -> Vec<MeshConfig> {
    let create_peer = |index| {
        let ip_address = Ipv4Addr::new(127, rand::random_range(100..200), rand::random(), 1);
        let address = TcpListener::bind((ip_address, 0)).unwrap().local_addr().unwrap().to_string();
        MeshPeer { address, public_key: create_identity(index).get_public_key() }
    };
    let peers: Vec<_> = (0..node_count).map(create_peer).collect();
    (0..node_count)
        .map(|index| {
            MeshConfig::new(
                index,
                create_identity(index),
                peers[index].address.clone(),
                peers.clone(),
            )
        })
        .map(|config| MeshConfig { transport, ..config })
        .collect()
}

fn start_node(config: &MeshConfig) -> Node {
    Node { mesh: Mesh::start(config.clone()).unwrap(), frames: vec![], link_events: vec![] }
}

fn start_connected_nodes(configs: &[MeshConfig]) -> Vec<Node> {
    let mut nodes: Vec<_> = configs.iter().map(start_node).collect();
    poll_until(&mut nodes, |nodes| {
        nodes.iter().all(|node| count_up_links(node, nodes.len()) == nodes.len() - 1)
    });
    nodes
}

fn count_up_links(node: &Node, node_count: usize) -> usize {
    (0..node_count).filter(|&index| node.mesh.get_link_status(index).is_up).count()
}

fn poll_until(nodes: &mut [Node], mut is_done: impl FnMut(&[Node]) -> bool) {
    let started_at = Instant::now();
    while !is_done(nodes) {
        assert!(started_at.elapsed() < TEST_TIMEOUT, "condition not reached in {TEST_TIMEOUT:?}");
        for Node { mesh, frames, link_events } in nodes.iter_mut() {
            let mut handle_event = |event: MeshEvent<'_>| match event {
                MeshEvent::Frame(index, frame) => frames.push((index, frame.to_vec())),
                MeshEvent::LinkUp(index) => link_events.push(MeshEvent::LinkUp(index)),
                MeshEvent::LinkDown(index) => link_events.push(MeshEvent::LinkDown(index)),
            };
            mesh.poll(Duration::from_millis(1), &mut handle_event).unwrap();
        }
    }
}

fn poll_for(nodes: &mut [Node], duration: Duration) {
    let started_at = Instant::now();
    poll_until(nodes, |_| started_at.elapsed() > duration);
}

fn assert_frame_delivered(nodes: &mut [Node], sender_index: usize, receiver_index: usize) {
    let frame = rand::random::<[u8; 16]>().to_vec();
    nodes[sender_index].mesh.queue_frame(receiver_index, &[&frame]).unwrap();
    nodes[sender_index].mesh.flush();
    let expected = (sender_index, frame);
    poll_until(nodes, |nodes| nodes[receiver_index].frames.contains(&expected));
}

#[test]
fn delivers_flushed_frames_in_order_over_udp() {
    check_delivery(Transport::Udp);
}

#[test]
fn delivers_flushed_frames_in_order_over_tcp() {
    check_delivery(Transport::Tcp);
}

fn check_delivery(transport: Transport) {
    let mut nodes = start_connected_nodes(&create_configs(4, transport));
    let frames = [0, 1, 6000, 300_000, MAX_FRAME_BYTES, 5]
        .map(|size| (0..size).map(|index| (index % 251) as u8).collect::<Vec<_>>());
    for (frame, peer_index) in
        frames.iter().flat_map(|frame| (1..4).map(move |index| (frame, index)))
    {
        let (head, tail) = frame.split_at(frame.len() / 3);
        nodes[0].mesh.queue_frame(peer_index, &[head, tail]).unwrap();
    }
    poll_for(&mut nodes, Duration::from_millis(200));
    assert!(nodes.iter().all(|node| node.frames.is_empty()));
    nodes[0].mesh.flush();
    poll_until(&mut nodes, |nodes| nodes[1..].iter().all(|node| node.frames.len() == frames.len()));
    let expected = frames.map(|frame| (0, frame));
    assert!(nodes[1..].iter().all(|node| node.frames == expected));
}

#[test]
fn reconnects_after_restart_over_udp() {
    check_restart(Transport::Udp);
}

#[test]
fn reconnects_after_restart_over_tcp() {
    check_restart(Transport::Tcp);
}

fn check_restart(transport: Transport) {
    let configs = create_configs(2, transport);
    let mut nodes = start_connected_nodes(&configs);
    for index in [0, 1, 1] {
        drop(nodes.remove(index));
        nodes.insert(index, start_node(&configs[index]));
        nodes[1 - index].link_events.clear();
        poll_until(&mut nodes, |nodes| {
            nodes[1 - index].link_events == [MeshEvent::LinkDown(index), MeshEvent::LinkUp(index)]
                && nodes[index].link_events == [MeshEvent::LinkUp(1 - index)]
        });
        assert_frame_delivered(&mut nodes, 0, 1);
        assert_frame_delivered(&mut nodes, 1, 0);
    }
}

#[test]
fn restarts_stream_after_long_pause_over_udp() {
    check_long_pause(Transport::Udp);
}

#[test]
fn restarts_stream_after_long_pause_over_tcp() {
    check_long_pause(Transport::Tcp);
}

fn check_long_pause(transport: Transport) {
    let mut nodes = start_connected_nodes(&create_configs(2, transport));
    poll_until(&mut nodes[..1], |nodes| !nodes[0].mesh.get_link_status(1).is_up);
    nodes[0].mesh.queue_frame(1, &[b"dropped"]).unwrap();
    poll_until(&mut nodes, |nodes| nodes[0].mesh.get_link_status(1).is_up);
    assert_frame_delivered(&mut nodes, 0, 1);
    assert_frame_delivered(&mut nodes, 1, 0);
    assert_eq!(nodes[1].frames.len(), 1);
}

#[test]
fn invalid_datagrams_displace_no_frames_after_first_drain() {
    let configs = create_configs(2, Transport::Udp);
    let mut nodes = start_connected_nodes(&configs);
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    let mut datagram = vec![0; 8000];
    let mut send_flood = || {
        for _ in 0..2000 {
            rand::fill(&mut datagram[..100]);
            datagram[..6].copy_from_slice(&[1, 1, 0, 0, 100, 0]);
            socket.send_to(&datagram, &configs[1].listen_address).unwrap();
        }
    };
    send_flood();
    assert_frame_delivered(&mut nodes, 0, 1);
    let retransmitted_bytes = nodes[0].mesh.get_link_status(1).retransmitted_bytes;
    send_flood();
    assert_frame_delivered(&mut nodes, 0, 1);
    assert_eq!(nodes[1].frames.len(), 2);
    assert_eq!(nodes[0].mesh.get_link_status(1).retransmitted_bytes, retransmitted_bytes);
}

#[test]
fn throttles_flooding_peer_and_serves_others() {
    let mut configs = create_configs(3, Transport::Udp);
    configs[0].max_input_bytes_per_second = 3 << 20;
    let started_at = Instant::now();
    let mut nodes = start_connected_nodes(&configs);
    for _ in 0..10 {
        (0..20).for_each(|_| nodes[1].mesh.queue_frame(0, &[&[0; 50_000]]).unwrap());
        nodes[1].mesh.flush();
        assert_frame_delivered(&mut nodes, 2, 0);
    }
    let allowed_bytes = f64::from(1 << 20) * (started_at.elapsed().as_secs_f64() + 0.6);
    assert!((nodes[0].mesh.get_link_status(1).received_bytes as f64) < allowed_bytes);
    assert!(nodes[0].mesh.get_link_status(1).is_isolated);
}

#[test]
fn delivers_largest_frame_at_input_rate_of_120_validators() {
    let mut configs = create_configs(2, Transport::Udp);
    configs[1].max_input_bytes_per_second /= 60;
    let mut nodes = start_connected_nodes(&configs);
    nodes[0].mesh.queue_frame(1, &[&vec![0; MAX_FRAME_BYTES]]).unwrap();
    assert_frame_delivered(&mut nodes, 0, 1);
    assert_eq!(nodes[1].frames[0].1.len(), MAX_FRAME_BYTES);
}

#[test]
fn other_network_never_connects() {
    let mut configs = create_configs(3, Transport::Udp);
    configs[2].identity = Identity::new(&[2; 32], [8; 32]);
    let mut nodes: Vec<_> = configs.iter().map(start_node).collect();
    poll_until(&mut nodes, |nodes| count_up_links(&nodes[0], 3) == 1);
    poll_for(&mut nodes, Duration::from_millis(300));
    assert_eq!(nodes[0].link_events, [MeshEvent::LinkUp(1)]);
    assert_eq!(nodes[2].link_events, []);
}

#[test]
fn waker_ends_poll() {
    let mut node = start_node(&create_configs(1, Transport::Udp)[0]);
    let (waker, started_at) = (node.mesh.get_waker(), Instant::now());
    thread::spawn(move || waker.wake());
    node.mesh.poll(TEST_TIMEOUT, &mut |_| {}).unwrap();
    assert!(started_at.elapsed() < TEST_TIMEOUT);
}

#[test]
fn refuses_wrong_index_used_port_and_oversized_frame() {
    let config = create_configs(2, Transport::Udp).remove(0);
    let result = Mesh::start(MeshConfig { own_index: 1, ..config.clone() });
    assert!(matches!(result, Err(NetworkError::InvalidConfig(_))));
    let mut node = start_node(&config);
    assert!(matches!(Mesh::start(config), Err(NetworkError::Bind { .. })));
    let result = node.mesh.queue_frame(1, &[&vec![0; MAX_FRAME_BYTES], b"x"]);
    assert!(matches!(result, Err(NetworkError::MessageTooLarge { .. })));
}
