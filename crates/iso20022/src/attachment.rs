//! Finds what a creditor could read as a payment message in any payload.

use std::borrow::Cow;

use memchr::{memchr, memmem, memrchr};
use serde::Deserialize;
use serde_json::Value;

use crate::ambiguity::find_declared_encoding;

const AMOUNT_NAME: &[u8] = b"IntrBkSttlmAmt";

/// The object in which [`Parties`](crate::Parties) puts the debtor's payload.
#[derive(Deserialize)]
struct Wrapper {
    #[serde(default)]
    payload: Value,
}

/// Returns the text in the field `payload` of a JSON object, or the XML with a settlement amount inside other
/// text, or else all of `payload`. Returns `None` for malformed JSON in which a lenient reader may find an amount.
pub(crate) fn extract_message(payload: &[u8]) -> Option<Cow<'_, [u8]>> {
    let start = payload.strip_prefix("\u{feff}".as_bytes()).unwrap_or(payload).trim_ascii_start();
    match start.first() {
        Some(b'<') => Some(payload.into()),
        Some(b'{') => match serde_json::from_slice(start) {
            Ok(Wrapper { payload: Value::String(text) }) => {
                Some(trim_to_markup(text.as_bytes()).to_vec().into())
            }
            Ok(_) => Some(payload.into()),
            Err(_) if contains_bytes(start, b"\"payload\"") || contains_bytes(start, b"\\u00") => {
                let may_have_amount =
                    [AMOUNT_NAME, b"\\u00"].iter().any(|x| contains_bytes(start, x));
                (!may_have_amount).then_some(payload.into())
            }
            Err(_) => Some(trim_to_markup(payload).into()),
        },
        Some(b'[' | b'"') if serde_json::from_slice::<Value>(start).is_ok() => Some(payload.into()),
        _ => Some(trim_to_markup(payload).into()),
    }
}

/// Omits the text around the tags, if one of them is that of a settlement amount.
fn trim_to_markup(text: &[u8]) -> &[u8] {
    let range = memchr(b'<', text).zip(memrchr(b'>', text));
    let markup = range.and_then(|(start, end)| text.get(start..=end));
    markup.filter(|markup| contains_bytes(markup, b"IntrBkSttlmAmt>")).unwrap_or(text)
}

/// Returns whether another XML parser may find a settlement amount in `payload`, also in another encoding or
/// through entities.
pub(crate) fn may_state_amount(payload: &[u8]) -> bool {
    const EBCDIC_DECLARATION: &[u8] = b"\x4c\x6f\xa7\x94";
    let is_padding = |byte: &u8| matches!(byte, 0 | 0xbb | 0xbf | 0xef | 0xfe | 0xff);
    let bytes = payload.iter().copied().filter(|byte| !is_padding(byte));
    let mut bytes = bytes.skip_while(u8::is_ascii_whitespace).peekable();
    if bytes.peek() != Some(&b'<') {
        return payload.starts_with(EBCDIC_DECLARATION);
    }
    let text = Vec::from_iter(bytes);
    // An entity's text can spell a name only with character references, parameter entities or another file.
    let hides_names = |definitions: &[u8]| {
        [&b"&#"[..], b"SYSTEM", b"PUBLIC"].iter().any(|x| contains_bytes(definitions, x))
            || memmem::find_iter(definitions, b"!ENTITY").any(|index| {
                definitions[index + b"!ENTITY".len()..].trim_ascii_start().starts_with(b"%")
            })
    };
    find_declared_encoding(&text).is_none()
        || contains_bytes(&text, AMOUNT_NAME)
        || memmem::find(&text, b"!ENTITY").is_some_and(|index| hides_names(&text[index..]))
}

fn contains_bytes(text: &[u8], part: &[u8]) -> bool {
    memmem::find(text, part).is_some()
}
