//! A workload that is replayed from a CSV file.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    num::NonZeroU32,
    path::Path,
};

use anyhow::{Context, Result, ensure};
use pelham_types::{AccountId, CurrencyCode, MAX_PAYLOAD_BYTES, TransferId, derive_transfer_id};
use serde::Deserialize;

use super::{
    Decision, Mode, Shard, Submission, Terms, check_member, read_csv, terms::link_submissions,
};

#[derive(Deserialize)]
struct CsvRow {
    submit_at_us: u64,
    id: String,
    debtor: AccountId,
    creditor: AccountId,
    amount: i64,
    currency: CurrencyCode,
    payload_bytes: u32,
    mode: Option<Mode>,
    timeout_ms: Option<u32>,
    answer: Option<Decision>,
    answer_after_ms: Option<u32>,
    priority: Option<u8>,
    link: Option<String>,
}

pub struct TraceRow {
    pub submission: Submission,
    pub id_text: String,
    /// The index of the first row with the same transfer ID.
    pub first_index: usize,
}

/// One shard of a trace, in the order of submission.
pub struct Trace {
    pub rows: Vec<TraceRow>,
    pub duration_us: u64,
}

impl Trace {
    /// Reads the rows of `shard`. All rows with one transfer ID belong to the same shard.
    pub fn read(path: &Path, member_count: usize, shard: Shard) -> Result<Self> {
        let csv_rows: Vec<CsvRow> = read_csv(path)?;
        for (line, row) in (2..).zip(&csv_rows) {
            (row.check_limits(member_count))
                .with_context(|| format!("{} line {line}", path.display()))?;
        }
        let duration_us = csv_rows.iter().map(|row| row.submit_at_us + 1).max().unwrap_or(1);
        let (mut rows, link_names): (Vec<_>, Vec<_>) =
            csv_rows.into_iter().map(CsvRow::into_trace_row).unzip();
        let mut links = BTreeMap::<_, Vec<_>>::new();
        for (row, name) in rows.iter_mut().zip(link_names) {
            if let Some(name) = name {
                links.entry(name).or_default().push(&mut row.submission);
            }
        }
        for (name, mut submissions) in links {
            link_submissions(&mut submissions)
                .with_context(|| format!("{}: link {name:?}", path.display()))?;
        }
        rows.retain(|row| shard.contains_transfer(row.submission.debtor, row.submission.id));
        rows.sort_by_key(|row| row.submission.submit_at_us);
        let mut first_indexes = HashMap::new();
        for (index, row) in rows.iter_mut().enumerate() {
            let key = (row.submission.debtor, row.submission.id);
            row.first_index = *first_indexes.entry(key).or_insert(index);
        }
        Ok(Self { rows, duration_us })
    }

    pub fn list_debtors(&self) -> Vec<AccountId> {
        let debtors: BTreeSet<_> = self.rows.iter().map(|row| row.submission.debtor).collect();
        debtors.into_iter().collect()
    }
}

impl CsvRow {
    fn check_limits(&self, member_count: usize) -> Result<()> {
        ensure!(
            self.payload_bytes as usize <= MAX_PAYLOAD_BYTES,
            "payload_bytes is {}; the limit is {MAX_PAYLOAD_BYTES}",
            self.payload_bytes
        );
        ensure!(self.priority <= Some(1), "priority must be 0 (urgent) or 1");
        check_member("debtor", self.debtor, member_count)
    }

    /// Also returns the name of the row's link.
    fn into_trace_row(self) -> (TraceRow, Option<String>) {
        let Self { submit_at_us, debtor, creditor, amount, currency, payload_bytes, .. } = self;
        let terms = Terms {
            mode: self.mode.unwrap_or_default(),
            timeout_ms: self.timeout_ms.and_then(NonZeroU32::new),
            decision: self.answer.unwrap_or_default(),
            decision_delay_ms: self.answer_after_ms.unwrap_or(0),
            is_urgent: self.priority == Some(0),
            leg_kind: None,
        };
        let id = parse_id(&self.id);
        let submission = Submission {
            submit_at_us,
            id,
            debtor,
            creditor,
            amount,
            currency,
            payload_bytes,
            terms,
        };
        (TraceRow { submission, id_text: self.id, first_index: 0 }, self.link)
    }
}

/// Takes a decimal number as the id's value, so that ascending numbers are time-ordered ids.
fn parse_id(text: &str) -> TransferId {
    let number = text.parse().ok().filter(|number: &u128| number.to_string() == text);
    number.map_or_else(|| derive_transfer_id(text), TransferId::from_u128)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read_trace(rows: &str) -> Result<Trace> {
        let file = tempfile::NamedTempFile::new().unwrap();
        let header = "submit_at_us,id,debtor,creditor,amount,currency,payload_bytes";
        std::fs::write(&file, format!("{header}\n{rows}")).unwrap();
        Trace::read(file.path(), 6, Shard::WHOLE)
    }

    #[test]
    fn rows_are_sorted_and_retries_are_linked() {
        let trace = read_trace("9,7,0,1,5,EUR,10\n1,7,0,1,5,EUR,10\n5,7,1,0,5,EUR,0").unwrap();
        let first_indexes: Vec<_> = trace.rows.iter().map(|row| row.first_index).collect();
        assert_eq!((first_indexes, trace.duration_us), (vec![0, 1, 0], 10));
        assert_eq!(trace.rows[0].submission.id, TransferId::from_u128(7));
    }

    #[test]
    fn errors_name_the_line() {
        let error = read_trace("0,a,0,1,5,EUR,0\n0,b,6,1,5,EUR,0").err().unwrap();
        assert!(format!("{error:#}").contains("line 3: debtor 6 does not exist"));
    }
}
