//! Changes the committee while the load runs.

use std::{collections::BTreeMap, fmt, net::SocketAddr, time::Duration};

use anyhow::{Context, Result, bail};
use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use pelham_client::{Client, ReadOptions, TransferResult};
use pelham_config::ValidatorConfig;
use pelham_resharing::CommitteeClient;
use pelham_runtime::{NewValidator, prepare_key_rotation};
use pelham_types::{
    Action, CommitteeProof, Genesis, Height, OPERATOR, Operation, Outcome, ProposedAction,
    TransferId, ValidatorAddresses, ValidatorIndex, ValidatorInfo, ValidatorSetChange,
};
use serde::Serialize;

use crate::{
    deployment::Deployment,
    fleet::Fleet,
    load::{Answer, Verdict},
    system::{get_time_until, get_unix_us},
};

const STEP_TIMEOUT: Duration = Duration::from_secs(10);

/// What happens to the last honest validator.
#[derive(Clone, Copy, Debug, Default, clap::ValueEnum)]
pub enum ChangeKind {
    /// A new process on its machine replaces the last honest validator. `run` also adds a validator
    #[default]
    Replace,
    /// The last honest validator rotates its keys
    RotateKeys,
    /// Nothing
    Refresh,
}

/// The course of a committee change. Times count from the start of the load.
#[derive(Clone, Debug, Default, Serialize, BorshSerialize, BorshDeserialize)]
pub struct CommitteeChange {
    pub resharing_ms: u64,
    pub confirmation_count: usize,
    /// The planned validators that got no share in the resharing.
    pub left_out_count: usize,
    pub activated_at_ms: u64,
    pub plan_height: Height,
    pub boundary_height: Height,
    /// The receipts above the boundary.
    pub new_epoch_receipt_count: usize,
    /// From the activation's receipt to the first one above the boundary.
    pub handover_gap_ms: u64,
    /// The longest time in the run in which no client got a receipt for a new highest height.
    pub max_certificate_gap_ms: u64,
    /// The time of each height's first receipt, and its number of receipts.
    #[serde(skip)]
    receipts: BTreeMap<Height, (u64, usize)>,
}

/// On the auditor's machine, changes the committee `delay_us` after `start_us`.
pub async fn change_committee(
    deployment: &Deployment,
    fleet: &Mutex<Fleet>,
    start_us: u64,
    delay_us: u64,
    kind: ChangeKind,
) -> Result<CommitteeChange> {
    if !deployment.is_auditor() {
        return Ok(CommitteeChange::default());
    }
    let (cluster, network) = (&deployment.cluster, deployment.get_network());
    let replaced = deployment.honest.iter().last().context("no validator is honest")?;
    let validators = match kind {
        ChangeKind::Replace => {
            let added = deployment
                .is_whole_cluster()
                .then_some(ValidatorIndex::from_position(network.bounds.validator_count));
            let indexes = Vec::from_iter([replaced].into_iter().chain(added));
            let create_validator_info =
                |&index| Ok((index, Some(create_validator(deployment, index, replaced)?.into())));
            let validators = indexes.iter().map(create_validator_info).collect::<Result<_>>()?;
            fleet.lock().start_candidates(replaced, &indexes)?;
            validators
        }
        ChangeKind::RotateKeys => {
            let config = ValidatorConfig::load(&cluster.get_validator_config_file(replaced))?;
            let validator_info =
                ValidatorInfo { name: "Rotated".into(), ..prepare_key_rotation(&config)?.1 };
            vec![(replaced, Some(validator_info.into()))]
        }
        ChangeKind::Refresh => Vec::new(),
    };
    let client = cluster.create_client(OPERATOR)?;
    tokio::time::sleep(get_time_until(start_us + delay_us)).await;

    let Genesis { byzantine_count, silenced_count, .. } = network.genesis;
    let change =
        ValidatorSetChange { epoch_number: 1, validators, byzantine_count, silenced_count };
    let min_height = apply_operation(&client, Operation::PlanCommittee(change)).await?;
    let certified = client.fetch_configuration(ReadOptions { validator: None, min_height }).await?;
    let planned_count = certified
        .configuration
        .committee
        .plan
        .iter()
        .flat_map(|plan| plan.validator_set.iter_validators())
        .count();
    let planned_at_us = get_unix_us();
    let coordinator = CommitteeClient::new(cluster.get_network().clone(), client.get_signer());
    let result =
        coordinator.reshare_key(CommitteeProof::from_configuration(certified), STEP_TIMEOUT);
    let (activation, _) = result.await.context("the plan is gone")??;
    let (resharing_us, confirmation_count) =
        (get_unix_us() - planned_at_us, activation.confirmations.len());
    let boundary_height =
        apply_operation(&client, Operation::ActivateCommittee(activation)).await?;
    fleet.lock().adopt_replacement(replaced);
    Ok(CommitteeChange {
        resharing_ms: resharing_us / 1000,
        confirmation_count,
        left_out_count: planned_count - confirmation_count,
        activated_at_ms: (get_unix_us() - start_us) / 1000,
        plan_height: min_height,
        boundary_height,
        ..CommitteeChange::default()
    })
}

