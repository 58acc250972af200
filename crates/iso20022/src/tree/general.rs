//! Builds the tree of any XML document with `roxmltree`, in bounded time, memory and stack depth.

use std::collections::HashMap;

use roxmltree::ParsingOptions;
use xmlparser::{ElementEnd, Token, Tokenizer};

use super::{
    Document, MAX_DEPTH, MAX_NODE_COUNT, MAX_OPEN_ATTRIBUTES, NodeData, NodeKind, Span, hash_name,
};
use crate::MessageError;

/// An element that declares a namespace copies all that are in scope, at 2 bytes each.
const MAX_NAMESPACE_BINDINGS: u32 = 64 << 20;

pub(super) fn parse_document(text: &str) -> Result<Document<'_>, MessageError> {
    let namespace_error = check_limits(text)?;
    let options = ParsingOptions {
        nodes_limit: MAX_NODE_COUNT,
        namespaces_limit: MAX_NAMESPACE_BINDINGS,
        attributes_limit: MAX_OPEN_ATTRIBUTES as u32,
        ..ParsingOptions::default()
    };
    let source = roxmltree::Document::parse_with_options(text, options)
        .map_err(|error| MessageError::NotWellFormed(error.to_string()))?;
    let mut document = Document::new(text, source.descendants().len());
    document.namespace_error = namespace_error;
    copy_children(&mut document, &mut HashMap::new(), source.root(), 0)?;
    Ok(document)
}

/// Appends the descendants of `parent`, whose copy has `parent_index`. [`MAX_DEPTH`] limits the recursion.
fn copy_children<'a>(
    document: &mut Document,
    namespace_indexes: &mut HashMap<&'a str, u16>,
    parent: roxmltree::Node<'a, '_>,
    parent_index: u32,
) -> Result<(), MessageError> {
    for child in parent.children() {
        let mut data = NodeData { parent_index, range: child.range().into(), ..Default::default() };
        // `Node::attribute` would also match `x:Ccy`.
        let currency = child.attributes().find(|x| x.namespace().is_none() && x.name() == "Ccy");
        let (kind, value) = match currency {
            Some(currency) => (NodeKind::ElementWithCurrency, currency.value()),
            None if child.is_element() => (NodeKind::Element, ""),
            None if child.is_text() => (NodeKind::Text, child.text().unwrap_or_default()),
            None => (NodeKind::Annotation, ""),
        };
        let name = child.tag_name().name();
        (data.kind, data.value) = (kind, store_text(document, value));
        (data.name, data.name_hash) = (store_text(document, name), hash_name(name.as_bytes()));
        if let Some(namespace) = child.tag_name().namespace() {
            if !namespace_indexes.contains_key(namespace) {
                let error =
                    MessageError::LimitExceeded { name: "namespaces", limit: u16::MAX.into() };
                let index = u16::try_from(document.namespaces.len()).map_err(|_| error)?;
                let span = store_text(document, namespace);
                document.namespaces.push(span);
                namespace_indexes.insert(namespace, index);
            }
            data.namespace_index = namespace_indexes[namespace];
        }
        let index = document.push_node(data);
        copy_children(document, namespace_indexes, child, index)?;
    }
    document.nodes[parent_index as usize].end_index = document.nodes.len() as u32;
    Ok(())
}

/// Copies `value` unless it is a part of the input, as every name is.
fn store_text(document: &mut Document, value: &str) -> Span {
    let start = value.as_ptr().addr().wrapping_sub(document.text.as_ptr().addr());
    match start < document.text.len() {
        _ if value.is_empty() => Span::default(),
        true => (start..start + value.len()).into(),
        false => document.push_decoded(|text| text.push_str(value)),
    }
}

/// Tokenizes `text` without recursion, and refuses what would be expensive to build. Returns the first
/// result of [`find_namespace_error`].
fn check_limits(text: &str) -> Result<Option<&'static str>, MessageError> {
    let mut namespace_error = None;
    // For each open element, the number of attributes of it and its ancestors.
    let mut attribute_counts: Vec<usize> = Vec::new();
    for token in Tokenizer::from(text) {
        let attribute_count = attribute_counts.last().copied().unwrap_or(0);
        let token = token.map_err(|error| MessageError::NotWellFormed(error.to_string()))?;
        namespace_error = namespace_error.or_else(|| find_namespace_error(token));
        match token {
            Token::DtdStart { .. } | Token::EmptyDtd { .. } => return Err(MessageError::Doctype),
            Token::ElementStart { .. } if attribute_counts.len() == MAX_DEPTH => {
                let name = "levels of nested elements";
                return Err(MessageError::LimitExceeded { name, limit: MAX_DEPTH });
            }
            // `roxmltree` reads `<:a>` as `a`, and other parsers as another name or not at all.
            Token::ElementStart { span, .. } | Token::Attribute { span, .. }
                if span.trim_start_matches('<').starts_with(':') =>
            {
                return Err(MessageError::NotWellFormed("a name starts with a colon".into()));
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
    Ok(namespace_error)
}

/// Returns a violation of the rules for namespaces that `roxmltree` accepts.
fn find_namespace_error(token: Token) -> Option<&'static str> {
    match token {
        Token::ElementEnd { span, .. } if span.starts_with("</:") => {
            Some("the name in an end tag starts with a colon")
        }
        Token::Attribute { prefix, value, .. } if prefix == "xmlns" && value.is_empty() => {
            Some("a prefix is declared with an empty namespace")
        }
        Token::ProcessingInstruction { target, .. } if target.contains(':') => {
            Some("the target of a processing instruction has a colon")
        }
        _ => None,
    }
}
