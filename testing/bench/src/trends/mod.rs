//! Samples the validators' resources throughout a long run, to show what grows with the history.

mod plot;
mod verdicts;

use std::{
    fs::{self, File},
    num::NonZeroU64,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use pelham_execution::{ID_CHAIN_NAME, INDEX_NAME};
use pelham_types::ValidatorIndex;
use serde::{Deserialize, Serialize};

pub use self::verdicts::{Expectations, judge_trends};
use crate::{deployment::Deployment, fleet::Fleet, load::LoadSummary, system::read_rss_bytes};

#[derive(Clone, Debug, clap::Args)]
pub struct LongRunOptions {
    /// Start with this many random transfer IDs in the ledger
    #[arg(long, value_name = "COUNT")]
    pub initial_ids: Option<NonZeroU64>,
    /// Limit the memory of each validator's ID filters to this size
    #[arg(long, value_name = "BYTES")]
    pub max_id_filter_bytes: Option<NonZeroU64>,
    /// Give each validator a file archive, which keeps its data directory under this size
    #[arg(long, value_name = "BYTES")]
    pub max_hot_bytes: Option<NonZeroU64>,
    /// Put the archives inside DIR, such as one on another file system
    #[arg(long, value_name = "DIR", requires = "max_hot_bytes")]
    pub archive_directory: Option<PathBuf>,
    /// Write each honest validator's memory, descriptors and disk space every 5 s, as CSV
    #[arg(long, value_name = "FILE")]
    pub samples: Option<PathBuf>,
    /// Plot those samples with the throughput and the latency, as SVG
    #[arg(long, value_name = "FILE", requires = "samples")]
    pub plot: Option<PathBuf>,
}

/// One validator at one time. Without a process it has no memory and no descriptors.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Sample {
    second: u64,
    validator: ValidatorIndex,
    rss_bytes: u64,
    descriptor_count: u64,
    /// The data directory without the ID index and the ID chain.
    hot_bytes: u64,
    /// The ID index and the ID chain.
    id_index_bytes: u64,
    archive_bytes: u64,
}

pub struct Sampler {
    writer: csv::Writer<File>,
    plot_path: Option<PathBuf>,
    samples: Vec<Sample>,
}

impl Sampler {
    /// Creates the output files, so that a wrong path fails before the run. Needs `--samples`.
    pub fn create(options: &LongRunOptions) -> Result<Option<Self>> {
        let create_file = |path: &PathBuf| {
            File::create(path).with_context(|| format!("cannot write {}", path.display()))
        };
        options.plot.as_ref().map(create_file).transpose()?;
        let writer = options.samples.as_ref().map(create_file).transpose()?;
        Ok(writer.map(csv::Writer::from_writer).map(|writer| Self {
            writer,
            plot_path: options.plot.clone(),
            samples: Vec::new(),
        }))
    }

    /// Measures the honest local validators from outside, through `/proc` and their directories.
    pub fn record_samples(&mut self, second: u64, deployment: &Deployment, fleet: &Mutex<Fleet>) {
        let mut processes = fleet.lock().list_processes();
        processes.retain(|(validator, ..)| deployment.honest.contains(*validator));
        for (validator, pid, _) in processes {
            let data_directory = deployment.cluster.get_data_directory(validator);
            let descriptors = pid.and_then(|pid| fs::read_dir(format!("/proc/{pid}/fd")).ok());
            let sample = Sample {
                second,
                validator,
                rss_bytes: pid.map_or(0, read_rss_bytes),
                descriptor_count: descriptors.map_or(0, Iterator::count) as u64,
                hot_bytes: measure_files(&data_directory, |name| !holds_ids(name)),
                id_index_bytes: measure_files(&data_directory, holds_ids),
                archive_bytes: measure_files(&deployment.get_archive_directory(validator), |_| {
                    true
                }),
            };
            self.samples.push(sample);
            if let Err(error) =
                self.writer.serialize(sample).and_then(|()| Ok(self.writer.flush()?))
            {
                eprintln!("warning: cannot write to --samples: {error}");
            }
        }
    }

    pub fn write_plot(&self, load: &LoadSummary) -> Result<()> {
        let Some(path) = &self.plot_path else { return Ok(()) };
        plot::draw_trends(path, load, &self.samples)
            .with_context(|| format!("cannot write {}", path.display()))
    }
}

fn holds_ids(file_name: &str) -> bool {
    file_name.starts_with(INDEX_NAME) || file_name.starts_with(ID_CHAIN_NAME)
}

/// Returns the disk space of the selected files below `directory`. Files may vanish meanwhile.
fn measure_files(directory: &Path, is_selected: fn(&str) -> bool) -> u64 {
    let measure_entry = |entry: fs::DirEntry| match entry.metadata().ok()? {
        metadata if metadata.is_dir() => Some(measure_files(&entry.path(), is_selected)),
        metadata => is_selected(entry.file_name().to_str()?).then(|| 512 * metadata.blocks()),
    };
    fs::read_dir(directory).into_iter().flatten().flatten().filter_map(measure_entry).sum()
}
