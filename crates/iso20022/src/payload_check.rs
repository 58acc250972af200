//! Compares a payload with its ledger entry.
//!
//! The debtor writes both, and no validator can read the payload. A creditor credits the amount that a
//! message states, and answers by its references and its sender.

use memchr::memmem;
use pelham_types::{
    Configuration, Entry, Kind, Outcome, Role,
    input::{Notation, parse_amount},
};

use crate::{
    BankReferences, IdElement, References, Routing,
    agents::Agents,
    ambiguity::{check_payment_message, has_plain_encoding},
    amounts::{check_instructed_amount, check_totals},
    bank_references::select_transaction,
    derive_return_id,
    document::{decode_text, get_text},
    envelope::Envelope,
    message_type::{CREDIT_TRANSFER_TYPES, MessageType},
    tree::{Document, Node},
};

/// Why a payload must not be taken for the message of its entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum Contradiction {
    #[error("the payload states another amount or currency than its ledger entry")]
    Amount,
    #[error("the payload's references do not identify its ledger entry")]
    References,
    #[error("the payload names another member as its sender or debtor bank")]
    Sender,
    #[error("the payload is a malformed payment message, or a message of the wrong type")]
    Structure,
}

/// The first entry of a payment or a notice, and what its payload is compared with.
#[derive(Clone, Copy)]
pub struct PayloadContext<'a> {
    /// The network's configuration.
    pub configuration: &'a Configuration,
    /// The entry.
    pub entry: &'a Entry,
    /// The Unix time of its block.
    pub time_ms: u64,
}

