//! One connection to a gateway. Its task verifies the certificates that arrive.

use std::{pin::pin, sync::Arc, time::Duration};

use bytes::Bytes;
use futures_util::{StreamExt, stream};
use pelham_tls::{
    NetworkError,
    stream::{MessageReader, MessageWriter},
};
use pelham_types::{
    ProofError, ValidatorIndex,
    client_protocol::{ClientRequest, Refusal, ServerMessage},
    wire::{self, WireError},
};
use tokio::{sync::mpsc, task::AbortHandle, time::timeout};

use crate::{
    endpoint::Endpoint,
    routing::{BundleId, GatewayEvent},
};

/// The time within which a gateway must accept one message's bytes.
const WRITE_TIMEOUT: Duration = Duration::from_secs(5);
/// The most messages of one gateway that are verified at a time.
const MAX_UNVERIFIED_MESSAGES: usize = 256;

/// The driver's handle of a connection. Dropping it closes the connection.
pub(super) struct Link {
    /// Distinguishes this connection's events from those of earlier ones to the same gateway.
    pub serial: u64,
    /// Bounded by `max_pending_bytes` and by `WRITE_TIMEOUT`.
    messages: mpsc::UnboundedSender<Bytes>,
    task: AbortHandle,
}

pub(super) struct LinkEvent {
    pub gateway: ValidatorIndex,
    pub serial: u64,
    pub content: EventContent,
}

pub(super) enum EventContent {
    /// A message about a bundle, or about the gateway. Its header has been verified, if it has one.
    Message(BundleId, ServerMessage),
    /// `Closed` or `Misbehaved`.
    End(GatewayEvent),
}

struct LinkTask {
    endpoint: Arc<Endpoint>,
    gateway: ValidatorIndex,
    serial: u64,
    events: mpsc::Sender<LinkEvent>,
}

#[derive(Debug, thiserror::Error)]
enum LinkError {
    #[error(transparent)]
    Network(#[from] NetworkError),
    #[error("the gateway stopped reading")]
    WriteTimeout,
    #[error(transparent)]
    Wire(#[from] WireError),
    #[error(transparent)]
    Proof(#[from] ProofError),
    #[error("the gateway refused a valid request: {0}")]
    Refused(Refusal),
}

impl Link {
    pub fn open(
        endpoint: Arc<Endpoint>,
        gateway: ValidatorIndex,
        serial: u64,
        events: mpsc::Sender<LinkEvent>,
    ) -> Self {
        let configuration_height = endpoint.get_configuration().height;
        let (messages, receiver) = mpsc::unbounded_channel();
        let task = tokio::spawn(LinkTask { endpoint, gateway, serial, events }.run(receiver));
        let link = Self { serial, messages, task: task.abort_handle() };
        link.send_message(
            wire::encode_message(&(
                0u64,
                ClientRequest::SubscribeWithHeaders { configuration_height },
            ))
            .into(),
        );
        link
    }

    pub fn send_message(&self, message: Bytes) {
        // If the task has ended, its last event is on the way to the driver.
        self.messages.send(message).ok();
    }
}

impl Drop for Link {
    fn drop(&mut self) {
        self.task.abort();
    }
}

impl LinkTask {
    async fn run(self, messages: mpsc::UnboundedReceiver<Bytes>) {
        let gateway = self.gateway;
        let event = match self.exchange_messages(messages).await {
            Ok(()) => GatewayEvent::Closed,
            Err(error @ (LinkError::Network(_) | LinkError::WriteTimeout)) => {
                tracing::debug!(gateway, %error, "the connection to a gateway failed");
                GatewayEvent::Closed
            }
            Err(error) => {
                tracing::warn!(gateway, %error, "a gateway violated the protocol");
                GatewayEvent::Misbehaved
            }
        };
        self.send_event(EventContent::End(event)).await;
    }

    async fn exchange_messages(
        &self,
        messages: mpsc::UnboundedReceiver<Bytes>,
    ) -> Result<(), LinkError> {
        let (reader, writer) = self.endpoint.connect(self.gateway).await?;
        tokio::select! {
            result = self.read_messages(reader) => result,
            result = write_messages(writer, messages) => result,
        }
    }

    /// Verifies messages concurrently, so that their certificates share batches, and keeps their order.
    async fn read_messages(&self, reader: MessageReader) -> Result<(), LinkError> {
        let messages = stream::unfold(reader, |mut reader| async move {
            Some((reader.read_message().await.transpose()?, reader))
        });
        let checks = messages.map(|bytes| async move { self.verify_message(bytes?).await });
        let mut contents = pin!(checks.buffered(MAX_UNVERIFIED_MESSAGES));
        while let Some(content) = contents.next().await {
            self.send_event(content?).await;
        }
        Ok(())
    }

    async fn verify_message(&self, bytes: Bytes) -> Result<EventContent, LinkError> {
        let (bundle, message): (BundleId, ServerMessage) = wire::decode_message(&bytes)?;
        match message {
            ServerMessage::Outcomes(ref entries) => {
                self.endpoint.verify_header(&entries.proof).await?
            }
            ServerMessage::Configuration(ref x) => self.endpoint.adopt_configuration(x).await?,
            ServerMessage::Header(ref proof) => self.endpoint.verify_header(proof).await?,
            ServerMessage::Refused(x @ Refusal::Invalid(_)) => return Err(LinkError::Refused(x)),
            _ => {}
        }
        Ok(EventContent::Message(bundle, message))
    }

    async fn send_event(&self, content: EventContent) {
        let event = LinkEvent { gateway: self.gateway, serial: self.serial, content };
        // A driver that has ended aborts this task.
        self.events.send(event).await.ok();
    }
}

async fn write_messages(
    mut writer: MessageWriter,
    mut messages: mpsc::UnboundedReceiver<Bytes>,
) -> Result<(), LinkError> {
    while let Some(message) = messages.recv().await {
        let write = async {
            writer.queue_message(&message).await?;
            if messages.is_empty() { writer.flush().await } else { Ok(()) }
        };
        timeout(WRITE_TIMEOUT, write).await.map_err(|_| LinkError::WriteTimeout)??;
    }
    Ok(())
}
