//! The subcommands of `pelham ceremony`.

use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant};

use pelham_config::load_network;
use pelham_crypto::Digest;
use pelham_types::{Currency, FaultBounds, OperatorPolicy, PublicKeyPair, ValidatorIndex};
use rand::Rng;

use crate::attempt::{Attempt, Interruption};
use crate::card::Profile;
use crate::directory::PrivateDirectory;
use crate::exchange::{Exchange, Slot};
use crate::files::{MAX_FOREIGN_FILE_BYTES, load_json};
use crate::message::{Acceptance, Answer, Body, Commitment, Confirmation, Dealing, Verdict};
use crate::plan::{CheckedPlan, CommitteeKeys, Plan};
use crate::{CeremonyError, KeyArguments, Report, load_operator_key, policy};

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
        #[command(flatten)]
        key: KeyArguments,
    },
    /// Generate the settlement operator's key and its public card, operator.json.
    OperatorKeygen {
        /// The operator's private directory.
        #[arg(long)]
        directory: PathBuf,
        #[command(flatten)]
        key: KeyArguments,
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
    /// Mark the members in --without as absent in one step, unless their messages have arrived.
    /// This needs no secret.
    Skip {
        /// The step for which the members are waiting.
        #[arg(long, requires = "without")]
        step: Step,
        #[command(flatten)]
        exchange: ExchangeArguments,
    },
    /// Check that the members have confirmed a genesis file. This needs no secret.
    Verify {
        /// The genesis file to check.
        #[arg(long)]
        genesis: PathBuf,
        #[command(flatten)]
        exchange: ExchangeArguments,
    },
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Step {
    Commitment,
    Dealing,
    Verdict,
    Answer,
    Acceptance,
    Confirmation,
}

#[derive(clap::Args)]
struct ExchangeArguments {
    /// The directory of plan.json and the members' public messages.
    #[arg(long)]
    exchange: PathBuf,
    /// The hash of the plan, as compared with the other members over another channel.
    #[arg(long)]
    plan_hash: Digest,
    /// The absent or hostile members that the others have agreed to exclude, such as 3,7.
    #[arg(long, value_name = "INDEXES", value_delimiter = ',')]
    without: Vec<ValidatorIndex>,
}

impl ExchangeArguments {
    fn open_exchange(&self) -> Result<Exchange, CeremonyError> {
        let exchange = Exchange::open(&self.exchange, self.plan_hash)?;
        match self.without.iter().find(|index| !exchange.plan.bounds.has_member(**index)) {
            Some(index) => Err(CeremonyError::InvalidValue(format!(
                "--without names member {index}, which the plan lacks"
            ))),
            None => Ok(exchange),
        }
    }
}

#[derive(clap::Args)]
struct PlanArguments {
    /// The new directory for plan.json and the members' public messages.
    #[arg(long)]
    exchange: PathBuf,
    /// The network's display name.
    #[arg(long)]
    name: String,
    /// An ISO 4217 currency and its number of decimal digits, such as EUR:2. Repeat for each currency.
    #[arg(long = "currency", required_unless_present = "nonstandard_currencies", value_name = "CODE:EXPONENT", value_parser = parse_currency)]
    currencies: Vec<Currency>,
    /// A currency whose code or exponent is deliberately not that of ISO 4217.
    #[arg(long = "nonstandard-currency", value_name = "CODE:EXPONENT", value_parser = parse_currency)]
    nonstandard_currencies: Vec<Currency>,
    /// An operator's card. Repeat for each holder of an operator key.
    #[arg(long = "operator", value_name = "FILE", required = true)]
    operators: Vec<PathBuf>,
    /// The number of operator keys that must approve funding or a change. With 1, one stolen key can create money.
    #[arg(long, value_name = "COUNT", default_value_t = 2)]
    operator_threshold: u8,
    /// Accept that all operator keys must approve, so that losing one ends all funding and changes.
    #[arg(long)]
    allow_no_spare_key: bool,
    /// The round trip of the slowest link between validators.
    #[arg(long)]
    round_trip_ms: u64,
    /// f, the number of Byzantine validators to tolerate [default: (n - 1 - 2k) / 3]
    #[arg(long, requires = "silenced")]
    byzantine: Option<u16>,
    /// k, the number of silenced validators to tolerate [default: max(1, n / 12)]
    #[arg(long, requires = "byzantine")]
    silenced: Option<u16>,
    /// Accept f = 0, with which one Byzantine validator can fork the ledger.
    #[arg(long)]
    allow_no_byzantine: bool,
    /// UETR, TxId or EndToEndId: the element that identifies the pacs.008 and pacs.009 payments of all
    /// these members, for ever [default: each member runs `pelham register`]
    #[arg(long, value_name = "ELEMENT")]
    id_element: Option<pelham_types::IdElement>,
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
        Command::Keygen { directory, profile, key } => {
            policy::check_profile(&profile)?;
            let card_file =
                PrivateDirectory::create(&directory)?.create_member_card(profile, &key)?;
            Ok(Report::CardCreated { card_file })
        }
        Command::OperatorKeygen { directory, key } => {
            let card_file = PrivateDirectory::create(&directory)?.create_operator_card(&key)?;
            Ok(Report::CardCreated { card_file })
        }
        Command::Plan(arguments) => create_plan(arguments),
        Command::Run { directory, exchange, wait_seconds } => {
            let deadline = Instant::now() + Duration::from_secs(wait_seconds.into());
            let (without, exchange) = (&exchange.without, exchange.open_exchange()?);
            let directory = PrivateDirectory::open(&directory)?;
            advance_until(
                deadline,
                || advance_member(&directory, &exchange, without),
                show_progress,
            )
        }
        Command::Skip { step, exchange } => {
            skip_members(step, &exchange.open_exchange()?, &exchange.without)
        }
        Command::Verify { genesis, exchange } => {
            verify_genesis(&genesis, &exchange.open_exchange()?, &exchange.without)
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
    arguments.currencies.iter().copied().try_for_each(policy::check_currency)?;
    let defaults = FaultBounds::from_validator_count(arguments.cards.len())?;
    let operators: Vec<_> =
        arguments.operators.iter().map(|path| load_operator_key(path)).collect::<Result<_, _>>()?;
    let mut other_keys = Vec::from_iter(operators.iter().map(|pair| pair.key));
    let threshold = arguments.operator_threshold;
    policy::check_operator_count(other_keys.len(), threshold)?;
    // `--operator-threshold 1` is itself the explicit choice of a single key.
    if !arguments.allow_no_spare_key && threshold > 1 {
        policy::check_spare_operator(other_keys.len(), threshold)?;
    }
    let cards = arguments.cards.iter().map(|path| load_json(path, MAX_FOREIGN_FILE_BYTES));
    let plan = CheckedPlan::new(Plan {
        nonce: Digest(rand::rng().random()),
        name: arguments.name,
        byzantine_count: arguments.byzantine.unwrap_or(defaults.byzantine_count as u16),
        silenced_count: arguments.silenced.unwrap_or(defaults.silenced_count as u16),
        round_trip_ms: arguments.round_trip_ms,
        currencies: [arguments.currencies, arguments.nonstandard_currencies].concat(),
        operator_key: other_keys.remove(0),
        operator_policy: OperatorPolicy { other_keys, threshold },
        excludes_old_releases: true,
        version_2: Some(crate::plan::Version2Fields {
            id_element: arguments.id_element,
            operator_encryption_keys: PublicKeyPair::collect_encryption_keys(operators),
        }),
        genesis_format_version: Some(pelham_types::Genesis::FORMAT_VERSION),
        members: cards.collect::<Result<_, _>>()?,
    })?;
    policy::check_plan(&plan.content)?;
    if !arguments.allow_no_byzantine {
        policy::check_byzantine_count(plan.content.byzantine_count)?;
    }
    let CheckedPlan { hash, bounds, .. } = Exchange::create(&arguments.exchange, plan)?.plan;
    Ok(Report::PlanCreated {
        plan_hash: hash,
        member_count: bounds.validator_count,
        quorum: bounds.quorum,
    })
}

fn skip_members(
    step: Step,
    exchange: &Exchange,
    members: &[ValidatorIndex],
) -> Result<Report, CeremonyError> {
    let marked_members = match step {
        Step::Commitment => exchange.mark_absent::<Commitment>(members),
        Step::Dealing => exchange.mark_absent::<Dealing>(members),
        Step::Verdict => exchange.mark_absent::<Verdict>(members),
        Step::Answer => exchange.mark_absent::<Answer>(members),
        Step::Acceptance => exchange.mark_absent::<Acceptance>(members),
        Step::Confirmation => exchange.mark_absent::<Confirmation>(members),
    }?;
    Ok(Report::Skipped { marked_members })
}

fn advance_until(
    deadline: Instant,
    advance: impl Fn() -> Result<Report, CeremonyError>,
    mut show_progress: impl FnMut(&Report),
) -> Result<Report, CeremonyError> {
    let mut shown_report = None;
    loop {
        let report = advance()?;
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
    without: &[ValidatorIndex],
) -> Result<Report, CeremonyError> {
    let genesis_file = directory.get_genesis_path();
    if !genesis_file.exists() {
        match Attempt::open(directory, exchange, without)?.advance_steps() {
            Ok((genesis, keys)) => directory.install_validator(&genesis, &keys)?,
            Err(Interruption::Waiting { step, missing_members }) => {
                return Ok(Report::Waiting { step, missing_members });
            }
            Err(Interruption::Failed(error)) => return Err(error),
        }
    }
    republish_messages(directory, exchange)?;
    let report = verify_genesis(&genesis_file, exchange, without)?;
    if matches!(report, Report::Confirmed { .. }) {
        directory.remove_pending_secrets()?;
    }
    Ok(report)
}

/// Publishes an installed member's messages again, because another member may still lack them.
fn republish_messages(
    directory: &PrivateDirectory,
    exchange: &Exchange,
) -> Result<(), CeremonyError> {
    let plan = &exchange.plan;
    let confirmation = directory.load_sent_message::<Confirmation>(&plan.hash)?;
    // The signature identifies the member, because `validator.key` is erased once it is installed.
    let index = confirmation
        .and_then(|message| plan.bounds.iter_members().find(|x| message.is_signed_by(plan, *x)))
        .ok_or_else(|| CeremonyError::ForeignGenesis(directory.get_genesis_path()))?;
    republish_message::<Commitment>(directory, exchange, index)?;
    republish_message::<Dealing>(directory, exchange, index)?;
    republish_message::<Verdict>(directory, exchange, index)?;
    republish_message::<Answer>(directory, exchange, index)?;
    republish_message::<Acceptance>(directory, exchange, index)?;
    republish_message::<Confirmation>(directory, exchange, index)
}

fn republish_message<B: Body>(
    directory: &PrivateDirectory,
    exchange: &Exchange,
    author: ValidatorIndex,
) -> Result<(), CeremonyError> {
    let message = directory.load_sent_message::<B>(&exchange.plan.hash)?;
    message.map_or(Ok(()), |message| exchange.publish_message(author, &message))
}

/// The network id omits addresses and timing, so this compares those with the plan.
fn verify_genesis(
    genesis_file: &Path,
    exchange: &Exchange,
    without: &[ValidatorIndex],
) -> Result<Report, CeremonyError> {
    let network = load_network(genesis_file)?;
    network.build_ring()?;
    let genesis = &network.genesis;
    let share_keys = genesis.members.iter().map(|member| member.share_key).collect();
    let keys = CommitteeKeys { committee_key: genesis.committee_key, share_keys };
    let mut is_consistent =
        exchange.plan.content.build_genesis(&keys, genesis.election_seed) == *genesis;
    let (mut missing_members, mut excluded_members) = (Vec::new(), Vec::new());
    for author in exchange.plan.bounds.iter_members() {
        match exchange.load_slot::<Confirmation>(author) {
            Ok(Slot::Message(confirmation)) if confirmation.body.network_id == network.id => {}
            _ if without.contains(&author) => excluded_members.push(author),
            Ok(Slot::Message(_)) => is_consistent = false,
            Ok(Slot::Empty | Slot::Absent) => missing_members.push(author),
            Err(error) => return Err(error),
        }
    }
    exchange.plan.check_excluded_count(excluded_members.len())?;
    if !is_consistent {
        Err(CeremonyError::UnconfirmedGenesis(genesis_file.into()))
    } else if missing_members.is_empty() {
        Ok(Report::Confirmed {
            network_id: network.id,
            genesis_file: genesis_file.into(),
            excluded_members,
        })
    } else {
        Ok(Report::Waiting { step: Confirmation::STEP, missing_members })
    }
}
