//! Runs one class of requests within a [`SharedBudget`].

use std::{collections::BTreeMap, pin::pin, sync::Arc, time::Duration};

use parking_lot::Mutex;
use pelham_flow::{Budget, SharedBudget, config::REQUEST_COST_NS};
use pelham_types::FaultBounds;
use tokio::{
    sync::{OwnedMutexGuard, Semaphore},
    time::{sleep, timeout},
};

use crate::{
    blocking::{measure_cpu_time, run_blocking},
    clock::{get_time_us, wait_until},
};

/// The mean time between two refusals of any members. Each costs packets, which no budget counts.
const REFUSAL_INTERVAL: Duration = Duration::from_millis(20);
/// The most jobs of one class that run at a time.
const MAX_CONCURRENT_JOBS: usize = 4;
/// A longer job is waiting, probably for the archive, which limits its own readers. It then stops
/// holding up its member's other requests, and counting toward [`MAX_CONCURRENT_JOBS`].
const MAX_EXCLUSIVE_TIME: Duration = Duration::from_millis(500);

/// Admits each member's requests within a [`Budget`].
pub struct Throttle {
    budget: Budget,
    shares: Mutex<SharedBudget>,
    job_permits: Arc<Semaphore>,
    /// Held from the rate check until the charge, so that each request sees the previous one's cost.
    member_locks: Mutex<BTreeMap<u16, Arc<tokio::sync::Mutex<()>>>>,
}

/// An admitted request. Dropping it charges its member.
pub struct Permit {
    throttle: Arc<Throttle>,
    member: u16,
    pub(crate) cost_ns: u64,
    member_lock: Option<OwnedMutexGuard<()>>,
}

impl Throttle {
    /// Creates a throttle in which each member's bucket starts full.
    pub fn new(bounds: FaultBounds, budget: Budget) -> Arc<Self> {
        Arc::new(Self {
            budget,
            shares: Mutex::new(SharedBudget::new(bounds.byzantine_count, budget)),
            job_permits: Arc::new(Semaphore::new(MAX_CONCURRENT_JOBS)),
            member_locks: Mutex::default(),
        })
    }

    /// Waits until `member` is within its share, or returns `None` if its request must be refused.
    pub async fn admit_request(self: &Arc<Self>, member: u16) -> Option<Permit> {
        let member_lock = self.member_locks.lock().entry(member).or_default().clone();
        let (member_lock, now_us) = (Some(member_lock.lock_owned().await), get_time_us());
        let delay_us = self.shares.lock().get_delay_us(now_us, member);
        if delay_us > self.budget.max_delay_us {
            let throttled_count = self.shares.lock().count_throttled(now_us);
            sleep(REFUSAL_INTERVAL * throttled_count as u32).await;
            return None;
        }
        // A timer takes at least 1 ms. A shorter delay adds to that of the next request instead.
        wait_until(Some(now_us + delay_us.saturating_sub(2000))).await;
        Some(Permit { throttle: self.clone(), member, cost_ns: REQUEST_COST_NS, member_lock })
    }

    /// Charges `member` for work that it did without a [`Permit`].
    pub fn charge_member(&self, member: u16, cost_ns: u64) {
        self.shares.lock().charge_member(get_time_us(), member, cost_ns);
    }
}

impl Permit {
    /// Adds `byte_count` received or sent bytes to the charge.
    pub fn charge_bytes(&mut self, byte_count: usize) {
        self.add_cost(self.throttle.budget.byte_cost_ns * byte_count as u64);
    }

    /// Runs `job` on a blocking thread, and charges its CPU time even if the future is dropped.
    pub async fn run_job<T: Send + 'static>(
        mut self,
        job: impl FnOnce(&mut Self) -> T + Send + 'static,
    ) -> T {
        let job_permit = self.throttle.job_permits.clone().acquire_owned().await;
        let guards = Arc::new(Mutex::new(Some((job_permit, self.member_lock.take()))));
        let job_guards = guards.clone();
        let mut result = pin!(run_blocking(move || {
            let (value, cpu_time) = measure_cpu_time(|| job(&mut self));
            self.add_cost(cpu_time.as_nanos() as u64);
            drop(self);
            job_guards.lock().take();
            value
        }));
        if let Ok(value) = timeout(MAX_EXCLUSIVE_TIME, &mut result).await {
            return value;
        }
        guards.lock().take();
        result.await
    }

    /// Adds `cost_ns` to the charge.
    pub fn add_cost(&mut self, cost_ns: u64) {
        self.cost_ns += cost_ns;
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.throttle.charge_member(self.member, self.cost_ns);
    }
}

#[cfg(test)]
mod tests {
    use pelham_flow::config::OWN_READ_BUDGET;

    use super::*;

    #[tokio::test]
    async fn blocked_jobs_hold_up_neither_their_member_nor_the_class() {
        let throttle =
            Throttle::new(FaultBounds::from_validator_count(6).unwrap(), OWN_READ_BUDGET);
        let mut senders = Vec::new();
        let run_jobs = async {
            for _ in 0..MAX_CONCURRENT_JOBS {
                let (sender, receiver) = std::sync::mpsc::channel::<()>();
                let permit = throttle.admit_request(0).await.unwrap();
                tokio::spawn(permit.run_job(move |_| receiver.recv()));
                senders.push(sender);
            }
            throttle.admit_request(0).await.unwrap().run_job(|_| ()).await;
        };
        tokio::time::timeout(Duration::from_secs(30), run_jobs).await.unwrap();
    }
}
