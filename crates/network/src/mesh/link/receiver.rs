//! Reassembles a peer's byte stream and cuts it into frames, in bounded memory.

use std::collections::BTreeMap;
use std::mem;
use std::ops::Range;

use super::REORDER_WINDOW_BYTES;
use super::packet::MAX_ACK_RANGES;
use crate::mesh::MAX_FRAME_BYTES;
use crate::mesh::frame::LENGTH_BYTES;

/// The least that a buffered segment counts toward the reorder window, to bound their number.
const MIN_SEGMENT_COST_BYTES: usize = 1024;
/// The most memory reserved on the strength of a frame's announced length.
const MAX_RESERVED_BYTES: usize = 512 << 10;

#[derive(Default)]
pub(super) struct Receiver {
    stream_start: u64,
    next_offset: u64,
    /// The peer has sent all bytes below this offset.
    sent_offset: u64,
    /// Segments that start above `next_offset`, by offset. They may overlap.
    segments: BTreeMap<u64, Vec<u8>>,
    segment_cost_bytes: usize,
    decoder: FrameDecoder,
}

impl Receiver {
    pub(super) fn get_next_offset(&self) -> u64 {
        self.next_offset
    }

    pub(super) fn has_gap(&self) -> bool {
        self.sent_offset > self.next_offset
    }

    pub(super) fn list_ranges(&self) -> Vec<Range<u64>> {
        let mut ranges: Vec<Range<u64>> = Vec::new();
        for (&start, data) in &self.segments {
            let end = start + data.len() as u64;
            if let Some(last) = ranges.last_mut().filter(|last| start <= last.end) {
                last.end = last.end.max(end);
            } else if ranges.len() < MAX_ACK_RANGES {
                ranges.push(start..end);
            } else {
                break;
            }
        }
        ranges
    }

    /// Discards what is left of the previous stream, if `stream_start` begins a new one.
    pub(super) fn handle_stream_start(&mut self, stream_start: u64) {
        if stream_start > self.stream_start {
            *self = Self { stream_start, next_offset: stream_start, ..Self::default() };
        }
    }

    /// Calls `handle_frame` for each frame that `data` completes. Duplicate bytes have no effect.
    pub(super) fn handle_data(
        &mut self,
        offset: u64,
        data: &[u8],
        handle_frame: &mut impl FnMut(&[u8]),
    ) {
        self.sent_offset = self.sent_offset.max(offset);
        if offset > self.next_offset {
            return self.buffer_segment(offset, data);
        }
        self.consume_segment(offset, data, handle_frame);
        while let Some(entry) = self.segments.first_entry()
            && *entry.key() <= self.next_offset
        {
            let (offset, data) = entry.remove_entry();
            self.segment_cost_bytes -= compute_cost(&data);
            self.consume_segment(offset, &data, handle_frame);
        }
    }

    fn consume_segment(&mut self, offset: u64, data: &[u8], handle_frame: &mut impl FnMut(&[u8])) {
        if let Some(new_data) = data.get((self.next_offset - offset) as usize..) {
            self.next_offset += new_data.len() as u64;
            self.decoder.decode_frames(new_data, handle_frame);
        }
    }

    fn buffer_segment(&mut self, offset: u64, data: &[u8]) {
        let is_in_window = offset - self.next_offset < REORDER_WINDOW_BYTES;
        let has_space = (self.segment_cost_bytes as u64) < REORDER_WINDOW_BYTES;
        let is_new = data.len() > self.segments.get(&offset).map_or(0, Vec::len);
        if is_in_window && has_space && is_new {
            self.segment_cost_bytes += compute_cost(data);
            if let Some(replaced) = self.segments.insert(offset, data.to_vec()) {
                self.segment_cost_bytes -= compute_cost(&replaced);
            }
        }
    }
}

fn compute_cost(segment: &[u8]) -> usize {
    segment.len().max(MIN_SEGMENT_COST_BYTES)
}

/// Cuts in-order bytes into frames. A frame that lies within one packet is not copied.
#[derive(Default)]
struct FrameDecoder {
    /// The received part of the current frame, with its length prefix.
    partial: Vec<u8>,
    /// The stream announced an oversized frame, and the rest of it is ignored.
    is_corrupt: bool,
}

impl FrameDecoder {
    fn decode_frames(&mut self, mut data: &[u8], handle_frame: &mut impl FnMut(&[u8])) {
        while !data.is_empty() && !self.is_corrupt {
            let head = if self.partial.is_empty() { data } else { &self.partial };
            let total_bytes = LENGTH_BYTES + read_length(head).unwrap_or(0);
            self.is_corrupt = total_bytes > LENGTH_BYTES + MAX_FRAME_BYTES;
            let (taken, rest) = data.split_at(data.len().min(total_bytes - self.partial.len()));
            data = rest;
            if taken.len() == total_bytes {
                handle_frame(&taken[LENGTH_BYTES..]);
                continue;
            }
            self.partial
                .reserve(total_bytes.min(MAX_RESERVED_BYTES).saturating_sub(self.partial.len()));
            self.partial.extend_from_slice(taken);
            if read_length(&self.partial)
                .is_some_and(|size| LENGTH_BYTES + size == self.partial.len())
            {
                handle_frame(&mem::take(&mut self.partial)[LENGTH_BYTES..]);
            }
        }
    }
}

fn read_length(bytes: &[u8]) -> Option<usize> {
    bytes.first_chunk().map(|length| u32::from_le_bytes(*length) as usize)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn decodes_frames_for_every_segment_size_in_reverse_order() {
        let stream = b"\x02\0\0\0ab\0\0\0\0\x05\0\0\0cdefg\0\0\0\0";
        for segment_bytes in 1..=stream.len() {
            let (mut receiver, mut frames) = (Receiver::default(), Vec::new());
            for (index, data) in stream.chunks(segment_bytes).enumerate().rev() {
                let offset = (index * segment_bytes) as u64;
                receiver.handle_data(offset, data, &mut |frame| frames.push(frame.to_vec()));
            }
            assert_eq!(frames, [&b"ab"[..], b"", b"cdefg", b""], "{segment_bytes} bytes");
        }
    }

    #[test]
    fn bounds_overlapping_segments_and_oversized_frames() {
        let mut receiver = Receiver::default();
        for offset in (0..1000).rev() {
            receiver.handle_data(offset, &[0xff; 60_000], &mut |_| panic!("no frame is valid"));
            let buffered_bytes: usize = receiver.segments.values().map(Vec::len).sum();
            assert!(buffered_bytes as u64 <= REORDER_WINDOW_BYTES + 60_000);
        }
        assert!(receiver.decoder.partial.len() <= 60_000);
    }
}
