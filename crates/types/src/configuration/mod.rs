//! The members, currencies and keys that are in force. The ledger holds this value, and only an
//! [`Operation`](crate::Operation) changes it.
//!
//! Accounts, currencies and keys are never deleted, so the newest configuration describes every
//! earlier entry too.

mod caches;
mod calendar;
mod certified;
mod changes;
mod directory;
mod encoding;
mod key_history;
mod member_operations;
mod name_index;
mod new_members;
mod parts;

use borsh::{BorshDeserialize, BorshSerialize};
use pelham_crypto::{Digest, hash_value, signature::PublicKey};
use serde::{Deserialize, Serialize};

pub use self::{
    caches::ConfigurationCaches,
    calendar::{Cutover, Turnover, derive_alert_id, derive_day_id},
    certified::CertifiedConfiguration,
    changes::{OperationContext, OperationError},
    directory::{Directory, DirectoryEntry},
    key_history::{KeyHistory, KeyRecord},
    parts::{ConfigurationDelta, ConfigurationParts, MAX_CONFIGURATION_PARTS, PartHash},
};
use crate::{
    AccountId, Administrators, ClientKeys, CommitteeState, Currency, CurrencyCode, EncryptionKeys,
    Entry, Genesis, Height, IdElements, Member, OPERATOR, Outcome, RuleVersion, Timing,
};

/// The accounts' default limits on open payments sum to at most this.
const DEFAULT_OPEN_PAYMENTS: usize = 1 << 22;
/// The highest default limit of one account.
const MAX_DEFAULT_OPEN_PAYMENTS: usize = 1 << 17;

/// The changeable part of a network's definition. `encoding.rs` explains how to add a field.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Configuration {
    /// The network's display name.
    pub network_name: String,
    /// The height of the last change, or 0.
    pub height: Height,
    /// The currencies, in the order that balances use.
    pub currencies: Vec<Currency>,
    /// The members, by account id.
    pub members: Vec<Account>,
    /// The keys of the settlement operator.
    pub operator_keys: KeyHistory,
    /// The number of operator keys that must approve funding or a change.
    pub operator_threshold: u8,
    /// The member to which clients also encrypt every payload.
    pub supervisor: Option<AccountId>,
    /// Replaces the timing of the genesis file. That is not copied here: the network id does not
    /// cover it, so it may differ between validators.
    pub timing: Option<Timing>,
    /// The validators.
    pub committee: CommitteeState,
    /// The rules of the next block, unless that precedes the first block of version 4.
    pub rule_version: RuleVersion,
    /// The separate encryption keys of current and revoked client and operator keys.
    #[serde(default, skip_serializing_if = "EncryptionKeys::is_empty")]
    pub encryption_keys: EncryptionKeys,
    /// The ends of the business days, in the order of their dates. Without any, no day is closed.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub cutovers: Vec<Cutover>,
    /// The indirect participants.
    #[serde(default, skip_serializing_if = "Directory::is_empty")]
    pub directory: Directory,
    /// The height of the last [`ResetLedgerTime`](crate::Operation::ResetLedgerTime) under rule version 5
    /// or later. Approvals sign it, because an earlier one's expiry time counts from a discarded time.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub time_reset_height: Option<Height>,
    /// The first height of the first business day, if the first cut-over was set under rule version 5 or later.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub first_day_height: Option<Height>,
    /// The index of names, and the parts of the encoding.
    #[serde(skip)]
    pub caches: ConfigurationCaches,
}

/// One member bank.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Account {
    /// The display name.
    pub name: String,
    /// The BIC, with 8 or 11 characters.
    pub bic: Option<String>,
    /// The clearing-system member id.
    pub clearing_id: Option<String>,
    /// Replaced BICs. They still name this account, so that a retry of an old file stays a retry.
    pub former_bics: Vec<String>,
    /// Replaced clearing ids, which also still name this account.
    pub former_clearing_ids: Vec<String>,
    /// Which payments the account takes part in.
    pub status: AccountStatus,
    /// The rate above which gateways refuse the member's bundles.
    pub max_transfers_per_second: Option<u32>,
    /// The client keys, of which at most the last is current.
    pub keys: KeyHistory,
    /// The elements from which the ids of its ISO 20022 payments follow. A registration by a release
    /// before 0.7.0 is an entry of the member instead.
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "IdElements::is_empty")]
    pub id_elements: IdElements,
    /// The keys that may loosen its controls. Without them, nobody can.
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub administrators: Option<Administrators>,
    /// Replaces the default of [`Configuration::get_open_payment_limit`].
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub open_payment_limit: Option<u32>,
}

/// Which payments an account takes part in. The operator can fund and defund a suspended account.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum AccountStatus {
    /// It pays and is paid.
    Active,
    /// It cannot pay.
    DebitsSuspended,
    /// It cannot be paid.
    CreditsSuspended,
    /// It can neither pay nor be paid.
    Suspended,
    /// It has no balance and no current key.
    Removed,
}

impl Configuration {
    /// Returns the configuration before the first block.
    pub fn from_genesis(genesis: &Genesis) -> Self {
        let build_account = |member: &Member| Account {
            bic: member.bic.clone(),
            clearing_id: member.clearing_id.clone(),
            keys: KeyHistory::from_genesis_keys([member.client_key]),
            id_elements: IdElements::from_fn(|_| genesis.id_element),
            ..Account::new(member.name.clone())
        };
        Self {
            network_name: genesis.name.clone(),
            height: 0,
            currencies: genesis.currencies.clone(),
            members: genesis.members.iter().map(build_account).collect(),
            operator_keys: KeyHistory::from_genesis_keys(genesis.iter_operator_keys()),
            operator_threshold: genesis.operator_policy.threshold,
            supervisor: None,
            timing: None,
            committee: CommitteeState::from_genesis(genesis),
            rule_version: genesis.get_rule_version(),
            encryption_keys: genesis.encryption_keys.clone(),
            cutovers: Vec::new(),
            directory: Directory::default(),
            time_reset_height: None,
            first_day_height: None,
            caches: ConfigurationCaches::default(),
        }
    }

