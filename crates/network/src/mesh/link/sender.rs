//! Retains outgoing frames as one byte stream until they are acknowledged.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use super::REORDER_WINDOW_BYTES;
use super::packet::Ack;

/// Each queued byte permits this many bytes of retransmission
/// and parity. With [`RETRANSMIT_BYTES_PER_MS`], this
/// bounds the traffic that a peer can cause with false reports of loss.
const RETRANSMIT_FACTOR: u64 = 3;
const RETRANSMIT_BYTES_PER_MS: u64 = 256;
const MAX_RETRANSMIT_CREDIT_BYTES: i64 = 32 << 20;

/// Consecutive bytes of the stream, which other links may share.
struct Piece {
    offset: u64,
    queued_at_us: u64,
    bytes: Arc<[u8]>,
}

impl Piece {
    fn get_end_offset(&self) -> u64 {
        self.offset + self.bytes.len() as u64
    }
}

struct SentSegment {
    range: Range<u64>,
    number: u64,
    packet_bytes: usize,
    sent_at_us: u64,
}

/// The fate of the segments that one acknowledgement resolved.
#[derive(Default)]
pub(super) struct AckOutcome {
    pub(super) has_advanced: bool,
    pub(super) acked_bytes: u64,
    pub(super) lost_bytes: u64,
    pub(super) largest_acked_packet_bytes: usize,
    pub(super) largest_lost_packet_bytes: usize,
}

/// Invariant: `stream_start <= acked_offset <= sent_offset <= flushed_offset <= queued_offset`.
#[derive(Default)]
pub(super) struct Sender {
    stream_start: u64,
    acked_offset: u64,
    sent_offset: u64,
    flushed_offset: u64,
    queued_offset: u64,
    pieces: VecDeque<Piece>,
    /// In order of transmission.
    in_flight: VecDeque<SentSegment>,
    in_flight_bytes: u64,
    lost: VecDeque<Range<u64>>,
    /// Negative after a packet that was larger than the remaining credit.
    retransmit_credit_bytes: i64,
    credited_at_ms: u64,
}

impl Sender {
    pub(super) fn get_stream_start(&self) -> u64 {
        self.stream_start
    }

    pub(super) fn get_sent_offset(&self) -> u64 {
        self.sent_offset
    }

    pub(super) fn get_retained_bytes(&self) -> u64 {
        self.queued_offset - self.acked_offset
    }

    pub(super) fn get_in_flight_bytes(&self) -> u64 {
        self.in_flight_bytes
    }

    pub(super) fn has_unacked_data(&self) -> bool {
        self.acked_offset < self.flushed_offset
    }

    pub(super) fn get_oldest_queue_time_us(&self) -> Option<u64> {
        self.pieces.front().map(|piece| piece.queued_at_us)
    }

    pub(super) fn queue_piece(&mut self, now_us: u64, bytes: Arc<[u8]>) {
        self.add_credit(RETRANSMIT_FACTOR * bytes.len() as u64);
        let piece = Piece { offset: self.queued_offset, queued_at_us: now_us, bytes };
        self.queued_offset = piece.get_end_offset();
        self.pieces.push_back(piece);
    }

    pub(super) fn release_frames(&mut self) {
        self.flushed_offset = self.queued_offset;
    }

    /// Drops all retained frames. The next frame starts a new stream.
    pub(super) fn abandon_stream(&mut self) {
        let offset = self.queued_offset;
        *self = Self {
            stream_start: offset,
            acked_offset: offset,
            sent_offset: offset,
            flushed_offset: offset,
            queued_offset: offset,
            retransmit_credit_bytes: self.retransmit_credit_bytes,
            credited_at_ms: self.credited_at_ms,
            ..Self::default()
        };
    }

