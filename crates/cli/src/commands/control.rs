//! `pelham account`, `control` and `administrator`: an account's limits and flags, and who may loosen them.

use std::{fmt, path::PathBuf};

use anyhow::{anyhow, ensure};
use pelham_ceremony::KeyArguments;
use pelham_client::ReadOptions;
use pelham_config::save_secret;
use pelham_crypto::signature::PublicKey;
use pelham_payments::{OperationResult, is_reversible_control, set_control_with_id};
use pelham_scheme::controls::{AccountView, ControlName, ControlRequest};
use pelham_signer::KeyLocation;
use pelham_types::{
    Action, Administrators, ClientKeys, OPERATOR, Operation, TransferId, derive_transfer_id,
};
use serde::Serialize;
use tokio::time::Instant;

use crate::{
    exit::Exit,
    output::Output,
    payment::{Reporter, parse_name},
    proposal::OperatorArguments,
    session::{ClientArguments, ReadArguments, convert_read_error},
};

#[derive(clap::Args)]
pub struct AccountArguments {
    #[command(flatten)]
    client: ClientArguments,
    #[command(flatten)]
    read: ReadArguments,
    /// Show this member's account [default: one's own].
    #[arg(long, value_name = "MEMBER")]
    member: Option<String>,
}

#[derive(clap::Args)]
pub struct ControlArguments {
    /// payment-limit, outflow-limit, bilateral-limit, balance-floor, low-balance-alert, freeze,
    /// acceptance or sign-off.
    #[arg(value_parser = parse_name::<ControlName>)]
    control: ControlName,
    /// The currency of a limit, the floor or the alert.
    #[arg(long, value_name = "CODE")]
    currency: Option<String>,
    /// Their amount, such as 1000000.00.
    #[arg(long)]
    amount: Option<String>,
    /// The creditor of a bilateral limit.
    #[arg(long, value_name = "MEMBER")]
    creditor: Option<String>,
    /// The window of an outflow or bilateral limit.
    #[arg(long, value_name = "MS")]
    window_ms: Option<u32>,
    /// For `acceptance`: the time for an answer [default: 20000].
    #[arg(long, value_name = "MS")]
    timeout_ms: Option<u32>,
    /// Remove the control.
    #[arg(long)]
    off: bool,
    #[command(flatten)]
    action: OperatorArguments,
}

#[derive(clap::Subcommand)]
pub enum AdministratorAction {
    /// As an administrator: create a key file, and print its public key.
    Keygen {
        /// The new file. Keep it away from the member's client key.
        #[arg(long, value_name = "FILE")]
        key_file: PathBuf,
        #[command(flatten)]
        key: KeyArguments,
        #[command(flatten)]
        output: Output,
    },
    /// As the operator: set the keys that may loosen a member's controls. Without --key, remove them.
    Set {
        /// The member: an index, a BIC or a clearing-system id.
        #[arg(long, value_name = "MEMBER")]
        member: String,
        /// The output of `pelham administrator keygen`. Repeat it for each key.
        #[arg(long, value_name = "HEX", requires = "threshold")]
        key: Vec<PublicKey>,
        /// The number of those keys that must approve.
        #[arg(long, value_name = "COUNT", requires = "key")]
        threshold: Option<u8>,
        #[command(flatten)]
        operator: OperatorArguments,
    },
}

#[derive(Serialize)]
struct AdministratorKey {
    key: PublicKey,
}

pub async fn show_account(arguments: AccountArguments) -> anyhow::Result<Exit> {
    let session = arguments.client.open_read_session(&arguments.read).await?;
    let member = arguments.member.map_or(Ok(session.member), |text| session.find_member(&text))?;
    ensure!(member != OPERATOR, "the operator has no account; add --member");
    let certified = session.client.get_account(member, arguments.read.to_options()).await;
    let certified = certified.map_err(convert_read_error)?;
    session
        .output
        .print_value(&AccountView::new(&session.client.get_configuration(), &certified))?;
    Ok(Exit::Success)
}

pub async fn set_control(arguments: ControlArguments) -> anyhow::Result<Exit> {
    let ControlArguments {
        control,
        currency,
        amount,
        creditor,
        window_ms,
        timeout_ms,
        off,
        action,
    } = arguments;
    let request =
        ControlRequest { control, currency, amount, creditor, window_ms, timeout_ms, off };
    let started_at = Instant::now();
    let session = action.client.open_session().await?.require_member()?;
    let reference = action.id.clone().unwrap_or_else(|| TransferId::now_v7().to_string());
    let instruction = (request
        .to_instruction(session.get_configuration(), derive_transfer_id(&reference)))
    .map_err(anyhow::Error::msg)?;
    let is_new =
        action.proposal.file.is_none() && action.find_earlier_entry(&session).await?.is_none();
    let (member, arrival) = (session.member, started_at..=started_at);
    let control = Action::Control { member, instruction };
    if is_new && is_reversible_control(&instruction) {
        action.check_options(&session)?;
        let settler = session.create_settler()?;
        let submission = settler.begin_submission();
        let refuse_request = |cause| Exit::Rejected.wrap_error(anyhow!("{cause}"));
        let build_unknown = || {
            let error = anyhow!("the control may still take effect; run the same command again");
            Exit::Unknown.wrap_error(error)
        };
        let result = if action.id.is_some() {
            let time_ms =
                session.client.read_network_time_ms().await.map_err(convert_read_error)?;
            let expires_at_ms = time_ms + session.options.expiry.as_millis() as u64;
            set_control_with_id(&submission, instruction, arrival, expires_at_ms).await
        } else {
            pelham_payments::set_control(&submission, instruction, arrival).await
        };
        let result = match result {
            OperationResult::Outcome(result) if result.get_entry().is_some() => result,
            OperationResult::Refusal(cause) => return Err(refuse_request(cause)),
            _ => return Err(build_unknown()),
        };
        let id = result.get_entry().map_or(instruction.id, |entry| entry.get_payment_key().1);
        let receipt_file = action.receipt.as_deref();
        return Reporter { session: &session, id, receipt_file }.report_result(&result);
    } else if is_new {
        let account = session.client.get_account(session.member, ReadOptions::default()).await;
        ensure!(
            !account.map_err(convert_read_error)?.state.is_loosened_by(&instruction),
            "this loosens a control; add --proposal FILE, and pass that file to the member's \
             administrators for `pelham approve --administrator-key FILE`"
        );
    }
    action.run_action(&session, reference, control, None).await
}

pub async fn run_administrator_action(action: AdministratorAction) -> anyhow::Result<Exit> {
    match action {
        AdministratorAction::Keygen { key_file, key, output } => {
            ensure!(!key_file.try_exists()?, "{} exists; name a new file", key_file.display());
            let secret = key.signing_key.unwrap_or(KeyLocation::File).generate_key()?;
            let key = secret.get_public_key();
            save_secret(&key_file, &ClientKeys::from(secret))?;
            output.print_value(&AdministratorKey { key }).map(|()| Exit::Success)
        }
        AdministratorAction::Set { member, key: keys, threshold, operator } => {
            let session = operator.client.open_operator_session().await?;
            let administrators = threshold.map(|threshold| Administrators { keys, threshold });
            let member = session.find_member(&member)?;
            operator
                .run_operation(&session, Operation::SetAdministrators { member, administrators })
                .await
        }
    }
}

impl fmt::Display for AdministratorKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.key.fmt(formatter)
    }
}
