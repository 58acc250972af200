//! No setting, lost key or earlier release lets a copy pay again, or gives it another payment's answer.

use std::{future::poll_fn, pin::pin, sync::atomic::Ordering, task::Poll, time::Duration};

use futures_util::future::{join, join3};
use pelham_client::Transfer;
use pelham_iso20022::{Funding, Routing, derive_custom_id};
use pelham_payments::{
    Ledger,
    message::{MessageLink, PreparedMessage},
    submit_funding,
};
use pelham_types::{
    AccountId, DirectoryEntry,
    IdElement::{self, TransactionId, Uetr},
    Instruction, OPERATOR, Operation, Outcome, ReasonCode, TransferId,
};
use tokio::time::sleep;

use crate::{
    examples::{
        CAMT056, PACS004, PACS008, add_element, build_message, format_agent, name_original,
    },
    fixture::{CREDITOR, DEBTOR, Fixture, OPENING_BALANCE, build_submission, summarize_report},
    links::submit_linked,
    memory::{Options, START_TIME_MS},
    moved_creditors::move_bank,
    open_payments::submit_transfer,
    requests::{
        Credit, CreditType, EUR, Original, Query,
        Reference::{Order, Tx, Uuid},
        Request, Return, Transaction, format_message,
    },
};

const CONFLICT: &str = "RJCT AM05 ORIGINAL-ACSC";
const UNVERIFIED: &str = "PDNG ORIGINAL-ACSC unverified";
const CAMT050: &str = include_str!("../../../../../examples/messages/camt050.xml");

/// Returns `Credit::new(1)` without any reference but `element` and `EndToEndId`.
fn build_minimal_credit(credit_type: CreditType, element: IdElement) -> Credit {
    let (uetr, transaction_id) =
        ((element == Uetr).then_some(Uuid(1)), (element == TransactionId).then_some(Tx(1)));
    Credit { credit_type, uetr, transaction_id, ..Credit::new(1) }
}

/// Returns a network on which an earlier release has executed the `transfers`.
fn upgrade_after_transfers<const N: usize>(transfers: [(AccountId, Transfer); N]) -> Fixture {
    let fixture = Fixture::with_options(Options { has_legacy_entries: true, ..Options::default() });
    fixture.access_chain(|chain| {
        transfers.into_iter().for_each(|(debtor, x)| chain.write_legacy_transfer(debtor, 0, x));
        chain.activate_current_rules();
    });
    fixture.register_members([Uetr; 2]);
    fixture
}

fn build_old_payment(credit: Credit) -> Transfer {
    Transaction::from(credit).build_plain_transfer(DEBTOR, &credit.uetr.unwrap().to_string())
}

#[test]
fn a_copy_of_the_other_type_is_a_duplicate_under_any_two_elements() {
    for elements in IdElement::ALL.into_iter().flat_map(|x| IdElement::ALL.map(|y| [x, y])) {
        for first_index in [0, 1] {
            let fixture = Fixture::with_elements(elements);
            let [first, copy] = [first_index, 1 - first_index].map(|index| {
                let credit_type = [CreditType::Pacs008, CreditType::Pacs009][index];
                build_submission(build_minimal_credit(credit_type, elements[index]))
            });
            let cases = [(first.clone(), "ACSC"), (copy, CONFLICT), (first, "ACSC")];
            fixture.assert_answers(DEBTOR, cases);
            assert_eq!(fixture.get_net_paid_amount(), 100, "{elements:?}");
        }
    }
}

#[test]
fn payments_of_one_type_are_no_copies_under_any_two_elements() {
    for elements in [[Uetr, TransactionId], [TransactionId, Uetr], [Uetr, IdElement::EndToEndId]] {
        let fixture = Fixture::with_elements(elements);
        let first = build_minimal_credit(CreditType::Pacs008, elements[0]);
        let build_payment = |number| Credit {
            uetr: first.uetr.and(Some(Uuid(number))),
            transaction_id: first.transaction_id.and(Some(Tx(number))),
            ..first
        };
        let other_type = build_minimal_credit(CreditType::Pacs009, elements[1]);
        fixture.assert_answers(
            DEBTOR,
            [
                (build_submission(first), "ACSC"),
                (build_submission(build_payment(2)), "ACSC"),
                (build_submission(build_payment(2)), "ACSC"),
                (Request::Resolve(vec![build_payment(3).into()]), "RJCT AB03"),
                (build_submission(other_type), CONFLICT),
            ],
        );
        assert_eq!(fixture.get_net_paid_amount(), 200, "{elements:?}");
    }
}

