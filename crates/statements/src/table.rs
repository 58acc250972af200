//! The statement as rows: the opening balances, the entries in ledger order, the closing balances.

use std::{
    io::{self, Write},
    mem,
};

use pelham_iso20022::{
    BankReferences,
    camt053::{Booking, Boundary},
    format_date, format_time,
};
use pelham_payments::escape_formula;
use pelham_types::{AccountId, Currency, Digest, Height, TransferId};
use serde::Serialize;
use utoipa::ToSchema;

use crate::{Detail, Statement};

/// The fields of [`LedgerValues`].
const LEDGER_COLUMNS: &str = "type,height,position,time,transfer_id,counterparty,counterparty_name,currency,amount,balance,header_digest";

/// A balance or an entry.
#[derive(Serialize, ToSchema)]
pub struct StatementRow {
    #[serde(flatten)]
    values: LedgerValues,
    #[serde(flatten)]
    references: BankReferences,
    /// Of an entry, if the network has a cut-over.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(format = Date)]
    business_date: Option<String>,
}

/// What a JSON statement has before its rows.
#[derive(Serialize, ToSchema)]
pub struct StatementSummary {
    member: u16,
    /// Counts from 1.
    page: u32,
    /// Present if the statement is for a business day.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(format = Date)]
    business_date: Option<String>,
    /// Of a closed business day. Consecutive days have consecutive numbers.
    #[serde(skip_serializing_if = "Option::is_none")]
    sequence_number: Option<u64>,
    /// This page's totals in each currency.
    totals: Vec<CurrencyTotals>,
    /// Absent on the last page.
    #[serde(skip_serializing_if = "Option::is_none")]
    next_cursor: Option<String>,
}

#[derive(Serialize, ToSchema)]
struct CurrencyTotals {
    currency: String,
    opening_balance: String,
    credit_count: u64,
    credit_sum: String,
    debit_count: u64,
    debit_sum: String,
    closing_balance: String,
}

#[derive(Default, Serialize, ToSchema)]
struct LedgerValues {
    /// `opening_balance`, `credit`, `debit` or `closing_balance`.
    #[serde(rename = "type")]
    row_type: &'static str,
    #[schema(value_type = u64)]
    height: Height,
    position: Option<u32>,
    time: String,
    #[schema(value_type = Option<uuid::Uuid>)]
    transfer_id: Option<TransferId>,
    #[schema(value_type = Option<u16>)]
    counterparty: Option<AccountId>,
    counterparty_name: Option<String>,
    currency: String,
    amount: Option<String>,
    balance: String,
    #[schema(value_type = Option<String>)]
    header_digest: Option<Digest>,
}

impl Statement {
    /// Writes the rows as CSV, or else one row of totals for each currency.
    pub(crate) fn write_csv(&self, output: impl Write) -> io::Result<()> {
        if self.detail == Detail::Totals {
            let mut writer = csv::Writer::from_writer(output);
            self.list_totals().iter().try_for_each(|totals| writer.serialize(totals))?;
            return writer.flush();
        }
        let mut writer = csv::WriterBuilder::new().has_headers(false).from_writer(output);
        let reference_columns = BankReferences::default().list_fields().map(|(name, _)| name);
        writer.write_record(LEDGER_COLUMNS.split(',').chain(reference_columns))?;
        self.visit_rows(|StatementRow { mut values, references, .. }| {
            values.counterparty_name =
                values.counterparty_name.map(|name| escape_formula(&name).into());
            let texts =
                references.list_fields().map(|(_, text)| text.as_deref().map(escape_formula));
            Ok(writer.serialize((values, texts))?)
        })?;
        writer.flush()
    }

    /// Writes one JSON object with the summary and the rows.
    pub(crate) fn write_json(&self, mut output: impl Write) -> io::Result<()> {
        let summary = serde_json::to_string(&StatementSummary {
            member: self.member.0,
            page: self.page.number,
            business_date: self.business_day.map(|day| format_date(day.date)),
            sequence_number: self.business_day.and_then(|day| day.sequence_number),
            totals: self.list_totals(),
            next_cursor: self.get_next_cursor().map(|cursor| cursor.to_string()),
        })?;
        // The rows need not fit in memory, so they are appended to the object one by one.
        write!(output, r#"{},"rows":["#, &summary[..summary.len() - 1])?;
        let mut separator = "";
        self.visit_rows(|row| {
            output.write_all(mem::replace(&mut separator, ",").as_bytes())?;
            Ok(serde_json::to_writer(&mut output, &row)?)
        })?;
        writeln!(output, "]}}")
    }

    fn list_totals(&self) -> Vec<CurrencyTotals> {
        let currencies = self.configuration.currencies.iter().zip(&self.totals).enumerate();
        Vec::from_iter(currencies.map(|(index, (currency, totals))| CurrencyTotals {
            currency: currency.code.to_string(),
            opening_balance: currency.format_amount(self.opening.balances[index]),
            credit_count: totals.credit_count,
            credit_sum: currency.format_amount(totals.credit_sum),
            debit_count: totals.debit_count,
            debit_sum: currency.format_amount(totals.debit_sum),
            closing_balance: currency.format_amount(self.closing.balances[index]),
        }))
    }

    fn visit_rows(&self, mut visit: impl FnMut(StatementRow) -> io::Result<()>) -> io::Result<()> {
        self.build_balance_rows("opening_balance", &self.opening).try_for_each(&mut visit)?;
        let mut balances = self.opening.balances.clone();
        for booking in self.bookings.iter_records() {
            let booking = booking?;
            let code = booking.entry.instruction.currency;
            if let Some((index, currency)) = self.configuration.find_currency(code) {
                balances[index] += i128::from(booking.get_balance_change(self.member));
                let values = self.build_entry_values(&booking, currency, balances[index]);
                let business_date = booking.business_date.map(format_date);
                visit(StatementRow { values, references: booking.references, business_date })?;
            }
        }
        self.build_balance_rows("closing_balance", &self.closing).try_for_each(visit)
    }

    fn build_balance_rows(
        &self,
        row_type: &'static str,
        boundary: &Boundary,
    ) -> impl Iterator<Item = StatementRow> {
        self.configuration
            .currencies
            .iter()
            .zip(&boundary.balances)
            .map(move |(currency, &balance)| LedgerValues {
                row_type,
                height: boundary.height,
                time: format_time(boundary.time_ms),
                currency: currency.code.to_string(),
                balance: currency.format_amount(balance),
                header_digest: Some(boundary.header_digest),
                ..LedgerValues::default()
            })
            .map(|values| StatementRow {
                values,
                references: BankReferences::default(),
                business_date: None,
            })
    }

    fn build_entry_values(
        &self,
        booking: &Booking,
        currency: Currency,
        balance: i128,
    ) -> LedgerValues {
        let Booking { location, time_ms, entry, .. } = booking;
        let change = booking.get_balance_change(self.member);
        let is_outgoing = entry.debtor == self.member;
        let index = if is_outgoing { entry.instruction.creditor } else { entry.debtor };
        let member = self.configuration.members.get(usize::from(index));
        LedgerValues {
            row_type: if change < 0 { "debit" } else { "credit" },
            height: location.height,
            position: Some(location.position),
            time: format_time(*time_ms),
            transfer_id: Some(entry.instruction.id),
            counterparty: member.map(|_| index),
            counterparty_name: Some(member.map_or("operator", |member| &member.name).into()),
            currency: currency.code.to_string(),
            amount: Some(currency.format_amount(change)),
            balance: currency.format_amount(balance),
            header_digest: None,
        }
    }
}
