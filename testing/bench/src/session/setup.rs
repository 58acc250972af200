//! Turns the options into a workload and a running fleet.

use std::{path::Path, sync::Arc};

use anyhow::{Result, ensure};
use futures_util::future::try_join_all;
use pelham_types::{AccountId, Height, MemberSet, OPERATOR, Operation, ValidatorIndex};

use super::committee::apply_operation;
use crate::{
    attack::Schedule,
    child::{Behavior, Misbehavior},
    deployment::Deployment,
    faults::{Action, Script},
    fleet::{Fleet, FleetState},
    load::MIN_MESSAGE_BYTES,
    options::{AttackerKind, Interface, Scenario, SilenceMethod},
    probe::ProbeRole,
    stages::{compute_sample_interval, get_event_file},
    system::Firewall,
    workload::{GeneratedLoad, Shard, Trace, Workload},
};

/// The operations that fit in an idle gateway's first batches.
const OPERATIONS_PER_CLIENT: usize = 3;

pub fn build_workload(
    scenario: &Scenario,
    deployment: &Deployment,
    shard: Shard,
) -> Result<Workload> {
    let member_count = deployment.addresses.len();
    if let Some(path) = &scenario.load.trace {
        return Ok(Workload::Replayed(Trace::read(path, member_count, shard)?));
    }
    let mut currencies: Vec<_> =
        deployment.opening_balances.iter().map(|row| row.currency).collect();
    currencies.sort_unstable();
    currencies.dedup();
    let shape = scenario.load.shape.clone();
    ensure!(
        shape.rate.checked_mul(shape.duration).is_some(),
        "--rate times --duration exceeds 2^32 transfers"
    );
    Ok(Workload::Generated(GeneratedLoad::new(
        shape,
        scenario.seed,
        shard,
        member_count,
        currencies,
    )))
}

/// Applies the limits of `--rate-limits`, and returns the height of each operation.
pub async fn set_rate_limits(scenario: &Scenario, deployment: &Deployment) -> Result<Vec<Height>> {
    let workload = build_workload(scenario, deployment, Shard::WHOLE)?;
    let mut transfer_counts = vec![0; deployment.addresses.len()];
    for index in 0..workload.get_submission_count() {
        transfer_counts[usize::from(workload.get_submission(index).debtor)] += 1;
    }
    // A client sends all operations to its first gateway, which seals about one a round.
    let clients = (0..transfer_counts.len().div_ceil(OPERATIONS_PER_CLIENT))
        .map(|_| deployment.cluster.create_client(OPERATOR))
        .collect::<Result<Vec<_>, _>>()?;
    let set_limit = |(member, transfer_count): (u16, u64)| {
        let client = &clients[usize::from(member) / OPERATIONS_PER_CLIENT];
        let rate = 2 * transfer_count * 1_000_000 / workload.get_duration_us().max(1);
        let (member, max_transfers_per_second) = (AccountId(member), Some(rate.max(100) as u32));
        apply_operation(client, Operation::SetRateLimit { member, max_transfers_per_second })
    };
    try_join_all((0..).zip(transfer_counts).map(set_limit)).await
}

/// Fails if the interface cannot send a submission of `workload`.
pub fn check_interface(scenario: &Scenario, workload: &Workload) -> Result<()> {
    let is_linked = |index| workload.get_submission(index).terms.leg_kind.is_some();
    ensure!(
        (scenario.load.interface == Interface::Library && scenario.load.split_rate.is_none())
            || !(0..workload.get_submission_count()).any(is_linked),
        "a trace with links needs --interface library, and no --split-rate"
    );
    ensure!(
        scenario.load.interface == Interface::Library || scenario.load.shape.accounts.is_none(),
        "--accounts needs --interface library"
    );
    let is_long_enough = |index| workload.get_submission(index).payload_bytes >= MIN_MESSAGE_BYTES;
    ensure!(
        scenario.load.interface == Interface::Library
            || (0..workload.get_submission_count()).all(is_long_enough),
        "--interface iso20022 needs payloads of at least {MIN_MESSAGE_BYTES} bytes"
    );
    Ok(())
}

