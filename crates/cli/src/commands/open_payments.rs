//! `pelham accept`, `reject`, `cancel` and `link`: the commands of reserved, queued and linked payments.

use std::path::PathBuf;

use anyhow::{Context, anyhow};
use pelham_client::{CertifiedEntry, Transfer, TransferResult};
use pelham_connector::http::{find_earlier_link, parse_link};
use pelham_payments::{
    Answer, OperationResult, Terms,
    open_payments::{cancel_payment, find_payment},
    submit_answers,
};
use pelham_types::{Outcome, ReasonCode, TransferId, input::parse_transfer_id};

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
    let AnswerArguments { id, receipt, proposal, .. } = arguments;
    let spinner = start_spinner(format!("waiting for the outcome of {id}"));
    let answers = [Answer { debtor, id, reason_code }];
    let result = submit_answers(&submission, &answers, proposal.file.is_some()).await.remove(0);
    drop(spinner);
    match result {
        OperationResult::Outcome(result) => {
            let reporter = Reporter { session: &session, id, receipt_file: receipt.as_deref() };
            report_answer(reporter, &result, reason_code.is_some())
        }
        OperationResult::Proposal(proposed) => {
            proposal.save_proposal(&session, &proposed.reference, &proposed.action).await
        }
        OperationResult::NotFound(cause) => Err(build_absence_error(&cause)),
        OperationResult::Refusal(cause) => Err(anyhow!("{cause}; nothing was sent")),
    }
}

pub async fn cancel_transfer(
    CancelArguments { id, client }: CancelArguments,
) -> anyhow::Result<Exit> {
    let session = client.open_member_session().await?;
    let submission = session.create_settler()?.begin_submission();
    let first = match find_payment(&submission, session.member, id).await {
        Ok(Some(first)) => first,
        Ok(None) => {
            return Err(build_absence_error(&format!(
                "{id} is no certified payment of this member"
            )));
        }
        Err(_) => return Err(build_absence_error("the ledger cannot be read")),
    };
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
    let (routing, member) = (session.read_routing().await?, session.member);
    let terms = Terms { wait: wait.to_option(), ..Terms::default() };
    let submission = session.create_settler()?.begin_submission().with_terms(terms);
    let spinner = start_spinner("waiting for the outcome of the link".into());
    let list_ids = |legs: &[Transfer]| Vec::from_iter(legs.iter().map(|leg| leg.id));
    let find_retry = find_earlier_link(&submission, &document);
    let results = match parse_link(routing, member, &document) {
        Ok(legs) => {
            let ids = list_ids(legs.get_transfers());
            let results = Vec::from_iter(ids.into_iter().zip(submission.settle_list(legs).await));
            match results.iter().any(|(_, result)| matches!(result, TransferResult::Conflict(_))) {
                true => find_retry.await.unwrap_or(results),
                false => results,
            }
        }
        Err(error) => {
            (find_retry.await.ok_or_else(|| session.qualify_refusal(anyhow!(error.message))))
                .with_context(|| format!("nothing was sent because of {}", file.display()))?
        }
    };
    drop(spinner);
    let mut exits = Vec::new();
    for (id, result) in results {
        let reporter = Reporter { session: &session, id, receipt_file: None };
        exits.push(reporter.report_result(&result)?);
    }
    let mut failures = [Exit::Unknown, Exit::Rejected, Exit::NoPayment].into_iter();
    Ok(failures.find(|exit| exits.contains(exit)).unwrap_or(Exit::Success))
}

fn build_absence_error(cause: &str) -> anyhow::Error {
    Exit::Unknown.wrap_error(anyhow!("{cause}; nothing was sent"))
}

/// Prints the outcome of an answered payment. The command has succeeded if that follows the answer.
pub fn report_answer(
    reporter: Reporter,
    result: &TransferResult,
    is_rejection: bool,
) -> anyhow::Result<Exit> {
    report_end(reporter, result, if is_rejection { Outcome::Rejected } else { Outcome::Settled })
}

/// Prints the payment's outcome. The command has succeeded if that is `expected`.
fn report_end(
    reporter: Reporter,
    result: &TransferResult,
    expected: Outcome,
) -> anyhow::Result<Exit> {
    let exit = reporter.report_result(result)?;
    let Some(outcome) = result.get_entry().map(CertifiedEntry::get_outcome) else {
        return Ok(exit);
    };
    if outcome != expected {
        let [outcome, expected] = [outcome, expected].map(Outcome::get_name);
        print_note(format_args!(
            "this command had no effect: the payment is {outcome}, not {expected}"
        ));
    }
    Ok(if outcome.is_final() { Exit::from_success(outcome == expected) } else { exit })
}
