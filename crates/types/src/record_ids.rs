//! The ids of the records that both the client library and the payment formats read. They are stored formats.

use pelham_crypto::hash_value;

use crate::{AccountId, CurrencyCode, TransferId};

/// The ids that have an entry if release 0.2.0 wrote an alias of a `TxId` that is a UUID, and a reference.
pub const ALIAS_MARKER_IDS: [TransferId; 2] = [
    uuid::uuid!("70656c68-616d-8000-8000-000000000000"),
    uuid::uuid!("70656c68-616d-8000-8000-000000000001"),
];
/// The name of the migration that records the `UETR` and `TxId` of each message of release 0.2.0.
pub const REFERENCES_MIGRATION_NAME: &str = "references";

/// Returns the version 8 UUID of `key` in `domain`. No reference maps to such an id.
pub fn derive_custom_id(domain: &str, key: &impl borsh::BorshSerialize) -> TransferId {
    let digest = hash_value(domain, key);
    uuid::Builder::from_custom_bytes(std::array::from_fn(|index| digest.0[index])).into_uuid()
}

/// Returns the index in [`ALIAS_MARKER_IDS`] of the marker that covers `transaction_id`.
pub fn get_alias_marker_index(transaction_id: TransferId) -> usize {
    usize::from(transaction_id.get_version() == Some(uuid::Version::Sha1))
}

/// Returns the alias that release 0.2.0 wrote for a message with `transaction_id` as its `TxId`, and
/// `values` as its creditor, currency and amount.
pub fn derive_transaction_alias(
    transaction_id: TransferId,
    values: (AccountId, CurrencyCode, i64),
) -> TransferId {
    derive_custom_id("pelham/alias/transaction-id", &(transaction_id, values))
}

/// Returns the id that has an entry once the member has finished the migration with `name`.
pub fn derive_migration_marker_id(name: &str) -> TransferId {
    derive_custom_id("pelham/migration", &name)
}
