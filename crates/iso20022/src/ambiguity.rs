//! Refuses a payment message in which a creditor's ordinary XML code could read other values.
//!
//! Such code takes an element's first or last child node for its value, searches descendants by name, and
//! obeys the declared encoding.

use std::collections::BTreeMap;

use memchr::memmem;

use crate::{
    Rejection,
    document::get_text,
    envelope::Envelope,
    message_type::MessageType,
    reason::reject_malformed,
    structure::{check_structure, reject_element},
    tree::Node,
};

/// Prefixes of the encodings in which no other bytes stand for an ASCII character. Many programs declare
/// UTF-16 for UTF-8.
const PLAIN_ENCODINGS: [&str; 9] =
    ["UTF-8", "UTF8", "UTF-16", "UTF-32", "US-ASCII", "ASCII", "ISO-8859-", "LATIN", "WINDOWS-125"];

/// Checks the envelope, the structure and the unambiguity of a credit transfer or a return.
pub(crate) fn check_payment_message(
    envelope: &Envelope,
    transactions: &[Node],
) -> Result<(), Rejection> {
    envelope.check_content()?;
    check_structure(envelope)?;
    if !has_plain_encoding(envelope.body.get_document().get_input_text().as_bytes()) {
        return Err(reject_malformed("the XML declaration must name the encoding UTF-8"));
    }
    find_decoy(envelope, transactions).map_or(Ok(()), |element| {
        Err(reject_element(element, "could be taken for that of a transaction"))
    })
}

/// Returns whether the XML declaration of `text` is absent, or names no or a plain encoding.
pub(crate) fn has_plain_encoding(text: &[u8]) -> bool {
    let find_encoding = || {
        let text = text.strip_prefix("\u{feff}".as_bytes()).unwrap_or(text);
        let declaration = text.strip_prefix(b"<?xml")?.split(|byte| *byte == b'>').next()?;
        let attribute = &declaration[memmem::find(declaration, b"encoding")?..];
        attribute.split(|byte| matches!(byte, b'"' | b'\'')).nth(1)
    };
    find_encoding().is_none_or(|name| {
        let has_prefix =
            |x: &str| name.get(..x.len()).is_some_and(|y| y.eq_ignore_ascii_case(x.as_bytes()));
        PLAIN_ENCODINGS.into_iter().any(has_prefix)
    })
}

/// Returns an element that a search of descendants would take for a transaction, its amount or its
/// reference. The schemas allow further amounts and references after the transaction's own. An envelope
/// and `SplmtryData` may only repeat a reference.
fn find_decoy<'a, 'input>(
    envelope: &Envelope<'a, 'input>,
    transactions: &[Node<'a, 'input>],
) -> Option<Node<'a, 'input>> {
    let Envelope { message_type, body, .. } = *envelope;
    let transaction_name = message_type.get_transaction_path();
    let amount_name = message_type.get_amount_names().settled;
    let (reference_path, reference_names) = get_reference_names(message_type);
    let find_start =
        |parent: Node, name| parent.find_element(name).map_or(0, |x| x.get_range().start);
    let is_decoy = |node: &Node, amount_start, reference_start| {
        let (name, start) = (node.get_name(), node.get_range().start);
        name == transaction_name
            || (name == amount_name && start < amount_start)
            || (start < reference_start && reference_names.contains(&name))
    };
    let first_start = transactions.first()?.get_range().start;
    let find_inner_decoy = |child: Node<'a, 'input>| {
        let is_transaction = child.get_name() == transaction_name;
        let (amount_start, reference_start) = match is_transaction {
            true => (find_start(child, amount_name), find_start(child, reference_path)),
            false => (usize::MAX, first_start),
        };
        let mut nodes = child.iter_descendants().skip(1);
        nodes.find(|x| is_decoy(x, amount_start, reference_start)).or_else(|| {
            let nodes = iter_supplements(child).filter(|_| is_transaction);
            find_other_reference(nodes, message_type, &[child])
        })
    };
    let shared_nodes = body.iter_outside().chain(iter_supplements(body));
    (body.iter_outside().find(|node| is_decoy(node, usize::MAX, 0)))
        .or_else(|| body.iter_child_nodes().find_map(find_inner_decoy))
        .or_else(|| find_other_reference(shared_nodes, message_type, transactions))
}

/// Returns the child of a transaction that has its references, and their names.
fn get_reference_names(message_type: MessageType) -> (&'static str, &'static [&'static str]) {
    match message_type {
        MessageType::Return => ("RtrId", &["RtrId"]),
        _ => ("PmtId", &["InstrId", "EndToEndId", "TxId", "UETR"]),
    }
}

fn iter_supplements<'a, 'input>(
    parent: Node<'a, 'input>,
) -> impl Iterator<Item = Node<'a, 'input>> {
    parent.iter_children("SplmtryData").flat_map(Node::iter_descendants)
}

/// Returns one of `nodes` that has the name of a reference, and not its value in each of `transactions`.
fn find_other_reference<'a, 'input>(
    mut nodes: impl Iterator<Item = Node<'a, 'input>>,
    message_type: MessageType,
    transactions: &[Node],
) -> Option<Node<'a, 'input>> {
    let (path, names) = get_reference_names(message_type);
    let find_common_value = |name| {
        let mut values = transactions.iter().map(|transaction| {
            let parent = transaction.find_element(path)?;
            get_text(if name == path { parent } else { parent.find_element(name)? })
        });
        let first = values.next()?;
        values.all(|value| value == first).then_some(first)?
    };
    let mut common_values = BTreeMap::new();
    nodes.find(|node| {
        let name = node.get_name();
        names.contains(&name) && {
            let value = common_values.entry(name).or_insert_with(|| find_common_value(name));
            // A reader may take any one child node for the value.
            node.iter_descendants().nth(2).is_some()
                || node.iter_child_nodes().any(Node::is_annotation)
                || get_text(*node).is_some_and(|text| Some(text) != *value)
        }
    })
}
