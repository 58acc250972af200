//! Ledger values as users see them: decimal amounts, member names and RFC 3339 times.

use std::fmt;

use pelham_client::CertifiedEntry;
use pelham_payments::get_linked_id;
use pelham_scheme::EntryDetails;
use pelham_types::{
    AccountId, Configuration, Control, Digest, Entry, Header, Height, Kind, NO_LIMIT, OPERATOR,
    Receipt, Role, TransferId,
};
use serde::Serialize;

/// A certified transfer.
#[derive(Serialize)]
pub struct TransferView {
    id: TransferId,
    debtor: AccountId,
    creditor: AccountId,
    amount: String,
    currency: String,
    outcome: &'static str,
    #[serde(skip_serializing_if = "Option::is_none")]
    related_id: Option<TransferId>,
    height: Height,
    position: u32,
    pub time: String,
    payload_length: u32,
    payload_hash: Digest,
    #[serde(skip_serializing_if = "Option::is_none")]
    operation: Option<serde_json::Value>,
    #[serde(flatten)]
    details: EntryDetails,
    #[serde(skip)]
    parties: String,
    #[serde(skip)]
    role: Role,
    #[serde(skip)]
    is_limit_removal: bool,
}

impl TransferView {
    /// Describes the entry at `position` of the block with `header`.
    fn new(configuration: &Configuration, header: &Header, position: u32, entry: &Entry) -> Self {
        let Entry { debtor, instruction, .. } = *entry;
        let amount = configuration
            .find_display_currency(instruction.currency)
            .format_amount(instruction.amount);
        let role = entry.get_role();
        let [from, to] =
            [debtor, instruction.creditor].map(|party| format_member(configuration, party));
        Self {
            id: instruction.id,
            debtor,
            creditor: instruction.creditor,
            amount,
            currency: instruction.currency.to_string(),
            outcome: entry.get_outcome_name(),
            related_id: get_linked_id(instruction.kind),
            height: header.height,
            position,
            time: format_time(header.time_ms),
            payload_length: instruction.payload_length,
            payload_hash: instruction.payload_hash,
            operation: None,
            details: EntryDetails::new(configuration, entry, header),
            parties: match role {
                Role::Key | Role::Close | Role::Marker | Role::Control | Role::Report => {
                    format!("of {from}")
                }
                Role::Payment | Role::Notice | Role::Operation | Role::Answer => {
                    format!("from {from} to {to}")
                }
            },
            role,
            is_limit_removal: instruction.amount == NO_LIMIT
                && matches!(
                    instruction.kind,
                    Kind::SetControl {
                        control: Control::PaymentLimit
                            | Control::OutflowLimit { .. }
                            | Control::BilateralLimit { .. }
                    }
                ),
        }
    }

    /// Describes a transfer that the client has verified.
    pub fn from_entry(configuration: &Configuration, entry: &CertifiedEntry) -> Self {
        let view = Self::new(
            configuration,
            entry.get_header(),
            entry.get_cursor().position,
            entry.get_entry(),
        );
        let first = &entry.get_first_entry().get_entry().instruction;
        Self { payload_length: first.payload_length, payload_hash: first.payload_hash, ..view }
    }

    /// Describes the transfer that `receipt` proves.
    pub fn from_receipt(configuration: &Configuration, receipt: &Receipt) -> Self {
        Self {
            operation: receipt.operation.as_ref().map(|operation| serde_json::json!(operation)),
            ..Self::new(configuration, &receipt.proof.header, receipt.position, &receipt.entry)
        }
    }
}

impl fmt::Display for TransferView {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { id, amount, currency, parties, outcome, height, position, .. } = self;
        let subject = match (&self.operation, self.role) {
            (Some(operation), _) => operation.to_string(),
            (None, Role::Key) => "a key".into(),
            (None, Role::Close) => "a closed id".into(),
            (None, Role::Marker) => "a marker".into(),
            (None, _) => match self.details.event {
                Some(event) if currency == "XXX" => event.into(),
                Some(event) if self.is_limit_removal => format!("{event}, no {currency} limit"),
                Some(event) => format!("{event}, {amount} {currency}"),
                None => format!("{amount} {currency}"),
            },
        };
        write!(
            formatter,
            "{outcome}: {subject} {parties}, id {id}, height {height}, position {position}"
        )?;
        self.details.fmt(formatter)?;
        self.related_id.map_or(Ok(()), |related_id| write!(formatter, ", related id {related_id}"))
    }
}

/// Returns a member's name and index, or "the operator".
pub fn format_member(configuration: &Configuration, member: AccountId) -> String {
    match configuration.members.get(usize::from(member)) {
        Some(known) => format!("{} [{member}]", known.name),
        None if member == OPERATOR => "the operator".into(),
        None => format!("member [{member}]"),
    }
}

/// Formats a Unix time as RFC 3339, or as a number if it is out of range.
pub fn format_time(time_ms: u64) -> String {
    let time = jiff::Timestamp::from_millisecond(time_ms.try_into().unwrap_or(i64::MAX));
    time.map_or_else(|_| time_ms.to_string(), |time| format!("{time:.0}"))
}

#[cfg(test)]
mod tests {
    use pelham_types::{
        CurrencyCode, FaultBounds, Instruction, Outcome, development::DevelopmentNetwork,
    };

    use super::*;

    #[test]
    fn removal_of_a_limit_shows_no_amount() {
        let bounds = FaultBounds::from_validator_count(6).unwrap();
        let genesis = DevelopmentNetwork::generate(bounds, &mut rand::rng()).genesis;
        let header = Header {
            height: 1,
            previous_header: Digest::ZERO,
            block_digest: Digest::ZERO,
            time_ms: 0,
            entry_count: 1,
            outcomes_root: Digest::ZERO,
            balances_root: Digest::ZERO,
        };
        for (control, amount, expected) in [
            (Control::PaymentLimit, NO_LIMIT, "control, no EUR limit of "),
            (Control::OutflowLimit { window_ms: u32::MAX }, NO_LIMIT, "control, no EUR limit of "),
            (Control::PaymentLimit, 100, "control, 1.00 EUR of "),
            (Control::BalanceFloor, NO_LIMIT, "control, 92233720368547758.07 EUR of "),
        ] {
            let instruction = Instruction::new_limit(
                TransferId::nil(),
                control,
                None,
                CurrencyCode(*b"EUR"),
                amount,
            );
            let entry = Entry { debtor: AccountId(0), instruction, outcome: Outcome::Recorded };
            let configuration = Configuration::from_genesis(&genesis);
            let text = TransferView::new(&configuration, &header, 0, &entry).to_string();
            assert!(text.contains(expected), "{text}");
        }
    }
}
