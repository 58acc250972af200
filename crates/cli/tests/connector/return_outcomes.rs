//! AB03 for a return is permanent, and is not given after a copy has settled. Member 0 pays member 1.

use pelham_client::Transfer;
use pelham_types::AccountId;

use crate::{
    copies::{EUR, send_transfer},
    exceptions::{PACS028, assert_statuses, replace_element},
    identity::name_original,
    lost_keys::replace_lost_key,
    messages::{build_message, post_message, summarize_report},
    process::TestConnector,
    rejections::{assert_return_closure, resolve_message},
    return_selection::{
        build_return, build_shared_end_to_end_id, format_uetr, run_program, run_released_program,
        settle_message, start_connectors,
    },
    support::{TestCluster, golden::start_upgraded_cluster},
};

fn build_return_without_id(message_id: &str, items: &str) -> String {
    replace_element(&build_return(items), "RtrId", "").replace("EXAMPLE-0004", message_id)
}

#[test]
fn a_registered_end_to_end_id_that_equals_the_transaction_id_needs_no_message_type() {
    let cluster = TestCluster::start();
    cluster.run_as(0, "register UETR --message-type pacs.009").expect_exit(0);
    let [debtor, creditor] = start_connectors(&cluster, "EndToEndId --message-type pacs.008");
    settle_message(&debtor, &build_message(1, "TxId").replace("TX-1", "ORDER-1"));
    let items = "pacs.008=M-1 EndToEndId=ORDER-1";
    let [query, message] = [name_original(PACS028, items), build_return(items)]
        .map(|x| x.replace("pacs.008", "MT103"));
    assert_statuses(&debtor, [(query, "ACSC")]);
    assert_statuses(
        &creditor,
        [(build_return("EndToEndId=ORDER-1"), "RJCT CH21"), (message, "ACSC")],
    );
}

#[test]
fn a_return_to_a_wrong_receiver_does_not_expire_after_its_corrected_copy_has_settled() {
    let cluster = TestCluster::start();
    let [debtor, creditor] = start_connectors(&cluster, "UETR");
    settle_message(&debtor, &build_message(1, "TxId UETR"));
    let corrected = build_return(&format!("TxId=TX-1 UETR={}", format_uetr(1)));
    let message = corrected.replace("BKAA", "BKAC");
    assert_statuses(&creditor, [(corrected, "ACSC")]);
    assert_eq!(resolve_message(&creditor, &message), "RJCT AG09");
    let other = message.replace("RETURN-1", "RETURN-2");
    assert_return_closure(&creditor, &other);
    assert_statuses(
        &creditor,
        [(message, "RJCT AG09"), (other.replace("BKAC", "BKAA"), "RJCT AB03")],
    );
}

#[test]
fn a_return_by_an_unrecorded_uetr_does_not_expire_after_its_corrected_copy_has_settled() {
    let cluster = TestCluster::start();
    let transfer = Transfer::new(AccountId(1), EUR, 12_550).with_reference("TX-1");
    send_transfer(&cluster, transfer.with_payload(build_message(1, "TxId UETR")));
    let creditor = TestConnector::start(&cluster, 1, "");
    let items = format!("UETR={}", format_uetr(1));
    assert_statuses(&creditor, [(build_return(&format!("TxId=TX-1 {items}")), "ACSC")]);
    assert_eq!(resolve_message(&creditor, &build_return(&items)), "RJCT AG09");
}

#[test]
fn an_expired_return_without_an_id_keeps_its_status_after_a_new_attempt() {
    let cluster = TestCluster::start();
    let [debtor, creditor] = start_connectors(&cluster, "UETR");
    let items = format!("UETR={}", format_uetr(1));
    let [first, second] = ["RM-1", "RM-2"].map(|id| build_return_without_id(id, &items));
    assert_return_closure(&creditor, &first);
    settle_message(&debtor, &build_message(1, "UETR"));
    assert_statuses(&creditor, [(first.clone(), "RJCT AB03")]);
    assert_statuses(&creditor, [(second, "ACSC"), (first.clone(), "RJCT AB03")]);
    assert_eq!(resolve_message(&creditor, &first), "RJCT AB03");
}

