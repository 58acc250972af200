//! `pelham watch`: follows the certified transfers of a member, or of all.

mod printer;

use std::{
    fmt, io,
    path::{Path, PathBuf},
    pin::pin,
    time::Duration,
};

use futures_util::future::{Either, select};
use pelham_client::{PaymentStream, ReadError, StreamOptions, StreamedTransfer, TransferContent};
use pelham_iso20022::BankReferences;
use pelham_payments::{CheckedContent, HeightTracker, Settler, Submission, check_content};
use pelham_types::{Height, Partition, Role, client_protocol::Cursor};
use serde::Serialize;

use self::printer::{JobQueue, Printer, print_last_note};
use super::lookup::UNREAD_REGISTRATION;
use crate::{
    exit::Exit,
    files,
    output::print_note,
    session::{ClientArguments, ReadArguments, Session, convert_read_error},
    signals::catch_termination,
    views::TransferView,
};

const RETRY_DELAY: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    client: ClientArguments,
    #[command(flatten)]
    read: ReadArguments,
    /// Start at this point of the ledger [default: after the latest certified block].
    #[arg(long, value_name = "HEIGHT[:POSITION]", value_parser = parse_cursor)]
    from: Option<Cursor>,
    /// Show the transfers of all members, without references.
    #[arg(long, conflicts_with_all = ["incoming", "payload_directory"])]
    all: bool,
    /// Omit outgoing transfers.
    #[arg(long)]
    incoming: bool,
    /// Show only this share of the transfers, such as 0/4.
    #[arg(long, value_name = "INDEX/COUNT", default_value = "0/1")]
    partition: Partition,
    /// Save each payload in this directory, as HEIGHT-POSITION.
    #[arg(long, value_name = "DIR")]
    payload_directory: Option<PathBuf>,
    /// Exit after this many transfers.
    #[arg(long, value_name = "N")]
    count: Option<usize>,
    /// Omit the banks' references, so that no payload is read.
    #[arg(long, conflicts_with = "payload_directory")]
    no_references: bool,
}

#[derive(Serialize)]
struct WatchedTransfer {
    #[serde(flatten)]
    transfer: TransferView,
    #[serde(flatten)]
    references: Option<BankReferences>,
    /// `contradicts_entry` if the payload and its references are withheld.
    #[serde(skip_serializing_if = "Option::is_none")]
    payload_error: Option<&'static str>,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<Exit> {
    if let Some(path) = &arguments.payload_directory {
        files::create_output_directory(path)?;
    }
    let (session, from) = match arguments.from {
        Some(cursor) => (None, cursor),
        None => {
            let session = arguments.client.open_read_session(&arguments.read).await?;
            let latest = session.client.get_header(None, arguments.read.to_options()).await;
            let height = latest.map_err(convert_read_error)?.header.height + 1;
            (Some(session), Cursor { height, position: 0 })
        }
    };
    let termination = catch_termination()?;
    let ((mut printer, queue), mut has_failed_start) = (Printer::start(from)?, false);
    let watch = async {
        let read = async {
            let queue = queue;
            let session = match session {
                Some(session) => session,
                None => (open_checked_session(&arguments, from, &queue).await)
                    .inspect_err(|_| has_failed_start = true)?,
            };
            let note = format!("watching from height {}; press Ctrl-C to stop", from.height);
            queue.queue_note(note).await;
            tokio::select! {
                result = queue_transfers(&session, &arguments, from, &queue) => result,
                () = session.client.wait_until_refused() => Err(ReadError::KeyRefused.into()),
            }
        };
        // The lines before a failed read are still written.
        match select(pin!(read), pin!(printer.wait_for_result())).await {
            Either::Left((result, written)) => written.await.and(result),
            Either::Right((written, _)) => written,
        }
    };
    let result = tokio::select! {
        result = watch => Some(result),
        () = termination => None,
    };
    let result = match result {
        Some(result) => result,
        None => printer.stop_jobs().await,
    };
    let Cursor { height, position } = printer.get_cursor();
    if result.as_ref().is_err_and(is_broken_pipe) {
        // The pipe has discarded an unknown number of lines.
        let note = "lines may be unread: resume after the last transfer that was processed, at its \
                    height and its position plus 1";
        print_last_note(note.into()).await;
    } else if !has_failed_start {
        print_last_note(format!("resume with --from {height}:{position}")).await;
    }
    result.map(|()| Exit::Success)
}

/// Waits through any outage until the ledger confirms `from`. A stream from a cursor beyond the
/// ledger would skip transfers.
async fn open_checked_session(
    arguments: &Arguments,
    from: Cursor,
    queue: &JobQueue,
) -> anyhow::Result<Session> {
    let open_session = || async {
        let session = arguments.client.open_read_session(&arguments.read).await?;
        let heights = HeightTracker::new(session.client.clone())
            .with_validator(arguments.read.to_options().validator);
        heights.check_cursor(from).await.map_err(convert_read_error).map(|()| session)
    };
    loop {
        match open_session().await {
            Err(error) if Exit::from_error(&error) == Exit::Unknown => {
                queue.queue_note(format!("retrying: {error:#}")).await;
                tokio::time::sleep(RETRY_DELAY).await;
            }
            result => return result,
        }
    }
}

