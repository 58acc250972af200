//! One key of a member's or an operator's clients.

use std::fmt;

use pelham_crypto::signature::{PublicKey, SigningKey};
use serde::{Deserialize, Serialize};

use crate::PublicKeyPair;

/// A key that signs, and the key that decrypts the payloads of its time.
#[derive(Clone, Serialize, Deserialize)]
#[serde(untagged, deny_unknown_fields)]
#[allow(missing_docs, reason = "the variants document their fields")]
#[allow(clippy::large_enum_variant, reason = "a client has few keys")]
pub enum ClientKey {
    /// One secret does both, as in development networks and the releases before 0.7.0.
    Combined(SigningKey),
    /// Both secrets are in the key file.
    Separate { signing_key: SigningKey, decryption_key: SigningKey },
    /// The secret of `public_key` is in the token that `pkcs11_uri` selects.
    Token { pkcs11_uri: String, public_key: PublicKey, decryption_key: SigningKey },
}

impl ClientKey {
    /// Returns the public key that identifies the client, in TLS and in its signatures.
    pub fn get_public_key(&self) -> PublicKey {
        match self {
            Self::Combined(key) | Self::Separate { signing_key: key, .. } => key.get_public_key(),
            Self::Token { public_key, .. } => *public_key,
        }
    }

    /// Returns what the ledger must list for this key.
    pub fn get_public_pair(&self) -> PublicKeyPair {
        let (key, encryption_key) =
            (self.get_public_key(), self.get_decryption_key().get_public_key());
        PublicKeyPair { key, encryption_key: (encryption_key != key).then_some(encryption_key) }
    }

    /// Returns the signing secret, unless it is in a token.
    pub fn get_signing_key(&self) -> Option<&SigningKey> {
        match self {
            Self::Combined(key) | Self::Separate { signing_key: key, .. } => Some(key),
            Self::Token { .. } => None,
        }
    }

    /// Returns the secret of the encryption key.
    pub fn get_decryption_key(&self) -> &SigningKey {
        match self {
            Self::Combined(key)
            | Self::Separate { decryption_key: key, .. }
            | Self::Token { decryption_key: key, .. } => key,
        }
    }
}

/// A URI may contain a PIN.
impl fmt::Debug for ClientKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "ClientKey({}, <redacted>)", self.get_public_pair())
    }
}

impl From<SigningKey> for ClientKey {
    fn from(key: SigningKey) -> Self {
        Self::Combined(key)
    }
}
