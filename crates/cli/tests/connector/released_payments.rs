//! What earlier releases left on the ledger. Member 0 pays member 1.

use pelham_client::{Guard, Transfer, TransferResult};
use pelham_golden::RELEASE_0_2;
use pelham_iso20022::{derive_custom_id, format_ledger_reference};
use pelham_payments::settlement::get_result_name;
use pelham_types::{AccountId, CurrencyCode, OPERATOR, Outcome, TransferId, derive_transfer_id};

use crate::{
    copies::{EUR, build_record, send_transfer},
    exceptions::{CAMT056, assert_statuses, replace_element},
    files::read_file,
    identity::convert_to_pacs009,
    list_texts,
    messages::{build_message, combine_messages, post_message, summarize_report},
    process::TestConnector,
    respelling::submit_row,
    support::{
        TestCluster,
        golden::{GoldenCluster, start_upgraded_cluster},
    },
};

fn submit_message(cluster: &TestCluster, message: &str) -> String {
    summarize_report(&post_message(&TestConnector::start(cluster, 0, ""), message))
}

/// Registers the element with `code` for pacs.008, as release 0.3.0 did.
fn write_registration(cluster: &TestCluster, code: [u8; 3]) {
    let id = derive_custom_id("pelham/registration", &"pacs.008");
    send_transfer(cluster, Transfer::new(OPERATOR, CurrencyCode(code), 0).with_id(id));
}

/// Pays `message`, of 125.50 EUR, under `id` and with one guard.
fn pay_with_guard(cluster: &TestCluster, message: String, id: TransferId, guard: Guard) {
    let transfer = Transfer::new(AccountId(1), EUR, 12_550).with_id(id).with_payload(message);
    send_transfer(cluster, Transfer { guards: vec![guard], ..transfer });
}

#[test]
#[should_panic(expected = "a payment with its own UETR was refused")]
fn known_issue_an_end_to_end_id_that_a_first_message_registered_stays() {
    let cluster = TestCluster::start();
    write_registration(&cluster, *b"XEE");
    cluster.run_as(0, "register UETR");
    assert_eq!(submit_message(&cluster, &build_message(1, "UETR")), "ACSC");
    let status = submit_message(&cluster, &build_message(2, "UETR").replace("ORDER-2", "ORDER-1"));
    assert_eq!(status, "ACSC", "a payment with its own UETR was refused");
}

#[test]
fn a_split_copy_of_the_other_type_repeats_no_payment_of_0_3() {
    let cluster = start_upgraded_cluster();
    write_registration(&cluster, *b"XUE");
    let build_part = |index: u32, names| {
        let message = build_message(index, names).replace(&format!("ORDER-{index}"), "ORDER-1");
        message.replace(&format!("M-{index}"), "M-1")
    };
    // They were their message's fourth and fifth transaction with this `EndToEndId`.
    for index in [3u32, 4] {
        let message = build_part(index, "UETR");
        let id = list_texts(&message, "UETR")[0].parse().unwrap();
        let (record, hashes) = build_record(id, false, 12_550);
        let key = (hashes, index, AccountId(1), EUR, 12_550i64);
        let guard =
            Guard { id: derive_custom_id("pelham/record/content", &key), payload: record.into() };
        pay_with_guard(&cluster, message, id, guard);
    }
    let copy = [3, 4].map(|index| convert_to_pacs009(&build_part(index, "TxId")));
    let copy = combine_messages(copy.map(|part| part.replace("FICdtTrf>", "FIToFIBody>")));
    assert_eq!(
        submit_message(&cluster, &copy.replace("FIToFIBody>", "FICdtTrf>")),
        "RJCT RJCT AM05 AM05 ORIGINAL-ACSC ORIGINAL-ACSC"
    );
    assert_eq!(submit_message(&cluster, &convert_to_pacs009(&build_message(5, "TxId"))), "ACSC");
}

