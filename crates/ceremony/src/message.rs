//! The four signed messages of a member.

use borsh::BorshSerialize;
use pelham_crypto::signature::{Signature, SigningKey};
use pelham_crypto::threshold::SignatureShare;
use pelham_crypto::{Digest, hash_value};
use pelham_types::MemberIndex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::card::verify_signature;
use crate::encryption::{Ciphertext, DecryptionKey, EncryptionKey};
use crate::plan::CheckedPlan;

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
    /// The seal of each member's commitment as the author received it.
    pub echoes: Vec<Seal>,
    /// The share for each member, except the author.
    pub shares: Vec<Option<Ciphertext>>,
}

#[derive(Clone, BorshSerialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    /// All shares were valid, and the author signs the member list with their sum.
    Acceptance { seed_share: SignatureShare },
    /// The author's share in `dealing` is invalid. The author will never confirm this attempt, so
    /// `decryption_key` protects nothing any more.
    Complaint { dealer: MemberIndex, dealing: Box<Signed<Dealing>>, decryption_key: DecryptionKey },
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
    pub fn new(body: B, plan: &CheckedPlan, author: MemberIndex, key: &SigningKey) -> Self {
        let signature = key.sign(&hash_message::<B>(plan, author, &hash_body(&body)));
        Self { body, signature }
    }

    pub fn compute_seal(&self) -> Seal {
        Seal { body_digest: hash_body(&self.body), signature: self.signature }
    }

    pub fn is_signed_by(&self, plan: &CheckedPlan, author: MemberIndex) -> bool {
        self.compute_seal().is_signed_by::<B>(plan, author)
    }
}

impl Seal {
    pub fn is_signed_by<B: Body>(&self, plan: &CheckedPlan, author: MemberIndex) -> bool {
        let digest = hash_message::<B>(plan, author, &self.body_digest);
        (plan.content.members.get(usize::from(author))).is_some_and(|card| {
            verify_signature(&card.identity.validator_key, &digest, &self.signature)
        })
    }
}

fn hash_body(body: &impl Body) -> Digest {
    hash_value("pelham/ceremony/body/v1", body)
}

fn hash_message<B: Body>(plan: &CheckedPlan, author: MemberIndex, body_digest: &Digest) -> Digest {
    hash_value("pelham/ceremony/message/v1", &(plan.hash, B::STEP, author, body_digest))
}
