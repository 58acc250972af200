//! Every final answer is true, and about the payment that the caller means. Member 0 pays member 1.

use std::thread;

use pelham_types::IdElement;
use pelham_types::OPERATOR;
use serde_json::json;

use crate::{
    exceptions::{
        CAMT029, CAMT056, PACS004, PACS028, assert_statuses, format_agent, replace_element,
    },
    files::{HEADER, read_file, write_files},
    list_texts,
    messages::{assert_payment_count, build_message, post_message, summarize_report},
    process::TestConnector,
    support::TestCluster,
};

/// Replaces what `template` states about the original with the space-separated `NAME=TEXT` items.
pub fn name_original(template: &str, items: &str) -> String {
    let format_item = |item: &str| match item.split_once('=').unwrap() {
        (name @ ("pacs.008" | "pacs.004"), id) => format!(
            "<OrgnlGrpInf><OrgnlMsgId>{id}</OrgnlMsgId><OrgnlMsgNmId>{name}</OrgnlMsgNmId></OrgnlGrpInf>"
        ),
        ("Amount", text) => {
            format!("<OrgnlTxRef><IntrBkSttlmAmt Ccy='EUR'>{text}</IntrBkSttlmAmt></OrgnlTxRef>")
        }
        ("InstdAgt", bic) => format_agent("InstdAgt", bic),
        ("ClrSysRef", text) => format!("<ClrSysRef>{text}</ClrSysRef>"),
        (name, text) => format!("<Orgnl{name}>{text}</Orgnl{name}>"),
    };
    let names = ["OrgnlGrpInf", "OrgnlEndToEndId", "OrgnlIntrBkSttlmAmt"].into_iter();
    let message = (names.filter(|name| template.contains(name)))
        .fold(template.to_owned(), |message, name| replace_element(&message, name, ""));
    replace_element(&message, "OrgnlUETR", &String::from_iter(items.split(' ').map(format_item)))
}

/// Converts a pacs.008 with one transaction.
pub fn convert_to_pacs009(message: &str) -> String {
    let message = message.replace("pacs.008", "pacs.009").replace("FIToFICstmrCdtTrf", "FICdtTrf");
    let parties = format_agent("Dbtr", "BKAAZZ00") + &format_agent("Cdtr", "BKABZZ00");
    let range = message.find("<ChrgBr>").unwrap()..message.find("</CdtTrfTxInf>").unwrap();
    message.replace(&message[range], &parties)
}

#[test]
fn a_transaction_takes_one_block_and_one_entry_for_each_unique_reference() {
    let cluster = TestCluster::start();
    let connector = TestConnector::start(&cluster, 0, "");
    let [first, second, third] =
        [(1, "UETR"), (2, "UETR"), (3, "TxId UETR")].map(|(index, names)| {
            let location =
                list_texts(&post_message(&connector, &build_message(index, names)), "ClrSysRef");
            location[0].split_once('-').unwrap().0.parse::<u64>().unwrap()
        });
    let count_entries = |height| {
        let block = connector.get_path(&format!("/v1/blocks/{height}")).expect_json(200);
        (height, block["transfers"].as_array().unwrap().len())
    };
    let counts = Vec::from_iter((first + 1..=third).map(count_entries).filter(|item| item.1 > 0));
    assert_eq!(counts, [(second, 1), (third, 2)]);
}

#[test]
fn a_registered_element_is_permanent_and_gives_the_transfer_id() {
    let cluster = TestCluster::start_with_element(None);
    assert_statuses(
        &TestConnector::start(&cluster, 0, ""),
        [(build_message(1, "TxId UETR"), "RJCT CH21")],
    );
    cluster.run_as(0, "register txid --message-type pacs.008").expect_exit(0);
    let expected = json!({"pacs.008": "TxId", "pacs.009": null});
    assert_eq!(cluster.run_as(0, "register --json").expect_json(0), expected);
    cluster.run_as(0, "register UETR").expect_error(1, "another element");
    let connector = TestConnector::start(&cluster, 0, "");
    assert_statuses(
        &connector,
        [
            (build_message(1, "UETR"), "RJCT CH21"),
            (build_message(1, "TxId UETR"), "ACSC"),
            (build_message(1, "UETR"), "RJCT CH21 ORIGINAL-ACSC"),
            (build_message(1, "TxId UETR").replace("TX-1", "TX-9"), "RJCT AM05 ORIGINAL-ACSC"),
        ],
    );
    cluster.run_as(0, "lookup TX-1").expect_exit(0);
    assert_payment_count(&cluster, 1);
}

