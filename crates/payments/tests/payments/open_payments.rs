//! An open payment can be ended by any later request, and returned once it has settled.

use std::{num::NonZeroU32, pin::pin, sync::atomic::Ordering, time::Duration};

use futures_util::future::select;
use pelham_client::{CertifiedEntry, Mode, Transfer, TransferResult};
use pelham_iso20022::format_ledger_reference;
use pelham_payments::{
    Answer, Ledger,
    open_payments::{answer_payment, cancel_payment, find_payment, finish_open_payment},
    submit_answers,
};
use pelham_types::{AccountId, IdElement, Outcome};
use tokio::time::sleep;

use crate::{
    examples::{PACS008, replace_element},
    fixture::{CREDITOR, DEBTOR, Fixture, OPENING_BALANCE, build_submission},
    memory::{MAX_READ_LAG, Options, Session},
    requests::{Credit, EUR, Return, Transaction, summarize_status},
};

/// Submits `transfer` in `mode`, with a timeout that outlasts the test, and returns its first entry.
pub fn open_payment(fixture: &Fixture, transfer: Transfer, mode: Mode) -> CertifiedEntry {
    let mut transfer = transfer.with_mode(mode, NonZeroU32::new(3_600_000).unwrap());
    transfer.start_timeout(fixture.access_chain(|chain| chain.get_header().time_ms));
    let first = submit_transfer(fixture, DEBTOR, transfer);
    assert!(!first.get_outcome().is_final(), "{first:?}");
    first
}

pub fn submit_transfer(fixture: &Fixture, member: AccountId, transfer: Transfer) -> CertifiedEntry {
    let result =
        fixture.run_session(member, async |session| session.submit_transfer(transfer).await);
    result.get_entry().unwrap().clone()
}

/// Executes `request` after its bundle's expiry time, as a halt of the network does.
fn expire_request(fixture: &Fixture, member: AccountId, request: Transfer) {
    let entry = submit_transfer(fixture, member, Transfer { expires_at_ms: Some(0), ..request });
    assert_eq!(entry.get_outcome(), Outcome::Expired);
}

fn get_outcome(result: TransferResult) -> Option<Outcome> {
    result.get_entry().map(CertifiedEntry::get_outcome)
}

#[test]
fn a_queued_payment_is_cancelled_after_an_expired_cancellation() {
    let fixture = Fixture::new(IdElement::Uetr);
    let transfer = Transfer::new(CREDITOR, EUR, OPENING_BALANCE + 1);
    let first = open_payment(&fixture, transfer, Mode::Queued { is_urgent: false });
    expire_request(&fixture, DEBTOR, Transfer::new_cancellation(&first));
    for _ in 0..2 {
        let cancel = async |session: &_| cancel_payment(session, first.clone()).await;
        assert_eq!(get_outcome(fixture.run_session(DEBTOR, cancel)), Some(Outcome::Cancelled));
    }
    let expected = [Outcome::Queued, Outcome::Expired, Outcome::Recorded, Outcome::Cancelled];
    assert_eq!(fixture.list_outcomes(DEBTOR), expected);
}

#[test]
fn a_reservation_is_accepted_after_an_expired_rejection() {
    let fixture = Fixture::new(IdElement::Uetr);
    let first = open_payment(&fixture, Transfer::new(CREDITOR, EUR, 100), Mode::TwoPhase);
    expire_request(&fixture, CREDITOR, Transfer::new_answer(&first, "AC04".parse().ok()));
    let accept = async |session: &_| answer_payment(session, first.clone(), None).await;
    assert_eq!(get_outcome(fixture.run_session(CREDITOR, accept)), Some(Outcome::Settled));
    assert_eq!(fixture.get_net_paid_amount(), 100);
}

#[test]
fn another_process_returns_a_payment_right_after_its_acceptance() {
    let mut settled_count = 0;
    for seed in 0..200 {
        let fixture = Fixture::with_options(Options { seed, ..Options::default() });
        fixture.register_members([IdElement::Uetr; 2]);
        let credit = Credit::new(1);
        let uetr = credit.uetr.unwrap().to_string();
        let transfer = Transaction::from(credit).build_plain_transfer(DEBTOR, &uetr);
        let first = open_payment(&fixture, transfer, Mode::TwoPhase);
        let wait_until_settled = async {
            while fixture.get_net_paid_amount() == 0 {
                sleep(Duration::from_millis(1)).await;
            }
        };
        fixture.run_session(CREDITOR, async |session| {
            sleep(MAX_READ_LAG).await;
            let acceptance = session.submit_transfer(Transfer::new_answer(&first, None));
            select(pin!(acceptance), pin!(wait_until_settled)).await;
        });
        fixture.access_chain(|chain| chain.has_faults = true);
        let original = Credit::new(1).to_original();
        let item =
            Return { message_id: 1, return_id: Some(1), original, creditor: DEBTOR, amount: 1 };
        let status = &fixture.execute_request(CREDITOR, &build_submission(item))[0];
        let code = summarize_status(status);
        assert!(["ACSC", "PDNG"].contains(&&*code), "seed {seed}: {status:?}");
        settled_count += usize::from(code == "ACSC");
    }
    assert!(settled_count > 100, "only {settled_count} returns have settled");
}

