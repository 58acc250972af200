//! Detects a batch log or an executor that makes no progress, and tells the peers.
//!
//! Votes wait for neither, so such a validator still votes. But it ACKs no batch or computes no
//! header, and the operators must not count on it. Only the status depends on these reports.

use std::{collections::BTreeMap, fmt};

use pelham_storage::LogPosition;
use pelham_types::{Height, MAX_STEP_US, MemberSet, ValidatorIndex, frame::Message};

use super::Validator;
use crate::outbox::Outbox;

/// A task is stalled once it has taken longer than a step may.
const STALL_TIMEOUT_US: u64 = MAX_STEP_US;
/// A block may wait for a slow merge of the ID index, which a restart would repeat.
const EXECUTION_HANG_TIMEOUT_US: u64 = 6 * STALL_TIMEOUT_US;
const REPORT_INTERVAL_US: u64 = 500_000;
const REPORT_LIFETIME_US: u64 = 6 * REPORT_INTERVAL_US;

/// Work that has made no progress for longer than a step may take.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stall {
    /// What has stalled.
    pub task_name: &'static str,
    /// The time since its last progress.
    pub duration_us: u64,
    /// Whether no legitimate work takes that long, so that the process should be restarted.
    pub is_hung: bool,
}

impl fmt::Display for Stall {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (name, duration_s) = (self.task_name, self.duration_us / 1_000_000);
        write!(formatter, "{name} has made no progress for {duration_s} s; check the disk")
    }
}

/// The position of a task that has pending work, and the time at which it got there.
struct ProgressTimer<Position>(Option<(Position, u64)>);

impl<Position: PartialEq> ProgressTimer<Position> {
    /// Returns for how long the task has been at `position`, which is `None` while it is idle.
    fn update_position(&mut self, now_us: u64, position: Option<Position>) -> u64 {
        if self.0.as_ref().map(|(previous, _)| previous) != position.as_ref() {
            self.0 = position.map(|position| (position, now_us));
        }
        self.0.as_ref().map_or(0, |(_, since_us)| now_us.saturating_sub(*since_us))
    }
}

/// This validator's stall, and those that its peers have reported.
pub(super) struct Stalls {
    sync_timer: ProgressTimer<LogPosition>,
    execution_timer: ProgressTimer<Height>,
    /// The executed height at the start. The next block first upgrades an earlier release's files.
    initial_height: Height,
    pub own_stall: Option<Stall>,
    next_report_us: u64,
    /// When each peer's latest report expires.
    report_expiries_us: BTreeMap<ValidatorIndex, u64>,
}

impl Stalls {
    pub fn new(initial_height: Height) -> Self {
        let (own_stall, next_report_us, report_expiries_us) = Default::default();
        let (sync_timer, execution_timer) = (ProgressTimer(None), ProgressTimer(None));
        Self {
            sync_timer,
            execution_timer,
            initial_height,
            own_stall,
            next_report_us,
            report_expiries_us,
        }
    }

    pub fn record_report(&mut self, now_us: u64, peer: ValidatorIndex) {
        self.report_expiries_us.insert(peer, now_us + REPORT_LIFETIME_US);
    }

    pub fn list_stalled_peers(&self) -> MemberSet {
        self.report_expiries_us.keys().copied().collect()
    }
}

impl Validator {
    /// Updates the own stall, and sends the report that is due.
    pub(super) fn poll_stalls(&mut self, now_us: u64, outbox: &mut Outbox) {
        let (stalls, log, execution) = (&mut self.stalls, &self.batches.log, &self.execution);
        let sync_position = log.is_syncing().then(|| log.get_synced_position());
        let sync_us = stalls.sync_timer.update_position(now_us, sync_position);
        // The executor skips the void blocks after a boundary without a result.
        let is_executing = !execution.is_executor_idle() && !execution.has_executed_boundary;
        let height = is_executing.then_some(execution.executed_height);
        let execution_us = stalls.execution_timer.update_position(now_us, height);
        let is_execution_hung =
            execution_us > EXECUTION_HANG_TIMEOUT_US && height != Some(stalls.initial_height);
        let tasks = [
            Stall { task_name: "the batch log's sync", duration_us: sync_us, is_hung: true },
            Stall {
                task_name: "the executor",
                duration_us: execution_us,
                is_hung: is_execution_hung,
            },
        ];
        stalls.own_stall = tasks.into_iter().find(|task| task.duration_us > STALL_TIMEOUT_US);
        stalls.report_expiries_us.retain(|_, expiry_us| *expiry_us > now_us);
        if stalls.own_stall.is_some() && now_us >= stalls.next_report_us {
            stalls.next_report_us = now_us + REPORT_INTERVAL_US;
            outbox.push_shared(self.peers.all, vec![Message::Stalled]);
        }
    }
}
