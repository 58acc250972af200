//! `pelham fund` and `pelham defund`: the settlement operator changes a member's balance, or the member asks for that.

use anyhow::ensure;
use pelham_client::TransferResult;
use pelham_iso20022::Funding;
use pelham_payments::{
    Terms, check_timeout, open_payments::build_funding_request, settlement::is_already_settled,
};
use pelham_types::{Action, OPERATOR, derive_transfer_id};

use crate::{
    exit::Exit,
    payment::{PaymentArguments, WaitArguments, settle_transfer},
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
    let Some(member) = arguments.member.clone() else {
        return request_funding(arguments, direction).await;
    };
    let Arguments { id: reference, payment, proposal, .. } = arguments;
    let session = payment.client.open_funding_session().await?;
    let id = derive_transfer_id(&reference);
    let mut transfer = payment.build_transfer(&session, id, session.find_member(&member)?)?;
    transfer.amount *= direction as i64;
    ensure!(
        proposal.file.is_none() || transfer.payload.is_empty(),
        "a proposal cannot have a --payload; put the deposit's reference in --id"
    );
    let action = Action::Fund {
        member: transfer.creditor,
        currency: transfer.currency,
        amount: transfer.amount,
        // An approved instruction cannot have an encrypted payload, and validators read any other.
    };
    if proposal.file.is_some() {
        session.require_configuration()?;
    }
    if proposal.save_if_requested(&session, &reference, &action).await? {
        return Ok(Exit::Success);
    }
    let submission = session.create_settler()?.begin_submission();
    let mut result =
        settle_transfer(&submission, transfer.clone().with_reference(&reference)).await;
    // Without its reference, the transfer has nothing to encrypt and needs no key.
    if matches!(result, TransferResult::NoCreditorKey) && transfer.payload.is_empty() {
        result = settle_transfer(&submission, transfer).await;
    }
    payment.create_reporter(&session, id).report_payment(
        &result,
        is_already_settled(&result),
        Some(&reference),
    )
}

/// Asks the operator to change the member's own balance.
async fn request_funding(arguments: Arguments, direction: Direction) -> anyhow::Result<Exit> {
    let Arguments { id: reference, payment, proposal, timeout_ms, wait, .. } = arguments;
    check_timeout(timeout_ms).map_err(anyhow::Error::msg)?;
    let session = payment.client.open_payment_session().await?;
    let (id, member) = (derive_transfer_id(&reference), session.member);
    ensure!(member != OPERATOR, "--config names the operator; add --member");
    let values = payment.build_transfer(&session, id, OPERATOR)?;
    ensure!(
        values.payload.is_empty() && proposal.file.is_none(),
        "a member's request has no --payload and no --proposal"
    );
    let (currency, amount) =
        (session.find_currency(values.currency)?, direction as i64 * values.amount);
    let request = build_funding_request(id, Funding { member, currency, amount }, timeout_ms);
    payment
        .submit_transfer(&session, request, Terms { wait: wait.to_option(), ..Terms::default() })
        .await
}
