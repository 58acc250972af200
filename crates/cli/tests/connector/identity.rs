//! Every final answer is true, and about the payment that the caller means. Member 0 pays member 1.

use std::thread;

use pelham_types::IdElement;
use pelham_types::OPERATOR;
use serde_json::json;

use crate::{
    examples::{CAMT056, PACS004, PACS028, build_message, name_original},
    exceptions::assert_statuses,
    files::{read_file, write_files},
    list_texts,
    messages::{assert_payment_count, post_message, summarize_report},
    process::TestConnector,
    support::TestCluster,
};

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
    // The `TxId` also gives the payment a copy key.
    assert_eq!(counts, [(second, 1), (third, 3)]);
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
