//! The statement, camt.053.001.08, with one `Stmt` for each currency.

use std::io::{BufWriter, Result, Write};

use pelham_crypto::hash_value;
use pelham_types::{
    Account, AccountId, Configuration, Currency, Digest, Entry, Height, OPERATOR, ReferenceHashes,
    TransferId, client_protocol::Cursor,
};

use crate::{
    BankReferences, format_ledger_reference, format_time,
    message_type::MessageType,
    writer::{MAX_REFERENCE_LENGTH, XmlWriter},
};

/// The ledger's state at one end of a statement.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Boundary {
    /// The balances are those after this block. Height 0 is the empty ledger.
    pub height: Height,
    /// The block's Unix time.
    pub time_ms: u64,
    /// The digest of the certified header, or the network id at height 0.
    pub header_digest: Digest,
    /// The member's balances in minor units, in the configuration's order of the currencies.
    pub balances: Vec<i64>,
}

/// An entry in which the member is debtor or creditor. A statement has only settled ones.
#[derive(Clone, Debug, PartialEq, Eq, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub struct Booking {
    /// The entry's height and position.
    pub location: Cursor,
    /// The block's Unix time.
    pub time_ms: u64,
    /// The entry.
    pub entry: Entry,
    /// The references that the debtor sent.
    pub references: BankReferences,
}

/// What a statement covers.
#[derive(Clone, Copy)]
pub struct Scope<'a> {
    /// The network's configuration.
    pub configuration: &'a Configuration,
    /// The account owner.
    pub member: AccountId,
    /// The state before the first booking.
    pub opening: &'a Boundary,
    /// The state after the last booking.
    pub closing: &'a Boundary,
    /// The first and the last Unix millisecond of the period that the statement is for.
    pub period_ms: (u64, u64),
}

impl Booking {
    /// Returns whether the transfer id follows from a reference of the message in the payload.
    pub fn is_identified_by_message(&self) -> bool {
        self.references.to_references().iter_ids().any(|(_, id)| id == self.entry.instruction.id)
    }

    /// Returns the change of `member`'s balance in minor units.
    pub fn get_balance_change(&self, member: AccountId) -> i64 {
        let postings = self.entry.get_postings().filter(|posting| posting.account == member);
        postings.map(|posting| posting.amount).sum()
    }

    /// Returns the entry's reference hashes, or else those of the message in its payload.
    pub(crate) fn get_reference_hashes(&self) -> ReferenceHashes {
        let Entry { debtor, instruction, .. } = self.entry;
        if !instruction.reference_hashes.is_empty() {
            return instruction.reference_hashes;
        }
        let message_id = self.references.message_id.as_deref();
        self.references.to_references().compute_hashes(debtor, instruction.id, message_id)
    }
}

/// Hashes what is written to it.
struct HashWriter(Digest);

impl Write for HashWriter {
    fn write(&mut self, bytes: &[u8]) -> Result<usize> {
        self.0 = hash_value("pelham/statement", &(self.0, bytes));
        Ok(bytes.len())
    }

    fn flush(&mut self) -> Result<()> {
        Ok(())
    }
}

/// Writes the document. Its `MsgId` ends in a hash of everything else, which also depends on the
/// reader's keys and release. `read_bookings` is called twice for each currency and returns the bookings
/// of all currencies in ledger order, so they need not fit in memory.
pub fn write_statement<I: Iterator<Item = Result<Booking>>>(
    output: impl Write,
    scope: Scope,
    read_bookings: impl Fn() -> I,
) -> Result<()> {
    let mut hasher = BufWriter::new(HashWriter(Digest::ZERO));
    write_document(&mut hasher, scope, "", &read_bookings)?;
    let hash = hasher.into_inner()?.0.to_string();
    write_document(output, scope, &hash[..8], &read_bookings)
}

