//! An attack within the threat model, in units that scale with n and k.

use std::fmt::Write;

use pelham_adversary::Strategy;
use pelham_types::{FaultBounds, MemberSet, ValidatorIndex};
use rand::{
    SeedableRng,
    seq::{IndexedRandom, SliceRandom},
};
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};

use crate::Silencing;

/// A Byzantine strategy and a schedule, which runs its phases in a cycle.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Attack {
    /// The strategy of the f highest validators.
    pub strategy: Strategy,
    /// Whether they acknowledge packets, so that a victim that reaches them may not count itself as cut off.
    #[serde(default)]
    pub is_coalition_responsive: bool,
    /// Starts one cycle this long after each round's first proposal, in place of running the cycles
    /// back to back. Below 150 ms it assumes that the attacker predicts the start of each round.
    #[serde(default)]
    pub round_delay_us: Option<u64>,
    /// The size of the pool of victims as a percentage of k, from k + 1 to all honest validators.
    pub pool_percent: u32,
    /// Draws a new random pool at this interval.
    #[serde(default)]
    pub pool_interval_us: Option<u64>,
    /// Whether the pool is ordered by site, so that consecutive victims share one.
    pub is_grouped_by_site: bool,
    /// The schedule.
    pub phases: Vec<Phase>,
}

/// A sequence of moves of equal length.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Phase {
    /// The number of moves.
    pub move_count: u32,
    /// The time between two moves.
    pub hold_us: u64,
    /// How far the k victims advance through the pool in each move, as a percentage of k that is
    /// rounded up. `None` draws them at random.
    pub advance_percent: Option<u32>,
    /// What happens to the victims.
    pub method: Method,
    /// The percentage of the honest validators to which a cut applies. At 100 it applies to the
    /// Byzantine ones too.
    pub link_percent: u32,
}

/// How a [`Phase`] silences its victims.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
pub enum Method {
    /// Freezes their processes.
    Pause,
    /// Drops their packets in both directions.
    Cut,
    /// Drops the packets to them.
    CutInbound,
    /// Drops the packets from them.
    CutOutbound,
}

/// The victims from `at_us` until the next move.
#[derive(Clone, Copy, Debug)]
pub struct Move {
    /// The time since the start of the attack.
    pub at_us: u64,
    /// k honest validators.
    pub victims: MemberSet,
    /// What happens to them.
    pub silencing: Silencing,
}

/// The number of sites of the searched networks, as in `pelham-bench`.
pub const SITE_COUNT: usize = 3;
/// The shortest round. A longer cycle would be interleaved with that of the next round.
const MAX_ROUND_CYCLE_US: u64 = 60_000;

impl Attack {
    /// Returns the moves of the first `duration_us`. `seed` determines the random victims.
    pub fn list_moves(&self, bounds: FaultBounds, duration_us: u64, seed: u64) -> Vec<Move> {
        self.iter_moves(bounds, seed).take_while(|next| next.at_us < duration_us).collect()
    }

    /// Returns the first `cycle_count` cycles, each with times from its own start and cut short
    /// after `MAX_ROUND_CYCLE_US`.
    pub fn list_cycles(
        &self,
        bounds: FaultBounds,
        cycle_count: usize,
        seed: u64,
    ) -> Vec<Vec<Move>> {
        let move_count: usize = self.phases.iter().map(Phase::get_move_count).sum();
        let mut moves = self.iter_moves(bounds, seed);
        let take_cycle = |_| {
            let mut cycle: Vec<_> = moves.by_ref().take(move_count).collect();
            let start_us = cycle.first().map_or(0, |first| first.at_us);
            cycle.iter_mut().for_each(|next| next.at_us -= start_us);
            cycle.retain(|next| next.at_us < MAX_ROUND_CYCLE_US);
            cycle
        };
        (0..cycle_count).map(take_cycle).collect()
    }

