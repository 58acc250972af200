//! Holds the number of unanswered transfers within the router's window, and that of unsigned ones within its queue.

use std::{
    collections::VecDeque,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
    },
    time::Duration,
};

use parking_lot::Mutex;
use tokio::sync::oneshot;

/// Callers that wait leave this fraction of the window to those that cannot, so that a large file
/// does not get single payments refused.
const RESERVE_DIVISOR: u64 = 8;

/// The client takes no new transfer now, because it would get no receipt in time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the network is overloaded; retry after {retry_after:?}")]
pub struct Overload {
    /// The time in which the unanswered transfers should get their results.
    pub retry_after: Duration,
}

#[derive(Default)]
pub(super) struct Intake {
    window_size: AtomicU64,
    /// The limit on `unsigned_count`.
    queue_size: AtomicU64,
    retry_after_ms: AtomicU64,
    /// Whether the callers that can wait must do so, whatever the window.
    are_waiters_paused: AtomicBool,
    pending_count: AtomicU64,
    /// Those of the pending transfers that are in no bundle yet.
    unsigned_count: AtomicU64,
    waiting_count: AtomicU64,
    /// The callers without a slot and their transfer counts, oldest first. Whoever makes room serves
    /// them all, so that none waits for another's task to run.
    waiters: Mutex<VecDeque<(oneshot::Sender<WindowSlot>, u64)>>,
}

/// One item's part of the window, until it is dropped.
pub(super) struct WindowSlot {
    intake: Arc<Intake>,
    transfer_count: u64,
    is_signed: bool,
}

/// Counts a caller as waiting, until it is dropped.
struct WaitGuard<'a>(&'a AtomicU64);

impl Intake {
    pub fn set_limits(self: &Arc<Self>, window_size: u64, queue_size: u64, retry_after_ms: u64) {
        self.retry_after_ms.store(retry_after_ms, SeqCst);
        self.window_size.store(window_size, SeqCst);
        self.queue_size.store(queue_size, SeqCst);
        self.serve_waiters();
    }

    /// Makes callers of [`Self::reserve_slot`] wait while `is_paused`. [`Self::set_limits`] must follow.
    pub fn pause_waiters(&self, is_paused: bool) {
        self.are_waiters_paused.store(is_paused, SeqCst);
    }

    pub fn count_pending(&self) -> u64 {
        self.pending_count.load(SeqCst)
    }

    /// Fails if the window is full, with the transfers that wait for it.
    pub fn check_capacity(&self) -> Result<(), Overload> {
        let waiting_count = self.waiting_count.load(SeqCst);
        let has_room = self.pending_count.load(SeqCst) + waiting_count
            < self.window_size.load(SeqCst)
            && self.unsigned_count.load(SeqCst) + waiting_count < self.queue_size.load(SeqCst);
        if has_room { Ok(()) } else { Err(self.get_overload()) }
    }

    pub fn get_overload(&self) -> Overload {
        Overload { retry_after: Duration::from_millis(self.retry_after_ms.load(SeqCst)) }
    }

    pub fn try_reserve_slot(self: &Arc<Self>) -> Option<WindowSlot> {
        self.reserve_slot_below(1, |size| size)
    }

    /// Waits for a slot, after the earlier callers. Cancel-safe. The last slot may exceed the limits, so
    /// that a link fits in any window.
    pub async fn reserve_slot(self: &Arc<Self>, transfer_count: u64) -> WindowSlot {
        if self.waiting_count.load(SeqCst) == 0
            && let Some(slot) = self.reserve_waiter_slot(transfer_count)
        {
            return slot;
        }
        let waiting_count = self.waiting_count.fetch_add(1, SeqCst) as usize;
        let (_guard, (sender, slot)) = (WaitGuard(&self.waiting_count), oneshot::channel());
        {
            let mut waiters = self.waiters.lock();
            if waiters.len() > 2 * waiting_count {
                waiters.retain(|(waiter, _)| !waiter.is_closed());
            }
            waiters.push_back((sender, transfer_count));
        }
        self.serve_waiters();
        slot.await
            .expect("the intake outlives this call, and keeps each sender until it has a slot")
    }

    fn reserve_waiter_slot(self: &Arc<Self>, transfer_count: u64) -> Option<WindowSlot> {
        if self.are_waiters_paused.load(SeqCst) {
            return None;
        }
        self.reserve_slot_below(transfer_count, |size| size - size / RESERVE_DIVISOR)
    }

