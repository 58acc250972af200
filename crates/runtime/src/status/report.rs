//! The `/status` document, from which the metrics and the page are also rendered.

use std::time::{Duration, Instant};

use pelham_gateway::GatewayMetrics;
use pelham_types::{Digest, Height, Round, ValidatorIndex};
use pelham_validator::{Counters, Phase, Status};
use serde::Serialize;

use super::{
    Advertisement, SharedStatus, peers::PeerState, shared::Snapshot, versions::ClientReport,
};
use crate::archiving::StorageReport;

/// A younger certificate outweighs the count of voters, which an attack that rotates over its
/// victims keeps below the quorum while payments settle.
const FRESH_CERTIFICATE_AGE: Duration = Duration::from_secs(2);
/// The phase before the core has replayed its log.
pub(super) const STARTING: &str = "starting";
pub(super) const PHASE_NAMES: [&str; 6] =
    [STARTING, "asking", "recovering", "catching_up", "ready", "stalled"];

/// Whether the network settles payments.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Settlement {
    Settling,
    Stopped,
    /// This validator is not current, has just started or resumed, or a quorum that it does not
    /// hear may be settling.
    Unknown,
}

#[derive(Debug, Serialize)]
pub(super) struct Report {
    pub version: &'static str,
    pub network_name: String,
    pub network_id: Digest,
    pub epoch: u32,
    pub index: ValidatorIndex,
    pub quorum: usize,
    pub silenced_count: usize,
    pub run_id: u32,
    pub process_id: u32,
    pub uptime_ms: u64,
    pub phase: &'static str,
    pub is_ready: bool,
    #[serde(skip)]
    pub has_caught_up: bool,
    pub unready_reason: Option<String>,
    pub settlement: Settlement,
    /// False just after a start or a pause, when a peer that seems to have failed may be intact.
    pub is_conclusive: bool,
    pub voting_count: usize,
    pub round: Round,
    pub tick_ms: u64,
    pub finalized_height: Height,
    pub executed_height: Height,
    pub certified_height: Height,
    pub executed_transfer_count: u64,
    pub settled_transfer_count: u64,
    pub rejected_transfer_count: u64,
    pub unauthorized_bundle_count: u64,
    pub configuration_height: Height,
    #[serde(skip)]
    pub id_index: pelham_storage::IdIndexStatistics,
    pub ledger_time_ms: u64,
    /// The wall clock's lead over `ledger_time_ms`, or 0 if that is 0.
    pub clock_offset_ms: i64,
    pub held_clock_step_ms: i64,
    pub unrepaired_batch_count: u64,
    pub is_repaired: bool,
    pub lost_batch_count: u64,
    pub lost_payload_height_count: u64,
    pub missing_height_count: u64,
    pub disk_loss_margin: usize,
    pub written_bytes: u64,
    pub fsync_latency: pelham_gateway::LatencyHistogram,
    #[serde(flatten)]
    pub storage: StorageReport,
    pub malformed_frame_count: u64,
    pub connected_peer_count: usize,
    #[serde(flatten)]
    pub counters: Counters,
    pub gateway: GatewayMetrics,
    pub peers: Vec<PeerReport>,
    pub clients: Vec<ClientReport>,
}

/// One validator as this one sees it.
#[derive(Debug, Serialize)]
pub(super) struct PeerReport {
    pub index: ValidatorIndex,
    pub name: String,
    pub bic: Option<String>,
    pub mesh_address: String,
    pub version: Option<String>,
    pub state: PeerState,
    pub state_duration_ms: u64,
    pub round: Round,
    pub is_repaired: bool,
    /// Whether the validator itself has stated `is_repaired`.
    pub is_repair_known: bool,
    pub is_link_up: bool,
    /// Whether the last probe of its service address has failed.
    pub is_service_failing: bool,
    pub is_faulty: bool,
    pub has_evidence: bool,
    pub sent_bytes: u64,
    pub retransmitted_bytes: u64,
    pub received_bytes: u64,
}

