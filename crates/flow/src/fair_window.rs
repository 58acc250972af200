//! Each debtor's part of the transfers that the network can certify in time.
//!
//! A large bank cannot wait for receipts before its window grows. But if all clients assumed spare
//! capacity, they could take many seconds' work at once. A gateway sees everyone's batches within a
//! round, and so grants each client its share. A stalled network grants nothing. See `journal/fair-window.md`.

use std::collections::BTreeMap;

use pelham_types::{AccountId, BatchName, Round, Timing};

use crate::{
    config::{
        INITIAL_TRANSFERS, MAX_GRANT_FACTOR, MIN_OVERLOAD_TRANSFERS_PER_SECOND,
        get_target_latency_ms,
    },
    network_window::MAX_PENDING_ROUNDS,
};

/// The part by which `signaled_count` falls in each round, down to `count`.
const SIGNAL_DECAY: f64 = 0.02;
/// A debtor with fewer uncertified transfers gets under twice its initial window.
const MIN_SIGNALED_COUNT: f64 = 2.0 * INITIAL_TRANSFERS / MAX_GRANT_FACTOR;
/// Bounds the memory while nothing is certified.
const MAX_UNCERTIFIED_ROUNDS: Round = 16 * MAX_PENDING_ROUNDS;

/// The transfers of one bundle.
#[derive(Clone, Copy)]
pub(crate) struct BundleCounts {
    pub payment_count: u64,
    /// A creditor's acceptances and rejections.
    pub answer_count: u64,
}

struct PendingBatch {
    stored_round: Round,
    /// The debtor and the counts of each bundle's first copy.
    bundles: Vec<(AccountId, BundleCounts)>,
}

#[derive(Default)]
struct Load {
    count: u64,
    /// Clients are told at once when `count` reaches twice this.
    signaled_count: f64,
}

impl Load {
    /// Returns whether the load has doubled, to at least `min_count`.
    fn add_transfers(&mut self, count: u64, min_count: f64) -> bool {
        self.count += count;
        let has_doubled = self.count as f64 >= min_count.max(2.0 * self.signaled_count);
        if has_doubled {
            self.signaled_count = self.count as f64;
        }
        has_doubled
    }
}

/// The uncertified transfers of each debtor. A large one counts several times.
#[derive(Default)]
pub(crate) struct FairWindow {
    target_latency_s: f64,
    /// The whole network may have `target_latency_s` of this many transfers uncertified.
    capacity_per_second: f64,
    round: Round,
    /// The round in which the last certified batch was stored.
    certified_round: Round,
    pending: BTreeMap<BatchName, PendingBatch>,
    debtors: BTreeMap<AccountId, Load>,
    /// The payments of all debtors.
    total: Load,
    /// The answers of all creditors. A payment and its answer take the capacity of one transfer, so that
    /// the peak load passes in two phases too.
    answer_count: u64,
    /// Rises whenever a debtor's part may have doubled or halved.
    pub signal_count: u64,
}

impl FairWindow {
    pub fn new(timing: Timing) -> Self {
        let mut window = Self::default();
        window.set_timing(timing);
        window.set_known_rate(0.0);
        window
    }

    pub fn set_timing(&mut self, timing: Timing) {
        self.target_latency_s = get_target_latency_ms(timing) as f64 / 1000.0;
    }

    /// Assumes that the network can certify `transfers_per_second`, and more than the peak load.
    pub fn set_known_rate(&mut self, transfers_per_second: f64) {
        self.capacity_per_second = transfers_per_second.max(MIN_OVERLOAD_TRANSFERS_PER_SECOND);
    }

    /// Removes the batches that much later ones have overtaken. Rounds alone show nothing, because
    /// they go on while the executors are behind. The round also falls, at a handover.
    pub fn start_round(&mut self, round: Round) {
        if round == self.round {
            return;
        }
        (self.round, self.certified_round) = (round, self.certified_round.min(round));
        let first_round = (self.certified_round.saturating_sub(MAX_PENDING_ROUNDS))
            .max(round.saturating_sub(MAX_UNCERTIFIED_ROUNDS));
        let is_lost =
            |_: &_, x: &mut PendingBatch| !(first_round..=round).contains(&x.stored_round);
        for (_, batch) in Vec::from_iter(self.pending.extract_if(.., is_lost)) {
            self.remove_batch(batch);
        }
        for load in self.debtors.values_mut().chain([&mut self.total]) {
            let min_count = load.signaled_count.min(load.count as f64);
            load.signaled_count = min_count.max((1.0 - SIGNAL_DECAY) * load.signaled_count);
        }
    }

