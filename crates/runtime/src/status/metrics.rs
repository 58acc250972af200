//! The `/metrics` document, in the Prometheus text format 0.0.4.
//!
//! It omits a value that is not known yet. A total of the ledger is not known before the validator
//! has caught up: a scraper would take a lower one for a reset, and the catch-up for new transfers.

use std::fmt::{self, Display, Write};

use pelham_gateway::LatencyHistogram;

use super::{
    peers::PeerState,
    report::{PHASE_NAMES, PeerReport, Report, STARTING, Settlement},
    shared::FSYNC_BOUNDS_MS,
};

/// A metric's name without the prefix `pelham_`, its help text and its value.
type Metric<T> = (&'static str, &'static str, T);
type PeerValue = fn(&PeerReport) -> u64;

const PEER_GAUGES: [Metric<PeerValue>; 6] = [
    ("peer_service_failing", "Whether the peer's service address has failed a probe", |peer| {
        peer.is_service_failing.into()
    }),
    ("peer_link_up", "Whether the peer was heard from recently", |peer| peer.is_link_up.into()),
    ("peer_voting", "Whether the peer votes in current rounds", |peer| {
        (peer.state == PeerState::Voting).into()
    }),
    ("peer_round", "The latest round that the peer has entered", |peer| peer.round),
    ("peer_faulty", "Whether the peer has sent invalid data", |peer| peer.is_faulty.into()),
    ("peer_evidence", "Whether the peer signed conflicting votes", |peer| peer.has_evidence.into()),
];

const PEER_COUNTERS: [Metric<PeerValue>; 3] = [
    ("peer_sent_bytes_total", "Mesh bytes sent to the peer", |peer| peer.sent_bytes),
    ("peer_retransmitted_bytes_total", "Mesh bytes sent again", |peer| peer.retransmitted_bytes),
    ("peer_received_bytes_total", "Mesh bytes received from the peer", |peer| peer.received_bytes),
];

impl Report {
    /// The values are in milliseconds.
    fn list_time_gauges(&self) -> [Metric<i64>; 4] {
        [
            ("tick_seconds", "The current tick", self.tick_ms.cast_signed()),
            (
                "ledger_time_seconds",
                "The Unix time of the last executed block",
                self.ledger_time_ms.cast_signed(),
            ),
            ("clock_offset_seconds", "The wall clock minus ledger time", self.clock_offset_ms),
            (
                "held_clock_step_seconds",
                "The step of the wall clock that the validator ignores, or 0",
                self.held_clock_step_ms,
            ),
        ]
    }

    fn list_gauges(&self) -> Vec<Metric<u64>> {
        let mut gauges = vec![
            ("ready", "Whether /readyz succeeds", self.is_ready.into()),
            ("uptime_seconds", "The time since start-up", self.uptime_ms / 1000),
            ("quorum", "The number of validators that a certificate needs", self.quorum as u64),
        ];
        if self.storage.disk_size_bytes > 0 {
            gauges.extend(self.list_disk_gauges());
        }
        if self.phase != STARTING {
            gauges.extend(self.list_core_gauges());
        }
        if self.has_caught_up {
            gauges.push((
                "configuration_height",
                "The height of the last change to the configuration",
                self.configuration_height,
            ));
        }
        gauges
    }

    fn list_disk_gauges(&self) -> Vec<Metric<u64>> {
        vec![
            (
                "hot_bytes",
                "The data directory's size without the transfer IDs",
                self.storage.hot_bytes,
            ),
            ("max_hot_bytes", "The limit on that size, or 0", self.storage.max_hot_bytes),
            ("archived_bytes", "Bytes that have moved to the archive", self.storage.archived_bytes),
            (
                "archive_failing",
                "Whether the latest move or check of the archive failed",
                self.storage.archive_error.is_some().into(),
            ),
            (
                "disk_free_bytes",
                "Free space on the data directory's disk",
                self.storage.disk_free_bytes,
            ),
            ("disk_size_bytes", "The size of that disk", self.storage.disk_size_bytes),
        ]
    }

