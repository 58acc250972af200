//! A pacs.008 or pacs.009 message.

use std::ops::Range;

use roxmltree::{Document, Node};

use crate::{
    Transaction,
    document::{find_element, find_text, iter_children, parse_document},
    transaction::Agents,
};

/// The most transactions in one message.
const MAX_TRANSACTION_COUNT: usize = 10_000;

/// A credit transfer message. It borrows the bytes that it was parsed from.
#[derive(Debug)]
pub struct Message<'a> {
    /// The message type, such as `pacs.008.001.08`.
    pub name: String,
    /// `GrpHdr/MsgId`.
    pub id: Option<String>,
    /// The `CdtTrfTxInf` elements. There is at least one.
    pub transactions: Vec<Transaction>,
    /// The bytes before the first transaction, with a group header for one transaction.
    prefix: Vec<u8>,
    bytes: &'a [u8],
}

/// A message that is refused as a whole, with the reason FF01.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum MessageError {
    #[error("the message has more than {limit} {name}")]
    LimitExceeded { name: &'static str, limit: usize },
    #[error("the byte at offset {0} is not UTF-8, which ISO 20022 requires; save it as UTF-8")]
    NotUtf8(usize),
    #[error("the message has a DOCTYPE, which is not allowed; remove it and its entities")]
    Doctype,
    #[error("the message is not well-formed XML: {0}")]
    NotWellFormed(String),
    #[error("the document holds no pacs.008 or pacs.009 message with a GrpHdr")]
    NoCreditTransfer,
    #[error("the document holds more than one pacs.008 or pacs.009 message; submit each by itself")]
    SeveralMessages,
    #[error("the message has no CdtTrfTxInf")]
    NoTransaction,
    #[error("{name} is repeated in line {line}; it may occur only once")]
    RepeatedElement { name: &'static str, line: u32 },
    #[error("NbOfTxs is {declared:?}, but the message has {actual} CdtTrfTxInf")]
    CountMismatch { declared: String, actual: usize },
}

impl<'a> Message<'a> {
    /// Parses the one pacs.008 or pacs.009 message in an XML document.
    pub fn parse(bytes: &'a [u8]) -> Result<Self, MessageError> {
        let document = parse_document(bytes)?;
        let (name, body) = find_message_body(&document)?;
        let header = find_element(body, &["GrpHdr"])?.ok_or(MessageError::NoCreditTransfer)?;
        let elements: Vec<_> = iter_children(body, "CdtTrfTxInf").collect();
        check_transaction_count(header, elements.len())?;
        let group_agents = Agents::parse(header, "InstgAgt", "InstdAgt")?;
        let transactions = (elements.iter())
            .map(|element| Transaction::parse(*element, &group_agents))
            .collect::<Result<Vec<_>, _>>()?;
        let prefix = build_prefix(&bytes[..transactions[0].range.start], header)?;
        Ok(Self { name, id: find_text(header, &["MsgId"])?, transactions, prefix, bytes })
    }

    /// Returns the parts that, concatenated, are the message with only the transaction at `index`.
    ///
    /// If there are others, `NbOfTxs` becomes 1 and the group's totals are omitted. All remaining
    /// bytes are unchanged.
    pub fn extract_transaction(&self, index: usize) -> [&[u8]; 3] {
        match self.transactions.as_slice() {
            [_, .., last] => {
                let range = self.transactions[index].range.clone();
                [&self.prefix, &self.bytes[range], &self.bytes[last.range.end..]]
            }
            _ => [self.bytes, &[], &[]],
        }
    }
}

/// Returns the message type and the parent of `GrpHdr`, wherever the envelope puts it.
fn find_message_body<'a, 'input>(
    document: &'a Document<'input>,
) -> Result<(String, Node<'a, 'input>), MessageError> {
    let mut bodies = (document.descendants())
        .filter(|node| node.tag_name().name() == "GrpHdr")
        .filter_map(|header| Some((get_message_name(header)?, header.parent_element()?)));
    let first = bodies.next().ok_or(MessageError::NoCreditTransfer)?;
    bodies.next().map_or(Ok(first), |_| Err(MessageError::SeveralMessages))
}

/// Takes the type from the namespace, or else, without a version, from the parent's name.
fn get_message_name(header: Node) -> Option<String> {
    const NAME_LENGTH: usize = "pacs.008.001.08".len();
    let namespace = header.tag_name().namespace().unwrap_or_default();
    if let Some(start) = namespace.find("pacs.008.").or_else(|| namespace.find("pacs.009.")) {
        return Some(namespace[start..].chars().take(NAME_LENGTH).collect());
    }
    match header.parent_element()?.tag_name().name() {
        "FIToFICstmrCdtTrf" => Some("pacs.008".into()),
        "FICdtTrf" | "FinInstnCdtTrf" => Some("pacs.009".into()),
        _ => None,
    }
}

fn check_transaction_count(header: Node, actual: usize) -> Result<(), MessageError> {
    if actual == 0 {
        return Err(MessageError::NoTransaction);
    }
    if actual > MAX_TRANSACTION_COUNT {
        let (name, limit) = ("transactions", MAX_TRANSACTION_COUNT);
        return Err(MessageError::LimitExceeded { name, limit });
    }
    match find_text(header, &["NbOfTxs"])? {
        Some(declared) if declared.parse() != Ok(actual) => {
            Err(MessageError::CountMismatch { declared, actual })
        }
        _ => Ok(()),
    }
}

/// Copies `original`, with `NbOfTxs` set to 1 and without the totals.
fn build_prefix(original: &[u8], header: Node) -> Result<Vec<u8>, MessageError> {
    let mut edits: Vec<(Range<usize>, &[u8])> = Vec::new();
    for name in ["CtrlSum", "TtlIntrBkSttlmAmt"] {
        edits.extend(find_element(header, &[name])?.map(|total| (total.range(), &b""[..])));
    }
    if let Some(count) = find_element(header, &["NbOfTxs"])? {
        let range = count.range();
        let element = &header.document().input_text()[range.clone()];
        if let (Some(start), Some(end)) = (element.find('>'), element.rfind("</")) {
            edits.push((range.start + start + 1..range.start + end, b"1"));
        }
    }
    edits.retain(|(range, _)| range.end <= original.len());
    edits.sort_by_key(|(range, _)| range.start);
    let mut prefix = original.to_vec();
    for (range, replacement) in edits.into_iter().rev() {
        prefix.splice(range, replacement.iter().copied());
    }
    Ok(prefix)
}
