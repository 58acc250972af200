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
use tokio::{
    sync::OwnedSemaphorePermit,
    time::{Instant, sleep},
};

/// The time for which a consumer may accept nothing. Its connection or HTTP/2 stream then ends.
pub(super) const WRITE_TIMEOUT: Duration = Duration::from_secs(10);
/// The most bytes that the server gets at a time: one HTTP/2 frame.
const CHUNK_BYTES: usize = 16 << 10;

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

/// Runs each HTTP/2 stream until a chunk has waited for [`WRITE_TIMEOUT`]. Dropping it then resets
/// the stream, and leaves the connection's others alone.
#[derive(Clone)]
pub(super) struct StreamExecutor;

impl<F: Future<Output = ()> + Send + 'static> hyper::rt::Executor<F> for StreamExecutor {
    fn execute(&self, stream: F) {
        tokio::spawn(SENDING_SINCE.scope(Cell::new(None), async move {
            let (mut stream, mut timer) = (pin!(stream), pin!(sleep(WRITE_TIMEOUT)));
            let poll_stream = |context: &mut Context<'_>| {
                if stream.as_mut().poll(context).is_ready() {
                    return Poll::Ready(());
                }
                let Some(since) = SENDING_SINCE.with(Cell::get) else { return Poll::Pending };
                timer.as_mut().reset(since + WRITE_TIMEOUT);
                timer.as_mut().poll(context)
            };
            poll_fn(poll_stream).await;
        }));
    }
}
