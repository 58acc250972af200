//! Applies the fault script.
//!
//! On separate machines every process follows the whole script, so that all agree on which
//! validators are down, and each acts on its own validator and its own firewall.

mod disk;
mod impairment;
mod script;

use std::{
    collections::BTreeMap,
    io,
    path::Path,
    sync::atomic::{AtomicBool, Ordering},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use pelham_cluster::Signal;
use pelham_types::{MemberSet, ValidatorIndex};
use serde::Serialize;

use self::script::Fault;
pub use self::{
    disk::wipe_disk,
    impairment::ImpairmentOptions,
    script::{Action, Script},
};
use crate::{
    deployment::Deployment,
    fleet::{Fleet, FleetState},
    system::get_time_until,
};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// How long a restarted validator counts as down on separate machines, which cannot all ask it.
const ASSUMED_RESTART_TIME: Duration = Duration::from_secs(10);
/// SIGSTOP takes effect within this time, after which the data directory no longer changes.
const STOP_DELAY: Duration = Duration::from_millis(20);

/// The time that a validator took from its start until it was ready.
#[derive(Clone, Copy, Debug, Serialize, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub struct Restart {
    pub validator: ValidatorIndex,
    pub ready_after_ms: u64,
}

pub struct FaultRunner<'a> {
    deployment: &'a Deployment,
    fleet: &'a Mutex<Fleet>,
    /// The start times of the validators that are not known to be ready.
    start_times: Mutex<BTreeMap<ValidatorIndex, Instant>>,
}

impl<'a> FaultRunner<'a> {
    pub fn new(deployment: &'a Deployment, fleet: &'a Mutex<Fleet>) -> Self {
        Self { deployment, fleet, start_times: Mutex::default() }
    }

    /// Applies each fault at its time from the Unix time `start_us`, or after the one before it.
    pub fn run_script(&self, script: &Script, start_us: u64) -> Result<()> {
        for fault in &script.0 {
            thread::sleep(get_time_until(start_us + fault.at_ms * 1000));
            self.apply_fault(fault).with_context(|| format!("cannot apply {fault:?}"))?;
        }
        Ok(())
    }

    /// Stops counting restarted validators as down once they are ready, until `is_stopped`.
    pub fn watch_restarts(&self, is_stopped: &AtomicBool) -> Result<Vec<Restart>> {
        let mut restarts = Vec::new();
        while !is_stopped.load(Ordering::Relaxed) {
            thread::sleep(POLL_INTERVAL);
            let start_times = self.start_times.lock().clone();
            for (validator, start_time) in start_times {
                let is_ready = self.is_restart_complete(validator, start_time);
                if is_ready && self.start_times.lock().remove(&validator).is_some() {
                    self.fleet.lock().change_state(|state| state.restarting.remove(validator))?;
                    let ready_after_ms = start_time.elapsed().as_millis() as u64;
                    restarts.push(Restart { validator, ready_after_ms });
                }
            }
        }
        Ok(if self.deployment.is_whole_cluster() { restarts } else { Vec::new() })
    }

    fn is_restart_complete(&self, validator: ValidatorIndex, start_time: Instant) -> bool {
        if !self.deployment.is_whole_cluster() {
            return start_time.elapsed() >= ASSUMED_RESTART_TIME;
        }
        self.deployment.cluster.fetch_status(validator).is_some_and(|status| status.is_ready)
    }

