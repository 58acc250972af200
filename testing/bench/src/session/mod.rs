//! One machine's part of a run: start, fund, load and attack, drain, check, stop.

mod accounts;
mod committee;
mod meter;
mod payload_loss;
mod setup;

use std::{
    collections::BTreeMap,
    fs,
    num::NonZeroUsize,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    thread::{self, Scope, ScopedJoinHandle},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use pelham_cluster::Funding;
use pelham_types::{AccountId, Height, MemberSet, ValidatorIndex};
use tokio::runtime::{Builder, Runtime};

pub use self::committee::{ChangeKind, CommitteeChange};
use crate::{
    attack::{Attack, Schedule},
    check::{Checker, Findings},
    clock_sync::ClockSync,
    deployment::Deployment,
    faults::{Action, FaultRunner, Restart, Script},
    fleet::Fleet,
    health::{FsyncTable, MachineHealth, monitor_machine},
    leak::RoundLog,
    load::{
        Answer, Clients, CreditorSummary, Flood, Load, LoadSummary, ReadSummary, Readers,
        RunningLoad, Watchers, write_outcomes,
    },
    options::{Interface, Scenario},
    probe::listen_for_events,
    record::{Record, Resources, RunSetup},
    stages::{self, EventSource, Sampling, StageSummary},
    statistics::Counters,
    system::{Filter, Firewall, get_local_unix_us, get_time_until, get_unix_us},
    trends::Sampler,
    workload::{Shard, Split, Workload},
};

const START_TIMEOUT: Duration = Duration::from_secs(120);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
/// The time between fixing the start of the load and that start.
const START_DELAY_US: u64 = 300_000;
const PROGRESS_INTERVAL_US: u64 = 5_000_000;

/// When a session's phases end. Separate machines need fixed times, as they do not communicate.
#[derive(Clone, Copy, Debug)]
pub struct Timeline {
    /// The Unix time at which the load starts. By default it starts when the cluster is ready.
    pub start_us: Option<u64>,
    /// The longest wait for receipts after the load and the faults.
    pub drain_timeout_us: u64,
    /// How long the validators keep serving the other machines after the drain timeout.
    pub linger_us: u64,
}

struct Session<'a> {
    scenario: &'a Scenario,
    deployment: Arc<Deployment>,
    timeline: Timeline,
    directory: &'a Path,
    workload: Arc<Workload>,
    script: Script,
    clients: Arc<Clients>,
    flood: Flood,
    fsyncs: FsyncTable,
    clock_sync: Option<ClockSync>,
    fleet: Mutex<Fleet>,
    sampler: Option<Mutex<Sampler>>,
    runtime: &'a Runtime,
}

/// The results of the load and the drain.
struct Measurement {
    answers: Vec<Answer>,
    drained_at_us: u64,
    reads: ReadSummary,
    deliveries: BTreeMap<AccountId, CreditorSummary>,
    flood_counters: Counters,
    resources: Resources,
    rounds: Option<RoundLog>,
    restarts: Vec<Restart>,
    committee_change: Option<CommitteeChange>,
    health: MachineHealth,
}

/// Runs the local validators of `deployment` through `scenario`. `directory` is for temporary files.
pub fn run_session(
    scenario: &Scenario,
    deployment: Deployment,
    timeline: Timeline,
    directory: &Path,
) -> Result<Record> {
    pelham_runtime::raise_descriptor_limit();
    let deployment = Arc::new(deployment);
    let first_local = deployment.local.iter().next().unwrap_or(ValidatorIndex(0));
    let start_clock_sync = |start_us| ClockSync::start(&deployment, first_local, start_us);
    let clock_sync = timeline.start_us.map(start_clock_sync).transpose()?;
    let fsync_table_file = directory.join("fsyncs");
    let fsyncs = FsyncTable::open(&fsync_table_file)?;
    let runtime = build_runtime(scenario, &deployment)?;
    let _context = runtime.enter();
    let creditors = Watchers::collect_creditors(deployment.addresses.len(), scenario.load.watchers);
    let whole_load = setup::build_workload(scenario, &deployment, Shard::WHOLE)?;
    let counts = (deployment.addresses.len(), deployment.honest.len());
    let split = Arc::new(Split::new(&whole_load, counts, scenario.load.split_rate));
    let shard = deployment.get_shard(&split);
    let workload = Arc::new(setup::build_workload(scenario, &deployment, shard)?);
    setup::check_interface(scenario, &workload)?;
    let flood = Flood::new(scenario, &deployment)?;
    let read_script = |path: &Path| Script::read(path, deployment.addresses.len());
    let script =
        scenario.attack.faults.as_deref().map(read_script).transpose()?.unwrap_or_default();
    let probe_path = directory.join("probes.fifo");
    let create_attack = || Attack::new(scenario, &deployment, listen_for_events(&probe_path)?);
    let attack = scenario.attack.needs_probes().then(create_attack).transpose()?;
    let clients = Arc::new(Clients::create(&deployment, &scenario.load, &split)?);
    let watchers =
        Watchers::new(clients.list_partitions(creditors), flood.excluded_banks, &whole_load);
    let fleet = Mutex::new(setup::start_fleet(
        scenario,
        &deployment,
        &script,
        &probe_path,
        &fsync_table_file,
        directory,
    )?);
    let session = Session {
        scenario,
        deployment,
        timeline,
        directory,
        workload,
        script,
        clients,
        flood,
        fsyncs,
        clock_sync,
        fleet,
        sampler: Sampler::create(&scenario.long_run)?.map(Mutex::new),
        runtime: &runtime,
    };
    let result = session.run_phases(attack, watchers);
    session.save_logs()?;
    result
}

