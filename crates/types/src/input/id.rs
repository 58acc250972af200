//! Transfer ids as users and their systems write them.
//!
//! The mapping from a reference to its UUID never changes, because a retry under another UUID would
//! pay again. So the parser repairs nothing: it refuses a reference that is probably a damaged
//! copy of another, and a placeholder that unrelated payments would share.

use icu_properties::{CodePointSetData, props::DefaultIgnorableCodePoint};

use super::is_scientific_notation;
use crate::{TransferId, derive_transfer_id};

/// The largest length of a reference in UTF-8.
pub const MAX_REFERENCE_BYTES: usize = 140;

/// What payment formats, databases and spreadsheets write for a missing value.
const PLACEHOLDERS: [&str; 20] = [
    "NOTPROVIDED",
    "NOT PROVIDED",
    "NOT_PROVIDED",
    "NONREF",
    "NOREF",
    "N/A",
    "NULL",
    "\\N",
    "NONE",
    "NAN",
    "UNDEFINED",
    "-",
    "#N/A",
    "#REF!",
    "#VALUE!",
    "#NAME?",
    "#NUM!",
    "#NULL!",
    "#DIV/0!",
    "#ERROR!",
];

/// A text that is not usable as a transfer id.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum IdError {
    #[error("the id is empty; give a UUID or a unique reference")]
    Empty,
    /// `derived_id` keeps a transfer reachable that an earlier release accepted under `text`.
    #[error(
        "id {text:?} {problem}; if a transfer already has exactly this id, use its UUID {derived_id}"
    )]
    Refused { text: String, problem: &'static str, derived_id: TransferId },
}

/// Returns `text` itself if it is a UUID, and otherwise the UUID that is derived from it.
///
/// The caller removes what its format defines as padding, such as the spaces around a CSV field.
pub fn parse_transfer_id(text: &str) -> Result<TransferId, IdError> {
    if text.is_empty() {
        return Err(IdError::Empty);
    }
    let derived_id = derive_transfer_id(text);
    let is_missing_value = derived_id.is_nil() || is_placeholder(text);
    let problem = if text.trim() != text {
        "starts or ends with white space; remove it"
    } else if text.contains(is_invisible) {
        "contains a control, invisible or replacement character; remove it"
    } else if text.len() > MAX_REFERENCE_BYTES {
        "exceeds 140 bytes; shorten it"
    } else if is_missing_value {
        "is a placeholder for a missing value; give the payment a unique reference"
    } else if is_scientific_notation(text) {
        "has lost digits to scientific notation; format the column as text"
    } else if text.starts_with(['\'', '"', '‘', '“']) || text.starts_with("=\"") {
        "starts with a quotation mark; remove the quoting"
    } else if is_misspelled_uuid(text) {
        "is a UUID in a non-standard form; write it as 8-4-4-4-12 hexadecimal digits"
    } else {
        return Ok(derived_id);
    };
    Err(IdError::Refused { text: text.into(), problem, derived_id })
}

/// Returns whether `text` stands for a missing value, such as `NOTPROVIDED`.
pub fn is_placeholder(text: &str) -> bool {
    // A spreadsheet shows `####` for a number that is wider than its column.
    text.bytes().all(|byte| byte == b'#')
        || PLACEHOLDERS.iter().any(|placeholder| placeholder.eq_ignore_ascii_case(text))
}

/// Returns whether `character` is displayed as nothing or like a space, or marks a decoding error.
fn is_invisible(character: char) -> bool {
    character.is_control()
        || (character.is_whitespace() && character != ' ')
        || ('\u{fffd}'..='\u{ffff}').contains(&character)
        || (!character.is_ascii()
            && CodePointSetData::new::<DefaultIgnorableCodePoint>().contains(character))
}

/// Returns whether `text` is a UUID for a person, but a reference for [`derive_transfer_id`].
fn is_misspelled_uuid(text: &str) -> bool {
    if text.len() < uuid::fmt::Simple::LENGTH || TransferId::try_parse(text).is_ok() {
        return false;
    }
    let lower_case = text.to_ascii_lowercase();
    let digits = lower_case.trim_start_matches("urn:").trim_start_matches("uuid:");
    let digits = digits.trim_matches(['{', '}', '(', ')', '<', '>', '[', ']', '\'', '"']);
    TransferId::try_parse(&digits.replace(['‐', '‑', '–'], "-")).is_ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    const UUID: &str = "f75270bc-95b9-5d43-9db8-398fb8267a24";

    #[test]
    fn accepted_ids_keep_their_released_uuids() {
        let upper_case = UUID.to_uppercase();
        let spellings =
            [&UUID.replace('-', ""), &format!("{{{UUID}}}"), &format!("urn:uuid:{UUID}")];
        for text in
            spellings.map(String::as_str).into_iter().chain([UUID, &upper_case, "invoice-7"])
        {
            assert_eq!(parse_transfer_id(text).unwrap().to_string(), UUID, "{text}");
        }
        for text in ["007", "1E5", "INV 1", "=1+1", "O'Neil", "Müller/2027", "202701070000012000"]
        {
            assert_eq!(parse_transfer_id(text), Ok(derive_transfer_id(text)));
        }
    }

    #[test]
    fn damaged_ids_and_placeholders_are_refused() {
        for (text, expected) in [
            ("INV-1 ", "white space"),
            ("\u{a0}INV-1", "white space"),
            (&format!("{UUID}\r"), "white space"),
            ("INV\u{a0}1", "invisible"),
            ("\u{feff}INV-1", "invisible"),
            ("INV-1\u{200b}", "invisible"),
            ("INV-1\u{3164}", "invisible"),
            ("INV-1\u{e0100}", "invisible"),
            ("M\u{fffd}ller", "replacement"),
            (&"x".repeat(141), "140 bytes"),
            ("NotProvided", "placeholder"),
            ("#REF!", "placeholder"),
            ("######", "placeholder"),
            ("00000000-0000-0000-0000-000000000000", "placeholder"),
            ("2,02701E+17", "lost digits"),
            ("2.0270107E17", "lost digits"),
            ("'007", "quotation mark"),
            ("=\"007\"", "quotation mark"),
            (&format!("uuid:{UUID}"), "non-standard"),
            (&format!("({UUID})"), "non-standard"),
        ] {
            let message = parse_transfer_id(text).unwrap_err().to_string();
            assert!(message.contains(expected), "{message}");
            assert!(message.ends_with(&derive_transfer_id(text).to_string()), "{message}");
        }
        assert_eq!(parse_transfer_id(""), Err(IdError::Empty));
    }
}
