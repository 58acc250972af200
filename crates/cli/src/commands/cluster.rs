//! `pelham cluster`: a development cluster that keeps running between commands.

use std::{
    fmt,
    path::{Path, PathBuf},
    process::Command,
    time::Duration,
};

use anyhow::{Context, ensure};
use pelham_cluster::{Cluster, ClusterError, ClusterOptions, ValidatorStatus};
use pelham_types::ValidatorIndex;
use serde::Serialize;

use crate::{
    exit::Exit,
    output::{Output, start_spinner},
};

/// The smallest network that tolerates one Byzantine and one silenced validator.
pub const DEFAULT_VALIDATOR_COUNT: usize = 6;
/// Each member's opening balance in each currency, in major units.
pub const OPENING_BALANCE: i64 = 1_000_000_000;
/// Enough for 120 validators to start on two cores.
pub const START_TIMEOUT: Duration = Duration::from_secs(180);

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
    #[command(flatten)]
    output: Output,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Create the cluster if it is new, start its stopped validators and wait until they certify.
    Start {
        #[command(flatten)]
        location: Location,
        /// The number of validators of a new cluster [default: 6].
        #[arg(long, value_name = "N")]
        validators: Option<usize>,
        /// Do not register UETR for the members of a new cluster, so that each can run `pelham register`.
        #[arg(long)]
        unregistered: bool,
    },
    /// Stop all validators. The ledger stays in the directory.
    Stop(Location),
    /// Show each validator's state. Exits with 1 unless a quorum is ready.
    Status(Location),
}

#[derive(clap::Args)]
struct Location {
    /// The cluster's directory.
    #[arg(long, value_name = "DIR")]
    directory: PathBuf,
}

#[derive(Serialize)]
struct ClusterReport {
    genesis_file: PathBuf,
    quorum: usize,
    ready_count: usize,
    validators: Vec<ValidatorReport>,
    external_validators: Vec<ExternalValidatorReport>,
}

/// A validator of the committee that runs from another directory.
#[derive(Serialize)]
struct ExternalValidatorReport {
    index: ValidatorIndex,
    /// `None` while no local validator is ready to observe it.
    is_voting: Option<bool>,
}

#[derive(Serialize)]
struct ValidatorReport {
    index: ValidatorIndex,
    pid: Option<u32>,
    status_url: String,
    #[serde(flatten)]
    status: Option<ValidatorStatus>,
}

#[derive(Serialize)]
struct StopReport {
    stopped_count: usize,
}

pub async fn run(Arguments { action, output }: Arguments) -> anyhow::Result<Exit> {
    let cluster = match action {
        Action::Start { location, validators, unregistered } => {
            let cluster = open_or_create(&location.directory, validators, unregistered)?;
            start_validators(&cluster).await.map_err(|error| Exit::Rejected.wrap_error(error))?;
            cluster
        }
        Action::Status(location) => Cluster::open(&location.directory)?,
        Action::Stop(location) => {
            let stopped_count = Cluster::open(&location.directory)?.stop_validators()?;
            output.print_value(&StopReport { stopped_count })?;
            return Ok(Exit::Success);
        }
    };
    let report = ClusterReport::collect_statuses(&cluster)?;
    output.print_value(&report)?;
    Ok(report.get_exit())
}

/// Returns the command that runs a validator of this program.
pub fn build_validator_command() -> anyhow::Result<Command> {
    let mut command = Command::new(std::env::current_exe().context("cannot locate `pelham`")?);
    command.args(["validator", "run"]);
    Ok(command)
}

fn open_or_create(
    directory: &Path,
    validator_count: Option<usize>,
    is_unregistered: bool,
) -> anyhow::Result<Cluster> {
    let cluster = match Cluster::open(directory) {
        Err(ClusterError::NotACluster(_)) => {
            let mut options =
                ClusterOptions::new(validator_count.unwrap_or(DEFAULT_VALIDATOR_COUNT))?;
            options.id_element.take_if(|_| is_unregistered);
            Cluster::create(directory, &options)?
        }
        opened => opened?,
    };
    let existing_count = cluster.get_network().bounds.validator_count;
    ensure!(
        validator_count.is_none_or(|count| count == existing_count),
        "{} holds a cluster of {existing_count} validators; omit --validators or choose another \
         directory",
        directory.display()
    );
    Ok(cluster)
}

