//! The bundles whose ids are used, while they wait for their receipts. A state machine without I/O.
//!
//! A gateway proves old entries within a small budget, so the queue is here, where a late receipt
//! causes no copy. Each gateway gets one request at a time. See `journal/bug-retries-delay-new-transfers.md`.

use std::{collections::BTreeMap, time::Duration};

use pelham_types::{MemberSet, ValidatorIndex};

use crate::routing::BundleId;

/// The transfers that may wait, beyond those that were answered within a third of the receipt timeout.
const MIN_QUEUE_TRANSFERS: f64 = 8192.0;
/// The bounds of a request's timeout, which is three times the median duration.
const MIN_TIMEOUT_MS: u64 = 500;
const MAX_TIMEOUT_MS: u64 = 10_000;
/// A bundle's timeout doubles after each this many requests, of which a third may reach faulty gateways.
const REQUESTS_PER_DOUBLING: u32 = 3;

/// The ids of new bundles are checked before their upload while over one in this many has a retry.
const BUNDLES_PER_RETRY: u32 = 4;
/// The score above which they are checked, and its limit, which is the number of bundles that it remembers.
const MIN_SCREENING_SCORE: u32 = 8;
const MAX_SCREENING_SCORE: u32 = 32;
/// The upload of a lighter bundle costs little more than the check.
const MIN_SCREENED_WEIGHT: u32 = 32;

/// Decides whether a gateway should check a new bundle's ids before its upload. A gateway queues no bundle
/// with a retry, so each such upload is wasted, and frequent ones would saturate the member's link.
#[derive(Default)]
pub(super) struct Screening {
    score: u32,
    request_count: usize,
}

impl Screening {
    pub fn record_bundle_with_retry(&mut self) {
        self.score = MAX_SCREENING_SCORE.min(self.score + BUNDLES_PER_RETRY);
    }

    /// Records a new bundle of `weight`. Returns the one of `gateways` that should check it, if any.
    pub fn select_gateway(
        &mut self,
        weight: u32,
        gateways: &[ValidatorIndex],
    ) -> Option<ValidatorIndex> {
        self.score = self.score.saturating_sub(1);
        self.request_count += 1;
        let is_needed = self.score > MIN_SCREENING_SCORE && weight >= MIN_SCREENED_WEIGHT;
        self.request_count
            .checked_rem(gateways.len())
            .filter(|_| is_needed)
            .map(|index| gateways[index])
    }
}

/// What a bundle holds while it waits.
#[derive(Clone, Copy, Default)]
pub(super) struct RepeatLoad {
    pub transfer_count: usize,
    pub size_bytes: usize,
}

#[derive(Default)]
struct Repeat {
    load: RepeatLoad,
    /// The gateways that have found that an id is unused. With any, the bundle goes first, because it may be new.
    disputers: MemberSet,
    /// The latest request, unless it has timed out: its gateway and its deadline.
    request: Option<(ValidatorIndex, u64)>,
    asked_gateways: MemberSet,
    /// Whether a request to each responsive gateway has ended without the receipts.
    has_asked_all: bool,
    request_count: u32,
    first_request_at_ms: Option<u64>,
}

#[derive(Default)]
pub(super) struct RepeatQueue {
    bundles: BTreeMap<BundleId, Repeat>,
    total_load: RepeatLoad,
    max_pending_bytes: usize,
    /// The time constant of `answered_count`.
    memory_ms: f64,
    answered_count: f64,
    median_duration_ms: u64,
    request_count: usize,
    now_ms: u64,
}

impl RepeatQueue {
    pub fn new(max_pending_bytes: usize, receipt_timeout: Duration) -> Self {
        let memory_ms = (1000.0 * receipt_timeout.as_secs_f64() / 3.0).max(1.0);
        Self { max_pending_bytes, memory_ms, ..Self::default() }
    }

    pub fn contains(&self, id: BundleId) -> bool {
        self.bundles.contains_key(&id)
    }

    /// Returns whether callers that can wait should, so that a repeated file gets its receipts in time.
    pub fn is_full(&self) -> bool {
        self.total_load.transfer_count as f64 > MIN_QUEUE_TRANSFERS + self.answered_count
            || self.total_load.size_bytes > self.max_pending_bytes / 2
    }

    /// Returns whether further repeats would take the memory that new transfers need.
    pub fn is_overflowing(&self) -> bool {
        self.total_load.size_bytes > self.max_pending_bytes / 4 * 3
    }

    pub fn add_bundle(&mut self, id: BundleId, load: RepeatLoad) {
        self.total_load.transfer_count += load.transfer_count;
        self.total_load.size_bytes += load.size_bytes;
        self.bundles.insert(id, Repeat { load, ..Repeat::default() });
    }

