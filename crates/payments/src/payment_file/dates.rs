//! Finds the dates in free text, in the notations of people, spreadsheets and exports.

use std::ops::Range;

use jiff::civil::Date;

use self::DateNotation::*;
use super::id_damage::is_digits;

/// Each month in English, German, French, Spanish, Italian, Dutch and Portuguese, in lower case.
pub(super) const MONTH_NAMES: [&str; 12] = [
    "january januar jänner janvier enero gennaio januari janeiro",
    "february februar février fevrier febrero febbraio februari fevereiro",
    "march märz maerz mrz mars marzo maart mrt março",
    "april avril abril aprile",
    "may mai mayo maggio mei maio",
    "june juni juin junio giugno junho",
    "july juli juillet julio luglio julho",
    "august août aout agosto augustus",
    "september septembre septiembre settembre setembro",
    "october oktober octobre octubre ottobre outubro",
    "november novembre noviembre novembro",
    "december dezember décembre decembre diciembre dicembre dezembro",
];
/// Words between the parts of a date, as in `30th of June`.
const FILLER_WORDS: [&str; 11] =
    ["st", "nd", "rd", "th", "of", "er", "de", "del", "年", "月", "日"];
/// Words after which two numbers are a day and a month.
const DATE_PREFIXES: [&str; 10] =
    ["on", "due", "by", "date", "am", "zum", "bis", "valuta", "le", "el"];
/// Words before which a number is an hour.
const TIME_SUFFIXES: [&str; 4] = ["h", "hrs", "uhr", "heures"];
/// Words before which a number is an amount, unless another number follows.
const CURRENCY_WORDS: &str = "eur euro euros usd dollars gbp pounds chf francs jpy yen cad aud nzd \
    sek nok dkk pln czk huf ron cny hkd sgd inr brl mxn zar";
const CURRENCY_SIGNS: [char; 4] = ['€', '$', '£', '¥'];
/// The characters that join the parts of a code.
const CODE_MARKS: &str = "-_/#";
/// A number that differs more from the current year may also be an amount or an hour.
const MAX_YEAR_DISTANCE: i16 = 10;

/// A part of a text that can be read as a date.
pub(super) struct DateMatch {
    /// The latest of its readings.
    pub(super) date: Date,
    pub(super) notation: DateNotation,
    /// Whether the text has nothing else but a time of day.
    pub(super) is_whole_text: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum DateNotation {
    /// Three numbers, of which the first is a year of four digits.
    YearFirst,
    /// Any other day, month and year.
    Local,
    /// A day and a year of four digits around a word that may be a month in another language.
    UnknownMonth,
    /// Eight digits, of which the first four are the year.
    CompactYearFirst,
    /// Eight digits, of which the last four are the year.
    Compact,
    /// The name of a month, and a day or a year of two digits.
    MonthAndNumber,
    /// The name of a month, and a year of four digits.
    MonthAndYear,
    /// A day and a month that have no year and are no part of a code: `15 March`, `15.03.`, or
    /// `03/15` after one of [`DATE_PREFIXES`]. It can overlap a match in another notation.
    Yearless,
}

/// Returns every reading of the dates in `text`. A date without a year is in `current_year`.
pub(super) fn parse_dates(text: &str, current_year: i16) -> Vec<DateMatch> {
    let text = &text.to_lowercase();
    let parser = DateParser { text, tokens: split_tokens(text), current_year };
    let (mut matches, mut covered_end) = (Vec::new(), 0);
    for start in 0..parser.tokens.len() {
        for end in (start + 1..=parser.tokens.len().min(start + 3)).rev() {
            if (end == start + 3 || start >= covered_end)
                && let Some((date, notation)) = parser.parse_date(start as isize, end - start)
            {
                covered_end = end;
                let is_whole_text =
                    parser.tokens[start].start == 0 && is_time(&text[parser.tokens[end - 1].end..]);
                matches.push(DateMatch { date, notation, is_whole_text });
            }
        }
        matches.extend(parser.parse_phrase(start as isize));
    }
    matches
}

struct DateParser<'a> {
    /// In lower case.
    text: &'a str,
    tokens: Vec<Range<usize>>,
    current_year: i16,
}

