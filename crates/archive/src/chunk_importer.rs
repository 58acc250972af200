//! Restores chunks from the segments that the validator's earlier disks have archived.
//!
//! Recomputing a chunk takes a whole bundle from the peers, which is 34 times as much at 120
//! validators. That repair works from the newest height down and this import from the oldest up,
//! so the peers provide what the archive lacks, and an unavailable archive delays nothing.
//!
//! A *pass* lists the archive, and reads each segment that is not yet completely imported. Nothing
//! is recorded about an absent object, so a later pass finds one that has arrived since.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use pelham_execution::{Store, StoreError};
use pelham_storage::{ArchiveFailure, File, LogReader, Series, StorageError, state_file};
use pelham_types::Height;
use rangemap::RangeSet;

use crate::{
    ArchivedFileSystem, MountCheck,
    archived_file::{ArchivedFile, BlockAddress, BlockReader},
    concurrency::map_concurrently,
    generations::LogGeneration,
    object::{GROUP_SEGMENT_COUNT, SegmentObjects},
};

const CURSOR_NAME: &str = "archive.import";
/// A file of another version is ignored. Version 1 held a cursor that had passed absent segments.
const FORMAT_VERSION: u32 = 2;
/// Overlaps the archive's latency, the decoding and the local writes.
const CONCURRENT_SEGMENT_COUNT: usize = 4;
/// The interval between two reads of an incompletely imported segment doubles up to this limit.
const MAX_RETRY_INTERVAL_PASSES: u64 = 512;
/// A pass skips an object once this many attempts in a row have timed out at the same block.
const MAX_TIMEOUT_COUNT: u32 = 3;

/// The segments that are completely imported for the heights up to `last_height`.
#[derive(BorshSerialize, BorshDeserialize)]
struct SavedProgress {
    last_height: Height,
    imported_indexes: Vec<(LogGeneration, Vec<Range<u32>>)>,
}

#[derive(Default)]
struct GenerationProgress {
    imported_indexes: RangeSet<u32>,
    /// By index, the first pass that has imported a segment incompletely.
    first_failed_passes: BTreeMap<u32, u64>,
}

impl GenerationProgress {
    fn is_segment_due(&self, index: u32, pass_number: u64) -> bool {
        let age = self.first_failed_passes.get(&index).map_or(0, |first| pass_number - first);
        !self.imported_indexes.contains(&index)
            && (age.is_power_of_two() || age.is_multiple_of(MAX_RETRY_INTERVAL_PASSES))
    }
}

/// One step of a pass, within one generation.
#[derive(Clone)]
enum ImportStep {
    ListGroups,
    ListSegments {
        group: u32,
    },
    ImportSegments {
        indexes: Range<u32>,
    },
    /// The last `timeout_count` attempts to import the segment `index` alone have timed out at `blocks`.
    RetrySegment {
        index: u32,
        blocks: BTreeSet<BlockAddress>,
        timeout_count: u32,
    },
}

impl ImportStep {
    /// Returns the steps that replace this one after a timeout at `failed_blocks`. Each has one
    /// segment, because the backend refuses concurrent reads after a timeout.
    fn plan_retries(self, failed_blocks: BTreeSet<BlockAddress>) -> Vec<Self> {
        match self {
            Self::ImportSegments { indexes } => indexes
                .map(|index| Self::RetrySegment {
                    index,
                    blocks: BTreeSet::new(),
                    timeout_count: 0,
                })
                .collect(),
            // This attempt has skipped the objects of `blocks`, so another one has timed out.
            Self::RetrySegment { index, blocks, timeout_count: MAX_TIMEOUT_COUNT } => {
                let blocks = &blocks | &failed_blocks;
                vec![Self::RetrySegment { index, blocks, timeout_count: MAX_TIMEOUT_COUNT }]
            }
            // On a slow link, the cached blocks let each attempt reach a later one.
            Self::RetrySegment { index, blocks, timeout_count } => {
                let timeout_count = if blocks == failed_blocks { timeout_count + 1 } else { 1 };
                vec![Self::RetrySegment { index, blocks: failed_blocks, timeout_count }]
            }
            Self::ListGroups | Self::ListSegments { .. } => vec![self],
        }
    }
}

