//! The public files that introduce a member or the operator.

use borsh::BorshSerialize;
use pelham_crypto::ring::{PossessionProof, RingPublicKey};
use pelham_crypto::signature::{PublicKey, Signature, VerifyingKey};
use pelham_crypto::threshold::ShareKey;
use pelham_crypto::{Digest, hash_value};
use pelham_signer::Signer;
use pelham_types::{ClientKey, Member, PublicKeyPair};
use serde::{Deserialize, Serialize};

use crate::CeremonyError;
use crate::directory::MemberKeys;

const MAX_TEXT_BYTES: usize = 260;

/// What a member states about itself.
#[derive(Clone, Debug, clap::Args, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Profile {
    /// The bank's display name.
    #[arg(long)]
    pub name: String,
    /// The bank's BIC, with 8 or 11 characters.
    #[arg(long)]
    pub bic: Option<String>,
    /// The bank's clearing-system member id.
    #[arg(long)]
    pub clearing_id: Option<String>,
    /// Where other validators reach this one, over UDP.
    #[arg(long, value_name = "HOST:PORT")]
    pub mesh_address: String,
    /// Where clients and bulk requests reach this validator, over TCP.
    #[arg(long, value_name = "HOST:PORT")]
    pub service_address: String,
}

/// A member's profile and public keys.
#[derive(Clone, Debug, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Identity {
    pub profile: Profile,
    pub validator_key: PublicKey,
    pub client_key: PublicKey,
    ring_key: RingPublicKey,
    ring_possession: PossessionProof,
    /// Absent in a card of a release before 0.7.0. The card's signatures cover it.
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    encryption_key: Option<PublicKey>,
}

/// `member.json`: an identity with proof that one owner holds all three keys.
#[derive(Clone, Debug, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MemberCard {
    pub identity: Identity,
    validator_signature: Signature,
    client_signature: Signature,
}

/// `operator.json`.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OperatorCard {
    pub operator_key: PublicKey,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub encryption_key: Option<PublicKey>,
}

impl Profile {
    fn find_defect(&self) -> Option<&'static str> {
        let is_text = |text: &String| {
            (1..=MAX_TEXT_BYTES).contains(&text.len()) && !text.contains(char::is_control)
        };
        let is_bic = |bic: &String| {
            matches!(bic.len(), 8 | 11) && bic.bytes().all(|byte| byte.is_ascii_alphanumeric())
        };
        let is_address = |address: &String| {
            is_text(address)
                && address.rsplit_once(':').is_some_and(|(host, port)| {
                    !host.is_empty() && port.parse::<std::num::NonZeroU16>().is_ok()
                })
        };
        if !is_text(&self.name) || !self.clearing_id.iter().all(is_text) {
            Some("name and clearing_id must have 1 to 260 bytes and no control characters")
        } else if !self.bic.iter().all(is_bic) {
            Some("bic must have 8 or 11 letters and digits")
        } else if !is_address(&self.mesh_address) || !is_address(&self.service_address) {
            Some("mesh_address and service_address must have the form HOST:PORT")
        } else {
            (self.mesh_address == self.service_address)
                .then_some("mesh_address must differ from service_address")
        }
    }
}

impl Identity {
    fn compute_digest(&self) -> Digest {
        match self.encryption_key {
            None => hash_value("pelham/ceremony/card/v1", self),
            Some(key) => hash_value("pelham/ceremony/card/v2", &(key, self)),
        }
    }

    pub fn get_client_pair(&self) -> PublicKeyPair {
        PublicKeyPair { key: self.client_key, encryption_key: self.encryption_key }
    }

    pub fn has_keys(&self, keys: &MemberKeys) -> bool {
        self.validator_key == keys.identity.get_public_key()
            && self.ring_key == keys.ring.get_public_key()
    }

    pub fn build_member(&self, share_key: ShareKey) -> Member {
        let Self { profile, validator_key, client_key, ring_key, ring_possession, .. } =
            self.clone();
        let Profile { name, bic, clearing_id, mesh_address, service_address } = profile;
        Member {
            name,
            bic,
            clearing_id,
            mesh_address,
            service_address,
            validator_key,
            client_key,
            ring_key,
            ring_possession,
            share_key,
        }
    }
}

impl MemberCard {
    pub fn new(
        profile: Profile,
        keys: &MemberKeys,
        client_key: &ClientKey,
    ) -> Result<Self, CeremonyError> {
        let validator_key = keys.identity.get_public_key();
        let context = Member::get_possession_context(&validator_key);
        let identity = Identity {
            profile,
            validator_key,
            client_key: client_key.get_public_key(),
            ring_key: keys.ring.get_public_key(),
            ring_possession: keys.ring.prove_possession(&context, &mut rand::rng()),
            encryption_key: client_key.get_public_pair().encryption_key,
        };
        let digest = identity.compute_digest();
        Ok(Self {
            identity,
            validator_signature: keys.identity.sign(&digest),
            client_signature: Signer::new(client_key).sign_digest_blocking(&digest)?,
        })
    }

    pub fn check_validity(&self) -> Result<(), CeremonyError> {
        let Self { identity, validator_signature, client_signature } = self;
        let digest = identity.compute_digest();
        let context = Member::get_possession_context(&identity.validator_key);
        let is_authentic = verify_signature(&identity.validator_key, &digest, validator_signature)
            && verify_signature(&identity.client_key, &digest, client_signature)
            && identity.ring_key.verify_possession(&context, &identity.ring_possession);
        let forgery = (!is_authentic).then_some("a signature does not match its content");
        match forgery.or(identity.profile.find_defect()) {
            Some(reason) => {
                Err(CeremonyError::InvalidCard { name: identity.profile.name.clone(), reason })
            }
            None => Ok(()),
        }
    }
}

pub fn verify_signature(key: &PublicKey, digest: &Digest, signature: &Signature) -> bool {
    VerifyingKey::new(key).is_ok_and(|key| key.verify(digest, signature))
}
