//! Refuses a file before it is sent, if a row was paid under another spelling of its id.
//!
//! A row that a CSV file paid has a [spelling guard](super::spelling_guard). Any other payment has one
//! only for an [unlisted spelling](super::unlisted_spelling), so the listed ones are looked up. A number has
//! about 100, so for a large file a concurrent scan reads the [`SettledTransfers`], which rule out
//! most of the remaining look-ups once it ends.

use std::{
    collections::BTreeSet,
    io, iter,
    sync::{Arc, OnceLock},
};

use futures_util::{StreamExt, future::try_join_all, stream};
use jiff::civil::{Date, Time};
use pelham_client::{CertifiedEntry, Transfer};
use pelham_iso20022::derive_fallback_id;
use pelham_types::{TransferId, derive_transfer_id, normalize_reference};
use tokio::task::{JoinSet, spawn_blocking};

use super::{
    FileError, PaymentFile, Problems,
    canonical_id::{list_canonical_forms, list_number_values, split_date},
    date_serial::{compute_serial, list_local_notations, parse_serial},
    id_damage::is_digits,
    row::CheckedRow,
    settled_transfers::SettledTransfers,
    spelling_guard::{
        GuardState, describe_other_spelling, fetch_guard_state, find_payment, list_guard_ids,
    },
};
use crate::{
    Settler,
    identity::{Migration, derive_reuse_id, replace_aliased_ids},
    ledger::{Ledger, Unavailable},
};

/// The longest reference in an ISO 20022 message.
const MAX_PADDED_LENGTH: usize = 35;
/// The most trailing zeros that are appended to a decimal fraction.
const MAX_TRAILING_ZERO_COUNT: usize = 8;
/// The most leading zeros, and trailing zeros, of a spelling that has both or a sign.
const MAX_COMBINED_ZERO_COUNT: usize = 4;
/// The most letters, and words, of an id whose letter cases are looked up in every combination.
const MAX_COMBINED_LETTER_COUNT: usize = 6;
const MAX_COMBINED_WORD_COUNT: usize = 4;
/// The rows whose spellings one thread derives at a time.
const CHUNK_ROW_COUNT: usize = 256;
/// The chunks that are checked at a time. The client combines their look-ups.
const MAX_PENDING_CHUNKS: usize = 8;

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
        if self.get_row_count() > (CHUNK_ROW_COUNT * MAX_PENDING_CHUNKS) as u64 {
            let settled = Arc::clone(settled);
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
            let submission = settler.begin_submission();
            let ledger = Ledger::new(&submission);
            let checks = candidates.iter().map(async |(row, spellings)| {
                Ok(find_problem(&ledger, row, spellings).await?.map(|message| (row.line, message)))
            });
            io::Result::<Result<_, Unavailable>>::Ok(try_join_all(checks).await)
        });
        let (mut checks, mut problems) = (checks.buffered(MAX_PENDING_CHUNKS), Problems::default());
        while let Some(result) = checks.next().await {
            match result {
                Ok(results) => (results.ok()?.into_iter().flatten())
                    .for_each(|(line, message)| problems.add_problem(line, message)),
                Err(error) => return Some(Err(error.into())),
            }
        }
        Some(if problems.count > 0 { Err(FileError::InvalidRows(problems)) } else { Ok(()) })
    }
}

