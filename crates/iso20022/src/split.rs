//! Cuts a message with several transactions into one message for each.

use std::ops::Range;

use crate::{envelope::Envelope, tree::Node};

/// The bytes that surround each transaction of a split message.
#[derive(Debug)]
pub(crate) struct Frame {
    pub prefix: Vec<u8>,
    pub suffix: Vec<u8>,
}

impl Frame {
    /// Copies the text outside `transactions`, the range from the first to the last. It sets
    /// `NbOfTxs` to 1, and omits the totals, the signature and comments, which describe all
    /// transactions. So may the message's `SplmtryData` and the envelope's own elements, which
    /// only a sole creditor gets.
    pub fn new(envelope: &Envelope, transactions: Range<usize>, has_one_creditor: bool) -> Self {
        let (header, document) = (envelope.group_header, envelope.body.get_document());
        let total_name = envelope.message_type.get_amount_names().total;
        let totals = ["CtrlSum", total_name].map(|name| header.find_element(name));
        let signature = envelope.application_header.and_then(|node| node.find_element("Sgntr"));
        let free_content =
            envelope.body.iter_children("SplmtryData").chain(envelope.iter_free_elements());
        let omitted = (totals.into_iter().flatten().chain(signature))
            .chain(document.iter_descendants().filter(|node| node.is_annotation()))
            .chain(free_content.filter(|_| !has_one_creditor));
        let mut edits: Vec<_> = omitted.map(|node| (node.get_range(), "")).collect();
        edits.extend(header.find_element("NbOfTxs").and_then(get_content_range).zip(Some("1")));
        edits.sort_by_key(|(range, replacement)| (range.start, replacement.is_empty()));
        let text = document.get_input_text();
        Self {
            prefix: apply_edits(text, 0..transactions.start, &edits),
            suffix: apply_edits(text, transactions.end..text.len(), &edits),
        }
    }
}

fn get_content_range(element: Node) -> Option<Range<usize>> {
    let range = element.get_range();
    let text = &element.get_document().get_input_text()[range.clone()];
    let start = element.iter_child_nodes().next()?.get_range().start;
    Some(start..range.start + text.rfind("</")?)
}

/// Copies `part` of `text` with the sorted `edits`. An edit within an earlier one has no effect.
fn apply_edits(text: &str, part: Range<usize>, edits: &[(Range<usize>, &str)]) -> Vec<u8> {
    let (mut output, mut position) = (String::new(), part.start);
    for (range, replacement) in edits {
        if position <= range.start && range.end <= part.end {
            output.extend([&text[position..range.start], replacement]);
            position = range.end;
        }
    }
    (output + &text[position..part.end]).into_bytes()
}