    fn list_core_gauges(&self) -> Vec<Metric<u64>> {
        let is_stopped = self.settlement == Settlement::Stopped;
        vec![
            ("settlement_stopped", "Whether payments do not settle", is_stopped.into()),
            ("round", "The current round", self.round),
            ("finalized_height", "The highest finalized height", self.finalized_height),
            ("executed_height", "The highest executed height", self.executed_height),
            (
                "certified_height",
                "The highest executed and certified height",
                self.certified_height,
            ),
            (
                "voting_validators",
                "Validators that vote, this one included",
                self.voting_count as u64,
            ),
            (
                "connected_peers",
                "Peers that were heard from recently",
                self.connected_peer_count as u64,
            ),
            ("unrepaired_batches", "Batches whose chunks are missing", self.unrepaired_batch_count),
            ("lost_batches", "Those of them that a lost disk may have held", self.lost_batch_count),
            (
                "lost_payload_heights",
                "Heights with a payload that too few validators hold",
                self.lost_payload_height_count,
            ),
            ("missing_heights", "Heights that are not yet backfilled", self.missing_height_count),
            (
                "disk_loss_margin",
                "Further disks that can be lost without losing a further payload",
                self.disk_loss_margin as u64,
            ),
            (
                "lost_segments",
                "Archived segments that are missing or unreadable, and not yet replaced",
                self.storage.lost_segment_count,
            ),
            (
                "damaged_heights",
                "Heights that are being checked or restored after damage or a loss",
                self.storage.damaged_height_count,
            ),
            (
                "scan_period_seconds",
                "The longest time between two reads of a height or an ID by the scan",
                self.storage.scan_period_seconds,
            ),
            (
                "id_filter_bytes",
                "The memory of the ID index's filters",
                self.id_index.filter_bytes as u64,
            ),
            ("id_runs", "The open files of the ID index", self.id_index.run_count as u64),
            ("client_connections", "Open client connections", self.gateway.connection_count),
            ("awaited_bundles", "Bundles that clients wait for", self.gateway.awaited_bundle_count),
        ]
    }

    fn list_counters(&self) -> Vec<Metric<u64>> {
        let transfer_count = (
            "transfers_total",
            "IDs in the executed ledger, with any outcome",
            self.executed_transfer_count,
        );
        let ledger_counter = self.has_caught_up.then_some(transfer_count);
        ledger_counter.into_iter().chain(self.list_process_counters()).collect()
    }

    /// Returns the counters that start at 0 with the process.
    fn list_process_counters(&self) -> Vec<Metric<u64>> {
        let (core, gateway) = (&self.counters, &self.gateway);
        vec![
            (
                "settled_transfers_total",
                "Settled transfers executed since start-up",
                self.settled_transfer_count,
            ),
            (
                "rejected_transfers_total",
                "Rejected transfers executed since start-up",
                self.rejected_transfer_count,
            ),
            (
                "unauthorized_bundles_total",
                "Bundles without authority executed since start-up",
                self.unauthorized_bundle_count,
            ),
            ("written_bytes_total", "Bytes written to the data directory", self.written_bytes),
            (
                "lost_segments_total",
                "Archived segments found missing or unreadable",
                self.storage.detected_loss_count,
            ),
            ("id_reads_total", "Disk reads for look-ups of IDs", self.id_index.page_read_count),
            ("malformed_frames_total", "Frames that did not decode", self.malformed_frame_count),
            ("steps_total", "Consensus steps that sent a frame", core.step_count),
            ("link_ups_total", "Sessions with peers that began", core.link_up_count),
            (
                "fetches_total",
                "Requests for missing blocks, batches and certificates",
                core.fetch_count,
            ),
            ("batches_total", "Batches that this validator authored", core.sealed_batch_count),
            (
                "accepted_bundles_total",
                "Bundles accepted from clients",
                gateway.accepted_bundle_count,
            ),
            (
                "accepted_transfers_total",
                "Transfers in those bundles",
                gateway.accepted_transfer_count,
            ),
            (
                "repeated_bundles_total",
                "Bundles already queued or executed",
                gateway.repeated_bundle_count,
            ),
            ("refused_bundles_total", "Bundles refused for now", gateway.refused_bundle_count),
            ("invalid_bundles_total", "Bundles refused as invalid", gateway.invalid_bundle_count),
            ("reads_total", "Clients' read requests", gateway.read_count),
        ]
    }
}

#[derive(Default)]
pub(crate) struct Encoder(pub(super) String);