/// Returns `Credit::new(1)` as a pacs.008 with the `UETR` `number` and no `TxId`.
fn build_attempt(number: u32) -> Credit {
    Credit { uetr: Some(Uuid(number)), ..build_minimal_credit(CreditType::Pacs008, Uetr) }
}

#[test]
fn a_copy_of_the_other_type_names_no_rejection_once_a_later_attempt_has_settled() {
    for (failed_count, expected) in
        [(1, CONFLICT), (3, CONFLICT), (4, "RJCT AM05"), (5, "RJCT AM05")]
    {
        let fixture = Fixture::with_elements([Uetr, IdElement::EndToEndId]);
        for number in 1..=failed_count {
            let message = format_message(DEBTOR, &[build_attempt(number).into()]);
            let instrument =
                "<PmtTpInf><LclInstrm><Cd>INST</Cd></LclInstrm></PmtTpInf><IntrBkSttlmAmt";
            fixture.submit_message(DEBTOR, &message.replace("<IntrBkSttlmAmt", instrument));
            let id = Uuid(number).derive_id();
            let first =
                fixture.access_chain(|x| x.find_entry(DEBTOR, id).unwrap().certified.clone());
            let rejection = Transfer::new_answer(&first, Some(ReasonCode(*b"AC06")));
            submit_transfer(&fixture, CREDITOR, rejection);
        }
        let copy =
            build_submission(build_minimal_credit(CreditType::Pacs009, IdElement::EndToEndId));
        if failed_count == 1 {
            fixture.assert_answers(DEBTOR, [(copy.clone(), "RJCT AM05 ORIGINAL-RJCT-AC06")]);
        }
        let attempt = build_submission(build_attempt(9));
        let cases = [(attempt.clone(), "ACSC"), (copy, expected), (attempt, "ACSC")];
        fixture.assert_answers(DEBTOR, cases);
        assert_eq!(fixture.get_net_paid_amount(), 100);
    }
}

#[test]
fn a_leg_is_a_duplicate_only_of_a_payment_of_the_other_type() {
    let other_type = build_minimal_credit(CreditType::Pacs009, IdElement::EndToEndId);
    let message = format_message(DEBTOR, &[build_attempt(2).into(), build_attempt(3).into()]);
    for (earlier, expected, paid_amount) in [
        (None, "ACSC, ACSC", 200),
        (Some(build_attempt(1)), "ACSC, ACSC", 300),
        (Some(other_type), "RJCT AM05 ORIGINAL-ACSC, RJCT AM05 ORIGINAL-ACSC", 100),
    ] {
        let fixture = Fixture::with_elements([Uetr, IdElement::EndToEndId]);
        earlier.map(|credit| fixture.settle_transaction(DEBTOR, credit));
        for _ in 0..2 {
            assert_eq!(submit_linked(&fixture, &message, MessageLink::Transactions), expected);
        }
        fixture.execute_request(DEBTOR, &build_submission(other_type));
        assert_eq!(fixture.get_net_paid_amount(), paid_amount);
    }
}

#[test]
fn a_leg_that_an_equal_payment_of_the_other_type_overtakes_is_a_duplicate() {
    let other_type = build_minimal_credit(CreditType::Pacs009, IdElement::EndToEndId);
    check_overtaken_link(other_type, [CONFLICT; 2]);
}

#[test]
fn known_issue_a_link_fails_if_an_equal_payment_of_its_type_overtakes_a_leg() {
    check_overtaken_link(build_attempt(1), ["RJCT AB03", "RJCT ED05"]);
}