/// The bank has seen each entry through another connector, whose validators are ahead.
#[test]
fn a_process_with_stale_reads_answers_cancels_and_returns_a_payment() {
    fn run_stale_session<T>(
        fixture: &Fixture,
        member: AccountId,
        task: impl AsyncFnOnce(&Session) -> T,
    ) -> T {
        fixture.run_session(member, async |session| {
            session.has_stale_reads.store(true, Ordering::Relaxed);
            task(session).await
        })
    }
    let fixture = Fixture::new(IdElement::Uetr);
    let first = open_payment(&fixture, Transfer::new(CREDITOR, EUR, 100), Mode::TwoPhase);
    let answers = [Answer { debtor: DEBTOR, id: first.get_payment_key().1, reason_code: None }];
    let results =
        run_stale_session(&fixture, CREDITOR, async |x| submit_answers(x, &answers, false).await);
    assert_eq!(fixture.get_net_paid_amount(), 100, "{results:?}");

    let transfer = Transfer::new(CREDITOR, EUR, OPENING_BALANCE + 1);
    let (_, id) =
        open_payment(&fixture, transfer, Mode::Queued { is_urgent: false }).get_payment_key();
    let queued = run_stale_session(&fixture, DEBTOR, async |x| find_payment(x, DEBTOR, id).await);
    assert!(queued.unwrap().is_some());

    fixture.settle_transaction(DEBTOR, Credit::new(1));
    let original = Credit::new(1).to_original();
    let request = build_submission(Return {
        message_id: 1,
        return_id: Some(1),
        original,
        creditor: DEBTOR,
        amount: 1,
    });
    let statuses =
        run_stale_session(&fixture, CREDITOR, async |x| request.execute_request(x).await);
    assert_eq!(summarize_status(&statuses[0]), "ACSC");
}

/// The creditor would credit its customer with the reserved amount, which then returns to the debtor.
#[test]
fn an_answer_never_gets_the_status_of_another_payment_that_a_reservations_payload_names() {
    let rejection = include_str!("../../../../examples/messages/pacs002.xml");
    let acceptance = replace_element(&rejection.replace("RJCT", "ACCP"), "StsRsnInf", "");
    let fixture = Fixture::new(IdElement::Uetr);
    fixture.settle_message(DEBTOR, &PACS008.replace("125.50", "0.01"));
    let transfer = Transfer::new(CREDITOR, EUR, 12_550).with_payload(PACS008);
    let first = open_payment(&fixture, transfer, Mode::TwoPhase);
    fixture.assert_statuses(CREDITOR, [(acceptance.clone(), "PDNG")]);
    assert_eq!(fixture.get_net_paid_amount(), 1);

    // The location selects the reservation, whatever its payload states.
    let location = format_ledger_reference(first.get_cursor());
    let acceptance =
        acceptance.replace("</TxSts>", &format!("</TxSts><ClrSysRef>{location}</ClrSysRef>"));
    let acceptance = replace_element(&acceptance, "OrgnlEndToEndId", "");
    fixture.assert_statuses(CREDITOR, [(replace_element(&acceptance, "OrgnlUETR", ""), "ACSC")]);
    assert_eq!(fixture.get_net_paid_amount(), 12_551);
}

#[test]
fn a_retry_never_reports_a_settled_payment_as_open() {
    let fixture = Fixture::new(IdElement::Uetr);
    let transfer = Transfer::new(CREDITOR, EUR, 100);
    let first = open_payment(&fixture, transfer, Mode::TwoPhase);
    let first = fixture
        .access_chain(|chain| chain.find_entry_at(first.get_cursor()).unwrap().certified.clone());
    let finish_retry = || {
        let result = TransferResult::Open(first.clone());
        get_outcome(fixture.run_session(DEBTOR, async |x| finish_open_payment(x, result).await))
    };
    assert_eq!(finish_retry(), Some(Outcome::Reserved));
    fixture.run_session(CREDITOR, async |session| {
        answer_payment(session, first.clone(), None).await;
        sleep(2 * MAX_READ_LAG).await;
    });
    fixture.access_chain(|chain| chain.has_faults = true);
    let outcomes = Vec::from_iter((0..500).map(|_| finish_retry()));
    assert!(!outcomes.contains(&Some(Outcome::Reserved)));
    assert!(outcomes.contains(&Some(Outcome::Settled)) && outcomes.contains(&None));
}