    pub fn record_stored(&mut self, name: BatchName, debtor: AccountId, counts: BundleCounts) {
        let BundleCounts { payment_count, answer_count } = counts;
        let empty = PendingBatch { stored_round: self.round, bundles: Vec::new() };
        self.pending.entry(name).or_insert(empty).bundles.push((debtor, counts));
        self.answer_count += answer_count;
        let own = self.debtors.entry(debtor).or_default();
        let has_own_doubled = own.add_transfers(payment_count + answer_count, MIN_SIGNALED_COUNT);
        let has_total_doubled = self
            .total
            .add_transfers(payment_count, self.capacity_per_second * self.target_latency_s / 4.0);
        self.signal_count += u64::from(has_own_doubled || has_total_doubled);
    }

    pub fn record_certified(&mut self, name: BatchName) {
        if let Some(batch) = self.pending.remove(&name) {
            self.certified_round = batch.stored_round;
            self.remove_batch(batch);
        }
    }

    fn remove_batch(&mut self, batch: PendingBatch) {
        for (debtor, BundleCounts { payment_count, answer_count }) in batch.bundles {
            self.debtors.entry(debtor).or_default().count -= payment_count + answer_count;
            self.total.count -= payment_count;
            self.answer_count -= answer_count;
        }
    }

    /// Returns `debtor`'s share of the capacity, or `None` if it has no uncertified transfer.
    pub fn get_part(&self, debtor: AccountId) -> Option<u32> {
        let own_count =
            self.debtors.get(&debtor).map(|load| load.count).filter(|count| *count > 0)?;
        let total_count = self.total.count.max(self.answer_count) as f64;
        let factor =
            (self.capacity_per_second * self.target_latency_s / total_count).min(MAX_GRANT_FACTOR);
        Some((factor * own_count as f64) as u32)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn name_batch(index: u16) -> BatchName {
        BatchName { round: 1, author: pelham_types::ValidatorIndex(index) }
    }

    fn count_payments(payment_count: u64) -> BundleCounts {
        BundleCounts { payment_count, answer_count: 0 }
    }

    /// Returns a window for 60,000 transfers, in which debtor i has stored `counts[i]` in round 10.
    fn create_window(counts: &[u64]) -> FairWindow {
        let mut window = FairWindow::new(Timing::from_round_trip(30));
        window.start_round(10);
        for (index, &count) in (0..).zip(counts) {
            window.record_stored(name_batch(index), AccountId(index), count_payments(count));
        }
        window
    }

    #[test]
    fn batch_counts_until_a_much_later_one_is_certified_or_the_round_falls() {
        let is_limited = |window: &FairWindow| window.get_part(AccountId(0)).is_some();
        let [mut overtaken, mut void] = [(); 2].map(|()| create_window(&[50_000]));
        overtaken.start_round(100);
        assert!(is_limited(&overtaken));
        overtaken.record_stored(name_batch(1), AccountId(1), count_payments(1));
        overtaken.record_certified(name_batch(1));
        overtaken.start_round(101);
        void.start_round(9);
        assert!(!is_limited(&overtaken) && !is_limited(&void));
    }

    #[test]
    fn debtors_that_surge_together_divide_the_capacity_until_their_transfers_are_certified() {
        let mut window = create_window(&[1000; 40]);
        assert_eq!([0, 99].map(|x| window.get_part(AccountId(x))), [Some(1500), None]);
        (0..38).for_each(|index| window.record_certified(name_batch(index)));
        assert_eq!([0, 39].map(|x| window.get_part(AccountId(x))), [None, Some(8000)]);
    }

    #[test]
    fn long_tick_widens_each_part() {
        let mut window = create_window(&[1000; 40]);
        window.set_timing(Timing { round_trip_ms: 0, tick_ms: 250 });
        assert_eq!(window.get_part(AccountId(0)), Some(5000));
    }

    #[test]
    fn answers_get_a_part_and_reduce_the_others_only_beyond_the_number_of_payments() {
        let mut window = create_window(&[8000, 22_000]);
        let mut store_answers = |index| {
            let counts = BundleCounts { payment_count: 0, answer_count: 30_000 };
            window.record_stored(name_batch(index), AccountId(index), counts);
            [0, 2].map(|debtor| window.get_part(AccountId(debtor)))
        };
        assert_eq!(store_answers(2), [Some(16_000), Some(60_000)]);
        assert_eq!(store_answers(3), [Some(8000), Some(30_000)]);
        (2..4).for_each(|index| window.record_certified(name_batch(index)));
        assert_eq!([0, 2].map(|x| window.get_part(AccountId(x))), [Some(16_000), None]);
    }

    #[test]
    fn steady_load_is_rarely_signaled() {
        let mut window = create_window(&[]);
        for index in 5..205 {
            window.start_round(index.into());
            window.record_stored(name_batch(index), AccountId(0), count_payments(400));
            window.record_certified(name_batch(index - 5));
        }
        assert!((1..4).contains(&window.signal_count), "{}", window.signal_count);
    }
}
