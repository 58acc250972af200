//! Parsing of pacs.008 and pacs.009.

#![allow(clippy::unwrap_used, reason = "a failed setup fails the test")]

use std::sync::LazyLock;

use pelham_iso20022::{MAX_MESSAGE_BYTES, Message, MessageError, Payment, Rejection};
use pelham_types::{AccountId, Configuration, FaultBounds, development::DevelopmentNetwork};
use proptest::prelude::*;

pub const PACS008: &str = include_str!("../../../../examples/messages/pacs008.xml");
pub const PACS009: &str = include_str!("../../../../examples/messages/pacs009.xml");
const UETR: &str = "3f6c1b52-9d0e-4a77-8c35-51e2a4b7d908";

static CONFIGURATION: LazyLock<Configuration> = LazyLock::new(|| {
    let bounds = FaultBounds::from_validator_count(6).unwrap();
    Configuration::from_genesis(&DevelopmentNetwork::generate(bounds, &mut rand::rng()).genesis)
});

pub fn resolve_payments(text: &str) -> Vec<Result<Payment, Rejection>> {
    let message = Message::parse(text.as_bytes()).unwrap();
    message
        .transactions
        .iter()
        .map(|item| item.resolve_payment(&*CONFIGURATION, AccountId(0)))
        .collect()
}

fn resolve_edited(old: &str, new: &str) -> Result<Payment, Rejection> {
    assert!(PACS008.contains(old), "the sample has no {old}");
    resolve_payments(&PACS008.replace(old, new)).remove(0)
}

#[test]
fn samples_resolve_to_their_values() {
    let without_uetrs = PACS009.replace("p:UETR", "p:ClrSysRef");
    let payments = [resolve_payments(PACS008), resolve_payments(&without_uetrs)].concat();
    let values: Vec<_> = (payments.into_iter().map(Result::unwrap))
        .map(|item| format!("{} {} {} {}", item.id, item.creditor, item.amount, item.currency.code))
        .collect();
    // Python's uuid.uuid5 computed the derived ids.
    let expected = [
        format!("{UETR} 1 12550 EUR"),
        "81ab8139-bfc0-5e84-9e2a-5189bf992891 2 90025 USD".into(),
        "86606ece-f7c6-51d9-ad14-14c177f57429 3 70000 JPY".into(),
    ];
    assert_eq!(values, expected);
    assert_eq!(Message::parse(PACS009.as_bytes()).unwrap().name, "pacs.009.001.10");
}

#[test]
fn equivalent_spellings_give_the_same_payment() {
    let expected = resolve_payments(PACS008).remove(0);
    for (old, new) in [
        ("<?xml", "\u{feff}<?xml"),
        ("pacs.008.001.08", "pacs.008.001.02"),
        (" xmlns=\"urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08\"", ""),
        ("BICFI", "BIC"),
        ("BKABZZ00XXX", "BKABZZ00"),
        ("BKABZZ00XXX", "BKABZZ00123"),
        ("<BICFI>BKAAZZ00</BICFI>", "<ClrSysMmbId><MmbId>900000000</MmbId></ClrSysMmbId>"),
        ("125.50", "\n  +125.500 "),
        ("125.50", "<![CDATA[125.5]]>"),
        (UETR, &UETR.to_uppercase()),
    ] {
        assert_eq!(resolve_edited(old, new), expected, "{new}");
    }
}

#[test]
fn invalid_transactions_get_their_reason_codes() {
    let second_member = "</BICFI><ClrSysMmbId><MmbId>900000004</MmbId></ClrSysMmbId>";
    for (old, new, code) in [
        ("EUR", "CHF", "AM03"),
        ("125.50", "125.505", "CH20"),
        ("EUR", "JPY", "CH20"),
        ("125.50", "0.00", "AM01"),
        ("125.50", "99999999999999999999", "AM02"),
        ("125.50", "125,50", "FF01"),
        ("125.50", "-125.50", "FF01"),
        ("BKABZZ00XXX", "NONEZZ00", "CNOR"),
        ("BKABZZ00XXX", "1", "CNOR"),
        ("BKABZZ00XXX", "BKAAZZ00", "AG01"),
        ("BKAAZZ00", "BKACZZ00", "AG01"),
        ("</BICFI>", second_member, "FF01"),
        (UETR, "not-a-uuid", "FF01"),
        (" Ccy=\"EUR\"", "", "FF01"),
    ] {
        assert_eq!(resolve_edited(old, new).unwrap_err().reason.get_code(), code, "{new}");
    }
}

