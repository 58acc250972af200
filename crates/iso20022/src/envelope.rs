//! Locates the business message in its envelope, and refuses any other one there.

use memchr::memchr_iter;
use xmlparser::{Token, Tokenizer};

use crate::{
    MessageError, Rejection,
    document::{add_common_root, find_text},
    message_type::MessageType,
    reason::reject_malformed,
    tree::{Document, Node},
};

/// Elements that belong to a business message, and so identify one that has no namespace.
const MESSAGE_ELEMENTS: [&str; 11] = [
    "Document",
    "GrpHdr",
    "Assgnmt",
    "MsgHdr",
    "CdtTrfTxInf",
    "TxInf",
    "TxInfAndSts",
    "Undrlyg",
    "SplmtryData",
    "TransmissionReport",
    "DeliveryReport",
];
/// Parts of the names of elements that quote a message, or that cancel, return or report on one.
const QUOTATION_NAME_PARTS: [&str; 10] =
    ["SplmtryData", "Envlp", "Orgnl", "Undrlyg", "Cxl", "Rtr", "Rvsl", "Rjct", "StsR", "Invstgtn"];
/// The children of an application header that can prevent or delay a payment.
const HEADER_RESTRICTIONS: [&str; 3] = ["CpyDplct", "BizSvc", "BizPrcgDt"];

/// The parts of a document.
pub(crate) struct Envelope<'a, 'input> {
    /// The message type, such as `pacs.008.001.08`.
    pub name: String,
    pub message_type: MessageType,
    /// The parent of `group_header`.
    pub body: Node<'a, 'input>,
    /// `GrpHdr` or `Assgnmt`.
    pub group_header: Node<'a, 'input>,
    /// `AppHdr`, or the element that has its children.
    pub application_header: Option<Node<'a, 'input>>,
}

impl<'a, 'input> Envelope<'a, 'input> {
    /// Finds the only supported message, at any depth. A credit transfer is found beside other types
    /// too, because release 0.1.0 may have paid it. [`Self::check_content`] then refuses it.
    pub fn locate_parts(document: &'a Document<'input>) -> Result<Self, MessageError> {
        let headers = document
            .iter_descendants()
            .filter(|node| matches!(node.get_name(), "GrpHdr" | "Assgnmt" | "MsgHdr"));
        let (transfers, others): (Vec<_>, Vec<_>) = (headers.filter_map(Self::from_header))
            .partition(|candidate| candidate.message_type.is_credit_transfer());
        let mut candidates = if transfers.is_empty() { others } else { transfers };
        let envelope = candidates.pop().or_else(|| Self::locate_other(document));
        let envelope = envelope.ok_or(MessageError::UnsupportedType)?;
        if !candidates.is_empty() {
            return Err(MessageError::SeveralMessages);
        }
        let application_header =
            iter_outside(envelope.body).find(|node| is_application_header(*node));
        Ok(Self { application_header, ..envelope })
    }

    /// Finds the first `Document` whose namespace names a type without a [`MessageType`] of its own.
    fn locate_other(document: &'a Document<'input>) -> Option<Self> {
        document.iter_descendants().filter(|node| node.get_name() == "Document").find_map(
            |parent| {
                let body =
                    parent.get_first_element().filter(|body| body.get_name() != "Document")?;
                let name = find_message_name(body.get_namespace()?)?;
                let is_known =
                    MessageType::ALL.iter().any(|item| name.starts_with(item.get_name()));
                Some(Self {
                    name: name.to_owned(),
                    message_type: MessageType::Other,
                    body,
                    group_header: body.get_first_element().filter(|_| !is_known)?,
                    application_header: None,
                })
            },
        )
    }

