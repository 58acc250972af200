//! Chooses the read replicas that announce to a client. It does no I/O.
//!
//! A replica that is new to its job must first find the dishonest holders, and its requests share no
//! packets with other members'. So each announcer gets only one verdict for each *period* between two
//! renewals of its lease. One that has served well outlasts a cut-off, and a new one that fails is
//! replaced at once.

use std::collections::BTreeMap;

use pelham_flow::{PeerRanking, Verdict, config::ANNOUNCER_COUNT};
use pelham_types::{MemberSet, ValidatorIndex};

/// Beyond this many payloads in a period, a creditor tolerates some misses without announcements.
const LARGE_PERIOD_PAYLOADS: u64 = 2048;
/// It tolerates one miss for this many further payloads. Announcements would add a tenth to its
/// download, and cause a copy of each push that is late.
const PAYLOADS_PER_TOLERATED_MISS: u64 = 32;

/// What the announcers have done in one period.
#[derive(Default)]
pub(super) struct PeriodRecord {
    /// The certified payloads that were not pushed.
    pub miss_count: u64,
    /// The certified payloads that had arrived without a read after the certificate.
    pub claimed_count: u64,
    announcers: BTreeMap<ValidatorIndex, AnnouncerRecord>,
}

#[derive(Clone, Copy, Default)]
struct AnnouncerRecord {
    /// The missed payloads that it did not announce.
    omission_count: u64,
    timely_request_count: u64,
    overdue_request_count: u64,
}

pub(super) struct AnnouncerRanking(PeerRanking);

impl PeriodRecord {
    /// Returns whether enough payloads were missed to pay for announcements.
    pub fn needs_announcements(&self) -> bool {
        let excess_count = self.claimed_count.saturating_sub(LARGE_PERIOD_PAYLOADS);
        self.miss_count > excess_count / PAYLOADS_PER_TOLERATED_MISS
    }

    pub fn record_miss(&mut self, silent_announcers: MemberSet) {
        self.miss_count += 1;
        for announcer in silent_announcers.iter() {
            self.announcers.entry(announcer).or_default().omission_count += 1;
        }
    }

    pub fn record_request(&mut self, announcer: ValidatorIndex, is_timely: bool) {
        let record = self.announcers.entry(announcer).or_default();
        record.timely_request_count += u64::from(is_timely);
        record.overdue_request_count += u64::from(!is_timely);
    }

    /// Returns whether `announcer` has omitted most missed payloads, or has been slow. If none was
    /// timely, the client's link may be the cause.
    pub fn has_failed(&self, announcer: ValidatorIndex) -> bool {
        let record = self.announcers.get(&announcer).copied().unwrap_or_default();
        let is_slow = record.overdue_request_count > record.timely_request_count
            && self.announcers.values().any(|x| x.timely_request_count > x.overdue_request_count);
        2 * record.omission_count > self.miss_count || is_slow
    }
}

impl AnnouncerRanking {
    /// Ties among `candidates` are broken by their order.
    pub fn new(candidates: Vec<ValidatorIndex>) -> Self {
        Self(PeerRanking::new(candidates, 1))
    }

    /// Judges `announcers` by `record`. Those in `unresponsive` have not confirmed their lease.
    pub fn end_period(
        &mut self,
        now_us: u64,
        announcers: MemberSet,
        unresponsive: MemberSet,
        record: &PeriodRecord,
    ) {
        for announcer in announcers.iter() {
            let verdict = match unresponsive.contains(announcer) || record.has_failed(announcer) {
                true => Verdict::Failed,
                false if record.miss_count > 0 => Verdict::Complete,
                false => continue,
            };
            self.0.record_request(now_us, announcer);
            self.0.record_response(now_us, announcer, now_us, verdict);
        }
    }

    pub fn select_announcers(&self, now_us: u64) -> MemberSet {
        self.0.rank_peers(now_us).into_iter().take(ANNOUNCER_COUNT).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_set<const COUNT: usize>(indexes: [u16; COUNT]) -> MemberSet {
        indexes.map(ValidatorIndex).into_iter().collect()
    }

    /// Ends a period in which `silent` have omitted the one missed payload.
    fn end_period(ranking: &mut AnnouncerRanking, silent: MemberSet) -> MemberSet {
        let mut record = PeriodRecord::default();
        record.record_miss(silent);
        ranking.end_period(0, ranking.select_announcers(0), MemberSet::default(), &record);
        ranking.select_announcers(0)
    }

    #[test]
    fn new_announcer_is_replaced_after_one_failed_period_and_a_proven_one_after_three() {
        let mut ranking = AnnouncerRanking::new(ValidatorIndex::iter_first(9).collect());
        assert_eq!(end_period(&mut ranking, build_set([1])), build_set([0, 2, 3]));
        (0..8).for_each(|_| _ = end_period(&mut ranking, build_set([])));
        let sets = [(); 3].map(|()| end_period(&mut ranking, build_set([0])));
        assert_eq!(sets, [[0, 2, 3], [0, 2, 3], [2, 3, 4]].map(build_set));
    }

    #[test]
    fn only_a_large_creditor_tolerates_a_few_misses_without_announcements() {
        let counts = [(100, 0), (2000, 1), (30_000, 500), (30_000, 1500)];
        let results = counts.map(|(claimed_count, miss_count)| {
            PeriodRecord { claimed_count, miss_count, ..Default::default() }.needs_announcements()
        });
        assert_eq!(results, [false, true, false, true]);
    }

    #[test]
    fn slow_announcer_fails_only_if_another_is_timely() {
        let mut record = PeriodRecord::default();
        [0, 1].into_iter().for_each(|index| record.record_request(ValidatorIndex(index), false));
        assert!(!record.has_failed(ValidatorIndex(0)));
        record.record_request(ValidatorIndex(2), true);
        assert_eq!([0, 2].map(|index| record.has_failed(ValidatorIndex(index))), [true, false]);
    }
}
