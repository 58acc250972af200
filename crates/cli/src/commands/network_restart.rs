//! `pelham validator restart-network`: restarts a network that has lost too many disks.

use std::{fmt, path::PathBuf};

use clap::builder::NonEmptyStringValueParser;
use pelham_config::ValidatorConfig;
use pelham_runtime::{
    NetworkRestartError, NetworkRestartOptions, RestartPlan, RestartStep, RuntimeError,
    run_network_restart,
};
use pelham_types::{Height, Round, ValidatorIndex};
use serde::Serialize;

use crate::{exit::Exit, output::Output};

#[derive(clap::Args)]
pub struct Arguments {
    /// The stopped validator's validator.toml.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The directory of the files that the operators exchange, and of the members' receipts.
    #[arg(long, value_name = "DIR")]
    directory: PathBuf,
    /// A name that all operators use for this restart, and for no other.
    #[arg(long, value_name = "NAME", value_parser = NonEmptyStringValueParser::new())]
    incident: String,
    /// The validators that take no part. Never name one whose disk can be reached.
    #[arg(long, value_name = "INDEX", value_delimiter = ',')]
    absent: Vec<u8>,
    /// Proceed although the disks do not prove that they hold every certified block, because every
    /// member and the settlement operator have presented their latest receipts.
    #[arg(long)]
    receipts_complete: bool,
    /// Proceed although the reported disks may lack heights below a checkpoint. Lost heights stay
    /// unavailable, and each validator that has not passed them must then load a snapshot.
    #[arg(long)]
    accept_lost_history: bool,
    /// State that this data directory was never restored, so that its log counts as intact after a
    /// reboot or an earlier restart attempt. It applies to the first run of an incident.
    #[arg(long)]
    attest_current: bool,
    #[command(flatten)]
    output: Output,
}

#[derive(Serialize)]
#[serde(tag = "step", rename_all = "snake_case")]
enum StepView {
    AwaitingReports { missing_validators: Vec<ValidatorIndex> },
    AwaitingApprovals { plan: PlanView, missing_count: usize },
    Applied { plan: Option<PlanView> },
}

#[derive(Serialize)]
struct PlanView {
    recovered_height: Height,
    first_round: Round,
    intact_log_count: usize,
    digest: String,
    unconfirmed_history: Option<UnconfirmedHistoryView>,
}

#[derive(Serialize)]
struct UnconfirmedHistoryView {
    first_height: Height,
    validators: Vec<ValidatorIndex>,
}

pub fn run(arguments: Arguments) -> anyhow::Result<Exit> {
    let options = NetworkRestartOptions {
        incident: arguments.incident,
        absent: arguments.absent.into_iter().map(|index| ValidatorIndex(index.into())).collect(),
        are_receipts_complete: arguments.receipts_complete,
        is_history_loss_accepted: arguments.accept_lost_history,
        is_attested: arguments.attest_current,
        ..NetworkRestartOptions::default()
    };
    let config = ValidatorConfig::load(&arguments.config)?;
    let step =
        run_network_restart(config, &options, &arguments.directory).map_err(classify_error)?;
    let view = match step {
        RestartStep::AwaitingReports(missing) => {
            StepView::AwaitingReports { missing_validators: missing.iter().collect() }
        }
        RestartStep::AwaitingApprovals(plan, missing_count) => {
            StepView::AwaitingApprovals { plan: plan.into(), missing_count }
        }
        RestartStep::Applied(plan) => StepView::Applied { plan: Some(plan.into()) },
        RestartStep::AlreadyApplied => StepView::Applied { plan: None },
    };
    arguments.output.print_value(&view)?;
    Ok(if matches!(view, StepView::Applied { .. }) { Exit::Success } else { Exit::Unknown })
}

fn classify_error(error: RuntimeError) -> anyhow::Error {
    match error {
        RuntimeError::NetworkRestart(
            NetworkRestartError::BoundaryAboveBase { .. }
            | NetworkRestartError::MissingHistory { .. }
            | NetworkRestartError::LostHistory { .. }
            | NetworkRestartError::UncheckedHistory { .. }
            | NetworkRestartError::ReceiptAboveBase { .. }
            | NetworkRestartError::UnprovenBase { .. }
            | NetworkRestartError::ExecutedAboveBase { .. },
        ) => Exit::Rejected.wrap_error(error),
        _ => error.into(),
    }
}

impl From<RestartPlan> for PlanView {
    fn from(plan: RestartPlan) -> Self {
        Self {
            recovered_height: plan.base.round,
            first_round: plan.get_tip().round + 1,
            intact_log_count: plan.intact_logs.len(),
            digest: plan.get_tip().digest.to_string(),
            unconfirmed_history: plan.first_unconfirmed_height.map(|first_height| {
                let validators = plan.unconfirmed_archives.iter().collect();
                UnconfirmedHistoryView { first_height, validators }
            }),
        }
    }
}

impl fmt::Display for PlanView {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { recovered_height, first_round, intact_log_count, digest, .. } = self;
        if let Some(UnconfirmedHistoryView { first_height, validators }) = &self.unconfirmed_history
        {
            writeln!(
                formatter,
                "warning: the history from height {first_height} is unconfirmed, because \
                 {validators:?} could not probe their whole archive, or reported with release \
                 0.4.0; validators that have not passed a height stall while it is unavailable, as \
                 docs/operations/recovery.md describes"
            )?;
        }
        write!(
            formatter,
            "plan {digest}: {intact_log_count} intact logs, height {recovered_height} is \
             recovered, and voting resumes in round {first_round}"
        )
    }
}

impl fmt::Display for StepView {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        const REPEAT: &str = "exchange the directory's files and repeat this command";
        match self {
            Self::AwaitingReports { missing_validators } => {
                write!(formatter, "reported; {missing_validators:?} have not; {REPEAT}")
            }
            Self::AwaitingApprovals { plan, missing_count } => {
                write!(
                    formatter,
                    "{plan}\napproved; {missing_count} approvals are missing; {REPEAT}"
                )
            }
            Self::Applied { plan } => {
                plan.iter().try_for_each(|plan| writeln!(formatter, "{plan}"))?;
                write!(formatter, "applied; start the validator")
            }
        }
    }
}