    pub fn is_asked(&self, id: BundleId, gateway: ValidatorIndex) -> bool {
        self.bundles.get(&id).is_some_and(|repeat| repeat.asked_gateways.contains(gateway))
    }

    pub fn record_dispute(&mut self, id: BundleId, gateway: ValidatorIndex) {
        self.bundles.entry(id).and_modify(|repeat| _ = repeat.disputers.insert(gateway));
    }

    /// Records that `gateway` has found no entry for bundle `id`. Returns whether that refutes the list of used
    /// ids. It has no proof either, so another gateway must agree, unless none has supplied the receipts.
    pub fn record_denial(&mut self, id: BundleId, gateway: ValidatorIndex) -> bool {
        let Some(repeat) = self.bundles.get_mut(&id) else { return false };
        repeat.disputers.insert(gateway);
        repeat.request.take_if(|(asked, _)| *asked == gateway);
        repeat.asked_gateways.contains(gateway)
            && (repeat.disputers.len() > 1 || repeat.has_asked_all)
    }

    pub fn remove_bundle(&mut self, id: BundleId) {
        if let Some(Repeat { load, .. }) = self.bundles.remove(&id) {
            self.total_load.transfer_count -= load.transfer_count;
            self.total_load.size_bytes -= load.size_bytes;
        }
    }

    /// Records that every transfer of bundle `id` has its result.
    pub fn handle_completion(&mut self, now_ms: u64, id: BundleId) {
        if let Some(Repeat { load, first_request_at_ms: Some(start_ms), .. }) =
            self.bundles.get(&id)
        {
            self.answered_count += load.transfer_count as f64;
            let median_ms = self.median_duration_ms.max(MIN_TIMEOUT_MS / 3);
            self.median_duration_ms =
                (now_ms - start_ms).clamp(median_ms * 9 / 10, median_ms * 10 / 9);
        }
        self.remove_bundle(id);
    }