impl SharedStatus {
    pub(super) fn build_report(&self) -> Report {
        let (snapshot, initial_status) = (self.get_snapshot(), Status::default());
        let status = snapshot.as_ref().map_or(&initial_status, |snapshot| &snapshot.status);
        let (store, gateway) = self.services.get().map(|(store, gateway)| (store, gateway)).unzip();
        let progress = store.map(|store| store.get_execution_progress()).unwrap_or_default();
        // Read first, so that the other fields reflect each loss that it counts.
        let lost_segment_count = self.count_lost_segments();
        let repair_status = self.get_repair_status();
        let unready_reason = self.check_readiness().err();
        Report {
            version: env!("CARGO_PKG_VERSION"),
            network_name: self.get_network().genesis.name.clone(),
            epoch: self.get_network().epoch.get_number(),
            network_id: self.get_network().id,
            index: self.own_index,
            quorum: self.get_network().bounds.quorum,
            silenced_count: self.get_network().bounds.silenced_count,
            run_id: self.run_id,
            process_id: std::process::id(),
            uptime_ms: self.started_at.elapsed().as_millis() as u64,
            phase: snapshot.as_ref().map_or(STARTING, |_| get_phase_name(status)),
            is_ready: unready_reason.is_none(),
            has_caught_up: snapshot.as_ref().is_some_and(|snapshot| snapshot.has_caught_up),
            unready_reason,
            settlement: snapshot
                .as_ref()
                .map_or(Settlement::Unknown, |snapshot| self.infer_settlement(snapshot)),
            is_conclusive: snapshot.as_deref().is_some_and(Snapshot::is_conclusive),
            voting_count: snapshot
                .as_ref()
                .map_or(0, |snapshot| snapshot.peers.count_validators(PeerState::Voting)),
            round: status.round,
            tick_ms: status.tick_ms,
            finalized_height: status.finalized_height,
            executed_height: status.executed_height,
            certified_height: snapshot.as_ref().map_or(0, |snapshot| snapshot.certified_height),
            executed_transfer_count: store.map_or(0, |store| store.get_executed_entry_count()),
            settled_transfer_count: progress.settled_count,
            rejected_transfer_count: progress.rejected_count,
            unauthorized_bundle_count: progress.unauthorized_bundle_count,
            configuration_height: store.map_or(0, |store| store.get_configuration().height),
            id_index: store.map(|store| store.get_id_index_statistics()).unwrap_or_default(),
            ledger_time_ms: store.map_or(0, |store| store.get_ledger_time().time_ms),
            clock_offset_ms: status.clock_offset_ms,
            held_clock_step_ms: status.held_clock_step_ms,
            unrepaired_batch_count: store
                .and_then(|store| store.get_chunk_repair().get_unrepaired_batch_count().ok())
                .unwrap_or(0),
            is_repaired: repair_status.is_repaired,
            lost_batch_count: repair_status.lost_batch_count.unwrap_or(0),
            lost_payload_height_count: repair_status.unrecoverable_height_count,
            missing_height_count: self.count_missing_heights(),
            disk_loss_margin: self.compute_disk_loss_margin(snapshot.as_deref(), repair_status),
            written_bytes: self.file_system.get_written_bytes(),
            fsync_latency: *self.fsync_latency.lock(),
            storage: self.storage.lock().clone().merge_findings(lost_segment_count),
            malformed_frame_count: self.malformed_messages.get_count(),
            connected_peer_count: status.links.len(),
            counters: status.counters,
            gateway: gateway.map(|gateway| gateway.get_metrics()).unwrap_or_default(),
            peers: self.describe_peers(status, snapshot.as_deref()),
            clients: self.versions.lock().describe_clients(),
        }
    }

