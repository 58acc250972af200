//! Families of scenarios, each drawn from a seed.

mod archive;
mod attacker;
mod chaos;
mod handover;
mod restarts;
mod snapshots;
mod storage;
mod timing;
mod wrong_clocks;

pub(crate) use self::chaos::draw_validator;
use clap::ValueEnum;
use pelham_adversary::Strategy;
use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use crate::{ProposerStrike, Scenario};

/// A kind of fault schedule.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ValueEnum)]
pub enum Family {
    /// Overlapping pauses, partitions, power losses, lost disks and clock skew, beyond k.
    Chaos,
    /// Kills, corrupt files, full disks, failing fsyncs, crashes during repair and slow executors.
    Storage,
    /// k disks are wiped, or restored from a backup without `--recover`.
    Restore,
    /// k validators fall hundreds of rounds behind, twice.
    Outage,
    /// The same k validators are silenced throughout.
    Static,
    /// k newly drawn validators are silenced every 150 ms to 1 s.
    Moving,
    /// Two groups of k are silenced in turn, for 150 ms to 5 s each.
    Alternate,
    /// k of the same k + 1 or more validators are cut off, and each is free for 1 to 50 ms in turn.
    Rotate,
    /// Each of k validators loses its links to another third of the honest ones.
    Partial,
    /// The honest proposer with the lowest tag is paused right after its burst, in every round.
    ProposerPause,
    /// The same proposer is paused in the middle of its burst.
    BurstCut,
    /// k validators are cut off, and the clocks of k others are an hour behind.
    SlowClocks,
    /// k validators are cut off, and the clocks of k others are an hour ahead.
    FastClocks,
    /// Up to 10,000 rounds pass without a finalization, with restarts.
    Stall,
    /// Any validators' fsyncs or links take up to 2 s.
    SlowSteps,
    /// Any validators' clocks step by up to a year in either direction, with restarts.
    ClockSteps,
    /// Any mix of kills, reboots, `--recover`, restores and lost disks, beyond n - q.
    Restarts,
    /// The faults of `storage`, a failing archive, and power loss during migration and moves.
    Archive,
    /// k disks are replaced twice, and lose power while they load a snapshot or backfill.
    Snapshots,
    /// A validator is replaced, one is added and removed, with crashes and lost disks at each boundary.
    Handover,
    /// Only q validators run, and some crash or are cut off at the steps of a committee change.
    Resharing,
}

impl Scenario {
    /// Adds a network, faults of `family` and a Byzantine strategy, all drawn from the seed.
    pub fn with_faults(mut self, family: Family) -> Self {
        let rng = &mut ChaCha8Rng::seed_from_u64(self.seed);
        let scenario = &mut self;
        match family {
            Family::Restarts => {
                restarts::add_faults(scenario, rng);
                return self;
            }
            Family::Resharing => {
                handover::add_interrupted_change(scenario, rng);
                return self;
            }
            Family::Archive => archive::add_faults(scenario, rng),
            Family::Snapshots => snapshots::add_faults(scenario, rng),
            Family::Handover => handover::add_changes(scenario, rng),
            Family::Chaos => chaos::add_faults(scenario, rng),
            Family::Storage => storage::add_disk_faults(scenario, rng),
            Family::Restore => storage::add_restores(scenario, rng),
            Family::Outage => storage::add_outages(scenario, rng),
            Family::Static => attacker::add_static(scenario, rng),
            Family::Moving => attacker::add_moving(scenario, rng),
            Family::Alternate => attacker::add_alternating(scenario, rng),
            Family::Rotate => attacker::add_rotation(scenario, rng),
            Family::Partial => attacker::add_partial_cuts(scenario, rng),
            Family::ProposerPause => {
                attacker::add_strikes(scenario, rng, ProposerStrike::AfterBurst);
            }
            Family::SlowClocks => wrong_clocks::add_offset(scenario, -3_600_000),
            Family::FastClocks => wrong_clocks::add_offset(scenario, 3_600_000),
            Family::Stall => timing::add_stall(scenario, rng),
            Family::SlowSteps => timing::add_slow_steps(scenario, rng),
            Family::ClockSteps => timing::add_clock_steps(scenario, rng),
            Family::BurstCut => attacker::add_strikes(scenario, rng, ProposerStrike::DuringBurst),
        }
        self.strategy =
            Strategy::value_variants().choose(rng).copied().filter(|_| rng.random_ratio(5, 6));
        self.packet_bytes = if rng.random() { 1400 } else { 60_000 };
        self
    }
}
