//! The derived ids that both the client library and the payment formats use. They are stored formats.

use pelham_crypto::hash_value;

use crate::TransferId;

/// The name of the migration that closes the `UETR` and `TxId` of each message of 0.1.0 and 0.2.0.
pub const KEYS_MIGRATION_NAME: &str = "keys";

/// Returns the version 8 UUID of `key` in `domain`. No reference maps to such an id.
pub fn derive_custom_id(domain: &str, key: &impl borsh::BorshSerialize) -> TransferId {
    let digest = hash_value(domain, key);
    uuid::Builder::from_custom_bytes(std::array::from_fn(|index| digest.0[index])).into_uuid()
}

/// Returns the id that has an entry once the member has finished the migration with `name`.
pub fn derive_migration_marker_id(name: &str) -> TransferId {
    derive_custom_id("pelham/migration", &name)
}
