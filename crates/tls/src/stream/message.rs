//! Message framing: a little-endian `u32` length, then that many bytes.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use tokio::io::{AsyncReadExt, AsyncWriteExt, ReadHalf, WriteHalf};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout_at};
use tokio_rustls::TlsStream;

use super::{Protocol, socket::SharedSocket};
use crate::{NetworkError, PublicKey, tls::get_peer_key};

const LENGTH_BYTES: usize = size_of::<u32>();
/// The free space that the reader provides for each read: one TLS record.
const READ_BYTES: usize = 16 << 10;
/// The reader reserves at most this multiple of the received bytes for the rest of their message.
const MAX_GROWTH: usize = 40;
/// A message that holds a part of its key's budget must get a further TLS record within this time.
const BUDGETED_READ_TIMEOUT: Duration = Duration::from_secs(10);
/// The buffered length at which the writer flushes by itself.
const COALESCE_BYTES: usize = 64 << 10;
/// The most bytes that are encrypted for one system call, each of which ends in a partial packet.
const MAX_WRITE_BYTES: usize = 640 << 10;

/// An authenticated connection.
#[derive(Debug)]
pub struct Connection {
    pub(crate) stream: TlsStream<SharedSocket>,
    pub(crate) remote_address: SocketAddr,
    pub(crate) peer_release: Option<String>,
    /// The bytes that the other side's large messages may still take, over all its connections.
    pub(crate) receive_budget: Option<Arc<Semaphore>>,
}

impl Connection {
    /// Returns the key with which the other side has authenticated.
    pub fn get_peer_key(&self) -> PublicKey {
        get_peer_key(self.stream.get_ref().1).expect("the handshake has verified a pinned key")
    }

    /// Returns the version of Pelham that the client of an accepted connection claims to run.
    pub fn get_peer_release(&self) -> Option<&str> {
        self.peer_release.as_deref()
    }

    /// Returns the other side's TCP address.
    pub fn get_remote_address(&self) -> SocketAddr {
        self.remote_address
    }

    /// Returns the protocol that the client has chosen.
    pub fn get_protocol(&self) -> Protocol {
        let name = self.stream.get_ref().1.alpn_protocol().unwrap_or_default();
        let is_committee = name.starts_with(Protocol::Committee.get_name().as_bytes());
        if is_committee { Protocol::Committee } else { Protocol::Stream }
    }

    /// Makes writes wait while the kernel holds more than `max_bytes` that it has not yet sent.
    pub fn limit_unsent_bytes(&self, max_bytes: u32) {
        self.stream.get_ref().0.limit_unsent_bytes(max_bytes);
    }

    /// Makes a write fail once the kernel has accepted no byte for `timeout`, so a slow link does
    /// not limit the length of a message.
    pub fn set_write_timeout(&self, timeout: Duration) {
        self.stream.get_ref().0.set_write_timeout(timeout);
    }

    /// Returns a future that completes once the listener has closed the connection, for a limit or
    /// a revocation. A server ends its session then, even if that is neither reading nor writing.
    pub fn wait_for_eviction(&self) -> impl Future<Output = ()> + use<> {
        let mut is_evicted = self.stream.get_ref().0.watch_eviction();
        async move {
            if is_evicted.wait_for(|is_evicted| *is_evicted).await.is_err() {
                std::future::pending().await
            }
        }
    }

    /// Splits the connection, which closes when both halves are dropped. The reader refuses
    /// messages longer than `max_message_bytes`.
    pub fn split(mut self, max_message_bytes: usize) -> (MessageReader, MessageWriter) {
        self.stream.get_ref().0.grow_receive_buffer();
        match &mut self.stream {
            TlsStream::Client(stream) => stream.get_mut().1.set_buffer_limit(Some(MAX_WRITE_BYTES)),
            TlsStream::Server(stream) => stream.get_mut().1.set_buffer_limit(Some(MAX_WRITE_BYTES)),
        }
        let progress_gauge = self.stream.get_ref().0.get_progress_gauge();
        let (input, output) = tokio::io::split(self.stream);
        let reader = MessageReader {
            input,
            buffer: BytesMut::new(),
            max_message_bytes,
            budget: self.receive_budget,
            permit: None,
            progressed_at: Instant::now(),
            progress_gauge,
        };
        (reader, MessageWriter { output, buffer: BytesMut::new() })
    }
}

/// The receiving half of a [`Connection`].
#[derive(Debug)]
pub struct MessageReader {
    input: ReadHalf<TlsStream<SharedSocket>>,
    buffer: BytesMut,
    max_message_bytes: usize,
    budget: Option<Arc<Semaphore>>,
    /// The part of `budget` that the incomplete message has.
    permit: Option<OwnedSemaphorePermit>,
    /// The time at which `permit` was acquired, or at which bytes have last arrived under it.
    progressed_at: Instant,
    progress_gauge: super::socket::ProgressGauge,
}

/// A message that counts toward its sender's budget until it is dropped.
struct BudgetedMessage {
    bytes: Bytes,
    _permit: OwnedSemaphorePermit,
}

