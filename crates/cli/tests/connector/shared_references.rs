//! Unrelated payments may have a reference in common. Member 0 pays member 1.

use std::thread;

use pelham_client::Transfer;
use pelham_types::{OPERATOR, derive_transfer_id};

use crate::{
    PACS008, UETR,
    copies::{EUR, build_record, send_transfer},
    exceptions::{PACS004, assert_statuses, build_return},
    identity::{convert_to_pacs009, name_original},
    list_texts,
    lost_keys::replace_lost_key,
    messages::{
        assert_payment_count, build_message, combine_messages, post_message, summarize_report,
    },
    process::TestConnector,
    rejections::assert_return_closure,
    support::TestCluster,
};

fn resolve_message(connector: &TestConnector, message: &str) -> String {
    summarize_report(&connector.post_body("/v1/iso20022/resolve", message).text)
}

/// Returns a payment with its own `UETR`, `MsgId` and `EndToEndId`, and the `TxId` TX-0.
fn build_reuse(index: u32) -> String {
    build_message(index, "TxId UETR").replace(&format!("TX-{index}"), "TX-0")
}

#[test]
fn a_resolved_return_never_pays_however_its_copy_names_the_original() {
    let cluster = TestCluster::start();
    cluster.run_as(0, "register EndToEndId").expect_exit(0);
    let [debtor, creditor] = [0, 1].map(|member| TestConnector::start(&cluster, member, ""));
    let build = |id, amount, items: &str| {
        let message = name_original(PACS004, &format!("EndToEndId=ORDER-4471{items}"));
        message.replace("RETURN-1", id).replace("120.00", amount)
    };
    assert_return_closure(&creditor, &build("R-1", "10", &format!(" UETR={UETR}")));
    assert_statuses(&debtor, [(PACS008.into(), "ACSC")]);
    assert_statuses(
        &creditor,
        [(build("R-1", "10", ""), "RJCT AB03"), (build("R-2", "20", ""), "ACSC")],
    );
}

#[test]
fn a_resolved_return_stops_another_letter_case_only_with_its_amount() {
    let cluster = TestCluster::start();
    let [debtor, creditor] = [0, 1].map(|member| TestConnector::start(&cluster, member, ""));
    assert_return_closure(&creditor, &build_return("RA", "10"));
    assert_statuses(&debtor, [(PACS008.into(), "ACSC")]);
    assert_statuses(
        &creditor,
        [
            (build_return("rA", "60"), "ACSC"),
            (build_return("RA", "20"), "RJCT AB03"),
            (build_return("ra", "10"), "RJCT AB03"),
        ],
    );
}

#[test]
fn of_overlapping_submissions_with_a_reused_transaction_id_exactly_one_is_new() {
    let cluster = TestCluster::start();
    let connectors = [0, 0].map(|member| TestConnector::start(&cluster, member, ""));
    assert_statuses(&connectors[0], [(build_reuse(0), "ACSC")]);
    // The first submission takes three commits, and the second starts during any of them.
    for index in 1..=20 {
        let (message, delay) = (&build_reuse(index), std::time::Duration::from_millis(10) * index);
        let reports = thread::scope(|scope| {
            let first = scope.spawn(|| post_message(&connectors[0], message));
            thread::sleep(delay);
            [post_message(&connectors[1], message), first.join().unwrap()]
        });
        assert!(
            reports.iter().all(|report| list_texts(report, "TxSts") == ["ACSC"]),
            "{reports:?}"
        );
        let repeats = reports.iter().filter(|report| report.contains("already settled"));
        assert_eq!(repeats.count(), 1, "{reports:?}");
    }
}

