//! Sends a checked file through a sliding window, and writes the outcomes in file order.

use std::{
    collections::VecDeque,
    io::{self, Write},
    mem,
};

use pelham_client::{PendingTransfer, TransferResult};
use pelham_iso20022::format_time;

use super::{PaymentFile, row::CheckedRow};
use crate::{
    OutcomeCounts, Submission,
    settlement::{build_transfer, explain_result, get_result_name, get_status},
    spreadsheet::escape_formula,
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
        mut submission: Submission,
        outcomes: impl Write,
        on_progress: impl FnMut(),
    ) -> io::Result<OutcomeCounts> {
        let mut writer = csv::Writer::from_writer(outcomes);
        writer.write_record(HEADER)?;
        let mut output = OutcomeWriter { writer, counts: OutcomeCounts::default(), on_progress };
        let (mut rows, mut window) = (self.rows.iter_records().fuse(), VecDeque::new());
        let mut is_sending = true;
        loop {
            while is_sending && window.len() + CHUNK_ROW_COUNT <= WINDOW_ROW_COUNT {
                let chunk = rows.by_ref().take(CHUNK_ROW_COUNT).collect::<io::Result<Vec<_>>>()?;
                if chunk.is_empty() {
                    break;
                }
                is_sending = start_rows(&mut submission, chunk, &mut window).await;
            }
            let Some((row, pending)) = window.pop_front() else { break };
            let result = submission.wait_for_result(pending).await;
            is_sending &= !matches!(result, TransferResult::Unknown);
            if is_sending {
                submission.restart_timeout();
            }
            output.write_outcome(&row, &result, submission.is_already_settled(&result))?;
        }
        rows.try_for_each(|row| output.write_outcome(&row?, &TransferResult::Unknown, false))?;
        output.writer.flush()?;
        Ok(output.counts)
    }
}

/// Submits `rows` until one cannot be sent, and adds all to `window`. Returns whether all were sent.
async fn start_rows(
    submission: &mut Submission,
    mut rows: Vec<CheckedRow>,
    window: &mut VecDeque<(CheckedRow, Option<PendingTransfer>)>,
) -> bool {
    let to_transfer = |row: &mut CheckedRow| {
        build_transfer(row.payment, mem::take(&mut row.payload).into(), row.deadline_ms)
            .with_reference(&row.reference)
    };
    let mut transfers: Vec<_> = rows.iter_mut().map(to_transfer).collect();
    let mut is_sending = submission.resolve_ids(&mut transfers).await.is_some();
    for (row, transfer) in rows.into_iter().zip(transfers) {
        let pending = if is_sending { submission.start_transfer(transfer).await } else { None };
        is_sending = pending.is_some();
        if is_sending {
            submission.restart_timeout();
        }
        window.push_back((row, pending));
    }
    is_sending
}

impl<W: Write, F: FnMut()> OutcomeWriter<W, F> {
    fn write_outcome(
        &mut self,
        row: &CheckedRow,
        result: &TransferResult,
        is_already_settled: bool,
    ) -> io::Result<()> {
        let CheckedRow { line, reference, payment, .. } = row;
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
            &explain_result(result, is_already_settled).unwrap_or_default(),
        ])?;
        self.counts.add_status(&get_status(result), is_already_settled);
        (self.on_progress)();
        Ok(())
    }
}
