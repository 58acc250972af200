//! Signs with a [`ClientKey`], whose signing secret is in memory or in a PKCS#11 token.
//!
//! | module | job |
//! | --- | --- |
//! | `uri` | `pkcs11:` URIs (RFC 7512) |
//! | `module` | the vendor's library, and sessions that are logged in |
//! | `object` | finding, generating and using a key in a session |
//! | `worker` | the threads that call the library, so that no caller waits without a timeout |
//!
//! Those threads may be inside the library at any time, so a program that has used a token should
//! call [`finalize_libraries`], and then end without running the library's exit handlers.

#![forbid(unsafe_code)]

mod module;
mod object;
mod uri;
mod worker;

use std::{str::FromStr, sync::Arc};

use cryptoki::{
    context::Function,
    error::{Error, RvError},
};
pub use module::finalize_libraries;
use pelham_crypto::{
    Digest,
    signature::{PublicKey, Signature, SigningKey, VerifyingKey},
};
use pelham_tls::Identity;
use pelham_types::ClientKey;
pub use uri::TokenUri;
use worker::TokenKey;

/// A failure of a PKCS#11 token, or of its settings. It contains no PIN.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("PKCS#11: {0}")]
pub struct TokenError(String);

/// The signing half of a client key. Cheap to clone.
#[derive(Clone)]
pub struct Signer(Backend);

#[derive(Clone)]
enum Backend {
    Memory(Arc<SigningKey>),
    Token(Arc<TokenKey>),
}

/// Where a new signing key is generated. Its text is `file` or a `pkcs11:` URI.
#[derive(Clone)]
pub enum KeyLocation {
    /// In the key file.
    File,
    /// In a token. If the URI names an existing key, that one is used.
    Token(Box<TokenUri>),
}

impl Signer {
    /// Calls no token. All signers of one key share its sessions.
    pub fn new(key: &ClientKey) -> Self {
        match key {
            ClientKey::Combined(signing_key) | ClientKey::Separate { signing_key, .. } => {
                signing_key.clone().into()
            }
            ClientKey::Token { pkcs11_uri, public_key, .. } => {
                Self(Backend::Token(TokenKey::get_shared(pkcs11_uri, *public_key)))
            }
        }
    }

    /// Returns the key that verifies the signatures.
    pub fn get_public_key(&self) -> PublicKey {
        match &self.0 {
            Backend::Memory(key) => key.get_public_key(),
            Backend::Token(key) => key.public_key,
        }
    }

    /// Makes one attempt, of at most 10 s. Only a token can fail.
    pub async fn sign_digest(&self, digest: &Digest) -> Result<Signature, TokenError> {
        match &self.0 {
            Backend::Memory(key) => Ok(key.sign(digest)),
            Backend::Token(key) => self.check_signature(digest, key.sign_message(&digest.0).await?),
        }
    }

    /// Like [`Self::sign_digest`], for a thread that may block.
    pub fn sign_digest_blocking(&self, digest: &Digest) -> Result<Signature, TokenError> {
        match &self.0 {
            Backend::Memory(key) => Ok(key.sign(digest)),
            Backend::Token(key) => self.check_signature(digest, key.sign_blocking(&digest.0)?),
        }
    }

    /// Fails unless the key can sign now.
    pub async fn check_availability(&self) -> Result<(), TokenError> {
        self.sign_digest(&object::get_probe_digest()).await.map(drop)
    }

    /// Returns the error of the last attempt of any signer of this key.
    pub fn get_last_failure(&self) -> Option<TokenError> {
        match &self.0 {
            Backend::Memory(_) => None,
            Backend::Token(key) => key.get_last_failure(),
        }
    }

    /// Returns the TLS identity of a client. Its handshakes block no thread of a runtime.
    pub fn build_identity(&self, network_id: &Digest) -> Identity {
        match self.0.clone() {
            Backend::Memory(key) => Identity::new(&key.to_bytes(), network_id.0),
            Backend::Token(key) => {
                Identity::from_blocking_signer(key.public_key.0, network_id.0, move |message| {
                    key.sign_blocking(message)
                        .map(|signature| signature.0)
                        .map_err(|x| x.to_string())
                })
            }
        }
    }

    /// A gateway would refuse an invalid signature, for which the client would blame the gateway.
    fn check_signature(
        &self,
        digest: &Digest,
        signature: Signature,
    ) -> Result<Signature, TokenError> {
        let key = VerifyingKey::new(&self.get_public_key());
        (key.is_ok_and(|key| key.verify(digest, &signature)).then_some(signature))
            .ok_or_else(|| TokenError("the token has returned an invalid signature".into()))
    }
}

impl From<SigningKey> for Signer {
    fn from(key: SigningKey) -> Self {
        Self(Backend::Memory(key.into()))
    }
}

impl KeyLocation {
    /// Returns the location for a successor of `key`: the same token, or else the file.
    pub fn from_predecessor(key: &ClientKey) -> Result<Self, TokenError> {
        Ok(match key {
            ClientKey::Token { pkcs11_uri, .. } => {
                Self::Token(pkcs11_uri.parse::<TokenUri>()?.without_object().into())
            }
            _ => Self::File,
        })
    }

    /// Returns whether `key` could have been generated at this location.
    pub fn has_key(&self, key: &ClientKey) -> bool {
        match (self, key) {
            (Self::Token(uri), ClientKey::Token { pkcs11_uri, .. }) => {
                pkcs11_uri.parse().is_ok_and(|stored| uri.is_refined_by(&stored))
            }
            (Self::Token(_), _) => false,
            (Self::File, _) => key.get_signing_key().is_some(),
        }
    }

    /// Returns a signing key at this location, with a new decryption key. It blocks on a token.
    pub fn generate_key(&self) -> Result<ClientKey, TokenError> {
        let decryption_key = SigningKey::generate(&mut rand::rng());
        let Self::Token(uri) = self else {
            let signing_key = SigningKey::generate(&mut rand::rng());
            return Ok(ClientKey::Separate { signing_key, decryption_key });
        };
        let uri = uri.with_default_object(&format!("pelham-{:016x}", rand::random::<u64>()));
        let public_key = object::find_or_generate_key(&uri).map_err(|x| uri.explain_error(x))?;
        Ok(ClientKey::Token { pkcs11_uri: uri.to_text(), public_key, decryption_key })
    }
}

impl FromStr for KeyLocation {
    type Err = TokenError;

    fn from_str(text: &str) -> Result<Self, TokenError> {
        Ok(if text == "file" { Self::File } else { Self::Token(Box::new(text.parse()?)) })
    }
}

impl TokenError {
    /// Returns whether the token has refused a session because it grants no more.
    fn is_session_limit(&self) -> bool {
        *self == Error::Pkcs11(RvError::SessionCount, Function::OpenSession).into()
    }
}

impl From<Error> for TokenError {
    fn from(error: Error) -> Self {
        Self(match error {
            // The other format quotes whole paragraphs of the specification.
            Error::Pkcs11(code, function) => format!("C_{function:?}: {code:?}"),
            error => error.to_string(),
        })
    }
}