#[test]
fn a_transaction_id_may_be_the_end_to_end_id_of_a_payment_without_one() {
    let cluster = TestCluster::start();
    cluster.run_as(0, "register EndToEndId").expect_exit(0);
    let build = |index| build_message(index, "TxId").replace(&format!("TX-{index}"), "ORDER-1");
    assert_statuses(
        &TestConnector::start(&cluster, 0, ""),
        [
            (build_message(1, ""), "ACSC"),
            (build(2).replace("M-2", "M-1"), "RJCT AM05 ORIGINAL-ACSC"),
            (build(3), "ACSC"),
            (build(3), "ACSC"),
            (build(4), "RJCT AM05 ORIGINAL-ACSC"),
            (build_message(1, ""), "ACSC"),
        ],
    );
    assert_payment_count(&cluster, 2);
    let first_return = name_original(PACS004, "EndToEndId=ORDER-1");
    assert_statuses(&TestConnector::start(&cluster, 1, ""), [(first_return, "ACSC")]);
}

#[test]
fn an_id_that_is_resolved_after_the_registration_stops_no_end_to_end_id() {
    let cluster = TestCluster::start();
    cluster.run_as(0, "resolve ORDER-1").expect_exit(1);
    cluster.run_as(0, "register UETR").expect_exit(0);
    cluster.run_as(0, "resolve ORDER-2 --transfer-id").expect_exit(1);
    assert_statuses(
        &TestConnector::start(&cluster, 0, ""),
        [(build_message(1, "UETR"), "RJCT AB03"), (build_message(2, "UETR"), "ACSC")],
    );
}

#[test]
fn a_transaction_with_an_unknown_currency_and_a_reused_transaction_id_can_be_resolved() {
    let cluster = TestCluster::start();
    let connector = TestConnector::start(&cluster, 0, "");
    assert_statuses(&connector, [(build_reuse(1), "ACSC"), (build_reuse(2), "ACSC")]);
    let build_invalid = |index| build_reuse(index).replace("EUR", "CHF");
    for _ in 0..2 {
        assert_eq!(resolve_message(&connector, &build_invalid(3)), "RJCT AB03");
    }
    // Each may be a copy of the payment with its `MsgId`.
    for message_id in ["M-1", "M-2"] {
        let copy = build_invalid(4).replace("M-4", message_id);
        assert_eq!(resolve_message(&connector, &copy), "RJCT AM05");
    }
    assert_statuses(&connector, [(build_reuse(3), "RJCT AB03"), (build_reuse(5), "ACSC")]);
}

#[test]
fn a_resolution_with_an_unknown_creditor_or_currency_stops_a_copy_of_the_other_type() {
    let cluster = TestCluster::start();
    cluster.run_as(0, "register UETR --message-type pacs.008").expect_exit(0);
    cluster.run_as(0, "register TxId --message-type pacs.009").expect_exit(0);
    for (index, (known, unknown), change) in [
        (1, ("EUR", "CHF"), "currency add CHF"),
        (2, ("BKAB", "NEWB"), "member rename --member 1 --bic NEWBZZ00"),
    ] {
        let build_invalid = |names| build_message(index, names).replace(known, unknown);
        let connector = TestConnector::start(&cluster, 0, "");
        assert_eq!(resolve_message(&connector, &build_invalid("UETR")), "RJCT AB03");
        cluster.run_as(OPERATOR.0, change).expect_exit(0);
        let copy = convert_to_pacs009(&build_invalid("TxId")).replace("125.50", "125.5");
        let other = copy.replace("TX-", "OTHER-").replace("125.5", "7");
        let expected = if unknown == "CHF" { "RJCT AM04" } else { "ACSC" };
        assert_statuses(
            &TestConnector::start(&cluster, 0, ""),
            [(copy.clone(), "RJCT AB03"), (copy, "RJCT AB03"), (other, expected)],
        );
    }
}

