//! `pelham committee`: replaces, adds, removes and moves validators.

use std::{collections::BTreeMap, fmt, path::PathBuf};

use anyhow::{Context, anyhow, ensure};
use pelham_client::{CertifiedEntry, ReadOptions};
use pelham_crypto::hash_value;
use pelham_types::{
    CommitteeProof, Height, Network, Operation, Outcome, ValidatorAddresses, ValidatorIndex,
    ValidatorInfo, ValidatorSet, ValidatorSetChange,
};
use serde::Serialize;

use super::{
    share_check::{ShareArguments, create_committee_client, fetch_committee},
    validator_keys::{AddressArguments, ValidatorCard},
};
use crate::{
    exit::Exit,
    output::start_spinner,
    proposal::{CommandNonce, OperatorArguments},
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
    #[command(flatten)]
    shares: ShareArguments,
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
        Action::Activate(arguments) => {
            let nonce = CommandNonce::from_digest(hash_value("pelham/committee-activate", &()));
            activate_plan(&arguments, nonce, None).await
        }
        Action::SetAddresses { index, addresses, operator } => {
            set_addresses(&operator, index, addresses.into()).await
        }
    }
}

async fn set_addresses(
    operator: &OperatorArguments,
    index: ValidatorIndex,
    addresses: ValidatorAddresses,
) -> anyhow::Result<Exit> {
    let session = operator.client.open_operator_session().await?;
    let nonce = CommandNonce::from_digest(hash_value("pelham/set-addresses", &(index, &addresses)));
    let operation = get_validator(&session, index)
        .map(|it| Operation::SetValidatorAddresses { validator_key: it.validator_key, addresses });
    // The operation names the validator by its key, which a committee change may have replaced.
    if let Some(entry) = operator.find_earlier_entry(&session).await?
        && !operation
            .as_ref()
            .is_ok_and(|it| it.matches_instruction(&entry.get_entry().instruction))
    {
        let (description, is_repeat) =
            (format!("move validator {index}"), nonce.matches_entry(&entry));
        return operator.report_earlier_entry(&session, &entry, description, is_repeat);
    }
    operator.run_marked_operation(&session, operation?, Some(nonce)).await
}

async fn change_committee(arguments: &ChangeArguments) -> anyhow::Result<Exit> {
    let operator = &arguments.activation.operator;
    let session = operator.client.open_operator_session().await?;
    if operator.proposal.file.is_some() {
        let plan = Operation::PlanCommittee(arguments.build_change(&session)?);
        return operator.run_operation(&session, plan).await;
    }
    let nonce = arguments.derive_nonce(&session)?;
    if let Some(entry) = operator.find_earlier_entry(&session).await? {
        return report_earlier_activation(&session, operator, &entry, nonce, false).await;
    }
    let change = arguments.build_change(&session)?;
    let plan = Operation::PlanCommittee(change.clone());
    let height = operator.apply_first_operation(&session, plan).await?;
    activate_plan(&arguments.activation, nonce, Some((&change, height))).await
}

/// Reports a conflict unless `entry` has `nonce`, or has ended an epoch and `accepts_any_plan`.
async fn report_earlier_activation(
    session: &Session,
    operator: &OperatorArguments,
    entry: &CertifiedEntry,
    nonce: CommandNonce,
    accepts_any_plan: bool,
) -> anyhow::Result<Exit> {
    let min_height = entry.get_header().height;
    let epoch = fetch_committee(session, min_height).await?.committee.epoch.clone();
    let boundary_index = (epoch.boundaries.iter())
        .position(|block| block.round == min_height && entry.get_outcome() == Outcome::Applied);
    let is_repeat = nonce.matches_entry(entry) || accepts_any_plan && boundary_index.is_some();
    let description = boundary_index
        .map_or("start the next epoch".into(), |index| format!("start epoch {}", index + 1));
    operator.report_earlier_entry(session, entry, description, is_repeat)
}

fn get_validator(session: &Session, index: ValidatorIndex) -> anyhow::Result<&ValidatorInfo> {
    let validator_set = &session.get_configuration().committee.epoch.validator_set;
    validator_set.get_validator(index).with_context(|| format!("index {index} has no validator"))
}

impl ChangeArguments {
    fn derive_nonce(&self, session: &Session) -> anyhow::Result<CommandNonce> {
        let mut validators = BTreeMap::from_iter(self.remove.iter().map(|index| (*index, None)));
        for path in self.add.iter().chain(&self.replace) {
            let card = ValidatorCard::load(path, &session.network)?;
            let ValidatorInfo { validator_key, addresses, .. } = card.validator_info;
            validators.insert(card.index, Some((validator_key, addresses)));
        }
        let change = (validators, self.byzantine_count, self.silenced_count);
        Ok(CommandNonce::from_digest(hash_value("pelham/committee-change", &change)))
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

/// Activates the ledger's plan, unless it differs from `own_plan`: a change and its height.
async fn activate_plan(
    arguments: &ActivateArguments,
    nonce: CommandNonce,
    own_plan: Option<(&ValidatorSetChange, Height)>,
) -> anyhow::Result<Exit> {
    let mut session = arguments.operator.client.open_operator_session().await?;
    arguments.operator.check_options(&session)?;
    if let Some(entry) = arguments.operator.find_earlier_entry(&session).await? {
        let (operator, accepts_any_plan) = (&arguments.operator, own_plan.is_none());
        return report_earlier_activation(&session, operator, &entry, nonce, accepts_any_plan)
            .await;
    }
    // The validators that answer first may not have executed a plan that was just certified.
    let mut certified =
        session.update_configuration(own_plan.map_or(0, |(_, height)| height)).await?;
    if certified.configuration.committee.plan.is_none() {
        certified = session.update_configuration(certified.proof.header.height + 1).await?;
    }
    let proof = CommitteeProof::from_configuration(certified);
    if let Some((change, height)) = own_plan
        && proof.committee.plan_change(change, height).as_ref() != Ok(&proof.committee)
    {
        return Err(Exit::Rejected.wrap_error(anyhow!(
            "another operation has replaced or activated this plan, and this command has activated \
             nothing; check `pelham committee show`"
        )));
    }
    let client = create_committee_client(&session)?;
    let spinner = start_spinner("resharing the key".into());
    let result = client.reshare_key(proof, arguments.shares.get_step_timeout()).await;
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
    arguments.shares.check_shares(&session, &activation).await?;
    let operation = Operation::ActivateCommittee(activation);
    arguments.operator.run_marked_operation(&session, operation, Some(nonce)).await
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
