//! How many more disks the network can lose.
//!
//! A batch had its chunks on f + k more disks when it was included than reconstruct it. A
//! replaced disk counts as lost until its chunks are repaired, so each validator polls the others.
//! The polls also open the standing connections, one at a time, and keep the holders' ranks current.

use std::{collections::BTreeSet, time::Duration};

use futures_util::{FutureExt, StreamExt, stream::FuturesUnordered};
use pelham_types::{
    Height, MemberSet, ValidatorIndex,
    peer_protocol::{PeerRequest, PeerResponse},
};
use tokio::time::{MissedTickBehavior, interval};

use crate::SyncService;

/// The least time between two polls, and between two polls of one peer. Neither depends on the tick,
/// so 119 peers are polled within 12 s.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(100);
const MIN_SWEEP_INTERVAL: Duration = Duration::from_secs(1);

/// The state of the chunks on this validator and on its peers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Durability {
    /// Whether this validator has caught up, and has every height and chunk that a lost disk, a
    /// damaged file or a lost archive object may have held.
    pub is_repaired: bool,
    /// Whether it is repaired and reaches its archive, so that its chunks count toward the margin.
    pub is_complete: bool,
    /// The number of batches that this validator must still repair before that holds.
    pub lost_batch_count: u64,
    /// The number of heights with a payload that too few validators can provide. The margin
    /// concerns only the other payloads.
    pub unrecoverable_height_count: u64,
    /// The validators that are not complete or did not answer their last poll.
    pub incomplete_validators: MemberSet,
    /// The validators that answered their last poll, and this one once it has counted its chunks.
    pub known_validators: MemberSet,
    /// The number of further disks that can be lost without losing a payload.
    pub disk_loss_margin: usize,
}

impl Durability {
    /// Counts `validator`, which holds chunks, as lost, whatever it answered to its last poll.
    pub fn exclude_validator(&mut self, validator: ValidatorIndex) {
        if self.incomplete_validators.insert(validator) {
            self.disk_loss_margin = self.disk_loss_margin.saturating_sub(1);
        }
    }
}

#[derive(Debug, Default)]
pub struct RepairReports {
    /// This validator's remaining work, or `None` while it is starting or catching up.
    pub lost_batch_count: Option<u64>,
    /// The heights whose repair needs chunks that no disk holds. They are retried, but not awaited.
    pub unrecoverable_heights: BTreeSet<Height>,
    /// The highest height whose repair has failed while this validator counted as a lost disk, or 0.
    pub last_failed_height: Height,
    repaired_peers: MemberSet,
    answering_peers: MemberSet,
}

impl RepairReports {
    fn record_response(&mut self, peer: ValidatorIndex, response: &PeerResponse) {
        self.repaired_peers.remove(peer);
        self.answering_peers.remove(peer);
        if let PeerResponse::RepairStatus(is_complete) = *response {
            self.answering_peers.insert(peer);
            if is_complete {
                self.repaired_peers.insert(peer);
            }
        }
    }
}

impl SyncService {
    /// Returns the latest findings of [`Self::run_repair`]. Never waits.
    pub fn get_durability(&self) -> Durability {
        let (reports, bounds) = (self.repair_reports.lock(), self.network.genesis_bounds);
        let is_repaired = reports.lost_batch_count == Some(0)
            && self.store.get_missing_heights().is_empty()
            && !self.store.has_unrestored_data();
        let is_complete = is_repaired
            && !self.store.archive.is_unreachable()
            && !self.store.damage.is_scan_failing();
        let is_incomplete = |&index: &_| match index == self.own_index {
            true => !is_complete,
            false => !reports.repaired_peers.contains(index),
        };
        let incomplete_validators: MemberSet =
            bounds.iter_members().filter(is_incomplete).collect();
        let spare_count = bounds.get_fault_count();
        Durability {
            is_repaired,
            is_complete,
            lost_batch_count: reports.lost_batch_count.unwrap_or(0),
            unrecoverable_height_count: reports.unrecoverable_heights.len() as u64,
            incomplete_validators,
            known_validators: (reports.answering_peers.iter())
                .chain(reports.lost_batch_count.map(|_| self.own_index))
                .collect(),
            disk_loss_margin: spare_count.saturating_sub(incomplete_validators.len()),
        }
    }

    /// Returns the highest height of a lost disk whose chunks the peers have failed to provide, or 0.
    pub fn get_last_failed_height(&self) -> Height {
        self.repair_reports.lock().last_failed_height
    }

    /// Polls the peers in turn, for as long as the validator runs.
    pub(crate) async fn poll_repair_status(&self) -> std::convert::Infallible {
        let mut peers = self.live_holders.ranking.lock().get_preference_order().to_vec();
        peers.retain(|&peer| peer != self.own_index);
        let mut ticker =
            interval(MIN_POLL_INTERVAL.max(MIN_SWEEP_INTERVAL / peers.len().max(1) as u32));
        ticker.set_missed_tick_behavior(MissedTickBehavior::Delay);
        // Bounded by the request timeout.
        let mut responses = FuturesUnordered::new();
        let mut peers = peers.into_iter().cycle();
        loop {
            tokio::select! {
                _ = ticker.tick() => responses.extend(peers.next().map(|peer| {
                    let response = self.live_holders.send_abortable_request(peer, PeerRequest::RepairStatus);
                    response.map(move |x| (peer, x))
                })),
                Some((peer, response)) = responses.next() => {
                    self.repair_reports.lock().record_response(peer, &response);
                }
            }
        }
    }
}
