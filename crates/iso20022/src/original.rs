//! What a return, a status request or a notice states about an earlier payment.

use pelham_types::{
    Configuration, CurrencyCode, Entry, Instruction, OPERATOR, TransferId,
    client_protocol::Cursor,
    input::{Notation, is_placeholder, parse_amount},
};

use crate::{
    IdElement, Reason, References, Rejection,
    camt053::Booking,
    document::{find_text, get_text},
    format_date, format_ledger_reference, format_time,
    message_type::MessageType,
    reason::reject_malformed,
    tree::Node,
};

/// The names of the elements beside the transactions that name the original message.
const GROUP_NAMES: [&str; 3] = ["OrgnlGrpInf", "OrgnlGrpInfAndCxl", "OrgnlGrpInfAndSts"];

/// The identifiers and values of an original payment. A placeholder counts as absent.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OriginalPayment {
    /// `OrgnlInstrId`, `OrgnlEndToEndId`, `OrgnlTxId` and `OrgnlUETR`.
    pub references: References,
    /// `OrgnlMsgId`.
    pub message_id: Option<String>,
    /// `OrgnlMsgNmId`.
    pub message_name: Option<String>,
    /// `OrgnlClrSysRef`, if it has the form `HEIGHT-POSITION`.
    pub location: Option<Cursor>,
    /// The currency and the text of each element with the settlement amount.
    pub(crate) amounts: Vec<(String, String)>,
    /// The text of each element with the settlement date.
    pub(crate) dates: Vec<String>,
}

impl OriginalPayment {
    /// Reads the transaction `element` of a message with `message_type`.
    pub(crate) fn parse(element: Node, message_type: MessageType) -> Result<Self, Rejection> {
        let location_name = match message_type {
            MessageType::StatusRequest | MessageType::StatusReport => "ClrSysRef",
            _ => "OrgnlClrSysRef",
        };
        let parse_amount_element = |path| {
            let amount = element.find_element(path)?;
            Some((amount.get_currency().unwrap_or_default().to_owned(), get_text(amount)?))
        };
        let amounts = ["OrgnlIntrBkSttlmAmt", "OrgnlTxRef/IntrBkSttlmAmt"];
        let dates = ["OrgnlIntrBkSttlmDt", "OrgnlTxRef/IntrBkSttlmDt"];
        let references = References::parse_original(element);
        if let Some(text) =
            references.uetr.as_ref().filter(|text| TransferId::try_parse(text).is_err())
        {
            return Err(reject_malformed(format!("OrgnlUETR {text:?} is not a UUID")));
        }
        let find_in_group = |name| find_identifier(element.find_element("OrgnlGrpInf")?, name);
        Ok(Self {
            references,
            message_id: find_in_group("OrgnlMsgId"),
            message_name: find_in_group("OrgnlMsgNmId"),
            location: find_text(element, location_name).and_then(|text| parse_location(&text)),
            amounts: amounts.into_iter().filter_map(parse_amount_element).collect(),
            dates: dates.into_iter().filter_map(|path| find_text(element, path)).collect(),
        })
    }

    /// Calls [`Self::parse`] for each of `elements`, and adds the original message that their
    /// parent names, if it names exactly one.
    pub(crate) fn parse_all(
        elements: &[Node],
        message_type: MessageType,
    ) -> Vec<Result<Self, Rejection>> {
        let mut originals = Vec::with_capacity(elements.len());
        for siblings in elements.chunk_by(|left, right| left.get_parent() == right.get_parent()) {
            let parent = siblings[0].get_parent().expect("a transaction is inside the body");
            let groups: Vec<_> =
                GROUP_NAMES.into_iter().flat_map(|name| parent.iter_children(name)).collect();
            let shared = ["OrgnlMsgId", "OrgnlMsgNmId"].map(|name| match groups[..] {
                [group] => find_identifier(group, name),
                _ => None,
            });
            let parse = |element: &Node| Self::parse(*element, message_type)?.add_group(&shared);
            originals.extend(siblings.iter().map(parse));
        }
        originals
    }

    fn add_group(mut self, shared: &[Option<String>; 2]) -> Result<Self, Rejection> {
        for (own, shared) in [&mut self.message_id, &mut self.message_name].into_iter().zip(shared)
        {
            let Some(shared) = shared else { continue };
            let own = own.get_or_insert_with(|| shared.clone());
            if own != shared {
                let detail = format!("OrgnlGrpInf has {own:?}, but the group has {shared:?}");
                return Err(reject_malformed(detail));
            }
        }
        Ok(self)
    }

    /// Fails if `OrgnlMsgNmId` is an ISO 20022 type outside `type_names`, or nothing can select an entry.
    pub(crate) fn check_subject(self, type_names: &[&str]) -> Result<Self, Rejection> {
        if let Some(name) = self.get_type_name().filter(|name| !type_names.contains(&&**name)) {
            let detail = format!("OrgnlMsgNmId is {name}, not {}", type_names.join(" or "));
            return Err(reject_malformed(detail));
        }
        let detail = "the transaction has no OrgnlUETR, OrgnlTxId, OrgnlEndToEndId or clearing \
                      system reference of the form HEIGHT-POSITION";
        let has_return_id = self.references.instruction_id.is_some()
            && self.get_type_name().is_some_and(|name| name == MessageType::Return.get_name());
        let is_identified =
            has_return_id || self.location.is_some() || self.references.iter_ids().next().is_some();
        if is_identified { Ok(self) } else { Err(reject_malformed(detail)) }
    }

