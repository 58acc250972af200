//! The rows that today's directory refuses, but that an earlier run has sent.

use std::fmt;

use futures_util::future::join_all;
use pelham_client::TransferResult;

use super::{FileError, PaymentFile, Problems, row::CheckedRow, submission::read_chunk};
use crate::{Ledger, find_earlier_result};

impl FileError {
    /// Returns the file if only the directory refuses rows, and each of those has its entry. Such a row is never
    /// sent, and gets that entry's outcome. `start_reads` gives the ledger for one chunk of rows.
    pub async fn recover_retried_file<L: Ledger>(
        self,
        start_reads: impl Fn() -> L,
    ) -> Result<PaymentFile, Self> {
        let Self::InvalidRows(Problems { refused_file: Some(file), .. }) = self else {
            return Err(self);
        };
        let (mut problems, mut is_unknown) = (Problems::default(), false);
        let mut rows =
            file.rows.iter_records().filter(|row| !matches!(row, Ok(x) if x.refusal.is_none()));
        loop {
            let chunk = read_chunk(&mut rows)?;
            if chunk.is_empty() {
                break;
            }
            // One row without an entry stops the file, so the later chunks need no look-up.
            if problems.count > 0 {
                chunk.into_iter().for_each(|row| problems.add_refusal(row));
                continue;
            }
            let ledger = start_reads();
            let results = join_all(chunk.iter().map(|row| row.find_earlier_result(&ledger))).await;
            for (row, result) in chunk.into_iter().zip(results) {
                is_unknown |= matches!(result, Some(TransferResult::Unknown));
                if matches!(result, None | Some(TransferResult::Unknown)) {
                    problems.add_refusal(row);
                }
            }
        }
        drop(rows);
        match (problems.count, is_unknown) {
            (0, _) => Ok(*file),
            (_, true) => Err(Self::UnconfirmedRows(problems)),
            (_, false) => Err(Self::InvalidRows(problems)),
        }
    }
}

impl CheckedRow {
    pub(super) async fn find_earlier_result(&self, ledger: &impl Ledger) -> Option<TransferResult> {
        find_earlier_result(ledger, &self.list_forms(ledger)).await
    }
}

impl fmt::Debug for PaymentFile {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "a file with {} rows", self.get_row_count())
    }
}
