//! Refuses a column that Pelham does not read, if it may say "not now" or "not at all".
//!
//! No list has the names of all such columns, so only those that are known to describe a payment pass.

use std::collections::BTreeMap;

use jiff::civil::Date;

use super::{
    FileError, MAX_LISTED_PROBLEMS,
    dates::{DateMatch, DateNotation, find_dates, find_upcoming_date, is_upcoming},
    record::Field,
};

/// The words of the names of columns that only describe a payment or its parties.
const DESCRIPTIVE_WORDS: &str = "note notes memo comment comments remark remarks description details \
    purpose narrative reference ref invoice number name account holder iban address mandate cost \
    center centre creditor debtor beneficiary payee bank";
/// Words that make the text of such a column a state or a flag.
const STATE_WORDS: &str = "cancelled canceled cancel void voided hold held pending draft rejected \
    declined deleted revoked reversed stopped stop blocked suspended skip scheduled deferred expired \
    unapproved storniert annulé cancelado";
/// Words that do so after a negation, as in `do not pay yet`.
const NEGATED_WORDS: &str =
    "pay send settle execute release approved yet before until due zahlen payer";
const NEGATIONS: &str = "not dont never nicht pas";
/// A later date inside a text is more likely a number such as the sort code 20-10-45.
const MAX_FUTURE_YEARS: i16 = 10;
/// Whole values that do, without their separators.
const STATE_VALUES: &str = "paid donotpay onhold canc rjct pdng true false yes no ja nein oui non";

/// The columns that have no effect, and that the caller has not named.
pub(super) struct ColumnCheck {
    /// The index and the name of each column that is refused only for a value.
    columns: Vec<(usize, String)>,
    /// The description of each refused column, by index.
    refusals: BTreeMap<usize, String>,
    today: Date,
}

impl ColumnCheck {
    /// `columns` are the indexes and names of the columns that no payment uses.
    pub(super) fn new(columns: &[(usize, String)], ignored_names: &[String], today: Date) -> Self {
        let ignored_names =
            Vec::from_iter(ignored_names.iter().map(|name| name.trim().to_lowercase()));
        let columns =
            columns.iter().filter(|(_, name)| !ignored_names.contains(&name.to_lowercase()));
        let (columns, unknown): (Vec<_>, Vec<_>) = columns
            .cloned()
            .partition(|(index, name)| is_unnamed(*index, name) || is_descriptive(name));
        let refusals = unknown.into_iter().map(|(index, name)| (index, format!("\"{name:.40}\"")));
        Self { columns, refusals: refusals.take(MAX_LISTED_PROBLEMS).collect(), today }
    }

    pub(super) fn check_fields(&mut self, line: u64, fields: &[Field]) {
        let present = self
            .columns
            .iter()
            .map_while(|(index, name)| Some((*index, name, fields.get(*index)?)));
        for (index, name, field) in present.filter(|item| !item.2.is_blank()) {
            let value = String::from_utf8_lossy(&field.value);
            let value = value.trim();
            if self.refusals.len() < MAX_LISTED_PROBLEMS
                && !self.refusals.contains_key(&index)
                && let Some(cause) = match is_unnamed(index, name) {
                    true => Some("has no name".into()),
                    false => describe_condition(value, self.today),
                }
            {
                let refusal = format!("{name:?} (\"{value:.40}\" on line {line}) {cause}");
                self.refusals.insert(index, refusal);
            }
        }
    }

    pub(super) fn into_result(self) -> Result<(), FileError> {
        let refusals = Vec::from_iter(self.refusals.into_values());
        if refusals.is_empty() {
            Ok(())
        } else {
            Err(FileError::UnreadConditions(refusals.join(", ")))
        }
    }
}

fn is_unnamed(index: usize, name: &str) -> bool {
    name.strip_prefix("column ").is_some_and(|number| number.parse() == Ok(index + 1))
}

fn is_descriptive(name: &str) -> bool {
    let lower_case = name.to_lowercase();
    lower_case.split([' ', '_', '-']).all(|word| has_word(DESCRIPTIVE_WORDS, word))
}

pub(super) fn has_state_word(text: &str) -> bool {
    let lower_case = text.to_lowercase().replace(['\'', '’'], "");
    let words = lower_case.split(|character: char| !character.is_alphabetic());
    let words = Vec::from_iter(words.filter(|word| !word.is_empty()));
    words.iter().any(|word| word.len() > 3 && has_word(STATE_WORDS, word))
        || (words.windows(2))
            .any(|pair| has_word(NEGATIONS, pair[0]) && has_word(NEGATED_WORDS, pair[1]))
}

