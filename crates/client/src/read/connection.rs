//! Request and response over one connection to each validator, opened on demand.
//!
//! Reads do not share the connections of submissions, so a large response delays no heartbeat.
//! While a stream is open, the same connections carry the payloads that gateways push.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    sync::{
        Arc,
        atomic::{AtomicU64, AtomicUsize, Ordering},
    },
    time::Duration,
};

use parking_lot::Mutex;
use pelham_tls::{
    PublicKey,
    stream::{MessageReader, MessageWriter},
};
use pelham_types::{
    ValidatorIndex,
    client_protocol::{ClientRequest, HEIGHT_WAIT, ServerMessage},
    wire,
};
use tokio::{sync::mpsc, time::timeout};

use crate::endpoint::Endpoint;

/// A connection that delivers no byte for this long is closed, unless it only awaits pushes.
const IDLE_TIMEOUT: Duration = HEIGHT_WAIT.saturating_mul(3);
/// The most requests that wait to be written to one connection.
const REQUEST_QUEUE_LENGTH: usize = 256;
/// The most pushes and announcements that wait for their subscriber.
const PUSH_QUEUE_LENGTH: usize = 2;

/// A response, or the description of the connection's failure.
pub(super) type Response = Result<ServerMessage, String>;
/// The validators whose messages had partly arrived, each with all the bytes that it had sent.
pub(super) type PartialSizes = BTreeSet<(ValidatorIndex, u64)>;
/// The reason for which a connection ended.
type ConnectionEnd = Result<std::convert::Infallible, Box<dyn std::error::Error + Send + Sync>>;
type Request = (ClientRequest, mpsc::Sender<Response>);
/// The `partial_bytes` and the `complete_bytes` of a [`ConnectionHandle`].
type Gauges = (Arc<AtomicUsize>, Arc<AtomicU64>);
/// By request id.
type Waiters = Mutex<HashMap<u64, Waiter>>;

#[derive(Clone)]
struct Waiter {
    sender: mpsc::Sender<Response>,
    /// Whether the request has any number of responses.
    is_subscription: bool,
}

struct ConnectionHandle {
    requests: mpsc::Sender<Request>,
    /// The validator's key when the connection was opened. A replaced validator may keep answering.
    validator_key: Option<PublicKey>,
    /// The bytes that have arrived of an incomplete message.
    partial_bytes: Arc<AtomicUsize>,
    /// The bytes of the complete messages, on this connection and on its predecessors.
    complete_bytes: Arc<AtomicU64>,
}

impl ConnectionHandle {
    fn count_received_bytes(&self) -> u64 {
        let partial_bytes = self.partial_bytes.load(Ordering::Relaxed) as u64;
        self.complete_bytes.load(Ordering::Relaxed) + partial_bytes
    }

    fn is_receiving(&self) -> bool {
        !self.requests.is_closed() && self.partial_bytes.load(Ordering::Relaxed) > 0
    }
}

pub(super) struct ConnectionPool {
    endpoint: Arc<Endpoint>,
    connections: Mutex<BTreeMap<ValidatorIndex, ConnectionHandle>>,
}

impl ConnectionPool {
    pub fn new(endpoint: Arc<Endpoint>) -> Self {
        Self { endpoint, connections: Mutex::default() }
    }

    pub async fn send_request(
        &self,
        validator: ValidatorIndex,
        request: ClientRequest,
    ) -> Response {
        let response = self.open_request(validator, request).await.recv().await;
        response.unwrap_or_else(|| Err("the connection was closed".into()))
    }

    /// Sends `request`, and returns its responses. Those of a subscription end with the connection,
    /// and once the receiver is dropped, the next one closes the connection.
    pub async fn open_request(
        &self,
        validator: ValidatorIndex,
        request: ClientRequest,
    ) -> mpsc::Receiver<Response> {
        let (sender, receiver) = mpsc::channel(PUSH_QUEUE_LENGTH);
        // A failed send drops `sender`, which `receiver` reports.
        self.get_connection(validator).send((request, sender)).await.ok();
        receiver
    }

    /// Returns whether a large message of `validator` has partly arrived.
    pub fn is_receiving(&self, validator: ValidatorIndex) -> bool {
        self.connections.lock().get(&validator).is_some_and(ConnectionHandle::is_receiving)
    }

    /// The same for any validator.
    pub fn is_any_receiving(&self) -> bool {
        self.connections.lock().values().any(ConnectionHandle::is_receiving)
    }

    /// Returns about the number of bytes that `validator` has ever sent.
    pub fn count_received_bytes(&self, validator: ValidatorIndex) -> u64 {
        self.connections.lock().get(&validator).map_or(0, ConnectionHandle::count_received_bytes)
    }

