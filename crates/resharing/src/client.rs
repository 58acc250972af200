//! Delivers a coordinator's steps, directly or through another validator.

use std::{pin::pin, sync::Arc, time::Duration};

use futures_util::{
    StreamExt,
    future::{BoxFuture, select},
    stream::FuturesUnordered,
};
use parking_lot::Mutex;
use pelham_crypto::{hash_value, signature::Signature, threshold::SecretShare};
use pelham_signer::Signer;
use pelham_types::{
    Activation, CommitteeProof, Digest, Epoch, MemberSet, Network, RuleActivation, RuleVersion,
    ValidatorIndex, ValidatorInfo, ValidatorSet, frame::Relayed,
};

use crate::{
    Coordinator, Purpose, Reply, Request, Response, Session, SessionError, Step, StepSender,
    TlsTransport, Transport,
    envelope::{CompactStep, EnvelopeContext},
    transport::run_until,
};

/// The pause after an attempt that got no response.
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// While a step has no reply, one more validator relays it in each interval.
const RELAY_INTERVAL: Duration = Duration::from_millis(500);
const MAX_RELAY_COUNT: usize = 12;

/// Coordinates sessions.
pub struct CommitteeClient {
    /// The network, in any epoch.
    pub network: Arc<Network>,
    /// The key of an operator or a validator.
    pub key: Signer,
    /// The network connections and the clock.
    pub transport: Arc<dyn Transport>,
    /// Differs in each session, so that a relay cannot replay the responses of another.
    pub nonce: u128,
}

/// Carries the steps of one session.
struct SessionSender<'a> {
    client: &'a CommitteeClient,
    epoch: &'a Epoch,
    /// The proof of the plan, or `None` in a recovery.
    plan_proof: Option<Arc<CommitteeProof>>,
    /// The current validators that have responded on their own connection, next relay first.
    relays: Mutex<Vec<ValidatorIndex>>,
}

impl CommitteeClient {
    /// Returns a client that authenticates over TLS with `key`.
    pub fn new(network: Arc<Network>, key: Signer) -> Self {
        let transport = Arc::new(TlsTransport::new(&network));
        Self { network, key, transport, nonce: rand::random() }
    }

    /// Coordinates the resharing to the plan in the verified `proof`, or returns `None` if it has
    /// none. The result includes the faulty dealers.
    pub async fn reshare_key(
        self,
        proof: Arc<CommitteeProof>,
        step_timeout: Duration,
    ) -> Option<Result<(Activation, MemberSet), SessionError>> {
        let session = self.open_resharing(&proof)?;
        let sender = self.create_sender(&session, Some(proof));
        let mut coordinator = Coordinator::new(&session, &sender, step_timeout);
        Some(coordinator.reshare_key().await.map(|it| (it, coordinator.get_faulty_dealers())))
    }

    /// Returns the validators whose key files hold their shares of `activation` now. It must be
    /// valid for the plan in the verified `proof`.
    pub async fn find_share_holders(
        self,
        proof: Arc<CommitteeProof>,
        activation: &Activation,
        step_timeout: Duration,
    ) -> MemberSet {
        let Some(session) = self.open_resharing(&proof) else { return MemberSet::default() };
        let sender = self.create_sender(&session, Some(proof));
        let coordinator = Coordinator::new(&session, &sender, step_timeout);
        coordinator.find_share_holders(activation, self.nonce).await
    }

    /// Returns the valid signatures of those validators that confirm `rule_version` within `timeout`,
    /// in ascending order.
    pub async fn collect_readiness(
        &self,
        validator_set: &ValidatorSet,
        rule_version: RuleVersion,
        timeout: Duration,
    ) -> Vec<(ValidatorIndex, Signature)> {
        let request = &Request::ConfirmRules(rule_version);
        let ask_validator = async |validator: (ValidatorIndex, _)| {
            (validator.0, self.wait_for_response(validator_set, validator, request).await)
        };
        let mut responses =
            FuturesUnordered::from_iter(validator_set.iter_validators().map(ask_validator));
        let message = RuleActivation::hash_readiness(&self.network.id, rule_version);
        let (mut timer, mut confirmations) = (self.transport.start_timer(timeout), Vec::new());
        while let Some(Some((index, response))) = run_until(&mut timer, responses.next()).await {
            if let Response::RulesConfirmed(signature) = response
                && validator_set.verify_signature(index, &message, &signature)
            {
                confirmations.push((index, signature));
            }
        }
        confirmations.sort_by_key(|(index, _)| *index);
        confirmations
    }

    fn open_resharing(&self, proof: &CommitteeProof) -> Option<Session> {
        let purpose = Purpose::Reshare(proof.committee.plan.clone()?, self.key.get_public_key());
        Some(Session::new(self.network.clone(), proof.committee.epoch.clone(), purpose))
    }

    /// Recovers the share of `epoch` that belongs to this client's key at `index`.
    pub(crate) async fn recover_share(
        self,
        epoch: Arc<Epoch>,
        index: ValidatorIndex,
        step_timeout: Duration,
    ) -> Result<SecretShare, SessionError> {
        let session = Session::new(self.network.clone(), epoch, Purpose::Recover(index));
        let sender = self.create_sender(&session, None);
        Coordinator::new(&session, &sender, step_timeout).recover_share().await
    }

