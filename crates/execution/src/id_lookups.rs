//! Looks up the transfer IDs of a batch when it is stored, about two rounds before it is executed.
//!
//! So the disk reads of a large ID index overlap each other and agreement. Execution takes the
//! results, and searches only the entries that are newer than they are. It runs any look-up that no
//! other thread has started, so outcomes never depend on whether or when a job runs.
//!
//! The results also expose the authors of old IDs that the sample before the ACK cannot see.

use std::{
    collections::BTreeMap,
    ops::Range,
    sync::{Arc, OnceLock, Weak},
};

use parking_lot::{Mutex, RwLock};
use pelham_storage::{IdIndexReader, IdLookup, Result};
use pelham_types::{BATCH_WINDOW_ROUNDS, BatchId, HashedBatch, Height, Round, ValidatorIndex};

use crate::executed_block::iter_bundles;

/// A job ends with the batch that takes it to this many IDs.
const JOB_IDS: usize = 1024;
/// The most IDs that are looked up ahead of execution. Their results take 32 MB.
const MAX_PENDING_IDS: usize = 1 << 19;
/// The least number of IDs that a batch counts as.
const MIN_BATCH_IDS: usize = 8;

/// The repeats of an author that sends no further batch are dropped after this many heights.
const MAX_REPEAT_AGE_HEIGHTS: u64 = 512;

/// For the author and round of each batch with IDs that were found on disk, their lowest sequence number.
type Repeats = Mutex<BTreeMap<(ValidatorIndex, Round), u64>>;
type JobListener = Box<dyn Fn(IdLookupJob) + Send + Sync>;

/// The look-ups of the batches that are stored and not executed.
pub struct IdLookups {
    index: IdIndexReader,
    pending: Mutex<PendingLookups>,
    repeats: Arc<Repeats>,
    listener: RwLock<Option<JobListener>>,
}

#[derive(Default)]
struct PendingLookups {
    /// Each batch's group, and the range of its IDs in the group's results.
    batches: BTreeMap<BatchId, (Arc<LookupGroup>, Range<usize>)>,
    id_count: usize,
}

/// IDs whose disk reads are issued together.
struct LookupGroup {
    index: IdIndexReader,
    batches: Vec<Arc<HashedBatch>>,
    repeats: Arc<Repeats>,
    /// `None` after an error.
    results: OnceLock<Option<Vec<IdLookup>>>,
}

/// A look-up that saves the executor its disk reads. It may run on any thread, or be dropped.
pub struct IdLookupJob(Weak<LookupGroup>);

impl IdLookupJob {
    /// Blocks on the disk. After an error the executor repeats the look-up, and reports its error.
    pub fn run(self) {
        if let Some(group) = self.0.upgrade() {
            group.get_results();
        }
    }
}

impl LookupGroup {
    /// Runs the look-up, or waits for the thread that runs it.
    fn get_results(&self) -> Option<&[IdLookup]> {
        let look_up = || look_up_batches(&self.index, &self.batches).ok();
        self.results.get_or_init(|| look_up().inspect(|x| self.record_repeats(x))).as_deref()
    }

    fn record_repeats(&self, results: &[IdLookup]) {
        let mut values = results.iter().map(IdLookup::get_value_from_disk);
        for batch in &self.batches {
            if let Some(sequence) = values.by_ref().take(count_ids(batch)).flatten().min() {
                let (name, mut repeats) = (batch.id.name, self.repeats.lock());
                let lowest = repeats.entry((name.author, name.round)).or_insert(sequence);
                *lowest = sequence.min(*lowest);
            }
        }
    }
}

impl IdLookups {
    pub fn new(index: IdIndexReader) -> Self {
        let (pending, repeats, listener) = Default::default();
        Self { index, pending, repeats, listener }
    }

