//! Mutual TLS 1.3 with raw Ed25519 public keys (RFC 7250), pinned to a key list.
//!
//! The ALPN protocol name holds the wire format's name and version and the network id. The
//! handshake transcript covers it, so endpoints of different networks, versions or services never
//! connect. Session resumption is off: every connection proves possession of its key.

use std::fmt;
use std::sync::Arc;

use parking_lot::RwLock;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::aws_lc_rs::{cipher_suite, default_provider, sign};
use rustls::crypto::{CryptoProvider, verify_tls13_signature_with_raw_key};
use rustls::pki_types::{
    CertificateDer, PrivatePkcs8KeyDer, ServerName, SubjectPublicKeyInfoDer, UnixTime,
};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{AlwaysResolvesServerRawPublicKeys, NoServerSessionStorage};
use rustls::sign::CertifiedKey;
use rustls::{
    CertificateError, ClientConfig, CommonState, DigitallySignedStruct, DistinguishedName, Error,
    PeerIncompatible, ServerConfig, SignatureScheme,
};
use zeroize::Zeroizing;

use crate::{blocking_signer::BlockingSigner, stream::Protocol};

/// An Ed25519 public key.
pub type PublicKey = [u8; 32];

/// The DER bytes that precede an Ed25519 seed in PKCS #8 (RFC 8410).
pub(crate) const PRIVATE_KEY_PREFIX: &[u8] =
    b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";
/// The DER bytes that precede an Ed25519 public key in a SubjectPublicKeyInfo (RFC 8410).
const PUBLIC_KEY_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";
/// Precedes the release in a client's second ALPN name, which no listener selects.
const RELEASE_PREFIX: &[u8] = b"pelham-release/";
const MAX_RELEASE_BYTES: usize = 32;

/// An endpoint's Ed25519 key pair and the id of the network in which it is used. Cheap to clone.
#[derive(Clone)]
pub struct Identity {
    certified_key: Arc<CertifiedKey>,
    public_key: PublicKey,
    network_id: [u8; 32],
    /// Whether a signature can block its thread.
    pub(crate) is_blocking: bool,
}

impl Identity {
    /// Derives the key pair from an RFC 8032 `seed`.
    pub fn new(seed: &[u8; 32], network_id: [u8; 32]) -> Self {
        let document = Zeroizing::new([PRIVATE_KEY_PREFIX, seed].concat());
        let signing_key = sign::any_eddsa_type(&PrivatePkcs8KeyDer::from(document.as_slice()))
            .expect("any 32 bytes are an Ed25519 seed");
        let encoded = signing_key.public_key().expect("Ed25519 keys have a public key").to_vec();
        let public_key = decode_public_key(&encoded).expect("the public key is Ed25519");
        let certified_key = Arc::new(CertifiedKey::new(vec![encoded.into()], signing_key));
        Self { certified_key, public_key, network_id, is_blocking: false }
    }

    /// Returns the identity of a client for which `sign_message` signs. That function may block, and
    /// must end within a timeout.
    pub fn from_blocking_signer(
        public_key: PublicKey,
        network_id: [u8; 32],
        sign_message: impl Fn(&[u8]) -> Result<[u8; 64], String> + Send + Sync + 'static,
    ) -> Self {
        let encoded = [PUBLIC_KEY_PREFIX, &public_key].concat();
        let signer = Arc::new(BlockingSigner(Arc::new(sign_message)));
        let certified_key = Arc::new(CertifiedKey::new(vec![encoded.into()], signer));
        Self { certified_key, public_key, network_id, is_blocking: true }
    }

    /// Returns the public key that other endpoints pin.
    pub fn get_public_key(&self) -> PublicKey {
        self.public_key
    }