async fn start_validators(cluster: &Cluster) -> anyhow::Result<()> {
    let list_indexes = || cluster.list_local_indexes(&cluster.load_validator_set());
    let mut indexes = list_indexes();
    let _spinner = start_spinner(format!("starting {} validators", indexes.len()));
    for index in indexes.iter().filter(|index| cluster.find_pid(**index).is_none()) {
        cluster.start_detached(*index, build_validator_command()?)?;
    }
    let hint = "the cluster did not start, and `pelham cluster stop` ends its other validators";
    while let Err(error) = cluster.wait_until_ready(indexes, START_TIMEOUT) {
        // A validator exits once it learns of a handover that has replaced or removed it.
        indexes = list_indexes();
        if !matches!(error, ClusterError::Exited { index, .. } if !indexes.contains(&index)) {
            return Err(error).context(hint);
        }
    }
    cluster.complete_funding(OPENING_BALANCE).await.context(hint)?;
    Ok(())
}

impl ClusterReport {
    fn collect_statuses(cluster: &Cluster) -> Result<Self, ClusterError> {
        let validator_set = cluster.load_validator_set();
        let local_indexes = cluster.list_local_indexes(&validator_set);
        let mut validators = Vec::new();
        for &index in &local_indexes {
            let (pid, status) = (cluster.find_pid(index), cluster.fetch_status(index));
            let status_url = cluster.get_status_url(index)?;
            validators.push(ValidatorReport { index, pid, status_url, status });
        }
        let statuses = validators.iter().filter_map(|validator| validator.status.as_ref());
        let ready_statuses = Vec::from_iter(statuses.filter(|status| status.is_ready));
        let observe_validator = |index| ExternalValidatorReport {
            index,
            is_voting: ready_statuses.iter().map(|status| status.is_peer_voting(index)).max(),
        };
        let indexes = validator_set.iter_validators().map(|(index, _)| index);
        let external_validators =
            Vec::from_iter(indexes.filter(|it| !local_indexes.contains(it)).map(observe_validator));
        let ready_count = ready_statuses.len()
            + external_validators.iter().filter(|it| it.is_voting == Some(true)).count();
        let (genesis_file, quorum) = (cluster.get_genesis_file(), validator_set.quorum.into());
        Ok(Self { genesis_file, quorum, ready_count, validators, external_validators })
    }

    fn get_exit(&self) -> Exit {
        let unobserved = self.external_validators.iter().filter(|it| it.is_voting.is_none());
        match unobserved.count() >= self.quorum {
            true => Exit::Unknown,
            false => Exit::from_success(self.ready_count >= self.quorum),
        }
    }
}

impl fmt::Display for ClusterReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "index      pid  state           height  peers  status page")?;
        for ValidatorReport { index, pid, status_url, status } in &self.validators {
            let pid_text = pid.map_or("-".into(), |pid| pid.to_string());
            write!(formatter, "{index:>5} {pid_text:>8}  ")?;
            match status {
                Some(ValidatorStatus { phase, certified_height, connected_peer_count, .. }) => {
                    write!(formatter, "{phase:<12} {certified_height:>9} ")?;
                    writeln!(formatter, "{connected_peer_count:>6}  {status_url}")?;
                }
                None if pid.is_some() => writeln!(formatter, "unresponsive")?,
                None => writeln!(formatter, "stopped")?,
            }
        }
        for ExternalValidatorReport { index, is_voting } in &self.external_validators {
            let state = is_voting.map_or("unknown", |it| if it { "voting" } else { "not voting" });
            writeln!(formatter, "{index:>5} external  {state}")?;
        }
        let Self { ready_count, quorum, .. } = self;
        let total_count = self.validators.len() + self.external_validators.len();
        write!(
            formatter,
            "{ready_count} of {total_count} validators are ready; the quorum is {quorum}"
        )
    }
}

impl fmt::Display for StopReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "stopped {} validators", self.stopped_count)
    }
}
