//! The committee of validators, which changes from epoch to epoch under one threshold key.
//!
//! A change takes two operations on the ledger. The first *plans* a [`ValidatorSet`], which permits
//! the current validators to reshare the key to it. The second presents the resulting
//! [`Activation`]. The block that executes it is the *boundary*: the last block of the old epoch.

mod proof;
mod validator_set;

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use pelham_crypto::{
    Digest, hash_value,
    signature::{PublicKey, Signature, VerifyingKey},
    threshold::{Certificate, Committee, CommitteeKey, ShareKey},
};
use serde::{Deserialize, Serialize};

pub use self::{
    proof::CommitteeProof,
    validator_set::{ValidatorAddresses, ValidatorInfo, ValidatorSet, ValidatorSetChange},
};
use crate::{BlockId, FaultBounds, Genesis, Height, MemberSet, ValidatorIndex};

/// One committee and its public keys.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Epoch {
    /// The validators.
    #[serde(rename = "roster")]
    pub validator_set: ValidatorSet,
    /// The key of each index's share. Nobody holds the share of a vacant index.
    pub share_keys: Vec<ShareKey>,
    /// The committee's signature on the validator set. It seeds the election.
    pub election_seed: Certificate,
    /// The last block of each earlier epoch.
    pub boundaries: Vec<BlockId>,
}

/// A validator set to which the operators have permitted a resharing.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Plan {
    /// The height of the operation.
    pub height: Height,
    /// The validators of the next epoch.
    #[serde(rename = "roster")]
    pub validator_set: ValidatorSet,
}

/// The public result of a resharing.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Activation {
    /// The number of the epoch that it starts.
    pub epoch_number: u32,
    /// See [`Epoch::share_keys`].
    pub share_keys: Vec<ShareKey>,
    /// See [`Epoch::election_seed`].
    pub election_seed: Certificate,
    /// Signatures on [`Plan::get_confirmation_message`], in ascending order of at least q planned
    /// validators. Each states that the share keys are consistent, and that its share is on disk.
    pub confirmations: Vec<(ValidatorIndex, Signature)>,
}

/// The committee's part of the ledger's state.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CommitteeState {
    /// The genesis file's `committee_key`.
    pub key: CommitteeKey,
    /// The bounds of epoch 0.
    pub genesis_bounds: FaultBounds,
    /// The epoch of the next block.
    pub epoch: Arc<Epoch>,
    /// The latest plan, until it is activated.
    pub plan: Option<Arc<Plan>>,
}

/// A committee change that the ledger refuses.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum CommitteeError {
    #[error("the change is for epoch {found}, but the next epoch is {expected}")]
    WrongEpoch { found: u32, expected: u32 },
    #[error("the changed validators must have distinct, ascending indexes")]
    UnsortedIndexes,
    #[error(
        "index {index} is out of range; the next new index is {index_count}, and the last is 255"
    )]
    IndexOutOfRange { index: ValidatorIndex, index_count: usize },
    #[error("no validator has the key {0}")]
    UnknownValidator(PublicKey),
    #[error("index {0} has no validator")]
    VacantIndex(ValidatorIndex),
    #[error("the validator for index {0} has an invalid name, address, key or proof of possession")]
    InvalidValidator(ValidatorIndex),
    #[error("a key of the validator for index {0} is already in use; generate new keys")]
    ReusedKey(ValidatorIndex),
    #[error(
        "n = {}, f = {}, k = {} and q = {} violate q <= n - f - k or k >= 1; lower f or k",
        .0.validator_count, .0.byzantine_count, .0.silenced_count, .0.quorum
    )]
    QuorumUnreachable(FaultBounds),
    #[error(
        "payloads would have too few holders: f + k = {fault_count}, plus {vacant_count} vacant \
         indexes of the genesis, exceeds the f + k = {max_count} of the genesis; lower f or k, or \
         replace the validator instead"
    )]
    TooFewHolders { vacant_count: usize, fault_count: usize, max_count: usize },
    #[error(
        "{count} indexes of the genesis would get new validators, which lack their chunks at \
         first; change at most k = {silenced_count} at a time"
    )]
    TooManyReplacements { count: usize, silenced_count: u16 },
    #[error(
        "only {kept_count} of the planned validators keep their keys, but q = {quorum}, and a new one \
         does not vote until it has loaded the ledger; add fewer at a time"
    )]
    TooFewKeptValidators { kept_count: usize, quorum: u16 },
    #[error("f cannot exceed {0}, its value in the genesis")]
    ByzantineCountAboveGenesis(usize),
    #[error("the address is already that of the validator for index {0}")]
    OccupiedAddress(ValidatorIndex),
    #[error("no committee change is planned")]
    NoPlan,
    #[error("the activation lacks q valid confirmations of the current plan, or a valid seed")]
    InvalidActivation,
}

