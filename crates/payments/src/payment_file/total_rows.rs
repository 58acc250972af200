//! Refuses a control total that is also a valid payment, such as `GRAND-TOTAL,3,425.50,EUR`, whose
//! row count is a member's index.
//!
//! A sum that differs from its rows in form is always refused. A currency's first or last row that is the sum
//! of two or more others may be a total or a payment, so the caller must say which.

use std::collections::BTreeMap;

use pelham_types::CurrencyCode;

use super::{Problems, row::CheckedRow};

const TOTAL_WORDS: &str = "total totals subtotal sum summe zwischensumme gesamt gesamtsumme totale \
                           totaal somme suma trailer checksum";
const TOTAL_PROBLEM: &str = "the row looks like a total of other rows; delete it, and if it is a \
                             payment, send it with `pelham transfer` under the same id";
const SUM_PROBLEM: &str = "the amount is the sum of the currency's other rows; delete the row if it \
                           is a total, or pass --no-total-rows if it is a payment";

/// Compares each row with those above it, and a currency's first with those below it.
#[derive(Default)]
pub(super) struct TotalCheck(BTreeMap<CurrencyCode, CurrencyRows>);

struct CurrencyRows {
    first_line: u64,
    first: RowGroup,
    others: RowGroup,
    /// The line of the last row, if that is the sum of two or more above it.
    last_sum_line: Option<u64>,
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
        if own.has_total_word && own.has_id_without_digit {
            return Err(TOTAL_PROBLEM.into());
        }
        let Some(rows) = self.0.get_mut(&currency) else {
            let (first_line, others) = (row.line, RowGroup::default());
            self.0.insert(
                currency,
                CurrencyRows { first_line, first: own, others, last_sum_line: None },
            );
            return Ok(());
        };
        let above = rows.first.merge_with(rows.others);
        if own.is_total_of(above) {
            return Err(TOTAL_PROBLEM.into());
        }
        (rows.others, rows.last_sum_line) =
            (rows.others.merge_with(own), own.is_sum_of(above).then_some(row.line));
        Ok(())
    }

    /// Checks each currency's first and last row. `may_have_totals` is false if the caller vouches for them.
    pub(super) fn check_outer_rows(self, may_have_totals: bool, problems: &mut Problems) {
        for CurrencyRows { first_line, first, others, last_sum_line } in self.0.into_values() {
            let sum_line = first.is_sum_of(others).then_some(first_line).or(last_sum_line);
            if first.is_total_of(others) {
                problems.add_problem(first_line, TOTAL_PROBLEM.into());
            } else if let Some(line) = sum_line.filter(|_| may_have_totals) {
                problems.add_problem(line, SUM_PROBLEM.into());
            }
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

    fn is_sum_of(self, others: Self) -> bool {
        self.sum == others.sum && others.row_count >= 2
    }

    fn is_total_of(self, others: Self) -> bool {
        let has_other_form = (self.has_id_without_digit && !others.has_id_without_digit)
            || (self.has_numeric_creditor && !others.has_numeric_creditor);
        (self.sum == others.sum && self.has_total_word && !others.has_total_word)
            || (has_other_form && self.is_sum_of(others))
    }
}
