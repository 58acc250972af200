//! Reliable, ordered frames to and from one peer over lossy packets. No I/O, clock or cryptography.
//!
//! **Streams.** Each direction is a byte stream of length-prefixed frames. A sender that gives up
//! on its backlog reports `LinkDown` and moves `stream_start` past it, and the receiver then drops
//! what it has of the old stream. Restarting a stream therefore takes no round trip.
//!
//! **Loss.** There is no retransmission timer, and so no backoff. Bytes are sent again only when an
//! [`Ack`] shows that the peer would have read them. Acknowledgements ride on frames, except when a
//! gap appears or the peer asks for one.
//!
//! **Outages.** A link sends a packet at least every heartbeat interval, and every
//! probe interval while the peer is silent. Both sides probe, so each hears the other within
//! one probe interval and half a round trip of an outage's end. It then at once resends its
//! backlog or reports `LinkUp`, and those frames arrive half a round trip later.
//!
//! **Replay.** Only a packet with a new highest number counts as a sign of life or an
//! acknowledgement. Older ones can only fill gaps in the stream.

mod packet;
mod path;
mod receiver;
mod sender;
#[cfg(test)]
mod tests;
mod timing;

use self::packet::{Ack, Header};
use self::path::{CongestionWindow, PacketSize};
use self::receiver::Receiver;
use self::sender::Sender;
use self::timing::{HEARTBEAT_US, MIN_OUTAGE_US, RETENTION_US};
pub(super) use self::timing::{LinkClock, LinkTiming, SILENCE_US};
use super::frame::FrameEncoder;
use super::{MAX_FRAME_BYTES, MeshEvent};

/// How far a sender may run ahead of the first missing byte.
const REORDER_WINDOW_BYTES: u64 = 4 << 20;
/// The unacknowledged bytes above which the link goes down.
const MAX_RETAINED_BYTES: u64 = 2 * MAX_FRAME_BYTES as u64;
/// The link goes down when a frame stays unacknowledged this much longer than the stall timeout,
/// however the peer paces its acknowledgements.
const MAX_LAG_US: u64 = 4_000_000;

/// The incoming packet with the highest number.
#[derive(Clone, Copy)]
struct LatestPacket {
    number: u64,
    sent_at_us: u64,
    received_at_us: u64,
}

/// Describes a packet that [`Link::poll_transmit`] wrote.
pub(super) struct Transmit {
    /// Never repeats within a link.
    pub(super) number: u64,
    pub(super) has_data: bool,
    pub(super) is_retransmission: bool,
}

pub(super) struct Link {
    peer_index: usize,
    timing: LinkTiming,
    sender: Sender,
    receiver: Receiver,
    window: CongestionWindow,
    packet_size: PacketSize,
    latest: Option<LatestPacket>,
    next_number: u64,
    sent_at_us: u64,
    /// When the peer last acknowledged new bytes, or had nothing to acknowledge.
    progress_at_us: u64,
    is_up: bool,
    /// The backlog overflowed, and `LinkDown` is yet to be reported.
    has_overflowed: bool,
    earliest_up_us: u64,
    is_ack_due: bool,
    /// The next packet carries no data, so that it also passes a path that drops large packets.
    is_probe_reply_due: bool,
    /// The peer was silent, and has sent no acknowledgement since.
    is_resuming: bool,
    /// When a packet last ended a period of [`MIN_OUTAGE_US`] without any.
    resumed_at_us: u64,
    has_outage_ended: bool,
    is_ack_requested: bool,
    is_resend_requested: bool,
    /// The packet with the latest request to resend, until the peer is next heard.
    resend_request_number: Option<u64>,
}

impl Link {
    pub(super) fn new(peer_index: usize, timing: LinkTiming) -> Self {
        Self {
            peer_index,
            timing,
            sender: Sender::default(),
            receiver: Receiver::default(),
            window: CongestionWindow::new(),
            packet_size: PacketSize::default(),
            latest: None,
            next_number: 0,
            sent_at_us: 0,
            progress_at_us: 0,
            is_up: false,
            has_overflowed: false,
            earliest_up_us: 0,
            is_ack_due: true,
            is_probe_reply_due: false,
            is_resuming: false,
            resumed_at_us: 0,
            has_outage_ended: false,
            is_ack_requested: false,
            is_resend_requested: false,
            resend_request_number: None,
        }
    }

