//! The secret keys of a member's or an operator's clients.

use std::iter;

use pelham_crypto::signature::{PublicKey, SigningKey};
use serde::{Deserialize, Serialize};

use crate::ClientKey;

/// The key that signs, all earlier ones, which still decrypt the payloads of their time, and those
/// that await their registration.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "Encoding", into = "Encoding")]
pub struct ClientKeys {
    current: ClientKey,
    retired: Vec<ClientKey>,
    pending: Vec<ClientKey>,
}

/// Without other keys, the encoding is that of a [`ClientKey`].
#[derive(Serialize, Deserialize)]
#[serde(untagged, deny_unknown_fields)]
enum Encoding {
    Single(ClientKey),
    Rotated {
        current: ClientKey,
        retired: Vec<ClientKey>,
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        pending: Vec<ClientKey>,
    },
}

impl ClientKeys {
    /// Returns the TLS identity, which also signs bundles.
    pub fn get_current(&self) -> &ClientKey {
        &self.current
    }

    /// Returns the keys that [`Self::rotate`] has replaced, oldest first.
    pub fn get_retired(&self) -> &[ClientKey] {
        &self.retired
    }

    /// Returns the keys of [`Self::add_pending`], oldest first. The ledger may list one by now.
    pub fn get_pending(&self) -> &[ClientKey] {
        &self.pending
    }

    /// Iterates over the current key, the retired ones and then the pending ones.
    pub fn iter(&self) -> impl Iterator<Item = &ClientKey> {
        iter::once(&self.current).chain(&self.retired).chain(&self.pending)
    }

    /// Returns the key whose signatures `public_key` verifies.
    pub fn find_key(&self, public_key: &PublicKey) -> Option<&ClientKey> {
        self.iter().find(|key| key.get_public_key() == *public_key)
    }

    /// Returns the secret of `encryption_key`. That is a signing key if it was registered alone.
    pub fn find_decryption_key(&self, encryption_key: &PublicKey) -> Option<&SigningKey> {
        self.iter()
            .flat_map(|key| iter::once(key.get_decryption_key()).chain(key.get_signing_key()))
            .find(|secret| secret.get_public_key() == *encryption_key)
    }

    /// Adds `key` without making it the current one, unless its signing key is known.
    pub fn add_pending(&mut self, key: ClientKey) {
        if self.find_key(&key.get_public_key()).is_none() {
            self.pending.push(key);
        }
    }

    /// Adds each of `other` of which a half is new. A restored key file may have another decryption
    /// key for a known signing key.
    pub fn merge_keys(&mut self, other: &Self) {
        for key in other.iter() {
            if self.iter().all(|known| known.get_public_pair() != key.get_public_pair()) {
                self.pending.push(key.clone());
            }
        }
    }

    /// Exchanges the current key with the pending one at `index`. Neither is retired, because the ledger may list either.
    pub fn swap_pending(&mut self, index: usize) {
        std::mem::swap(&mut self.current, &mut self.pending[index]);
    }

    /// Makes `new_key`, which may be a known one, the current key, and keeps all others.
    pub fn rotate(&mut self, new_key: impl Into<ClientKey>) {
        self.retired.push(std::mem::replace(&mut self.current, new_key.into()));
        let public_key = self.current.get_public_key();
        self.retired.retain(|key| key.get_public_key() != public_key);
        self.pending.retain(|key| key.get_public_key() != public_key);
    }
}

impl From<SigningKey> for ClientKeys {
    fn from(current: SigningKey) -> Self {
        ClientKey::from(current).into()
    }
}

impl From<ClientKey> for ClientKeys {
    fn from(current: ClientKey) -> Self {
        Self { current, retired: Vec::new(), pending: Vec::new() }
    }
}

impl From<Encoding> for ClientKeys {
    fn from(encoding: Encoding) -> Self {
        match encoding {
            Encoding::Single(current) => current.into(),
            Encoding::Rotated { current, retired, pending } => Self { current, retired, pending },
        }
    }
}

impl From<ClientKeys> for Encoding {
    fn from(ClientKeys { current, retired, pending }: ClientKeys) -> Self {
        match retired.is_empty() && pending.is_empty() {
            true => Self::Single(current),
            false => Self::Rotated { current, retired, pending },
        }
    }
}
