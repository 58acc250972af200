//! `pelham demo`: a temporary cluster settles payments of each mode, and a receipt is verified offline.

mod scheme;

use std::{
    fmt,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, anyhow, bail, ensure};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use pelham_client::{CertifiedEntry, Client, Transfer, TransferResult};
use pelham_cluster::{ChildProcess, Cluster, ClusterOptions};
use pelham_types::{AccountId, FaultBounds, Network, Outcome, ValidatorIndex};
use rand::{Rng, RngCore};
use serde::Serialize;
use tokio::task::{JoinSet, spawn_blocking};

use self::scheme::{SchemeReport, settle_deferred_payments};
use super::{
    cluster::{DEFAULT_VALIDATOR_COUNT, OPENING_BALANCE, START_TIMEOUT, build_validator_command},
    verify::verify_receipt,
};
use crate::{
    exit::Exit,
    output::{Output, start_spinner},
    signals::wait_for_termination,
    views::TransferView,
};

const PAYLOAD_BYTES: usize = 2048;
const MAX_AMOUNT_MINOR_UNITS: i64 = 100_000;
const MAX_PAYER_COUNT: u16 = 6;

#[derive(clap::Args)]
pub struct Arguments {
    /// The number of validator processes.
    #[arg(long, value_name = "N", default_value_t = DEFAULT_VALIDATOR_COUNT)]
    validators: usize,
    /// The number of transfers.
    #[arg(long, value_name = "N", default_value_t = 5000, value_parser = clap::value_parser!(u32).range(1..=1_000_000))]
    transfers: u32,
    /// The transfers submitted per second.
    #[arg(long, value_name = "N", default_value_t = 1000, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    #[command(flatten)]
    output: Output,
}

#[derive(Serialize)]
struct DemoReport {
    validator_count: usize,
    settled_count: usize,
    median_latency_ms: u128,
    max_latency_ms: u128,
    verified_receipt: TransferView,
    #[serde(flatten)]
    scheme: SchemeReport,
}

/// A settled transfer, and the time from its submission to its verified receipt.
type Settlement = (CertifiedEntry, Duration);

pub async fn run(arguments: Arguments) -> anyhow::Result<Exit> {
    let options = ClusterOptions::new(arguments.validators)?;
    let directory = tempfile::Builder::new().prefix("pelham-demo-").tempdir();
    let directory = directory.context("cannot create a temporary directory; check TMPDIR")?;
    // Dropping the future kills the validators, before their directory is removed.
    let result = tokio::select! {
        biased;
        () = wait_for_termination() => Err(anyhow!("interrupted; the validators are stopped")),
        result = run_demo(&arguments, directory.path(), &options) => result,
    };
    if let Ok(cluster) = Cluster::open(directory.path()) {
        cluster.remove_mirrors();
    }
    arguments.output.print_value(&result.map_err(|error| Exit::Rejected.wrap_error(error))?)?;
    Ok(Exit::Success)
}

async fn run_demo(
    arguments: &Arguments,
    directory: &std::path::Path,
    options: &ClusterOptions,
) -> anyhow::Result<DemoReport> {
    let cluster = Arc::new(Cluster::create(directory, options)?);
    let validators = start_validators(&cluster).await?;
    cluster.fund_members(OPENING_BALANCE).await?;
    eprintln!("[2/6] The operator funded each member with {OPENING_BALANCE} in each currency.");

    let mut settlements = settle_transfers(&cluster, arguments).await?;
    eprintln!("[3/6] Settled {} transfers with {PAYLOAD_BYTES}-byte payloads.", settlements.len());
    let scheme = settle_deferred_payments(&cluster).await?;
    eprintln!(
        "[4/6] A creditor accepted one payment and refused another, and a gridlock was cleared."
    );
    drop(validators);
    eprintln!("[5/6] Stopped the validators.");

    settlements.sort_by_key(|(_, latency)| *latency);
    let (entry, median_latency) = &settlements[settlements.len() / 2];
    let network = pelham_config::load_network(&cluster.get_genesis_file())?;
    let verified_receipt = check_receipt(&network, entry)?;
    eprintln!("[6/6] Verified a receipt offline against the genesis; an altered copy was refused.");
    Ok(DemoReport {
        validator_count: arguments.validators,
        settled_count: settlements.len(),
        median_latency_ms: median_latency.as_millis(),
        max_latency_ms: settlements[settlements.len() - 1].1.as_millis(),
        verified_receipt,
        scheme,
    })
}