impl Epoch {
    /// Returns epoch 0.
    pub fn from_genesis(genesis: &Genesis) -> Self {
        Self {
            validator_set: ValidatorSet::from_genesis(genesis),
            share_keys: genesis.members.iter().map(|member| member.share_key).collect(),
            election_seed: genesis.election_seed,
            boundaries: Vec::new(),
        }
    }

    /// Returns the epoch's number. The genesis defines epoch 0.
    pub fn get_number(&self) -> u32 {
        self.boundaries.len() as u32
    }

    /// Returns the height of the previous epoch's last block, or 0 in epoch 0.
    pub fn get_boundary_height(&self) -> Height {
        self.boundaries.last().map_or(0, |block| block.round)
    }

    /// Returns the message that `election_seed` signs in an epoch after the first. The signature is
    /// unique, so no dealer can influence it, and it covers the ring keys, so none can be ground.
    pub fn get_seed_message(
        network_id: &Digest,
        number: u32,
        validator_set: &ValidatorSet,
    ) -> Digest {
        let ring_keys = Vec::from_iter(
            validator_set.iter_validators().map(|(_, validator_info)| validator_info.ring_key),
        );
        hash_value("pelham/epoch-seed", &(network_id, number, ring_keys))
    }
}

impl Plan {
    /// Returns the message that [`Activation::confirmations`] sign.
    pub fn get_confirmation_message(&self, network_id: &Digest, share_keys: &[ShareKey]) -> Digest {
        hash_value("pelham/share-confirmation", &(network_id, self, share_keys))
    }
}

impl Activation {
    /// Returns the validators that have confirmed their shares.
    pub fn get_confirmers(&self) -> MemberSet {
        let indexes = self.confirmations.iter().map(|(index, _)| *index);
        indexes.filter(|index| usize::from(*index) < MemberSet::CAPACITY).collect()
    }
}

impl ValidatorSet {
    /// Returns whether the validator at `index` made `signature` on `message`.
    pub fn verify_signature(
        &self,
        index: ValidatorIndex,
        message: &Digest,
        signature: &Signature,
    ) -> bool {
        let key = self
            .get_validator(index)
            .and_then(|validator_info| VerifyingKey::new(&validator_info.validator_key).ok());
        key.is_some_and(|key| key.verify(message, signature))
    }
}

impl CommitteeState {
    /// Returns the state before the first change.
    pub fn from_genesis(genesis: &Genesis) -> Self {
        let epoch = Arc::new(Epoch::from_genesis(genesis));
        let genesis_bounds = epoch.validator_set.get_bounds();
        Self { key: genesis.committee_key, genesis_bounds, epoch, plan: None }
    }

    /// Returns the state in which the validator with `key` has `addresses` from `height` on. A plan
    /// that has its old addresses at its index gets the new ones, and becomes a plan of `height`.
    pub fn set_addresses(
        &self,
        key: PublicKey,
        addresses: &ValidatorAddresses,
        height: Height,
    ) -> Result<Self, CommitteeError> {
        let mut epoch = Epoch::clone(&self.epoch);
        let mut validators = ValidatorIndex::enumerate(&mut epoch.validator_set.validators);
        let (index, validator_info) = validators
            .find_map(|(index, validator_info)| {
                Some((index, validator_info.as_mut().filter(|x| x.validator_key == key)?))
            })
            .ok_or(CommitteeError::UnknownValidator(key))?;
        let old_addresses = validator_info.addresses.replace(addresses.clone());
        validator_info.check_fields(index)?;
        let move_planned = |plan: &Arc<Plan>| {
            let mut validator_set = plan.validator_set.clone();
            let planned = validator_set.validators.get_mut(usize::from(index))?.as_mut();
            planned.filter(|it| it.addresses == old_addresses)?.addresses = Some(addresses.clone());
            Some(Arc::new(Plan { height, validator_set }))
        };
        let plan = self.plan.as_ref().map(|plan| move_planned(plan).unwrap_or(plan.clone()));
        Ok(Self { epoch: Arc::new(epoch), plan, ..*self })
    }