impl DateParser<'_> {
    /// Returns an empty string if `index` is out of range.
    fn get_token(&self, index: isize) -> &str {
        self.tokens.get(index as usize).map_or("", |range| &self.text[range.clone()])
    }

    /// Returns the text between the tokens `index - 1` and `index`, without an ordinal suffix.
    fn get_gap(&self, index: isize) -> &str {
        let previous_end = self.tokens.get((index - 1) as usize).map(|range| range.end);
        let Some(start) = previous_end.or((index == 0).then_some(0)) else { return "" };
        let end = self.tokens.get(index as usize).map_or(self.text.len(), |range| range.start);
        self.text[start..end].trim_start_matches(|letter: char| letter.is_ascii_alphabetic())
    }

    fn parse_date(&self, index: isize, length: usize) -> Option<(Date, DateNotation)> {
        let parts = [0, 1, 2].map(|offset| self.get_token(index + offset));
        let has_date_separators = || {
            let gaps = [1, 2].map(|offset| self.get_gap(index + offset).trim());
            matches!(gaps, ["-", "-"] | [".", "."] | ["/", "/"] | ["", ""] | ["年", "月"])
        };
        // The number in `Q1` is no day.
        let is_suffix =
            self.text[..self.tokens[index as usize].start].ends_with(char::is_alphabetic);
        let is_name = |part: &str| parse_month_name(part).is_some();
        let is_word = |part: &str| part.chars().count() >= 3 && !part.starts_with(char::is_numeric);
        let (readings, notation) = match parts[..length] {
            [digits] if digits.len() == 8 && digits.is_ascii() => {
                let (first, second, year) = (&digits[..2], &digits[2..4], &digits[4..]);
                let year_first = [&digits[..4], &digits[4..6], &digits[6..]];
                match build_date(year_first) {
                    Some(_) => (vec![year_first], CompactYearFirst),
                    None => (vec![[year, second, first], [year, first, second]], Compact),
                }
            }
            [month, year] if is_name(month) && year.len() == 4 => {
                (vec![[year, month, "1"]], MonthAndYear)
            }
            [month, number] | [number, month] if is_name(month) => {
                let date = build_yearless_date(self.current_year, month, number)
                    .or_else(|| build_date([number, month, "1"]))?;
                return Some((date, MonthAndNumber));
            }
            [month, day, year] if is_name(month) => (vec![[year, month, day]], Local),
            [year, month, day] if year.len() == 4 && is_name(month) => {
                (vec![[year, month, day]], Local)
            }
            [day, month, year] if is_name(month) => (vec![[year, month, day]], Local),
            [day, word, year] if is_word(word) && year.len() == 4 && !is_suffix => {
                (vec![[year, "12", day]], UnknownMonth)
            }
            [_, _, _] if !has_date_separators() => return None,
            [year, month, day] if year.len() == 4 => (vec![[year, month, day]], YearFirst),
            [first, second, year] => (vec![[year, second, first], [year, first, second]], Local),
            _ => return None,
        };
        Some((readings.into_iter().filter_map(build_date).max()?, notation))
    }

    /// Returns the readings of the month name or the pair of numbers at `index` that depend on context.
    fn parse_phrase(&self, index: isize) -> impl Iterator<Item = DateMatch> {
        let is_pair = self.is_fraction(index + 1, "./")
            && !self.is_fraction(index, ".")
            && !self.is_fraction(index + 2, ".");
        let (mut readings, mut year) = (Vec::new(), None);
        if is_unambiguous_month(self.get_token(index))
            && let Some(found) = self.find_days(index)
        {
            (readings, year) = (found.0.map(|day| [day, index]).collect(), found.1);
        } else if is_pair && self.get_gap(index + 1) == "." {
            readings.extend(self.get_gap(index + 2).starts_with('.').then_some([index, index + 1]));
        } else if is_pair
            && DATE_PREFIXES.contains(&self.get_token(index - 1))
            && self.get_gap(index).chars().all(is_word_boundary)
            && ![index - 1, index + 2].iter().any(|&index| self.is_joined(index, "-_/#."))
        {
            readings = vec![[index, index + 1], [index + 1, index]];
        }
        readings.into_iter().filter_map(move |indexes| {
            let [day, month] = indexes.map(|index| self.get_token(index));
            let (date, notation) = match year {
                Some(year) => (build_date([year, month, day])?, Local),
                None => (build_yearless_date(self.current_year, month, day)?, Yearless),
            };
            Some(DateMatch { date, notation, is_whole_text: false })
        })
    }

    /// Returns the indexes of the days beside the name at `month`, and the year of `March 15-20, 2027`.
    /// Returns `None` for a code, and for any other date with a year, which [`Self::parse_date`] reads.
    fn find_days(&self, month: isize) -> Option<(Range<isize>, Option<&str>)> {
        let is_day = |index| build_date(["00", "1", self.get_token(index)]).is_some();
        let is_month = |index| is_unambiguous_month(self.get_token(index));
        let has_dash =
            |index| ["-", "–", "/"].contains(&self.get_gap(index).trim_matches([' ', '.']));
        let has_space = |index| {
            self.get_gap(index).contains(|mark: char| mark.is_whitespace() || ",;".contains(mark))
        };
        let is_range =
            |index| has_dash(index) && !has_space(index) && is_day(index - 1) && is_day(index);
        let has_number = |index| self.compute_age(index).is_some();
        let first_day = month - 1 - isize::from(is_range(month - 1));
        let days_end = month + 2 + isize::from(has_space(month + 1) && is_range(month + 2));
        // `March 26` is also a month of the last or the current year.
        let may_be_month = matches!(self.compute_age(month + 1), Some(0..=1));
        let gap = self.get_gap(month);
        let has_label =
            gap.contains([':', '(', ')', '[', ']', '|']) || (has_dash(month) && has_space(month));
        let is_separated = (has_label && gap != self.get_gap(month + 1) && !may_be_month)
            || gap.contains([',', ';'])
            || self.is_fraction(first_day, ".:")
            || self.is_joined(first_day, CODE_MARKS);
        let has_next_day =
            has_space(month + 1) && is_day(month + 1) && !self.is_joined(days_end, "._");
        let is_day_first = is_day(month - 1) && !(is_separated && has_next_day);
        let days = if is_day_first { first_day..month } else { month + 1..days_end };
        let (start, mut end) = (days.start.min(month), days.end.max(month + 1));
        // The year of `15 March-20 April 2026` or `March 15 - 20, 2026` follows the end of the range.
        if has_dash(end) && (is_day(end) && is_month(end + 1) || is_month(end) && is_day(end + 1)) {
            end += 2;
        } else if has_next_day {
            let (next, year) = (month + 2, self.get_token(month + 3));
            if has_dash(next)
                && is_day(next)
                && has_space(next + 1)
                && year.len() == 4
                && self.is_year(next + 1, false)
            {
                return Some((next..next + 1, Some(year)));
            }
            // In `March 26 18 EUR` and `2012 May 7 18 EUR`, the date may already have a year.
            let is_ambiguous = (has_number(month + 1) || self.get_token(month - 1).len() == 4)
                && self.is_near_year(next)
                && !self.is_hour(next);
            let is_decimal = is_day_first && self.is_fraction(next, ",");
            if has_space(next) && !is_decimal && (is_ambiguous || self.is_year(next, false)) {
                return None;
            }
        }
        let is_one_word = !has_space(month + isize::from(!is_day_first));
        let is_compact = is_one_word || self.is_joined(start, ":.–") || self.is_joined(end, ".");
        let is_year_first = self.get_token(month - 1).len() == 4
            && (self.is_near_year(month - 1) || is_compact && has_number(month - 1));
        let is_month_and_year = !is_day_first
            && may_be_month
            && is_compact
            && (has_number(month - 1) || has_number(end));
        let may_be_distant =
            is_compact || has_label || end > days_end || self.get_gap(end).ends_with(['\'', '’']);
        let has_year = self.is_year(end, may_be_distant) || is_year_first || is_month_and_year;
        let is_code = [start, end].iter().any(|&index| self.is_joined(index, CODE_MARKS))
            || self.is_fraction(end, ".:")
            || (is_one_word && self.get_gap(start).ends_with(|mark| CODE_MARKS.contains(mark)));
        (!has_year && !is_code).then_some((days, None))
    }

    /// Returns whether the token at `index` is a year, and neither an hour nor an amount. Unless
    /// `may_be_distant`, it is within [`MAX_YEAR_DISTANCE`] or a past year of four digits.
    fn is_year(&self, index: isize, may_be_distant: bool) -> bool {
        let Some(age) = self.compute_age(index) else { return false };
        let end = index + 1 + isize::from(self.is_fraction(index + 1, ","));
        let (gap, next) = (self.get_gap(end).trim(), self.get_token(end));
        let has_currency = gap.is_empty() && CURRENCY_WORDS.split(' ').any(|word| word == next);
        let has_unit = (has_currency && !is_digits(self.get_token(end + 1)))
            || (gap.starts_with(CURRENCY_SIGNS) && !is_digits(next))
            || self.get_gap(index).contains(CURRENCY_SIGNS)
            // The `DE` of an IBAN is also a filler word.
            || self.get_gap(index).ends_with(" de")
            || self.is_hour(index);
        let (is_full, is_near) = (self.get_token(index).len() == 4, self.is_near_year(index));
        is_full && is_near || !has_unit && (is_near || may_be_distant || is_full && age > 0)
    }

    fn is_near_year(&self, index: isize) -> bool {
        self.compute_age(index).is_some_and(|age| age.abs() <= MAX_YEAR_DISTANCE)
    }

    fn is_hour(&self, index: isize) -> bool {
        let next = self.get_token(index + 1);
        let has_suffix = TIME_SUFFIXES.contains(&next)
            || (["am", "pm"].contains(&next) && self.get_token(index) <= "12");
        self.is_fraction(index + 1, ".:") || (has_suffix && self.is_joined(index + 1, " "))
    }

    /// Returns the current year minus the token at `index`, if that can be a year and is no ordinal.
    fn compute_age(&self, index: isize) -> Option<i16> {
        let year = build_date([self.get_token(index), "1", "1"])?.year();
        let rest = &self.text[self.tokens[index as usize].end..];
        let is_ordinal = ["st", "nd", "rd", "th"].iter().any(|suffix| rest.starts_with(suffix));
        (!is_ordinal).then_some(self.current_year - year)
    }

    /// Returns whether one of `marks` joins the number at `index` to a preceding number.
    fn is_fraction(&self, index: isize, marks: &str) -> bool {
        self.is_joined(index, marks) && (index - 1..=index).all(|x| is_digits(self.get_token(x)))
    }

    /// Returns whether the tokens `index - 1` and `index` exist, with only `marks` between them.
    fn is_joined(&self, index: isize, marks: &str) -> bool {
        (1..self.tokens.len() as isize).contains(&index)
            && self.get_gap(index).chars().all(|mark| marks.contains(mark))
    }
}

