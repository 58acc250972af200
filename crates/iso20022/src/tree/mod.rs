//! The tree of an XML document, with only what messages need, and with fast searches by name.
//!
//! Two parsers build it. The `scanner` reads the plain XML that banks send, and refuses nothing. Any other
//! document goes to `roxmltree`, which defines the result. See `journal/connector-xml.md`.

#[cfg(any(test, feature = "fuzzing"))]
pub(crate) mod fuzzing;
mod general;
mod scanner;

use std::{iter::successors, ops::Range};

use crate::MessageError;

/// Users of the tree recurse once for each level.
const MAX_DEPTH: usize = 40;
/// The general parser's time is quadratic in an element's attributes and in-scope namespaces.
const MAX_OPEN_ATTRIBUTES: usize = 64;
/// About 1.2 GB of tree. An indented element with a text has three nodes.
const MAX_NODE_COUNT: u32 = 25_000_000;

/// A parsed document of at most [`crate::MAX_MESSAGE_BYTES`].
pub(crate) struct Document<'input> {
    text: &'input str,
    /// The values that differ from their bytes in `text`.
    decoded_text: String,
    /// In document order, after a root that is no element.
    nodes: Vec<NodeData>,
    /// Index 0 stands for no namespace.
    namespaces: Vec<Span>,
    namespace_error: Option<&'static str>,
}

/// A range in the concatenation of a document's `text` and `decoded_text`.
#[derive(Clone, Copy, Default)]
struct Span {
    start: u32,
    end: u32,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum NodeKind {
    #[default]
    Root,
    Element,
    ElementWithCurrency,
    Text,
    /// A comment or a processing instruction.
    Annotation,
}

#[derive(Clone, Copy, Default)]
struct NodeData {
    /// Has the [`get_name_bit`] of each child element.
    child_bits: u64,
    name_hash: u32,
    parent_index: u32,
    /// The index after the last descendant.
    end_index: u32,
    name: Span,
    /// A text, or an element's unqualified `Ccy` attribute.
    value: Span,
    range: Span,
    namespace_index: u16,
    kind: NodeKind,
}

/// A node of a [`Document`].
#[derive(Clone, Copy)]
pub(crate) struct Node<'a, 'input> {
    document: &'a Document<'input>,
    data: &'a NodeData,
    index: u32,
}

/// Returns the hash by which [`Node::get_name_hash`] knows the local name `name`.
pub(crate) fn hash_name(name: &[u8]) -> u32 {
    name.iter().fold(0, |hash, &byte| extend_hash(hash, byte))
}

fn extend_hash(hash: u32, byte: u8) -> u32 {
    hash.rotate_left(5) ^ u32::from(byte)
}

fn get_name_bit(hash: u32) -> u64 {
    1 << (hash.wrapping_mul(0x9e37_79b1) >> 26)
}

impl From<Range<usize>> for Span {
    fn from(range: Range<usize>) -> Self {
        Self { start: range.start as u32, end: range.end as u32 }
    }
}

impl Span {
    fn to_range(self) -> Range<usize> {
        self.start as usize..self.end as usize
    }
}

impl<'input> Document<'input> {
    /// Checks that `text` is well formed and within the limits, and builds its tree.
    pub fn parse(text: &'input str) -> Result<Self, MessageError> {
        scanner::scan_document(text).map_or_else(|| general::parse_document(text), Ok)
    }

    fn new(text: &'input str, node_capacity: usize) -> Self {
        let mut nodes = Vec::with_capacity(node_capacity.min(MAX_NODE_COUNT as usize));
        nodes.push(NodeData { range: (0..text.len()).into(), ..NodeData::default() });
        let namespaces = vec![Span::default()];
        Self { text, decoded_text: String::new(), nodes, namespaces, namespace_error: None }
    }

    /// Appends `data` without descendants, and returns its index.
    #[inline]
    fn push_node(&mut self, data: NodeData) -> u32 {
        let index = self.nodes.len() as u32;
        if matches!(data.kind, NodeKind::Element | NodeKind::ElementWithCurrency) {
            self.nodes[data.parent_index as usize].child_bits |= get_name_bit(data.name_hash);
        }
        self.nodes.push(NodeData { end_index: index + 1, ..data });
        index
    }

    /// Returns the span of what `append` adds to the decoded text.
    fn push_decoded(&mut self, append: impl FnOnce(&mut String)) -> Span {
        let start = self.text.len() + self.decoded_text.len();
        append(&mut self.decoded_text);
        (start..self.text.len() + self.decoded_text.len()).into()
    }

    #[inline]
    fn get_span(&self, span: Span) -> &str {
        let Range { start, end } = span.to_range();
        match start.checked_sub(self.text.len()) {
            Some(start) => &self.decoded_text[start..end - self.text.len()],
            None => &self.text[start..end],
        }
    }

    #[inline]
    fn get_node(&self, index: u32) -> Node<'_, 'input> {
        Node { document: self, data: &self.nodes[index as usize], index }
    }

    fn iter_nodes(&self, indexes: Range<u32>) -> impl Iterator<Item = Node<'_, 'input>> + Clone {
        let nodes = self.nodes[indexes.start as usize..indexes.end as usize].iter().zip(indexes);
        nodes.map(|(data, index)| Node { document: self, data, index })
    }

    /// Iterates over all nodes, in document order.
    pub fn iter_descendants(&self) -> impl Iterator<Item = Node<'_, 'input>> {
        self.iter_nodes(0..self.nodes.len() as u32)
    }

    /// Returns a violation of the rules for namespaces that does not affect the tree. Stricter parsers refuse the
    /// document, but an earlier release may have paid it.
    pub fn get_namespace_error(&self) -> Option<&'static str> {
        self.namespace_error
    }

