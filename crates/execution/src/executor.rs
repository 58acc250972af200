//! The single writer of the store.

use std::{
    collections::BTreeMap,
    sync::{Arc, atomic::Ordering},
};

use pelham_ledger::Ledger;
use pelham_storage::{IdIndex, Job, Log, LogPosition, Series, StorageError};
use pelham_types::{BlockId, CertifiedHeader, FullBlock, Header, Height};

use crate::{
    Checkpoint, ExecutedBlock, LOG_NAME, Store, StoreConfig, StoreError, StoredBatch,
    branch::{Branch, PreparedBlock},
    checkpoint::{SavedState, write_copy},
    error::Result,
    history::{BatchReference, HistoryWriter, MAX_CERTIFICATE_LAG_HEIGHTS, Source},
    recent_batches::RecentBatches,
    sealing::SealingPoint,
};

/// The most certificates that wait for their heights to be executed. The highest are dropped.
const MAX_EARLY_CERTIFICATES: usize = 8192;
/// Beyond this many entries, a restart reads the disk for each ID that it executes again, because
/// the filters take too long to load. Further entries bring the next checkpoint closer by this factor.
const LARGE_LEDGER_ENTRIES: u64 = 250_000_000;
const LARGE_LEDGER_WEIGHT: u64 = 12;

/// A block counts as this many entries toward the open payments that a checkpoint may write.
const BLOCK_WORK: u64 = 128;
/// So many open payments never delay a checkpoint.
const MIN_CHECKPOINT_WORK: u64 = 1024;

/// Work for the [`Executor`].
#[derive(Clone, Debug)]
pub enum ExecutionTask {
    /// A block that may never be finalized, whose parent is prepared or is the last finalized
    /// block. It replaces the prepared blocks above that parent. The caller bounds their number.
    Prepare {
        /// The block.
        block: Arc<FullBlock>,
        /// The block's batches, in its order.
        batches: Vec<StoredBatch>,
    },
    /// The next finalized block. Unless it is the first prepared block, all of those are dropped.
    Block {
        /// The block.
        block: Arc<FullBlock>,
        /// The block's batches, in its order.
        batches: Vec<StoredBatch>,
        /// The synced log position that a checkpoint at this height saves.
        replay_position: LogPosition,
    },
    /// A verified certificate. It may be repeated, out of order or ahead of execution.
    Certificate(CertifiedHeader),
    /// The validator has entered this epoch. Until then, blocks that follow the boundary of its
    /// previous epoch are void, and are skipped without a result.
    EnterEpoch(u32),
}

/// The header that a task produced.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ExecutionResult {
    /// The header that the block has if it is finalized.
    Prepared(Header),
    /// The header of a finalized block, which is now in the store.
    Committed(Header),
}

/// Executes blocks and records certificates. After an error it must be dropped.
pub struct Executor {
    store: Arc<Store>,
    config: StoreConfig,
    state: SavedState,
    index: IdIndex,
    branch: Branch,
    execution_count: u64,
    /// The epoch of the committee that supplies the blocks.
    epoch_number: u32,
    /// The segment of the last queued checkpoint's replay position.
    checkpoint_segment_index: u32,
    /// The value of [`count_work`] at the last queued checkpoint.
    checkpoint_work: u64,
    /// Whether an interval between checkpoints has ended since then.
    is_checkpoint_due: bool,
    /// False until the first block, because restoring reads the log, which is attached later.
    has_restored_ids: bool,
    history_writer: HistoryWriter,
    recent_batches: RecentBatches,
    early_certificates: BTreeMap<Height, CertifiedHeader>,
}

/// Pending checkpoints and index maintenance. It may run on any thread.
#[must_use = "checkpoints become durable only when the job runs"]
pub struct StoreJob {
    store: Arc<Store>,
    job: Job,
}

