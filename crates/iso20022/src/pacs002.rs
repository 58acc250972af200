//! The payment status report, pacs.002.001.10.

use std::io::{Result, Write};

use pelham_types::{TransferId, client_protocol::Cursor};

use crate::{
    Reason, References, Rejection, format_date, format_ledger_reference, format_time,
    liquidity::write_receipt,
    message_type::MessageType,
    writer::{MAX_REFERENCE_LENGTH, XmlWriter},
};

/// The placeholder for a mandatory identifier that the original message lacks.
const NOT_PROVIDED: &str = "NOTPROVIDED";
const MAX_DETAIL_LENGTH: usize = 105;
/// The most `AddtlInf` elements over which one detail is spread.
const MAX_DETAIL_COUNT: usize = 3;

/// Explains why a repeat whose content cannot be compared gets no outcome.
pub const LOST_KEY_DETAIL: &str = "nothing was sent: an earlier request has this id and these values, \
    but its key is lost, so its content cannot be compared; if this is its retry, its outcome applies, \
    and a new id could pay twice";

/// Suffices for the report of one settled transaction.
const TYPICAL_REPORT_BYTES: usize = 1280;

const STATUS_CODES: [&str; 5] = ["ACSC", "ACTC", "ACSP", "PDNG", "RJCT"];

/// A transaction's status.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Status {
    /// ACSC: a verified certificate proves that the transfer settled.
    Settled {
        /// The entry's height and position.
        location: Cursor,
        /// The block's Unix time.
        time_ms: u64,
    },
    /// ACTC: a verified certificate proves that the receiver can read the notice. No money moved.
    Delivered {
        /// The entry's height and position.
        location: Cursor,
    },
    /// ACSP: a verified certificate proves that the payment is reserved or queued. It is not paid, and
    /// gets exactly one final status.
    Open {
        /// The first entry's height and position.
        location: Cursor,
        /// Whether it waits for funds, and not for its creditor or the other legs of its link.
        is_queued: bool,
    },
    /// PDNG: the outcome is unknown. Submitting the same message again is safe.
    Pending,
    /// RJCT.
    Rejected(Rejection),
}

/// The ledger's entry for an earlier instruction with the same references and other content.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Original {
    /// The entry's height and position.
    pub location: Cursor,
    /// Why the ledger rejected it, or `None` if it settled or is open.
    pub reason: Option<Reason>,
    /// Whether it is reserved or queued.
    pub is_open: bool,
}

/// The answer to one transaction.
#[derive(Clone, Debug)]
pub struct TransactionStatus {
    /// The transaction's identifiers.
    pub references: References,
    /// Its id in the ledger. That of a duplicate is the original's.
    pub transfer_id: Option<TransferId>,
    /// The status.
    pub status: Status,
    /// Whether the status is the outcome of an earlier submission.
    pub is_repeat: bool,
    /// Whether the key of `original` is lost, so that it may be this transaction or another one.
    pub is_content_unverified: bool,
    /// With a rejection or a lost key: the instruction that has the transfer id or another reference.
    pub original: Option<Original>,
    /// The business date of a settlement, in days since 1970-01-01, if the network has a cut-over.
    pub business_date: Option<u32>,
    /// Present in the answer to a pacs.028 or a pacs.002, and in a streamed report. Those have no group status.
    pub inquiry: Option<Box<Inquiry>>,
    /// Present while a camt.050 needs several operators' approvals.
    pub proposal: Option<Box<pelham_types::ProposedAction>>,
}

/// What the answer to a status request has besides the status.
#[derive(Clone, Debug)]
pub struct Inquiry {
    /// `StsReqId`.
    pub request_id: Option<String>,
    /// The payment's `MsgId`.
    pub message_id: Option<String>,
    /// The payment's message type.
    pub message_name: Option<String>,
    /// Why the status is PDNG.
    pub detail: Option<String>,
}

/// The answer to one message.
#[derive(Clone, Debug)]
pub struct StatusReport {
    /// The original's `MsgId`.
    pub original_id: Option<String>,
    /// The original's message type.
    pub original_name: Option<String>,
    /// Each transaction's status, or the reason for rejecting the whole message.
    pub statuses: std::result::Result<Vec<TransactionStatus>, Rejection>,
}

