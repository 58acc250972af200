//! Finds what a creditor could read as a payment message in any payload.

use std::{borrow::Cow, fmt};

use memchr::{memchr_iter, memmem, memrchr};
use serde::{
    Deserializer,
    de::{IgnoredAny, MapAccess, Visitor},
};
use serde_json::Value;

use crate::ambiguity::find_declared_encoding;

const AMOUNT_NAME: &[u8] = b"IntrBkSttlmAmt";

/// Collects each text under the name `payload`, in which [`Parties`](crate::Parties) puts the debtor's payload.
/// Some JSON decoders ignore a name's letter case.
struct PayloadFields;

impl<'de> Visitor<'de> for PayloadFields {
    type Value = Vec<String>;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("an object")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Self::Value, A::Error> {
        let mut texts = Vec::new();
        while let Some(name) = map.next_key::<String>()? {
            if !name.eq_ignore_ascii_case("payload") {
                map.next_value::<IgnoredAny>()?;
            } else if let Value::String(text) = map.next_value()? {
                texts.push(text);
            }
        }
        Ok(texts)
    }
}

/// Returns the text in the field `payload` of a JSON object, or the XML with a settlement amount inside other
/// text, or else all of `payload`. Returns `None` for ambiguous JSON in which a lenient reader may find an amount.
pub(crate) fn extract_message(payload: &[u8]) -> Option<Cow<'_, [u8]>> {
    let start = payload.strip_prefix("\u{feff}".as_bytes()).unwrap_or(payload).trim_ascii_start();
    match start.first() {
        Some(b'<') => Some(payload.into()),
        Some(b'{') => match parse_payload_fields(start).as_deref() {
            Some([]) => Some(payload.into()),
            Some([text]) => Some(trim_to_markup(text.as_bytes()).to_vec().into()),
            _ => {
                let text = decode_ascii_escapes(start);
                let is_wrapper = text.len() < start.len()
                    || contains_bytes(&text.to_ascii_lowercase(), b"\"payload\"");
                (!is_wrapper || !contains_bytes(&text, AMOUNT_NAME))
                    .then(|| trim_to_markup(payload).into())
            }
        },
        Some(b'[' | b'"') if serde_json::from_slice::<Value>(start).is_ok() => Some(payload.into()),
        _ => Some(trim_to_markup(payload).into()),
    }
}

fn parse_payload_fields(json: &[u8]) -> Option<Vec<String>> {
    let mut deserializer = serde_json::Deserializer::from_slice(json);
    let texts = deserializer.deserialize_map(PayloadFields).ok()?;
    deserializer.end().is_ok().then_some(texts)
}

/// Replaces each JSON escape from `\u0000` to `\u007f` with its character.
fn decode_ascii_escapes(mut json: &[u8]) -> Vec<u8> {
    let mut text = Vec::with_capacity(json.len());
    while let [first, rest @ ..] = json {
        let digits = json.strip_prefix(b"\\u00").and_then(|x| str::from_utf8(x.get(..2)?).ok());
        let character = digits.and_then(|x| u8::from_str_radix(x, 16).ok()).filter(u8::is_ascii);
        text.push(character.unwrap_or(*first));
        json = if character.is_some() { &json[r"\u0000".len()..] } else { rest };
    }
    text
}

/// Omits the text around the tags, if one of them is that of a settlement amount.
fn trim_to_markup(text: &[u8]) -> &[u8] {
    // An address such as `<1@bank.example>` in a MIME header is no tag.
    let is_tag = |index: &usize| {
        let name =
            text[index + 1..].split(|x| x.is_ascii_whitespace() || b"<>/".contains(x)).next();
        name.is_some_and(|name| !name.contains(&b'@') || name.starts_with(b"!"))
    };
    let has_amount = |markup: &&[u8]| {
        memmem::find_iter(markup, AMOUNT_NAME)
            .any(|index| markup[index + AMOUNT_NAME.len()..].trim_ascii_start().starts_with(b">"))
    };
    let range = memchr_iter(b'<', text).find(is_tag).zip(memrchr(b'>', text));
    range.and_then(|(start, end)| text.get(start..=end)).filter(has_amount).unwrap_or(text)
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
    // Only a reader that separates an application header from its document obeys a later declaration.
    let header_index = memmem::find(&text, b"AppHdr").unwrap_or(text.len());
    let mut declarations =
        memmem::find_iter(&text, b"<?xml").filter(|x| *x == 0 || *x > header_index);
    declarations.any(|index| find_declared_encoding(&text[index..]).is_none())
        || contains_bytes(&text, AMOUNT_NAME)
        || memmem::find(&text, b"!ENTITY").is_some_and(|index| hides_names(&text[index..]))
}

fn contains_bytes(text: &[u8], part: &[u8]) -> bool {
    memmem::find(text, part).is_some()
}
