//! The statement, camt.053.001.08, and its relatives camt.052 and camt.054. Each has one section for
//! each currency.

use std::{
    collections::HashSet,
    io::{BufWriter, Error, Result, Write},
};

use borsh::BorshSerialize;
use pelham_crypto::hash_value;
use pelham_types::{
    AccountId, Configuration, Currency, CurrencyCode, Digest, Entry, Height, OPERATOR,
    ReferenceHashes, client_protocol::Cursor,
};

use crate::{
    BankReferences,
    cash_entry::write_entry,
    format_date, format_ledger_reference, format_time,
    writer::{XmlWriter, fits_schema},
};

/// Raise it with any change to the XML of an entry, so that one `MsgId` always has the same bytes.
const ENTRY_LAYOUT_VERSION: u8 = 1;
/// The largest `PgNb`.
const MAX_PAGE_NUMBER: u32 = 99_999;

/// A document about an account.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DocumentType {
    /// A camt.052: the period is not over, so its last balance is an interim one.
    Report,
    /// A camt.053.
    Statement,
    /// A camt.054, which has no balances.
    Notification,
}

/// The numbers and the sums, in minor units, of one currency's entries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[allow(missing_docs, reason = "the names document the fields")]
pub struct Totals {
    pub credit_count: u64,
    pub credit_sum: i128,
    pub debit_count: u64,
    pub debit_sum: i128,
}

/// The position of a document within its statement.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Page {
    /// Counts from 1.
    pub number: u32,
    /// The first and the last height of all pages together.
    pub heights: (Height, Height),
}

/// The business day that a statement covers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BusinessDay {
    /// In days since 1970-01-01.
    pub date: u32,
    /// Counts the closed days from 1, without gaps. `None` while the day is open.
    pub sequence_number: Option<u64>,
}

/// The ledger's state at one end of a statement.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Boundary {
    /// The balances are those after this block. Height 0 is the empty ledger.
    pub height: Height,
    /// The block's Unix time.
    pub time_ms: u64,
    /// The digest of the certified header, or the network id at height 0.
    pub header_digest: Digest,
    /// The member's balances in minor units, in the configuration's order of the currencies. The
    /// operator's are the sums of all members'.
    pub balances: Vec<i128>,
}

/// An entry in which the member is debtor or creditor. A statement has only settled ones.
#[derive(Clone, Debug, PartialEq, Eq, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub struct Booking {
    /// The entry's height and position.
    pub location: Cursor,
    /// The block's Unix time.
    pub time_ms: u64,
    /// The business date in days since 1970-01-01, if the network has a cut-over.
    pub business_date: Option<u32>,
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
    /// The totals between `opening` and `closing`, in the configuration's order of the currencies.
    pub totals: &'a [Totals],
    /// The part of the statement that lies between `opening` and `closing`.
    pub page: Page,
    /// Present if the statement is for a business day.
    pub business_day: Option<BusinessDay>,
}

impl Booking {
    /// Returns whether the transfer id follows from a reference of the message in the payload.
    pub fn is_identified_by_message(&self) -> bool {
        self.references.to_references().iter_ids().any(|(_, id)| id == self.entry.instruction.id)
    }

    /// Returns the change of `member`'s balance in minor units. For the operator, it is that of all
    /// balances together.
    pub fn get_balance_change(&self, member: AccountId) -> i64 {
        let postings = self.entry.get_postings();
        let postings = postings.filter(|posting| [posting.account, OPERATOR].contains(&member));
        postings.map(|posting| posting.amount).sum()
    }

    /// Returns the entry's reference hashes, or else those of the message in its payload.
    pub(crate) fn get_reference_hashes(&self) -> ReferenceHashes {
        let Entry { debtor, instruction, .. } = self.entry;
        // Those of a camt.050 only tell its copies apart.
        if !instruction.reference_hashes.is_empty() && !self.entry.has_party(pelham_types::OPERATOR)
        {
            return instruction.reference_hashes;
        }
        let message_id = self.references.message_id.as_deref();
        self.references.to_references().compute_hashes(debtor, instruction.id, message_id)
    }
}

impl Totals {
    /// Counts one change of the balance.
    pub fn add_change(&mut self, change: i64) {
        let (count, sum) = match change < 0 {
            true => (&mut self.debit_count, &mut self.debit_sum),
            false => (&mut self.credit_count, &mut self.credit_sum),
        };
        *count += 1;
        *sum += i128::from(change.unsigned_abs());
    }

