//! CSV files of payments, with the columns `id`, `creditor`, `amount` and `currency`.
//!
//! [`PaymentFile::check`] reads the input once and keeps the checked rows in a temporary file. So
//! what is sent is exactly what was checked, the input may be a pipe, and memory does not grow with
//! the row count.

mod canonical_id;
mod date_serial;
mod dates;
mod decimal_marks;
mod id_damage;
mod ignored_columns;
mod lookup_window;
mod record;
mod respelling;
mod row;
mod settled_transfers;
mod spelling_guard;
mod structure;
mod submission;
mod table;
#[cfg(test)]
mod tests;
mod titles;
mod total_rows;
mod unlisted_spelling;

use std::{
    collections::BTreeMap,
    fmt,
    io::{self, Read},
};

pub use pelham_types::input::DecimalMark;
use pelham_types::{AccountId, Configuration, TransferId};

pub use self::submission::has_final_outcome;
use self::{
    decimal_marks::MarkUsage,
    ignored_columns::ColumnCheck,
    row::CheckedRow,
    table::{Row, Table},
    total_rows::TotalCheck,
};
pub(crate) use self::{
    spelling_guard::{add_guards, wait_unless_blocked},
    unlisted_spelling::UnlistedSpellings,
};
use crate::{
    PaymentTotals, find_duplicates,
    settlement::shorten_message,
    spool::{Spool, SpoolWriter},
};

/// The most problems that an error lists.
const MAX_LISTED_PROBLEMS: usize = 20;

/// What the rows are checked against.
#[derive(Clone, Copy)]
pub struct CheckOptions<'a> {
    /// The network's configuration.
    pub configuration: &'a Configuration,
    /// The member who pays.
    pub signer: AccountId,
    /// Without it, an amount that depends on the decimal mark is an error.
    pub decimal_mark: Option<DecimalMark>,
    /// Accepts ids that look rewritten by a spreadsheet, such as `202701070000012000`.
    pub has_intact_ids: bool,
    /// The columns that have no effect, whatever they hold.
    pub ignored_columns: &'a [String],
}

/// A file in which every row is a valid payment with its own id.
pub struct PaymentFile {
    rows: Spool<CheckedRow>,
    ignored_columns: Vec<String>,
    has_intact_ids: bool,
}

/// A file that cannot be submitted.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum FileError {
    #[error("no header row has the columns {0}; start the file with id,creditor,amount,currency")]
    MissingColumns(String),
    #[error("the header has more than one {0} column; rename the others")]
    RepeatedColumn(&'static str),
    #[error("the column transfer_id marks an outcomes file or statement; submit the original file")]
    OutputFile,
    #[error(
        "every row would be paid now, but these columns may say otherwise: {0}; remove the rows \
         that are not due, and pass --ignore-column NAME for each column"
    )]
    UnreadConditions(String),
    #[error("line {line}: the row has an unclosed double quote or exceeds 1 MiB")]
    UnterminatedRow { line: u64 },
    #[error("line {line}: the row has more than 1024 fields")]
    TooManyFields { line: u64 },
    #[error("{0}")]
    InvalidRows(Problems),
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// The problems of the first invalid rows, by line, and the number of all invalid rows.
#[derive(Debug, Default)]
pub struct Problems {
    listed: BTreeMap<u64, String>,
    count: u64,
}

impl PaymentFile {
    /// Reads and checks all of `input`.
    pub fn check(input: impl Read + 'static, options: &CheckOptions) -> Result<Self, FileError> {
        let mut problems = Problems::default();
        let today = jiff::tz::Offset::UTC.to_datetime(jiff::Timestamp::now()).date();
        let mut table = Table::open(input, |record, header, is_title| {
            let payment_lines =
                structure::find_preamble_payments(record, header, options.configuration);
            if is_title
                && payment_lines.is_empty()
                && let Err(message) =
                    titles::check_title(&String::from_utf8_lossy(&record.source), today)
            {
                problems.add_problem(record.line, message);
            }
            for line in payment_lines {
                let message = "the row looks like a payment, but is not below the header; move it there or delete it";
                problems.add_problem(line, message.into());
            }
        })?;
        let file = check_rows(&mut table, options, today, &mut problems)?;
        if !options.has_intact_ids {
            id_damage::find_damaged_ids(&file.rows, today, &mut problems)?;
        }
        find_duplicates(
            file.get_row_count(),
            || file.iter_ids(),
            |_, first_line, line| {
                let message =
                    format!("the id repeats line {first_line}; give each payment its own");
                problems.add_problem(line, message);
            },
        )?;
        if problems.count == 0 && !options.has_intact_ids {
            let id_count = file.iter_guard_ids().count() as u64;
            find_duplicates(
                id_count,
                || file.iter_guard_ids(),
                |_, first_line, line| {
                    let message = format!(
                        "the row repeats line {first_line} with another spelling of its id; delete it, \
                     or pass --intact-ids if it is another payment"
                    );
                    problems.add_problem(line, message);
                },
            )?;
        }
        if problems.count > 0 { Err(FileError::InvalidRows(problems)) } else { Ok(file) }
    }