/// Returns each of `rows` that `settled` does not rule out, with its other spellings and their ids.
fn list_candidates(
    rows: Vec<CheckedRow>,
    settled: Option<&SettledTransfers>,
) -> Vec<(CheckedRow, Vec<(String, TransferId)>)> {
    let add_spellings = |row: CheckedRow| {
        let spellings = (list_spellings(&row.reference).into_iter())
            .chain(row.padded_reference.clone())
            .map(|spelling| (spelling.clone(), derive_transfer_id(&spelling)))
            .filter(|(_, id)| *id != row.payment.id)
            .filter(|(_, id)| settled.is_none_or(|settled| settled.may_contain_id(*id)))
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
    if let Some((year, month, day)) = split_date(reference) {
        let date = format!("{year}-{month:02}-{day:02}").parse::<Date>().ok();
        spellings.extend(date.into_iter().flat_map(list_year_first_notations));
        let serial = date.map(|date| compute_serial(date).to_string());
        spellings.extend(serial.filter(|serial| parse_serial(serial).is_some()));
        // A spreadsheet completes `1-2` with the current year.
        for (left, right) in [(month, day), (day, month)] {
            for mark in ['-', '/', '.'] {
                spellings
                    .extend([format!("{left}{mark}{right}"), format!("{left:02}{mark}{right:02}")]);
            }
        }
    }
    if let Some(time) = parse_serial(reference) {
        spellings.extend(list_canonical_forms(&time.to_string()));
        if time.time() == Time::midnight() {
            spellings.extend(list_year_first_notations(time.date()));
            spellings
                .extend(list_local_notations(time.date()).into_iter().flat_map(list_letter_cases));
        }
    }
    spellings.push(reference.to_uppercase());
    spellings.extend(list_mixed_cases(reference));
    spellings.extend(list_letter_cases(reference.to_lowercase()));
    spellings.extend(forms.into_iter().flat_map(list_letter_cases));
    spellings.sort_unstable();
    spellings.dedup();
    // Release 0.1.0 kept the white space around an id on the command line.
    spellings.extend([format!(" {reference}"), format!("{reference} "), format!("{reference}\r")]);
    spellings
}

/// Returns each combination of the cases of the letters of `reference`, or of its words if it has
/// over [`MAX_COMBINED_LETTER_COUNT`] letters. Returns none beyond [`MAX_COMBINED_WORD_COUNT`] words.
fn list_mixed_cases(reference: &str) -> Vec<String> {
    let characters = Vec::from_iter(reference.chars());
    let is_long = reference.matches(char::is_alphabetic).count() > MAX_COMBINED_LETTER_COUNT;
    let parts = characters.chunk_by(|left, right| {
        left.is_alphabetic() == right.is_alphabetic() && (is_long || !left.is_alphabetic())
    });
    if is_long
        && parts.clone().filter(|part| part[0].is_alphabetic()).count() > MAX_COMBINED_WORD_COUNT
    {
        return Vec::new();
    }
    parts.fold(vec![String::new()], |prefixes, part| {
        let cases = BTreeSet::from(list_letter_cases(String::from_iter(part).to_lowercase()));
        let append_case = |case| prefixes.iter().map(move |prefix| format!("{prefix}{case}"));
        cases.iter().flat_map(append_case).collect()
    })
}

fn list_year_first_notations(date: Date) -> Vec<String> {
    let month_formats = ["%Y-%m", "%Y-%-m"].into_iter().filter(|_| date.day() == 1);
    (["%Y-%m-%d", "%Y-%m-%-d", "%Y-%-m-%d", "%Y-%-m-%-d"].into_iter().chain(month_formats))
        .map(|format| date.strftime(format).to_string())
        .flat_map(|text| ["-", "/", "."].map(|mark| text.replace('-', mark)))
        .collect()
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
    spellings: &[(String, TransferId)],
) -> Result<Option<String>, Unavailable> {
    let template = row.to_transfer();
    let ids = iter::once(template.id).chain(spellings.iter().map(|spelling| spelling.1));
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
    for ((spelling, id), holder) in holders.filter_map(|(item, holder)| Some((item, holder?))) {
        // An `EndToEndId` has its fallback id if `holder` records another payment's `TxId`.
        let fallback = ledger.find_entry(derive_fallback_id(*id), 0).await?;
        for holder in iter::once(holder).chain(fallback) {
            if let Some(entry) = find_payment(ledger, values, holder).await? {
                return describe_entry(&entry, Some(spelling));
            }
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