#[test]
fn a_copy_of_the_other_type_pays_nothing_although_a_third_payment_has_its_content() {
    let cluster = TestCluster::start();
    cluster.run_as(0, "register UETR --message-type pacs.008").expect_exit(0);
    cluster.run_as(0, "register TxId --message-type pacs.009").expect_exit(0);
    let build = |index: u32, names| {
        let message = build_message(index, names).replace(&format!("ORDER-{index}"), "ORDER-1");
        message.replace(&format!("M-{index}"), "M-1")
    };
    assert_statuses(
        &TestConnector::start(&cluster, 0, ""),
        [
            (convert_to_pacs009(&build(1, "TxId UETR")), "ACSC"),
            (convert_to_pacs009(&build(2, "TxId")), "ACSC"),
            (build(3, "UETR"), "RJCT AM05 ORIGINAL-ACSC"),
            (convert_to_pacs009(&build(2, "TxId")), "ACSC"),
            (convert_to_pacs009(&build(4, "TxId")), "ACSC"),
            (build(5, "TxId UETR"), "ACSC"),
        ],
    );
    assert_payment_count(&cluster, 4);
}

#[test]
fn a_transfer_under_the_transaction_id_of_an_unsent_transaction_is_a_conflict() {
    let cluster = TestCluster::start();
    cluster.run_as(0, "register EndToEndId").expect_exit(0);
    let connector = TestConnector::start(&cluster, 0, "");
    let build = |index| build_message(index, "TxId UETR").replace("BKAB", "NONE");
    assert_eq!(resolve_message(&connector, &build(1)), "RJCT AB03");
    assert_eq!(
        resolve_message(&connector, &build(2).replace("00000002", "00000001")),
        "RJCT CNOR ORIGINAL-RJCT-AB03"
    );
    let transfer = "transfer --to 1 --amount 5 --currency EUR --id TX-2 --json";
    assert_eq!(cluster.run_as(0, transfer).expect_json(1)["outcome"], "conflict");
}

#[test]
fn a_resolution_stops_a_transaction_beside_a_possible_corrected_copy() {
    for element in ["UETR", "EndToEndId"] {
        let cluster = TestCluster::start();
        cluster.run_as(0, &format!("register {element}")).expect_exit(0);
        let connector = TestConnector::start(&cluster, 0, "");
        assert_statuses(&connector, [(build_reuse(1), "ACSC")]);
        let messages = [(2, "BKAB", "NEWB"), (3, "EUR", "CHF")].map(|(index, known, unknown)| {
            build_reuse(index).replace(&format!("M-{index}"), "M-1").replace(known, unknown)
        });
        let resolve_messages =
            |x: &TestConnector| messages.each_ref().map(|message| resolve_message(x, message));
        let statuses = [resolve_messages(&connector), resolve_messages(&connector)];
        // The corrected copy has the transfer id, so its outcome is known.
        let corrected_status = resolve_message(&connector, &build_reuse(1).replace("EUR", "CHF"));
        for change in ["currency add CHF", "member rename --member 2 --bic NEWBZZ00"] {
            cluster.run_as(OPERATOR.0, change).expect_exit(0);
        }
        let connector = TestConnector::start(&cluster, 0, "");
        assert_statuses(&connector, messages.clone().map(|message| (message, "RJCT AM05")));
        assert_statuses(&connector, [(build_reuse(1), "ACSC"), (build_reuse(4), "ACSC")]);
        assert_eq!(statuses, [["RJCT AM05"; 2]; 2]);
        assert_eq!(corrected_status, "RJCT AM05 ORIGINAL-ACSC");
        assert_eq!(resolve_messages(&replace_lost_key(&cluster, 0)), ["RJCT AM05"; 2]);
        assert_payment_count(&cluster, 2);
    }
}

#[test]
fn a_refused_copy_stops_no_other_payment_with_its_content() {
    let cluster = TestCluster::start();
    cluster.run_as(0, "register UETR --message-type pacs.008").expect_exit(0);
    cluster.run_as(0, "register TxId --message-type pacs.009").expect_exit(0);
    assert_statuses(
        &TestConnector::start(&cluster, 0, ""),
        [
            (build_message(1, "TxId UETR"), "ACSC"),
            (convert_to_pacs009(&build_message(1, "TxId")), "RJCT AM05 ORIGINAL-ACSC"),
            (build_message(1, "UETR").replace("00000001", "00000002"), "ACSC"),
        ],
    );
}

