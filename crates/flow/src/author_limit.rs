//! The one limit on the weight of every author's batches.
//!
//! Each author gains W a round. Each validator advertises twice the median author's finalized
//! weight, or half of that weight while batches finalize or execute slowly, and W is the median of the
//! advertisements. Byzantine authors and validators control neither median, and a validator that is
//! slow or cut off follows the others instead of delaying honest batches.
//!
//! If every member has a rate limit, W rises faster and tolerates more delay, up to the *rated weight*:
//! that of all members at their limits.

use std::collections::BTreeMap;

use pelham_types::{
    BATCH_WINDOW_ROUNDS, BatchName, Configuration, Height, Round, Timing, ValidatorIndex,
};

use crate::{
    config::{
        AUTHOR_BURST_ROUNDS, MAX_FINALIZATION_ROUNDS, MAX_RATED_FINALIZATION_ROUNDS,
        MAX_ROUND_FACTOR, MIN_AUTHORS_WEIGHT_PER_SECOND, MIN_COST_PER_TRANSFER, MIN_ROUND_MS,
        RATED_WEIGHT_FACTOR,
    },
    iter_rate_limits,
};

/// The rounds over which finalized weight is averaged.
const AVERAGING_ROUNDS: f64 = 8.0;

#[derive(Clone, Copy)]
struct Author {
    /// Negative while the last batch is not paid for.
    tokens: i64,
    finalized_weight_per_round: f64,
    advertised_weight: u32,
}

/// One token bucket for each author, refilled by rounds.
pub struct AuthorLimit {
    /// The least W, if rounds have their configured length.
    min_weight: u32,
    max_weight: u32,
    configured_round_us: u64,
    /// A moving average.
    round_us: u64,
    /// W.
    weight_per_round: u32,
    authors: Vec<Author>,
    /// The weight and the time of storage of each batch that is not finalized.
    pending: BTreeMap<BatchName, (u32, u64)>,
    /// The times of storage of the batches that were finalized since the last advertisement.
    storage_times_us: Vec<u64>,
    /// The median time from storage to finalization, in the last round that finalized a batch.
    finalization_us: u64,
    /// One author's part of the rated weight, or 0 if a member has no rate limit.
    rated_weight_per_second: u64,
    /// The height of the configuration that has those limits.
    configuration_height: Option<Height>,
    round: Round,
    /// The round and the time of the last advertisement.
    last_advertisement: (Round, u64),
}

impl AuthorLimit {
    /// Creates full buckets at the least limit for long rounds.
    pub fn new(author_count: usize, timing: Timing, max_batch_weight: u32) -> Self {
        let round_ms = timing.get_round_ms().max(MIN_ROUND_MS);
        let min_weight = MIN_AUTHORS_WEIGHT_PER_SECOND * round_ms / 1000 / author_count as u64;
        let min_weight = min_weight.min(max_batch_weight.into()) as u32;
        let weight = max_batch_weight.min(MAX_ROUND_FACTOR as u32 * min_weight);
        let tokens = AUTHOR_BURST_ROUNDS * i64::from(weight);
        let author = Author { tokens, finalized_weight_per_round: 0.0, advertised_weight: weight };
        Self {
            min_weight,
            max_weight: max_batch_weight,
            configured_round_us: 1000 * round_ms,
            round_us: MAX_ROUND_FACTOR * 1000 * round_ms,
            weight_per_round: weight,
            authors: vec![author; author_count],
            pending: BTreeMap::new(),
            storage_times_us: Vec::new(),
            finalization_us: 0,
            rated_weight_per_second: 0,
            configuration_height: None,
            round: 0,
            last_advertisement: (0, 0),
        }
    }

    /// Applies the members' rate limits.
    pub fn set_configuration(&mut self, configuration: &Configuration) {
        if self.configuration_height.replace(configuration.height) != Some(configuration.height) {
            let rates = iter_rate_limits(configuration).map(|(_, rate)| rate.map(u64::from));
            let total_rate = rates.sum::<Option<u64>>().unwrap_or(0);
            self.rated_weight_per_second =
                MIN_COST_PER_TRANSFER * total_rate / self.authors.len() as u64;
        }
    }

