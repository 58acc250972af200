//! CSV files of payments, with the columns `id`, `creditor`, `amount` and `currency`.
//!
//! [`PaymentFile::check`] reads the input once and keeps the checked rows in a temporary file. So
//! what is sent is exactly what was checked, the input may be a pipe, and memory does not grow with
//! the row count.

mod columns;
mod decimal_marks;
mod id;
mod record;
mod retries;
mod row;
mod structure;
mod submission;
mod table;
#[cfg(test)]
mod tests;
mod total_rows;
mod truncation;

use std::{
    collections::BTreeMap,
    fmt,
    io::{self, Read},
};

use pelham_client::Transfer;
use pelham_iso20022::Routing;
pub use pelham_types::input::DecimalMark;
use pelham_types::{AccountId, TransferId};

pub use self::{columns::DeclaredColumns, submission::has_final_outcome};
use self::{
    columns::{Column, ColumnUsage},
    decimal_marks::MarkUsage,
    record::Record,
    row::CheckedRow,
    table::{Header, Row, Table},
    total_rows::TotalCheck,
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
    /// The network's configuration and directory.
    pub routing: Routing<'a>,
    /// The member who pays.
    pub signer: AccountId,
    /// Without it, an amount that depends on the decimal mark is an error.
    pub decimal_mark: Option<DecimalMark>,
    /// Accepts ids that a spreadsheet may have rewritten, such as `42`.
    pub has_intact_ids: bool,
    /// Refuses a row that may be a total or a subtotal.
    pub may_have_totals: bool,
    /// The usage of each column that is not standard.
    pub declared_columns: &'a DeclaredColumns,
}

/// A file in which every row is a valid payment with its own id.
pub struct PaymentFile {
    rows: Spool<CheckedRow>,
    columns: Vec<Column>,
}

/// A file that cannot be submitted.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum FileError {
    #[error(
        "no header row has the columns {0}; start the file with id,creditor,amount,currency, \
         and save it as \"CSV UTF-8\""
    )]
    MissingColumns(String),
    #[error("the header has more than one {0} column; rename the others")]
    RepeatedColumn(String),
    #[error("the column name {0:?} is not UTF-8; save the file as \"CSV UTF-8\"")]
    HeaderEncoding(String),
    #[error("the column transfer_id marks an outcomes file or statement; submit the original file")]
    OutputFile,
    #[error(
        "the columns {0:?} are not declared; for each, pass --payload-column NAME to send it to the \
         creditor, or --ignore-column NAME to pay every row whatever it holds, or list it under \
         [csv] in client.toml"
    )]
    Undeclared(Vec<String>),
    #[error("the standard column {0} is always read, so it cannot be declared")]
    DeclaredStandardColumn(String),
    #[error("the column {0:?} is declared both as ignored and as part of the payload")]
    ConflictingDeclarations(String),
    #[error("line {line}: the row has an unclosed double quote or exceeds 1 MiB")]
    UnterminatedRow { line: u64 },
    #[error("line {line}: the row has more than 1024 fields")]
    TooManyFields { line: u64 },
    #[error("{0}")]
    InvalidRows(Problems),
    #[error(
        "cannot read whether an earlier run has sent these rows, so run the command again: {0}"
    )]
    UnconfirmedRows(Problems),
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// The problems of the first invalid rows, by line, and the number of all invalid rows.
#[derive(Debug, Default)]
pub struct Problems {
    listed: BTreeMap<u64, String>,
    count: u64,
    has_ambiguous_id: bool,
    /// The file, if only the directory refuses its rows. See [`FileError::recover_retried_file`].
    refused_file: Option<Box<PaymentFile>>,
}

impl<'a> CheckOptions<'a> {
    /// Returns the default options for a file of `signer`.
    pub fn new(routing: Routing<'a>, signer: AccountId) -> Self {
        let declared_columns = DeclaredColumns::EMPTY;
        Self {
            routing,
            signer,
            decimal_mark: None,
            has_intact_ids: false,
            may_have_totals: true,
            declared_columns,
        }
    }
}

impl PaymentFile {
    /// Reads and checks all of `input`.
    pub fn check(input: impl Read + 'static, options: &CheckOptions) -> Result<Self, FileError> {
        let mut problems = Problems::default();
        let mut table = Table::open(input, options.declared_columns, |record, header| {
            for line in structure::iter_payment_lines(record, header, options.routing) {
                let message = "the row looks like a payment, but is not below the header; move it \
                               there or delete it";
                problems.add_problem(line, message.into());
            }
        })?;
        let (rows, has_refusal) = check_rows(&mut table, options, &mut problems)?;
        let file = Self { rows, columns: table.header.columns };
        find_duplicates(
            file.get_row_count(),
            || file.iter_ids(),
            |_, first_line, line| {
                let message =
                    format!("the id repeats line {first_line}; give each payment its own");
                problems.add_problem(line, message);
            },
        )?;
        if has_refusal {
            let has_other_problem = problems.count > 0;
            for row in file.rows.iter_records() {
                problems.add_refusal(row?);
            }
            problems.refused_file = (!has_other_problem).then(|| file.into());
            return Err(FileError::InvalidRows(problems));
        }
        if problems.count > 0 { Err(FileError::InvalidRows(problems)) } else { Ok(file) }
    }

