//! Recognizes rows that were paid before their ids lost zeros, a sign, white space or letter case.
//!
//! `42` is a valid id, and only the ledger shows that the same payment settled as `0042`. So every
//! spelling of every row is looked up. A number has over 30, so for a large file a concurrent scan
//! reads the [`SettledTransfers`], which rule out most of the remaining look-ups once it ends.

use std::{
    io, iter,
    sync::{Arc, OnceLock},
};

use futures_util::{StreamExt, future::join_all, stream};
use pelham_client::Client;
use pelham_iso20022::format_time;
use pelham_types::{Outcome, derive_transfer_id};
use tokio::task::{JoinSet, spawn_blocking};

use super::{
    FileError, PaymentFile, Problems, id_damage::is_digits, row::CheckedRow,
    settled_transfers::SettledTransfers,
};
use crate::{Submission, ledger::wait_for_lookup};

/// The longest reference in an ISO 20022 message.
const MAX_PADDED_LENGTH: usize = 35;
/// The most trailing zeros that are appended to a decimal fraction.
const MAX_TRAILING_ZERO_COUNT: usize = 8;
/// The rows whose spellings one thread derives at a time.
const CHUNK_ROW_COUNT: usize = 256;
/// The chunks that are checked at a time. The client combines their look-ups.
const MAX_PENDING_CHUNKS: usize = 8;

impl PaymentFile {
    /// Refuses the file if a row has settled, with the same values, under another spelling of its id
    /// and not under its own. Returns `None` if the ledger gave no answer.
    pub async fn check_earlier_spellings(
        &self,
        mut submission: Submission,
    ) -> Option<Result<(), FileError>> {
        let client = &submission.get_client().clone();
        // Dropping the set stops the scan. If the scan fails, all spellings are looked up.
        let (settled, mut scan) = (&Arc::new(OnceLock::new()), JoinSet::new());
        if self.get_row_count() > (CHUNK_ROW_COUNT * MAX_PENDING_CHUNKS) as u64 {
            let (client, settled) = (client.clone(), Arc::clone(settled));
            scan.spawn(async move {
                SettledTransfers::scan_ledger(&client).await.map(|value| settled.set(value).is_ok())
            });
        }
        let rows =
            self.rows.iter_records().map(|row| Ok(CheckedRow { payload: Vec::new(), ..row? }));
        let checks = stream::iter(rows).chunks(CHUNK_ROW_COUNT).map(async |rows| {
            let rows = rows.into_iter().collect::<io::Result<Vec<_>>>()?;
            let settled = Arc::clone(settled);
            let candidates = spawn_blocking(move || list_candidates(rows, settled.get())).await?;
            let checks = candidates.iter().map(async |(row, spellings)| {
                Some((row.line, find_problem(client, row, spellings).await?))
            });
            io::Result::Ok(join_all(checks).await)
        });
        let (mut checks, mut problems) = (checks.buffered(MAX_PENDING_CHUNKS), Problems::default());
        while let Some(result) = submission.run_until_deadline(checks.next()).await? {
            submission.restart_timeout();
            match result {
                Ok(results) => (results.into_iter().flatten())
                    .for_each(|(line, message)| problems.add_problem(line, message)),
                Err(error) => return Some(Err(error.into())),
            }
        }
        Some(if problems.count > 0 { Err(FileError::InvalidRows(problems)) } else { Ok(()) })
    }
}

/// Returns each of `rows` that has other spellings which `settled` does not rule out, with those.
fn list_candidates(
    rows: Vec<CheckedRow>,
    settled: Option<&SettledTransfers>,
) -> Vec<(CheckedRow, Vec<String>)> {
    let add_spellings = |row: CheckedRow| {
        let mut spellings = list_spellings(&row.reference);
        spellings.extend(row.padded_reference.clone());
        spellings.retain(|spelling| {
            let id = derive_transfer_id(spelling);
            id != row.payment.id && settled.is_none_or(|settled| settled.contains_id(id))
        });
        (!spellings.is_empty()).then_some((row, spellings))
    };
    rows.into_iter()
        .filter(|row| settled.is_none_or(|settled| settled.may_have_other_id(&row.payment)))
        .filter_map(add_spellings)
        .collect()
}

/// Returns the references that a spreadsheet or an editor may have turned into `reference`.
fn list_spellings(reference: &str) -> Vec<String> {
    let mut spellings = list_number_spellings(reference).unwrap_or_else(|| {
        let lowercase = reference.to_lowercase();
        vec![reference.to_uppercase(), capitalize_words(&lowercase), lowercase]
    });
    spellings.dedup();
    // Release 0.1.0 kept the white space around an id on the command line.
    spellings.extend([format!(" {reference}"), format!("{reference} "), format!("{reference}\r")]);
    spellings
}

/// Returns other notations of the same value, or `None` unless `reference` is a decimal number.
fn list_number_spellings(reference: &str) -> Option<Vec<String>> {
    let (sign, number) = reference.split_at(usize::from(reference.starts_with('-')));
    let fraction = number.split_once(['.', ',']);
    if !fraction.map_or(is_digits(number), |(whole, rest)| is_digits(whole) && is_digits(rest)) {
        return None;
    }
    let zero_counts = 1..=MAX_PADDED_LENGTH.saturating_sub(reference.len());
    let mut spellings =
        Vec::from_iter(zero_counts.map(|count| [sign, &"0".repeat(count), number].concat()));
    spellings.extend(sign.is_empty().then(|| format!("+{number}")));
    if fraction.is_some() {
        spellings.extend(
            (1..=MAX_TRAILING_ZERO_COUNT).map(|count| [reference, &"0".repeat(count)].concat()),
        );
    }
    Some(spellings)
}

/// Converts the first letter of each run of letters to upper case, like a spreadsheet's `PROPER`.
fn capitalize_words(text: &str) -> String {
    let mut result = String::with_capacity(text.len());
    for (previous, character) in iter::once(' ').chain(text.chars()).zip(text.chars()) {
        match previous.is_alphabetic() {
            true => result.push(character),
            false => result.extend(character.to_uppercase()),
        }
    }
    result
}

/// Describes the settlement of `row` under one of `spellings`, unless its own id has an outcome.
async fn find_problem(client: &Client, row: &CheckedRow, spellings: &[String]) -> Option<String> {
    let lookups =
        spellings.iter().map(|spelling| wait_for_lookup(client, derive_transfer_id(spelling)));
    let (spelling, entry) =
        spellings.iter().zip(join_all(lookups).await).find_map(|(text, entry)| {
            let entry = entry.filter(|entry| entry.get_outcome() == Outcome::Settled)?;
            row.payment.has_values(&entry.get_entry().instruction).then_some((text, entry))
        })?;
    wait_for_lookup(client, row.payment.id).await.is_none().then(|| {
        format!(
            "the same payment settled with the id {spelling:?} at {}, and {:?} would pay again; \
             restore the ids, or pass --intact-ids if they are right",
            format_time(entry.get_header().time_ms),
            row.reference
        )
    })
}
