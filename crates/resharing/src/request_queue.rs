//! The order and the pace at which a validator serves requests that cost CPU time.

use std::collections::{BTreeMap, VecDeque};

/// A requester below this recent usage is served without a pause. A recovery at n = 120 takes half.
const ALLOWANCE_US: u64 = 250_000;
const USAGE_HALF_LIFE_US: u64 = 30_000_000;
/// The other requesters together get a third of a core.
const PAUSE_FACTOR: u64 = 2;
/// A further job of a requester replaces its oldest one.
const MAX_JOBS_PER_REQUESTER: usize = 3;

struct Account<Job> {
    usage_us: u64,
    served_at_us: u64,
    jobs: VecDeque<Job>,
}

/// Serves the requester with the least recent usage, and those above their allowance in turn.
pub struct RequestQueue<Key, Job> {
    accounts: BTreeMap<Key, Account<Job>>,
    pause_end_us: u64,
    halved_at_us: u64,
}

impl<Key, Job> Default for RequestQueue<Key, Job> {
    fn default() -> Self {
        Self { accounts: BTreeMap::new(), pause_end_us: 0, halved_at_us: 0 }
    }
}

impl<Key: Copy + Ord, Job> RequestQueue<Key, Job> {
    /// Adds a job of `requester`.
    pub fn push_job(&mut self, requester: Key, job: Job) {
        let create_account = || Account { usage_us: 0, served_at_us: 0, jobs: VecDeque::new() };
        let jobs = &mut self.accounts.entry(requester).or_insert_with(create_account).jobs;
        if jobs.len() == MAX_JOBS_PER_REQUESTER {
            jobs.pop_front();
        }
        jobs.push_back(job);
    }

    /// Returns the job to run now. Call [`Self::record_usage`] before taking another.
    pub fn pop_job(&mut self, now_us: u64) -> Option<(Key, Job)> {
        let halving_count = (now_us - self.halved_at_us) / USAGE_HALF_LIFE_US;
        self.halved_at_us += halving_count * USAGE_HALF_LIFE_US;
        self.accounts.retain(|_, account| {
            account.usage_us >>= halving_count.min(63);
            account.usage_us > 0 || !account.jobs.is_empty()
        });
        let waiting = self.accounts.iter_mut().filter(|(_, account)| !account.jobs.is_empty());
        let (key, account) =
            waiting.min_by_key(|(_, it)| (it.usage_us.min(ALLOWANCE_US), it.served_at_us))?;
        let is_due = account.usage_us < ALLOWANCE_US || now_us >= self.pause_end_us;
        Some((*key, account.jobs.pop_front_if(|_| is_due)?))
    }

    /// Returns when the waiting jobs are due at the latest, if there are any.
    pub fn get_deadline_us(&self) -> Option<u64> {
        self.accounts.values().any(|account| !account.jobs.is_empty()).then_some(self.pause_end_us)
    }

    /// Charges `requester` for a job that ran from `start_us` to `end_us`.
    pub fn record_usage(&mut self, requester: Key, start_us: u64, end_us: u64) {
        self.pause_end_us = end_us + PAUSE_FACTOR * (end_us - start_us);
        if let Some(account) = self.accounts.get_mut(&requester) {
            account.usage_us += end_us - start_us;
            account.served_at_us = end_us;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HONEST: u8 = 33;
    /// The cost of a dealing at n = 120.
    const FLOOD_JOB_US: u64 = 80_000;

    /// Requesters 0 to 32 flood from time 0. Returns the latencies of honest jobs of `costs_us`,
    /// which follow each other from `start_us`, and the total time in jobs.
    fn measure_latencies_us(start_us: u64, costs_us: &[u64]) -> (Vec<u64>, u64) {
        let mut queue = RequestQueue::default();
        (0..HONEST).for_each(|key| queue.push_job(key, FLOOD_JOB_US));
        let (mut now_us, mut busy_us, mut sent_at_us, mut latencies_us) = (0, 0, None, Vec::new());
        while let Some(cost_us) = costs_us.get(latencies_us.len()) {
            if now_us >= start_us && sent_at_us.is_none() {
                queue.push_job(HONEST, *cost_us);
                sent_at_us = Some(now_us);
            }
            let Some((key, cost_us)) = queue.pop_job(now_us) else {
                now_us = queue.get_deadline_us().unwrap();
                continue;
            };
            queue.record_usage(key, now_us, now_us + cost_us);
            (now_us, busy_us) = (now_us + cost_us, busy_us + cost_us);
            match key {
                HONEST => latencies_us.push(now_us - sent_at_us.take().unwrap()),
                _ => queue.push_job(key, FLOOD_JOB_US),
            }
        }
        (latencies_us, busy_us)
    }

    #[test]
    fn recovery_does_not_wait_for_a_lasting_flood() {
        let costs_us = [15_000, 80_000, 20_000];
        let (latencies_us, busy_us) = measure_latencies_us(600_000_000, &costs_us);
        assert_eq!(latencies_us, costs_us);
        assert!(busy_us < 240_000_000, "the flood took {busy_us} us of 600 s");
    }

    #[test]
    fn no_step_exceeds_the_longest_recovery_timeout() {
        let (latencies_us, _) = measure_latencies_us(0, &[80_000; 50]);
        assert!(latencies_us.iter().all(|latency_us| *latency_us < 12_000_000), "{latencies_us:?}");
    }
}
