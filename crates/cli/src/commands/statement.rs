//! `pelham statement`: a member's entries between two certified balances.

use std::{
    fmt,
    io::{self, BufWriter, Write},
    path::PathBuf,
};

use anyhow::Context;
use pelham_client::ReadError;
use pelham_statements::{
    Bound, Day, Detail, Format, Period, Statement, StatementError, StatementOptions,
};
use pelham_types::Height;
use serde::Serialize;

use crate::{
    exit::Exit,
    output::{print_note, start_progress_bar},
    session::{ClientArguments, ReadArguments, convert_read_error},
};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    client: ClientArguments,
    #[command(flatten)]
    read: ReadArguments,
    /// The first block [default: 1].
    #[arg(long, value_name = "HEIGHT", conflicts_with = "from_time")]
    from_height: Option<Height>,
    /// The last block, inclusive [default: the latest certified one].
    #[arg(long, value_name = "HEIGHT", conflicts_with = "to_time")]
    to_height: Option<Height>,
    /// The start, inclusive: 2027-01-04T09:00:00+01:00, or 2027-01-04 for midnight UTC.
    #[arg(long, value_name = "TIME", value_parser = Bound::parse_time)]
    from_time: Option<Bound>,
    /// The end, exclusive.
    #[arg(long, value_name = "TIME", value_parser = Bound::parse_time)]
    to_time: Option<Bound>,
    /// Instead of a range: the date of a closed business day, or `today` for the open one.
    #[arg(long, conflicts_with_all = ["from_height", "to_height", "from_time", "to_time"])]
    date: Option<Day>,
    /// `csv`, `camt052`, `camt053`, `camt054` or `json` [default: csv, or json with --json and no --output].
    #[arg(long, value_parser = |text: &str| serde_json::from_value::<Format>(text.into()))]
    format: Option<Format>,
    /// Write the statement to this file, and print a summary.
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
    /// Omit the banks' references, so that no payload is read.
    #[arg(long)]
    no_references: bool,
    /// List no entries, only their numbers and sums. For a closed day the ledger has certified those.
    #[arg(long)]
    totals: bool,
}

#[derive(Serialize)]
struct Summary {
    file: PathBuf,
    opening_height: Height,
    closing_height: Height,
    entry_count: u64,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<Exit> {
    let range = Period::Range(
        arguments.from_height.map(Bound::Height).or(arguments.from_time),
        arguments.to_height.map(Bound::Height).or(arguments.to_time),
    );
    let period = arguments.date.map_or(range, Period::Day);
    arguments.format.map_or(Ok(()), |x| x.check_period(period)).map_err(anyhow::Error::msg)?;
    let session = arguments.client.open_read_session(&arguments.read).await?;
    let progress = start_progress_bar(0, "blocks");
    let on_progress = |block_count, total_count| {
        progress.set_length(total_count);
        progress.set_position(block_count);
    };
    let detail = match (arguments.totals, arguments.no_references) {
        (true, _) => Detail::Totals,
        (false, true) => Detail::Entries,
        (false, false) => Detail::References,
    };
    let read = arguments.read.to_options();
    let options = StatementOptions { period, cursor: None, read, detail, page_limit: None };
    let statement =
        Statement::fetch(&session.client, options, on_progress).await.map_err(convert_error)?;
    progress.finish_and_clear();
    if let count @ 1.. = statement.get_unreadable_count() {
        print_note(format_args!(
            "warning: {count} entries have no references, because the key file lacks their key, \
             or the validators have lost their payloads"
        ));
    }

    let Some(file) = arguments.output else {
        let default_format = if session.output.json { Format::Json } else { Format::Csv };
        write_statement(&statement, arguments.format.unwrap_or(default_format), io::stdout())
            .context("cannot write to standard output")?;
        return Ok(Exit::Success);
    };
    let format = arguments.format.unwrap_or(Format::Csv);
    crate::files::write_file_with(&file, |output| write_statement(&statement, format, output))?;
    let (scope, entry_count) = (statement.get_scope(), statement.get_entry_count());
    let (opening_height, closing_height) = (scope.opening.height, scope.closing.height);
    session.output.print_value(&Summary { file, opening_height, closing_height, entry_count })?;
    Ok(Exit::Success)
}

fn write_statement(statement: &Statement, format: Format, output: impl Write) -> io::Result<()> {
    let mut output = BufWriter::new(output);
    statement.write_as(format, &mut output)?;
    output.flush()
}

fn convert_error(error: StatementError) -> anyhow::Error {
    match error {
        StatementError::Read(error) => convert_read_error(error),
        StatementError::References(
            ReadError::Timeout { .. } | ReadError::InvalidResponse { .. },
        ) => Exit::Unknown.wrap_error(error),
        StatementError::Mismatch { .. } => Exit::Rejected.wrap_error(error),
        _ => error.into(),
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { file, opening_height, closing_height, entry_count } = self;
        write!(
            formatter,
            "{}: {entry_count} entries, which reconcile the certified balances at heights \
             {opening_height} and {closing_height}",
            file.display()
        )
    }
}
