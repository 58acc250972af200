//! The disk side of the index: flushes, merges and checkpoints.

use std::sync::Arc;

use super::manifest::{Manifest, remove_unlisted_runs};
use super::merge::{RunSpecification, open_cursors, write_run};
use super::pages::{Page, PageFile};
use super::ranges::IdRanges;
use super::run::{Descriptor, Run, get_run_name};
use super::run_set::{MergePlan, RunSet, count_entries};
use super::view::FrozenMemtable;
use crate::error::IoContext;
use crate::{Access, FileSystem, Result};

/// Owns the run files. Runs are synced only by a checkpoint, and a run that the last checkpoint
/// lists is removed only after the next one is durable.
pub(super) struct Compactor {
    file_system: Arc<dyn FileSystem>,
    name: String,
    pub secret: u128,
    pub runs: RunSet,
    checkpointed_runs: Vec<Descriptor>,
    /// Merged runs that a view may still use. Holding the last reference here keeps the cost of
    /// closing their files and freeing their filters off the writer's thread.
    retired_runs: Vec<Arc<Run>>,
    next_number: u64,
    read_buffer: Vec<Page>,
    write_buffer: Vec<Page>,
}

impl Compactor {
    /// Loads the last checkpoint, and returns its user state.
    pub fn open(file_system: Arc<dyn FileSystem>, name: &str) -> Result<(Self, Option<Vec<u8>>)> {
        let generate_half = || u128::from(file_system.generate_salt());
        let (secret, checkpointed_runs, user_state) = match Manifest::read(&*file_system, name)? {
            Some(manifest) => (manifest.secret, manifest.runs, Some(manifest.user_state)),
            None => (generate_half() << 64 | generate_half(), Vec::new(), None),
        };
        let mut runs = RunSet::default();
        for descriptor in &checkpointed_runs {
            runs.add_run(Arc::new(Run::open(&*file_system, name, descriptor.clone())?));
        }
        remove_unlisted_runs(&*file_system, name, &checkpointed_runs)?;
        let compactor = Self {
            file_system,
            name: name.to_owned(),
            secret,
            runs,
            next_number: checkpointed_runs.iter().map(|run| run.number + 1).max().unwrap_or(0),
            checkpointed_runs,
            retired_runs: Vec::new(),
            read_buffer: Vec::new(),
            write_buffer: Vec::new(),
        };
        Ok((compactor, user_state))
    }

    pub fn flush_memtable(&mut self, frozen: &FrozenMemtable) -> Result<()> {
        let specification =
            self.create_run(None, frozen.entry_count as u64, frozen.ranges.clone(), true)?;
        let run = write_run(specification, &mut &*frozen.memtable, &mut self.write_buffer)?;
        self.runs.add_run(Arc::new(run));
        self.runs.flushed_count += 1;
        Ok(())
    }

    pub fn merge_runs(&mut self, plan: MergePlan) -> Result<()> {
        let ranges: IdRanges = plan.inputs.iter().map(|run| &run.summary.ranges).collect();
        let entry_count = count_entries(&plan.inputs) / plan.output_shards.len() as u64;
        let mut read_buffer = std::mem::take(&mut self.read_buffer);
        let mut cursors = open_cursors(plan.inputs.iter().map(|run| &**run), &mut read_buffer);
        for shard in plan.output_shards {
            let specification =
                self.create_run(shard, entry_count, ranges.clone(), plan.is_probed)?;
            self.runs.add_run(Arc::new(write_run(
                specification,
                &mut cursors,
                &mut self.write_buffer,
            )?));
        }
        self.read_buffer = read_buffer;
        self.runs.remove_runs(&plan.inputs);
        for run in plan.inputs {
            if !self.is_checkpointed(&run) {
                self.file_system.remove_file(&run.pages.name).for_file(&run.pages.name)?;
            }
            self.retired_runs.push(run);
        }
        Ok(())
    }

    pub fn write_checkpoint(&mut self, user_state: Vec<u8>) -> Result<()> {
        for run in self.runs.get_runs().filter(|run| !self.is_checkpointed(run)) {
            run.pages.file.sync_data().for_file(&run.pages.name)?;
        }
        self.file_system.sync_directory().for_file(&self.name)?;
        let runs = self.runs.get_runs().map(|run| run.descriptor.clone()).collect();
        let manifest = Manifest { secret: self.secret, runs, user_state };
        manifest.write(&*self.file_system, &self.name)?;
        self.checkpointed_runs = manifest.runs;
        remove_unlisted_runs(&*self.file_system, &self.name, &self.checkpointed_runs)
    }

    pub fn release_retired_runs(&mut self) {
        self.retired_runs.retain(|run| Arc::strong_count(run) > 1);
    }

    fn is_checkpointed(&self, run: &Run) -> bool {
        self.checkpointed_runs.iter().any(|listed| listed.number == run.descriptor.number)
    }

    fn create_run(
        &mut self,
        shard: Option<u8>,
        entry_count: u64,
        ranges: IdRanges,
        is_filter_retained: bool,
    ) -> Result<RunSpecification> {
        let number = self.next_number;
        self.next_number += 1;
        let name = get_run_name(&self.name, number);
        let file = self.file_system.create_file(&name, Access::Direct).for_file(&name)?;
        let file = PageFile { name, file, salt: self.file_system.generate_salt() };
        Ok(RunSpecification { number, file, shard, entry_count, ranges, is_filter_retained })
    }
}
