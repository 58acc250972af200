//! Compares a payload with its ledger entry.
//!
//! The debtor writes both, and no validator can read the payload. A creditor credits the amount that a
//! message states, and answers by its references and its sender.
//!
//! Nothing in an entry tells which release sent it. So a payload is refused only for a value that a creditor could
//! act on, and not for every rule that a new message must keep.

use std::{borrow::Cow, collections::BTreeSet};

use pelham_types::{
    AccountId, Configuration, Entry, Kind, Outcome, Role,
    client_protocol::Cursor,
    input::{Notation, parse_amount},
};

use crate::{
    BankReferences, IdElement, References,
    agents::Agents,
    ambiguity::{CheckedValues, check_payment_message, get_reference_names},
    amounts::{check_instructed_amount, check_totals},
    attachment::{extract_message, may_state_amount},
    bank_references::select_transaction,
    derive_return_id,
    document::{decode_text, find_text, get_text},
    envelope::Envelope,
    message_type::MessageType,
    original::parse_location,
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
    #[error("the payload names another member as its sender")]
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
    /// Whether the payment has settled. Then only its amounts are compared: the creditor has the money, whichever
    /// payment an answer selects. No configuration changes that verdict.
    pub is_settled: bool,
}

/// A payload that agrees with its entry.
#[derive(Clone, Debug)]
pub struct CheckedPayload {
    /// The references to show.
    pub references: BankReferences,
    /// The type and the references of a credit transfer that awaits an answer, if the configuration has no
    /// registered element of its debtor. The caller must check that the registered one gives the entry's id.
    pub unconfirmed_identity: Option<(&'static str, References)>,
}

impl PayloadContext<'_> {
    /// Returns whether the creditor answers the entry, and so gets a status by what the payload states.
    pub fn is_answerable(&self) -> bool {
        self.entry.outcome == Outcome::Reserved
            && !matches!(self.entry.instruction.kind, Kind::LinkedReservation { .. })
    }

    /// Like [`BankReferences::parse`], but fails if `payload` contradicts the entry. References that do not
    /// identify the entry are omitted, or are a contradiction if it is answerable and has not settled.
    pub fn check_payload(
        &self,
        reference: Option<&str>,
        payload: &[u8],
    ) -> Result<CheckedPayload, Contradiction> {
        let message = extract_message(payload);
        let text = message.as_deref().and_then(|message| decode_text(message).ok());
        let document = text.as_deref().and_then(|text| Document::parse(text).ok());
        let envelope = document.as_ref().and_then(|x| Envelope::locate_parts(x).ok());
        let stated = match &envelope {
            Some(envelope) => self.check_message(envelope)?,
            None if !self.is_legacy() && message.as_deref().is_none_or(may_state_amount) => {
                return Err(Contradiction::Structure);
            }
            None => BankReferences::default(),
        };
        let unconfirmed_identity = (envelope.map(|envelope| envelope.message_type))
            .filter(|x| self.needs_selectors() && x.is_credit_transfer())
            .filter(|x| self.find_element(x.get_name()).is_none())
            .map(|message_type| (message_type.get_name(), stated.to_references()));
        // A message inside other text has never added references to an item or a camt.054.
        let is_whole = matches!(message, Some(Cow::Borrowed(x)) if x.len() == payload.len());
        let stated = if is_whole { stated } else { BankReferences::default() };
        let references = stated.add_ledger_references(self.entry, reference, payload);
        Ok(CheckedPayload { references, unconfirmed_identity })
    }

    fn needs_selectors(&self) -> bool {
        self.is_answerable() && !self.is_settled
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
        let id_name = self.find_element(message_type.get_name()).map(|x| [x.get_name()]);
        let values = match &id_name {
            _ if !self.needs_selectors() => CheckedValues::Amounts,
            Some(name) => CheckedValues::Selectors(name),
            None => CheckedValues::Selectors(get_reference_names(message_type)),
        };
        if role != Role::Payment || check_payment_message(envelope, &elements, values).is_err() {
            return Err(Contradiction::Structure);
        }
        self.check_amounts(envelope, &elements)?;
        let only = element.filter(|_| elements.len() == 1 && self.has_id(envelope, &stated));
        match (only, self.needs_selectors()) {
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

    fn check_sender(&self, envelope: &Envelope, element: Node) -> Result<(), Contradiction> {
        let agents = parse_agents(envelope, element).ok_or(Contradiction::Structure)?;
        let is_misdirected = agents.misdirects_answer(self.configuration, self.entry);
        if is_misdirected { Err(Contradiction::Sender) } else { Ok(()) }
    }
}

/// The values of a payload that decide whose payment an answer selects, if it repeats them.
#[derive(Debug, Default)]
pub struct StatedOrigin {
    /// Each member that a sender or the debtor's bank may stand for.
    pub members: BTreeSet<AccountId>,
    /// The debtor's own `ClrSysRef`, if it has the form of a location.
    pub location: Option<Cursor>,
}

impl StatedOrigin {
    /// Reads the first transaction of the message in `payload`.
    pub fn parse(configuration: &Configuration, payload: &[u8]) -> Option<Self> {
        let message = extract_message(payload)?;
        let text = decode_text(&message).ok()?;
        let document = Document::parse(&text).ok()?;
        let envelope = Envelope::locate_parts(&document).ok()?;
        let element = *envelope.list_transactions().first()?;
        let location_path = match envelope.message_type {
            MessageType::Return => "ClrSysRef",
            _ => "PmtId/ClrSysRef",
        };
        Some(Self {
            members: parse_agents(&envelope, element)?.list_debtor_members(configuration),
            location: find_text(element, location_path).and_then(|x| parse_location(&x)),
        })
    }
}

fn parse_agents(envelope: &Envelope, element: Node) -> Option<Agents> {
    let group = Agents::parse_group(envelope);
    match envelope.message_type {
        MessageType::Return => Agents::parse_return(element, &group).ok(),
        _ => Agents::parse_transaction(element, &group).ok(),
    }
}
