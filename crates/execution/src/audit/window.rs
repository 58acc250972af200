//! Reads and verifies several heights in parallel.

use pelham_storage::{LogLocation, LogPosition, StorageError};
use pelham_types::Height;
use rayon::prelude::*;

use super::{AuditError, height::VerifiedHeight, retry_read, source::Source};

/// The number of heights in a window. Two windows are in memory at a time.
pub const WINDOW_HEIGHTS: usize = 64;
/// The number of heights whose part of the log one thread scans.
const SCAN_HEIGHTS: usize = 8;

pub type Window = Vec<(Height, Result<VerifiedHeight, AuditError>)>;

pub fn read_window(source: &Source, heights: impl Iterator<Item = Height>) -> Window {
    let read_height = |height| (height, retry_read(|| VerifiedHeight::read(source, height)));
    Vec::from_iter(heights.take(WINDOW_HEIGHTS)).into_par_iter().map(read_height).collect()
}

/// Returns the position after `last_record`, or the start of the log.
pub fn get_scan_start(last_record: Option<LogLocation>) -> LogPosition {
    last_record.map_or(LogPosition::START, LogLocation::get_end_position)
}

/// Verifies every log record from after `last_record` to the last batch of `window`, including
/// those that no block refers to. Returns the last verified record.
pub fn scan_window(
    source: &Source,
    window: &Window,
    mut last_record: Option<LogLocation>,
) -> Result<Option<LogLocation>, StorageError> {
    let mut ranges = Vec::new();
    for part in window.chunks(SCAN_HEIGHTS) {
        let executed =
            part.iter().filter(|(height, _)| std::ptr::eq(source.get_log(*height), &source.log));
        let batches = executed.flat_map(|(_, verified)| verified).flat_map(|x| &x.record.batches);
        let last_batch = batches.map(|batch| batch.location).max();
        if last_batch > last_record {
            ranges.push(get_scan_start(last_record)..get_scan_start(last_batch));
            last_record = last_batch;
        }
    }
    ranges.into_par_iter().try_for_each(|range| source.scan_log(range))?;
    Ok(last_record)
}
