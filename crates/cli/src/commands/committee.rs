//! `pelham committee`: replaces, adds, removes and moves validators.

use std::{collections::BTreeMap, fmt, path::PathBuf, time::Duration};

use anyhow::{Context, ensure};
use pelham_client::{CertifiedEntry, ReadOptions};
use pelham_crypto::hash_value;
use pelham_resharing::CommitteeClient;
use pelham_types::{
    CommitteeProof, Network, OPERATOR, Operation, Outcome, TransferId, ValidatorIndex,
    ValidatorInfo, ValidatorSet, ValidatorSetChange, input::parse_transfer_id,
};
use serde::Serialize;

use super::validator_keys::{AddressArguments, ValidatorCard};
use crate::{
    exit::Exit,
    output::start_spinner,
    proposal::{OperatorArguments, find_entry},
    session::{ClientArguments, Session, convert_read_error},
};

#[derive(clap::Subcommand)]
pub enum Action {
    /// Show the current validators, and any planned ones.
    Show(ClientArguments),
    /// Plan the next committee. Where one operator key suffices, also activate it. Without options,
    /// the same validators get new shares.
    Change(ChangeArguments),
    /// Reshare the key to the planned committee, and hand the ledger over to it.
    Activate(ActivateArguments),
    /// Move a validator to other addresses, without a resharing.
    SetAddresses {
        /// The validator's index.
        #[arg(long)]
        index: ValidatorIndex,
        #[command(flatten)]
        addresses: AddressArguments,
        #[command(flatten)]
        operator: OperatorArguments,
    },
}

#[derive(clap::Args)]
pub struct ChangeArguments {
    /// Give a new or vacant index to the validator with this card.
    #[arg(long, value_name = "CARD")]
    add: Vec<PathBuf>,
    /// Give an occupied index to the validator, or the rotated keys, with this card.
    #[arg(long, value_name = "CARD")]
    replace: Vec<PathBuf>,
    /// Remove the validator at this index.
    #[arg(long, value_name = "INDEX")]
    remove: Vec<ValidatorIndex>,
    /// The new f [default: unchanged].
    #[arg(long, value_name = "COUNT")]
    byzantine_count: Option<u16>,
    /// The new k [default: unchanged].
    #[arg(long, value_name = "COUNT")]
    silenced_count: Option<u16>,
    #[command(flatten)]
    activation: ActivateArguments,
}

#[derive(clap::Args)]
pub struct ActivateArguments {
    /// A step of the resharing goes on without the remaining validators once none has replied for this long.
    #[arg(long, value_name = "SECONDS", default_value_t = 10, value_parser = clap::value_parser!(u64).range(1..=3600))]
    step_timeout: u64,
    #[command(flatten)]
    operator: OperatorArguments,
}

#[derive(Serialize)]
struct CommitteeReport {
    epoch: u32,
    first_height: u64,
    #[serde(rename = "roster")]
    validator_set: ValidatorSet,
    #[serde(rename = "planned_roster")]
    planned_validator_set: Option<ValidatorSet>,
}

pub async fn run(action: Action) -> anyhow::Result<Exit> {
    match action {
        Action::Show(client) => show_committee(&client.open_session().await?).await,
        Action::Change(arguments) => change_committee(&arguments).await,
        Action::Activate(arguments) => activate_plan(&arguments).await,
        Action::SetAddresses { index, addresses, operator } => {
            let session = operator.client.open_operator_session().await?;
            let (validator_key, addresses) =
                (get_validator(&session, index)?.validator_key, addresses.into());
            operator
                .run_operation(
                    &session,
                    Operation::SetValidatorAddresses { validator_key, addresses },
                )
                .await
        }
    }
}