/// Checks that a link's legs get `expected` if `payment` settles while the link is in flight.
fn check_overtaken_link(payment: Credit, expected: [&str; 2]) {
    let fixture = Fixture::with_elements([Uetr, IdElement::EndToEndId]);
    let configuration = fixture.access_chain(|chain| chain.get_configuration());
    let legs = [build_attempt(2), build_attempt(3)];
    let [mut link, payment] = [&legs[..], &[payment]].map(|credits| {
        let text = format_message(DEBTOR, &Vec::from_iter(credits.iter().map(|x| (*x).into())));
        PreparedMessage::new(Routing::new(&configuration, START_TIME_MS), DEBTOR, &text.into())
    });
    link.link_transactions(MessageLink::Transactions);
    let reports = fixture.run_session(DEBTOR, async |session| {
        let mut pending_link = pin!(link.settle_transactions(session));
        // The second leg's look-up starts after the first leg has selected its key.
        poll_fn(|context| {
            assert!(pending_link.as_mut().poll(context).is_pending());
            match session.lookup_count.load(Ordering::Relaxed) {
                ..2 => Poll::Pending,
                _ => Poll::Ready(()),
            }
        })
        .await;
        assert_eq!(summarize_report(&payment.settle_transactions(session).await), "ACSC");
        [pending_link.await, link.settle_transactions(session).await]
    });
    for report in reports {
        assert_eq!(summarize_report(&report), expected.join(", "));
    }
    assert_eq!(fixture.get_net_paid_amount(), 100);
}

#[test]
fn a_reusable_transaction_id_still_stops_a_copy_with_a_regenerated_uetr() {
    let options = Options { has_unique_transaction_id: false, ..Options::default() };
    let fixture = Fixture::with_options(options);
    fixture.register_members([Uetr; 2]);
    // Each message has its own `UETR` and `MsgId`.
    let build_copy = |index: u32, date: &str| {
        let message = build_message(index, "TxId UETR").replace(&format!("TX-{index}"), "TX-1");
        let message = message.replace(&format!("-{index}</EndToEndId>"), "-1</EndToEndId>");
        add_element(&message, &format!("<IntrBkSttlmDt>{date}</IntrBkSttlmDt>"))
    };
    fixture.assert_statuses(
        DEBTOR,
        [
            (build_copy(1, "2025-11-03"), "ACSC"),
            (build_copy(2, "2025-11-03"), CONFLICT),
            (build_copy(3, "2025-12-03"), "ACSC"),
            (build_copy(4, "2025-11-03").replace("125.50", "126"), "ACSC"),
            (build_copy(5, "2025-11-03").replace("TX-1", "TX-2"), "ACSC"),
        ],
    );
    let copy = Credit { uetr: Some(Uuid(7)), ..Credit::new(6) };
    fixture.assert_answers(
        DEBTOR,
        [
            (build_submission(Credit::new(6)), "ACSC"),
            (build_submission(copy), CONFLICT),
            (build_submission(Credit { uetr: Some(Uuid(8)), message_id: 8, ..copy }), "ACSC"),
        ],
    );
}

#[test]
fn a_repeat_uses_up_the_references_that_it_adds() {
    let full = Credit::new(1);
    for (element, later) in [
        (Uetr, Credit { uetr: Some(Uuid(2)), ..full }),
        (TransactionId, Credit { transaction_id: Some(Tx(2)), ..full }),
    ] {
        let fixture = Fixture::new(element);
        let by_uetr = Original { uetr: full.uetr, ..Original::default() };
        fixture.assert_answers(
            DEBTOR,
            [
                (build_submission(build_minimal_credit(CreditType::Pacs008, element)), "ACSC"),
                (build_submission(full), "ACSC"),
                (build_submission(later), CONFLICT),
                (build_submission(full), "ACSC"),
                (
                    Request::Query(Query::Payment(by_uetr)),
                    if element == Uetr { "ACSC" } else { "PDNG" },
                ),
            ],
        );
        assert_eq!(fixture.get_net_paid_amount(), 100);
    }
}

