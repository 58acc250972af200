//! Refuses a file before it is sent, if a row was paid under another spelling of its id.
//!
//! A row that a CSV file paid has a [spelling guard](super::spelling_guard). Any other payment has one
//! only for an [unlisted spelling](super::unlisted_spelling), so the listed ones are looked up. A number has
//! about 100, so for a large file a concurrent scan reads the [`SettledTransfers`], which rule out
//! most of the remaining look-ups once it ends.

use std::{
    collections::VecDeque,
    io, iter,
    mem::take,
    sync::{Arc, OnceLock},
    time::{Duration, Instant},
};

use futures_util::{StreamExt, future::try_join_all, stream};
use jiff::civil::{DateTime, Time};
use pelham_client::{CertifiedEntry, Transfer};
use pelham_iso20022::derive_fallback_id;
use pelham_types::{TransferId, derive_transfer_id, normalize_reference};
use tokio::task::{JoinSet, spawn_blocking};

use super::{
    FileError, PaymentFile, Problems,
    canonical_id::{list_canonical_forms, list_number_values, split_date},
    date_serial::{list_local_notations, list_serials, parse_serial},
    id_damage::is_digits,
    lookup_window::LookupWindow,
    row::CheckedRow,
    settled_transfers::SettledTransfers,
    spelling_guard::{
        GuardState, describe_other_spelling, fetch_guard_state, find_payment, list_guard_ids,
    },
};
use crate::{
    Settler, Submission,
    identity::{Migration, derive_reuse_id, replace_aliased_ids},
    ledger::{Ledger, Unavailable},
};

/// The longest reference in an ISO 20022 message.
const MAX_PADDED_LENGTH: usize = 35;
/// The most trailing zeros that are appended to a decimal fraction.
const MAX_TRAILING_ZERO_COUNT: usize = 8;
/// The most leading zeros, and trailing zeros, of a spelling that has both or a sign.
const MAX_COMBINED_ZERO_COUNT: usize = 4;
/// The rows whose spellings one thread derives at a time.
const CHUNK_ROW_COUNT: usize = 256;
/// The most chunks that are derived, or checked, at a time. The client combines their look-ups.
const MAX_PENDING_CHUNKS: usize = 8;
const MAX_BATCH_ROW_COUNT: usize = CHUNK_ROW_COUNT * MAX_PENDING_CHUNKS;

/// An id under which a row may have been paid.
struct Spelling {
    text: String,
    id: TransferId,
    /// Whether only [`list_date_conversions`] has it.
    is_conversion: bool,
}

/// A row with the other spellings of its id.
type Candidate = (CheckedRow, Vec<Spelling>);