    /// Refills the buckets for the rounds up to `round`.
    pub fn advance_round(&mut self, round: Round) {
        let round_count = round.saturating_sub(self.round).min(BATCH_WINDOW_ROUNDS) as i32;
        self.round = self.round.max(round);
        let advertised = self.authors.iter().map(|author| author.advertised_weight);
        self.weight_per_round = find_median(advertised.collect()).unwrap_or(self.min_weight);
        let weight = i64::from(self.weight_per_round);
        for author in &mut self.authors {
            author.tokens =
                (author.tokens + i64::from(round_count) * weight).min(AUTHOR_BURST_ROUNDS * weight);
            author.finalized_weight_per_round *= (1.0 - 1.0 / AVERAGING_ROUNDS).powi(round_count);
        }
        self.pending.retain(|name, _| name.round + BATCH_WINDOW_ROUNDS >= round);
    }

    /// Returns whether `author`'s next batch may be admitted, whatever its weight.
    pub fn has_tokens(&self, author: ValidatorIndex) -> bool {
        self.authors[usize::from(author)].tokens > 0
    }

    /// Returns the weight at which the honest `author` ends a batch of this round, or of the next.
    pub fn get_allowance(&self, author: ValidatorIndex, is_next_round: bool) -> u32 {
        let weight = i64::from(self.weight_per_round);
        let tokens = self.authors[usize::from(author)].tokens - i64::from(!is_next_round) * weight;
        tokens.clamp(0, (AUTHOR_BURST_ROUNDS - 1) * weight) as u32
    }

    /// Charges a batch that is stored at `now_us`. The debt is at most one batch, so the backlog
    /// that arrives after a cut-off does not delay the author's new batches.
    pub fn charge_batch(&mut self, now_us: u64, name: BatchName, weight: u32) {
        let Author { tokens, .. } = &mut self.authors[usize::from(name.author)];
        *tokens = (*tokens).min((*tokens).max(0) - i64::from(weight));
        self.pending.insert(name, (weight, now_us));
    }

    /// Records that a finalized block includes the batch.
    pub fn record_finalized(&mut self, name: BatchName) {
        if let Some((weight, stored_at_us)) = self.pending.remove(&name) {
            self.authors[usize::from(name.author)].finalized_weight_per_round +=
                f64::from(weight) / AVERAGING_ROUNDS;
            self.storage_times_us.push(stored_at_us);
        }
    }

    /// Records the limit that `validator` proposes.
    pub fn handle_advertisement(&mut self, validator: ValidatorIndex, weight: u32) {
        self.authors[usize::from(validator)].advertised_weight =
            weight.clamp(self.min_weight, self.max_weight);
    }

    /// Returns the limit that validator `own_index` proposes, once a round.
    pub fn poll_advertisement(
        &mut self,
        now_us: u64,
        own_index: ValidatorIndex,
        has_executor_backlog: bool,
    ) -> Option<u32> {
        let (last_round, last_us) = self.last_advertisement;
        let round_us = now_us.saturating_sub(last_us).checked_div(self.round - last_round)?;
        self.last_advertisement = (self.round, now_us);
        self.round_us =
            (7 * self.round_us + round_us.min(MAX_ROUND_FACTOR * self.configured_round_us)) / 8;
        if let Some(stored_at_us) = find_median(std::mem::take(&mut self.storage_times_us)) {
            self.finalization_us = now_us.saturating_sub(stored_at_us);
        }
        let weights = self.authors.iter().map(|author| author.finalized_weight_per_round as u32);
        let median = find_median(weights.collect())?;
        let is_timely = |max_rounds: u64| {
            !has_executor_backlog && self.finalization_us <= max_rounds * self.configured_round_us
        };
        let mut weight = if is_timely(MAX_FINALIZATION_ROUNDS) { 2 * median } else { median / 2 };
        if is_timely(MAX_RATED_FINALIZATION_ROUNDS) {
            let rated_weight =
                self.rated_weight_per_second.saturating_mul(self.round_us) / 1_000_000;
            weight = weight.max(rated_weight.min((RATED_WEIGHT_FACTOR * median).into()) as u32);
        }
        let weight = weight
            .max((u64::from(self.min_weight) * self.round_us / self.configured_round_us) as u32);
        self.handle_advertisement(own_index, weight);
        Some(weight)
    }
}