#[test]
fn a_retry_after_a_key_loss_and_a_directory_change_is_not_rejected() {
    let (fixture, message) = (Fixture::new(Uetr), PACS008.replace("BKABZZ00", "CREDZZ00"));
    let route_bank = |member: Option<u16>| {
        let added = Vec::from_iter(member.map(|member| DirectoryEntry {
            identifier: "CREDZZ00".into(),
            name: String::new(),
            member: AccountId(member),
            first_date: 0,
            last_date: None,
            payment_limits: Vec::new(),
        }));
        let operation = Operation::ChangeDirectory { added, removed: vec!["CREDZZ00".into()] };
        fixture.access_chain(|chain| chain.apply_operation(OPERATOR, operation));
    };
    route_bank(Some(1));
    fixture.settle_message(DEBTOR, &message);
    fixture.access_chain(|chain| chain.replace_lost_key(DEBTOR));
    for member in [Some(2), None] {
        route_bank(member);
        let cases = [(message.clone(), UNVERIFIED), (message.replace("125.50", "126"), CONFLICT)];
        fixture.assert_statuses(DEBTOR, cases);
    }
}

#[test]
fn what_only_an_unreadable_payload_has_selects_no_payment() {
    let fixture = upgrade_after_transfers([(DEBTOR, build_old_payment(Credit::new(1)))]);
    fixture.settle_transaction(DEBTOR, Credit::new(2));
    fixture.access_chain(|chain| chain.replace_lost_key(DEBTOR));
    let [old, new] = [1, 2].map(|x| Original { uetr: Some(Uuid(x)), ..Original::default() });
    let cases = [
        (old, "ACSC"),
        (Original { end_to_end_id: Some(Order(9)), ..old }, "PDNG"),
        (Original { message_id: Some(9), ..old }, "PDNG"),
        (new, "ACSC"),
        (Original { credit_type: Some(CreditType::Pacs009), ..new }, "PDNG"),
    ];
    fixture
        .assert_answers(DEBTOR, cases.map(|(x, code)| (Request::Query(Query::Payment(x)), code)));
}

#[test]
fn an_old_return_is_not_returned_after_a_key_loss() {
    let original = Credit::new(1).to_original();
    let item = Return { message_id: 1, return_id: Some(1), original, creditor: DEBTOR, amount: 40 };
    let old_return = item.build_legacy_transfer(CREDITOR, Uuid(1).derive_id(), 1);
    let old_payment = Transaction::from(Credit { creditor: DEBTOR, ..Credit::new(2) })
        .build_plain_transfer(CREDITOR, "TX-2");
    let id = old_return.id;
    let fixture = upgrade_after_transfers([
        (DEBTOR, build_old_payment(Credit::new(1))),
        (CREDITOR, old_return),
        (CREDITOR, old_payment),
    ]);
    let location = fixture.access_chain(|chain| {
        chain.replace_lost_key(DEBTOR);
        Some(chain.find_entry(CREDITOR, id).unwrap().certified.get_cursor())
    });
    let build_return = |original| build_submission(Return { original, creditor: CREDITOR, ..item });
    fixture.assert_answers(
        DEBTOR,
        [
            (build_return(Original { location, ..Original::default() }), "RJCT AG09"),
            (build_return(Original { transaction_id: Some(Tx(2)), ..Original::default() }), "ACSC"),
        ],
    );
}

#[test]
fn a_return_that_precedes_its_old_original_needs_a_new_creation_time() {
    let fixture = upgrade_after_transfers([(DEBTOR, build_old_payment(Credit::new(1)))]);
    let message = name_original(PACS004, &format!("UETR={}", Uuid(1))).replace("120.00", "1");
    let early = message.replace("2027-01-04T11:05", "2025-12-31T23:59");
    fixture.assert_statuses(
        CREDITOR,
        [(early.clone(), "RJCT DT01"), (message, "ACSC"), (early, "ACSC")],
    );
}

