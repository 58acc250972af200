//! Finds the dates in free text, in the notations of people, spreadsheets and exports.

use std::ops::Range;

use jiff::civil::Date;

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
/// Words before which a number of four digits may be a time of day or an amount.
const UNIT_WORDS: &str = "h hrs hours uhr heures utc gmt bst cet cest est edt eur euro euros usd \
    dollars gbp pounds chf francs jpy yen cad aud nzd sek nok dkk pln czk huf ron cny hkd sgd inr \
    brl mxn zar";
const CURRENCY_SIGNS: [char; 4] = ['€', '$', '£', '¥'];
/// A number that differs more from the current year may also be an amount or an hour.
const MAX_YEAR_DISTANCE: i16 = 10;

/// Returns whether a character ends a label, given that character and its two neighbors.
type LabelRule = fn(char, [char; 2]) -> bool;
/// A date counts if any one rule finds it. A further word boundary can also hide a date, because the
/// number in `year=2026, March 15` then reads as its year.
const LABEL_RULES: [LabelRule; 2] = [
    |mark, [previous, _]| mark == ':' && previous.is_alphabetic(),
    |mark, neighbors| mark == '=' || (mark == ':' && !neighbors.iter().all(char::is_ascii_digit)),
];

/// A part of a text that can be read as a date.
pub(super) struct DateMatch {
    /// The latest of its readings.
    pub(super) date: Date,
    pub(super) notation: DateNotation,
    /// Whether the text has nothing else but a time of day.
    pub(super) is_whole_text: bool,
    /// Whether it has a month's full name or English abbreviation, and is no part of a code.
    pub(super) is_phrase: bool,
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
}

/// Returns the dates in `text`. A date without a year is in `current_year`.
pub(super) fn find_dates(text: &str, current_year: i16) -> Vec<DateMatch> {
    let text = text.to_lowercase();
    let (tokens, mut matches, mut covered_end) = (split_tokens(&text), Vec::new(), 0);
    for (start, length) in (0..tokens.len()).flat_map(|start| [3, 2, 1].map(|count| (start, count)))
    {
        let Some(window) = tokens.get(start..start + length) else { continue };
        let parts = Vec::from_iter(window.iter().map(|range| &text[range.clone()]));
        let gaps = Vec::from_iter(window.windows(2).map(|pair| &text[pair[0].end..pair[1].start]));
        // The number in `Q1` is no day.
        let is_suffix = text[..window[0].start].ends_with(char::is_alphabetic);
        if start + length > covered_end
            && (length == 3 || start >= covered_end)
            && let Some((date, notation)) = parse_date(&parts, &gaps, current_year)
            && !(is_suffix && notation == DateNotation::UnknownMonth)
        {
            covered_end = start + length;
            let is_whole_text = window[0].start == 0 && is_time(&text[window[length - 1].end..]);
            let (before, after) = (&text[..window[0].start], &text[window[length - 1].end..]);
            let is_in_code =
                |character: char| character.is_alphanumeric() || "-_/#".contains(character);
            let is_phrase = parts.iter().any(|part| is_unambiguous_month(part))
                && !before.ends_with(is_in_code)
                && !after.trim_start_matches(char::is_alphabetic).starts_with(is_in_code);
            matches.push(DateMatch { date, notation, is_whole_text, is_phrase });
        }
    }
    matches
}

/// Returns an upcoming day and month: `15 February`, `15.02.` in any context, or `02/15` after one of
/// [`DATE_PREFIXES`]. Elsewhere, the latter is usually a month or a fraction.
pub(super) fn find_upcoming_date(text: &str, today: Date) -> Option<Date> {
    let (text, year) = (text.to_lowercase(), today.year());
    let numbers = text.split(|character: char| !character.is_ascii_digit() && character != '.');
    let dotted = numbers
        .filter(|number| number.ends_with('.'))
        .filter_map(|number| number.trim_matches('.').split_once('.'));
    let is_boundary = |character: char| character.is_whitespace() || "()[]:;,=".contains(character);
    let words = Vec::from_iter(text.split(is_boundary).filter(|word| !word.is_empty()));
    let slashed = (words.windows(2).filter(|pair| DATE_PREFIXES.contains(&pair[0])))
        .filter_map(|pair| pair[1].trim_end_matches('.').split_once('/'))
        .flat_map(|(first, second)| [(first, second), (second, first)]);
    let phrases = LABEL_RULES.into_iter().flat_map(|rule| find_yearless_phrases(&text, year, rule));
    (dotted.chain(slashed).chain(phrases))
        .filter_map(|(day, month)| build_yearless_date(year, month, day))
        .find(|date| is_upcoming(*date, today))
}

