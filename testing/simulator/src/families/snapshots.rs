//! Disk replacements, with power losses during the snapshot download and the backfill.

use pelham_types::{Timing, ValidatorIndex};
use rand::Rng;

use crate::{Fault, Scenario};

/// Each of k validators loses its disk twice, so that some load a snapshot from a peer that is
/// still backfilling.
pub(super) fn add_faults(scenario: &mut Scenario, rng: &mut impl Rng) {
    scenario.timing = Timing::from_round_trip(rng.random_range(1..40));
    scenario.duration_us = scenario.duration_us.max(10_000_000);
    scenario.bundle_interval_us = 10_000;
    scenario.archive_from_us = rng.random::<bool>().then_some(0);
    let (end_us, members) = (scenario.duration_us, scenario.get_members());
    let targets = ValidatorIndex::iter_first(scenario.bounds.silenced_count);
    for target in targets.clone().chain(targets) {
        let mut faults = vec![Fault::Wipe(target), Fault::Start(members)];
        for _ in 0..rng.random_range(0..4) {
            faults.push(Fault::FailNextDownload(target, rng.random_range(0..400)));
        }
        let at_us = rng.random_range(end_us / 3..end_us);
        scenario.faults.extend(faults.into_iter().map(|fault| (at_us, fault)));
    }
    if rng.random_ratio(1, 3) {
        let at_us = rng.random_range(end_us / 2..end_us);
        scenario
            .faults
            .extend([(at_us, Fault::LosePower(members)), (at_us, Fault::Start(members))]);
    }
}