#[test]
fn a_duplicate_of_an_old_record_names_its_payment() {
    let build_record = |id: TransferId, credit: Credit| {
        let (payment_id, values) =
            (credit.uetr.unwrap().derive_id(), (CREDITOR, EUR, credit.amount));
        let payload = (2_u8, payment_id, [true; 2], [TransferId::nil(); 2], values);
        let record = Transfer::new(OPERATOR, Instruction::NO_CURRENCY, 0).with_id(id);
        (DEBTOR, record.with_payload(borsh::to_vec(&payload).unwrap()))
    };
    let rejected = Credit { amount: OPENING_BALANCE + 1, ..Credit::new(1) };
    let settled = Credit { uetr: Some(Uuid(2)), ..Credit::new(1) };
    let later_key = (Tx(1).derive_id(), (CREDITOR, EUR, settled.amount));
    let fixture = upgrade_after_transfers([
        build_record(Tx(1).derive_id(), rejected),
        (DEBTOR, build_old_payment(rejected)),
        build_record(derive_custom_id("pelham/record/values", &later_key), settled),
        (DEBTOR, build_old_payment(settled)),
    ]);
    let build_copy = |number, amount| Credit { uetr: Some(Uuid(number)), amount, ..settled };
    fixture.assert_answers(
        DEBTOR,
        [
            (build_submission(build_copy(3, 60)), "RJCT AM05 ORIGINAL-RJCT-AM04"),
            (build_submission(build_copy(4, 100)), CONFLICT),
        ],
    );
}

#[test]
fn another_liquidity_transfer_under_a_used_reference_is_a_duplicate() {
    let add_date =
        |date| CAMT050.replace("</DbtrAcct>", &format!("</DbtrAcct><SttlmDt>{date}</SttlmDt>"));
    let add_id = |id| CAMT050.replace("</EndToEndId>", &format!("</EndToEndId><TxId>{id}</TxId>"));
    let conflict = "RJCT AM05 ORIGINAL-ACSP";
    Fixture::new(Uetr).assert_statuses(
        DEBTOR,
        [
            (add_id("T-1"), "ACSP"),
            (add_id("T-1").replace("EXAMPLE", "OTHER").replace("5000.00", "5000"), "ACSP"),
            (CAMT050.into(), "ACSP"),
            (add_id("T-2"), conflict),
            (CAMT050.replace("RTGS-", "OTHER-"), conflict),
            (add_date("2025-12-31"), conflict),
        ],
    );
    // A request of an earlier release, or from JSON, has no hashes.
    let fixture = Fixture::new(Uetr);
    fixture.run_session(DEBTOR, async |session| {
        let currency = session.get_configuration().find_currency(EUR).unwrap().1;
        let funding = Funding { member: DEBTOR, currency, amount: 500_000 };
        submit_funding(session, "DEPOSIT-1", funding, Default::default()).await;
    });
    fixture.assert_statuses(
        DEBTOR,
        [(add_date("2026-01-01"), "ACSP"), (add_date("2026-01-02"), conflict)],
    );
}

#[test]
fn an_answer_or_a_cancellation_request_for_information_has_no_effect() {
    let fixture = Fixture::new(Uetr);
    fixture.settle_message(DEBTOR, PACS008);
    let answer = format!(
        "<Document xmlns='urn:iso:std:iso:20022:tech:xsd:pacs.002.001.10'><FIToFIPmtStsRpt><GrpHdr><MsgId>A\
         </MsgId></GrpHdr><TxInfAndSts><OrgnlUETR>{}</OrgnlUETR><TxSts>ACCP</TxSts>{}</TxInfAndSts>\
         </FIToFIPmtStsRpt></Document>",
        Uuid(1),
        format_agent("InstdAgt", "BKAAZZ00"),
    );
    let mark_message = |message: &str, code: &str| {
        let document = &message[message.find("<Document").unwrap()..];
        format!("<Envelope><AppHdr><CpyDplct>{code}</CpyDplct></AppHdr>{document}</Envelope>")
    };
    fixture.assert_statuses(CREDITOR, [(mark_message(&answer, "COPY"), "AG03")]);
    let cases = [(mark_message(CAMT056, "COPY"), "AG03"), (mark_message(CAMT056, "DUPL"), "ACTC")];
    fixture.assert_statuses(DEBTOR, cases);
}

/// The references of an unreadable payment of 0.1.0 or 0.2.0 are gone, so the migration cannot close them.
#[test]
fn known_issue_an_altered_copy_of_an_unreadable_old_payment_pays_again() {
    let fixture = upgrade_after_transfers([(DEBTOR, build_old_payment(Credit::new(1)))]);
    fixture.access_chain(|chain| chain.replace_lost_key(DEBTOR));
    fixture.settle_transaction(DEBTOR, Credit { uetr: Some(Uuid(2)), ..Credit::new(1) });
    assert_eq!(fixture.get_net_paid_amount(), 200);
}

