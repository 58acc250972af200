//! A message that moves money: a pacs.008, pacs.009 or pacs.004.

use std::{borrow::Cow, sync::Arc};

use crate::{
    OriginalPayment, Rejection, Transaction,
    agents::Agents,
    ambiguity::{CheckedValues, check_payment_message},
    amounts::check_totals,
    document::{decode_text, find_text},
    envelope::Envelope,
    message_type::MessageType,
    reason::reject_malformed,
    split::Frame,
    structure::check_structure,
    transaction::Group,
    tree::{Document, Node},
};

/// The most transactions in one message.
const MAX_TRANSACTION_COUNT: usize = 100_000;

/// A credit transfer or a return. It borrows the bytes that it was parsed from.
#[derive(Debug)]
pub struct Message<'a> {
    /// The message type, such as `pacs.008.001.08`.
    pub name: String,
    /// `GrpHdr/MsgId`.
    pub id: Option<String>,
    /// The `CdtTrfTxInf` or `TxInf` elements. There is at least one.
    pub transactions: Vec<Transaction>,
    /// Why none of the transactions may be paid. They are still listed, because an earlier release
    /// may have paid them.
    pub rejection: Option<Rejection>,
    /// Whether `rejection` is only for a rule that release 0.7.0 did not have.
    pub is_only_ambiguous: bool,
    /// Present if there are several transactions: the frames for several creditors and for one.
    frames: Option<[Frame; 2]>,
    /// Whether all transactions name their creditor in the same words.
    has_equal_receivers: bool,
    bytes: &'a [u8],
    /// `bytes` with one root element. The transactions' ranges refer to it.
    text: Cow<'a, str>,
}

/// A document from which no transactions are read. Its reason is FF01.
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
    #[error(
        "the document holds no ISO 20022 message; its Document needs the namespace of its type"
    )]
    UnsupportedType,
    #[error("a {0} is no pacs.008, pacs.009 or pacs.004")]
    NoPayment(String),
    #[error("the document holds more than one message; submit each by itself")]
    SeveralMessages,
    #[error("the message has no {0}; list each payment in one")]
    NoTransaction(&'static str),
    #[error("NbOfTxs is {declared:?}, but the message has {actual} transactions")]
    CountMismatch { declared: String, actual: usize },
}

impl From<MessageError> for Rejection {
    fn from(error: MessageError) -> Self {
        reject_malformed(error.to_string())
    }
}

impl<'a> Message<'a> {
    /// Parses the one pacs.008, pacs.009 or pacs.004 in an XML document.
    pub fn parse(bytes: &'a [u8]) -> Result<Self, MessageError> {
        let text = decode_text(bytes)?;
        let document = Document::parse(&text)?;
        Self::from_envelope(Envelope::locate_parts(&document)?, bytes, text.clone())
    }

    pub(crate) fn from_envelope(
        envelope: Envelope,
        bytes: &'a [u8],
        text: Cow<'a, str>,
    ) -> Result<Self, MessageError> {
        let (message_type, elements) = (envelope.message_type, envelope.list_transactions());
        let originals = match message_type {
            MessageType::Return => OriginalPayment::parse_all(&elements, message_type),
            _ if message_type.is_credit_transfer() => Vec::new(),
            _ => return Err(MessageError::NoPayment(envelope.name)),
        };
        if elements.is_empty() {
            return Err(MessageError::NoTransaction(message_type.get_transaction_path()));
        }
        check_transaction_count(envelope.group_header, elements.len())?;
        let amount_names = message_type.get_amount_names();
        let rejection = check_payment_message(&envelope, &elements, CheckedValues::All)
            .and_then(|()| check_totals(envelope.group_header, &elements, amount_names))
            .err();
        let is_only_ambiguous = rejection.is_some()
            && envelope.check_content().and_then(|()| check_structure(&envelope)).is_ok()
            && check_totals(envelope.group_header, &elements, amount_names).is_ok();
        let (group, mut originals) = (Arc::new(Group::parse(&envelope)), originals.into_iter());
        let transactions: Vec<_> = (elements.iter())
            .map(|element| Transaction::parse(*element, &group, originals.next()))
            .collect();
        let frames = build_frames(&envelope, &transactions);
        let has_equal_receivers = transactions.windows(2).all(|pair| {
            let [left, right] =
                [&pair[0], &pair[1]].map(|x| x.agents.as_ref().map(Agents::get_receivers));
            left == right
        });
        let (name, id) = (envelope.name, group.id.clone());
        Ok(Self {
            name,
            id,
            transactions,
            rejection,
            is_only_ambiguous,
            frames,
            has_equal_receivers,
            bytes,
            text,
        })
    }

    /// Returns the parts that, concatenated, are the message with only the transaction at `index`.
    /// A message with one transaction is unchanged.
    pub fn extract_transaction(&self, index: usize) -> [&[u8]; 3] {
        self.frame_transaction(index, self.has_equal_receivers)
    }

    /// Like [`Self::extract_transaction`] if all transactions pay one member, however they name it.
    pub fn extract_for_sole_creditor(&self, index: usize) -> [&[u8]; 3] {
        self.frame_transaction(index, true)
    }

    fn frame_transaction(&self, index: usize, has_one_creditor: bool) -> [&[u8]; 3] {
        match self.frames.as_ref().map(|frames| &frames[usize::from(has_one_creditor)]) {
            Some(Frame { prefix, suffix }) => {
                [prefix, self.text[self.transactions[index].range.clone()].as_bytes(), suffix]
            }
            None => [self.bytes, &[], &[]],
        }
    }
}

fn build_frames(envelope: &Envelope, transactions: &[Transaction]) -> Option<[Frame; 2]> {
    let [first, .., last] = transactions else { return None };
    let build = |has_one_creditor| {
        Frame::new(envelope, first.range.start..last.range.end, has_one_creditor)
    };
    Some([false, true].map(build))
}

pub(crate) fn check_transaction_count(header: Node, actual: usize) -> Result<(), MessageError> {
    if actual > MAX_TRANSACTION_COUNT {
        let (name, limit) = ("transactions", MAX_TRANSACTION_COUNT);
        return Err(MessageError::LimitExceeded { name, limit });
    }
    match find_text(header, "NbOfTxs") {
        Some(declared) if declared.parse() != Ok(actual) => {
            Err(MessageError::CountMismatch { declared, actual })
        }
        _ => Ok(()),
    }
}