    /// Returns the round of each batch of `author` in which a look-up has found IDs on disk since
    /// the last call, and their lowest sequence number.
    pub fn take_repeats(&self, author: ValidatorIndex) -> Vec<(Round, u64)> {
        let mut repeats = self.repeats.lock();
        let own = repeats.extract_if((author, 0)..=(author, Round::MAX), |_, _| true);
        own.map(|((_, round), sequence)| (round, sequence)).collect()
    }

    pub fn set_listener(&self, listener: JobListener) {
        *self.listener.write() = Some(listener);
    }

    /// Passes the listener jobs for those of `batches` that have none, within the memory limit.
    pub fn start_lookups(&self, batches: &[Arc<HashedBatch>]) {
        self.start_jobs(batches, MAX_PENDING_IDS);
    }

    /// Returns the look-up of each instruction of `batches`, in execution order.
    pub fn finish_lookups(&self, batches: &[Arc<HashedBatch>]) -> Result<Vec<IdLookup>> {
        self.start_jobs(batches, usize::MAX);
        let mut lookups = Vec::with_capacity(batches.iter().map(|batch| count_ids(batch)).sum());
        for batch in batches {
            let (group, range) = self.pending.lock().batches[&batch.id].clone();
            match group.get_results() {
                Some(results) => lookups.extend_from_slice(&results[range]),
                None => lookups.extend(look_up_batches(&self.index, std::slice::from_ref(batch))?),
            }
        }
        Ok(lookups)
    }

    /// Drops the look-ups of `batch_ids`, which the block at `height` has executed, and those of
    /// the batches that no later block can include. Only the executor calls it.
    pub fn prune_lookups(&self, height: Height, batch_ids: &[BatchId]) {
        self.repeats.lock().retain(|(_, round), _| round + MAX_REPEAT_AGE_HEIGHTS >= height);
        let mut pending = self.pending.lock();
        let mut removed =
            Vec::from_iter(batch_ids.iter().filter_map(|id| pending.batches.remove(id)));
        while let Some(entry) = pending.batches.first_entry()
            && entry.key().name.round.saturating_add(BATCH_WINDOW_ROUNDS) < height
        {
            removed.push(entry.remove());
        }
        pending.id_count -=
            removed.iter().map(|(_, range)| range.len().max(MIN_BATCH_IDS)).sum::<usize>();
        // The results are freed outside the lock.
        drop(pending);
    }

    fn start_jobs(&self, batches: &[Arc<HashedBatch>], max_pending_ids: usize) {
        let (mut pending, mut batches) = (self.pending.lock(), batches.iter());
        while batches.len() > 0 && pending.id_count < max_pending_ids {
            let (mut members, mut ranges, mut id_count) = (Vec::new(), Vec::new(), 0);
            while id_count < JOB_IDS
                && let Some(batch) = batches.find(|batch| !pending.batches.contains_key(&batch.id))
            {
                let start = id_count;
                id_count += count_ids(batch);
                ranges.push(start..id_count);
                members.push(batch.clone());
            }
            let (index, repeats, results) =
                (self.index.clone(), self.repeats.clone(), OnceLock::new());
            let group = Arc::new(LookupGroup { index, batches: members, repeats, results });
            for (batch, range) in group.batches.iter().zip(ranges) {
                let charged_count = range.len().max(MIN_BATCH_IDS);
                if pending.batches.insert(batch.id, (group.clone(), range)).is_none() {
                    pending.id_count += charged_count;
                }
            }
            if let (1.., Some(listener)) = (id_count, &*self.listener.read()) {
                listener(IdLookupJob(Arc::downgrade(&group)));
            }
        }
    }
}

fn count_ids(batch: &HashedBatch) -> usize {
    batch.batch.bundles.iter().map(|bundle| bundle.instructions.len()).sum()
}

fn look_up_batches(index: &IdIndexReader, batches: &[Arc<HashedBatch>]) -> Result<Vec<IdLookup>> {
    let mut ids = Vec::new();
    for bundle in iter_bundles(batches) {
        ids.extend(bundle.instructions.iter().map(|x| (bundle.debtor.0, x.id.as_u128())));
    }
    index.look_up_ids(&ids)
}
