//! One connection to a gateway. Its task verifies the certificates that arrive.

use std::{
    pin::pin,
    sync::{Arc, Weak},
    time::Duration,
};

use bytes::Bytes;
use futures_util::{FutureExt, Stream, StreamExt, stream};
use pelham_tls::{
    NetworkError,
    stream::{MessageReader, MessageWriter},
};
use pelham_types::{
    ConfigurationParts, ProofError, ValidatorIndex,
    client_protocol::{ClientRequest, Refusal, ServerMessage},
    wire::{self, WireError},
};
use tokio::{sync::mpsc, task::AbortHandle, time::timeout};

use crate::{
    endpoint::Endpoint,
    routing::{BundleId, GatewayEvent},
};

/// The time within which a gateway must accept one message's bytes. It restarts while the message's
/// bundle is unfinished, because the client's own uplink may be slow.
const WRITE_TIMEOUT: Duration = Duration::from_secs(5);
/// The most messages of one gateway that are verified at a time.
const MAX_UNVERIFIED_MESSAGES: usize = 256;

/// The driver's handle of a connection. Dropping it closes the connection.
pub(super) struct Link {
    /// Distinguishes this connection's events from those of earlier ones to the same gateway.
    pub serial: u64,
    /// One message blocks it for at most `receipt_timeout` plus `WRITE_TIMEOUT`.
    messages: mpsc::UnboundedSender<QueuedMessage>,
    task: AbortHandle,
}

struct QueuedMessage {
    /// Owned by the bundle, until that is finished or replaced.
    bytes: Weak<Bytes>,
    is_submit: bool,
}

