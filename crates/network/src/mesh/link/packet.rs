//! The body of a packet: a Borsh-encoded [`Header`], then stream bytes to the end.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};

/// The most ranges in an [`Ack`]. With them a header takes under half of the smallest packet.
pub(super) const MAX_ACK_RANGES: usize = 32;
/// Offsets and times stay below this, so that sums of them can't overflow.
const MAX_FIELD_VALUE: u64 = 1 << 62;

#[derive(BorshSerialize, BorshDeserialize, Debug, Default)]
pub(super) struct Header {
    /// The sender's clock.
    pub(super) sent_at_us: u64,
    /// The offset of the first frame since the sender's latest `LinkUp`. Earlier bytes are abandoned.
    pub(super) stream_start: u64,
    /// The offset of the bytes that follow the header or, if none do, of the first unsent byte.
    pub(super) data_offset: u64,
    /// The sender asks for an acknowledgement that doesn't wait for a frame.
    pub(super) is_ack_urgent: bool,
    /// The sender has stopped receiving packets from the receiver.
    pub(super) is_receiver_silent: bool,
    /// The sender was cut off or its socket overflowed, so what `ack` doesn't cover is lost.
    pub(super) is_resend_requested: bool,
    /// Present in the first packet of a burst, in short packets and in packets with parity, once
    /// there is a packet to acknowledge.
    pub(super) ack: Option<Ack>,
}

/// Everything that one side has received from the other.
#[derive(BorshSerialize, BorshDeserialize, Debug, Default)]
pub(super) struct Ack {
    pub(super) largest_number: u64,
    /// On the data sender's clock: packets sent before this time have been read, unless they were
    /// lost or are slower than packet `largest_number`. It is that packet's `sent_at_us` plus the
    /// time for which the socket has been drained since. A busy or paused receiver doesn't advance
    /// it, so its silence is never mistaken for loss.
    pub(super) horizon_us: u64,
    /// All stream bytes below this offset were received or abandoned.
    pub(super) next_offset: u64,
    /// The lowest ranges of stream bytes received above `next_offset`.
    pub(super) ranges: Vec<Range<u64>>,
    /// The recent rate of random packet loss.
    pub(super) loss_permille: u8,
    /// Packets overtake each other, so only `horizon_us` proves a loss.
    pub(super) has_reordering: bool,
}

impl Header {
    /// Splits `plaintext` into its header and stream bytes. Returns `None` if it is malformed.
    pub(super) fn decode_packet(mut plaintext: &[u8]) -> Option<(Self, &[u8])> {
        let header = Self::deserialize(&mut plaintext).ok()?;
        let largest_value = header.sent_at_us.max(header.stream_start).max(header.data_offset);
        let range_count = header.ack.as_ref().map_or(0, |ack| ack.ranges.len());
        (largest_value < MAX_FIELD_VALUE && range_count <= MAX_ACK_RANGES)
            .then_some((header, plaintext))
    }

    pub(super) fn encode_into(&self, output: &mut Vec<u8>) {
        self.serialize(output).expect("writing to a Vec succeeds");
    }
}

impl Ack {
    /// Returns whether `range` lies within one of `ranges`.
    pub(super) fn covers_range(&self, range: &Range<u64>) -> bool {
        self.ranges.iter().any(|acked| acked.start <= range.start && range.end <= acked.end)
    }
}