    fn reserve_slot_below(
        self: &Arc<Self>,
        transfer_count: u64,
        get_limit: fn(u64) -> u64,
    ) -> Option<WindowSlot> {
        if self.unsigned_count.load(SeqCst) >= get_limit(self.queue_size.load(SeqCst)) {
            return None;
        }
        let max_count = get_limit(self.window_size.load(SeqCst));
        let increment = |count| (count < max_count).then_some(count + transfer_count);
        let result = self.pending_count.fetch_update(SeqCst, SeqCst, increment);
        result.ok()?;
        self.unsigned_count.fetch_add(transfer_count, SeqCst);
        Some(WindowSlot { intake: Arc::clone(self), transfer_count, is_signed: false })
    }

    fn serve_waiters(self: &Arc<Self>) {
        if self.waiting_count.load(SeqCst) == 0 {
            return;
        }
        let (mut waiters, mut grants) = (self.waiters.lock(), Vec::new());
        while let Some((waiter, count)) = waiters.front() {
            let slot = if waiter.is_closed() { None } else { self.reserve_waiter_slot(*count) };
            let waiter = waiters.pop_front_if(|(waiter, _)| slot.is_some() || waiter.is_closed());
            let Some((waiter, _)) = waiter else { break };
            grants.extend(slot.map(|slot| (waiter, slot)));
        }
        // The slot of a caller that has just been cancelled is dropped, which takes the lock again.
        drop(waiters);
        grants.into_iter().for_each(|(waiter, slot)| drop(waiter.send(slot)));
    }
}

impl WindowSlot {
    pub fn record_signature(&mut self) {
        if !std::mem::replace(&mut self.is_signed, true) {
            self.intake.unsigned_count.fetch_sub(self.transfer_count, SeqCst);
        }
    }
}

impl Drop for WindowSlot {
    fn drop(&mut self) {
        self.record_signature();
        self.intake.pending_count.fetch_sub(self.transfer_count, SeqCst);
        self.intake.serve_waiters();
    }
}

impl Drop for WaitGuard<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, SeqCst);
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[tokio::test]
    async fn waiting_callers_keep_their_order_and_leave_room_for_the_others() {
        let intake = Arc::new(Intake::default());
        intake.set_limits(16, 100, 300);
        let mut slots =
            Vec::from_iter(std::iter::from_fn(|| intake.reserve_slot(1).now_or_never()));
        assert_eq!(slots.len(), 14);
        let [mut first, mut second] = [(); 2].map(|()| Box::pin(intake.reserve_slot(1)));
        assert!(first.as_mut().now_or_never().is_none() && intake.check_capacity().is_ok());
        assert!(second.as_mut().now_or_never().is_none());
        let retry_after = Duration::from_millis(300);
        assert_eq!(intake.check_capacity(), Err(Overload { retry_after }));
        assert_eq!(Vec::from_iter(std::iter::from_fn(|| intake.try_reserve_slot())).len(), 2);
        slots.pop();
        assert!(second.as_mut().now_or_never().is_none());
        slots.push(first.await);
        intake.set_limits(32, 100, 300);
        second.await;
    }

    #[tokio::test]
    async fn waiting_caller_needs_no_earlier_one_to_run_and_a_cancelled_one_returns_its_slot() {
        let intake = Arc::new(Intake::default());
        let [mut first, mut second, mut third] = [(); 3].map(|()| Box::pin(intake.reserve_slot(1)));
        for caller in [&mut first, &mut second, &mut third] {
            assert!(caller.now_or_never().is_none());
        }
        intake.set_limits(2, 100, 300);
        let slot = second.now_or_never();
        assert!(slot.is_some() && third.as_mut().now_or_never().is_none());
        drop(first);
        assert!(third.now_or_never().is_some());
    }

    #[tokio::test]
    async fn link_counts_each_leg_and_fits_in_a_smaller_window() {
        let intake = Arc::new(Intake::default());
        intake.set_limits(4, 100, 300);
        let link_slot = intake.reserve_slot(16).await;
        assert!(intake.try_reserve_slot().is_none());
        drop(link_slot);
        assert_eq!(Vec::from_iter(std::iter::from_fn(|| intake.try_reserve_slot())).len(), 4);
    }

    #[test]
    fn unsigned_transfers_have_a_lower_limit() {
        let intake = Arc::new(Intake::default());
        intake.set_limits(16, 4, 300);
        let mut slots = Vec::from_iter(std::iter::from_fn(|| intake.try_reserve_slot()));
        assert!(slots.len() == 4 && intake.check_capacity().is_err());
        slots[0].record_signature();
        assert!(intake.check_capacity().is_ok());
    }
}
