//! What `pelham submit` prints.

use std::{collections::BTreeMap, fmt, path::PathBuf};

use pelham_iso20022::pacs002::{LOST_KEY_DETAIL, Original, Status, StatusReport};
use pelham_payments::{
    OutcomeCounts, PaymentTotals, message::count_statuses, settlement::describe_repeat,
};
use pelham_types::TransferId;
use serde::Serialize;

use super::{
    coverage::Coverage,
    input::{Content, Input},
};
use crate::{exit::Exit, output::Output};

#[derive(Serialize)]
pub struct Report {
    #[serde(flatten)]
    counts: OutcomeCounts,
    files: Vec<FileReport>,
    /// With `--check`: each currency's total over all files, beside its balance.
    #[serde(skip_serializing_if = "Option::is_none")]
    coverage: Option<Vec<Coverage>>,
}

#[derive(Default, Serialize)]
pub struct FileReport {
    path: PathBuf,
    #[serde(skip_serializing_if = "Option::is_none")]
    output_file: Option<PathBuf>,
    #[serde(flatten)]
    counts: OutcomeCounts,
    /// With `--check`: the number of valid payments, and their sums by currency.
    #[serde(flatten)]
    totals: Option<Totals>,
    /// The columns of a CSV file that have no effect.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    ignored_columns: Vec<String>,
    /// The declared columns of a CSV file that the creditors receive.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    payload_columns: Vec<String>,
    /// A message's statuses. A CSV file's are only in its outcomes file, because there may be many.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    transactions: Vec<TransactionReport>,
}

#[derive(Serialize)]
struct Totals {
    valid_count: u64,
    totals: BTreeMap<String, String>,
}

#[derive(Serialize)]
struct TransactionReport {
    id: Option<TransferId>,
    status: &'static str,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    already_settled: bool,
    reason: Option<String>,
    detail: Option<String>,
    /// With a rejection or a lost key: the outcome of the instruction that has the id.
    #[serde(skip_serializing_if = "Option::is_none")]
    original: Option<String>,
}

impl Report {
    pub fn new(files: Vec<FileReport>, coverage: Option<Vec<Coverage>>) -> Self {
        Self { counts: files.iter().map(|file| file.counts).sum(), files, coverage }
    }

    /// Prints the report, and returns its exit code.
    pub fn print_report(&self, output: Output) -> anyhow::Result<Exit> {
        output.print_value(self)?;
        Ok(match self.counts.unknown_count {
            0 if self.counts.rejected_count == 0 && self.counts.open_count > 0 => Exit::NoPayment,
            0 => Exit::from_success(self.counts.rejected_count == 0),
            _ => Exit::Unknown,
        })
    }
}

impl FileReport {
    pub fn from_counts(input: &Input, counts: OutcomeCounts) -> Self {
        let (path, output_file) = (input.path.clone(), Some(input.output_path.clone()));
        let [ignored_columns, payload_columns] = match &input.content {
            Content::Table(file) => file.list_declared_columns(),
            Content::Message(_) => Default::default(),
        };
        Self { path, output_file, counts, ignored_columns, payload_columns, ..Self::default() }
    }

    pub fn from_statuses(input: &Input, report: &StatusReport) -> Self {
        let transactions = match &report.statuses {
            Ok(statuses) => (statuses.iter())
                .map(|item| {
                    let report = TransactionReport::new(
                        item.transfer_id,
                        &item.status,
                        item.is_already_settled(),
                    );
                    let lost_key_detail =
                        item.is_content_unverified.then(|| LOST_KEY_DETAIL.into());
                    let original = item.original.as_ref().map(Original::format_code);
                    TransactionReport {
                        original,
                        detail: lost_key_detail.or(report.detail),
                        ..report
                    }
                })
                .collect(),
            Err(rejection) => {
                vec![TransactionReport::new(None, &Status::Rejected(rejection.clone()), false)]
            }
        };
        Self { transactions, ..Self::from_counts(input, count_statuses(report)) }
    }

    /// Describes an input that is not sent.
    pub fn from_checked(input: &Input, sums: &PaymentTotals) -> Self {
        let mut report = match &input.content {
            Content::Table(_) => Self::from_counts(input, OutcomeCounts::default()),
            Content::Message(message) => Self::from_statuses(input, &message.build_local_report()),
        };
        report.transactions.retain(|transaction| transaction.reason.is_some());
        report.counts.unknown_count = 0;
        let totals = Totals { valid_count: sums.get_payment_count(), totals: sums.format_sums() };
        Self { output_file: None, totals: Some(totals), ..report }
    }
}

impl TransactionReport {
    fn new(id: Option<TransferId>, status: &Status, already_settled: bool) -> Self {
        let (reason, detail) = match status {
            Status::Rejected(rejection) => {
                (Some(rejection.reason.get_code().into()), Some(rejection.detail.clone()))
            }
            Status::Settled { time_ms, .. } if already_settled => {
                (None, Some(describe_repeat(*time_ms)))
            }
            Status::Open { is_queued, .. } => (
                None,
                Some(format!("{}; not paid yet", if *is_queued { "queued" } else { "reserved" })),
            ),
            _ => (None, None),
        };
        Self { id, status: status.get_code(), already_settled, reason, detail, original: None }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.files.iter().try_for_each(|file| write!(formatter, "{file}"))?;
        if let Some(coverage) = &self.coverage {
            coverage.iter().try_for_each(|currency| writeln!(formatter, "{currency}"))?;
            writeln!(formatter, "nothing was sent")?;
        } else if self.counts.unknown_count == 0 && self.counts.open_count > 0 {
            writeln!(formatter, "run the same command again to learn the final outcomes")?;
        } else if self.counts.unknown_count > 0 {
            writeln!(
                formatter,
                "run the same command again to learn the unknown outcomes; look up an unverified one by its id"
            )?;
        }
        Ok(())
    }
}

impl fmt::Display for FileReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}: ", self.path.display())?;
        if let Some(file) = &self.output_file {
            writeln!(formatter, "{}; see {}", self.counts, file.display())?;
        }
        if let Some(Totals { valid_count, totals }) = &self.totals {
            writeln!(formatter, "{valid_count} valid, {} invalid", self.counts.rejected_count)?;
            totals
                .iter()
                .try_for_each(|(code, sum)| writeln!(formatter, "  total {sum} {code}"))?;
        }
        if !self.ignored_columns.is_empty() {
            writeln!(formatter, "  ignored columns: {:?}", self.ignored_columns)?;
        }
        if !self.payload_columns.is_empty() {
            writeln!(formatter, "  payload columns: {:?}", self.payload_columns)?;
        }
        for TransactionReport { id, status, reason, detail, .. } in &self.transactions {
            let id = id.map(|id| id.to_string());
            let parts = [Some(*status), reason.as_deref(), id.as_deref(), detail.as_deref()];
            writeln!(formatter, "  {}", parts.into_iter().flatten().collect::<Vec<_>>().join(" "))?;
        }
        Ok(())
    }
}
