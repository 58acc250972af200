//! Sends a checked file through a sliding window, and writes the outcomes in file order.

use std::{
    collections::VecDeque,
    io::{self, Write},
};

use futures_util::future::join_all;
use pelham_client::{CertifiedEntry, TransferResult};
use pelham_iso20022::format_time;

use super::{
    PaymentFile,
    row::CheckedRow,
    spelling_guard::{
        add_guards, describe_other_spelling, list_guard_ids, settle_blocked_row,
        wait_unless_blocked,
    },
};
use crate::{
    OutcomeCounts, Submission,
    ledger::Ledger,
    settlement::{explain_result, get_result_name, get_status},
    spreadsheet::escape_formula,
    submission::StartedTransfer,
};

/// The most rows that await their outcomes: one second of the ledger's rated throughput.
const WINDOW_ROW_COUNT: usize = 30_000;
/// The rows whose ids are resolved together.
const CHUNK_ROW_COUNT: usize = 1000;
const HEADER: [&str; 11] = [
    "line",
    "id",
    "transfer_id",
    "creditor",
    "amount",
    "currency",
    "outcome",
    "height",
    "position",
    "time",
    "detail",
];

/// A row's result, or the entry of the other spelling for which the ledger refused it.
type RowResult = Result<TransferResult, CertifiedEntry>;

struct OutcomeWriter<W: Write, F> {
    writer: csv::Writer<W>,
    counts: OutcomeCounts,
    on_progress: F,
}

impl PaymentFile {
    /// Submits the rows, writes one CSV row for each to `outcomes`, and calls `on_progress` after
    /// each. Rows in the same window may execute in any order.
    ///
    /// After the first unknown outcome no further row is sent, because each window would wait for
    /// the whole timeout again. Those rows are unknown too: an earlier run may have sent them.
    pub async fn settle_rows(
        &self,
        submission: Submission,
        outcomes: impl Write,
        on_progress: impl FnMut(),
    ) -> io::Result<OutcomeCounts> {
        let mut writer = csv::Writer::from_writer(outcomes);
        writer.write_record(HEADER)?;
        let mut output = OutcomeWriter { writer, counts: OutcomeCounts::default(), on_progress };
        // The rows are read twice, so that the window holds no payloads.
        let (mut unsent_rows, mut rows) = (self.rows.iter_records(), self.rows.iter_records());
        let (mut window, mut is_sending) = (VecDeque::new(), true);
        loop {
            while is_sending && window.len() + CHUNK_ROW_COUNT <= WINDOW_ROW_COUNT {
                let chunk = read_chunk(&mut unsent_rows)?;
                if chunk.is_empty() {
                    break;
                }
                is_sending = start_rows(&submission, chunk, &mut window).await;
            }
            if window.is_empty() {
                break;
            }
            let (chunk, mut results) = (read_chunk(&mut rows)?, Vec::new());
            // Conflicts are resolved in sequence, because `restart_timeout` extends no pending read.
            for (id, pending, guard_ids) in window.drain(..chunk.len()) {
                let result = match wait_unless_blocked(&submission, id, pending, &guard_ids).await {
                    Some(conflict @ TransferResult::Conflict(_)) => {
                        Some(submission.resolve_conflict(&Ledger::new(&submission), conflict).await)
                    }
                    result => result,
                };
                is_sending &= !matches!(result, Some(TransferResult::Unknown));
                if is_sending {
                    submission.restart_timeout();
                }
                results.push(result);
            }
            let results = self.settle_blocked_rows(&submission, &chunk, results).await;
            for (row, result) in chunk.iter().zip(results) {
                is_sending &= !matches!(result, Ok(TransferResult::Unknown));
                let is_repeat =
                    result.as_ref().is_ok_and(|item| submission.is_already_settled(item));
                output.write_outcome(row, result, is_repeat)?;
            }
            if is_sending {
                submission.restart_timeout();
            }
        }
        rows.try_for_each(|row| output.write_outcome(&row?, Ok(TransferResult::Unknown), false))?;
        output.writer.flush()?;
        Ok(output.counts)
    }

    /// Completes `results`, in which a row whose guard id was in use has none.
    async fn settle_blocked_rows(
        &self,
        submission: &Submission,
        rows: &[CheckedRow],
        results: Vec<Option<TransferResult>>,
    ) -> Vec<RowResult> {
        let ledger = &Ledger::new(submission);
        let results = rows.iter().zip(results).map(async |(row, result)| match result {
            Some(result) => Ok(result),
            None => Box::pin(settle_blocked_row(submission, ledger, row, self.has_intact_ids))
                .await
                .unwrap_or(Ok(TransferResult::Unknown)),
        });
        join_all(results).await
    }
}

/// Returns whether the outcomes file `input` has any other row than an `unknown` one.
pub fn has_final_outcome(input: impl io::Read) -> bool {
    let index = HEADER.iter().position(|name| *name == "outcome").unwrap_or_default();
    let mut rows = csv::Reader::from_reader(input).into_byte_records();
    rows.any(|row| !row.is_ok_and(|row| row.get(index) == Some(b"unknown")))
}

fn read_chunk(
    rows: &mut impl Iterator<Item = io::Result<CheckedRow>>,
) -> io::Result<Vec<CheckedRow>> {
    rows.take(CHUNK_ROW_COUNT).collect()
}

/// Submits `rows` until one cannot be sent, and adds all to `window`. Returns whether all were sent.
async fn start_rows(
    submission: &Submission,
    rows: Vec<CheckedRow>,
    window: &mut VecDeque<StartedTransfer>,
) -> bool {
    let mut transfers = Vec::from_iter(rows.iter().map(CheckedRow::to_transfer));
    let mut is_sending = submission.resolve_ids(&mut transfers).await.is_some();
    for (row, transfer) in rows.into_iter().zip(transfers) {
        let (id, guard_ids) = (transfer.id, list_guard_ids(&row));
        let transfer = add_guards(transfer, &guard_ids);
        let pending = if is_sending { submission.start_transfer(transfer).await } else { None };
        is_sending = pending.is_some();
        if is_sending {
            submission.restart_timeout();
        }
        window.push_back((id, pending, guard_ids));
    }
    is_sending
}

impl<W: Write, F: FnMut()> OutcomeWriter<W, F> {
    fn write_outcome(
        &mut self,
        row: &CheckedRow,
        result: RowResult,
        is_already_settled: bool,
    ) -> io::Result<()> {
        let CheckedRow { line, reference, payment, .. } = row;
        let detail = match &result {
            Ok(result) => explain_result(result, is_already_settled).unwrap_or_default(),
            Err(entry) => describe_other_spelling(reference, entry, None),
        };
        let result = &result.unwrap_or_else(TransferResult::Conflict);
        let [height, position, time] = match result {
            TransferResult::Certified(entry) => {
                let (cursor, time_ms) = (entry.get_cursor(), entry.get_header().time_ms);
                [cursor.height.to_string(), cursor.position.to_string(), format_time(time_ms)]
            }
            _ => Default::default(),
        };
        self.writer.write_record([
            &line.to_string(),
            &*escape_formula(reference),
            &payment.id.to_string(),
            &payment.creditor.to_string(),
            &payment.currency.format_amount(payment.amount),
            &payment.currency.code.to_string(),
            get_result_name(result),
            &height,
            &position,
            &time,
            &escape_formula(&detail),
        ])?;
        self.counts.add_status(&get_status(result), is_already_settled);
        (self.on_progress)();
        Ok(())
    }
}
