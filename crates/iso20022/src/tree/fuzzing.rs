//! Compares the scanner with `roxmltree`, for the tests and the fuzz target `xml`.

use super::{Document, NodeData, general, scanner};

/// A short document with every construct that the scanner reads.
pub(super) const COMPACT: &str = "<?xml version='1.0' encoding='utf-8' standalone='no' ?><!--a-->\r\n\
    <p:a xmlns:p='u' xmlns='v' p:b='c'><d Ccy=' E ' p:e=\"\n\">1&amp;&lt;2</d>\r\n<f/>]<!-- -->é\
    <p:g xmlns:p='w'></p:g ></p:a> <!---->";

/// Reads `bytes` as a document, and as a position, a length and a replacement in a valid one.
///
/// # Panics
/// If the scanner accepts a document that `roxmltree` refuses, or builds another tree.
pub fn fuzz_xml_scanner(bytes: &[u8]) {
    compare_parsers(&String::from_utf8_lossy(bytes));
    let Some((&[start, length], replacement)) = bytes.split_first_chunk() else { return };
    let mut edited = COMPACT.as_bytes().to_vec();
    let start = usize::from(start) % (edited.len() + 1);
    edited
        .splice(start..edited.len().min(start + usize::from(length)), replacement.iter().copied());
    compare_parsers(&String::from_utf8_lossy(&edited));
}

/// Returns whether the scanner accepts `text`, and asserts that its tree is the general parser's.
#[track_caller]
pub(super) fn compare_parsers(text: &str) -> bool {
    // The general parser runs on every input, because it must not panic either.
    let expected = general::parse_document(text);
    let Some(actual) = scanner::scan_document(text) else { return false };
    let expected = expected.as_ref().map(describe_tree);
    assert_eq!(Ok(describe_tree(&actual)), expected, "{text:?}");
    true
}

/// Returns all that the users of `document` can observe.
fn describe_tree<'a>(
    document: &'a Document<'a>,
) -> Vec<impl PartialEq + std::fmt::Debug + use<'a>> {
    Vec::from_iter(document.iter_descendants().map(|node| {
        let NodeData { child_bits, name_hash, parent_index, end_index, kind, .. } = *node.data;
        let values: (&'a str, _, _, _) =
            (node.get_name(), node.get_namespace(), node.get_own_text(), node.get_currency());
        (kind, child_bits, name_hash, parent_index, end_index, values, node.get_range())
    }))
}
