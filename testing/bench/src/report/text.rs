//! The report for a terminal.

use std::{
    collections::BTreeMap,
    fmt::{self, Display, Formatter},
};

use super::{
    AdmissionReport, FloodReport, LatencyReport, Report, SmallMemberReport,
    machines::{HealthReport, SLOW_FSYNC_MS, SlowDiskReport},
    reads::DeliveryReport,
    recovery::RecoveryReport,
    resources::{CpuReport, FrameThreadReport, ResourceReport},
};
use crate::leak::{AttackerReport, Score};

impl Display for Report {
    fn fmt(&self, out: &mut Formatter<'_>) -> fmt::Result {
        writeln!(
            out,
            "cluster     {} validators, {} Byzantine, up to {} silenced; tick {} ms, {:.1} rounds/s",
            self.validator_count,
            self.byzantine_count,
            self.max_silenced_count,
            self.tick_ms,
            self.rounds_per_second
        )?;
        writeln!(
            out,
            "transfers   {} submitted, {} certified, {} unanswered, {} late ({})",
            self.submitted_count,
            self.certified_count,
            self.unanswered_count,
            self.late_count,
            join_pairs(&self.outcome_counts)
        )?;
        writeln!(
            out,
            "throughput  {:.0}/s, {:.0}/s in the worst 5 s",
            self.certified_per_second, self.min_certified_per_second
        )?;
        writeln!(out, "latency     {}", self.latency_ms)?;
        if self.final_outcome_counts != self.outcome_counts {
            let counts = join_pairs(&self.final_outcome_counts);
            writeln!(out, "final       {} ({counts})", self.final_latency_ms)?;
        }
        if self.byzantine_count > 0 {
            let honest = &self.honest_members;
            write!(out, "honest      {} late, p99 {} ms", honest.late_count, honest.p99_ms)?;
            if let Some(p99_ms) = honest.worst_creditor_delivery_p99_ms {
                write!(out, "; worst creditor's p99 {p99_ms}")?;
            }
            writeln!(out)?;
        }
        self.stages.iter().try_for_each(|stages| stages.fmt(out))?;
        if self.late_count > 0 {
            writeln!(out, "admission   {}", self.admission)?;
            writeln!(out, "small banks {}", self.small_members)?;
        }
        if let Some(super::RetryReport { answered_count, p50_ms, p99_ms, max_ms }) = self.retries {
            let latencies = format!("p50 {p50_ms} ms, p99 {p99_ms}, max {max_ms}");
            writeln!(out, "retries     {answered_count} answered; {latencies}")?;
        }
        writeln!(out, "clients     {}", join_pairs(&self.clients))?;
        if !self.reads.counters.is_empty() {
            let (counters, p99_ms) = (join_pairs(&self.reads.counters), self.reads.lookup_p99_ms);
            writeln!(out, "reads       {counters}; look-up p99 {p99_ms} ms")?;
        }
        self.reads.delivery.iter().try_for_each(|delivery| delivery.fmt(out))?;
        self.flood.iter().try_for_each(|flood| flood.fmt(out))?;
        self.committee_change.iter().try_for_each(|change| change.fmt(out))?;
        for restart in &self.restarts {
            writeln!(
                out,
                "restart     validator {} was ready after {} ms",
                restart.validator, restart.ready_after_ms
            )?;
        }
        self.attacker.iter().try_for_each(|attacker| attacker.fmt(out))?;
        self.resources.fmt(out)?;
        self.health.fmt(out)?;
        self.health.slow_disk.iter().try_for_each(|slow_disk| slow_disk.fmt(out))?;
        self.recovery.iter().try_for_each(|recovery| recovery.fmt(out))?;
        self.void_reasons.iter().try_for_each(|reason| writeln!(out, "VOID        {reason}"))?;
        writeln!(out, "checks      {}", join_pairs(&self.checks.counters))?;
        if !self.checks.lagging_validators.is_empty() {
            writeln!(out, "lagging     validators {:?}", self.checks.lagging_validators)?;
        }
        write!(out, "violations  {}", self.violations.len())?;
        self.violations.iter().try_for_each(|violation| write!(out, "\n  {violation}"))
    }
}

impl Display for LatencyReport {
    fn fmt(&self, out: &mut Formatter<'_>) -> fmt::Result {
        let Self { p50, p99, p999, max, worst_member_p99, .. } = self;
        write!(
            out,
            "p50 {p50} ms, p99 {p99}, p99.9 {p999}, max {max}; worst member's p99 {worst_member_p99}"
        )
    }
}

impl Display for AdmissionReport {
    fn fmt(&self, out: &mut Formatter<'_>) -> fmt::Result {
        let Self { admitted_count, excess_count, p50_ms, p99_ms } = self;
        write!(
            out,
            "{admitted_count} admitted, {excess_count} not; from admission p50 {p50_ms} ms, p99 {p99_ms}"
        )
    }
}

impl Display for SmallMemberReport {
    fn fmt(&self, out: &mut Formatter<'_>) -> fmt::Result {
        let Self { member_count, submitted_count, certified_count, p50_ms, p99_ms } = self;
        write!(
            out,
            "{member_count} members, {certified_count} of {submitted_count} certified; p50 {p50_ms} ms, p99 {p99_ms}"
        )
    }
}

