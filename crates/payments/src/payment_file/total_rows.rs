//! Refuses a control total that is also a valid payment, such as `GRAND-TOTAL,3,425.50,EUR`, whose
//! row count is a member's index.
//!
//! A sum that differs from its rows in form is always refused. Any other sum of two or more rows may be a
//! total or a payment, so the caller must say which. Each currency's rows are added up, and so are all rows
//! in major units, like a `CtrlSum`.

use std::collections::{BTreeMap, VecDeque};

use pelham_types::{Currency, CurrencyCode};

use super::{Problems, row::CheckedRow};

const TOTAL_WORDS: &str = "total totals subtotal sum summe zwischensumme gesamt gesamtsumme totale \
                           totaal somme suma trailer checksum";
const TOTAL_PROBLEM: &str = "the row looks like a total of other rows; delete it, and if it is a \
                             payment, send it with `pelham transfer` under the same id";
const SUM_PROBLEM: &str = "the amount is the sum of other rows; delete the row if it is a total or a \
                           subtotal, or pass --no-total-rows if it is a payment";
/// A row that repeats the amount before it may or may not end a section, so several can be open.
const MAX_SECTION_COUNT: usize = 4;

/// Compares each row with those above it, and a first row with those below it.
pub(super) struct TotalCheck {
    /// The rows of each currency, and under `None` all rows.
    series: BTreeMap<Option<CurrencyCode>, RowSeries>,
    /// False if the caller vouches that a sum is a payment.
    may_have_totals: bool,
}

struct RowSeries {
    first_line: u64,
    first: RowGroup,
    others: RowGroup,
    /// The rows after each of the latest rows that may be a subtotal.
    sections: VecDeque<RowGroup>,
}

/// The sum of some rows, and the properties that any of them has.
#[derive(Clone, Copy, Default)]
struct RowGroup {
    /// In units of 10^-[`Currency::MAX_EXPONENT`] major units.
    sum: i128,
    row_count: u64,
    /// `None` unless the rows have exactly one.
    currency: Option<CurrencyCode>,
    has_id_without_digit: bool,
    has_total_word: bool,
    has_numeric_creditor: bool,
}

/// What a row's amount and form suggest, the weakest first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum RowKind {
    Payment,
    Sum,
    Total,
}

impl TotalCheck {
    pub(super) fn new(may_have_totals: bool) -> Self {
        Self { series: BTreeMap::new(), may_have_totals }
    }

    /// Checks the valid `row`, whose `creditor` column has this text.
    pub(super) fn check_row(&mut self, row: &CheckedRow, creditor: &str) -> Result<(), String> {
        let (own, mut kind) = (RowGroup::from_row(row, creditor), RowKind::Payment);
        if own.has_total_word && own.has_id_without_digit {
            return self.check_kind(RowKind::Total);
        }
        for currency in [own.currency, None] {
            (self.series.entry(currency))
                .and_modify(|series| kind = kind.max(series.add_row(own)))
                .or_insert_with(|| RowSeries {
                    first_line: row.line,
                    first: own,
                    others: RowGroup::default(),
                    sections: VecDeque::new(),
                });
        }
        self.check_kind(kind)
    }

    /// Checks the first row of the file and of each currency.
    pub(super) fn check_first_rows(&self, problems: &mut Problems) {
        for RowSeries { first_line, first, others, .. } in self.series.values() {
            if let Err(message) = self.check_kind(first.classify_total(*others)) {
                problems.add_problem(*first_line, message);
            }
        }
    }

    fn check_kind(&self, kind: RowKind) -> Result<(), String> {
        match kind {
            RowKind::Total => Err(TOTAL_PROBLEM.into()),
            RowKind::Sum if self.may_have_totals => Err(SUM_PROBLEM.into()),
            _ => Ok(()),
        }
    }
}

impl RowSeries {
    fn add_row(&mut self, own: RowGroup) -> RowKind {
        let above = self.first.merge_with(self.others);
        let subtotal_kinds = self.sections.iter().map(|section| own.classify_subtotal(*section));
        let kind = subtotal_kinds.fold(own.classify_total(above), RowKind::max);
        let may_end_section = self.sections.iter().chain([&above]).any(|x| own.has_sum_of(*x));
        for group in self.sections.iter_mut().chain([&mut self.others]) {
            *group = group.merge_with(own);
        }
        if may_end_section {
            self.sections.truncate(MAX_SECTION_COUNT - 1);
            self.sections.push_front(RowGroup::default());
        }
        kind
    }
}

impl RowGroup {
    fn from_row(row: &CheckedRow, creditor: &str) -> Self {
        let (id, currency) = (row.reference.to_lowercase(), row.payment.currency);
        let mut words = id.split(|character: char| !character.is_alphabetic());
        let scale = 10_i128.pow((Currency::MAX_EXPONENT - currency.exponent).into());
        Self {
            sum: i128::from(row.payment.amount) * scale,
            row_count: 1,
            currency: Some(currency.code),
            has_id_without_digit: !id.bytes().any(|byte| byte.is_ascii_digit()),
            has_total_word: words.any(|word| TOTAL_WORDS.split(' ').any(|known| known == word)),
            has_numeric_creditor: creditor.bytes().all(|byte| byte.is_ascii_digit()),
        }
    }

    fn merge_with(self, other: Self) -> Self {
        match (self.row_count, other.row_count) {
            (0, _) => other,
            (_, 0) => self,
            _ => Self {
                sum: self.sum.saturating_add(other.sum),
                row_count: self.row_count + other.row_count,
                currency: self.currency.filter(|_| self.currency == other.currency),
                has_id_without_digit: self.has_id_without_digit || other.has_id_without_digit,
                has_total_word: self.has_total_word || other.has_total_word,
                has_numeric_creditor: self.has_numeric_creditor || other.has_numeric_creditor,
            },
        }
    }

    /// A total of one currency is in that currency.
    fn has_sum_of(self, others: Self) -> bool {
        self.sum == others.sum && others.currency.is_none_or(|code| self.currency == Some(code))
    }

    fn classify_subtotal(self, others: Self) -> RowKind {
        match self.has_sum_of(others) {
            true if self.has_total_word && !others.has_total_word => RowKind::Total,
            true if others.row_count >= 2 => RowKind::Sum,
            _ => RowKind::Payment,
        }
    }

    /// `others` are all rows above or below this one.
    fn classify_total(self, others: Self) -> RowKind {
        let has_other_form = (self.has_id_without_digit && !others.has_id_without_digit)
            || (self.has_numeric_creditor && !others.has_numeric_creditor);
        match self.classify_subtotal(others) {
            RowKind::Sum if has_other_form => RowKind::Total,
            kind => kind,
        }
    }
}
