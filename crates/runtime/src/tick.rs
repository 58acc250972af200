//! Chooses the tick, from which all timeouts follow, before the validator reads any packet.
//!
//! Its inputs are the configured addresses, the number of cores and the time of a fixed computation.
//! No peer can change those, so Byzantine validators move no timeout (I5). See `journal/adaptive-tick.md`.

use std::{hint::black_box, net::IpAddr, thread::available_parallelism, time::Instant};

use pelham_crypto::{
    Digest,
    signature::{SigningKey, VerifyingKey},
};
use pelham_types::{Network, Timing, TimingPolicy, ValidatorIndex};

/// The CPU time that one validator needs for a step under attack, on the reference processor: a
/// fixed part, and a part for each peer.
const STEP_COST_US: u64 = 8000;
const STEP_COST_US_PER_VALIDATOR: u64 = 300;
/// The result of [`measure_signature_ns`] on that processor.
const REFERENCE_SIGNATURE_NS: u64 = 50_000;
/// The fastest of this many samples counts, so that other programs' load does not. They take about
/// 20 ms. Fewer can all fall in a time in which another validator starts on the same physical core.
const SAMPLE_COUNT: usize = 512;
/// The part of a tick from shared cores after which a gap in the proposals ends their collection.
const GAPS_PER_LONG_TICK: u64 = 12;
/// A shorter gap could pass between two reads of the sockets.
const MIN_DRAINS_PER_GAP: u64 = 2;

/// Returns the timeouts of validator `own_index` on this machine. Its tick is at least that of `network`.
pub(crate) fn choose_timing(network: &Network, own_index: ValidatorIndex) -> TimingPolicy {
    let validators = || network.epoch.validator_set.iter_validators();
    let hosts = validators().map(|(index, validator_info)| {
        (index, parse_host(&network.get_addresses(index, validator_info).mesh_address))
    });
    let hosts = Vec::from_iter(hosts);
    let own_host = hosts.iter().find(|(index, _)| *index == own_index).map(|(_, host)| host);
    let machine = Machine {
        local_validator_count: hosts.iter().filter(|(_, host)| Some(host) == own_host).count(),
        core_count: available_parallelism().map_or(1, usize::from),
        signature_ns: measure_signature_ns(),
    };
    build_policy(network.genesis.timing, machine.compute_tick_ms(hosts.len()))
}

/// Returns the timeouts for the greater of `machine_tick_ms` and the tick of `configured`.
///
/// Validators that share cores send one after another, so a longer tick hardly lengthens the time
/// between two proposals. Under attack every round waits for the gap, with idle cores.
fn build_policy(configured: Timing, machine_tick_ms: u64) -> TimingPolicy {
    let tick_ms = configured.tick_ms.max(machine_tick_ms);
    let policy = TimingPolicy::new(Timing { tick_ms, ..configured });
    let max_gap_us = (policy.tick_us / GAPS_PER_LONG_TICK)
        .max(MIN_DRAINS_PER_GAP * policy.drain_interval_us)
        .max(TimingPolicy::new(configured).proposal_gap_us);
    TimingPolicy { proposal_gap_us: policy.proposal_gap_us.min(max_gap_us), ..policy }
}

/// Returns the host of the `host:port` in `address`. All loopback addresses are one host.
fn parse_host(address: &str) -> String {
    let host = address.rsplit_once(':').map_or(address, |(host, _)| host);
    let ip = host.trim_matches(['[', ']']).parse::<IpAddr>();
    if ip.is_ok_and(|ip| ip.is_loopback()) { "localhost".into() } else { host.to_ascii_lowercase() }
}

/// Returns the time that this processor takes to create and verify one signature.
fn measure_signature_ns() -> u64 {
    let key = SigningKey::from_bytes(&[1; 32]);
    let verifying_key = VerifyingKey::new(&key.get_public_key()).expect("a derived key is valid");
    let measure_once = |_| {
        let started_at = Instant::now();
        black_box(verifying_key.verify(&Digest::ZERO, &key.sign(black_box(&Digest::ZERO))));
        started_at.elapsed().as_nanos() as u64
    };
    (0..SAMPLE_COUNT).map(measure_once).min().unwrap_or(REFERENCE_SIGNATURE_NS)
}

struct Machine {
    local_validator_count: usize,
    core_count: usize,
    signature_ns: u64,
}

impl Machine {
    /// Returns the time in which each local validator of a network of `validator_count` can take a step.
    fn compute_tick_ms(&self, validator_count: usize) -> u64 {
        let reference_us = STEP_COST_US + STEP_COST_US_PER_VALIDATOR * validator_count as u64;
        let step_us = reference_us * self.signature_ns / REFERENCE_SIGNATURE_NS;
        let tick_us = step_us * self.local_validator_count as u64 / self.core_count as u64;
        (tick_us / 1000).min(Timing::MAX_TICK_MS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tick_follows_the_validators_per_core_and_the_speed_of_the_processor() {
        for (local_validator_count, core_count, slowdown, expected_ms) in
            [(1, 4, 1, 11), (120, 32, 1, 165), (120, 32, 2, 330), (120, 1, 1, 1000)]
        {
            let signature_ns = slowdown * REFERENCE_SIGNATURE_NS;
            let machine = Machine { local_validator_count, core_count, signature_ns };
            assert_eq!(machine.compute_tick_ms(120), expected_ms);
        }
    }

    #[test]
    fn shared_cores_lengthen_the_proposal_gap_less_than_a_configured_timing() {
        for (tick_ms, round_trip_ms, machine_tick_ms, expected_us) in [
            (25, 30, 11, 7500),
            (10, 1, 60, 15_000),
            (10, 1, 200, 20_000),
            (10, 1, 600, 50_000),
            (200, 1, 11, 50_000),
            (25, 160, 200, 40_000),
        ] {
            let policy = build_policy(Timing { round_trip_ms, tick_ms }, machine_tick_ms);
            assert_eq!(policy.proposal_gap_us, expected_us);
            assert_eq!(policy.tick_us, 1000 * tick_ms.max(machine_tick_ms));
        }
    }

    #[test]
    fn only_equal_hosts_and_loopback_addresses_share_a_machine() {
        for address in ["127.0.0.1:7000", "127.1.2.3:7001", "[::1]:7000", "LocalHost:1"] {
            assert_eq!(parse_host(address), "localhost");
        }
        assert_eq!(parse_host("Bank.example:1"), parse_host("bank.example:2"));
        assert_ne!(parse_host("10.0.0.1:7000"), parse_host("10.0.0.2:7000"));
    }
}
