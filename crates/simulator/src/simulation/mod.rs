//! The event loop.

mod network;
mod processes;

use std::{collections::BTreeMap, sync::Arc};

use pelham_crypto::{hash_value, signature::SigningKey};
use pelham_faultfs::MemoryFileSystem;
use pelham_types::{
    Bundle, Digest, Height, MemberIndex, MemberSet, Network, ValidatorKeys,
    development::DevelopmentNetwork, frame::Message, peer_protocol::PeerRequest,
};
use pelham_validator::{Input, Phase, RequestId, create_first_log};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{
    Fault, Scenario, Violation, checker::Checker, links::Links, machine::Machine,
    workload::Workload,
};

/// The interval of link probes, client submissions and the progress check.
const MAINTENANCE_INTERVAL_US: u64 = 20_000;
/// After the last fault, every transfer must be certified and every validator ready within this time.
const PROGRESS_TIMEOUT_US: u64 = 20_000_000;

enum Event {
    Maintain,
    CreateBundle,
    Fault(Fault),
    Poll(MemberIndex),
    Execute(MemberIndex),
    Frame {
        from: MemberIndex,
        to: MemberIndex,
        session: u64,
        messages: Vec<Message>,
    },
    Request {
        from: MemberIndex,
        incarnation: u64,
        to: MemberIndex,
        id: RequestId,
        request: PeerRequest,
    },
    Input {
        to: MemberIndex,
        incarnation: u64,
        input: Input,
    },
}

/// The result of a run that broke no promise.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Report {
    /// The highest certified height.
    pub certified_height: Height,
    /// The time from each bundle's creation to its certificate, ascending.
    pub latencies_us: Vec<u64>,
    /// A hash of the time, sender and content of every transmission.
    pub trace_digest: Digest,
}

/// One run.
pub struct Simulation {
    scenario: Scenario,
    network: Arc<Network>,
    keys: Vec<ValidatorKeys>,
    client_keys: Vec<SigningKey>,
    byzantine: MemberSet,
    rng: ChaCha8Rng,
    now_us: u64,
    events: BTreeMap<(u64, u64), Event>,
    event_count: u64,
    machines: Vec<Machine>,
    links: Links,
    /// Packets from the first set to the second are dropped.
    blocked: Vec<(MemberSet, MemberSet)>,
    checker: Checker,
    workload: Workload,
    /// The height up to which the workload has seen the certified entries.
    observed_height: Height,
    trace_digest: Digest,
}

