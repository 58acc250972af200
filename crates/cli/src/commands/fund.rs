//! `pelham fund` and `pelham defund`: the settlement operator changes a member's balance, or the member asks for that.

use anyhow::ensure;
use pelham_client::Transfer;
use pelham_iso20022::Funding;
use pelham_payments::{OperationResult, Terms, check_timeout, submit_funding};
use pelham_types::{OPERATOR, derive_transfer_id};

use crate::{
    exit::Exit,
    output::start_spinner,
    payment::{PaymentArguments, WaitArguments},
    proposal::{ProposalArguments, check_reference},
};

#[derive(clap::Args)]
pub struct Arguments {
    /// As the operator: the member, by its index, BIC or clearing-system id.
    #[arg(long, value_name = "MEMBER")]
    member: Option<String>,
    /// As a member: let the request expire after this long [default: an hour].
    #[arg(long, value_name = "MS", conflicts_with = "member")]
    timeout_ms: Option<u32>,
    #[command(flatten)]
    wait: WaitArguments,
    /// The reference of the deposit or withdrawal, or a UUID. Repeating it is safe.
    #[arg(long, value_name = "ID", value_parser = check_reference)]
    id: String,
    #[command(flatten)]
    payment: PaymentArguments,
    #[command(flatten)]
    proposal: ProposalArguments,
}

/// The sign of the change to the balance.
#[derive(Clone, Copy)]
pub enum Direction {
    Fund = 1,
    Defund = -1,
}

pub async fn run(arguments: Arguments, direction: Direction) -> anyhow::Result<Exit> {
    let Arguments { member, timeout_ms, wait, id: reference, payment, proposal } = arguments;
    check_timeout(timeout_ms).map_err(anyhow::Error::msg)?;
    let session = match member {
        Some(_) => payment.client.open_funding_session().await?,
        None => payment.client.open_payment_session().await?,
    };
    let member = member.map_or(Ok(session.member), |name| session.find_member(&name))?;
    ensure!(member != OPERATOR, "--config names the operator; add --member");
    let id = derive_transfer_id(&reference);
    let Transfer { currency, amount, payload, .. } =
        payment.build_transfer(&session, id, member)?;
    let (currency, amount) = (session.find_currency(currency)?, direction as i64 * amount);
    let funding = Funding { member, currency, amount };
    ensure!(
        session.member == OPERATOR || (payload.is_empty() && proposal.file.is_none()),
        "a member's request has no --payload and no --proposal"
    );
    if proposal.file.is_some() {
        // An approved instruction cannot have an encrypted payload, and validators read any other.
        ensure!(
            payload.is_empty(),
            "a proposal cannot have a --payload; put the deposit's reference in --id"
        );
        session.require_configuration()?;
    }
    let action = funding.to_action();
    if proposal.file.is_some() {
        return proposal.save_proposal(&session, &reference, &action).await;
    }
    let terms = Terms { timeout_ms, wait: wait.to_option(), ..Terms::default() };
    let submission = session.create_settler()?.begin_submission().with_terms(terms);
    let spinner = start_spinner(format!("waiting for the outcome of {id}"));
    let result = submit_funding(&submission, &reference, funding, payload).await;
    drop(spinner);
    match result {
        OperationResult::Outcome(result) => {
            payment.create_reporter(&session, id).report_payment(&result, Some(&reference))
        }
        _ => proposal.save_proposal(&session, &reference, &action).await,
    }
}