#[test]
fn a_copy_with_only_its_reused_transaction_id_repeats_no_payment_of_0_3() {
    let (cluster, transaction_id) = (start_upgraded_cluster(), derive_transfer_id("TX-1"));
    write_registration(&cluster, *b"XEE");
    let first_use = Transfer::new(AccountId(1), EUR, 900).with_id(transaction_id);
    let payload = build_message(9, "TxId UETR").replace("TX-9", "TX-1").replace("125.50", "9");
    send_transfer(&cluster, first_use.with_payload(payload));
    let reuse_id = derive_custom_id("pelham/record/reuse", &transaction_id);
    send_transfer(&cluster, Transfer::new(OPERATOR, EUR, 0).with_id(reuse_id));
    let id = derive_transfer_id("ORDER-1");
    let (record, [message_hash, _]) = build_record(id, true, 12_550);
    let key = (transaction_id, message_hash);
    let guard =
        Guard { id: derive_custom_id("pelham/record/message", &key), payload: record.into() };
    pay_with_guard(&cluster, build_message(1, "TxId UETR"), id, guard);
    let build = |index: u32| build_message(index, "TxId").replace(&format!("TX-{index}"), "TX-1");
    assert_eq!(submit_message(&cluster, &build(2)), "RJCT AM05 ORIGINAL-ACSC");
    assert_eq!(submit_message(&cluster, &build(3).replace("125.50", "3")), "ACSC");
}

fn is_paid_by_library(golden: &GoldenCluster, reference: &str) -> bool {
    let transfer = Transfer::new(AccountId(1), EUR, 12_550).with_reference(reference);
    let result = send_transfer(&golden.test, transfer);
    matches!(result, TransferResult::Certified(x) if x.get_outcome() == Outcome::Settled)
}

#[test]
fn after_the_migration_the_library_repeats_no_message_of_0_2() {
    let mut golden = GoldenCluster::from_release(RELEASE_0_2);
    golden.test.start_validators(0..6);
    golden.test.run_as(0, "migrate").expect_exit(0);
    assert!(!is_paid_by_library(&golden, "TX-3"));
    assert!(is_paid_by_library(&golden, "TX-UNUSED"));
}

#[test]
fn before_the_migration_the_library_repeats_no_message_of_0_2() {
    let mut golden = GoldenCluster::from_release(RELEASE_0_2);
    golden.test.start_validators(0..6);
    assert!(!is_paid_by_library(&golden, "TX-3"), "the library paid the TxId");
}

#[test]
fn the_library_withholds_only_the_aliased_transfer_and_only_until_the_migration() {
    let mut golden = GoldenCluster::from_release(RELEASE_0_2);
    golden.test.start_validators(0..6);
    let build = |text| Transfer::new(AccountId(1), EUR, 12_550).with_reference(text);
    // Release 0.2.0 also wrote an alias if the `TxId` was the transfer id, or no payment followed.
    assert!(is_paid_by_library(&golden, "TX-PAID"));
    for text in ["TX-PAID", "TX-UNPAID"] {
        let key = (derive_transfer_id(text), AccountId(1), EUR, 12_550i64);
        let alias = derive_custom_id("pelham/alias/transaction-id", &key);
        send_transfer(&golden.test, Transfer::new(OPERATOR, EUR, 0).with_id(alias));
    }
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _context = runtime.enter();
    let client = golden.test.cluster.create_client(AccountId(0)).unwrap();
    let settle_transfers = || {
        let pending = ["TX-3", "TX-UNPAID", "TX-PAID", "TX-NEW"]
            .map(|text| client.try_submit(build(text)).unwrap());
        pending.map(|pending| get_result_name(&runtime.block_on(pending)))
    };
    assert_eq!(settle_transfers(), ["unknown", "unknown", "settled", "settled"]);
    assert!(client.explain_unknown_outcome().unwrap().contains("pelham migrate"));
    let submit_new = |_| client.try_submit(Transfer::new(AccountId(1), EUR, 1)).unwrap();
    for pending in Vec::from_iter((0..10_000).map(submit_new)) {
        assert_eq!(get_result_name(&runtime.block_on(pending)), "settled");
    }
    golden.test.run_as(0, "migrate").expect_exit(0);
    assert_eq!(settle_transfers(), ["conflict", "settled", "settled", "settled"]);
}

#[test]
fn a_delivered_notice_about_a_whole_message_keeps_its_status() {
    let cluster = TestCluster::start();
    let group = "<OrgnlGrpInfAndCxl><OrgnlMsgId>EXAMPLE-0008</OrgnlMsgId></OrgnlGrpInfAndCxl>";
    let notice = replace_element(CAMT056, "TxInf", group);
    assert_eq!(submit_message(&cluster, &notice), "FF01");
    let key = ("camt.056", AccountId(1), list_texts(&notice, "Assgnmt/Id").remove(0));
    let transfer = Transfer::new(AccountId(1), EUR, 0).with_payload(notice.clone());
    send_transfer(&cluster, transfer.with_id(derive_custom_id("pelham/notice", &key)));
    assert_eq!(submit_message(&cluster, &notice), "ACTC");
    assert_eq!(submit_message(&cluster, &notice.replace("EXAMPLE-0008", "OTHER")), "FF01");
}

