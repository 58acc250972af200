//! A socket whose send buffer hides neither a consumer that has vanished nor a slow one's progress.
//!
//! It gets a `TCP_USER_TIMEOUT` once it carries an event stream, which can take minutes to fill the
//! buffer. Other responses must not have that timeout, because it also ends a slow reader's closed
//! window.
//!
//! Linux reports a socket as writable only once a third of its buffer is free, which on a slow link
//! takes longer than the write timeout. So a blocked write is also retried on a timer.

use std::{
    io::{self, IoSlice},
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::{Context, Poll, ready},
    time::Duration,
};

use rustix::{
    io::Errno,
    net::{SendAncillaryBuffer, SendFlags, sendmsg, sockopt::set_tcp_user_timeout},
};
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::TcpStream,
    time::{Sleep, sleep},
};

use super::{backlog::ReadPause, response::WRITE_TIMEOUT, worker::Placement};

const WRITE_RETRY_INTERVAL: Duration = Duration::from_secs(1);

pub(super) struct CallerSocket {
    stream: TcpStream,
    placement: Arc<Placement>,
    /// Set when an event stream starts, and cleared by the next write.
    needs_user_timeout: Arc<AtomicBool>,
    /// Exists while `stream` is not writable. It stays elapsed until the send buffer is full again.
    retry_timer: Option<Pin<Box<Sleep>>>,
    read_pause: ReadPause,
}

impl CallerSocket {
    pub fn new(
        stream: TcpStream,
        placement: Arc<Placement>,
        needs_user_timeout: Arc<AtomicBool>,
    ) -> Self {
        Self {
            stream,
            placement,
            needs_user_timeout,
            retry_timer: None,
            read_pause: ReadPause::Inactive,
        }
    }
}

impl AsyncRead for CallerSocket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        ready!(self.stream.poll_read_ready(context))?;
        let (backlog, is_multiplexed) =
            (self.placement.worker.backlog, self.placement.is_multiplexed.load(Relaxed));
        ready!(self.read_pause.poll_resumption(context, backlog, is_multiplexed));
        Pin::new(&mut self.stream).poll_read(context, buffer)
    }
}

impl AsyncWrite for CallerSocket {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.read_pause.record_response();
        if self.needs_user_timeout.swap(false, Relaxed) {
            set_tcp_user_timeout(&self.stream, WRITE_TIMEOUT.as_millis() as u32)?;
        }
        let result = Pin::new(&mut self.stream).poll_write_vectored(context, slices);
        if result.is_ready() {
            self.retry_timer = None;
            return result;
        }
        loop {
            let start_timer = || Box::pin(sleep(WRITE_RETRY_INTERVAL));
            ready!(self.retry_timer.get_or_insert_with(start_timer).as_mut().poll(context));
            let mut control = SendAncillaryBuffer::default();
            match sendmsg(&self.stream, slices, &mut control, SendFlags::NOSIGNAL) {
                Err(Errno::AGAIN) => self.retry_timer = None,
                result => return Poll::Ready(Ok(result?)),
            }
        }
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