/// Starts the local validators. They report to the FIFO `probe_path` if the scenario needs it.
pub fn start_fleet(
    scenario: &Scenario,
    deployment: &Arc<Deployment>,
    script: &Script,
    probe_path: &Path,
    fsync_table_file: &Path,
    stage_directory: &Path,
) -> Result<Fleet> {
    let attack = &scenario.attack;
    let has_insider =
        attack.attacker == Some(AttackerKind::Insider) && deployment.is_whole_cluster();
    ensure!(!has_insider || attack.byzantine > 0, "--attacker insider needs --byzantine 1 or more");
    let (firewall, method) = prepare_silencing(scenario, deployment, script)?;
    let faulty_disks = script.collect_subjects(&[Action::PowerLoss, Action::FullDisk]);
    let faulty_clocks = script.collect_subjects(&[Action::Skew]);
    let sample_interval = compute_sample_interval(scenario.load.shape.rate);
    let build_behavior = |index: ValidatorIndex| {
        let honest_count = deployment.honest.len();
        let (misbehavior, role) = if deployment.honest.contains(index) {
            let leak = attack.control.map(|control| Misbehavior::Leaky { control, honest_count });
            (leak, attack.needs_probes().then_some(ProbeRole::Honest))
        } else {
            let (strategy, seed) = (attack.strategy, scenario.seed);
            let partially_cut = collect_partially_cut(deployment).iter().collect();
            let role = has_insider.then_some(ProbeRole::Insider { honest_count });
            (Some(Misbehavior::Byzantine { strategy, honest_count, seed, partially_cut }), role)
        };
        Behavior {
            cluster_directory: deployment.directory.clone(),
            index,
            fsync_table_file: fsync_table_file.into(),
            misbehavior,
            probe: role.map(|role| (probe_path.into(), role)),
            stages: deployment
                .honest
                .contains(index)
                .then(|| (get_event_file(stage_directory, index), sample_interval)),
            has_faulty_disk: faulty_disks.contains(index),
            has_faulty_clock: faulty_clocks.contains(index),
            has_initial_ids: deployment.has_initial_ids,
            is_non_holder: scenario.payload_loss.non_holders.is_some_and(|x| x.contains(index)),
        }
    };
    let state = FleetState::new(deployment.honest, deployment.silenced_count, method);
    Fleet::start(deployment.clone(), state, firewall, build_behavior)
}

fn collect_partially_cut(deployment: &Deployment) -> MemberSet {
    deployment.schedule.as_ref().map(Schedule::collect_partially_cut).unwrap_or_default()
}

/// Installs the firewall, and returns how the attacker silences. A run that needs only the
/// firewall's traffic counters goes on without it.
fn prepare_silencing(
    Scenario { attack, impairment, .. }: &Scenario,
    deployment: &Deployment,
    script: &Script,
) -> Result<(Option<Firewall>, SilenceMethod)> {
    let method = attack.silence_by.unwrap_or(SilenceMethod::Cut);
    let cuts_links = !collect_partially_cut(deployment).is_empty();
    ensure!(
        !cuts_links || method == SilenceMethod::Cut,
        "--silence-by pause cannot cut single links"
    );
    let is_required = script.needs_firewall()
        || cuts_links
        || attack.silence_by == Some(SilenceMethod::Cut)
        || deployment.link_delay_ms.or(impairment.impair_delay_ms).is_some();
    match deployment.install_firewall(impairment.impair_delay_ms) {
        Ok(firewall) => Ok((Some(firewall), method)),
        Err(error) if is_required => Err(error),
        Err(error) => {
            if attack.attacker.is_some() && method == SilenceMethod::Cut {
                eprintln!("warning: the attacker pauses instead of cutting off: {error:#}");
            }
            Ok((None, SilenceMethod::Pause))
        }
    }
}