impl Status {
    /// Returns the four-letter code.
    pub fn get_code(&self) -> &'static str {
        match self {
            Self::Settled { .. } => "ACSC",
            Self::Delivered { .. } => "ACTC",
            Self::Open { .. } => "ACSP",
            Self::Pending => "PDNG",
            Self::Rejected(_) => "RJCT",
        }
    }

    /// Returns the location of the entry that a status other than a rejection is about.
    pub fn get_location(&self) -> Option<Cursor> {
        match *self {
            Self::Settled { location, .. }
            | Self::Delivered { location }
            | Self::Open { location, .. } => Some(location),
            Self::Pending | Self::Rejected(_) => None,
        }
    }
}

impl TransactionStatus {
    /// Returns the answer to a first submission.
    pub fn new(references: References, transfer_id: Option<TransferId>, status: Status) -> Self {
        Self {
            references,
            transfer_id,
            status,
            is_repeat: false,
            is_content_unverified: false,
            original: None,
            business_date: None,
            inquiry: None,
            proposal: None,
        }
    }

    /// Returns whether an earlier submission settled the transaction.
    pub fn is_already_settled(&self) -> bool {
        self.is_repeat && matches!(self.status, Status::Settled { .. })
    }
}

impl Original {
    /// Returns `ORIGINAL-ACSC`, `ORIGINAL-ACSP`, or `ORIGINAL-RJCT-` and the reason's code.
    pub fn format_code(&self) -> String {
        match self.reason {
            Some(reason) => format!("ORIGINAL-RJCT-{}", reason.get_code()),
            None => if self.is_open { "ORIGINAL-ACSP" } else { "ORIGINAL-ACSC" }.into(),
        }
    }
}

impl StatusReport {
    /// Returns the group status. The message's rules forbid PDNG beside a rejected transaction and
    /// RJCT beside a pending one, and PART needs a settled one, so a rejection beside others has none.
    pub fn get_group_code(&self) -> Option<&'static str> {
        match STATUS_CODES.map(|code| self.count_transactions(code) > 0) {
            [false, false, false, false, _] => Some("RJCT"),
            [true, .., true] => Some("PART"),
            [false, .., true] => None,
            [.., true, false] => Some("PDNG"),
            [_, _, true, ..] => Some("ACSP"),
            [_, true, ..] => Some("ACTC"),
            [true, ..] => Some("ACSC"),
        }
    }

    fn count_transactions(&self, code: &str) -> usize {
        self.statuses.iter().flatten().filter(|item| item.status.get_code() == code).count()
    }

    /// Returns whether the report answers a camt.050, so that its document is a camt.025.
    pub fn is_receipt(&self) -> bool {
        let type_name = MessageType::LiquidityTransfer.get_name();
        self.original_name.as_ref().is_some_and(|name| name.starts_with(type_name))
    }

    /// Returns the XML document, with the given `MsgId` and creation time.
    pub fn to_xml(&self, id: &str, created_at_ms: u64) -> Vec<u8> {
        let mut output = Vec::with_capacity(TYPICAL_REPORT_BYTES);
        self.write_document(&mut output, id, created_at_ms).expect("writing to a Vec cannot fail");
        output
    }

    fn write_document(&self, output: impl Write, id: &str, created_at_ms: u64) -> Result<()> {
        if self.is_receipt() {
            return write_receipt(self, output, id, created_at_ms);
        }
        let mut xml = XmlWriter::start_document(output, "pacs.002.001.10")?;
        xml.write_nested("FIToFIPmtStsRpt", |xml| {
            xml.write_group_header(id, created_at_ms)?;
            // The payments of a status request belong to no common group.
            if self.statuses.iter().flatten().all(|item| item.inquiry.is_none()) {
                xml.write_nested("OrgnlGrpInfAndSts", |xml| self.write_group_status(xml))?;
            }
            self.statuses.iter().flatten().try_for_each(|status| {
                xml.write_nested("TxInfAndSts", |xml| write_status(xml, status))
            })
        })?;
        xml.finish_document()
    }

    fn write_group_status(&self, xml: &mut XmlWriter<impl Write>) -> Result<()> {
        let Self { original_id, original_name, statuses } = self;
        write_original_message(xml, original_id, original_name)?;
        self.get_group_code().map_or(Ok(()), |code| xml.write_text("GrpSts", code))?;
        statuses.as_ref().err().map_or(Ok(()), |rejection| write_rejection(xml, rejection))?;
        let counts = STATUS_CODES.map(|code| (code, self.count_transactions(code)));
        counts.into_iter().filter(|(_, count)| *count > 0).try_for_each(|(code, count)| {
            xml.write_nested("NbOfTxsPerSts", |xml| {
                xml.write_text("DtldNbOfTxs", &count.to_string())?;
                xml.write_text("DtldSts", code)
            })
        })
    }
}