pub(super) struct LinkEvent {
    pub gateway: ValidatorIndex,
    pub serial: u64,
    /// A message whose header, if it has one, is verified; a skipped `Submit`; or how the connection ended.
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
        let base = endpoint.get_configuration();
        let (messages, receiver) = mpsc::unbounded_channel();
        let task = tokio::spawn(async move {
            // A driver that has ended aborts this task.
            let send_event =
                |content| events.send(LinkEvent { gateway, serial, content }).map(drop);
            let exchange_messages = async {
                let (reader, mut writer) = endpoint.connect(gateway).await?;
                let request = ClientRequest::SubscribeWithHeaders {
                    configuration_height: base.height,
                    known_parts: base.get_part_hashes().into(),
                };
                writer.write_message(&wire::encode_message(&(0u64, request))).await?;
                let mut messages = pin!(read_messages(&endpoint, reader, base.get_parts().clone()));
                drop(base);
                let forward_messages = async {
                    while let Some(message) = messages.next().await {
                        send_event(Ok(message?)).await;
                    }
                    Ok(())
                };
                let report_skipped_submit =
                    |submit_index| send_event(Err(GatewayEvent::Skipped { submit_index }));
                tokio::select! {
                    result = forward_messages => result,
                    result = write_messages(writer, receiver, report_skipped_submit) => result,
                }
            };
            let event = classify_end(gateway, exchange_messages.await);
            send_event(Err(event)).await;
        });
        Self { serial, messages, task: task.abort_handle() }
    }

    /// Sends a request that the gateway acknowledges: a `Submit` or a `Probe`.
    pub fn send_submit(&self, message: &Arc<Bytes>) {
        // If the task has ended, its last event is on the way to the driver.
        self.messages.send(QueuedMessage { bytes: Arc::downgrade(message), is_submit: true }).ok();
    }

    pub fn send_await(&self, message: &Arc<Bytes>) {
        self.messages.send(QueuedMessage { bytes: Arc::downgrade(message), is_submit: false }).ok();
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
/// `parts` are those that the subscription has named.
fn read_messages(
    endpoint: &Endpoint,
    reader: MessageReader,
    mut parts: ConfigurationParts,
) -> impl Stream<Item = Result<(BundleId, ServerMessage), LinkError>> + Send {
    let messages = stream::unfold(reader, |mut reader| async move {
        Some((reader.read_message().await.transpose()?, reader))
    });
    let decode_message = move |bytes: Result<Bytes, NetworkError>| -> Result<_, LinkError> {
        let (bundle, message) = wire::decode_message(&bytes?)?;
        if let ServerMessage::Configuration(delta) = &message {
            parts = parts.apply_delta(delta).ok_or(ProofError::ConfigurationMismatch)?;
        }
        Ok((bundle, message, parts.clone()))
    };
    let verify_message = move |decoded: Result<_, LinkError>| async move {
        let (bundle, message, parts) = decoded?;
        match message {
            ServerMessage::Outcomes(ref entries) => endpoint.verify_header(&entries.proof).await?,
            ServerMessage::BundleOutcomes(ref x) => endpoint.verify_header(&x.proof).await?,
            // Otherwise short deltas could make the client decode old configurations without end.
            ServerMessage::Configuration(ref x)
                if !endpoint.is_configuration_proved(x.proof.header.height) =>
            {
                endpoint.adopt_parts(&parts, x).await?;
            }
            ServerMessage::Header(ref proof) => endpoint.verify_header(proof).await?,
            ServerMessage::Refused(x @ Refusal::Invalid(_)) => return Err(LinkError::Refused(x)),
            _ => {}
        }
        Ok((bundle, message))
    };
    messages.map(decode_message).map(verify_message).buffered(MAX_UNVERIFIED_MESSAGES)
}

async fn write_messages<F: Future<Output = ()>>(
    mut writer: MessageWriter,
    mut messages: mpsc::UnboundedReceiver<QueuedMessage>,
    report_skipped_submit: impl Fn(u64) -> F,
) -> Result<(), LinkError> {
    let mut submit_count = 0;
    while let Some(QueuedMessage { bytes, is_submit }) = messages.recv().await {
        let submit_index = submit_count;
        submit_count += u64::from(is_submit);
        let mut write = pin!(async {
            match bytes.upgrade().map(Arc::unwrap_or_clone) {
                Some(bytes) => writer.queue_message(&bytes).await?,
                None if is_submit => report_skipped_submit(submit_index).await,
                None => {}
            }
            if messages.is_empty() { writer.flush().await } else { Ok(()) }
        });
        loop {
            match timeout(WRITE_TIMEOUT, &mut write).await {
                Ok(result) => break result?,
                Err(_) if bytes.strong_count() == 0 => return Err(LinkError::WriteTimeout),
                Err(_) => {}
            }
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::{cell::Cell, future::ready};

    use pelham_crypto::signature::SigningKey;
    use pelham_tls::{
        Identity,
        stream::{Listener, connect},
    };

    use super::*;

    async fn open_connection() -> (MessageReader, MessageWriter) {
        let identity = Identity::new(&[1; 32], [0; 32]);
        let key = SigningKey::from_bytes(&[1; 32]).get_public_key().0;
        let mut listener = Listener::bind("127.0.0.1:0", &identity, vec![key]).await.unwrap();
        let address = listener.get_local_address().to_string();
        let ((_, server), client) =
            tokio::join!(listener.accept(), connect(&address, &identity, &key));
        (server.split(1024).0, client.unwrap().split(1024).1)
    }

    fn queue_messages(items: &[(&Arc<Bytes>, bool)]) -> mpsc::UnboundedReceiver<QueuedMessage> {
        let (sender, receiver) = mpsc::unbounded_channel();
        for &(bytes, is_submit) in items {
            sender.send(QueuedMessage { bytes: Arc::downgrade(bytes), is_submit }).unwrap();
        }
        receiver
    }

    #[tokio::test]
    async fn messages_of_a_finished_bundle_are_skipped() {
        let (mut reader, writer) = open_connection().await;
        let [finished, pending] = ["finished", "pending"].map(|x| Arc::new(Bytes::from(x)));
        let messages = queue_messages(&[(&finished, true), (&pending, true), (&finished, false)]);
        drop(finished);
        let skipped_count = Cell::new(0);
        let count_skipped = |_| async { skipped_count.set(skipped_count.get() + 1) };
        write_messages(writer, messages, count_skipped).await.unwrap();
        assert_eq!(reader.read_message().await.unwrap().unwrap(), *pending);
        assert_eq!(skipped_count.get(), 1);
    }

    #[tokio::test]
    async fn a_skipped_submit_is_reported_with_its_index_among_the_submits() {
        let (_reader, writer) = open_connection().await;
        let [finished, pending] = ["finished", "pending"].map(|x| Arc::new(Bytes::from(x)));
        let messages = queue_messages(&[(&pending, true), (&pending, false), (&finished, true)]);
        drop(finished);
        let skipped_index = &Cell::new(None);
        let record_index = |index| async move { skipped_index.set(Some(index)) };
        write_messages(writer, messages, record_index).await.unwrap();
        assert_eq!(skipped_index.get(), Some(1));
    }

    #[tokio::test]
    async fn a_blocked_write_times_out_only_after_its_bundle_is_finished() {
        let (_reader, writer) = open_connection().await;
        let message = Arc::new(Bytes::from(vec![0; 64 << 20]));
        let messages = queue_messages(&[(&message, true)]);
        let mut write = pin!(write_messages(writer, messages, |_| ready(())));
        let result = timeout(WRITE_TIMEOUT * 3 / 2, &mut write).await;
        assert!(result.is_err(), "the write of an unfinished bundle ended with {result:?}");
        drop(message);
        assert!(matches!(write.await, Err(LinkError::WriteTimeout)));
    }
}
