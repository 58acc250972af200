//! The coordinator's side of a session.

use std::{collections::BTreeMap, pin::pin, time::Duration};

use futures_util::{
    FutureExt, Stream, StreamExt,
    future::{BoxFuture, select},
    stream::FuturesUnordered,
};
use pelham_crypto::{
    Digest,
    encryption::{Ciphertext, DecryptionKey},
    threshold::{
        Committee, SecretShare, ShareKey,
        resharing::{self, Commitment},
    },
};
use pelham_types::{
    Activation, Epoch, MemberSet, Plan, ValidatorIndex, ValidatorInfo, ValidatorSet,
};

use crate::{Dealing, KeyOffer, Purpose, Reply, Session, Step, Subshare, transport::run_until};

/// After a valid complaint, further ones are awaited for this fraction of the timeout.
const COMPLAINT_TIMEOUT_DIVISOR: u32 = 10;

/// Bounds the delay that Byzantine validators cause by replying one at a time.
const MAX_TIMEOUTS_PER_STEP: u32 = 3;

/// Carries the steps of one session.
pub trait StepSender {
    /// Returns the reply of the validator at `index`, or `None` if it will give none. The
    /// coordinator applies the timeout.
    fn send_step(
        &self,
        index: ValidatorIndex,
        validator_info: &ValidatorInfo,
        step: Step,
    ) -> impl Future<Output = Option<Reply>>;

    /// Returns a future that ends `duration` after this call.
    fn start_timer(&self, duration: Duration) -> BoxFuture<'static, ()>;
}

/// Too few validators took a step.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("only {count} validators sent a valid {reply_name}, and {required_count} are required")]
pub struct SessionError {
    /// What was missing.
    pub reply_name: &'static str,
    /// The number of valid replies.
    pub count: usize,
    /// The number that the step needs.
    pub required_count: usize,
}

/// A dealing whose share keys and signatures are valid.
struct CheckedDealing {
    commitment: Commitment,
    subshares: BTreeMap<ValidatorIndex, Subshare>,
}

/// One run of a session.
pub struct Coordinator<'a, T> {
    session: &'a Session,
    sender: &'a T,
    step_timeout: Duration,
    /// Each recipient's offers, by dealer index.
    offers: BTreeMap<ValidatorIndex, Vec<KeyOffer>>,
    mask_dealers: MemberSet,
    dealings: BTreeMap<ValidatorIndex, CheckedDealing>,
    faulty_dealers: MemberSet,
}

impl<'a, T: StepSender> Coordinator<'a, T> {
    /// A step goes on without the remaining validators once none has replied for `step_timeout`.
    pub fn new(session: &'a Session, sender: &'a T, step_timeout: Duration) -> Self {
        let (offers, mask_dealers, dealings, faulty_dealers) = Default::default();
        Self { session, sender, step_timeout, offers, mask_dealers, dealings, faulty_dealers }
    }

    /// Returns the validators that have sent an invalid dealing or subshare.
    pub fn get_faulty_dealers(&self) -> MemberSet {
        self.faulty_dealers
    }

    /// Gives shares to the validators of the session's plan.
    ///
    /// # Panics
    /// Unless the session's purpose is [`Purpose::Reshare`].
    pub async fn reshare_key(&mut self) -> Result<Activation, SessionError> {
        let Purpose::Reshare(plan, _) = &self.session.purpose else { panic!("not a resharing") };
        self.collect_offers().await?;
        let dealers =
            self.session.epoch.validator_set.iter_validators().map(|(index, _)| index).collect();
        let mut dealings = pin!(self.request_dealings(dealers));
        // Each repetition follows the exclusion of a faulty dealer.
        loop {
            self.collect_dealings(&mut dealings).await?;
            let share_keys = resharing::combine_commitments(&self.list_commitments());
            if let Some(replies) = self.request_combination(&share_keys).await {
                return self.build_activation(plan, share_keys, replies);
            }
        }
    }

