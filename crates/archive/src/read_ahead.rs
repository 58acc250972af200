//! Recognizes sequential reads of a series, and widens their requests.
//!
//! A *stream* is the position at which an earlier read ended. A read that starts shortly after one
//! fetches four times as much, from several objects at once. Any other fetches only its own blocks.

use std::{collections::VecDeque, ops::Range};

use crate::object::PART_BLOCK_COUNT;

/// The most objects that one read requests.
const MAX_REQUEST_COUNT: usize = 32;
/// 8 MiB, which a round trip of 60 ms turns into 140 MB/s.
const MAX_WINDOW_BLOCKS: u64 = PART_BLOCK_COUNT;
const WINDOW_GROWTH_FACTOR: u64 = 4;
/// A read continues a stream if it skips at most this many blocks.
const MAX_GAP_BLOCKS: u64 = 32;
const MAX_STREAM_COUNT: usize = 64;

/// Consecutive blocks of one object.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Extent {
    pub segment_index: u32,
    pub blocks: Range<u64>,
}

#[derive(Debug)]
struct Stream {
    series_id: u64,
    /// The last extent that was requested.
    extent: Extent,
    window_blocks: u64,
}

#[derive(Debug, Default)]
pub struct ReadAhead {
    /// The most recently used first.
    streams: VecDeque<Stream>,
}

impl ReadAhead {
    /// Returns the extents to request. The first includes `needed`. `segment_blocks` estimates the
    /// length of the series' segments, so the others may end after their objects or not exist.
    pub fn plan_extents(
        &mut self,
        series_id: u64,
        needed: Extent,
        segment_blocks: u64,
    ) -> Vec<Extent> {
        let segment_blocks = segment_blocks.max(needed.blocks.end);
        let is_continued = |stream: &Stream| {
            let get_offset =
                |index, block: u64| u64::from(index) * segment_blocks + block.min(segment_blocks);
            let end = get_offset(stream.extent.segment_index, stream.extent.blocks.end);
            let start = get_offset(needed.segment_index, needed.blocks.start);
            stream.series_id == series_id && (end..=end + MAX_GAP_BLOCKS).contains(&start)
        };
        let stream =
            self.streams.iter().position(is_continued).and_then(|x| self.streams.remove(x));
        let window_blocks = (WINDOW_GROWTH_FACTOR * stream.map_or(0, |x| x.window_blocks))
            .clamp(needed.blocks.end - needed.blocks.start, MAX_WINDOW_BLOCKS);
        let extents = split_window(&needed, window_blocks, segment_blocks);
        let extent = extents.last().cloned().unwrap_or(needed);
        self.streams.truncate(MAX_STREAM_COUNT - 1);
        self.streams.push_front(Stream { series_id, extent, window_blocks });
        extents
    }
}

fn split_window(first: &Extent, mut window_blocks: u64, segment_blocks: u64) -> Vec<Extent> {
    let (mut segment_index, mut start) = (first.segment_index, first.blocks.start);
    let mut extents = Vec::new();
    while window_blocks > 0 && extents.len() < MAX_REQUEST_COUNT {
        let part_end = (start + 1).next_multiple_of(PART_BLOCK_COUNT);
        let end = (start + window_blocks).min(part_end).min(segment_blocks);
        window_blocks -= end - start;
        if end == segment_blocks && window_blocks > 0 {
            // The lengths of a log's segments vary.
            extents.push(Extent { segment_index, blocks: start..part_end.min(2 * end) });
            (segment_index, start) = (segment_index + 1, 0);
        } else {
            extents.push(Extent { segment_index, blocks: start..end });
            start = end;
        }
    }
    extents
}