    /// Starts afresh with a restarted peer. Packet numbers repeat, so the keys must change too.
    pub(super) fn reset_state(&mut self, handle_event: &mut impl FnMut(MeshEvent<'_>)) {
        if self.is_up {
            handle_event(MeshEvent::LinkDown(self.peer_index));
        }
        *self =
            Self { earliest_up_us: self.earliest_up_us, ..Self::new(self.peer_index, self.timing) };
    }

    pub(super) fn is_up(&self) -> bool {
        self.is_up
    }

    /// Returns the highest packet number received.
    pub(super) fn get_largest_number(&self) -> Option<u64> {
        self.latest.map(|latest| latest.number)
    }

    pub(super) fn get_retained_bytes(&self) -> u64 {
        self.sender.get_retained_bytes()
    }

    /// Returns whether, since the previous call, the peer has reported packets lost to an outage.
    pub(super) fn take_outage_report(&mut self) -> bool {
        std::mem::take(&mut self.has_outage_ended)
    }

    /// Retains the frame made of `parts`, or drops it if the link is down.
    pub(super) fn queue_frame(&mut self, now_us: u64, parts: &[&[u8]], encoder: &mut FrameEncoder) {
        let frame_bytes: usize = parts.iter().map(|part| part.len()).sum();
        if !self.is_up || self.has_overflowed {
            return;
        }
        if self.sender.get_retained_bytes() + frame_bytes as u64 > MAX_RETAINED_BYTES {
            self.has_overflowed = true;
            return self.sender.abandon_stream();
        }
        encoder.encode_frame(parts, |piece| self.sender.queue_piece(now_us, piece));
    }

    /// Permits the transmission of all queued frames.
    pub(super) fn release_frames(&mut self, now_us: u64) {
        if !self.sender.has_unacked_data() {
            self.progress_at_us = now_us;
        }
        self.sender.release_frames();
    }

    /// Handles the plaintext of an authentic packet.
    pub(super) fn handle_packet(
        &mut self,
        clock: LinkClock,
        number: u64,
        plaintext: &[u8],
        handle_event: &mut impl FnMut(MeshEvent<'_>),
    ) {
        let Some((header, data)) = Header::decode_packet(plaintext) else { return };
        if self.latest.is_none_or(|latest| number > latest.number) {
            self.handle_latest_header(clock, number, &header);
            self.report_link_up(clock, handle_event);
        }
        let (peer_index, had_gap) = (self.peer_index, self.receiver.has_gap());
        self.receiver.handle_stream_start(header.stream_start);
        self.receiver.handle_data(header.data_offset, data, &mut |frame| {
            handle_event(MeshEvent::Frame(peer_index, frame));
        });
        self.is_ack_due |= self.receiver.has_gap() && (!had_gap || header.ack.is_some());
    }

    fn handle_latest_header(&mut self, clock: LinkClock, number: u64, header: &Header) {
        let (now_us, resend_request_number) = (clock.now_us, self.resend_request_number.take());
        if self.is_peer_silent(clock) {
            // A peer that answers a request to resend has the current acknowledgement.
            let is_answer = (header.ack.as_ref().zip(resend_request_number))
                .is_some_and(|(ack, number)| ack.largest_number >= number);
            self.is_ack_due |= !is_answer;
            self.is_resuming = true;
            self.progress_at_us = now_us;
        }
        if self.latest.is_none_or(|latest| now_us >= latest.received_at_us + MIN_OUTAGE_US) {
            self.resumed_at_us = now_us;
        }
        self.latest =
            Some(LatestPacket { number, sent_at_us: header.sent_at_us, received_at_us: now_us });
        self.is_ack_due |= header.is_ack_urgent;
        self.is_probe_reply_due |= header.is_receiver_silent && !self.is_resuming;
        let Some(ack) = &header.ack else { return };
        let outcome = self.sender.handle_ack(now_us, ack, self.timing.jitter_us);
        if outcome.has_advanced {
            self.progress_at_us = now_us;
        }
        if header.is_resend_requested
            || (self.is_resuming && (outcome.lost_bytes > 0 || header.is_receiver_silent))
        {
            // An outage, not congestion. Waiting for proof that it also took the most recent
            // packets would cost another round trip. Those sent since it ended are on their way.
            let is_recent = now_us < self.resumed_at_us + self.timing.answer_timeout_us;
            self.sender.mark_period_lost(0..if is_recent { self.resumed_at_us } else { u64::MAX });
        } else if !header.is_receiver_silent {
            self.window.handle_outcome(&outcome);
        }
        self.packet_size.handle_outcome(now_us, ack.largest_number, &outcome);
        let has_lost_data =
            outcome.lost_bytes > 0 || (!self.is_up && self.sender.get_stream_start() > 0);
        self.has_outage_ended |= has_lost_data && (self.is_resuming || header.is_receiver_silent);
        self.is_resuming = false;
    }

    /// Asks the peer for an immediate acknowledgement.
    pub(super) fn request_ack(&mut self) {
        (self.is_ack_requested, self.is_ack_due) = (true, true);
    }

    /// Asks the peer to resend all that the next acknowledgement doesn't cover.
    pub(super) fn request_resend(&mut self) {
        (self.is_resend_requested, self.is_ack_due) = (true, true);
        self.resend_request_number = Some(self.next_number);
    }

    /// Repairs both directions after a cut-off of this validator that began after `since_us`.
    pub(super) fn report_cut_off(&mut self, since_us: u64) {
        self.sender.mark_period_lost(since_us..u64::MAX);
        self.request_resend();
    }

    /// Reports the changes of the link's state that are due.
    pub(super) fn handle_timeout(
        &mut self,
        clock: LinkClock,
        handle_event: &mut impl FnMut(MeshEvent<'_>),
    ) {
        if self.is_up && (self.has_overflowed || self.is_stalled(clock)) {
            (self.is_up, self.has_overflowed) = (false, false);
            self.sender.abandon_stream();
            handle_event(MeshEvent::LinkDown(self.peer_index));
        }
        self.report_link_up(clock, handle_event);
    }

    fn report_link_up(&mut self, clock: LinkClock, handle_event: &mut impl FnMut(MeshEvent<'_>)) {
        if !self.is_up && !self.is_peer_silent(clock) && clock.now_us >= self.earliest_up_us {
            self.is_up = true;
            self.earliest_up_us = clock.now_us + RETENTION_US;
            handle_event(MeshEvent::LinkUp(self.peer_index));
        }
    }

    fn is_peer_silent(&self, clock: LinkClock) -> bool {
        self.latest.is_none_or(|latest| clock.drained_at_us >= latest.received_at_us + SILENCE_US)
    }

    fn is_stalled(&self, clock: LinkClock) -> bool {
        let has_expired = |since_us: u64| clock.drained_at_us > since_us + self.timing.stall_us;
        self.latest.is_some_and(|latest| has_expired(latest.received_at_us))
            || (self.sender.has_unacked_data() && has_expired(self.progress_at_us))
            || self
                .sender
                .get_oldest_queue_time_us()
                .is_some_and(|time_us| has_expired(time_us + MAX_LAG_US))
    }

    /// Returns when to call [`Self::handle_timeout`] and [`Self::poll_transmit`], unless a packet
    /// arrives first.
    pub(super) fn get_deadline_us(&self) -> u64 {
        if self.has_overflowed { 0 } else { self.get_send_deadline_us() }
    }

    fn get_send_deadline_us(&self) -> u64 {
        if self.is_ack_due {
            return 0;
        }
        let silent_at_us = self.latest.map_or(0, |latest| latest.received_at_us + SILENCE_US);
        let probe_at_us = silent_at_us.max(self.sent_at_us + self.timing.probe_interval_us);
        probe_at_us.min(self.sent_at_us + HEARTBEAT_US)
    }

    /// Returns the size of a full packet on a route that carries `route_packet_bytes`.
    pub(super) fn limit_packet_bytes(&self, route_packet_bytes: usize) -> usize {
        self.packet_size.limit_packet_bytes(route_packet_bytes)
    }

    /// Appends the plaintext of the next packet, at most `packet_bytes`, to `output`. Returns
    /// `None` if there is nothing to send. A burst is a series of calls with the same `clock`.
    pub(super) fn poll_transmit(
        &mut self,
        clock: LinkClock,
        packet_bytes: usize,
        output: &mut Vec<u8>,
    ) -> Option<Transmit> {
        let window_bytes = self.window.get_window_bytes();
        let in_flight_bytes = self.sender.get_in_flight_bytes();
        let may_send_data =
            !std::mem::take(&mut self.is_probe_reply_due) && in_flight_bytes < window_bytes;
        let range = self.sender.find_next_range().filter(|_| may_send_data);
        if range.is_none() && clock.now_us < self.get_send_deadline_us() {
            return None;
        }
        let is_short =
            range.as_ref().is_none_or(|range| range.end - range.start < packet_bytes as u64 / 2);
        let has_ack = is_short || clock.now_us != self.sent_at_us;
        let is_receiver_silent = self.is_peer_silent(clock);
        let is_window_filling = in_flight_bytes + packet_bytes as u64 >= window_bytes;
        let header = Header {
            sent_at_us: clock.now_us,
            stream_start: self.sender.get_stream_start(),
            data_offset: range.as_ref().map_or(0, |range| range.start),
            is_ack_urgent: std::mem::take(&mut self.is_ack_requested)
                || is_receiver_silent
                || (is_window_filling && in_flight_bytes > 0),
            is_receiver_silent,
            is_resend_requested: std::mem::take(&mut self.is_resend_requested),
            ack: self.latest.filter(|_| has_ack).map(|latest| self.build_ack(clock, latest)),
        };
        let start_index = output.len();
        header.encode_into(output);
        let header_bytes = output.len() - start_index;
        let number = self.next_number;
        self.next_number += 1;
        (self.sent_at_us, self.is_ack_due) = (clock.now_us, false);
        let has_data = range.is_some();
        let is_retransmission = range.is_some_and(|range| {
            let end = range.end.min(range.start + (packet_bytes - header_bytes) as u64);
            self.sender.write_segment(clock.now_us, number, header_bytes, range.start..end, output)
        });
        Some(Transmit { number, has_data, is_retransmission })
    }

    fn build_ack(&self, clock: LinkClock, latest: LatestPacket) -> Ack {
        Ack {
            largest_number: latest.number,
            horizon_us: latest.sent_at_us
                + clock.drained_at_us.saturating_sub(latest.received_at_us),
            next_offset: self.receiver.get_next_offset(),
            ranges: self.receiver.list_ranges(),
        }
    }
}