impl Executor {
    pub(crate) fn open(
        store: Arc<Store>,
        mut state: SavedState,
        index: IdIndex,
        config: StoreConfig,
    ) -> Result<Self> {
        let writer_id = store.file_system.generate_salt();
        let history_writer = HistoryWriter::open(&store.history, &state, writer_id)?;
        // This reads a certificate, so a torn one must have been removed.
        store.offer_checkpoint_snapshot(&mut state);
        Ok(Self {
            history_writer,
            epoch_number: store.network.epoch.get_number(),
            checkpoint_segment_index: state.replay_position.get_segment_index(),
            checkpoint_work: count_work(&state.ledger),
            is_checkpoint_due: false,
            store,
            config,
            state,
            index,
            branch: Branch::default(),
            execution_count: 0,
            has_restored_ids: false,
            recent_batches: RecentBatches::default(),
            early_certificates: BTreeMap::new(),
        })
    }

    /// Returns the last executed block, which after opening is that of the last checkpoint.
    pub fn get_checkpoint(&self) -> Checkpoint {
        let SavedState { ledger, replay_position, .. } = &self.state;
        Checkpoint { block: ledger.get_last_block(), replay_position: *replay_position }
    }

    /// Returns the header of the last executed block.
    pub fn get_last_header(&self) -> Option<Header> {
        self.state.ledger.get_last_header()
    }

    /// Returns the number of times that a block was executed, tentatively or not.
    pub fn get_execution_count(&self) -> u64 {
        self.execution_count
    }

    /// Carries out `task`, and returns the header if it was a block.
    pub fn handle_task(&mut self, task: ExecutionTask) -> Result<Option<ExecutionResult>> {
        self.store.clone().detect_write_damage(|| match task {
            ExecutionTask::Prepare { block, .. } if self.follows_boundary(block.block.round) => {
                Ok(None)
            }
            ExecutionTask::Block { .. } if self.has_ended_epoch(&self.state.ledger) => Ok(None),
            ExecutionTask::EnterEpoch(number) => {
                self.epoch_number = number;
                Ok(None)
            }
            ExecutionTask::Prepare { block, batches } => {
                let header = self.prepare_block(&block, &batches)?;
                self.store.prepared_height.fetch_max(header.height, Ordering::AcqRel);
                if self.has_ended_epoch(self.branch.get_ledger(&self.state.ledger)) {
                    self.store.prepared_boundary_height.fetch_max(header.height, Ordering::AcqRel);
                }
                Ok(Some(ExecutionResult::Prepared(header)))
            }
            ExecutionTask::Block { block, batches, replay_position } => {
                let header = self.handle_block(&block, batches, replay_position)?;
                Ok(Some(ExecutionResult::Committed(header)))
            }
            ExecutionTask::Certificate(certified) => {
                self.handle_certificate(certified).map(|()| None)
            }
        })
    }

    fn has_ended_epoch(&self, ledger: &Ledger) -> bool {
        ledger.get_configuration().committee.epoch.get_number() > self.epoch_number
    }

    /// Returns whether the last prepared or committed block is a boundary below `height`.
    fn follows_boundary(&self, height: Height) -> bool {
        let ledger = self.branch.get_ledger(&self.state.ledger);
        ledger.get_last_block().round < height && self.has_ended_epoch(ledger)
    }

    /// Queues a checkpoint of the current state. The next [`StoreJob`] makes it durable.
    pub fn start_checkpoint(&mut self) -> Result<()> {
        let (store, point) = (self.store.clone(), SealingPoint::from(&self.state));
        self.checkpoint_segment_index = point.replay_position.get_segment_index();
        self.checkpoint_work = count_work(&self.state.ledger);
        self.is_checkpoint_due = false;
        let (sealing_store, mut state) = (store.clone(), self.state.clone());
        let head = store.snapshot_source.lock().head.clone();
        state.earlier_snapshot = head.filter(|x| x.get_height() < state.get_executed_height());
        Ok(self.index.checkpoint_with_listener(
            move || {
                let bytes = state.encode();
                store.history.sync_files()?;
                write_copy(&*store.file_system, &bytes).map(|()| bytes)
            },
            move || *sealing_store.durable_checkpoint.lock() = point,
        )?)
    }

