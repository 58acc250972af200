//! `pelham submit`: settles CSV files and ISO 20022 messages.

mod coverage;
mod earlier_outcomes;
mod input;
mod report;

use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow, ensure};
use futures_util::{FutureExt, StreamExt, stream};
use pelham_client::ReadError;
use pelham_connector::http::{parse_message_link, parse_retry_legs};
use pelham_payments::message::MessageLink;
use pelham_payments::{
    OutcomeCounts, Settler, Submission, Terms,
    message::{count_statuses, render_report},
    payment_file::{CheckOptions, DecimalMark, DeclaredColumns, PaymentFile},
};

use self::{
    earlier_outcomes::keep_final_outcomes,
    input::{Content, Input},
    report::{FileReport, Report},
};
use crate::{
    exit::Exit,
    files::{self, OutputFile},
    output::{Output, start_progress_bar},
    payment::TermsArguments,
    session::{ClientArguments, Session},
};

/// The most messages that await their outcomes.
const MAX_PENDING_MESSAGES: usize = 1024;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    client: ClientArguments,
    /// CSV files (id,creditor,amount,currency), or ISO 20022 messages.
    #[arg(required = true, value_name = "PATH")]
    paths: Vec<PathBuf>,
    /// Where to write NAME.outcomes.csv and NAME.pacs002.xml [default: beside each input].
    #[arg(long, value_name = "DIR")]
    output_directory: Option<PathBuf>,
    /// The decimal mark of CSV amounts, `point` or `comma`. Needed for amounts such as 1.000.
    #[arg(long, value_name = "MARK")]
    decimal_mark: Option<DecimalMark>,
    /// Accept any CSV id, such as 0042, not only a UUID or one like INV-2027-001. An id that a
    /// spreadsheet has rewritten then pays again.
    #[arg(long)]
    intact_ids: bool,
    /// Pay a CSV row whose amount is the sum of other rows. By default it is refused, because it may be a total.
    #[arg(long)]
    no_total_rows: bool,
    /// Send this CSV column to the creditor, in a JSON payload. Repeat it for each column.
    #[arg(long, value_name = "NAME")]
    payload_column: Vec<String>,
    /// Pay every row, whatever this CSV column holds. Repeat it for each column.
    #[arg(long, value_name = "NAME")]
    ignore_column: Vec<String>,
    /// Check the files and compare their totals with the balances, but send nothing.
    #[arg(long)]
    check: bool,
    #[command(flatten)]
    terms: TermsArguments,
    /// Settle all transactions of each message together or not at all.
    #[arg(long, conflicts_with_all = ["mode", "priority"])]
    linked: bool,
    /// Also link them with the other debtors' legs in this document, which is as for `pelham link`.
    #[arg(long, value_name = "FILE", conflicts_with_all = ["mode", "priority"])]
    link: Option<PathBuf>,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<Exit> {
    let session = match arguments.check {
        true => arguments.client.open_session().await?.require_member()?,
        false => arguments.client.open_member_session().await?,
    };
    let mut columns = DeclaredColumns::default();
    columns
        .declare_columns(&session.csv.ignored_columns, &session.csv.payload_columns)
        .with_context(|| format!("invalid [csv] in {}", arguments.client.config.display()))?;
    columns.declare_columns(&arguments.ignore_column, &arguments.payload_column)?;
    let options = CheckOptions {
        decimal_mark: arguments.decimal_mark,
        has_intact_ids: arguments.intact_ids || session.csv.intact_ids,
        may_have_totals: !(arguments.no_total_rows || session.csv.no_total_rows),
        declared_columns: &columns,
        ..CheckOptions::new(session.read_routing().await?, session.member)
    };
    let directory = arguments.output_directory.as_deref();
    let mut inputs = Vec::new();
    for path in &arguments.paths {
        let input = (Input::read(&session, path, directory, &options).await)
            .map_err(|error| session.qualify_refusal(error))
            .with_context(|| format!("nothing was sent because of {}", path.display()))?;
        inputs.push(input);
    }
    let has_only_messages = inputs.iter().all(Input::is_message);
    let terms = arguments.terms.to_terms(has_only_messages)?;
    for input in &mut inputs {
        if let Content::Message(message) = &mut input.content {
            message.select_mode(terms.mode);
        }
    }
    if arguments.linked || arguments.link.is_some() {
        ensure!(
            has_only_messages,
            "only a message's transactions can be linked; use `pelham link`"
        );
        link_messages(&session, &options, &mut inputs, arguments.link.as_deref()).await?;
    }
    if arguments.check {
        let settler = session.build_settler(session.options.read_timeout);
        if !input::check_unique_ids(&settler, &inputs).await.context("nothing was sent")? {
            let remedy = match session.client.wait_until_refused().now_or_never() {
                Some(()) => format!("nothing more is sent: {}", ReadError::KeyRefused),
                None => "run the command again".into(),
            };
            let error = anyhow!("cannot read the member's registered element; {remedy}");
            return Err(Exit::Unknown.wrap_error(error));
        }
        let totals = inputs.iter().map(Input::compute_totals).collect::<Result<Vec<_>, _>>()?;
        let coverage = coverage::compare_with_balances(&session, &totals).await?;
        let files = inputs.iter().zip(&totals).map(|(x, sums)| FileReport::from_checked(x, sums));
        return Report::new(files.collect(), Some(coverage)).print_report(session.output);
    }
    let settler = session.create_settler()?;
    if !input::check_unique_ids(&settler, &inputs).await.context("nothing was sent")? {
        settler.cancel_submissions();
    }
    input::prepare_outputs(&inputs).context("nothing was sent")?;
    settle_and_report(&settler, terms, &inputs, session.output).await
}

