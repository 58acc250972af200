//! The message types that a member can submit.

pub use pelham_types::CREDIT_TRANSFER_TYPES;

/// A message type, without its version.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum MessageType {
    CustomerTransfer,
    InstitutionTransfer,
    Return,
    StatusRequest,
    CancellationRequest,
    Resolution,
    StatusReport,
    LiquidityTransfer,
    /// Any type that this program does not interpret.
    Other,
}

impl MessageType {
    /// The types with a name.
    pub const ALL: [Self; 8] = [
        Self::CustomerTransfer,
        Self::InstitutionTransfer,
        Self::Return,
        Self::StatusRequest,
        Self::CancellationRequest,
        Self::Resolution,
        Self::StatusReport,
        Self::LiquidityTransfer,
    ];

    /// Returns the type whose `Document` has a child with `element_name`.
    pub fn from_body_name(element_name: &str) -> Option<Self> {
        match element_name {
            "FIToFICstmrCdtTrf" | "pacs.008.001.01" => Some(Self::CustomerTransfer),
            "FICdtTrf" | "FinInstnCdtTrf" | "pacs.009.001.01" => Some(Self::InstitutionTransfer),
            "PmtRtr" | "pacs.004.001.01" => Some(Self::Return),
            "FIToFIPmtStsReq" => Some(Self::StatusRequest),
            "FIToFIPmtCxlReq" => Some(Self::CancellationRequest),
            "RsltnOfInvstgtn" => Some(Self::Resolution),
            "FIToFIPmtStsRpt" => Some(Self::StatusReport),
            "LqdtyCdtTrf" => Some(Self::LiquidityTransfer),
            _ => None,
        }
    }

    pub fn get_name(self) -> &'static str {
        match self {
            Self::CustomerTransfer => "pacs.008",
            Self::InstitutionTransfer => "pacs.009",
            Self::Return => "pacs.004",
            Self::StatusRequest => "pacs.028",
            Self::CancellationRequest => "camt.056",
            Self::Resolution => "camt.029",
            Self::StatusReport => "pacs.002",
            Self::LiquidityTransfer => "camt.050",
            Self::Other => "message",
        }
    }

    pub fn is_credit_transfer(self) -> bool {
        matches!(self, Self::CustomerTransfer | Self::InstitutionTransfer)
    }

    pub fn is_notice(self) -> bool {
        matches!(self, Self::CancellationRequest | Self::Resolution)
    }

    /// Returns the names of the body's first child and of the message's identifier in it.
    pub fn get_header_names(self) -> (&'static str, &'static str) {
        match self {
            Self::CancellationRequest | Self::Resolution => ("Assgnmt", "Id"),
            Self::LiquidityTransfer => ("MsgHdr", "MsgId"),
            _ => ("GrpHdr", "MsgId"),
        }
    }

    /// Returns the names of the elements for the sending and the receiving bank.
    pub fn get_agent_names(self) -> (&'static str, &'static str) {
        if self.is_notice() { ("Assgnr", "Assgne") } else { ("InstgAgt", "InstdAgt") }
    }

    /// Returns the path from the body to each transaction.
    pub fn get_transaction_path(self) -> &'static str {
        match self {
            Self::CustomerTransfer | Self::InstitutionTransfer => "CdtTrfTxInf",
            Self::Return | Self::StatusRequest => "TxInf",
            Self::CancellationRequest => "Undrlyg/TxInf",
            Self::Resolution => "CxlDtls/TxInfAndSts",
            Self::StatusReport | Self::Other => "TxInfAndSts",
            Self::LiquidityTransfer => "LqdtyCdtTrf",
        }
    }

    pub fn get_amount_names(self) -> AmountNames {
        let [settled, instructed, total] = match self {
            Self::Return => ["RtrdIntrBkSttlmAmt", "RtrdInstdAmt", "TtlRtrdIntrBkSttlmAmt"],
            _ => ["IntrBkSttlmAmt", "InstdAmt", "TtlIntrBkSttlmAmt"],
        };
        AmountNames { settled, instructed, total }
    }
}

/// The names of the elements with the amounts of a payment message.
#[derive(Clone, Copy)]
pub(crate) struct AmountNames {
    pub settled: &'static str,
    pub instructed: &'static str,
    pub total: &'static str,
}
