//! `pelham fund` and `pelham defund`: the settlement operator changes a member's balance.

use anyhow::ensure;
use pelham_client::{ReadError, TransferResult};
use pelham_types::{Action, TransferId, derive_transfer_id};

use crate::{
    exit::{Exit, Failure},
    output::print_note,
    payment::{PaymentArguments, Reporter},
    proposal::{ProposalArguments, build_immediate_action, check_reference, submit_action},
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
        sends_reference: reference.parse::<TransferId>().is_err(),
    };
    if proposal.save_if_requested(&session, &reference, &action).await? {
        return Ok(Exit::Success);
    }
    if !transfer.payload.is_empty() {
        return payment.submit_transfer(&session, transfer.with_reference(&reference)).await;
    }
    let submission = async {
        let proposed = build_immediate_action(&session, reference, action).await?;
        submit_action(&session, &proposed, payment.receipt.as_deref()).await
    };
    match submission.await {
        // An earlier attempt may have settled, so scripts get the same answer as for a timeout.
        Err(error) if is_read_failure(&error) => {
            print_note(format_args!("note: {error:#}"));
            let reporter = Reporter { session: &session, id, receipt_file: None };
            reporter.report_result(&TransferResult::Unknown, false)
        }
        result => result,
    }
}

fn is_read_failure(error: &anyhow::Error) -> bool {
    error.downcast_ref::<Failure>().is_some_and(|Failure(_, cause)| cause.is::<ReadError>())
}