impl Session<'_> {
    fn run_phases(&self, attack: Option<Attack>, watchers: Watchers) -> Result<Record> {
        let (load, launched_at_ms) = (
            Load::new(self.workload.clone(), &self.clients, self.scenario.load.shed),
            get_unix_us() / 1000,
        );
        let (mut operation_heights, mut account_counts) = (Vec::new(), Vec::new());
        let start_us = self.prepare_cluster(&mut operation_heights, &mut account_counts)?;
        let Measurement {
            answers,
            drained_at_us,
            reads,
            deliveries,
            flood_counters,
            mut resources,
            rounds,
            restarts,
            committee_change,
            health,
        } = self.measure_load(load, attack, watchers, start_us)?;
        operation_heights
            .extend(committee_change.iter().flat_map(|it| [it.plan_height, it.boundary_height]));
        let checker = Checker {
            deployment: &self.deployment,
            clients: &self.clients,
            reader: self.clients.get_client(AccountId::from_genesis_validator(
                self.deployment.local.iter().next().unwrap_or(ValidatorIndex(0)),
            )),
            workload: &self.workload,
            answers: &answers,
            earliest_submission_ms: launched_at_ms,
            operation_heights,
            account_counts,
            wiped: self.script.collect_subjects(&[Action::Wipe]),
        };
        let mut findings = self.check_ledger(&checker)?;
        if let Some(path) = &self.scenario.outcomes {
            write_outcomes(path, &self.workload, &answers)?;
        }
        self.wait_for_other_machines(start_us);
        resources.update_peak_memory(&self.fleet);
        let max_silenced_count = self.fleet.lock().get_max_silenced_count();
        let stages = self.summarize_stages(&answers, start_us, drained_at_us);
        self.check_payload_loss(&checker, &mut findings)?;
        let crashes = self.fleet.lock().kill_all();
        crashes.into_iter().for_each(|crash| findings.violations.add_message(crash));
        let all: MemberSet = self.deployment.get_network().bounds.iter_members().collect();
        let summarize_load =
            |debtors| LoadSummary::new(&self.workload, &answers, debtors, drained_at_us - start_us);
        let load = summarize_load(all.subtract(&self.flood.excluded_banks));
        self.sampler.iter().try_for_each(|sampler| sampler.lock().write_plot(&load))?;
        Ok(Record {
            setup: self.describe_setup(start_us),
            validators: self.deployment.local,
            load,
            stages,
            flooding_bank_load: summarize_load(self.flood.excluded_banks),
            deliveries,
            reads,
            flood_counters,
            client_counters: self.clients.collect_counters(),
            rounds,
            max_silenced_count,
            restarts,
            committee_change,
            resources,
            machines: self.deployment.local.iter().take(1).zip([health]).collect(),
            findings,
        })
    }

    /// Waits for the validators, funds the members, and returns the start time of the load.
    /// Adds the height of each operation that it applies to `operation_heights`, and each new number
    /// of accounts to `account_counts`.
    fn prepare_cluster(
        &self,
        operation_heights: &mut Vec<Height>,
        account_counts: &mut Vec<(Height, usize)>,
    ) -> Result<u64> {
        let Deployment { cluster, opening_balances, honest, local, .. } = &*self.deployment;
        let get_timeout = |default| self.timeline.start_us.map_or(default, get_time_until);
        if self.deployment.is_auditor() {
            eprintln!("starting {} validators", self.deployment.addresses.len());
            (cluster.wait_until_ready(honest.intersect(local).iter(), get_timeout(START_TIMEOUT)))
                .context(
                    "the cluster was not ready for the load (--logs DIR keeps the log files)",
                )?;
            let fundings: Vec<_> = (opening_balances.iter().filter(|row| row.balance > 0))
                .map(|row| Funding {
                    member: row.member,
                    currency: row.currency,
                    amount: row.balance,
                })
                .collect();
            self.runtime.block_on(cluster.fund_accounts(&fundings))?;
            let accounts = accounts::prepare_accounts(&self.scenario.load.shape, &self.deployment);
            *account_counts = self.runtime.block_on(accounts)?;
            operation_heights.extend(account_counts.iter().map(|(height, _)| *height));
            if self.scenario.flood.rate_limits {
                let limits = setup::set_rate_limits(self.scenario, &self.deployment);
                operation_heights.extend(self.runtime.block_on(limits)?);
            }
        }
        let debtors = self.workload.list_debtors();
        let account_count = self.scenario.load.shape.accounts.unwrap_or(0).into();
        let timeout =
            get_timeout(CONNECT_TIMEOUT).saturating_sub(Duration::from_micros(START_DELAY_US));
        let connections = tokio::time::timeout(
            timeout,
            self.clients.wait_until_connected(&debtors, account_count),
        );
        if self.runtime.block_on(connections).is_err() {
            eprintln!("warning: the load starts although a client has no gateway yet");
        }
        let start_us = self.timeline.start_us.unwrap_or(get_unix_us() + START_DELAY_US);
        ensure!(
            start_us > get_unix_us(),
            "the cluster was not ready in time; pass a later --start-at"
        );
        Ok(start_us)
    }

    /// Runs the load, the attacker and the faults, each on threads of its own.
    fn measure_load(
        &self,
        load: Load,
        attack: Option<Attack>,
        mut watchers: Watchers,
        start_us: u64,
    ) -> Result<Measurement> {
        let (is_stopped, faults) =
            (&AtomicBool::new(false), &FaultRunner::new(&self.deployment, &self.fleet));
        let (fleet, script) = (&self.fleet, &self.script);
        let flood_start_us = start_us + u64::from(self.scenario.flood.flood_from) * 1_000_000;
        let flood = self.flood.start(&self.deployment, &self.clients, flood_start_us)?;
        thread::scope(|scope| {
            let run_attack =
                move |attack: Attack| attack.run_until_stopped(fleet, start_us, is_stopped);
            let attacker =
                spawn_thread(scope, "attacker", move || attack.map(run_attack).transpose());
            let script = spawn_thread(scope, "faults", move || faults.run_script(script, start_us));
            let restarts = spawn_thread(scope, "restarts", || faults.watch_restarts(is_stopped));
            let (schedule, impairment) =
                (self.deployment.schedule.as_ref(), &self.scenario.impairment);
            let apply_moves =
                move |schedule: &Schedule| schedule.apply_moves(fleet, start_us, is_stopped);
            let moves =
                spawn_thread(scope, "schedule", move || schedule.map(apply_moves).transpose());
            let subjects =
                impairment.collect_subjects(&self.deployment).intersect(&self.deployment.local);
            let impairer = spawn_thread(scope, "impairment", move || {
                impairment.impair_validators(subjects, (fleet, &self.fsyncs), start_us, is_stopped)
            });
            let monitor = spawn_thread(scope, "health", move || {
                monitor_machine(&self.fsyncs, start_us, self.workload.get_duration_us())
            });
            let change_committee = move |delay_s| {
                let delay_us = u64::from(delay_s) * 1_000_000;
                self.runtime.block_on(committee::change_committee(
                    &self.deployment,
                    fleet,
                    start_us,
                    delay_us,
                    self.scenario.attack.committee_change_kind,
                ))
            };
            let operator = spawn_thread(scope, "operator", move || {
                self.scenario.attack.committee_change.map(change_committee).transpose()
            });
            let (load, readers) =
                (load.start(&self.clients, start_us), self.start_readers(start_us));
            watchers.start_streams(&self.clients, start_us);
            let resources = self.meter_load(&load, start_us);
            let flood_counters = flood.finish_flood();
            let script_result = join_thread(script);
            let deadline_us = self.get_drain_deadline_us(start_us);
            let answers = self.runtime.block_on(load.drain_answers(deadline_us));
            let drained_at_us = get_unix_us();
            watchers.cancel_uncertified(&self.workload, &answers);
            let deliveries =
                self.runtime.block_on(watchers.drain_deliveries(start_us, deadline_us));
            is_stopped.store(true, Ordering::Relaxed);
            script_result?;
            let mut committee_change =
                join_thread(operator).context("the committee change failed")?;
            committee_change.iter_mut().for_each(|change| change.record_receipts(&answers));
            join_thread(impairer)?;
            let health = MachineHealth {
                move_delays: join_thread(moves)?.unwrap_or_default(),
                clock_error_us: self.clock_sync.as_ref().and_then(ClockSync::get_error_us),
                delay_overflow_count: fleet
                    .lock()
                    .get_firewall()
                    .map_or(0, Firewall::get_delay_overflow_count),
                ..join_thread(monitor)
            };
            let (rounds, restarts) = (join_thread(attacker)?, join_thread(restarts)?);
            Ok(Measurement {
                answers,
                drained_at_us,
                reads: readers.finish_reads(),
                deliveries,
                flood_counters,
                resources,
                rounds,
                restarts,
                committee_change,
                health,
            })
        })
    }

    fn start_readers(&self, start_us: u64) -> Readers {
        let mut readers = Readers::default();
        let rate =
            f64::from(self.scenario.load.lookup_rate) / self.deployment.count_machines() as f64;
        readers.start_lookups(self.clients.clone(), self.workload.clone(), rate, start_us);
        readers
    }

    /// Prints the progress until the load ends, and returns the resources that it used.
    fn meter_load(&self, load: &RunningLoad, start_us: u64) -> Resources {
        let (duration_us, total_count) =
            (self.workload.get_duration_us(), self.workload.get_submission_count());
        thread::sleep(get_time_until(start_us));
        let before = meter::read_resources(&self.deployment, &self.fleet);
        for interval in 1..=duration_us.div_ceil(PROGRESS_INTERVAL_US) {
            let elapsed_us = duration_us.min(interval * PROGRESS_INTERVAL_US);
            thread::sleep(get_time_until(start_us + elapsed_us));
            let answered_count = total_count - load.get_pending_count();
            eprintln!(
                "{:>4} s: {answered_count} of {total_count} answered",
                elapsed_us / 1_000_000
            );
            if let Some(sampler) = &self.sampler {
                sampler.lock().record_samples(
                    elapsed_us / 1_000_000,
                    &self.deployment,
                    &self.fleet,
                );
            }
        }
        let mut resources = meter::read_resources(&self.deployment, &self.fleet);
        resources.subtract_earlier(&before);
        resources
    }

    /// Ends all pauses and cut-offs, and checks the validators that are running.
    fn check_ledger(&self, checker: &Checker<'_>) -> Result<Findings> {
        let honest = self.deployment.honest;
        let mut fleet = self.fleet.lock();
        fleet.change_state(|state| {
            (state.targets, state.paused, state.filter) =
                (Vec::new(), MemberSet::default(), Filter::default());
            // Payloads can be read back only while enough validators run.
            if state.killed.intersect(&honest).len()
                > self.deployment.get_network().bounds.silenced_count
            {
                state.killed = MemberSet::default();
            }
        })?;
        let validators = fleet.collect_running().intersect(&honest);
        drop(fleet);
        if !self.deployment.is_whole_cluster() && self.deployment.is_auditor() {
            // The replay must cover the transfers that other machines are still waiting for.
            let start_us = self.timeline.start_us.unwrap_or(0);
            thread::sleep(get_time_until(self.get_drain_deadline_us(start_us)));
        }
        eprintln!("checking the ledger");
        let mut findings = Findings::default();
        let timeout = self.timeline.start_us.map_or(Duration::MAX, |start_us| {
            get_time_until(self.get_drain_deadline_us(start_us) + self.timeline.linger_us)
        });
        let checks = tokio::time::timeout(timeout, checker.run_checks(validators, &mut findings));
        if self.runtime.block_on(checks).is_err() {
            // A validator that has not served its headers is lagging, which is no violation.
            if self.deployment.is_auditor() || findings.has_compared_headers() {
                let index = self.deployment.local.iter().next().unwrap_or(ValidatorIndex(0));
                let message = format!("machine {index} did not finish its checks within --linger");
                findings.violations.add_message(message);
            } else {
                findings.lagging_validators.extend(validators.iter());
            }
        }
        Ok(findings)
    }

    fn summarize_stages(
        &self,
        answers: &[Answer],
        start_us: u64,
        drained_at_us: u64,
    ) -> StageSummary {
        thread::sleep(get_time_until(drained_at_us + stages::WRITE_DELAY_US));
        let Deployment { local, honest, addresses, .. } = &*self.deployment;
        let source = EventSource {
            directory: self.directory,
            start_us: start_us + get_local_unix_us() - get_unix_us(),
            sampling: Sampling {
                transfer_interval: stages::compute_sample_interval(self.scenario.load.shape.rate),
                validator_count: addresses.len(),
            },
            local: *local,
            honest: *honest,
            debtors: honest.subtract(&self.flood.excluded_banks),
            silence_changes: self.fleet.lock().list_silence_changes(start_us),
        };
        StageSummary::new(&source, &self.workload, answers)
    }

    /// Keeps the local validator running for the other machines' checks.
    fn wait_for_other_machines(&self, start_us: u64) {
        if !self.deployment.is_whole_cluster() {
            let end_us = self.get_drain_deadline_us(start_us) + self.timeline.linger_us;
            thread::sleep(get_time_until(end_us));
        }
    }

    fn get_drain_deadline_us(&self, start_us: u64) -> u64 {
        let last_fault_us = self.script.get_end_ms() * 1000;
        start_us
            + self.workload.get_duration_us().max(last_fault_us)
            + self.timeline.drain_timeout_us
    }

    fn describe_setup(&self, start_us: u64) -> RunSetup {
        let network = self.deployment.get_network();
        let (schedule, impairment) = (self.deployment.schedule.as_ref(), &self.scenario.impairment);
        let impaired = impairment.collect_subjects(&self.deployment).iter();
        let singled_out = impaired.filter(|_| !impairment.impair_all);
        let sends_flood = |&index: &ValidatorIndex| {
            let is_byzantine = !self.deployment.honest.contains(index);
            self.flood.banks.contains(index)
                || (is_byzantine && self.scenario.attack.strategy.sends_flood(index))
        };
        RunSetup {
            flood_sources: network.bounds.iter_members().filter(sends_flood).collect(),
            fixed_victims: schedule.map(Schedule::collect_fixed_victims).unwrap_or_default(),
            fault_subjects: self.script.collect_all_subjects().iter().chain(singled_out).collect(),
            min_move_interval_us: schedule.and_then(Schedule::find_shortest_interval_us),
            impairment_interval_ms: impairment
                .impair_until_ms
                .map(|until_ms| [impairment.impair_from_ms, until_ms]),
            network_id: network.id,
            start_us,
            validator_count: network.bounds.validator_count,
            quorum: network.bounds.quorum,
            byzantine_count: self.scenario.attack.byzantine,
            silenced_count: self.deployment.silenced_count,
            flooding_banks: self.flood.excluded_banks,
            tick_ms: network.genesis.timing.tick_ms,
        }
    }

    fn save_logs(&self) -> Result<()> {
        let Some(directory) = &self.scenario.logs else { return Ok(()) };
        let copy_log = |index| {
            let target = directory.join(format!("validator-{index}.log"));
            fs::copy(self.deployment.cluster.get_log_file(index), target).map(drop)
        };
        (fs::create_dir_all(directory)
            .and_then(|()| self.deployment.local.iter().try_for_each(copy_log)))
        .with_context(|| format!("cannot copy the logs to {}", directory.display()))
    }
}