#[test]
fn a_row_repeats_no_message_of_0_2_whose_transaction_id_was_reused() {
    for is_migrated in [true, false] {
        let mut golden = GoldenCluster::from_release(RELEASE_0_2);
        golden.test.start_validators(0..6);
        let reuse = build_message(77, "TxId UETR").replace("TX-77", "TX-3").replace("125.50", "7");
        assert_eq!(submit_message(&golden.test, &reuse.replace("BKA", "GLD")), "ACSC");
        if is_migrated {
            golden.test.run_as(0, "migrate").expect_exit(0);
        }
        submit_row(&golden.test, "tx-3,1,125.50", "").expect_error(2, "would pay again");
        submit_row(&golden.test, "tx-unused,1,125.50", "").expect_exit(0);
    }
}

#[test]
fn each_of_two_similar_payments_of_an_earlier_release_keeps_its_own_location() {
    for (element, first_names, first_id) in
        [("TxId", "TxId", "TX-1"), ("EndToEndId", "", "ORDER-1")]
    {
        let cluster = start_upgraded_cluster();
        let (first, second) = (build_message(1, first_names), build_message(1, "TxId UETR"));
        let second = second.replace("M-1", "M-2");
        let second_id = list_texts(&second, "UETR")[0].parse().unwrap();
        let payments = [(first, derive_transfer_id(first_id)), (second, second_id)];
        let locations = payments.clone().map(|(message, id)| {
            let transfer = Transfer::new(AccountId(1), EUR, 12_550).with_id(id);
            let TransferResult::Certified(entry) =
                send_transfer(&cluster, transfer.with_payload(message))
            else {
                panic!("{id} has no entry")
            };
            format_ledger_reference(entry.get_cursor())
        });
        cluster.run_as(0, &format!("register {element}")).expect_exit(0);
        let connector = TestConnector::start(&cluster, 0, "");
        for ((message, _), location) in payments.iter().zip(&locations).cycle().take(4) {
            let report = post_message(&connector, message);
            assert_eq!(list_texts(&report, "ClrSysRef"), [location.as_str()], "{element}");
        }
    }
}

/// Release 0.3.0 stored no refusal, and its bank may have paid again with new references.
#[test]
fn a_transaction_that_0_3_may_have_refused_for_a_shared_reference_never_pays() {
    let cluster = start_upgraded_cluster();
    write_registration(&cluster, *b"XEE");
    let id = derive_transfer_id("ORDER-1");
    let payload = build_record(id, true, 12_550).0.into();
    let guard = Guard { id: derive_transfer_id("TX-1"), payload };
    pay_with_guard(&cluster, build_message(1, "TxId UETR"), id, guard);
    let transfer = Transfer::new(AccountId(1), EUR, 12_550).with_id(derive_transfer_id("ORDER-2"));
    send_transfer(&cluster, transfer.with_payload(build_message(2, "")));
    let build = |index: u32, own: &str, text: &str| {
        build_message(index, "TxId").replace(&format!("{own}-{index}"), text).replace("125.50", "7")
    };
    assert_statuses(
        &TestConnector::start(&cluster, 0, ""),
        [
            (build(3, "ORDER", "TX-1"), "RJCT AM05 ORIGINAL-ACSC"),
            (build(4, "TX", "ORDER-2"), "RJCT AM05 ORIGINAL-ACSC"),
            (build_message(5, "TxId"), "ACSC"),
            (build(6, "ORDER", "TX-5"), "ACSC"),
            (build_message(7, ""), "ACSC"),
            (build(8, "TX", "ORDER-7"), "ACSC"),
        ],
    );
}

#[test]
fn a_transaction_id_that_expired_before_the_upgrade_stays_used() {
    let cluster = start_upgraded_cluster();
    write_registration(&cluster, *b"XUE");
    let id = list_texts(&build_message(1, "UETR"), "UETR")[0].parse().unwrap();
    let payload = build_record(id, true, 12_550).0.into();
    let guards = vec![Guard { id: derive_transfer_id("TX-1"), payload }];
    let transfer = Transfer::new(AccountId(1), EUR, 12_550).with_id(id);
    send_transfer(&cluster, Transfer { guards, expires_at_ms: Some(0), ..transfer });
    let reuse = build_message(2, "TxId UETR").replace("TX-2", "TX-1");
    assert_eq!(submit_message(&cluster, &reuse), "RJCT AM05 ORIGINAL-RJCT-AB03");
}