/// Queues the output for the transfers from `from` on.
async fn queue_transfers(
    session: &Session,
    arguments: &Arguments,
    from: Cursor,
    queue: &JobQueue,
) -> anyhow::Result<()> {
    let include_payloads = !arguments.no_references && !arguments.all;
    let stream = session.client.stream_transfers(StreamOptions {
        from,
        include_outgoing: !arguments.incoming,
        include_payloads,
        read: arguments.read.to_options(),
    });
    let stream = if arguments.all { stream.with_all_members() } else { stream };
    let read = include_payloads.then(|| arguments.read.to_options());
    let mut stream = PaymentStream::new(
        session.client.clone(),
        stream.with_partition(arguments.partition),
        read,
    );
    let settler = session.build_settler(session.options.read_timeout);
    let mut remaining_count = arguments.count.unwrap_or(usize::MAX);
    while remaining_count > 0 {
        let cursor = stream.get_cursor();
        queue.queue_job(move || Ok(Some(cursor))).await;
        let page = loop {
            match stream.next_page().await {
                Ok(page) => break page,
                Err(error) => wait_for_retry(error, queue).await?,
            }
        };
        let configuration = session.client.get_configuration();
        // An answer's effect is its payment's final entry.
        let page = page.into_iter().filter(|x| x.entry.get_entry().get_role() != Role::Answer);
        let mut submission = settler.begin_submission();
        for transfer in page.take(remaining_count) {
            let view = TransferView::from_entry(&configuration, &transfer.entry);
            let cursor = transfer.entry.get_cursor();
            let content = check_transfer((&settler, &mut submission), transfer, queue).await;
            let (output, directory) = (session.output, arguments.payload_directory.clone());
            let print_transfer = move || {
                if let Some((directory, content)) = directory.zip(content.as_ref()) {
                    save_payload(&directory, cursor, content)?;
                }
                let error = content.as_ref().and_then(CheckedContent::get_contradiction);
                let (references, payload_error) =
                    (content.map(|x| x.references), error.map(|x| x.get_code()));
                output.print_value(&WatchedTransfer {
                    transfer: view,
                    references,
                    payload_error,
                })?;
                Ok(Some(cursor.get_next()))
            };
            queue.queue_job(print_transfer).await;
            remaining_count -= 1;
        }
    }
    Ok(())
}

/// Returns the content of `transfer`, if it was read. Replaces `submission` until its check succeeds.
async fn check_transfer(
    (settler, submission): (&Settler, &mut Submission),
    StreamedTransfer { entry, payload, reference }: StreamedTransfer,
    queue: &JobQueue,
) -> Option<CheckedContent> {
    let content = TransferContent { payload: payload?, reference };
    loop {
        if let Ok(checked) = check_content(submission, &entry, &content).await {
            return Some(checked);
        }
        queue.queue_note(format!("retrying: {UNREAD_REGISTRATION}")).await;
        tokio::time::sleep(RETRY_DELAY).await;
        *submission = settler.begin_submission();
    }
}

/// Fails unless a further read can succeed after `error`.
async fn wait_for_retry(error: ReadError, queue: &JobQueue) -> anyhow::Result<()> {
    if !matches!(error, ReadError::Timeout { .. } | ReadError::InvalidResponse { .. }) {
        return Err(convert_read_error(error));
    }
    queue.queue_note(format!("retrying: {error}")).await;
    tokio::time::sleep(RETRY_DELAY).await;
    Ok(())
}

fn is_broken_pipe(error: &anyhow::Error) -> bool {
    error.downcast_ref::<io::Error>().is_some_and(|x| x.kind() == io::ErrorKind::BrokenPipe)
}

fn save_payload(directory: &Path, cursor: Cursor, content: &CheckedContent) -> anyhow::Result<()> {
    let Cursor { height, position } = cursor;
    match &content.payload {
        Ok(payload) => files::write_file(&directory.join(format!("{height}-{position}")), payload)?,
        Err(error) => print_note(format_args!("warning: at {height}:{position}, {error}")),
    }
    Ok(())
}

fn parse_cursor(text: &str) -> Result<Cursor, std::num::ParseIntError> {
    let (height, position) = text.split_once(':').unwrap_or((text, "0"));
    let (height, position): (Height, u32) = (height.parse()?, position.parse()?);
    Ok(Cursor { height, position }.max(Cursor { height: 1, position: 0 }))
}

impl fmt::Display for WatchedTransfer {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.transfer.fmt(formatter)?;
        self.payload_error.iter().try_for_each(|code| write!(formatter, ", payload {code}"))?;
        for (name, text) in self.references.iter().flat_map(BankReferences::list_fields) {
            text.iter().try_for_each(|text| write!(formatter, ", {name} {text:?}"))?;
        }
        Ok(())
    }
}
