//! Holds finalized blocks until their batches are on disk and the executor has room.

use std::{collections::VecDeque, sync::Arc};

use pelham_store::{ExecutionTask, Store};
use pelham_types::{BatchId, FullBlock, Height};

use crate::log::ValidatorLog;

/// The most finalized blocks that wait here.
const MAX_QUEUED_BLOCKS: usize = 256;
/// The number of blocks whose missing batches are fetched concurrently.
const FETCH_WINDOW_BLOCKS: usize = 24;
/// The most blocks that the executor holds.
const MAX_DISPATCHED_BLOCKS: u64 = 8;

/// Finalized blocks, in height order, on their way to the executor.
pub(crate) struct ExecutionQueue {
    pub store: Arc<Store>,
    blocks: VecDeque<Arc<FullBlock>>,
    /// The number of leading `blocks` whose missing batches have been reported.
    checked_count: usize,
    pub dispatched_height: Height,
    pub executed_height: Height,
    /// The highest queued or executed block that includes a batch.
    pub last_nonempty_height: Height,
}

impl ExecutionQueue {
    pub fn new(store: Arc<Store>, executed_height: Height) -> Self {
        Self {
            store,
            blocks: VecDeque::new(),
            checked_count: 0,
            dispatched_height: executed_height,
            executed_height,
            last_nonempty_height: 0,
        }
    }

    pub fn is_full(&self) -> bool {
        self.blocks.len() >= MAX_QUEUED_BLOCKS
    }

    pub fn is_executor_idle(&self) -> bool {
        self.dispatched_height == self.executed_height
    }

    pub fn is_executor_full(&self) -> bool {
        self.dispatched_height >= self.executed_height + MAX_DISPATCHED_BLOCKS
    }

    pub fn has_batch(&self, id: BatchId) -> bool {
        self.store.get_batches(&[id]).iter().all(Option::is_some)
    }

    pub fn push(&mut self, block: Arc<FullBlock>) {
        if !block.batches.is_empty() {
            self.last_nonempty_height = block.block.round;
        }
        self.blocks.push_back(block);
    }

    /// Appends a task for each leading block whose batches are all stored.
    pub fn dispatch_blocks(&mut self, log: &mut ValidatorLog, tasks: &mut Vec<ExecutionTask>) {
        while !self.is_executor_full()
            && let Some(block) = self.blocks.front().cloned()
            && let Some(batches) = self.store.get_batches(&block.batches).into_iter().collect()
        {
            self.blocks.pop_front();
            self.checked_count = self.checked_count.saturating_sub(1);
            self.dispatched_height = block.block.round;
            let replay_position = log.advance_replay_position(self.dispatched_height);
            tasks.push(ExecutionTask::Block { block, batches, replay_position });
        }
    }

    /// Returns whether the executor is idle, and the next block lacks nothing but an fsync.
    pub fn is_waiting_for_sync(&self, log: &ValidatorLog) -> bool {
        let next_block = self.blocks.front().filter(|_| self.is_executor_idle());
        next_block.is_some_and(|block| {
            let mut stored = block.batches.iter().zip(self.store.get_batches(&block.batches));
            stored.all(|(id, stored)| stored.is_some() || log.has_unsynced_batch(*id))
        })
    }

    /// Returns the missing batches of the blocks that have entered the fetch window, each once.
    pub fn take_missing_batches(&mut self) -> Vec<(Height, BatchId)> {
        let mut missing = Vec::new();
        for block in self.blocks.iter().take(FETCH_WINDOW_BLOCKS).skip(self.checked_count) {
            let stored = block.batches.iter().zip(self.store.get_batches(&block.batches));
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
