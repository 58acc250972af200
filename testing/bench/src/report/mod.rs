//! The report of a run. `docs/internals/bench.md` describes its JSON form.

mod honest_members;
mod machines;
mod phases;
mod reads;
mod recovery;
mod resources;
mod stages;
mod table;
mod text;

use std::collections::BTreeMap;

use pelham_types::{AccountId, CurrencyCode, ValidatorIndex};
use serde::Serialize;

use self::{
    honest_members::HonestMemberReport,
    machines::{HealthReport, WorstHealth, list_void_reasons},
    phases::PhaseReport,
    reads::ReadReport,
    recovery::RecoveryReport,
    resources::ResourceReport,
    stages::StageReport,
};
pub use self::{phases::PhaseTables, table::format_table};
use crate::{
    faults::Restart,
    leak::{AttackerReport, score_attacker},
    load::{DebtorSummary, Latencies, LoadSummary},
    record::Record,
    session::CommitteeChange,
    statistics::Counters,
};

#[derive(Debug, Serialize)]
pub struct Report {
    pub submitted_count: u64,
    pub certified_count: u64,
    pub unanswered_count: u64,
    pub late_count: u64,
    pub certified_per_second: f64,
    pub min_certified_per_second: f64,
    pub latency_ms: LatencyReport,
    pub final_latency_ms: LatencyReport,
    pub unfinished_count: u64,
    pub stages: Option<StageReport>,
    pub phases: Option<PhaseReport>,
    pub admission: AdmissionReport,
    pub retries: Option<RetryReport>,
    pub small_members: SmallMemberReport,
    pub honest_members: HonestMemberReport,
    pub attacker: Option<AttackerReport>,
    pub violations: Vec<String>,
    pub is_void: bool,
    pub void_reasons: Vec<String>,
    pub health: HealthReport,
    pub recovery: Option<RecoveryReport>,
    pub validator_count: usize,
    pub byzantine_count: usize,
    pub max_silenced_count: usize,
    pub tick_ms: u64,
    pub rounds_per_second: f64,
    pub outcome_counts: Counters,
    pub final_outcome_counts: Counters,
    pub clients: Counters,
    pub reads: ReadReport,
    pub flood: Option<FloodReport>,
    pub restarts: Vec<Restart>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub committee_change: Option<CommitteeChange>,
    pub checks: CheckReport,
    pub resources: ResourceReport,
    pub timeline: Vec<SecondReport>,
    pub final_balances: BTreeMap<CurrencyCode, Vec<i64>>,
}

#[derive(Debug, Serialize)]
pub struct LatencyReport {
    pub p50: f64,
    pub p99: f64,
    pub p999: f64,
    pub max: f64,
    pub worst_member_p99: f64,
    pub worst_member: Option<AccountId>,
}

/// The transfers that the clients admitted, with the latency from admission.
#[derive(Debug, Serialize)]
pub struct AdmissionReport {
    pub admitted_count: u64,
    /// Transfers that were never admitted, so that nothing was signed or sent for them.
    pub excess_count: u64,
    pub p50_ms: f64,
    pub p99_ms: f64,
}

/// The answered submissions that repeat a transfer ID, which the other latencies exclude.
#[derive(Debug, Serialize)]
pub struct RetryReport {
    pub answered_count: u64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub max_ms: f64,
}

/// The lower half of the debtors by submitted transfers.
#[derive(Debug, Serialize)]
pub struct SmallMemberReport {
    pub member_count: usize,
    pub submitted_count: u64,
    pub certified_count: u64,
    pub p50_ms: f64,
    pub p99_ms: f64,
}

/// What the flooding banks sent, and their ordinary transfers, which the other figures exclude.
#[derive(Debug, Serialize)]
pub struct FloodReport {
    #[serde(flatten)]
    pub counters: Counters,
    pub submitted_count: u64,
    pub unanswered_count: u64,
    pub p99_ms: f64,
}

#[derive(Debug, Serialize)]
pub struct CheckReport {
    #[serde(flatten)]
    pub counters: Counters,
    pub lagging_validators: Vec<ValidatorIndex>,
}

/// The receipts that arrived in one second, and the latency of the transfers scheduled in it.
#[derive(Debug, Serialize)]
pub struct SecondReport {
    pub second: usize,
    pub certified_count: u64,
    pub p50_ms: Option<f64>,
    pub p99_ms: Option<f64>,
    #[serde(flatten)]
    pub health: WorstHealth,
}