    /// Continues the log, whose replay has failed with `cause`, in a new segment, from which the next
    /// replay starts. The checkpoint's heights keep their records, and the peers provide later ones.
    pub(crate) fn skip_log_tail(mut self, cause: &StorageError) -> Result<()> {
        let (store, position) = (self.store.clone(), self.state.replay_position);
        let log = Log::open_new_segment(store.file_system.clone(), LOG_NAME, position)?;
        self.state.replay_position = log.get_synced_position();
        // A record may refer to the previous segment.
        let first_index = position.get_segment_index().saturating_sub(1);
        for index in first_index..self.state.replay_position.get_segment_index() {
            let file_name = Series::from_log_name(LOG_NAME).get_file_name(index);
            store.report_segment(&file_name, true, cause);
        }
        store.damage.report_unexecutable_batches(&[])?;
        self.start_checkpoint()?;
        std::iter::from_fn(|| self.take_job()).try_for_each(StoreJob::run)
    }

    /// Returns the pending disk work, unless there is none or an earlier job is still running.
    /// Call it after each task.
    pub fn take_job(&mut self) -> Option<StoreJob> {
        Some(StoreJob { job: self.index.take_job()?, store: self.store.clone() })
    }

    fn handle_block(
        &mut self,
        block: &FullBlock,
        mut batches: Vec<StoredBatch>,
        replay_position: LogPosition,
    ) -> Result<Header> {
        let id = block.block.compute_id();
        self.check_task(block, &batches, self.state.ledger.get_last_block())?;
        let prepared = match self.branch.pop_block(id) {
            Some(prepared) => prepared,
            None => {
                self.prepare_block(block, &batches)?;
                self.branch.pop_block(id).expect("the block has replaced the branch")
            }
        };
        self.adopt_late_chunks(&mut batches);
        let previous_interval = self.compute_checkpoint_interval();
        let header = self.commit_block(block, &batches, prepared)?;
        self.state.replay_position = replay_position;
        if let Some(certified) = self.early_certificates.remove(&header.height) {
            self.handle_certificate(certified)?;
        }
        // Only a checkpoint lets log segments move to the archive.
        let can_seal_segments = self.config.segment_bytes.is_some()
            && replay_position.get_segment_index() > self.checkpoint_segment_index + 1;
        let is_requested = self.store.is_checkpoint_requested.swap(false, Ordering::Relaxed);
        self.is_checkpoint_due |= self.compute_checkpoint_interval() > previous_interval;
        // A checkpoint writes every open payment, so it waits for as much work as that is.
        let ledger = &self.state.ledger;
        let is_amortized = || {
            count_work(ledger) - self.checkpoint_work + MIN_CHECKPOINT_WORK
                >= ledger.count_open_payments()
        };
        if is_requested || can_seal_segments || (self.is_checkpoint_due && is_amortized()) {
            self.start_checkpoint()?;
        }
        Ok(header)
    }

    /// Returns the number of the current interval between checkpoints. Each validator has its own
    /// phase, so that their disks are never all busy at the same height.
    fn compute_checkpoint_interval(&self) -> u64 {
        let (state, config) = (&self.state, &self.config);
        let phase = f64::from(state.own_index.0) / self.store.network.bounds.validator_count as f64;
        let blocks = state.get_executed_height() as f64 / config.checkpoint_block_count as f64;
        let entry_count = state.ledger.get_entry_count();
        let extra_count =
            (LARGE_LEDGER_WEIGHT - 1) * entry_count.saturating_sub(LARGE_LEDGER_ENTRIES);
        let entries = (entry_count + extra_count) as f64 / config.checkpoint_entry_count as f64;
        (phase + blocks + entries) as u64
    }