/// Returns why `value` may be a condition: it has a state, starts with a date, or has a future date.
fn describe_condition(value: &str, today: Date) -> Option<String> {
    let has_digit = value.contains(|character: char| character.is_ascii_digit());
    if has_state_word(value) || (!has_digit && has_word(STATE_VALUES, &join_letters(value))) {
        return Some("has what may be a state or a flag".into());
    }
    if !has_digit {
        return None;
    }
    if let Some(DateMatch { date, notation, .. }) = find_condition_date(value, today) {
        return Some(match notation {
            DateNotation::UnknownMonth => "has what may be a date".into(),
            _ => format!("has what may be the date {}", date.strftime("%-d %B")),
        });
    }
    let date = find_upcoming_date(value, today)?.strftime("%-d %B");
    Some(format!("has digits that may be a number or the upcoming date {date}"))
}

fn find_condition_date(value: &str, today: Date) -> Option<DateMatch> {
    let is_condition = |&DateMatch { date, notation, is_whole_text, is_phrase }: &_| match notation
    {
        DateNotation::YearFirst | DateNotation::Local => {
            (is_whole_text || date > today) && date.year() <= today.year() + MAX_FUTURE_YEARS
                || (is_whole_text && value.contains(&date.year().to_string()))
        }
        DateNotation::CompactYearFirst => is_whole_text && date.year() >= 2000,
        DateNotation::MonthAndNumber => is_whole_text || (is_phrase && is_upcoming(date, today)),
        // An account number of eight digits is often a date in some century.
        DateNotation::Compact | DateNotation::UnknownMonth => {
            is_whole_text && (date.year() - today.year()).abs() <= 1
        }
        DateNotation::MonthAndYear => false,
    };
    // Eight digits count as a word of their own, but not inside a number such as `INV-20270207`.
    let find_future_date = |word: &str| {
        find_dates(word, today.year()).into_iter().find(|found| {
            (found.notation, found.is_whole_text) == (DateNotation::CompactYearFirst, true)
                && found.date > today
                && found.date.year() <= today.year() + MAX_FUTURE_YEARS
        })
    };
    let is_word_boundary =
        |character: char| character.is_whitespace() || "()[]:;,=".contains(character);
    let first_word = value.split([' ', 'T']).next().unwrap_or(value);
    let mut matches =
        [value, first_word].into_iter().flat_map(|text| find_dates(text, today.year()));
    let compact_match = value.split(is_word_boundary).find_map(find_future_date);
    compact_match.or_else(|| matches.find(is_condition))
}

fn join_letters(text: &str) -> String {
    text.to_lowercase().replace(|character: char| !character.is_alphabetic(), "")
}

fn has_word(words: &str, word: &str) -> bool {
    words.split_whitespace().any(|listed| listed == word)
}

#[cfg(test)]
mod tests {
    use jiff::civil::date;

    use super::*;
    use crate::payment_file::titles::check_title;

    fn is_condition_value(value: &str, today: Date) -> bool {
        describe_condition(value, today).is_some()
    }

    #[test]
    fn a_dotted_day_and_month_are_ambiguous_in_any_context() {
        for (value, expected_date) in [
            ("pay at 18.02.", "18 February"),
            ("pay 500 EUR 18.02.", "18 February"),
            ("pay \"18.02.\"!", "18 February"),
            ("pay 18.02.-20.02.", "18 February"),
            ("Val.18.02.", "18 February"),
            ("Fee of € 18.02.", "18 February"),
            ("Fee of EUR 10.05.", "10 May"),
            ("See clause 4.2.", "4 February"),
        ] {
            let expected =
                format!("has digits that may be a number or the upcoming date {expected_date}");
            assert_eq!(describe_condition(value, date(2027, 1, 8)), Some(expected), "{value}");
        }
    }

    #[test]
    fn an_adjacent_number_hides_an_upcoming_date_only_if_it_is_a_plausible_year() {
        let today = date(2027, 1, 9);
        for (value, expected) in [
            ("pay on 15 March 10:00", true),
            ("pay on 15 March 18:00", true),
            ("am 15. März 18 Uhr", true),
            ("pay on March 15, 12 noon", true),
            ("pay March 15-20", true),
            ("pay 15-20 March", true),
            ("pay 15/16 March", true),
            ("pay on 15 March 2000 EUR", true),
            ("pay on 15 March 50 EUR", true),
            ("order 12, March 15", true),
            ("order of 15 March 2026 10:00", false),
            ("order of 15 March 26", false),
            ("order of 15-20 March 2026", false),
            ("order 12, March 15, 2026", false),
            ("order of 2026 March 15", false),
            ("order of 5 January 27", false),
            ("order of 5 January 10:00", false),
            ("order MAR-15-20", false),
        ] {
            assert_eq!(is_condition_value(value, today), expected, "{value}");
            assert_eq!(check_title(value, today).is_err(), expected, "{value}");
        }
    }

