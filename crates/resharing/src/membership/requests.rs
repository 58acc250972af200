//! Answers the requests of the committee protocol.
//!
//! A request of a later epoch gets no response, so its sender repeats it until the validator has
//! entered that epoch.

use std::sync::Arc;

use pelham_crypto::signature::PublicKey;
use pelham_types::{CommitteeProof, RuleActivation, RuleVersion, get_latest_rule_version};
use pelham_validator::record_unused_share;

use super::Membership;
use crate::{Purpose, Refusal, Reply, Request, Response, Session, Step};

/// The authenticated sender of a request.
#[derive(Clone, Copy)]
pub struct Requester {
    /// Its TLS key.
    pub key: PublicKey,
    /// Whether it may coordinate a resharing. A validator without a ledger cannot know the
    /// operators' keys, so it allows any.
    pub is_operator: bool,
}

/// Sends the response to one request. Dropping it closes the connection.
pub type Responder = Box<dyn FnOnce(Response) + Send>;

/// A response, none for a request of a later epoch, or the reason for a refusal.
type RequestResult = Result<Option<Response>, String>;

impl Membership {
    /// Answers `request`. A step takes up to 100 ms of CPU time at n = 120, and may write the key file.
    pub fn handle_request(&self, requester: Requester, request: Request, responder: Responder) {
        let result = match request {
            Request::ExchangeProofs(proof) => self.answer_proof(proof),
            Request::Recover(number, step) => self.take_recovery_step(requester.key, number, step),
            _ if !requester.is_operator => Err("the requester is not an operator".into()),
            Request::Reshare(proof, step) => self.take_resharing_step(requester.key, proof, step),
            Request::ConfirmRules(rule_version) => self.confirm_rules(rule_version),
            Request::Relay(request) => return self.forward_request(request, responder),
        };
        if let Some(response) = result.unwrap_or_else(|reason| Some(Response::Refused(reason))) {
            responder(response);
        }
    }

    fn confirm_rules(&self, rule_version: RuleVersion) -> RequestResult {
        if rule_version > get_latest_rule_version() {
            return Err(format!("its latest rule version is {}", get_latest_rule_version()));
        }
        let message = RuleActivation::hash_readiness(&self.get_network().id, rule_version);
        Ok(Some(Response::RulesConfirmed(self.identity.lock().sign(&message))))
    }

    fn answer_proof(&self, presented: Option<Arc<CommitteeProof>>) -> RequestResult {
        let number = presented.as_ref().map_or(0, |proof| proof.get_epoch_number());
        let height = presented.as_ref().map_or(0, |proof| proof.proof.header.height);
        if let Some(presented) = presented.filter(|_| height > self.get_proven_height()) {
            self.accept_proof(&presented)?;
        }
        if number > self.get_epoch_number() {
            return Ok(None);
        }
        let later_proof = self.get_proof().filter(|proof| proof.get_epoch_number() > number);
        let latest_proof = self.get_latest_proof().filter(|it| it.proof.header.height > height);
        Ok(Some(Response::Epoch(later_proof.or(latest_proof))))
    }

    /// Verifies `proof`, and keeps it if it is of a later epoch or the latest of the current one.
    pub(super) fn accept_proof(&self, proof: &Arc<CommitteeProof>) -> Result<(), String> {
        if !self.setup.verify_proof(proof) {
            return Err("the committee proof is invalid".into());
        }
        self.present_proof(proof.clone());
        self.adopt_latest_proof(proof.clone()).map_err(|error| {
            tracing::error!(%error, "cannot store a committee proof");
            "it cannot store the committee proof".into()
        })
    }

    pub(super) fn take_resharing_step(
        &self,
        coordinator: PublicKey,
        proof: Arc<CommitteeProof>,
        step: Step,
    ) -> RequestResult {
        self.accept_proof(&proof)?;
        let (network, committee) = (self.get_network(), &proof.committee);
        if proof.get_epoch_number() > network.epoch.get_number() {
            return Ok(None);
        }
        let plan = committee
            .plan
            .clone()
            .filter(|_| proof.get_epoch_number() == network.epoch.get_number());
        let plan = plan.ok_or("the proof has no plan for a future epoch")?;
        if self.get_latest_proof().is_none_or(|latest| latest.committee.plan != committee.plan) {
            return Err(Refusal::ReplacedPlan.to_string());
        }
        let purpose = Purpose::Reshare(plan, coordinator);
        self.take_step(&Session::new(network, committee.epoch.clone(), purpose), step)
    }

    fn take_recovery_step(&self, requester: PublicKey, number: u32, step: Step) -> RequestResult {
        let network = self.get_network();
        let epoch = network.epoch.clone();
        if number > epoch.get_number() {
            return Ok(None);
        } else if number < epoch.get_number() {
            return Err(format!("it is in epoch {}", epoch.get_number()));
        }
        let validator_info = epoch
            .validator_set
            .iter_validators()
            .find(|(_, validator_info)| validator_info.validator_key == requester);
        let (index, _) = validator_info.ok_or("the requester is not a validator")?;
        self.take_step(&Session::new(network, epoch, Purpose::Recover(index)), step)
    }

    fn take_step(&self, session: &Session, step: Step) -> RequestResult {
        let mut result = None;
        let update = self.setup.key_store.update_keys(Box::new(|keys| {
            let participant = self.participant.lock().clone();
            let reply = participant.handle_step(session, keys, step, &mut *self.setup.rng.lock());
            let is_confirmed = matches!(reply, Ok(Reply::Confirmation { .. }));
            if is_confirmed && let Some((epoch_number, key)) = keys.get_first_share(session) {
                record_unused_share(&*self.setup.mirror, epoch_number, key);
            }
            result = Some(reply.map(Response::Reply).map_err(|refusal| refusal.to_string()));
            is_confirmed
        }));
        if let Err(error) = update {
            tracing::error!(%error, "cannot store a new share");
            return Err("it cannot update its key file".into());
        }
        result.transpose()
    }
}