/// Imports a few segments at a time, and continues there after a restart or an error.
pub struct ChunkImporter {
    file_system: Arc<ArchivedFileSystem>,
    store: Arc<Store>,
    /// Not the reader of `file_system`, because segments of different generations share file names.
    reader: Arc<BlockReader>,
    last_height: Height,
    progress: BTreeMap<LogGeneration, GenerationProgress>,
    pass_number: u64,
    /// Whether the latest pass has omitted a `generations/N` object after a timeout.
    has_unread_generation: bool,
    /// The stack of the current pass's remaining steps. `None` between passes.
    steps: Option<Vec<(LogGeneration, ImportStep)>>,
    mount_check: Option<MountCheck>,
}

impl ChunkImporter {
    /// Reads the saved progress. The import covers the executed heights up to `last_height`, and must
    /// wait until `store` has no missing heights.
    pub fn new(
        file_system: Arc<ArchivedFileSystem>,
        store: Arc<Store>,
        last_height: Height,
    ) -> Self {
        let saved =
            state_file::read_value::<SavedProgress>(&*file_system, CURSOR_NAME, FORMAT_VERSION);
        let saved = saved.ok().flatten().filter(|saved| saved.last_height == last_height);
        let mut progress = BTreeMap::<_, GenerationProgress>::new();
        for (log, indexes) in saved.into_iter().flat_map(|saved| saved.imported_indexes) {
            progress.entry(log).or_default().imported_indexes.extend(indexes);
        }
        let reader = Arc::new(file_system.reader.create_isolated_reader());
        Self {
            file_system,
            store,
            reader,
            last_height,
            progress,
            pass_number: 0,
            has_unread_generation: false,
            steps: None,
            mount_check: None,
        }
    }

    /// Makes a pass that finds no generation fail unless the archive passes `mount_check`.
    pub fn with_mount_check(self, mount_check: Option<MountCheck>) -> Self {
        Self { mount_check, ..self }
    }

    /// Returns false at the end of a pass, or if no chunk of those heights is missing. The next call
    /// then starts another pass.
    pub fn import_next_segments(&mut self) -> Result<bool, StoreError> {
        let repair = self.store.get_chunk_repair();
        if repair.count_unrepaired_batches(self.last_height + 1, &Default::default())? == 0 {
            self.has_unread_generation = false;
            self.progress.values_mut().for_each(|progress| progress.first_failed_passes.clear());
        } else {
            let mut steps = self.steps.take().map_or_else(|| self.start_pass(), Ok)?;
            if let Some((log, step)) = steps.pop() {
                let result = self.run_step(&log, step.clone());
                let blocks = self.reader.take_unavailable_blocks();
                let next_steps = match &result {
                    Ok(next_steps) => next_steps.clone(),
                    Err(StoreError::Storage(StorageError::Archive(ArchiveFailure::TimedOut(
                        _,
                    )))) if !blocks.is_empty() && self.reader.check_archive().is_ok() => {
                        step.plan_retries(blocks)
                    }
                    Err(_) => vec![step],
                };
                steps.extend(next_steps.into_iter().rev().map(|step| (log.clone(), step)));
                self.steps = Some(steps);
                return result.map(|_| true);
            }
        }
        self.store.archive.set_first_unsearched_height(Some(self.last_height + 1));
        // This frees the cached blocks.
        (self.reader, self.steps) = (Arc::new(self.reader.create_isolated_reader()), None);
        Ok(false)
    }

    /// Returns whether an object is incompletely read, so that a later pass reads it again.
    pub fn has_pending_retries(&self) -> bool {
        self.has_unread_generation
            || self.progress.values().any(|progress| !progress.first_failed_passes.is_empty())
    }