fn write_document<I: Iterator<Item = Result<Booking>>>(
    output: impl Write,
    scope: Scope,
    content_hash: &str,
    read_bookings: impl Fn() -> I,
) -> Result<()> {
    let Scope { configuration, member, opening, closing, period_ms: (start_ms, end_ms) } = scope;
    let id = format!("{member}-{}-{}", opening.height + 1, closing.height);
    let mut xml = XmlWriter::start_document(output, "camt.053.001.08")?;
    xml.open_path("BkToCstmrStmt")?;
    // The period's end, not the clock, makes a range's statement reproducible.
    xml.write_group_header(&format!("{id}-{content_hash}"), end_ms)?;
    for (index, &currency) in configuration.currencies.iter().enumerate() {
        xml.open_path("Stmt")?;
        xml.write_limited("Id", &format!("{id}-{}", currency.code), 35)?;
        xml.write_nested("FrToDt", |xml| {
            xml.write_text("FrDtTm", &format_time(start_ms))?;
            xml.write_text("ToDtTm", &format_time(end_ms))
        })?;
        write_account(&mut xml, scope, currency)?;
        write_balance(&mut xml, "OPBD", currency, opening.balances[index], start_ms)?;
        write_balance(&mut xml, "CLBD", currency, closing.balances[index], end_ms)?;
        for booking in read_bookings() {
            let booking = booking?;
            if booking.entry.instruction.currency == currency.code {
                xml.write_nested("Ntry", |xml| write_entry(xml, scope, currency, &booking))?;
            }
        }
        let note = format!(
            "Opening: height {}, header {}. Closing: height {}, header {}.",
            opening.height, opening.header_digest, closing.height, closing.header_digest
        );
        xml.write_text("AddtlStmtInf", &note)?;
        xml.close_path("Stmt")?;
    }
    xml.close_path("BkToCstmrStmt")?;
    xml.finish_document()
}

/// Returns the identifier of the account that `member` has in `currency`.
pub(crate) fn format_account_id(member: AccountId, currency: Currency) -> String {
    format!("{member}-{}", currency.code)
}

fn write_account(xml: &mut XmlWriter<impl Write>, scope: Scope, currency: Currency) -> Result<()> {
    xml.write_nested("Acct", |xml| {
        xml.write_text("Id/Othr/Id", &format_account_id(scope.member, currency))?;
        xml.write_text("Ccy", &currency.code.to_string())?;
        let owner = scope.configuration.get_account(scope.member);
        owner.map_or(Ok(()), |account| xml.write_limited("Ownr/Nm", &account.name, 140))
    })
}

fn write_balance(
    xml: &mut XmlWriter<impl Write>,
    type_code: &str,
    currency: Currency,
    minor_units: i64,
    time_ms: u64,
) -> Result<()> {
    xml.write_nested("Bal", |xml| {
        xml.write_text("Tp/CdOrPrtry/Cd", type_code)?;
        xml.write_amount(currency, minor_units)?;
        xml.write_text("CdtDbtInd", "CRDT")?;
        xml.write_text("Dt/DtTm", &format_time(time_ms))
    })
}

fn write_entry(
    xml: &mut XmlWriter<impl Write>,
    scope: Scope,
    currency: Currency,
    booking: &Booking,
) -> Result<()> {
    let change = booking.get_balance_change(scope.member);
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
    xml.write_amount(currency, change.abs())?;
    xml.write_text("CdtDbtInd", indicator)?;
    xml.write_text("Sts/Cd", "BOOK")?;
    xml.write_text("BookgDt/DtTm", &time)?;
    xml.write_text("ValDt/DtTm", &time)?;
    xml.write_text("AcctSvcrRef", &reference)?;
    match booking.entry.debtor {
        OPERATOR => xml.write_nested("BkTxCd/Prtry", |xml| {
            xml.write_text("Cd", if change < 0 { "DEFUNDING" } else { "FUNDING" })?;
            xml.write_text("Issr", "PELHAM")
        })?,
        _ => xml.write_nested("BkTxCd/Domn", |xml| {
            xml.write_text("Cd", "PMNT")?;
            xml.write_nested("Fmly", |xml| {
                xml.write_text("Cd", family)?;
                xml.write_text("SubFmlyCd", sub_family)
            })
        })?,
    }
    xml.write_nested("NtryDtls/TxDtls", |xml| {
        write_references(xml, &reference, booking.entry.instruction.id, references)?;
        xml.write_amount(currency, change.abs())?;
        xml.write_text("CdtDbtInd", indicator)?;
        write_agents(xml, scope.configuration, &booking.entry)?;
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