#[test]
fn a_transaction_id_without_a_uetr_pays_once_even_if_it_is_not_the_registered_element() {
    let cluster = TestCluster::start_with_element(Some(IdElement::EndToEndId));
    let amended = build_message(2, "TxId").replace("TX-2", "TX-1").replace("125.50", "126");
    assert_statuses(
        &TestConnector::start(&cluster, 0, ""),
        [(build_message(1, "TxId"), "ACSC"), (amended, "RJCT AM05 ORIGINAL-ACSC")],
    );
    assert_payment_count(&cluster, 1);
}

#[test]
fn resolving_a_reference_never_contradicts_its_message() {
    let cluster = TestCluster::start();
    let [debtor, creditor] = [0, 1].map(|member| TestConnector::start(&cluster, member, ""));
    let resolve = |path: &str| debtor.post_body(&format!("/v1/transfers/{path}"), "");
    assert_eq!(resolve("TX-1/resolve?transfer_id=true").expect_json(200)["outcome"], "expired");
    assert_statuses(
        &debtor,
        [
            (build_message(1, "TxId UETR"), "RJCT AM05 ORIGINAL-RJCT-AB03"),
            (build_message(1, "UETR"), "RJCT AM05 ORIGINAL-RJCT-AB03"),
            (build_message(3, "TxId UETR"), "ACSC"),
        ],
    );
    for id in ["ORDER-3", "M-3", "TX-4"] {
        assert_eq!(resolve(&format!("{id}/resolve")).expect_json(409)["error"], "ambiguous_id");
        cluster.run_as(0, &format!("resolve {id}")).expect_error(2, "--message");
        let lookup = cluster.run_as(1, &format!("lookup {id} --debtor 0")).expect_exit(3);
        let response = creditor.get_path(&format!("/v1/transfers/{id}?debtor=0")).expect_text(404);
        assert!(
            [lookup.stdout, response].iter().all(|text| text.contains("cannot search by MsgId"))
        );
    }
    for path in ["TX-3/resolve", "TX-3/resolve?transfer_id=true"] {
        assert!(resolve(path).expect_text(409).contains("00000003-"));
    }
    cluster.run_as(0, "resolve ORDER-3 --transfer-id").expect_exit(1);
    assert_statuses(
        &debtor,
        [
            (name_original(PACS028, "TxId=TX-3"), "ACSC"),
            (name_original(PACS028, "EndToEndId=ORDER-3"), "PDNG"),
            (build_message(4, "TxId UETR"), "ACSC"),
        ],
    );

    for (message, expected) in [
        (build_message(4, "TxId UETR"), "ACSC"),
        (build_message(5, "TxId UETR"), "RJCT AB03"),
        (CAMT056.into(), "FF01"),
        (
            build_message(6, "UETR")
                .replace("<ChrgBr>", "<IntrBkSttlmDt>2999-01-01</IntrBkSttlmDt><ChrgBr>"),
            "RJCT AB03",
        ),
    ] {
        write_files(&cluster, &[("a.xml", &message)]);
        cluster.run_as(0, "resolve --message a.xml");
        let reports = [
            read_file(&cluster, "a.pacs002.xml"),
            debtor.post_body("/v1/iso20022/resolve", message).text,
        ];
        assert_eq!(reports.map(|report| summarize_report(&report)), [expected; 2]);
    }
    assert_statuses(&debtor, [(build_message(5, "TxId UETR"), "RJCT AB03")]);
    assert_payment_count(&cluster, 2);
}

#[test]
fn every_stated_reference_must_be_that_of_the_original() {
    let cluster = TestCluster::start();
    let [debtor, creditor] = [0, 1].map(|member| TestConnector::start(&cluster, member, ""));
    write_files(&cluster, &[("a.csv", &format!("{HEADER}1001,1,10,EUR\n1002,1,10,EUR\n"))]);
    cluster.run_as(0, "submit a.csv --intact-ids").expect_exit(0);
    let build_query = |items| name_original(PACS028, items);
    assert_statuses(
        &debtor,
        [
            (build_query("EndToEndId=1001"), "PDNG"),
            (build_query("pacs.008=M-1 EndToEndId=1001"), "PDNG"),
            (build_query("pacs.008=M-1 TxId=1001"), "PDNG"),
            (build_query("EndToEndId=1001 TxId=TX-9"), "PDNG"),
            (build_query("pacs.008=NOTPROVIDED TxId=1001"), "ACSC"),
            (build_message(1, "TxId UETR").replace("ORDER-1", "1001"), "ACSC"),
        ],
    );
    let build_return = |items: &str| {
        name_original(PACS004, items)
            .replace("120.00", "10")
            .replace("RETURN-1", &items[items.len() - 6..])
    };
    for items in ["EndToEndId=1001", "pacs.008=M-1 EndToEndId=1001"] {
        let report = post_message(&creditor, &build_return(items));
        assert_eq!(summarize_report(&report), "RJCT CH21", "{items}");
        assert!(report.contains("OrgnlUETR"), "{report}");
    }
    let uetr = list_texts(&build_message(1, "UETR"), "UETR").remove(0);
    assert_statuses(
        &creditor,
        [
            (build_return(&format!("pacs.008=M-2 UETR={uetr}")), "RJCT AG09"),
            (build_return(&format!("TxId=1001 UETR={uetr}")), "RJCT AG09"),
            (build_return(&format!("pacs.008=M-1 TxId=TX-1 UETR={uetr}")), "ACSC"),
            (build_return("TxId=1001"), "ACSC"),
            (build_return("TxId=1002 Amount=10"), "ACSC"),
        ],
    );
}

