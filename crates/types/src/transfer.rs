//! Transfer ids, and the references from which they are derived.

use unicode_normalization::UnicodeNormalization;

/// The 128 bits that, together with the debtor, identify a transfer.
pub type TransferId = uuid::Uuid;

/// The UUID namespace of transfer ids that are derived from other references. Changing it would
/// make every retry of such a transfer a new payment.
const REFERENCE_NAMESPACE: TransferId = uuid::uuid!("7c1e5a0e-52b1-4d0b-9f43-70656c68616d");

/// Returns `reference` itself if it is a UUID, and otherwise its name-based (version 5) UUID.
///
/// The name is in Unicode NFC, because editors change the composition of accents without notice.
/// For text from a user or a file, call [`parse_transfer_id`](crate::input::parse_transfer_id),
/// which refuses damaged references first.
pub fn derive_transfer_id(reference: &str) -> TransferId {
    TransferId::try_parse(reference).unwrap_or_else(|_| {
        TransferId::new_v5(&REFERENCE_NAMESPACE, convert_to_nfc(reference).as_bytes())
    })
}

/// Returns the form of `reference` whose bytes determine its id, or `None` if it is a UUID.
pub fn normalize_reference(reference: &str) -> Option<String> {
    TransferId::try_parse(reference).is_err().then(|| convert_to_nfc(reference).into())
}

fn convert_to_nfc(text: &str) -> std::borrow::Cow<'_, str> {
    if text.is_ascii() { text.into() } else { text.nfc().collect() }
}

pub(crate) mod integer_string {
    use serde::{Deserialize, Deserializer, Serializer, de::Error};

    pub fn serialize<S: Serializer>(value: &i64, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(value)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<i64, D::Error> {
        String::deserialize(deserializer)?.parse().map_err(D::Error::custom)
    }
}
