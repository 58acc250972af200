//! The requests of the committee protocol and their responses.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use pelham_crypto::{
    encryption::{Ciphertext, DecryptionKey, EncryptionKey},
    signature::Signature,
    threshold::{ShareKey, SignatureShare},
};
use pelham_types::{CommitteeProof, MemberSet, RuleVersion, ValidatorIndex, frame::Relayed, wire};

/// A recipient's encryption key for one dealer in one session.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct KeyOffer {
    /// The key.
    pub key: EncryptionKey,
    /// The recipient's signature.
    pub signature: Signature,
}

/// The value of one dealer's polynomial for one recipient.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Subshare {
    /// The value's public key.
    pub share_key: ShareKey,
    /// The value, encrypted under the recipient's offer.
    pub ciphertext: Ciphertext,
    /// The dealer's signature.
    pub signature: Signature,
}

/// One dealer's polynomial, by recipient index.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Dealing {
    /// The public key of every value.
    pub share_keys: Vec<ShareKey>,
    /// The values of the recipients that made an offer.
    #[borsh(deserialize_with = "wire::read_list::<{ MemberSet::CAPACITY }, _>")]
    pub subshares: Vec<Option<Subshare>>,
}

/// What the coordinator asks of a validator.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub enum Step {
    /// Asks for [`Reply::Offers`].
    OfferKeys,
    /// Asks for [`Reply::Dealing`].
    Deal {
        /// In a recovery, all dealers whose masks will be added. Otherwise empty.
        mask_dealers: MemberSet,
        /// The offers for this dealer, by recipient index.
        #[borsh(deserialize_with = "wire::read_list::<{ MemberSet::CAPACITY }, _>")]
        offers: Vec<Option<KeyOffer>>,
    },
    /// Asks for [`Reply::Confirmation`] or [`Reply::MaskedShare`].
    Combine {
        /// This recipient's values, in ascending order of dealers.
        subshares: Vec<(ValidatorIndex, Subshare)>,
        /// In a resharing, the new committee's share keys. Otherwise empty.
        share_keys: Vec<ShareKey>,
    },
    /// Asks for [`Reply::StoredShare`].
    CheckShare {
        /// Differs in each check, so that no earlier reply counts.
        nonce: u128,
        /// The key of the recipient's new share.
        share_key: ShareKey,
    },
}

/// A validator's reply to a [`Step`].
#[derive(BorshSerialize, BorshDeserialize)]
pub enum Reply {
    /// An offer for each dealer index.
    Offers(Vec<KeyOffer>),
    /// A new polynomial.
    Dealing(Dealing),
    /// The dealers whose values were invalid, each with the key that decrypts its value.
    Complaints(Vec<(ValidatorIndex, DecryptionKey)>),
    /// The recipient has stored its new share.
    Confirmation {
        /// Its signature for the activation.
        signature: Signature,
        /// The new share's signature for the election seed.
        seed_share: SignatureShare,
    },
    /// The recipient's share plus its masks.
    MaskedShare([u8; 32]),
    /// The recipient's signature on the statement that its key file holds the share now.
    StoredShare(Signature),
}

/// A request to a validator.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub enum Request {
    /// Presents the requester's latest proof, and asks for that of a later epoch, or else for one
    /// with newer addresses or a newer plan.
    ExchangeProofs(Option<Arc<CommitteeProof>>),
    /// A step of the resharing to the plan in the proof.
    Reshare(Arc<CommitteeProof>, Step),
    /// A step of the recovery of the requester's share of this epoch.
    Recover(u32, Step),
    /// A [`Self::Reshare`] to pass on over the mesh.
    Relay(Relayed),
    /// Asks the validator to state that it can execute this rule version.
    ConfirmRules(RuleVersion),
}

impl Request {
    /// Returns whether `bytes` can only decode to [`Self::ExchangeProofs`].
    pub fn is_proof_exchange(bytes: &[u8]) -> bool {
        bytes.first() == Some(&0)
    }
}

/// A validator's response.
#[derive(BorshSerialize, BorshDeserialize)]
pub enum Response {
    /// Answers [`Request::ExchangeProofs`], once the presented epoch or a later one is stored.
    Epoch(Option<Arc<CommitteeProof>>),
    /// Answers a step.
    Reply(Reply),
    /// The validator does not take the step, for this reason.
    Refused(String),
    /// Answers [`Request::Relay`] with the recipient's envelope.
    Relayed(Vec<u8>),
    /// Answers [`Request::ConfirmRules`] with the signature for the activation.
    RulesConfirmed(Signature),
}
