//! The subcommands of `pelham ceremony`.

use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant};

use pelham_config::load_network;
use pelham_crypto::Digest;
use pelham_types::{Currency, FaultBounds};
use rand::Rng;

use crate::attempt::{Attempt, Interruption};
use crate::card::{OperatorCard, Profile};
use crate::directory::PrivateDirectory;
use crate::exchange::Exchange;
use crate::files::{MAX_FOREIGN_FILE_BYTES, allow_missing, load_json};
use crate::message::{Body, Confirmation};
use crate::plan::{CheckedPlan, CommitteeKeys, Plan};
use crate::{CeremonyError, Report};

const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// The arguments of `pelham ceremony`.
#[derive(clap::Args)]
#[group(id = "ceremony")]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Generate a member's keys and its public card, member.json. Existing keys are kept.
    Keygen {
        /// The member's private directory.
        #[arg(long)]
        directory: PathBuf,
        #[command(flatten)]
        profile: Profile,
    },
    /// Generate the settlement operator's key and its public card, operator.json.
    OperatorKeygen {
        /// The operator's private directory.
        #[arg(long)]
        directory: PathBuf,
    },
    /// Collect the cards into a plan, and print its hash. This needs no secret.
    Plan(PlanArguments),
    /// Take part in the key generation, and install the validator's files. Safe to repeat.
    Run {
        /// The member's private directory.
        #[arg(long)]
        directory: PathBuf,
        #[command(flatten)]
        exchange: ExchangeArguments,
        /// How long to wait for other members before exiting with code 3.
        #[arg(long, default_value_t = 0)]
        wait_seconds: u32,
    },
    /// Check that every member has confirmed a genesis file. This needs no secret.
    Verify {
        /// The genesis file to check.
        #[arg(long)]
        genesis: PathBuf,
        #[command(flatten)]
        exchange: ExchangeArguments,
    },
}

#[derive(clap::Args)]
struct ExchangeArguments {
    /// The directory of plan.json and the members' public messages.
    #[arg(long)]
    exchange: PathBuf,
    /// The hash of the plan, as compared with the other members over another channel.
    #[arg(long)]
    plan_hash: Digest,
}

#[derive(clap::Args)]
struct PlanArguments {
    /// The new directory for plan.json and the members' public messages.
    #[arg(long)]
    exchange: PathBuf,
    /// The network's display name.
    #[arg(long)]
    name: String,
    /// A currency and its number of decimal digits, such as EUR:2. Repeat for each currency.
    #[arg(long = "currency", required = true, value_name = "CODE:EXPONENT", value_parser = parse_currency)]
    currencies: Vec<Currency>,
    /// The operator's card.
    #[arg(long, value_name = "FILE")]
    operator: PathBuf,
    /// The round trip of the slowest link between validators.
    #[arg(long)]
    round_trip_ms: u64,
    /// f, the number of Byzantine validators to tolerate [default: (n - 1 - 2k) / 3]
    #[arg(long, requires = "silenced")]
    byzantine: Option<u16>,
    /// k, the number of silenced validators to tolerate [default: max(1, n / 12)]
    #[arg(long, requires = "byzantine")]
    silenced: Option<u16>,
    /// The members' cards. Their order assigns the member indexes.
    #[arg(required = true)]
    cards: Vec<PathBuf>,
}

/// Runs one subcommand. While it waits, it calls `show_progress` with each new state.
pub fn run(
    arguments: Arguments,
    show_progress: impl FnMut(&Report),
) -> Result<Report, CeremonyError> {
    match arguments.command {
        Command::Keygen { directory, profile } => {
            let card_file = PrivateDirectory::create(&directory)?.create_member_card(profile)?;
            Ok(Report::CardCreated { card_file })
        }
        Command::OperatorKeygen { directory } => {
            let card_file = PrivateDirectory::create(&directory)?.create_operator_card()?;
            Ok(Report::CardCreated { card_file })
        }
        Command::Plan(arguments) => create_plan(arguments),
        Command::Run { directory, exchange, wait_seconds } => {
            let deadline = Instant::now() + Duration::from_secs(wait_seconds.into());
            let exchange = Exchange::open(&exchange.exchange, exchange.plan_hash)?;
            advance_until(deadline, &PrivateDirectory::open(&directory)?, &exchange, show_progress)
        }
        Command::Verify { genesis, exchange } => {
            verify_genesis(&genesis, &Exchange::open(&exchange.exchange, exchange.plan_hash)?)
        }
    }
}

