//! Every key that a member or the operator has had.

use borsh::{BorshDeserialize, BorshSerialize};
use pelham_crypto::signature::PublicKey;
use serde::{Deserialize, Serialize};

use crate::Height;

/// Keys in the order of their addition. A revoked key never becomes current again.
#[derive(
    Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(transparent)]
pub struct KeyHistory(pub(super) Vec<KeyRecord>);

/// A key, and the blocks in which its authority began and ended.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct KeyRecord {
    /// The TLS identity, which also signs bundles.
    pub key: PublicKey,
    /// The height that added the key, or 0 for the genesis.
    pub added_height: Height,
    /// The height that revoked the key.
    pub revoked_height: Option<Height>,
}

impl KeyHistory {
    pub(super) fn from_genesis_keys(keys: impl IntoIterator<Item = PublicKey>) -> Self {
        let build_record = |key| KeyRecord { key, added_height: 0, revoked_height: None };
        Self(keys.into_iter().map(build_record).collect())
    }

    /// Revokes a member's current key at `height`, if it has one, and appends `record`.
    pub(super) fn replace_key(&mut self, height: Height, record: Option<KeyRecord>) {
        if let Some(last) = self.0.last_mut() {
            last.revoked_height.get_or_insert(height);
        }
        self.0.extend(record);
    }

    /// Returns all keys, oldest first. A key's index never changes.
    pub fn get_records(&self) -> &[KeyRecord] {
        &self.0
    }

    /// Iterates over the keys that are not revoked, oldest first.
    pub fn iter_current(&self) -> impl DoubleEndedIterator<Item = PublicKey> {
        self.0.iter().filter(|record| record.revoked_height.is_none()).map(|record| record.key)
    }

    /// Returns whether `key` is listed and not revoked.
    pub fn is_current(&self, key: &PublicKey) -> bool {
        self.iter_current().rev().any(|current| current == *key)
    }
}
