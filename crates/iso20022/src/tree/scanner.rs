//! Builds the tree of a plain document in one pass.
//!
//! It gives up on anything unusual or malformed, such as CDATA, a character reference, a processing
//! instruction or a name outside ASCII. What it accepts, the general parser accepts with the same tree.

use memchr::{memchr, memchr_iter, memmem};

use super::{
    Document, MAX_DEPTH, MAX_NODE_COUNT, MAX_OPEN_ATTRIBUTES, NodeData, NodeKind, Span, extend_hash,
};

/// Below the general parser's limits on namespaces.
const MAX_DECLARATION_COUNT: usize = 60_000;
/// The namespaces of the prefixes `xml` and `xmlns`.
const RESERVED_NAMESPACES: [&str; 2] =
    ["http://www.w3.org/XML/1998/namespace", "http://www.w3.org/2000/xmlns/"];
const ENTITIES: [(&str, char); 5] =
    [("amp;", '&'), ("lt;", '<'), ("gt;", '>'), ("quot;", '"'), ("apos;", '\'')];
const IS_NAME_BYTE: [bool; 256] = {
    let (mut table, mut byte) = ([false; 256], 0_u8);
    while byte.is_ascii() {
        table[byte as usize] = byte.is_ascii_alphanumeric() || matches!(byte, b'_' | b'.' | b'-');
        byte += 1;
    }
    table
};

struct Scanner<'input> {
    document: Document<'input>,
    bytes: &'input [u8],
    position: usize,
    /// Whether the input has special bytes.
    has_special_bytes: bool,
    /// The prefixes in scope, each with its namespace's index. The default one is empty.
    bindings: Vec<(&'input [u8], u16)>,
    /// The names of the current element's attributes.
    attribute_names: Vec<Name<'input>>,
}

#[derive(Clone, Copy)]
struct Name<'input> {
    prefix: &'input [u8],
    local: &'input [u8],
    local_hash: u32,
}

/// What an open element passes on to its children.
#[derive(Clone, Copy, Default)]
struct Scope {
    index: u32,
    depth: usize,
    /// Of the element and its ancestors.
    attribute_count: usize,
}

pub(super) fn scan_document(text: &str) -> Option<Document<'_>> {
    let bytes = text.as_bytes();
    // Without a branch, this is vectorized.
    let has_control = bytes.iter().fold(false, |has_control, &byte| {
        has_control | ((byte < b' ') & (byte != b'\t') & (byte != b'\n') & (byte != b'\r'))
    });
    if has_control || (memchr(0xef, bytes).is_some() && text.contains(['\u{fffe}', '\u{ffff}'])) {
        return None;
    }
    let mut scanner = Scanner {
        document: Document::new(text, memchr_iter(b'<', bytes).count() * 3 / 2 + 2),
        bytes,
        position: 0,
        has_special_bytes: has_special_bytes(bytes),
        bindings: Vec::new(),
        attribute_names: Vec::new(),
    };
    scanner.skip_prefix("\u{feff}".as_bytes());
    scanner.scan_declaration()?;
    scanner.scan_comments()?;
    scanner.scan_element(Scope::default())?;
    scanner.scan_comments()?;
    let Scanner { mut document, position, .. } = scanner;
    document.nodes[0].end_index = document.nodes.len() as u32;
    (position == bytes.len() && document.nodes.len() < MAX_NODE_COUNT as usize).then_some(document)
}

/// Returns whether a text of `bytes` may need decoding, or be malformed.
fn has_special_bytes(bytes: &[u8]) -> bool {
    memchr::memchr3(b'&', b'\r', b']', bytes).is_some()
}

impl<'input> Scanner<'input> {
    #[inline]
    fn peek_byte(&self) -> Option<u8> {
        self.bytes.get(self.position).copied()
    }

    #[inline]
    fn skip_prefix(&mut self, prefix: &[u8]) -> bool {
        let is_present = self.bytes[self.position..].starts_with(prefix);
        self.position += if is_present { prefix.len() } else { 0 };
        is_present
    }

    #[inline]
    fn skip_spaces(&mut self) -> bool {
        let start = self.position;
        while matches!(self.peek_byte(), Some(b' ' | b'\t' | b'\n' | b'\r')) {
            self.position += 1;
        }
        self.position > start
    }

