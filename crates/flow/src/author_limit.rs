//! The one limit on the weight of every author's batches.
//!
//! Each author gains W a round. Each validator advertises three times the median author's
//! weight, or half of that weight while batches are certified or executed slowly, and W is the median of
//! the advertisements. Byzantine authors and validators control neither median, and a validator that is
//! slow or cut off follows the others instead of delaying honest batches.

use std::collections::{BTreeMap, VecDeque};

use pelham_types::{BATCH_WINDOW_ROUNDS, BatchName, Height, Round, Timing, ValidatorIndex};

use crate::config::{
    AUTHOR_BURST_ROUNDS, AUTHOR_HEADROOM_FACTOR, MAX_CERTIFICATION_ROUNDS, MAX_ROUND_FACTOR,
    MIN_AUTHORS_WEIGHT_PER_SECOND,
};

/// The rounds over which weights and delays are averaged. One wasted round thus lowers no limit.
const AVERAGING_ROUNDS: f64 = 4.0;
/// Disks and processors do not get faster with a shorter configured round.
const MIN_ROUND_MS: u64 = 50;

#[derive(Clone, Copy)]
struct Author {
    /// Negative while the last batch is not paid for.
    tokens: i64,
    stored_weight_per_round: f64,
    advertised_weight: u32,
}

/// How far a validator has got with the finalized blocks.
#[derive(Clone, Copy, Debug, Default)]
pub struct LedgerProgress {
    /// The highest finalized block.
    pub finalized_height: Height,
    /// The highest block with a certificate.
    pub certified_height: Height,
    /// Whether the validator's own executor is the bottleneck.
    pub has_executor_backlog: bool,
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
    /// The time of storage of each batch that is not finalized.
    pending: BTreeMap<BatchName, u64>,
    /// The times of storage of the batches that were finalized since the last advertisement.
    storage_times_us: Vec<u64>,
    /// The medians of those times, each with the height whose certificate it awaits.
    uncertified: VecDeque<(Height, u64)>,
    /// A moving average of the time from storage to certificate.
    delay_us: f64,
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
        let author = Author { tokens, stored_weight_per_round: 0.0, advertised_weight: weight };
        Self {
            min_weight,
            max_weight: max_batch_weight,
            configured_round_us: 1000 * round_ms,
            round_us: MAX_ROUND_FACTOR * 1000 * round_ms,
            weight_per_round: weight,
            authors: vec![author; author_count],
            pending: BTreeMap::new(),
            storage_times_us: Vec::new(),
            uncertified: VecDeque::new(),
            delay_us: 0.0,
            round: 0,
            last_advertisement: (0, 0),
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
            author.stored_weight_per_round *= (1.0 - 1.0 / AVERAGING_ROUNDS).powi(round_count);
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
        let Author { tokens, stored_weight_per_round, .. } =
            &mut self.authors[usize::from(name.author)];
        *stored_weight_per_round += f64::from(weight) / AVERAGING_ROUNDS;
        *tokens = (*tokens).min((*tokens).max(0) - i64::from(weight));
        self.pending.insert(name, now_us);
    }

    /// Records that a finalized block includes the batch.
    pub fn record_finalized(&mut self, name: BatchName) {
        self.storage_times_us.extend(self.pending.remove(&name));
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
        progress: LedgerProgress,
    ) -> Option<u32> {
        let (last_round, last_us) = self.last_advertisement;
        let round_us = now_us.saturating_sub(last_us).checked_div(self.round - last_round)?;
        self.last_advertisement = (self.round, now_us);
        self.round_us =
            (7 * self.round_us + round_us.min(MAX_ROUND_FACTOR * self.configured_round_us)) / 8;
        self.update_delay(now_us, progress);
        let is_slow = self.delay_us > (MAX_CERTIFICATION_ROUNDS * self.configured_round_us) as f64
            || progress.has_executor_backlog;
        let weights = self.authors.iter().map(|author| author.stored_weight_per_round as u32);
        let weight = find_median(weights.collect())?;
        let weight = if is_slow { weight / 2 } else { AUTHOR_HEADROOM_FACTOR * weight };
        let weight = weight
            .max((u64::from(self.min_weight) * self.round_us / self.configured_round_us) as u32);
        self.handle_advertisement(own_index, weight);
        Some(weight)
    }

    /// A certificate needs a quorum's execution, so its delay also shows the slowest needed executor.
    fn update_delay(&mut self, now_us: u64, progress: LedgerProgress) {
        let stored_at_us = find_median(std::mem::take(&mut self.storage_times_us));
        if self.uncertified.len() < BATCH_WINDOW_ROUNDS as usize {
            self.uncertified
                .extend(stored_at_us.map(|time_us| (progress.finalized_height, time_us)));
        }
        if let Some(&(_, stored_at_us)) = self.uncertified.front() {
            let delay_us = now_us.saturating_sub(stored_at_us) as f64;
            self.delay_us += (delay_us - self.delay_us) / AVERAGING_ROUNDS;
        }
        self.uncertified.retain(|&(height, _)| height > progress.certified_height);
    }
}

pub(crate) fn find_median<T: Ord + Copy>(mut values: Vec<T>) -> Option<T> {
    let index = values.len().checked_sub(1)? / 2;
    Some(*values.select_nth_unstable(index).1)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `busy_count` of 120 authors use their whole allowance for 200 rounds of 50 ms, and 33 validators
    /// advertise `false_weight`. In the last 100, finalization and certification lag by `lag_rounds`.
    /// Returns the last W.
    fn compute_limit(busy_count: u16, lag_rounds: [u64; 2], false_weight: u32) -> u32 {
        let mut limit = AuthorLimit::new(120, Timing::from_round_trip(30), 4096);
        for round in 1..=200 {
            let [finalization_lag, certification_lag] =
                if round > 100 { lag_rounds } else { [0; 2] };
            let (now_us, finalized_height) = (round * 50_000, round - finalization_lag);
            limit.advance_round(round);
            for author in (0..busy_count).map(ValidatorIndex) {
                assert!(limit.has_tokens(author));
                let weight = limit.get_allowance(author, false);
                limit.charge_batch(now_us, BatchName { round, author }, weight);
                limit.record_finalized(BatchName { round: finalized_height, author });
            }
            let certified_height = finalized_height - certification_lag;
            let progress =
                LedgerProgress { finalized_height, certified_height, has_executor_backlog: false };
            let weight = limit.poll_advertisement(now_us, ValidatorIndex(0), progress).unwrap();
            (0..120).for_each(|x| {
                limit.handle_advertisement(
                    ValidatorIndex(x),
                    if x < 87 { weight } else { false_weight },
                )
            });
        }
        limit.weight_per_round
    }

    #[test]
    fn limit_rises_only_while_most_authors_use_it_and_batches_are_certified_in_time() {
        assert_eq!(compute_limit(77, [5, 1], 0), 4096);
        assert_eq!(compute_limit(33, [5, 1], u32::MAX), 150);
        assert_eq!(compute_limit(120, [17, 0], u32::MAX), 150);
        assert_eq!(compute_limit(120, [5, 12], u32::MAX), 150);
    }
}
