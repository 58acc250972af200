//! A validator's side of a session. It performs no I/O, and keeps no state between steps.

use std::iter::zip;

use pelham_crypto::{
    encryption::DecryptionKey,
    hash_value,
    signature::SigningKey,
    threshold::{Committee, SecretShare, ShareKey, resharing},
};
use pelham_types::{Epoch, MemberSet, Plan, ValidatorIndex};
use rand::{CryptoRng, Rng};
use zeroize::Zeroizing;

use crate::{Dealing, KeyOffer, Purpose, Reply, Session, Step, StoredKeys, Subshare};

/// Why a validator does not take a step.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum Refusal {
    #[error("its keys are not those of its index in the session")]
    NotRecipient,
    #[error("it has no share of the session's epoch")]
    NoShare,
    #[error("the request has a wrong dealer count, signature or share key")]
    InvalidRequest,
    #[error("a later plan has replaced this one")]
    ReplacedPlan,
    #[error("it stores too many shares of this operator for this plan; plan the change again")]
    TooManyAttempts,
    #[error("its key file does not hold this new share")]
    NoPendingShare,
    #[error("its key file is still in an earlier epoch")]
    OutdatedKeyFile,
}

/// The source of a validator's decryption keys. It exists only in memory, and is replaced with
/// each epoch, so that recorded subshares cannot be decrypted later.
#[derive(Clone)]
pub struct Participant {
    seed: Zeroizing<[u8; 32]>,
}

impl Participant {
    /// Draws a new seed.
    pub fn generate(rng: &mut impl CryptoRng) -> Self {
        Self { seed: Zeroizing::new(rng.random()) }
    }

    /// Takes `step`. The caller must make `keys` durable before it sends a
    /// [`Reply::Confirmation`], and send the replies of a recovery only to its validator.
    pub fn handle_step(
        &self,
        session: &Session,
        keys: &mut StoredKeys,
        step: Step,
        rng: &mut impl CryptoRng,
    ) -> Result<Reply, Refusal> {
        let recipient_keys = keys.find_identity(session.get_recipients());
        let identity = recipient_keys.map(|keys| keys.identity).ok_or(Refusal::NotRecipient);
        match step {
            Step::OfferKeys => Ok(Reply::Offers(self.offer_keys(session, &identity?))),
            Step::Deal { mask_dealers, offers } => {
                deal_values(session, keys, mask_dealers, &offers, rng).map(Reply::Dealing)
            }
            Step::Combine { subshares, share_keys } => {
                self.combine_values(session, keys, &identity?, &subshares, &share_keys)
            }
            Step::CheckShare { nonce, share_key } if keys.holds_pending_share(&share_key) => {
                let message = session.get_stored_share_message(nonce, &share_key);
                Ok(Reply::StoredShare(identity?.sign(&message)))
            }
            Step::CheckShare { .. } => Err(Refusal::NoPendingShare),
        }
    }

    fn derive_key(&self, session: &Session, dealer: ValidatorIndex) -> DecryptionKey {
        DecryptionKey(hash_value("pelham/resharing/key", &(*self.seed, session.id, dealer)).0)
    }

    fn offer_keys(&self, session: &Session, identity: &SigningKey) -> Vec<KeyOffer> {
        let offer_key = |dealer| {
            let key = self.derive_key(session, dealer).get_encryption_key();
            KeyOffer { signature: identity.sign(&session.get_offer_message(dealer, &key)), key }
        };
        session.epoch.validator_set.get_bounds().iter_members().map(offer_key).collect()
    }

