//! The parameters of one run.

use std::time::Duration;

use pelham_adversary::{Control, Strategy};
use pelham_types::{FaultBounds, GenesisError, MemberSet, Timing, TimingPolicy};

use crate::{CommitteeChange, CostModel, Election, Fault, PlantedBug, Traffic};

/// Everything that determines a run.
#[derive(Clone, Debug)]
pub struct Scenario {
    /// Seeds the keys, the workload, the delays and the disks.
    pub seed: u64,
    /// The election tags.
    pub election: Election,
    /// n, f and k.
    pub bounds: FaultBounds,
    /// The genesis timing. Each link's delay is between a quarter and a half of the round trip.
    pub timing: Timing,
    /// Puts validator i at site i mod this number. Only links between sites then have a delay, of
    /// half the round trip.
    pub site_count: Option<usize>,
    /// The chance that a packet is lost.
    pub loss_probability: f64,
    /// The largest packet.
    pub packet_bytes: usize,
    /// The time that packets, cryptography and fsyncs take. Without it, an fsync takes 1 ms and the rest none.
    pub costs: Option<CostModel>,
    /// The time between two new bundles.
    pub bundle_interval_us: u64,
    /// A further load, through the real routers and gateways, from 2 s on.
    pub traffic: Option<Traffic>,
    /// When the workload stops. Every transfer must be certified soon after.
    pub duration_us: u64,
    /// The strategy of the f highest validators, if they are Byzantine.
    pub strategy: Option<Strategy>,
    /// From this time on, validators start with an archive.
    pub archive_from_us: Option<u64>,
    /// The faults, with their times.
    pub faults: Vec<(u64, Fault)>,
    /// The faults of each round, by round. Their times count from its first honest proposal, and
    /// those after the workload are dropped.
    pub round_faults: Vec<Vec<(u64, Fault)>>,
    /// The changes of the committee, in order. The run ends only after the last.
    pub committee_changes: Vec<CommitteeChange>,
    /// How long each step of a resharing waits for validators that do not reply.
    pub resharing_step_timeout: Duration,
    /// The validators that stop for ever, right after the network has started.
    pub absent: MemberSet,
    /// Whether the Byzantine validators withhold the mesh's acknowledgements.
    pub is_loss_feigned: bool,
    /// An attacker that knows all tags, and pauses the honest proposer with the lowest one.
    pub proposer_strike: Option<ProposerStrike>,
    /// Whether at most k validators are silenced at any time. Latency is then bounded, and clients
    /// use only honest gateways that they can reach, as real ones learn to.
    pub is_within_threat_model: bool,
    /// Whether a run within the threat model fails if it exceeds the limits on latency.
    pub is_latency_checked: bool,
    /// Whether ledger time must follow the true time. With at most k wrong clocks, no run may
    /// have a ledger time ahead of the true time.
    pub is_ledger_time_checked: bool,
    /// Replaces the cap on the extension of timeouts.
    pub max_extension_us: Option<u64>,
    /// A deliberate leak of the proposer in every honest validator.
    pub control: Option<Control>,
    /// A deliberate bug in every honest validator.
    pub planted_bug: Option<PlantedBug>,
}

/// When the proposer with the lowest tag is paused.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ProposerStrike {
    /// As soon as its proposal has left for all peers.
    AfterBurst,
    /// When its proposal has left for a random subset of its peers.
    DuringBurst,
}

impl Scenario {
    /// Returns a run of `duration_us` without faults.
    pub fn new(seed: u64, validator_count: usize, duration_us: u64) -> Result<Self, GenesisError> {
        Ok(Self {
            seed,
            election: Election { seed, exception: None, winner: None },
            bounds: FaultBounds::from_validator_count(validator_count)?,
            timing: Timing::from_round_trip(30),
            site_count: None,
            loss_probability: 0.0,
            packet_bytes: 60_000,
            costs: None,
            bundle_interval_us: 40_000,
            traffic: None,
            duration_us,
            strategy: None,
            archive_from_us: None,
            faults: Vec::new(),
            round_faults: Vec::new(),
            committee_changes: Vec::new(),
            resharing_step_timeout: Duration::from_millis(700),
            absent: MemberSet::default(),
            is_loss_feigned: true,
            proposer_strike: None,
            is_within_threat_model: false,
            is_latency_checked: true,
            is_ledger_time_checked: false,
            max_extension_us: None,
            control: None,
            planted_bug: None,
        })
    }

    /// Returns the f highest validators, which are Byzantine if there is a strategy.
    pub fn get_corruptible(&self) -> MemberSet {
        self.bounds.iter_members().rev().take(self.bounds.byzantine_count).collect()
    }

    /// Returns the Byzantine validators.
    pub fn get_byzantine(&self) -> MemberSet {
        self.strategy.map(|_| self.get_corruptible()).unwrap_or_default()
    }

    /// Returns the validators that lose some of their links.
    pub fn get_partially_cut(&self) -> MemberSet {
        let cuts = self.faults.iter().flat_map(|(_, fault)| match fault {
            Fault::CutLinks(cuts) => &cuts[..],
            _ => &[],
        });
        cuts.map(|(victim, _)| *victim).collect()
    }

    /// Returns the validators whose clocks are wrong at any time.
    pub fn get_wrong_clocks(&self) -> MemberSet {
        let find_target = |(_, fault): &(_, Fault)| match fault {
            Fault::SkewClock(index, _) => Some(*index),
            _ => None,
        };
        self.faults.iter().filter_map(find_target).collect()
    }

    /// Returns the timeouts of every validator.
    pub fn get_timing_policy(&self) -> TimingPolicy {
        let policy = TimingPolicy::new(self.timing);
        let max_extension_us = self.max_extension_us.unwrap_or(policy.max_extension_us);
        TimingPolicy { max_extension_us, ..policy }
    }

    /// Returns all validators.
    pub fn get_members(&self) -> MemberSet {
        self.bounds.iter_members().collect()
    }

    /// Returns the unit of latency: one tick and the delay of the slowest link.
    pub fn get_step_us(&self) -> u64 {
        self.timing.tick_ms * 1000 + self.timing.round_trip_ms * 500
    }
}
