//! Packet protection: AES-256-GCM under keys exported from a TLS handshake.
//!
//! | bytes | field |
//! | --- | --- |
//! | 1 | format version |
//! | 1 | 1 if the packet's sender dialed the handshake that gave the key, otherwise 0 |
//! | 2 | the sender's validator index |
//! | 2 | the packet's total length, so that coalesced packets can be separated |
//! | 8 | packet number, which is also the nonce |
//! | rest | ciphertext and a 16-byte tag, which covers the fields above |

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use borsh::{BorshDeserialize, BorshSerialize};
use zeroize::Zeroizing;

pub(super) const ENVELOPE_BYTES: usize = 14;
const TAG_BYTES: usize = 16;
/// What protection adds to a plaintext.
pub(super) const OVERHEAD_BYTES: usize = ENVELOPE_BYTES + TAG_BYTES;
const VERSION: u8 = 1;
/// The key changes every 2^20 packets (64 GiB at most), well within AES-GCM's usage limit.
const KEY_EPOCH_BITS: u32 = 20;

pub(super) type Secret = Zeroizing<[u8; 32]>;

/// The unencrypted start of a packet.
#[derive(BorshSerialize, BorshDeserialize, Clone, Copy)]
pub(super) struct Envelope {
    version: u8,
    pub(super) is_sender_dialer: bool,
    pub(super) sender_index: u16,
    packet_bytes: u16,
    pub(super) number: u64,
}

impl Envelope {
    /// Reads the envelope at the start of `bytes`, if it is well-formed.
    pub(super) fn decode_prefix(mut bytes: &[u8]) -> Option<Self> {
        Self::deserialize(&mut bytes).ok().filter(|envelope| {
            envelope.version == VERSION && envelope.get_packet_bytes() >= OVERHEAD_BYTES
        })
    }

    pub(super) fn get_packet_bytes(&self) -> usize {
        self.packet_bytes.into()
    }
}

/// The keys of one handshake, for both directions.
pub(super) struct PacketCipher {
    own_index: u16,
    is_dialer: bool,
    sealing: EpochKey,
    opening: EpochKey,
}

impl PacketCipher {
    pub(super) fn new(secret: &Secret, own_index: u16, is_dialer: bool) -> Self {
        let derive_key = |is_sender_dialer: bool| {
            let secret = blake3::keyed_hash(secret, &[u8::from(is_sender_dialer)]);
            EpochKey::new(Zeroizing::new(secret.into()), 0)
        };
        Self {
            own_index,
            is_dialer,
            sealing: derive_key(is_dialer),
            opening: derive_key(!is_dialer),
        }
    }

    /// Turns `buffer[start_index..]`, which holds [`ENVELOPE_BYTES`] of space and a plaintext, into
    /// a packet. The caller never repeats `number`.
    pub(super) fn seal_packet(&mut self, number: u64, buffer: &mut Vec<u8>, start_index: usize) {
        let envelope = Envelope {
            version: VERSION,
            is_sender_dialer: self.is_dialer,
            sender_index: self.own_index,
            packet_bytes: (buffer.len() - start_index + TAG_BYTES) as u16,
            number,
        };
        let (prefix, plaintext) = buffer[start_index..].split_at_mut(ENVELOPE_BYTES);
        envelope.serialize(&mut &mut *prefix).expect("ENVELOPE_BYTES is the envelope's size");
        if let Some(key) = self.sealing.derive_other_epoch(number) {
            self.sealing = key;
        }
        let tag = (self.sealing.key)
            .seal_in_place_separate_tag(build_nonce(number), Aad::from(prefix), plaintext)
            .expect("a packet is within AES-GCM's length limit");
        buffer.extend_from_slice(tag.as_ref());
    }

    /// Decrypts `packet`, whose envelope holds `number`, in place. Returns `None` if it is forged.
    pub(super) fn open_packet<'a>(
        &mut self,
        number: u64,
        packet: &'a mut [u8],
    ) -> Option<&'a [u8]> {
        let (prefix, ciphertext) = packet.split_at_mut_checked(ENVELOPE_BYTES)?;
        let other_key = self.opening.derive_other_epoch(number);
        let key = &other_key.as_ref().unwrap_or(&self.opening).key;
        let plaintext =
            key.open_in_place(build_nonce(number), Aad::from(prefix), ciphertext).ok()?;
        if let Some(key) = other_key.filter(|key| key.epoch > self.opening.epoch) {
            self.opening = key;
        }
        Some(plaintext)
    }
}

struct EpochKey {
    secret: Secret,
    epoch: u64,
    key: LessSafeKey,
}

impl EpochKey {
    fn new(secret: Secret, epoch: u64) -> Self {
        let bytes: Secret =
            Zeroizing::new(blake3::keyed_hash(&secret, &epoch.to_le_bytes()).into());
        let key = UnboundKey::new(&AES_256_GCM, &*bytes).expect("the key has 32 bytes");
        Self { secret, epoch, key: LessSafeKey::new(key) }
    }

    /// Returns the key for packet `number`, unless it is this one.
    fn derive_other_epoch(&self, number: u64) -> Option<Self> {
        let epoch = number >> KEY_EPOCH_BITS;
        (epoch != self.epoch).then(|| Self::new(self.secret.clone(), epoch))
    }
}

fn build_nonce(number: u64) -> Nonce {
    let mut nonce = [0; 12];
    nonce[..8].copy_from_slice(&number.to_le_bytes());
    Nonce::assume_unique_for_key(nonce)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_cipher(is_dialer: bool) -> PacketCipher {
        PacketCipher::new(&Zeroizing::new([1; 32]), 3, is_dialer)
    }

    fn seal_text(cipher: &mut PacketCipher, number: u64) -> Vec<u8> {
        let mut packet = [&[0; ENVELOPE_BYTES][..], b"plaintext"].concat();
        cipher.seal_packet(number, &mut packet, 0);
        packet
    }

    fn open_text(cipher: &mut PacketCipher, mut packet: Vec<u8>) -> Option<Vec<u8>> {
        let number = Envelope::decode_prefix(&packet)?.number;
        cipher.open_packet(number, &mut packet).map(<[u8]>::to_vec)
    }

    #[test]
    fn opens_packets_reordered_across_key_epochs() {
        let (mut sender, mut receiver) = (create_cipher(true), create_cipher(false));
        let packets = [0, 1 << KEY_EPOCH_BITS, 5 << KEY_EPOCH_BITS]
            .map(|number| seal_text(&mut sender, number));
        for index in [1, 0, 2] {
            assert_eq!(open_text(&mut receiver, packets[index].clone()).unwrap(), b"plaintext");
        }
    }

    #[test]
    fn rejects_modified_and_reflected_packets() {
        let (mut sender, mut receiver) = (create_cipher(true), create_cipher(false));
        let packet = seal_text(&mut sender, 7);
        for index in 0..packet.len() {
            let mut modified = packet.clone();
            modified[index] ^= 1;
            assert_eq!(open_text(&mut receiver, modified), None, "byte {index}");
        }
        assert_eq!(open_text(&mut sender, packet.clone()), None);
        assert!(open_text(&mut receiver, packet).is_some());
    }
}