#[test]
#[ignore = "needs the program of release 0.4.0 in RELEASED_PROGRAM_0_4"]
fn an_expiry_before_payments_of_the_program_0_4_is_permanent_for_an_unused_uetr() {
    let cluster = TestCluster::start();
    let [debtor, creditor] = start_connectors(&cluster, "UETR");
    let message = build_return(&format!("TxId=TX-1 UETR={}", format_uetr(9)));
    assert_eq!(run_released_program(&cluster, "resolve --message", &message), "RJCT AB03");
    settle_message(&debtor, &build_message(1, "TxId UETR").replace("BKAB", "BKAC"));
    assert_eq!(resolve_message(&creditor, &message), "RJCT AB03");
    assert_eq!(resolve_message(&creditor, &message.replace("RETURN-1", "RETURN-2")), "RJCT AG09");
}

#[test]
#[ignore = "needs the program of release 0.4.0 in RELEASED_PROGRAM_0_4"]
fn returned_payments_of_the_program_0_4_without_a_return_id_do_not_pay_again() {
    let cluster = TestCluster::start();
    let [debtor, creditor] = start_connectors(&cluster, "TxId");
    assert_statuses(&debtor, [(build_shared_end_to_end_id(), "ACSC ACSC")]);
    let message = build_return_without_id("RM-1", "pacs.008=M-1 EndToEndId=TX-1");
    assert_eq!(run_released_program(&cluster, "submit", &message), "ACSC");
    let copy = build_return_without_id("RM-2", "TxId=TX-2");
    let other_amount = build_return_without_id("RM-3", "TxId=TX-2").replace(">40<", ">30<");
    assert_statuses(&creditor, [(copy, "RJCT AM05"), (other_amount, "ACSC")]);
}

#[test]
#[ignore = "needs the program of release 0.4.0 in RELEASED_PROGRAM_0_4"]
fn an_expiry_before_payments_of_the_program_0_4_is_kept_while_the_original_is_absent() {
    let cluster = TestCluster::start();
    let [_, creditor] = start_connectors(&cluster, "TxId");
    let message = build_return("TxId=TX-1");
    assert_eq!(run_released_program(&cluster, "resolve --message", &message), "RJCT AB03");
    assert_eq!(resolve_message(&creditor, &message), "RJCT AB03");
}

#[test]
fn a_return_with_a_wrong_uetr_or_receiver_gets_no_ab03_before_or_after_its_corrected_copy() {
    let cluster = TestCluster::start();
    let [debtor, creditor] = start_connectors(&cluster, "UETR");
    settle_message(&debtor, &build_message(1, "TxId UETR").replace("125.50", "500"));
    let [corrected, wrong_uetr] = [1, 9].map(|index| {
        build_return(&format!("pacs.008=M-1 EndToEndId=ORDER-1 UETR={}", format_uetr(index)))
    });
    let wrong_receiver = build_return("TxId=TX-1").replace("BKAA", "BKAC");
    for (index, message) in [wrong_uetr, wrong_receiver].iter().enumerate() {
        for is_resolved_first in [false, true] {
            let return_id = format!("R-{index}-{is_resolved_first}");
            let [corrected, message] =
                [&corrected, message].map(|x| x.replace("RETURN-1", &return_id));
            if is_resolved_first {
                assert_return_closure(&creditor, &message);
            }
            assert_statuses(&creditor, [(corrected, "ACSC")]);
            assert_eq!(resolve_message(&creditor, &message), "RJCT AG09");
            assert_statuses(&creditor, [(message, "RJCT AG09")]);
        }
    }
}

