//! Replays the log at start-up, tells a torn tail from damage, and repairs the tail.

use super::format::{HEADER_BYTES, LogLocation, LogPosition, parse_segment_name};
use super::reader::Segments;
use super::scanner::Group;
use crate::error::IoContext;
use crate::{FileSystem, PAGE_BYTES, Result};

/// The last complete group, or its part after the replay position.
#[derive(Clone, Copy, Debug)]
pub(super) struct LastGroup {
    pub start: LogPosition,
    pub end_frame: LogPosition,
}

pub(super) fn list_segments(file_system: &dyn FileSystem, log_name: &str) -> Result<Vec<u32>> {
    let names = file_system.list_files().for_file(log_name)?;
    Ok(names.iter().filter_map(|name| parse_segment_name(log_name, name)).collect())
}

/// Visits the records of all complete groups from `replay_from`.
///
/// The first incomplete group is a torn tail unless there is evidence that it was synced: it holds
/// `replay_from`, the `watermark` covers it, or a later group or segment exists.
pub(super) fn replay_groups(
    segments: &Segments,
    replay_from: LogPosition,
    watermark: Option<LogPosition>,
    mut visit: impl FnMut(LogLocation, &[u8]),
) -> Result<LastGroup> {
    let last_segment = list_segments(&*segments.file_system, &segments.log_name)?.into_iter().max();
    let mut position = replay_from;
    let mut last_group = None;
    while Some(position.segment) <= last_segment {
        let segment = position.segment;
        let mut scanner = segments.open_scanner(segment)?;
        while position.segment == segment
            && let Some(Group { records, end_frame }) = scanner.read_group(position)?
        {
            records.into_iter().for_each(|location| visit(location, scanner.get_payload(location)));
            last_group = Some(LastGroup { start: position, end_frame });
            position = segments.format.get_next_group(end_frame);
        }
        if position.segment == segment {
            if Some(segment) < last_segment || scanner.has_group_after(position)? {
                return Err(segments.create_damage_error(position));
            }
            break;
        }
    }
    last_group
        .filter(|group| watermark <= Some(group.end_frame))
        .ok_or_else(|| segments.create_damage_error(position))
}

/// Makes `last_group` durable and removes everything after it. Each step is idempotent.
pub(super) fn repair_tail(
    segments: &Segments,
    last_group: LastGroup,
    watermark: Option<LogPosition>,
) -> Result<()> {
    if watermark < Some(last_group.end_frame) {
        rewrite_group(segments, last_group)?;
    }
    let next_group = segments.format.get_next_group(last_group.end_frame);
    let name = segments.get_name(next_group.segment);
    if next_group.offset == 0 {
        segments.file_system.remove_file(&name).for_file(&name)?;
    } else {
        let file = segments.open_segment(next_group.segment)?;
        file.set_length(next_group.offset.into())
            .and_then(|()| file.sync_data())
            .for_file(&name)?;
    }
    segments.file_system.sync_directory().for_file(&name)
}

/// Writes the same bytes again and syncs them. The previous process may have been killed before
/// its sync, or its sync may have failed and left the pages cached but marked as clean.
fn rewrite_group(segments: &Segments, group: LastGroup) -> Result<()> {
    let name = segments.get_name(group.start.segment);
    let file = segments.open_segment(group.start.segment)?;
    let start = group.start.offset as usize / PAGE_BYTES * PAGE_BYTES;
    let end = (group.end_frame.offset as usize + HEADER_BYTES).next_multiple_of(PAGE_BYTES);
    // A torn write can end within the padding.
    let readable_bytes = end.min(file.get_length().for_file(&name)? as usize) - start;
    let mut pages = vec![0; end - start];
    file.read_exact_at(&mut pages[..readable_bytes], start as u64).for_file(&name)?;
    file.write_all_at(&pages, start as u64).and_then(|()| file.sync_data()).for_file(&name)
}
