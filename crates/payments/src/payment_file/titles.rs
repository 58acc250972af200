//! Refuses a row above the header, if it may say "not now" or "not at all" of the whole file.

use jiff::civil::Date;

use super::{
    dates::{DateMatch, DateNotation, find_dates, find_upcoming_date, is_upcoming},
    ignored_columns::has_state_word,
};

/// Returns the problem of the title row `text`, and the fix. A date up to `today` is no condition.
pub(super) fn check_title(text: &str, today: Date) -> Result<(), String> {
    let text = text.to_lowercase();
    let is_whole_word = |&(index, word): &(usize, &str)| {
        !text[..index].ends_with(char::is_alphabetic)
            && !text[index + word.len()..].starts_with(char::is_alphabetic)
    };
    let has_unread_date = (text.rmatch_indices("date").find(is_whole_word))
        .is_some_and(|(index, _)| find_dates(&text[index..], today.year()).is_empty());
    let is_future = |item: &DateMatch| {
        item.date > today
            || (item.notation == DateNotation::MonthAndNumber && is_upcoming(item.date, today))
    };
    let future_date =
        (find_dates(&text, today.year()).into_iter()).filter(is_future).map(|item| item.date).max();
    let cause = match future_date.or_else(|| find_upcoming_date(&text, today)) {
        Some(date) => format!("what may be the future date {date}"),
        _ if has_unread_date => "a date in an unknown format".into(),
        _ if has_state_word(&text) => "a state such as draft or cancelled".into(),
        _ => return Ok(()),
    };
    Err(format!(
        "every row would be paid now, but this title states {cause}; delete it if the payments are due"
    ))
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
            "01.01.2027-30.06.2027",
            "30JUN2027",
            "30. 6. 2027",
            "30. Juni 2027",
            "30 de junio de 2027",
            "2027年6月30日",
            "30062027",
            "30 June",
            "zum 30.06.",
            "Execute on 06/30",
            "Created 2026-01-05; value date 30JUN27",
        ] {
            let message =
                check_title(&format!("Wertstellung;{date};;"), jiff::civil::date(2027, 1, 8))
                    .unwrap_err();
            assert!(message.contains("the future date 2027-06-30"), "{date}: {message}");
        }
        for title in [
            "value date: T+2",
            "2026-01-05, value date T+2",
            "30 czerwca 2027",
            "June 2027",
            "DRAFT",
            "Exported 2027-01-04, cancelled",
            "Do not pay",
        ] {
            assert!(check(title).is_err(), "{title}");
        }
        assert!(check_title("Pay on 15 January", jiff::civil::date(2026, 12, 20)).is_err());
        for title in [
            "value date: 2027-01-08",
            "Exported 28.12.2026 09:30",
            "Sum,2,10.50",
            "Total;1.250.500,00",
            "Payments,January,2027",
            "Holding AG",
            "1. Januar 2027",
            "Run 3 of 2027",
            "Q1 Payments 2027",
        ] {
            assert_eq!(check(title), Ok(()), "{title}");
        }
    }
}
