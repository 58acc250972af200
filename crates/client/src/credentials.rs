//! The key with which a client connects and signs, and the keys with which it decrypts.

use std::{fmt, sync::Arc};

use pelham_crypto::signature::SigningKey;
use pelham_tls::Identity;
use pelham_types::{AccountId, ClientKeys, Configuration, Digest, Network};

use crate::{FingerprintKeys, encryption::PayloadCipher};

/// Reads the member's keys as they are now.
#[derive(Clone)]
pub struct KeyLoader(Arc<dyn Fn() -> Option<ClientKeys> + Send + Sync>);

impl KeyLoader {
    /// Wraps `load_keys`, which returns `None` if the keys cannot be read.
    pub fn new(load_keys: impl Fn() -> Option<ClientKeys> + Send + Sync + 'static) -> Self {
        Self(Arc::new(load_keys))
    }

    pub(crate) fn load_keys(&self) -> Option<ClientKeys> {
        self.0()
    }
}

impl fmt::Debug for KeyLoader {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("KeyLoader").finish_non_exhaustive()
    }
}

/// Everything that is derived from the member's keys.
pub(crate) struct Credentials {
    pub key: SigningKey,
    pub cipher: PayloadCipher,
    pub identity: Identity,
    network_id: Digest,
    member: AccountId,
}

impl Credentials {
    pub fn new(network: &Network, member: AccountId, keys: ClientKeys) -> Arc<Self> {
        let key = keys.get_current().clone();
        let identity = Identity::new(&key.to_bytes(), network.id.0);
        let cipher = PayloadCipher::new(network.id, member, keys);
        Arc::new(Self { key, identity, cipher, network_id: network.id, member })
    }

    /// Derives the MAC keys of the loaded keys that `configuration` lists for the member. Returns
    /// `None` if it lacks the signing key.
    pub fn derive_fingerprint_keys(
        &self,
        configuration: &Configuration,
    ) -> Option<FingerprintKeys> {
        let records = configuration.get_keys(self.member)?.get_records();
        let find_index = |key: &SigningKey| {
            let public_key = key.get_public_key();
            records.iter().position(|record| record.key == public_key).map(|index| index as u16)
        };
        let (signing_key, keys) = ((find_index(&self.key)?, &self.key), self.cipher.get_keys());
        let retired = keys.iter().skip(1).filter_map(|key| Some((find_index(key)?, key)));
        Some(FingerprintKeys::new(self.network_id, [signing_key].into_iter().chain(retired)))
    }
}
