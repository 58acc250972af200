//! Reads the requests of the committee protocol, and runs them within limits of memory and CPU time.

use std::{
    collections::{HashMap, VecDeque},
    sync::{Arc, OnceLock},
    time::Duration,
};

use parking_lot::Mutex;
use pelham_crypto::signature::PublicKey;
use pelham_resharing::{
    MAX_MESSAGE_BYTES, Membership, Request, RequestQueue, Requester, Responder, Response,
};
use pelham_tls::stream::Connection;
use pelham_types::{Configuration, OPERATOR, ValidatorIndex, frame::Relayed, wire};
use tokio::{
    sync::{Notify, oneshot},
    task::{AbortHandle, spawn_blocking},
    time::{Instant, timeout, timeout_at},
};

const CONNECTION_TIMEOUT: Duration = Duration::from_secs(60);
/// A further connection closes the oldest one of its role. An operator has one for each relayed step.
const MAX_VALIDATOR_CONNECTIONS: usize = 3;
const MAX_OTHER_CONNECTIONS: usize = 32;

/// What the validator knows about a requester's key. All keys of one role share their limits.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Role {
    Operator,
    Validator(ValidatorIndex),
    /// Neither the epoch nor the ledger lists the key.
    Unlisted,
    /// The validator has not opened its ledger yet.
    Unknown,
}

type Job = Box<dyn FnOnce() + Send>;

/// Runs one job at a time, on a task that starts with the first.
#[derive(Default)]
struct Worker {
    queue: Mutex<RequestQueue<Role, Job>>,
    new_job: Notify,
    task: OnceLock<AbortHandle>,
}

/// Has a worker for each kind of request, so that a flood of one kind delays no other.
pub(crate) struct CommitteeServer {
    membership: Arc<Membership>,
    connections: Mutex<HashMap<Role, VecDeque<AbortHandle>>>,
    proof_worker: Arc<Worker>,
    recovery_worker: Arc<Worker>,
    resharing_worker: Arc<Worker>,
}

impl Worker {
    fn submit_job(self: &Arc<Self>, role: Role, job: impl FnOnce() + Send + 'static) {
        self.queue.lock().push_job(role, Box::new(job));
        self.new_job.notify_one();
        self.task.get_or_init(|| tokio::spawn(self.clone().run_jobs()).abort_handle());
    }

    async fn run_jobs(self: Arc<Self>) {
        let origin = Instant::now();
        let read_clock_us = || origin.elapsed().as_micros() as u64;
        loop {
            let start_us = read_clock_us();
            let next_job = self.queue.lock().pop_job(start_us);
            let deadline_us = self.queue.lock().get_deadline_us();
            if let Some((role, job)) = next_job {
                _ = spawn_blocking(job).await;
                self.queue.lock().record_usage(role, start_us, read_clock_us());
            } else if let Some(deadline_us) = deadline_us {
                _ = timeout_at(
                    origin + Duration::from_micros(deadline_us),
                    self.new_job.notified(),
                )
                .await;
            } else {
                self.new_job.notified().await;
            }
        }
    }
}

impl CommitteeServer {
    pub fn new(membership: Arc<Membership>) -> Self {
        let (connections, proof_worker, recovery_worker, resharing_worker) = Default::default();
        Self { membership, connections, proof_worker, recovery_worker, resharing_worker }
    }

    /// Answers one request in a new task.
    pub fn serve_connection(self: &Arc<Self>, connection: Connection, role: Role) {
        let task = tokio::spawn(timeout(
            CONNECTION_TIMEOUT,
            self.clone().answer_request(connection, role),
        ));
        let mut connections = self.connections.lock();
        let tasks = connections.entry(role).or_default();
        tasks.retain(|task| !task.is_finished());
        tasks.push_back(task.abort_handle());
        let max_count = match role {
            Role::Validator(_) => MAX_VALIDATOR_CONNECTIONS,
            _ => MAX_OTHER_CONNECTIONS,
        };
        let excess_count = tasks.len().saturating_sub(max_count);
        tasks.drain(..excess_count).for_each(|task| task.abort());
    }

    async fn answer_request(self: Arc<Self>, connection: Connection, role: Role) -> Option<()> {
        let is_operator = matches!(role, Role::Operator | Role::Unknown);
        let requester = Requester { key: PublicKey(connection.get_peer_key()), is_operator };
        let (mut reader, mut writer) = connection.split(MAX_MESSAGE_BYTES);
        let bytes = reader.read_message().await.ok()??;
        let worker = match Request::is_proof_exchange(&bytes) {
            true => &self.proof_worker,
            false if is_operator => &self.resharing_worker,
            false => &self.recovery_worker,
        };
        let ((sender, response), membership) = (oneshot::channel(), self.membership.clone());
        let responder: Responder = Box::new(move |response| _ = sender.send(response));
        worker.submit_job(role, move || match borsh::from_slice(&bytes) {
            Ok(request) => membership.handle_request(requester, request, responder),
            Err(_) => responder(Response::Refused("the request is malformed".into())),
        });
        writer.write_message(&wire::to_bytes(&response.await.ok()?)).await.ok()
    }

    /// Queues a message from the mesh. `configuration` has the operators' keys.
    pub fn handle_relayed(
        &self,
        peer: ValidatorIndex,
        relayed: Relayed,
        configuration: Arc<Configuration>,
    ) {
        let is_operator = move |key| {
            let mut keys = configuration.iter_keys().filter(|(owner, _)| *owner == OPERATOR);
            keys.any(|(_, record)| record.key == key && record.revoked_height.is_none())
        };
        if relayed.envelope.len() <= MAX_MESSAGE_BYTES {
            let membership = self.membership.clone();
            let job = move || membership.handle_relayed(peer, relayed, is_operator);
            self.resharing_worker.submit_job(Role::Validator(peer), job);
        }
    }
}
