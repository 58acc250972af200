//! Ledger time under wrong clocks, false readings, halts and resets.

use pelham_adversary::Strategy;
use pelham_simulator::{
    Family, Fault, Impairment, Report, Scenario, Simulation, TimeSample, Violation,
};
use pelham_types::{MemberSet, Timing, ValidatorIndex};

use crate::{SECOND_US, run_scenario, timing::find_highest_latency_us};

const THREE_HOURS_MS: i64 = 3 * 3_600_000;

/// Returns the faults that set the first `count` clocks' offsets at `at_us`.
fn skew_clocks(count: usize, offset_ms: i64, at_us: u64) -> impl Iterator<Item = (u64, Fault)> {
    ValidatorIndex::iter_first(count).map(move |index| (at_us, Fault::SkewClock(index, offset_ms)))
}

/// The simulator has no clock record, so each start is like one after a reboot.
fn reboot_validators(count: usize, at_us: u64) -> [(u64, Fault); 2] {
    let targets = ValidatorIndex::iter_first(count).collect();
    [(at_us, Fault::Kill(targets)), (at_us, Fault::Start(targets))]
}

/// Returns a scenario in which the first `count` of 6 clocks are wrong from `start_us` on.
fn create_clock_scenario(count: usize, offset_ms: i64, start_us: u64) -> Scenario {
    Scenario {
        faults: skew_clocks(count, offset_ms, start_us).collect(),
        is_ledger_time_checked: true,
        ..Scenario::new(0, 6, 10 * SECOND_US).unwrap()
    }
}

/// Returns a scenario in which `count` of 6 validators reboot while all clocks are ahead.
fn create_reboot_scenario(seed: u64, count: usize) -> Scenario {
    let mut scenario = Scenario { seed, ..create_clock_scenario(6, THREE_HOURS_MS, SECOND_US) };
    scenario.faults.extend(reboot_validators(count, 2 * SECOND_US));
    scenario
}

fn list_lags_ms(report: &Report, is_selected: impl Fn(&TimeSample) -> bool) -> Vec<i64> {
    let samples = report.time_samples.iter().filter(|sample| is_selected(sample));
    let lags_ms = Vec::from_iter(samples.map(|sample| sample.lag_ms));
    assert!(!lags_ms.is_empty(), "no header is selected");
    lags_ms
}

#[test]
fn ledger_time_trails_the_clocks_by_under_a_second_under_load() {
    let report = run_scenario(Scenario::new(0, 13, 10 * SECOND_US).unwrap());
    let lags_ms = list_lags_ms(&report, |sample| sample.certified_at_us < 10 * SECOND_US);
    assert!(lags_ms.iter().all(|lag_ms| (0..1000).contains(lag_ms)), "{lags_ms:?}");
}

#[test]
fn idle_rounds_advance_ledger_time_once_a_second_and_delay_no_bundle() {
    for round_trip_ms in [1, 30] {
        let report = run_scenario(Scenario {
            timing: Timing::from_round_trip(round_trip_ms),
            bundle_interval_us: 20_300_000,
            ..Scenario::new(0, 6, 42 * SECOND_US).unwrap()
        });
        let idle_us = 5 * SECOND_US..20 * SECOND_US;
        let lags_ms = list_lags_ms(&report, |sample| idle_us.contains(&sample.certified_at_us));
        assert!((13..=15).contains(&lags_ms.len()), "{round_trip_ms} ms: {lags_ms:?}");
        assert!(lags_ms.iter().all(|lag_ms| *lag_ms < 2500), "{round_trip_ms} ms: {lags_ms:?}");
        assert!(find_highest_latency_us(&report, idle_us.end..u64::MAX) < SECOND_US / 2);
    }
}

#[test]
fn byzantine_and_wrong_clocks_together_neither_advance_nor_stop_ledger_time() {
    for (seed, family) in (0..4).zip([Family::FastClocks, Family::SlowClocks].into_iter().cycle()) {
        let scenario = Scenario::new(seed, 13, 20 * SECOND_US).unwrap().with_faults(family);
        let report = run_scenario(Scenario { strategy: Some(Strategy::FalseClocks), ..scenario });
        let lags_ms = list_lags_ms(&report, |sample| sample.entry_count > 0);
        assert!(lags_ms.iter().all(|lag_ms| (0..2000).contains(lag_ms)), "{seed}: {lags_ms:?}");
    }
}

