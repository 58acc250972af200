//! Sends a checked file through a sliding window, and writes the outcomes in file order.

use std::{
    collections::VecDeque,
    io::{self, Write},
};

use futures_util::{StreamExt, future::join_all, stream};
use pelham_client::{PendingTransfer, TransferResult};
use pelham_iso20022::format_time;
use pelham_types::{Outcome, Role};

use super::{PaymentFile, row::CheckedRow};
use crate::{
    Ledger, OutcomeCounts, Submission, compare_other_forms,
    message::get_routing,
    settlement::{explain_result, get_result_name, get_status, is_already_settled},
    spreadsheet::escape_formula,
};

/// The most rows that await their outcomes: one second of the ledger's rated throughput.
const WINDOW_ROW_COUNT: usize = 30_000;
/// The rows whose results are awaited together.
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
    /// The wait for an open payment ends one timeout after its chunk was sent.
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
        let mut chunk_deadlines = VecDeque::new();
        loop {
            while is_sending && window.len() + CHUNK_ROW_COUNT <= WINDOW_ROW_COUNT {
                let chunk = read_chunk(&mut unsent_rows)?;
                if chunk.is_empty() {
                    break;
                }
                is_sending = start_rows(&submission, chunk, &mut window).await;
                chunk_deadlines.push_back(submission.get_deadline());
            }
            let Some(deadline) = chunk_deadlines.pop_front() else { break };
            let chunk = read_chunk(&mut rows)?;
            let pending = chunk.iter().zip(window.drain(..chunk.len()));
            let mut results = wait_for_results(&submission, pending, is_sending).await;
            submission.wait_for_open_payments(&mut results, deadline).await;
            for (row, result) in chunk.iter().zip(results) {
                is_sending &= !matches!(result, TransferResult::Unknown);
                output.write_outcome(row, &result)?;
            }
            if is_sending {
                submission.restart_timeout();
            }
        }
        rows.try_for_each(|row| output.write_outcome(&row?, &TransferResult::Unknown))?;
        output.writer.flush()?;
        Ok(output.counts)
    }
}

/// Returns whether the outcomes file `input` has any row that is neither `unknown` nor open.
pub fn has_final_outcome(input: impl io::Read) -> bool {
    let index = HEADER.iter().position(|name| *name == "outcome").unwrap_or_default();
    let mut rows = csv::Reader::from_reader(input).into_byte_records();
    let is_final = |name: &[u8]| !matches!(name, b"unknown" | b"reserved" | b"queued");
    rows.any(|row| row.map_or(true, |row| row.get(index).is_none_or(is_final)))
}

pub(super) fn read_chunk(
    rows: &mut impl Iterator<Item = io::Result<CheckedRow>>,
) -> io::Result<Vec<CheckedRow>> {
    rows.take(CHUNK_ROW_COUNT).collect()
}

/// Submits `rows` until one cannot be sent, and adds all to `window`. Returns whether all were sent.
async fn start_rows(
    submission: &Submission,
    rows: Vec<CheckedRow>,
    window: &mut VecDeque<Option<PendingTransfer>>,
) -> bool {
    let (mut is_sending, configuration) = (true, submission.get_configuration());
    let lookups =
        rows.iter().map(|row| row.find_key_of_former_creditor(submission, &configuration));
    let used_keys = match configuration.directory.is_empty() {
        true => vec![Ok(None); rows.len()],
        false => join_all(Vec::from_iter(lookups)).await,
    };
    for (row, used_key) in rows.iter().zip(used_keys) {
        if row.refusal.is_some() {
            window.push_back(None);
            continue;
        }
        // A long file can outlast the business day for which it was checked.
        let routing = get_routing(submission.get_client(), &configuration);
        is_sending &= used_key.is_ok() && !row.has_moved(routing, submission.get_member());
        let mut transfer = submission.get_terms().apply_to(row.to_transfer());
        if let Ok(Some(key)) = used_key {
            // The ledger then skips the row, like any other copy.
            transfer.keys = vec![key];
        }
        let pending = if is_sending { submission.start_transfer(transfer).await } else { None };
        is_sending = pending.is_some();
        if is_sending {
            submission.restart_timeout();
        }
        window.push_back(pending);
    }
    is_sending
}

/// Resolves conflicts concurrently. While `is_sending`, each result restarts the timeout.
async fn wait_for_results(
    submission: &Submission,
    transfers: impl Iterator<Item = (&CheckedRow, Option<PendingTransfer>)>,
    mut is_sending: bool,
) -> Vec<TransferResult> {
    let pending =
        stream::iter(transfers).map(|(row, pending)| finish_row(submission, row, pending));
    let (mut pending, mut results) = (pending.buffered(CHUNK_ROW_COUNT), Vec::new());
    while let Some(result) = pending.next().await {
        is_sending &= !matches!(result, TransferResult::Unknown);
        if is_sending {
            submission.restart_timeout();
        }
        results.push(result);
    }
    results
}

async fn finish_row(
    submission: &Submission,
    row: &CheckedRow,
    pending: Option<PendingTransfer>,
) -> TransferResult {
    if row.refusal.is_some() {
        return Box::pin(row.find_earlier_result(submission))
            .await
            .unwrap_or(TransferResult::Unknown);
    }
    let result = submission.finish_transfer(pending).await;
    compare_other_forms(submission, result, || row.list_forms(submission)).await
}

/// Explains a conflict with a settlement that has the values of `row`, and another transfer id.
fn describe_copy(row: &CheckedRow, result: &TransferResult) -> Option<String> {
    let TransferResult::Conflict(entry) = result else { return None };
    let original = &entry.get_first_entry().get_entry().instruction;
    let is_copy = original.id != row.payment.id
        && entry.get_outcome() == Outcome::Settled
        && row.to_transfer().matches_values(original);
    is_copy.then(|| {
        format!(
            "a payment with these values and this reference, ignoring letter case, settled at {} \
             with the transfer id {}; under a new id the row would pay again",
            format_time(entry.get_header().time_ms),
            original.id
        )
    })
}

impl<W: Write, F: FnMut()> OutcomeWriter<W, F> {
    fn write_outcome(&mut self, row: &CheckedRow, result: &TransferResult) -> io::Result<()> {
        let is_already_settled = is_already_settled(result);
        let CheckedRow { line, reference, payment, .. } = row;
        let detail = describe_copy(row, result)
            .or_else(|| explain_result(result, is_already_settled))
            .unwrap_or_default();
        let [height, position, time] = match result {
            TransferResult::Certified(entry)
            | TransferResult::Open(entry)
            | TransferResult::Unverified(entry) => {
                let (cursor, time_ms) = (entry.get_cursor(), entry.get_header().time_ms);
                [cursor.height.to_string(), cursor.position.to_string(), format_time(time_ms)]
            }
            _ => Default::default(),
        };
        // The row's bank may have moved to another member since it was paid.
        let entry = result.get_entry().filter(|_| !matches!(result, TransferResult::Conflict(_)));
        let paid = entry
            .map(|x| x.get_first_entry().get_entry())
            .filter(|x| x.get_role() == Role::Payment);
        let creditor = paid.map_or(payment.creditor, |entry| entry.instruction.creditor);
        self.writer.write_record([
            &line.to_string(),
            &*escape_formula(reference),
            &payment.id.to_string(),
            &creditor.to_string(),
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
