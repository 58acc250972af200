//! Holds finalized blocks until their batches are on disk and the executor has room, and
//! chooses the blocks that it executes before they are finalized.

mod batch_limit;
mod dispatch_limit;

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use pelham_consensus::{BatchView, Chain};
use pelham_execution::{ExecutionTask, Store};
use pelham_storage::LogPosition;
use pelham_types::{BatchId, BlockId, FullBlock, Height};

pub(crate) use self::dispatch_limit::is_dispatch_limit;
use self::{batch_limit::BatchLimit, dispatch_limit::DispatchLimit};
use crate::log::BatchLog;

/// The most finalized blocks that wait here.
const MAX_QUEUED_BLOCKS: usize = 256;
/// The number of blocks whose missing batches are fetched concurrently.
const FETCH_WINDOW_BLOCKS: usize = 24;
/// The most blocks that the executor holds.
const MAX_DISPATCHED_BLOCKS: u64 = 8;
/// The highest prepared block is at most this far above the executed height.
const MAX_PREPARED_DEPTH: u64 = 12;
/// Bounds the work that Byzantine proposers can waste. Two cover a validator's first vote and the
/// block that is notarized in its place.
const MAX_PREPARATIONS_PER_HEIGHT: u8 = 2;

/// Finalized blocks, in height order, on their way to the executor.
pub(crate) struct ExecutionQueue {
    pub store: Arc<Store>,
    blocks: VecDeque<Arc<FullBlock>>,
    /// The number of leading `blocks` whose missing batches have been reported.
    checked_count: usize,
    /// The executor's branch of prepared blocks, from the height after `dispatched_height`.
    prepared: VecDeque<BlockId>,
    preparation_counts: BTreeMap<Height, u8>,
    /// The heights of the blocks without bundles, from about `executed_height` on. Ascending.
    empty_heights: VecDeque<Height>,
    pub batch_limit: BatchLimit,
    pub dispatch_limit: DispatchLimit,
    pub dispatched_height: Height,
    pub executed_height: Height,
    /// The highest queued or executed block that includes a bundle.
    pub last_nonempty_height: Height,
    epoch_number: u32,
    /// Whether the last block of that epoch has been executed, so that all later ones are void.
    pub has_executed_boundary: bool,
}

impl ExecutionQueue {
    pub fn new(store: Arc<Store>, executed_height: Height, epoch_number: u32) -> Self {
        Self {
            store,
            blocks: VecDeque::new(),
            checked_count: 0,
            prepared: VecDeque::new(),
            preparation_counts: BTreeMap::new(),
            empty_heights: VecDeque::new(),
            batch_limit: BatchLimit::default(),
            dispatch_limit: DispatchLimit::default(),
            dispatched_height: executed_height,
            executed_height,
            last_nonempty_height: 0,
            epoch_number,
            has_executed_boundary: false,
        }
    }

    pub fn set_executed_height(&mut self, height: Height) {
        let epoch = &self.store.get_configuration().committee.epoch;
        let boundary = epoch.boundaries.get(self.epoch_number as usize);
        self.has_executed_boundary = boundary.is_some_and(|block| block.round <= height);
        self.executed_height = height;
    }

    /// Drops the void blocks, which are those above `boundary_height`.
    pub fn enter_epoch(&mut self, epoch_number: u32, boundary_height: Height) {
        let last_height = boundary_height.max(self.executed_height);
        self.blocks.retain(|full| full.block.round <= last_height);
        self.empty_heights.retain(|height| *height <= last_height);
        self.prepared.clear();
        self.preparation_counts.clear();
        self.dispatched_height = self.dispatched_height.min(last_height);
        (self.checked_count, self.epoch_number) = (0, epoch_number);
        self.set_executed_height(self.executed_height);
    }

    pub fn is_full(&self) -> bool {
        self.blocks.len() >= MAX_QUEUED_BLOCKS
    }

    pub fn is_executor_idle(&self) -> bool {
        self.dispatched_height == self.executed_height
    }

    pub fn has_executor_backlog(&self) -> bool {
        self.dispatched_height >= self.executed_height + MAX_DISPATCHED_BLOCKS / 2
    }

    pub fn is_executor_full(&self) -> bool {
        self.dispatched_height >= self.executed_height + MAX_DISPATCHED_BLOCKS
    }

