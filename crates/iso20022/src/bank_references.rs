//! The banks' own references of a ledger entry, for streams and statements.

use borsh::{BorshDeserialize, BorshSerialize};
use pelham_types::{AccountId, Entry, Kind, OPERATOR, TransferId, input::parse_transfer_id};
use serde::{Serialize, Serializer};
use utoipa::ToSchema;

use crate::{
    References,
    attachment::extract_message,
    document::{decode_text, find_text, get_text},
    envelope::Envelope,
    message_type::MessageType,
    original::find_identifier,
    tree::{Document, Node},
};

const REASON_PATHS: [&str; 3] = ["RtrRsnInf/Rsn", "CxlRsnInf/Rsn", "CxlStsRsnInf/Rsn"];

/// The references that the debtor sent with a transfer. In a pacs.004, camt.056 or camt.029,
/// `instruction_id`, `end_to_end_id`, `transaction_id` and `uetr` are those of the original payment.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, ToSchema)]
pub struct BankReferences {
    /// The id as the debtor wrote it in CSV, in JSON or on the command line, unless it is a UUID.
    pub reference: Option<String>,
    /// The payload's ISO 20022 message type, such as `pacs.008.001.08`.
    pub message_type: Option<String>,
    /// `MsgId` or `Assgnmt/Id`.
    pub message_id: Option<String>,
    /// `InstrId`.
    pub instruction_id: Option<String>,
    /// `EndToEndId`.
    pub end_to_end_id: Option<String>,
    /// `TxId`.
    pub transaction_id: Option<String>,
    /// `UETR`.
    pub uetr: Option<String>,
    /// `RtrId`.
    pub return_id: Option<String>,
    /// The reason code of a return, a cancellation request or its refusal.
    pub reason: Option<String>,
    /// Whether `reason` is no ISO 20022 code.
    #[schema(ignore)]
    pub has_proprietary_reason: bool,
    /// In a return: the transfer id of the original payment, whose debtor is this creditor.
    pub original_id: Option<String>,
    /// `IntrBkSttlmDt`.
    #[schema(ignore)]
    pub settlement_date: Option<String>,
    /// `PmtId/ClrSysRef`.
    #[schema(ignore)]
    pub clearing_reference: Option<String>,
}

impl BankReferences {
    /// Reads the references of `entry`. The debtor chose `reference` and `payload`, so a reference
    /// that does not map to the entry's id is dropped, and a payload that is no message adds nothing.
    pub fn parse(entry: &Entry, reference: Option<&str>, payload: &[u8]) -> Self {
        let stated = Self::parse_message(entry.instruction.id, payload).unwrap_or_default();
        stated.add_ledger_references(entry, reference, payload)
    }

    /// Adds `reference` and `original_id`, which follow from `entry`.
    pub(crate) fn add_ledger_references(
        self,
        entry: &Entry,
        reference: Option<&str>,
        payload: &[u8],
    ) -> Self {
        // The payload of funding or of a request for it is its reference.
        let funding_reference =
            || str::from_utf8(payload).ok().filter(|_| entry.has_party(OPERATOR));
        let reference = (reference.or_else(funding_reference))
            .filter(|text| parse_transfer_id(text) == Ok(entry.instruction.id));
        let original_id = match entry.instruction.kind {
            Kind::Return { original_id } => Some(original_id),
            Kind::Legacy if self.is_return() => reference
                .and_then(|text| parse_return_reference(text, entry.instruction.creditor))
                .map(|(id, _)| id),
            _ => None,
        };
        let original_id = original_id.map(|id| id.to_string());
        Self { reference: reference.map(str::to_owned), original_id, ..self }
    }

    /// Returns whether the payload is a pacs.004.
    pub fn is_return(&self) -> bool {
        self.has_type(MessageType::Return)
    }

    pub(crate) fn has_type(&self, message_type: MessageType) -> bool {
        self.message_type.as_ref().is_some_and(|name| name.starts_with(message_type.get_name()))
    }

