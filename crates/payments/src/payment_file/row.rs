//! The checks of one row's values.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use pelham_client::Transfer;
use pelham_iso20022::{Parties, Payment, Routing, list_settling_members};
use pelham_types::{
    AccountId, Configuration, TransferId,
    input::{Notation, parse_deadline, parse_transfer_id},
};

use super::{
    CheckOptions,
    columns::{ColumnUsage, convert_to_nfc},
    id::derive_keys,
    table::Row,
};
use crate::{
    Ledger, Unavailable,
    settlement::{build_transfer, check_attachment},
};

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
    /// The `debtor` and `creditor` columns.
    names: (Option<String>, String),
    /// The `payload` column, unless it equals `payload`, and the declared payload columns.
    text: Option<String>,
    fields: Vec<(String, String)>,
    /// Why the row may not be sent, although an earlier run may have sent it.
    pub(super) refusal: Option<String>,
}

impl CheckedRow {
    /// Lists the transfers that the row has been under any directory. None may be sent.
    pub(super) fn list_forms(&self, ledger: &impl Ledger) -> Vec<Transfer> {
        let (configuration, (debtor, creditor)) = (ledger.get_configuration(), &self.names);
        let text = self.text.as_ref().map_or(&self.payload[..], String::as_bytes);
        let build_form = |parties: Parties| {
            let fields = self.fields.iter().map(|(name, value)| (&**name, value.clone()));
            Some(Transfer {
                creditor: parties.creditor,
                has_indirect_creditor: parties.has_indirect_creditor(),
                payload: parties.encode_payload(text.into(), fields.collect()).ok()?.into(),
                ..self.to_transfer()
            })
        };
        let forms = Parties::list_retry_forms(
            &configuration,
            ledger.get_member(),
            debtor.as_deref(),
            creditor,
        );
        forms.into_iter().filter_map(build_form).collect()
    }

    /// Returns whether `routing` gives the row another creditor or none, or no longer lets `signer` pay for its debtor.
    pub(super) fn has_moved(&self, routing: Routing, signer: AccountId) -> bool {
        let (debtor, creditor) = &self.names;
        (self.has_indirect_creditor || !routing.configuration.directory.is_empty())
            && !Parties::parse(routing, signer, debtor.as_deref(), creditor)
                .is_ok_and(|parties| parties.creditor == self.payment.creditor)
    }

    /// Returns a key of the row that is in use under another member of its creditor bank. A key covers the member.
    pub(super) async fn find_key_of_former_creditor(
        &self,
        ledger: &impl Ledger,
        configuration: &Configuration,
    ) -> Result<Option<TransferId>, Unavailable> {
        let mut creditors = list_settling_members(configuration, &self.names.1);
        creditors.remove(&self.payment.creditor);
        for creditor in creditors {
            for key in derive_keys(&self.reference, &Payment { creditor, ..self.payment }) {
                if ledger.has_entry(key).await? {
                    return Ok(Some(key));
                }
            }
        }
        Ok(None)
    }

    pub(super) fn to_transfer(&self) -> Transfer {
        let transfer = build_transfer(self.payment, self.payload.clone().into(), self.deadline_ms);
        Transfer { has_indirect_creditor: self.has_indirect_creditor, ..transfer }
            .with_reference(&self.reference)
            .with_keys(derive_keys(&self.reference, &self.payment))
    }
}

/// Returns the row on `line` with its payment, or its first problem and the fix.
pub(super) fn check_row(line: u64, row: Row, options: &CheckOptions) -> Result<CheckedRow, String> {
    let &CheckOptions { routing: Routing { configuration, .. }, signer, .. } = options;
    let check_new_row = || {
        let (payment, parties) = parse_payment(row, options)?;
        parties.check_limit(payment.currency, payment.amount)?;
        let checked = build_row(line, row, payment, &parties)?;
        if !checked.payload.is_empty() {
            let transfer = build_transfer(payment, checked.payload.clone().into(), None);
            check_attachment(configuration, signer, &transfer)?;
        }
        Ok(checked)
    };
    check_new_row().or_else(|refusal: String| {
        let build_retry = || {
            let (debtor, creditor) = get_names(row).ok()?;
            let parties =
                Parties::list_retry_forms(configuration, signer, debtor, creditor).remove(0);
            let payment = parse_values(row, options, parse_id(row).ok()?, &parties).ok()?;
            build_row(line, row, payment, &parties).ok()
        };
        let Some(retry) = build_retry() else { return Err(refusal) };
        Ok(CheckedRow { refusal: Some(refusal), ..retry })
    })
}

fn build_row(
    line: u64,
    row: Row,
    payment: Payment,
    parties: &Parties,
) -> Result<CheckedRow, String> {
    let (text, fields) = (row.get_value("payload")?, list_fields(row)?);
    let payload = parties.encode_payload(text.into(), fields.clone())?;
    let deadline = Some(row.get_value("deadline")?).filter(|text| !text.is_empty());
    let (debtor, creditor) = get_names(row)?;
    Ok(CheckedRow {
        line,
        reference: row.get_value("id")?.into(),
        payment,
        has_indirect_creditor: parties.has_indirect_creditor(),
        names: (debtor.map(Into::into), creditor.into()),
        text: (payload != text.as_bytes()).then(|| text.into()),
        fields: fields.into_iter().map(|(name, value)| (name.into(), value)).collect(),
        payload,
        deadline_ms: deadline.map(parse_deadline).transpose().map_err(|error| error.to_string())?,
        refusal: None,
    })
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
    let (id, (debtor, creditor)) = (parse_id(row)?, get_names(row)?);
    let parties = Parties::parse(options.routing, options.signer, debtor, creditor)?;
    Ok((parse_values(row, options, id, &parties)?, parties))
}

fn parse_id(row: Row) -> Result<TransferId, String> {
    parse_transfer_id(get_required_value(row, "id")?).map_err(|error| error.to_string())
}

/// Returns the `debtor` column, unless it is empty, and the `creditor` column.
fn get_names(row: Row<'_>) -> Result<(Option<&str>, &str), String> {
    let debtor = Some(row.get_value("debtor")?).filter(|text| !text.is_empty());
    Ok((debtor, get_required_value(row, "creditor")?))
}

fn parse_values(
    row: Row,
    options: &CheckOptions,
    id: TransferId,
    parties: &Parties,
) -> Result<Payment, String> {
    let &CheckOptions { routing, signer, decimal_mark, .. } = options;
    let (currency, amount) =
        (get_required_value(row, "currency")?, get_required_value(row, "amount")?);
    let notation = Notation::Localized(decimal_mark);
    Payment::parse(routing.configuration, id, signer, parties.creditor, currency, amount, notation)
        .map_err(|rejection| rejection.detail)
}

fn get_required_value<'a>(row: Row<'a>, name: &str) -> Result<&'a str, String> {
    match row.get_value(name)? {
        "" => Err(format!(
            "{name} is empty; fill it in, or delete the row if it is a total or a note"
        )),
        value => Ok(value),
    }
}