impl PaymentFile {
    /// Refuses the file if a row has settled, with the same values, under another spelling of its id
    /// and not under its own. Returns `None` if the ledger gave no answer.
    pub async fn check_earlier_spellings(
        &self,
        settler: &Settler,
    ) -> Option<Result<(), FileError>> {
        let has_text_id =
            |row: io::Result<CheckedRow>| !row.is_ok_and(|row| list_guard_ids(&row).is_empty());
        let migrate =
            async |ledger: &Ledger<'_>| Migration::Spellings.finish_migration(ledger).await;
        if self.rows.iter_records().any(has_text_id) {
            settler.repeat_while_scanning(migrate).await?;
        }
        let client = settler.begin_submission().get_client().clone();
        // Dropping the set stops the scan. If the scan fails, all spellings are looked up.
        let (settled, mut scan) = (&Arc::new(OnceLock::new()), JoinSet::new());
        if self.get_row_count() > MAX_BATCH_ROW_COUNT as u64 {
            let settled = Arc::clone(settled);
            scan.spawn(async move {
                SettledTransfers::scan_ledger(&client).await.map(|value| settled.set(value).is_ok())
            });
        }
        let rows =
            self.rows.iter_records().map(|row| Ok(CheckedRow { payload: Vec::new(), ..row? }));
        let chunks = stream::iter(rows).chunks(CHUNK_ROW_COUNT).map(async |rows| {
            let rows = rows.into_iter().collect::<io::Result<Vec<_>>>()?;
            let settled = Arc::clone(settled);
            io::Result::Ok(spawn_blocking(move || list_candidates(rows, settled.get())).await?)
        });
        let (mut chunks, mut problems) = (chunks.buffered(MAX_PENDING_CHUNKS), Problems::default());
        let (mut queue, mut window) = (VecDeque::new(), LookupWindow::default());
        // The timeout of a retry runs from the failed batch's last answer.
        let mut retry_start_delay = Duration::ZERO;
        loop {
            let (mut row_count, mut lookup_count) = (0, 0);
            while row_count < MAX_BATCH_ROW_COUNT && lookup_count < window.get_size() {
                let Some((_, spellings)): Option<&Candidate> = queue.get(row_count) else {
                    match chunks.next().await {
                        Some(Ok(candidates)) => queue.extend(candidates),
                        Some(Err(error)) => return Some(Err(error.into())),
                        None => break,
                    }
                    continue;
                };
                // The row's own id and its guard are looked up too.
                lookup_count += spellings.len() + 2;
                row_count += 1;
            }
            if row_count == 0 {
                break;
            }
            let started_at = Instant::now();
            let submission =
                settler.clone().with_start_delay(take(&mut retry_start_delay)).begin_submission();
            match check_batch(&submission, &queue.make_contiguous()[..row_count]).await {
                Ok(results) => {
                    window.record_success(lookup_count, started_at.elapsed());
                    queue.drain(..row_count);
                    results.into_iter().for_each(|(line, text)| problems.add_problem(line, text));
                }
                Err(Unavailable) if window.is_minimal() => return None,
                // The link may have become slower, or the earlier rows needed few of their look-ups.
                Err(Unavailable) => {
                    window = LookupWindow::default();
                    retry_start_delay = submission.get_time_since_answer();
                }
            }
        }
        Some(if problems.count > 0 { Err(FileError::InvalidRows(problems)) } else { Ok(()) })
    }
}

/// Returns the line and the description of each problem in the non-empty `batch`.
async fn check_batch(
    submission: &Submission,
    batch: &[Candidate],
) -> Result<Vec<(u64, String)>, Unavailable> {
    let chunks = batch.chunks(batch.len().div_ceil(MAX_PENDING_CHUNKS)).map(async |chunk| {
        let ledger = Ledger::new(submission);
        let checks = chunk.iter().map(async |(row, spellings)| {
            let problem = find_problem(&ledger, row, spellings).await?;
            Ok::<_, Unavailable>(problem.map(|message| (row.line, message)))
        });
        try_join_all(checks).await
    });
    Ok(try_join_all(chunks).await?.into_iter().flatten().flatten().collect())
}

/// Returns each of `rows` that `settled` does not rule out.
fn list_candidates(rows: Vec<CheckedRow>, settled: Option<&SettledTransfers>) -> Vec<Candidate> {
    let add_spellings = |row: CheckedRow| {
        let texts = list_spellings(&row.reference);
        let mut conversions = list_date_conversions(&row.reference);
        conversions.retain(|text| !texts.contains(text));
        let spellings = (texts.into_iter().chain(row.padded_reference.clone()))
            .map(|text| (text, false))
            .chain(conversions.into_iter().map(|text| (text, true)))
            .map(|(text, is_conversion)| Spelling {
                id: derive_transfer_id(&text),
                text,
                is_conversion,
            })
            .filter(|spelling| spelling.id != row.payment.id)
            .filter(|spelling| settled.is_none_or(|settled| settled.may_contain_id(spelling.id)))
            .collect();
        (row, spellings)
    };
    rows.into_iter()
        .filter(|row| settled.is_none_or(|settled| settled.may_have_other_id(&row.payment)))
        .map(add_spellings)
        .collect()
}

