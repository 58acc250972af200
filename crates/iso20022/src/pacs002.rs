//! The payment status report, pacs.002.001.10.

use std::io::{Result, Write};

use pelham_types::{TransferId, client_protocol::Cursor};

use crate::{
    MessageError, Reason, References, Rejection, format_ledger_reference, format_time,
    writer::XmlWriter,
};

/// The placeholder for a mandatory identifier that the original message lacks.
const NOT_PROVIDED: &str = "NOTPROVIDED";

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
    /// PDNG: the outcome is unknown. Submitting the same message again is safe.
    Pending,
    /// RJCT.
    Rejected(Rejection),
}

/// The answer to one message.
#[derive(Clone, Debug)]
pub struct StatusReport {
    /// The original's `MsgId`.
    pub original_id: Option<String>,
    /// The original's message type.
    pub original_name: Option<String>,
    /// Each transaction's status, or the reason for rejecting the whole message.
    pub statuses: std::result::Result<Vec<(References, Status)>, Rejection>,
}

impl Status {
    /// Returns the four-letter code.
    pub fn get_code(&self) -> &'static str {
        match self {
            Self::Settled { .. } => "ACSC",
            Self::Pending => "PDNG",
            Self::Rejected(_) => "RJCT",
        }
    }
}

impl From<MessageError> for StatusReport {
    fn from(error: MessageError) -> Self {
        let statuses = Err(Rejection::new(Reason::Malformed, error.to_string()));
        Self { original_id: None, original_name: None, statuses }
    }
}

impl StatusReport {
    /// Returns the group status: PDNG while any transaction is pending, then the transactions'
    /// common code, or PART if they differ.
    pub fn get_group_code(&self) -> &'static str {
        let Ok(statuses) = &self.statuses else { return "RJCT" };
        let has_code = |code| statuses.iter().any(|(_, status)| status.get_code() == code);
        match (has_code("PDNG"), has_code("ACSC"), has_code("RJCT")) {
            (true, _, _) => "PDNG",
            (false, true, true) => "PART",
            (false, true, false) => "ACSC",
            (false, false, _) => "RJCT",
        }
    }

    /// Returns the XML document, with the given `MsgId` and creation time.
    pub fn to_xml(&self, id: &str, created_at_ms: u64) -> Vec<u8> {
        let mut output = Vec::new();
        self.write_document(&mut output, id, created_at_ms).expect("writing to a Vec cannot fail");
        output
    }

    fn write_document(&self, output: impl Write, id: &str, created_at_ms: u64) -> Result<()> {
        let mut xml = XmlWriter::start_document(output, "pacs.002.001.10")?;
        xml.write_nested("FIToFIPmtStsRpt", |xml| {
            xml.write_group_header(id, created_at_ms)?;
            xml.write_nested("OrgnlGrpInfAndSts", |xml| self.write_group_status(xml))?;
            self.statuses.iter().flatten().try_for_each(|(references, status)| {
                xml.write_nested("TxInfAndSts", |xml| write_status(xml, references, status))
            })
        })?;
        xml.finish_document()
    }

    fn write_group_status(&self, xml: &mut XmlWriter<impl Write>) -> Result<()> {
        let Self { original_id, original_name, statuses } = self;
        xml.write_limited("OrgnlMsgId", original_id.as_deref().unwrap_or(NOT_PROVIDED), 35)?;
        xml.write_limited("OrgnlMsgNmId", original_name.as_deref().unwrap_or(NOT_PROVIDED), 35)?;
        xml.write_text("GrpSts", self.get_group_code())?;
        statuses.as_ref().err().map_or(Ok(()), |rejection| write_rejection(xml, rejection))
    }
}

fn write_status(
    xml: &mut XmlWriter<impl Write>,
    references: &References,
    status: &Status,
) -> Result<()> {
    for (name, reference) in [
        ("OrgnlInstrId", &references.instruction_id),
        ("OrgnlEndToEndId", &references.end_to_end_id),
        ("OrgnlTxId", &references.transaction_id),
    ] {
        reference.iter().try_for_each(|text| xml.write_limited(name, text, 35))?;
    }
    if let Some(uetr) = references.uetr.as_ref().and_then(|text| TransferId::try_parse(text).ok()) {
        xml.write_uetr("OrgnlUETR", uetr)?;
    }
    xml.write_text("TxSts", status.get_code())?;
    match status {
        Status::Settled { time_ms, .. } => {
            xml.write_text("FctvIntrBkSttlmDt/DtTm", &format_time(*time_ms))?;
        }
        Status::Pending => {}
        Status::Rejected(rejection) => write_rejection(xml, rejection)?,
    }
    if let Ok(id) = references.get_transfer_id() {
        xml.write_text("AcctSvcrRef", &id.simple().to_string())?;
    }
    if let Status::Settled { location, .. } = status {
        xml.write_text("ClrSysRef", &format_ledger_reference(*location))?;
    }
    Ok(())
}

fn write_rejection(xml: &mut XmlWriter<impl Write>, rejection: &Rejection) -> Result<()> {
    xml.write_nested("StsRsnInf", |xml| {
        xml.write_text("Rsn/Cd", rejection.reason.get_code())?;
        xml.write_limited("AddtlInf", &rejection.detail, 105)
    })
}
