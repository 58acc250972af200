//! The parties of a session, and the messages that they sign.

use std::sync::Arc;

use borsh::BorshSerialize;
use pelham_crypto::{
    Digest,
    encryption::{Ciphertext, DecryptionKey, EncryptionKey},
    hash_value,
    signature::{PublicKey, SigningKey},
    threshold::{SecretShare, ShareKey},
};
use pelham_types::{Epoch, MemberSet, Network, Plan, ValidatorIndex, ValidatorSet};
use zeroize::Zeroizing;

use crate::{KeyOffer, Subshare};

/// What a session achieves.
#[derive(Clone, BorshSerialize)]
pub enum Purpose {
    /// The validators of the plan get shares. Every dealing covers the coordinator's key, so a new
    /// validator, which knows no operator, can still tell their attempts apart.
    Reshare(Arc<Plan>, PublicKey),
    /// The validator at this index, which is the coordinator, gets its share again.
    Recover(ValidatorIndex),
}

/// One resharing or recovery. The validators of `epoch` are the dealers.
pub struct Session {
    pub(crate) network: Arc<Network>,
    pub(crate) epoch: Arc<Epoch>,
    pub(crate) purpose: Purpose,
    pub(crate) id: Digest,
}

impl Session {
    /// The caller must have verified that the ledger holds `epoch` and any plan of `purpose`.
    pub fn new(network: Arc<Network>, epoch: Arc<Epoch>, purpose: Purpose) -> Self {
        let id = hash_value("pelham/resharing/session", &(network.id, &epoch.boundaries, &purpose));
        Self { network, epoch, purpose, id }
    }

    pub(crate) fn get_recipients(&self) -> &ValidatorSet {
        match &self.purpose {
            Purpose::Reshare(plan, _) => &plan.validator_set,
            Purpose::Recover(_) => &self.epoch.validator_set,
        }
    }

    /// Returns q for a resharing. A recovery needs one honest dealer, so it has f + 1.
    pub(crate) fn get_dealer_count(&self) -> usize {
        let bounds = self.epoch.validator_set.get_bounds();
        match self.purpose {
            Purpose::Reshare(..) => bounds.quorum,
            Purpose::Recover(_) => bounds.get_weak_quorum(),
        }
    }

    pub(crate) fn get_offer_message(&self, dealer: ValidatorIndex, key: &EncryptionKey) -> Digest {
        hash_value("pelham/resharing/offer", &(self.id, dealer, key))
    }

    pub(crate) fn get_stored_share_message(&self, nonce: u128, share_key: &ShareKey) -> Digest {
        hash_value("pelham/resharing/stored-share", &(self.id, nonce, share_key))
    }

    pub(crate) fn verify_offer(
        &self,
        dealer: ValidatorIndex,
        recipient: ValidatorIndex,
        offer: &KeyOffer,
    ) -> bool {
        let message = self.get_offer_message(dealer, &offer.key);
        self.get_recipients().verify_signature(recipient, &message, &offer.signature)
    }

    /// Returns the context of the subshare for `recipient` under its offer `key`.
    ///
    /// It includes `mask_dealers`, because the sums of different sets of the same masks would
    /// reveal the masks, and so the share.
    pub fn get_subshare_context(
        &self,
        mask_dealers: MemberSet,
        recipient: ValidatorIndex,
        key: &EncryptionKey,
    ) -> Digest {
        hash_value("pelham/resharing/context", &(self.id, mask_dealers, recipient, key))
    }

    pub(crate) fn verify_subshare(
        &self,
        context: &Digest,
        dealer: ValidatorIndex,
        subshare: &Subshare,
    ) -> bool {
        let message = get_subshare_message(context, &subshare.share_key, &subshare.ciphertext);
        self.epoch.validator_set.verify_signature(dealer, &message, &subshare.signature)
    }
}

impl Subshare {
    /// Encrypts `value` for `key`, and signs it with `share_key`. Fails if `key` has small order.
    pub fn encrypt_value(
        context: &Digest,
        key: &EncryptionKey,
        (value, share_key): (&SecretShare, ShareKey),
        dealer_key: &SigningKey,
    ) -> Option<Self> {
        let ciphertext = key.encrypt(context, &*Zeroizing::new(value.to_bytes()))?;
        let signature = dealer_key.sign(&get_subshare_message(context, &share_key, &ciphertext));
        Some(Self { share_key, ciphertext, signature })
    }

    /// Returns the value, if it can be decrypted and matches `share_key`.
    pub(crate) fn decrypt_value(
        &self,
        context: &Digest,
        key: &DecryptionKey,
    ) -> Option<SecretShare> {
        let plaintext = key.decrypt(context, &self.ciphertext)?;
        let value = SecretShare::from_bytes(plaintext[..].try_into().ok()?).ok()?;
        (value.get_share_key() == self.share_key).then_some(value)
    }
}

fn get_subshare_message(context: &Digest, share_key: &ShareKey, ciphertext: &Ciphertext) -> Digest {
    hash_value("pelham/resharing/subshare", &(context, share_key, ciphertext))
}
