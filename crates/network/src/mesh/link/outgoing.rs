//! Decides when a link sends, and writes its packets.

use std::mem;
use std::ops::Range;

use super::packet::{Ack, Header};
use super::parity::{MAX_PROTECTED_LOSS_PERMILLE, MAX_PROTECTED_PACKET_BYTES, Prefix};
use super::timing::{HEARTBEAT_US, SILENCE_US};
use super::{LatestPacket, Link, LinkClock};

/// Describes a packet that [`Link::poll_transmit`] wrote.
pub(in crate::mesh) struct Transmit {
    /// Never repeats within a link.
    pub(in crate::mesh) number: u64,
    pub(in crate::mesh) content: Content,
}

/// What a packet holds, apart from a header.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(in crate::mesh) enum Content {
    Empty,
    NewData,
    Retransmission,
    Parity,
}

impl Link {
    /// Returns when to call [`Self::handle_timeout`] and [`Self::poll_transmit`], unless a packet
    /// arrives first.
    pub(in crate::mesh) fn get_deadline_us(&self) -> u64 {
        if self.has_overflowed { 0 } else { self.get_send_deadline_us() }
    }

    fn get_send_deadline_us(&self) -> u64 {
        if self.is_ack_due || self.is_trailer_due {
            return 0;
        }
        let silent_at_us = self.latest.map_or(0, |latest| latest.received_at_us + SILENCE_US);
        let probe_at_us = silent_at_us.max(self.sent_at_us + self.timing.probe_interval_us);
        probe_at_us.min(self.sent_at_us + HEARTBEAT_US).min(self.gap_report_at_us)
    }

    /// Returns the size of a full packet on a route that carries `route_packet_bytes`. It is even,
    /// as parity packets are.
    pub(in crate::mesh) fn limit_packet_bytes(&self, route_packet_bytes: usize) -> usize {
        self.packet_size.limit_packet_bytes(route_packet_bytes) & !1
    }

    /// Appends the plaintext of the next packet, at most `packet_bytes`, to `output`. A burst is a
    /// series of calls with the same `clock`, up to the first that returns `None`.
    pub(in crate::mesh) fn poll_transmit(
        &mut self,
        clock: LinkClock,
        packet_bytes: usize,
        output: &mut Vec<u8>,
    ) -> Option<Transmit> {
        let may_send_data = !mem::take(&mut self.is_probe_reply_due)
            && self.sender.get_in_flight_bytes() < self.window.get_window_bytes();
        let range = self.sender.find_next_range().filter(|_| may_send_data);
        if range.is_none() || self.encoder.is_group_full() {
            self.encoder.close_group(self.reported_loss_permille);
        }
        let start_index = output.len();
        let content = if self.encoder.write_parity(output) {
            self.sender.charge_credit((output.len() - start_index) as u64);
            Content::Parity
        } else if range.is_some() || clock.now_us >= self.get_send_deadline_us() {
            self.write_packet(clock, packet_bytes, range, output)
        } else {
            (self.is_ack_requested, self.is_resend_requested) = (false, false);
            return None;
        };
        self.next_number += 1;
        Some(Transmit { number: self.next_number - 1, content })
    }

    /// Writes a header and the start of `range`.
    fn write_packet(
        &mut self,
        clock: LinkClock,
        packet_bytes: usize,
        range: Option<Range<u64>>,
        output: &mut Vec<u8>,
    ) -> Content {
        let is_awaited = range.is_some() || self.is_resend_requested;
        let is_protected =
            self.encoder.has_open_group() || (is_awaited && self.is_parity_useful(packet_bytes));
        let is_short =
            range.as_ref().is_none_or(|range| range.end - range.start < packet_bytes as u64 / 2);
        let has_ack = is_short || is_protected || clock.now_us != self.sent_at_us;
        let start_index = output.len();
        let shard_index = is_protected.then(|| self.encoder.start_shard(output));
        if !is_protected {
            Prefix::Unprotected.encode_into(output);
        }
        self.build_header(clock, packet_bytes, range.as_ref(), has_ack).encode_into(output);
        let header_bytes = output.len() - start_index;
        let content = range.map_or(Content::Empty, |range| {
            let end = range.end.min(range.start + (packet_bytes - header_bytes) as u64);
            let (number, range) = (self.next_number, range.start..end);
            match self.sender.write_segment(clock.now_us, number, header_bytes, range, output) {
                true => Content::Retransmission,
                false => Content::NewData,
            }
        });
        if let Some(shard_index) = shard_index {
            self.encoder.finish_shard(&mut output[shard_index..]);
        }
        self.is_trailer_due = self.reported_loss_permille > 0
            && !is_protected
            && (content != Content::Empty || (is_awaited && !self.is_trailer_due));
        (self.sent_at_us, self.is_ack_due) = (clock.now_us, false);
        // A report or its answer may be lost too. A silent peer gets probes instead.
        let is_repeated = self.receiver.has_gap() && !self.is_peer_silent(clock);
        self.gap_report_at_us =
            if is_repeated { clock.now_us + self.timing.jitter_us } else { u64::MAX };
        content
    }

    fn is_parity_useful(&self, packet_bytes: usize) -> bool {
        (1..=MAX_PROTECTED_LOSS_PERMILLE).contains(&self.reported_loss_permille)
            && packet_bytes <= MAX_PROTECTED_PACKET_BYTES
            && self.sender.has_credit()
    }

    fn build_header(
        &self,
        clock: LinkClock,
        packet_bytes: usize,
        range: Option<&Range<u64>>,
        has_ack: bool,
    ) -> Header {
        let in_flight_bytes = self.sender.get_in_flight_bytes();
        let is_window_filling = in_flight_bytes > 0
            && in_flight_bytes + packet_bytes as u64 >= self.window.get_window_bytes();
        let is_receiver_silent = self.is_peer_silent(clock);
        Header {
            sent_at_us: clock.now_us,
            stream_start: self.sender.get_stream_start(),
            data_offset: range.map_or(self.sender.get_sent_offset(), |range| range.start),
            is_ack_urgent: self.is_ack_requested || is_receiver_silent || is_window_filling,
            is_receiver_silent,
            is_resend_requested: self.is_resend_requested,
            ack: self.latest.filter(|_| has_ack).map(|latest| self.build_ack(clock, latest)),
        }
    }

    fn build_ack(&self, clock: LinkClock, latest: LatestPacket) -> Ack {
        Ack {
            largest_number: latest.number,
            horizon_us: latest.sent_at_us
                + clock.drained_at_us.saturating_sub(latest.received_at_us),
            next_offset: self.receiver.get_next_offset(),
            ranges: self.receiver.list_ranges(),
            loss_permille: self.loss_meter.get_loss_permille(),
            has_reordering: self.loss_meter.has_reordering(),
        }
    }
}