async fn change_committee(arguments: &ChangeArguments) -> anyhow::Result<Exit> {
    let operator = &arguments.activation.operator;
    let session = operator.client.open_operator_session().await?;
    let build_plan = || arguments.build_change(&session).map(Operation::PlanCommittee);
    if operator.proposal.file.is_some() {
        return operator.run_operation(&session, build_plan()?).await;
    }
    let plan_id = arguments.derive_plan_id(&session)?;
    let was_planned = find_entry(&session, plan_id).await?.is_some();
    if let Some(entry) = operator.find_earlier_entry(&session).await? {
        return report_earlier_activation(&session, operator, &entry, was_planned).await;
    }
    // Another plan may have replaced that of an attempt whose resharing failed.
    let plan_id = if was_planned { TransferId::now_v7() } else { plan_id };
    operator.apply_first_operation(&session, plan_id, build_plan()?).await?;
    activate_plan(&arguments.activation).await
}

/// Reports a conflict unless `has_same_plan` and `entry` has ended an epoch or was rejected.
async fn report_earlier_activation(
    session: &Session,
    operator: &OperatorArguments,
    entry: &CertifiedEntry,
    has_same_plan: bool,
) -> anyhow::Result<Exit> {
    let min_height = entry.get_header().height;
    let certified = session.client.fetch_configuration(ReadOptions { validator: None, min_height });
    let epoch = certified.await.map_err(convert_read_error)?.configuration.committee.epoch.clone();
    let boundary_index = epoch.boundaries.iter().position(|block| block.round == min_height);
    let is_activation = match entry.get_outcome() {
        Outcome::Applied => boundary_index.is_some(),
        _ => entry.get_entry().instruction.creditor == OPERATOR,
    };
    let description = boundary_index
        .map_or("start the next epoch".into(), |index| format!("start epoch {}", index + 1));
    operator.report_earlier_entry(session, entry, description, has_same_plan && is_activation)
}

fn get_validator(session: &Session, index: ValidatorIndex) -> anyhow::Result<&ValidatorInfo> {
    let validator_set = &session.get_configuration().committee.epoch.validator_set;
    validator_set.get_validator(index).with_context(|| format!("index {index} has no validator"))
}

impl ChangeArguments {
    /// Returns an id that depends on `--id` and on the change, so that a repeat can be recognized.
    fn derive_plan_id(&self, session: &Session) -> anyhow::Result<TransferId> {
        let Some(reference) = &self.activation.operator.id else { return Ok(TransferId::now_v7()) };
        let mut keys = BTreeMap::from_iter(self.remove.iter().map(|index| (*index, None)));
        for path in self.add.iter().chain(&self.replace) {
            let card = ValidatorCard::load(path, &session.network)?;
            keys.insert(card.index, Some(card.validator_info.validator_key));
        }
        let change = (
            parse_transfer_id(reference)?.as_u128(),
            keys,
            self.byzantine_count,
            self.silenced_count,
        );
        Ok(parse_transfer_id(&format!("plan-{}", hash_value("pelham/committee-change", &change)))?)
    }

    fn build_change(&self, session: &Session) -> anyhow::Result<ValidatorSetChange> {
        let mut validators = Vec::from_iter(self.remove.iter().map(|index| (*index, None)));
        for path in &self.add {
            let ValidatorCard { index, validator_info, .. } =
                ValidatorCard::load(path, &session.network)?;
            ensure!(
                get_validator(session, index).is_err(),
                "index {index} is occupied; use --replace"
            );
            ensure!(
                validator_info.addresses.is_some(),
                "{} rotates keys; use --replace",
                path.display()
            );
            validators.push((index, Some(validator_info.into())));
        }
        for path in &self.replace {
            let ValidatorCard { index, mut validator_info, .. } =
                ValidatorCard::load(path, &session.network)?;
            let current = get_validator(session, index)?.clone();
            if validator_info.addresses.is_none() {
                (validator_info.name, validator_info.addresses) = (current.name, current.addresses);
            }
            validators.push((index, Some(validator_info.into())));
        }
        validators.sort_by_key(|(index, _)| *index);
        let epoch = &session.get_configuration().committee.epoch;
        Ok(ValidatorSetChange {
            epoch_number: epoch.get_number() + 1,
            validators,
            byzantine_count: self.byzantine_count.unwrap_or(epoch.validator_set.byzantine_count),
            silenced_count: self.silenced_count.unwrap_or(epoch.validator_set.silenced_count),
        })
    }
}

