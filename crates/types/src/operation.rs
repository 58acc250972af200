//! The changes that can be made to a [`Configuration`](crate::Configuration).

use borsh::{BorshDeserialize, BorshSerialize};
use pelham_crypto::{
    Digest, hash_value,
    signature::{PublicKey, Signature, SigningKey},
};
use serde::{Deserialize, Serialize};

use crate::{
    AccountId, AccountStatus, Activation, Administrators, Currency, Cutover, DirectoryEntry,
    EncryptionKeys, IdElement, IdElements, Instruction, Kind, OPERATOR, PublicKeyPair,
    RuleActivation, Timing, TransferId, ValidatorAddresses, ValidatorSetChange,
};

/// One change. A member signs `RotateKey` and `RegisterIdElements` itself, and the operators approve all others.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
#[allow(missing_docs, reason = "the variants document their fields")]
pub enum Operation {
    /// Revokes the signing member's key in favor of `key`, which has signed `possession`.
    RotateKey { key: PublicKey, possession: Signature },
    /// Revokes `member`'s key, and makes `key` its new one.
    ReplaceKey { member: AccountId, key: Option<PublicKey> },
    /// Opens an account, or reopens the removed one that `identity` names.
    AddMember { identity: MemberIdentity, key: PublicKey },
    /// Replaces `member`'s name, BIC and clearing id. Only releases before 0.4.0 submit it.
    RenameMember { member: AccountId, identity: MemberIdentity },
    /// Suspends, resumes or removes `member`. Removal needs zero balances, and revokes its key.
    SetStatus { member: AccountId, status: AccountStatus },
    /// Sets or lifts `member`'s rate limit.
    SetRateLimit { member: AccountId, max_transfers_per_second: Option<u32> },
    /// Adds a currency, in which all balances are zero.
    AddCurrency(Currency),
    /// Adds and revokes operator keys, and optionally changes how many must approve.
    ChangeOperators { added: Vec<PublicKey>, revoked: Vec<PublicKey>, threshold: Option<u8> },
    /// Sets the timing that each validator uses from its next start.
    SetTiming(Timing),
    /// Makes `member`, or nobody, the one to which clients also encrypt every payload.
    SetSupervisor { member: Option<AccountId> },
    /// Permits a resharing to a changed committee, in place of any earlier plan.
    PlanCommittee(ValidatorSetChange),
    /// Hands the ledger over to the planned committee, after this operation's block.
    ActivateCommittee(Activation),
    /// Moves the validator with `validator_key`, in the planned committee too.
    SetValidatorAddresses { validator_key: PublicKey, addresses: ValidatorAddresses },
    /// Replaces those of `member`'s names that are given, and keeps the others as they are when the
    /// operation executes.
    ChangeNames {
        member: AccountId,
        name: Option<String>,
        bic: Option<String>,
        clearing_id: Option<String>,
    },
    /// Like `ChangeOperators`, but invalid if it changes the number of keys or the threshold, and
    /// leaves them equal.
    ChangeOperatorsWithSpareKey {
        added: Vec<PublicKey>,
        revoked: Vec<PublicKey>,
        threshold: Option<u8>,
    },
    /// Opens a new account that has `id_element` for both credit transfer types.
    AddRegisteredMember { identity: MemberIdentity, key: PublicKey, id_element: IdElement },
    /// Gives the signing member these elements for the message types for which it has none.
    RegisterIdElements(IdElements),
    /// Raises the rule version, from the block after this operation's.
    ActivateRules(RuleActivation),
    /// Discards all clock readings, so that ledger time follows the validators' wall clocks again,
    /// even to an earlier time.
    ResetLedgerTime,
    /// Opens new accounts, all or none. It reopens no removed one.
    AddMembers(Vec<NewMember>),
    /// Sets or removes the keys that may loosen `member`'s controls.
    SetAdministrators { member: AccountId, administrators: Option<Administrators> },
    /// Sets `member`'s [limit on open payments](crate::Configuration::get_open_payment_limit), or
    /// restores the default.
    SetOpenPaymentLimit { member: AccountId, limit: Option<u32> },
    /// Replaces the cut-overs from its first date on. The first one starts the business days.
    SetCutover(Cutover),
    /// Removes the directory's entries of the identifiers `removed`, and then adds `added`.
    ChangeDirectory { added: Vec<DirectoryEntry>, removed: Vec<String> },
    /// Applies `operation`, which adds client or operator keys, and registers their encryption keys.
    WithEncryptionKeys {
        #[borsh(deserialize_with = "crate::encryption_keys::read_key_operation")]
        operation: Box<Operation>,
        encryption_keys: EncryptionKeys,
    },
    /// An operation that a later rule version defines. This program can store it and ACK its batch.
    Extension {
        code: u8,
        #[serde(with = "hex")]
        fields: Vec<u8>,
    },
}