#[test]
fn ledger_time_ignores_a_step_of_any_number_of_clocks() {
    for (count, offset_ms) in [4, 6].into_iter().flat_map(|x| [(x, 1), (x, -1)]) {
        let scenario = create_clock_scenario(count, offset_ms * THREE_HOURS_MS, SECOND_US);
        run_scenario(Scenario { duration_us: 20 * SECOND_US, ..scenario });
    }
}

#[test]
fn idle_network_continues_after_clocks_step_back() {
    let scenario = create_clock_scenario(3, -THREE_HOURS_MS, 2_900_000);
    let report = run_scenario(Scenario { bundle_interval_us: 4 * SECOND_US, ..scenario });
    assert!(find_highest_latency_us(&report, 0..u64::MAX) < SECOND_US);
}

#[test]
fn only_more_than_f_plus_k_reboots_during_a_clock_step_move_ledger_time() {
    for seed in 0..4 {
        run_scenario(create_reboot_scenario(seed, 2));
        let result = Simulation::new(create_reboot_scenario(seed, 3)).run();
        assert!(matches!(result, Err(Violation::WrongLedgerTime(..))), "seed {seed}");
    }
}

#[test]
fn reboots_with_fast_clocks_do_not_move_the_time_of_a_running_ledger() {
    for seed in 0..4 {
        let scenario = create_clock_scenario(6, THREE_HOURS_MS, SECOND_US);
        let mut scenario = Scenario { seed, duration_us: 16 * SECOND_US, ..scenario };
        for index in ValidatorIndex::iter_first(6) {
            let (targets, at_us) =
                ([index].into_iter().collect(), (2 + 2 * u64::from(index.0)) * SECOND_US);
            scenario
                .faults
                .extend([(at_us, Fault::LosePower(targets)), (at_us, Fault::Start(targets))]);
        }
        let lags_ms = list_lags_ms(&run_scenario(scenario), |sample| sample.entry_count > 0);
        assert!(lags_ms.iter().all(|lag_ms| (0..5000).contains(lag_ms)), "{seed}: {lags_ms:?}");
    }
}

#[test]
fn reboots_during_slow_rounds_leave_no_lag_of_ledger_time() {
    for seed in 0..4 {
        let mut scenario = Scenario::new(seed, 6, 170 * SECOND_US).unwrap();
        (scenario.bundle_interval_us, scenario.is_latency_checked) = (SECOND_US / 2, false);
        for (at_us, delay_us) in [(SECOND_US, 2 * SECOND_US), (150 * SECOND_US, 0)] {
            let fault = Fault::Impair(scenario.get_members(), Impairment::SyncDelay(delay_us));
            scenario.faults.push((at_us, fault));
        }
        for index in ValidatorIndex::iter_first(6) {
            let (targets, at_us) =
                ([index].into_iter().collect(), (10 + 20 * u64::from(index.0)) * SECOND_US);
            scenario
                .faults
                .extend([(at_us, Fault::LosePower(targets)), (at_us, Fault::Start(targets))]);
        }
        let lags_ms =
            list_lags_ms(&run_scenario(scenario), |x| x.certified_at_us > 165 * SECOND_US);
        assert!(lags_ms.iter().all(|lag_ms| (0..3000).contains(lag_ms)), "{seed}: {lags_ms:?}");
    }
}

#[test]
fn ledger_time_advances_after_all_validators_reboot_with_slow_clocks() {
    for seed in 0..4 {
        let mut scenario = Scenario::new(seed, 6, 20 * SECOND_US).unwrap();
        scenario.faults.extend(skew_clocks(6, -THREE_HOURS_MS, SECOND_US));
        scenario.faults.extend(reboot_validators(6, 2 * SECOND_US));
        let lags_ms = list_lags_ms(&run_scenario(scenario), |sample| sample.entry_count > 0);
        assert!(lags_ms.iter().all(|lag_ms| (0..5000).contains(lag_ms)), "{seed}: {lags_ms:?}");
    }
}

