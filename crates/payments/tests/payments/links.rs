//! The transactions of a linked message get their statuses together, under the terms of one document.

use pelham_client::{Transfer, TransferResult};
use pelham_iso20022::Routing;
use pelham_payments::{
    Ledger, LinkDocument,
    message::{MessageLink, PreparedMessage},
};
use pelham_types::{
    AccountId, DirectoryEntry, IdElement::Uetr, Kind, OPERATOR, Operation, derive_transfer_id,
};

use crate::memory::START_TIME_MS;
use crate::{
    examples::{PACS008, UETR, add_element, build_message, combine_messages},
    fixture::{CREDITOR, DEBTOR, Fixture, summarize_report},
    moved_creditors::{self, move_bank},
    requests::EUR,
};

pub fn submit_linked(fixture: &Fixture, message: &str, link: MessageLink) -> String {
    fixture.run_session(DEBTOR, async |session| {
        let bytes = message.to_owned().into();
        let mut prepared = PreparedMessage::new(
            Routing::new(&session.get_configuration(), START_TIME_MS),
            DEBTOR,
            &bytes,
        );
        prepared.link_transactions(link);
        summarize_report(&prepared.settle_transactions(session).await)
    })
}

/// Links the first transaction, as `change_message` leaves it, with a plain second one.
fn submit_pair(fixture: &Fixture, change_message: impl Fn(String) -> String) -> String {
    let messages = [change_message(build_message(1, "UETR")), build_message(2, "UETR")];
    submit_linked(fixture, &combine_messages(messages), MessageLink::Transactions)
}

#[test]
fn valid_leg_is_pending_while_the_rejection_of_another_is_not_final() {
    let fixture = Fixture::new(Uetr);
    // Ledger time starts on this date, and the local clock is later.
    let deadline = "<IntrBkSttlmDt>2026-01-01</IntrBkSttlmDt>\
                    <SttlmTmReq><RjctTm>12:00:00Z</RjctTm></SttlmTmReq>";
    assert_eq!(submit_pair(&fixture, |x| add_element(&x, deadline)), "PDNG, PDNG");
    assert_eq!(submit_pair(&fixture, |x| x.replace("125.50", "0.001")), "RJCT CH20, RJCT ED05");
    assert_eq!(fixture.list_outcomes(DEBTOR), []);
}

#[test]
fn instant_transaction_is_not_linked() {
    let fixture = Fixture::new(Uetr);
    let instrument = "<PmtTpInf><LclInstrm><Cd>INST</Cd></LclInstrm></PmtTpInf><IntrBkSttlmAmt";
    let statuses = submit_pair(&fixture, |x| x.replace("<IntrBkSttlmAmt", instrument));
    assert_eq!(statuses, "RJCT ED05, RJCT ED05");
    assert_eq!(fixture.list_outcomes(DEBTOR), []);
}

#[test]
fn link_keeps_its_statuses_when_a_creditor_bank_moves_or_leaves_the_directory() {
    let fixture = Fixture::new(Uetr);
    for member in [Some(1), Some(2), None] {
        let build_entry = |member| DirectoryEntry {
            identifier: "CREDZZ00".into(),
            name: String::new(),
            member: AccountId(member),
            first_date: 0,
            last_date: None,
            payment_limits: Vec::new(),
        };
        let (added, removed) = (Vec::from_iter(member.map(build_entry)), vec!["CREDZZ00".into()]);
        let operation = Operation::ChangeDirectory { added, removed };
        fixture.access_chain(|chain| chain.apply_operation(OPERATOR, operation));
        assert_eq!(submit_pair(&fixture, |x| x.replace("BKABZZ00", "CREDZZ00")), "ACSC, ACSC");
    }
    assert_eq!(fixture.get_net_paid_amount(), 2 * 12_550);
}