    fn start_pass(&mut self) -> Result<Vec<(LogGeneration, ImportStep)>, StorageError> {
        self.has_unread_generation = false;
        // The check precedes the listing, because the archive may be mounted between them.
        let mount_result = self.mount_check.as_ref().map(|x| x.check_mount(self.file_system.owner));
        let mut logs = self.file_system.list_generations(|_| {
            self.has_unread_generation = true;
            self.reader.check_archive()
        })?;
        logs.extend(self.file_system.list_undescribed_generations(&logs)?);
        mount_result.filter(|_| logs.is_empty()).transpose()?;
        let known_count = self.progress.len();
        logs.iter().for_each(|log| _ = self.progress.entry(log.clone()).or_default());
        if self.progress.len() > known_count {
            self.save_progress()?;
        }
        self.pass_number += 1;
        Ok(logs.into_iter().rev().map(|log| (log, ImportStep::ListGroups)).collect())
    }

    /// Returns the steps that replace `step`, in order.
    fn run_step(
        &mut self,
        log: &LogGeneration,
        step: ImportStep,
    ) -> Result<Vec<ImportStep>, StoreError> {
        match step {
            ImportStep::ListGroups => Ok(self.list_groups(log)?),
            ImportStep::ListSegments { group } => Ok(self.list_segments(log, group)?),
            ImportStep::ImportSegments { indexes } => {
                self.import_segments(log, indexes.clone())?;
                Ok(self.plan_partial_imports(log, indexes))
            }
            ImportStep::RetrySegment { index, blocks, timeout_count } => {
                if timeout_count == MAX_TIMEOUT_COUNT {
                    self.reader.skip_objects(blocks);
                }
                self.import_segments(log, index..index + 1).map(|()| Vec::new())
            }
        }
    }

    /// Returns a step for each existing group of `log` that is not completely imported.
    fn list_groups(&self, log: &LogGeneration) -> Result<Vec<ImportStep>, StorageError> {
        let series = Series::from_log_name(&log.log_name);
        let directory = self.file_system.owner.get_generation_directory(&series, log.generation);
        let names = self.reader.get_backend()?.list_names(&directory)?;
        let mut groups = BTreeSet::<u32>::from_iter(names.iter().filter_map(|x| x.parse().ok()));
        groups.retain(|group| {
            let start = group.saturating_mul(GROUP_SEGMENT_COUNT);
            let indexes = start..start.saturating_add(GROUP_SEGMENT_COUNT);
            self.progress[log].imported_indexes.gaps(&indexes).next().is_some()
        });
        Ok(groups.into_iter().map(|group| ImportStep::ListSegments { group }).collect())
    }

    /// Returns the steps that import the due segments of `group` whose first part exists.
    fn list_segments(
        &self,
        log: &LogGeneration,
        group: u32,
    ) -> Result<Vec<ImportStep>, StorageError> {
        let series = Series::from_log_name(&log.log_name);
        let directory = self.file_system.owner.get_group_directory(&series, log.generation, group);
        let names = self.reader.get_backend()?.list_names(&directory)?;
        let parse_index = |name: &String| series.parse_file_name(name.strip_suffix(".part0000")?);
        let mut indexes = Vec::from_iter(names.iter().filter_map(parse_index));
        indexes.retain(|index| {
            index / GROUP_SEGMENT_COUNT == group
                && self.progress[log].is_segment_due(*index, self.pass_number)
        });
        indexes.sort_unstable();
        let runs = indexes.chunk_by(|left, right| left + 1 == *right);
        let create_step = |run: &[u32]| ImportStep::ImportSegments {
            indexes: run[0]..run[0].saturating_add(run.len() as u32),
        };
        Ok(runs.flat_map(|run| run.chunks(CONCURRENT_SEGMENT_COUNT)).map(create_step).collect())
    }

