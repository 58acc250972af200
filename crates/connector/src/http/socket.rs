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
    io::{Errno, ioctl_fionread},
    net::{SendAncillaryBuffer, SendFlags, sendmsg, sockopt::set_tcp_user_timeout},
};
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::TcpStream,
    time::{Instant, Sleep, sleep},
};

use super::{backlog::ReadPause, pauses::SocketPauses, response::WRITE_TIMEOUT, worker::Placement};

const WRITE_RETRY_INTERVAL: Duration = Duration::from_secs(1);

pub(super) struct CallerSocket {
    stream: TcpStream,
    placement: Arc<Placement>,
    /// Set when an event stream starts, and cleared by the next write.
    needs_user_timeout: Arc<AtomicBool>,
    /// Exists while `stream` is not writable. It stays elapsed until the send buffer is full again.
    retry_timer: Option<Pin<Box<Sleep>>>,
    read_pause: ReadPause,
    pauses: Arc<SocketPauses>,
    /// Exists while `read_pause` holds up a read.
    paused_at: Option<Instant>,
    read_bytes: u64,
}

impl CallerSocket {
    pub fn new(
        stream: TcpStream,
        placement: Arc<Placement>,
        pauses: Arc<SocketPauses>,
        needs_user_timeout: Arc<AtomicBool>,
    ) -> Self {
        Self {
            stream,
            placement,
            needs_user_timeout,
            retry_timer: None,
            read_pause: ReadPause::Inactive,
            pauses,
            paused_at: None,
            read_bytes: 0,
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
        if self.read_pause.poll_resumption(context, backlog, is_multiplexed).is_pending() {
            self.paused_at =
                self.paused_at.or_else(|| Some(self.pauses.process.get_earliest_arrival()));
            return Poll::Pending;
        }
        if let Some(paused_at) = self.paused_at.take() {
            let end_offset = self.read_bytes + ioctl_fionread(&self.stream)?;
            self.pauses.record_resumption(paused_at, self.read_bytes..end_offset);
        }
        let previous_length = buffer.filled().len();
        let result = Pin::new(&mut self.stream).poll_read(context, buffer);
        self.read_bytes += (buffer.filled().len() - previous_length) as u64;
        result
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

#[cfg(test)]
mod tests {
    use std::io::Write;

    use futures_util::FutureExt;
    use tokio::{io::AsyncReadExt, net::TcpListener};

    use super::*;
    use crate::http::{backlog::Backlog, pauses::PauseDetector};

    #[tokio::test]
    async fn the_arrival_of_a_request_in_a_paused_socket_precedes_its_wait() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut caller = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (stream, _) = listener.accept().await.unwrap();
        caller.write_all(b"x").unwrap();
        stream.readable().await.unwrap();
        tokio::time::pause();
        let backlog = Box::leak(Box::new(Backlog::from_overload(0.0)));
        let (placement, pauses) =
            (Placement::from_backlog(backlog), Arc::new(SocketPauses::new(PauseDetector::start())));
        let mut socket =
            CallerSocket::new(stream, placement.into(), Arc::clone(&pauses), Arc::default());
        let arrived_at = Instant::now();
        for _ in 0..2 {
            assert!(socket.read_u8().now_or_never().is_none());
            sleep(Duration::from_secs(5)).await;
        }
        backlog.clear_queue();
        assert_eq!(socket.read_u8().await.unwrap(), b'x');
        assert_eq!((pauses.get_earliest_arrival().0, socket.read_bytes), (arrived_at, 1));
    }
}