impl Report {
    /// Builds the report from a record that covers all machines.
    pub fn new(record: &Record) -> Self {
        let Record { setup, load, flooding_bank_load, .. } = record;
        let mut findings = record.findings.clone();
        let count_missing = |load: &LoadSummary| load.unanswered_count + load.unfinished_count;
        findings.compare_tallies(count_missing(load) + count_missing(flooding_bank_load));
        let submitted_count = load.latencies.get_count();
        let (timeline, void_reasons) = (build_timeline(record), list_void_reasons(record));
        let p99s_ms: Vec<_> = timeline.iter().map_while(|second| second.p99_ms).collect();
        Self {
            is_void: !void_reasons.is_empty(),
            void_reasons,
            health: HealthReport::new(record),
            recovery: setup
                .impairment_interval_ms
                .and_then(|interval| RecoveryReport::new(&p99s_ms, interval)),
            submitted_count,
            certified_count: submitted_count - load.unanswered_count,
            unanswered_count: load.unanswered_count,
            late_count: load.late_count,
            certified_per_second: round_figure(load.compute_certified_rate()),
            min_certified_per_second: round_figure(load.compute_min_certified_rate()),
            latency_ms: LatencyReport::new(load, &load.latencies, |debtor| &debtor.latencies),
            final_latency_ms: LatencyReport::new(load, &load.final_latencies, |debtor| {
                &debtor.final_latencies
            }),
            unfinished_count: load.unfinished_count,
            stages: StageReport::new(&record.stages),
            phases: PhaseReport::new(record),
            admission: AdmissionReport::new(load),
            retries: RetryReport::new(load),
            small_members: SmallMemberReport::new(load),
            honest_members: HonestMemberReport::new(record),
            attacker: record.rounds.as_ref().map(|log| score_attacker(log, setup.silenced_count)),
            violations: findings.violations.into_messages(),
            validator_count: setup.validator_count,
            byzantine_count: setup.byzantine_count,
            max_silenced_count: record.max_silenced_count,
            tick_ms: setup.tick_ms,
            rounds_per_second: round_figure(load.compute_round_rate()),
            outcome_counts: load.outcome_counts.clone(),
            final_outcome_counts: load.final_outcome_counts.clone(),
            clients: record.client_counters.clone(),
            reads: ReadReport::new(record),
            flood: (!record.flood_counters.is_empty()).then(|| FloodReport {
                counters: record.flood_counters.clone(),
                submitted_count: flooding_bank_load.latencies.get_count(),
                unanswered_count: flooding_bank_load.unanswered_count,
                p99_ms: flooding_bank_load.latencies.get_quantile_ms(0.99),
            }),
            restarts: record.restarts.clone(),
            committee_change: record.committee_change.clone(),
            checks: CheckReport {
                counters: findings.counters,
                lagging_validators: findings.lagging_validators,
            },
            resources: ResourceReport::new(record),
            timeline,
            final_balances: findings.replay.map(|replay| replay.final_balances).unwrap_or_default(),
        }
    }
}

impl LatencyReport {
    fn new(
        load: &LoadSummary,
        latencies: &Latencies<3>,
        get_debtor_latencies: fn(&DebtorSummary) -> &Latencies<2>,
    ) -> Self {
        let [p50, p99, p999, max] =
            [0.5, 0.99, 0.999, 1.0].map(|quantile| latencies.get_quantile_ms(quantile));
        let worst = (load.debtors.iter())
            .map(|(debtor, summary)| (*debtor, get_debtor_latencies(summary).get_quantile_ms(0.99)))
            .max_by(|left, right| left.1.total_cmp(&right.1));
        // A member's histogram has wider buckets than the overall one.
        let worst_member_p99 = worst.map_or(0.0, |(_, p99)| p99.min(max));
        Self {
            p50,
            p99,
            p999,
            max,
            worst_member_p99,
            worst_member: worst.map(|(debtor, _)| debtor),
        }
    }
}

impl AdmissionReport {
    fn new(load: &LoadSummary) -> Self {
        let latencies = &load.admitted_latencies;
        Self {
            admitted_count: latencies.get_count(),
            excess_count: load.latencies.get_count() - latencies.get_count(),
            p50_ms: latencies.get_quantile_ms(0.5),
            p99_ms: latencies.get_quantile_ms(0.99),
        }
    }
}

impl RetryReport {
    fn new(load: &LoadSummary) -> Option<Self> {
        let answered_count = load.retry_latencies.get_count();
        let [p50_ms, p99_ms, max_ms] =
            [0.5, 0.99, 1.0].map(|x| load.retry_latencies.get_quantile_ms(x));
        (answered_count > 0).then_some(Self { answered_count, p50_ms, p99_ms, max_ms })
    }
}

impl SmallMemberReport {
    fn new(load: &LoadSummary) -> Self {
        let (member_count, summary) = load.merge_small_debtors();
        let submitted_count = summary.latencies.get_count();
        Self {
            member_count,
            submitted_count,
            certified_count: submitted_count - summary.unanswered_count,
            p50_ms: summary.latencies.get_quantile_ms(0.5),
            p99_ms: summary.latencies.get_quantile_ms(0.99),
        }
    }
}

fn build_timeline(record @ Record { load, .. }: &Record) -> Vec<SecondReport> {
    let build_second = |(second, certified_count)| {
        let latencies = load.latencies_by_second.get(&second);
        let [p50_ms, p99_ms] =
            [0.5, 0.99].map(|quantile| Some(latencies?.get_quantile_ms(quantile)));
        let health = WorstHealth::new(record, |other| other == second);
        SecondReport { second, certified_count, p50_ms, p99_ms, health }
    };
    load.list_certified_counts().into_iter().enumerate().map(build_second).collect()
}

/// Rounds to three decimal digits.
fn round_figure(value: f64) -> f64 {
    (value * 1000.0).round() / 1000.0
}
