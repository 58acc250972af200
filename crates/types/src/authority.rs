//! Who may sign a bundle.
//!
//! A validator that is behind does not know the newest keys, yet a batch may need its ACK. So a
//! bundle names its own key, an ACK checks only the signature, and execution decides whether that
//! key may act for the debtor.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use pelham_crypto::{
    Digest, hash_value,
    signature::{PublicKey, Signature, VerifyingKey},
};
use serde::{Deserialize, Serialize};

use crate::{
    AccountId, BlockVersion, Bundle, BundleError, Configuration, Instruction, Kind, OPERATOR,
    Operation,
};

/// The most current operator keys.
pub const MAX_OPERATOR_KEYS: usize = 15;

/// The part of a [`Bundle`] that release 0.1.0 lacks.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Authority {
    /// The key that signs the bundle. If it is an operator's, that signature is one approval.
    pub key: PublicKey,
    /// Other operators' signatures, or those of a member's [`Administrators`].
    pub approvals: Vec<Approval>,
    /// The change that the bundle's only instruction commits to.
    pub operation: Option<Operation>,
}

/// One operator's or administrator's consent to a bundle's instructions and expiry time.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct Approval {
    /// The approver's key.
    pub key: PublicKey,
    /// Its signature on [`Approval::hash_content`] or [`Approval::hash_controls`], after
    /// [`Configuration::bind_approval`].
    pub signature: Signature,
}

/// The keys that may loosen a member's controls.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Administrators {
    /// Up to [`MAX_OPERATOR_KEYS`] distinct keys. None is a client or operator key.
    pub keys: Vec<PublicKey>,
    /// The number of them that must approve.
    pub threshold: u8,
}

/// Why a bundle gets no entries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum AuthorityError {
    #[error("the bundle's key is not a current key of its debtor")]
    UnknownKey,
    #[error("the bundle needs valid approvals by {0} current operator keys")]
    TooFewApprovals(u8),
}

impl Approval {
    /// Returns the message that operators sign. An operation's instruction commits to its content.
    pub fn hash_content(
        network_id: &Digest,
        expires_at_ms: u64,
        instructions: &[Instruction],
        has_operation: bool,
    ) -> Digest {
        let instructions = remove_nonces(instructions);
        hash_value("pelham/approval", &(network_id, expires_at_ms, instructions, has_operation))
    }

    /// Returns the message that the administrators of `member` sign.
    pub fn hash_controls(
        network_id: &Digest,
        member: AccountId,
        expires_at_ms: u64,
        instructions: &[Instruction],
    ) -> Digest {
        let content = (network_id, member, expires_at_ms, remove_nonces(instructions));
        hash_value("pelham/control-approval", &content)
    }

    /// Returns whether this is `key`'s signature on `message`.
    pub fn is_valid(&self, message: &Digest) -> bool {
        VerifyingKey::new(&self.key).is_ok_and(|key| key.verify(message, &self.signature))
    }
}

fn remove_nonces(instructions: &[Instruction]) -> Vec<Instruction> {
    instructions.iter().map(|item| Instruction { nonce: None, ..*item }).collect()
}

impl Authority {
    /// Returns the weight of the approvals' signature checks and of the operation. Approvals are
    /// checked during execution, so those of a member, which may be Byzantine, weigh as an operation.
    pub(crate) fn get_weight(&self, debtor: AccountId) -> u32 {
        let approval_count = self.approvals.len().min(MAX_OPERATOR_KEYS) as u32;
        let is_heavy = self.operation.is_some() || (approval_count > 0 && debtor != OPERATOR);
        16 * approval_count + 256 * u32::from(is_heavy)
    }

    pub(crate) fn check_structure(&self, bundle: &Bundle) -> Result<(), BundleError> {
        let is_control = |item: &Instruction| matches!(item.kind, Kind::SetControl { .. });
        let is_approvable = bundle.debtor == OPERATOR || bundle.instructions.iter().all(is_control);
        let max_approval_count = if is_approvable { MAX_OPERATOR_KEYS } else { 0 };
        let is_committed = |operation: &Operation| {
            operation.is_allowed_for(bundle.debtor)
                && borsh::object_length(operation).is_ok_and(|bytes| bytes <= Operation::MAX_BYTES)
                && matches!(bundle.instructions[..], [only] if operation.matches_instruction(&only))
        };
        let is_valid = self.approvals.len() <= max_approval_count
            && self.operation.as_ref().is_none_or(is_committed)
            && bundle.get_weight() <= Bundle::MAX_WEIGHT;
        is_valid.then_some(()).ok_or(BundleError::MalformedAuthority)
    }
}