    /// Returns each payment's transfer id and line.
    pub fn iter_ids(&self) -> impl Iterator<Item = io::Result<(TransferId, u64)>> {
        self.rows.iter_records().map(|row| row.map(|row| (row.payment.id, row.line)))
    }

    /// Returns the ids that each payment shares with its respelled copies, and its line. A file with
    /// intact ids has none.
    pub fn iter_guard_ids(&self) -> impl Iterator<Item = io::Result<(TransferId, u64)>> {
        self.rows.iter_records().take_while(|_| !self.has_intact_ids).flat_map(|row| match row {
            Ok(row) => {
                let ids = spelling_guard::list_guard_ids(&row);
                Vec::from_iter(ids.into_iter().map(|id| Ok((id, row.line))))
            }
            Err(error) => vec![Err(error)],
        })
    }

    /// Returns the names of the columns that have no effect on the payments.
    pub fn get_ignored_columns(&self) -> &[String] {
        &self.ignored_columns
    }

    /// Returns the control totals.
    pub fn compute_totals(&self) -> io::Result<PaymentTotals> {
        self.rows.iter_records().map(|row| Ok(row?.payment)).collect()
    }

    /// Returns the number of payments.
    pub fn get_row_count(&self) -> u64 {
        self.rows.get_record_count()
    }
}

/// Returns the valid rows, and adds the others to `problems`.
fn check_rows(
    table: &mut Table,
    options: &CheckOptions,
    today: jiff::civil::Date,
    problems: &mut Problems,
) -> Result<PaymentFile, FileError> {
    let columns = table.list_ignored_columns();
    let mut column_check = ColumnCheck::new(&columns, options.ignored_columns, today);
    let mut total_check = TotalCheck::default();
    let (mut writer, mut marks) = (SpoolWriter::create()?, MarkUsage::default());
    while let Some(record) = table.read_record()? {
        let row = Row { header: &table.header, fields: &record.fields };
        let result = structure::check_structure(&record, &table.header, options)
            .and_then(|()| row::check_row(record.line, row, options));
        match result {
            Ok(checked) => {
                let amount = row.get_value("amount").unwrap_or_default();
                marks.add_amount(record.line, amount, checked.payment.currency);
                total_check.add_row(&checked, row.get_value("creditor").unwrap_or_default());
                column_check.check_fields(record.line, &record.fields);
                writer.append_record(&checked)?;
            }
            Err(message) => problems.add_problem(record.line, message),
        }
    }
    if options.decimal_mark.is_none() {
        marks.report_conflicts(table.header.delimiter, problems);
    }
    if !options.has_intact_ids {
        total_check.report_totals(problems);
    }
    if problems.count == 0 {
        column_check.into_result()?;
    }
    let ignored_columns = columns.into_iter().map(|(_, name)| name).collect();
    Ok(PaymentFile {
        rows: writer.finish_writing()?,
        ignored_columns,
        has_intact_ids: options.has_intact_ids,
    })
}

impl Problems {
    fn add_problem(&mut self, line: u64, message: String) {
        self.count += 1;
        self.listed.insert(line, shorten_message(message));
        if self.listed.len() > MAX_LISTED_PROBLEMS {
            self.listed.pop_last();
        }
    }
}

impl fmt::Display for Problems {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "invalid rows: {}", self.count)?;
        for (line, message) in &self.listed {
            write!(formatter, "\n  line {line}: {message}")?;
        }
        match self.count - self.listed.len() as u64 {
            0 => Ok(()),
            omitted_count => write!(formatter, "\n  and {omitted_count} more"),
        }
    }
}