pub(super) fn is_word_boundary(character: char) -> bool {
    character.is_whitespace() || "()[]:;,=".contains(character)
}

/// Returns whether `date`, whose year was not stated, is nearer in the future than in the past.
pub(super) fn is_upcoming(date: Date, today: Date) -> bool {
    let is_yearless = date.year() == today.year() || (date.month(), date.day()) == (2, 29);
    is_yearless
        && (today.year()..=today.year() + 1)
            .filter_map(|year| Date::new(year, date.month(), date.day()).ok())
            .any(|date| (1..=365 / 2).contains(&(date - today).get_days()))
}

/// Returns each run of digits, and each run of letters that is no filler word.
fn split_tokens(text: &str) -> Vec<Range<usize>> {
    let classify = |character: char| (character.is_ascii_digit(), character.is_alphabetic());
    let (mut tokens, mut start) = (Vec::new(), 0);
    while let Some(class) = text[start..].chars().next().map(classify) {
        let length = text[start..].find(|character| classify(character) != class);
        let end = length.map_or(text.len(), |length| start + length);
        if class != (false, false) && !FILLER_WORDS.contains(&&text[start..end]) {
            tokens.push(start..end);
        }
        start = end;
    }
    tokens
}

/// Returns the date in `current_year`, or a 29 February in the next year.
fn build_yearless_date(current_year: i16, month: &str, day: &str) -> Option<Date> {
    (current_year..=current_year + 1).find_map(|year| build_date([&year.to_string(), month, day]))
}