    pub(crate) fn build_client_config(
        &self,
        protocol: &str,
        expected_key: Option<&PublicKey>,
    ) -> Result<Arc<ClientConfig>, Error> {
        let resolver = AlwaysResolvesClientRawPublicKeys::new(self.certified_key.clone());
        let mut config = ClientConfig::builder_with_provider(build_provider())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(PinnedKeys(
                expected_key.map(|key| vec![*key]).into(),
            )))
            .with_client_cert_resolver(Arc::new(resolver));
        config.alpn_protocols = vec![
            self.build_alpn_name(protocol),
            [RELEASE_PREFIX, env!("CARGO_PKG_VERSION").as_bytes()].concat(),
        ];
        config.resumption = Resumption::disabled();
        Ok(Arc::new(config))
    }

    pub(crate) fn build_server_config(
        &self,
        allowed_keys: Arc<PinnedKeys>,
    ) -> Result<Arc<ServerConfig>, Error> {
        let resolver = AlwaysResolvesServerRawPublicKeys::new(self.certified_key.clone());
        let mut config = ServerConfig::builder_with_provider(build_provider())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_client_cert_verifier(allowed_keys)
            .with_cert_resolver(Arc::new(resolver));
        config.alpn_protocols = [Protocol::Stream, Protocol::Committee]
            .map(|it| self.build_alpn_name(&it.get_name()))
            .into();
        config.session_storage = Arc::new(NoServerSessionStorage {});
        config.send_tls13_tickets = 0;
        Ok(Arc::new(config))
    }

    pub(crate) fn build_alpn_name(&self, protocol: &str) -> Vec<u8> {
        [protocol.as_bytes(), b"/", &self.network_id].concat()
    }
}

impl fmt::Debug for Identity {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Identity").field("public_key", &self.public_key).finish()
    }
}

fn build_provider() -> Arc<CryptoProvider> {
    let cipher_suites = vec![cipher_suite::TLS13_AES_256_GCM_SHA384];
    Arc::new(CryptoProvider { cipher_suites, ..default_provider() })
}

fn decode_public_key(encoded: &[u8]) -> Option<PublicKey> {
    encoded.strip_prefix(PUBLIC_KEY_PREFIX)?.try_into().ok()
}

/// Returns the release in the ALPN `name`, if it has only the characters of a semantic version.
pub(crate) fn parse_release(name: &[u8]) -> Option<String> {
    let release = str::from_utf8(name.strip_prefix(RELEASE_PREFIX)?).ok()?;
    let is_valid = (1..=MAX_RELEASE_BYTES).contains(&release.len())
        && release.bytes().all(|byte| byte.is_ascii_alphanumeric() || b".+-".contains(&byte));
    is_valid.then(|| release.into())
}

/// Fails if the handshake skipped ALPN, and with it the comparison of network ids.
pub(crate) fn require_alpn(state: &CommonState) -> Result<(), Error> {
    state.alpn_protocol().map(drop).ok_or(Error::NoApplicationProtocol)
}

/// A verifier that accepts exactly the listed keys, or any key without a list.
#[derive(Debug)]
pub(crate) struct PinnedKeys(pub(crate) RwLock<Option<Vec<PublicKey>>>);

impl PinnedKeys {
    pub(crate) fn find_index(&self, key: &PublicKey) -> Option<usize> {
        self.0.read().as_ref().map_or(Some(0), |keys| keys.iter().position(|pinned| pinned == key))
    }

    /// The error reaches the other side as the alert `AccessDenied`.
    fn check_key(&self, encoded: &[u8]) -> Result<(), Error> {
        let index = decode_public_key(encoded).and_then(|key| self.find_index(&key));
        index.map(drop).ok_or(CertificateError::ApplicationVerificationFailure.into())
    }
}

/// Returns the key that completed the handshake in `state`.
pub(crate) fn get_peer_key(state: &CommonState) -> Option<PublicKey> {
    decode_public_key(state.peer_certificates()?.first()?)
}

/// Expands to the methods that the client and server verifier traits have in common.
macro_rules! define_signature_methods {
    () => {
        fn verify_tls12_signature(
            &self,
            _message: &[u8],
            _key: &CertificateDer<'_>,
            _signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            key: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let key = SubjectPublicKeyInfoDer::from(key.as_ref());
            let algorithms = default_provider().signature_verification_algorithms;
            verify_tls13_signature_with_raw_key(message, &key, signature, &algorithms)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for PinnedKeys {
    fn verify_server_cert(
        &self,
        key: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _server_name: &ServerName<'_>,
        _ocsp_response: &[u8],
        _now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.check_key(key).map(|()| ServerCertVerified::assertion())
    }

    define_signature_methods!();
}

impl ClientCertVerifier for PinnedKeys {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        key: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.check_key(key).map(|()| ClientCertVerified::assertion())
    }

    define_signature_methods!();
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_release_with_markup_or_excess_length_is_ignored() {
        let parse_text = |text: &str| parse_release(&[RELEASE_PREFIX, text.as_bytes()].concat());
        assert_eq!(parse_text("1.0.0-rc.1").as_deref(), Some("1.0.0-rc.1"));
        assert_eq!(["", "1\"} 2\n", &"1".repeat(33)].map(parse_text), [None, None, None]);
    }
}
