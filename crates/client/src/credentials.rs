//! The key with which a client connects and signs, and the keys with which it decrypts.

use std::{fmt, sync::Arc};

use pelham_crypto::signature::PublicKey;
use pelham_signer::Signer;
use pelham_tls::Identity;
use pelham_types::{AccountId, ClientKeys, Configuration, Digest, Network};

use crate::{Client, FingerprintKeys, encryption::PayloadCipher};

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
    pub key: Signer,
    pub cipher: PayloadCipher,
    pub identity: Identity,
    network_id: Digest,
    member: AccountId,
}

impl Credentials {
    pub fn new(network: &Network, member: AccountId, keys: ClientKeys) -> Arc<Self> {
        let key = Signer::new(keys.get_current());
        let identity = key.build_identity(&network.id);
        let cipher = PayloadCipher::new(network.id, member, keys);
        Arc::new(Self { key, identity, cipher, network_id: network.id, member })
    }

    /// Returns the encryption key that `configuration` lists for the key in use, if its secret is not loaded.
    pub fn find_missing_secret(&self, configuration: &Configuration) -> Option<PublicKey> {
        let public_key = self.key.get_public_key();
        let encryption_key = configuration.get_encryption_key(public_key);
        let is_missing = self.cipher.get_keys().find_decryption_key(&encryption_key).is_none();
        (is_missing && configuration.find_key(&public_key).is_some()).then_some(encryption_key)
    }

    /// Derives a MAC key from each loaded decryption key that `configuration` lists for the member.
    /// Returns `None` without that of the signing key.
    pub fn derive_fingerprint_keys(
        &self,
        configuration: &Configuration,
    ) -> Option<FingerprintKeys> {
        let records = configuration.get_keys(self.member)?.get_records();
        let keys = self.cipher.get_keys();
        let find_secret = |public_key| {
            let index = records.iter().position(|record| record.key == public_key)?;
            Some((
                index as u16,
                keys.find_decryption_key(&configuration.get_encryption_key(public_key))?,
            ))
        };
        let current = find_secret(self.key.get_public_key())?;
        let others = keys.iter().skip(1).filter_map(|key| find_secret(key.get_public_key()));
        Some(FingerprintKeys::new(self.network_id, [current].into_iter().chain(others)))
    }
}

impl Client {
    /// Returns the signer of the key in use.
    pub fn get_signer(&self) -> Signer {
        self.endpoint.get_credentials().key.clone()
    }

    /// Returns why the key in use can send no payment: its token has failed, or its decryption key is
    /// missing. Payments wait until their timeouts, and are then unknown.
    pub fn find_key_failure(&self) -> Option<String> {
        let (credentials, configuration) =
            (self.endpoint.get_credentials(), self.get_configuration());
        if let Some(encryption_key) = credentials.find_missing_secret(&configuration) {
            return Some(format!(
                "the key file lacks the secret of the registered encryption key {encryption_key}; \
                 restore the file, or run `pelham key rotate`"
            ));
        }
        credentials.key.get_last_failure().map(|error| error.to_string())
    }
}