fn parse_currency(text: &str) -> Result<Currency, &'static str> {
    let currency = text.split_once(':').and_then(|(code, exponent)| {
        Some(Currency { code: code.parse().ok()?, exponent: exponent.parse().ok()? })
    });
    currency.ok_or("expected a three-letter code and an exponent, such as EUR:2")
}

fn create_plan(arguments: PlanArguments) -> Result<Report, CeremonyError> {
    let defaults = FaultBounds::from_validator_count(arguments.cards.len())?;
    let operator: OperatorCard = load_json(&arguments.operator, MAX_FOREIGN_FILE_BYTES)?;
    let cards = arguments.cards.iter().map(|path| load_json(path, MAX_FOREIGN_FILE_BYTES));
    let plan = CheckedPlan::new(Plan {
        nonce: Digest(rand::rng().random()),
        name: arguments.name,
        byzantine_count: arguments.byzantine.unwrap_or(defaults.byzantine_count as u16),
        silenced_count: arguments.silenced.unwrap_or(defaults.silenced_count as u16),
        round_trip_ms: arguments.round_trip_ms,
        currencies: arguments.currencies,
        operator_key: operator.operator_key,
        members: cards.collect::<Result<_, _>>()?,
    })?;
    let CheckedPlan { hash, bounds, .. } = Exchange::create(&arguments.exchange, plan)?.plan;
    Ok(Report::PlanCreated {
        plan_hash: hash,
        member_count: bounds.validator_count,
        quorum: bounds.quorum,
    })
}

fn advance_until(
    deadline: Instant,
    directory: &PrivateDirectory,
    exchange: &Exchange,
    mut show_progress: impl FnMut(&Report),
) -> Result<Report, CeremonyError> {
    let mut shown_report = None;
    loop {
        let report = advance_member(directory, exchange)?;
        if !matches!(report, Report::Waiting { .. }) || Instant::now() >= deadline {
            return Ok(report);
        }
        if shown_report.as_ref() != Some(&report) {
            show_progress(shown_report.insert(report));
        }
        thread::sleep(POLL_INTERVAL);
    }
}

fn advance_member(
    directory: &PrivateDirectory,
    exchange: &Exchange,
) -> Result<Report, CeremonyError> {
    let genesis_file = directory.get_genesis_path();
    if !genesis_file.exists() {
        match Attempt::open(directory, exchange)?.advance_steps() {
            Ok((genesis, keys)) => directory.install_validator(&genesis, &keys)?,
            Err(Interruption::Waiting { step, missing_members }) => {
                return Ok(Report::Waiting { step, missing_members });
            }
            Err(Interruption::Failed(error)) => return Err(error),
        }
    }
    // Another member may still lack the confirmation.
    let sent_path = directory.get_sent_path::<Confirmation>(&exchange.plan.hash);
    let confirmation = allow_missing(load_json(&sent_path, MAX_FOREIGN_FILE_BYTES))?;
    let confirmation =
        confirmation.ok_or_else(|| CeremonyError::AlreadyExists(genesis_file.clone()))?;
    exchange
        .publish_message::<Confirmation>(directory.load_validator_keys()?.index, &confirmation)?;
    let report = verify_genesis(&genesis_file, exchange)?;
    if matches!(report, Report::Confirmed { .. }) {
        directory.remove_pending_secrets()?;
    }
    Ok(report)
}

/// The network id omits addresses and timing, so this compares those with the plan.
fn verify_genesis(genesis_file: &Path, exchange: &Exchange) -> Result<Report, CeremonyError> {
    let network = load_network(genesis_file)?;
    network.build_ring()?;
    let genesis = &network.genesis;
    let share_keys = genesis.members.iter().map(|member| member.share_key).collect();
    let keys = CommitteeKeys { committee_key: genesis.committee_key, share_keys };
    let mut is_consistent =
        exchange.plan.content.build_genesis(&keys, genesis.election_seed) == *genesis;
    let mut missing_members = Vec::new();
    for author in exchange.plan.bounds.iter_members() {
        match exchange.load_message::<Confirmation>(author)? {
            Some(confirmation) => is_consistent &= confirmation.body.network_id == network.id,
            None => missing_members.push(author),
        }
    }
    if !is_consistent {
        Err(CeremonyError::UnconfirmedGenesis(genesis_file.into()))
    } else if missing_members.is_empty() {
        Ok(Report::Confirmed { network_id: network.id, genesis_file: genesis_file.into() })
    } else {
        Ok(Report::Waiting { step: Confirmation::STEP, missing_members })
    }
}
