//! Refuses a grouped whole amount, such as `4.500` JPY or `12.500.000`, whose separator is another
//! row's decimal mark. Semicolons are the delimiter of locales with a decimal comma, whose databases
//! export 450 JPY as `450,000`, so that needs an amount with a decimal point.

use pelham_types::{
    Currency,
    input::{DecimalMark, detect_decimal_mark},
};

use super::Problems;

/// The first line and amount, by the character `.` or `,`, that uses it in each of two roles.
#[derive(Default)]
pub(super) struct MarkUsage {
    as_decimal_mark: [Option<u64>; 2],
    as_assumed_separator: [Option<(u64, String)>; 2],
    /// The first assumed grouping that has only zeros after its comma.
    zero_group: Option<(u64, String)>,
}

impl MarkUsage {
    /// Records the valid `amount` on `line`.
    pub(super) fn add_amount(&mut self, line: u64, amount: &str, currency: Currency) {
        if !amount.contains(['.', ',']) {
            return;
        }
        let is_grouped_whole = match detect_decimal_mark(amount, currency) {
            Some(mark) => {
                let index = usize::from(mark == DecimalMark::Comma);
                self.as_decimal_mark[index].get_or_insert(line);
                !amount.contains(['.', ','][index])
            }
            None => currency.exponent == 0,
        };
        if is_grouped_whole {
            let usage = &mut self.as_assumed_separator[usize::from(amount.contains(','))];
            usage.get_or_insert_with(|| (line, amount.into()));
            if amount.contains(",000") {
                self.zero_group.get_or_insert_with(|| (line, amount.into()));
            }
        }
    }

    /// Returns the decimal mark of any further unquoted amount, if the recorded ones determine it.
    /// A file may mix marks, unless the comma is its `delimiter`.
    pub(super) fn get_decimal_mark(&self, delimiter: u8) -> Option<DecimalMark> {
        self.as_decimal_mark[0].filter(|_| delimiter == b',').map(|_| DecimalMark::Point)
    }

    pub(super) fn report_conflicts(self, delimiter: u8, problems: &mut Problems) {
        if let (b';', [None, None], Some((line, amount))) =
            (delimiter, self.as_decimal_mark, self.zero_group)
        {
            let message = format!(
                "amount {amount:?} is ambiguous in a file with semicolons; pass `--decimal-mark \
                 point` if its comma groups digits, or else `--decimal-mark comma`"
            );
            problems.add_problem(line, message);
        }
        for usage in self.as_decimal_mark.into_iter().zip(self.as_assumed_separator) {
            if let (Some(other_line), Some((line, amount))) = usage {
                let message = format!(
                    "amount {amount:?} is ambiguous, because its separator is the decimal mark on \
                     line {other_line}; write it without grouping"
                );
                problems.add_problem(line, message);
            }
        }
    }
}