    /// Fails if an earlier operation has given one of `addresses` to another validator than `key`'s.
    /// The configuration lacks the addresses of the genesis, so only the sender can check those.
    pub fn check_unused_addresses(
        &self,
        key: PublicKey,
        addresses: &ValidatorAddresses,
    ) -> Result<(), CommitteeError> {
        let is_shared = |other: &ValidatorAddresses| {
            other.mesh_address == addresses.mesh_address
                || other.service_address == addresses.service_address
        };
        let holder = (self.epoch.validator_set.iter_validators()).find(|(_, it)| {
            it.validator_key != key && it.addresses.as_ref().is_some_and(is_shared)
        });
        holder.map_or(Ok(()), |(index, _)| Err(CommitteeError::OccupiedAddress(index)))
    }

    /// Returns the state in which `change` replaces any earlier plan, from `height` on.
    pub fn plan_change(
        &self,
        change: &ValidatorSetChange,
        height: Height,
    ) -> Result<Self, CommitteeError> {
        self.check_next_number(change.epoch_number)?;
        let validator_set = self.epoch.validator_set.apply_change(change, self.genesis_bounds)?;
        Ok(Self {
            epoch: self.epoch.clone(),
            plan: Some(Arc::new(Plan { height, validator_set })),
            ..*self
        })
    }

    /// Fails if the planned epoch could certify nothing before a new validator has the ledger.
    pub fn check_kept_quorum(&self) -> Result<(), CommitteeError> {
        let Some(Plan { validator_set, .. }) = self.plan.as_deref() else { return Ok(()) };
        let changed = validator_set.list_changed_indexes(&self.epoch.validator_set);
        let kept = validator_set.iter_validators().filter(|(index, _)| !changed.contains(*index));
        let (kept_count, quorum) = (kept.count(), validator_set.quorum);
        let error = CommitteeError::TooFewKeptValidators { kept_count, quorum };
        (kept_count >= quorum.into()).then_some(()).ok_or(error)
    }

    /// Fails if the plan replaces more validators than the k of the genesis. They may keep running,
    /// and clients count their answers by the genesis.
    pub fn check_replacement_count(&self) -> Result<(), CommitteeError> {
        let Some(Plan { validator_set, .. }) = self.plan.as_deref() else { return Ok(()) };
        let count =
            validator_set.count_replacements(&self.epoch.validator_set, self.genesis_bounds);
        let silenced_count = self.genesis_bounds.silenced_count as u16;
        let error = CommitteeError::TooManyReplacements { count, silenced_count };
        (count <= silenced_count.into()).then_some(()).ok_or(error)
    }

    /// Returns the state in which the planned epoch starts after the block `boundary`.
    pub fn activate_plan(
        &self,
        network_id: &Digest,
        activation: &Activation,
        boundary: BlockId,
    ) -> Result<Self, CommitteeError> {
        let Activation { epoch_number, share_keys, election_seed, confirmations } = activation;
        self.check_next_number(*epoch_number)?;
        let plan = self.plan.as_ref().filter(|plan| plan.height < boundary.round);
        let plan = plan.ok_or(CommitteeError::NoPlan)?;
        let validator_set = &plan.validator_set;
        let message = plan.get_confirmation_message(network_id, share_keys);
        let seed_message = Epoch::get_seed_message(network_id, *epoch_number, validator_set);
        let is_valid = share_keys.len() == validator_set.validators.len()
            && confirmations.len() >= validator_set.quorum.into()
            && confirmations.is_sorted_by(|left, right| left.0 < right.0)
            && (confirmations.iter()).all(|(index, signature)| {
                validator_set.verify_signature(*index, &message, signature)
            })
            && Committee::new(&self.key, share_keys, validator_set.quorum.into())
                .is_ok_and(|committee| committee.verify_certificate(&seed_message, election_seed));
        if !is_valid {
            return Err(CommitteeError::InvalidActivation);
        }
        let epoch = Epoch {
            validator_set: validator_set.clone(),
            share_keys: share_keys.clone(),
            election_seed: *election_seed,
            boundaries: [&self.epoch.boundaries[..], &[boundary]].concat(),
        };
        Ok(Self { epoch: Arc::new(epoch), plan: None, ..*self })
    }

    fn check_next_number(&self, found: u32) -> Result<(), CommitteeError> {
        let expected = self.epoch.get_number() + 1;
        (found == expected).then_some(()).ok_or(CommitteeError::WrongEpoch { found, expected })
    }
}
