//! The genesis file: the members, their keys, the fault bounds and the currencies.

use borsh::{BorshDeserialize, BorshSerialize};
use pelham_crypto::{
    CryptoError, Digest, hash_value,
    ring::{PossessionProof, RingPublicKey},
    signature::{PublicKey, VerifyingKey},
    threshold::{Certificate, CommitteeKey, ShareKey},
};
use serde::{Deserialize, Serialize};

use crate::{
    Bundle, Currency, CurrencyCode, EncryptionKeys, FIRST_RULE_VERSION, IdElement,
    MAX_OPERATOR_KEYS, MemberSet, RULE_VERSION_5, RuleVersion, Timing, ValidatorIndex,
    ValidatorIndexes,
};

/// Everything that the members agree on before the first round.
///
/// The network id is the hash of all fields except `excludes_old_releases`, and the addresses and
/// the timing, which may change later without creating another ledger.
#[derive(Clone, Debug, PartialEq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Genesis {
    /// [`Genesis::FORMAT_VERSION`], 2 if release 0.7.0 planned the network, or 1 if an earlier one did.
    /// It selects the [first rule version](Genesis::get_rule_version).
    pub format_version: u32,
    /// The network's display name.
    pub name: String,
    /// Whether one dealer generated all keys. Such a network is for development only.
    pub is_development: bool,
    /// f: the number of Byzantine validators that the network tolerates.
    pub byzantine_count: u16,
    /// k: the number of further validators that may be silenced at a time.
    pub silenced_count: u16,
    /// The largest total [`Bundle::get_weight`] of one batch.
    pub max_batch_weight: u32,
    /// The pace of the protocol.
    #[borsh(skip)]
    pub timing: Timing,
    /// The currencies, in the order that balances use.
    pub currencies: Vec<Currency>,
    /// The settlement operator's first key.
    pub operator_key: PublicKey,
    /// The key that verifies certificates.
    pub committee_key: CommitteeKey,
    /// The committee's signature on [`Genesis::hash_members`]. It seeds the election.
    pub election_seed: Certificate,
    /// The members, by index.
    pub members: Vec<Member>,
    /// The operator's other keys.
    #[serde(default, skip_serializing_if = "OperatorPolicy::is_single_key")]
    pub operator_policy: OperatorPolicy,
    /// Whether no release before 0.4.0 has used the network. Those refuse a file with this field.
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub excludes_old_releases: bool,
    /// The element that each of `members` has registered for both credit transfer types. Version 1
    /// has none.
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub id_element: Option<IdElement>,
    /// The separate encryption keys of members and operators. Version 1 has none.
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "EncryptionKeys::is_empty")]
    pub encryption_keys: EncryptionKeys,
}

/// Which operator keys must approve funding and changes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OperatorPolicy {
    /// The keys besides [`Genesis::operator_key`].
    pub other_keys: Vec<PublicKey>,
    /// The number of keys that must approve.
    pub threshold: u8,
}

/// One bank and its validator.
#[derive(Clone, Debug, PartialEq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Member {
    /// The bank's display name.
    pub name: String,
    /// The bank's BIC, with 8 or 11 characters.
    pub bic: Option<String>,
    /// The bank's clearing-system member id.
    pub clearing_id: Option<String>,
    /// `host:port` on which the validator exchanges frames.
    #[borsh(skip)]
    pub mesh_address: String,
    /// `host:port` on which the validator serves clients and bulk requests.
    #[borsh(skip)]
    pub service_address: String,
    /// The validator's TLS identity, which also signs its vote statements.
    pub validator_key: PublicKey,
    /// The bank's TLS identity as a client, which also signs its bundles.
    pub client_key: PublicKey,
    /// The validator's key in the election ring.
    pub ring_key: RingPublicKey,
    /// Proof of possession of `ring_key`, in the context [`Member::get_possession_context`].
    pub ring_possession: PossessionProof,
    /// The key that verifies the validator's signature shares.
    pub share_key: ShareKey,
}