    /// Returns the `Receipts` requests to send, oldest bundle first, each to an idle one of `gateways`.
    pub fn poll_requests(
        &mut self,
        now_ms: u64,
        gateways: &[ValidatorIndex],
    ) -> Vec<(BundleId, ValidatorIndex)> {
        let elapsed_ms = now_ms - std::mem::replace(&mut self.now_ms, now_ms);
        self.answered_count *= (-(elapsed_ms as f64) / self.memory_ms).exp();
        if self.bundles.is_empty() || gateways.is_empty() {
            return Vec::new();
        }
        let responsive = MemberSet::from_iter(gateways.iter().copied());
        let mut idle = responsive;
        for Repeat { request, .. } in self.bundles.values_mut() {
            request
                .take_if(|(gateway, end_ms)| now_ms >= *end_ms || !responsive.contains(*gateway));
            request.iter().for_each(|(gateway, _)| idle.remove(*gateway));
        }
        let mut requests = Vec::new();
        for is_disputed in [true, false] {
            let is_due = |x: &Repeat| x.request.is_none() && x.disputers.is_empty() != is_disputed;
            for (&id, repeat) in self.bundles.iter_mut().filter(|(_, x)| is_due(x)) {
                if idle.is_empty() {
                    return requests;
                }
                if responsive.subtract(&repeat.asked_gateways).is_empty() {
                    // The first repetition goes to the disputers, whose denial now suffices.
                    let others = responsive.subtract(&repeat.disputers);
                    let is_first = !std::mem::replace(&mut repeat.has_asked_all, true);
                    let skips_others = is_first && others != responsive;
                    repeat.asked_gateways =
                        if skips_others { others } else { MemberSet::default() };
                }
                let candidates = idle.subtract(&repeat.asked_gateways);
                let (earlier, later) = gateways.split_at(self.request_count % gateways.len());
                let mut rotation = later.iter().chain(earlier).copied();
                let Some(gateway) = rotation.find(|&x| candidates.contains(x)) else { continue };
                let timeout_ms = MIN_TIMEOUT_MS.max(3 * self.median_duration_ms)
                    << (repeat.request_count / REQUESTS_PER_DOUBLING).min(8);
                repeat.request = Some((gateway, now_ms + timeout_ms.min(MAX_TIMEOUT_MS)));
                repeat.asked_gateways.insert(gateway);
                repeat.request_count += 1;
                repeat.first_request_at_ms.get_or_insert(now_ms);
                idle.remove(gateway);
                self.request_count += 1;
                requests.push((id, gateway));
            }
        }
        requests
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    const LOAD: RepeatLoad = RepeatLoad { transfer_count: 256, size_bytes: 1 << 19 };

    fn create_queue(bundle_count: BundleId) -> RepeatQueue {
        let mut queue = RepeatQueue::new(256 << 20, Duration::from_secs(60));
        (0..bundle_count).for_each(|id| queue.add_bundle(id, LOAD));
        queue
    }

    /// Twelve gateways each take `duration_ms` for a request, in turn, and the first `silent_count` never
    /// answer. Returns the requests that the others got for 400 bundles, and the time of the last result.
    fn drain_backlog(duration_ms: u64, silent_count: usize) -> (usize, u64) {
        let gateways = Vec::from_iter(ValidatorIndex::iter_first(12));
        let (mut queue, mut idle_at_ms) = (create_queue(400), [0; 12]);
        let (mut completions, mut request_count, mut now_ms) = (BTreeSet::new(), 0, 0);
        while !queue.bundles.is_empty() {
            for (id, gateway) in queue.poll_requests(now_ms, &gateways) {
                if usize::from(gateway) >= silent_count {
                    let end_ms = &mut idle_at_ms[usize::from(gateway)];
                    *end_ms = now_ms.max(*end_ms) + duration_ms;
                    completions.insert((*end_ms, id));
                    request_count += 1;
                }
            }
            now_ms += 20;
            for (_, id) in completions.extract_if(..(now_ms + 1, 0), |_| true) {
                queue.handle_completion(now_ms, id);
            }
        }
        (request_count, now_ms)
    }

    #[test]
    fn backlog_drains_at_the_rate_of_the_honest_gateways_with_few_copies() {
        for (duration_ms, silent_count) in [(100, 0), (100, 4), (2000, 0), (2000, 4)] {
            let (request_count, end_ms) = drain_backlog(duration_ms, silent_count);
            let least_ms = 400 * duration_ms / (12 - silent_count as u64);
            let summary = format!("{request_count} requests, {end_ms} ms against {least_ms}");
            assert!(request_count <= 500 && end_ms <= least_ms * 3 / 2, "{summary}");
        }
    }

    #[test]
    fn bundles_are_screened_only_while_many_have_retries() {
        let mut screening = Screening::default();
        let screened_counts = [5, 2, 1000].map(|retry_interval| {
            let is_screened = |index: &u32| {
                if index.is_multiple_of(retry_interval) {
                    screening.record_bundle_with_retry();
                }
                screening.select_gateway(528, &[ValidatorIndex(0)]).is_some()
            };
            (1..=100).filter(is_screened).count()
        });
        assert!(matches!(screened_counts, [0, 90..=100, 0..25]), "{screened_counts:?}");
    }

    #[test]
    fn disputed_bundle_goes_first() {
        let mut queue = create_queue(100);
        queue.record_dispute(99, ValidatorIndex(1));
        assert_eq!(queue.poll_requests(0, &[ValidatorIndex(0)]), [(99, ValidatorIndex(0))]);
    }

    #[test]
    fn one_gateway_cannot_refute_a_list_of_used_ids_and_another_is_asked_at_once() {
        let (mut queue, gateways) = (create_queue(1), [0, 1, 2].map(ValidatorIndex));
        assert_eq!(queue.poll_requests(0, &gateways), [(0, gateways[0])]);
        assert_eq!([(); 2].map(|()| queue.record_denial(0, gateways[0])), [false; 2]);
        assert_eq!(queue.poll_requests(0, &gateways), [(0, gateways[1])]);
        assert_eq!([2, 1].map(|index| queue.record_denial(0, gateways[index])), [false, true]);
    }

    #[test]
    fn one_denial_suffices_once_all_other_gateways_have_timed_out() {
        let gateways = [0, 1, 2, 3, 4, 5, 6].map(ValidatorIndex);
        for honest_gateway in gateways {
            let mut queue = create_queue(1);
            let refutation_ms = (0..60_000).step_by(50).find(|&now_ms| {
                queue.poll_requests(now_ms, &gateways) == [(0, honest_gateway)]
                    && queue.record_denial(0, honest_gateway)
            });
            assert!(
                refutation_ms.is_some_and(|x| x <= 3 * 500 + 3 * 1000 + 2000),
                "{refutation_ms:?}"
            );
            assert_eq!(queue.request_count, gateways.len() + 1);
        }
    }

    #[test]
    fn queue_is_full_beyond_what_was_recently_answered_or_half_of_the_memory() {
        let mut queue = create_queue(33);
        assert!(queue.is_full());
        for id in 0..2000 {
            queue.poll_requests(0, &[ValidatorIndex(0)]);
            queue.handle_completion(0, id);
            queue.add_bundle(id + 33, LOAD);
        }
        let add_bundle = |id| {
            queue.add_bundle(id, LOAD);
            (queue.is_full(), queue.is_overflowing())
        };
        let states = Vec::from_iter((5000..5400).map(add_bundle));
        assert_eq!(33 + states.partition_point(|state| !state.0), 256);
        assert_eq!(33 + states.partition_point(|state| !state.1), 384);
    }
}
