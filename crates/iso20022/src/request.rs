//! Any message that a member submits.

use crate::{
    Message, Notice, Rejection, StatusRequest,
    document::{decode_text, parse_document},
    envelope::Envelope,
    message_type::MessageType,
};

/// A submitted message, by its effect.
#[derive(Debug)]
pub enum Request<'a> {
    /// A pacs.008, pacs.009 or pacs.004, which moves money.
    Payment(Message<'a>),
    /// A camt.056 or camt.029, which is only delivered.
    Notice(Notice),
    /// A pacs.028, which only reads.
    Status(StatusRequest),
}

impl<'a> Request<'a> {
    /// Parses the one business message in an XML document.
    pub fn parse(bytes: &'a [u8]) -> Result<Self, Rejection> {
        let text = decode_text(bytes)?;
        let document = parse_document(&text)?;
        let envelope = Envelope::locate_parts(&document)?;
        Ok(match envelope.message_type {
            MessageType::StatusRequest => Self::Status(StatusRequest::parse(&envelope)?),
            MessageType::CancellationRequest | MessageType::Resolution => {
                Self::Notice(Notice::parse(envelope)?)
            }
            _ => Self::Payment(Message::from_envelope(envelope, bytes, text.clone())?),
        })
    }
}
