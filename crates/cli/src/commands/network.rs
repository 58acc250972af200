//! `pelham currency`, `operator`, `timing`, `time` and `supervisor`: changes to the whole network.

use std::path::PathBuf;

use anyhow::Context;
use pelham_ceremony::{check_spare_operator, load_operator_key};
use pelham_types::{Currency, CurrencyCode, Operation, PublicKeyPair, Timing};

use crate::{
    exit::Exit,
    proposal::{OperatorArguments, compute_operator_rule},
};

#[derive(clap::Subcommand)]
pub enum CurrencyAction {
    /// Add an ISO 4217 currency. It can never be removed.
    Add {
        /// The code, such as CHF.
        code: CurrencyCode,
        #[command(flatten)]
        operator: OperatorArguments,
    },
}

#[derive(clap::Subcommand)]
pub enum OperatorAction {
    /// Add and revoke operator keys, and set how many must approve, in one step.
    #[command(group(clap::ArgGroup::new("changes").required(true).multiple(true)))]
    Change {
        /// An operator.json from `ceremony operator-keygen`. Repeat for each new key.
        #[arg(long, value_name = "CARD", group = "changes")]
        add: Vec<PathBuf>,
        /// A key from `pelham configuration`. Repeat for each key.
        #[arg(long, value_name = "HEX", group = "changes")]
        revoke: Vec<PublicKeyPair>,
        /// The number of keys that must approve funding or a change.
        #[arg(long, value_name = "COUNT", group = "changes")]
        threshold: Option<u8>,
        /// Accept that all operator keys must approve, so that losing one ends all funding and changes.
        #[arg(long)]
        allow_no_spare_key: bool,
        #[command(flatten)]
        operator: OperatorArguments,
    },
}

#[derive(clap::Subcommand)]
pub enum TimingAction {
    /// Set the timing that each validator uses from its next start.
    Set {
        /// The round trip of the slowest link between validators.
        #[arg(long, value_name = "MS")]
        round_trip_ms: u16,
        /// The least time between two consensus steps [default: unchanged].
        #[arg(long, value_name = "MS")]
        tick_ms: Option<u64>,
        #[command(flatten)]
        operator: OperatorArguments,
    },
}

#[derive(clap::Subcommand)]
pub enum TimeAction {
    /// Make ledger time follow the validators' wall clocks at once, even to an earlier time.
    ///
    /// Correct those clocks first. No outcome changes.
    Reset(OperatorArguments),
}

#[derive(clap::Subcommand)]
pub enum SupervisorAction {
    /// Make clients encrypt every later payload to this member too.
    Set {
        /// The member: an index, a BIC or a clearing-system id.
        #[arg(long, value_name = "MEMBER")]
        member: String,
        #[command(flatten)]
        operator: OperatorArguments,
    },
    /// Make clients encrypt later payloads to their debtor and creditor only.
    Clear(OperatorArguments),
}

pub async fn add_currency(
    CurrencyAction::Add { code, operator }: CurrencyAction,
) -> anyhow::Result<Exit> {
    let currency = Currency::from_iso_4217(code)
        .with_context(|| format!("{code} is not a current ISO 4217 currency with a minor unit"))?;
    let session = operator.client.open_operator_session().await?;
    operator.run_operation(&session, Operation::AddCurrency(currency)).await
}

pub async fn change_operators(action: OperatorAction) -> anyhow::Result<Exit> {
    let OperatorAction::Change { add, revoke, threshold, allow_no_spare_key, operator } = action;
    let pairs: Vec<_> = add.iter().map(|path| load_operator_key(path)).collect::<Result<_, _>>()?;
    let [added, revoked] =
        [&pairs, &revoke].map(|it| Vec::from_iter(it.iter().map(|pair| pair.key)));
    let session = operator.client.open_operator_session().await?;
    let configuration = session.get_configuration();
    let current = compute_operator_rule(configuration, &[], &[], None);
    let next = compute_operator_rule(configuration, &added, &revoked, threshold);
    // Replacing a stolen key is urgent, and adds no risk.
    if !allow_no_spare_key && next != current {
        check_spare_operator(next.0, next.1)?;
    }
    let unchecked =
        Operation::ChangeOperators { added: added.clone(), revoked: revoked.clone(), threshold }
            .with_encryption_keys(pairs.clone());
    let is_unchecked = allow_no_spare_key || operator.has_submitted(&session, &unchecked).await?;
    let checked = Operation::ChangeOperatorsWithSpareKey { added, revoked, threshold }
        .with_encryption_keys(pairs);
    operator.run_operation(&session, if is_unchecked { unchecked } else { checked }).await
}

pub async fn set_timing(action: TimingAction) -> anyhow::Result<Exit> {
    let TimingAction::Set { round_trip_ms, tick_ms, operator } = action;
    let session = operator.client.open_operator_session().await?;
    let current = session.get_configuration().timing.unwrap_or(session.network.genesis.timing);
    let build_operation =
        |tick_ms| Operation::SetTiming(Timing { round_trip_ms: round_trip_ms.into(), tick_ms });
    // A repeat keeps the tick of its first run, whose entry has only the operation's digest.
    let earlier = operator.find_earlier_entry(&session).await?.map(|it| it.get_entry().instruction);
    let earlier_tick_ms = earlier.and_then(|it| {
        (1..=Timing::MAX_TICK_MS).find(|&ms| build_operation(ms).matches_instruction(&it))
    });
    let tick_ms = tick_ms.or(earlier_tick_ms).unwrap_or(current.tick_ms);
    operator.run_operation(&session, build_operation(tick_ms)).await
}

pub async fn reset_time(TimeAction::Reset(operator): TimeAction) -> anyhow::Result<Exit> {
    let session = operator.client.open_operator_session().await?;
    operator.run_operation(&session, Operation::ResetLedgerTime).await
}

pub async fn set_supervisor(action: SupervisorAction) -> anyhow::Result<Exit> {
    let (member, operator) = match action {
        SupervisorAction::Set { member, operator } => (Some(member), operator),
        SupervisorAction::Clear(operator) => (None, operator),
    };
    let session = operator.client.open_operator_session().await?;
    let member = member.map(|text| session.find_member(&text)).transpose()?;
    operator.run_operation(&session, Operation::SetSupervisor { member }).await
}
