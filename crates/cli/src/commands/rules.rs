//! `pelham rules`: raises the ledger's rule version, once the validators have been upgraded.

use std::time::Duration;

use anyhow::anyhow;
use pelham_crypto::hash_value;
use pelham_types::{Operation, RuleActivation, RuleVersion, ValidatorIndex};

use super::share_check::create_committee_client;
use crate::{
    exit::Exit,
    output::{print_note, start_spinner},
    proposal::{CommandNonce, OperatorArguments},
    session::Session,
};

#[derive(clap::Subcommand)]
pub enum Action {
    /// Execute all later blocks under a higher rule version. A validator that lacks it stops.
    Activate(ActivateArguments),
}

#[derive(clap::Args)]
pub struct ActivateArguments {
    /// The rule version, which the release's changelog names.
    #[arg(long, value_name = "NUMBER")]
    rule_version: RuleVersion,
    /// Count the validator at this index as ready. Repeat for each one. It is down until it is upgraded.
    #[arg(long, value_name = "INDEX")]
    waive: Vec<ValidatorIndex>,
    /// A validator that has not answered within this time counts as not ready.
    #[arg(long, value_name = "SECONDS", default_value_t = 10, value_parser = clap::value_parser!(u64).range(1..=3600))]
    readiness_timeout: u64,
    #[command(flatten)]
    operator: OperatorArguments,
}

pub async fn run(Action::Activate(arguments): Action) -> anyhow::Result<Exit> {
    let operator = &arguments.operator;
    let session = operator.client.open_operator_session().await?;
    operator.check_options(&session)?;
    let rule_version = arguments.rule_version;
    let nonce = CommandNonce::from_digest(hash_value("pelham/rules-activate", &rule_version));
    if let Some(entry) = operator.find_earlier_entry(&session).await? {
        let description = format!("activate rule version {rule_version}");
        let is_repeat = nonce.matches_entry(&entry);
        return operator.report_earlier_entry(&session, &entry, description, is_repeat);
    }
    let operation = Operation::ActivateRules(collect_readiness(&session, &arguments).await?);
    operator.run_marked_operation(&session, operation, Some(nonce)).await
}

/// Fails unless the ledger would accept the result.
async fn collect_readiness(
    session: &Session,
    arguments: &ActivateArguments,
) -> anyhow::Result<RuleActivation> {
    let (configuration, rule_version) = (session.get_configuration(), arguments.rule_version);
    let validator_set = &configuration.committee.epoch.validator_set;
    let spinner = start_spinner("asking the validators".into());
    let timeout = Duration::from_secs(arguments.readiness_timeout);
    let client = create_committee_client(session)?;
    let confirmations = client.collect_readiness(validator_set, rule_version, timeout).await;
    drop(spinner);
    let is_unready = |index: &ValidatorIndex| confirmations.iter().all(|(ready, _)| ready != index);
    let unready = validator_set.iter_validators().map(|(index, _)| index).filter(is_unready);
    let unready = Vec::from_iter(unready.map(usize::from));
    let waived = arguments.waive.iter().copied().filter(is_unready).collect();
    let activation = RuleActivation { rule_version, confirmations, waived };
    let finding =
        format!("validators {unready:?} lack rule version {rule_version} or did not answer");
    let result =
        activation.check_readiness(&session.network.id, configuration.rule_version, validator_set);
    match (result, unready.is_empty()) {
        (Ok(()), true) => {}
        (Ok(()), false) => {
            print_note(format_args!("warning: {finding}; those that lack it will stop"))
        }
        (Err(error), true) => {
            return Err(Exit::Rejected.wrap_error(anyhow!("nothing was submitted: {error}")));
        }
        (Err(error), false) => {
            return Err(
                Exit::Rejected.wrap_error(anyhow!("nothing was submitted: {error}; {finding}"))
            );
        }
    }
    Ok(activation)
}
