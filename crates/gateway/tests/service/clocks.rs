//! The time from which a transfer's lifetime counts, and its submission time, while the ledger is halted.

use std::{
    sync::atomic::{AtomicUsize, Ordering},
    time::UNIX_EPOCH,
};

use pelham_client::Transfer;
use pelham_execution::testing::EUR;
use pelham_types::{AccountId, Outcome, client_protocol::ServerMessage};

use crate::{
    client_submission::advance_ledger_time,
    fixture::{Fixture, wait_until},
    groups::split_result,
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