/// Returns each day and month name in the lower-case `text` that no unambiguous year accompanies.
/// [`find_dates`] reads any adjacent number as the year, even an hour or the end of a range.
fn find_yearless_phrases(
    text: &str,
    current_year: i16,
    label_rule: LabelRule,
) -> Vec<(&str, &str)> {
    let (words, mut phrases) = (split_words(text, label_rule), Vec::new());
    for index in 0..words.len() {
        let get_range = |offset| words.get(index.wrapping_add_signed(offset)).cloned();
        let get_word = |offset| get_range(offset).map_or("", |range| &text[range]);
        let has_year_at = |offset| {
            get_range(offset).is_some_and(|range| is_unambiguous_year(text, range, current_year))
        };
        let (word, mut days) = (get_word(0), parse_days(get_word(-1)));
        let month = match Vec::from_iter(split_tokens(word).into_iter().map(|x| &word[x]))[..] {
            _ if is_unambiguous_month(word) => {
                let follows_label = get_range(-1).is_some_and(|previous| {
                    text[previous.end..words[index].start].contains([',', ';', ':', '(', '[', '|'])
                });
                let is_day_first = !days.is_empty() && !follows_label;
                let is_year_first = get_word(-1).len() == 4 && has_year_at(-1);
                if has_year_at(1) {
                    days.clear();
                }
                if !is_day_first && !is_year_first && !has_year_at(2) {
                    days.extend(parse_days(get_word(1)));
                } else if has_year_at(2) && !parse_days(get_word(1)).is_empty() {
                    days.clear();
                }
                word
            }
            // `15-Mar`
            [day, month] if is_unambiguous_month(month) && word.contains(['-', '.', '/']) => {
                days = if has_year_at(1) { Vec::new() } else { parse_days(day) };
                month
            }
            // The middle of `15 March–20 April`
            [month, day] if [month, get_word(1)].into_iter().all(is_unambiguous_month) => {
                if has_year_at(2) {
                    continue;
                }
                phrases.push((day, get_word(1)));
                month
            }
            _ => continue,
        };
        phrases.extend(days.into_iter().map(|day| (day, month)));
    }
    phrases
}

/// Returns the range of each word that is no filler word, without the punctuation around it.
fn split_words(text: &str, ends_label: LabelRule) -> Vec<Range<usize>> {
    let is_punctuation = |character: char| !character.is_alphanumeric();
    let (mut words, mut end) = (Vec::new(), 0);
    let (mut previous, mut following) = (' ', text.chars().skip(1));
    let is_separator = |mark: char| {
        let neighbors = [std::mem::replace(&mut previous, mark), following.next().unwrap_or(' ')];
        mark.is_whitespace() || ",;".contains(mark) || ends_label(mark, neighbors)
    };
    for part in text.split_inclusive(is_separator) {
        end += part.len();
        let start = end - part.trim_start_matches(is_punctuation).len();
        let word = part.trim_matches(is_punctuation);
        if !word.is_empty() && !FILLER_WORDS.contains(&word) {
            words.push(start..start + word.len());
        }
    }
    words
}

