//! A control that was sent earlier never undoes a later one.

use std::time::Duration;

use pelham_payments::{OperationResult, set_control, set_control_with_id};
use pelham_types::{Control, Instruction, Kind, Outcome, TransferId};
use tokio::time::{Instant, sleep, timeout};

use crate::{
    fixture::{DEBTOR, Fixture},
    memory::{MAX_COPY_DELAY, Options},
};

fn build_sign_off(is_signed_off: bool) -> Instruction {
    Instruction::new_control(TransferId::now_v7(), Control::SignOff { is_signed_off })
}

fn set_sign_off(fixture: &Fixture, is_signed_off: bool, delay: Duration) -> OperationResult {
    fixture.run_session(DEBTOR, async |session| {
        let arrived_at = Instant::now() - delay;
        set_control(session, build_sign_off(is_signed_off), arrived_at..=arrived_at).await
    })
}

fn is_signed_off(fixture: &Fixture) -> bool {
    fixture.access_chain(|chain| {
        let mut entries = chain.get_entries().iter().map(|stored| stored.get_entry());
        let last = entries.rfind(|entry| entry.outcome == Outcome::Recorded).unwrap();
        last.instruction.kind
            == Kind::SetControl { control: Control::SignOff { is_signed_off: true } }
    })
}

/// Lets `duration` pass, and then certifies a block.
fn advance_time(fixture: &Fixture, duration: Duration) {
    fixture.run_session(DEBTOR, async |_| sleep(duration).await);
    fixture.access_chain(|chain| chain.fund_member(DEBTOR, 1));
}

#[test]
fn a_late_copy_of_an_abandoned_control_has_no_effect_also_across_a_period() {
    for seed in 0..200 {
        let fixture = Fixture::with_options(Options { seed, ..Options::default() });
        advance_time(&fixture, Duration::from_millis(600_000 - 2 * seed));
        fixture.access_chain(|chain| chain.has_faults = true);
        fixture.run_session(DEBTOR, async |session| {
            let request =
                set_control(session, build_sign_off(false), Instant::now()..=Instant::now());
            timeout(Duration::from_millis(80), request).await.ok();
        });
        fixture.access_chain(|chain| chain.has_faults = false);
        for value in [false, true] {
            set_sign_off(&fixture, value, Duration::ZERO);
            assert_eq!(is_signed_off(&fixture), value, "seed {seed}");
        }
        advance_time(&fixture, 2 * MAX_COPY_DELAY);
        assert!(is_signed_off(&fixture), "seed {seed}");
    }
}

#[test]
fn a_control_that_a_halt_delays_follows_each_earlier_one() {
    let fixture = Fixture::with_options(Options::default());
    advance_time(&fixture, Duration::from_secs(10));
    set_sign_off(&fixture, true, Duration::ZERO);
    let halt_duration = Duration::from_secs(3);
    fixture.run_session(DEBTOR, async |_| sleep(halt_duration).await);
    let result = set_sign_off(&fixture, false, halt_duration);
    assert!(!is_signed_off(&fixture), "{result:?}");
}

#[test]
fn a_delayed_control_applies_only_if_no_other_has_followed_its_arrival() {
    let (fixture, second) = (Fixture::with_options(Options::default()), Duration::from_secs(1));
    advance_time(&fixture, 10 * second);
    set_sign_off(&fixture, true, Duration::ZERO);
    advance_time(&fixture, 3 * second);
    assert!(matches!(set_sign_off(&fixture, false, 5 * second), OperationResult::Refusal(_)));
    assert!(matches!(set_sign_off(&fixture, true, 5 * second), OperationResult::Outcome(_)));
    assert!(is_signed_off(&fixture));
    set_sign_off(&fixture, false, 2 * second);
    assert!(!is_signed_off(&fixture));
}

#[test]
fn a_control_from_a_paused_process_undoes_none_that_may_have_arrived_later() {
    for [first_pause_s, second_pause_s] in [[5, 3], [5, 5], [3, 5]] {
        let fixture = Fixture::with_options(Options::default());
        advance_time(&fixture, Duration::from_secs(10));
        let set_after_pause = |is_signed_off, pause_s| {
            fixture.run_session(DEBTOR, async |session| {
                let arrival = Instant::now() - Duration::from_secs(pause_s)..=Instant::now();
                set_control(session, build_sign_off(is_signed_off), arrival).await
            })
        };
        assert!(matches!(set_after_pause(true, first_pause_s), OperationResult::Outcome(_)));
        assert!(matches!(set_after_pause(false, second_pause_s), OperationResult::Refusal(_)));
        assert!(is_signed_off(&fixture));
        set_sign_off(&fixture, false, Duration::ZERO);
        assert!(!is_signed_off(&fixture));
    }
}