    /// Returns each payment's transfer id and line.
    pub fn iter_ids(&self) -> impl Iterator<Item = io::Result<(TransferId, u64)>> {
        self.rows.iter_records().map(|row| row.map(|row| (row.payment.id, row.line)))
    }

    /// Returns the transfers that [`Self::settle_rows`] submits.
    pub fn iter_transfers(&self) -> impl Iterator<Item = io::Result<Transfer>> {
        self.rows.iter_records().map(|row| Ok(row?.to_transfer()))
    }

    /// Returns the names of the ignored columns, and of the declared ones that the creditors receive.
    pub fn list_declared_columns(&self) -> [Vec<String>; 2] {
        [ColumnUsage::Ignored, ColumnUsage::Payload].map(|usage| {
            let columns = self.columns.iter().filter(|column| column.usage == usage);
            columns.map(|column| column.label.clone()).collect()
        })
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

/// Returns the rows that are valid or that only the directory refuses, and whether there is one of the latter.
/// Adds the others to `problems`.
fn check_rows(
    table: &mut Table,
    options: &CheckOptions,
    problems: &mut Problems,
) -> Result<(Spool<CheckedRow>, bool), FileError> {
    let (mut marks, mut totals) = (MarkUsage::default(), TotalCheck::new(options.may_have_totals));
    let (mut writer, mut has_refusal) = (SpoolWriter::create()?, false);
    while let Some(record) = table.read_record()? {
        match check_record(&record, &table.header, options, &mut marks, &mut totals) {
            Ok(row) if options.has_intact_ids || id::is_unambiguous(&row.reference) => {
                has_refusal |= row.refusal.is_some();
                writer.append_record(&row)?;
            }
            Ok(row) if row.refusal.is_some() => problems.add_refusal(row),
            Ok(row) => {
                problems.has_ambiguous_id = true;
                problems.add_problem(row.line, format!("id {:?} is ambiguous", row.reference));
            }
            Err(message) => problems.add_problem(record.line, message),
        }
    }
    if options.decimal_mark.is_none() {
        marks.report_conflicts(table.header.delimiter, problems);
    }
    totals.check_first_rows(problems);
    Ok((writer.finish_writing()?, has_refusal))
}

fn check_record(
    record: &Record,
    header: &Header,
    options: &CheckOptions,
    marks: &mut MarkUsage,
    totals: &mut TotalCheck,
) -> Result<CheckedRow, String> {
    let row = Row { header, fields: &record.fields };
    let add_hint = |message| match record.lacks_line_end {
        true => format!("{message} (the row has no line end, so the file may be truncated)"),
        false => message,
    };
    let mut checked = structure::check_structure(record, header, options)
        .and_then(|()| row::check_row(record.line, row, options))
        .map_err(add_hint)?;
    checked.refusal = checked.refusal.map(add_hint);
    let prefer_refusal = |message| checked.refusal.clone().unwrap_or(message);
    if record.lacks_line_end {
        let decimal_mark = options.decimal_mark.or(marks.get_decimal_mark(header.delimiter));
        truncation::check_last_row(row, &checked, options, decimal_mark).map_err(prefer_refusal)?;
    }
    totals.check_row(&checked, row.get_value("creditor")?).map_err(prefer_refusal)?;
    marks.add_amount(record.line, row.get_value("amount")?, checked.payment.currency);
    Ok(checked)
}

impl Problems {
    fn add_refusal(&mut self, row: CheckedRow) {
        row.refusal.into_iter().for_each(|message| self.add_problem(row.line, message));
    }

    fn add_problem(&mut self, line: u64, message: String) {
        self.count += u64::from(self.listed.insert(line, shorten_message(message)).is_none());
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
        let omitted_count = self.count - self.listed.len() as u64;
        if omitted_count > 0 {
            write!(formatter, "\n  and {omitted_count} more")?;
        }
        // No remedy may change an id: in a file that is partly paid, that row would pay again.
        if self.has_ambiguous_id {
            formatter.write_str(
                "\nA spreadsheet rewrites ids, such as 0042 to 42, and a rewritten id can pay again. So \
                 only a hyphenated UUID or an upper-case id such as INV-2027-001 is accepted by \
                 default. If these ids are exactly those of the source system, pass --intact-ids or \
                 set intact_ids = true under [csv] in client.toml. Do not edit the id of a row that \
                 may have been submitted.",
            )?;
        }
        Ok(())
    }
}
