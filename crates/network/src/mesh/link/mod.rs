//! Reliable, ordered frames to and from one peer over lossy packets. No I/O, clock or cryptography.
//!
//! **Streams.** Each direction is a byte stream of length-prefixed frames. A sender that gives up
//! on its backlog reports `LinkDown` and moves `stream_start` past it, and the receiver then drops
//! what it has of the old stream. Restarting a stream therefore takes no round trip.
//!
//! **Loss.** There is no retransmission timer, and so no backoff. Bytes are sent again only when an
//! acknowledgement shows that the peer would have read them. Acknowledgements ride on frames, except when a
//! gap exists or the peer asks for one. If the peer reports random loss, each burst ends with
//! [`parity`] packets or else with an empty *trailer*, which reveals the loss of its last packets.
//!
//! **Outages.** A link sends a packet at least every heartbeat interval, and every
//! probe interval while the peer is silent. Both sides probe, so each hears the other within
//! one probe interval and half a round trip of an outage's end. It then at once resends its
//! backlog or reports `LinkUp`, and those frames arrive half a round trip later.
//!
//! **Replay.** Only a packet with a new highest number counts as a sign of life or an
//! acknowledgement. Older ones can only fill gaps in the stream.

mod incoming;
mod loss;
mod outgoing;
mod packet;
mod parity;
mod path;
mod receiver;
mod sender;
#[cfg(test)]
mod tests;
mod timing;

use self::loss::LossMeter;
pub(super) use self::outgoing::{Content, Transmit};
use self::parity::{ParityDecoder, ParityEncoder};
use self::path::{CongestionWindow, PacketSize};
use self::receiver::Receiver;
use self::sender::Sender;
use self::timing::RETENTION_US;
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

pub(super) struct Link {
    peer_index: usize,
    timing: LinkTiming,
    sender: Sender,
    receiver: Receiver,
    window: CongestionWindow,
    packet_size: PacketSize,
    encoder: ParityEncoder,
    decoder: ParityDecoder,
    loss_meter: LossMeter,
    /// The loss of outgoing packets, as the peer has measured it.
    reported_loss_permille: u8,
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
    is_trailer_due: bool,
    /// When to send an acknowledgement because of missing packets, or `u64::MAX`.
    gap_report_at_us: u64,
    /// The next packet carries no data, so that it also passes a path that drops large packets.
    is_probe_reply_due: bool,
    /// The peer was silent, and has sent no acknowledgement since.
    is_resuming: bool,
    /// When a packet last ended a period of [`timing::MIN_OUTAGE_US`] without any.
    resumed_at_us: u64,
    has_outage_ended: bool,
    /// This request and the next apply to all packets of the next burst.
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
            encoder: ParityEncoder::default(),
            decoder: ParityDecoder::new(),
            loss_meter: LossMeter::default(),
            reported_loss_permille: 0,
            latest: None,
            next_number: 0,
            sent_at_us: 0,
            progress_at_us: 0,
            is_up: false,
            has_overflowed: false,
            earliest_up_us: 0,
            is_ack_due: true,
            is_trailer_due: false,
            gap_report_at_us: u64::MAX,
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
}