#[test]
fn each_mix_of_absent_right_and_wrong_parts_matches_only_by_the_location_or_a_key() {
    let cluster = TestCluster::start();
    let connector = TestConnector::start(&cluster, 0, "");
    let [own, other] = [1, 2].map(|index| {
        let message = build_message(index, "TxId UETR").replace("125.50", &index.to_string());
        let location = list_texts(&post_message(&connector, &message), "ClrSysRef").remove(0);
        let uetr = list_texts(&message, "UETR").remove(0);
        format!("pacs.008=M-{index} EndToEndId=ORDER-{index} TxId=TX-{index} UETR={uetr} ClrSysRef={location} Amount={index}")
    });
    let parts = Vec::from_iter(own.split(' ').zip(other.split(' ')));
    // Digit `i` of `mix` selects no value for part `i`, the first payment's, or the second's.
    for mix in 1..3usize.pow(parts.len() as u32) {
        let digits =
            Vec::from_iter((0..parts.len() as u32).map(|index| mix / 3usize.pow(index) % 3));
        let items = parts
            .iter()
            .zip(&digits)
            .filter_map(|(part, digit)| [None, Some(part.0), Some(part.1)][*digit]);
        let items = Vec::from_iter(items).join(" ");
        let expected = match digits[..] {
            [_, 0, 0, 0, 0, _] => "FF01",
            [_, _, 0, 0, 0, _] => "PDNG",
            _ if digits.contains(&1) && digits.contains(&2) => "PDNG",
            _ => "ACSC",
        };
        let report = post_message(&connector, &name_original(PACS028, &items));
        assert_eq!(summarize_report(&report), expected, "{items}");
    }
}

#[test]
fn a_status_request_finds_the_return_of_a_payment_without_a_uetr() {
    let cluster = TestCluster::start_with_element(Some(IdElement::TransactionId));
    let [debtor, creditor] = [0, 1].map(|member| TestConnector::start(&cluster, member, ""));
    assert_statuses(&debtor, [(build_message(1, "TxId"), "ACSC")]);
    let report = post_message(&creditor, &name_original(PACS004, "EndToEndId=ORDER-1 TxId=TX-1"));
    let by_location = format!("NOTPROVIDED ClrSysRef={}", list_texts(&report, "ClrSysRef")[0]);
    let build_query =
        |items: &str| name_original(PACS028, &format!("pacs.004={items} InstdAgt=BKAAZZ00"));
    assert_statuses(
        &creditor,
        [
            (build_query("EXAMPLE-0004 EndToEndId=ORDER-1"), "PDNG"),
            (build_query("EXAMPLE-0004 EndToEndId=ORDER-1 TxId=TX-1"), "PDNG"),
            (build_query("EXAMPLE-0004 InstrId=RETURN-1 EndToEndId=ORDER-1 TxId=RETURN-1"), "ACSC"),
            (build_query("NOTPROVIDED InstrId=RETURN-1 TxId=TX-1"), "ACSC"),
            (build_query("NOTPROVIDED TxId=RETURN-1"), "ACSC"),
            (build_query("NOTPROVIDED InstrId=RETURN-1"), "ACSC"),
            (build_query(&by_location), "ACSC"),
            (build_query("NOTPROVIDED TxId=TX-1"), "PDNG"),
            (build_query("EXAMPLE-0004 EndToEndId=ORDER-1 TxId=RETURN-2"), "PDNG"),
            (build_query("EXAMPLE-0004 EndToEndId=ORDER-2 TxId=RETURN-1"), "PDNG"),
        ],
    );
}