    #[test]
    fn a_label_an_hour_or_an_amount_hides_no_upcoming_date() {
        for value in [
            "due 15 March, 20'000 CHF",
            "due 15 March 2000,- EUR",
            "due 15 March 2025,50 EUR",
            "due 15 March €2025",
            "due 15 March 2025 EUR 19% VAT",
            "due 15 March, 1950 EUR, 19% VAT",
            "due 15 March 2000 EUR (1/3)",
            "pay on 15 March, 25k EUR",
            "due: March 15 (50%)",
            "due: March 15 (25%)",
            "due:15 March, 10 units",
            "due:March 15-20",
            "instalment 2:March 20",
            "Q1:March 15",
            "rent year=2026, March 15",
            "rent FY=2026; March 15",
            "rent instalment=2 January 20",
            "rent instalment=2 - January 20",
            "due 15 March, 2026:Q4 invoice",
            "due (net):March 15-20",
            "due (net):15 March 10:00",
            "due=15 March 10:00",
            "due:15 March 10:00",
            "due:15 March 2025 EUR",
            "due:March 15 24 items",
            "pay on 15 March 2000 CET",
            "pay on 15 March 2020 CET",
            "No.5 March 15",
            "pay on 15 March 20 EUR",
            "pay on 15 March 24 items",
            "pay March 15 20 EUR",
            "instalment 2: March 20",
            "instalment 2: March 26",
            "instalment 2 of 12 (March 25)",
            "pay on 15-Mar 10:00",
            "pay on 15.March 10:00",
            "pay 15 March–20 March",
        ] {
            assert!(is_condition_value(value, date(2027, 1, 9)), "{value}");
            assert!(check_title(value, date(2027, 1, 9)).is_err(), "{value}");
        }
    }

    #[test]
    fn a_past_date_with_an_unambiguous_year_or_a_code_is_no_condition() {
        for value in [
            "invoice of 15 March 2026 for consulting",
            "invoice of 15 March 2026, EUR 500",
            "invoice of 15 March 2026 €500",
            "invoice of 15 March 2026 EUR 1,500.00",
            "invoice of 15 March '26 for consulting",
            "invoice of 15-Mar-26 for consulting",
            "invoice of 15.März 2026",
            "invoice of 15 - Mar - 25",
            "period 1 March–15 April 2026",
            "unit 39 Jun-26",
            "rent Mar-26 50 EUR",
            "ref #APR14",
            "ref 15MAR 42",
        ] {
            assert!(!is_condition_value(value, date(2027, 1, 9)), "{value}");
        }
    }

    #[test]
    fn known_issue_a_number_that_can_be_a_year_hides_an_upcoming_date() {
        for value in ["pay on 15 March 2025 items", "pay on Mar-15 10:00"] {
            assert!(!is_condition_value(value, date(2027, 1, 9)), "{value}");
        }
    }

    #[test]
    fn known_issue_a_past_date_with_a_year_can_count_as_upcoming() {
        for value in ["loan agreement of 15 March 2016", "Invoice 15 March 2026.pdf"] {
            assert!(is_condition_value(value, date(2027, 1, 9)), "{value}");
        }
    }

    #[test]
    fn tomorrow_is_upcoming_and_today_is_not_on_every_day() {
        for today in date(2027, 1, 1).series(jiff::Span::new().days(1)).take(4 * 366) {
            for format in ["pay %d.%m.", "pay %-d %B", "pay %-d %B 10:00"] {
                let is_date =
                    |date: Date| is_condition_value(&date.strftime(format).to_string(), today);
                assert!(
                    is_date(today.tomorrow().unwrap()) && !is_date(today),
                    "{format} on {today}"
                );
            }
        }
    }

    #[test]
    fn the_first_of_january_is_upcoming_at_the_end_of_a_leap_year() {
        assert!(is_condition_value("pay 01.01.", date(2028, 12, 31)));
    }

    #[test]
    fn a_leap_day_without_a_year_is_upcoming_in_the_preceding_year() {
        let is_date = |value| is_condition_value(value, date(2027, 12, 20));
        assert!(is_date("pay 29.02.") && is_date("pay 29 February"), "the leap day was no date");
    }

    #[test]
    fn a_date_without_a_year_is_a_condition_if_it_is_upcoming() {
        let (january, december) = (date(2027, 1, 8), date(2026, 12, 20));
        for value in [
            "due 15 February",
            "15 February rent",
            "pay on Feb 15th.",
            "fällig am 3. März",
            "due (20270215)",
            "valuta:20270215",
            "pay on 15.02.",
            "pay 18.02.",
            "fällig 18.02.",
            "15.02. rent",
            "valuta 15/02",
            "due 02/15, rent",
        ] {
            assert!(
                is_condition_value(value, january) && is_condition_value(value, december),
                "{value}"
            );
        }
        for value in [
            "order of 15 December",
            "rent February 2027",
            "part 3 out of 5",
            "lot A-15 March",
            "ref FEB-15-0042x",
            "INV-20270215",
            "rent 02/27",
            "order of 15.12.",
            "section 1.5.2.",
            "fee 15.02",
        ] {
            assert!(!is_condition_value(value, january), "{value}");
        }
    }
}
