//! The signed messages of a member.

use borsh::BorshSerialize;
use pelham_crypto::signature::{Signature, SigningKey};
use pelham_crypto::threshold::SignatureShare;
use pelham_crypto::{Digest, hash_value};
use pelham_types::ValidatorIndex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::card::verify_signature;
use crate::plan::CheckedPlan;
use pelham_crypto::encryption::{Ciphertext, EncryptionKey};

/// The content of one step's message.
pub trait Body: Clone + BorshSerialize + Serialize + DeserializeOwned {
    /// The name of the step, in signatures and in paths.
    const STEP: &'static str;
}

#[derive(Clone, BorshSerialize, Serialize, Deserialize)]
pub struct Commitment {
    /// The first-round package of `frost-core`: a G2 point for each coefficient, and a proof of
    /// knowledge of the constant term.
    #[serde(with = "hex")]
    pub package: Vec<u8>,
    /// Encrypts the shares for the author, in this attempt only.
    pub encryption_key: EncryptionKey,
}

#[derive(Clone, BorshSerialize, Serialize, Deserialize)]
pub struct Dealing {
    /// The seal of each member's commitment as the author received it, or [`Seal::ABSENT`].
    pub echoes: Vec<Seal>,
    /// The share for each member, except the author and the excluded ones.
    pub shares: Vec<Option<Ciphertext>>,
}

#[derive(Clone, BorshSerialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    /// All shares were valid, and the author signs the member list with their sum.
    Acceptance { seed_share: SignatureShare },
    /// These dealers' shares for the author are invalid. The indexes ascend.
    Accusation { dealers: Vec<ValidatorIndex> },
}

#[derive(Clone, BorshSerialize, Serialize, Deserialize)]
pub struct Answer {
    /// One for each member that has accused the author.
    pub disclosures: Vec<Disclosure>,
}

#[derive(Clone, BorshSerialize, Serialize, Deserialize)]
pub struct Disclosure {
    pub recipient: ValidatorIndex,
    #[serde(with = "hex")]
    pub evaluation: Vec<u8>,
}

/// Replaces the verdict's seed share after accusations, which may have excluded dealers.
#[derive(Clone, BorshSerialize, Serialize, Deserialize)]
pub struct Acceptance {
    pub seed_share: SignatureShare,
}

#[derive(Clone, BorshSerialize, Serialize, Deserialize)]
pub struct Confirmation {
    pub network_id: Digest,
}

impl Body for Commitment {
    const STEP: &'static str = "commitment";
}

impl Body for Dealing {
    const STEP: &'static str = "dealing";
}

impl Body for Verdict {
    const STEP: &'static str = "verdict";
}

impl Body for Answer {
    const STEP: &'static str = "answer";
}

impl Body for Acceptance {
    const STEP: &'static str = "acceptance";
}

impl Body for Confirmation {
    const STEP: &'static str = "confirmation";
}

/// A body with its author's signature on the plan, the step, the author's index and the body.
#[derive(Clone, BorshSerialize, Serialize, Deserialize)]
pub struct Signed<B> {
    pub body: B,
    pub signature: Signature,
}

/// Proof that a member signed a body with this digest.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
pub struct Seal {
    pub body_digest: Digest,
    pub signature: Signature,
}

impl<B: Body> Signed<B> {
    pub fn new(body: B, plan: &CheckedPlan, author: ValidatorIndex, key: &SigningKey) -> Self {
        let signature = key.sign(&hash_message::<B>(plan, author, &hash_body(&body)));
        Self { body, signature }
    }

    pub fn compute_seal(&self) -> Seal {
        Seal { body_digest: hash_body(&self.body), signature: self.signature }
    }

    pub fn is_signed_by(&self, plan: &CheckedPlan, author: ValidatorIndex) -> bool {
        self.compute_seal().is_signed_by::<B>(plan, author)
    }
}

impl Seal {
    /// Stands for the commitment of an excluded member.
    pub const ABSENT: Self = Self { body_digest: Digest::ZERO, signature: Signature([0; 64]) };

    pub fn is_signed_by<B: Body>(&self, plan: &CheckedPlan, author: ValidatorIndex) -> bool {
        let digest = hash_message::<B>(plan, author, &self.body_digest);
        (plan.content.members.get(usize::from(author))).is_some_and(|card| {
            verify_signature(&card.identity.validator_key, &digest, &self.signature)
        })
    }
}

/// One step's messages by author, with verified signatures. An excluded member has none.
#[derive(Serialize, Deserialize)]
pub struct Messages<B>(pub Vec<Option<Signed<B>>>);

impl<B> Messages<B> {
    pub fn get_body(&self, author: ValidatorIndex) -> Option<&B> {
        Some(&self.0.get(usize::from(author))?.as_ref()?.body)
    }

    pub fn iter_bodies(&self) -> impl Iterator<Item = (ValidatorIndex, &B)> {
        ValidatorIndex::enumerate(&self.0)
            .filter_map(|(author, message)| Some((author, &message.as_ref()?.body)))
    }

    pub fn list_authors(&self) -> Vec<ValidatorIndex> {
        self.iter_bodies().map(|(author, _)| author).collect()
    }
}

impl Messages<Verdict> {
    pub fn iter_accusers(&self, dealer: ValidatorIndex) -> impl Iterator<Item = ValidatorIndex> {
        self.iter_bodies().filter_map(move |(author, verdict)| {
            matches!(verdict, Verdict::Accusation { dealers } if dealers.contains(&dealer))
                .then_some(author)
        })
    }

    /// Returns `None` if a member that is not in `ignored` has made an accusation.
    pub fn list_seed_shares(
        &self,
        ignored: &[ValidatorIndex],
    ) -> Option<Vec<(ValidatorIndex, SignatureShare)>> {
        let verdicts = self.iter_bodies().filter(|(author, _)| !ignored.contains(author));
        let shares = verdicts.map(|(author, verdict)| match verdict {
            Verdict::Acceptance { seed_share } => Some((author, *seed_share)),
            Verdict::Accusation { .. } => None,
        });
        shares.collect()
    }
}

impl Messages<Acceptance> {
    pub fn list_seed_shares(&self) -> Vec<(ValidatorIndex, SignatureShare)> {
        self.iter_bodies().map(|(author, body)| (author, body.seed_share)).collect()
    }
}

impl Answer {
    pub fn find_evaluation(&self, recipient: ValidatorIndex) -> Option<&[u8]> {
        let disclosure =
            self.disclosures.iter().find(|disclosure| disclosure.recipient == recipient)?;
        Some(&disclosure.evaluation)
    }
}

fn hash_body(body: &impl Body) -> Digest {
    hash_value("pelham/ceremony/body/v1", body)
}

fn hash_message<B: Body>(
    plan: &CheckedPlan,
    author: ValidatorIndex,
    body_digest: &Digest,
) -> Digest {
    hash_value("pelham/ceremony/message/v1", &(plan.hash, B::STEP, author, body_digest))
}
