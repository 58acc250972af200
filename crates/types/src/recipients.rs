//! Whether a bundle's payloads are encrypted to the keys that are current when it executes.
//!
//! Validators hold only chunks of an envelope, so the debtor signs the configuration from which it
//! took the keys. An instruction with stale keys gets no entry, and its debtor encrypts it again.

use borsh::{BorshDeserialize, BorshSerialize};
use pelham_crypto::signature::PublicKey;

use crate::{AccountId, AccountStatus, Configuration, Height, Instruction, KeyRecord};

/// Identifies the keys to which a bundle's payloads are encrypted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Recipients {
    /// The [`Configuration::height`] as of which the keys were current.
    pub configuration_height: Height,
    /// The supervisor to which the payloads are also encrypted.
    pub supervisor: Option<AccountId>,
}

impl Configuration {
    /// Returns the index and the value of the key to which payloads for `member` are encrypted.
    pub fn find_encryption_key(&self, member: AccountId) -> Option<(u16, PublicKey)> {
        let (last, earlier) = self.get_account(member)?.keys.get_records().split_last()?;
        last.revoked_height
            .is_none()
            .then_some((earlier.len() as u16, self.get_encryption_key(last.key)))
    }

    /// Returns the value that a bundle signs if it is encrypted under this configuration. It names
    /// even a supervisor without a key, so that the ledger skips the payloads that it could never read.
    pub fn get_recipients(&self) -> Recipients {
        Recipients { configuration_height: self.height, supervisor: self.supervisor }
    }

    /// Returns whether there is a supervisor to which no payload can be encrypted.
    pub fn lacks_supervisor_key(&self) -> bool {
        self.supervisor.is_some_and(|member| self.find_encryption_key(member).is_none())
    }

    /// Returns whether `member` can be paid, but has no key to which a payload can be encrypted.
    pub fn lacks_encryption_key(&self, member: AccountId) -> bool {
        self.get_account(member).is_some_and(|account| account.status != AccountStatus::Removed)
            && self.find_encryption_key(member).is_none()
    }

    /// Returns whether execution skips `instruction` of a bundle with `recipients` and `expires_at_ms`.
    ///
    /// An instruction that cannot settle is exempt, so that an id can always be closed: one with
    /// `expires_at_ms` 0, and one whose creditor has no account.
    pub fn has_stale_keys(
        &self,
        recipients: Recipients,
        expires_at_ms: u64,
        instruction: &Instruction,
    ) -> bool {
        let has_changed_key = |member| {
            let last = self.get_keys(member).and_then(|keys| keys.get_records().last());
            last.is_some_and(|&KeyRecord { added_height, revoked_height, .. }| {
                revoked_height.unwrap_or(added_height) > recipients.configuration_height
            })
        };
        let is_stale = has_changed_key(instruction.creditor)
            || self.lacks_encryption_key(instruction.creditor)
            || recipients.supervisor != self.supervisor.filter(|_| !self.lacks_supervisor_key())
            || recipients.supervisor.is_some_and(has_changed_key);
        is_stale
            && instruction.has_stored_payload()
            && expires_at_ms > 0
            && self.get_account(instruction.creditor).is_some()
    }
}
