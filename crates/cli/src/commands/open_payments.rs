//! `pelham accept`, `reject`, `cancel` and `link`: the commands of reserved, queued and linked payments.

use std::path::PathBuf;

use anyhow::{Context, anyhow};
use pelham_client::{CertifiedEntry, TransferResult};
use pelham_connector::http::parse_link;
use pelham_payments::{
    Submission, Terms,
    open_payments::{
        answer_payment, awaits_answer_of, build_answer_action, cancel_payment, find_payment,
    },
    settlement::is_already_settled,
};
use pelham_types::{AccountId, Outcome, ReasonCode, TransferId, input::parse_transfer_id};

use crate::{
    exit::Exit,
    files,
    output::{print_note, start_spinner},
    payment::{Reporter, WaitArguments},
    proposal::ProposalArguments,
    session::ClientArguments,
};

#[derive(clap::Args)]
pub struct AnswerArguments {
    /// The payment's id, as `pelham watch` shows it, or its reference.
    #[arg(value_parser = parse_transfer_id)]
    id: TransferId,
    /// The member who pays, or who asks the operator for funding.
    #[arg(long, value_name = "MEMBER")]
    debtor: String,
    #[command(flatten)]
    client: ClientArguments,
    /// Save the receipt of the final outcome in this file.
    #[arg(long, value_name = "FILE")]
    receipt: Option<PathBuf>,
    #[command(flatten)]
    proposal: ProposalArguments,
}

#[derive(clap::Args)]
pub struct RejectArguments {
    #[command(flatten)]
    pub answer: AnswerArguments,
    /// An ISO 20022 status reason, such as AC04 for a closed account.
    #[arg(long, value_name = "CODE")]
    pub reason: ReasonCode,
}

#[derive(clap::Args)]
pub struct CancelArguments {
    /// The queued payment's id or reference.
    #[arg(value_parser = parse_transfer_id)]
    id: TransferId,
    #[command(flatten)]
    client: ClientArguments,
}

#[derive(clap::Args)]
pub struct LinkArguments {
    /// The JSON document with all legs. Each of their debtors runs this command on it.
    file: PathBuf,
    #[command(flatten)]
    client: ClientArguments,
    #[command(flatten)]
    wait: WaitArguments,
}

/// Rejects the payment with `reason_code`, or else accepts it.
pub async fn answer_reservation(
    arguments: AnswerArguments,
    reason_code: Option<ReasonCode>,
) -> anyhow::Result<Exit> {
    let session = arguments.client.open_payment_session().await?;
    let debtor = session.find_member(&arguments.debtor)?;
    arguments.receipt.as_deref().map(files::check_writable).transpose()?;
    let submission = session.create_settler()?.begin_submission();
    let first = require_payment(&submission, debtor, arguments.id).await?;
    if awaits_answer_of(&first, session.member) {
        let (reference, action) = build_answer_action(&first, reason_code);
        if arguments.proposal.save_if_requested(&session, &reference, &action).await? {
            return Ok(Exit::Success);
        }
    }
    let id = first.get_entry().instruction.id;
    let spinner = start_spinner(format!("waiting for the outcome of {id}"));
    let result = answer_payment(&submission, first, reason_code).await;
    drop(spinner);
    let expected = if reason_code.is_some() { Outcome::Rejected } else { Outcome::Settled };
    report_end(
        Reporter { session: &session, id, receipt_file: arguments.receipt.as_deref() },
        &result,
        expected,
    )
}

pub async fn cancel_transfer(
    CancelArguments { id, client }: CancelArguments,
) -> anyhow::Result<Exit> {
    let session = client.open_member_session().await?;
    let submission = session.create_settler()?.begin_submission();
    let first = require_payment(&submission, session.member, id).await?;
    let spinner = start_spinner(format!("waiting for the outcome of {id}"));
    let result = cancel_payment(&submission, first).await;
    drop(spinner);
    report_end(Reporter { session: &session, id, receipt_file: None }, &result, Outcome::Cancelled)
}

pub async fn submit_link(
    LinkArguments { file, client, wait }: LinkArguments,
) -> anyhow::Result<Exit> {
    let session = client.open_member_session().await?;
    let document = files::read_file(&file, files::MAX_PROOF_BYTES)?;
    let transfers = parse_link(session.get_configuration(), session.member, &document)
        .map_err(|error| session.qualify_refusal(anyhow!(error.message)))
        .with_context(|| format!("nothing was sent because of {}", file.display()))?;
    let ids = Vec::from_iter(transfers.iter().map(|transfer| transfer.id));
    let terms = Terms { wait: wait.to_option(), ..Terms::default() };
    let submission = session.create_settler()?.begin_submission().with_terms(terms);
    let spinner = start_spinner("waiting for the outcome of the link".into());
    let results = submission.settle_transfers(transfers).await;
    drop(spinner);
    let mut exits = Vec::new();
    for (id, result) in ids.into_iter().zip(&results) {
        let reporter = Reporter { session: &session, id, receipt_file: None };
        exits.push(reporter.report_result(result, is_already_settled(result))?);
    }
    let mut failures = [Exit::Unknown, Exit::Rejected, Exit::NoPayment].into_iter();
    Ok(failures.find(|exit| exits.contains(exit)).unwrap_or(Exit::Success))
}

async fn require_payment(
    submission: &Submission,
    debtor: AccountId,
    id: TransferId,
) -> anyhow::Result<CertifiedEntry> {
    let message = match find_payment(submission, debtor, id).await {
        Ok(Some(first)) => return Ok(first),
        Ok(None) => {
            format!("member {debtor} has no certified payment {id} of which this member is a party")
        }
        Err(_) => "the ledger cannot be read".into(),
    };
    Err(Exit::Unknown.wrap_error(anyhow!("{message}; nothing was sent")))
}

/// Prints the payment's outcome. The command has succeeded if that is `expected`.
fn report_end(
    reporter: Reporter,
    result: &TransferResult,
    expected: Outcome,
) -> anyhow::Result<Exit> {
    let exit = reporter.report_result(result, false)?;
    let Some(outcome) = result.get_entry().map(CertifiedEntry::get_outcome) else {
        return Ok(exit);
    };
    if outcome != expected {
        let [outcome, expected] = [outcome, expected].map(Outcome::get_name);
        print_note(format_args!(
            "this command had no effect: the payment is {outcome}, not {expected}"
        ));
    }
    Ok(Exit::from_success(outcome == expected))
}
