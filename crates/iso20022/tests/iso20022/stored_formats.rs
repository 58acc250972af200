//! The ids, digests and hashes that entries commit to. A change would turn repeats into conflicts, or
//! pay returns again.

#![allow(clippy::unwrap_used, reason = "a failed setup fails the test")]

use pelham_iso20022::{Message, Transaction};
use pelham_types::{AccountId, ReferenceHashes, TransferId};

const PACS008: &str = include_str!("../../../../examples/messages/pacs008.xml");
const PACS004: &str = include_str!("../../../../examples/messages/pacs004.xml");

fn parse_transaction(text: &str) -> Transaction {
    Message::parse(text.as_bytes()).unwrap().transactions.remove(0)
}

fn compute_hashes(text: &str) -> ReferenceHashes {
    parse_transaction(text).compute_reference_hashes(AccountId(0), TransferId::nil())
}

#[test]
fn derived_values_are_pinned() {
    let dated = PACS008.replace("<ChrgBr>", "<IntrBkSttlmDt>2027-01-04</IntrBkSttlmDt><ChrgBr>");
    let values = [
        parse_transaction(&dated).compute_content_digest().to_string(),
        parse_transaction(PACS004).compute_content_digest().to_string(),
        parse_transaction(PACS004).derive_return_id().to_string(),
        parse_transaction(&PACS004.replace("RETURN-1", "")).derive_return_id().to_string(),
        format!("{:?}", compute_hashes(PACS004)),
    ];
    let expected = [
        "746b2ddce7795346c65d4619b64272d23bc2e37e659636ed2ecab186a4374552",
        "b18d6d823b6513af6fe049ad6c54dd00eac74efb8756e537cc2f5fbb7d018cdf",
        "392f0b34-7c0a-85bb-8527-1b633deb1214",
        "247df7ad-8517-86c2-ba34-1d0049c600e7",
        "ReferenceHashes { message_id: 934732299, end_to_end_id: 763462522, transaction_id: 1190927257, uetr: 2267629553 }",
    ];
    assert_eq!(values, expected);
}

#[test]
fn the_content_digest_covers_the_type_the_date_and_the_content_but_no_header() {
    let expected = parse_transaction(PACS008).compute_content_digest();
    for (old, new, is_equal) in [
        ("EXAMPLE-0008", "M-2", true),
        ("09:15", "10:30", true),
        ("\n", "\r\n ", true),
        ("<PmtId>", "<PmtId><InstrId>I-1</InstrId>", true),
        ("Harbor", "Other", false),
        ("ORDER-4471", "ORDER-1", false),
        ("CLRG", "INDA", false),
        ("pacs.008", "pacs.009", false),
        ("<ChrgBr>", "<IntrBkSttlmDt>2027-01-04</IntrBkSttlmDt><ChrgBr>", false),
    ] {
        assert!(PACS008.contains(old), "the sample has no {old}");
        let digest = parse_transaction(&PACS008.replace(old, new)).compute_content_digest();
        assert_eq!(digest == expected, is_equal, "{new}");
    }
}

#[test]
fn reference_hashes_ignore_letter_case_and_placeholders() {
    let expected = compute_hashes(PACS008);
    let respelled = PACS008.replace("ORDER", "order").replace("3f6c1b52", "3F6C1B52");
    assert_eq!(compute_hashes(&respelled), expected);
    let without_reference = PACS008.replace("ORDER-4471", "NOTPROVIDED");
    assert_eq!(
        compute_hashes(&without_reference),
        ReferenceHashes { end_to_end_id: 0, ..expected }
    );
    assert_ne!(compute_hashes(&PACS008.replace("ORDER-4471", "ORDER-1")), expected);
}