impl Simulation {
    /// Deals the keys and creates the disks.
    pub fn new(scenario: Scenario) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(scenario.seed);
        let mut dealt = DevelopmentNetwork::generate(scenario.bounds, &mut rng);
        (dealt.genesis.timing, dealt.genesis.max_batch_weight) =
            (scenario.timing, Bundle::MAX_WEIGHT);
        let network = Arc::new(Network::new(dealt.genesis).expect("the dealt genesis is valid"));
        let create_machine = |_| {
            let file_system = MemoryFileSystem::new(rng.random());
            create_first_log(file_system.clone()).expect("a new disk has no fault");
            Machine::new(file_system)
        };
        let machines = scenario.bounds.iter_members().map(create_machine).collect();
        let round_trip_us = scenario.timing.round_trip_ms * 1000;
        Self {
            links: Links::new(scenario.bounds.validator_count, || {
                rng.random_range(round_trip_us / 4..=round_trip_us / 2)
            }),
            checker: Checker::new(scenario.bounds.quorum),
            workload: Workload::new(network.clone(), dealt.client_keys.clone(), dealt.operator_key),
            keys: dealt.validator_keys,
            client_keys: dealt.client_keys,
            byzantine: scenario.get_byzantine(),
            now_us: 0,
            events: BTreeMap::new(),
            event_count: 0,
            blocked: Vec::new(),
            observed_height: 0,
            trace_digest: Digest::ZERO,
            scenario,
            network,
            rng,
            machines,
        }
    }

    /// Runs until the workload is certified and every validator has caught up.
    pub fn run(mut self) -> Result<Report, Violation> {
        self.schedule_event(
            0,
            Event::Fault(Fault::Start(self.scenario.bounds.iter_members().collect())),
        );
        for (at_us, fault) in self.scenario.faults.clone() {
            self.schedule_event(at_us, Event::Fault(fault));
        }
        self.schedule_event(0, Event::CreateBundle);
        self.schedule_event(0, Event::Maintain);
        while let Some(((at_us, _), event)) = self.events.pop_first() {
            self.now_us = at_us;
            let is_check_due =
                matches!(event, Event::Maintain) && at_us > self.scenario.duration_us;
            self.handle_event(event)?;
            if is_check_due && self.check_progress()? {
                break;
            }
        }
        self.workload.latencies_us.sort_unstable();
        let (certified_height, trace_digest) = (self.checker.certified_height, self.trace_digest);
        Ok(Report { certified_height, latencies_us: self.workload.latencies_us, trace_digest })
    }

    fn schedule_event(&mut self, at_us: u64, event: Event) {
        self.event_count += 1;
        self.events.insert((at_us, self.event_count), event);
    }

    fn get_machine(&mut self, index: MemberIndex) -> &mut Machine {
        &mut self.machines[usize::from(index)]
    }

    fn record_trace(&mut self, sender: MemberIndex, messages: &[Message]) {
        self.trace_digest =
            hash_value("trace", &(self.trace_digest, self.now_us, sender, messages));
    }

    fn handle_event(&mut self, event: Event) -> Result<(), Violation> {
        match event {
            Event::Maintain => {
                self.schedule_event(self.now_us + MAINTENANCE_INTERVAL_US, Event::Maintain);
                self.probe_links();
                self.submit_bundles();
            }
            Event::CreateBundle if self.now_us < self.scenario.duration_us => {
                self.schedule_event(
                    self.now_us + self.scenario.bundle_interval_us,
                    Event::CreateBundle,
                );
                self.workload.create_bundle(&mut self.rng, self.now_us);
                self.submit_bundles();
            }
            Event::CreateBundle => {}
            Event::Fault(fault) => self.apply_fault(fault)?,
            Event::Poll(index) => self.poll_node(index)?,
            Event::Execute(index) => self.run_executor(index)?,
            Event::Frame { from, to, session, messages } => {
                if self.links.get_mut(from, to).session == session {
                    self.deliver_input(to, Input::Frame(from, messages));
                }
            }
            Event::Request { from, incarnation, to, id, request } => {
                self.answer_request(from, incarnation, to, id, &request)
            }
            Event::Input { to, incarnation, input } => {
                if self.get_machine(to).incarnation == incarnation {
                    self.deliver_input(to, input);
                }
            }
        }
        Ok(())
    }

    fn submit_bundles(&mut self) {
        let mut gateways = Vec::new();
        self.workload.submit_bundles(self.now_us, |encoded| {
            let index = self.rng.random_range(self.scenario.bounds.iter_members());
            gateways.push(index);
            self.machines[usize::from(index)].get_active_process().is_some_and(|process| {
                process.node.get_status().phase == Phase::Ready
                    && process.bundle_queue.lock().push(encoded)
            })
        });
        gateways.into_iter().for_each(|index| self.schedule_poll(index, self.now_us));
    }

    /// Returns whether a validator waits for q answers that can never come, because too many are
    /// recovering. With at most k lost disks this documented limit is reached only if f = 0.
    fn is_restart_quorum_lost(&self, mut phases: impl Iterator<Item = Phase> + Clone) -> bool {
        let answering_count = phases.clone().filter(|phase| *phase != Phase::Recovering).count();
        let bounds = self.scenario.bounds;
        bounds.byzantine_count == 0
            && answering_count <= bounds.quorum
            && phases.any(|phase| phase == Phase::Asking)
    }

    /// Returns whether the run is complete, and fails if it should be by now.
    fn check_progress(&self) -> Result<bool, Violation> {
        let honest = &self.machines[..self.machines.len() - self.byzantine.len()];
        let statuses =
            honest.iter().map(|machine| Some(machine.process.as_ref()?.node.get_status()));
        let is_complete = self.workload.get_pending_count() == 0
            && statuses
                .clone()
                .all(|status| status.is_some_and(|status| status.phase == Phase::Ready));
        if !is_complete && self.now_us > self.scenario.duration_us + PROGRESS_TIMEOUT_US {
            if self.is_restart_quorum_lost(statuses.clone().flatten().map(|status| status.phase)) {
                return Ok(true);
            }
            let states: Vec<_> = statuses
                .map(|status| {
                    status.map(|s| {
                        (
                            s.phase,
                            s.round,
                            s.finalized_height,
                            s.executed_height,
                            s.certified_height,
                        )
                    })
                })
                .collect();
            let pending_count = self.workload.get_pending_count();
            return Err(Violation::NoProgress(format!(
                "{pending_count} bundles are pending; (phase, round, finalized, executed, certified) = {states:?}"
            )));
        }
        Ok(is_complete)
    }
}
