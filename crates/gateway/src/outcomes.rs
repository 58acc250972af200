//! Sends waiters their outcomes.
//!
//! A bundle whose ids are all new has consecutive entries, so one range proof from the block in
//! memory answers it. A bundle with repeated ids is answered through the ID index, on its member's
//! time quota, because the original entries may be in any earlier blocks.

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
    time::Duration,
};

use pelham_store::{ExecutedBlock, ExecutedBundle};
use pelham_types::{
    Digest, HeaderProof, Height, MemberSet,
    client_protocol::{BlockEntries, Cursor, Refusal, ServerMessage},
};
use tokio::{sync::watch, time::interval};

use crate::{Gateway, report_store_error, waiters::Waiter};

/// The time between two searches for expired waiters.
const EXPIRY_INTERVAL: Duration = Duration::from_secs(1);

/// Answers the waiters of each newly certified block, until the gateway is dropped.
pub(crate) async fn push_outcomes(gateway: Weak<Gateway>, mut heights: watch::Receiver<Height>) {
    let mut answered_height = *heights.borrow();
    let mut expiry_timer = interval(EXPIRY_INTERVAL);
    loop {
        let is_expiry_due = tokio::select! {
            Ok(()) = heights.changed() => false,
            _ = expiry_timer.tick() => true,
        };
        let Some(gateway) = gateway.upgrade() else { return };
        if is_expiry_due {
            gateway.waiters.lock().remove_expired();
        }
        let certified_height = *heights.borrow_and_update();
        for height in answered_height + 1..=certified_height {
            // A waiter that is registered after this check finds these heights in the index.
            if gateway.waiters.lock().get_bundle_count() == 0 {
                break;
            }
            gateway.answer_block(height).await;
        }
        answered_height = certified_height;
    }
}

impl Gateway {
    async fn answer_block(self: &Arc<Self>, height: Height) {
        let cached_block = self.store.get_cached_block(height);
        if cached_block.is_some_and(|block| self.group_awaited_bundles(&block).is_empty()) {
            return;
        }
        let Ok((block, proof)) =
            self.run_blocking(move |gateway| gateway.read_block(height)).await.0
        else {
            return;
        };
        for (digest, copies) in self.group_awaited_bundles(&block) {
            let Some(awaited) = self.waiters.lock().remove_bundle(&digest) else { continue };
            if let Some(queued_at) = awaited.queued_at {
                self.metrics.lock().latency.record_sample(queued_at.elapsed());
            }
            let carriers = copies.iter().map(|copy| copy.address.batch.name.author).collect();
            let ExecutedBundle { positions, instruction_count, .. } = copies[0];
            if positions.len() < *instruction_count as usize {
                for waiter in awaited.waiters {
                    tokio::spawn(Arc::clone(self).answer_from_index(waiter, carriers));
                }
                continue;
            }
            let ranges = vec![block.prove_range(positions.clone())];
            let entries = Box::new(BlockEntries { proof: proof.clone(), ranges });
            let message = ServerMessage::Outcomes { entries, carriers };
            awaited.waiters.iter().for_each(|waiter| waiter.requester.send_message(&message));
        }
    }

    /// Returns the copies of each awaited bundle in `block`, in execution order.
    fn group_awaited_bundles<'a>(
        &self,
        block: &'a ExecutedBlock,
    ) -> BTreeMap<Digest, Vec<&'a ExecutedBundle>> {
        let waiters = self.waiters.lock();
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for bundle in block.bundles.iter().filter(|bundle| waiters.is_awaited(&bundle.digest)) {
            groups.entry(bundle.digest).or_default().push(bundle);
        }
        groups
    }

    /// Sends the certified entries of `waiter`'s ids, in one message for each block, and then
    /// `PartlyExecuted` if some ids have none.
    pub(crate) async fn answer_from_index(self: Arc<Self>, waiter: Waiter, carriers: MemberSet) {
        if let Err(refusal) = self.send_indexed_entries(&waiter, carriers).await {
            waiter.requester.send_message(&ServerMessage::Refused(refusal));
        }
    }

    async fn send_indexed_entries(
        self: &Arc<Self>,
        waiter: &Waiter,
        carriers: MemberSet,
    ) -> Result<(), Refusal> {
        let (session, ids) = (&waiter.requester.session, Arc::clone(&waiter.ids));
        let (member, quota) = (session.member, &session.quota);
        let _turn = quota.active_repeats.acquire().await;
        let find_cursors = move |gateway: &Self| {
            gateway.store.find_transfers(member, &ids).map_err(report_store_error)
        };
        let cursors = self.run_paced(&quota.read_pacer, find_cursors).await?;
        let is_partial = cursors.contains(&None);
        let mut cursors: Vec<Cursor> = cursors.into_iter().flatten().collect();
        cursors.sort_unstable();
        cursors.dedup();
        for group in cursors.chunk_by(|first, second| first.height == second.height) {
            if !waiter.requester.is_connected() {
                break;
            }
            let group = group.to_vec();
            let prove_entries = move |gateway: &Self| gateway.prove_entries(&group);
            let entries = Box::new(self.run_paced(&quota.read_pacer, prove_entries).await?);
            waiter.requester.send_message(&ServerMessage::Outcomes { entries, carriers });
        }
        if is_partial {
            waiter.requester.send_message(&ServerMessage::PartlyExecuted);
        }
        Ok(())
    }

    /// Proves the entries at `cursors`, which are distinct, ascending and in one block. Blocks.
    fn prove_entries(&self, cursors: &[Cursor]) -> Result<BlockEntries, Refusal> {
        let (block, proof) = self.read_block(cursors[0].height)?;
        let runs = cursors.chunk_by(|first, second| first.get_next() == *second);
        let ranges =
            runs.map(|run| block.prove_range(run[0].position..run[0].position + run.len() as u32));
        Ok(BlockEntries { proof, ranges: ranges.collect() })
    }

    /// Returns a certified block and the proof of its header. Blocks.
    pub(crate) fn read_block(
        &self,
        height: Height,
    ) -> Result<(Arc<ExecutedBlock>, HeaderProof), Refusal> {
        let block = self.require_certified(self.store.get_block(height))?;
        Ok((block, self.require_certified(self.store.get_header_proof(height))?))
    }
}