    fn iter_moves(&self, bounds: FaultBounds, seed: u64) -> impl Iterator<Item = Move> {
        let (mut pool, victim_count) = (self.build_pool(bounds), bounds.silenced_count);
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let (mut end_us, mut first_index, mut pool_end_us) = (0, 0, 0);
        let repeat_phase = |phase| std::iter::repeat_n(phase, Phase::get_move_count(phase));
        self.phases.iter().flat_map(repeat_phase).cycle().map(move |phase| {
            if let Some(interval_us) = self.pool_interval_us.filter(|_| end_us >= pool_end_us) {
                let mut honest: Vec<_> = bounds.iter_members().take(count_honest(bounds)).collect();
                pool = honest.partial_shuffle(&mut rng, pool.len()).0.to_vec();
                pool_end_us = end_us + interval_us;
            }
            let victims = match phase.advance_percent {
                None => pool.choose_multiple(&mut rng, victim_count).copied().collect(),
                Some(percent) => {
                    first_index = (first_index + take_percent(victim_count, percent)) % pool.len();
                    pool.iter().copied().cycle().skip(first_index).take(victim_count).collect()
                }
            };
            let at_us = end_us;
            end_us += phase.hold_us.max(Phase::MIN_HOLD_US);
            Move { at_us, victims, silencing: phase.build_silencing(bounds) }
        })
    }

    fn build_pool(&self, bounds: FaultBounds) -> Vec<ValidatorIndex> {
        let (victim_count, honest_count) = (bounds.silenced_count, count_honest(bounds));
        let pool_size = take_percent(victim_count, self.pool_percent).max(victim_count + 1);
        let mut pool: Vec<_> = bounds.iter_members().take(pool_size.min(honest_count)).collect();
        if self.is_grouped_by_site {
            pool.sort_by_key(|index| usize::from(*index) % SITE_COUNT);
        }
        pool
    }
}

impl Phase {
    /// The shortest time for which the attacker silences a validator.
    pub const MIN_HOLD_US: u64 = 1000;

    fn get_move_count(&self) -> usize {
        self.move_count.max(1) as usize
    }

    fn build_silencing(&self, bounds: FaultBounds) -> Silencing {
        let honest = bounds.iter_members().take(count_honest(bounds));
        let peers = match self.link_percent {
            100.. => bounds.iter_members().collect(),
            percent => honest.rev().take(take_percent(count_honest(bounds), percent)).collect(),
        };
        let none = MemberSet::default();
        match self.method {
            Method::Pause => Silencing::Pause,
            Method::Cut if self.link_percent >= 100 => Silencing::CutOff,
            Method::Cut => Silencing::CutPeers { inbound: peers, outbound: peers },
            Method::CutInbound => Silencing::CutPeers { inbound: peers, outbound: none },
            Method::CutOutbound => Silencing::CutPeers { inbound: none, outbound: peers },
        }
    }
}

/// Returns the `--schedule` file of `pelham-bench`, or `None` if that cannot express `moves`: it
/// has no one-way cuts, and does not mix pauses with cuts.
pub fn format_schedule(moves: &[Move]) -> Option<String> {
    let is_pause = |next: &Move| next.silencing == Silencing::Pause;
    if moves.iter().any(is_pause) && !moves.iter().all(is_pause) {
        return None;
    }
    let mut text = String::from("at_us,validators,links\n");
    for Move { at_us, victims, silencing } in moves {
        let (validators, links): (Vec<_>, Vec<_>) = match silencing {
            Silencing::Pause | Silencing::CutOff => {
                (victims.iter().map(|victim| victim.to_string()).collect(), Vec::new())
            }
            Silencing::CutPeers { inbound, outbound } if inbound == outbound => {
                let list_links = |victim| {
                    let peers = inbound.iter().filter(move |peer| *peer != victim);
                    peers.map(move |peer| format!("{victim}-{peer}"))
                };
                (Vec::new(), victims.iter().flat_map(list_links).collect())
            }
            Silencing::CutPeers { .. } => return None,
        };
        writeln!(text, "{at_us},{},{}", validators.join(" "), links.join(" ")).ok()?;
    }
    Some(text)
}

fn count_honest(bounds: FaultBounds) -> usize {
    bounds.validator_count - bounds.byzantine_count
}

fn take_percent(count: usize, percent: u32) -> usize {
    (count * percent as usize).div_ceil(100)
}