/// Returns whether every row that shares a canonical form with `reference` looks it up. Such a payment
/// has no guard, so [`list_spellings`] must never drop one of these.
pub(super) fn is_listed_spelling(reference: &str) -> bool {
    if is_digits(reference) && reference.len() <= MAX_PADDED_LENGTH {
        return true;
    }
    let Some(text) = normalize_reference(reference) else { return true };
    list_canonical_forms(&text).into_iter().all(|form| list_letter_cases(form).contains(&text))
}

fn list_letter_cases(lowercase: String) -> [String; 3] {
    [lowercase.to_uppercase(), capitalize_words(&lowercase), lowercase]
}

/// Returns the references that a spreadsheet or an editor may have turned into `reference`.
fn list_spellings(reference: &str) -> Vec<String> {
    let forms = list_canonical_forms(reference);
    let values =
        Vec::from_iter(forms.iter().filter(|form| list_number_values(form).contains(form)));
    let mut spellings =
        Vec::from_iter(values.iter().flat_map(|value| list_number_spellings(value)));
    spellings.extend(list_yearless_notations(reference));
    spellings.push(reference.to_uppercase());
    spellings.extend(list_letter_cases(reference.to_lowercase()));
    spellings.extend(forms.into_iter().flat_map(list_letter_cases));
    spellings.sort_unstable();
    spellings.dedup();
    // Release 0.1.0 kept the white space around an id on the command line.
    spellings.extend([format!(" {reference}"), format!("{reference} "), format!("{reference}\r")]);
    spellings
}

/// Returns the day and the month of `date`, because a spreadsheet completes `1-2` with the current year.
fn list_yearless_notations(date: &str) -> Vec<String> {
    let Some((_, month, day)) = split_date(date) else { return Vec::new() };
    let mut notations = Vec::new();
    for (left, right) in [(month, day), (day, month)] {
        for mark in ['-', '/', '.'] {
            notations
                .extend([format!("{left}{mark}{right}"), format!("{left:02}{mark}{right:02}")]);
        }
    }
    notations
}

/// Returns the dates and the other precisions of a `reference` that is a serial. For a date, with or
/// without a time of day, returns its serials, and at midnight its notations without a year.
fn list_date_conversions(reference: &str) -> Vec<String> {
    let mut texts = Vec::new();
    if let Some(time) = parse_serial(reference) {
        texts.extend(list_canonical_forms(&time.to_string()));
        texts.extend(list_serials(time).into_iter().flat_map(|x| [x.replace('.', ","), x]));
        if time.time() == Time::midnight() {
            texts.extend(list_local_notations(time.date()).into_iter().flat_map(list_letter_cases));
        }
    }
    for form in list_canonical_forms(reference) {
        let (date, time) = form.split_once(' ').unwrap_or((&form, "0:0:0"));
        if split_date(date).is_some()
            && let Ok(time) = DateTime::strptime("%Y-%m-%d %H:%M:%S", format!("{date} {time}"))
        {
            texts.extend(list_serials(time).into_iter().flat_map(|x| [x.replace('.', ","), x]));
            texts.extend(list_yearless_notations(&form));
            if time.time() == Time::midnight() {
                // An id of digits has no guard, whatever its leading zeros.
                texts.extend(list_serials(time).iter().flat_map(|x| list_number_spellings(x)));
            }
        }
    }
    texts.sort_unstable();
    texts.dedup();
    texts
}

