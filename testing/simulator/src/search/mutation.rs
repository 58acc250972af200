//! Draws attacks, and changes one choice of an attack at a time.

use pelham_adversary::Strategy;
use rand::{Rng, seq::IndexedRandom};

use super::{Attack, Method, Phase};

const MAX_PHASE_COUNT: usize = 4;
/// Longer than the time after which a link becomes dormant.
const MAX_HOLD_US: u64 = 3_000_000;
/// A round without faults.
const ROUND_US: u64 = 60_000;
const MAX_MOVE_COUNT: u64 = 500;
/// k + 1 victims, whole groups of k, and all honest validators.
const POOL_PERCENTS: [u32; 7] = [101, 150, 200, 300, 400, 600, 1000];
const ADVANCE_PERCENTS: [Option<u32>; 7] =
    [None, None, Some(0), Some(1), Some(50), Some(100), Some(300)];
const LINK_PERCENTS: [u32; 8] = [15, 33, 45, 66, 87, 99, 100, 100];

/// The choices of a search. Neither list is empty.
pub struct SearchSpace {
    /// The Byzantine strategies.
    pub strategies: Vec<Strategy>,
    /// The ways to silence a victim.
    pub methods: Vec<Method>,
    /// If set, the attacks follow the rounds, and react to the start of one after at least this time.
    pub reaction_us: Option<u64>,
}

impl SearchSpace {
    /// Returns a random attack with one phase.
    pub fn draw_attack(&self, rng: &mut impl Rng) -> Attack {
        Attack {
            strategy: choose_item(rng, &self.strategies),
            is_coalition_responsive: rng.random(),
            pool_interval_us: None,
            round_delay_us: self.reaction_us.map(|us| us + rng.random_range(0..ROUND_US)),
            pool_percent: choose_item(rng, &POOL_PERCENTS),
            is_grouped_by_site: rng.random(),
            phases: vec![self.draw_phase(rng)],
        }
    }

    fn draw_phase(&self, rng: &mut impl Rng) -> Phase {
        // Short holds do the most harm, so the lower of two draws is taken.
        let holds_us = [(); 2].map(|_| draw_log_uniform(rng, Phase::MIN_HOLD_US, MAX_HOLD_US));
        let (max_move_count, hold_us) = match self.reaction_us {
            None => (MAX_MOVE_COUNT, holds_us[0].min(holds_us[1])),
            Some(_) => (3, rng.random_range(Phase::MIN_HOLD_US..ROUND_US / 2)),
        };
        Phase {
            move_count: draw_log_uniform(rng, 1, max_move_count) as u32,
            hold_us,
            advance_percent: choose_item(rng, &ADVANCE_PERCENTS),
            method: choose_item(rng, &self.methods),
            link_percent: choose_item(rng, &LINK_PERCENTS),
        }
    }

    /// Changes one choice of `attack`, which may leave it as it was.
    pub fn mutate_attack(&self, attack: &mut Attack, rng: &mut impl Rng) {
        let (other, phase_count) = (self.draw_attack(rng), attack.phases.len());
        let (drawn, index) = (other.phases[0], rng.random_range(0..phase_count));
        let phase = &mut attack.phases[index];
        match rng.random_range(0..14) {
            0 | 1 => attack.strategy = other.strategy,
            2 => attack.pool_percent = other.pool_percent,
            3 => attack.is_grouped_by_site ^= true,
            4 => phase.hold_us = drawn.hold_us,
            5 => {
                let hold_us = draw_log_uniform(rng, phase.hold_us / 2, phase.hold_us * 2);
                phase.hold_us = hold_us.clamp(Phase::MIN_HOLD_US, MAX_HOLD_US);
            }
            6 => phase.advance_percent = drawn.advance_percent,
            7 => phase.method = drawn.method,
            8 => phase.link_percent = drawn.link_percent,
            9 => phase.move_count = drawn.move_count,
            10 if phase_count < MAX_PHASE_COUNT => attack.phases.insert(index, drawn),
            11 => attack.is_coalition_responsive ^= true,
            12 => attack.round_delay_us = other.round_delay_us,
            _ if phase_count > 1 => _ = attack.phases.remove(index),
            _ => {}
        }
    }
}

fn choose_item<T: Copy>(rng: &mut impl Rng, items: &[T]) -> T {
    *items.choose(rng).expect("the search space has a choice of each kind")
}

fn draw_log_uniform(rng: &mut impl Rng, min: u64, max: u64) -> u64 {
    (min as f64 * (max as f64 / min as f64).powf(rng.random())) as u64
}
