//! The attack search, and its worst finds in `attacks/`.

use std::{fs, path::Path, thread};

use clap::ValueEnum;
use pelham_adversary::Strategy;
use pelham_simulator::search::{
    Attack, Measurement, Method, Search, SearchSpace, Testbed, format_schedule,
};
use pelham_types::FaultBounds;

use crate::SECOND_US;

/// One run has 100 bundles, so its p99 is its maximum, which has a geometric tail. One run in this
/// many may be late under the attacks that allow any.
const RUN_COUNT: usize = 48;

fn read_file(name: &str) -> String {
    fs::read_to_string(Path::new(env!("CARGO_MANIFEST_DIR")).join("attacks").join(name)).unwrap()
}

fn read_attack(name: &str) -> Attack {
    serde_json::from_str(&read_file(&format!("{name}.json"))).unwrap()
}

fn create_testbed(bounds: FaultBounds, duration_us: u64) -> Testbed {
    Testbed {
        bounds,
        duration_us,
        has_sites: true,
        packet_bytes: 1400,
        traffic: None,
        cpu_percent: None,
    }
}

/// Returns the seed and the result of each of the [`RUN_COUNT`] runs of group `group_index`.
fn measure_group(
    testbed: Testbed,
    name: &str,
    group_index: usize,
) -> [(u64, Measurement); RUN_COUNT] {
    let measure_run = |seed| {
        let result = testbed.measure_attack(&read_attack(name), seed);
        (seed, result.unwrap_or_else(|error| panic!("{name}, seed {seed}: {error}")))
    };
    let seeds = std::array::from_fn(|index| (group_index * RUN_COUNT + index) as u64);
    thread::scope(|scope| {
        seeds.map(|seed| scope.spawn(move || measure_run(seed))).map(|run| run.join().unwrap())
    })
}

#[test]
fn named_attacks_keep_the_deadline() {
    // A victim of a rotation is free for a fifth of the time.
    let testbed = create_testbed(FaultBounds::new(18, 3, 4).unwrap(), 4 * SECOND_US);
    let is_late = |run: &Measurement| run.get_percentile_ms(100) >= 2000;
    // About one run in 500 is late under `fast-rotation`, so it needs more runs for a stable share.
    for (name, group_count, max_late_count, mean_limit_ms) in [
        ("fast-rotation", 4, 4, 1350),
        ("fast-partial-rotation", 1, 1, 1350),
        ("fast-random", 1, 1, 1350),
        ("fast-sweep", 1, 1, 1350),
        ("small-pool", 1, 1, 1350),
        ("inbound-then-pause", 1, 0, 700),
        ("pause-rotation", 1, 0, 700),
        ("moving-pause-rotation", 1, 0, 700),
    ] {
        let runs =
            Vec::from_iter((0..group_count).flat_map(|index| measure_group(testbed, name, index)));
        let (mut total, mut late_seeds) = (Measurement::default(), Vec::new());
        let maximum_sum_ms: u64 = runs.iter().map(|(_, run)| run.get_percentile_ms(100)).sum();
        let mean_maximum_ms = maximum_sum_ms / runs.len() as u64;
        for (seed, run) in runs {
            late_seeds.extend(is_late(&run).then_some(seed));
            total.merge_runs(run);
        }
        let summary = format!(
            "{name}: {total}, mean maximum {mean_maximum_ms} ms, late seeds {late_seeds:?}"
        );
        println!("{summary}");
        assert!(
            total.get_percentile_ms(99) < 2000 && total.get_percentile_ms(100) < 4000,
            "{summary}"
        );
        assert!(late_seeds.len() <= max_late_count, "{summary}");
        assert!(mean_maximum_ms < mean_limit_ms, "{summary}");
    }
}

/// Each round can fail by chance, so the latency has no bound. With 10 victims among 27 validators,
/// at most 1% of the runs have a late bundle.
#[test]
#[ignore = "takes up to 30 minutes of CPU time"]
fn few_bundles_are_late_under_a_fast_attacker() {
    const GROUP_COUNT: usize = 12;
    let testbed = create_testbed(FaultBounds::new(27, 2, 10).unwrap(), 4 * SECOND_US);
    let runs = (0..GROUP_COUNT)
        .flat_map(|index| measure_group(testbed, "equivocation-with-inbound-loss", index));
    let late_runs = runs.filter(|(_, run)| run.get_percentile_ms(100) >= 2000);
    let late_seeds = Vec::from_iter(late_runs.map(|(seed, _)| seed));
    println!("late seeds: {late_seeds:?}");
    assert!(late_seeds.len() <= GROUP_COUNT * RUN_COUNT / 100, "late seeds: {late_seeds:?}");
}

#[test]
fn committed_schedules_are_those_of_120_validators() {
    let bounds = FaultBounds::from_validator_count(120).unwrap();
    for (name, period_ms) in [
        ("fast-rotation", 11),
        ("fast-partial-rotation", 11),
        ("fast-random", 1002),
        ("fast-sweep", 261),
        ("small-pool", 1200),
    ] {
        let schedule = format_schedule(&read_attack(name).list_moves(bounds, period_ms * 1000, 0));
        assert!(schedule == Some(read_file(&format!("{name}.csv"))), "{name}.csv is outdated");
    }
    let one_way = read_attack("inbound-then-pause").list_moves(bounds, 10_000, 0);
    assert_eq!(format_schedule(&one_way), None);
}

#[test]
fn every_mutation_silences_exactly_k_honest_validators() {
    let (strategies, methods) =
        (Strategy::value_variants().into(), Method::value_variants().into());
    let (space, mut rng) =
        (SearchSpace { strategies, methods, reaction_us: None }, pelham_seed::create_rng());
    let mut attack = space.draw_attack(&mut rng);
    for validator_count in [4, 13, 24, 120].repeat(100) {
        let bounds = FaultBounds::from_validator_count(validator_count).unwrap();
        let honest_count = validator_count - bounds.byzantine_count;
        space.mutate_attack(&mut attack, &mut rng);
        for next in attack.list_moves(bounds, 100_000, 0) {
            assert_eq!(next.victims.len(), bounds.silenced_count, "{attack:?}");
            assert!(next.victims.iter().all(|it| usize::from(it) < honest_count), "{attack:?}");
        }
    }
}

#[test]
fn search_keeps_the_attacks_with_the_highest_latency() {
    let testbed = create_testbed(FaultBounds::from_validator_count(6).unwrap(), 2 * SECOND_US);
    for reaction_us in [None, Some(0)] {
        let (strategies, methods) = (vec![Strategy::Silent], vec![Method::Cut]);
        let space = SearchSpace { strategies, methods, reaction_us };
        let mut search = Search::new(testbed, space, 6, pelham_seed::draw_seed());
        search.run_generation().unwrap();
        let [(attack, first), (_, second)] = search.run_generation().unwrap() else {
            panic!("a third of 6 attacks must survive");
        };
        assert!(first.compute_score_ms() >= second.compute_score_ms(), "{attack:?}");
        assert!(second.compute_score_ms() > 0, "{attack:?}");
    }
}