impl Configuration {
    /// Returns what an approver signs for the digest `content`. Each time reset changes it.
    pub fn bind_approval(&self, content: Digest) -> Digest {
        let bind_height = |height| hash_value("pelham/approval-after-reset", &(content, height));
        self.time_reset_height.map_or(content, bind_height)
    }

    /// Returns the key under which `bundle`'s signature is verified.
    pub fn get_signing_key(&self, bundle: &Bundle) -> Option<PublicKey> {
        if let Some(authority) = &bundle.authority {
            return Some(authority.key);
        }
        let first = self.get_keys(bundle.debtor)?.get_records().first()?;
        (first.added_height == 0).then_some(first.key)
    }

    /// Returns `bundle`'s key if that is a current key of its debtor.
    pub fn get_current_signing_key(&self, bundle: &Bundle) -> Option<PublicKey> {
        self.get_signing_key(bundle).filter(|key| self.is_current_key(bundle.debtor, key))
    }

    /// Returns whether `bundle`'s key is a revoked key of its debtor, which never has authority again.
    pub fn has_revoked_signing_key(&self, bundle: &Bundle) -> bool {
        let records = self.get_keys(bundle.debtor).map_or(&[][..], |keys| keys.get_records());
        let key = self.get_signing_key(bundle);
        records.iter().any(|record| Some(record.key) == key && record.revoked_height.is_some())
    }

    /// Returns whether enough administrators of its debtor have approved `bundle`. It checks no
    /// more signatures than the threshold, so an invalid one may hide a valid one.
    pub fn has_administrator_approvals(&self, network_id: &Digest, bundle: &Bundle) -> bool {
        let Bundle { debtor, expires_at_ms, instructions, authority, .. } = bundle;
        let administrators = self.get_account(*debtor).and_then(|x| x.administrators.as_ref());
        administrators.zip(authority.as_ref()).is_some_and(|(administrators, authority)| {
            let message = self.bind_approval(Approval::hash_controls(
                network_id,
                *debtor,
                *expires_at_ms,
                instructions,
            ));
            let find_approval =
                |key: &PublicKey| authority.approvals.iter().find(|x| x.key == *key);
            let threshold = usize::from(administrators.threshold);
            let approvals = administrators.keys.iter().filter_map(find_approval).take(threshold);
            approvals.take_while(|approval| approval.is_valid(&message)).count() == threshold
        })
    }

    /// Checks that `bundle` may act for its debtor. The caller verifies the bundle's own signature.
    pub fn check_authority(
        &self,
        network_id: &Digest,
        bundle: &Bundle,
        block_version: BlockVersion,
    ) -> Result<(), AuthorityError> {
        let key = self.get_current_signing_key(bundle).ok_or(AuthorityError::UnknownKey)?;
        if bundle.debtor != OPERATOR {
            return Ok(());
        }
        let required_count = usize::from(self.operator_threshold - 1);
        let mut keys = BTreeSet::from([key]);
        let approvals: Vec<_> = (bundle.authority.iter())
            .flat_map(|authority| &authority.approvals)
            .filter(|approval| self.operator_keys.is_current(&approval.key))
            .filter(|approval| keys.insert(approval.key))
            .take(required_count)
            .collect();
        let message = self.bind_approval(Approval::hash_content(
            network_id,
            bundle.expires_at_ms,
            bundle.skip_funding_marker(block_version),
            bundle.get_operation().is_some(),
        ));
        let is_approved = approvals.len() == required_count
            && approvals.iter().all(|approval| approval.is_valid(&message));
        is_approved.then_some(()).ok_or(AuthorityError::TooFewApprovals(self.operator_threshold))
    }
}