    fn infer_settlement(&self, snapshot: &Snapshot) -> Settlement {
        let network = self.get_network();
        let unreachable_count = (network.epoch.validator_set.iter_validators())
            .map(|(index, _)| snapshot.peers.states.get(usize::from(index)))
            .filter(|entry| entry.is_none_or(|(state, _)| *state == PeerState::Unreachable))
            .count();
        let (quorum, is_current) = (network.bounds.quorum, snapshot.status.phase == Phase::Ready);
        let is_certifying = snapshot.is_certifying(Instant::now());
        if is_current
            && snapshot.get_certificate_age().is_some_and(|age| age < FRESH_CERTIFICATE_AGE)
        {
            Settlement::Settling
        } else if !snapshot.is_conclusive() || unreachable_count >= quorum {
            Settlement::Unknown
        } else if snapshot.peers.count_validators(PeerState::Voting) < quorum {
            Settlement::Stopped
        } else {
            match (is_current, is_certifying) {
                (false, _) => Settlement::Unknown,
                (true, true) => Settlement::Settling,
                (true, false) => Settlement::Stopped,
            }
        }
    }

    fn describe_peers(&self, status: &Status, snapshot: Option<&Snapshot>) -> Vec<PeerReport> {
        let own_status = self.get_repair_status();
        let network = self.get_network();
        let configuration = self.services.get().map(|(store, _)| store.get_configuration());
        let configuration = configuration.as_ref().unwrap_or(&network.genesis_configuration);
        let peers = network.epoch.validator_set.iter_validators().map(|(index, validator_info)| {
            // A validator that has its genesis name belongs to the account with the same index.
            let founder = network.genesis.members.get(usize::from(index));
            let account = (founder.filter(|founder| founder.name == validator_info.name))
                .and(configuration.members.get(usize::from(index)));
            let link =
                snapshot.and_then(|snapshot| snapshot.links.get(usize::from(index)).copied());
            let link = link.unwrap_or_default();
            let state = snapshot
                .and_then(|snapshot| snapshot.peers.states.get(usize::from(index)).copied());
            let (state, since) = state.unwrap_or((PeerState::Unreachable, self.started_at));
            let is_complete = self.is_complete(index, snapshot, own_status);
            let advertisement = match index == self.own_index {
                true => Some(Advertisement::new(own_status.is_complete)),
                false => link.peer_status.map(Advertisement),
            };
            PeerReport {
                index,
                name: account.map_or(&validator_info.name, |account| &account.name).clone(),
                bic: account.and_then(|account| account.bic.clone()),
                mesh_address: network.get_addresses(index, validator_info).mesh_address,
                version: advertisement.map(Advertisement::format_version),
                state,
                state_duration_ms: since.elapsed().as_millis() as u64,
                round: status.peer_rounds.get(usize::from(index)).copied().unwrap_or(0),
                is_service_failing: self.failing_services.lock().contains(index),
                is_repaired: is_complete == Some(true),
                is_repair_known: is_complete.is_some(),
                is_link_up: link.is_up,
                is_faulty: status.faulty.contains(index)
                    || self.malformed_messages.has_sender(index),
                has_evidence: self.evidence.has_evidence(&validator_info.validator_key),
                sent_bytes: link.sent_bytes,
                retransmitted_bytes: link.retransmitted_bytes,
                received_bytes: link.received_bytes,
            }
        });
        peers.collect()
    }
}

pub(super) fn get_phase_name(status: &Status) -> &'static str {
    match status.phase {
        Phase::Asking => "asking",
        Phase::Recovering => "recovering",
        Phase::CatchingUp => "catching_up",
        Phase::Ready if status.stall.is_some() => "stalled",
        Phase::Ready => "ready",
    }
}

#[cfg(test)]
mod tests {
    use pelham_validator::Stall;

    use super::*;

    #[test]
    fn stalled_validator_is_not_in_the_phase_ready() {
        let stall =
            Stall { task_name: "the batch log's sync", duration_us: 11_000_000, is_hung: true };
        let names = [None, Some(stall)].map(|stall| {
            get_phase_name(&Status { phase: Phase::Ready, stall, ..Status::default() })
        });
        assert_eq!(names, ["ready", "stalled"]);
        assert!(names.iter().all(|name| PHASE_NAMES.contains(name)));
    }
}
