//! Refuses a control total among the payments, such as `Total,3,425.50,EUR`, whose count is also a
//! member's index.
//!
//! A payment may be the sum of others by chance, so a total must also differ from them in form.

use std::collections::BTreeMap;

use pelham_types::CurrencyCode;

use super::{Problems, id_damage::is_digits, row::CheckedRow};

const TOTAL_WORDS: [&str; 14] = [
    "total",
    "totals",
    "subtotal",
    "sum",
    "summe",
    "zwischensumme",
    "gesamt",
    "gesamtsumme",
    "totale",
    "totaal",
    "somme",
    "suma",
    "trailer",
    "checksum",
];

/// Compares each row with those above it, and the first with those below it.
#[derive(Default)]
pub(super) struct TotalCheck {
    first_row: Option<RowSummary>,
    /// The rows after the first, by currency.
    groups: BTreeMap<CurrencyCode, RowGroup>,
    lines: Vec<u64>,
}

#[derive(Clone, Copy)]
struct RowSummary {
    line: u64,
    currency: CurrencyCode,
    amount: i64,
    has_digit_in_id: bool,
    has_total_word: bool,
    has_numeric_creditor: bool,
}

#[derive(Clone, Copy, Default)]
struct RowGroup {
    sum: i128,
    row_count: u64,
    has_id_without_digit: bool,
    has_total_word: bool,
    has_numeric_creditor: bool,
}

impl TotalCheck {
    /// Records the valid `row`, whose `creditor` column has this text.
    pub(super) fn add_row(&mut self, row: &CheckedRow, creditor: &str) {
        let id = row.reference.to_lowercase();
        let mut words = id.split(|character: char| !character.is_alphabetic());
        let row = RowSummary {
            line: row.line,
            currency: row.payment.currency.code,
            amount: row.payment.amount,
            has_digit_in_id: id.contains(|character: char| character.is_ascii_digit()),
            has_total_word: words.any(|word| TOTAL_WORDS.contains(&word)),
            has_numeric_creditor: is_digits(creditor),
        };
        let mut above = self.groups.get(&row.currency).copied().unwrap_or_default();
        if let Some(first) = self.first_row.filter(|first| first.currency == row.currency) {
            above.add_row(&first);
        }
        if (row.has_total_word && !row.has_digit_in_id) || above.has_total(&row) {
            self.lines.push(row.line);
        } else if self.first_row.is_none() {
            self.first_row = Some(row);
        } else {
            self.groups.entry(row.currency).or_default().add_row(&row);
        }
    }

    pub(super) fn report_totals(self, problems: &mut Problems) {
        let first_row = self
            .first_row
            .filter(|row| self.groups.get(&row.currency).is_some_and(|below| below.has_total(row)));
        for line in first_row.map(|row| row.line).into_iter().chain(self.lines) {
            let message = "the row looks like a total of other rows; delete it, or pass \
                           --intact-ids if it is a payment";
            problems.add_problem(line, message.into());
        }
    }
}

impl RowGroup {
    fn add_row(&mut self, row: &RowSummary) {
        self.sum += i128::from(row.amount);
        self.row_count += 1;
        self.has_total_word |= row.has_total_word;
        self.has_id_without_digit |= !row.has_digit_in_id;
        self.has_numeric_creditor |= row.has_numeric_creditor;
    }

    fn has_total(&self, row: &RowSummary) -> bool {
        let has_other_form = (!row.has_digit_in_id && !self.has_id_without_digit)
            || (row.has_numeric_creditor && !self.has_numeric_creditor);
        self.sum == i128::from(row.amount)
            && ((row.has_total_word && !self.has_total_word)
                || (has_other_form && self.row_count >= 2))
    }
}
