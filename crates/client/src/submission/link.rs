//! One connection to a gateway. Its task verifies the certificates that arrive.

use std::{pin::pin, sync::Arc, time::Duration};

use bytes::Bytes;
use futures_util::{FutureExt, Stream, StreamExt, stream};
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
    /// A message whose header, if it has one, is verified; or how the connection ended.
    pub content: Result<(BundleId, ServerMessage), GatewayEvent>,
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
        let task = tokio::spawn(async move {
            // A driver that has ended aborts this task.
            let send_event =
                |content| events.send(LinkEvent { gateway, serial, content }).map(drop);
            let exchange_messages = async {
                let (reader, writer) = endpoint.connect(gateway).await?;
                let mut messages = pin!(read_messages(&endpoint, reader));
                let forward_messages = async {
                    while let Some(message) = messages.next().await {
                        send_event(Ok(message?)).await;
                    }
                    Ok(())
                };
                tokio::select! {
                    result = forward_messages => result,
                    result = write_messages(writer, receiver) => result,
                }
            };
            let event = classify_end(gateway, exchange_messages.await);
            send_event(Err(event)).await;
        });
        let link = Self { serial, messages, task: task.abort_handle() };
        let request = ClientRequest::SubscribeWithHeaders { configuration_height };
        link.send_message(wire::encode_message(&(0u64, request)).into());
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

fn classify_end(gateway: ValidatorIndex, result: Result<(), LinkError>) -> GatewayEvent {
    match result {
        Ok(()) | Err(LinkError::Network(_) | LinkError::WriteTimeout) => {
            tracing::debug!(gateway = gateway.0, ?result, "the connection to a gateway ended");
            GatewayEvent::Closed
        }
        Err(error) => {
            tracing::warn!(gateway = gateway.0, %error, "a gateway violated the protocol");
            GatewayEvent::Misbehaved
        }
    }
}

/// Verifies messages concurrently, so that their certificates share batches, and keeps their order.
fn read_messages(
    endpoint: &Endpoint,
    reader: MessageReader,
) -> impl Stream<Item = Result<(BundleId, ServerMessage), LinkError>> + Send {
    let messages = stream::unfold(reader, |mut reader| async move {
        Some((reader.read_message().await.transpose()?, reader))
    });
    let verify_message = move |bytes: Result<Bytes, NetworkError>| async move {
        let (bundle, message) = wire::decode_message(&bytes?)?;
        match message {
            ServerMessage::Outcomes(ref entries) => endpoint.verify_header(&entries.proof).await?,
            ServerMessage::Configuration(ref x) => endpoint.adopt_configuration(x).await?,
            ServerMessage::Header(ref proof) => endpoint.verify_header(proof).await?,
            ServerMessage::Refused(x @ Refusal::Invalid(_)) => return Err(LinkError::Refused(x)),
            _ => {}
        }
        Ok((bundle, message))
    };
    messages.map(verify_message).buffered(MAX_UNVERIFIED_MESSAGES)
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