/// Returns notations of the canonical number `value`.
fn list_number_spellings(value: &str) -> Vec<String> {
    let (sign, number) = value.split_at(usize::from(value.starts_with('-')));
    let (whole, fraction) = number.split_once('.').unwrap_or((number, ""));
    let mut spellings = Vec::new();
    let mut add_spelling = |sign: &str, leading_count: usize, trailing_count: usize| {
        let (leading, trailing) = ("0".repeat(leading_count), "0".repeat(trailing_count));
        let marks: &[_] = if fraction.len() + trailing_count == 0 { &[""] } else { &[".", ","] };
        let spell = |mark| format!("{sign}{leading}{whole}{mark}{fraction}{trailing}");
        spellings.extend(marks.iter().map(spell));
    };
    (0..=MAX_PADDED_LENGTH.saturating_sub(value.len()))
        .for_each(|count| add_spelling(sign, count, 0));
    (1..=MAX_TRAILING_ZERO_COUNT).for_each(|count| add_spelling(sign, 0, count));
    for leading_count in 0..=MAX_COMBINED_ZERO_COUNT {
        (1..=MAX_COMBINED_ZERO_COUNT).for_each(|count| add_spelling(sign, leading_count, count));
        if sign.is_empty() {
            add_spelling("+", leading_count, 0);
        }
    }
    spellings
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

/// Describes the payment of `row` under another spelling, unless its own id has an outcome.
async fn find_problem(
    ledger: &Ledger<'_>,
    row: &CheckedRow,
    spellings: &[Spelling],
) -> Result<Option<String>, Unavailable> {
    let template = row.to_transfer();
    let ids = iter::once(template.id).chain(spellings.iter().map(|spelling| spelling.id));
    let mut transfers =
        Vec::from_iter(ids.map(|id| Transfer { id, reference: None, ..template.clone() }));
    replace_aliased_ids(ledger, &mut transfers).await?;
    let (own_id, values) = (transfers[0].id, row.get_values());
    if ledger.wait_for_presence(own_id).await? {
        return Ok(None);
    }
    let lookups = transfers[1..].iter().map(|transfer| ledger.find_entry(transfer.id, 0));
    let holders = spellings.iter().zip(try_join_all(lookups).await?);
    let describe_entry = |entry: &CertifiedEntry, spelling: Option<&str>| {
        Ok(Some(describe_other_spelling(&row.reference, entry, spelling)))
    };
    for (Spelling { text, id, is_conversion }, holder) in
        holders.filter_map(|(item, holder)| Some((item, holder?)))
    {
        // An `EndToEndId` has its fallback id if `holder` records another payment's `TxId`.
        let fallback = ledger.find_entry(derive_fallback_id(*id), 0).await?;
        for holder in iter::once(holder).chain(fallback) {
            if let Some(entry) = find_payment(ledger, values, holder).await? {
                return describe_entry(&entry, Some(text));
            }
        }
        // The marker below has no values, and a `TxId` such as `1-1` converts to a serial in every year.
        if *is_conversion {
            continue;
        }
        // A `TxId` that several payments have leads to the first of them only. Release 0.2.0 marked none.
        Migration::References.finish_migration(ledger).await?;
        if let Some(record) = ledger.find_entry(derive_reuse_id(*id), 0).await? {
            return describe_entry(&record, None);
        }
    }
    for guard_id in list_guard_ids(row) {
        if let GuardState::Taken(entry) =
            fetch_guard_state(ledger, own_id, values, guard_id).await?
        {
            return describe_entry(&entry, None);
        }
    }
    Ok(None)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_spelling_is_looked_up_by_all_others_or_is_unlisted() {
        for (listed, unlisted) in [
            (&["42", "0042"][..], &["+42", "42,0", "4.2E1"][..]),
            (&["-5"], &["(5)", "−05"]),
            (&["1250", "01250"], &["1.250", "1’250"]),
            (&["1.25"], &["1.250", "01,25"]),
            (&["inv-1", "INV-1", "Inv-1"], &["iNv-1", "INV–1"]),
            (&["STRASSE 7", "Strasse 7"], &["Straße 7", "STRASSE  7"]),
            (&["Réf", "RE\u{301}F"], &["rÉf"]),
            (&["2027-01-01"], &["2027/1/1", "2027-01", "2027-01-01 00:00"]),
        ] {
            unlisted.iter().for_each(|id| assert!(!is_listed_spelling(id), "{id}"));
            for original in listed {
                assert!(is_listed_spelling(original), "{original}");
                for row in listed.iter().chain(unlisted) {
                    let mut ids = list_spellings(row).into_iter().map(|x| derive_transfer_id(&x));
                    assert!(ids.any(|id| id == derive_transfer_id(original)), "{original} {row}");
                }
            }
        }
    }
}
