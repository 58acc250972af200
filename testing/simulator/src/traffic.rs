//! The parameters and results of a load that goes through the real router and gateways.

use pelham_client::Statistics;

/// Banks' transfers without payloads. The largest of 120 banks sends 27% of them.
#[derive(Clone, Copy, Debug)]
pub struct Traffic {
    /// The total rate of the honest banks.
    pub transfers_per_second: u64,
    /// What the Byzantine validators' gateways do, on top of their validators' strategy.
    pub gateway_tactic: GatewayTactic,
    /// What the Byzantine banks submit to honest gateways.
    pub flood: Option<Flood>,
    /// The time that an executor spends on each unit of weight.
    pub execution_ns_per_weight: u64,
}

/// The behavior of a Byzantine gateway towards clients.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum GatewayTactic {
    /// Follows the protocol.
    Honest,
    /// Drops bundles for 3 s in every 8 s.
    Defecting,
    /// Drops every bundle, and reports every request as available.
    Lying,
    /// Refuses every bundle as overload.
    Refusing,
}

/// Byzantine banks submit whatever their targets admit.
#[derive(Clone, Copy, Debug)]
pub struct Flood {
    /// The content of the bundles.
    pub kind: FloodKind,
    /// The number of honest gateways that are flooded, from index 0.
    pub gateway_count: usize,
    /// The most banks that flood.
    pub bank_count: usize,
    /// The time from the start of the honest load to that of the flood.
    pub delay_ms: u64,
}

/// The content of a flood.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FloodKind {
    /// New transfers that are rejected.
    Junk,
    /// New transfers that settle.
    Payments,
    /// Transfers that settle, with the same bundle for all gateways.
    Copies,
    /// Bundles that the bank's own validator has just sealed. The gateways queue them, and withdraw
    /// them once that batch is available.
    WithdrawnCopies,
}

/// What the honest banks observed. A latency counts from the transfer's scheduled time.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct TrafficReport {
    /// The median latency. An unanswered transfer counts with its age at the end of the run.
    pub p50_ms: u64,
    /// The 99th percentile.
    pub p99_ms: u64,
    /// The 99.9th percentile.
    pub p999_ms: u64,
    /// The highest 99th percentile of one bank.
    pub worst_bank_p99_ms: u64,
    /// The lowest number of results in any 5 s of the load, as a percentage of the offered load.
    pub worst_window_percent: u64,
    /// The transfers without a result at the end of the run.
    pub unanswered_count: u64,
    /// The weight of the honest banks' bundles in all batches, as a percentage of the signed weight.
    pub sealed_percent: u64,
    /// The weight per second of the Byzantine banks' bundles in honest validators' batches.
    pub flood_weight_per_second: u64,
    /// The bundles that an honest validator sealed although they were certified before its repeat window.
    pub old_bundle_count: u64,
    /// The sums of the clients' counters.
    pub statistics: Statistics,
}

impl Traffic {
    /// Returns a load of `transfers_per_second` without a flood, on executors that take no time.
    pub fn new(transfers_per_second: u64) -> Self {
        Self {
            transfers_per_second,
            gateway_tactic: GatewayTactic::Honest,
            flood: None,
            execution_ns_per_weight: 0,
        }
    }
}
