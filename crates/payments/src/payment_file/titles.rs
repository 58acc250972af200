//! Refuses a row above the header, if it may say "not now" or "not at all" of the whole file.

use jiff::civil::Date;

use super::ignored_columns::has_state_word;

const MONTH_NAMES: &str =
    "january february march april may june july august september october november december";

/// Returns the problem of the title row `text`, and the fix. A date up to `today` is no condition.
pub(super) fn check_title(text: &str, today: Date) -> Result<(), String> {
    let text = text.to_lowercase();
    let words = split_words(&text, |character| character.is_alphanumeric());
    let numbers =
        split_words(&text, |character| character.is_ascii_digit() || "-./".contains(character));
    let numeric_dates = numbers.into_iter().flat_map(|number| match number.len() {
        8 if number.starts_with("20") && !number.contains(['-', '.', '/']) => {
            list_dates(&[&number[..4], &number[4..6], &number[6..]])
        }
        _ => list_dates(&split_words(number, |character| character.is_ascii_digit())),
    });
    let has_month_name =
        |parts: &&[&str]| parts.iter().any(|part| parse_month_name(part).is_some());
    let named_dates = words.windows(3).filter(has_month_name).flat_map(list_dates);
    let cause = match numeric_dates.chain(named_dates).max() {
        Some(date) if date > today => format!("the future date {date}"),
        None if words.contains(&"date") => "a date in an unknown format".into(),
        _ if has_state_word(&text) || words.windows(2).any(|pair| pair == ["not", "pay"]) => {
            "a state such as draft or cancelled".into()
        }
        _ => return Ok(()),
    };
    Err(format!(
        "every row would be paid now, but this title states {cause}; delete it if the payments are due"
    ))
}

fn split_words(text: &str, is_word_character: impl Fn(char) -> bool) -> Vec<&str> {
    text.split(|character| !is_word_character(character)).filter(|word| !word.is_empty()).collect()
}

/// Returns each reading of three `parts` as a date.
fn list_dates(parts: &[&str]) -> Vec<Date> {
    let &[first, second, third] = parts else { return Vec::new() };
    let parse_date = |[year, month, day]: [&str; 3]| {
        let year = match year.len() {
            2 => 2000 + year.parse::<i16>().ok()?,
            _ => year.parse().ok().filter(|year| (1900..=2099).contains(year))?,
        };
        let month = month.parse().ok().or_else(|| parse_month_name(month))?;
        Date::new(year, month, day.trim_end_matches(char::is_alphabetic).parse().ok()?).ok()
    };
    let orders = match first.len() == 4 && first.parse::<u16>().is_ok() {
        true => vec![[first, second, third]],
        false => vec![[third, second, first], [third, first, second]],
    };
    orders.into_iter().filter_map(parse_date).collect()
}

fn parse_month_name(word: &str) -> Option<i8> {
    let mut months = (1..).zip(MONTH_NAMES.split(' '));
    months.find_map(|(number, name)| (word.len() >= 3 && name.starts_with(word)).then_some(number))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_title_with_a_future_date_or_a_state_is_refused() {
        let check = |title| check_title(title, jiff::civil::date(2027, 1, 8));
        for date in [
            "2027-06-30",
            "2027-06-30T09:00",
            "30.06.27",
            "6/30/2027",
            "20270630",
            "June 30, 2027",
            "30th Jun 2027",
        ] {
            let message =
                check_title(&format!("Wertstellung;{date};;"), jiff::civil::date(2027, 1, 8))
                    .unwrap_err();
            assert!(message.contains("the future date 2027-06-30"), "{date}: {message}");
        }
        for title in ["value date: T+2", "DRAFT", "Exported 2027-01-04, cancelled", "Do not pay"] {
            assert!(check(title).is_err(), "{title}");
        }
        for title in [
            "value date: 2027-01-08",
            "Exported 28.12.2026 09:30",
            "Sum,2,10.50",
            "Total;1.250.500,00",
            "Payments,January,2027",
            "Holding AG",
        ] {
            assert_eq!(check(title), Ok(()), "{title}");
        }
    }
}