#[test]
fn a_return_by_an_unrecorded_uetr_gets_no_ab03_while_its_corrected_copy_can_settle() {
    let cluster = TestCluster::start();
    let transfer = Transfer::new(AccountId(1), EUR, 12_550).with_reference("TX-1");
    send_transfer(&cluster, transfer.with_payload(build_message(1, "TxId UETR")));
    let creditor = TestConnector::start(&cluster, 1, "");
    let message = build_return(&format!("UETR={}", format_uetr(1)));
    // A concurrent copy may already have read that the return has no closure.
    assert_return_closure(&creditor, &message);
    assert_statuses(&creditor, [(build_return("TxId=TX-1"), "RJCT AB03")]);
}

/// See `journal/unmigrated-transaction-id.md`.
#[test]
#[should_panic(expected = "the shared TxId selected a payment")]
fn known_issue_a_transaction_id_that_two_payments_of_0_2_share_selects_one_before_the_migration() {
    let cluster = start_upgraded_cluster();
    let transfer = Transfer::new(AccountId(1), EUR, 12_550);
    send_transfer(&cluster, transfer.clone().with_reference("TX-1"));
    let transfer = transfer.with_id(format_uetr(1).parse().unwrap());
    send_transfer(&cluster, transfer.with_payload(build_message(1, "TxId UETR")));
    let report = post_message(&TestConnector::start(&cluster, 1, ""), &build_return("TxId=TX-1"));
    assert_ne!(summarize_report(&report), "ACSC", "the shared TxId selected a payment");
}

#[test]
fn a_resolved_return_without_an_id_gets_am05_after_a_possible_copy_has_settled() {
    let cluster = TestCluster::start();
    let [debtor, creditor] = start_connectors(&cluster, "UETR");
    let items = format!("UETR={}", format_uetr(1));
    let [first, second] = ["RM-1", "RM-2"].map(|id| build_return_without_id(id, &items));
    assert_return_closure(&creditor, &first);
    settle_message(&debtor, &build_message(1, "UETR"));
    assert_statuses(&creditor, [(second, "ACSC"), (first.clone(), "RJCT AM05")]);
    assert_eq!(resolve_message(&creditor, &first), "RJCT AM05");
}

#[test]
#[ignore = "needs the program of release 0.5.0 in RELEASED_PROGRAM_0_5"]
fn an_expiry_before_payments_of_the_program_0_5_is_permanent_after_a_new_attempt_without_an_id() {
    let cluster = TestCluster::start();
    let [debtor, creditor] = start_connectors(&cluster, "UETR");
    let items = format!("UETR={}", format_uetr(1));
    let [first, second] = ["RM-1", "RM-2"].map(|id| build_return_without_id(id, &items));
    let status = run_program(&cluster, "RELEASED_PROGRAM_0_5", "resolve --message", &first);
    assert_eq!(status, "RJCT AB03");
    settle_message(&debtor, &build_message(1, "UETR"));
    assert_statuses(&creditor, [(second, "ACSC"), (first.clone(), "RJCT AB03")]);
    assert_eq!(resolve_message(&creditor, &first), "RJCT AB03");
}

/// See `journal/expired-return-after-key-loss.md`.
#[test]
#[should_panic(expected = "the return's AB03 became AM05")]
fn known_issue_an_expired_return_gets_am05_after_a_key_loss() {
    let cluster = TestCluster::start();
    let [debtor, creditor] = start_connectors(&cluster, "UETR");
    let message = build_return(&format!("UETR={}", format_uetr(1)));
    assert_return_closure(&creditor, &message);
    settle_message(&debtor, &build_message(1, "UETR"));
    assert_statuses(&creditor, [(message.clone(), "RJCT AB03")]);
    drop(creditor);
    let report = post_message(&replace_lost_key(&cluster, 1), &message);
    assert_ne!(summarize_report(&report), "RJCT AM05", "the return's AB03 became AM05");
}
