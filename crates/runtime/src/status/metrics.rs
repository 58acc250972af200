//! The `/metrics` document, in the OpenMetrics text format that Prometheus reads.

use std::fmt;

use pelham_gateway::LatencyHistogram;
use prometheus_client::{
    collector::Collector,
    encoding::{DescriptorEncoder, NoLabelSet, text},
    metrics::MetricType,
    registry::Registry,
};

use super::report::{PHASE_NAMES, PeerReport, Report};

/// A metric's name without the prefix `pelham_`, its help text and its value.
type Metric<T> = (&'static str, &'static str, T);
type PeerValue = fn(&PeerReport) -> u64;

const PEER_GAUGES: [Metric<PeerValue>; 4] = [
    ("peer_link_up", "Whether the link to the peer is up", |peer| peer.is_link_up.into()),
    ("peer_round", "The latest round that the peer has entered", |peer| peer.round),
    ("peer_faulty", "Whether the peer has sent invalid data", |peer| peer.is_faulty.into()),
    ("peer_evidence", "Whether the peer signed conflicting votes", |peer| peer.has_evidence.into()),
];

const PEER_COUNTERS: [Metric<PeerValue>; 3] = [
    ("peer_sent_bytes", "Mesh bytes sent to the peer", |peer| peer.sent_bytes),
    ("peer_retransmitted_bytes", "Mesh bytes sent again", |peer| peer.retransmitted_bytes),
    ("peer_received_bytes", "Mesh bytes received from the peer", |peer| peer.received_bytes),
];

pub(super) fn encode_metrics(report: Report) -> String {
    let (mut registry, mut document) = (Registry::with_prefix("pelham"), String::new());
    registry.register_collector(Box::new(report));
    text::encode(&mut document, &registry).expect("writing to a String cannot fail");
    document
}

impl Report {
    fn list_gauges(&self) -> Vec<Metric<u64>> {
        vec![
            ("ready", "Whether /readyz succeeds", self.is_ready.into()),
            ("uptime_seconds", "The time since start-up", self.uptime_ms / 1000),
            ("round", "The current round", self.round),
            ("finalized_height", "The highest finalized height", self.finalized_height),
            ("executed_height", "The highest executed height", self.executed_height),
            (
                "certified_height",
                "The highest executed and certified height",
                self.certified_height,
            ),
            ("quorum", "The number of validators that a certificate needs", self.quorum as u64),
            ("connected_peers", "Peers whose link is up", self.connected_peer_count as u64),
            ("unrepaired_batches", "Batches whose chunks are missing", self.unrepaired_batch_count),
            ("client_connections", "Open client connections", self.gateway.connection_count),
            ("awaited_bundles", "Bundles that clients wait for", self.gateway.awaited_bundle_count),
        ]
    }

    fn list_counters(&self) -> Vec<Metric<u64>> {
        let (core, gateway) = (&self.counters, &self.gateway);
        vec![
            ("transfers", "Transfer IDs in the executed ledger", self.executed_transfer_count),
            ("written_bytes", "Bytes written to the data directory", self.written_bytes),
            ("malformed_frames", "Frames that did not decode", self.malformed_frame_count),
            ("steps", "Consensus steps that sent a frame", core.step_count),
            ("link_ups", "Sessions with peers that began", core.link_up_count),
            ("fetches", "Requests for missing blocks, batches and certificates", core.fetch_count),
            ("batches", "Batches that this validator authored", core.sealed_batch_count),
            ("accepted_bundles", "Bundles accepted from clients", gateway.accepted_bundle_count),
            ("accepted_transfers", "Transfers in those bundles", gateway.accepted_transfer_count),
            (
                "repeated_bundles",
                "Bundles already queued or executed",
                gateway.repeated_bundle_count,
            ),
            ("refused_bundles", "Bundles refused for now", gateway.refused_bundle_count),
            ("invalid_bundles", "Bundles refused as invalid", gateway.invalid_bundle_count),
            ("reads", "Clients' read requests", gateway.read_count),
        ]
    }
}

impl Collector for Report {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let help = "The release and the network";
        let mut info = encoder.encode_descriptor("validator", help, None, MetricType::Info)?;
        let (index, network_id) = (self.index.to_string(), self.network_id.to_string());
        info.encode_info(&[
            ("version", self.version),
            ("index", &index),
            ("network_id", &network_id),
        ])?;

        let help = "1 for the current phase";
        let mut phases = encoder.encode_descriptor("phase", help, None, MetricType::Gauge)?;
        for name in PHASE_NAMES {
            phases
                .encode_family(&[("phase", name)])?
                .encode_gauge(&i64::from(name == self.phase))?;
        }
        for (name, help, value) in self.list_gauges() {
            encoder.encode_descriptor(name, help, None, MetricType::Gauge)?.encode_gauge(&value)?;
        }
        for (name, help, value) in self.list_counters() {
            let mut metric = encoder.encode_descriptor(name, help, None, MetricType::Counter)?;
            metric.encode_counter::<NoLabelSet, _, u64>(&value, None)?;
        }
        encode_latency(&mut encoder, &self.gateway.latency)?;
        self.encode_peer_metrics(&mut encoder)
    }
}

impl Report {
    fn encode_peer_metrics(&self, encoder: &mut DescriptorEncoder) -> fmt::Result {
        let peers = || self.peers.iter().filter(|peer| peer.index != self.index);
        for (name, help, get_value) in PEER_GAUGES {
            let mut family = encoder.encode_descriptor(name, help, None, MetricType::Gauge)?;
            for peer in peers() {
                family.encode_family(&[("peer", peer.index)])?.encode_gauge(&get_value(peer))?;
            }
        }
        for (name, help, get_value) in PEER_COUNTERS {
            let mut family = encoder.encode_descriptor(name, help, None, MetricType::Counter)?;
            for peer in peers() {
                let labels = [("peer", peer.index)];
                let mut metric = family.encode_family(&labels)?;
                metric.encode_counter::<NoLabelSet, _, u64>(&get_value(peer), None)?;
            }
        }
        Ok(())
    }
}

fn encode_latency(encoder: &mut DescriptorEncoder, latency: &LatencyHistogram) -> fmt::Result {
    // The encoder takes each bucket's own count, and writes `f64::MAX` as +Inf.
    let bounds = LatencyHistogram::BOUNDS_MS.map(|bound_ms| bound_ms as f64 / 1000.0);
    let cumulative = bounds.into_iter().zip(latency.bucket_counts);
    let buckets: Vec<_> = (cumulative.chain([(f64::MAX, latency.sample_count)]))
        .scan(0, |below, (bound, count)| Some((bound, count - std::mem::replace(below, count))))
        .collect();
    let help = "The time from accepting a bundle to its certificate";
    encoder
        .encode_descriptor("receipt_latency_seconds", help, None, MetricType::Histogram)?
        .encode_histogram::<NoLabelSet>(latency.sum_ms / 1000.0, latency.sample_count, &buckets, None)
}
