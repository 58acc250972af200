//! Handles a link's incoming packets.

use borsh::BorshDeserialize;

use super::packet::{Ack, Header};
use super::parity::{Prefix, extract_body};
use super::timing::{MIN_OUTAGE_US, SILENCE_US};
use super::{LatestPacket, Link, LinkClock};
use crate::mesh::MeshEvent;

/// How long the report of a gap waits for the parity that follows in the same burst.
const PARITY_WAIT_US: u64 = 2000;

impl Link {
    /// Handles the plaintext of an authentic packet.
    pub(in crate::mesh) fn handle_packet(
        &mut self,
        clock: LinkClock,
        number: u64,
        mut plaintext: &[u8],
        handle_event: &mut impl FnMut(MeshEvent<'_>),
    ) {
        let Ok(prefix) = Prefix::deserialize(&mut plaintext) else { return };
        let follows_outage =
            self.has_been_quiet(clock, SILENCE_US) || self.resend_request_number.is_some();
        self.loss_meter.record_packet(number, follows_outage);
        let (had_gap, mut has_ack) = (self.receiver.has_gap(), false);
        let body = match prefix {
            Prefix::Unprotected => Some(plaintext),
            Prefix::Data { .. } => extract_body(plaintext),
            Prefix::Parity { .. } => None,
        };
        let restored = self.decoder.handle_shard(clock.now_us, number, prefix, plaintext);
        let restored_bodies = restored.iter().map(|(number, shard)| (*number, extract_body(shard)));
        for (number, body) in restored_bodies.chain([(number, body)]) {
            if let Some((header, data)) = body.and_then(Header::decode_packet) {
                has_ack |= header.ack.is_some();
                self.handle_body(clock, number, &header, data, handle_event);
            }
        }
        let is_parity = matches!(prefix, Prefix::Parity { .. });
        if is_parity && let Some(latest) = &mut self.latest {
            latest.number = latest.number.max(number);
        }
        let is_group_incomplete = is_parity && !self.decoder.is_complete();
        if is_group_incomplete || (self.receiver.has_gap() && (!had_gap || has_ack)) {
            let wait_us = if matches!(prefix, Prefix::Unprotected) { 0 } else { PARITY_WAIT_US };
            self.gap_report_at_us = self.gap_report_at_us.min(clock.now_us + wait_us);
        } else if !self.receiver.has_gap() {
            self.gap_report_at_us = u64::MAX;
        }
    }

    /// Returns whether no packet has arrived for `duration_us`.
    fn has_been_quiet(&self, clock: LinkClock, duration_us: u64) -> bool {
        self.latest.is_none_or(|latest| clock.now_us >= latest.received_at_us + duration_us)
    }

    fn handle_body(
        &mut self,
        clock: LinkClock,
        number: u64,
        header: &Header,
        data: &[u8],
        handle_event: &mut impl FnMut(MeshEvent<'_>),
    ) {
        if self.latest.is_none_or(|latest| number > latest.number) {
            self.handle_latest_header(clock, number, header);
            self.report_link_up(clock, handle_event);
        }
        let peer_index = self.peer_index;
        self.receiver.handle_stream_start(header.stream_start);
        self.receiver.handle_data(header.data_offset, data, &mut |frame| {
            handle_event(MeshEvent::Frame(peer_index, frame));
        });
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
        if self.has_been_quiet(clock, MIN_OUTAGE_US) {
            self.resumed_at_us = now_us;
        }
        self.latest =
            Some(LatestPacket { number, sent_at_us: header.sent_at_us, received_at_us: now_us });
        self.is_ack_due |= header.is_ack_urgent;
        self.is_probe_reply_due |= header.is_receiver_silent && !self.is_resuming;
        if let Some(ack) = &header.ack {
            self.handle_ack(now_us, header, ack);
        }
    }

    fn handle_ack(&mut self, now_us: u64, header: &Header, ack: &Ack) {
        self.reported_loss_permille = ack.loss_permille;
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
}