impl Display for DeliveryReport {
    fn fmt(&self, out: &mut Formatter<'_>) -> fmt::Result {
        writeln!(
            out,
            "delivery    {} payloads, {} undelivered; p50 {} ms, p99 {}; worst creditor's p99 {}, largest's {}",
            self.streamed_payload_count,
            self.undelivered_count,
            self.delivery_p50_ms,
            self.delivery_p99_ms,
            self.worst_creditor_delivery_p99_ms,
            self.largest_creditor_delivery_p99_ms
        )
    }
}

impl Display for FloodReport {
    fn fmt(&self, out: &mut Formatter<'_>) -> fmt::Result {
        let Self { counters, submitted_count, unanswered_count, p99_ms } = self;
        writeln!(
            out,
            "flood       {}; reported apart: {submitted_count} transfers, {unanswered_count} unanswered, p99 {p99_ms} ms",
            join_pairs(counters)
        )
    }
}

impl Display for SlowDiskReport {
    fn fmt(&self, out: &mut Formatter<'_>) -> fmt::Result {
        writeln!(
            out,
            "slow disk   machine {} had a median fsync over {SLOW_FSYNC_MS} ms in {} s of the load, from second {}; it wrote {} MB/s in those, and up to {} MB/s before",
            self.machine,
            self.second_count,
            self.first_second,
            self.bytes_per_second / 1_000_000,
            self.earlier_peak_bytes_per_second / 1_000_000
        )
    }
}

impl Display for HealthReport {
    fn fmt(&self, out: &mut Formatter<'_>) -> fmt::Result {
        let clock = self.clock_error_ms.map(|error_ms| format!(", clock error {error_ms} ms"));
        writeln!(
            out,
            "machines    worst scheduling gap {} ms, steal {}%, fsync {} ms; attacker's moves p99 {} ms late{}",
            self.worst.max_gap_ms,
            self.worst.max_steal_percent,
            self.worst.max_fsync_ms,
            self.move_delay_p99_ms,
            clock.unwrap_or_default()
        )
    }
}

impl Display for RecoveryReport {
    fn fmt(&self, out: &mut Formatter<'_>) -> fmt::Result {
        let time =
            self.normal_after_ms.map_or("never".into(), |time_ms| format!("after {time_ms} ms"));
        writeln!(
            out,
            "recovery    latency normal {time}; p99 was {} ms before",
            self.baseline_p99_ms
        )
    }
}

impl AttackerReport {
    fn write_scores(&self, out: &mut Formatter<'_>, label: &str) -> fmt::Result {
        let verdict = if self.is_better_than_chance { "better" } else { "no better" };
        writeln!(out, "{label:<12}{}; {verdict} than chance", self.score)?;
        self.detectors.iter().try_for_each(|(name, score)| writeln!(out, "  {name:<24} {score}"))
    }
}

impl Display for AttackerReport {
    fn fmt(&self, out: &mut Formatter<'_>) -> fmt::Result {
        self.write_scores(out, "attacker")?;
        self.lowest_tag.iter().try_for_each(|report| report.write_scores(out, "lowest tag"))
    }
}

impl Display for Score {
    fn fmt(&self, out: &mut Formatter<'_>) -> fmt::Result {
        let (hit_percent, chance_percent) = (100.0 * self.hit_rate, 100.0 * self.chance_rate);
        write!(
            out,
            "{hit_percent:.1}% of {} proposers found, chance {chance_percent:.1}%, p = {:.2e}",
            self.round_count, self.p_value
        )
    }
}

impl Display for ResourceReport {
    fn fmt(&self, out: &mut Formatter<'_>) -> fmt::Result {
        let [memory_mb, network_mb, disk_mb] =
            [self.max_rss_bytes, self.network_bytes_per_second, self.disk_bytes_per_second]
                .map(|bytes| bytes as f64 / 1e6);
        writeln!(out, "validators  {}", self.validators)?;
        writeln!(
            out,
            "  each      {memory_mb:.0} MB peak memory, {network_mb:.1} MB/s network, {disk_mb:.1} MB/s disk"
        )?;
        if let Some(FrameThreadReport { median, max }) = self.frame_thread_ms_per_round {
            writeln!(
                out,
                "  frames    {median:.1} ms of CPU time a round in the median frame thread, {max:.1} in the busiest"
            )?;
        }
        let peak = &self.non_victim_max;
        let network = peak.network_mbit_per_second.map(|rate| format!("{rate:.0} Mbit/s, "));
        writeln!(
            out,
            "  highest   {}{:.2} cores, {} MiB of any validator that is not a victim",
            network.unwrap_or_default(),
            peak.cpu_cores,
            peak.rss_bytes >> 20
        )?;
        writeln!(out, "generator   {}", self.generator)
    }
}

impl Display for CpuReport {
    fn fmt(&self, out: &mut Formatter<'_>) -> fmt::Result {
        let threads = join_pairs(&self.cpu_cores_by_thread);
        write!(
            out,
            "{:.2} cores, {:.2} in the kernel ({threads})",
            self.cpu_cores, self.system_cpu_cores
        )
    }
}

fn join_pairs(values: &BTreeMap<String, impl Display>) -> String {
    values.iter().map(|(name, value)| format!("{name} {value}")).collect::<Vec<_>>().join(", ")
}
