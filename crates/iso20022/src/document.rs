//! Parsing of untrusted XML in bounded time, memory and stack depth.

use std::{borrow::Cow, ops::Range};

use memchr::memmem;
use pelham_crypto::{Digest, hash_bytes};
use roxmltree::{Document, Node, ParsingOptions};
use xmlparser::{ElementEnd, Token, Tokenizer};

use crate::MessageError;

/// The largest message: 100,000 transactions of 2.6 KB.
pub const MAX_MESSAGE_BYTES: usize = 256 << 20;

/// [`hash_content`] recurses once for each level.
const MAX_DEPTH: usize = 40;
/// The tree builder's time is quadratic in an element's attributes and in-scope namespaces.
const MAX_OPEN_ATTRIBUTES: usize = 64;
/// Every transaction copies the values of the headers.
const MAX_VALUE_LENGTH: usize = 512;
/// About 2 GB of tree. An indented element with a text has three nodes.
const MAX_NODE_COUNT: u32 = 25_000_000;
/// An element that declares a namespace copies all that are in scope, at 2 bytes each.
const MAX_NAMESPACE_BINDINGS: u32 = 64 << 20;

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
///
/// Tokenizing takes most of the time, so [`check_limits`] does it a second time only for a document
/// that is refused, or that cheap bounds do not show to be within the limits.
pub(crate) fn parse_document(text: &str) -> Result<Document<'_>, MessageError> {
    let declaration_count = memmem::find_iter(text.as_bytes(), "xmlns").count();
    // The tree builder has no limit on one element's namespaces.
    let is_checked = declaration_count > MAX_OPEN_ATTRIBUTES || !has_valid_prolog(text);
    if is_checked {
        check_limits(text)?;
    }
    let options = ParsingOptions {
        nodes_limit: MAX_NODE_COUNT,
        namespaces_limit: MAX_NAMESPACE_BINDINGS,
        attributes_limit: MAX_OPEN_ATTRIBUTES as u32,
        ..ParsingOptions::default()
    };
    let result = Document::parse_with_options(text, options);
    let is_within_limits = |document: &Document| {
        fits_limits(document.root_element(), MAX_DEPTH, MAX_OPEN_ATTRIBUTES - declaration_count)
    };
    if !is_checked && !result.as_ref().is_ok_and(is_within_limits) {
        check_limits(text)?;
    }
    result.map_err(|error| MessageError::NotWellFormed(error.to_string()))
}

/// The tree builder accepts any values in the XML declaration.
fn has_valid_prolog(text: &str) -> bool {
    Tokenizer::from(text).next().is_some_and(|token| token.is_ok())
}

/// Returns whether no path from `element` has over `max_depth` elements or `max_attributes` attributes,
/// apart from namespace declarations.
fn fits_limits(element: Node, max_depth: usize, max_attributes: usize) -> bool {
    let depth = max_depth.checked_sub(1);
    let attribute_count = max_attributes.checked_sub(element.attributes().len());
    depth.zip(attribute_count).is_some_and(|(depth, attribute_count)| {
        let mut children = element.children().filter(Node::is_element);
        children.all(|child| fits_limits(child, depth, attribute_count))
    })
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
    // `str::split` takes longer than the search.
    path.as_bytes().split(|byte| *byte == b'/').try_fold(element, |parent, name| {
        parent.children().find(|child| get_name(*child).as_bytes() == name)
    })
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
    element.descendants().filter(Node::is_text).filter_map(|node| node.text())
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
            content.push('\x01');
            content.push_str(get_name(child));
            content.push('\x02');
            content.push_str(get_currency(child).unwrap_or(""));
            append_content(child, ignored_names, content);
            content.push('\x03');
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const PACS009: &str = include_str!("../../../examples/messages/pacs009.xml");

    /// Asserts that [`parse_document`] refuses exactly what either of the two parsers refuses.
    fn assert_equal_refusal(text: &str) {
        let expected = check_limits(text).and_then(|()| {
            let result = Document::parse(text).map(drop);
            result.map_err(|error| MessageError::NotWellFormed(error.to_string()))
        });
        assert_eq!(parse_document(text).map(drop), expected, "{text}");
    }

    #[test]
    fn each_limit_is_exact() {
        let list_attributes = |name: &str, count| {
            String::from_iter((0..count).map(|index| format!(" {name}{index}='u'")))
        };
        for count in 0..70 {
            let [plain, namespaces] = ["a", "xmlns:a"].map(|name| list_attributes(name, count));
            assert_equal_refusal(&("<a>".repeat(count) + &"</a>".repeat(count)));
            assert_equal_refusal(&format!("<a{plain}/>"));
            assert_equal_refusal(&format!("<a{namespaces}/>"));
            assert_equal_refusal(&format!("<a{plain}><b{namespaces}/></a>"));
            assert_equal_refusal(&format!("<a{namespaces}><b{namespaces}/></a>"));
            assert_equal_refusal(&format!("<a><b{plain}/><b{namespaces}/></a>"));
        }
    }

    #[test]
    fn a_malformed_declaration_is_refused() {
        for values in ["version='2.0'", "version='1.0' encoding='&'", "version='1.0' standalone=''"]
        {
            assert!(parse_document(&format!("<?xml {values}?><a/>")).is_err(), "{values}");
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(5000))]

        #[test]
        fn a_mutated_message_is_refused_as_by_both_parsers(
            start in 0..PACS009.len(),
            length in 0..4usize,
            replacement in r#"([<>/!?&;:="'a1é\x01 .-]|<!--|-->|<\?(xml|a)|\?>|<!\[CDATA\[|]]>|xmlns){0,4}"#,
        ) {
            let mut bytes = PACS009.as_bytes().to_vec();
            bytes.splice(start..bytes.len().min(start + length), replacement.bytes());
            assert_equal_refusal(&String::from_utf8_lossy(&bytes));
        }
    }
}
