//! The last phase of a run with `--deleted-holders`: holders are lost, and all payloads are read.

use anyhow::{Context, Result};
use pelham_types::MemberSet;

use super::{START_TIMEOUT, Session};
use crate::{
    check::{Checker, Findings},
    faults::wipe_disk,
};

impl Session<'_> {
    /// Does nothing without `--deleted-holders`, or if the ledger could not be replayed.
    pub(super) fn check_payload_loss(
        &self,
        checker: &Checker<'_>,
        findings: &mut Findings,
    ) -> Result<()> {
        let options = &self.scenario.payload_loss;
        let (Some(deleted), Some(replay)) = (options.deleted_holders, &findings.replay) else {
            return Ok(());
        };
        let silenced = options.silenced_holders.unwrap_or_default();
        let survivors: Vec<_> =
            self.deployment.honest.subtract(&deleted).subtract(&silenced).iter().collect();
        self.restart_validators()?;
        let entries = checker.list_payload_entries(&survivors, replay.last_height);
        let entries = self.runtime.block_on(entries)?;
        eprintln!("reading all payloads without {} holders", deleted.len() + silenced.len());
        // The deleters stay down, because they would otherwise repair their chunks.
        self.fleet
            .lock()
            .change_state(|state| (state.killed, state.paused) = (deleted, silenced))?;
        for index in deleted.iter() {
            wipe_disk(&self.deployment.cluster.get_data_directory(index))?;
        }
        self.runtime.block_on(checker.check_payloads(&entries, &survivors, findings));
        Ok(())
    }

    /// Empties every validator's cache of payloads, so that only the chunks on disk remain.
    fn restart_validators(&self) -> Result<()> {
        for killed in [self.deployment.local, MemberSet::default()] {
            self.fleet.lock().change_state(|state| state.killed = killed)?;
        }
        (self.deployment.cluster.wait_until_ready(self.deployment.honest.iter(), START_TIMEOUT))
            .context("the cluster did not restart for --deleted-holders")
    }
}
