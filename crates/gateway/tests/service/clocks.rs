//! The time from which a transfer's lifetime counts, and its submission time, while the ledger is halted.

use std::{
    num::NonZeroU32,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::{Duration, UNIX_EPOCH},
};

use pelham_client::{Cursor, Mode, Transfer, get_unix_time_ms};
use pelham_execution::testing::EUR;
use pelham_types::{
    AccountId, Action, Bundle, Kind, Link, LinkLeg, Outcome, ProposedAction,
    client_protocol::ServerMessage,
};

use crate::{
    client_submission::advance_ledger_time,
    fixture::{Fixture, wait_until},
    groups::{split_result, start_funded},
};

const HOUR_MS: u64 = 3_600_000;

/// Returns the lifetime of a transfer by the local clock, if the newest header agrees with that
/// clock, and most validators or only the bank's own are an hour ahead of it, in at most
/// `max_ahead_count` answers.
async fn measure_lifetime_ms(is_majority_ahead: bool, max_ahead_count: usize) -> u64 {
    let fixture = Fixture::start().await;
    advance_ledger_time(&fixture, 0);
    *fixture.mutates_majority.lock() = is_majority_ahead;
    let answer_count = AtomicUsize::new(0);
    fixture.set_mutation(move |message| {
        if let ServerMessage::Clock { time_ms } = message
            && answer_count.fetch_add(1, Ordering::Relaxed) < max_ahead_count
        {
            *time_ms += HOUR_MS;
        }
    });
    let client = fixture.create_client(AccountId(0));
    let _pending = client.submit(Transfer::new(AccountId(3), EUR, 1)).await.unwrap();
    wait_until(|| !fixture.sink.bundles.lock().is_empty()).await;
    let expires_at_ms = fixture.sink.bundles.lock()[0].bundle.expires_at_ms;
    expires_at_ms - UNIX_EPOCH.elapsed().unwrap().as_millis() as u64
}

#[tokio::test]
async fn a_transfer_outlives_the_jump_of_a_halted_ledger_to_the_validators_clocks() {
    assert!(measure_lifetime_ms(true, usize::MAX).await > HOUR_MS);
}

#[tokio::test]
async fn one_validators_clock_does_not_extend_a_lifetime() {
    assert!(measure_lifetime_ms(false, usize::MAX).await < HOUR_MS);
}

#[tokio::test]
async fn f_plus_k_clocks_do_not_extend_a_lifetime() {
    assert!(measure_lifetime_ms(true, 2).await < HOUR_MS);
}

/// Returns whether a transfer expires whose deadline is `lifetime_ms` ahead of the local clock, if
/// the ledger's time is far behind, and the clocks of most validators or only the bank's own are
/// `offset_ms` ahead of the local one.
async fn is_expired(lifetime_ms: i64, is_majority: bool, offset_ms: i64) -> bool {
    let fixture = Fixture::start_with_blocks().await;
    *fixture.mutates_majority.lock() = is_majority;
    fixture.set_mutation(move |message| {
        if let ServerMessage::Clock { time_ms } = message {
            *time_ms = time_ms.saturating_add_signed(offset_ms);
        }
    });
    let now_ms = UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    let expires_at_ms = now_ms.checked_add_signed(lifetime_ms);
    let transfer = Transfer { expires_at_ms, ..Transfer::new(AccountId(3), EUR, 1) };
    let result = fixture.create_client(AccountId(0)).transfer(transfer).await.unwrap();
    split_result(result).1.get_outcome() == Outcome::Expired
}

#[tokio::test]
async fn a_deadline_has_passed_only_by_the_clocks_of_a_quorum() {
    const LIFETIME_MS: i64 = HOUR_MS as i64 / 2;
    for (lifetime_ms, is_majority, offset_ms, expected, case) in [
        (-LIFETIME_MS, false, 0, true, "all clocks are right"),
        (-LIFETIME_MS, true, -2 * LIFETIME_MS, false, "the local clock is fast"),
        (LIFETIME_MS, true, 2 * LIFETIME_MS, true, "the local clock is slow"),
        (LIFETIME_MS, false, 2 * LIFETIME_MS, false, "one validator is fast"),
        (-LIFETIME_MS, false, -2 * LIFETIME_MS, true, "one validator is slow"),
    ] {
        assert_eq!(is_expired(lifetime_ms, is_majority, offset_ms).await, expected, "{case}");
    }
}

/// Returns a funded fixture whose ledger time is far behind, and in which the clocks of most validators
/// or only the bank's own are `offset_ms` ahead of the local one. It executes no bundles yet.
async fn start_with_clock_offset(is_majority: bool, offset_ms: i64) -> Arc<Fixture> {
    let fixture = start_funded(AccountId(2)).await;
    *fixture.mutates_majority.lock() = is_majority;
    fixture.set_mutation(move |message| {
        if let ServerMessage::Clock { time_ms } = message {
            *time_ms = time_ms.saturating_add_signed(offset_ms);
        }
    });
    fixture
}

fn build_payment(expires_at_ms: Option<u64>, mode: Mode, timeout_ms: u32) -> Transfer {
    let transfer = Transfer { expires_at_ms, ..Transfer::new(AccountId(3), EUR, 1) };
    transfer.with_mode(mode, NonZeroU32::new(timeout_ms).unwrap())
}

/// Returns the first bundle that a new client of member 2 signs for `transfer`.
async fn capture_bundle(fixture: &Fixture, transfer: Transfer) -> Bundle {
    fixture.sink.bundles.lock().clear();
    let (client, id) = (fixture.create_client(AccountId(2)), transfer.id);
    let _pending = client.submit(transfer).await.unwrap();
    let find_bundle = || {
        let bundles = fixture.sink.bundles.lock();
        bundles.iter().map(|x| x.bundle.clone()).find(|bundle| bundle.instructions[0].id == id)
    };
    wait_until(|| find_bundle().is_some()).await;
    find_bundle().unwrap()
}