/// Returns the height at which `operation` was applied.
pub(super) async fn apply_operation(client: &Client, operation: Operation) -> Result<Height> {
    let (reference, action) = (TransferId::now_v7().to_string(), Action::Change(operation));
    let expires_at_ms = client.get_time_ms() + 60_000;
    let proposed = ProposedAction { reference, expires_at_ms, action, approvals: Vec::new() };
    match client.submit_action(&proposed).await {
        TransferResult::Certified(entry) if entry.get_outcome() == Outcome::Applied => {
            Ok(entry.get_header().height)
        }
        _ => bail!("operation {} was not applied", proposed.reference),
    }
}

/// Creates a validator for index `index` on the IP address of validator `host`, so that the same
/// firewall rules apply to it.
fn create_validator(
    deployment: &Deployment,
    index: ValidatorIndex,
    host: ValidatorIndex,
) -> Result<ValidatorInfo> {
    let ip = deployment.addresses[usize::from(host)];
    let bind_port = || std::net::TcpListener::bind((ip, 0));
    let [mesh, service, status] =
        [bind_port()?, bind_port()?, bind_port()?].map(|it| it.local_addr());
    let status_address: Option<SocketAddr> = Some(status?);
    let addresses = ValidatorAddresses {
        mesh_address: mesh?.to_string(),
        service_address: service?.to_string(),
    };
    let directory = deployment.directory.join(format!("new-validator-{index}"));
    let validator =
        NewValidator { index, name: format!("New validator {index}"), addresses, status_address };
    let validator_info = validator.create_files(&directory, deployment.get_network())?;
    ValidatorConfig::load(&directory.join("validator.toml"))?
        .save(&deployment.cluster.get_validator_config_file(index))?;
    Ok(validator_info)
}

impl CommitteeChange {
    pub fn record_receipts(&mut self, answers: &[Answer]) {
        let receipts = answers.iter().filter(|answer| !matches!(answer.verdict, Verdict::Unknown));
        self.add_receipts(receipts.map(|it| (it.height, (it.answered_at_us / 1000, 1))));
    }

    /// Adds the receipts of another machine. Only the auditor's has the other fields.
    pub fn merge_from(&mut self, mut other: Self) {
        if other.boundary_height > 0 {
            std::mem::swap(self, &mut other);
        }
        self.add_receipts(other.receipts);
    }

    fn add_receipts(&mut self, receipts: impl IntoIterator<Item = (Height, (u64, usize))>) {
        for (height, (at_ms, count)) in receipts {
            let (first_ms, total_count) = self.receipts.entry(height).or_insert((at_ms, 0));
            (*first_ms, *total_count) = (at_ms.min(*first_ms), *total_count + count);
        }
        let new_heights = self.receipts.range(self.boundary_height + 1..);
        self.new_epoch_receipt_count = new_heights.map(|(_, (_, count))| count).sum();
        let mut receipts =
            Vec::from_iter(self.receipts.iter().map(|(height, (at_ms, _))| (*at_ms, *height)));
        receipts.sort_unstable();
        let mut new_receipts = receipts.iter().filter(|(_, height)| *height > self.boundary_height);
        self.handover_gap_ms =
            new_receipts.next().map_or(0, |(at_ms, _)| at_ms.saturating_sub(self.activated_at_ms));
        receipts.dedup_by(|next, highest| next.1 <= highest.1);
        self.max_certificate_gap_ms =
            receipts.windows(2).map(|pair| pair[1].0 - pair[0].0).max().unwrap_or(0);
    }
}

impl fmt::Display for CommitteeChange {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            out,
            "committee   {} confirmed and {} left out in {} ms; handover at {} ms took {} ms, {} receipts since; longest gap {} ms",
            self.confirmation_count,
            self.left_out_count,
            self.resharing_ms,
            self.activated_at_ms,
            self.handover_gap_ms,
            self.new_epoch_receipt_count,
            self.max_certificate_gap_ms
        )
    }
}
