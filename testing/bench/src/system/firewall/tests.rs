use pelham_types::ValidatorIndex;
use std::{net::UdpSocket, time::Instant};

use super::*;
use crate::system::enter_network_namespace;

const DELAY: Duration = Duration::from_millis(300);
const MIN_DELAY: Duration = Duration::from_millis(299);

/// Two banks, each with a validator and a client.
struct Banks {
    firewall: Firewall,
    validators: [UdpSocket; 2],
    clients: [UdpSocket; 2],
}

/// Returns `None` if the test thread cannot have a network namespace of its own.
fn create_banks(scope: Scope, site_delay: Option<Duration>) -> Option<Banks> {
    enter_network_namespace().unwrap().ok()?;
    let [validators, clients] =
        [1, 2].map(|net| [1, 2].map(|host| Ipv4Addr::new(127, 0, net, host)));
    let bind_socket = |address| UdpSocket::bind((address, 7000)).unwrap();
    let topology = Topology {
        validators: validators.into(),
        clients: clients.into(),
        local: ValidatorIndex::iter_first(2).collect(),
        scope,
        site_delay,
        extra_delay: Some(DELAY),
    };
    let firewall = Firewall::install(topology).unwrap();
    Some(Banks {
        firewall,
        validators: validators.map(bind_socket),
        clients: clients.map(bind_socket),
    })
}

fn send_datagram(from: &UdpSocket, to: &UdpSocket) {
    from.send_to(&[0; 72], to.local_addr().unwrap()).unwrap();
}

/// Returns whether a datagram arrives without delay.
fn is_delivered(from: &UdpSocket, to: &UdpSocket) -> bool {
    send_datagram(from, to);
    to.set_nonblocking(true).unwrap();
    to.recv(&mut [0]).is_ok()
}

fn wait_for_datagram(socket: &UdpSocket, timeout: Duration) -> bool {
    socket.set_nonblocking(false).unwrap();
    socket.set_read_timeout(Some(timeout)).unwrap();
    socket.recv(&mut [0]).is_ok()
}

fn cut_off(victim: ValidatorIndex) -> Filter {
    let victims = MemberSet::from_iter([victim]);
    Filter { outbound_cut: victims, inbound_cut: victims, ..Filter::default() }
}

#[test]
fn drops_are_silent_and_selective() {
    let process = Scope::Process { ports: [7000, 7001], group: nix::unistd::getegid().as_raw() };
    for scope in [Scope::WholeAddress, process] {
        let Some(Banks { mut firewall, validators: [victim, peer], clients }) =
            create_banks(scope, None)
        else {
            return;
        };
        let mut probe_filter = |filter| {
            firewall.set_filter(filter).unwrap();
            assert!(is_delivered(&clients[0], &victim) && is_delivered(&victim, &clients[0]));
            assert!(is_delivered(&clients[0], &peer));
            [(&victim, &peer), (&peer, &victim), (&clients[1], &victim)]
                .map(|(from, to)| is_delivered(from, to))
        };
        let none = MemberSet::default();
        assert_eq!(probe_filter(cut_off(ValidatorIndex(0))), [false, false, false]);
        assert_eq!(
            probe_filter(Filter { inbound_cut: none, ..cut_off(ValidatorIndex(0)) }),
            [false, true, true]
        );
        assert_eq!(
            probe_filter(Filter { outbound_cut: none, ..cut_off(ValidatorIndex(0)) }),
            [true, false, false]
        );
        let partial = Filter {
            cut_links: [(ValidatorIndex(0), ValidatorIndex(1))].into(),
            ..Filter::default()
        };
        assert_eq!(probe_filter(partial), [false, false, true]);
        assert_eq!(probe_filter(Filter::default()), [true, true, true]);
        assert_eq!(
            firewall.read_traffic_bytes().unwrap(),
            [(ValidatorIndex(0), [500, 200]), (ValidatorIndex(1), [700, 500])]
        );
        firewall
            .set_filter(Filter {
                lossy: MemberSet::from_iter([0].map(ValidatorIndex)),
                ..Filter::default()
            })
            .unwrap();
        let delivered_count = (0..20_000).filter(|_| is_delivered(&peer, &victim)).count();
        assert!((19_700..19_900).contains(&delivered_count));
    }
}

#[test]
fn cut_off_spares_packets_in_flight_from_the_victim_but_not_those_to_it() {
    let Some(Banks { mut firewall, validators: [victim, peer], clients }) =
        create_banks(Scope::WholeAddress, Some(DELAY))
    else {
        return;
    };
    assert!(is_delivered(&clients[0], &victim));
    let sent_at = Instant::now();
    send_datagram(&victim, &peer);
    send_datagram(&peer, &victim);
    firewall.set_filter(cut_off(ValidatorIndex(0))).unwrap();
    let was_in_flight = sent_at.elapsed() < MIN_DELAY;
    assert!(wait_for_datagram(&peer, 100 * DELAY) && sent_at.elapsed() >= MIN_DELAY);
    assert!(!was_in_flight || !wait_for_datagram(&victim, DELAY));

    firewall
        .set_filter(Filter {
            delayed: MemberSet::from_iter([1].map(ValidatorIndex)),
            ..cut_off(ValidatorIndex(0))
        })
        .unwrap();
    let sent_at = Instant::now();
    send_datagram(&clients[0], &peer);
    assert!(wait_for_datagram(&peer, 100 * DELAY) && sent_at.elapsed() >= 2 * MIN_DELAY);
}
