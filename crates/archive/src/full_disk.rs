//! The last resort of a nearly full disk that has no sealed segment.

use pelham_execution::{LOG_NAME, SealedCounts};
use pelham_storage::{FileSystem, IoContext, Result, Series};

/// The complete segments of the log that stay local.
const RETAINED_COUNT: u32 = 4;

/// Returns the further log segments that may move, if a catch-up has appended many after a batch of
/// a much later round. A restart then needs the archive until the catch-up has ended.
pub fn count_unsealed_log_segments(
    file_system: &dyn FileSystem,
    sealed_counts: &SealedCounts,
) -> Result<SealedCounts> {
    let log = Series::from_log_name(LOG_NAME);
    let names = file_system.list_files().for_file(LOG_NAME)?;
    let last_index = names.iter().filter_map(|name| log.parse_file_name(name)).max();
    let count = last_index.unwrap_or(0).saturating_sub(RETAINED_COUNT);
    let is_held_back = sealed_counts
        .iter()
        .any(|(series, sealed)| *series == log && sealed + RETAINED_COUNT < count);
    Ok(Vec::from_iter(is_held_back.then_some((log, count))))
}