#[test]
fn a_delayed_control_with_an_id_is_refused_after_a_later_change_of_its_value() {
    let fixture = Fixture::with_options(Options::default());
    advance_time(&fixture, Duration::from_secs(10));
    set_sign_off(&fixture, true, Duration::ZERO);
    advance_time(&fixture, Duration::from_secs(5));
    for (value, delay_s, is_refused) in [(false, 8, true), (true, 8, false), (false, 2, false)] {
        let instruction = build_sign_off(value);
        let result = fixture.run_session(DEBTOR, async |session| {
            let arrived_at = Instant::now() - Duration::from_secs(delay_s);
            set_control_with_id(session, instruction, arrived_at..=arrived_at, u64::MAX).await
        });
        let has_entry = fixture.access_chain(|x| x.find_entry(DEBTOR, instruction.id).is_some());
        assert_eq!(matches!(result, OperationResult::Refusal(_)), is_refused, "{result:?}");
        assert_eq!((has_entry, is_signed_off(&fixture)), (!is_refused, value || is_refused));
    }
}

/// The request is paused after each possible step, at times around the end of a period and of its overlap.
#[test]
fn a_paused_control_with_an_id_undoes_no_later_change() {
    for seed in 0..600 {
        let fixture = Fixture::with_options(Options { seed, ..Options::default() });
        advance_time(&fixture, Duration::from_millis(600_000 - [0, 60, 5000][seed as usize % 3]));
        let pause = Duration::from_secs([2, 59, 70, 700][seed as usize % 4]);
        fixture.run_session(DEBTOR, async |session| {
            let arrival = Instant::now()..=Instant::now();
            let request = set_control_with_id(session, build_sign_off(false), arrival, u64::MAX);
            let mut request = Box::pin(request);
            let result = timeout(Duration::from_millis(seed / 2), &mut request).await;
            sleep(pause).await;
            fixture.access_chain(|chain| chain.fund_member(DEBTOR, 1));
            set_control(session, build_sign_off(true), Instant::now()..=Instant::now()).await;
            if result.is_err() {
                request.await;
            }
        });
        advance_time(&fixture, 2 * MAX_COPY_DELAY);
        assert!(is_signed_off(&fixture), "seed {seed}");
    }
}

#[test]
fn the_retry_of_an_interrupted_control_with_an_id_applies() {
    for seed in 0..200 {
        let fixture = Fixture::with_options(Options { seed, ..Options::default() });
        advance_time(&fixture, Duration::from_millis(600_000 - seed));
        let instruction = build_sign_off(true);
        for timeout_ms in [seed, 60_000] {
            fixture.run_session(DEBTOR, async |session| {
                let arrival = Instant::now()..=Instant::now();
                let request = set_control_with_id(session, instruction, arrival, u64::MAX);
                timeout(Duration::from_millis(timeout_ms), request).await.ok();
            });
        }
        assert!(is_signed_off(&fixture), "seed {seed}");
    }
}

#[test]
fn a_delayed_copy_of_a_control_with_an_id_gets_that_ids_outcome() {
    let fixture = Fixture::with_options(Options::default());
    let instruction = build_sign_off(false);
    let send_copy = |delay| {
        fixture.run_session(DEBTOR, async |session| {
            let arrived_at = Instant::now() - delay;
            set_control_with_id(session, instruction, arrived_at..=arrived_at, u64::MAX).await
        })
    };
    advance_time(&fixture, Duration::from_secs(10));
    send_copy(Duration::ZERO);
    advance_time(&fixture, Duration::from_secs(2));
    set_sign_off(&fixture, true, Duration::ZERO);
    let result = send_copy(Duration::from_secs(8));
    let OperationResult::Outcome(result) = result else { panic!("{result:?}") };
    let entry = result.get_entry().unwrap().get_entry();
    assert_eq!((entry.instruction.id, entry.outcome), (instruction.id, Outcome::Recorded));
    assert!(is_signed_off(&fixture));
}
