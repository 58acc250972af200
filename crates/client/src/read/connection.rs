//! Request and response over one connection to each validator, opened on demand.
//!
//! Reads do not share the connections of submissions, so a large response delays no heartbeat.
//! While a stream is open, the same connections carry the payloads that gateways push.

use std::{
    collections::{BTreeMap, HashMap},
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use pelham_tls::stream::{MessageReader, MessageWriter};
use pelham_types::{
    ValidatorIndex,
    client_protocol::{ClientRequest, HEIGHT_WAIT, ServerMessage},
    wire,
};
use tokio::{
    sync::{mpsc, oneshot},
    time::timeout,
};

use crate::endpoint::Endpoint;

/// A connection that delivers nothing for this long is closed, unless it only awaits pushes.
const IDLE_TIMEOUT: Duration = HEIGHT_WAIT.saturating_mul(3);
/// The most requests that wait to be written to one connection.
const REQUEST_QUEUE_LENGTH: usize = 256;
/// The most pushes and announcements that wait for their subscriber.
const PUSH_QUEUE_LENGTH: usize = 2;

/// A response, or the description of the connection's failure.
pub(super) type Response = Result<ServerMessage, String>;
type Request = (ClientRequest, oneshot::Sender<Response>);
type Waiters = Mutex<HashMap<u64, oneshot::Sender<Response>>>;

pub(super) struct ConnectionPool {
    endpoint: Arc<Endpoint>,
    connections: Mutex<BTreeMap<ValidatorIndex, ConnectionHandle>>,
}

#[derive(Clone)]
struct ConnectionHandle {
    requests: mpsc::Sender<Request>,
    connection: Arc<Connection>,
}

struct Connection {
    validator: ValidatorIndex,
    waiters: Waiters,
    subscriber: Mutex<Option<mpsc::Sender<ServerMessage>>>,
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
        let (sender, receiver) = oneshot::channel();
        // A failed send drops `sender`, which `receiver` reports.
        self.get_connection(validator).requests.send((request, sender)).await.ok();
        receiver.await.unwrap_or_else(|_| Err("the connection was closed".into()))
    }

    /// Returns the pushes and announcements of `validator`, which end with the connection. Once the
    /// receiver is dropped, the next one closes the connection.
    pub async fn subscribe_to_payloads(
        &self,
        validator: ValidatorIndex,
    ) -> mpsc::Receiver<ServerMessage> {
        let (sender, receiver) = mpsc::channel(PUSH_QUEUE_LENGTH);
        let ConnectionHandle { requests, connection } = self.get_connection(validator);
        *connection.subscriber.lock() = Some(sender);
        if requests.send((ClientRequest::SubscribePayloads, oneshot::channel().0)).await.is_err() {
            *connection.subscriber.lock() = None;
        }
        receiver
    }

    fn get_connection(&self, validator: ValidatorIndex) -> ConnectionHandle {
        let mut connections = self.connections.lock();
        if let Some(handle) = connections.get(&validator).filter(|x| !x.requests.is_closed()) {
            return handle.clone();
        }
        let (requests, receiver) = mpsc::channel(REQUEST_QUEUE_LENGTH);
        let (waiters, subscriber) = Default::default();
        let connection = Arc::new(Connection { validator, waiters, subscriber });
        tokio::spawn(Arc::clone(&connection).run(Arc::clone(&self.endpoint), receiver));
        let handle = ConnectionHandle { requests, connection };
        connections.insert(validator, handle.clone());
        handle
    }
}

impl Connection {
    async fn run(self: Arc<Self>, endpoint: Arc<Endpoint>, mut requests: mpsc::Receiver<Request>) {
        let cause = match endpoint.connect(self.validator).await {
            Ok((reader, writer)) => tokio::select! {
                cause = self.read_responses(reader) => cause,
                cause = write_requests(writer, &mut requests, &self.waiters) => cause,
            },
            Err(error) => error.to_string(),
        };
        requests.close();
        *self.subscriber.lock() = None;
        let unsent = std::iter::from_fn(|| requests.try_recv().ok().map(|(_, sender)| sender));
        for sender in std::mem::take(&mut *self.waiters.lock()).into_values().chain(unsent) {
            sender.send(Err(cause.clone())).ok();
        }
    }

    /// Returns the reason for which the connection ended.
    async fn read_responses(&self, mut reader: MessageReader) -> String {
        loop {
            let bytes = match timeout(IDLE_TIMEOUT, reader.read_message()).await {
                Ok(Ok(Some(bytes))) => bytes,
                Ok(Ok(None)) => return "the validator closed the connection".into(),
                Ok(Err(error)) => return error.to_string(),
                Err(_) if self.is_awaiting_only_pushes() => continue,
                Err(_) => return format!("the validator sent nothing for {IDLE_TIMEOUT:?}"),
            };
            let (request_id, message) = match wire::decode_message::<(u64, ServerMessage)>(&bytes) {
                Ok(response) => response,
                Err(error) => return error.to_string(),
            };
            // The requester may have got its answer elsewhere.
            let waiter = self.waiters.lock().remove(&request_id);
            if let Some(waiter) = waiter {
                waiter.send(Ok(message)).ok();
            } else if let ServerMessage::PushedPayloads(_) | ServerMessage::Announcement { .. } =
                message
            {
                let subscriber = self.subscriber.lock().clone();
                let Some(subscriber) = subscriber else { return "nothing was subscribed".into() };
                if subscriber.send(message).await.is_err() {
                    return "the subscription to payloads has ended".into();
                }
            }
        }
    }

    fn is_awaiting_only_pushes(&self) -> bool {
        let is_subscribed = self.subscriber.lock().as_ref().is_some_and(|x| !x.is_closed());
        is_subscribed && self.waiters.lock().is_empty()
    }
}

/// Returns the reason for which the connection ended.
async fn write_requests(
    mut writer: MessageWriter,
    requests: &mut mpsc::Receiver<Request>,
    waiters: &Waiters,
) -> String {
    let mut request_id = 0u64;
    while let Some((request, sender)) = requests.recv().await {
        request_id += 1;
        if request_id.is_multiple_of(REQUEST_QUEUE_LENGTH as u64) {
            waiters.lock().retain(|_, sender| !sender.is_closed());
        }
        if !sender.is_closed() {
            waiters.lock().insert(request_id, sender);
        }
        let message = wire::encode_message(&(request_id, request));
        if let Err(error) = writer.write_message(&message).await {
            return error.to_string();
        }
    }
    "the client was dropped".into()
}
