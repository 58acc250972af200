//! One client connection.

use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

use pelham_network::{
    NetworkError,
    stream::{Connection, MessageReader, MessageWriter},
};
use pelham_types::{
    MemberIndex,
    client_protocol::{ClientRequest, HEARTBEAT_INTERVAL, MAX_REQUEST_BYTES, ServerMessage},
    wire::{self, WireError},
};
use tokio::{
    sync::{Notify, OwnedSemaphorePermit, mpsc},
    task::JoinSet,
    time::{MissedTickBehavior, error::Elapsed, interval_at, timeout},
};

use crate::{Gateway, quota::MemberQuota};

/// The time within which a client must accept one message's bytes.
const WRITE_TIMEOUT: Duration = Duration::from_secs(10);

/// The sending side of a connection, which any thread may use.
pub(crate) struct Session {
    pub member: MemberIndex,
    pub quota: Arc<MemberQuota>,
    /// Bounded by `quota.outgoing_bytes`.
    outbox: mpsc::UnboundedSender<Outgoing>,
    overflow_signal: Notify,
    /// The id of the `Subscribe` request, once there is one.
    heartbeat_id: OnceLock<u64>,
}

/// A request that has yet to be answered.
#[derive(Clone)]
pub(crate) struct Requester {
    pub session: Arc<Session>,
    pub request_id: u64,
}

struct Outgoing {
    bytes: Vec<u8>,
    /// Released when the message has been written.
    _permits: [Option<OwnedSemaphorePermit>; 2],
}

#[derive(Debug, thiserror::Error)]
enum SessionError {
    #[error(transparent)]
    Network(#[from] NetworkError),
    #[error(transparent)]
    Wire(#[from] WireError),
    #[error("the client stopped reading")]
    WriteTimeout(#[from] Elapsed),
    #[error("the member's unread responses exceed their limit")]
    Overflow,
}

impl Requester {
    /// Queues `message`, or closes the connection if the member has too many unread bytes.
    pub fn send_message(&self, message: &ServerMessage) {
        self.send_with_permit(message, None);
    }

    /// Like [`Self::send_message`], and holds `permit` until the message is written.
    pub fn send_with_permit(&self, message: &ServerMessage, permit: Option<OwnedSemaphorePermit>) {
        let Session { quota, outbox, overflow_signal, .. } = &*self.session;
        let bytes = wire::encode_message(&(self.request_id, message));
        let size_bytes = (bytes.len() + size_of::<Outgoing>()) as u32;
        match Arc::clone(&quota.outgoing_bytes).try_acquire_many_owned(size_bytes) {
            // The connection may have ended.
            Ok(space) => _ = outbox.send(Outgoing { bytes, _permits: [Some(space), permit] }),
            Err(_) => overflow_signal.notify_one(),
        }
    }

    pub fn is_connected(&self) -> bool {
        !self.session.outbox.is_closed()
    }
}

impl Gateway {
    /// Serves `member`, whose key authenticated `connection`, until the connection ends.
    pub async fn serve_connection(self: &Arc<Self>, member: MemberIndex, connection: Connection) {
        let Some(quota) = self.quotas.get(&member).cloned() else { return };
        let (reader, writer) = connection.split(MAX_REQUEST_BYTES);
        let (outbox, outgoing) = mpsc::unbounded_channel();
        let (overflow_signal, heartbeat_id) = (Notify::new(), OnceLock::new());
        let session = Arc::new(Session { member, quota, outbox, overflow_signal, heartbeat_id });
        self.metrics.lock().connection_count += 1;
        let result = tokio::select! {
            result = self.read_requests(reader, &session) => result,
            result = self.write_messages(writer, outgoing, &session) => result,
            () = session.overflow_signal.notified() => Err(SessionError::Overflow),
        };
        self.metrics.lock().connection_count -= 1;
        if let Err(error) = result {
            tracing::debug!(member, %error, "a client connection failed");
        }
    }

    /// Handles submissions in order and reads concurrently.
    async fn read_requests(
        self: &Arc<Self>,
        mut reader: MessageReader,
        session: &Arc<Session>,
    ) -> Result<(), SessionError> {
        let mut reads = JoinSet::new();
        while let Some(bytes) = reader.read_message().await? {
            let (request_id, request) = wire::decode_message(&bytes)?;
            let requester = Requester { session: Arc::clone(session), request_id };
            match request {
                ClientRequest::Subscribe if session.heartbeat_id.set(request_id).is_ok() => {
                    requester.send_message(&self.build_heartbeat());
                }
                ClientRequest::Submit { bundle, payloads } => {
                    self.handle_submit(requester, bundle, payloads).await;
                }
                ClientRequest::Await { bundle_digest, ids } => {
                    self.handle_await(requester, bundle_digest, ids).await;
                }
                request => {
                    let slot = Arc::clone(&session.quota.queued_reads).acquire_owned().await;
                    while reads.try_join_next().is_some() {}
                    let gateway = Arc::clone(self);
                    reads.spawn(async move {
                        gateway.handle_read(requester, request).await;
                        drop(slot);
                    });
                }
            }
        }
        Ok(())
    }

    async fn write_messages(
        &self,
        mut writer: MessageWriter,
        mut outgoing: mpsc::UnboundedReceiver<Outgoing>,
        session: &Session,
    ) -> Result<(), SessionError> {
        let mut ticker = interval_at(self.started_at, HEARTBEAT_INTERVAL);
        ticker.set_missed_tick_behavior(MissedTickBehavior::Skip);
        loop {
            let heartbeat_id = session.heartbeat_id.get();
            let message = tokio::select! {
                // A heartbeat follows the reports that were queued before it.
                biased;
                Some(message) = outgoing.recv() => message,
                _ = ticker.tick(), if heartbeat_id.is_some() => {
                    let heartbeat = (heartbeat_id.unwrap_or(&0), self.build_heartbeat());
                    Outgoing { bytes: wire::encode_message(&heartbeat), _permits: [None, None] }
                }
                else => return Ok(()),
            };
            let write = async {
                writer.queue_message(&message.bytes).await?;
                if outgoing.is_empty() { writer.flush().await } else { Ok(()) }
            };
            timeout(WRITE_TIMEOUT, write).await??;
        }
    }

    fn build_heartbeat(&self) -> ServerMessage {
        let certified_height = self.store.get_certified_height();
        ServerMessage::Heartbeat { certified_height, is_ready: self.sink.is_ready() }
    }
}