    /// Returns the change of the balance.
    pub fn get_net_change(&self) -> i128 {
        self.credit_sum - self.debit_sum
    }
}

impl DocumentType {
    /// Returns the message type, and the names of its body, of a section, and of a section's
    /// pagination and note.
    fn list_names(self) -> [&'static str; 5] {
        match self {
            Self::Report => {
                ["camt.052.001.08", "BkToCstmrAcctRpt", "Rpt", "RptPgntn", "AddtlRptInf"]
            }
            Self::Statement => {
                ["camt.053.001.08", "BkToCstmrStmt", "Stmt", "StmtPgntn", "AddtlStmtInf"]
            }
            Self::Notification => [
                "camt.054.001.08",
                "BkToCstmrDbtCdtNtfctn",
                "Ntfctn",
                "NtfctnPgntn",
                "AddtlNtfctnInf",
            ],
        }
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
/// reader's keys and release. `read_bookings` is called once, and again for each currency with an entry.
/// It returns the bookings
/// of all currencies in ledger order, so they need not fit in memory.
pub fn write_statement<I: Iterator<Item = Result<Booking>>>(
    output: impl Write,
    document_type: DocumentType,
    scope: Scope,
    read_bookings: impl Fn() -> I,
) -> Result<()> {
    if scope.page.number > MAX_PAGE_NUMBER {
        return Err(Error::other("ISO 20022 allows 99,999 pages; use a higher limit"));
    }
    let mut hasher = BufWriter::new(HashWriter(Digest::ZERO));
    // The entries' XML follows from these inputs, and is far longer.
    write_document(&mut hasher, document_type, scope, "", |_| std::iter::empty())?;
    (ENTRY_LAYOUT_VERSION, &scope.configuration.members, scope.member).serialize(&mut hasher)?;
    let mut currencies = HashSet::new();
    for booking in read_bookings() {
        let booking = booking?;
        currencies.insert(booking.entry.instruction.currency);
        booking.serialize(&mut hasher)?;
    }
    let hash = hasher.into_inner()?.0.to_string();
    let read_currency =
        |code| currencies.contains(&code).then(&read_bookings).into_iter().flatten();
    write_document(output, document_type, scope, &hash[..8], read_currency)
}

/// Writes the camt.054 that tells `member` of one settled entry in `currency`. `configuration` names the banks.
pub fn write_notification(
    output: impl Write,
    (configuration, member): (&Configuration, AccountId),
    currency: Currency,
    booking: &Booking,
) -> Result<()> {
    let id = format!("{member}-{}", format_ledger_reference(booking.location));
    let [type_name, body_name, section_name, ..] = DocumentType::Notification.list_names();
    let mut xml = XmlWriter::start_document(output, type_name)?;
    xml.write_nested(body_name, |xml| {
        xml.write_group_header(&id, booking.time_ms)?;
        xml.write_nested(section_name, |xml| {
            xml.write_limited("Id", &id, 35)?;
            write_account(xml, (configuration, member), currency)?;
            xml.write_nested("Ntry", |xml| {
                write_entry(xml, (configuration, member), currency, booking)
            })
        })
    })?;
    xml.finish_document()
}

fn write_document<I: Iterator<Item = Result<Booking>>>(
    output: impl Write,
    document_type: DocumentType,
    scope: Scope,
    content_hash: &str,
    read_bookings: impl Fn(CurrencyCode) -> I,
) -> Result<()> {
    let Scope {
        configuration, member, opening, closing, period_ms: (start_ms, end_ms), page, ..
    } = scope;
    let [type_name, body_name, section_name, pagination_name, note_name] =
        document_type.list_names();
    let (owner, is_last_page) = ((configuration, member), closing.height == page.heights.1);
    let mut xml = XmlWriter::start_document(output, type_name)?;
    xml.open_path(body_name)?;
    // The period's end, not the clock, makes a range's statement reproducible.
    let message_id = format!("{member}-{}-{}-{content_hash}", opening.height + 1, closing.height);
    xml.write_group_header(&message_id, end_ms)?;
    for (index, &currency) in configuration.currencies.iter().enumerate() {
        xml.open_path(section_name)?;
        let id = format!("{member}-{}-{}-{}", page.heights.0, page.heights.1, currency.code);
        xml.write_limited("Id", &id, 35)?;
        xml.write_nested(pagination_name, |xml| {
            xml.write_text("PgNb", &page.number.to_string())?;
            xml.write_text("LastPgInd", &is_last_page.to_string())
        })?;
        if let Some(number) = scope.business_day.and_then(|day| day.sequence_number) {
            xml.write_text("ElctrncSeqNb", &number.to_string())?;
        }
        xml.write_nested("FrToDt", |xml| {
            xml.write_text("FrDtTm", &format_time(start_ms))?;
            xml.write_text("ToDtTm", &format_time(end_ms))
        })?;
        write_account(&mut xml, owner, currency)?;
        if document_type != DocumentType::Notification {
            let is_final = is_last_page && document_type == DocumentType::Statement;
            for (type_code, boundary, time_ms) in [
                (if page.number == 1 { "OPBD" } else { "ITBD" }, opening, start_ms),
                (if is_final { "CLBD" } else { "ITBD" }, closing, end_ms),
            ] {
                xml.write_nested("Bal", |xml| {
                    xml.write_text("Tp/CdOrPrtry/Cd", type_code)?;
                    xml.write_amount(currency, boundary.balances[index])?;
                    xml.write_text("CdtDbtInd", "CRDT")?;
                    match scope.business_day.filter(|_| type_code != "ITBD") {
                        Some(day) => xml.write_text("Dt/Dt", &format_date(day.date)),
                        None => xml.write_text("Dt/DtTm", &format_time(time_ms)),
                    }
                })?;
            }
        }
        xml.write_nested("TxsSummry", |xml| write_totals(xml, currency, scope.totals[index]))?;
        for booking in read_bookings(currency.code) {
            let booking = booking?;
            if booking.entry.instruction.currency == currency.code {
                xml.write_nested("Ntry", |xml| write_entry(xml, owner, currency, &booking))?;
            }
        }
        let note = format!(
            "Opening: height {}, header {}. Closing: height {}, header {}.",
            opening.height, opening.header_digest, closing.height, closing.header_digest
        );
        xml.write_text(note_name, &note)?;
        xml.close_path(section_name)?;
    }
    xml.close_path(body_name)?;
    xml.finish_document()
}

/// Returns the identifier of the account that `member` has in `currency`.
pub(crate) fn format_account_id(member: AccountId, currency: Currency) -> String {
    format!("{member}-{}", currency.code)
}

fn write_account(
    xml: &mut XmlWriter<impl Write>,
    (configuration, member): (&Configuration, AccountId),
    currency: Currency,
) -> Result<()> {
    xml.write_nested("Acct", |xml| {
        xml.write_text("Id/Othr/Id", &format_account_id(member, currency))?;
        xml.write_text("Ccy", &currency.code.to_string())?;
        let owner = configuration.get_account(member);
        owner.map_or(Ok(()), |account| xml.write_limited("Ownr/Nm", &account.name, 140))
    })
}

/// Omits a sum that has more digits than the schema allows.
fn write_totals(xml: &mut XmlWriter<impl Write>, currency: Currency, totals: Totals) -> Result<()> {
    let Totals { credit_count, credit_sum, debit_count, debit_sum } = totals;
    let format_sum = |sum: i128| Some(currency.format_amount(sum)).filter(|text| fits_schema(text));
    let net_change = totals.get_net_change();
    for (name, count, sum, net_amount) in [
        ("TtlNtries", credit_count + debit_count, credit_sum + debit_sum, Some(net_change.abs())),
        ("TtlCdtNtries", credit_count, credit_sum, None),
        ("TtlDbtNtries", debit_count, debit_sum, None),
    ] {
        xml.write_nested(name, |xml| {
            xml.write_text("NbOfNtries", &count.to_string())?;
            format_sum(sum).map_or(Ok(()), |text| xml.write_text("Sum", &text))?;
            let Some(text) = net_amount.and_then(format_sum) else { return Ok(()) };
            xml.write_nested("TtlNetNtry", |xml| {
                xml.write_text("Amt", &text)?;
                xml.write_text("CdtDbtInd", if net_change < 0 { "DBIT" } else { "CRDT" })
            })
        })?;
    }
    Ok(())
}