    pub fn has_batch(&self, id: BatchId) -> bool {
        self.store.pending.get_batches(&[id]).iter().all(Option::is_some)
    }

    /// Queues `block`. It `is_empty` if its batches are known to have no bundles.
    pub fn push(&mut self, block: Arc<FullBlock>, is_empty: bool) {
        self.empty_heights.retain(|&height| height > self.executed_height);
        if is_empty {
            self.empty_heights.push_back(block.block.round);
        } else {
            self.last_nonempty_height = block.block.round;
        }
        self.blocks.push_back(block);
    }

    /// Returns the number of unexecuted blocks that have no bundles.
    pub fn count_empty_blocks(&self) -> u64 {
        self.empty_heights.iter().filter(|&&height| height > self.executed_height).count() as u64
    }

    /// Appends a task for each leading block up to `max_height` whose batches are all stored.
    /// `log_block` returns the replay position of a checkpoint at that block.
    pub fn dispatch_blocks(
        &mut self,
        max_height: Height,
        tasks: &mut Vec<ExecutionTask>,
        mut log_block: impl FnMut(&Arc<FullBlock>) -> LogPosition,
    ) {
        while !self.is_executor_full()
            && self.dispatched_height < max_height
            && let Some(block) = self.blocks.front().cloned()
            && !self.store.is_upgrade_blocked()
            && let Some(batches) =
                self.store.pending.get_batches(&block.batches).into_iter().collect()
        {
            self.blocks.pop_front();
            self.checked_count = self.checked_count.saturating_sub(1);
            self.dispatched_height = block.block.round;
            self.preparation_counts.remove(&self.dispatched_height);
            if self.prepared.pop_front().is_some_and(|id| id != block.block.compute_id()) {
                self.prepared.clear();
            }
            let replay_position = log_block(&block);
            tasks.push(ExecutionTask::Block { block, batches, replay_position });
        }
    }

    /// Returns whether the executor is idle, and the next block lacks nothing but an fsync.
    pub fn is_waiting_for_sync(&self, log: &BatchLog) -> bool {
        let next_block = self.blocks.front().filter(|_| self.is_executor_idle());
        next_block.is_some_and(|block| {
            let stored = block.batches.iter().zip(self.store.pending.get_batches(&block.batches));
            let mut absent = stored.filter(|(_, stored)| stored.is_none()).peekable();
            absent.peek().is_some() && absent.all(|(id, _)| log.has_unsynced_batch(*id))
        })
    }

    /// Appends a task for each block up to `tip` that is not prepared, as far as their batches are
    /// stored. Finalized blocks go first, so nothing is prepared while one waits.
    pub fn prepare_blocks(
        &mut self,
        chain: &Chain,
        tip: BlockId,
        available: &dyn BatchView,
        tasks: &mut Vec<ExecutionTask>,
    ) {
        if !self.blocks.is_empty()
            || tip.round > self.executed_height + MAX_PREPARED_DEPTH
            || self.prepared.contains(&tip)
            || self.store.is_upgrade_blocked()
        {
            return;
        }
        for (depth, id) in chain.list_branch(tip).into_iter().flatten().enumerate() {
            if self.prepared.get(depth) == Some(&id) {
                continue;
            }
            let count = self.preparation_counts.entry(id.round).or_default();
            if *count < MAX_PREPARATIONS_PER_HEIGHT
                && let Some(block) = chain.get_full_block(id, available)
                && let Some(batches) =
                    self.store.pending.get_batches(&block.batches).into_iter().collect()
            {
                *count += 1;
                self.prepared.truncate(depth);
                self.prepared.push_back(id);
                tasks.push(ExecutionTask::Prepare { block, batches });
            } else {
                return;
            }
        }
    }

    /// Returns the missing batches of the blocks that have entered the fetch window, each once.
    pub fn take_missing_batches(&mut self) -> Vec<(Height, BatchId)> {
        let mut missing = Vec::new();
        for block in self.blocks.iter().take(FETCH_WINDOW_BLOCKS).skip(self.checked_count) {
            let stored = block.batches.iter().zip(self.store.pending.get_batches(&block.batches));
            missing.extend(
                stored
                    .filter(|(_, stored)| stored.is_none())
                    .map(|(id, _)| (block.block.round, *id)),
            );
            self.checked_count += 1;
        }
        missing
    }
}