async fn link_messages(
    session: &Session,
    options: &CheckOptions<'_>,
    inputs: &mut [Input],
    link_file: Option<&Path>,
) -> anyhow::Result<()> {
    let link = match link_file {
        None => MessageLink::Transactions,
        Some(path) => {
            let document = files::read_file(path, files::MAX_PROOF_BYTES)?;
            match parse_message_link(options.routing, session.member, &document) {
                Ok(link) => link,
                Err(error)
                    if error.unresolved_ids.is_some()
                        && have_certified_legs(session, inputs, &document).await? =>
                {
                    return Ok(());
                }
                Err(error) => {
                    let context = format!("nothing was sent because of {}", path.display());
                    return Err(session.qualify_refusal(anyhow!(error.message)).context(context));
                }
            }
        }
    };
    for input in inputs {
        if let Content::Message(message) = &mut input.content {
            message.link_transactions(link.clone());
        }
    }
    Ok(())
}

/// Returns whether the transactions of each of `inputs` are already certified as the own legs of the link `document`.
async fn have_certified_legs(
    session: &Session,
    inputs: &[Input],
    document: &[u8],
) -> anyhow::Result<bool> {
    let Some(legs) = parse_retry_legs(session.get_configuration(), session.member, document) else {
        return Ok(false);
    };
    let submission = session.build_settler(session.options.read_timeout).begin_submission();
    for input in inputs {
        let Content::Message(message) = &input.content else { return Ok(false) };
        let cause = "the directory refuses the link, and its earlier outcomes cannot be read";
        let result = message.has_certified_legs(&submission, &legs).await;
        if !result
            .map_err(|_| Exit::Unknown.wrap_error(anyhow!("{cause}; run the command again")))?
        {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Gets the final outcome of each transaction of the message at `path`, without paying.
pub async fn resolve_message(session: &Session, path: &Path) -> anyhow::Result<Exit> {
    let options = CheckOptions::new(session.read_routing().await?, session.member);
    let mut inputs = [Input::read(session, path, None, &options)
        .await
        .map_err(|error| session.qualify_refusal(error))
        .with_context(|| format!("cannot use {}", path.display()))?];
    let Content::Message(message) = &mut inputs[0].content else {
        anyhow::bail!("--message {} is no ISO 20022 message", path.display());
    };
    message.expire_transactions();
    input::prepare_outputs(&inputs)?;
    settle_and_report(&session.create_settler()?, Terms::default(), &inputs, session.output).await
}

async fn settle_and_report(
    settler: &Settler,
    terms: Terms,
    inputs: &[Input],
    output: Output,
) -> anyhow::Result<Exit> {
    let files = settle_inputs(settler, terms, inputs).await;
    crate::session::explain_unknown_outcomes(settler.begin_submission().get_client());
    files.and_then(|files| Report::new(files, None).print_report(output)).map_err(|error| {
        let context =
            "payments may have settled; run the same command again to learn their outcomes";
        Exit::Unknown.wrap_error(error.context(context))
    })
}

/// Keeps the order of the inputs, except that consecutive messages are settled concurrently.
async fn settle_inputs(
    settler: &Settler,
    terms: Terms,
    inputs: &[Input],
) -> anyhow::Result<Vec<FileReport>> {
    let mut reports = Vec::with_capacity(inputs.len());
    for group in inputs.chunk_by(|left, right| left.is_message() && right.is_message()) {
        let pending = stream::iter(group).map(|input| settle_input(settler, terms, input));
        for report in pending.buffered(MAX_PENDING_MESSAGES).collect::<Vec<_>>().await {
            reports.push(report?);
        }
    }
    Ok(reports)
}

async fn settle_input(
    settler: &Settler,
    terms: Terms,
    input: &Input,
) -> anyhow::Result<FileReport> {
    let submission = settler.begin_submission().with_terms(terms);
    let status_report = match &input.content {
        Content::Table(file) => {
            let counts = settle_table(submission, input, file)
                .await
                .with_context(|| format!("cannot write {}", input.output_path.display()))?;
            return Ok(FileReport::from_counts(input, counts));
        }
        Content::Message(message) => submission.settle_message(message).await,
    };
    if count_statuses(&status_report).unknown_count > 0 {
        keep_final_outcomes(input)?;
    }
    files::write_file(&input.output_path, &render_report(&status_report))?;
    Ok(FileReport::from_statuses(input, &status_report))
}

async fn settle_table(
    submission: Submission,
    input: &Input,
    file: &PaymentFile,
) -> anyhow::Result<OutcomeCounts> {
    let progress = start_progress_bar(file.get_row_count(), "payments");
    let outcomes = OutputFile::create(&input.output_path)?;
    let counts = file.settle_rows(submission, outcomes.get_file(), || progress.inc(1)).await?;
    if counts.unknown_count > 0 {
        keep_final_outcomes(input)?;
    }
    outcomes.commit_content()?;
    Ok(counts)
}