    pub fn get_input_text(&self) -> &'input str {
        self.text
    }
}

impl PartialEq for Node<'_, '_> {
    fn eq(&self, other: &Self) -> bool {
        std::ptr::eq(self.data, other.data)
    }
}

impl<'a, 'input> Node<'a, 'input> {
    pub fn get_document(self) -> &'a Document<'input> {
        self.document
    }

    #[inline]
    pub fn is_element(self) -> bool {
        matches!(self.data.kind, NodeKind::Element | NodeKind::ElementWithCurrency)
    }

    /// Returns whether this is a comment or a processing instruction.
    pub fn is_annotation(self) -> bool {
        self.data.kind == NodeKind::Annotation
    }

    /// Returns an element's local name, or else an empty text.
    #[inline]
    pub fn get_name(self) -> &'input str {
        &self.document.text[self.data.name.to_range()]
    }

    #[inline]
    pub fn get_name_hash(self) -> u32 {
        self.data.name_hash
    }

    #[inline]
    pub fn get_namespace(self) -> Option<&'a str> {
        let index = usize::from(self.data.namespace_index);
        (index > 0).then(|| self.document.get_span(self.document.namespaces[index]))
    }

    /// Returns whether `other` is in the same namespace, or in none like this node.
    #[inline]
    pub fn shares_namespace(self, other: Self) -> bool {
        self.data.namespace_index == other.data.namespace_index
            || self.get_namespace() == other.get_namespace()
    }

    /// Returns whether the element `other` has the same namespace, prefix and local name.
    pub fn shares_qualified_name(self, other: Self) -> bool {
        let get_tag = |Self { document, data, .. }: Self| {
            &document.text[data.range.start as usize..data.name.end as usize]
        };
        self.shares_namespace(other) && get_tag(self) == get_tag(other)
    }

    /// Returns the content of a text node.
    #[inline]
    pub fn get_own_text(self) -> Option<&'a str> {
        (self.data.kind == NodeKind::Text).then(|| self.document.get_span(self.data.value))
    }

    /// Returns the trimmed, unqualified `Ccy` attribute.
    #[inline]
    pub fn get_currency(self) -> Option<&'a str> {
        (self.data.kind == NodeKind::ElementWithCurrency)
            .then(|| self.document.get_span(self.data.value).trim())
    }

    /// Returns the node's bytes in the input.
    pub fn get_range(self) -> Range<usize> {
        self.data.range.to_range()
    }

    /// Returns the node's text in the input, with its markup.
    pub fn get_source(self) -> &'input str {
        &self.document.text[self.get_range()]
    }

    /// Returns the line in which the node starts.
    pub fn get_line(self) -> usize {
        let preceding = &self.document.text.as_bytes()[..self.data.range.start as usize];
        1 + memchr::memchr_iter(b'\n', preceding).count()
    }

    pub fn get_parent(self) -> Option<Self> {
        (self.index > 0).then(|| self.document.get_node(self.data.parent_index))
    }

    /// Starts with this node.
    pub fn iter_ancestors(self) -> impl Iterator<Item = Self> + Clone {
        successors(Some(self), |node| node.get_parent())
    }

    /// Starts with this node.
    #[inline]
    pub fn iter_descendants(self) -> impl Iterator<Item = Self> {
        self.document.iter_nodes(self.index..self.data.end_index)
    }

    /// Iterates over the document's nodes that are neither this one nor its descendants.
    pub fn iter_outside(self) -> impl Iterator<Item = Self> {
        let following = self.data.end_index..self.document.nodes.len() as u32;
        self.document.iter_nodes(0..self.index).chain(self.document.iter_nodes(following))
    }

    #[inline]
    pub fn iter_child_nodes(self) -> impl Iterator<Item = Self> {
        let mut index = self.index + 1;
        std::iter::from_fn(move || {
            let child = (index < self.data.end_index).then(|| self.document.get_node(index))?;
            index = child.data.end_index;
            Some(child)
        })
    }

    pub fn get_first_element(self) -> Option<Self> {
        self.iter_child_nodes().find(|child| child.is_element())
    }

    /// Iterates over the child elements with the local name `name`.
    #[inline]
    pub fn iter_children(self, name: &str) -> impl Iterator<Item = Self> {
        let hash = hash_name(name.as_bytes());
        let may_have_child = self.data.child_bits & get_name_bit(hash) != 0;
        let children = self.iter_child_nodes().take_while(move |_| may_have_child);
        children.filter(move |child| child.has_name(hash, name.as_bytes()))
    }

    /// Follows the slash-separated `path` through the first child elements with its names.
    pub fn find_element(mut self, path: &str) -> Option<Self> {
        let (path, mut start, mut hash) = (path.as_bytes(), 0, 0);
        for (index, &byte) in path.iter().enumerate() {
            if byte == b'/' {
                self = self.find_child(hash, &path[start..index])?;
                (start, hash) = (index + 1, 0);
            } else {
                hash = extend_hash(hash, byte);
            }
        }
        self.find_child(hash, &path[start..])
    }

    #[inline]
    fn find_child(self, hash: u32, name: &[u8]) -> Option<Self> {
        (self.data.child_bits & get_name_bit(hash) != 0).then_some(())?;
        self.iter_child_nodes().find(|child| child.has_name(hash, name))
    }

    #[inline]
    fn has_name(self, hash: u32, name: &[u8]) -> bool {
        self.data.name_hash == hash
            && self.document.text.as_bytes()[self.data.name.to_range()] == *name
    }
}

#[cfg(test)]
mod tests;
