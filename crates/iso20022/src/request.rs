//! Any message that a member submits.

use crate::{
    Answer, LiquidityTransfer, Message, Notice, Rejection, StatusRequest, document::decode_text,
    envelope::Envelope, message_type::MessageType, tree::Document,
};

/// A submitted message, by its effect.
#[derive(Debug)]
pub enum Request<'a> {
    /// A pacs.008, pacs.009 or pacs.004, which moves money.
    Payment(Message<'a>),
    /// A message that moves no money, and is delivered to another member.
    Notice(Notice),
    /// A pacs.028, which only reads.
    Status(StatusRequest),
    /// A pacs.002 that accepts or rejects reserved payments. There is at least one answer.
    Answers(Vec<Answer>),
    /// A camt.050.
    Liquidity(Box<LiquidityTransfer>),
}

impl<'a> Request<'a> {
    /// Parses the one business message in an XML document.
    pub fn parse(bytes: &'a [u8]) -> Result<Self, Rejection> {
        let text = decode_text(bytes)?;
        let document = Document::parse(&text)?;
        let envelope = Envelope::locate_parts(&document)?;
        Ok(match envelope.message_type {
            MessageType::StatusRequest => Self::Status(StatusRequest::parse(&envelope)?),
            MessageType::CancellationRequest | MessageType::Resolution => {
                Self::Notice(Notice::parse(envelope)?)
            }
            MessageType::StatusReport => match Answer::parse_all(&envelope)? {
                Some(answers) => Self::Answers(answers),
                None => Self::Notice(Notice::parse_other(envelope)?),
            },
            MessageType::LiquidityTransfer => {
                Self::Liquidity(LiquidityTransfer::parse(envelope)?.into())
            }
            MessageType::Other => Self::Notice(Notice::parse_other(envelope)?),
            _ => Self::Payment(Message::from_envelope(envelope, bytes, text.clone())?),
        })
    }
}
