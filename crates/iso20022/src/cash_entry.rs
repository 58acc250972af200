//! The `Ntry` element that camt.052, camt.053 and camt.054 share.

use std::io::{Result, Write};

use pelham_types::{Account, AccountId, Configuration, Currency, Entry, OPERATOR, TransferId};

use crate::{
    BankReferences,
    camt053::Booking,
    format_date, format_ledger_reference, format_time,
    message_type::MessageType,
    writer::{MAX_REFERENCE_LENGTH, XmlWriter},
};

/// Writes the children of the `Ntry` that `booking` is for `member`.
pub(crate) fn write_entry(
    xml: &mut XmlWriter<impl Write>,
    (configuration, member): (&Configuration, AccountId),
    currency: Currency,
    booking: &Booking,
) -> Result<()> {
    let change = booking.get_balance_change(member);
    let (references, is_return) = (&booking.references, booking.references.original_id.is_some());
    let indicator = if change < 0 { "DBIT" } else { "CRDT" };
    // A return has the family of the payment that it reverses.
    let family = if (change < 0) == is_return { "RCDT" } else { "ICDT" };
    // Nothing tells whether a customer's payment is domestic, cross-border or in a scheme.
    let sub_family = match references.has_type(MessageType::CustomerTransfer) {
        true => "OTHR",
        false if is_return => "RRTN",
        false => "FICT",
    };
    let time = format_time(booking.time_ms);
    // A transfer id is unique only for its debtor, so the location is the ledger's reference.
    let reference = format_ledger_reference(booking.location);
    xml.write_text("NtryRef", &reference)?;
    xml.write_amount(currency, change.unsigned_abs().into())?;
    xml.write_text("CdtDbtInd", indicator)?;
    xml.write_text("Sts/Cd", "BOOK")?;
    xml.write_text("BookgDt/DtTm", &time)?;
    match booking.business_date {
        Some(date) => xml.write_text("ValDt/Dt", &format_date(date))?,
        None => xml.write_text("ValDt/DtTm", &time)?,
    }
    xml.write_text("AcctSvcrRef", &reference)?;
    match booking.entry.has_party(OPERATOR) {
        true => xml.write_nested("BkTxCd/Prtry", |xml| {
            xml.write_text("Cd", if change < 0 { "DEFUNDING" } else { "FUNDING" })?;
            xml.write_text("Issr", "PELHAM")
        })?,
        false => xml.write_nested("BkTxCd/Domn", |xml| {
            xml.write_text("Cd", "PMNT")?;
            xml.write_nested("Fmly", |xml| {
                xml.write_text("Cd", family)?;
                xml.write_text("SubFmlyCd", sub_family)
            })
        })?,
    }
    xml.write_nested("NtryDtls/TxDtls", |xml| {
        write_references(xml, &reference, booking.entry.instruction.id, references)?;
        xml.write_amount(currency, change.unsigned_abs().into())?;
        xml.write_text("CdtDbtInd", indicator)?;
        write_agents(xml, configuration, &booking.entry)?;
        if let Some(reason) = references.reason.as_ref().filter(|_| is_return) {
            let is_code = reason.len() == 4 && !references.has_proprietary_reason;
            let path = if is_code { "RtrInf/Rsn/Cd" } else { "RtrInf/Rsn/Prtry" };
            xml.write_reference(path, &references.reason)?;
        }
        references.reference.iter().try_for_each(|text| xml.write_limited("AddtlTxInf", text, 500))
    })
}

fn write_references(
    xml: &mut XmlWriter<impl Write>,
    ledger_reference: &str,
    id: TransferId,
    references: &BankReferences,
) -> Result<()> {
    let BankReferences { reference, transaction_id, uetr, original_id, .. } = references;
    xml.write_nested("Refs", |xml| {
        xml.write_reference("MsgId", &references.message_id)?;
        xml.write_text("AcctSvcrRef", ledger_reference)?;
        xml.write_reference("InstrId", &references.instruction_id)?;
        xml.write_reference("EndToEndId", &references.end_to_end_id)?;
        xml.write_uetr("UETR", uetr.as_ref().and_then(|text| text.parse().ok()).unwrap_or(id))?;
        xml.write_reference(
            "TxId",
            if transaction_id.is_some() { transaction_id } else { reference },
        )?;
        xml.write_text("ClrSysRef", ledger_reference)?;
        for (name, text) in [
            ("TRANSFER-ID", Some(id.simple().to_string())),
            ("ORIGINAL-TRANSFER-ID", original_id.as_ref().map(|text| text.replace('-', ""))),
            ("RETURN-ID", references.return_id.clone()),
        ] {
            if text.as_ref().is_some_and(|text| text.chars().count() <= MAX_REFERENCE_LENGTH) {
                xml.write_nested("Prtry", |xml| {
                    xml.write_text("Tp", name)?;
                    xml.write_reference("Ref", &text)
                })?;
            }
        }
        Ok(())
    })
}

fn write_agents(
    xml: &mut XmlWriter<impl Write>,
    configuration: &Configuration,
    entry: &Entry,
) -> Result<()> {
    let Entry { debtor, instruction, .. } = *entry;
    xml.write_nested("RltdAgts", |xml| {
        for (path, index) in
            [("InstgAgt/FinInstnId", debtor), ("InstdAgt/FinInstnId", instruction.creditor)]
        {
            if let Some(member) = configuration.members.get(usize::from(index)) {
                xml.write_nested(path, |xml| write_institution(xml, member))?;
            } else if index != OPERATOR {
                xml.write_nested(path, |xml| xml.write_text("Othr/Id", &index.to_string()))?;
            }
        }
        Ok(())
    })
}

fn write_institution(xml: &mut XmlWriter<impl Write>, member: &Account) -> Result<()> {
    member.bic.iter().try_for_each(|bic| xml.write_text("BICFI", &bic.to_ascii_uppercase()))?;
    member.clearing_id.iter().try_for_each(|id| xml.write_limited("ClrSysMmbId/MmbId", id, 35))?;
    xml.write_limited("Nm", &member.name, 140)
}
