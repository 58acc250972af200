//! The validators of an epoch, and the rules for changing them.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use pelham_crypto::{
    ring::{PossessionProof, RingPublicKey, RingSecretKey},
    signature::{PublicKey, SigningKey, VerifyingKey},
};
use rand::CryptoRng;
use serde::{Deserialize, Serialize};

use super::CommitteeError;
use crate::{FaultBounds, Genesis, Member, MemberSet, ValidatorIndex};

/// The longest name or address of a validator.
const MAX_TEXT_BYTES: usize = 560;

/// Where a validator listens.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ValidatorAddresses {
    /// `host:port` on which the validator exchanges frames.
    pub mesh_address: String,
    /// `host:port` on which the validator serves clients and bulk requests.
    pub service_address: String,
}

/// The validator that holds one index of the committee.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ValidatorInfo {
    /// The display name.
    pub name: String,
    /// `None` stands for the addresses of this index in the genesis file, which no digest covers.
    pub addresses: Option<ValidatorAddresses>,
    /// The TLS identity, which also signs vote statements.
    pub validator_key: PublicKey,
    /// The key in the election ring.
    pub ring_key: RingPublicKey,
    /// Proof of possession of `ring_key`, in the context [`Member::get_possession_context`].
    pub ring_possession: PossessionProof,
}

/// The validators of an epoch and its fault bounds.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ValidatorSet {
    /// By validator index. Indexes never shift, so a removed validator leaves its index vacant.
    #[borsh(deserialize_with = "crate::wire::read_list::<{ MemberSet::CAPACITY }, _>")]
    #[serde(rename = "seats")]
    pub validators: Vec<Option<ValidatorInfo>>,
    /// f.
    pub byzantine_count: u16,
    /// k.
    pub silenced_count: u16,
    /// q.
    pub quorum: u16,
}

/// The difference between the current validator set and the next.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ValidatorSetChange {
    /// The number of the epoch that the change creates.
    pub epoch_number: u32,
    /// The changed indexes in ascending order, each with its new validator or `None` to vacate it.
    /// The box keeps a decoded `None` small: a batch can hold many of these lists.
    #[serde(rename = "seats")]
    pub validators: Vec<(ValidatorIndex, Option<Box<ValidatorInfo>>)>,
    /// The new f.
    pub byzantine_count: u16,
    /// The new k.
    pub silenced_count: u16,
}

impl ValidatorInfo {
    /// Returns the record of the validator with the secret keys `identity` and `ring`.
    pub fn new(
        name: String,
        addresses: Option<ValidatorAddresses>,
        (identity, ring): (&SigningKey, &RingSecretKey),
        rng: &mut impl CryptoRng,
    ) -> Self {
        let validator_key = identity.get_public_key();
        let context = Member::get_possession_context(&validator_key);
        let ring_possession = ring.prove_possession(&context, rng);
        Self { name, addresses, validator_key, ring_key: ring.get_public_key(), ring_possession }
    }

    /// Verifies `ring_possession`.
    pub fn verify_possession(&self) -> bool {
        let context = Member::get_possession_context(&self.validator_key);
        self.ring_key.verify_possession(&context, &self.ring_possession)
    }

    /// Checks the name, the addresses and the keys of the validator for index `index`.
    pub fn check_fields(&self, index: ValidatorIndex) -> Result<(), CommitteeError> {
        let is_valid_text = |text: &str| {
            (1..=MAX_TEXT_BYTES).contains(&text.len()) && !text.contains(char::is_control)
        };
        let is_valid_address = |address: &str| {
            let port = address.rsplit_once(':').and_then(|(_, port)| port.parse::<u16>().ok());
            is_valid_text(address) && port.is_some()
        };
        let is_valid = is_valid_text(&self.name)
            && self.addresses.as_ref().is_none_or(|addresses| {
                is_valid_address(&addresses.mesh_address)
                    && is_valid_address(&addresses.service_address)
            })
            && VerifyingKey::new(&self.validator_key).is_ok()
            && self.verify_possession();
        is_valid.then_some(()).ok_or(CommitteeError::InvalidValidator(index))
    }
}

impl ValidatorSet {
    pub(super) fn from_genesis(genesis: &Genesis) -> Self {
        let build_info = |member: &Member| {
            let Member { validator_key, ring_key, ring_possession, .. } = *member;
            let name = member.name.clone();
            Some(ValidatorInfo { name, addresses: None, validator_key, ring_key, ring_possession })
        };
        let Genesis { byzantine_count, silenced_count, ref members, .. } = *genesis;
        let quorum = FaultBounds::compute_quorum(members.len(), byzantine_count.into()) as u16;
        let validators = members.iter().map(build_info).collect();
        Self { validators, byzantine_count, silenced_count, quorum }
    }

    /// Returns the validator at `index`, unless that index is vacant or does not exist.
    pub fn get_validator(&self, index: ValidatorIndex) -> Option<&ValidatorInfo> {
        self.validators.get(usize::from(index))?.as_ref()
    }

    /// Iterates over the validators, and skips vacant indexes.
    pub fn iter_validators(&self) -> impl Iterator<Item = (ValidatorIndex, &ValidatorInfo)> {
        ValidatorIndex::enumerate(&self.validators)
            .filter_map(|(index, validator_info)| Some((index, validator_info.as_ref()?)))
    }

