//! The operations that any member may send. Their weight covers neither a copy nor an encoding of the
//! configuration, so each is checked without those, and those of one block share one copy.

use std::sync::Arc;

use pelham_crypto::signature::{PublicKey, VerifyingKey};

use super::{
    AccountStatus, Configuration, KeyRecord, OperationContext, OperationError,
    changes::{MAX_CONFIGURATION_BYTES, check_size_bytes},
    encoding::EncodedSize,
};
use crate::{BlockVersion, IdElements, Operation, encryption_keys::check_encryption_keys};

/// A member with this many keys in its history can no longer rotate without the operators.
pub(super) const MAX_SELF_ROTATED_KEYS: usize = 128;

/// The effect of a member's valid operation.
pub(super) enum MemberChange {
    Key { key: PublicKey, encryption_key: Option<PublicKey>, next_size: EncodedSize },
    IdElements(IdElements),
}

impl Configuration {
    /// Like [`Self::apply_operation`], but a member's operation makes a copy only if `configuration` is shared.
    pub fn apply_operation_in_place(
        configuration: &mut Arc<Self>,
        operation: &Operation,
        context: &OperationContext,
    ) -> Result<(), OperationError> {
        match configuration.check_member_operation(operation, context)? {
            Some(change) => Arc::make_mut(configuration).apply_member_change(change, context),
            None => *configuration = Arc::new(configuration.apply_operation(operation, context)?),
        }
        Ok(())
    }

    /// Returns `None` if only the operators may send `operation`.
    pub(super) fn check_member_operation(
        &self,
        operation: &Operation,
        context: &OperationContext,
    ) -> Result<Option<MemberChange>, OperationError> {
        let account = (self.get_account(context.debtor))
            .filter(|account| account.status != AccountStatus::Removed)
            .ok_or(OperationError::UnknownMember(context.debtor));
        let find_encryption_key = |added_key: Option<PublicKey>| match operation {
            Operation::WithEncryptionKeys { encryption_keys, .. } => {
                check_encryption_keys(encryption_keys, |key| Some(*key) == added_key)
                    .map(|()| encryption_keys.values().next().copied())
            }
            _ => Ok(None),
        };
        match *operation.get_base() {
            Operation::RotateKey { key, ref possession } => {
                let keys = &account?.keys;
                if keys.0.len() >= MAX_SELF_ROTATED_KEYS {
                    return Err(OperationError::TooManyRotations);
                }
                let message = Operation::hash_possession(&context.network_id, context.debtor);
                if !VerifyingKey::new(&key).is_ok_and(|key| key.verify(&message, possession)) {
                    return Err(OperationError::InvalidPossession);
                }
                self.create_key_record(key)?;
                let encryption_key = find_encryption_key(Some(key))?;
                let next_size = self.compute_size_with_key(keys, encryption_key.is_some());
                if context.block_version >= BlockVersion::V3 {
                    check_size_bytes(next_size.size_bytes, MAX_CONFIGURATION_BYTES)?;
                }
                Ok(Some(MemberChange::Key { key, encryption_key, next_size }))
            }
            Operation::RegisterIdElements(id_elements) => {
                let registered = account?.id_elements;
                let merged = registered.merge_missing(id_elements);
                if merged == registered {
                    return Err(OperationError::AlreadyRegistered(context.debtor));
                }
                find_encryption_key(None)?;
                Ok(Some(MemberChange::IdElements(merged)))
            }
            Operation::Extension { code, .. } => Err(OperationError::UnknownOperation(code)),
            _ => Ok(None),
        }
    }

    pub(super) fn apply_member_change(&mut self, change: MemberChange, context: &OperationContext) {
        (self.height, self.caches) = (context.height, Default::default());
        let account = &mut self.members[usize::from(context.debtor)];
        match change {
            MemberChange::Key { key, encryption_key, next_size } => {
                let record = KeyRecord { key, added_height: self.height, revoked_height: None };
                account.keys.replace_key(self.height, Some(record));
                self.encryption_keys.extend(encryption_key.map(|x| (key, x)));
                self.caches.encoded_size = next_size.into();
            }
            MemberChange::IdElements(id_elements) => account.id_elements = id_elements,
        }
    }
}