    /// Takes the type from the namespace, or else, without a version, from the parent's name.
    fn from_header(group_header: Node<'a, 'input>) -> Option<Self> {
        const NAME_LENGTH: usize = "pacs.008.001.08".len();
        let body = group_header.get_parent().filter(|parent| parent.is_element())?;
        let namespace = group_header.get_namespace().unwrap_or_default();
        let dot_indexes = Vec::from_iter(memchr_iter(b'.', namespace.as_bytes()));
        let find_in_namespace = |item: MessageType| {
            // This is `namespace.find`, which takes longer to prepare its search.
            let mut starts = dot_indexes.iter().filter_map(|index| index.checked_sub("pacs".len()));
            let is_match = |&start: &usize| {
                namespace.as_bytes()[start..].starts_with(item.get_name().as_bytes())
            };
            let name = &namespace[starts.find(is_match)?..];
            let has_version = name[item.get_name().len()..].starts_with('.');
            has_version.then(|| (item, name.chars().take(NAME_LENGTH).collect()))
        };
        let by_body_name = MessageType::from_body_name(body.get_name());
        let (message_type, name) = (MessageType::ALL.into_iter().filter_map(find_in_namespace))
            .chain(by_body_name.map(|item| (item, item.get_name().to_owned())))
            .min_by_key(|(item, _)| !item.is_credit_transfer())?;
        (group_header.get_name() == message_type.get_header_names().0).then_some(Self {
            name,
            message_type,
            body,
            group_header,
            application_header: None,
        })
    }

    /// Returns the message type without its version, such as `pacs.008`.
    pub fn get_type_name(&self) -> &str {
        &self.name[.."pacs.008".len()]
    }

    /// Returns `MsgId` or `Assgnmt/Id`. Another type may also have only the header's `BizMsgIdr`.
    pub fn find_message_id(&self) -> Option<String> {
        let id = find_text(self.group_header, self.message_type.get_header_names().1);
        if id.is_some() || self.message_type != MessageType::Other {
            return id;
        }
        (find_text(self.body, "Assgnmt/Id").or_else(|| find_text(self.body, "MsgId/Id")))
            .or_else(|| find_text(self.application_header?, "BizMsgIdr"))
    }

    /// Returns the transactions' elements, in document order.
    pub fn list_transactions(&self) -> Vec<Node<'a, 'input>> {
        self.message_type.get_transaction_path().split('/').fold(
            vec![self.body],
            |parents, name| {
                parents.into_iter().flat_map(|parent| parent.iter_children(name)).collect()
            },
        )
    }

    /// Checks that the message is the whole content of the document, and that its element
    /// name, its namespace and the application header agree on its type.
    pub fn check_content(&self) -> Result<(), Rejection> {
        let own_type = self.get_type_name();
        let body_name = self.body.get_name();
        if MessageType::from_body_name(body_name).unwrap_or(MessageType::Other) != self.message_type
        {
            return Err(reject_malformed(format!("{body_name} is not the body of a {own_type}")));
        }
        for name in ["MsgDefIdr", "MsgName"] {
            let declared = self.application_header.and_then(|header| find_text(header, name));
            if let Some(declared) = declared.filter(|declared| !declared.contains(own_type)) {
                let detail = format!("{name} is {declared:?}, but the document is a {own_type}");
                return Err(reject_malformed(detail));
            }
        }
        let mut elements = iter_outside(self.body).chain([self.body, self.group_header]);
        elements.find(|element| self.is_foreign(*element)).map_or(Ok(()), |element| {
            Err(reject_malformed(format!(
                "{} in line {} is not part of the {own_type}; submit that message alone",
                element.get_name(),
                element.get_line()
            )))
        })
    }

    /// Refuses a document that stricter XML parsers refuse. An earlier release may have sent it.
    pub fn check_namespaces(&self) -> Result<(), Rejection> {
        let error = self.body.get_document().get_namespace_error();
        error.map_or(Ok(()), |error| Err(MessageError::NotWellFormed(error.into()).into()))
    }

    /// Iterates over the envelope's own elements beside the body and the application header.
    pub fn iter_free_elements(&self) -> impl Iterator<Item = Node<'a, 'input>> {
        let parts = [Some(self.body), self.application_header].into_iter().flatten();
        let path: Vec<_> = parts.clone().flat_map(|part| part.iter_ancestors()).collect();
        let containers: Vec<_> = parts.flat_map(|part| part.iter_ancestors().skip(1)).collect();
        let children = containers.into_iter().flat_map(|container| container.iter_child_nodes());
        children.filter(move |child| child.is_element() && !path.contains(child))
    }

