//! An Ed25519 key in a token.

use cryptoki::{
    mechanism::{
        Mechanism,
        eddsa::{EddsaParams, EddsaSignatureScheme},
    },
    object::{Attribute, AttributeType, KeyType, ObjectClass, ObjectHandle},
    session::Session,
};
use pelham_crypto::{
    Digest, hash_value,
    signature::{PublicKey, Signature, VerifyingKey},
};

use crate::{
    TokenError, TokenUri,
    module::{Module, TokenSession},
};

/// The DER encoding of the object identifier 1.3.101.112 (RFC 8410).
const ED25519_PARAMETERS: &[u8] = b"\x06\x03\x2b\x65\x70";
/// Precedes a public key in a token that encodes it as a DER octet string.
const OCTET_STRING_PREFIX: &[u8] = b"\x04\x20";

/// A private key that has been checked against its public key.
pub(crate) struct OpenKey {
    session: TokenSession,
    handle: ObjectHandle,
}

impl OpenKey {
    /// After a failure, resets the library for the next call. A lack of sessions is no reason for that.
    pub fn open(uri: &TokenUri, public_key: &PublicKey) -> Result<Self, TokenError> {
        let module = Module::get_shared(uri)?;
        let open_key = || {
            let session = module.open_session(uri, false)?;
            let handle = session.run_call(|session| {
                let handle = find_object(session, uri, ObjectClass::PRIVATE_KEY)?;
                let handle = handle.ok_or_else(|| TokenError("no private key matches".into()))?;
                check_key_pair(session, handle, public_key).map(|()| handle)
            })?;
            Ok(Self { session, handle })
        };
        open_key().inspect_err(|error: &TokenError| {
            if !error.is_session_limit() {
                module.reset_library();
            }
        })
    }

    pub fn sign_message(&self, message: &[u8]) -> Result<Signature, TokenError> {
        self.session.run_call(|session| sign_message(session, self.handle, message))
    }
}

/// Returns a digest whose signature authorizes nothing.
pub(crate) fn get_probe_digest() -> Digest {
    hash_value("pelham/signer-probe", &())
}

/// Returns the public key of the key pair that `uri` selects. If there is none, it generates one
/// whose private key cannot leave the token.
pub(crate) fn find_or_generate_key(uri: &TokenUri) -> Result<PublicKey, TokenError> {
    let module = Module::get_shared(uri)?;
    let mut session = module.open_session(uri, true);
    if session.as_ref().is_err_and(TokenError::is_session_limit) {
        module.reclaim_sessions();
        session = module.open_session(uri, true);
    }
    session?.run_call(|session| {
        let public_handle = find_object(session, uri, ObjectClass::PUBLIC_KEY)?;
        let (public_handle, private_handle) =
            match (public_handle, find_object(session, uri, ObjectClass::PRIVATE_KEY)?) {
                (Some(public_handle), Some(private_handle)) => (public_handle, private_handle),
                (None, None) => generate_key_pair(session, uri)?,
                _ => return Err(TokenError("only one key of the pair matches".into())),
            };
        let public_key = read_public_key(session, public_handle)?;
        check_key_pair(session, private_handle, &public_key).map(|()| public_key)
    })
}

fn generate_key_pair(
    session: &Session,
    uri: &TokenUri,
) -> Result<(ObjectHandle, ObjectHandle), TokenError> {
    let mut common = list_selectors(uri);
    // Tools pair the two objects by their id.
    if uri.get_value("id").is_none() {
        common.push(Attribute::Id(rand::random::<[u8; 16]>().into()));
    }
    common.push(Attribute::Token(true));
    let public = [
        Attribute::Private(false),
        Attribute::Verify(true),
        Attribute::EcParams(ED25519_PARAMETERS.into()),
    ];
    let private = [
        Attribute::Private(true),
        Attribute::Sensitive(true),
        Attribute::Extractable(false),
        Attribute::Sign(true),
        Attribute::Derive(false),
    ];
    let [public, private] = [&public[..], &private].map(|specific| [&common, specific].concat());
    Ok(session.generate_key_pair(&Mechanism::EccEdwardsKeyPairGen, &public, &private)?)
}

fn list_selectors(uri: &TokenUri) -> Vec<Attribute> {
    let label = uri.get_value("object").map(Attribute::Label);
    label.into_iter().chain(uri.get_value("id").map(Attribute::Id)).collect()
}

fn find_object(
    session: &Session,
    uri: &TokenUri,
    class: ObjectClass,
) -> Result<Option<ObjectHandle>, TokenError> {
    let template = [list_selectors(uri), vec![Attribute::Class(class)]].concat();
    match session.find_objects(&template)?[..] {
        [] => Ok(None),
        [handle] => Ok(Some(handle)),
        _ => Err(TokenError("several keys match; add object= or id=".into())),
    }
}

fn read_public_key(session: &Session, handle: ObjectHandle) -> Result<PublicKey, TokenError> {
    let attributes =
        session.get_attributes(handle, &[AttributeType::KeyType, AttributeType::EcPoint])?;
    let key = match &attributes[..] {
        [Attribute::KeyType(KeyType::EC_EDWARDS), Attribute::EcPoint(point)] => (point
            .split_last_chunk())
        .filter(|(prefix, _)| prefix.is_empty() || *prefix == OCTET_STRING_PREFIX),
        _ => None,
    };
    key.map(|(_, key)| PublicKey(*key)).ok_or_else(|| TokenError("the key is not Ed25519".into()))
}

fn check_key_pair(
    session: &Session,
    handle: ObjectHandle,
    public_key: &PublicKey,
) -> Result<(), TokenError> {
    let digest = get_probe_digest();
    let signature = sign_message(session, handle, &digest.0)?;
    let is_valid = VerifyingKey::new(public_key).is_ok_and(|key| key.verify(&digest, &signature));
    (is_valid.then_some(()))
        .ok_or_else(|| TokenError(format!("the private key does not belong to {public_key}")))
}

fn sign_message(
    session: &Session,
    handle: ObjectHandle,
    message: &[u8],
) -> Result<Signature, TokenError> {
    let mechanism = Mechanism::Eddsa(EddsaParams::new(EddsaSignatureScheme::Pure));
    let signature = session.sign(&mechanism, handle, message)?.try_into();
    signature.map(Signature).map_err(|_| TokenError("the key is not Ed25519".into()))
}
