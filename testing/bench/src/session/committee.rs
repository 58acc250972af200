//! Replaces one honest validator and adds another while the load runs.

use std::{fmt, net::SocketAddr, time::Duration};

use anyhow::{Context, Result, bail};
use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use pelham_client::{Client, ReadOptions, TransferResult};
use pelham_config::ValidatorConfig;
use pelham_resharing::CommitteeClient;
use pelham_runtime::NewValidator;
use pelham_types::{
    Action, CommitteeProof, Genesis, Height, OPERATOR, Operation, Outcome, ProposedAction,
    RosterChange, Seat, SeatAddresses, TransferId, ValidatorIndex,
};
use serde::Serialize;

use crate::{
    deployment::Deployment,
    fleet::Fleet,
    load::{Answer, Verdict},
    system::{get_time_until, get_unix_us},
};

const STEP_TIMEOUT: Duration = Duration::from_secs(10);

/// The course of a committee change. Times count from the start of the load.
#[derive(Clone, Debug, Serialize, BorshSerialize, BorshDeserialize)]
pub struct CommitteeChange {
    pub resharing_ms: u64,
    pub confirmation_count: usize,
    pub activated_at_ms: u64,
    pub plan_height: Height,
    pub boundary_height: Height,
    /// The receipts above the boundary.
    pub new_epoch_receipt_count: usize,
    /// From the activation's receipt to the first one above the boundary.
    pub handover_gap_ms: u64,
    /// The longest time in the run in which no client got a receipt for a new highest height.
    pub max_certificate_gap_ms: u64,
}

/// Starts the new validators, and changes the committee `delay_us` after `start_us`.
pub async fn change_committee(
    deployment: &Deployment,
    fleet: &Mutex<Fleet>,
    start_us: u64,
    delay_us: u64,
) -> Result<CommitteeChange> {
    let (cluster, network) = (&deployment.cluster, deployment.get_network());
    let replaced = deployment.honest.iter().last().context("no validator is honest")?;
    let added = network.bounds.validator_count as ValidatorIndex;
    let create_seat =
        |index| anyhow::Ok((index, Some(create_validator(deployment, index, replaced)?.into())));
    let seats = vec![create_seat(replaced)?, create_seat(added)?];
    fleet.lock().start_candidates(replaced, added)?;
    let client = cluster.create_client(OPERATOR)?;
    tokio::time::sleep(get_time_until(start_us + delay_us)).await;

    let Genesis { byzantine_count, silenced_count, .. } = network.genesis;
    let change = RosterChange { epoch_number: 1, seats, byzantine_count, silenced_count };
    let min_height = apply_operation(&client, Operation::PlanCommittee(change)).await?;
    let certified = client.fetch_configuration(ReadOptions { validator: None, min_height }).await?;
    let (key, planned_at_us) = (cluster.load_credentials(OPERATOR)?.key, get_unix_us());
    let coordinator = CommitteeClient::new(cluster.get_network().clone(), key.get_current());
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
        activated_at_ms: (get_unix_us() - start_us) / 1000,
        plan_height: min_height,
        boundary_height,
        new_epoch_receipt_count: 0,
        handover_gap_ms: 0,
        max_certificate_gap_ms: 0,
    })
}

/// Returns the height at which `operation` was applied.
async fn apply_operation(client: &Client, operation: Operation) -> Result<Height> {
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

/// Creates a validator for seat `index` on the IP address of validator `host`, so that the same
/// firewall rules apply to it.
fn create_validator(
    deployment: &Deployment,
    index: ValidatorIndex,
    host: ValidatorIndex,
) -> Result<Seat> {
    let ip = deployment.addresses[usize::from(host)];
    let bind_port = || std::net::TcpListener::bind((ip, 0));
    let [mesh, service, status] =
        [bind_port()?, bind_port()?, bind_port()?].map(|it| it.local_addr());
    let status_address: Option<SocketAddr> = Some(status?);
    let addresses =
        SeatAddresses { mesh_address: mesh?.to_string(), service_address: service?.to_string() };
    let directory = deployment.directory.join(format!("new-validator-{index}"));
    let validator =
        NewValidator { index, name: format!("New validator {index}"), addresses, status_address };
    let seat = validator.create_files(&directory, deployment.get_network())?;
    ValidatorConfig::load(&directory.join("validator.toml"))?
        .save(&deployment.cluster.get_validator_config_file(index))?;
    Ok(seat)
}

impl CommitteeChange {
    pub fn measure_gaps(&mut self, answers: &[Answer]) {
        let receipts = answers.iter().filter(|answer| !matches!(answer.verdict, Verdict::Unknown));
        let mut receipts = Vec::from_iter(receipts.map(|it| (it.answered_at_us / 1000, it.height)));
        receipts.sort_unstable();
        let mut new_receipts = receipts.iter().filter(|(_, height)| *height > self.boundary_height);
        self.new_epoch_receipt_count = new_receipts.clone().count();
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
            "committee   {} confirmed in {} ms; handover at {} ms took {} ms, {} receipts since; longest gap {} ms",
            self.confirmation_count,
            self.resharing_ms,
            self.activated_at_ms,
            self.handover_gap_ms,
            self.new_epoch_receipt_count,
            self.max_certificate_gap_ms
        )
    }
}
