//! Refuses a control total that is also a valid payment, such as `GRAND-TOTAL,3,425.50,EUR`, whose
//! row count is a member's index. No option disables this check.
//!
//! A payment may be the sum of others by chance, so a total must also differ from them in form.

use std::collections::BTreeMap;

use pelham_types::CurrencyCode;

use super::{Problems, row::CheckedRow};

const TOTAL_WORDS: &str = "total totals subtotal sum summe zwischensumme gesamt gesamtsumme totale \
                           totaal somme suma trailer checksum";

/// Compares each row with those above it, and the first with those below it.
#[derive(Default)]
pub(super) struct TotalCheck {
    first_row: Option<(u64, CurrencyCode, RowGroup)>,
    /// The rows after the first, by currency.
    groups: BTreeMap<CurrencyCode, RowGroup>,
}

/// The sum of one or more rows, and the properties that any of them has.
#[derive(Clone, Copy, Default)]
struct RowGroup {
    sum: i128,
    row_count: u64,
    has_id_without_digit: bool,
    has_total_word: bool,
    has_numeric_creditor: bool,
}

impl TotalCheck {
    /// Checks the valid `row`, whose `creditor` column has this text.
    pub(super) fn check_row(&mut self, row: &CheckedRow, creditor: &str) -> Result<(), String> {
        let (id, currency) = (row.reference.to_lowercase(), row.payment.currency.code);
        let mut words = id.split(|character: char| !character.is_alphabetic());
        let own = RowGroup {
            sum: row.payment.amount.into(),
            row_count: 1,
            has_id_without_digit: !id.bytes().any(|byte| byte.is_ascii_digit()),
            has_total_word: words.any(|word| TOTAL_WORDS.split(' ').any(|known| known == word)),
            has_numeric_creditor: creditor.bytes().all(|byte| byte.is_ascii_digit()),
        };
        let group = self.groups.entry(currency).or_default();
        let first = self.first_row.filter(|first| first.1 == currency).map(|first| first.2);
        let above = group.merge_with(first.unwrap_or_default());
        if (own.has_total_word && own.has_id_without_digit) || own.is_total_of(above) {
            return Err(describe_total());
        }
        match self.first_row {
            None => self.first_row = Some((row.line, currency, own)),
            Some(_) => *group = group.merge_with(own),
        }
        Ok(())
    }

    pub(super) fn check_first_row(self, problems: &mut Problems) {
        if let Some((line, currency, first)) = self.first_row
            && first.is_total_of(self.groups[&currency])
        {
            problems.add_problem(line, describe_total());
        }
    }
}

impl RowGroup {
    fn merge_with(self, other: Self) -> Self {
        Self {
            sum: self.sum + other.sum,
            row_count: self.row_count + other.row_count,
            has_id_without_digit: self.has_id_without_digit || other.has_id_without_digit,
            has_total_word: self.has_total_word || other.has_total_word,
            has_numeric_creditor: self.has_numeric_creditor || other.has_numeric_creditor,
        }
    }

    fn is_total_of(self, others: Self) -> bool {
        let has_other_form = (self.has_id_without_digit && !others.has_id_without_digit)
            || (self.has_numeric_creditor && !others.has_numeric_creditor);
        self.sum == others.sum
            && ((self.has_total_word && !others.has_total_word)
                || (has_other_form && others.row_count >= 2))
    }
}

fn describe_total() -> String {
    "the row looks like a total of other rows; delete it, and if it is a payment, send it with \
     `pelham transfer` under the same id"
        .into()
}
