//! Refuses a payment message in which a creditor's ordinary XML code could read other values.
//!
//! Such code takes an element's first or last child node for its value, searches descendants by name, ignores
//! an attribute's namespace, and obeys the declared encoding.

use std::collections::BTreeMap;

use encoding_rs::{Encoding, UTF_8};
use memchr::memmem;
use xmlparser::{Token, Tokenizer};

use crate::{
    Rejection,
    amounts::parse_decimal,
    document::{SECOND_DECLARATION, get_text},
    envelope::Envelope,
    message_type::MessageType,
    reason::reject_malformed,
    structure::{check_structure_and_values, reject_element},
    tree::Node,
};

/// The values by which an agent names a member.
const AGENT_VALUE_NAMES: [&str; 6] = ["BICFI", "BIC", "MmbId", "Id", "Cd", "Prtry"];

/// The values that every reader must read alike. Each level includes the earlier ones.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum CheckedValues<'a> {
    /// What a creditor credits.
    Amounts,
    /// Also the agents and these references, by which a creditor's answer selects a payment.
    Selectors(&'a [&'a str]),
    /// All that settlement reads. A new message needs this, and well-formed namespaces.
    All,
}

/// Checks the envelope, the structure and the unambiguity of a credit transfer or a return.
pub(crate) fn check_payment_message(
    envelope: &Envelope,
    transactions: &[Node],
    values: CheckedValues,
) -> Result<(), Rejection> {
    envelope.check_content()?;
    let (document, message_type) = (envelope.body.get_document(), envelope.message_type);
    let is_utf8 = check_declarations(document.get_input_text())?;
    let reference_names = match values {
        CheckedValues::Amounts => &[],
        CheckedValues::Selectors(names) => names,
        CheckedValues::All => get_reference_names(message_type),
    };
    if values == CheckedValues::All {
        envelope.check_namespaces()?;
    }
    let amounts = message_type.get_amount_names();
    let amount_names = [amounts.settled, amounts.instructed, amounts.total, "CtrlSum"];
    check_structure_and_values(envelope, &|element| {
        let (name, source) = (element.get_name(), element.get_source());
        // Nearly every value is ASCII between two tags, with at most an unqualified attribute.
        let count_byte = |byte| source.bytes().filter(|other| *other == byte).count();
        if count_byte(b'<') <= 2 && source.is_ascii() && !source.contains(":Ccy") {
            return None;
        }
        let is_selector = reference_names.contains(&name)
            || (values != CheckedValues::Amounts && AGENT_VALUE_NAMES.contains(&name));
        let is_amount = amount_names.contains(&name);
        if (is_selector || values == CheckedValues::All) && is_interrupted(element) {
            Some("has a comment, a processing instruction or a CDATA section beside its value")
        } else if is_selector && !is_utf8 && !source.is_ascii() {
            Some("is not ASCII, so the XML declaration must name the encoding UTF-8")
        } else if is_amount && has_several_amounts(element) {
            Some("has a second number, or a second Ccy attribute")
        } else if is_amount && values == CheckedValues::All && !source.is_ascii() {
            Some("has a character that is not ASCII")
        } else {
            None
        }
    })?;
    find_decoy(envelope, transactions, reference_names).map_or(Ok(()), |element| {
        Err(reject_element(element, "could be taken for that of a transaction"))
    })
}

/// Checks the XML declaration, and a second one after `AppHdr`, which a reader of the `Document` alone obeys.
/// Returns whether each is read as UTF-8.
fn check_declarations(text: &str) -> Result<bool, Rejection> {
    let second = memmem::find(text.as_bytes(), SECOND_DECLARATION.as_bytes()).map(|x| &text[x..]);
    if second.and_then(|x| x[1..].split("?>").next()).is_some_and(|x| x.contains(['<', '>'])) {
        return Err(reject_malformed("the XML declaration after AppHdr contains markup"));
    }
    [text].into_iter().chain(second).map(str::as_bytes).try_fold(true, |is_utf8, bytes| {
        let encoding = find_declared_encoding(bytes).filter(|x| !may_hide_markup(x, bytes));
        let encoding = encoding
            .ok_or_else(|| reject_malformed("the XML declaration must name the encoding UTF-8"))?;
        Ok(is_utf8 && encoding == UTF_8)
    })
}

/// Returns the encoding in the XML declaration of `text`, unless it is unknown or has other bytes for an ASCII
/// character. Many programs declare UTF-16 for UTF-8.
pub(crate) fn find_declared_encoding(text: &[u8]) -> Option<&'static Encoding> {
    let find_label = || {
        let text = text.strip_prefix("\u{feff}".as_bytes()).unwrap_or(text);
        let content = (text.strip_prefix(SECOND_DECLARATION.as_bytes())).or_else(|| {
            text.strip_prefix(b"<?xml").filter(|x| x.first().is_some_and(u8::is_ascii_whitespace))
        })?;
        let declaration = content.split(|byte| b"<>".contains(byte)).next()?;
        memmem::find_iter(declaration, b"encoding").find_map(|index| {
            let rest = declaration[index + b"encoding".len()..].trim_ascii_start();
            let value = rest.strip_prefix(b"=")?.trim_ascii_start();
            let mut parts = value.split(|byte| matches!(byte, b'"' | b'\''));
            parts.next().filter(|prefix| prefix.is_empty()).and(parts.next())
        })
    };
    let Some(label) = find_label().filter(|label| !label.eq_ignore_ascii_case(b"UTF-8")) else {
        return Some(UTF_8);
    };
    let letters = label.iter().filter(|byte| !matches!(byte, b'-' | b'_'));
    let letters = Vec::from_iter(letters.map(u8::to_ascii_lowercase));
    if letters.starts_with(b"utf16") || letters.starts_with(b"utf32") {
        return Some(UTF_8);
    }
    let encoding = Encoding::for_label(label).or_else(|| Encoding::for_label(&letters));
    encoding.filter(|encoding| encoding.is_ascii_compatible())
}