fn find_median<T: Ord + Copy>(mut values: Vec<T>) -> Option<T> {
    let index = values.len().checked_sub(1)? / 2;
    Some(*values.select_nth_unstable(index).1)
}

#[cfg(test)]
mod tests {
    use pelham_types::{FaultBounds, Network, development::DevelopmentNetwork};

    use super::*;

    /// Returns the limit of 120 authors, in a network of four members with `rates`.
    fn create_limit(rates: [Option<u32>; 4]) -> AuthorLimit {
        let bounds = FaultBounds::from_validator_count(4).unwrap();
        let genesis = DevelopmentNetwork::generate(bounds, &mut rand::rng()).genesis;
        let mut configuration = (*Network::new(genesis).unwrap().genesis_configuration).clone();
        (0..4).for_each(|x| configuration.members[x].max_transfers_per_second = rates[x]);
        let mut limit = AuthorLimit::new(120, Timing::from_round_trip(30), 4096);
        limit.set_configuration(&configuration);
        limit
    }

    /// `busy_count` authors use their whole allowance, and 33 validators advertise `false_weight`.
    fn run_round(
        limit: &mut AuthorLimit,
        round: Round,
        busy_count: u16,
        (stored_at_us, now_us): (u64, u64),
        false_weight: u32,
    ) {
        limit.advance_round(round);
        for name in (0..busy_count).map(ValidatorIndex).map(|author| BatchName { round, author }) {
            assert!(limit.has_tokens(name.author));
            limit.charge_batch(stored_at_us, name, limit.get_allowance(name.author, false));
            limit.record_finalized(name);
        }
        let weight = limit.poll_advertisement(now_us, ValidatorIndex(0), false).unwrap();
        for index in 0..120 {
            let advertised = if index < 87 { weight } else { false_weight };
            limit.handle_advertisement(ValidatorIndex(index), advertised);
        }
    }

    /// Returns W after 200 rounds without rate limits, of which the last 100 have `delay_us`.
    fn compute_limit(busy_count: u16, delay_us: u64, false_weight: u32) -> u32 {
        let mut limit = create_limit([None; 4]);
        for round in 1..=200 {
            let now_us = if round > 100 { delay_us } else { 0 };
            run_round(&mut limit, round, busy_count, (0, now_us), false_weight);
        }
        limit.weight_per_round
    }

    #[test]
    fn limit_rises_only_while_most_authors_use_it_and_batches_finalize_in_time() {
        assert_eq!(compute_limit(77, 300_000, 0), 4096);
        assert_eq!(compute_limit(33, 300_000, u32::MAX), 150);
        assert_eq!(compute_limit(120, 700_000, u32::MAX), 150);
    }

    #[test]
    fn rate_limits_of_all_members_sustain_their_weight_under_the_delays_of_an_attack() {
        let rates = [Some(150_000); 4];
        let compute_weight = |rates, busy_count: u16, delay_us| {
            let mut limit = create_limit(rates);
            for round in 1..=200 {
                let now_us = 2_000_000 + 100_000 * round;
                run_round(&mut limit, round, busy_count, (now_us - delay_us, now_us), u32::MAX);
            }
            limit.weight_per_round
        };
        // 600,000 transfers a second cost 3 each, in 10 rounds of 120 authors. The least weight is 300.
        assert_eq!(compute_weight(rates, 77, 800_000), 1500);
        assert_eq!(compute_weight(rates, 77, 300_000), 4096);
        assert_eq!(compute_weight(rates, 77, 1_300_000), 300);
        assert_eq!(compute_weight(rates, 33, 300_000), 300);
        assert_eq!(compute_weight([rates[0], rates[1], rates[2], None], 77, 800_000), 300);
    }
}
