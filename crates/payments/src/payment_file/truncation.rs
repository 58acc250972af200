//! Refuses a last row without a line end, if it may be the prefix of a row with other values.

use pelham_types::{
    AccountId, Configuration, Currency, DirectoryEntry,
    input::{DecimalMark, detect_decimal_mark, parse_member},
};

use super::{
    CheckOptions,
    columns::Column,
    id::{is_text_id, is_uuid},
    record::Quoting,
    row::CheckedRow,
    table::Row,
};

/// Checks the valid `row`, which has no line end. `decimal_mark` is the file's, if that is known.
pub(super) fn check_last_row(
    row: Row,
    checked: &CheckedRow,
    options: &CheckOptions,
    decimal_mark: Option<DecimalMark>,
) -> Result<(), String> {
    let index = row.header.columns.iter().rposition(Column::is_read).unwrap_or_default();
    if row.fields.len() > index + 1 {
        return Ok(());
    }
    let name = row.header.columns[index].name.as_str();
    let (value, configuration) = (row.get_value(name)?, options.routing.configuration);
    let is_quoted = row.fields.get(index).is_some_and(|field| field.quoting == Quoting::Quoted);
    // In free text, even a closing quote may be the first half of an escaped one.
    let is_complete = match name {
        "currency" => true,
        "id" if options.has_intact_ids => false,
        "id" | "amount" | "creditor" | "debtor" | "deadline" if is_quoted => true,
        "id" => is_uuid(value) && !is_text_id(value),
        "amount" => is_complete_amount(value, checked.payment.currency, decimal_mark),
        "creditor" => is_complete_member(value, checked.payment.creditor, configuration),
        "debtor" => is_complete_member(value, options.signer, configuration),
        "deadline" => matches!(value.as_bytes(), [.., b'Z' | b'z'] | [.., b':', _, _]),
        _ => false,
    };
    if is_complete {
        return Ok(());
    }
    Err(format!(
        "the last row has no line end, so its {name} {value:?} may be truncated; submit the \
         complete file, or end the row with a line break if it is complete"
    ))
}

/// Returns whether `amount` ends with its currency, or with all its decimal digits. `12.50` is also
/// a prefix of `12.500,00`, unless the decimal mark is known, and `1.25` is one of `1.25050E+03`.
fn is_complete_amount(amount: &str, currency: Currency, decimal_mark: Option<DecimalMark>) -> bool {
    let whole = amount.trim_end_matches(|character: char| character.is_ascii_digit());
    let mark = match whole.chars().last() {
        _ if whole == amount => return true,
        Some('.') => Some(DecimalMark::Point),
        Some(',') => Some(DecimalMark::Comma),
        _ => return false,
    };
    amount.len() - whole.len() >= usize::from(currency.exponent)
        && whole.bytes().filter(u8::is_ascii_digit).count() > 1
        && [decimal_mark, detect_decimal_mark(&format!("{whole}000"), currency)].contains(&mark)
}

/// Returns whether `text`, which names `member`, is the prefix of no other member's name, and of no
/// indirect participant's, which the payload would state.
fn is_complete_member(text: &str, member: AccountId, configuration: &Configuration) -> bool {
    let has_prefix = |name: &String| {
        name.get(..text.len()).is_some_and(|start| start.eq_ignore_ascii_case(text))
    };
    let is_other_bank = |entry: &DirectoryEntry| {
        !entry.is_tombstone() || parse_member(configuration, &entry.identifier).ok() != Some(member)
    };
    let mut entries = configuration.directory.get_entries().iter();
    !entries.any(|entry| has_prefix(&entry.identifier) && is_other_bank(entry))
        && !configuration.iter_accounts().filter(|(id, _)| *id != member).any(|(id, account)| {
            let indexes = [id.to_string(), format!("index:{id}")];
            account.iter_bics().chain(account.iter_clearing_ids()).chain(&indexes).any(has_prefix)
        })
}