impl Encoder {
    pub(super) fn write_report(&mut self, report: &Report) -> fmt::Result {
        self.write_header("validator_info", "The release and the network", "gauge")?;
        let (index, network_id) = (report.index.to_string(), report.network_id.to_string());
        let labels = [("version", report.version), ("index", &index), ("network_id", &network_id)];
        self.write_sample("validator_info", &labels, 1)?;
        self.write_header("phase", "1 for the current phase", "gauge")?;
        for name in PHASE_NAMES {
            self.write_sample("phase", &[("phase", name)], u8::from(name == report.phase))?;
        }
        for (kind, metrics) in
            [("gauge", report.list_gauges()), ("counter", report.list_counters())]
        {
            for (name, help, value) in metrics {
                self.write_metric(name, help, kind, value)?;
            }
        }
        if report.phase != STARTING {
            for (name, help, value_ms) in report.list_time_gauges() {
                self.write_metric(name, help, "gauge", value_ms as f64 / 1000.0)?;
            }
        }
        let help = "The time from accepting a bundle to its certificate";
        let metric = ("receipt_latency_seconds", help, &report.gateway.latency);
        self.write_histogram(metric, &LatencyHistogram::BOUNDS_MS)?;
        let help = "The time of one write and fsync of the batch log";
        let metric = ("fsync_latency_seconds", help, &report.fsync_latency);
        self.write_histogram(metric, &FSYNC_BOUNDS_MS)?;
        if report.phase == STARTING { Ok(()) } else { self.write_peers(report) }
    }

    fn write_peers(&mut self, report: &Report) -> fmt::Result {
        let peers = || report.peers.iter().filter(|peer| peer.index != report.index);
        self.write_header("peer_info", "The peer's name", "gauge")?;
        for peer in peers() {
            self.write_sample(
                "peer_info",
                &[("peer", &peer.index.to_string()), ("name", &peer.name)],
                1,
            )?;
        }
        self.write_header("peer_version_info", "The release that the peer last named", "gauge")?;
        for peer in peers() {
            let (index, version) = (peer.index.to_string(), peer.version.as_deref());
            let labels = [("peer", &index[..]), ("version", version.unwrap_or("unknown"))];
            self.write_sample("peer_version_info", &labels, 1)?;
        }
        for (kind, metrics) in [("gauge", &PEER_GAUGES[..]), ("counter", &PEER_COUNTERS)] {
            for (name, help, get_value) in metrics {
                self.write_header(name, help, kind)?;
                for peer in peers() {
                    self.write_sample(name, &[("peer", &peer.index.to_string())], get_value(peer))?;
                }
            }
        }
        Ok(())
    }

    fn write_histogram(
        &mut self,
        (name, help, histogram): Metric<&LatencyHistogram>,
        bounds_ms: &[u64],
    ) -> fmt::Result {
        self.write_header(name, help, "histogram")?;
        let bounds = bounds_ms.iter().map(|bound_ms| format!("{:?}", *bound_ms as f64 / 1000.0));
        let buckets = bounds.zip(histogram.bucket_counts);
        for (bound, count) in buckets.chain([("+Inf".into(), histogram.sample_count)]) {
            self.write_sample(&format!("{name}_bucket"), &[("le", &bound)], count)?;
        }
        self.write_sample(&format!("{name}_sum"), &[], histogram.sum_ms / 1000.0)?;
        self.write_sample(&format!("{name}_count"), &[], histogram.sample_count)
    }

    pub fn write_metric(
        &mut self,
        name: &str,
        help: &str,
        kind: &str,
        value: impl Display,
    ) -> fmt::Result {
        self.write_header(name, help, kind)?;
        self.write_sample(name, &[], value)
    }

    pub fn write_header(&mut self, name: &str, help: &str, kind: &str) -> fmt::Result {
        writeln!(self.0, "# HELP pelham_{name} {help}\n# TYPE pelham_{name} {kind}")
    }

    pub fn write_sample(
        &mut self,
        name: &str,
        labels: &[(&str, &str)],
        value: impl Display,
    ) -> fmt::Result {
        write!(self.0, "pelham_{name}")?;
        for (index, (label, text)) in labels.iter().enumerate() {
            let text = text.replace('\\', r"\\").replace('"', r#"\""#).replace('\n', r"\n");
            write!(self.0, "{}{label}=\"{text}\"", if index == 0 { '{' } else { ',' })?;
        }
        writeln!(self.0, "{} {value}", if labels.is_empty() { "" } else { "}" })
    }
}