#[test]
fn a_transaction_with_a_resolved_id_stops_its_copy_although_a_third_payment_has_its_content() {
    let cluster = TestCluster::start();
    cluster.run_as(0, "register UETR --message-type pacs.008").expect_exit(0);
    cluster.run_as(0, "register TxId --message-type pacs.009").expect_exit(0);
    cluster.run_as(0, "resolve TX-2 --transfer-id").expect_exit(1);
    assert_statuses(
        &TestConnector::start(&cluster, 0, ""),
        [
            (build_message(1, "TxId UETR"), "ACSC"),
            (convert_to_pacs009(&build_message(1, "TxId").replace("TX-1", "TX-2")), "RJCT AB03"),
            (build_message(1, "UETR").replace("00000001", "00000002"), "RJCT AB03"),
        ],
    );
}

/// Starts a cluster whose member 0 has registered `UETR` for pacs.008 and `TxId` for pacs.009, and has
/// resolved the id TX-2.
fn start_cluster_with_resolved_id() -> TestCluster {
    let cluster = TestCluster::start();
    cluster.run_as(0, "register UETR --message-type pacs.008").expect_exit(0);
    cluster.run_as(0, "register TxId --message-type pacs.009").expect_exit(0);
    cluster.run_as(0, "resolve TX-2 --transfer-id").expect_exit(1);
    cluster
}

/// Like [`build_message`], with the `MsgId` and the `EndToEndId` of index 1.
fn build_same_content(index: u32, names: &str) -> String {
    let message = build_message(index, names).replace(&format!("ORDER-{index}"), "ORDER-1");
    message.replace(&format!("M-{index}"), "M-1")
}

#[test]
fn a_resolved_transaction_stops_its_copy_although_another_with_its_content_was_stopped_first() {
    let cluster = start_cluster_with_resolved_id();
    cluster.run_as(0, &format!("resolve 00000001{} --transfer-id", &UETR[8..])).expect_exit(1);
    let connector = TestConnector::start(&cluster, 0, "");
    assert_statuses(&connector, [(build_same_content(1, "UETR"), "RJCT AB03")]);
    let original = convert_to_pacs009(&build_same_content(3, "TxId"));
    assert_eq!(resolve_message(&connector, &original), "RJCT AB03");
    assert_statuses(&connector, [(build_same_content(3, "UETR"), "RJCT AB03")]);
    assert_payment_count(&cluster, 0);
}

#[test]
fn a_transaction_with_a_resolved_id_keeps_its_outcome_after_a_lost_key() {
    let cluster = TestCluster::start();
    cluster.run_as(0, "register UETR --message-type pacs.008").expect_exit(0);
    cluster.run_as(0, &format!("resolve 00000001{} --transfer-id", &UETR[8..])).expect_exit(1);
    let message = build_message(1, "TxId UETR");
    assert_statuses(&TestConnector::start(&cluster, 0, ""), [(message.clone(), "RJCT AB03")]);
    let connector = replace_lost_key(&cluster, 0);
    assert_statuses(&connector, [(message.clone(), "RJCT AB03")]);
    assert_eq!(resolve_message(&connector, &message), "RJCT AB03");
}

#[test]
#[should_panic(expected = "a payment with its own references was refused")]
fn known_issue_a_transaction_with_a_resolved_id_stops_a_payment_with_another_transaction_id() {
    let cluster = start_cluster_with_resolved_id();
    let connector = TestConnector::start(&cluster, 0, "");
    let build_pacs009 = |index| convert_to_pacs009(&build_same_content(index, "TxId"));
    assert_statuses(
        &connector,
        [(build_same_content(1, "TxId UETR"), "ACSC"), (build_pacs009(2), "RJCT AB03")],
    );
    let report = post_message(&connector, &build_pacs009(3));
    assert_eq!(summarize_report(&report), "ACSC", "a payment with its own references was refused");
    assert_statuses(
        &connector,
        [
            (build_pacs009(3), "ACSC"),
            (build_pacs009(2), "RJCT AB03"),
            (build_same_content(2, "UETR"), "RJCT AB03"),
            (build_same_content(3, "TxId UETR"), "RJCT AM05 ORIGINAL-ACSC"),
        ],
    );
    assert_payment_count(&cluster, 2);
}

