//! `pelham fund` and `pelham defund`: the settlement operator changes a member's balance.

use anyhow::ensure;
use pelham_client::TransferResult;
use pelham_payments::settlement::is_already_settled;
use pelham_types::{Action, derive_transfer_id};

use crate::{
    exit::Exit,
    payment::{PaymentArguments, settle_transfer},
    proposal::{ProposalArguments, check_reference},
};

#[derive(clap::Args)]
pub struct Arguments {
    /// The member: an index, a BIC or a clearing-system id.
    #[arg(long, value_name = "MEMBER")]
    member: String,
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
    let Arguments { member, id: reference, payment, proposal } = arguments;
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