/// n, f and k, and the thresholds that follow from them.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct FaultBounds {
    /// n: the number of validators.
    pub validator_count: usize,
    /// f: the number of Byzantine validators.
    pub byzantine_count: usize,
    /// k: the number of validators silenced at a time.
    pub silenced_count: usize,
    /// q = floor((n + f) / 2) + 1: any two quorums share an honest validator.
    pub quorum: usize,
}

/// A genesis that cannot be used.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum GenesisError {
    #[error("genesis format_version is {0}, but this program reads versions 1 to 3; upgrade it")]
    UnsupportedVersion(u32),
    #[error(
        "id_element needs format_version 2; on this network, each member runs `pelham register`"
    )]
    UnsupportedIdElement,
    #[error("encryption_keys lists {0}, which is no client or operator key of a version 2 genesis")]
    UnrelatedEncryptionKey(PublicKey),
    #[error("the member count is {0}; it must be between 3 and 256")]
    MemberCount(usize),
    #[error(
        "the quorum {} exceeds n - f - k for n = {}, f = {}, k = {}; lower byzantine_count or \
         silenced_count",
        .0.quorum, .0.validator_count, .0.byzantine_count, .0.silenced_count
    )]
    QuorumUnreachable(FaultBounds),
    #[error("silenced_count is 0; it must be at least 1, because a restarting validator counts")]
    NoSilencedAllowance,
    #[error("{name} is {value}; it must be between {min} and {max}")]
    OutOfRange { name: &'static str, value: u64, min: u64, max: u64 },
    #[error("{kind} {value} occurs more than once; each must be unique")]
    Duplicate { kind: &'static str, value: String },
    #[error("member {0} has an invalid ring_possession proof")]
    InvalidPossession(usize),
    #[error("election_seed is not the committee's signature on this member list")]
    InvalidSeed,
    #[error("genesis contains an invalid key: {0}")]
    InvalidKey(#[from] CryptoError),
}

impl FaultBounds {
    /// Computes the quorum, and refuses bounds under which it could be unreachable.
    pub fn new(
        validator_count: usize,
        byzantine_count: usize,
        silenced_count: usize,
    ) -> Result<Self, GenesisError> {
        if !(3..=MemberSet::CAPACITY).contains(&validator_count) {
            return Err(GenesisError::MemberCount(validator_count));
        }
        if silenced_count == 0 {
            return Err(GenesisError::NoSilencedAllowance);
        }
        let quorum = Self::compute_quorum(validator_count, byzantine_count);
        let bounds = Self { validator_count, byzantine_count, silenced_count, quorum };
        if quorum + byzantine_count + silenced_count > validator_count {
            return Err(GenesisError::QuorumUnreachable(bounds));
        }
        Ok(bounds)
    }

    /// Returns the smallest size at which any two sets of validators share an honest one.
    pub(crate) fn compute_quorum(validator_count: usize, byzantine_count: usize) -> usize {
        (validator_count + byzantine_count) / 2 + 1
    }

    /// Returns the default bounds for n: k = max(1, n / 12) and f = (n - 1 - 2k) / 3.
    pub fn from_validator_count(validator_count: usize) -> Result<Self, GenesisError> {
        let silenced_count = (validator_count / 12).max(1);
        let byzantine_count = validator_count.saturating_sub(1 + 2 * silenced_count) / 3;
        Self::new(validator_count, byzantine_count, silenced_count)
    }

    /// Returns f + 1: any set of this size contains an honest validator.
    pub fn get_weak_quorum(&self) -> usize {
        self.byzantine_count + 1
    }

    /// Returns f + k + 1: any set of this size contains an honest validator that is not impaired.
    pub fn get_unimpaired_quorum(&self) -> usize {
        self.get_weak_quorum() + self.silenced_count
    }

    /// Returns f + k: the number of validators whose loss every payload survives.
    pub fn get_fault_count(&self) -> usize {
        self.byzantine_count + self.silenced_count
    }

    /// Returns q - f - 2k: the number of chunks that reconstruct a new bundle's payloads. A batch
    /// therefore needs only q - k holders, which leaves k spare validators. It is at least 2 where q
    /// holders allow that, because with 1 every validator would store every payload whole.
    pub fn get_data_chunk_count(&self) -> usize {
        let max_count = self.quorum - self.get_fault_count();
        max_count.saturating_sub(self.silenced_count).max(2).min(max_count)
    }

    /// Iterates over all member indexes.
    pub fn iter_members(&self) -> ValidatorIndexes {
        ValidatorIndex::iter_first(self.validator_count)
    }

    /// Returns whether `index` is below the validator count.
    pub fn has_member(&self, index: ValidatorIndex) -> bool {
        usize::from(index) < self.validator_count
    }
}

impl OperatorPolicy {
    /// Returns whether one key acts alone, as in every network of release 0.1.0.
    pub fn is_single_key(&self) -> bool {
        *self == Self::default()
    }
}

impl Default for OperatorPolicy {
    fn default() -> Self {
        Self { other_keys: Vec::new(), threshold: 1 }
    }
}

/// The encoding of a single key is empty, which preserves the network ids of release 0.1.0.
impl BorshSerialize for OperatorPolicy {
    fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
        match self.is_single_key() {
            true => Ok(()),
            false => BorshSerialize::serialize(&(&self.other_keys, self.threshold), writer),
        }
    }
}

impl Member {
    /// Returns the context that binds a ring key's proof of possession to its validator.
    pub fn get_possession_context(validator_key: &PublicKey) -> Digest {
        hash_value("pelham/ring-possession", validator_key)
    }
}

impl Genesis {
    /// The version of a new network. Releases before 0.8.0 refuse it.
    pub const FORMAT_VERSION: u32 = 3;
    /// The default for `max_batch_weight`: about 2,000 transfers of 2 KB. Each flooding author can make
    /// every validator receive this much a round, so it is no larger than peak load needs.
    pub const DEFAULT_MAX_BATCH_WEIGHT: u32 = 4096;

    /// Returns the network id.
    pub fn compute_network_id(&self) -> Digest {
        match self.may_have_legacy_entries() {
            true => hash_value("pelham/genesis", self),
            false => hash_value("pelham/genesis", &(self, self.id_element, &self.encryption_keys)),
        }
    }

    /// Returns whether a release before 0.7.0 may have written entries.
    pub fn may_have_legacy_entries(&self) -> bool {
        self.format_version == 1
    }

    /// Returns the rule version of the network until its first activation.
    pub fn get_rule_version(&self) -> RuleVersion {
        if self.format_version < 3 { FIRST_RULE_VERSION } else { RULE_VERSION_5 }
    }

    /// Makes a new network start with `rule_version`, so that a test can run the rules of 0.7.0.
    ///
    /// # Panics
    /// If no format version selects `rule_version`.
    pub fn set_rule_version(&mut self, rule_version: RuleVersion) {
        self.format_version =
            if rule_version == FIRST_RULE_VERSION { 2 } else { Self::FORMAT_VERSION };
        assert_eq!(self.get_rule_version(), rule_version, "no genesis has this rule_version");
    }

    /// Returns the message that `election_seed` signs.
    pub fn hash_members(members: &[Member]) -> Digest {
        hash_value("pelham/members", members)
    }

    /// Returns the index of `code` in `currencies`, and the currency.
    pub fn find_currency(&self, code: CurrencyCode) -> Option<(usize, Currency)> {
        self.currencies.iter().copied().enumerate().find(|(_, currency)| currency.code == code)
    }

    /// Iterates over the operator's keys.
    pub fn iter_operator_keys(&self) -> impl Iterator<Item = PublicKey> {
        [self.operator_key].into_iter().chain(self.operator_policy.other_keys.iter().copied())
    }

    /// Checks everything but the keys and proofs of the validators, and returns the fault bounds.
    pub fn check_structure(&self) -> Result<FaultBounds, GenesisError> {
        if !(1..=Self::FORMAT_VERSION).contains(&self.format_version) {
            return Err(GenesisError::UnsupportedVersion(self.format_version));
        }
        if self.may_have_legacy_entries() && self.id_element.is_some() {
            return Err(GenesisError::UnsupportedIdElement);
        }
        let (byzantine_count, silenced_count) = (self.byzantine_count, self.silenced_count);
        let members = &self.members;
        let bounds =
            FaultBounds::new(members.len(), byzantine_count.into(), silenced_count.into())?;
        let min_weight = Bundle::MAX_WEIGHT.into();
        check_range("max_batch_weight", self.max_batch_weight.into(), min_weight, 8192)?;
        check_timing(self.timing)?;
        check_currencies(&self.currencies)?;
        check_unique("ring_key", members.iter().map(|member| member.ring_key))?;
        let keys = members.iter().flat_map(|member| [member.validator_key, member.client_key]);
        check_unique("key", keys.chain(self.iter_operator_keys()))?;
        check_operators(self.iter_operator_keys().count(), self.operator_policy.threshold)?;
        for (key, encryption_key) in &self.encryption_keys {
            let mut signing_keys =
                members.iter().map(|member| member.client_key).chain(self.iter_operator_keys());
            if self.may_have_legacy_entries() || !signing_keys.any(|known| known == *key) {
                return Err(GenesisError::UnrelatedEncryptionKey(*key));
            }
            VerifyingKey::new(encryption_key)?;
        }
        // An identifier that equals an index would make `parse_member` ambiguous.
        let indexes = bounds.iter_members().map(|index| index.to_string());
        let identifiers = members.iter().flat_map(list_identifiers).map(str::to_ascii_uppercase);
        check_unique("member index, BIC or clearing_id", identifiers.chain(indexes))?;
        Ok(bounds)
    }
}

fn normalize_identifier(identifier: &str) -> &str {
    match identifier.split_at_checked(8) {
        Some((institution, branch)) if branch.eq_ignore_ascii_case("XXX") => institution,
        _ => identifier,
    }
}

fn list_identifiers(member: &Member) -> impl Iterator<Item = &str> {
    member.bic.iter().chain(&member.clearing_id).map(|text| normalize_identifier(text))
}

pub(crate) fn check_timing(timing: Timing) -> Result<(), GenesisError> {
    check_range("tick_ms", timing.tick_ms, 1, Timing::MAX_TICK_MS)?;
    check_range("round_trip_ms", timing.round_trip_ms, 0, 2000)
}

pub(crate) fn check_currencies(currencies: &[Currency]) -> Result<(), GenesisError> {
    check_range("the currency count", currencies.len() as u64, 1, 256)?;
    for currency in currencies {
        check_range("exponent", currency.exponent.into(), 0, Currency::MAX_EXPONENT.into())?;
    }
    check_unique("currency", currencies.iter().map(|currency| currency.code))
}

pub(crate) fn check_operators(key_count: usize, threshold: u8) -> Result<(), GenesisError> {
    check_range("the number of operator keys", key_count as u64, 1, MAX_OPERATOR_KEYS as u64)?;
    check_range("the operator threshold", threshold.into(), 1, key_count as u64)
}

pub(crate) fn check_range(
    name: &'static str,
    value: u64,
    min: u64,
    max: u64,
) -> Result<(), GenesisError> {
    let is_in_range = (min..=max).contains(&value);
    is_in_range.then_some(()).ok_or(GenesisError::OutOfRange { name, value, min, max })
}

fn check_unique<T: Ord + ToString>(
    kind: &'static str,
    values: impl Iterator<Item = T>,
) -> Result<(), GenesisError> {
    let mut values: Vec<T> = values.collect();
    values.sort_unstable();
    match values.windows(2).find(|pair| pair[0] == pair[1]) {
        Some(pair) => Err(GenesisError::Duplicate { kind, value: pair[0].to_string() }),
        None => Ok(()),
    }
}