#[test]
fn malformed_and_expensive_documents_are_refused() {
    let attributes: String = (0..100_000).map(|index| format!(" a{index}=''")).collect();
    let body = PACS008.split_once('\n').unwrap().1;
    for (text, expected) in [
        ("<!DOCTYPE a [<!ENTITY b 'c'>]><a>&b;</a>".into(), "DOCTYPE"),
        ("<a>".repeat(1_000_000), "levels of nested elements"),
        (format!("<a{attributes}/>"), "attributes"),
        (" ".repeat(MAX_MESSAGE_BYTES + 1), "bytes"),
        (PACS008.replace("&amp;", "&undefined;"), "not well-formed"),
        (PACS008[..PACS008.len() - 20].into(), "not well-formed"),
        (PACS008.replace("<NbOfTxs>1", "<NbOfTxs>2"), "NbOfTxs"),
        (PACS008.replace("pacs.008", "pain.001").replace("FIToFI", ""), "no pacs.008"),
        (format!("<Batch>{body}{body}</Batch>"), "more than one"),
    ] {
        let message = Message::parse(text.as_bytes()).unwrap_err().to_string();
        assert!(message.contains(expected), "{message:?} lacks {expected:?}");
    }
    assert_eq!(Message::parse(b"<a>\xe9</a>").unwrap_err(), MessageError::NotUtf8(3));
}

#[test]
fn an_extracted_transaction_is_a_message_without_the_others() {
    let message = Message::parse(PACS009.as_bytes()).unwrap();
    let text = String::from_utf8(message.extract_transaction(1).concat()).unwrap();
    assert_eq!(resolve_payments(&text), resolve_payments(PACS009)[1..]);
    assert!(!text.contains("TREASURY-1") && !text.contains("CtrlSum"), "{text}");
    let single = Message::parse(PACS008.as_bytes()).unwrap();
    assert_eq!(single.extract_transaction(0).concat(), PACS008.as_bytes());
}

proptest! {
    #[test]
    fn mutated_messages_never_panic(
        start in 0..PACS009.len(),
        length in 0..80usize,
        replacement in "[<>/!&\"a-c0-9é -]{0,6}",
    ) {
        let mut bytes = PACS009.as_bytes().to_vec();
        bytes.splice(start..bytes.len().min(start + length), replacement.bytes());
        if let Ok(message @ Message { rejection: None, .. }) = Message::parse(&bytes) {
            for (index, transaction) in message.transactions.iter().enumerate() {
                let extracted = message.extract_transaction(index).concat();
                let reparsed = Message::parse(&extracted).unwrap().transactions.remove(0);
                let expected = transaction.resolve_payment(&*CONFIGURATION, AccountId(0));
                prop_assert_eq!(reparsed.resolve_payment(&*CONFIGURATION, AccountId(0)), expected);
            }
        }
    }
}

#[test]
fn a_message_has_up_to_100_000_transactions() {
    let start = PACS008.find("<CdtTrfTxInf>").unwrap();
    let end = PACS008.find("</FIToFICstmrCdtTrf>").unwrap();
    let count_transactions = |count: usize| {
        let head = PACS008[..start].replace("<NbOfTxs>1", &format!("<NbOfTxs>{count}"));
        let text = head + &PACS008[start..end].repeat(count) + &PACS008[end..];
        Message::parse(text.as_bytes()).map(|message| message.transactions.len())
    };
    assert_eq!(count_transactions(100_000), Ok(100_000));
    let expected = MessageError::LimitExceeded { name: "transactions", limit: 100_000 };
    assert_eq!(count_transactions(100_001), Err(expected));
}