async fn activate_plan(arguments: &ActivateArguments) -> anyhow::Result<Exit> {
    let session = arguments.operator.client.open_operator_session().await?;
    arguments.operator.proposal.check_threshold(&session)?;
    if let Some(entry) = arguments.operator.find_earlier_entry(&session).await? {
        return report_earlier_activation(&session, &arguments.operator, &entry, true).await;
    }
    let certified = session.client.fetch_configuration(ReadOptions::default()).await;
    let proof = CommitteeProof::from_configuration(certified.map_err(convert_read_error)?);
    let client = CommitteeClient::new(session.network.clone(), session.keys.get_current());
    let spinner = start_spinner("resharing the key".into());
    let result = client.reshare_key(proof, Duration::from_secs(arguments.step_timeout)).await;
    drop(spinner);
    let result = result.context("no committee is planned; run `pelham committee change` first")?;
    let (activation, faulty_dealers) = result
        .context("the resharing failed, and the committee is unchanged; check the validators' logs, and run `pelham committee activate`")
        .map_err(|error| Exit::Rejected.wrap_error(error))?;
    if !faulty_dealers.is_empty() {
        eprintln!(
            "warning: validators {faulty_dealers:?} dealt invalid shares, which were not used"
        );
    }
    arguments.operator.run_operation(&session, Operation::ActivateCommittee(activation)).await
}

async fn show_committee(session: &Session) -> anyhow::Result<Exit> {
    let certified = session.client.fetch_configuration(ReadOptions::default()).await;
    let configuration = certified.map_err(convert_read_error)?.configuration;
    let (network, committee) = (&session.network, &configuration.committee);
    session.output.print_value(&CommitteeReport {
        epoch: committee.epoch.get_number(),
        first_height: committee.epoch.boundaries.last().map_or(1, |block| block.round + 1),
        validator_set: resolve_addresses(network, &committee.epoch.validator_set),
        planned_validator_set: committee
            .plan
            .as_ref()
            .map(|plan| resolve_addresses(network, &plan.validator_set)),
    })?;
    Ok(Exit::Success)
}

fn resolve_addresses(network: &Network, validator_set: &ValidatorSet) -> ValidatorSet {
    let mut validator_set = validator_set.clone();
    for (index, validator_info) in ValidatorIndex::enumerate(&mut validator_set.validators) {
        validator_info.iter_mut().for_each(|validator_info| {
            validator_info.addresses = Some(network.get_addresses(index, validator_info))
        });
    }
    validator_set
}

fn write_validator_set(
    formatter: &mut fmt::Formatter<'_>,
    validator_set: &ValidatorSet,
) -> fmt::Result {
    let ValidatorSet { byzantine_count, silenced_count, quorum, .. } = validator_set;
    let count = validator_set.iter_validators().count();
    write!(formatter, "n = {count}, f = {byzantine_count}, k = {silenced_count}, q = {quorum}")?;
    validator_set.iter_validators().try_for_each(
        |(index, ValidatorInfo { name, addresses, validator_key, .. })| {
            let address = addresses.as_ref().map_or("", |addresses| &addresses.service_address);
            write!(formatter, "\n{index:>4}  {validator_key}  {address}  {name}")
        },
    )
}

impl fmt::Display for CommitteeReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "epoch {}, from height {}: ", self.epoch, self.first_height)?;
        write_validator_set(formatter, &self.validator_set)?;
        let Some(validator_set) = &self.planned_validator_set else { return Ok(()) };
        write!(formatter, "\nplanned: ")?;
        write_validator_set(formatter, validator_set)
    }
}
