//! The fields that JSON has for an entry beyond those of an immediate payment.

use std::fmt;

use pelham_iso20022::{format_date, format_ledger_reference, format_time};
use pelham_payments::find_business_date;
use pelham_types::{Configuration, Control, Digest, Entry, Header, Kind, ReasonCode, TransferId};
use serde::{Serialize, Serializer};
use utoipa::ToSchema;

/// What an entry states about its payment's mode and state, or about another event.
#[derive(Default, Serialize, ToSchema)]
pub struct EntryDetails {
    /// Of an entry that is no payment: `accept`, `reject`, `cancel`, `control`, `balance_low`,
    /// `balance_restored`, `day_totals` or `day_end`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub event: Option<&'static str>,
    /// The payment that an `accept`, `reject` or `cancel` is about.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<uuid::Uuid>)]
    payment_id: Option<TransferId>,
    /// The time after which a `reserved` or `queued` payment ends unpaid, if its debtor has set it.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(format = DateTime)]
    deadline: Option<String>,
    /// `urgent` or `normal`, in the mode `queued`.
    #[serde(skip_serializing_if = "Option::is_none")]
    priority: Option<&'static str>,
    /// Equal for all legs of a link. A `reserved` leg needs no answer.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    link: Option<Digest>,
    /// In a deferred payment's final entry: `HEIGHT-POSITION` of its `reserved` or `queued` one.
    #[serde(skip_serializing_if = "Option::is_none")]
    first_entry: Option<String>,
    /// The creditor's ISO 20022 code, with the outcome `rejected`.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>, example = "AC04")]
    rejection_reason: Option<ReasonCode>,
    /// The setting of a `control`: an object whose only field has its name.
    #[serde(skip_serializing_if = "Option::is_none", serialize_with = "serialize_control")]
    #[schema(value_type = Option<Object>)]
    control: Option<Control>,
    /// Present if the network has a cut-over. That of `day_totals` and `day_end` is the closed day.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(format = Date)]
    business_date: Option<String>,
}

impl EntryDetails {
    /// Describes `entry`, whose block has `header`.
    pub fn new(configuration: &Configuration, entry: &Entry, header: &Header) -> Self {
        let mut details = Self::default();
        let mut business_date = find_business_date(configuration, header.height, header.time_ms);
        match entry.instruction.kind {
            Kind::Reservation { deadline_ms } => details.deadline = Some(format_time(deadline_ms)),
            Kind::QueuedTransfer { deadline_ms, is_urgent } => {
                details.deadline = Some(format_time(deadline_ms));
                details.priority = Some(if is_urgent { "urgent" } else { "normal" });
            }
            Kind::LinkedTransfer { link } => details.link = Some(link.digest),
            Kind::LinkedReservation { deadline_ms, link, .. } => {
                (details.deadline, details.link) =
                    (Some(format_time(deadline_ms)), Some(link.digest));
            }
            Kind::Completion { first_entry, reason_code } => {
                details.first_entry = Some(format_ledger_reference(first_entry));
                details.rejection_reason = reason_code;
            }
            Kind::Accept { payment_id, .. } => details.set_answer("accept", payment_id),
            Kind::Reject { payment_id, .. } => details.set_answer("reject", payment_id),
            Kind::Cancel { payment_id, .. } => details.set_answer("cancel", payment_id),
            Kind::SetControl { control } => {
                (details.event, details.control) = (Some("control"), Some(control));
            }
            Kind::BalanceAlert { is_low } => {
                details.event = Some(if is_low { "balance_low" } else { "balance_restored" });
            }
            Kind::DayTotals { business_date: date, .. } => {
                (details.event, business_date) = (Some("day_totals"), Some(date));
            }
            Kind::DayEnd { business_date: date, .. } => {
                (details.event, business_date) = (Some("day_end"), Some(date));
            }
            _ => {}
        }
        Self { business_date: business_date.map(format_date), ..details }
    }

    fn set_answer(&mut self, event: &'static str, payment_id: TransferId) {
        (self.event, self.payment_id) = (Some(event), Some(payment_id));
    }
}

/// Lists the present fields but `event`, each after a comma.
impl fmt::Display for EntryDetails {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let fields = serde_json::to_value(self).map_err(|_| fmt::Error)?;
        let mut fields = fields.as_object().into_iter().flatten().filter(|x| x.0 != "event");
        fields.try_for_each(|(name, value)| {
            // A control is an object whose only field has its name.
            let inner = value.as_object().and_then(|fields| fields.iter().next());
            match inner.unwrap_or((name, value)) {
                (name, value) if *value == serde_json::json!({}) => {
                    write!(formatter, ", control {name}")
                }
                (name, value) => write!(formatter, ", {}", format_field(name, value)),
            }
        })
    }
}

/// A setting without values would otherwise be a string, which a client of the schema refuses.
fn serialize_control<S: Serializer>(
    control: &Option<Control>,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    match serde_json::to_value(control).map_err(serde::ser::Error::custom)? {
        serde_json::Value::String(name) => serde_json::json!({name: {}}).serialize(serializer),
        value => value.serialize(serializer),
    }
}

/// Returns `name` and `value` as words, such as `freeze (is frozen true)`.
fn format_field(name: &str, value: &serde_json::Value) -> String {
    let text = match value {
        serde_json::Value::String(text) => text.clone(),
        serde_json::Value::Null => "none".into(),
        serde_json::Value::Object(fields) => {
            let fields = fields.iter().map(|(name, value)| format_field(name, value));
            format!("({})", Vec::from_iter(fields).join(", "))
        }
        _ => value.to_string(),
    };
    format!("{} {text}", name.replace('_', " "))
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn every_control_is_an_object_as_its_schema_states() {
        for (control, expected, text) in [
            (Control::PaymentLimit, json!({"payment_limit": {}}), ", control payment_limit"),
            (
                Control::Freeze { is_frozen: true },
                json!({"freeze": {"is_frozen": true}}),
                ", freeze (is frozen true)",
            ),
        ] {
            let details = EntryDetails { control: Some(control), ..EntryDetails::default() };
            assert_eq!(serde_json::to_value(&details).unwrap()["control"], expected);
            assert_eq!(details.to_string(), text);
        }
    }
}
