//! The validator processes on this machine, and the firewall between all validators.
//!
//! The attacker and the fault script change one [`FleetState`], and the fleet makes the processes
//! and the firewall match it.

mod state;

use std::{collections::BTreeMap, fs, os::unix::process::CommandExt, sync::Arc};

use anyhow::Result;
use pelham_cluster::{ChildProcess, Signal};
use pelham_types::{MemberSet, ValidatorIndex};

pub use self::state::FleetState;
use crate::{
    child::Behavior,
    deployment::Deployment,
    scratch::build_own_command,
    system::{Firewall, Scope, Usage, get_unix_us},
};

/// Enough for the first minute of an attacker that moves every millisecond.
const MAX_SILENCE_CHANGES: usize = 100_000;

struct LocalValidator {
    behavior: Behavior,
    process: Option<ChildProcess>,
    /// The usage of its earlier processes.
    past_usage: Usage,
}

/// Dropping it kills the processes.
pub struct Fleet {
    deployment: Arc<Deployment>,
    validators: BTreeMap<ValidatorIndex, LocalValidator>,
    firewall: Option<Firewall>,
    state: FleetState,
    stopped: MemberSet,
    max_silenced_count: usize,
    /// Each Unix time at which the silenced or throttled local validators changed, and the new ones.
    silence_changes: Vec<(u64, MemberSet)>,
    /// Why honest validators exited without being killed or given a full disk.
    crashes: Vec<String>,
    /// The processes of a committee change that `validators` does not hold.
    other_processes: BTreeMap<ValidatorIndex, ChildProcess>,
}

impl Fleet {
    /// Starts the local validators.
    pub fn start(
        deployment: Arc<Deployment>,
        state: FleetState,
        firewall: Option<Firewall>,
        build_behavior: impl Fn(ValidatorIndex) -> Behavior,
    ) -> Result<Self> {
        let build_validator = |index| {
            let behavior = build_behavior(index);
            (index, LocalValidator { behavior, process: None, past_usage: Usage::default() })
        };
        let validators = deployment.local.iter().map(build_validator).collect();
        let (stopped, max_silenced_count, crashes, other_processes) = Default::default();
        let mut fleet = Self {
            deployment,
            validators,
            firewall,
            state,
            stopped,
            max_silenced_count,
            silence_changes: Vec::new(),
            crashes,
            other_processes,
        };
        fleet.start_processes()?;
        Ok(fleet)
    }

    pub fn get_firewall(&self) -> Option<&Firewall> {
        self.firewall.as_ref()
    }

    pub fn get_local_validators(&self) -> MemberSet {
        self.deployment.local
    }

    pub fn get_state(&self) -> &FleetState {
        &self.state
    }

    /// Applies `change`. Validators are released before others are silenced, so that the number of
    /// silenced ones never exceeds both the old and the new count.
    pub fn change_state(&mut self, change: impl FnOnce(&mut FleetState)) -> Result<()> {
        let old_state = self.state.clone();
        change(&mut self.state);
        let stopped = self.state.collect_stopped().subtract(&self.state.killed);
        self.send_signal(self.stopped.subtract(&stopped), Signal::CONT);
        if let Some(firewall) = &mut self.firewall {
            firewall.set_filter(self.state.build_filter())?;
        }
        self.kill_processes(self.state.killed.subtract(&old_state.killed), old_state.impaired);
        self.start_processes()?;
        self.send_signal(stopped.subtract(&self.stopped), Signal::STOP);
        self.stopped = stopped;
        self.record_silenced();
        Ok(())
    }

    fn record_silenced(&mut self) {
        let silenced = self.state.collect_silenced();
        self.max_silenced_count = self.max_silenced_count.max(silenced.len());
        let local = silenced.unite(&self.state.throttled).intersect(&self.deployment.local);
        if self.silence_changes.len() < MAX_SILENCE_CHANGES
            && self.silence_changes.last().is_none_or(|(_, previous)| *previous != local)
        {
            self.silence_changes.push((get_unix_us(), local));
        }
    }

    /// Returns the changes of the silenced local validators, with times from the Unix time `start_us`.
    pub fn list_silence_changes(&self, start_us: u64) -> Vec<(u64, MemberSet)> {
        let changes = self.silence_changes.iter();
        changes.map(|(unix_us, silenced)| (unix_us.saturating_sub(start_us), *silenced)).collect()
    }