/// The names of a bank.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MemberIdentity {
    /// The display name.
    pub name: String,
    /// The BIC, with 8 or 11 characters.
    pub bic: Option<String>,
    /// The clearing-system member id.
    pub clearing_id: Option<String>,
}

/// One account of an [`Operation::AddMembers`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NewMember {
    /// The names.
    pub identity: MemberIdentity,
    /// The client key.
    pub key: PublicKey,
    /// The id element of both credit transfer types.
    pub id_element: Option<IdElement>,
}

impl Operation {
    /// The largest Borsh encoding.
    pub const MAX_BYTES: usize = 128 * 1024;

    /// Returns `member`'s rotation to `new_key`. The proof of possession keeps another member that
    /// sees the pending operation from claiming the key first.
    pub fn build_rotation(network_id: &Digest, member: AccountId, new_key: &SigningKey) -> Self {
        let possession = new_key.sign(&Self::hash_possession(network_id, member));
        Self::RotateKey { key: new_key.get_public_key(), possession }
    }

    /// Returns the message that the new key of a rotation signs.
    pub fn hash_possession(network_id: &Digest, member: AccountId) -> Digest {
        hash_value("pelham/key-possession", &(network_id, member))
    }

    /// Returns whether a bundle of `debtor` may carry this operation.
    pub fn is_allowed_for(&self, debtor: AccountId) -> bool {
        match self.get_base() {
            Self::RotateKey { .. } | Self::RegisterIdElements(_) => debtor != OPERATOR,
            Self::Extension { .. } => true,
            _ => debtor == OPERATOR,
        }
    }

    /// Returns the names and the key of the member that this operation adds, if it adds one.
    pub fn get_added_member(&self) -> Option<(&MemberIdentity, &PublicKey)> {
        match self.get_base() {
            Self::AddMember { identity, key } | Self::AddRegisteredMember { identity, key, .. } => {
                Some((identity, key))
            }
            _ => None,
        }
    }

    /// Returns the operations that add the same members, if this one exceeds [`Self::MAX_BYTES`].
    pub(crate) fn split_members(&self) -> Vec<Self> {
        let count_bytes = |operation: &Self| crate::wire::to_bytes(operation).len();
        let (Self::AddMembers(members), true) =
            (self.get_base(), count_bytes(self) > Self::MAX_BYTES)
        else {
            return Vec::new();
        };
        let find_pair = |&NewMember { key, .. }: &NewMember| match self {
            Self::WithEncryptionKeys { encryption_keys, .. } => {
                PublicKeyPair { key, encryption_key: encryption_keys.get(&key).copied() }
            }
            _ => PublicKeyPair { key, encryption_key: None },
        };
        let build_part = |members: &[NewMember]| {
            Self::AddMembers(members.into()).with_encryption_keys(members.iter().map(find_pair))
        };
        // Operations of one member each are longer than one of all.
        let (mut parts, mut start, mut part_bytes) = (Vec::new(), 0, 0);
        for index in 0..members.len() {
            let member_bytes = count_bytes(&build_part(&members[index..=index]));
            if index > start && part_bytes + member_bytes > Self::MAX_BYTES {
                parts.push(build_part(&members[start..index]));
                (start, part_bytes) = (index, 0);
            }
            part_bytes += member_bytes;
        }
        parts.push(build_part(&members[start..]));
        parts
    }

    /// Returns the operation's digest, which is the payload of its instruction.
    pub fn compute_digest(&self) -> Digest {
        hash_value("pelham/operation", self)
    }

    /// Returns the instruction whose entry records this operation. Its `id` prevents a replay.
    pub fn to_instruction(&self, id: TransferId) -> Instruction {
        let payload = self.compute_digest().0;
        let instruction = Instruction::new(id, OPERATOR, Instruction::NO_CURRENCY, 0, &payload);
        Instruction { kind: Kind::Operation, ..instruction }
    }

    /// Returns whether `instruction`, of any release, commits to this operation.
    pub fn matches_instruction(&self, instruction: &Instruction) -> bool {
        matches!(instruction.kind, Kind::Operation | Kind::Legacy)
            && self.to_instruction(instruction.id).to_legacy() == instruction.to_legacy()
    }
}