    /// Returns the digest to which headers commit.
    pub fn compute_digest(&self) -> Digest {
        Self::combine_digests(self.hash_content(), &self.committee)
    }

    /// Returns the hash that stands for the configuration in a proof of only its committee.
    pub fn hash_content(&self) -> Digest {
        hash_value("pelham/configuration-content", self)
    }

    pub(crate) fn combine_digests(content_digest: Digest, committee: &CommitteeState) -> Digest {
        hash_value("pelham/configuration", &(content_digest, committee))
    }

    /// Returns the index of `code` in `currencies`, and the currency.
    pub fn find_currency(&self, code: CurrencyCode) -> Option<(usize, Currency)> {
        self.currencies.iter().copied().enumerate().find(|(_, currency)| currency.code == code)
    }

    /// Returns the account `id`, which may be removed.
    #[inline]
    pub fn get_account(&self, id: AccountId) -> Option<&Account> {
        self.members.get(usize::from(id))
    }

    /// Iterates over all accounts, removed ones included.
    pub fn iter_accounts(&self) -> impl Iterator<Item = (AccountId, &Account)> {
        AccountId::iter_first(self.members.len()).zip(&self.members)
    }

    /// Returns the rejection that the accounts' statuses give a payment.
    #[inline]
    pub fn find_restriction(&self, debtor: AccountId, creditor: AccountId) -> Option<Outcome> {
        use AccountStatus::{CreditsSuspended, DebitsSuspended, Removed, Suspended};
        let get_status = |id| self.get_account(id).map(|account| account.status);
        match (get_status(debtor), get_status(creditor)?) {
            (Some(Suspended | DebitsSuspended), _) => Some(Outcome::DebtorSuspended),
            (Some(_), Suspended | CreditsSuspended) => Some(Outcome::CreditorSuspended),
            (_, Removed) => Some(Outcome::CreditorRemoved),
            _ => None,
        }
    }

    /// Returns the most reserved and queued payments of `debtor`. No debtor can use another's.
    pub fn get_open_payment_limit(&self, debtor: AccountId) -> u32 {
        let default = (DEFAULT_OPEN_PAYMENTS / self.members.len()).min(MAX_DEFAULT_OPEN_PAYMENTS);
        self.get_account(debtor).and_then(|x| x.open_payment_limit).unwrap_or(default as u32)
    }

    /// Returns the keys of a member or of [`OPERATOR`].
    pub fn get_keys(&self, owner: AccountId) -> Option<&KeyHistory> {
        match owner {
            OPERATOR => Some(&self.operator_keys),
            member => Some(&self.get_account(member)?.keys),
        }
    }

    /// Returns whether gateways serve the payload of `entry` to `member`.
    pub fn may_read_payload(&self, member: AccountId, entry: &Entry) -> bool {
        entry.has_party(member) || self.supervisor == Some(member)
    }

    /// Returns whether `key` may act for `owner`.
    pub fn is_current_key(&self, owner: AccountId, key: &PublicKey) -> bool {
        self.get_keys(owner).is_some_and(|keys| keys.is_current(key))
    }

    /// Iterates over every client and operator key, revoked ones included, with its owner.
    pub fn iter_keys(&self) -> impl Iterator<Item = (AccountId, &KeyRecord)> {
        let histories = self.iter_accounts().map(|(id, account)| (id, &account.keys));
        (histories.chain([(OPERATOR, &self.operator_keys)]))
            .flat_map(|(owner, keys)| keys.get_records().iter().map(move |record| (owner, record)))
    }

    /// Returns the account that has or had one of `keys`.
    pub fn find_owner(&self, keys: &ClientKeys) -> Option<AccountId> {
        keys.iter().find_map(|key| Some(self.find_key(&key.get_public_key())?.0))
    }

    /// Returns the currency `code`, which this configuration may be too old to list.
    pub fn find_display_currency(&self, code: CurrencyCode) -> Currency {
        let listed = self.find_currency(code).map(|(_, currency)| currency);
        listed.or_else(|| Currency::from_iso_4217(code)).unwrap_or(Currency { code, exponent: 0 })
    }

    /// Returns the owner and the record of a current or revoked `key`.
    pub fn find_key(&self, key: &PublicKey) -> Option<(AccountId, &KeyRecord)> {
        self.iter_keys().find(|(_, record)| record.key == *key)
    }
}

impl Account {
    fn new(name: String) -> Self {
        Self {
            name,
            bic: None,
            clearing_id: None,
            former_bics: Vec::new(),
            former_clearing_ids: Vec::new(),
            status: AccountStatus::Active,
            max_transfers_per_second: None,
            keys: KeyHistory::default(),
            id_elements: IdElements::default(),
            administrators: None,
            open_payment_limit: None,
        }
    }

    /// Iterates over the current BIC and the former ones.
    pub fn iter_bics(&self) -> impl Iterator<Item = &String> {
        self.bic.iter().chain(&self.former_bics)
    }

    /// Iterates over the current clearing id and the former ones.
    pub fn iter_clearing_ids(&self) -> impl Iterator<Item = &String> {
        self.clearing_id.iter().chain(&self.former_clearing_ids)
    }
}

impl AccountStatus {
    /// Returns the name that JSON uses.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Active => "active",
            Self::DebitsSuspended => "debits_suspended",
            Self::CreditsSuspended => "credits_suspended",
            Self::Suspended => "suspended",
            Self::Removed => "removed",
        }
    }
}
