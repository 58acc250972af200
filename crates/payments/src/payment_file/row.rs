//! The checks of one row's values.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use pelham_client::Transfer;
use pelham_iso20022::{Parties, Payment};
use pelham_types::input::{Notation, parse_deadline, parse_transfer_id};

use super::{
    CheckOptions,
    columns::{ColumnUsage, convert_to_nfc},
    id::derive_keys,
    table::Row,
};
use crate::settlement::{build_transfer, check_attachment};

/// A row that passed its checks.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) struct CheckedRow {
    pub(super) line: u64,
    /// The `id` column.
    pub(super) reference: String,
    pub(super) payment: Payment,
    has_indirect_creditor: bool,
    pub(super) payload: Vec<u8>,
    pub(super) deadline_ms: Option<u64>,
}

impl CheckedRow {
    pub(super) fn to_transfer(&self) -> Transfer {
        let transfer = build_transfer(self.payment, self.payload.clone().into(), self.deadline_ms);
        Transfer { has_indirect_creditor: self.has_indirect_creditor, ..transfer }
            .with_reference(&self.reference)
            .with_keys(derive_keys(&self.reference, &self.payment))
    }
}

/// Returns the row on `line` with its payment, or its first problem and the fix.
pub(super) fn check_row(line: u64, row: Row, options: &CheckOptions) -> Result<CheckedRow, String> {
    let (payment, parties) = parse_payment(row, options)?;
    parties.check_limit(payment.currency, payment.amount)?;
    let payload = parties.encode_payload(row.get_value("payload")?.into(), list_fields(row)?)?;
    let deadline = Some(row.get_value("deadline")?).filter(|text| !text.is_empty());
    let row = CheckedRow {
        line,
        reference: row.get_value("id")?.into(),
        payment,
        has_indirect_creditor: parties.has_indirect_creditor(),
        payload,
        deadline_ms: deadline.map(parse_deadline).transpose().map_err(|error| error.to_string())?,
    };
    if !row.payload.is_empty() {
        let transfer = build_transfer(payment, row.payload.clone().into(), None);
        check_attachment(options.routing.configuration, options.signer, &transfer)?;
    }
    Ok(row)
}

/// Returns the declared payload columns and, if there are any, the `payload` column.
fn list_fields(row: Row<'_>) -> Result<BTreeMap<&str, String>, String> {
    let columns = &row.header.columns;
    let has_declared = columns.iter().any(|column| column.usage == ColumnUsage::Payload);
    (columns.iter())
        .filter(|x| x.usage == ColumnUsage::Payload || (has_declared && x.name == "payload"))
        .map(|column| Ok((&*column.name, convert_to_nfc(row.get_value(&column.name)?))))
        .collect()
}

pub(super) fn parse_payment<'a>(
    row: Row,
    options: &CheckOptions<'a>,
) -> Result<(Payment, Parties<'a>), String> {
    let &CheckOptions { routing, signer, decimal_mark, .. } = options;
    let get_required_value = |name| match row.get_value(name)? {
        "" => Err(format!(
            "{name} is empty; fill it in, or delete the row if it is a total or a note"
        )),
        value => Ok(value),
    };
    let id = parse_transfer_id(get_required_value("id")?).map_err(|error| error.to_string())?;
    let debtor = Some(row.get_value("debtor")?).filter(|text| !text.is_empty());
    let parties = Parties::parse(routing, signer, debtor, get_required_value("creditor")?)?;
    let (currency, amount) = (get_required_value("currency")?, get_required_value("amount")?);
    let notation = Notation::Localized(decimal_mark);
    Payment::parse(routing.configuration, id, signer, parties.creditor, currency, amount, notation)
        .map(|payment| (payment, parties))
        .map_err(|rejection| rejection.detail)
}