#[test]
fn only_the_other_party_of_a_matched_payment_gets_a_notice() {
    let cluster = TestCluster::start();
    let [debtor, creditor] = [0, 1].map(|member| TestConnector::start(&cluster, member, ""));
    let misaddressed = CAMT056.replace("BKABZZ00", "BKACZZ00");
    assert_statuses(
        &debtor,
        [
            (CAMT056.into(), "AG09"),
            (crate::PACS008.into(), "ACSC"),
            (misaddressed.replace("125.50", "99"), "AGNT"),
            (misaddressed.replace("ORDER-4471", "ORDER-1"), "AG09"),
            (replace_element(&misaddressed, "OrgnlUETR", ""), "CH21"),
            (replace_element(&misaddressed, "TxInf", ""), "FF01"),
            (CAMT056.replace("125.50", "99"), "AM09"),
        ],
    );
    let add_part = |part| CAMT029.replace("<CxlDtls>", &format!("{part}<CxlDtls>"));
    assert_statuses(
        &creditor,
        [
            (CAMT029.replace("BKAAZZ00", "BKACZZ00"), "AG09"),
            (replace_element(CAMT029, "CxlDtls", "").replace("BKAAZZ00", "BKACZZ00"), "FF01"),
            (add_part("<ModDtls><OrgnlTxId>OTHER</OrgnlTxId></ModDtls>"), "FF01"),
            (add_part("<CxlDtls><OrgnlGrpInfAndSts/></CxlDtls>"), "FF01"),
        ],
    );
}

#[test]
fn a_closed_statement_keeps_its_bytes_when_the_configuration_changes() {
    let cluster = TestCluster::start();
    let transfer =
        cluster.run_as(0, "transfer --id A --to 1 --amount 1 --currency EUR --json").expect_json(0);
    let arguments = format!("statement --format camt053 --to-height {}", transfer["height"]);
    let expected = cluster.run_as(0, &arguments).expect_exit(0).stdout;
    for change in [
        "currency add CHF",
        "member rename --member 0 --name Renamed",
        "member rename --member 1 --name Merged --bic NEWBZZ00",
    ] {
        cluster.run_as(OPERATOR.0, change).expect_exit(0);
    }
    assert_eq!(cluster.run_as(0, &arguments).expect_exit(0).stdout, expected);
    let other = cluster.run_as(0, &format!("{arguments} --no-references")).expect_exit(0).stdout;
    assert_ne!(list_texts(&other, "GrpHdr/MsgId"), list_texts(&expected, "GrpHdr/MsgId"));
    assert!(
        cluster.run_as(0, "statement --format camt053").expect_exit(0).stdout.contains("0-CHF")
    );
}

#[test]
fn a_transfer_that_races_a_message_with_its_id_as_transaction_id_pays_once() {
    let cluster = TestCluster::start();
    let connectors = [(); 2].map(|()| TestConnector::start(&cluster, 0, ""));
    for index in 0..16 {
        let message = build_message(index, "TxId UETR");
        let body = json!({"id": format!("TX-{index}"), "creditor": 1, "amount": "125.50", "currency": "EUR"});
        let answers = thread::scope(|scope| {
            let report = scope.spawn(|| summarize_report(&post_message(&connectors[0], &message)));
            thread::sleep(std::time::Duration::from_millis(u64::from(index) * 4));
            (connectors[1].post_body("/v1/transfers", body).status, report.join().unwrap())
        });
        assert!(
            matches!((answers.0, &*answers.1), (200, "RJCT AM05 ORIGINAL-ACSC") | (409, "ACSC")),
            "{answers:?}"
        );
    }
    assert_payment_count(&cluster, 16);
}

#[test]
fn a_lookup_finds_a_payment_by_its_key_and_a_return_by_its_return_id() {
    let cluster = TestCluster::start();
    let [debtor, creditor] = [0, 1].map(|member| TestConnector::start(&cluster, member, ""));
    let duplicate = build_message(2, "TxId UETR").replace("TX-2", "TX-1");
    let uetr = list_texts(&duplicate, "UETR").remove(0);
    assert_statuses(
        &debtor,
        [(build_message(1, "TxId UETR"), "ACSC"), (duplicate, "RJCT AM05 ORIGINAL-ACSC")],
    );
    assert_statuses(&creditor, [(name_original(PACS004, "TxId=TX-1"), "ACSC")]);
    for (arguments, path, amount) in [
        ("TX-1 --debtor 0", "TX-1?debtor=0", "125.50"),
        ("--return-id RETURN-1", "RETURN-1?return_id=true", "120.00"),
    ] {
        let command = cluster.run_as(1, &format!("lookup {arguments} --json")).expect_json(0);
        let response = creditor.get_path(&format!("/v1/transfers/{path}")).expect_json(200);
        assert_eq!([&command["amount"], &response["amount"]], [amount; 2]);
    }
    let closed = cluster.run_as(0, &format!("lookup {uetr} --json")).expect_json(1);
    assert_eq!(closed["outcome"], "duplicate");
    assert_eq!(closed["related_id"], pelham_types::derive_transfer_id("TX-1").to_string());
    assert_statuses(
        &debtor,
        [(name_original(PACS028, &format!("UETR={uetr}")), "RJCT AM05 ORIGINAL-ACSC")],
    );
}
