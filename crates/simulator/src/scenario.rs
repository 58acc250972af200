//! The parameters of one run.

use clap::ValueEnum;
use pelham_adversary::Strategy;
use pelham_types::{FaultBounds, GenesisError, MemberSet, Timing};
use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use crate::{Fault, faults::draw_schedule};

/// Everything that determines a run.
#[derive(Clone, Debug)]
pub struct Scenario {
    /// Seeds the keys, the workload, the delays and the disks.
    pub seed: u64,
    /// Seeds the election tags, and nothing else.
    pub election_seed: u64,
    /// n, f and k.
    pub bounds: FaultBounds,
    /// The genesis timing. Each link's delay is between a quarter and a half of the round trip.
    pub timing: Timing,
    /// The chance that a frame is lost once, and arrives after a retransmission.
    pub loss_probability: f64,
    /// The time between two new bundles.
    pub bundle_interval_us: u64,
    /// When the workload stops. Every transfer must be certified soon after.
    pub duration_us: u64,
    /// The strategy of the f highest validators, if they are Byzantine.
    pub strategy: Option<Strategy>,
    /// The faults, with their times.
    pub faults: Vec<(u64, Fault)>,
}

impl Scenario {
    /// Returns a run of `duration_us` without faults.
    pub fn new(seed: u64, validator_count: usize, duration_us: u64) -> Result<Self, GenesisError> {
        Ok(Self {
            seed,
            election_seed: seed,
            bounds: FaultBounds::from_validator_count(validator_count)?,
            timing: Timing::from_round_trip(30),
            loss_probability: 0.0,
            bundle_interval_us: 40_000,
            duration_us,
            strategy: None,
            faults: Vec::new(),
        })
    }

    /// Returns the Byzantine validators.
    pub fn get_byzantine(&self) -> MemberSet {
        let count = self.strategy.map_or(0, |_| self.bounds.byzantine_count);
        self.bounds.iter_members().rev().take(count).collect()
    }

    /// Adds a strategy, a network and a fault schedule that are drawn from the seed.
    pub fn with_random_faults(mut self) -> Self {
        let rng = &mut ChaCha8Rng::seed_from_u64(self.seed);
        self.timing = Timing::from_round_trip(rng.random_range(1..80));
        self.loss_probability = if rng.random() { 0.0 } else { rng.random_range(0.0..0.05) };
        self.bundle_interval_us = if rng.random_ratio(1, 8) { 900_000 } else { 40_000 };
        self.faults = draw_schedule(rng, self.bounds, self.duration_us);
        self.strategy =
            Strategy::value_variants().choose(rng).copied().filter(|_| rng.random_ratio(5, 6));
        self
    }
}