    fn import_segments(
        &mut self,
        log: &LogGeneration,
        indexes: Range<u32>,
    ) -> Result<(), StoreError> {
        let results = map_concurrently(indexes.clone(), |index| self.import_segment(log, index));
        let failed_objects = self.reader.take_failed_objects();
        let series = Series::from_log_name(&log.log_name);
        let progress = self.progress.entry(log.clone()).or_default();
        for (index, is_readable) in indexes.zip(results?) {
            // A record that refers to a damaged or absent previous segment has been skipped.
            let previous_name = series.get_file_name(index.saturating_sub(1));
            if is_readable && !failed_objects.iter().any(|(name, _)| *name == previous_name) {
                progress.imported_indexes.insert(index..index + 1);
                progress.first_failed_passes.remove(&index);
            } else {
                progress.first_failed_passes.entry(index).or_insert(self.pass_number);
            }
        }
        Ok(self.save_progress()?)
    }

    /// Returns a step for each of `indexes` that has failed while its previous segment was unreadable.
    /// That step omits only the records that refer to the previous segment.
    fn plan_partial_imports(&self, log: &LogGeneration, indexes: Range<u32>) -> Vec<ImportStep> {
        let series = Series::from_log_name(&log.log_name);
        let unavailable_blocks = self.reader.take_unavailable_blocks();
        let create_step = |index: u32| {
            let previous_name = series.get_file_name(index.checked_sub(1)?);
            let mut blocks = unavailable_blocks.clone();
            blocks.retain(|(name, _)| *name == previous_name);
            (!blocks.is_empty() && !self.progress[log].imported_indexes.contains(&index)).then_some(
                ImportStep::RetrySegment { index, blocks, timeout_count: MAX_TIMEOUT_COUNT },
            )
        };
        indexes.filter_map(create_step).collect()
    }

    fn save_progress(&self) -> Result<(), StorageError> {
        let imported_indexes = (self.progress.iter())
            .map(|(log, progress)| {
                (log.clone(), progress.imported_indexes.iter().cloned().collect())
            })
            .collect();
        let saved = SavedProgress { last_height: self.last_height, imported_indexes };
        state_file::write_value(&*self.file_system, CURSOR_NAME, FORMAT_VERSION, &saved)
    }

    fn locate_segment(&self, log: &LogGeneration, index: u32) -> SegmentObjects {
        let series = Series::from_log_name(&log.log_name);
        SegmentObjects::new(self.file_system.owner, &series, log.generation, index)
    }

    /// Returns whether the whole segment was readable. An outage of the archive is an error.
    fn import_segment(&self, log: &LogGeneration, index: u32) -> Result<bool, StoreError> {
        let (key, file_system) =
            (self.locate_segment(log, index).get_key(0), self.file_system.clone());
        let open_segment = |index| -> Arc<dyn File> {
            let reader = self.reader.clone();
            Arc::new(ArchivedFile { reader, objects: self.locate_segment(log, index) })
        };
        let result =
            LogReader::open_foreign_segment(file_system, &log.log_format, index, open_segment)
                .map_err(StoreError::from)
                .and_then(|(reader, start)| {
                    let repair = self.store.get_chunk_repair();
                    repair.import_chunks(
                        &log.log_name,
                        &reader,
                        start..reader.get_synced_position(),
                        self.last_height,
                    )
                });
        let error = match result {
            Ok(batch_count) => {
                tracing::info!(key, batch_count, "restored chunks from the archive");
                return Ok(true);
            }
            Err(error) => error,
        };
        match &error {
            StoreError::Storage(cause) if cause.is_damage() => {}
            StoreError::Storage(StorageError::Archive(cause)) => {
                self.reader.check_failure(cause).map_err(StorageError::from)?;
            }
            _ => return Err(error),
        }
        tracing::warn!(key, "{error}; the peers or a later attempt provide those chunks");
        Ok(false)
    }
}