impl AsRef<[u8]> for BudgetedMessage {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl MessageReader {
    /// Returns the next message, or `None` if the connection was closed between messages.
    /// Memory grows with the bytes received, not with the announced length. On an accepted
    /// connection, a message above 16 KiB first waits for its key's budget, and then fails if it
    /// stalls for 10 s. Cancel-safe.
    pub async fn read_message(&mut self) -> Result<Option<Bytes>, NetworkError> {
        loop {
            if let Some(message) = self.take_message()? {
                if let Some(gauge) = self.progress_gauge.get() {
                    gauge.store(self.buffer.len(), Ordering::Relaxed);
                }
                return Ok(Some(message));
            }
            let announced_bytes = self.buffer.first_chunk().map_or(0, |x| u32::from_le_bytes(*x));
            if let (Some(budget), None) = (&self.budget, &self.permit)
                && announced_bytes as usize > READ_BYTES
            {
                self.permit = budget.clone().acquire_many_owned(announced_bytes).await.ok();
                self.progressed_at = Instant::now();
            }
            let missing_bytes =
                (LENGTH_BYTES + announced_bytes as usize).saturating_sub(self.buffer.len());
            self.buffer.reserve(READ_BYTES + missing_bytes.min(MAX_GROWTH * self.buffer.len()));
            match self.read_bytes().await {
                Ok(1..) => {}
                Err(error) if error.kind() != ErrorKind::UnexpectedEof => return Err(error.into()),
                _ if self.buffer.is_empty() => return Ok(None),
                _ => return Err(io::Error::from(ErrorKind::UnexpectedEof).into()),
            }
        }
    }

    /// Replaces the limit that [`Connection::split`] has set.
    pub fn set_max_message_bytes(&mut self, max_message_bytes: usize) {
        self.max_message_bytes = max_message_bytes;
    }

    /// Keeps `gauge` at about the number of bytes that have arrived of an incomplete message. Only
    /// the first call has an effect.
    pub fn set_progress_gauge(&mut self, gauge: Arc<AtomicUsize>) {
        _ = self.progress_gauge.set(gauge);
    }

    async fn read_bytes(&mut self) -> io::Result<usize> {
        let read = self.input.read_buf(&mut self.buffer);
        if self.permit.is_none() {
            return read.await;
        }
        let byte_count = timeout_at(self.progressed_at + BUDGETED_READ_TIMEOUT, read).await??;
        self.progressed_at = Instant::now();
        Ok(byte_count)
    }

    fn take_message(&mut self) -> Result<Option<Bytes>, NetworkError> {
        let Some((length, body)) = self.buffer.split_first_chunk::<LENGTH_BYTES>() else {
            return Ok(None);
        };
        let size_bytes = u32::from_le_bytes(*length) as usize;
        if size_bytes > self.max_message_bytes {
            let limit_bytes = self.max_message_bytes;
            return Err(NetworkError::MessageTooLarge { size_bytes, limit_bytes });
        }
        if body.len() < size_bytes {
            return Ok(None);
        }
        self.buffer.advance(LENGTH_BYTES);
        let bytes = self.buffer.split_to(size_bytes).freeze();
        let Some(permit) = self.permit.take() else { return Ok(Some(bytes)) };
        // Otherwise an idle connection would retain the message's allocation.
        self.buffer = BytesMut::from(&self.buffer[..]);
        Ok(Some(Bytes::from_owner(BudgetedMessage { bytes, _permit: permit })))
    }
}

/// The sending half of a [`Connection`]. Its methods wait for as long as the peer doesn't read,
/// so the caller bounds its own queue or applies a timeout.
#[derive(Debug)]
pub struct MessageWriter {
    output: WriteHalf<TlsStream<SharedSocket>>,
    buffer: BytesMut,
}

impl MessageWriter {
    /// Sends `message` and all queued messages.
    pub async fn write_message(&mut self, message: &[u8]) -> Result<(), NetworkError> {
        self.queue_message(message).await?;
        self.flush().await
    }

    /// Buffers `message` until the next [`flush`](Self::flush), or until 64 KiB are buffered.
    /// If cancelled after its first poll, the whole message stays queued.
    pub async fn queue_message(&mut self, message: &[u8]) -> Result<(), NetworkError> {
        let length = u32::try_from(message.len()).map_err(|_| NetworkError::MessageTooLarge {
            size_bytes: message.len(),
            limit_bytes: u32::MAX as usize,
        })?;
        self.buffer.put_u32_le(length);
        self.buffer.put_slice(message);
        if self.buffer.len() >= COALESCE_BYTES {
            self.flush().await?;
        }
        Ok(())
    }

    /// Sends all queued messages. Cancel-safe.
    pub async fn flush(&mut self) -> Result<(), NetworkError> {
        let is_oversized = self.buffer.len() > 2 * COALESCE_BYTES;
        self.output.write_all_buf(&mut self.buffer).await?;
        if is_oversized {
            self.buffer = BytesMut::new();
        }
        Ok(self.output.flush().await?)
    }
}