    /// Sends `signal` to those of `indexes` that run on this machine.
    pub fn send_signal(&mut self, indexes: MemberSet, signal: Signal) {
        for index in indexes.iter() {
            if let Some(LocalValidator { process: Some(process), .. }) =
                self.validators.get_mut(&index)
            {
                process.send_signal(signal);
            }
        }
    }

    /// Returns the local validators whose processes have not exited.
    pub fn collect_running(&mut self) -> MemberSet {
        let is_running = |process: &mut ChildProcess| process.get_exit_status().is_none();
        (self.validators.iter_mut())
            .filter_map(|(index, validator)| {
                validator.process.as_mut().is_some_and(is_running).then_some(*index)
            })
            .collect()
    }

    /// Returns each local validator's process id, if it has one, and its earlier processes' usage.
    pub fn list_processes(&self) -> Vec<(ValidatorIndex, Option<u32>, Usage)> {
        let describe = |(index, validator): (&ValidatorIndex, &LocalValidator)| {
            (
                *index,
                validator.process.as_ref().map(ChildProcess::get_pid),
                validator.past_usage.clone(),
            )
        };
        self.validators.iter().map(describe).collect()
    }

    pub fn get_max_silenced_count(&self) -> usize {
        self.max_silenced_count
    }

    /// Kills all processes, and returns a message for each honest validator that had crashed.
    pub fn kill_all(&mut self) -> Vec<String> {
        self.kill_processes(self.deployment.local, self.state.impaired);
        std::mem::take(&mut self.crashes)
    }

    /// Starts the new validators at `indexes`, which behave like `replaced`.
    pub fn start_candidates(
        &mut self,
        replaced: ValidatorIndex,
        indexes: &[ValidatorIndex],
    ) -> Result<()> {
        for &index in indexes {
            let behavior = Behavior {
                index,
                probe: None,
                stages: None,
                ..self.validators[&replaced].behavior.clone()
            };
            let process = start_process(&self.deployment, self.firewall.is_some(), &behavior)?;
            self.other_processes.insert(index, process);
        }
        Ok(())
    }

    /// Makes faults and checks apply to the successor of `replaced`.
    pub fn adopt_replacement(&mut self, replaced: ValidatorIndex) {
        let process = self.validators.get_mut(&replaced).and_then(|it| it.process.as_mut());
        if let Some((process, successor)) = process.zip(self.other_processes.get_mut(&replaced)) {
            std::mem::swap(process, successor);
        }
    }

    fn start_processes(&mut self) -> Result<()> {
        for (index, validator) in &mut self.validators {
            if validator.process.is_none() && !self.state.killed.contains(*index) {
                validator.process = Some(start_process(
                    &self.deployment,
                    self.firewall.is_some(),
                    &validator.behavior,
                )?);
            }
        }
        Ok(())
    }

    /// Signals all processes before it waits for any, so that they die at the same moment. Those
    /// in `impaired` may have exited by themselves.
    fn kill_processes(&mut self, indexes: MemberSet, impaired: MemberSet) {
        let mut processes = Vec::new();
        for index in indexes.iter() {
            let Some(validator) = self.validators.get_mut(&index) else { continue };
            let Some(mut process) = validator.process.take() else { continue };
            match process.get_exit_status() {
                None => validator.past_usage.merge_from(&Usage::read(process.get_pid())),
                Some(status) if self.deployment.honest.subtract(&impaired).contains(index) => {
                    let log = fs::read_to_string(self.deployment.cluster.get_log_file(index));
                    let last_line = log.as_deref().unwrap_or("").lines().last().unwrap_or("");
                    self.crashes
                        .push(format!("honest validator {index} ended ({status}): {last_line}"));
                }
                Some(_) => {}
            }
            processes.push(process);
        }
        processes.iter_mut().for_each(|process| process.send_signal(Signal::KILL));
    }
}

fn start_process(
    deployment: &Deployment,
    has_firewall: bool,
    behavior: &Behavior,
) -> Result<ChildProcess> {
    let mut command = build_own_command("validator")?;
    command.arg("--behavior").arg(serde_json::to_string(behavior)?);
    if let (true, Scope::Process { group, .. }) = (has_firewall, deployment.get_scope()) {
        command.gid(group);
    }
    Ok(deployment.cluster.start_child(behavior.index, command)?)
}