#[test]
#[should_panic(expected = "a payment with its own references was refused")]
fn known_issue_a_transaction_with_a_resolved_guard_id_stops_a_payment_with_other_references() {
    let cluster = start_cluster_with_resolved_id();
    let connector = TestConnector::start(&cluster, 0, "");
    assert_statuses(&connector, [(build_same_content(2, "TxId UETR"), "RJCT AB03")]);
    let report = post_message(&connector, &build_same_content(3, "TxId UETR"));
    assert_eq!(summarize_report(&report), "ACSC", "a payment with its own references was refused");
    assert_statuses(
        &connector,
        [
            (build_same_content(2, "UETR"), "RJCT AB03"),
            (convert_to_pacs009(&build_same_content(2, "TxId")), "RJCT AB03"),
            (build_same_content(3, "UETR"), "ACSC"),
            (build_same_content(4, "UETR"), "ACSC"),
        ],
    );
    assert_payment_count(&cluster, 2);
}

#[test]
#[should_panic(expected = "a payment with its own references was refused")]
fn known_issue_a_resolved_transaction_with_a_reused_transaction_id_stops_all_with_its_content() {
    let cluster = start_cluster_with_resolved_id();
    cluster.run_as(0, &format!("resolve 00000001{} --transfer-id", &UETR[8..])).expect_exit(1);
    let connector = TestConnector::start(&cluster, 0, "");
    assert_statuses(&connector, [(build_reuse(5), "ACSC"), (build_reuse(1), "RJCT AB03")]);
    let report = post_message(&connector, &build_same_content(3, "TxId UETR"));
    assert_eq!(summarize_report(&report), "ACSC", "a payment with its own references was refused");
}

#[track_caller]
fn assert_ambiguous_copy(connector: &TestConnector, message: &str) {
    for path in ["/v1/iso20022", "/v1/iso20022", "/v1/iso20022/resolve"] {
        let report = connector.post_body(path, message).text;
        assert_eq!(summarize_report(&report), "RJCT AM05", "{report}");
        assert!(list_texts(&report, "AddtlInf").concat().contains("may have settled"), "{report}");
    }
}

#[test]
fn a_copy_that_shares_only_its_content_with_several_transactions_gets_no_outcome() {
    let cluster = start_cluster_with_resolved_id();
    let connector = TestConnector::start(&cluster, 0, "");
    for (first_index, statuses) in [(10, ["RJCT AB03", "ACSC"]), (20, ["ACSC", "RJCT AB03"])] {
        let build = |index, names| {
            build_same_content(index, names).replace("125.50", &first_index.to_string())
        };
        let originals = [0, 1]
            .map(|x| (convert_to_pacs009(&build(first_index + x, "TxId")), statuses[x as usize]));
        for (message, expected) in originals.clone() {
            if expected != "ACSC" {
                assert_eq!(resolve_message(&connector, &message), expected);
            }
            assert_statuses(&connector, [(message, expected)]);
        }
        assert_ambiguous_copy(&connector, &build(first_index, "UETR"));
        assert_statuses(&connector, originals);
    }
    assert_payment_count(&cluster, 2);
}

#[test]
fn a_split_copy_of_one_of_two_equal_transactions_gets_no_outcome() {
    let cluster = start_cluster_with_resolved_id();
    let connector = TestConnector::start(&cluster, 0, "");
    let originals = combine_messages([3, 4].map(|index| build_same_content(index, "UETR")));
    assert_statuses(&connector, [(build_same_content(3, "UETR"), "ACSC")]);
    assert_eq!(resolve_message(&connector, &originals), "ACSC RJCT AB03");
    assert_ambiguous_copy(&connector, &convert_to_pacs009(&build_same_content(4, "TxId")));
    assert_payment_count(&cluster, 1);
}

