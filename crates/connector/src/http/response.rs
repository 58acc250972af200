//! Response bodies that hold their permits until they are written, and that end if nobody reads them.
//!
//! In HTTP/1.1 the socket's timeouts detect a stopped consumer. In HTTP/2 flow control hides it from
//! the socket, and its library may go on answering pings, so each stream has a timeout of its own.

use std::{
    cell::Cell,
    future::poll_fn,
    pin::{Pin, pin},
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

/// The time for which a consumer may accept nothing. Its connection or HTTP/2 stream then ends.
pub(super) const WRITE_TIMEOUT: Duration = Duration::from_secs(10);
/// The most bytes that the server gets at a time: one HTTP/2 frame.
pub(super) const CHUNK_BYTES: usize = 16 << 10;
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

/// A body in chunks of [`CHUNK_BYTES`].
pub(super) struct ChunkedBody {
    body: Body,
    /// The rest of the last frame of `body`.
    remainder: Bytes,
    _permit: Option<Arc<OwnedSemaphorePermit>>,
}

impl ChunkedBody {
    pub fn wrap_response(mut response: Response) -> Response<Self> {
        let _permit = response.extensions_mut().remove();
        response.map(|body| Self { body, remainder: Bytes::new(), _permit })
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
        if self.remainder.is_empty() {
            match ready!(Pin::new(&mut self.body).poll_frame(context)?).map(Frame::into_data) {
                Some(Ok(data)) => self.remainder = data,
                other => return Poll::Ready(other.and_then(Result::err).map(Ok)),
            }
        }
        // A slice would keep the whole frame in memory after the permit has been released.
        let length = self.remainder.len().min(CHUNK_BYTES);
        let chunk = Bytes::copy_from_slice(&self.remainder[..length]);
        self.remainder.advance(length);
        SENDING_SINCE.try_with(|since| since.set(Some(Instant::now()))).ok();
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
}

impl StreamExecutor {
    pub fn new() -> Self {
        Self { slow_progress_at: Arc::new(Mutex::new(Instant::now())) }
    }
}

impl<F: Future<Output = ()> + Send + 'static> hyper::rt::Executor<F> for StreamExecutor {
    fn execute(&self, stream: F) {
        let slow_progress_at = self.slow_progress_at.clone();
        tokio::spawn(SENDING_SINCE.scope(Cell::new(None), async move {
            let (mut stream, mut timer) = (pin!(stream), pin!(sleep(WRITE_TIMEOUT)));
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
                timer.as_mut().reset(deadline.min(since + MAX_TURN_WAIT));
                timer.as_mut().poll(context)
            };
            poll_fn(poll_stream).await;
        }));
    }
}