/// Under these elements the payment has no copy key, like one of release 0.7.0.
#[test]
fn a_reusable_transaction_id_stops_a_copy_of_a_payment_that_has_it_as_a_key() {
    let fixture = Fixture::with_elements([Uetr, IdElement::EndToEndId]);
    fixture.settle_transaction(DEBTOR, Credit::new(1));
    fixture.access_chain(|chain| chain.options.has_unique_transaction_id = false);
    let build_copy = |number| Credit { uetr: Some(Uuid(number)), ..Credit::new(1) };
    let reuse = Credit { message_id: 9, ..build_copy(6) };
    fixture.assert_answers(
        DEBTOR,
        [
            (build_submission(Credit::new(1)), "ACSC"),
            (build_submission(build_copy(2)), CONFLICT),
            (Request::Resolve(vec![build_copy(3).into()]), CONFLICT),
            (build_submission(Credit { amount: 60, ..build_copy(4) }), "ACSC"),
            (build_submission(Credit { end_to_end_id: Order(9), ..build_copy(5) }), "ACSC"),
            (build_submission(reuse), "ACSC"),
        ],
    );
    let message = format_message(DEBTOR, &[build_copy(7).into(), Credit::new(8).into()]);
    let summary = submit_linked(&fixture, &message, MessageLink::Transactions);
    assert_eq!(summary, format!("{CONFLICT}, RJCT ED05"));

    fixture.access_chain(|chain| chain.replace_lost_key(DEBTOR));
    fixture.assert_answers(
        DEBTOR,
        [
            (build_submission(build_copy(2)), CONFLICT),
            (build_submission(build_copy(9)), UNVERIFIED),
            (Request::Resolve(vec![build_copy(9).into()]), "RJCT AB03"),
        ],
    );
    assert_eq!(fixture.get_net_paid_amount(), 360);
}

#[test]
fn a_regenerated_uetr_is_a_duplicate_although_the_connectors_disagree_on_the_setting() {
    for other_element in IdElement::ALL {
        for is_unique in [false, true] {
            let fixture = Fixture::with_elements([Uetr, other_element]);
            fixture.access_chain(|chain| chain.options.has_unique_transaction_id = is_unique);
            let [first, second] =
                [1, 2].map(|x| Credit { transaction_id: Some(Tx(x)), ..build_attempt(x) });
            for credit in [first, second] {
                fixture.settle_transaction(DEBTOR, credit);
            }
            fixture.access_chain(|chain| chain.options.has_unique_transaction_id = !is_unique);
            let copies = [(first, 3), (second, 4)]
                .map(|(x, number)| Credit { uetr: Some(Uuid(number)), ..x });
            fixture.assert_answers(DEBTOR, copies.map(|x| (build_submission(x), CONFLICT)));
            fixture.assert_answers(DEBTOR, [first, second].map(|x| (build_submission(x), "ACSC")));
            assert_eq!(fixture.get_net_paid_amount(), 200, "{other_element:?} {is_unique}");
        }
    }
}

/// Returns the amount that a pacs.008 and a pacs.009 pay, in that order unless `is_reversed`, if they differ only in
/// their `UETR`. The first has a reusable `TxId`, and the second has the setting `is_unique`.
fn pay_as_both_types(other_element: IdElement, is_reversed: bool, is_unique: bool) -> i64 {
    let fixture = Fixture::with_elements([Uetr, other_element]);
    let credit_type = CreditType::Pacs009;
    let mut credits =
        [Credit::new(1), Credit { credit_type, uetr: Some(Uuid(2)), ..Credit::new(1) }];
    credits.rotate_left(is_reversed.into());
    for (credit, is_unique) in credits.into_iter().zip([false, is_unique]) {
        fixture.access_chain(|chain| chain.options.has_unique_transaction_id = is_unique);
        fixture.submit_message(DEBTOR, &format_message(DEBTOR, &[credit.into()]));
    }
    fixture.get_net_paid_amount()
}