    fn apply_fault(&self, &Fault { action, validators, .. }: &Fault) -> Result<()> {
        match action {
            Action::Pause => self.update_sets(validators, true, |state| [&mut state.paused]),
            Action::Resume => self.update_sets(validators, false, |state| [&mut state.paused]),
            Action::Cut => self.update_sets(validators, true, |FleetState { filter, .. }| {
                [&mut filter.outbound_cut, &mut filter.inbound_cut]
            }),
            Action::CutInbound => {
                self.update_sets(validators, true, |state| [&mut state.filter.inbound_cut])
            }
            Action::CutOutbound => {
                self.update_sets(validators, true, |state| [&mut state.filter.outbound_cut])
            }
            Action::Loss => self.update_sets(validators, true, |state| [&mut state.filter.lossy]),
            Action::Heal => self.update_sets(validators, false, |FleetState { filter, .. }| {
                [&mut filter.outbound_cut, &mut filter.inbound_cut, &mut filter.lossy]
            }),
            Action::Kill | Action::PowerLoss => self.kill_validators(validators),
            Action::Start => self.start_validators(validators),
            Action::Wipe => self.replace_disks(validators, disk::wipe_disk),
            Action::Restore => self.replace_disks(validators, disk::restore_snapshot),
            Action::Corrupt => self.replace_disks(validators, disk::corrupt_log),
            Action::Snapshot => self.save_snapshots(validators),
            Action::FullDisk => self.impair_validators(validators, Signal::USR1),
            Action::Skew => self.impair_validators(validators, Signal::USR2),
            Action::ArchiveOutage => self.switch_archives(validators, false),
            Action::ArchiveRecovery => self.switch_archives(validators, true),
        }
    }

    fn switch_archives(&self, validators: MemberSet, is_available: bool) -> Result<()> {
        validators.intersect(&self.deployment.local).iter().try_for_each(|index| {
            disk::switch_archive(&self.deployment.get_archive_directory(index), is_available)
                .context("the validator has no archive; pass --max-hot-bytes")
        })
    }

    /// Adds `validators` to the selected sets, or removes them.
    fn update_sets<const COUNT: usize>(
        &self,
        validators: MemberSet,
        is_added: bool,
        select_sets: impl FnOnce(&mut FleetState) -> [&mut MemberSet; COUNT],
    ) -> Result<()> {
        self.fleet.lock().change_state(|state| {
            for set in select_sets(state) {
                *set = if is_added {
                    set.iter().chain(validators.iter()).collect()
                } else {
                    set.subtract(&validators)
                };
            }
        })
    }

    fn kill_validators(&self, validators: MemberSet) -> Result<()> {
        self.start_times.lock().retain(|index, _| !validators.contains(*index));
        self.update_sets(validators, true, |state| [&mut state.killed])?;
        self.update_sets(validators, false, |state| {
            [&mut state.paused, &mut state.impaired, &mut state.restarting]
        })
    }

    /// Starts those of `validators` that are killed, and restarts those that are impaired.
    fn start_validators(&self, validators: MemberSet) -> Result<()> {
        let impaired = self.fleet.lock().get_state().impaired;
        self.kill_validators(validators.intersect(&impaired))?;
        let killed = validators.intersect(&self.fleet.lock().get_state().killed);
        self.update_sets(killed, true, |state| [&mut state.restarting])?;
        self.start_times.lock().extend(killed.iter().map(|index| (index, Instant::now())));
        self.update_sets(killed, false, |state| [&mut state.killed])
    }

    fn impair_validators(&self, validators: MemberSet, signal: Signal) -> Result<()> {
        self.update_sets(validators, true, |state| [&mut state.impaired])?;
        self.fleet.lock().send_signal(validators, signal);
        Ok(())
    }

    /// Changes the disks while their validators are down. Those that were running start again.
    fn replace_disks(
        &self,
        validators: MemberSet,
        change: fn(&Path) -> io::Result<()>,
    ) -> Result<()> {
        let running = validators.subtract(&self.fleet.lock().get_state().killed);
        self.kill_validators(running)?;
        self.visit_disks(validators, change)?;
        self.start_validators(running)
    }

    /// Pauses the validators for the copy, so that it is what a crash would have left.
    fn save_snapshots(&self, validators: MemberSet) -> Result<()> {
        let unpaused = validators.subtract(&self.fleet.lock().get_state().paused);
        self.update_sets(unpaused, true, |state| [&mut state.paused])?;
        thread::sleep(STOP_DELAY);
        self.visit_disks(validators, disk::save_snapshot)?;
        self.update_sets(unpaused, false, |state| [&mut state.paused])
    }

    fn visit_disks(
        &self,
        validators: MemberSet,
        visit: fn(&Path) -> io::Result<()>,
    ) -> io::Result<()> {
        let local = validators.intersect(&self.deployment.local);
        local.iter().try_for_each(|index| visit(&self.deployment.cluster.get_data_directory(index)))
    }
}
