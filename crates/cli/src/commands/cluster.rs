//! `pelham cluster`: a development cluster that keeps running between commands.

use std::{
    fmt,
    path::{Path, PathBuf},
    process::Command,
    time::Duration,
};

use anyhow::{Context, ensure};
use pelham_cluster::{Cluster, ClusterError, ClusterOptions, ValidatorStatus};
use pelham_types::{OPERATOR, ValidatorIndex};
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
    Ok(Exit::from_success(report.ready_count >= report.quorum))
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
    let indexes = cluster.get_network().bounds.iter_members();
    let _spinner = start_spinner(format!("starting {} validators", indexes.len()));
    for index in indexes.clone().filter(|index| cluster.find_pid(*index).is_none()) {
        cluster.start_detached(index, build_validator_command()?)?;
    }
    let hint = "the cluster did not start, and `pelham cluster stop` ends its other validators";
    let mut indexes = Vec::from_iter(indexes);
    while let Err(error) = cluster.wait_until_ready(indexes.clone(), START_TIMEOUT) {
        match error {
            ClusterError::Exited { index, .. } if is_index_vacant(cluster, index).await => {
                indexes.retain(|other| *other != index);
            }
            error => return Err(error).context(hint),
        }
    }
    cluster.complete_funding(OPENING_BALANCE).await.context(hint)?;
    Ok(())
}

/// Returns whether the certified committee has no validator at `index`.
async fn is_index_vacant(cluster: &Cluster, index: ValidatorIndex) -> bool {
    let Ok(client) = cluster.create_client(OPERATOR) else { return false };
    client.fetch_configuration(Default::default()).await.is_ok_and(|certified| {
        certified.configuration.committee.epoch.validator_set.get_validator(index).is_none()
    })
}

impl ClusterReport {
    fn collect_statuses(cluster: &Cluster) -> Result<Self, ClusterError> {
        let bounds = cluster.get_network().bounds;
        let mut validators = Vec::new();
        for index in bounds.iter_members() {
            let (pid, status) = (cluster.find_pid(index), cluster.fetch_status(index));
            let status_url = cluster.get_status_url(index)?;
            validators.push(ValidatorReport { index, pid, status_url, status });
        }
        let statuses = validators.iter().filter_map(|validator| validator.status.as_ref());
        let ready_count = statuses.filter(|status| status.is_ready).count();
        let genesis_file = cluster.get_genesis_file();
        Ok(Self { genesis_file, quorum: bounds.quorum, ready_count, validators })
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
        let Self { ready_count, quorum, .. } = self;
        let total_count = self.validators.len();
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