#[test]
#[should_panic(expected = "the command paid the TxId")]
fn known_issue_before_the_migration_a_command_pays_another_amount_under_a_transaction_id_of_0_2() {
    let mut golden = GoldenCluster::from_release(RELEASE_0_2);
    golden.test.start_validators(0..6);
    let transfer = "transfer --to 1 --amount 99 --currency EUR --id TX-3 --json";
    assert_ne!(golden.test.run_as(0, transfer).exit_code, Some(0), "the command paid the TxId");
}

#[test]
fn a_record_of_a_migration_stops_no_payment_with_that_end_to_end_id() {
    let mut golden = GoldenCluster::from_release(RELEASE_0_2);
    golden.test.start_validators(0..6);
    golden.test.run_as(0, "migrate").expect_exit(0);
    golden.test.run_as(0, "register EndToEndId").expect_exit(0);
    let message = build_message(77, "").replace("ORDER-77", "TX-3").replace("125.50", "7");
    assert_eq!(submit_message(&golden.test, &message.replace("BKA", "GLD")), "ACSC");
}

#[test]
fn an_unsplit_message_of_0_1_gives_no_transaction_the_status_of_another() {
    let cluster = start_upgraded_cluster();
    let parts = [build_message(1, "").replace("ORDER-1", "TX-2"), build_message(2, "TxId UETR")];
    let message = combine_messages(parts);
    let id = list_texts(&message, "UETR")[0].parse().unwrap();
    let payload = build_record(id, true, 12_550).0.into();
    let guard = Guard { id: derive_transfer_id("TX-2"), payload };
    pay_with_guard(&cluster, message.clone(), id, guard);
    cluster.run_as(0, "register EndToEndId").expect_exit(0);
    assert_eq!(submit_message(&cluster, &message), "RJCT ACSC AM05 ORIGINAL-ACSC");
}

#[test]
fn a_copy_of_the_other_type_repeats_no_payment_of_0_3_that_shares_its_content() {
    let cluster = start_upgraded_cluster();
    let build = |index: u32, names| {
        let message = build_message(index, names).replace(&format!("ORDER-{index}"), "ORDER-1");
        message.replace(&format!("M-{index}"), "M-1")
    };
    for (index, names) in [(1, "TxId UETR"), (2, "TxId")] {
        let transfer = Transfer::new(AccountId(1), EUR, 12_550)
            .with_id(derive_transfer_id(&format!("TX-{index}")));
        send_transfer(&cluster, transfer.with_payload(convert_to_pacs009(&build(index, names))));
    }
    cluster.run_as(0, "register UETR --message-type pacs.008").expect_exit(0);
    cluster.run_as(0, "register TxId --message-type pacs.009").expect_exit(0);
    assert_eq!(submit_message(&cluster, &build(3, "UETR")), "RJCT AM05 ORIGINAL-ACSC");
}

#[test]
fn a_row_repeats_neither_of_two_released_payments_that_differ_only_in_uetr_and_amount() {
    let cluster = start_upgraded_cluster();
    for (index, amount) in [(1, 7), (2, 8)] {
        let message = build_message(1, "TxId UETR").replace("00000001", &format!("{index:08}"));
        let id = list_texts(&message, "UETR")[0].parse().unwrap();
        let transfer = Transfer::new(AccountId(1), EUR, 100 * amount).with_id(id);
        send_transfer(
            &cluster,
            transfer.with_payload(message.replace("125.50", &amount.to_string())),
        );
    }
    cluster.run_as(0, "migrate").expect_exit(0);
    for amount in [7, 8] {
        submit_row(&cluster, &format!("tx-1,1,{amount}"), "").expect_error(2, "would pay again");
    }
}

#[test]
fn a_copy_of_a_message_of_0_2_pays_nothing_after_a_record_has_taken_its_end_to_end_id() {
    let mut golden = GoldenCluster::from_release(RELEASE_0_2);
    golden.test.start_validators(0..6);
    golden.test.run_as(0, "register EndToEndId").expect_exit(0);
    let original = read_file(&golden.test, "cluster/inputs/pacs008-aliases.xml");
    let copy = replace_element(&replace_element(&original, "UETR", ""), "TxId", "");
    let unrelated = build_message(77, "TxId").replace("BKA", "GLD").replace("125.50", "7");
    let unrelated = unrelated.replace("TX-77", &list_texts(&original, "EndToEndId")[0]);
    let connector = TestConnector::start(&golden.test, 0, "");
    assert_statuses(&connector, [(unrelated, "ACSC")]);
    let [first, second] = [original, copy]
        .map(|message| list_texts(&post_message(&connector, &message), "ClrSysRef"));
    assert_eq!((first.len(), first), (2, second));
}