#[tokio::test]
async fn submission_time_is_current_for_every_kind_that_a_deadline_decides() {
    let fixture = start_with_clock_offset(false, 0).await;
    let deadline_ms = get_unix_time_ms() - 20_000;
    let plain = || Transfer::new(AccountId(3), EUR, 1);
    let leg = plain();
    let terms = [
        LinkLeg::from_instruction(AccountId(2), &leg.to_bare_instruction()),
        LinkLeg::from_instruction(AccountId(1), &plain().to_bare_instruction()),
    ];
    let leg_kind = Link::build_reservation_kind(&terms, AccountId(2), leg.id, u64::MAX).unwrap();
    let first_entry = Cursor { height: 1, position: 0 };
    for transfer in [
        plain().with_kind(Kind::QueuedTransfer { deadline_ms, is_urgent: false }),
        plain().with_kind(Kind::Reservation { deadline_ms }),
        plain().with_kind(Kind::Accept { payment_id: leg.id, first_entry }),
        leg.with_kind(leg_kind),
    ] {
        let bundle = capture_bundle(&fixture, transfer.clone()).await;
        assert!(bundle.submitted_at_ms > Some(deadline_ms), "{:?}", transfer.kind);
    }
}

#[tokio::test]
async fn submission_time_of_an_approved_acceptance_is_current() {
    let fixture = start_with_clock_offset(false, 0).await;
    let (deadline_ms, payment) = (get_unix_time_ms() - 20_000, Transfer::new(AccountId(3), EUR, 1));
    let kind =
        Kind::Accept { payment_id: payment.id, first_entry: Cursor { height: 1, position: 0 } };
    let action = ProposedAction {
        reference: "acceptance".into(),
        expires_at_ms: u64::MAX,
        action: Action::Answer(payment.with_kind(kind).to_bare_instruction()),
        approvals: Vec::new(),
    };
    fixture.sink.bundles.lock().clear();
    let client = fixture.create_client(AccountId(2));
    tokio::select! {
        result = client.submit_action(&action) => panic!("no block was executed: {result:?}"),
        () = wait_until(|| !fixture.sink.bundles.lock().is_empty()) => {}
    }
    assert!(fixture.sink.bundles.lock()[0].bundle.submitted_at_ms > Some(deadline_ms));
}

#[tokio::test]
async fn timeout_counts_from_the_clocks_of_a_quorum() {
    const TIMEOUT_MS: u32 = 5000;
    for (is_majority, offset_ms, case) in [
        (true, -(HOUR_MS as i64), "the local clock is fast"),
        (true, HOUR_MS as i64, "the local clock is slow"),
        (false, 25_000, "the bank's validator is fast"),
    ] {
        let fixture = start_with_clock_offset(is_majority, offset_ms).await;
        if !is_majority {
            advance_ledger_time(&fixture, 0);
        }
        let get_network_time_ms =
            || get_unix_time_ms().saturating_add_signed(i64::from(is_majority) * offset_ms);
        let start_ms = get_network_time_ms();
        let bundle =
            capture_bundle(&fixture, build_payment(None, Mode::TwoPhase, TIMEOUT_MS)).await;
        let Kind::Reservation { deadline_ms } = bundle.instructions[0].kind else {
            panic!("{bundle:?}")
        };
        // An answer's transit time makes the reading low, by at most the duration of this test.
        let end_ms = get_network_time_ms() + 1000;
        let expected_ms = 2 * start_ms - end_ms..end_ms;
        assert!(expected_ms.contains(&(deadline_ms - u64::from(TIMEOUT_MS))), "{case}");
    }
}

#[tokio::test]
async fn slow_local_clock_and_slow_first_validator_do_not_hide_a_passed_deadline() {
    let fixture = start_with_clock_offset(true, 0).await;
    advance_ledger_time(&fixture, 0);
    // Only the first answer agrees with the local clock.
    let answer_count = AtomicUsize::new(0);
    fixture.set_mutation(move |message| {
        if let ServerMessage::Clock { time_ms } = message
            && answer_count.fetch_add(1, Ordering::Relaxed) > 0
        {
            *time_ms += 25_000;
        }
    });
    let transfer = build_payment(Some(get_unix_time_ms() + 15_000), Mode::Immediate, 1);
    assert!(capture_bundle(&fixture, transfer).await.is_expired_at(0));
}

#[tokio::test]
async fn wait_for_the_validators_clocks_does_not_lengthen_a_timeout() {
    const DELAY: Duration = Duration::from_secs(1);
    // Each request for a clock is answered late, with the time of the answer.
    let fixture = start_with_clock_offset(true, DELAY.as_millis() as i64).await;
    fixture.gateway.set_message_filter(Arc::new(|message| {
        Some(if matches!(message, ServerMessage::Clock { .. }) { DELAY } else { Duration::ZERO })
    }));
    let client = fixture.create_client(AccountId(2));
    let _pending = client.submit(build_payment(None, Mode::TwoPhase, 5000)).await.unwrap();
    let max_deadline_ms = get_unix_time_ms() + 5000 + DELAY.as_millis() as u64 / 2;
    wait_until(|| !fixture.sink.bundles.lock().is_empty()).await;
    let kind = fixture.sink.bundles.lock().last().unwrap().bundle.instructions[0].kind;
    assert!(
        matches!(kind, Kind::Reservation { deadline_ms } if deadline_ms < max_deadline_ms),
        "{kind:?}"
    );
}