#[test]
fn a_copy_keeps_the_answer_of_0_4_unless_an_equal_transaction_contradicts_it() {
    let cluster = start_cluster_with_resolved_id();
    let connector = TestConnector::start(&cluster, 0, "");
    // Each case lists whether the transactions of the original message settle.
    let cases: [(u32, &[bool], _); 6] = [
        (10, &[true; 7], Some("RJCT AM05 ORIGINAL-ACSC")),
        (20, &[false], Some("RJCT AM05 ORIGINAL-RJCT-AB03")),
        (30, &[false; 7], Some("RJCT AM05 ORIGINAL-RJCT-AB03")),
        (40, &[true, false], None),
        (50, &[false, true], None),
        (60, &[false, false, false, false, false, false, true], None),
    ];
    for (first_index, settlements, expected) in cases {
        let build = |index, names| {
            build_same_content(index, names).replace("125.50", &first_index.to_string())
        };
        let mut parts = Vec::new();
        for (index, is_settled) in (first_index..).zip(settlements) {
            parts.push(
                convert_to_pacs009(&build(index, "TxId")).replace("FICdtTrf>", "FIToFIBody>"),
            );
            let message = combine_messages(parts.clone()).replace("FIToFIBody>", "FICdtTrf>");
            let path = if *is_settled { "/v1/iso20022" } else { "/v1/iso20022/resolve" };
            connector.post_body(path, &message);
        }
        // Release 0.4.0 committed this record when it answered the copy.
        let copy = build(first_index, "UETR");
        let original_id = derive_transfer_id(&format!("TX-{first_index}"));
        let (record, _) = build_record(original_id, false, i64::from(first_index) * 100);
        let id = list_texts(&copy, "UETR")[0].parse().unwrap();
        send_transfer(&cluster, Transfer::new(OPERATOR, EUR, 0).with_id(id).with_payload(record));
        match expected {
            Some(expected) => assert_statuses(&connector, [(copy, expected)]),
            None => assert_ambiguous_copy(&connector, &copy),
        }
    }
    assert_payment_count(&cluster, 10);
}

#[test]
fn a_copy_with_a_closed_id_gets_the_rejection_only_of_a_sole_original() {
    let cluster = start_cluster_with_resolved_id();
    let connector = TestConnector::start(&cluster, 0, "");
    assert_eq!(resolve_message(&connector, &build_same_content(1, "UETR")), "RJCT AB03");
    let copy = convert_to_pacs009(&build_same_content(2, "TxId"));
    assert_statuses(
        &connector,
        [(copy.clone(), "RJCT AM05 ORIGINAL-RJCT-AB03"), (build_same_content(3, "UETR"), "ACSC")],
    );
    assert_ambiguous_copy(&connector, &copy);
}

/// See `journal/answered-copy-after-upgrade.md`.
#[test]
#[should_panic(expected = "the copy kept another transaction's rejection")]
fn known_issue_a_copy_keeps_a_rejection_of_0_4_although_a_separate_message_has_settled() {
    let cluster = start_cluster_with_resolved_id();
    let connector = TestConnector::start(&cluster, 0, "");
    let build_original = |index| convert_to_pacs009(&build_same_content(index, "TxId"));
    assert_eq!(resolve_message(&connector, &build_original(1)), "RJCT AB03");
    // Release 0.4.0 committed only these entries for the second original and the copy.
    let payment = Transfer::new(pelham_types::AccountId(1), EUR, 12_550).with_reference("TX-3");
    send_transfer(&cluster, payment.with_payload(build_original(3)));
    let copy = build_same_content(3, "UETR");
    let (record, _) = build_record(derive_transfer_id("TX-1"), false, 12_550);
    let id = list_texts(&copy, "UETR")[0].parse().unwrap();
    send_transfer(&cluster, Transfer::new(OPERATOR, EUR, 0).with_id(id).with_payload(record));
    let status = summarize_report(&post_message(&connector, &copy));
    assert_payment_count(&cluster, 1);
    assert_eq!(status, "RJCT AM05", "the copy kept another transaction's rejection");
}