    /// Returns the confirmers of `activation` that state under `nonce` that they hold its shares.
    ///
    /// # Panics
    /// If `activation` has no share key for one of its confirmers.
    pub async fn find_share_holders(&self, activation: &Activation, nonce: u128) -> MemberSet {
        let get_share_key = |index| activation.share_keys[usize::from(index)];
        let build_step =
            |index| (index, Step::CheckShare { nonce, share_key: get_share_key(index) });
        let (validator_set, mut holders) = (self.session.get_recipients(), MemberSet::default());
        let steps = activation.get_confirmers().iter().map(build_step).collect();
        let (mut replies, mut timer) =
            (pin!(self.send_steps(validator_set, steps)), self.start_step_timer());
        while let Some(Some((index, reply))) =
            run_until(&mut timer, self.wait_for_reply(&mut replies)).await
        {
            let message = self.session.get_stored_share_message(nonce, &get_share_key(index));
            if let Reply::StoredShare(signature) = reply
                && validator_set.verify_signature(index, &message, &signature)
            {
                holders.insert(index);
            }
        }
        holders
    }

    /// Returns the share of the validator that the session recovers.
    ///
    /// # Panics
    /// Unless the session's purpose is [`Purpose::Recover`].
    pub async fn recover_share(&mut self) -> Result<SecretShare, SessionError> {
        let Purpose::Recover(lost_index) = self.session.purpose else { panic!("not a recovery") };
        self.collect_offers().await?;
        let dealer_count = self.session.get_dealer_count();
        let mut candidates: MemberSet = self.offers.keys().copied().collect();
        // Masks are bound to their set of dealers, so all deal again after an exclusion.
        loop {
            require_replies("dealing", candidates.len(), dealer_count)?;
            self.mask_dealers = candidates.iter().take(dealer_count).collect();
            self.dealings.clear();
            let mut dealings = pin!(self.request_dealings(self.mask_dealers));
            if self.collect_dealings(&mut dealings).await.is_ok()
                && let Some(replies) = self.request_combination(&[]).await
            {
                return self.unmask_share(lost_index, replies);
            }
            let failed = self.mask_dealers.subtract(&self.dealings.keys().copied().collect());
            candidates = candidates.subtract(&failed);
        }
    }

