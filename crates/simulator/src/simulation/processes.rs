//! Starts, polls and stops the simulated validators.

use std::{collections::VecDeque, sync::Arc};

use pelham_adversary::{Coalition, create_byzantine_node};
use pelham_store::StoreConfig;
use pelham_types::{MemberIndex, MemberSet};
use pelham_validator::{Input, Node, Now, Output, Phase, Settings, Validator, ValidatorSetup};
use rand::Rng;

use super::{Event, Simulation};
use crate::{Fault, Violation, cryptography::ModelCryptography, machine::Process};

const START_UNIX_MS: u64 = 1_800_000_000_000;
/// Inputs that arrive within this time are handled in one poll, like one drain of a socket.
const DRAIN_INTERVAL_US: u64 = 2000;
const SYNC_US: u64 = 1000;
const EXECUTION_US: u64 = 2000;

impl Simulation {
    pub(super) fn apply_fault(&mut self, fault: Fault) -> Result<(), Violation> {
        match fault {
            Fault::Pause(targets) => self.set_paused(targets, true),
            Fault::Resume(targets) => self.set_paused(targets, false),
            Fault::Partition(left, right, true) => self.blocked = vec![(left, right)],
            Fault::Partition(left, right, false) => {
                self.blocked = vec![(left, right), (right, left)]
            }
            Fault::LosePower(targets) => targets.iter().for_each(|index| self.cut_power(index)),
            Fault::FailDisk(index, operation_count) => {
                let machine = self.get_machine(index);
                machine.file_system.fail_after_operations(Some(operation_count));
                machine.is_disk_failing = true;
            }
            Fault::Start(targets) => {
                targets.iter().try_for_each(|index| self.start_process(index))?
            }
            Fault::Wipe(index) => {
                self.cut_power(index);
                self.get_machine(index).file_system.wipe_disk();
                self.get_machine(index).has_lost_disk = true;
            }
            Fault::Snapshot(index) => {
                let machine = self.get_machine(index);
                machine.backup = Some(machine.file_system.take_snapshot());
            }
            Fault::Restore(index, is_recovery_requested) => {
                self.cut_power(index);
                let machine = self.get_machine(index);
                machine
                    .backup
                    .iter()
                    .for_each(|backup| machine.file_system.restore_snapshot(backup));
                (machine.has_lost_disk, machine.is_recovery_requested) =
                    (true, is_recovery_requested);
            }
            Fault::SkewClock(index, offset_ms) => {
                self.get_machine(index).clock_offset_ms = offset_ms
            }
            Fault::ResetLinks(index) => {
                self.scenario
                    .bounds
                    .iter_members()
                    .for_each(|peer| self.links.get_mut(index, peer).reset_session());
            }
        }
        Ok(())
    }

    fn set_paused(&mut self, targets: MemberSet, is_paused: bool) {
        for index in targets.iter() {
            if let Some(process) = &mut self.get_machine(index).process {
                (process.is_paused, process.poll_at_us) = (is_paused, u64::MAX);
                self.schedule_poll(index, self.now_us);
                self.schedule_event(self.now_us, Event::Execute(index));
            }
        }
    }

    /// Stops the process. Its frames in flight reach only some of their recipients.
    fn cut_power(&mut self, index: MemberIndex) {
        let seed = self.rng.random();
        let machine = self.get_machine(index);
        (machine.process, machine.is_disk_failing) = (None, false);
        machine.file_system.lose_power(seed);
        for peer in self.scenario.bounds.iter_members() {
            if self.rng.random() {
                self.links.get_mut(index, peer).reset_session();
            }
        }
    }

    fn handle_error(&mut self, index: MemberIndex, error: impl ToString) -> Result<(), Violation> {
        if !self.get_machine(index).is_disk_failing {
            return Err(Violation::UnexpectedStop(index, error.to_string()));
        }
        self.cut_power(index);
        self.schedule_event(
            self.now_us + 100_000,
            Event::Fault(Fault::Start(MemberSet::from_iter([index]))),
        );
        Ok(())
    }

    fn start_process(&mut self, index: MemberIndex) -> Result<(), Violation> {
        let machine = &self.machines[usize::from(index)];
        if machine.process.is_some() {
            return Ok(());
        }
        let (quorum, election_seed) = (self.network.bounds.quorum, self.scenario.election_seed);
        let cryptography = Arc::new(ModelCryptography { own_index: index, quorum, election_seed });
        let setup = ValidatorSetup {
            network: self.network.clone(),
            own_index: index,
            identity: self.keys[usize::from(index)].identity.clone(),
            cryptography: cryptography.clone(),
            file_system: machine.file_system.clone(),
            is_recovery_requested: machine.is_recovery_requested,
            seed: self.rng.random(),
            settings: Settings {
                store: StoreConfig::with_small_limits(),
                ..Settings::from_timing(self.scenario.timing)
            },
        };
        let (validator, store, executor) = match Validator::open(setup) {
            Ok(opened) => opened,
            Err(error) => return self.handle_error(index, error),
        };
        let bundle_queue = validator.get_bundle_queue();
        let node = self.wrap_validator(index, validator, cryptography);
        let certified_height_at_start = self.checker.certified_height;
        let machine = self.get_machine(index);
        (machine.incarnation, machine.is_recovery_requested) = (machine.incarnation + 1, false);
        machine.process = Some(Process {
            bundle_queue,
            node,
            store,
            executor,
            inputs: Vec::new(),
            tasks: VecDeque::new(),
            poll_at_us: u64::MAX,
            certified_height_at_start,
            is_paused: false,
        });
        for peer in self.scenario.bounds.iter_members() {
            self.links.get_mut(index, peer).reset_session();
            self.links.get_mut(peer, index).reset_session();
        }
        self.schedule_poll(index, self.now_us);
        Ok(())
    }

