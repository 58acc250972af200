//! The `/status` document, from which the metrics and the page are also rendered.

use std::sync::atomic::Ordering;

use pelham_gateway::GatewayMetrics;
use pelham_types::{Digest, Height, MemberIndex, Round};
use pelham_validator::{Counters, Phase, Status};
use serde::Serialize;

use super::{StatusBoard, board::Snapshot};

/// The phase before the core has replayed its log.
const STARTING: &str = "starting";
pub(super) const PHASE_NAMES: [&str; 5] =
    [STARTING, "asking", "recovering", "catching_up", "ready"];

#[derive(Debug, Serialize)]
pub(super) struct Report {
    pub version: &'static str,
    pub network_name: String,
    pub network_id: Digest,
    pub index: MemberIndex,
    pub quorum: usize,
    pub uptime_ms: u64,
    pub phase: &'static str,
    pub is_ready: bool,
    pub round: Round,
    pub finalized_height: Height,
    pub executed_height: Height,
    pub certified_height: Height,
    pub executed_transfer_count: u64,
    pub unrepaired_batch_count: u64,
    pub written_bytes: u64,
    pub malformed_frame_count: u64,
    pub connected_peer_count: usize,
    #[serde(flatten)]
    pub counters: Counters,
    pub gateway: GatewayMetrics,
    pub peers: Vec<PeerReport>,
}

/// One validator as this one sees it.
#[derive(Debug, Serialize)]
pub(super) struct PeerReport {
    pub index: MemberIndex,
    pub name: String,
    pub round: Round,
    pub is_link_up: bool,
    pub is_faulty: bool,
    pub has_evidence: bool,
    pub sent_bytes: u64,
    pub retransmitted_bytes: u64,
    pub received_bytes: u64,
}

impl StatusBoard {
    pub(super) fn build_report(&self) -> Report {
        let (snapshot, initial_status) = (self.get_snapshot(), Status::default());
        let status = snapshot.as_ref().map_or(&initial_status, |snapshot| &snapshot.status);
        let (store, gateway) = self.services.get().map(|(store, gateway)| (store, gateway)).unzip();
        Report {
            version: env!("CARGO_PKG_VERSION"),
            network_name: self.network.genesis.name.clone(),
            network_id: self.network.id,
            index: self.own_index,
            quorum: self.network.bounds.quorum,
            uptime_ms: self.started_at.elapsed().as_millis() as u64,
            phase: snapshot.as_ref().map_or(STARTING, |_| get_phase_name(status.phase)),
            is_ready: self.check_readiness().is_ok(),
            round: status.round,
            finalized_height: status.finalized_height,
            executed_height: status.executed_height,
            certified_height: snapshot.as_ref().map_or(0, |snapshot| snapshot.certified_height),
            executed_transfer_count: store.map_or(0, |store| store.get_executed_entry_count()),
            unrepaired_batch_count: store
                .and_then(|store| store.get_unrepaired_batch_count().ok())
                .unwrap_or(0),
            written_bytes: self.file_system.get_written_bytes(),
            malformed_frame_count: self.malformed_frame_count.load(Ordering::Relaxed),
            connected_peer_count: status.links.len(),
            counters: status.counters,
            gateway: gateway.map(|gateway| gateway.get_metrics()).unwrap_or_default(),
            peers: self.describe_peers(status, snapshot.as_deref()),
        }
    }

    fn describe_peers(&self, status: &Status, snapshot: Option<&Snapshot>) -> Vec<PeerReport> {
        let signers = self.evidence.get_signers();
        let members = self.network.bounds.iter_members().zip(&self.network.genesis.members);
        let peers = members.map(|(index, member)| {
            let link = snapshot.map(|snapshot| snapshot.links[usize::from(index)]);
            let link = link.unwrap_or_default();
            PeerReport {
                index,
                name: member.name.clone(),
                round: status.peer_rounds.get(usize::from(index)).copied().unwrap_or(0),
                is_link_up: link.is_up,
                is_faulty: status.faulty.contains(index),
                has_evidence: signers.contains(index),
                sent_bytes: link.sent_bytes,
                retransmitted_bytes: link.retransmitted_bytes,
                received_bytes: link.received_bytes,
            }
        });
        peers.collect()
    }
}

pub(super) fn get_phase_name(phase: Phase) -> &'static str {
    match phase {
        Phase::Asking => "asking",
        Phase::Recovering => "recovering",
        Phase::CatchingUp => "catching_up",
        Phase::Ready => "ready",
    }
}