#[test]
fn a_copy_of_the_other_type_with_a_regenerated_uetr_is_a_duplicate() {
    for is_reversed in [false, true] {
        for (element, is_unique) in
            [(TransactionId, false), (TransactionId, true), (IdElement::EndToEndId, false)]
        {
            let amount = pay_as_both_types(element, is_reversed, is_unique);
            assert_eq!(
                amount, 100,
                "{element:?}, is_reversed {is_reversed}, is_unique {is_unique}"
            );
        }
    }
}

/// The copy's `UETR` and `TxId` fill its group.
#[test]
#[should_panic(expected = "the copy has paid")]
fn known_issue_a_copy_with_another_type_uetr_and_setting_pays_again() {
    assert_eq!(pay_as_both_types(IdElement::EndToEndId, false, true), 100, "the copy has paid");
}

/// Submits `Credit::new(1)` with the `UETR` `number`, under the setting `is_unique`.
async fn submit_copy(fixture: &Fixture, session: &impl Ledger, number: u32, is_unique: bool) {
    let request = build_submission(Credit { uetr: Some(Uuid(number)), ..Credit::new(1) });
    let mut pending = pin!(request.execute_request(session));
    poll_fn(|context| {
        fixture.access_chain(|x| x.options.has_unique_transaction_id = is_unique);
        pending.as_mut().poll(context)
    })
    .await;
}

/// The copy and its original start at once. `has_equal_payment` is whether an earlier payment has their type key.
#[test]
fn concurrent_copies_under_different_settings_pay_once() {
    for (seed, has_equal_payment) in (0..20).flat_map(|seed| [(seed, false), (seed, true)]) {
        for other_element in IdElement::ALL {
            let fixture = Fixture::with_options(Options { seed, ..Options::default() });
            fixture.register_members([Uetr, other_element]);
            if has_equal_payment {
                fixture.settle_transaction(DEBTOR, build_attempt(9));
            }
            fixture.run_session(DEBTOR, async |session| {
                let first = submit_copy(&fixture, session, 1, true);
                join(first, submit_copy(&fixture, session, 2, false)).await
            });
            let expected = if has_equal_payment { 200 } else { 100 };
            assert_eq!(fixture.get_net_paid_amount(), expected, "seed {seed}, {other_element:?}");
        }
    }
}

/// An equal payment has the first type key. It is reserved, and may be accepted while the copies are in flight.
#[test]
fn concurrent_copies_beside_an_open_payment_pay_once() {
    for (seed, is_accepted) in (0..300).flat_map(|seed| [(seed, false), (seed, true)]) {
        let fixture = Fixture::with_options(Options { seed, ..Options::default() });
        fixture.register_members([Uetr, IdElement::EndToEndId]);
        let instrument = "<PmtTpInf><LclInstrm><Cd>INST</Cd></LclInstrm></PmtTpInf><IntrBkSttlmAmt";
        let message = format_message(DEBTOR, &[build_attempt(9).into()]);
        fixture.submit_message(DEBTOR, &message.replace("<IntrBkSttlmAmt", instrument));
        let id = Uuid(9).derive_id();
        let first = fixture.access_chain(|x| x.find_entry(DEBTOR, id).unwrap().certified.clone());
        let creditor = fixture.start_session(CREDITOR);
        let accept_payment = async {
            if is_accepted {
                sleep(Duration::from_millis(seed % 30)).await;
                creditor.submit_transfer(Transfer::new_answer(&first, None)).await;
            }
        };
        fixture.run_session(DEBTOR, async |session| {
            let original = submit_copy(&fixture, session, 1, true);
            join3(original, submit_copy(&fixture, session, 2, false), accept_payment).await
        });
        let is_settled = |id| {
            fixture.access_chain(|x| x.find_entry(DEBTOR, id).unwrap().get_entry().outcome)
                == Outcome::Settled
        };
        let settled_flags = [1, 2].map(|number| is_settled(Uuid(number).derive_id()));
        assert_ne!(settled_flags[0], settled_flags[1], "seed {seed}, is_accepted {is_accepted}");
    }
}

