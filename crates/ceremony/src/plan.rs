//! The plan: everything in the genesis that precedes the key generation.

use std::collections::BTreeSet;

use borsh::BorshSerialize;
use pelham_crypto::signature::{PublicKey, VerifyingKey};
use pelham_crypto::threshold::{Certificate, CommitteeKey, ShareKey};
use pelham_crypto::{Digest, hash_value};
use pelham_types::{
    Currency, EncryptionKeys, FaultBounds, Genesis, GenesisError, IdElement, Member,
    OperatorPolicy, PublicKeyPair, Timing, ValidatorIndex,
};
use serde::{Deserialize, Serialize};

use crate::CeremonyError;
use crate::card::MemberCard;
use crate::validation::Faults;

/// `plan.json`.
#[derive(Clone, Debug, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Plan {
    /// Random, so that each attempt has its own hash and its own secrets.
    pub nonce: Digest,
    pub name: String,
    pub byzantine_count: u16,
    pub silenced_count: u16,
    pub round_trip_ms: u64,
    pub currencies: Vec<Currency>,
    pub operator_key: PublicKey,
    pub members: Vec<MemberCard>,
    #[serde(default, skip_serializing_if = "OperatorPolicy::is_single_key")]
    pub operator_policy: OperatorPolicy,
    /// See [`Genesis::excludes_old_releases`]. Those releases also refuse a plan with this field.
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub excludes_old_releases: bool,
    /// Absent in a plan of a release before 0.7.0, whose genesis has version 1.
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub version_2: Option<Version2Fields>,
    /// [`Genesis::format_version`]. Releases before 0.8.0 omit it, and refuse a plan that has it.
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub genesis_format_version: Option<u32>,
}

/// The fields that version 2 of the genesis adds.
#[derive(Clone, Debug, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Version2Fields {
    pub id_element: Option<IdElement>,
    /// Those of the members are in their cards.
    pub operator_encryption_keys: EncryptionKeys,
}

/// The public result of the key generation.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CommitteeKeys {
    pub committee_key: CommitteeKey,
    pub share_keys: Vec<ShareKey>,
}

/// A plan with valid cards that yields a valid genesis.
pub struct CheckedPlan {
    pub content: Plan,
    pub hash: Digest,
    pub bounds: FaultBounds,
}

impl Plan {
    pub fn build_members(&self, share_keys: &[ShareKey]) -> Vec<Member> {
        (self.members.iter().zip(share_keys))
            .map(|(card, key)| card.identity.build_member(*key))
            .collect()
    }

    pub fn build_genesis(&self, keys: &CommitteeKeys, election_seed: Certificate) -> Genesis {
        let pairs = self.members.iter().map(|card| card.identity.get_client_pair());
        let mut encryption_keys = PublicKeyPair::collect_encryption_keys(pairs);
        encryption_keys.extend(self.iter_operator_encryption_keys());
        Genesis {
            encryption_keys,
            format_version: (self.genesis_format_version).unwrap_or(if self.version_2.is_some() {
                2
            } else {
                1
            }),
            name: self.name.clone(),
            is_development: false,
            byzantine_count: self.byzantine_count,
            silenced_count: self.silenced_count,
            max_batch_weight: Genesis::DEFAULT_MAX_BATCH_WEIGHT,
            timing: Timing::from_round_trip(self.round_trip_ms),
            currencies: self.currencies.clone(),
            operator_key: self.operator_key,
            committee_key: keys.committee_key,
            election_seed,
            members: self.build_members(&keys.share_keys),
            operator_policy: self.operator_policy.clone(),
            excludes_old_releases: self.excludes_old_releases,
            id_element: self.version_2.as_ref().and_then(|fields| fields.id_element),
        }
    }

    fn iter_operator_encryption_keys(&self) -> impl Iterator<Item = (&PublicKey, &PublicKey)> {
        self.version_2.iter().flat_map(|fields| &fields.operator_encryption_keys)
    }
}

impl CheckedPlan {
    pub fn new(content: Plan) -> Result<Self, CeremonyError> {
        // The structural checks read no threshold key.
        let share_keys = vec![ShareKey([0; 96]); content.members.len()];
        let placeholders = CommitteeKeys { committee_key: CommitteeKey([0; 96]), share_keys };
        let bounds =
            content.build_genesis(&placeholders, Certificate([0; 48])).check_structure()?;
        content.members.iter().try_for_each(MemberCard::check_validity)?;
        for key in content.operator_policy.other_keys.iter().chain([&content.operator_key]) {
            VerifyingKey::new(key)?;
        }
        // Otherwise the coordinator could choose who reads a member's payloads.
        for (key, _) in content.iter_operator_encryption_keys() {
            if content.members.iter().any(|card| card.identity.client_key == *key) {
                return Err(GenesisError::UnrelatedEncryptionKey(*key).into());
            }
        }
        let hash = match (content.genesis_format_version, &content.version_2) {
            (None, None) => hash_value("pelham/ceremony/plan/v1", &content),
            (None, Some(fields)) => hash_value("pelham/ceremony/plan/v2", &(fields, &content)),
            (Some(version), fields) => {
                hash_value("pelham/ceremony/plan/v3", &(version, fields, &content))
            }
        };
        Ok(Self { hash, content, bounds })
    }

    /// Fails if more than f + k members are excluded, which could leave fewer than a quorum.
    pub fn check_excluded_count(&self, excluded_count: usize) -> Result<(), CeremonyError> {
        let max_count = self.bounds.byzantine_count + self.bounds.silenced_count;
        match excluded_count <= max_count {
            true => Ok(()),
            false => Err(CeremonyError::TooManyExclusions { excluded_count, max_count }),
        }
    }

    /// Returns the error that names the members in `faults`, given the exclusions `agreed` so far.
    pub fn report_faults(&self, faults: Faults, agreed: &[ValidatorIndex]) -> CeremonyError {
        let descriptions = faults.iter().map(|(&index, misbehavior)| {
            let name = &self.content.members[usize::from(index)].identity.profile.name;
            format!("member {index} ({name:?}) {misbehavior}")
        });
        let mut descriptions = Vec::from_iter(descriptions).join("; ");
        if faults.values().any(|misbehavior| misbehavior.depends_on_earlier_files()) {
            descriptions += &format!(
                ". This is no proof, because another member may have replaced an earlier file: \
                 first compare pending/{}/*.json with the named member's copies",
                self.hash
            );
        }
        let indexes: BTreeSet<_> = agreed.iter().chain(faults.keys()).collect();
        let without = Vec::from_iter(indexes.into_iter().map(ValidatorIndex::to_string)).join(",");
        CeremonyError::Fault { faults, descriptions, without }
    }
}