#[test]
fn link_is_pending_if_its_payload_key_is_lost_after_a_creditor_bank_has_moved() {
    let fixture = Fixture::new(Uetr);
    let submit_link = || submit_pair(&fixture, |x| x.replace("BKABZZ00", "CREDZZ00"));
    move_bank(&fixture, Some(CREDITOR));
    assert_eq!(submit_link(), "ACSC, ACSC");
    move_bank(&fixture, Some(AccountId(2)));
    fixture.access_chain(|chain| chain.replace_lost_key(DEBTOR));
    assert_eq!(submit_link(), "PDNG ORIGINAL-ACSC unverified, PDNG ORIGINAL-ACSC unverified");
}

fn build_trade(own_leg: Transfer, timeout_ms: Option<u32>) -> LinkDocument {
    let legs = vec![(DEBTOR, own_leg), (CREDITOR, Transfer::new(DEBTOR, EUR, 7))];
    LinkDocument::new(legs, timeout_ms).unwrap()
}

#[test]
fn documents_deadline_and_timeout_apply_to_a_transaction() {
    let id = derive_transfer_id(UETR);
    let own_leg = Transfer::new(CREDITOR, EUR, 12_550).with_id(id);
    for (deadline_delay_ms, timeout_ms) in [(9000, 3000), (3000, 9000)] {
        let fixture = Fixture::new(Uetr);
        let now_ms = fixture.access_chain(|chain| chain.get_header().time_ms);
        let expires_at_ms = Some(now_ms + deadline_delay_ms);
        let document = build_trade(Transfer { expires_at_ms, ..own_leg.clone() }, Some(timeout_ms));
        submit_linked(&fixture, PACS008, MessageLink::Document(document));
        let entry =
            fixture.access_chain(|chain| *chain.find_entry(DEBTOR, id).unwrap().get_entry());
        let Kind::LinkedReservation { deadline_ms, .. } = entry.instruction.kind else {
            panic!("{entry:?}")
        };
        assert_eq!(deadline_ms, now_ms + 3000);
    }
    let other_amount = MessageLink::Document(build_trade(Transfer { amount: 1, ..own_leg }, None));
    assert_eq!(submit_linked(&Fixture::new(Uetr), PACS008, other_amount), "RJCT ED05");
}

/// Submits the legs of `member`, and returns whether each is certified.
fn submit_legs(fixture: &Fixture, member: AccountId, legs: &[(AccountId, Transfer)]) -> Vec<bool> {
    let results = moved_creditors::submit_legs(fixture, member, legs);
    results.iter().map(|result| matches!(result, TransferResult::Certified(_))).collect()
}

#[test]
fn document_keeps_its_results_only_if_the_changed_creditor_is_indirect() {
    let fixture = Fixture::new(Uetr);
    for other_debtor in [DEBTOR, CREDITOR] {
        let indirect =
            Transfer { has_indirect_creditor: true, ..Transfer::new(AccountId(2), EUR, 5) };
        let mut legs = [(other_debtor, indirect), (DEBTOR, Transfer::new(CREDITOR, EUR, 7))];
        let assert_results = |legs: &[_], is_certified| {
            for member in [DEBTOR, other_debtor] {
                let results = submit_legs(&fixture, member, legs);
                assert!(
                    results.iter().all(|result| *result == is_certified),
                    "{results:?}: {legs:?}"
                );
            }
        };
        move_bank(&fixture, Some(AccountId(2)));
        submit_legs(&fixture, other_debtor, &legs);
        assert_results(&legs, true);
        move_bank(&fixture, Some(AccountId(3)));
        legs[0].1.creditor = AccountId(3);
        assert_results(&legs, true);
        let mut other_amount = legs.clone();
        other_amount[0].1.amount = 6;
        assert_results(&other_amount, false);
        legs[0].1.has_indirect_creditor = false;
        assert_results(&legs, false);
    }
    assert_eq!(fixture.get_net_paid_amount(), 5 + 2 * 7);
}
