//! The checks at the end of a run.

use pelham_crypto::erasure::Chunk;
use pelham_execution::PayloadCommitment;
use pelham_types::{
    AccountId, MemberSet, ValidatorIndex,
    peer_protocol::{PeerRequest, PeerResponse},
};

use super::Simulation;
use crate::{BundleTiming, Violation};

/// The limits on latency within the threat model. The tail is geometric, so the second one is set
/// where a million rounds should not reach it.
const MAX_MEDIAN_STEPS: u64 = 30;
const MAX_LATENCY_STEPS: u64 = 120;
/// The most transfers that are looked up on each validator, and the most bundles that are read.
const SAMPLE_COUNT: usize = 40;

/// Returns at most [`SAMPLE_COUNT`] evenly spaced items.
fn take_sample<T>(items: impl ExactSizeIterator<Item = T>) -> impl Iterator<Item = T> {
    let stride = items.len() / SAMPLE_COUNT + 1;
    items.step_by(stride)
}

impl Simulation {
    pub(super) fn audit_run(&self) -> Result<(), Violation> {
        self.honest.iter().try_for_each(|index| self.check_lookups(index))?;
        self.honest.iter().try_for_each(|index| self.check_backfill(index))?;
        take_sample(self.workload.payloads.iter())
            .try_for_each(|payload| self.check_payload(payload))?;
        if self.scenario.is_within_threat_model && self.scenario.is_latency_checked {
            self.check_latency()
        } else {
            Ok(())
        }
    }

    /// Checks that the validator finds each transfer where it was first certified. A corrupt file
    /// may cause an error, but never a wrong answer.
    fn check_lookups(&self, index: ValidatorIndex) -> Result<(), Violation> {
        let Some(process) = self.get_process(index) else { return Ok(()) };
        for (&(debtor, id), cursor) in take_sample(self.workload.cursors.iter()) {
            match process.store.find_transfer(debtor, id) {
                Ok(found) if found == Some(*cursor) => {}
                Err(_) if self.machines[usize::from(index)].has_corrupt_file => {}
                _ => {
                    return Err(Violation::WrongLookup(
                        AccountId::from_genesis_validator(index),
                        id,
                    ));
                }
            }
        }
        Ok(())
    }

    /// Checks that a validator that has lost its log proves every height's entries and balances.
    fn check_backfill(&self, index: ValidatorIndex) -> Result<(), Violation> {
        let machine = &self.machines[usize::from(index)];
        let is_checked = machine.has_lost_log && !machine.has_corrupt_file;
        let Some(process) = machine.process.as_ref().filter(|_| is_checked) else { return Ok(()) };
        let is_proved = |height| {
            let balances = process.store.get_balances(Some(height));
            matches!(process.store.get_block(height), Ok(Some(_)))
                && matches!(balances, Ok(Some(balances)) if balances.verify_root().is_ok())
        };
        let unproved =
            (1..=process.store.get_certified_height()).find(|height| !is_proved(*height));
        unproved.map_or(Ok(()), |height| Err(Violation::IncompleteHistory(index, height)))
    }

    /// Reconstructs a bundle's payloads after the f corruptible validators have deleted their
    /// chunks, and k more are unavailable: those with a lost disk, and then k others that hold one.
    fn check_payload(&self, payload: &PayloadCommitment) -> Result<(), Violation> {
        let has_lost_data = |index: &ValidatorIndex| {
            let machine = &self.machines[usize::from(*index)];
            let is_replaced = self.scenario.committee_changes.iter().any(|it| it.index == *index);
            machine.has_lost_log
                || machine.has_corrupt_file
                || is_replaced
                || self.scenario.absent.contains(*index)
        };
        let remaining = self.scenario.get_members().subtract(&self.scenario.get_corruptible());
        let damaged: MemberSet = remaining.iter().filter(has_lost_data).collect();
        // Chunk repair is not simulated, so nothing is promised beyond k lost disks.
        if damaged.len() > self.scenario.bounds.silenced_count {
            return Ok(());
        }
        let holders = remaining.subtract(&damaged).iter();
        let chunks: Vec<_> = holders
            .filter_map(|index| Some((index.0, self.read_chunk(index, payload)?)))
            .skip(self.scenario.bounds.silenced_count - damaged.len())
            .collect();
        let code = &self.network.erasure_code;
        let result = code.reconstruct(&payload.chunk_root, payload.payload_length, &chunks);
        result.map(drop).map_err(|_| Violation::LostPayload(payload.address.height))
    }

    fn read_chunk(&self, index: ValidatorIndex, payload: &PayloadCommitment) -> Option<Chunk> {
        let request = PeerRequest::Chunks(vec![payload.address]);
        match self.get_process(index)?.store.handle_peer_request(&request) {
            PeerResponse::Chunks(mut chunks) => chunks.pop()?,
            _ => None,
        }
    }

    fn check_latency(&self) -> Result<(), Violation> {
        let latencies_us = self.workload.timings.iter().map(BundleTiming::get_latency_us);
        let mut steps: Vec<_> = latencies_us.map(|us| us / self.scenario.get_step_us()).collect();
        steps.sort_unstable();
        let limits = [
            ("median", steps.get(steps.len() / 2), MAX_MEDIAN_STEPS),
            ("highest", steps.last(), MAX_LATENCY_STEPS),
        ];
        limits.into_iter().try_for_each(|(name, value, limit)| match value {
            Some(&value) if value > limit => Err(Violation::LatencyExceeded(name, value, limit)),
            _ => Ok(()),
        })
    }
}
