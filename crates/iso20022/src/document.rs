//! Parsing of untrusted XML in bounded time, memory and stack depth.

use roxmltree::{Document, Node, ParsingOptions};
use xmlparser::{ElementEnd, Token, Tokenizer};

use crate::MessageError;

/// The largest message.
pub const MAX_MESSAGE_BYTES: usize = 8 * 1024 * 1024;

/// The tree builder recurses once for each level.
const MAX_DEPTH: usize = 40;
/// The tree builder's time is quadratic in an element's attributes and in-scope namespaces.
const MAX_OPEN_ATTRIBUTES: usize = 64;
/// About 70 MB of tree.
const MAX_NODE_COUNT: u32 = 1_000_000;

/// Checks the limits and builds the tree.
pub(crate) fn parse_document(bytes: &[u8]) -> Result<Document<'_>, MessageError> {
    if bytes.len() > MAX_MESSAGE_BYTES {
        return Err(MessageError::LimitExceeded { name: "bytes", limit: MAX_MESSAGE_BYTES });
    }
    let text = str::from_utf8(bytes).map_err(|error| MessageError::NotUtf8(error.valid_up_to()))?;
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

/// Iterates over the child elements of `parent` with the local name `name`.
pub(crate) fn iter_children<'a, 'input>(
    parent: Node<'a, 'input>,
    name: &'static str,
) -> impl Iterator<Item = Node<'a, 'input>> {
    parent.children().filter(move |child| child.tag_name().name() == name)
}

/// Follows `path` through child elements. A repeated element is an error, because the creditor's
/// parser might read another occurrence than the one that was settled.
pub(crate) fn find_element<'a, 'input>(
    mut element: Node<'a, 'input>,
    path: &[&'static str],
) -> Result<Option<Node<'a, 'input>>, MessageError> {
    for &name in path {
        let mut children = iter_children(element, name);
        let Some(child) = children.next() else { return Ok(None) };
        if let Some(repeated) = children.next() {
            let line = element.document().text_pos_at(repeated.range().start).row;
            return Err(MessageError::RepeatedElement { name, line });
        }
        element = child;
    }
    Ok(Some(element))
}

/// Returns the trimmed text at `path`, unless it is absent or empty. Comments may interrupt it.
pub(crate) fn find_text(
    element: Node,
    path: &[&'static str],
) -> Result<Option<String>, MessageError> {
    let Some(element) = find_element(element, path)? else { return Ok(None) };
    let text_nodes = element.descendants().filter(Node::is_text);
    let text: String = text_nodes.filter_map(|node| node.text()).collect();
    Ok(Some(text.trim().to_owned()).filter(|text| !text.is_empty()))
}
