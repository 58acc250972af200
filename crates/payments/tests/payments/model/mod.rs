//! A seeded property test of concurrent requests under faults. `checker` has the properties.
//!
//! `PELHAM_PAYMENT_SEEDS="FIRST COUNT"` selects other seeds, and runs them on all cores.

mod checker;
mod generator;
mod history;
mod moves;
mod simulation;

use std::{collections::BTreeSet, env, ops::Range, thread};

use self::{
    checker::{Property, Violation},
    history::History,
    simulation::simulate_seed,
};
use crate::memory::PlantedBug;

const DEFAULT_SEED_COUNT: u64 = 3000;
/// Each planted bug must be found within this many seeds.
const MAX_DETECTION_SEED_COUNT: u64 = 1000;

fn find_violations(seed: u64, planted_bug: Option<PlantedBug>) -> (History, Vec<Violation>) {
    let history = simulate_seed(seed, planted_bug);
    let violations = checker::check_history(&history);
    (history, violations)
}

/// Returns the seeds and the number of threads.
fn select_seeds() -> (Range<u64>, usize) {
    let Ok(text) = env::var("PELHAM_PAYMENT_SEEDS") else { return (0..DEFAULT_SEED_COUNT, 1) };
    let numbers = Vec::from_iter(text.split(' ').map(|word| word.parse::<u64>().ok()));
    let [Some(first), Some(count)] = numbers[..] else {
        panic!("PELHAM_PAYMENT_SEEDS is {text:?}; expected \"FIRST COUNT\"")
    };
    (first..first + count, thread::available_parallelism().unwrap().get())
}

/// Returns the selected seeds for which `is_failed` holds.
fn list_failed_seeds(is_failed: fn(&u64) -> bool) -> BTreeSet<u64> {
    let (seeds, thread_count) = select_seeds();
    thread::scope(|scope| {
        let threads = Vec::from_iter((0..thread_count).map(|index| {
            let seeds = seeds.clone().skip(index).step_by(thread_count);
            scope.spawn(move || Vec::from_iter(seeds.filter(is_failed)))
        }));
        threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect()
    })
}

#[test]
fn repeated_orders_keep_their_results_while_their_banks_move() {
    let failed_seeds = list_failed_seeds(|seed| moves::find_violation(*seed).is_some());
    let violation = failed_seeds.first().and_then(|seed| moves::find_violation(*seed));
    assert!(violation.is_none(), "{} seeds failed; {}", failed_seeds.len(), violation.unwrap());
}

#[test]
fn concurrent_requests_keep_every_property() {
    let failed_seeds = list_failed_seeds(|seed| !find_violations(*seed, None).1.is_empty());
    let Some(&first_seed) = failed_seeds.first() else { return };
    println!("{}", simulate_seed(first_seed, None));
    for &seed in failed_seeds.iter().take(40) {
        println!("seed {seed}: {:?}", find_violations(seed, None).1[0]);
    }
    panic!(
        "{} seeds failed; replay one with PELHAM_PAYMENT_SEEDS=\"{first_seed} 1\"",
        failed_seeds.len()
    );
}

/// A key is lost between two reads of one old payload.
#[test]
fn a_status_request_keeps_its_answer_across_a_concurrent_key_loss() {
    let violations = find_violations(1_799_557_597_549, None).1;
    assert!(violations.is_empty(), "{violations:?}");
}

#[test]
fn a_seed_gives_the_same_history_twice() {
    let format_history = |seed| simulate_seed(seed, None).to_string();
    for seed in 0..20 {
        assert_eq!(format_history(seed), format_history(seed));
        assert_ne!(format_history(seed), format_history(seed + 1));
    }
}

#[test]
fn each_planted_bug_violates_its_properties() {
    use {PlantedBug::*, Property::*};
    for (bug, property) in [
        (NonAtomicGroups, NoRepeatedReference),
        (NonAtomicGroups, ReturnsWithinOriginal),
        (KeysOnRejection, JustifiedRejection),
        (NoDuplicateClose, FinalAnswer),
        (AnswerFromKey, FinalAnswer),
        (AnswerFromKey, RejectedNeverSettles),
        (NoValueComparison, BalancesFollowAnswers),
        (NoFingerprintComparison, AnswerFollowsEntry),
        (NoReferenceComparison, AnswerFollowsEntry),
        (NoSlots, ReturnsWithinOriginal),
        (NoSlotAmounts, ReturnsWithinOriginal),
        (PartialSoleReturn, NoRepeatedReference),
        (NoLegacyReturns, NoRepeatedReference),
    ] {
        let is_violated = |seed: &u64| {
            find_violations(*seed, Some(bug)).1.iter().any(|item| item.property == property)
        };
        let seed = (0..MAX_DETECTION_SEED_COUNT).find(is_violated);
        println!("{bug:?} violates {property:?} with seed {seed:?}");
        assert!(seed.is_some(), "{bug:?} never violates {property:?}");
    }
}

/// A workload that no longer reaches an answer would satisfy every property about it.
#[test]
fn the_workload_reaches_every_kind_of_answer() {
    let histories = (0..300).map(|seed| simulate_seed(seed, None));
    let summaries = BTreeSet::from_iter(histories.flat_map(|history| history.summarize_answers()));
    let common_codes = ["ACSC", "PDNG", "RJCT AB03", "RJCT AM04", "RJCT AM05"];
    for (kind, codes) in [
        (
            "credit",
            &[
                "PDNG ORIGINAL-ACSC unverified",
                "RJCT AM05 ORIGINAL-ACSC",
                "RJCT CH21 ORIGINAL-ACSC",
                "RJCT TM01",
            ][..],
        ),
        (
            "return",
            &["PDNG ORIGINAL-ACSC unverified", "RJCT AM05 ORIGINAL-ACSC", "RJCT AM09", "RJCT AG09"],
        ),
        ("row", &["PDNG unverified"]),
        ("query", &["RJCT AM05 ORIGINAL-ACSC", "RJCT AM09"]),
        ("id", &[]),
    ] {
        for code in common_codes.iter().chain(codes) {
            assert!(summaries.contains(&format!("{kind} {code}")), "no {kind} gets {code}");
        }
    }
}
