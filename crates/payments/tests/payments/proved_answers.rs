//! An answer states only what a certified read has shown, and says which request has moved the money.

use pelham_client::{CertifiedEntry, Mode, Transfer, TransferResult};
use pelham_payments::{
    Answer, Ledger, OperationResult,
    open_payments::finish_open_payment,
    settlement::{get_result_name, is_already_settled},
    submit_answers,
};
use pelham_types::IdElement::Uetr;

use crate::{
    examples::replace_element,
    fixture::{CREDITOR, DEBTOR, Fixture, summarize_report},
    memory::Options,
    open_payments::{open_payment, submit_transfer},
    requests::EUR,
};

const PACS002: &str = include_str!("../../../../examples/messages/pacs002.xml");

fn reserve_payment(fixture: &Fixture) -> CertifiedEntry {
    open_payment(fixture, Transfer::new(CREDITOR, EUR, 100), Mode::TwoPhase)
}

fn build_answer(first: &CertifiedEntry, reason: Option<&str>) -> Answer {
    let (debtor, id) = first.get_payment_key();
    Answer { debtor, id, reason_code: reason.map(|text| text.parse().unwrap()) }
}

fn summarize_answers(fixture: &Fixture, answers: &[Answer]) -> Vec<&'static str> {
    let summarize = |result: &OperationResult| match result {
        OperationResult::Outcome(result) if is_already_settled(result) => "already_settled",
        OperationResult::Outcome(result) => get_result_name(result),
        _ => "not_sent",
    };
    let submit = async |session: &_| submit_answers(session, answers, false).await;
    fixture.run_session(CREDITOR, submit).iter().map(summarize).collect()
}

#[test]
fn the_first_of_two_answers_in_one_request_counts() {
    for seed in 0..20 {
        let fixture = Fixture::with_options(Options { seed, ..Options::default() });
        fixture.register_members([Uetr; 2]);
        let first = reserve_payment(&fixture);
        let answers = [Some("AC04"), None].map(|reason| build_answer(&first, reason));
        assert_eq!(summarize_answers(&fixture, &answers), ["rejected"; 2], "seed {seed}");

        let id = reserve_payment(&fixture).get_payment_key().1;
        let format_answer = |code| {
            let agent = "<InstdAgt><FinInstnId><BICFI>BKAAZZ00</BICFI></FinInstnId></InstdAgt>";
            format!(
                "<TxInfAndSts><OrgnlUETR>{id}</OrgnlUETR><TxSts>{code}</TxSts>{agent}</TxInfAndSts>"
            )
        };
        let message =
            replace_element(PACS002, "TxInfAndSts", &["RJCT", "ACCP"].map(format_answer).concat());
        let report = fixture.submit_message(CREDITOR, &message);
        assert_eq!(summarize_report(&report), "RJCT MS03, RJCT MS03", "seed {seed}");
    }
}

#[test]
fn only_the_answer_that_settles_a_payment_is_no_repeat() {
    let fixture = Fixture::new(Uetr);
    let answers = [build_answer(&reserve_payment(&fixture), None)];
    assert_eq!(summarize_answers(&fixture, &answers), ["settled"]);
    assert_eq!(summarize_answers(&fixture, &answers), ["already_settled"]);
}

#[test]
fn an_answer_never_gets_the_outcome_of_a_payment_that_awaited_none() {
    let fixture = Fixture::new(Uetr);
    let settled = submit_transfer(&fixture, DEBTOR, Transfer::new(CREDITOR, EUR, 100));
    assert_eq!(summarize_answers(&fixture, &[build_answer(&settled, None)]), ["not_sent"]);
}

#[test]
fn a_wait_that_fails_never_reports_an_ended_payment_as_open() {
    let fixture = Fixture::new(Uetr);
    let first = reserve_payment(&fixture);
    assert!(first.is_own());
    let answer = Transfer::new_answer(&first, None);
    fixture.run_session(CREDITOR, async |session| {
        session.submit_transfer(answer).await;
        tokio::time::sleep(2 * crate::memory::MAX_READ_LAG).await;
    });
    fixture.access_chain(|chain| chain.has_faults = true);
    for _ in 0..500 {
        let result = TransferResult::Open(first.clone());
        let result = fixture.run_session(DEBTOR, async |x| finish_open_payment(x, result).await);
        assert!(matches!(get_result_name(&result), "settled" | "unknown"), "{result:?}");
    }
}
