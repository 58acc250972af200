//! Parsing of untrusted XML in bounded time, memory and stack depth.

use std::{borrow::Cow, ops::Range};

use pelham_crypto::{Digest, hash_bytes};
use roxmltree::{Document, Node, ParsingOptions};
use xmlparser::{ElementEnd, Token, Tokenizer};

use crate::MessageError;

/// The largest message.
pub const MAX_MESSAGE_BYTES: usize = 8 * 1024 * 1024;

/// The tree builder recurses once for each level.
const MAX_DEPTH: usize = 40;
/// The tree builder's time is quadratic in an element's attributes and in-scope namespaces.
const MAX_OPEN_ATTRIBUTES: usize = 64;
/// Every transaction copies the values of the headers.
const MAX_VALUE_LENGTH: usize = 512;
/// About 70 MB of tree.
const MAX_NODE_COUNT: u32 = 1_000_000;

/// Returns the text for [`parse_document`].
pub(crate) fn decode_text(bytes: &[u8]) -> Result<Cow<'_, str>, MessageError> {
    if bytes.len() > MAX_MESSAGE_BYTES {
        return Err(MessageError::LimitExceeded { name: "bytes", limit: MAX_MESSAGE_BYTES });
    }
    let text = str::from_utf8(bytes).map_err(|error| MessageError::NotUtf8(error.valid_up_to()))?;
    Ok(add_common_root(text))
}

/// Puts a leading `AppHdr` and all that follows it into one `Envelope` element, and omits a second XML
/// declaration after the header. Any other text is returned unchanged.
pub(crate) fn add_common_root(text: &str) -> Cow<'_, str> {
    let Some(header) = find_leading_header(text) else { return text.into() };
    let rest = &text[header.end..];
    let (spacing, rest) = rest.split_at(rest.len() - rest.trim_ascii_start().len());
    let declaration = rest.strip_prefix("<?xml ").and_then(|rest| rest.split_once("?>"));
    let rest = declaration.map_or(rest, |(_, rest)| rest);
    [&text[..header.start], "<Envelope>", &text[header], spacing, rest, "</Envelope>"]
        .concat()
        .into()
}

/// Returns the range of the first element, if that is a complete `AppHdr`.
fn find_leading_header(text: &str) -> Option<Range<usize>> {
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

/// Checks the limits and builds the tree.
pub(crate) fn parse_document(text: &str) -> Result<Document<'_>, MessageError> {
    check_limits(text)?;
    let options = ParsingOptions { nodes_limit: MAX_NODE_COUNT, ..ParsingOptions::default() };
    Document::parse_with_options(text, options)
        .map_err(|error| MessageError::NotWellFormed(error.to_string()))
}

/// Tokenizes `text` without recursion, and refuses what would be expensive to build.
fn check_limits(text: &str) -> Result<(), MessageError> {
    // For each open element, the number of attributes of it and its ancestors.
    let mut attribute_counts: Vec<usize> = Vec::new();
    for token in Tokenizer::from(text) {
        let attribute_count = attribute_counts.last().copied().unwrap_or(0);
        match token.map_err(|error| MessageError::NotWellFormed(error.to_string()))? {
            Token::DtdStart { .. } | Token::EmptyDtd { .. } => return Err(MessageError::Doctype),
            Token::ElementStart { .. } if attribute_counts.len() == MAX_DEPTH => {
                let name = "levels of nested elements";
                return Err(MessageError::LimitExceeded { name, limit: MAX_DEPTH });
            }
            Token::ElementStart { .. } => attribute_counts.push(attribute_count),
            Token::Attribute { .. } if attribute_count == MAX_OPEN_ATTRIBUTES => {
                let name = "attributes on one element and its ancestors";
                return Err(MessageError::LimitExceeded { name, limit: MAX_OPEN_ATTRIBUTES });
            }
            Token::Attribute { .. } => {
                attribute_counts.pop();
                attribute_counts.push(attribute_count + 1);
            }
            Token::ElementEnd { end: ElementEnd::Close(..) | ElementEnd::Empty, .. } => {
                attribute_counts.pop();
            }
            _ => {}
        }
    }
    Ok(())
}

/// Returns the local name of `element`.
pub(crate) fn get_name<'input>(element: Node<'_, 'input>) -> &'input str {
    element.tag_name().name()
}

/// Iterates over the child elements of `parent` with the local name `name`.
pub(crate) fn iter_children<'a, 'input>(
    parent: Node<'a, 'input>,
    name: &str,
) -> impl Iterator<Item = Node<'a, 'input>> {
    parent.children().filter(move |child| child.is_element() && get_name(*child) == name)
}

/// Follows the slash-separated `path` through child elements. The `structure` module refuses a
/// message that repeats one of them.
pub(crate) fn find_element<'a, 'input>(
    element: Node<'a, 'input>,
    path: &str,
) -> Option<Node<'a, 'input>> {
    path.split('/').try_fold(element, |parent, name| iter_children(parent, name).next())
}

/// Returns the trimmed text of `element`, unless it is empty. Comments may interrupt it. An
/// overlong text is cut and ends in `...`, which makes it invalid as any value.
pub(crate) fn get_text(element: Node) -> Option<String> {
    let text_nodes = element.descendants().filter(Node::is_text);
    let text: String = text_nodes.filter_map(|node| node.text()).collect();
    let text = text.trim();
    match text.char_indices().nth(MAX_VALUE_LENGTH) {
        Some((end, _)) => Some(format!("{}...", &text[..end])),
        None => (!text.is_empty()).then(|| text.to_owned()),
    }
}

/// Returns the trimmed text at `path`, unless it is absent or empty.
pub(crate) fn find_text(element: Node, path: &str) -> Option<String> {
    get_text(find_element(element, path)?)
}

/// Returns the unqualified `Ccy` attribute. `Node::attribute` would also match `x:Ccy`.
pub(crate) fn get_currency<'a>(amount: Node<'a, '_>) -> Option<&'a str> {
    let mut attributes = amount.attributes().filter(|attribute| attribute.namespace().is_none());
    attributes.find(|attribute| attribute.name() == "Ccy").map(|attribute| attribute.value().trim())
}

/// Returns the line in which `element` starts.
pub(crate) fn get_line(element: Node) -> u32 {
    element.document().text_pos_at(element.range().start).row
}

/// Hashes the names and values below `parent`, without prefixes, comments, indentation and the
/// elements in `ignored_names`.
pub(crate) fn hash_content(parent: Node, ignored_names: &[&str]) -> Digest {
    let mut content = String::with_capacity(parent.range().len());
    append_content(parent, ignored_names, &mut content);
    hash_bytes(content.as_bytes())
}

/// XML cannot contain the control characters that delimit the values. [`MAX_DEPTH`] limits the
/// recursion.
fn append_content(parent: Node, ignored_names: &[&str], content: &mut String) {
    for child in parent.children() {
        if child.is_text() {
            content.push_str(child.text().unwrap_or_default().trim());
        } else if child.is_element() && !ignored_names.contains(&get_name(child)) {
            content.extend(["\x01", get_name(child), "\x02", get_currency(child).unwrap_or("")]);
            append_content(child, ignored_names, content);
            content.push('\x03');
        }
    }
}
