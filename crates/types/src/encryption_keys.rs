//! The keys to which payloads are encrypted, where they differ from the keys that sign.
//!
//! An encryption key is registered in the same step as its signing key, and never changes. Otherwise
//! a payload could be encrypted to a key in a token, which decrypts nothing.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt, io,
    str::FromStr,
};

use borsh::{BorshDeserialize, de::EnumExt};
use pelham_crypto::{
    CryptoError,
    signature::{PublicKey, VerifyingKey},
};

use crate::{Configuration, Operation, OperationError};

/// The Borsh tags of the operations that add a client or operator key.
const KEY_OPERATION_TAGS: [u8; 7] = [0, 1, 2, 7, 14, 15, 19];

/// Encryption keys by their signing keys.
pub type EncryptionKeys = BTreeMap<PublicKey, PublicKey>;

/// A client's or an operator's public keys. Its text is `KEY` or `KEY:ENCRYPTION_KEY`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PublicKeyPair {
    /// Verifies the owner's signatures.
    pub key: PublicKey,
    /// `None` if payloads are encrypted to `key`.
    pub encryption_key: Option<PublicKey>,
}

impl PublicKeyPair {
    /// Returns the separate encryption keys of `pairs`.
    pub fn collect_encryption_keys(pairs: impl IntoIterator<Item = Self>) -> EncryptionKeys {
        pairs.into_iter().filter_map(|pair| Some((pair.key, pair.encryption_key?))).collect()
    }
}

impl Operation {
    /// Returns the operation that also registers the encryption keys of `pairs`, which this one adds.
    pub fn with_encryption_keys(self, pairs: impl IntoIterator<Item = PublicKeyPair>) -> Self {
        let encryption_keys = PublicKeyPair::collect_encryption_keys(pairs);
        match encryption_keys.is_empty() {
            true => self,
            false => Self::WithEncryptionKeys { operation: Box::new(self), encryption_keys },
        }
    }

    /// Returns the operation without any encryption keys. It determines the required authority.
    pub fn get_base(&self) -> &Self {
        match self {
            Self::WithEncryptionKeys { operation, .. } => operation,
            _ => self,
        }
    }
}

impl Configuration {
    /// Returns the key to which payloads are encrypted while `signing_key` is its owner's.
    pub fn get_encryption_key(&self, signing_key: PublicKey) -> PublicKey {
        self.encryption_keys.get(&signing_key).copied().unwrap_or(signing_key)
    }

    /// Returns `key` with its separate encryption key, if it has one.
    pub fn get_public_pair(&self, key: PublicKey) -> PublicKeyPair {
        PublicKeyPair { key, encryption_key: self.encryption_keys.get(&key).copied() }
    }

    /// Fails unless each of `encryption_keys` is valid, and is for a key that `previous` lacks.
    pub(crate) fn add_encryption_keys(
        &mut self,
        previous: &Self,
        encryption_keys: &EncryptionKeys,
    ) -> Result<(), OperationError> {
        let [old_keys, new_keys] = [previous, self].map(|configuration| {
            let keys = configuration.iter_keys().map(|(_, record)| record.key);
            BTreeSet::from_iter(keys.filter(|key| encryption_keys.contains_key(key)))
        });
        check_encryption_keys(encryption_keys, |x| new_keys.contains(x) && !old_keys.contains(x))?;
        self.encryption_keys.extend(encryption_keys);
        Ok(())
    }
}

/// Fails unless each of `encryption_keys` is valid, and is for a key that `is_added` accepts.
pub(crate) fn check_encryption_keys(
    encryption_keys: &EncryptionKeys,
    is_added: impl Fn(&PublicKey) -> bool,
) -> Result<(), OperationError> {
    for (key, encryption_key) in encryption_keys {
        if !is_added(key) {
            return Err(OperationError::UnrelatedEncryptionKey(*key));
        }
        VerifyingKey::new(encryption_key).or(Err(OperationError::InvalidKey(*encryption_key)))?;
    }
    Ok(())
}

/// Decodes the operation in [`Operation::WithEncryptionKeys`], which therefore cannot nest.
pub(crate) fn read_key_operation(reader: &mut impl io::Read) -> io::Result<Box<Operation>> {
    let tag = u8::deserialize_reader(reader)?;
    if !KEY_OPERATION_TAGS.contains(&tag) {
        let message = format!("the operation with the tag {tag} adds no key");
        return Err(io::Error::new(io::ErrorKind::InvalidData, message));
    }
    Operation::deserialize_variant(reader, tag).map(Box::new)
}

impl FromStr for PublicKeyPair {
    type Err = CryptoError;

    fn from_str(text: &str) -> Result<Self, CryptoError> {
        let (key, encryption_key) = text.split_once(':').map_or((text, None), |x| (x.0, Some(x.1)));
        Ok(Self { key: key.parse()?, encryption_key: encryption_key.map(str::parse).transpose()? })
    }
}

impl fmt::Display for PublicKeyPair {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}", self.key)?;
        self.encryption_key.iter().try_for_each(|key| write!(formatter, ":{key}"))
    }
}
