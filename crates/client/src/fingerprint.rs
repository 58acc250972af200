//! The MAC by which a debtor recognizes the content of its own entries without reading a payload.
//!
//! It is a stored format. It is keyed, because every member could otherwise confirm a guessed name or
//! IBAN, and it covers the id, so that equal contents cannot be linked.

use std::fmt;

use pelham_crypto::{Digest, hash_value, signature::SigningKey};
use pelham_types::{Fingerprint, TransferId};

/// The MAC keys of one member, each with the index of its client key in the member's key history.
#[derive(Clone)]
pub struct FingerprintKeys(Vec<(u16, Digest)>);

/// What a fingerprint covers.
#[derive(Clone, Copy)]
pub(crate) enum Content {
    PayloadHash(Digest),
    Digest(Digest),
}

impl FingerprintKeys {
    /// Derives a MAC key from each of the decryption `keys`. The first one makes new fingerprints.
    ///
    /// # Panics
    /// If `keys` is empty.
    pub fn new<'a>(
        network_id: Digest,
        keys: impl IntoIterator<Item = (u16, &'a SigningKey)>,
    ) -> Self {
        let derive_key = |(key_index, key): (u16, &SigningKey)| {
            (key_index, hash_value("pelham/fingerprint-key", &(network_id, key.to_bytes())))
        };
        let mac_keys = Vec::from_iter(keys.into_iter().map(derive_key));
        assert!(!mac_keys.is_empty(), "keys must include the current one");
        Self(mac_keys)
    }

    pub(crate) fn compute_fingerprint(&self, id: TransferId, content: Content) -> Fingerprint {
        compute_mac(self.0[0], id, content)
    }

    /// Returns whether `fingerprint` is that of `id` and `content`, or `None` without its key.
    pub(crate) fn verify_fingerprint(
        &self,
        fingerprint: Fingerprint,
        id: TransferId,
        content: Content,
    ) -> Option<bool> {
        let key = self.0.iter().find(|(key_index, _)| *key_index == fingerprint.key_index)?;
        Some(compute_mac(*key, id, content) == fingerprint)
    }
}

/// BLAKE3 has no length extension, so a secret prefix makes it a MAC.
fn compute_mac((key_index, key): (u16, Digest), id: TransferId, content: Content) -> Fingerprint {
    let content = match content {
        Content::PayloadHash(hash) => (0u8, hash),
        Content::Digest(digest) => (1, digest),
    };
    let digest = hash_value("pelham/fingerprint", &(key, id, content));
    Fingerprint { key_index, mac: std::array::from_fn(|index| digest.0[index]) }
}

impl fmt::Debug for FingerprintKeys {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("FingerprintKeys").finish_non_exhaustive()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Another value would turn each retry of a stored entry into a conflict.
    #[test]
    fn the_stored_format_is_unchanged() {
        let keys = FingerprintKeys::new(Digest([1; 32]), [(2, &SigningKey::from_bytes(&[3; 32]))]);
        let format_mac = |content| {
            let fingerprint = keys.compute_fingerprint(TransferId::from_u128(4), content);
            assert_eq!(fingerprint.key_index, 2);
            String::from_iter(fingerprint.mac.map(|byte| format!("{byte:02x}")))
        };
        assert_eq!(
            format_mac(Content::PayloadHash(Digest([5; 32]))),
            "ca4c2fde301558e906f3f7f4ba6a"
        );
        assert_eq!(format_mac(Content::Digest(Digest([5; 32]))), "f45df3762308250580708875fbcf");
    }
}