    fn scan_declaration(&mut self) -> Option<()> {
        if !self.skip_prefix(b"<?xml version=") {
            return Some(());
        }
        self.scan_listed_value(&["1.0"])?;
        if self.skip_prefix(b" encoding=") {
            self.scan_listed_value(&["UTF-8", "utf-8"])?;
        }
        if self.skip_prefix(b" standalone=") {
            self.scan_listed_value(&["yes", "no"])?;
        }
        self.skip_prefix(b" ");
        self.skip_prefix(b"?>").then_some(())
    }

    fn scan_listed_value(&mut self, values: &[&str]) -> Option<()> {
        let span = self.scan_quoted_value()?;
        values.contains(&self.document.get_span(span)).then_some(())
    }

    fn scan_quoted_value(&mut self) -> Option<Span> {
        let quote = self.peek_byte().filter(|byte| matches!(byte, b'"' | b'\''))?;
        let start = self.position + 1;
        let end = start + memchr::memchr3(quote, b'<', b'&', &self.bytes[start..])?;
        self.position = end + 1;
        (self.bytes[end] == quote).then(|| (start..end).into())
    }

    /// Reads the comments and spaces before or after the root element.
    fn scan_comments(&mut self) -> Option<()> {
        self.skip_spaces();
        while self.bytes[self.position..].starts_with(b"<!") {
            self.scan_comment(0)?;
            self.skip_spaces();
        }
        Some(())
    }

    fn scan_comment(&mut self, parent_index: u32) -> Option<()> {
        let start = self.position;
        self.skip_prefix(b"<!--").then_some(())?;
        self.position += memmem::find(&self.bytes[self.position..], b"--")?;
        self.skip_prefix(b"-->").then_some(())?;
        let (kind, range) = (NodeKind::Annotation, (start..self.position).into());
        self.push_node(NodeData { kind, parent_index, range, ..NodeData::default() }).map(drop)
    }

    #[inline]
    fn push_node(&mut self, data: NodeData) -> Option<u32> {
        (self.document.nodes.len() < MAX_NODE_COUNT as usize).then(|| self.document.push_node(data))
    }

    #[inline(always)]
    fn scan_name_part(&mut self) -> Option<(&'input [u8], u32)> {
        let rest = &self.bytes[self.position..];
        rest.first().filter(|byte| byte.is_ascii_alphabetic())?;
        let (mut length, mut hash) = (0, 0);
        while let Some(&byte) = rest.get(length).filter(|byte| IS_NAME_BYTE[usize::from(**byte)]) {
            (length, hash) = (length + 1, extend_hash(hash, byte));
        }
        self.position += length;
        Some((&rest[..length], hash))
    }