async fn start_validators(cluster: &Arc<Cluster>) -> anyhow::Result<Vec<ChildProcess>> {
    let bounds = cluster.get_network().bounds;
    let FaultBounds { validator_count, byzantine_count, silenced_count, quorum } = bounds;
    let spinner = start_spinner(format!("starting {validator_count} validators"));
    let mut validators = Vec::new();
    for index in bounds.iter_members() {
        validators.push(cluster.start_child(index, build_validator_command()?)?);
    }
    let waiter = cluster.clone();
    spawn_blocking(move || waiter.wait_until_ready(bounds.iter_members(), START_TIMEOUT)).await??;
    drop(spinner);
    eprintln!(
        "[1/6] Started {validator_count} validator processes: {byzantine_count} may be Byzantine, \
         {silenced_count} silenced, and {quorum} certify. Status page: {}",
        cluster.get_status_url(ValidatorIndex(0))?
    );
    Ok(validators)
}

/// Submits random transfers at a fixed rate, and returns once all have settled.
async fn settle_transfers(
    cluster: &Cluster,
    arguments: &Arguments,
) -> anyhow::Result<Vec<Settlement>> {
    let mut payers = Vec::new();
    for member in AccountId::iter_first(cluster.get_network().bounds.validator_count)
        .take(MAX_PAYER_COUNT.into())
    {
        payers.push(cluster.create_client(member)?);
    }
    let style = ProgressStyle::with_template("{bar:40.green} {pos}/{len} settled  {msg}")?;
    let progress = ProgressBar::new(arguments.transfers.into()).with_style(style);
    let progress = progress.with_finish(ProgressFinish::AndClear);
    let (mut tasks, mut settlements) = (JoinSet::new(), Vec::new());
    let mut schedule = tokio::time::interval(Duration::from_secs(1) / arguments.rate.min(1 << 20));
    let mut unsent = payers.iter().cycle().take(arguments.transfers as usize).peekable();
    while settlements.len() < arguments.transfers as usize {
        tokio::select! {
            _ = schedule.tick(), if unsent.peek().is_some() => {
                tasks.spawn(submit_random_transfer(unsent.next().expect("it was peeked")).await?);
            }
            Some(result) = tasks.join_next() => {
                let (entry, latency) = result??;
                let height = entry.get_header().height;
                progress.set_message(format!("height {height}, {} ms", latency.as_millis()));
                progress.inc(1);
                settlements.push((entry, latency));
            }
        }
    }
    Ok(settlements)
}

/// Waits until the client has room for a transfer, and returns the future of its settlement.
async fn submit_random_transfer(
    payer: &Client,
) -> anyhow::Result<impl Future<Output = anyhow::Result<Settlement>> + use<>> {
    let submitted_at = Instant::now();
    let pending = payer.submit(generate_transfer(payer.get_network(), payer.get_member())).await?;
    Ok(async move {
        let TransferResult::Certified(entry) = pending.await else {
            bail!(
                "a transfer got no outcome; this machine may be too small for so many validators"
            );
        };
        let outcome = entry.get_outcome();
        ensure!(outcome == Outcome::Settled, "a transfer was rejected: {}", outcome.get_name());
        Ok((entry, submitted_at.elapsed()))
    })
}

fn generate_transfer(network: &Network, debtor: AccountId) -> Transfer {
    let (mut rng, mut payload) = (rand::rng(), vec![0; PAYLOAD_BYTES]);
    rng.fill_bytes(&mut payload);
    let member_count = network.bounds.validator_count as u16;
    let creditor = (debtor.0 + rng.random_range(1..member_count)) % member_count;
    let amount = rng.random_range(1..=MAX_AMOUNT_MINOR_UNITS);
    Transfer::new(AccountId(creditor), network.genesis.currencies[0].code, amount)
        .with_payload(payload)
}

/// Verifies the receipt as `pelham verify` does, and checks that another amount fails.
fn check_receipt(network: &Network, entry: &CertifiedEntry) -> anyhow::Result<TransferView> {
    let mut receipt = entry.to_receipt();
    let (verified, _) = verify_receipt(network, &serde_json::to_vec(&receipt)?, None)?;
    receipt.entry.instruction.amount += 1;
    ensure!(receipt.verify(network).is_err(), "a receipt with an altered amount was accepted");
    Ok(verified)
}

impl fmt::Display for DemoReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { verified_receipt, median_latency_ms, max_latency_ms, .. } = self;
        self.scheme.fmt(formatter)?;
        writeln!(formatter, "receipt: {verified_receipt}")?;
        writeln!(
            formatter,
            "time to a verified receipt: median {median_latency_ms} ms, maximum {max_latency_ms} ms"
        )?;
        write!(formatter, "next: `pelham cluster start --directory DIR` keeps a cluster running")
    }
}