#[test]
fn a_resolution_states_the_rejection_of_its_id_only_if_no_copy_may_have_settled() {
    let cluster = TestCluster::start();
    cluster.run_as(0, "register TxId").expect_exit(0);
    let connector = TestConnector::start(&cluster, 0, "");
    let mut indexes = 1..;
    for (known, unknown, refusal, with_copy) in [
        ("EUR", "CHF", "RJCT AM03", "RJCT AM05"),
        ("BKAB", "NONE", "RJCT CNOR ORIGINAL-RJCT-AM04", "RJCT CNOR ORIGINAL-ACSC"),
    ] {
        // `names` selects the references of a rejected attempt. With `None`, the id is closed.
        for (names, has_copy) in [(Some("TxId"), true), (None, true), (Some("TxId UETR"), false)] {
            let index = indexes.next().unwrap();
            if let Some(names) = names {
                let attempt = build_message(index, names).replace("125.50", "900000000000");
                assert_statuses(&connector, [(attempt, "RJCT AM04")]);
            } else {
                cluster.run_as(0, &format!("resolve TX-{index} --transfer-id")).expect_exit(1);
            }
            let message = build_message(index, "TxId UETR");
            if has_copy {
                assert_statuses(&connector, [(message.replace("TX-", "COPY-"), "ACSC")]);
            }
            for _ in 0..2 {
                let status = resolve_message(&connector, &message.replace(known, unknown));
                assert_eq!(status, if has_copy { with_copy } else { refusal }, "TX-{index}");
            }
        }
    }
    assert_payment_count(&cluster, 4);
}

#[test]
fn a_copy_keeps_its_original_after_a_later_transaction_with_its_content() {
    let cluster = start_cluster_with_resolved_id();
    let build_original = |index| (convert_to_pacs009(&build_same_content(index, "TxId")), "ACSC");
    let copy = (build_same_content(1, "UETR"), "RJCT AM05 ORIGINAL-ACSC");
    assert_statuses(
        &TestConnector::start(&cluster, 0, ""),
        [build_original(1), copy.clone(), build_original(3), copy],
    );
}

#[test]
#[should_panic(expected = "the refused transaction used up its UETR")]
fn known_issue_a_refused_transaction_may_use_up_its_other_references() {
    let cluster = start_cluster_with_resolved_id();
    let connector = TestConnector::start(&cluster, 0, "");
    let original = convert_to_pacs009(&build_message(1, "TxId UETR"));
    let refused = original.replace("00000001", "00000003");
    let uetr = list_texts(&refused, "UETR")[0].parse().unwrap();
    assert_statuses(&connector, [(original, "ACSC"), (refused, "RJCT AM05 ORIGINAL-ACSC")]);
    // The guard of `refused` commits only in a rare race, so the test writes its record.
    let (record, _) = build_record(derive_transfer_id("TX-1"), true, 12_550);
    send_transfer(&cluster, Transfer::new(OPERATOR, EUR, 0).with_id(uetr).with_payload(record));
    let report = post_message(&connector, &build_message(3, "TxId UETR"));
    assert_eq!(summarize_report(&report), "ACSC", "the refused transaction used up its UETR");
}

/// Returns message 1 with the `MsgId` M-2 and another `UETR`.
fn build_second_attempt() -> String {
    build_message(1, "TxId UETR").replace("M-1", "M-2").replace("00000001", "00000002")
}

/// See `journal/copy-after-reused-transaction-id.md`.
#[test]
#[should_panic(expected = "the copy's ACSC became CH21")]
fn known_issue_a_copy_without_the_registered_element_gets_ch21_after_a_reused_transaction_id() {
    let cluster = TestCluster::start();
    cluster.run_as(0, "register UETR").expect_exit(0);
    let connector = TestConnector::start(&cluster, 0, "");
    let copy = build_message(1, "TxId").replace("M-1", "M-8");
    let messages = [build_message(1, "TxId UETR"), copy.clone(), build_second_attempt()];
    assert_statuses(&connector, messages.map(|message| (message, "ACSC")));
    let report = post_message(&connector, &copy);
    assert_ne!(summarize_report(&report), "RJCT CH21", "the copy's ACSC became CH21");
}

