//! Selects one of a name's addresses.
//!
//! A link is dormant at both ends if either sends to an unreachable address. If both then changed
//! their addresses, each could keep breaking the link for the other. So an address that has worked
//! is kept for longer than the other end spends on an unreachable one. Without such an address, the
//! two ends rotate at different rates, so that they cannot stay out of phase.

use std::net::SocketAddr;

/// The time for which an address must work to be preferred, and for which it is then kept in a
/// failure. A late acknowledgement makes an unreachable address seem to work for 2 s.
const HOLD_TIME_US: u64 = 4_000_000;

#[derive(Default)]
pub(super) struct AddressSelector {
    /// True at exactly one end of a link. That end selects each address twice in a row.
    is_slow: bool,
    current: Option<SocketAddr>,
    preferred: Option<SocketAddr>,
    selection_count: usize,
    failed_at_us: u64,
    /// The last time at which `current` was selected anew or worked.
    renewed_at_us: u64,
}

impl AddressSelector {
    pub fn new(is_slow: bool) -> Self {
        Self { is_slow, ..Self::default() }
    }

    pub fn record_link_state(&mut self, now_us: u64, is_working: bool) {
        if !is_working {
            self.failed_at_us = now_us;
            return;
        }
        self.renewed_at_us = now_us;
        if now_us >= self.failed_at_us + HOLD_TIME_US {
            self.preferred = self.current;
        }
    }

    /// Returns the address for a link that does not work: each of `addresses` in turn.
    pub fn select_address(&mut self, now_us: u64, addresses: &[SocketAddr]) -> Option<SocketAddr> {
        let is_kept = self.current == self.preferred
            && now_us < self.renewed_at_us + HOLD_TIME_US
            && self.current.is_some_and(|current| addresses.contains(&current));
        if !is_kept {
            let address_count = addresses.len().max(1);
            // The slow period has one more step, which makes it coprime to the other end's.
            let step = match self.is_slow {
                true => self.selection_count % (2 * address_count + 1) / 2,
                false => self.selection_count,
            };
            self.current = Some(*addresses.get(step % address_count)?);
            self.selection_count += 1;
            self.renewed_at_us = now_us;
        }
        self.current
    }
}

#[cfg(test)]
mod tests {
    use std::{collections::HashSet, ops::Range};

    use super::*;

    /// Returns the port that is selected among `ports` in each of `seconds` of a failure.
    fn select_ports(
        selector: &mut AddressSelector,
        seconds: Range<u64>,
        ports: &[u16],
    ) -> Vec<u16> {
        let addresses = Vec::from_iter(ports.iter().map(|port| ([127, 0, 0, 1], *port).into()));
        let select_port = |second| {
            selector.record_link_state(second * 1_000_000, false);
            selector.select_address(second * 1_000_000, &addresses).unwrap().port()
        };
        seconds.map(select_port).collect()
    }

    #[test]
    fn address_that_has_worked_is_kept_longer_while_the_name_has_it() {
        let selector = &mut AddressSelector::default();
        assert_eq!(select_ports(selector, 0..3, &[1, 2]), [1, 2, 1]);
        selector.record_link_state(10_000_000, true);
        assert_eq!(select_ports(selector, 11..15, &[1, 2]), [1, 1, 1, 2]);
        // An acknowledgement of a packet to port 1 arrives late.
        selector.record_link_state(16_000_000, true);
        assert_eq!(select_ports(selector, 17..23, &[1, 2]), [1, 1, 1, 1, 2, 1]);
        assert_eq!(select_ports(selector, 23..24, &[3]), [3]);
    }

    #[test]
    fn two_ends_without_a_preference_meet_at_every_pair_of_addresses() {
        for (slow_count, fast_count) in [(2, 2), (2, 3), (3, 2), (3, 3), (4, 4)] {
            let select_cycle = |is_slow, count| {
                select_ports(&mut AddressSelector::new(is_slow), 0..60, &[1, 2, 3, 4][..count])
            };
            let (slow, fast) = (select_cycle(true, slow_count), select_cycle(false, fast_count));
            for (slow_start, fast_start) in (0..9).flat_map(|x| (0..4).map(move |y| (x, y))) {
                let pairs = slow[slow_start..].iter().zip(&fast[fast_start..]);
                let pairs = HashSet::<_>::from_iter(pairs.take((2 * slow_count + 1) * fast_count));
                assert_eq!(pairs.len(), slow_count * fast_count, "{slow_start} {fast_start}");
            }
        }
    }
}