    /// Resolves every segment that `ack` speaks for: those up to its largest packet number, and
    /// those sent more than `jitter_us` before its horizon.
    pub(super) fn handle_ack(&mut self, now_us: u64, ack: &Ack, jitter_us: u64) -> AckOutcome {
        let acked_offset = ack.next_offset.clamp(self.acked_offset, self.sent_offset);
        let mut outcome =
            AckOutcome { has_advanced: acked_offset > self.acked_offset, ..Default::default() };
        self.acked_offset = acked_offset;
        while self.pieces.pop_front_if(|piece| piece.get_end_offset() <= acked_offset).is_some() {}
        let is_acked = |range: &Range<u64>| range.end <= acked_offset || ack.covers_range(range);
        self.lost.retain(|range| !is_acked(range));
        while let Some(SentSegment { range, packet_bytes, .. }) =
            self.in_flight.pop_front_if(|segment| {
                (segment.number <= ack.largest_number
                    && (!ack.has_reordering || is_acked(&segment.range)))
                    || segment.sent_at_us + jitter_us < ack.horizon_us
            })
        {
            let size_bytes = range.end - range.start;
            self.in_flight_bytes -= size_bytes;
            if is_acked(&range) {
                outcome.acked_bytes += size_bytes;
                outcome.largest_acked_packet_bytes =
                    outcome.largest_acked_packet_bytes.max(packet_bytes);
            } else {
                outcome.lost_bytes += size_bytes;
                outcome.largest_lost_packet_bytes =
                    outcome.largest_lost_packet_bytes.max(packet_bytes);
                self.mark_lost(range);
            }
        }
        let now_ms = now_us / 1000;
        self.add_credit((now_ms - self.credited_at_ms).min(1000) * RETRANSMIT_BYTES_PER_MS);
        self.credited_at_ms = now_ms;
        outcome
    }

    /// Schedules the segments in flight that were sent within `period_us` for retransmission.
    pub(super) fn mark_period_lost(&mut self, period_us: Range<u64>) {
        let [start_index, end_index] = [period_us.start, period_us.end]
            .map(|time_us| self.in_flight.partition_point(|segment| segment.sent_at_us < time_us));
        for segment in self.in_flight.drain(start_index..end_index).collect::<Vec<_>>() {
            self.in_flight_bytes -= segment.range.end - segment.range.start;
            if segment.range.end > self.acked_offset {
                self.mark_lost(segment.range);
            }
        }
    }

    fn mark_lost(&mut self, range: Range<u64>) {
        match self.lost.back_mut() {
            Some(last) if last.end == range.start => last.end = range.end,
            _ => self.lost.push_back(range),
        }
    }

    /// Returns whether retransmissions and parity are within their common limit.
    pub(super) fn has_credit(&self) -> bool {
        self.retransmit_credit_bytes > 0
    }

    pub(super) fn charge_credit(&mut self, size_bytes: u64) {
        self.retransmit_credit_bytes -= size_bytes as i64;
    }

    fn add_credit(&mut self, credit_bytes: u64) {
        self.retransmit_credit_bytes =
            MAX_RETRANSMIT_CREDIT_BYTES.min(self.retransmit_credit_bytes + credit_bytes as i64);
    }

    /// Returns the bytes to transmit next: lost ones first, then new ones.
    pub(super) fn find_next_range(&self) -> Option<Range<u64>> {
        let range = match self.lost.front() {
            Some(lost) if self.has_credit() => lost.start.max(self.acked_offset)..lost.end,
            _ => {
                self.sent_offset..self.flushed_offset.min(self.acked_offset + REORDER_WINDOW_BYTES)
            }
        };
        (!range.is_empty()).then_some(range)
    }

    /// Appends `range`, a prefix of [`Self::find_next_range`], to `output` as packet `number`.
    /// Returns whether it is a retransmission.
    pub(super) fn write_segment(
        &mut self,
        now_us: u64,
        number: u64,
        header_bytes: usize,
        range: Range<u64>,
        output: &mut Vec<u8>,
    ) -> bool {
        let first_index =
            self.pieces.partition_point(|piece| piece.get_end_offset() <= range.start);
        for piece in self.pieces.range(first_index..).take_while(|piece| piece.offset < range.end) {
            let start = range.start.saturating_sub(piece.offset) as usize;
            let end = piece.bytes.len().min((range.end - piece.offset) as usize);
            output.extend_from_slice(&piece.bytes[start..end]);
        }
        let size_bytes = range.end - range.start;
        let is_retransmission = range.start < self.sent_offset;
        if is_retransmission {
            self.charge_credit(size_bytes);
            self.lost[0].start = range.end;
            self.lost.pop_front_if(|lost| lost.is_empty());
        } else {
            self.sent_offset = range.end;
        }
        self.in_flight_bytes += size_bytes;
        let packet_bytes = header_bytes + size_bytes as usize;
        self.in_flight.push_back(SentSegment { range, number, packet_bytes, sent_at_us: now_us });
        is_retransmission
    }
}