    /// Returns whether a large message of a validator that `is_source` accepts has partly arrived,
    /// and has grown since the last call with `sizes`.
    pub fn check_progress(
        &self,
        is_source: impl Fn(ValidatorIndex) -> bool,
        sizes: &mut PartialSizes,
    ) -> bool {
        let connections = self.connections.lock();
        let receiving =
            (connections.iter()).filter(|(index, x)| x.is_receiving() && is_source(**index));
        let current = receiving.map(|(&index, x)| (index, x.count_received_bytes())).collect();
        let previous = std::mem::replace(sizes, current);
        !sizes.is_subset(&previous)
    }

    fn get_connection(&self, validator: ValidatorIndex) -> mpsc::Sender<Request> {
        let mut connections = self.connections.lock();
        let validator_key = self.endpoint.find_validator_key(validator);
        let is_outdated =
            |x: &ConnectionHandle| x.requests.is_closed() || x.validator_key != validator_key;
        if connections.get(&validator).is_none_or(is_outdated) {
            let (sender, requests) = mpsc::channel(REQUEST_QUEUE_LENGTH);
            let (endpoint, partial_bytes) = (Arc::clone(&self.endpoint), Arc::default());
            let earlier_bytes = connections.get(&validator).map(|x| x.count_received_bytes());
            let complete_bytes = Arc::new(AtomicU64::new(earlier_bytes.unwrap_or(0)));
            let gauges = (Arc::clone(&partial_bytes), Arc::clone(&complete_bytes));
            tokio::spawn(run_connection(endpoint, validator, requests, gauges));
            connections.insert(
                validator,
                ConnectionHandle { requests: sender, validator_key, partial_bytes, complete_bytes },
            );
        }
        connections[&validator].requests.clone()
    }
}

async fn run_connection(
    endpoint: Arc<Endpoint>,
    validator: ValidatorIndex,
    mut requests: mpsc::Receiver<Request>,
    gauges: Gauges,
) {
    let waiters = Waiters::default();
    let Err(cause) = match endpoint.connect(validator).await {
        Ok((reader, writer)) => tokio::select! {
            result = read_responses(reader, &waiters, gauges) => result,
            result = write_requests(writer, &mut requests, &waiters) => result,
        },
        Err(error) => Err(error.into()),
    };
    requests.close();
    let unsent = std::iter::from_fn(|| requests.try_recv().ok().map(|(_, sender)| sender));
    for sender in waiters.into_inner().into_values().map(|waiter| waiter.sender).chain(unsent) {
        sender.try_send(Err(cause.to_string())).ok();
    }
}

async fn read_responses(
    mut reader: MessageReader,
    waiters: &Waiters,
    (partial_bytes, complete_bytes): Gauges,
) -> ConnectionEnd {
    reader.set_progress_gauge(Arc::clone(&partial_bytes));
    let mut checked_bytes = 0;
    loop {
        let result = timeout(IDLE_TIMEOUT, reader.read_message()).await;
        let received_bytes = if result.is_ok() { 0 } else { partial_bytes.load(Ordering::Relaxed) };
        // On a slow link, one message can take longer than the timeout.
        if std::mem::replace(&mut checked_bytes, received_bytes) < received_bytes {
            continue;
        }
        let Ok(bytes) = result else {
            let waiters = waiters.lock();
            let is_subscribed = |x: &Waiter| x.is_subscription && !x.sender.is_closed();
            if !waiters.is_empty() && waiters.values().all(is_subscribed) {
                continue;
            }
            return Err(format!("the validator sent nothing for {IDLE_TIMEOUT:?}").into());
        };
        let bytes = bytes?.ok_or("the validator closed the connection")?;
        complete_bytes.fetch_add(bytes.len() as u64, Ordering::Relaxed);
        let (request_id, message) = wire::decode_message::<(u64, ServerMessage)>(&bytes)?;
        // The requester may have got its answer elsewhere.
        let Some(waiter) = waiters.lock().get(&request_id).cloned() else { continue };
        let is_delivered = waiter.sender.send(Ok(message)).await.is_ok();
        if !waiter.is_subscription {
            waiters.lock().remove(&request_id);
        } else if !is_delivered {
            return Err("the subscription to payloads has ended".into());
        }
    }
}

async fn write_requests(
    mut writer: MessageWriter,
    requests: &mut mpsc::Receiver<Request>,
    waiters: &Waiters,
) -> ConnectionEnd {
    let mut request_id = 0u64;
    while let Some((request, sender)) = requests.recv().await {
        request_id += 1;
        let is_subscription = matches!(request, ClientRequest::SubscribePayloads { .. });
        if is_subscription || request_id.is_multiple_of(REQUEST_QUEUE_LENGTH as u64) {
            // A subscription replaces the previous one.
            let is_current = |waiter: &Waiter| match waiter.is_subscription {
                true => !is_subscription,
                false => !waiter.sender.is_closed(),
            };
            waiters.lock().retain(|_, waiter| is_current(waiter));
        }
        waiters.lock().insert(request_id, Waiter { sender, is_subscription });
        writer.write_message(&wire::encode_message(&(request_id, request))).await?;
    }
    Err("the client was dropped".into())
}
