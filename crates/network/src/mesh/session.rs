//! The keys and the route that belong to one incarnation of a peer.

use std::time::Instant;

use super::cipher::{Envelope, PacketCipher};
use super::handshake::SessionKeys;
use super::udp::UdpRoute;

/// When both sides dial at once there are two sets of keys. Each side sends with the one that it
/// dialed, which the other is sure to have, and accepts both.
pub(super) struct Session {
    pub(super) incarnation: u128,
    pub(super) route: UdpRoute,
    /// Indexed by whether this side dialed. Each with its handshake's `opened_at`.
    ciphers: [Option<(PacketCipher, Instant)>; 2],
}

impl Session {
    pub(super) fn new(incarnation: u128, route: UdpRoute) -> Self {
        Self { incarnation, route, ciphers: [None, None] }
    }

    /// Returns whether installing `keys` would replace those of a more recent handshake.
    pub(super) fn supersedes_keys(&self, keys: &SessionKeys) -> bool {
        let index = usize::from(keys.is_dialer);
        let has_restarted = keys.peer_incarnation != self.incarnation;
        let replaced = if has_restarted { &self.ciphers[..] } else { &self.ciphers[index..=index] };
        replaced.iter().flatten().any(|(_, opened_at)| *opened_at > keys.opened_at)
    }

    pub(super) fn add_keys(&mut self, own_index: u16, keys: &SessionKeys) {
        let cipher = PacketCipher::new(&keys.secret, own_index, keys.is_dialer);
        self.ciphers[usize::from(keys.is_dialer)] = Some((cipher, keys.opened_at));
    }

    pub(super) fn get_sending_cipher(&mut self) -> Option<&mut PacketCipher> {
        self.ciphers.iter_mut().flatten().next_back().map(|(cipher, _)| cipher)
    }

    /// Decrypts `packet` in place. Returns `None` if it is forged or uses other keys.
    pub(super) fn open_packet<'a>(
        &mut self,
        envelope: Envelope,
        packet: &'a mut [u8],
    ) -> Option<&'a [u8]> {
        let (cipher, _) = self.ciphers[usize::from(!envelope.is_sender_dialer)].as_mut()?;
        cipher.open_packet(envelope.number, packet)
    }
}
