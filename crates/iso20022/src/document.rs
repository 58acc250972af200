//! The text of a document, and the values of its elements.

use std::{borrow::Cow, ops::Range};

use encoding_rs::UTF_8;
use memchr::memmem;
use pelham_crypto::{Digest, hash_bytes};
use xmlparser::{ElementEnd, Token, Tokenizer};

use crate::{MessageError, ambiguity::find_declared_encoding, tree::Node};

/// The largest message: 100,000 transactions of 2.6 KB.
pub const MAX_MESSAGE_BYTES: usize = 256 << 20;

/// Every transaction copies the values of the headers.
const MAX_VALUE_LENGTH: usize = 512;

/// The start of the processing instruction that replaces a second XML declaration.
pub(crate) const SECOND_DECLARATION: &str = "<?xml-declaration ";

/// Returns the text for [`Document::parse`](crate::tree::Document::parse).
pub(crate) fn decode_text(bytes: &[u8]) -> Result<Cow<'_, str>, MessageError> {
    if bytes.len() > MAX_MESSAGE_BYTES {
        return Err(MessageError::LimitExceeded { name: "bytes", limit: MAX_MESSAGE_BYTES });
    }
    let text = str::from_utf8(bytes).map_err(|error| MessageError::NotUtf8(error.valid_up_to()))?;
    Ok(add_common_root(text))
}

/// Puts a leading `AppHdr` and all that follows it into one `Envelope` element, and omits a second XML
/// declaration after the header. One that could change what a reader finds becomes a [`SECOND_DECLARATION`]. Any
/// other text is returned unchanged.
pub(crate) fn add_common_root(text: &str) -> Cow<'_, str> {
    let Some(header) = find_leading_header(text) else { return text.into() };
    let rest = &text[header.end..];
    let (spacing, rest) = rest.split_at(rest.len() - rest.trim_ascii_start().len());
    let declaration = rest.strip_prefix("<?xml ").and_then(|rest| rest.split_once("?>"));
    let (start, rest) = match declaration {
        Some((content, document))
            if !content.contains(['<', '>'])
                && find_declared_encoding(rest.as_bytes()) == Some(UTF_8) =>
        {
            ("", document)
        }
        Some(_) => (SECOND_DECLARATION, &rest["<?xml ".len()..]),
        None => ("", rest),
    };
    [&text[..header.start], "<Envelope>", &text[header], spacing, start, rest, "</Envelope>"]
        .concat()
        .into()
}

/// Returns the range of the first element, if that is a complete `AppHdr`.
fn find_leading_header(text: &str) -> Option<Range<usize>> {
    memmem::find(text.as_bytes(), b"AppHdr")?;
    let (mut start, mut depth) = (None, 0_usize);
    for token in Tokenizer::from(text) {
        match token.ok()? {
            Token::ElementStart { local, .. } if depth == 0 && local != "AppHdr" => return None,
            Token::ElementStart { span, .. } => {
                start.get_or_insert(span.start());
                depth += 1;
            }
            Token::ElementEnd { end: ElementEnd::Close(..) | ElementEnd::Empty, span } => {
                depth = depth.checked_sub(1)?;
                if depth == 0 {
                    return Some(start?..span.end());
                }
            }
            _ => {}
        }
    }
    None
}

/// Returns the trimmed text of `element`, unless it is empty. Comments may interrupt it. An
/// overlong text is cut and ends in `...`, which makes it invalid as any value.
pub(crate) fn get_text(element: Node) -> Option<String> {
    let mut parts = iter_texts(element);
    let text = match (parts.next()?, parts.next()) {
        (only, None) => Cow::from(only),
        (first, Some(second)) => [first, second].into_iter().chain(parts).collect(),
    };
    let text = text.trim();
    let may_be_overlong = text.len() > MAX_VALUE_LENGTH;
    match may_be_overlong.then(|| text.char_indices().nth(MAX_VALUE_LENGTH)).flatten() {
        Some((end, _)) => Some(format!("{}...", &text[..end])),
        None => (!text.is_empty()).then(|| text.to_owned()),
    }
}

/// Returns whether [`get_text`] would return a text.
pub(crate) fn has_text(element: Node) -> bool {
    iter_texts(element).any(|text| !text.trim_start().is_empty())
}

fn iter_texts<'a>(element: Node<'a, '_>) -> impl Iterator<Item = &'a str> {
    element.iter_descendants().filter_map(Node::get_own_text)
}

/// Returns the trimmed text at `path`, unless it is absent or empty.
pub(crate) fn find_text(element: Node, path: &str) -> Option<String> {
    get_text(element.find_element(path)?)
}

/// Hashes the names and values below `parent`, without prefixes, comments, indentation and the
/// elements in `ignored_names`.
pub(crate) fn hash_content(parent: Node, ignored_names: &[&str]) -> Digest {
    let mut content = String::with_capacity(parent.get_range().len());
    append_content(parent, ignored_names, &mut content);
    hash_bytes(content.as_bytes())
}

/// XML cannot contain the control characters that delimit the values. The tree's depth limits the
/// recursion.
fn append_content(parent: Node, ignored_names: &[&str], content: &mut String) {
    for child in parent.iter_child_nodes() {
        if let Some(text) = child.get_own_text() {
            content.push_str(text.trim());
        } else if child.is_element() && !ignored_names.contains(&child.get_name()) {
            content.push('\x01');
            content.push_str(child.get_name());
            content.push('\x02');
            content.push_str(child.get_currency().unwrap_or(""));
            append_content(child, ignored_names, content);
            content.push('\x03');
        }
    }
}
