//! Recognizes rows that were paid before their ids lost leading zeros, white space or letter case.
//!
//! `42` is a valid id, and only the ledger shows that the same payment settled as `0042`. A number has
//! over 30 such spellings, too many to look up for each row. So a file with leading zeros first
//! commits a *marker* for each of its widths, and every row is looked up at each marked width.
//! Other spellings are looked up for as many rows as [`MAX_UNMARKED_LOOKUPS`] allows.

use std::{collections::BTreeSet, io};

use futures_util::{StreamExt, future::join_all, stream};
use pelham_client::{Client, Transfer};
use pelham_iso20022::{derive_custom_id, format_time};
use pelham_types::{OPERATOR, Outcome, TransferId, derive_transfer_id};

use super::{FileError, PaymentFile, Problems, row::CheckedRow};
use crate::{
    Submission,
    ledger::{Ledger, wait_for_lookup},
};

/// The number of rows, at the start and at the end of a file, whose spellings are all looked up.
const EDGE_ROW_COUNT: u64 = 3;
/// About the most look-ups of other letter cases, and of the widths that earlier releases paid.
const MAX_UNMARKED_LOOKUPS: u64 = 16_384;
/// The longest reference in an ISO 20022 message.
const MAX_PADDED_LENGTH: usize = 35;
/// The rows that are checked at a time. The client combines their look-ups.
const MAX_PENDING_ROWS: usize = 2048;

impl PaymentFile {
    /// Refuses the file if a row has settled, with the same values, under another spelling of its id
    /// and not under its own. Returns `None` if the ledger gave no answer.
    pub async fn check_earlier_spellings(
        &self,
        mut submission: Submission,
    ) -> Option<Result<(), FileError>> {
        let client = &submission.get_client().clone();
        let marked_widths = match self.spellings.has_number {
            true => submission.run_until_deadline(fetch_marked_widths(client)).await?,
            false => Vec::new(),
        };
        let candidates = (0..).zip(self.rows.iter_records()).map(|(index, row)| {
            row.map(|row| {
                (
                    self.list_spellings(index, &row, &marked_widths),
                    CheckedRow { payload: Vec::new(), ..row },
                )
            })
        });
        let candidates =
            candidates.filter(|item| !item.as_ref().is_ok_and(|item| item.0.is_empty()));
        let checks = stream::iter(candidates).map(async |candidate| {
            let (spellings, row) = candidate?;
            io::Result::Ok((row.line, find_problem(client, &row, &spellings).await))
        });
        let (mut checks, mut problems) = (checks.buffered(MAX_PENDING_ROWS), Problems::default());
        while let Some(result) = submission.run_until_deadline(checks.next()).await? {
            submission.restart_timeout();
            match result {
                Ok((line, Some(message))) => problems.add_problem(line, message),
                Ok(_) => {}
                Err(error) => return Some(Err(error.into())),
            }
        }
        Some(if problems.count > 0 { Err(FileError::InvalidRows(problems)) } else { Ok(()) })
    }

    /// Commits the markers of the file's widths. After false, its rows must not be sent.
    pub(super) async fn mark_widths(&self, submission: &Submission) -> bool {
        let ledger = Ledger::new(submission);
        let marker = Transfer::new(OPERATOR, ledger.get_configuration().currencies[0].code, 0);
        let write_marker =
            |width: &usize| ledger.write_once(marker.clone().with_id(derive_marker_id(*width)));
        join_all(self.spellings.padded_widths.iter().map(write_marker))
            .await
            .iter()
            .all(Result::is_ok)
    }

    /// Returns the other references that a spreadsheet or an editor may have turned into that of `row`.
    fn list_spellings(&self, index: u64, row: &CheckedRow, marked_widths: &[usize]) -> Vec<String> {
        let reference = &row.reference;
        let is_at_edge = index < EDGE_ROW_COUNT || index + EDGE_ROW_COUNT >= self.get_row_count();
        let stride = self.spellings.lookup_count.div_ceil(MAX_UNMARKED_LOOKUPS);
        let is_sampled = is_at_edge || index.is_multiple_of(stride);
        let mut spellings = Vec::from_iter(row.padded_reference.clone());
        if is_number(reference) {
            let widths = reference.len() + 1..=MAX_PADDED_LENGTH;
            let widths = widths.filter(|width| is_sampled || marked_widths.contains(width));
            spellings.extend(widths.map(|width| format!("{reference:0>width$}")));
        } else if is_sampled {
            spellings.extend([reference.to_uppercase(), reference.to_lowercase()]);
        }
        // Release 0.1.0 kept the white space around an id on the command line.
        if is_at_edge {
            spellings.extend([
                format!(" {reference}"),
                format!("{reference} "),
                format!("{reference}\r"),
            ]);
        }
        spellings.retain(|spelling| derive_transfer_id(spelling) != row.payment.id);
        spellings
    }
}

/// What the check needs to know about all ids of a file.
#[derive(Default)]
pub(super) struct SpellingSummary {
    has_number: bool,
    /// The lengths of the numbers with leading zeros.
    padded_widths: BTreeSet<usize>,
    /// About the number of all other spellings.
    lookup_count: u64,
}

impl SpellingSummary {
    pub(super) fn add_reference(&mut self, reference: &str) {
        self.lookup_count += 1;
        if is_number(reference) {
            self.has_number = true;
            self.padded_widths.extend(
                reference.starts_with('0').then_some(reference.len()).filter(|width| *width > 1),
            );
            self.lookup_count += (MAX_PADDED_LENGTH - reference.len()) as u64;
        }
    }
}

async fn fetch_marked_widths(client: &Client) -> Vec<usize> {
    let lookups = (2..=MAX_PADDED_LENGTH)
        .map(async |width| wait_for_lookup(client, derive_marker_id(width)).await.map(|_| width));
    join_all(lookups).await.into_iter().flatten().collect()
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

fn is_number(reference: &str) -> bool {
    reference.len() <= MAX_PADDED_LENGTH && reference.bytes().all(|byte| byte.is_ascii_digit())
}

/// The derivation is a stored format.
fn derive_marker_id(width: usize) -> TransferId {
    derive_custom_id("pelham/file/id-width", &(width as u32))
}
