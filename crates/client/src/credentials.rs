//! The key with which a client connects, signs and decrypts, and its replacement after a rotation.

use std::sync::Arc;

use futures_util::future::BoxFuture;
use pelham_crypto::signature::{PublicKey, SigningKey};
use pelham_tls::Identity;
use pelham_types::{AccountId, ClientKeys, Network};

use crate::{Client, ReadOptions, encryption::PayloadCipher, endpoint::Endpoint};

/// Returns the member's keys as they are now, or `None` if they cannot be read.
pub(crate) type KeyLoader = Box<dyn Fn() -> Option<ClientKeys> + Send + Sync>;

/// Everything that is derived from the member's keys.
pub(crate) struct Credentials {
    pub key: SigningKey,
    pub cipher: PayloadCipher,
    pub identity: Identity,
}

impl Credentials {
    pub fn new(network: &Network, member: AccountId, keys: ClientKeys) -> Arc<Self> {
        let key = keys.get_current().clone();
        let identity = Identity::new(&key.to_bytes(), network.id.0);
        Arc::new(Self { key, identity, cipher: PayloadCipher::new(network.id, member, keys) })
    }
}

/// Returns the credentials of the one of `keys` that has replaced `refused_key` on the ledger.
///
/// The future is boxed because [`Client::connect`] is indirectly recursive with this function.
pub(crate) fn find_successor(
    endpoint: &Endpoint,
    mut keys: ClientKeys,
    refused_key: PublicKey,
) -> BoxFuture<'_, Option<Arc<Credentials>>> {
    let find_current_key = move |keys: &ClientKeys| {
        let configuration = endpoint.get_configuration();
        let is_successor =
            |key| key != refused_key && configuration.is_current_key(endpoint.member, &key);
        keys.iter().find(|key| is_successor(key.get_public_key())).cloned()
    };
    Box::pin(async move {
        if find_current_key(&keys).is_none() {
            // The known configuration may predate the rotation, and only the new key can read a newer one.
            let configuration = endpoint.get_configuration();
            keys.iter().find(|key| configuration.find_key(&key.get_public_key()).is_none())?;
            let (network, options) = (endpoint.network.clone(), endpoint.options.clone());
            let probe = Client::connect(network, keys.clone(), options).await.ok()?;
            let certified = probe.fetch_configuration(ReadOptions::default()).await.ok()?;
            endpoint.adopt_configuration(&certified).await.ok()?;
        }
        keys.rotate(find_current_key(&keys)?);
        Some(Credentials::new(&endpoint.network, endpoint.member, keys))
    })
}