    fn is_foreign(&self, element: Node) -> bool {
        let name = element.get_name();
        let is_other_type = (element.get_namespace().and_then(find_message_name))
            .is_some_and(|other| !other.starts_with(self.get_type_name()));
        if element == self.body || element == self.group_header {
            return is_other_type;
        }
        if let Some(child) =
            self.body.iter_ancestors().find(|node| node.get_parent() == Some(element))
        {
            // The child of a `Document` is a message's body, unless an envelope has that name too.
            let has_other_body =
                name == "Document" && child != self.body && child.get_name() != "Document";
            // The envelope nvlp.001 has its business message in `Doc`.
            let is_standard_envelope = name == "BizMsgEnvlp" && child.get_name() == "Doc";
            return is_other_type
                || has_other_body
                || is_application_header(element)
                || (!is_standard_envelope
                    && QUOTATION_NAME_PARTS.iter().any(|part| name.contains(part)));
        }
        if is_application_header(element) {
            // A header quotes related ones in `Rltd`.
            let is_related = name == "Rltd" && element.get_parent() == self.application_header;
            return Some(element) != self.application_header && !is_related;
        }
        let is_beside_body = element.get_parent() == self.body.get_parent()
            && element.get_parent().is_some_and(|parent| parent.get_name() == "Document");
        is_other_type || is_beside_body || MESSAGE_ELEMENTS.contains(&name)
    }
}

/// Returns the identifier and the type of the first business message in `bytes`, as far as they
/// are readable. It needs no tree, so it also works on a truncated or oversized document.
pub fn scan_identity(bytes: &[u8]) -> (Option<String>, Option<String>) {
    let text = add_common_root(bytes.utf8_chunks().next().map_or("", |chunk| chunk.valid()));
    let (mut name, mut recent_elements) = (None, ["", ""]);
    for token in Tokenizer::from(&*text).map_while(Result::ok) {
        match (token, recent_elements) {
            (Token::ElementStart { local, .. }, [_, last]) => {
                recent_elements = [last, local.as_str()];
            }
            (Token::Attribute { prefix, local, value, .. }, _)
                if name.is_none() && (prefix == "xmlns" || local == "xmlns") =>
            {
                name = find_message_name(&value).map(str::to_owned);
            }
            (Token::Text { text }, [_, "MsgId"] | ["Assgnmt", "Id"]) => {
                return (quick_xml::escape::unescape(text.trim()).ok().map(Into::into), name);
            }
            (Token::Cdata { text, .. }, [_, "MsgId"]) => return (Some(text.trim().into()), name),
            _ => {}
        }
    }
    (None, name)
}

/// An envelope may give the header its own name, as nvlp.001 does with `Hdr`. Any element with a
/// restriction counts, so that none is ignored.
fn is_application_header(element: Node) -> bool {
    let has_child = |name| element.iter_children(name).next().is_some();
    element.get_name() == "AppHdr"
        || (element.get_name() == "Hdr" && has_child("BizMsgIdr"))
        || HEADER_RESTRICTIONS.into_iter().any(has_child)
}

/// Iterates over the document's elements that are not `body` or inside it.
fn iter_outside<'a, 'input>(body: Node<'a, 'input>) -> impl Iterator<Item = Node<'a, 'input>> {
    body.iter_outside().filter(|node| node.is_element())
}

/// Returns a name such as `camt.056.001.08` from `namespace`, unless it is that of a header or
/// an envelope.
fn find_message_name(namespace: &str) -> Option<&str> {
    const PATTERN: &[u8] = b"aaaa.000.000.00";
    let has_pattern = |window: &[u8]| {
        window.iter().zip(PATTERN).all(|(byte, class)| match class {
            b'a' => byte.is_ascii_lowercase(),
            b'0' => byte.is_ascii_digit(),
            _ => byte == class,
        })
    };
    let bytes = namespace.as_bytes();
    let mut starts = memchr_iter(b'.', bytes).filter_map(|index| index.checked_sub("aaaa".len()));
    let start = starts.find(|&x| bytes.get(x..x + PATTERN.len()).is_some_and(has_pattern))?;
    Some(&namespace[start..start + PATTERN.len()])
        .filter(|name| !name.starts_with("head.") && !name.starts_with("nvlp."))
}
