//! The effect of each [`Operation`]. Every validator must reach the same verdict, so no rule here
//! depends on tables that change between releases, such as Unicode's or ISO 4217's.

use pelham_crypto::{
    Digest,
    signature::{PublicKey, VerifyingKey},
};

use super::{
    Account, AccountStatus, Configuration, KeyRecord, member_operations::MAX_SELF_ROTATED_KEYS,
};
use crate::{
    AccountId, Administrators, BlockId, BlockVersion, CommitteeError, GenesisError, Height,
    IdElements, MAX_ACCOUNTS, MAX_OPERATOR_KEYS, MemberIdentity, Operation, RuleActivationError,
    genesis::{check_currencies, check_operators, check_range, check_timing},
    input::{find_member_by_bic, find_member_by_clearing_id},
};

/// The most accounts before the first block of version 4.
const MAX_LEGACY_ACCOUNTS: u64 = 2048;
/// The highest limit on one member's open payments.
const MAX_OPEN_PAYMENT_LIMIT: u64 = 1 << 20;
/// The longest key history. A key's index fits in a `u16`.
const MAX_KEYS: u64 = 4096;
/// The longest name, BIC or clearing id: 140 characters of 4 bytes.
pub(super) const MAX_NAME_BYTES: u64 = 560;
/// The most bytes of the configuration and the balances after a new account, name or currency.
const MAX_STATE_BYTES: usize = 6 << 20;
/// The most bytes of the configuration after a new client key. Clients read 8 MiB, and the rest
/// covers the operator keys, two committees and the revocations, which are never refused.
pub(super) const MAX_CONFIGURATION_BYTES: usize = 13 << 19;

/// What an operation's effect depends on, besides the configuration.
pub struct OperationContext<'a> {
    /// The network id.
    pub network_id: Digest,
    /// The height of the executing block.
    pub height: Height,
    /// The digest of the executing block.
    pub block_digest: Digest,
    /// The version of the executing block.
    pub block_version: BlockVersion,
    /// The time of the executing block.
    pub time_ms: u64,
    /// The debtor of the operation's bundle, whose authority the caller has checked.
    pub debtor: AccountId,
    /// Returns whether an existing account has a balance or an open payment.
    pub has_balance: &'a dyn Fn(AccountId) -> bool,
}