#[test]
fn reset_undoes_a_wrong_time_while_settlement_continues() {
    for (seed, offset_ms) in (0..6).zip([THREE_HOURS_MS, -THREE_HOURS_MS].into_iter().cycle()) {
        let mut scenario = Scenario::new(seed, 6, 16 * SECOND_US).unwrap();
        scenario.strategy = (seed >= 4).then_some(Strategy::FalseClocks);
        scenario.faults.extend(skew_clocks(6, offset_ms, 0));
        scenario.faults.extend(reboot_validators(6, 1));
        scenario.faults.extend(skew_clocks(6, 0, 2 * SECOND_US));
        scenario.faults.push((4 * SECOND_US, Fault::ResetLedgerTime));
        scenario.faults.extend(reboot_validators(3, 10 * SECOND_US));
        scenario.faults.extend(reboot_validators(6, 13 * SECOND_US));
        let report = run_scenario(scenario);
        let before_ms = list_lags_ms(&report, |sample| sample.certified_at_us < 4 * SECOND_US);
        assert!(before_ms.iter().all(|lag_ms| lag_ms.abs() > THREE_HOURS_MS / 2), "seed {seed}");
        let after_ms = list_lags_ms(&report, |sample| sample.certified_at_us > 8 * SECOND_US);
        assert!(after_ms.iter().all(|lag_ms| (0..5000).contains(lag_ms)), "{seed}: {after_ms:?}");
        assert!(find_highest_latency_us(&report, 0..u64::MAX) < 4 * SECOND_US, "seed {seed}");
    }
}

/// A block that was proposed before the halt keeps its time, and so may its uncertified parent.
#[test]
fn blocks_proposed_after_a_halt_have_no_entries_until_ledger_time_is_current() {
    for seed in 0..8 {
        let mut scenario = Scenario::new(seed, 6, 16 * SECOND_US).unwrap();
        let targets: MemberSet = ValidatorIndex::iter_first(3).collect();
        let faults = match seed % 2 {
            0 => [Fault::Pause(targets), Fault::Resume(targets)],
            _ => [Fault::Kill(targets), Fault::Start(targets)],
        };
        scenario
            .faults
            .extend([2 * SECOND_US + 10_000 * seed, 12 * SECOND_US].into_iter().zip(faults));
        if seed >= 4 {
            // This validator is many rounds behind when the network halts.
            scenario
                .faults
                .push((SECOND_US, Fault::Kill([ValidatorIndex(0)].into_iter().collect())));
            scenario
                .faults
                .push((12 * SECOND_US, Fault::Start([ValidatorIndex(0)].into_iter().collect())));
        }
        let report = run_scenario(scenario);
        let lags_ms = list_lags_ms(&report, |sample| sample.entry_count > 0);
        let late_count = lags_ms.iter().filter(|lag_ms| **lag_ms > 5000).count();
        assert!(late_count <= 2, "seed {seed}: {late_count} blocks with entries have an old time");
    }
}

/// Returns the greatest lag of a block with entries, if 3 of 6 validators pause for 10 s under load.
fn find_highest_lag_in_a_halt_ms(seed: u64) -> i64 {
    let mut scenario = Scenario::new(seed, 6, 16 * SECOND_US).unwrap();
    let targets: MemberSet = ValidatorIndex::iter_first(3).collect();
    scenario.faults.push((2 * SECOND_US + 10_000 * seed, Fault::Pause(targets)));
    scenario.faults.push((12 * SECOND_US, Fault::Resume(targets)));
    list_lags_ms(&run_scenario(scenario), |sample| sample.entry_count > 0)
        .into_iter()
        .max()
        .unwrap()
}

#[test]
#[should_panic(expected = "a payment was certified with the time from before the halt")]
fn known_issue_block_proposed_before_a_halt_is_certified_after_its_deadlines() {
    let lag_ms = (0..8).map(find_highest_lag_in_a_halt_ms).max().unwrap();
    assert!(lag_ms < 3000, "a payment was certified with the time from before the halt");
}

#[test]
#[should_panic(expected = "WrongLedgerTime")]
fn known_issue_reboots_with_fast_clocks_in_a_halt_move_ledger_time() {
    Simulation::new(create_reboot_scenario(0, 6)).run().map(drop).unwrap();
}

#[test]
#[should_panic(expected = "ledger time omits the outage")]
fn known_issue_ledger_time_omits_an_outage_after_which_all_clocks_are_slow() {
    let mut scenario = Scenario::new(0, 6, 20 * SECOND_US).unwrap();
    let targets: MemberSet = ValidatorIndex::iter_first(6).collect();
    scenario.faults.extend(skew_clocks(6, -THREE_HOURS_MS, SECOND_US));
    scenario.faults.push((2 * SECOND_US, Fault::LosePower(targets)));
    scenario.faults.push((12 * SECOND_US, Fault::Start(targets)));
    let lags_ms = list_lags_ms(&run_scenario(scenario), |x| x.certified_at_us > 18 * SECOND_US);
    assert!(lags_ms.iter().all(|lag_ms| *lag_ms < 5000), "ledger time omits the outage");
}