    /// Returns the bounds. Their `validator_count` includes vacant indexes, which never respond.
    pub fn get_bounds(&self) -> FaultBounds {
        FaultBounds {
            validator_count: self.validators.len(),
            byzantine_count: self.byzantine_count.into(),
            silenced_count: self.silenced_count.into(),
            quorum: self.quorum.into(),
        }
    }

    /// Returns the indexes whose `validator_key` is not the same in `other`.
    pub fn list_changed_indexes(&self, other: &Self) -> MemberSet {
        let get_key = |validator_set: &Self, index| {
            validator_set.get_validator(index).map(|validator_info| validator_info.validator_key)
        };
        let indexes = ValidatorIndex::iter_first(self.validators.len().max(other.validators.len()));
        indexes.filter(|index| get_key(self, *index) != get_key(other, *index)).collect()
    }

    /// Returns the set after `change`, in a network whose genesis has the bounds `original`.
    pub(super) fn apply_change(
        &self,
        change: &ValidatorSetChange,
        original: FaultBounds,
    ) -> Result<Self, CommitteeError> {
        let ValidatorSetChange { byzantine_count, silenced_count, .. } = *change;
        let mut next = Self { byzantine_count, silenced_count, ..self.clone() };
        if !change.validators.is_sorted_by(|left, right| left.0 < right.0) {
            return Err(CommitteeError::UnsortedIndexes);
        }
        // Clients and chunk holders take f from the genesis when they require f + 1 matching
        // answers.
        if usize::from(byzantine_count) > original.byzantine_count {
            return Err(CommitteeError::ByzantineCountAboveGenesis(original.byzantine_count));
        }
        for (index, validator_info) in &change.validators {
            self.check_validator_change(*index, validator_info.as_deref(), original)?;
            if usize::from(*index) == next.validators.len()
                && next.validators.len() < MemberSet::CAPACITY
            {
                next.validators.push(None);
            }
            let index_count = next.validators.len();
            let slot = next.validators.get_mut(usize::from(*index));
            *slot.ok_or(CommitteeError::IndexOutOfRange { index: *index, index_count })? =
                validator_info.as_deref().cloned();
        }
        while next.validators.len() > original.validator_count
            && next.validators.last() == Some(&None)
        {
            next.validators.pop();
        }
        let mut keys = BTreeSet::new();
        for (index, validator_info) in next.iter_validators() {
            if !keys.insert(validator_info.validator_key.0)
                || !keys.insert(validator_info.ring_key.0)
            {
                return Err(CommitteeError::ReusedKey(index));
            }
        }
        next.quorum = next.choose_quorum(original)?;
        next.check_holders(self, original)?;
        Ok(next)
    }

    fn check_validator_change(
        &self,
        index: ValidatorIndex,
        validator_info: Option<&ValidatorInfo>,
        original: FaultBounds,
    ) -> Result<(), CommitteeError> {
        let Some(validator_info) = validator_info else {
            return self.get_validator(index).map(|_| ()).ok_or(CommitteeError::VacantIndex(index));
        };
        let has_addresses =
            validator_info.addresses.is_some() || usize::from(index) < original.validator_count;
        validator_info.check_fields(index)?;
        if !has_addresses {
            return Err(CommitteeError::InvalidValidator(index));
        }
        let is_reused = self.iter_validators().any(|(_, current)| {
            current.validator_key == validator_info.validator_key
                || current.ring_key == validator_info.ring_key
        });
        if is_reused { Err(CommitteeError::ReusedKey(index)) } else { Ok(()) }
    }

    /// Returns the smallest safe quorum that omits no more validators than that of the genesis.
    /// The erasure code never changes, and only that many chunks of a payload may be missing.
    fn choose_quorum(&self, original: FaultBounds) -> Result<u16, CommitteeError> {
        let mut bounds = self.get_bounds();
        let count = self.iter_validators().count();
        bounds.validator_count = count;
        bounds.quorum = FaultBounds::compute_quorum(count, bounds.byzantine_count)
            .max(count.saturating_sub(original.validator_count - original.quorum));
        let is_reachable = bounds.quorum + bounds.byzantine_count + bounds.silenced_count <= count;
        if !is_reachable || bounds.silenced_count == 0 {
            return Err(CommitteeError::QuorumUnreachable(bounds));
        }
        Ok(bounds.quorum as u16)
    }

    /// Checks that every payload keeps enough honest, reachable holders. The holders are the
    /// validators at the indexes of the genesis.
    fn check_holders(&self, previous: &Self, original: FaultBounds) -> Result<(), CommitteeError> {
        let vacant_count =
            original.iter_members().filter(|index| self.get_validator(*index).is_none()).count();
        let fault_count = usize::from(self.byzantine_count) + usize::from(self.silenced_count);
        let max_count = original.byzantine_count + original.silenced_count;
        if vacant_count + fault_count > max_count {
            return Err(CommitteeError::TooFewHolders { vacant_count, fault_count, max_count });
        }
        let count = self.count_replacements(previous, original);
        if count > self.silenced_count.into() {
            let silenced_count = self.silenced_count;
            return Err(CommitteeError::TooManyReplacements { count, silenced_count });
        }
        Ok(())
    }

    /// Returns the number of indexes of the genesis whose validator is not that of `previous`.
    pub(super) fn count_replacements(&self, previous: &Self, original: FaultBounds) -> usize {
        let changed = self.list_changed_indexes(previous);
        let holders = original.iter_members().filter(|index| self.get_validator(*index).is_some());
        holders.filter(|index| changed.contains(*index)).count()
    }
}