impl PayloadContext<'_> {
    /// Returns whether the creditor answers the entry, and so gets a status by what the payload states.
    pub fn is_answerable(&self) -> bool {
        self.entry.outcome == Outcome::Reserved
            && !matches!(self.entry.instruction.kind, Kind::LinkedReservation { .. })
    }

    /// Like [`BankReferences::parse`], but fails if `payload` contradicts the entry. References that do not
    /// identify the entry are omitted, or are a contradiction if it is answerable.
    ///
    /// If the configuration lacks the debtor's registered element, any element may identify the entry.
    pub fn check_payload(
        &self,
        reference: Option<&str>,
        payload: &[u8],
    ) -> Result<BankReferences, Contradiction> {
        let text = decode_text(payload).ok();
        let document = text.as_deref().and_then(|text| Document::parse(text).ok());
        let stated = match document.as_ref().and_then(|x| Envelope::locate_parts(x).ok()) {
            Some(envelope) => self.check_message(&envelope)?,
            None if !self.is_legacy() && may_state_amount(payload) => {
                return Err(Contradiction::Structure);
            }
            None => BankReferences::default(),
        };
        Ok(stated.add_ledger_references(self.entry, reference, payload))
    }

    /// Returns the type of a credit transfer with `references`, if the configuration has no element of the
    /// debtor for it.
    pub fn find_unregistered_type(&self, references: &BankReferences) -> Option<&'static str> {
        let name = references.message_type.as_deref()?;
        let type_name = CREDIT_TRANSFER_TYPES.into_iter().find(|x| name.starts_with(x))?;
        self.find_element(type_name).is_none().then_some(type_name)
    }

    fn find_element(&self, type_name: &str) -> Option<IdElement> {
        self.configuration.get_account(self.entry.debtor)?.id_elements.get_element(type_name)
    }

    fn is_legacy(&self) -> bool {
        self.entry.instruction.kind.is_legacy()
    }

    fn check_message(&self, envelope: &Envelope) -> Result<BankReferences, Contradiction> {
        let (id, elements) = (self.entry.instruction.id, envelope.list_transactions());
        let element = select_transaction(envelope, &elements, id);
        let stated = BankReferences::from_transaction(envelope, element);
        let (message_type, role) = (envelope.message_type, self.entry.get_role());
        if !message_type.is_credit_transfer() && message_type != MessageType::Return {
            // A payment may have an attachment, such as a remittance advice.
            let is_attachment = || {
                elements.is_empty()
                    && !may_state_amount(envelope.body.get_document().get_input_text().as_bytes())
            };
            let is_allowed = self.is_legacy() || role == Role::Notice || is_attachment();
            return is_allowed.then_some(stated).ok_or(Contradiction::Structure);
        }
        // Earlier releases had other checks and ids, and 0.1.0 sent all transactions of a message.
        if self.is_legacy() {
            let amount = element.and_then(|x| self.parse_amount(x, message_type));
            let is_other = amount.is_some_and(|amount| amount != self.entry.instruction.amount);
            return if is_other { Err(Contradiction::Amount) } else { Ok(stated) };
        }
        if role != Role::Payment || check_payment_message(envelope, &elements).is_err() {
            return Err(Contradiction::Structure);
        }
        self.check_amounts(envelope, &elements)?;
        let only = element.filter(|_| elements.len() == 1 && self.has_id(envelope, &stated));
        match (only, self.is_answerable()) {
            (Some(element), true) => self.check_sender(envelope, element).map(|()| stated),
            (Some(_), false) => Ok(stated),
            (None, true) => Err(Contradiction::References),
            (None, false) => Ok(BankReferences::default()),
        }
    }

    fn check_amounts(&self, envelope: &Envelope, elements: &[Node]) -> Result<(), Contradiction> {
        let names = envelope.message_type.get_amount_names();
        let sum = elements.iter().try_fold(0_u64, |sum, &element| {
            check_instructed_amount(element, names).ok()?;
            sum.checked_add(self.parse_amount(element, envelope.message_type)?.unsigned_abs())
        });
        // The operator's defunding has a negative amount.
        let is_equal = sum == Some(self.entry.instruction.amount.unsigned_abs())
            && check_totals(envelope.group_header, elements, names).is_ok();
        is_equal.then_some(()).ok_or(Contradiction::Amount)
    }

    /// Returns the settlement amount of the transaction `element` in minor units. Another currency than the entry's
    /// gives `None` like a malformed amount, or 0 for a legacy entry, where only a known amount is compared.
    fn parse_amount(&self, element: Node, message_type: MessageType) -> Option<i64> {
        let amount = element.find_element(message_type.get_amount_names().settled)?;
        let code = self.entry.instruction.currency;
        if amount.get_currency()?.parse() != Ok(code) {
            return self.is_legacy().then_some(0);
        }
        let currency = self.configuration.find_display_currency(code);
        parse_amount(&get_text(amount)?, currency, Notation::XmlDecimal).ok()
    }

    /// Returns whether the reference by which an answer selects a payment selects the entry. A return
    /// without a `RtrId` is selected only by its location.
    fn has_id(&self, envelope: &Envelope, stated: &BankReferences) -> bool {
        let id = self.entry.instruction.id;
        if envelope.message_type == MessageType::Return {
            return stated.return_id.as_deref().is_none_or(|text| derive_return_id(text) == id);
        }
        let references: References = stated.to_references();
        match self.find_element(envelope.message_type.get_name()) {
            Some(element) => references.derive_id(element) == Some(id),
            None => references.iter_ids().any(|(_, stated_id)| stated_id == id),
        }
    }

    /// An id is unique only for its debtor, so an answer to another member could select another payment.
    fn check_sender(&self, envelope: &Envelope, element: Node) -> Result<(), Contradiction> {
        let group = Agents::parse_group(envelope);
        let agents = match envelope.message_type {
            MessageType::Return => Agents::parse_return(element, &group),
            _ => Agents::parse_transaction(element, &group),
        };
        let routing = Routing::new(self.configuration, self.time_ms);
        match agents.map(|agents| agents.names_other_debtor(routing, self.entry.debtor)) {
            Ok(false) => Ok(()),
            Ok(true) => Err(Contradiction::Sender),
            Err(_) => Err(Contradiction::Structure),
        }
    }
}

/// Returns whether another XML parser may find a settlement amount in `payload`, also in another encoding or
/// through entities.
fn may_state_amount(payload: &[u8]) -> bool {
    const EBCDIC_DECLARATION: &[u8] = b"\x4c\x6f\xa7\x94";
    let is_padding = |byte: &u8| matches!(byte, 0 | 0xbb | 0xbf | 0xef | 0xfe | 0xff);
    let bytes = payload.iter().copied().filter(|byte| !is_padding(byte));
    let mut bytes = bytes.skip_while(u8::is_ascii_whitespace).peekable();
    if bytes.peek() != Some(&b'<') {
        return payload.starts_with(EBCDIC_DECLARATION);
    }
    let text = Vec::from_iter(bytes);
    !has_plain_encoding(&text)
        || ["IntrBkSttlmAmt", "!ENTITY"].iter().any(|x| memmem::find(&text, x.as_bytes()).is_some())
}