fn format_indirect_credit(credit: Credit) -> String {
    format_message(DEBTOR, &[credit.into()]).replace("BKABZZ00", "CREDZZ00")
}

#[test]
fn a_copy_is_a_duplicate_after_its_creditor_bank_has_moved() {
    let build_copy = |number| Credit { uetr: Some(Uuid(number)), ..Credit::new(1) };
    let other_type = build_minimal_credit(CreditType::Pacs009, IdElement::EndToEndId);
    let other_payment = Credit { transaction_id: Some(Tx(3)), ..build_copy(3) };
    for (other_element, is_unique, copy) in
        [(Uetr, false, build_copy(2)), (IdElement::EndToEndId, true, other_type)]
    {
        let fixture = Fixture::with_elements([Uetr, other_element]);
        fixture.access_chain(|chain| chain.options.has_unique_transaction_id = is_unique);
        move_bank(&fixture, Some(CREDITOR));
        fixture.settle_message(DEBTOR, &format_indirect_credit(build_copy(1)));
        move_bank(&fixture, Some(AccountId(2)));
        let cases = [(copy, CONFLICT), (build_copy(1), "ACSC"), (other_payment, "ACSC")];
        fixture.assert_statuses(DEBTOR, cases.map(|(x, code)| (format_indirect_credit(x), code)));
        assert_eq!(fixture.get_net_paid_amount(), 200);
    }
}

#[test]
fn a_copy_under_another_setting_is_a_duplicate_after_its_creditor_bank_has_moved() {
    for is_unique in [false, true] {
        let fixture = Fixture::new(Uetr);
        let build_copy = |number| Credit { uetr: Some(Uuid(number)), ..Credit::new(1) };
        fixture.access_chain(|chain| chain.options.has_unique_transaction_id = is_unique);
        move_bank(&fixture, Some(CREDITOR));
        fixture.settle_message(DEBTOR, &format_indirect_credit(build_copy(1)));
        fixture.access_chain(|chain| chain.options.has_unique_transaction_id = !is_unique);
        move_bank(&fixture, Some(AccountId(2)));
        let other_payment = Credit { transaction_id: Some(Tx(3)), ..build_copy(3) };
        let cases = [(build_copy(2), CONFLICT), (build_copy(1), "ACSC"), (other_payment, "ACSC")];
        fixture.assert_statuses(DEBTOR, cases.map(|(x, code)| (format_indirect_credit(x), code)));
        assert_eq!(fixture.get_net_paid_amount(), 200, "is_unique {is_unique}");
    }
}

/// Each looks up the other's key before that has an entry.
#[test]
#[should_panic(expected = "both have paid")]
fn known_issue_concurrent_copies_pay_twice_if_their_creditor_bank_moves_between_their_checks() {
    let fixture = Fixture::new(Uetr);
    fixture.access_chain(|chain| chain.options.has_unique_transaction_id = false);
    let [original, copy] = [(1, CREDITOR), (2, AccountId(2))].map(|(number, member)| {
        move_bank(&fixture, Some(member));
        let configuration = fixture.access_chain(|chain| chain.get_configuration());
        let text = format_indirect_credit(Credit { uetr: Some(Uuid(number)), ..Credit::new(1) });
        PreparedMessage::new(Routing::new(&configuration, START_TIME_MS), DEBTOR, &text.into())
    });
    fixture.run_session(DEBTOR, async |session| {
        join(original.settle_transactions(session), copy.settle_transactions(session)).await
    });
    assert!(fixture.get_net_paid_amount() <= 100, "both have paid");
}

/// Its members tell the two payments apart.
#[test]
fn equal_payments_to_a_moved_bank_and_to_its_former_member_are_no_copies() {
    let fixture = Fixture::new(Uetr);
    fixture.access_chain(|chain| chain.options.has_unique_transaction_id = false);
    move_bank(&fixture, Some(CREDITOR));
    move_bank(&fixture, Some(AccountId(2)));
    fixture.settle_message(DEBTOR, &format_indirect_credit(Credit::new(1)));
    fixture.settle_transaction(DEBTOR, Credit { uetr: Some(Uuid(2)), ..Credit::new(1) });
    assert_eq!(fixture.get_net_paid_amount(), 200);
}