fn build_date([year, month, day]: [&str; 3]) -> Option<Date> {
    let year = match year.len() {
        2 => 2000 + year.parse::<i16>().ok()?,
        4 => year.parse().ok().filter(|year| (1900..=2099).contains(year))?,
        _ => return None,
    };
    let parse_number = |text: &str| text.parse().ok().filter(|_| text.len() <= 2);
    Date::new(year, parse_number(month).or_else(|| parse_month_name(month))?, parse_number(day)?)
        .ok()
}

/// Returns whether `text` has the English name of a month, or its abbreviation.
pub(super) fn has_english_month(text: &str) -> bool {
    let text = text.to_lowercase();
    MONTH_NAMES.iter().any(|names| text.contains(&names[..3]))
}

/// Other abbreviations are also ordinary words, such as `set` and `out`.
fn is_unambiguous_month(word: &str) -> bool {
    word.len() >= 3
        && !is_digits(word)
        && MONTH_NAMES
            .iter()
            .any(|names| word == &names[..3] || names.split(' ').any(|name| name == word))
}

fn parse_month_name(word: &str) -> Option<i8> {
    if word.chars().count() < 3 || word.starts_with(char::is_numeric) {
        return None;
    }
    let has_word = |names: &str| names.split(' ').any(|name| name.starts_with(word));
    (1..).zip(MONTH_NAMES).find_map(|(number, names)| has_word(names).then_some(number))
}

/// Returns whether `rest`, which follows a date, is at most punctuation or a time of day.
fn is_time(rest: &str) -> bool {
    let rest = rest.trim_start_matches(['.', ',', ' ', 't', '日']);
    rest.is_empty() || rest.split_once(':').is_some_and(|(hour, _)| hour.parse::<u8>().is_ok())
}