/// Resolves message 1, and submits its copy with `message_id` and no `UETR` before and after a second
/// attempt settles. Asserts that the last report mentions a settlement.
fn check_rejected_copy(message_id: &str) {
    let cluster = TestCluster::start();
    cluster.run_as(0, "register UETR").expect_exit(0);
    let connector = TestConnector::start(&cluster, 0, "");
    assert_eq!(resolve_message(&connector, &build_message(1, "TxId UETR")), "RJCT AB03");
    let copy = build_message(1, "TxId").replace("M-1", message_id);
    assert_statuses(&connector, [(copy.clone(), "RJCT AB03"), (build_second_attempt(), "ACSC")]);
    let report = post_message(&connector, &copy);
    assert!(report.contains("settled"), "the report omits the settled payment: {report}");
}

#[test]
fn a_rejected_copy_with_another_message_id_warns_after_a_second_attempt_has_settled() {
    check_rejected_copy("M-8");
}

/// See `journal/copy-after-reused-transaction-id.md`.
#[test]
#[should_panic(expected = "the report omits the settled payment")]
fn known_issue_a_rejected_copy_with_the_first_message_id_omits_a_settled_second_attempt() {
    check_rejected_copy("M-1");
}

#[test]
fn a_refused_duplicate_gets_the_status_of_a_later_copy_that_settled_with_its_uetr() {
    let cluster = TestCluster::start();
    cluster.run_as(0, "register UETR").expect_exit(0);
    let connector = TestConnector::start(&cluster, 0, "");
    assert_eq!(resolve_message(&connector, &build_message(1, "TxId UETR")), "RJCT AB03");
    let [duplicate, copy] =
        ["TxId UETR", "UETR"].map(|names| build_message(1, names).replace("00000001", "00000002"));
    assert_statuses(
        &connector,
        [(duplicate.clone(), "RJCT AM05 ORIGINAL-RJCT-AB03"), (copy.replace("M-1", "M-2"), "ACSC")],
    );
    assert!(post_message(&connector, &duplicate).contains("already settled"));
}

/// See `journal/resolution-without-values.md`.
#[test]
#[should_panic(expected = "the transaction expired after its corrected copy had settled")]
fn known_issue_an_unknown_creditor_gets_ab03_after_a_corrected_copy_of_the_other_type() {
    let cluster = TestCluster::start();
    cluster.run_as(0, "register UETR --message-type pacs.008").expect_exit(0);
    cluster.run_as(0, "register TxId --message-type pacs.009").expect_exit(0);
    let connector = TestConnector::start(&cluster, 0, "");
    assert_statuses(&connector, [(convert_to_pacs009(&build_message(1, "TxId")), "ACSC")]);
    let status = resolve_message(&connector, &build_message(1, "UETR").replace("BKAB", "NONE"));
    assert_ne!(status, "RJCT AB03", "the transaction expired after its corrected copy had settled");
}

/// See `journal/resolved-copy-beside-settled-payment.md`.
#[test]
#[should_panic(expected = "the duplicate's AM05 became AB03")]
fn known_issue_a_duplicate_uetr_with_other_values_gets_ab03_after_its_transaction_id_is_resolved() {
    let cluster = TestCluster::start();
    cluster.run_as(0, "register TxId").expect_exit(0);
    let connector = TestConnector::start(&cluster, 0, "");
    let [duplicate, resolved] = ["TxId UETR", "TxId"].map(|names| {
        build_message(2, names).replace("00000002", "00000001").replace("125.50", "7")
    });
    assert_statuses(
        &connector,
        [(build_message(1, "TxId UETR"), "ACSC"), (duplicate.clone(), "RJCT AM05 ORIGINAL-ACSC")],
    );
    assert_eq!(resolve_message(&connector, &resolved), "RJCT AB03");
    let report = post_message(&connector, &duplicate);
    assert_ne!(summarize_report(&report), "RJCT AB03", "the duplicate's AM05 became AB03");
}