/// The reason for the outcome [`InvalidOperation`](crate::Outcome::InvalidOperation).
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum OperationError {
    #[error("member {0} does not exist or is removed")]
    UnknownMember(AccountId),
    #[error(
        "member {0} has a balance or open payments; suspend it and defund every currency first"
    )]
    NonzeroBalance(AccountId),
    #[error("{identifier:?} already names member {member}, and never changes its meaning")]
    IdentifierInUse { identifier: String, member: AccountId },
    #[error("the key {0} is in use or revoked; generate a new one")]
    KeyInUse(PublicKey),
    #[error("{0} is not a valid Ed25519 public key")]
    InvalidKey(PublicKey),
    #[error("an encryption key is given for {0}, which the operation does not add")]
    UnrelatedEncryptionKey(PublicKey),
    #[error("the new key's proof of possession is invalid")]
    InvalidPossession,
    #[error("the member has had {MAX_SELF_ROTATED_KEYS} keys; only the operators can replace it")]
    TooManyRotations,
    #[error("member {0} has an id element for each of these message types, and it never changes")]
    AlreadyRegistered(AccountId),
    #[error("the removed account of member {0} keeps its id elements; omit --id-element")]
    ReopenedAccount(AccountId),
    #[error("{0} is not a current operator key")]
    UnknownOperatorKey(PublicKey),
    #[error("it would require {0} of {0} operator keys, so that none is spare")]
    NoSpareOperatorKey(u8),
    #[error(
        "the configuration would need {size_bytes} bytes; the limit is {max_bytes}, so that \
         clients and new validators can read it"
    )]
    TooLarge { size_bytes: usize, max_bytes: usize },
    #[error(
        "that business day has ended, or would end before now or before it starts; choose a later end"
    )]
    PastCutover { first_date: u32 },
    #[error("the directory would have two entries for {0:?} on one date")]
    OverlappingPeriods(String),
    #[error("the payment limits of {0:?} need distinct, listed currencies, and no negative amount")]
    InvalidPaymentLimits(String),
    #[error(transparent)]
    InvalidValue(#[from] GenesisError),
    #[error(transparent)]
    Committee(#[from] CommitteeError),
    #[error(transparent)]
    Rules(#[from] RuleActivationError),
    #[error("the active rules have no operation with the code {0}")]
    UnknownOperation(u8),
}

type Result<T = ()> = std::result::Result<T, OperationError>;

impl Configuration {
    /// Returns the configuration after `operation`.
    pub fn apply_operation(
        &self,
        operation: &Operation,
        context: &OperationContext,
    ) -> Result<Self> {
        let member_change = self.check_member_operation(operation, context)?;
        let mut next = Self { height: context.height, ..self.clone() };
        if let Some(change) = member_change {
            next.apply_member_change(change, context);
            return Ok(next);
        }
        match operation.get_base() {
            Operation::RotateKey { .. }
            | Operation::RegisterIdElements(_)
            | Operation::Extension { .. } => unreachable!("any member may send these"),
            Operation::ReplaceKey { member, key } => next.replace_key(*member, *key)?,
            Operation::AddMember { identity, key } => _ = next.add_member(identity, *key)?,
            Operation::AddRegisteredMember { identity, key, id_element } => {
                // The account may have a registration of an earlier release, which is not visible here.
                if let Some(member) = self.find_reopened_account(identity) {
                    return Err(OperationError::ReopenedAccount(member));
                }
                next.add_member(identity, *key)?.id_elements =
                    IdElements::from_fn(|_| Some(*id_element));
            }
            Operation::RenameMember { member, identity } => {
                next.rename_member(*member, identity)?
            }
            Operation::ChangeNames { member, name, bic, clearing_id } => {
                let identity = next.get_open_account(*member)?.merge_names(name, bic, clearing_id);
                next.rename_member(*member, &identity)?
            }
            &Operation::SetStatus { member, status } => {
                if status == AccountStatus::Removed {
                    next.replace_key(member, None)?;
                    // Otherwise the bank that reopens the account would read all payloads.
                    next.supervisor.take_if(|supervisor| *supervisor == member);
                    next.get_open_account(member)?.administrators = None;
                    if (context.has_balance)(member) {
                        return Err(OperationError::NonzeroBalance(member));
                    }
                }
                next.get_open_account(member)?.status = status;
            }
            &Operation::SetRateLimit { member, max_transfers_per_second: limit } => {
                check_range("the rate limit", limit.unwrap_or(1).into(), 1, u32::MAX.into())?;
                next.get_open_account(member)?.max_transfers_per_second = limit;
            }
            Operation::AddCurrency(currency) => {
                next.currencies.push(*currency);
                check_currencies(&next.currencies)?;
            }
            Operation::ChangeOperators { added, revoked, threshold } => {
                next.operator_threshold = threshold.unwrap_or(next.operator_threshold);
                next.change_operator_keys(added, revoked)?;
            }
            Operation::ChangeOperatorsWithSpareKey { added, revoked, threshold } => {
                next.operator_threshold = threshold.unwrap_or(next.operator_threshold);
                next.change_operator_keys(added, revoked)?;
                let [old, new] = [self, &next]
                    .map(|it| (it.operator_keys.iter_current().count(), it.operator_threshold));
                if new != old && new.0 == usize::from(new.1) {
                    return Err(OperationError::NoSpareOperatorKey(new.1));
                }
            }
            &Operation::SetSupervisor { member } => {
                member.map(|member| next.get_open_account(member)).transpose()?;
                next.supervisor = member;
            }
            Operation::PlanCommittee(change) => {
                for validator_info in
                    change.validators.iter().flat_map(|(_, validator_info)| validator_info)
                {
                    next.create_key_record(validator_info.validator_key)?;
                }
                next.committee = self.committee.plan_change(change, context.height)?;
                if context.block_version >= BlockVersion::V3 {
                    next.committee.check_kept_quorum()?;
                }
                if context.block_version >= BlockVersion::V4 {
                    next.committee.check_replacement_count()?;
                }
            }
            Operation::ActivateCommittee(activation) => {
                // The plan may be from an earlier version.
                if context.block_version >= BlockVersion::V4 {
                    self.committee.check_replacement_count()?;
                }
                let boundary = BlockId { round: context.height, digest: context.block_digest };
                next.committee =
                    self.committee.activate_plan(&context.network_id, activation, boundary)?;
            }
            Operation::SetValidatorAddresses { validator_key, addresses } => {
                next.committee =
                    self.committee.set_addresses(*validator_key, addresses, context.height)?;
                if context.block_version >= BlockVersion::V3 {
                    next.committee.check_unused_addresses(*validator_key, addresses)?;
                } else {
                    next.committee.plan = None;
                }
            }
            Operation::ActivateRules(activation) => {
                let validator_set = &self.committee.epoch.validator_set;
                activation.check_readiness(
                    &context.network_id,
                    self.rule_version,
                    validator_set,
                )?;
                next.rule_version = activation.rule_version;
            }
            &Operation::SetTiming(timing) => {
                check_timing(timing)?;
                next.timing = Some(timing);
            }
            Operation::ResetLedgerTime => {}
            nested @ Operation::WithEncryptionKeys { .. } => {
                next = self.apply_operation(nested, context)?;
            }
            Operation::AddMembers(members) => next.add_members(members)?,
            Operation::SetAdministrators { member, administrators } => {
                administrators.iter().try_for_each(|x| self.check_administrators(x))?;
                next.get_open_account(*member)?.administrators.clone_from(administrators);
            }
            &Operation::SetOpenPaymentLimit { member, limit } => {
                check_range("the limit", limit.unwrap_or(0).into(), 0, MAX_OPEN_PAYMENT_LIMIT)?;
                next.get_open_account(member)?.open_payment_limit = limit;
            }
            &Operation::SetCutover(cutover) => next.set_cutover(cutover, context.time_ms)?,
            Operation::ChangeDirectory { added, removed } => {
                next.change_directory(added, removed)?
            }
        }
        if let Operation::WithEncryptionKeys { encryption_keys, .. } = operation {
            next.add_encryption_keys(self, encryption_keys)?;
        }
        let max_count = match context.block_version >= BlockVersion::V4 {
            true => MAX_ACCOUNTS as u64,
            false => MAX_LEGACY_ACCOUNTS,
        };
        check_range("the account count", next.members.len() as u64, 1, max_count)?;
        if context.block_version >= BlockVersion::V3 {
            next.check_size(operation)?;
        }
        Ok(next)
    }

    /// Fails if `operation`, whose result this is, has passed the limit for its kind.
    fn check_size(&self, operation: &Operation) -> Result {
        let (balance_count, max_bytes) = match operation.get_base() {
            Operation::AddMember { .. }
            | Operation::AddRegisteredMember { .. }
            | Operation::RenameMember { .. }
            | Operation::ChangeNames { .. }
            | Operation::AddMembers(_)
            | Operation::SetCutover(_)
            | Operation::AddCurrency(_) => {
                (self.members.len() * self.currencies.len(), MAX_STATE_BYTES)
            }
            Operation::ChangeDirectory { added, .. } if !added.is_empty() => {
                (self.members.len() * self.currencies.len(), MAX_STATE_BYTES)
            }
            Operation::ReplaceKey { key: Some(_), .. }
            | Operation::SetAdministrators { administrators: Some(_), .. }
            | Operation::SetOpenPaymentLimit { limit: Some(_), .. } => (0, MAX_CONFIGURATION_BYTES),
            _ => return Ok(()),
        };
        check_size_bytes(self.count_encoded_bytes() + size_of::<i64>() * balance_count, max_bytes)
    }

    fn get_open_account(&mut self, member: AccountId) -> Result<&mut Account> {
        (self.members.get_mut(usize::from(member)))
            .filter(|account| account.status != AccountStatus::Removed)
            .ok_or(OperationError::UnknownMember(member))
    }

    /// A key is never used twice. Otherwise bundles that a thief signed could become valid again.
    pub(super) fn create_key_record(&self, key: PublicKey) -> Result<KeyRecord> {
        VerifyingKey::new(&key).map_err(|_| OperationError::InvalidKey(key))?;
        match self.find_key(&key) {
            Some(_) => Err(OperationError::KeyInUse(key)),
            None => Ok(KeyRecord { key, added_height: self.height, revoked_height: None }),
        }
    }

    fn check_administrators(&self, Administrators { keys, threshold }: &Administrators) -> Result {
        let key_count = keys.len() as u64;
        check_range("the number of administration keys", key_count, 1, MAX_OPERATOR_KEYS as u64)?;
        check_range("the administration threshold", (*threshold).into(), 1, key_count)?;
        for (index, key) in keys.iter().enumerate() {
            self.create_key_record(*key)?;
            if keys[..index].contains(key) {
                return Err(OperationError::KeyInUse(*key));
            }
        }
        Ok(())
    }

    fn replace_key(&mut self, member: AccountId, key: Option<PublicKey>) -> Result {
        let record = key.map(|key| self.create_key_record(key)).transpose()?;
        let height = self.height;
        let keys = &mut self.get_open_account(member)?.keys;
        keys.replace_key(height, record);
        Ok(check_range("the number of keys", keys.0.len() as u64, 1, MAX_KEYS)?)
    }

    fn change_operator_keys(&mut self, added: &[PublicKey], revoked: &[PublicKey]) -> Result {
        for key in revoked {
            let record = (self.operator_keys.0.iter_mut())
                .find(|record| record.key == *key && record.revoked_height.is_none());
            record.ok_or(OperationError::UnknownOperatorKey(*key))?.revoked_height =
                Some(self.height);
        }
        let record_count = self.operator_keys.0.len() + added.len();
        check_range("the number of keys", record_count as u64, 1, MAX_KEYS)?;
        for key in added {
            let record = self.create_key_record(*key)?;
            self.operator_keys.0.push(record);
        }
        Ok(check_operators(self.operator_keys.iter_current().count(), self.operator_threshold)?)
    }

    /// Returns the removed account that [`Operation::AddMember`] gives to `identity`. Any shared
    /// identifier suffices, so the operators must check that it is the same bank.
    pub fn find_reopened_account(&self, identity: &MemberIdentity) -> Option<AccountId> {
        (identity.bic.iter().chain(&identity.clearing_id))
            .filter_map(|identifier| self.resolve_identifier(identifier))
            .find(|member| self.members[usize::from(*member)].status == AccountStatus::Removed)
    }

    fn add_member(&mut self, identity: &MemberIdentity, key: PublicKey) -> Result<&mut Account> {
        let removed = self.find_reopened_account(identity);
        let member = removed.unwrap_or(AccountId(self.members.len() as u16));
        if removed.is_none() {
            self.push_account(Account::new(identity.name.clone()));
        }
        self.members[usize::from(member)].status = AccountStatus::Active;
        self.rename_member(member, identity)?;
        self.replace_key(member, Some(key))?;
        self.get_open_account(member)
    }

    /// An identifier never moves to another account.
    fn rename_member(&mut self, member: AccountId, identity: &MemberIdentity) -> Result {
        let MemberIdentity { name, bic, clearing_id } = identity.clone();
        check_name_lengths(identity)?;
        for identifier in bic.iter().chain(&clearing_id) {
            if let Some(member) = self.resolve_identifier(identifier).filter(|id| *id != member) {
                let identifier = identifier.clone();
                return Err(OperationError::IdentifierInUse { identifier, member });
            }
        }
        let account = self.get_open_account(member)?;
        account.name = name;
        replace_identifier(&mut account.bic, &mut account.former_bics, bic);
        replace_identifier(&mut account.clearing_id, &mut account.former_clearing_ids, clearing_id);
        self.caches = Default::default();
        Ok(())
    }

    pub(super) fn resolve_identifier(&self, text: &str) -> Option<AccountId> {
        find_member_by_clearing_id(self, text).or_else(|| find_member_by_bic(self, text)).or_else(
            || {
                let id = AccountId(text.parse().ok()?);
                (self.get_account(id).is_some() && id.to_string() == text).then_some(id)
            },
        )
    }
}

impl Account {
    /// Returns the account's names after an [`Operation::ChangeNames`] with these fields.
    pub fn merge_names(
        &self,
        name: &Option<String>,
        bic: &Option<String>,
        clearing_id: &Option<String>,
    ) -> MemberIdentity {
        MemberIdentity {
            name: name.as_ref().unwrap_or(&self.name).clone(),
            bic: bic.clone().or_else(|| self.bic.clone()),
            clearing_id: clearing_id.clone().or_else(|| self.clearing_id.clone()),
        }
    }
}

pub(super) fn check_size_bytes(size_bytes: usize, max_bytes: usize) -> Result {
    let error = OperationError::TooLarge { size_bytes, max_bytes };
    (size_bytes <= max_bytes).then_some(()).ok_or(error)
}

pub(super) fn check_name_lengths(
    MemberIdentity { name, bic, clearing_id }: &MemberIdentity,
) -> Result {
    check_range("the name's length", name.len() as u64, 1, MAX_NAME_BYTES)?;
    for identifier in bic.iter().chain(clearing_id) {
        check_range("an identifier's length", identifier.len() as u64, 1, MAX_NAME_BYTES)?;
    }
    Ok(())
}

fn replace_identifier(current: &mut Option<String>, former: &mut Vec<String>, new: Option<String>) {
    former.extend(std::mem::replace(current, new));
    former.retain(|identifier| Some(identifier) != current.as_ref());
}
