//! Refuses files whose delimiters or quotes hide a payment or shift its fields.
//!
//! Such a file is often valid CSV. So each check asks whether the text has a second reading as
//! payments, and refuses it if so.

use pelham_iso20022::Routing;
use pelham_types::{
    Configuration, Currency, CurrencyCode, Instruction,
    input::{DecimalMark, Notation, parse_amount},
};

use super::{
    CheckOptions,
    columns::ColumnUsage,
    record::{Field, MAX_FIELD_COUNT, Quoting, Record},
    row::parse_payment,
    table::{DELIMITERS, Header, Row},
};

/// The most fields into which commas can split an amount that fits in 63 bits.
const MAX_AMOUNT_FIELD_COUNT: usize = 10;

/// What people put before a row to disable it.
const COMMENT_MARKS: [&str; 4] = ["#", "//", "--", ";"];

/// Iterates over the numbers of the lines of `record` that look like payments.
pub(super) fn iter_payment_lines(
    record: &Record,
    header: &Header,
    routing: Routing,
) -> impl Iterator<Item = u64> {
    record.iter_lines().filter(move |x| is_payment_line(x.1, header, routing)).map(|(line, _)| line)
}

/// Returns the first problem of `record`'s quotes and delimiters, and the fix.
pub(super) fn check_structure(
    record: &Record,
    header: &Header,
    options: &CheckOptions,
) -> Result<(), String> {
    let row = Row { header, fields: &record.fields };
    check_comment_mark(record, header, options)?;
    check_quoting(record, header, options.routing)?;
    check_width(row)?;
    let mut columns = header.columns.iter().enumerate().filter(|_| header.delimiter == b',');
    columns.try_for_each(|(index, column)| {
        let is_free_text = column.usage != ColumnUsage::Standard || column.name == "payload";
        let is_checked = is_free_text || column.name == "amount";
        let number = is_checked.then(|| find_split_number(row, index, is_free_text, options));
        number.flatten().map_or(Ok(()), |number| {
            let name = &column.name;
            Err(format!(
                "the {name} may be {number:?}, split at its comma; put the {name} in double quotes"
            ))
        })
    })
}

/// An id such as `#1001` is refused too, unless the caller vouches for the ids.
fn check_comment_mark(
    record: &Record,
    header: &Header,
    options: &CheckOptions,
) -> Result<(), String> {
    let Some(first) = record.fields.first().filter(|field| field.quoting == Quoting::Unquoted)
    else {
        return Ok(());
    };
    let value = first.value.trim_ascii_start();
    let is_intact_id = |rest: &[u8]| {
        options.has_intact_ids
            && header.find_column("id") == Some(0)
            && rest.first().is_some_and(u8::is_ascii_alphanumeric)
    };
    match COMMENT_MARKS.iter().find_map(|mark| value.strip_prefix(mark.as_bytes())) {
        Some(rest) if !is_intact_id(rest) => {
            Err("the row looks commented out; delete it, or if it \
            is a payment, put its first value in double quotes and pass --intact-ids"
                .into())
        }
        _ => Ok(()),
    }
}

fn check_quoting(record: &Record, header: &Header, routing: Routing) -> Result<(), String> {
    const FIX: &str = "remove the stray quote, or write a quote inside a quoted value as \"\"";
    if record.source.contains(&b'\n')
        && let Some(line) = iter_payment_lines(record, header, routing).nth(1)
    {
        return Err(format!("a double quote joins the payment on line {line} to this row; {FIX}"));
    }
    match record.fields.iter().position(|field| field.quoting == Quoting::Malformed) {
        Some(index) => Err(format!("field {} has text after its closing quote; {FIX}", index + 1)),
        None => Ok(()),
    }
}

/// Refuses a value that is in no column, and surplus fields that a split amount may have caused.
fn check_width(Row { header, fields }: Row) -> Result<(), String> {
    let fix =
        format!("put values that contain {:?} in double quotes", char::from(header.delimiter));
    let surplus = fields.get(header.columns.len()..).unwrap_or_default();
    let after_amount = header.find_column("amount").and_then(|index| fields.get(index + 1));
    let may_be_shifted = !surplus.is_empty() && after_amount.is_some_and(starts_with_digit);
    if may_be_shifted || !surplus.iter().all(Field::is_blank) {
        let (field_count, column_count) = (fields.len(), header.columns.len());
        return Err(format!(
            "the row has {field_count} fields, but the header has {column_count}; {fix}"
        ));
    }
    let mut cells = header.columns.iter().zip(fields);
    match cells.find(|(column, field)| column.usage == ColumnUsage::Padding && !field.is_blank()) {
        Some((column, _)) => Err(format!(
            "{0} has a value but no name; {fix}, or pass --ignore-column {0:?}",
            column.label
        )),
        None => Ok(()),
    }
}