    fn wrap_validator(
        &self,
        index: MemberIndex,
        validator: Validator,
        cryptography: Arc<ModelCryptography>,
    ) -> Box<dyn Node> {
        let Some(strategy) = self.scenario.strategy.filter(|_| self.byzantine.contains(index))
        else {
            return Box::new(validator);
        };
        let coalition = Coalition {
            network: self.network.clone(),
            members: self.byzantine,
            seed: self.scenario.seed,
            own_index: index,
            cryptography,
            client_key: self.client_keys[usize::from(index)].clone(),
        };
        create_byzantine_node(validator, strategy, coalition)
    }

    pub(super) fn deliver_input(&mut self, index: MemberIndex, input: Input) {
        if let Some(process) = &mut self.get_machine(index).process {
            process.inputs.push(input);
            self.schedule_poll(index, self.now_us + DRAIN_INTERVAL_US);
        }
    }

    pub(super) fn schedule_poll(&mut self, index: MemberIndex, at_us: u64) {
        if let Some(process) = self
            .get_machine(index)
            .get_active_process()
            .filter(|process| at_us < process.poll_at_us)
        {
            process.poll_at_us = at_us;
            self.schedule_event(at_us, Event::Poll(index));
        }
    }

    pub(super) fn poll_node(&mut self, index: MemberIndex) -> Result<(), Violation> {
        let (now_us, is_byzantine) = (self.now_us, self.byzantine.contains(index));
        let machine = self.get_machine(index);
        let unix_ms =
            (START_UNIX_MS + now_us / 1000).saturating_add_signed(machine.clock_offset_ms);
        let (now, has_lost_disk) = (Now { monotonic_us: now_us, unix_ms }, machine.has_lost_disk);
        let Some(process) =
            machine.get_active_process().filter(|process| process.poll_at_us == now_us)
        else {
            return Ok(());
        };
        process.poll_at_us = u64::MAX;
        process.inputs.drain(..).for_each(|input| process.node.handle_input(now, input));
        let output = match process.node.poll_output(now) {
            Ok(output) => output,
            Err(error) => return self.handle_error(index, error),
        };
        match process.node.get_status().phase {
            _ if is_byzantine => {}
            Phase::Recovering if !has_lost_disk => return Err(Violation::LostSyncedState(index)),
            Phase::Ready
                if process.store.get_certified_height() < process.certified_height_at_start =>
            {
                return Err(Violation::ForgottenReceipt(index, process.certified_height_at_start));
            }
            _ => {}
        }
        let deadline_us = process.node.get_deadline_us().max(now_us + 1);
        self.schedule_poll(index, deadline_us);
        self.handle_output(index, output)
    }

    fn handle_output(&mut self, index: MemberIndex, output: Output) -> Result<(), Violation> {
        let is_honest = !self.byzantine.contains(index);
        for transmission in output.transmissions {
            let mut checked = transmission.shared.iter().filter(|_| is_honest);
            checked.try_for_each(|message| self.checker.check_message(index, message))?;
            self.record_trace(index, &transmission.shared);
            self.transmit_frames(index, self.now_us + SYNC_US, transmission);
        }
        // A validator counts its own messages, even if it has no link to send them on.
        self.checker
            .check_quorums(&output.tasks, self.byzantine.iter().chain([index]).collect())?;
        for (id, peer, request) in output.requests {
            self.send_request(index, peer, id, request);
        }
        if !output.tasks.is_empty()
            && let Some(process) = self.get_machine(index).get_active_process()
        {
            process.tasks.extend(output.tasks);
            self.schedule_event(self.now_us + EXECUTION_US, Event::Execute(index));
        }
        Ok(())
    }

    pub(super) fn run_executor(&mut self, index: MemberIndex) -> Result<(), Violation> {
        let Some(process) = self.get_machine(index).get_active_process() else { return Ok(()) };
        let store = process.store.clone();
        let headers = match process.run_tasks() {
            Ok(headers) => headers,
            Err(error) => return self.handle_error(index, error),
        };
        for header in headers {
            self.checker.check_header(header)?;
            self.deliver_input(index, Input::Executed(header));
        }
        while self.observed_height < store.get_certified_height() {
            match store.get_block(self.observed_height + 1) {
                Ok(Some(block)) => self.workload.add_entries(self.now_us, &block.entries)?,
                Ok(None) => return self.handle_error(index, "a certified block is absent"),
                Err(error) => return self.handle_error(index, error),
            }
            self.observed_height += 1;
        }
        Ok(())
    }
}