/// What `docs/operations/validator.md` sets for a client on its validator's machine. If that machine is
/// saturated, a slower validator makes rounds longer and cheaper, but a slower client falls behind.
const CLIENT_NICENESS: i32 = -10;

fn build_runtime(scenario: &Scenario, deployment: &Deployment) -> Result<Runtime> {
    let core_count = thread::available_parallelism().map_or(1, NonZeroUsize::get);
    // `pelham connector` has a thread for each core.
    let has_own_machine = deployment.local.len() == 1;
    let uses_all_cores = has_own_machine || scenario.load.interface != Interface::Library;
    let default_count = if uses_all_cores { core_count } else { core_count.div_ceil(4) };
    let thread_count = scenario.tuning.client_threads.map_or(default_count, usize::from);
    // A Byzantine validator that generates junk would starve its bank's client, which stays honest.
    let is_byzantine = deployment.local.intersect(&deployment.honest).is_empty();
    let set_priority = move || match is_byzantine {
        true => crate::system::raise_thread_priority(),
        false => crate::system::set_thread_niceness(CLIENT_NICENESS),
    };
    Ok(Builder::new_multi_thread()
        .on_thread_start(set_priority)
        .worker_threads(thread_count)
        .thread_name("clients")
        .enable_all()
        .build()?)
}

fn spawn_thread<'scope, T: Send + 'scope>(
    scope: &'scope Scope<'scope, '_>,
    name: &str,
    run: impl FnOnce() -> T + Send + 'scope,
) -> ScopedJoinHandle<'scope, T> {
    thread::Builder::new()
        .name(name.into())
        .spawn_scoped(scope, run)
        .expect("a thread can be created")
}

fn join_thread<T>(handle: ScopedJoinHandle<'_, T>) -> T {
    handle.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}
