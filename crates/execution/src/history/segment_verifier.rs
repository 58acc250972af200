//! Verifies the heights of one sealed history segment, before it moves to the archive.
//!
//! No scan decodes an archived segment, and its objects' checksums are computed from the moved bytes.

use std::{cell::Cell, ops::Range, sync::Arc};

use pelham_storage::{FileSystem, IoContext, ReadOnlyFileSystem, Result, Series, StorageError};
use pelham_types::Height;

use super::{History, HistoryPart};

/// The verification ends once the archive has failed for this many heights.
const MAX_ARCHIVE_FAILURE_COUNT: usize = 4;

/// Returns the first damage in the heights of the sealed segment `index` of the history file `name`,
/// apart from restored heights. It writes no file, and the store may be open or closed.
///
/// Fails if it has found no damage, but could not read every height.
pub fn find_history_damage(
    file_system: Arc<dyn FileSystem>,
    name: &str,
    index: u32,
) -> Result<Option<StorageError>> {
    let file_system: Arc<dyn FileSystem> = Arc::new(ReadOnlyFileSystem::new(file_system));
    let history = &History::open(&file_system, None)?;
    if history.restored.has_files() {
        history.restored.open_reader()?;
    }
    let mut parts = history.backfilled.iter().map(|x| &x.part).chain([&history.executed]);
    let Some(part) = parts.find(|part| part.names.owns_file(name)) else { return Ok(None) };
    let local_names = file_system.list_files().for_file(name)?;
    match (SegmentVerifier { history, part, index, local_names }).verify_file(name) {
        Err(error) if error.get_unreadable_file().is_some() => Ok(Some(error)),
        result => result.map(|()| None),
    }
}

struct SegmentVerifier<'a> {
    history: &'a History,
    part: &'a HistoryPart,
    index: u32,
    local_names: Vec<String>,
}

impl SegmentVerifier<'_> {
    fn verify_file(&self, name: &str) -> Result<()> {
        let Self { history, part, .. } = self;
        let end_height = match history.get_backfilled(part.base_height + 1) {
            Some(_) => history.get_missing_heights().start,
            None => part.base_height + part.summaries.read_slot_count()?,
        };
        let heights = part.base_height + 1..end_height;
        if name == part.names.records {
            self.verify_records(heights)
        } else if name == part.names.certificates {
            self.verify_certificates(heights)
        } else {
            let heights = self.find_heights(heights, |height| Some(self.locate_summary(height)));
            self.verify_heights(heights, |height| history.read_original_summary(height).map(drop))
        }
    }

    /// Returns the index of the segment in which the summary of `height` ends.
    fn locate_summary(&self, height: Height) -> u32 {
        *self.part.summaries.find_segments(self.part.get_slot_index(height)).end()
    }

    fn verify_records(&self, mut heights: Range<Height>) -> Result<()> {
        let Self { history, part, .. } = self;
        let search_failure = Cell::new(None);
        let locate_record = |height| match history.read_original_summary(height) {
            Ok(summary) => {
                let end_offset = summary.totals.record_bytes;
                Some(*part.records.find_segments(end_offset.checked_sub(1)?..end_offset).end())
            }
            // The archived summaries are the oldest ones. The search may skip heights after this.
            Err(error @ StorageError::Archive(_)) => {
                search_failure.set(Some(error));
                Some(0)
            }
            Err(_) => None,
        };
        // The search reads the archive only if the segment may have a record with an archived summary.
        let first_local_height = find_first_height(heights.clone(), |height| {
            let name = Series::from_file_name(part.names.summaries)
                .get_file_name(self.locate_summary(height));
            Some(self.local_names.binary_search(&name).is_ok())
        }) + 1;
        if locate_record(first_local_height).is_some_and(|index| index < self.index) {
            heights.start = first_local_height;
        }
        self.verify_heights(self.find_heights(heights, locate_record), |height| {
            let summary = history.read_original_summary(height)?;
            history.read_original_record(&summary)?;
            if let Some(last_position) = summary.header.entry_count.checked_sub(1) {
                history.read_entry_groups(&summary, 0..=last_position)?;
            }
            Ok(())
        })?;
        search_failure.take().map_or(Ok(()), Err)
    }

    fn verify_certificates(&self, heights: Range<Height>) -> Result<()> {
        let Self { history, part, .. } = self;
        let heights = self.find_heights(heights, |height| {
            Some(*part.certificates.find_segments(part.get_slot_index(height)).end())
        });
        let mut last_blank_height = None;
        let result = self.verify_heights(heights, |height| {
            if history.read_intact_certificate(height)?.is_none()
                && part.certificates.is_blank(part.get_slot_index(height))?
            {
                last_blank_height = Some(height);
            }
            Ok(())
        });
        // The heights whose slots an earlier release has left blank precede all others.
        if let Some(height) = last_blank_height
            && matches!(result, Ok(()) | Err(StorageError::Archive(_)))
        {
            let record = history.read_record(&history.read_summary(height)?)?;
            history.check_certificate_slot(height, &record)?;
        }
        result
    }

    /// Returns those of `heights` whose data ends in the segment, and the one after them.
    /// `locate_end` returns the index of the segment in which a height's data ends, if it is known.
    fn find_heights(
        &self,
        heights: Range<Height>,
        locate_end: impl Fn(Height) -> Option<u32>,
    ) -> Range<Height> {
        let first = find_first_height(heights.clone(), |x| Some(locate_end(x)? >= self.index));
        let last = find_first_height(first..heights.end, |x| Some(locate_end(x)? > self.index));
        first..heights.end.min(last + 1)
    }

    /// Calls `verify_height` for those of `heights` that have no restored copy.
    fn verify_heights(
        &self,
        heights: Range<Height>,
        mut verify_height: impl FnMut(Height) -> Result<()>,
    ) -> Result<()> {
        let mut failures = Vec::new();
        for height in heights {
            if self.history.restored.locate_height(height)?.is_none() {
                match verify_height(height) {
                    Err(error @ StorageError::Archive(_)) => failures.push(error),
                    result => result?,
                }
            }
            if failures.len() == MAX_ARCHIVE_FAILURE_COUNT {
                break;
            }
        }
        failures.pop().map_or(Ok(()), Err)
    }
}

/// Returns the first of `heights` that satisfies the monotonic `is_reached`, or their end. A height
/// for which that returns `None` takes the result of the next one.
fn find_first_height(
    mut heights: Range<Height>,
    is_reached: impl Fn(Height) -> Option<bool>,
) -> Height {
    while !heights.is_empty() {
        let middle = heights.start.midpoint(heights.end);
        match (middle..heights.end).find_map(|height| Some((height, is_reached(height)?))) {
            Some((height, false)) => heights.start = height + 1,
            _ => heights.end = middle,
        }
    }
    heights.start
}