    /// Keeps in memory the IDs that the next blocks may repeat.
    fn retain_recent_ids(&mut self) -> Result<()> {
        let height = self.state.get_executed_height() + 1;
        if !std::mem::replace(&mut self.has_restored_ids, true) {
            self.index.restore_retained(self.store.iter_retained_ids(height));
        }
        if let Some(sequence) = skip_damage(self.store.get_first_retained_sequence(height))? {
            self.index.retain_values_from(sequence);
        }
        Ok(())
    }

    /// Uses the records with chunks that have arrived since the task was created.
    fn adopt_late_chunks(&self, batches: &mut [StoredBatch]) {
        for batch in batches.iter_mut().filter(|batch| !batch.has_chunks) {
            let pending = &self.store.pending;
            if let Some(newer) = pending.get_batch(&batch.id).filter(|newer| newer.has_chunks) {
                (batch.location, batch.has_chunks) = (newer.location, true);
            }
        }
    }

    /// Checks that `block` is a child of `parent` and lists `batches`.
    fn check_task(
        &self,
        block: &FullBlock,
        batches: &[StoredBatch],
        parent: BlockId,
    ) -> Result<()> {
        let is_valid = block.block.get_parent_id() == parent
            && batches.iter().map(|batch| &batch.id).eq(&block.batches);
        let (height, last_block) = (block.block.round, self.state.ledger.get_last_block());
        is_valid.then_some(()).ok_or(StoreError::InvalidTask { height, last_block })
    }

    /// Executes `block` in memory, and makes it the last block of the branch.
    fn prepare_block(&mut self, block: &FullBlock, batches: &[StoredBatch]) -> Result<Header> {
        if !self.state.has_accumulator {
            self.store.rebuild_accumulator(&mut self.state)?;
            self.start_checkpoint()?;
        }
        self.branch.drop_blocks_from(block.block.round);
        let parent = self.branch.get_ledger(&self.state.ledger).get_last_block();
        self.check_task(block, batches, parent)?;
        self.retain_recent_ids()?;
        let selected = self.select_batches(batches, self.get_configuration_height());
        let selected_after_change = self.select_batches(batches, block.block.round);
        let header = self.execute_batches(block, &selected)?;
        if selected.len() == selected_after_change.len()
            || self.get_configuration_height() < header.height
        {
            return Ok(header);
        }
        // The block has changed the configuration, so a skipped batch may add entries after all.
        self.branch.drop_blocks_from(header.height);
        self.execute_batches(block, &selected_after_change)
    }

    /// Returns those of `batches` that a child of the branch's last block may not skip.
    fn select_batches(
        &self,
        batches: &[StoredBatch],
        configuration_height: Height,
    ) -> Vec<StoredBatch> {
        let may_skip = |id| {
            self.recent_batches.may_skip(&id, configuration_height)
                || self.branch.may_skip(&id, configuration_height)
        };
        batches.iter().filter(|batch| !may_skip(batch.id)).cloned().collect()
    }

    /// Returns the height of the last change to the configuration, prepared blocks included.
    fn get_configuration_height(&self) -> Height {
        self.branch.get_ledger(&self.state.ledger).get_configuration().height
    }

    /// Executes `new_batches` of `block`, and skips its other batches.
    fn execute_batches(
        &mut self,
        block: &FullBlock,
        new_batches: &[StoredBatch],
    ) -> Result<Header> {
        let contents = self.store.load_leading_batches(Source::Executed, new_batches, usize::MAX);
        if matches!(contents, Err(StoreError::Storage(StorageError::Damaged { .. }))) {
            self.store.damage.report_unexecutable_batches(new_batches)?;
        }
        let contents = contents?;
        let batch_ids = new_batches.iter().map(|batch| batch.id).collect();
        let lookups = self.store.pending.id_lookups.finish_lookups(&contents)?;
        self.execution_count += 1;
        self.branch.push_block(
            &self.state.ledger,
            &mut self.index,
            block,
            batch_ids,
            contents,
            &lookups,
        )
    }