    /// Returns whether every stated amount is that of `instruction`.
    pub(crate) fn has_amount(
        &self,
        configuration: &Configuration,
        instruction: &Instruction,
    ) -> bool {
        let actual = Some((instruction.currency, instruction.amount));
        self.amounts.iter().all(|stated| resolve_amount(configuration, stated) == actual)
    }

    /// Returns the type in `OrgnlMsgNmId`, such as `pacs.008`, if it is an ISO 20022 name.
    pub fn get_type_name(&self) -> Option<String> {
        let name = self.message_name.as_ref()?.get(.."pacs.008".len())?;
        (name.find('.') == Some("pacs".len())).then(|| name.to_ascii_lowercase())
    }

    /// Checks that `booking` has every stated reference. A transfer that is no message has only its
    /// id, which each stated element of `PmtId` must then map to.
    pub fn check_references(&self, booking: &Booking) -> Result<(), Rejection> {
        let Entry { debtor, instruction: Instruction { id, reference_hashes, .. }, .. } =
            booking.entry;
        let stated = self.references.compute_hashes(debtor, id, self.message_id.as_deref());
        let actual = booking.get_reference_hashes();
        let has_hashes = !reference_hashes.is_empty() && !booking.entry.has_party(OPERATOR);
        let is_message = has_hashes || booking.is_identified_by_message();
        let is_id = |element| {
            (element == IdElement::Uetr || !is_message)
                && self.references.derive_id(element) == Some(id)
        };
        let comparisons = [
            ("UETR", stated.uetr, actual.uetr, Some(IdElement::Uetr)),
            ("TxId", stated.transaction_id, actual.transaction_id, Some(IdElement::TransactionId)),
            ("EndToEndId", stated.end_to_end_id, actual.end_to_end_id, Some(IdElement::EndToEndId)),
            ("MsgId", stated.message_id, actual.message_id, None),
        ];
        for (name, stated, actual, element) in comparisons {
            if stated != 0 && stated != actual && !(actual == 0 && element.is_some_and(is_id)) {
                let name = format!("Orgnl{name}");
                return Err(reject_mismatch(Reason::UnknownOriginal, &name, booking));
            }
        }
        Ok(())
    }

    /// Like [`Self::check_references`] for a payment whose payload is unreadable, because its key is lost. Also
    /// refuses a stated value that only the payload has, unless the location or `MsgId` names its message.
    pub fn check_without_payload(&self, booking: &Booking) -> Result<(), Rejection> {
        let has_hashes = !booking.entry.instruction.reference_hashes.is_empty();
        let result = self.check_references(booking);
        let states_content = self.get_type_name().is_some()
            || self.references.instruction_id.is_some()
            || !self.dates.is_empty();
        let is_exact = self.location.is_some() || self.message_id.is_some() || !states_content;
        if (result.is_ok() && is_exact) || (result.is_err() && has_hashes) {
            return result;
        }
        let location = format_ledger_reference(booking.location);
        let detail = format!(
            "the payment at {location} cannot be compared, because its key is lost; name it only by \
             the reference that it was paid under, or by that location"
        );
        Err(Rejection::new(Reason::UnknownOriginal, detail))
    }

    /// Checks the stated amounts against `booking`, and the stated `InstrId`, message type and dates
    /// against those that its payload has.
    pub fn check_values(
        &self,
        configuration: &Configuration,
        booking: &Booking,
    ) -> Result<(), Rejection> {
        let actual = &booking.references;
        let is_other_type = self
            .get_type_name()
            .zip(actual.message_type.as_ref())
            .is_some_and(|(stated, actual)| !actual.starts_with(&stated));
        let is_other_date = actual.settlement_date.as_ref().is_some_and(|requested| {
            let business_date = booking.business_date.map_or(requested.clone(), format_date);
            let dates = [requested.clone(), format_time(booking.time_ms), business_date];
            self.dates
                .iter()
                .any(|stated| dates.iter().all(|date| date.get(..10) != stated.get(..10)))
        });
        let is_other_instruction = (self.references.instruction_id.as_ref())
            .zip(actual.instruction_id.as_ref())
            .is_some_and(|(stated, actual)| !stated.eq_ignore_ascii_case(actual));
        let (reason, name) = if is_other_instruction {
            (Reason::UnknownOriginal, "OrgnlInstrId")
        } else if is_other_type {
            (Reason::UnknownOriginal, "OrgnlMsgNmId")
        } else if !self.has_amount(configuration, &booking.entry.instruction) {
            (Reason::WrongAmount, "the original settlement amount")
        } else if is_other_date {
            (Reason::InvalidDate, "the original settlement date")
        } else {
            return Ok(());
        };
        Err(reject_mismatch(reason, name, booking))
    }
}

fn reject_mismatch(reason: Reason, name: &str, booking: &Booking) -> Rejection {
    let location = format_ledger_reference(booking.location);
    Rejection::new(reason, format!("{name} is not that of the payment at {location}"))
}

/// Returns the text at `path`, unless it is absent or a placeholder such as `NOTPROVIDED`.
pub(crate) fn find_identifier(element: Node, path: &str) -> Option<String> {
    find_text(element, path).filter(|text| !is_placeholder(text))
}

fn resolve_amount(
    configuration: &Configuration,
    (code, text): &(String, String),
) -> Option<(CurrencyCode, i64)> {
    let (_, currency) = configuration.find_currency(code.parse().ok()?)?;
    Some((currency.code, parse_amount(text, currency, Notation::XmlDecimal).ok()?))
}

pub(crate) fn parse_location(text: &str) -> Option<Cursor> {
    let (height, position) = text.split_once('-')?;
    let location = Cursor { height: height.parse().ok()?, position: position.parse().ok()? };
    (location.height > 0 && format_ledger_reference(location) == text).then_some(location)
}