/// In an encoding such as Shift_JIS, `]` can be the second byte of a character, and then ends no CDATA section.
fn may_hide_markup(encoding: &'static Encoding, text: &[u8]) -> bool {
    encoding != UTF_8
        && !encoding.is_single_byte()
        && memmem::find_iter(text, b"]]>").any(|index| index > 0 && !text[index - 1].is_ascii())
}

/// Returns whether a DOM has several nodes for the value of `element`, of which a reader may take only one.
fn is_interrupted(element: Node) -> bool {
    element.iter_child_nodes().any(Node::is_annotation) || count_value_nodes(element) > 1
}

/// Returns whether a reader may take another number or currency from the amount `element`.
fn has_several_amounts(element: Node) -> bool {
    let has_digit = |node: Node| node.get_source().contains(char::is_numeric);
    let is_qualified_currency = |token: Token| matches!(token, Token::Attribute { prefix, local, .. } if local == "Ccy" && !prefix.is_empty());
    element.iter_child_nodes().any(|node| node.is_annotation() && has_digit(node))
        || count_value_nodes(element) > 1
        || iter_tokens(element).any(is_qualified_currency)
}

/// Counts the CDATA sections and the texts other than indentation, which the tree merges.
fn count_value_nodes(element: Node) -> usize {
    let is_node = |token: &Token| match token {
        Token::Text { text } => !text.trim().is_empty(),
        _ => matches!(token, Token::Cdata { .. }),
    };
    iter_tokens(element).filter(is_node).count()
}

fn iter_tokens<'input>(element: Node<'_, 'input>) -> impl Iterator<Item = Token<'input>> {
    Tokenizer::from(element.get_source()).map_while(Result::ok)
}

/// Returns an element that a search of descendants would take for a transaction, or for its amount or one of
/// `reference_names`, although it has another value. The schemas allow further amounts and references after the
/// transaction's own. Those are harmless if every search that finds them finds the own one first.
fn find_decoy<'a, 'input>(
    envelope: &Envelope<'a, 'input>,
    transactions: &[Node<'a, 'input>],
    reference_names: &[&str],
) -> Option<Node<'a, 'input>> {
    let Envelope { message_type, body, .. } = *envelope;
    let transaction_name = message_type.get_transaction_path();
    let amount_name = message_type.get_amount_names().settled;
    let is_checked = |node: &Node| {
        let name = node.get_name();
        name == amount_name || name == transaction_name || reference_names.contains(&name)
    };
    let find_own = |transaction: Node<'a, 'input>, name: &str| match name {
        _ if name == amount_name || name == "RtrId" => transaction.find_element(name),
        _ => transaction.find_element("PmtId")?.find_element(name),
    };
    let find_other_value = |nodes: &mut dyn Iterator<Item = Node<'a, 'input>>,
                            transactions: &[Node<'a, 'input>]| {
        let mut common_values = BTreeMap::new();
        let find_common_value = |name| {
            let mut values = transactions.iter().map(|x| read_value(find_own(*x, name)?));
            let first = values.next()?;
            values.all(|value| value == first).then_some(first)?
        };
        Iterator::find(&mut &mut *nodes, |node| {
            let name = node.get_name();
            let value = common_values.entry(name).or_insert_with(|| find_common_value(name));
            name == transaction_name
                || node.get_first_element().is_some()
                || is_interrupted(*node)
                || has_several_amounts(*node)
                || read_value(*node).is_some_and(|own| Some(own) != *value)
        })
    };
    let find_inner_decoy = |&transaction: &Node<'a, 'input>| {
        let is_found_first = |node: &Node| {
            let own = find_own(transaction, node.get_name());
            let first = own.or_else(|| transaction.find_element("PmtId"));
            own != Some(*node)
                && (node.get_name() == transaction_name
                    || first.is_some_and(|x| node.get_range().start < x.get_range().start)
                    || own.is_some_and(|own| !own.shares_qualified_name(*node))
                    || (node.get_name() != amount_name
                        && node.iter_ancestors().any(|x| x.get_name() == "SplmtryData")))
        };
        let nodes = transaction.iter_descendants().skip(1);
        find_other_value(&mut nodes.filter(is_checked).filter(is_found_first), &[transaction])
    };
    let headers = body.iter_child_nodes().filter(|child| child.get_name() != transaction_name);
    let shared_nodes = body.iter_outside().chain(headers.flat_map(Node::iter_descendants));
    find_other_value(&mut shared_nodes.filter(is_checked), transactions)
        .or_else(|| transactions.iter().find_map(find_inner_decoy))
}

/// Returns the currency and the number of an amount, or else the text.
fn read_value<'a>(element: Node<'a, '_>) -> Option<Result<(&'a str, u128), String>> {
    let text = get_text(element)?;
    Some(element.get_currency().zip(parse_decimal(&text)).ok_or(text))
}

/// Returns the names of a transaction's own references.
pub(crate) fn get_reference_names(message_type: MessageType) -> &'static [&'static str] {
    match message_type {
        MessageType::Return => &["RtrId"],
        _ => &["InstrId", "EndToEndId", "TxId", "UETR"],
    }
}
