//! The content of pacs.002 and camt.053 documents.

#![allow(clippy::unwrap_used, reason = "a failed setup fails the test")]

use pelham_iso20022::{
    Reason, References, Rejection,
    camt053::{Booking, Boundary, DocumentType, Page, Scope, Totals, write_statement},
    pacs002::{Original, Status, StatusReport, TransactionStatus},
};
use pelham_types::{
    AccountId, Configuration, CurrencyCode, Digest, Entry, FaultBounds, Instruction, Outcome,
    client_protocol::Cursor, derive_transfer_id, development::DevelopmentNetwork,
};

const UETR: &str = "3f6c1b52-9d0e-4a77-8c35-51e2a4b7d908";
const LOCATION: Cursor = Cursor { height: 7, position: 2 };

/// Returns the texts of the elements whose path ends with the slash-separated `path`.
fn list_texts(xml: &[u8], path: &str) -> Vec<String> {
    let document = roxmltree::Document::parse(str::from_utf8(xml).unwrap()).unwrap();
    let has_path = |node: &roxmltree::Node| {
        path.rsplit('/').zip(node.ancestors()).all(|(name, node)| node.tag_name().name() == name)
    };
    document.descendants().filter(has_path).map(|node| node.text().unwrap().into()).collect()
}

/// Returns a pacs.002 with one transaction for each of the space-separated `codes`.
fn render_report(codes: &str) -> Vec<u8> {
    let build_status = |code| {
        let rejection = Rejection::new(Reason::ConflictingId, "<&\u{ffff}".repeat(40));
        let (status, original) = match code {
            "ACSC" => (Status::Settled { location: LOCATION, time_ms: 1500 }, None),
            "PDNG" => (Status::Pending, None),
            "ACSP" => (Status::Open { location: LOCATION, is_queued: true }, None),
            _ => {
                let reason = Some(Reason::InsufficientFunds);
                (
                    Status::Rejected(rejection),
                    Some(Original { location: LOCATION, reason, is_open: false }),
                )
            }
        };
        let (uetr, transaction_id) = (Some(UETR.into()), Some("7".repeat(36)));
        let references = References { uetr, transaction_id, ..References::default() };
        TransactionStatus {
            original,
            ..TransactionStatus::new(references, UETR.parse().ok(), status)
        }
    };
    let statuses = Ok(codes.split(' ').map(build_status).collect());
    StatusReport { original_id: Some("M".into()), original_name: None, statuses }.to_xml("R", 0)
}

#[test]
fn group_status_follows_the_rules_of_the_message() {
    for (codes, expected) in [
        ("ACSC", "ACSC"),
        ("PDNG", "PDNG"),
        ("RJCT", "RJCT"),
        ("ACSC PDNG", "PDNG"),
        ("ACSC RJCT", "PART"),
        ("ACSP RJCT", ""),
        ("PDNG RJCT", ""),
        ("ACSC PDNG RJCT", "PART"),
    ] {
        let report = render_report(codes);
        assert_eq!(list_texts(&report, "GrpSts").concat(), expected, "{codes}");
        assert_eq!(list_texts(&report, "DtldSts").join(" "), codes);
    }
}

#[test]
fn status_report_lists_each_transaction() {
    let report = render_report("ACSC RJCT");
    assert_eq!(list_texts(&report, "TxSts"), ["ACSC", "RJCT"]);
    assert_eq!(list_texts(&report, "OrgnlUETR"), [UETR, UETR]);
    assert_eq!(list_texts(&report, "OrgnlTxId"), [""; 0]);
    assert_eq!(list_texts(&report, "Rsn/Cd"), ["AM05"]);
    assert_eq!(list_texts(&report, "Rsn/Prtry"), ["ORIGINAL-RJCT-AM04"]);
    assert_eq!(list_texts(&report, "AddtlInf"), [&"<& ".repeat(35), &"<& ".repeat(5), "7-2"]);
    assert_eq!(list_texts(&report, "ClrSysRef"), ["7-2"]);
    assert_eq!(list_texts(&report, "DtTm"), ["1970-01-01T00:00:01.500Z"]);
}

/// Returns member 0's statement, in which members 1 and 2 each pay `amount` as `INV-1`.
fn render_statement(amount: i64) -> std::io::Result<Vec<u8>> {
    let bounds = FaultBounds::from_validator_count(6).unwrap();
    let configuration = &Configuration::from_genesis(
        &DevelopmentNetwork::generate(bounds, &mut rand::rng()).genesis,
    );
    let instruction = Instruction::new(
        derive_transfer_id("INV-1"),
        AccountId(0),
        CurrencyCode(*b"EUR"),
        amount,
        &[],
    );
    let bookings = [1, 2].map(|debtor| Booking {
        location: Cursor { position: debtor.into(), ..LOCATION },
        time_ms: 1500,
        business_date: None,
        entry: Entry { debtor: AccountId(debtor), instruction, outcome: Outcome::Settled },
        references: Default::default(),
    });
    let [opening, closing] = &[(6, 0), (7, 2 * amount)].map(|(height, euros)| Boundary {
        height,
        time_ms: 1500,
        header_digest: Digest::ZERO,
        balances: vec![euros.into(), 0, 0, 0],
    });
    let (mut output, period_ms) = (Vec::new(), (1000, 1999));
    let mut totals = [Totals::default(); 4];
    (totals[0].credit_count, totals[0].credit_sum) = (2, 2 * i128::from(amount));
    let scope = Scope {
        configuration,
        member: AccountId(0),
        opening,
        closing,
        period_ms,
        totals: &totals,
        page: Page { number: 1, heights: (7, 7) },
        business_day: None,
    };
    let read_bookings = || bookings.clone().into_iter().map(Ok);
    write_statement(&mut output, DocumentType::Statement, scope, read_bookings).map(|()| output)
}

#[test]
fn entries_with_one_transfer_id_have_distinct_servicer_references() {
    let statement = render_statement(100).unwrap();
    assert_eq!(list_texts(&statement, "Ntry/AcctSvcrRef"), ["7-1", "7-2"]);
    assert_eq!(list_texts(&statement, "Refs/AcctSvcrRef"), ["7-1", "7-2"]);
    let id = derive_transfer_id("INV-1").simple().to_string();
    assert_eq!(list_texts(&statement, "Refs/Prtry/Ref"), [id.clone(), id]);
}

#[test]
fn an_amount_beyond_the_schema_is_an_error() {
    assert!(render_statement(499_999_999_999_999_999).is_ok());
    let error = render_statement(500_000_000_000_000_001).unwrap_err();
    assert!(error.to_string().contains("18 digits"), "{error}");
}