    /// Returns the elements of `PmtId`.
    pub fn to_references(&self) -> References {
        let Self { instruction_id, end_to_end_id, transaction_id, uetr, .. } = self.clone();
        References { instruction_id, end_to_end_id, transaction_id, uetr }
    }

    /// Returns each reference with its name in JSON and CSV.
    pub fn list_fields(&self) -> [(&'static str, &Option<String>); 10] {
        [
            ("reference", &self.reference),
            ("message_type", &self.message_type),
            ("message_id", &self.message_id),
            ("instruction_id", &self.instruction_id),
            ("end_to_end_id", &self.end_to_end_id),
            ("transaction_id", &self.transaction_id),
            ("uetr", &self.uetr),
            ("return_id", &self.return_id),
            ("reason", &self.reason),
            ("original_id", &self.original_id),
        ]
    }

    fn parse_message(id: TransferId, payload: &[u8]) -> Option<Self> {
        let message = extract_message(payload)?;
        let text = decode_text(&message).ok()?;
        let document = Document::parse(&text).ok()?;
        let envelope = Envelope::locate_parts(&document).ok()?;
        let element = select_transaction(&envelope, &envelope.list_transactions(), id);
        Some(Self::from_transaction(&envelope, element))
    }

    /// Reads the references of the message, and those of its transaction `element`.
    pub(crate) fn from_transaction(envelope: &Envelope, element: Option<Node>) -> Self {
        let find_own = |path| find_text(element?, path);
        let own_reasons = REASON_PATHS.into_iter().filter_map(|path| element?.find_element(path));
        let reason = (own_reasons.chain(envelope.body.find_element("OrgnlGrpInf/RtrRsnInf/Rsn")))
            .find(|item| get_text(*item).is_some());
        let References { instruction_id, end_to_end_id, transaction_id, uetr } =
            element.map(|x| parse_references(envelope, x)).unwrap_or_default();
        Self {
            message_id: envelope.find_message_id(),
            instruction_id,
            end_to_end_id,
            transaction_id,
            uetr,
            return_id: element.and_then(|element| find_identifier(element, "RtrId")),
            reason: reason.and_then(get_text),
            has_proprietary_reason: reason.is_some_and(|item| item.find_element("Prtry").is_some()),
            settlement_date: find_own("IntrBkSttlmDt")
                .or_else(|| find_text(envelope.group_header, "IntrBkSttlmDt")),
            clearing_reference: find_own("PmtId/ClrSysRef"),
            message_type: Some(envelope.name.clone()),
            ..Self::default()
        }
    }
}

/// Returns the one among the transactions `elements` that is the transfer `id`.
pub(crate) fn select_transaction<'a, 'input>(
    envelope: &Envelope,
    elements: &[Node<'a, 'input>],
    id: TransferId,
) -> Option<Node<'a, 'input>> {
    match elements {
        [only] => Some(*only),
        // Release 0.1.0 sent the whole message with each of its transactions.
        _ => (elements.iter().copied())
            .find(|element| parse_references(envelope, *element).derive_unchecked_id() == Some(id)),
    }
}

fn parse_references(envelope: &Envelope, element: Node) -> References {
    match envelope.message_type.is_credit_transfer() {
        true => References::parse(element),
        false => References::parse_original(element),
    }
}

/// Omits the absent references.
impl Serialize for BankReferences {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(self.list_fields().into_iter().filter(|(_, text)| text.is_some()))
    }
}

/// Returns the reference of the return slot `number`, from 1, of the payment `id` by `debtor`.
/// Releases before 0.7.0 derived a return's transfer id from it. This is a stored format.
pub fn format_return_reference(debtor: AccountId, id: TransferId, number: u32) -> String {
    format!("pacs.004/{debtor}/{id}/{number}")
}

/// Returns the payment's id and the return's number, if `reference` is that of a return to `original_debtor`.
pub fn parse_return_reference(
    reference: &str,
    original_debtor: AccountId,
) -> Option<(TransferId, u32)> {
    let mut parts = reference.rsplit('/');
    let (number, id) = (parts.next()?.parse().ok()?, parts.next()?.parse().ok()?);
    (format_return_reference(original_debtor, id, number) == reference).then_some((id, number))
}