    fn combine_values(
        &self,
        session: &Session,
        keys: &mut StoredKeys,
        identity: &SigningKey,
        subshares: &[(ValidatorIndex, Subshare)],
        share_keys: &[ShareKey],
    ) -> Result<Reply, Refusal> {
        let dealers = subshares.iter().map(|(dealer, _)| *dealer);
        if subshares.len() != session.get_dealer_count()
            || !dealers.clone().is_sorted_by(|left, right| left < right)
            || dealers
                .clone()
                .any(|dealer| session.epoch.validator_set.get_validator(dealer).is_none())
        {
            return Err(Refusal::InvalidRequest);
        }
        let mask_dealers = match session.purpose {
            Purpose::Reshare(..) => MemberSet::default(),
            Purpose::Recover(_) => dealers.collect(),
        };
        let (mut values, mut complaints) = (Vec::new(), Vec::new());
        for (dealer, subshare) in subshares {
            let key = self.derive_key(session, *dealer);
            let context =
                session.get_subshare_context(mask_dealers, keys.index, &key.get_encryption_key());
            // A complaint without the dealer's signature would reveal an honest dealer's value.
            if !session.verify_subshare(&context, *dealer, subshare) {
                return Err(Refusal::InvalidRequest);
            }
            match subshare.decrypt_value(&context, &key) {
                Some(value) => values.push((*dealer, value)),
                None => complaints.push((*dealer, key)),
            }
        }
        match &session.purpose {
            _ if !complaints.is_empty() => Ok(Reply::Complaints(complaints)),
            Purpose::Reshare(plan, coordinator) => {
                let share = resharing::combine_subshares(&values);
                check_share_keys(session, share_keys, keys.index, &share)?;
                // A pending share of an earlier plan may be the share of the session's epoch.
                if keys.epoch_number < session.epoch.get_number()
                    && keys.find_identity(&session.epoch.validator_set).is_some()
                {
                    return Err(Refusal::OutdatedKeyFile);
                }
                keys.add_pending_share(plan.height, *coordinator, share.clone())?;
                Ok(confirm_share(session, plan, identity, &share, share_keys))
            }
            Purpose::Recover(_) => {
                let share = keys.find_keys(&session.epoch).ok_or(Refusal::NoShare)?.share;
                let masked = resharing::mask_share(&share, values.iter().map(|(_, mask)| mask));
                Ok(Reply::MaskedShare(masked.to_bytes()))
            }
        }
    }
}

fn deal_values(
    session: &Session,
    keys: &StoredKeys,
    mask_dealers: MemberSet,
    offers: &[Option<KeyOffer>],
    rng: &mut impl CryptoRng,
) -> Result<Dealing, Refusal> {
    let keys = keys.find_keys(&session.epoch).ok_or(Refusal::NoShare)?;
    let bounds = session.get_recipients().get_bounds();
    let (count, quorum) = (bounds.validator_count, bounds.quorum);
    let values = match session.purpose {
        Purpose::Reshare(..) => resharing::deal_subshares(rng, &keys.share, count, quorum),
        Purpose::Recover(lost_index) => resharing::deal_masks(rng, lost_index, count, quorum),
    };
    let share_keys: Vec<_> = values.iter().map(SecretShare::get_share_key).collect();
    let encrypt_value = |(recipient, value)| {
        let offer = offers.get(usize::from(recipient))?.as_ref();
        let offer = offer.filter(|offer| session.verify_offer(keys.index, recipient, offer))?;
        let context = session.get_subshare_context(mask_dealers, recipient, &offer.key);
        Subshare::encrypt_value(&context, &offer.key, value, &keys.identity)
    };
    let values = zip(&values, share_keys.iter().copied());
    Ok(Dealing {
        subshares: zip(bounds.iter_members(), values).map(encrypt_value).collect(),
        share_keys,
    })
}

/// Checks that any q shares of `share_keys`, and no fewer, sign under the committee key.
fn check_share_keys(
    session: &Session,
    share_keys: &[ShareKey],
    own_index: ValidatorIndex,
    share: &SecretShare,
) -> Result<(), Refusal> {
    let (key, validator_set) = (&session.network.genesis.committee_key, session.get_recipients());
    let is_valid = share_keys.len() == validator_set.validators.len()
        && share_keys[usize::from(own_index)] == share.get_share_key()
        && Committee::new(key, share_keys, validator_set.quorum.into())
            .is_ok_and(|committee| committee.check_share_keys().is_ok());
    is_valid.then_some(()).ok_or(Refusal::InvalidRequest)
}

fn confirm_share(
    session: &Session,
    plan: &Plan,
    identity: &SigningKey,
    share: &SecretShare,
    share_keys: &[ShareKey],
) -> Reply {
    let (network_id, number) = (&session.network.id, session.epoch.get_number() + 1);
    Reply::Confirmation {
        signature: identity.sign(&plan.get_confirmation_message(network_id, share_keys)),
        seed_share: share.sign(&Epoch::get_seed_message(network_id, number, &plan.validator_set)),
    }
}
