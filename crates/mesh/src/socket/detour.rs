//! A second destination for a peer behind a NAT whose flow is stale.
//!
//! A NAT keeps a flow's translation while packets arrive. So after the peer's inner address has changed,
//! the packets to its configured port are lost for good, and its own leave from another port. That port
//! has a working flow, so a dormant link *also* sends each packet there.
//!
//! The configured port keeps getting every packet, so a forged source cannot redirect a link. Now and
//! then a *probe* goes only there, and its acknowledgement ends the detour. See `journal/stale-nat-flows.md`.

use std::net::SocketAddr;

use crate::packet::Header;

/// The most links that have a detour, which bounds the copies that Byzantine peers can draw.
pub(super) const MAX_DETOUR_COUNT: usize = 4;
/// A detour starts only toward a port from which a packet has arrived within this time.
const MAX_PACKET_AGE_US: u64 = 1_000_000;
/// It ends after this long without one.
const SILENCE_US: u64 = 10_000_000;
const FIRST_PROBE_DELAY_US: u64 = 1_000_000;
/// A probe that is lost costs the link one repeat.
const PROBE_INTERVAL_US: u64 = 10_000_000;

#[derive(Default)]
pub(super) struct Detour {
    /// The last other port of the configured IP address that has sent an authentic packet, and when.
    last_source: Option<(SocketAddr, u64)>,
    active: Option<ActiveDetour>,
}

struct ActiveDetour {
    destination: SocketAddr,
    next_probe_us: u64,
    probe_number: Option<u64>,
}

impl Detour {
    pub fn is_active(&self) -> bool {
        self.active.is_some()
    }

    /// Records an authentic packet from `source`, on the link to `configured`.
    pub fn record_packet(
        &mut self,
        now_us: u64,
        [source, configured]: [SocketAddr; 2],
        mut plaintext: &[u8],
    ) {
        if source.port() != configured.port() && source.ip() == configured.ip() {
            self.last_source = Some((source, now_us));
        }
        if let Some(ActiveDetour { probe_number: Some(number), .. }) = self.active
            && Header::decode(&mut plaintext)
                .is_some_and(|x| x.ack.numbers.covers(number..number + 1))
        {
            self.active = None;
        }
    }

    /// Starts, moves or ends the detour. Returns its destination if that is new.
    pub fn update_state(
        &mut self,
        now_us: u64,
        is_dormant: bool,
        may_start: bool,
    ) -> Option<SocketAddr> {
        let (destination, heard_at_us) = self.last_source?;
        self.active.take_if(|_| now_us > heard_at_us + SILENCE_US);
        let is_new = self.active.as_ref().map_or(may_start, |x| x.destination != destination);
        (is_new && is_dormant && now_us <= heard_at_us + MAX_PACKET_AGE_US).then(|| {
            let next_probe_us = now_us + FIRST_PROBE_DELAY_US;
            self.active = Some(ActiveDetour { destination, next_probe_us, probe_number: None });
            destination
        })
    }

    /// Returns the second destination of a batch of packets, unless it has none or is a probe.
    pub fn select_destination(
        &mut self,
        now_us: u64,
        get_first_number: impl FnOnce() -> Option<u64>,
    ) -> Option<SocketAddr> {
        let active = self.active.as_mut()?;
        if now_us < active.next_probe_us {
            return Some(active.destination);
        }
        (active.next_probe_us, active.probe_number) =
            (now_us + PROBE_INTERVAL_US, get_first_number());
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND_US: u64 = 1_000_000;

    fn parse_address(text: &str) -> SocketAddr {
        text.parse().unwrap()
    }

    /// The NAT's only working flow is from an address that is not published.
    #[test]
    #[should_panic(expected = "the link sends only into the stale flow")]
    fn known_issue_packet_from_another_ip_address_starts_no_detour() {
        let addresses = ["10.0.0.2:1024", "10.0.0.1:7400"].map(parse_address);
        let mut detour = Detour::default();
        detour.record_packet(0, addresses, &[]);
        let destination = detour.update_state(SECOND_US, true, true);
        assert_eq!(destination, Some(addresses[0]), "the link sends only into the stale flow");
    }

    #[test]
    fn detour_needs_a_dormant_link_a_free_slot_and_a_recent_packet_from_another_port() {
        let configured = parse_address("10.0.0.1:7400");
        for (source, now_us, is_dormant, may_start, expected) in [
            ("10.0.0.1:1024", SECOND_US, true, true, true),
            ("10.0.0.1:7400", SECOND_US, true, true, false),
            ("10.0.0.2:1024", SECOND_US, true, true, false),
            ("10.0.0.1:1024", 2 * SECOND_US, true, true, false),
            ("10.0.0.1:1024", SECOND_US, false, true, false),
            ("10.0.0.1:1024", SECOND_US, true, false, false),
        ] {
            let mut detour = Detour::default();
            detour.record_packet(0, [parse_address(source), configured], &[]);
            detour.update_state(now_us, is_dormant, may_start);
            assert_eq!(detour.is_active(), expected, "{source} {now_us} {is_dormant} {may_start}");
            detour.update_state(11 * SECOND_US, is_dormant, may_start);
            assert!(!detour.is_active(), "a silent peer keeps its slot");
        }
    }
}
