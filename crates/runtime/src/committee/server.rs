//! Answers the requests of the committee protocol.

use std::{collections::HashMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use pelham_resharing::{MAX_MESSAGE_BYTES, Purpose, Reply, Request, Response, Session, Step};
use pelham_tls::{
    PublicKey,
    stream::{Connection, Protocol},
};
use pelham_types::{CommitteeProof, wire};
use pelham_validator::record_unused_share;
use tokio::time::{Instant, sleep_until, timeout};

use super::Membership;

const CONNECTION_TIMEOUT: Duration = Duration::from_secs(60);

/// What the ledger's configuration says about a requester's key.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Role {
    Operator,
    Member,
    Unlisted,
}

/// Limits requests to a third of a core, and serves their requesters in turn.
#[derive(Default)]
pub(super) struct StepLimiter {
    requesters: Mutex<HashMap<PublicKey, Arc<tokio::sync::Mutex<()>>>>,
    next_start: tokio::sync::Mutex<Option<Instant>>,
}

impl StepLimiter {
    async fn run_job(
        &self,
        requester: PublicKey,
        job: impl FnOnce() -> Response + Send + 'static,
    ) -> Option<Response> {
        self.requesters.lock().retain(|_, queue| Arc::strong_count(queue) > 1);
        let queue = self.requesters.lock().entry(requester).or_default().clone();
        let _turn = queue.lock().await;
        let mut next_start = self.next_start.lock().await;
        sleep_until(next_start.unwrap_or_else(Instant::now)).await;
        let started_at = Instant::now();
        let response = tokio::task::spawn_blocking(job).await.ok();
        *next_start = Some(started_at + 3 * started_at.elapsed());
        response
    }
}

impl Membership {
    /// Answers one request.
    pub async fn serve_connection(self: Arc<Self>, connection: Connection, role: Role) {
        if connection.get_protocol() != Protocol::Committee {
            return;
        }
        let requester = connection.get_peer_key();
        let (mut reader, mut writer) = connection.split(MAX_MESSAGE_BYTES);
        let answer_request = async {
            let bytes = reader.read_message().await.ok()??;
            let membership = self.clone();
            let job = move || {
                let Ok(request) = borsh::from_slice(&bytes) else {
                    return Response::Refused("the request is malformed".into());
                };
                membership
                    .handle_request(requester, role == Role::Operator, request)
                    .unwrap_or_else(Response::Refused)
            };
            // Unlisted keys cost nothing to generate, so they share one queue.
            let queue_key = if role == Role::Unlisted { [0; 32] } else { requester };
            let response = self.limiter.run_job(queue_key, job).await?;
            writer.write_message(&wire::to_bytes(&response)).await.ok()
        };
        _ = timeout(CONNECTION_TIMEOUT, answer_request).await;
    }

    fn handle_request(
        &self,
        requester: PublicKey,
        is_operator: bool,
        request: Request,
    ) -> Result<Response, String> {
        match request {
            Request::ExchangeProofs(presented) => {
                let (network, number) =
                    (self.get_network(), presented.as_ref().map_or(0, |it| it.get_epoch_number()));
                if let Some(presented) = presented.filter(|_| number > network.epoch.get_number()) {
                    presented.verify(&network).map_err(|error| error.to_string())?;
                    *self.presented_proof.lock() = Some(presented);
                }
                let proof = self.proof.lock().clone();
                Ok(Response::Epoch(proof.filter(|proof| proof.get_epoch_number() > number)))
            }
            Request::Reshare(..) if !is_operator => Err("the requester is not an operator".into()),
            Request::Reshare(proof, step) => self.take_step(&self.open_resharing(&proof)?, step),
            Request::Recover(number, step) => {
                self.take_step(&self.open_recovery(requester, number)?, step)
            }
        }
    }

    fn open_resharing(&self, proof: &Arc<CommitteeProof>) -> Result<Session, String> {
        let network = self.get_network();
        proof.verify(&network).map_err(|error| error.to_string())?;
        // A new validator may reach none of the validators of the genesis.
        if network
            .epoch
            .roster
            .iter_seats()
            .all(|(_, seat)| seat.validator_key.0 != self.get_identity().get_public_key())
        {
            self.adopt_proof(proof.clone()).map_err(|error| error.to_string())?;
        }
        let plan = proof
            .committee
            .plan
            .clone()
            .filter(|_| proof.get_epoch_number() >= network.epoch.get_number());
        let plan = plan.ok_or("the proof has no plan for a future epoch")?;
        Ok(Session::new(network, proof.committee.epoch.clone(), Purpose::Reshare(plan)))
    }

    fn open_recovery(&self, requester: PublicKey, number: u32) -> Result<Session, String> {
        let network = self.get_network();
        let epoch = network.epoch.clone();
        if epoch.get_number() != number {
            return Err(format!("it is in epoch {}", epoch.get_number()));
        }
        let seat = epoch.roster.iter_seats().find(|(_, seat)| seat.validator_key.0 == requester);
        let (index, _) = seat.ok_or("the requester is not a validator")?;
        Ok(Session::new(network, epoch, Purpose::Recover(index)))
    }

    fn take_step(&self, session: &Session, step: Step) -> Result<Response, String> {
        let result = self.key_file.update_keys(|keys| {
            let reply = self.participant.lock().handle_step(session, keys, step, &mut rand::rng());
            let is_changed = matches!(reply, Ok(Reply::Confirmation { .. }));
            if let Some((epoch_number, key)) = keys.get_first_share(session).filter(|_| is_changed)
            {
                record_unused_share(&*self.mirror, epoch_number, key);
            }
            (reply, is_changed)
        });
        let result =
            result.inspect_err(|error| tracing::error!(%error, "cannot store a new share"));
        let reply = result.map_err(|_| "it cannot update its key file")?;
        reply.map(Response::Reply).map_err(|refusal| refusal.to_string())
    }
}
