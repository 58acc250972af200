//! The single writer of the store.

use std::{collections::BTreeMap, sync::Arc};

use pelham_ledger::TransferIndex;
use pelham_storage::{IdIndex, Job, LogPosition, StorageError};
use pelham_types::{Bundle, CertifiedHeader, FullBlock, Header, Height, MemberIndex, TransferId};

use crate::{
    Checkpoint, ExecutedBlock, Store, StoreConfig, StoreError, StoredBatch,
    checkpoint::SavedState,
    error::Result,
    executed_block::iter_bundles,
    history::{BatchReference, HistoryWriter},
    recent_batches::RecentBatches,
};

/// The most certificates that wait for their heights to be executed. The highest are dropped.
const MAX_EARLY_CERTIFICATES: usize = 8192;

/// Work for the [`Executor`].
#[derive(Clone, Debug)]
pub enum ExecutionTask {
    /// The next finalized block.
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
}

/// Executes blocks and records certificates. After an error it must be dropped.
pub struct Executor {
    store: Arc<Store>,
    config: StoreConfig,
    state: SavedState,
    index: DiskIndex,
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

struct DiskIndex(IdIndex);

impl Executor {
    pub(crate) fn open(
        store: Arc<Store>,
        state: SavedState,
        index: IdIndex,
        config: StoreConfig,
    ) -> Result<Self> {
        let height = state.get_executed_height();
        Ok(Self {
            history_writer: HistoryWriter::open(&store.history, height, state.certified_height)?,
            store,
            config,
            state,
            index: DiskIndex(index),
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

    /// Carries out `task`, and returns the header if it was a block.
    pub fn handle_task(&mut self, task: ExecutionTask) -> Result<Option<Header>> {
        self.store.clone().detect_damage(|| match task {
            ExecutionTask::Block { block, batches, replay_position } => {
                self.handle_block(&block, batches, replay_position).map(Some)
            }
            ExecutionTask::Certificate(certified) => {
                self.handle_certificate(certified).map(|()| None)
            }
        })
    }

    /// Queues a checkpoint of the current state. The next [`StoreJob`] makes it durable.
    pub fn start_checkpoint(&mut self) -> Result<()> {
        let store = self.store.clone();
        Ok(self.index.0.checkpoint(self.state.encode(), move || store.history.sync_files())?)
    }

    /// Returns the pending disk work, unless there is none or an earlier job is still running.
    /// Call it after each task.
    pub fn take_job(&mut self) -> Option<StoreJob> {
        Some(StoreJob { job: self.index.0.take_job()?, store: self.store.clone() })
    }

    fn handle_block(
        &mut self,
        block: &FullBlock,
        mut batches: Vec<StoredBatch>,
        replay_position: LogPosition,
    ) -> Result<Header> {
        let (height, last_block) = (block.block.round, self.state.ledger.get_last_block());
        if block.block.get_parent_id() != last_block
            || !batches.iter().map(|batch| &batch.id).eq(&block.batches)
        {
            return Err(StoreError::InvalidTask { height, last_block });
        }
        self.adopt_late_chunks(&mut batches);
        self.retain_recent_ids(height)?;
        let previous_interval = self.compute_checkpoint_interval();
        let header = self.execute_block(block, batches)?;
        self.state.replay_position = replay_position;
        if let Some(certified) = self.early_certificates.remove(&height) {
            self.handle_certificate(certified)?;
        }
        if self.compute_checkpoint_interval() > previous_interval {
            self.start_checkpoint()?;
        }
        Ok(header)
    }

    /// Returns the number of the current interval between checkpoints. Each validator has its own
    /// phase, so that their disks are never all busy at the same height.
    fn compute_checkpoint_interval(&self) -> u64 {
        let (state, config) = (&self.state, &self.config);
        let phase = f64::from(state.own_index) / self.store.network.bounds.validator_count as f64;
        let blocks = state.get_executed_height() as f64 / config.checkpoint_block_count as f64;
        let entries = state.ledger.get_entry_count() as f64 / config.checkpoint_entry_count as f64;
        (phase + blocks + entries) as u64
    }

    /// Keeps in memory the IDs that the block at `height` and later ones may repeat.
    fn retain_recent_ids(&mut self, height: Height) -> Result<()> {
        if !std::mem::replace(&mut self.has_restored_ids, true) {
            self.index.0.restore_retained(self.store.iter_retained_ids(height));
        }
        self.index.0.retain_values_from(self.store.get_first_retained_sequence(height)?);
        Ok(())
    }

    /// Uses the records with chunks that have arrived since the task was created.
    fn adopt_late_chunks(&self, batches: &mut [StoredBatch]) {
        for batch in batches.iter_mut().filter(|batch| !batch.has_chunks) {
            let pending = self.store.pending.lock();
            if let Some(newer) = pending.get_batch(&batch.id).filter(|newer| newer.has_chunks) {
                (batch.location, batch.has_chunks) = (newer.location, true);
            }
        }
    }

    fn execute_block(&mut self, block: &FullBlock, batches: Vec<StoredBatch>) -> Result<Header> {
        let (block, ledger) = (&block.block, &mut self.state.ledger);
        let (mut references, mut executed) = (Vec::with_capacity(batches.len()), Vec::new());
        for batch in batches {
            let StoredBatch { id, location, has_chunks, .. } = batch;
            let is_skipped = self.recent_batches.record_inclusion(block.round, id);
            references.push(BatchReference { id, location, has_chunks, is_skipped });
            executed.extend((!is_skipped).then_some(batch));
        }
        let contents = self.store.load_batches(&executed)?;
        let execution = ledger.execute_block(block, iter_bundles(&contents), &mut self.index)?;
        let (header, balances) = (execution.header, ledger.get_balances().clone());
        let history = &self.store.history;
        self.history_writer.append_block(history, block, references, &execution, &balances)?;
        self.index.0.publish();
        self.store.publish_block(ExecutedBlock::new(execution, &contents, Some(balances)));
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
        let Store { history, network, .. } = &*self.store;
        let own_header = history.read_summary(height)?.header;
        if own_header != certified.header {
            let [own_digest, certified_digest] =
                [own_header, certified.header].map(|header| header.compute_digest(&network.id));
            return Err(StoreError::Diverged { height, own_digest, certified_digest });
        }
        // A header has only one valid certificate, so a repeated write changes no byte.
        history.certificates.write_slot(height, &certified.certificate)?;
        if height > self.state.certified_height {
            self.state.certified_height = height;
            self.store.publish_certified_height(height);
        }
        Ok(())
    }
}

impl StoreJob {
    /// Works until nothing is pending. An error must stop the validator.
    pub fn run(self) -> Result<()> {
        self.store.detect_damage(|| Ok(self.job.run()?))
    }
}

impl TransferIndex for DiskIndex {
    type Error = StorageError;

    fn insert_if_absent(
        &mut self,
        debtor: MemberIndex,
        id: TransferId,
        sequence: u64,
    ) -> pelham_storage::Result<bool> {
        self.0.insert_if_absent(debtor, id.as_u128(), sequence)
    }

    fn prefetch_bundle(&mut self, bundle: &Bundle) {
        let ids = bundle.instructions.iter().map(|instruction| instruction.id.as_u128());
        self.0.prefetch_ids(bundle.debtor, ids);
    }
}