    fn create_sender<'a>(
        &'a self,
        session: &'a Session,
        plan_proof: Option<Arc<CommitteeProof>>,
    ) -> SessionSender<'a> {
        SessionSender { client: self, epoch: &session.epoch, plan_proof, relays: Mutex::default() }
    }

    /// Repeats `request` at the address of `validator_info` until it gets a response under its key,
    /// or under the one at `index` in `validator_set`, which a validator uses until its key
    /// rotation ends.
    pub(crate) async fn wait_for_response(
        &self,
        validator_set: &ValidatorSet,
        (index, validator_info): (ValidatorIndex, &ValidatorInfo),
        request: &Request,
    ) -> Response {
        let address = self.network.get_addresses(index, validator_info).service_address;
        let keys = [validator_info, validator_set.get_validator(index).unwrap_or(validator_info)]
            .map(|validator_info| validator_info.validator_key);
        loop {
            match self.transport.send_request(&self.key, &address, request).await {
                Some((key, response)) if keys.contains(&key) => return response,
                _ => self.transport.start_timer(RETRY_INTERVAL).await,
            }
        }
    }
}

impl SessionSender<'_> {
    /// Sends `step` over the mesh, through more and more relays. A TLS connection needs several
    /// round trips in a row, which a validator that is reachable only for moments does not get.
    async fn wait_for_relayed_reply(&self, recipient: ValidatorIndex, step: CompactStep) -> Reply {
        let CommitteeClient { network, transport, .. } = self.client;
        let interval =
            RELAY_INTERVAL + Duration::from_millis(4 * network.genesis.timing.round_trip_ms);
        let (mut attempts, mut used_relays) =
            (FuturesUnordered::new(), MemberSet::from_iter([recipient]));
        loop {
            let mut timer = transport.start_timer(interval);
            while let Some(result) = run_until(&mut timer, wait_for_next(&mut attempts)).await {
                if let Some(Response::Reply(reply)) = result {
                    return reply;
                }
            }
            let mut relays = self.relays.lock();
            if used_relays.len() <= MAX_RELAY_COUNT
                && let Some(position) =
                    relays.iter().position(|relay| !used_relays.contains(*relay))
            {
                used_relays.insert(relays[position]);
                attempts.push(self.relay_request(relays[position], recipient, &step));
                relays[position..].rotate_left(1);
            }
        }
    }

    async fn relay_request(
        &self,
        relay: ValidatorIndex,
        recipient: ValidatorIndex,
        step: &CompactStep,
    ) -> Option<Response> {
        let (CommitteeClient { network, key, nonce, .. }, validator_set) =
            (self.client, &self.epoch.validator_set);
        let request_id: Digest = hash_value("pelham/resharing/request", &(nonce, recipient, step));
        let context =
            EnvelopeContext { network_id: network.id, request_id, recipient: Some(recipient) };
        let envelope = context.seal_with_signer(key, step).await?;
        let request =
            Request::Relay(Relayed { recipient, request_id, is_response: false, envelope });
        let response = self.client.wait_for_response(
            validator_set,
            (relay, validator_set.get_validator(relay)?),
            &request,
        );
        let Response::Relayed(envelope) = response.await else { return None };
        let expected_key = validator_set.get_validator(recipient)?.validator_key;
        EnvelopeContext { recipient: None, ..context }
            .open_envelope(&envelope, |key| key == expected_key)
            .map(|(_, response)| response)
    }
}

/// Returns the next output of `futures`, and never returns if that is empty.
pub(crate) async fn wait_for_next<F: Future>(futures: &mut FuturesUnordered<F>) -> F::Output {
    if let Some(output) = futures.next().await {
        return output;
    }
    std::future::pending().await
}

impl StepSender for SessionSender<'_> {
    async fn send_step(
        &self,
        index: ValidatorIndex,
        validator_info: &ValidatorInfo,
        step: Step,
    ) -> Option<Reply> {
        let request = match &self.plan_proof {
            Some(proof) => Request::Reshare(proof.clone(), step.clone()),
            None => Request::Recover(self.epoch.get_number(), step.clone()),
        };
        let validator_set = &self.epoch.validator_set;
        let is_on_mesh = validator_set
            .get_validator(index)
            .is_some_and(|it| it.addresses == validator_info.addresses);
        let direct = pin!(async {
            let response = self
                .client
                .wait_for_response(validator_set, (index, validator_info), &request)
                .await;
            let mut relays = self.relays.lock();
            if is_on_mesh && !relays.contains(&index) {
                // In the order of the responses, Byzantine validators could be all the first relays.
                relays.push(index);
                relays.sort_by_cached_key(|relay| {
                    hash_value("pelham/resharing/relay", &(self.client.nonce, relay))
                });
            }
            response
        });
        let response = if is_on_mesh && let Some(proof) = self.plan_proof.as_deref() {
            let step = CompactStep::new(proof.clone(), step);
            let relayed =
                pin!(async { Response::Reply(self.wait_for_relayed_reply(index, step).await) });
            select(direct, relayed).await.factor_first().0
        } else {
            direct.await
        };
        match response {
            Response::Reply(reply) => return Some(reply),
            Response::Refused(reason) => {
                tracing::warn!(index = index.0, ?reason, "a validator refused a step")
            }
            Response::Epoch(_) | Response::Relayed(_) | Response::RulesConfirmed(_) => {}
        }
        None
    }

    fn start_timer(&self, duration: Duration) -> BoxFuture<'static, ()> {
        self.client.transport.start_timer(duration)
    }
}