    fn start_step_timer(&self) -> BoxFuture<'static, ()> {
        self.sender.start_timer(MAX_TIMEOUTS_PER_STEP * self.step_timeout)
    }

    async fn wait_for_reply<S: Stream + Unpin>(&self, replies: &mut S) -> Option<S::Item> {
        run_until(self.sender.start_timer(self.step_timeout), replies.next()).await?
    }

    /// Sends each step to its validator in `validator_set`, and yields the replies as they arrive.
    fn send_steps(
        &self,
        validator_set: &'a ValidatorSet,
        steps: Vec<(ValidatorIndex, Step)>,
    ) -> impl Stream<Item = (ValidatorIndex, Reply)> + use<'a, T> {
        let sender = self.sender;
        let send_step = |(index, step)| async move {
            Some((index, sender.send_step(index, validator_set.get_validator(index)?, step).await?))
        };
        FuturesUnordered::from_iter(steps.into_iter().map(send_step)).filter_map(std::future::ready)
    }

    async fn collect_offers(&mut self) -> Result<(), SessionError> {
        let validator_set = self.session.get_recipients();
        let is_lost = |index| matches!(self.session.purpose, Purpose::Recover(x) if x == index);
        let recipients = validator_set.iter_validators().filter(|(index, _)| !is_lost(*index));
        let steps = recipients.map(|(index, _)| (index, Step::OfferKeys)).collect();
        let (mut replies, mut timer) =
            (pin!(self.send_steps(validator_set, steps)), self.start_step_timer());
        while let Some(Some((recipient, reply))) =
            run_until(&mut timer, self.wait_for_reply(&mut replies)).await
        {
            // No dealer can encrypt for a key of small order, and none must be excluded for that.
            let is_valid = |(dealer, offer): (_, &KeyOffer)| {
                self.session.verify_offer(dealer, recipient, offer) && offer.key.has_large_order()
            };
            if let Reply::Offers(offers) = reply
                && offers.len() == self.session.epoch.validator_set.validators.len()
                && ValidatorIndex::enumerate(&offers).all(is_valid)
            {
                self.offers.insert(recipient, offers);
            }
        }
        require_replies("key offer", self.offers.len(), validator_set.quorum.into())
    }

    fn request_dealings(
        &self,
        dealers: MemberSet,
    ) -> impl Stream<Item = (ValidatorIndex, Reply)> + use<'a, T> {
        let build_step = |dealer| {
            let recipients = self.session.get_recipients().get_bounds().iter_members();
            let get_offer = |index| Some(self.offers.get(&index)?[usize::from(dealer)].clone());
            let offers = recipients.map(get_offer).collect();
            (dealer, Step::Deal { mask_dealers: self.mask_dealers, offers })
        };
        self.send_steps(&self.session.epoch.validator_set, dealers.iter().map(build_step).collect())
    }

    /// Takes dealings from `replies` until the session has enough valid ones.
    async fn collect_dealings(
        &mut self,
        replies: &mut (impl Stream<Item = (ValidatorIndex, Reply)> + Unpin),
    ) -> Result<(), SessionError> {
        let required_count = self.session.get_dealer_count();
        while self.dealings.len() < required_count
            && let Some((dealer, reply)) = self.wait_for_reply(replies).await
        {
            match self.check_dealing(dealer, reply) {
                Some(dealing) => _ = self.dealings.insert(dealer, dealing),
                None => _ = self.faulty_dealers.insert(dealer),
            }
        }
        require_replies("dealing", self.dealings.len(), required_count)
    }

    fn get_context(&self, dealer: ValidatorIndex, recipient: ValidatorIndex) -> Digest {
        let key = &self.offers[&recipient][usize::from(dealer)].key;
        self.session.get_subshare_context(self.mask_dealers, recipient, key)
    }

    fn check_dealing(&self, dealer: ValidatorIndex, reply: Reply) -> Option<CheckedDealing> {
        let Reply::Dealing(Dealing { share_keys, mut subshares }) = reply else { return None };
        let bounds = self.session.get_recipients().get_bounds();
        if share_keys.len() != bounds.validator_count {
            return None;
        }
        let commitment = match self.session.purpose {
            Purpose::Reshare(..) => {
                let dealer_key = &self.session.epoch.share_keys[usize::from(dealer)];
                Commitment::check_subshares(&share_keys, dealer_key, bounds.quorum)?
            }
            Purpose::Recover(index) => Commitment::check_masks(&share_keys, index, bounds.quorum)?,
        };
        let take_subshare = |&recipient: &ValidatorIndex| {
            let subshare = subshares.get_mut(usize::from(recipient))?.take()?;
            let context = self.get_context(dealer, recipient);
            let is_valid = subshare.share_key == share_keys[usize::from(recipient)]
                && subshare.ciphertext.0.len() == Ciphertext::OVERHEAD_BYTES + 32
                && self.session.verify_subshare(&context, dealer, &subshare);
            is_valid.then_some((recipient, subshare))
        };
        let subshares = self.offers.keys().map(take_subshare).collect::<Option<_>>()?;
        Some(CheckedDealing { commitment, subshares })
    }

    fn list_commitments(&self) -> Vec<(ValidatorIndex, &Commitment)> {
        self.dealings.iter().map(|(dealer, dealing)| (*dealer, &dealing.commitment)).collect()
    }

    /// Returns the recipients' replies, or `None` if complaints have excluded a dealer.
    async fn request_combination(
        &mut self,
        share_keys: &[ShareKey],
    ) -> Option<BTreeMap<ValidatorIndex, Reply>> {
        let build_step = |recipient: &ValidatorIndex| {
            let subshares = (self.dealings.iter())
                .map(|(dealer, dealing)| (*dealer, dealing.subshares[recipient].clone()));
            let (subshares, share_keys) = (subshares.collect(), share_keys.to_vec());
            (*recipient, Step::Combine { subshares, share_keys })
        };
        let steps = self.offers.keys().map(build_step).collect();
        let mut pending = pin!(self.send_steps(self.session.get_recipients(), steps));
        let (mut replies, mut timer) = (BTreeMap::new(), self.start_step_timer());
        while let Some(Some((recipient, reply))) =
            run_until(&mut timer, self.wait_for_reply(&mut pending)).await
        {
            if let Reply::Complaints(complaints) = &reply {
                for (dealer, key) in complaints.iter().take(self.session.get_dealer_count()) {
                    if self.verify_complaint(*dealer, recipient, key) {
                        self.dealings.remove(dealer);
                        self.faulty_dealers.insert(*dealer);
                        let remaining_time = self.step_timeout / COMPLAINT_TIMEOUT_DIVISOR;
                        timer = select(timer, self.sender.start_timer(remaining_time))
                            .map(drop)
                            .boxed();
                    }
                }
            }
            replies.insert(recipient, reply);
        }
        (self.dealings.len() == self.session.get_dealer_count()).then_some(replies)
    }

    fn verify_complaint(
        &self,
        dealer: ValidatorIndex,
        recipient: ValidatorIndex,
        key: &DecryptionKey,
    ) -> bool {
        self.dealings.get(&dealer).is_some_and(|dealing| {
            let context = self.get_context(dealer, recipient);
            key.get_encryption_key() == self.offers[&recipient][usize::from(dealer)].key
                && dealing.subshares[&recipient].decrypt_value(&context, key).is_none()
        })
    }

    fn build_activation(
        &self,
        plan: &Plan,
        share_keys: Vec<ShareKey>,
        replies: BTreeMap<ValidatorIndex, Reply>,
    ) -> Result<Activation, SessionError> {
        let (network, quorum) = (&self.session.network, plan.validator_set.quorum.into());
        let epoch_number = self.session.epoch.get_number() + 1;
        let committee = Committee::new(&network.genesis.committee_key, &share_keys, quorum)
            .expect("the genesis key and the planned quorum are valid");
        let message = plan.get_confirmation_message(&network.id, &share_keys);
        let seed_message = Epoch::get_seed_message(&network.id, epoch_number, &plan.validator_set);
        let (mut confirmations, mut seed_shares) = (Vec::new(), Vec::new());
        for (index, reply) in replies {
            if let Reply::Confirmation { signature, seed_share } = reply
                && plan.validator_set.verify_signature(index, &message, &signature)
                && committee.verify_share(index, &seed_message, &seed_share)
            {
                confirmations.push((index, signature));
                seed_shares.push((index, seed_share));
            }
        }
        require_replies("confirmation", confirmations.len(), quorum)?;
        let election_seed = committee
            .combine_shares(&seed_message, &seed_shares)
            .expect("q valid shares of a checked polynomial combine");
        Ok(Activation { epoch_number, share_keys, election_seed, confirmations })
    }

    fn unmask_share(
        &self,
        lost_index: ValidatorIndex,
        replies: BTreeMap<ValidatorIndex, Reply>,
    ) -> Result<SecretShare, SessionError> {
        let (epoch, commitments) = (&self.session.epoch, self.list_commitments());
        let check_reply = |(index, reply)| {
            let Reply::MaskedShare(bytes) = reply else { return None };
            let masked = SecretShare::from_bytes(&bytes).ok()?;
            let share_key = &epoch.share_keys[usize::from(index)];
            resharing::verify_masked_share(&masked, index, share_key, &commitments)
                .then_some((index, masked))
        };
        let quorum = epoch.validator_set.quorum.into();
        let masked: Vec<_> = replies.into_iter().filter_map(check_reply).take(quorum).collect();
        require_replies("masked share", masked.len(), quorum)?;
        Ok(resharing::recover_share(&masked, lost_index, commitments.len()))
    }
}

fn require_replies(
    reply_name: &'static str,
    count: usize,
    required_count: usize,
) -> Result<(), SessionError> {
    (count >= required_count).then_some(()).ok_or(SessionError {
        reply_name,
        count,
        required_count,
    })
}