/// Returns whether the `word` of `text` is a year within [`MAX_YEAR_DISTANCE`] of `current_year`, and
/// no amount, count or time. Two digits must follow an apostrophe or end the text.
fn is_unambiguous_year(text: &str, word: Range<usize>, current_year: i16) -> bool {
    let (before, after) = (&text[..word.start], &text[word.end..]);
    let year = text[word].split(['-', '–', '/']).next().unwrap_or_default();
    let is_near = build_date([year, "1", "1"])
        .is_some_and(|date| (date.year() - current_year).abs() <= MAX_YEAR_DISTANCE);
    if !is_near || before.trim_end().ends_with(CURRENCY_SIGNS) {
        return false;
    }
    if year.len() == 2 {
        return before.ends_with(['\'', '’']) || after.chars().all(|mark| ".) ".contains(mark));
    }
    // Skips the fraction of `2025,50` or `2025.-`.
    let is_fraction = |character: char| character.is_ascii_digit() || "-–".contains(character);
    let fraction = after.strip_prefix([',', '.']).filter(|rest| rest.starts_with(is_fraction));
    let rest = fraction.map_or(after, |rest| rest.trim_start_matches(is_fraction)).trim_start();
    let unit_length = rest.len() - rest.trim_start_matches(char::is_alphabetic).len();
    let (unit, tail) = rest.split_at(unit_length);
    // The currency in `2026 €500`, or in a final `2026 EUR 500`, belongs to the next number.
    let has_final_amount = tail.strip_prefix(' ').is_some_and(|amount| {
        amount.starts_with(char::is_numeric)
            && amount.chars().all(|mark| mark.is_ascii_digit() || ".,'’".contains(mark))
    });
    rest.strip_prefix(CURRENCY_SIGNS).is_none_or(|amount| amount.starts_with(char::is_numeric))
        && (has_final_amount || !UNIT_WORDS.split(' ').any(|word| word == unit))
}

/// Returns the numbers of a day such as `15th`, or of a range such as `15-20`, and otherwise none.
fn parse_days(word: &str) -> Vec<&str> {
    let days = Vec::from_iter(split_tokens(word).into_iter().map(|range| &word[range]));
    let is_valid = (days.len() == 1 || (days.len() == 2 && word.contains(['-', '–', '/'])))
        && days.iter().all(|day| day.len() <= 2 && matches!(day.parse(), Ok(1..=31_u8)));
    if is_valid { days } else { Vec::new() }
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

fn parse_date(parts: &[&str], gaps: &[&str], current_year: i16) -> Option<(Date, DateNotation)> {
    let is_name = |part: &str| parse_month_name(part).is_some();
    let is_word = |part: &str| part.chars().count() >= 3 && !part.starts_with(char::is_numeric);
    let (readings, notation) = match *parts {
        [digits] if digits.len() == 8 && digits.is_ascii() => {
            let (first, second, year) = (&digits[..2], &digits[2..4], &digits[4..]);
            let year_first = [&digits[..4], &digits[4..6], &digits[6..]];
            match build_date(year_first) {
                Some(_) => (vec![year_first], DateNotation::CompactYearFirst),
                None => (vec![[year, second, first], [year, first, second]], DateNotation::Compact),
            }
        }
        [month, year] if is_name(month) && year.len() == 4 => {
            (vec![[year, month, "1"]], DateNotation::MonthAndYear)
        }
        [month, number] | [number, month] if is_name(month) => {
            let date = build_yearless_date(current_year, month, number)
                .or_else(|| build_date([number, month, "1"]))?;
            return Some((date, DateNotation::MonthAndNumber));
        }
        [month, day, year] if is_name(month) => (vec![[year, month, day]], DateNotation::Local),
        [year, month, day] if year.len() == 4 && is_name(month) => {
            (vec![[year, month, day]], DateNotation::Local)
        }
        [day, month, year] if is_name(month) => (vec![[year, month, day]], DateNotation::Local),
        [day, word, year] if is_word(word) && year.len() == 4 => {
            (vec![[year, "12", day]], DateNotation::UnknownMonth)
        }
        [_, _, _] if !are_date_separators(gaps) => return None,
        [year, month, day] if year.len() == 4 => {
            (vec![[year, month, day]], DateNotation::YearFirst)
        }
        [first, second, year] => {
            (vec![[year, second, first], [year, first, second]], DateNotation::Local)
        }
        _ => return None,
    };
    Some((readings.into_iter().filter_map(build_date).max()?, notation))
}

fn are_date_separators(gaps: &[&str]) -> bool {
    let gaps = Vec::from_iter(gaps.iter().map(|gap| gap.trim()));
    matches!(gaps[..], ["-", "-"] | [".", "."] | ["/", "/"] | ["", ""] | ["年", "月"])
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
    MONTH_NAMES.iter().any(|names| word == &names[..3] || names.split(' ').any(|name| name == word))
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