    /// Writes the results of `block` to the index and the history, and shows them to readers.
    fn commit_block(
        &mut self,
        block: &FullBlock,
        batches: &[StoredBatch],
        prepared: PreparedBlock,
    ) -> Result<Header> {
        let PreparedBlock {
            ledger,
            execution,
            bundle_index,
            new_ids,
            batch_ids,
            contents,
            executed_batches,
        } = prepared;
        let build_reference = |batch: &StoredBatch| {
            BatchReference::new(batch, batch_ids.binary_search(&batch.id).is_err())
        };
        let references = batches.iter().map(build_reference).collect();
        let header = execution.header;
        self.store.publish_configuration(ledger.get_configuration(), &contents);
        *self.store.ledger_time.lock() = ledger.get_time();
        self.store.progress.lock().unauthorized_bundle_count += execution.unauthorized_bundle_count;
        self.store.snapshot_source.lock().add_ledger(ledger.clone());
        *self.store.ledger.lock() = ledger.clone();
        self.state.ledger = ledger;
        self.recent_batches.record_block(header.height, executed_batches);
        self.index.commit_staged(new_ids)?;
        let (history, FullBlock { block, batches: batch_ids }) = (&self.store.history, block);
        self.history_writer.append_block(
            history,
            header.height - history.get_base_height(),
            block,
            references,
            &execution,
            &self.state.ledger,
        )?;
        self.state.totals = Some(self.history_writer.get_totals());
        self.store.publish_id_chain(&self.state.ledger);
        self.index.publish();
        let executed = ExecutedBlock::new(execution, bundle_index, Some(&self.state.ledger));
        self.store.publish_block(executed, batch_ids);
        Ok(header)
    }

    fn handle_certificate(&mut self, certified: CertifiedHeader) -> Result<()> {
        let height = certified.header.height;
        if height > self.state.get_executed_height() {
            self.early_certificates.insert(height, certified);
            if self.early_certificates.len() > MAX_EARLY_CERTIFICATES {
                self.early_certificates.pop_last();
            }
            return Ok(());
        }
        // A later certificate has confirmed this height, whose summary may be unavailable.
        if height + MAX_CERTIFICATE_LAG_HEIGHTS < self.state.certified_height
            || height <= self.store.history.get_base_height()
        {
            return Ok(());
        }
        let Store { history, network, .. } = &*self.store;
        let summary = skip_damage(history.read_summary(height).map_err(Into::into))?;
        let Some(own_header) = summary.map(|summary| summary.header) else { return Ok(()) };
        if own_header != certified.header {
            let [own_digest, certified_digest] =
                [own_header, certified.header].map(|header| header.compute_digest(&network.id));
            return Err(StoreError::Diverged { height, own_digest, certified_digest });
        }
        // A header has only one valid certificate, so a repeated write changes no byte.
        history.write_certificate(height, &certified.certificate)?;
        self.store.snapshot_source.lock().add_certificate(certified);
        if height > self.state.certified_height {
            self.state.certified_height = height;
            self.store.publish_certified_height(height);
        }
        Ok(())
    }
}

/// Ignores the damage in the `result` of a read without which execution can continue.
fn skip_damage<T>(result: Result<T>) -> Result<Option<T>> {
    if result.as_ref().is_err_and(StoreError::is_data_loss) { Ok(None) } else { result.map(Some) }
}

/// Returns the entries and the blocks of `ledger` so far, in units of entries.
fn count_work(ledger: &Ledger) -> u64 {
    ledger.get_entry_count() + BLOCK_WORK * ledger.get_last_block().round
}

impl StoreJob {
    /// Works until nothing is pending. An error must stop the validator.
    pub fn run(self) -> Result<()> {
        self.store.detect_write_damage(|| Ok(self.job.run()?))
    }
}
