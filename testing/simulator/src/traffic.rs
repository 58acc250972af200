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
    /// A temporary increase of the load.
    pub surge: Option<Surge>,
    /// The time that an executor spends on each unit of weight.
    pub execution_ns_per_weight: u64,
}

/// The largest banks multiply their rates for a while. Like callers of `try_submit`, they give up
/// the transfers that their overloaded clients refuse.
#[derive(Clone, Copy, Debug)]
pub struct Surge {
    /// The number of banks.
    pub bank_count: usize,
    /// The multiple of their usual rates.
    pub factor: f64,
    /// Its start and its end, from the start of the run.
    pub period_ms: (f64, f64),
}

impl Surge {
    /// Returns the time that the usual rate takes for the transfers up to `time_ms`.
    pub(crate) fn expand_time(self, time_ms: f64) -> f64 {
        let (start_ms, end_ms) = self.period_ms;
        time_ms + (self.factor - 1.0) * (time_ms.clamp(start_ms, end_ms) - start_ms)
    }

    /// The inverse of [`Self::expand_time`].
    pub(crate) fn compress_time(self, time_ms: f64) -> f64 {
        let period_ms = (self.period_ms.0, self.expand_time(self.period_ms.1));
        Self { factor: 1.0 / self.factor, period_ms, ..self }.expand_time(time_ms)
    }
}

/// The behavior of a Byzantine gateway towards clients.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum GatewayTactic {
    /// Follows the protocol.
    Honest,
    /// Drops bundles for 3 s in every 8 s.
    Defecting,
    /// Drops every bundle, asks for every awaited one, and returns no receipt.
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
    /// The highest latency.
    pub max_ms: u64,
    /// The highest latency of the transfers that were scheduled in the load's last second.
    pub final_max_ms: u64,
    /// The transfers that a client refused during a [`Surge`].
    pub shed_count: u64,
    /// The lowest rate of results in any 5 s of a [`Surge`], after its first second.
    pub min_surge_per_second: u64,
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
    /// The mean and the 99th percentile of two stages: from a transfer's scheduled time until an honest
    /// author, or else any, seals it; and from the first certificate until its receipt.
    pub stages_ms: [[u64; 2]; 2],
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
            surge: None,
            execution_ns_per_weight: 0,
        }
    }
}
