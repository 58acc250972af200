//! Combines the writes of an HTTP/2 connection. Its library flushes after each `DATA` frame, which would
//! cost a system call and a packet for each request.

use std::{
    future::poll_fn,
    io::{self, IoSlice},
    mem::replace,
    pin::{Pin, pin},
    sync::Arc,
    task::{Context, Poll},
};

use parking_lot::Mutex;
use tokio::{
    io::{AsyncRead, AsyncWrite, BufWriter, ReadBuf},
    task::yield_now,
};

/// A full frame bypasses the buffer.
const BUFFER_BYTES: usize = 16 << 10;

/// A stream that only [`Self::drive_connection`] flushes. Clones share it.
pub struct WriteBuffer<S>(Arc<Mutex<BufWriter<S>>>);

impl<S: AsyncWrite + Unpin> WriteBuffer<S> {
    /// Wraps `stream`.
    pub fn new(stream: S) -> Self {
        Self(Arc::new(Mutex::new(BufWriter::with_capacity(BUFFER_BYTES, stream))))
    }

    /// Runs `connection`, which uses a clone of this stream, and flushes whenever it waits.
    pub async fn drive_connection<T>(self, connection: impl Future<Output = T>) -> io::Result<T> {
        let mut connection = pin!(connection);
        loop {
            let mut is_woken = false;
            let poll_connection = |context: &mut Context<'_>| {
                if replace(&mut is_woken, true) {
                    return Poll::Ready(Ok(None));
                }
                if let Poll::Ready(output) = connection.as_mut().poll(context) {
                    return Poll::Ready(Ok(Some(output)));
                }
                let _progress = Pin::new(&mut *self.0.lock()).poll_flush(context)?;
                Poll::<io::Result<_>>::Pending
            };
            match poll_fn(poll_connection).await? {
                Some(output) => return Ok(output),
                // The scheduler runs a woken task next, so each request would get a write of its own.
                None => yield_now().await,
            }
        }
    }
}

impl<S> Clone for WriteBuffer<S> {
    fn clone(&self) -> Self {
        Self(Arc::clone(&self.0))
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncRead for WriteBuffer<S> {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.0.lock()).poll_read(context, buffer)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for WriteBuffer<S> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut *self.0.lock()).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut *self.0.lock()).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.0.lock()).poll_shutdown(context)
    }
}
