//! The checks of one row's values.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use pelham_client::Transfer;
use pelham_iso20022::Payment;
use pelham_types::{
    MAX_PAYLOAD_BYTES,
    input::{Notation, parse_deadline, parse_member, parse_transfer_id},
};

use super::{
    CheckOptions,
    columns::{ColumnUsage, convert_to_nfc},
    id::derive_key,
    table::Row,
};
use crate::settlement::build_transfer;

/// A row that passed its checks.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) struct CheckedRow {
    pub(super) line: u64,
    /// The `id` column.
    pub(super) reference: String,
    pub(super) payment: Payment,
    pub(super) payload: Vec<u8>,
    pub(super) deadline_ms: Option<u64>,
}

impl CheckedRow {
    pub(super) fn to_transfer(&self) -> Transfer {
        build_transfer(self.payment, self.payload.clone().into(), self.deadline_ms)
            .with_reference(&self.reference)
            .with_keys(derive_key(&self.reference, &self.payment))
    }
}

/// Returns the row on `line` with its payment, or its first problem and the fix.
pub(super) fn check_row(line: u64, row: Row, options: &CheckOptions) -> Result<CheckedRow, String> {
    let (payment, payload) = (parse_payment(row, options)?, build_payload(row)?);
    if payload.len() > MAX_PAYLOAD_BYTES {
        return Err(format!("payload has {} bytes; the limit is 65536", payload.len()));
    }
    let deadline = Some(row.get_value("deadline")?).filter(|text| !text.is_empty());
    Ok(CheckedRow {
        line,
        reference: row.get_value("id")?.into(),
        payment,
        payload: payload.into(),
        deadline_ms: deadline.map(parse_deadline).transpose().map_err(|error| error.to_string())?,
    })
}

/// Returns the `payload` column. If the file has declared payload columns, returns a JSON object of
/// those and `payload`, sorted by name. A retry must have the same bytes, so this is a stored format.
fn build_payload(row: Row) -> Result<String, String> {
    let columns = &row.header.columns;
    if !columns.iter().any(|column| column.usage == ColumnUsage::Payload) {
        return row.get_value("payload").map(String::from);
    }
    let values = (columns.iter())
        .filter(|column| column.usage == ColumnUsage::Payload || column.name == "payload")
        .map(|column| Ok((&column.name, convert_to_nfc(row.get_value(&column.name)?))))
        .collect::<Result<BTreeMap<_, _>, String>>()?;
    serde_json::to_string(&values).map_err(|error| error.to_string())
}

pub(super) fn parse_payment(row: Row, options: &CheckOptions) -> Result<Payment, String> {
    let &CheckOptions { configuration, signer, decimal_mark, .. } = options;
    let get_required_value = |name| match row.get_value(name)? {
        "" => Err(format!(
            "{name} is empty; fill it in, or delete the row if it is a total or a note"
        )),
        value => Ok(value),
    };
    let find_member = |column, text| {
        parse_member(configuration, text).map_err(|error| format!("{column} {error}"))
    };
    let id = parse_transfer_id(get_required_value("id")?).map_err(|error| error.to_string())?;
    let debtor = row.get_value("debtor")?;
    if !debtor.is_empty() && find_member("debtor", debtor)? != signer {
        return Err(format!("debtor {debtor:?} is not the signing member {signer}"));
    }
    let creditor = find_member("creditor", get_required_value("creditor")?)?;
    let (currency, amount) = (get_required_value("currency")?, get_required_value("amount")?);
    let notation = Notation::Localized(decimal_mark);
    Payment::parse(configuration, id, signer, creditor, currency, amount, notation)
        .map_err(|rejection| rejection.detail)
}