    #[inline(always)]
    fn scan_name(&mut self) -> Option<Name<'input>> {
        let (first, first_hash) = self.scan_name_part()?;
        if !self.skip_prefix(b":") {
            return Some(Name { prefix: &[], local: first, local_hash: first_hash });
        }
        let (local, local_hash) = self.scan_name_part()?;
        Some(Name { prefix: first, local, local_hash })
    }

    /// Returns the index of the namespace of `prefix`, which must be declared unless it is empty.
    #[inline]
    fn find_namespace(&self, prefix: &[u8]) -> Option<u16> {
        let is_match =
            |known: &[u8]| known.len() == prefix.len() && (known.is_empty() || known == prefix);
        let binding = self.bindings.iter().rfind(|binding| is_match(binding.0));
        binding.map(|binding| binding.1).or(prefix.is_empty().then_some(0))
    }

    /// Reads an element with its content. [`MAX_DEPTH`] limits the recursion.
    fn scan_element(&mut self, parent: Scope) -> Option<()> {
        let (start, binding_count) = (self.position, self.bindings.len());
        (parent.depth < MAX_DEPTH && self.skip_prefix(b"<")).then_some(())?;
        let name = self.scan_name()?;
        let qualified_name = &self.bytes[start + 1..self.position];
        let mut data = NodeData {
            kind: NodeKind::Element,
            parent_index: parent.index,
            name: (self.position - name.local.len()..self.position).into(),
            name_hash: name.local_hash,
            ..NodeData::default()
        };
        let mut attribute_count = parent.attribute_count;
        if self.peek_byte()? != b'>' {
            attribute_count +=
                self.scan_attributes(&mut data, MAX_OPEN_ATTRIBUTES - attribute_count)?;
        }
        data.namespace_index = self.find_namespace(name.prefix)?;
        let index = self.push_node(data)?;
        if self.skip_prefix(b">") {
            self.scan_content(Scope { index, depth: parent.depth + 1, attribute_count })?;
            self.skip_prefix(qualified_name).then_some(())?;
            self.skip_spaces();
            self.skip_prefix(b">").then_some(())?;
        } else {
            self.skip_prefix(b"/>").then_some(())?;
        }
        self.bindings.truncate(binding_count);
        let end_index = self.document.nodes.len() as u32;
        let data = &mut self.document.nodes[index as usize];
        (data.end_index, data.range) = (end_index, (start..self.position).into());
        Some(())
    }

    /// Reads up to `max_count` attributes of the element `data`, and returns their number.
    fn scan_attributes(&mut self, data: &mut NodeData, max_count: usize) -> Option<usize> {
        self.attribute_names.clear();
        while self.skip_spaces() && !matches!(self.peek_byte()?, b'>' | b'/') {
            let name = self.scan_name()?;
            let is_repeated = self.attribute_names.iter().any(|other| other.local == name.local);
            (!is_repeated && self.attribute_names.len() < max_count).then_some(())?;
            self.attribute_names.push(name);
            self.skip_prefix(b"=").then_some(())?;
            let value = self.scan_quoted_value()?;
            // A parser replaces each tab and line end in a value by a space.
            let is_literal = self.bytes[value.to_range()].iter().all(|byte| *byte >= b' ');
            match (name.prefix, name.local) {
                (b"", b"xmlns") if is_literal => self.declare_namespace(&[], value)?,
                (_, local) if local.starts_with(b"xml") => return None,
                (b"xmlns", prefix) if is_literal => self.declare_namespace(prefix, value)?,
                (b"", b"Ccy") if is_literal => {
                    (data.kind, data.value) = (NodeKind::ElementWithCurrency, value);
                }
                (b"xmlns", _) | (b"", b"Ccy") => return None,
                _ => {}
            }
        }
        let mut prefixes = self.attribute_names.iter().map(|name| name.prefix);
        let is_resolved = prefixes.all(|x| x == b"xmlns" || self.find_namespace(x).is_some());
        is_resolved.then_some(self.attribute_names.len())
    }

    fn declare_namespace(&mut self, prefix: &'input [u8], value: Span) -> Option<()> {
        let (text, index) = (self.document.get_span(value), self.document.namespaces.len());
        if text.is_empty() || RESERVED_NAMESPACES.contains(&text) || index > MAX_DECLARATION_COUNT {
            return None;
        }
        self.document.namespaces.push(value);
        self.bindings.push((prefix, index as u16));
        Some(())
    }

    /// Reads the children of the element `scope`, and the `</` of its end tag.
    #[inline(always)]
    fn scan_content(&mut self, scope: Scope) -> Option<()> {
        loop {
            if self.peek_byte()? != b'<' {
                self.scan_text(scope.index)?;
            }
            match self.bytes.get(self.position + 1)? {
                b'/' => return self.skip_prefix(b"</").then_some(()),
                b'!' => self.scan_comment(scope.index)?,
                _ => self.scan_element(scope)?,
            }
        }
    }

    #[inline(always)]
    fn scan_text(&mut self, parent_index: u32) -> Option<()> {
        let start = self.position;
        self.position += memchr(b'<', &self.bytes[start..])?;
        let range = Span::from(start..self.position);
        let is_literal =
            !self.has_special_bytes || !has_special_bytes(&self.bytes[start..self.position]);
        let value = if is_literal { range } else { self.decode_text(range)? };
        let kind = NodeKind::Text;
        self.push_node(NodeData { kind, parent_index, value, range, ..NodeData::default() })
            .map(drop)
    }

    /// Replaces either the line ends or the predefined entities in `range`.
    fn decode_text(&mut self, range: Span) -> Option<Span> {
        let text = &self.document.text[range.to_range()];
        if text.contains("]]>") || (text.contains('\r') && text.contains('&')) {
            return None;
        }
        let (separator, mut is_valid) = (if text.contains('\r') { '\r' } else { '&' }, true);
        let value = self.document.push_decoded(|output| {
            let mut parts = text.split(separator);
            output.extend(parts.next());
            for part in parts {
                let (name, character) = match separator {
                    '\r' => (if part.starts_with('\n') { "\n" } else { "" }, '\n'),
                    _ => *ENTITIES.iter().find(|x| part.starts_with(x.0)).unwrap_or(&("", '&')),
                };
                is_valid &= separator == '\r' || !name.is_empty();
                output.push(character);
                output.push_str(&part[name.len()..]);
            }
        });
        is_valid.then_some(value)
    }
}