fn write_original_message(
    xml: &mut XmlWriter<impl Write>,
    id: &Option<String>,
    name: &Option<String>,
) -> Result<()> {
    [("OrgnlMsgId", id), ("OrgnlMsgNmId", name)].into_iter().try_for_each(|(path, text)| {
        let text = text.as_deref().filter(|text| !text.is_empty());
        xml.write_limited(path, text.unwrap_or(NOT_PROVIDED), MAX_REFERENCE_LENGTH)
    })
}

fn write_status(xml: &mut XmlWriter<impl Write>, transaction: &TransactionStatus) -> Result<()> {
    let TransactionStatus { references, transfer_id, status, original, inquiry, .. } = transaction;
    if let Some(Inquiry { request_id, message_id, message_name, .. }) = inquiry.as_deref() {
        xml.write_reference("StsId", request_id)?;
        xml.write_nested("OrgnlGrpInf", |xml| {
            write_original_message(xml, message_id, message_name)
        })?;
    }
    for (name, reference) in [
        ("OrgnlInstrId", &references.instruction_id),
        ("OrgnlEndToEndId", &references.end_to_end_id),
        ("OrgnlTxId", &references.transaction_id),
    ] {
        xml.write_reference(name, reference)?;
    }
    if let Some(uetr) = references.uetr.as_ref().and_then(|text| TransferId::try_parse(text).ok()) {
        xml.write_uetr("OrgnlUETR", uetr)?;
    }
    xml.write_text("TxSts", status.get_code())?;
    match status {
        Status::Settled { time_ms, .. } => {
            if transaction.is_repeat && inquiry.is_none() {
                xml.write_nested("StsRsnInf", |xml| {
                    write_detail(xml, "already settled; nothing was paid again")
                })?;
            }
            xml.write_text("FctvIntrBkSttlmDt/DtTm", &format_time(*time_ms))?;
        }
        Status::Delivered { .. } => {}
        Status::Open { is_queued, .. } => xml.write_nested("StsRsnInf", |xml| {
            xml.write_text("Rsn/Prtry", if *is_queued { "QUEUED" } else { "RESERVED" })?;
            write_detail(xml, "not paid yet; a final status follows")
        })?,
        Status::Pending if transaction.is_content_unverified => {
            xml.write_nested("StsRsnInf", |xml| write_detail(xml, LOST_KEY_DETAIL))?;
        }
        Status::Pending => {
            if let Some(detail) = inquiry.as_ref().and_then(|inquiry| inquiry.detail.as_ref()) {
                xml.write_nested("StsRsnInf", |xml| write_detail(xml, detail))?;
            }
        }
        Status::Rejected(rejection) => write_rejection(xml, rejection)?,
    }
    if let Some(original) = original {
        xml.write_nested("StsRsnInf", |xml| {
            xml.write_text("Rsn/Prtry", &original.format_code())?;
            xml.write_text("AddtlInf", &format_ledger_reference(original.location))
        })?;
    }
    if let Some(id) = transfer_id {
        xml.write_text("AcctSvcrRef", &id.simple().to_string())?;
    }
    if let Some(location) = status.get_location() {
        xml.write_text("ClrSysRef", &format_ledger_reference(location))?;
    }
    if let Some(date) = transaction.business_date {
        xml.write_text("OrgnlTxRef/IntrBkSttlmDt", &format_date(date))?;
    }
    Ok(())
}

fn write_rejection(xml: &mut XmlWriter<impl Write>, rejection: &Rejection) -> Result<()> {
    xml.write_nested("StsRsnInf", |xml| {
        xml.write_text("Rsn/Cd", rejection.reason.get_code())?;
        write_detail(xml, &rejection.detail)
    })
}

fn write_detail(xml: &mut XmlWriter<impl Write>, detail: &str) -> Result<()> {
    let characters: Vec<_> = detail.chars().collect();
    characters.chunks(MAX_DETAIL_LENGTH).take(MAX_DETAIL_COUNT).try_for_each(|chunk| {
        xml.write_limited("AddtlInf", &String::from_iter(chunk), MAX_DETAIL_LENGTH)
    })
}
