//! The TCP connections to one peer under [`Transport::Tcp`](super::Transport::Tcp).
//!
//! Each connection is authenticated by a TLS handshake and then carries the link's encrypted
//! packets. The oldest one is active and the next is an idle standby, whose retransmission timer an
//! outage doesn't back off. After an outage both sides close the active one.

use std::collections::VecDeque;
use std::io::{ErrorKind, Read, Write};
use std::net::TcpStream;
use std::num::NonZeroU32;

use super::cipher::{ENVELOPE_BYTES, Envelope};

/// One active connection and one standby.
const TARGET_CONNECTION_COUNT: usize = 2;
/// Also leaves room for connections that the peer has closed during an outage.
pub(super) const MAX_CONNECTION_COUNT: usize = 4;
/// A connection that became active more recently than this has not been through the outage.
const MIN_ACTIVE_US: u64 = 100_000;
/// The unwritten bytes above which further packets are dropped.
const MAX_OUTPUT_BYTES: usize = 4 << 20;

struct PacketConnection {
    id: NonZeroU32,
    stream: TcpStream,
    /// The start of a packet that has not arrived in full.
    input: Vec<u8>,
    output: Vec<u8>,
}

#[derive(Default)]
pub(super) struct ConnectionSet {
    connections: VecDeque<PacketConnection>,
    latest_id: u32,
    activated_at_us: u64,
    has_changed: bool,
}

impl ConnectionSet {
    /// Adds a non-blocking `stream` and returns its id.
    pub(super) fn add_connection(&mut self, now_us: u64, stream: TcpStream) -> NonZeroU32 {
        if self.connections.len() == MAX_CONNECTION_COUNT {
            self.close_connection(now_us, 0);
        }
        if self.connections.is_empty() {
            self.activated_at_us = now_us;
        }
        let id = NonZeroU32::new(self.latest_id.wrapping_add(1)).unwrap_or(NonZeroU32::MIN);
        (self.latest_id, self.has_changed) = (id.get(), true);
        self.connections.push_back(PacketConnection { id, stream, input: vec![], output: vec![] });
        id
    }

    pub(super) fn find_stream(&self, id: NonZeroU32) -> Option<&TcpStream> {
        self.connections
            .iter()
            .find(|connection| connection.id == id)
            .map(|connection| &connection.stream)
    }

    /// Returns whether a connection is missing, once after each change or outage.
    pub(super) fn take_dial_request(&mut self) -> bool {
        std::mem::take(&mut self.has_changed) && self.connections.len() < TARGET_CONNECTION_COUNT
    }

    pub(super) fn switch_to_standby(&mut self, now_us: u64) {
        if now_us >= self.activated_at_us + MIN_ACTIVE_US {
            self.close_connection(now_us, 0);
        }
    }

    fn close_connection(&mut self, now_us: u64, index: usize) {
        self.connections.remove(index);
        self.has_changed = true;
        if index == 0 {
            self.activated_at_us = now_us;
        }
    }

    /// Writes earlier unwritten bytes and `packets` to the active connection, as far as it takes
    /// them. Errors surface when the connection is next read.
    pub(super) fn send_packets(&mut self, packets: &[u8]) {
        let Some(PacketConnection { stream, output, .. }) = self.connections.front_mut() else {
            return;
        };
        if !output.is_empty() {
            output.drain(..stream.write(output).unwrap_or(0));
        }
        if output.is_empty() && !packets.is_empty() {
            output.extend_from_slice(&packets[stream.write(packets).unwrap_or(0)..]);
        } else if output.len() < MAX_OUTPUT_BYTES {
            output.extend_from_slice(packets);
        }
    }

    /// Reads whole packets into `buffer`, which is larger than any packet, and returns their total
    /// length. Returns `None` if connection `id` has no input or is now closed.
    pub(super) fn receive_packets(
        &mut self,
        now_us: u64,
        id: NonZeroU32,
        buffer: &mut [u8],
    ) -> Option<usize> {
        let index = self.connections.iter().position(|connection| connection.id == id)?;
        let PacketConnection { stream, input, .. } = &mut self.connections[index];
        let filled_bytes = match stream.read(&mut buffer[input.len()..]) {
            Ok(read_bytes @ 1..) => Some(input.len() + read_bytes),
            Err(error) if error.kind() == ErrorKind::WouldBlock => return None,
            _ => None,
        };
        buffer[..input.len()].copy_from_slice(input);
        if let Some(filled_bytes) = filled_bytes
            && let Some(whole_bytes) = measure_whole_packets(&buffer[..filled_bytes])
        {
            buffer[whole_bytes..filled_bytes].clone_into(input);
            return Some(whole_bytes);
        }
        self.close_connection(now_us, index);
        None
    }
}

/// Returns the length of the complete packets at the start of `bytes`, or `None` if one is malformed.
fn measure_whole_packets(bytes: &[u8]) -> Option<usize> {
    let mut rest = bytes;
    while rest.len() >= ENVELOPE_BYTES
        && let Some(next) = rest.get(Envelope::decode_prefix(rest)?.get_packet_bytes()..)
    {
        rest = next;
    }
    Some(bytes.len() - rest.len())
}
