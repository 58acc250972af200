//! Response bodies that hold their permits until they are written, and that end if nobody reads them.
//!
//! In HTTP/1.1 the socket's timeouts detect a stopped consumer. In HTTP/2 flow control hides it from
//! the socket, and its library may go on answering pings, so each stream has a timeout of its own.

use std::{
    cell::Cell,
    future::poll_fn,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
    time::Duration,
};

use axum::{Extension, body::Body, response::Response};
use bytes::{Buf, Bytes};
use hyper::body::{Body as HttpBody, Frame, SizeHint};
use parking_lot::Mutex;
use tokio::{
    sync::OwnedSemaphorePermit,
    time::{Instant, sleep},
};

use super::worker::Placement;

/// The time for which a consumer may accept nothing. Its connection or HTTP/2 stream then ends.
pub(super) const WRITE_TIMEOUT: Duration = Duration::from_secs(10);
/// The most bytes that the server gets at a time for a slow consumer: one HTTP/2 frame.
pub(super) const CHUNK_BYTES: usize = 16 << 10;
/// The same for a fast one. Each chunk costs two wake-ups, which a busy machine delays.
const MAX_CHUNK_BYTES: usize = 1 << 20;
/// Chunks grow by this fraction of the bytes that are accepted in time, so 1 MB of buffers adds 32 KB.
const CHUNK_GROWTH_DIVISOR: usize = 32;
/// A chunk that is not accepted within this time halves the next.
const CHUNK_TARGET_TIME: Duration = Duration::from_millis(100);
/// A chunk that is accepted after this long shows that its connection is slow, but is being read.
const MIN_SLOW_WAIT: Duration = Duration::from_secs(1);
/// The longest time for which a stream waits while others of a slow connection are served.
const MAX_TURN_WAIT: Duration = Duration::from_secs(300);

tokio::task_local! {
    /// The time since which this HTTP/2 stream has been sending its last chunk, if it still is.
    static SENDING_SINCE: Cell<Option<Instant>>;
}

/// The part of a response that holds a permit until the body is written.
pub(super) type ResponsePermit = Extension<Arc<OwnedSemaphorePermit>>;

/// A body in chunks that follow its consumer's rate, so that their acceptance shows its progress.
pub(super) struct ChunkedBody {
    body: Body,
    /// The rest of the last frame of `body`.
    remainder: Bytes,
    /// The size of the last chunk and when it was returned, until the next poll.
    last_chunk: Option<(usize, Instant)>,
    max_chunk_bytes: usize,
    _permit: Option<Arc<OwnedSemaphorePermit>>,
}

impl ChunkedBody {
    pub fn wrap_response(mut response: Response) -> Response<Self> {
        let _permit = response.extensions_mut().remove();
        let (remainder, max_chunk_bytes) = (Bytes::new(), CHUNK_BYTES);
        response.map(|body| Self { body, remainder, last_chunk: None, max_chunk_bytes, _permit })
    }

    fn adjust_chunk_size(&mut self) {
        let Some((length, returned_at)) = self.last_chunk.take() else { return };
        let is_fast = returned_at.elapsed() < CHUNK_TARGET_TIME;
        self.max_chunk_bytes = match is_fast {
            true => (self.max_chunk_bytes + length / CHUNK_GROWTH_DIVISOR).min(MAX_CHUNK_BYTES),
            false => CHUNK_BYTES.max(self.max_chunk_bytes / 2),
        };
    }

    /// The last chunk of a body is small, because the server holds it after the permit's release.
    fn take_chunk(&mut self) -> Bytes {
        let reserved_bytes = if self.body.is_end_stream() { CHUNK_BYTES } else { 0 };
        let length = self.remainder.len().saturating_sub(reserved_bytes);
        let length = length.clamp(CHUNK_BYTES, self.max_chunk_bytes).min(self.remainder.len());
        // A slice would keep the whole frame in memory.
        let chunk = Bytes::copy_from_slice(&self.remainder[..length]);
        self.remainder.advance(length);
        chunk
    }
}

impl HttpBody for ChunkedBody {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Self::Error>>> {
        SENDING_SINCE.try_with(|since| since.set(None)).ok();
        self.adjust_chunk_size();
        if self.remainder.is_empty() {
            match ready!(Pin::new(&mut self.body).poll_frame(context)?).map(Frame::into_data) {
                Some(Ok(data)) => self.remainder = data,
                other => return Poll::Ready(other.and_then(Result::err).map(Ok)),
            }
        }
        let (chunk, now) = (self.take_chunk(), Instant::now());
        self.last_chunk = Some((chunk.len(), now));
        SENDING_SINCE.try_with(|since| since.set(Some(now))).ok();
        Poll::Ready(Some(Ok(Frame::data(chunk))))
    }

    fn is_end_stream(&self) -> bool {
        self.remainder.is_empty() && self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        let length = self.body.size_hint().exact();
        length.map(|x| SizeHint::with_exact(x + self.remainder.len() as u64)).unwrap_or_default()
    }
}

/// Runs each HTTP/2 stream of one connection until a chunk has waited for [`WRITE_TIMEOUT`], unless it
/// may only be waiting for its turn. Dropping it then resets the stream, and leaves the others alone.
#[derive(Clone)]
pub(super) struct StreamExecutor {
    /// The last time at which any stream's chunk was accepted after [`MIN_SLOW_WAIT`].
    slow_progress_at: Arc<Mutex<Instant>>,
    placement: Arc<Placement>,
}

impl StreamExecutor {
    pub fn new(placement: Arc<Placement>) -> Self {
        Self { slow_progress_at: Arc::new(Mutex::new(Instant::now())), placement }
    }
}

impl<F: Future<Output = ()> + Send + 'static> hyper::rt::Executor<F> for StreamExecutor {
    fn execute(&self, stream: F) {
        let (mut stream, slow_progress_at) = (Box::pin(stream), self.slow_progress_at.clone());
        self.placement.spawn_request(SENDING_SINCE.scope(Cell::new(None), async move {
            let mut timer = None;
            let poll_stream = |context: &mut Context<'_>| {
                let previous = SENDING_SINCE.with(Cell::get);
                let is_finished = stream.as_mut().poll(context).is_ready();
                let since = SENDING_SINCE.with(Cell::get).filter(|_| !is_finished);
                if since != previous && previous.is_some_and(|x| x.elapsed() >= MIN_SLOW_WAIT) {
                    *slow_progress_at.lock() = Instant::now();
                }
                if is_finished {
                    return Poll::Ready(());
                }
                let Some(since) = since else { return Poll::Pending };
                let deadline = since.max(*slow_progress_at.lock()) + WRITE_TIMEOUT;
                let timer = timer.get_or_insert_with(|| Box::pin(sleep(WRITE_TIMEOUT)));
                timer.as_mut().reset(deadline.min(since + MAX_TURN_WAIT));
                timer.as_mut().poll(context)
            };
            poll_fn(poll_stream).await;
        }));
    }
}