/// Returns the field `start` joined with those after it, if they form a number, and the row is another payment
/// that way. A row may omit its last fields, so the field count does not reveal an unquoted `1,250.50`.
/// Only [`parse_payment`] checks a column that is not `is_free_text`.
fn find_split_number(
    row: Row,
    start: usize,
    is_free_text: bool,
    options: &CheckOptions,
) -> Option<String> {
    let Row { header, fields } = row;
    let is_unquoted = |field: &&Field| field.quoting == Quoting::Unquoted;
    let mut number = String::from_utf8_lossy(&fields.get(start).filter(is_unquoted)?.value);
    let continuations = (fields[start + 1..].iter().take(MAX_AMOUNT_FIELD_COUNT))
        .take_while(|field| is_unquoted(field) && starts_with_digit(field));
    for (end, field) in (start + 2..).zip(continuations) {
        let continuation = String::from_utf8_lossy(&field.value);
        let value = format!("{number},{}", extract_digits(continuation.trim())?);
        number = format!("{number},{continuation}").into();
        if is_free_text && !is_labelled_number(&value) {
            continue;
        }
        let joined = Field { value: value.into(), quoting: Quoting::Unquoted };
        let joined = [&fields[..start], &[joined], &fields[end..]].concat();
        let is_other_payment = |mark| {
            let marked = CheckOptions { decimal_mark: Some(mark), ..*options };
            let parse = |row, options| parse_payment(row, options).ok().map(|(payment, _)| payment);
            // The mark of a number in another column says nothing about the amount's.
            parse(Row { header, fields: &joined }, if is_free_text { options } else { &marked })
                .is_some_and(|x| parse(row, options) != Some(x))
        };
        if is_other_payment(DecimalMark::Point) || is_other_payment(DecimalMark::Comma) {
            return Some(number.into());
        }
    }
    None
}

/// Returns whether `text` is a number of any precision, after a sign, a currency symbol or a currency code.
fn is_labelled_number(text: &str) -> bool {
    let number = text.trim_start_matches(|character: char| !character.is_ascii_digit());
    let label = text[..text.len() - number.len()].trim();
    let currency = Currency { code: Instruction::NO_CURRENCY, exponent: 4 };
    (!label.contains(char::is_alphabetic) || label.parse::<CurrencyCode>().is_ok())
        && is_number(number, currency)
}

fn starts_with_digit(field: &Field) -> bool {
    field.value.trim_ascii_start().first().is_some_and(u8::is_ascii_digit)
}

/// Returns the digits with which `field` may continue an amount, unless it starts like a date or a
/// time. A fraction becomes `.0` and any label is removed, because `1,250.505` and `12,50 net` are
/// split amounts too, although invalid ones.
fn extract_digits(field: &str) -> Option<String> {
    let is_digit = |character: char| character.is_ascii_digit();
    let suffix = field.trim_start_matches(is_digit);
    let digits = &field[..field.len() - suffix.len()];
    let continues_with_number = |text: &str| {
        text.strip_prefix(['.', '-', '/', ':']).is_some_and(|rest| rest.starts_with(is_digit))
    };
    match suffix.strip_prefix('.') {
        Some(fraction) => (!continues_with_number(fraction.trim_start_matches(is_digit)))
            .then(|| format!("{digits}.0")),
        None => (!continues_with_number(suffix)).then(|| digits.into()),
    }
}

/// Returns whether one line, read without regard to quotes, is probably a payment. It may have one
/// invalid value, or else another delimiter and column order than `header`.
fn is_payment_line(line: &[u8], header: &Header, routing: Routing) -> bool {
    if !line.iter().any(|byte| DELIMITERS.contains(byte)) {
        return false;
    }
    let text = String::from_utf8_lossy(line).replace('"', "");
    let split_line = |delimiter| {
        text.split(char::from(delimiter)).take(MAX_FIELD_COUNT).map(str::trim).collect()
    };
    let (configuration, is_member) =
        (routing.configuration, |x: &str| routing.parse_bank(x).is_ok());
    let is_amount =
        |value: &str| configuration.currencies.iter().any(|currency| is_number(value, *currency));

    let values: Vec<_> = split_line(header.delimiter);
    let get_value = |name| values.get(header.find_column(name)?).filter(|value| !value.is_empty());
    if let [Some(creditor), Some(currency)] = ["creditor", "currency"].map(get_value) {
        let is_code = currency.len() == 3 && currency.bytes().all(|byte| byte.is_ascii_uppercase());
        let checks = [
            is_member(creditor),
            get_value("amount").is_some_and(|amount| is_amount(amount)),
            is_code || is_currency(currency, configuration),
        ];
        if checks.into_iter().filter(|is_valid| *is_valid).count() >= 2 {
            return true;
        }
    }
    DELIMITERS.into_iter().map(split_line).any(|values: Vec<&str>| {
        let member_index = values.iter().position(|value| is_member(value));
        let mut others =
            values.iter().enumerate().filter(|(index, _)| Some(*index) != member_index);
        values.iter().filter(|value| !value.is_empty()).count() >= 4
            && member_index.is_some()
            && values.iter().any(|value| is_currency(value, configuration))
            && others.any(|(_, value)| is_amount(value))
    })
}

fn is_currency(text: &str, configuration: &Configuration) -> bool {
    text.parse().is_ok_and(|code| configuration.find_currency(code).is_some())
}

fn is_number(text: &str, currency: Currency) -> bool {
    [DecimalMark::Point, DecimalMark::Comma]
        .into_iter()
        .any(|mark| parse_amount(text, currency, Notation::Localized(Some(mark))).is_ok())
}
