//! A TCP socket that the listener can close after handing it to the application.

use std::io::{self, ErrorKind, IoSlice};
use std::net::{IpAddr, SocketAddr};
use std::pin::Pin;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use futures_util::{StreamExt, stream::FuturesUnordered};
use nix::sys::socket::{setsockopt, sockopt};
use parking_lot::Mutex;
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::{TcpSocket, TcpStream};
use tokio::sync::watch;
use tokio::time::sleep;
use tokio_io_timeout::TimeoutWriter;

/// The idle time before, and the interval between, TCP keepalive probes.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(15);
/// The least time by which a retransmission timeout exceeds the round trip. With Linux's default of
/// 200 ms and exponential backoff, a connection stalls for far longer than a short cut-off lasts.
const MIN_RETRANSMISSION_MARGIN_US: usize = 60_000;
/// Linux's default, CUBIC, takes every loss for congestion. With 1% loss it carries about 0.5 MB/s
/// over 30 ms, and a large bank sends 1 MB/s to each gateway.
const CONGESTION_CONTROL: &[u8] = b"bbr";
/// The least receive buffer of an authenticated connection. Linux starts at 128 KiB and grows that once
/// for each measured round trip, which on a mostly idle connection can be a second. Until then a
/// bundle or a push of 500 KB takes five round trips.
const RECEIVE_BUFFER_BYTES: usize = 2 << 20;
/// The time after which a name's next address is tried too, because the earlier ones may be silent.
const NEXT_ADDRESS_DELAY: Duration = Duration::from_millis(250);

mod options {
    use nix::{libc, setsockopt_impl, sockopt_impl};

    const TCP_RTO_MIN_US: libc::c_int = 45;

    sockopt_impl!(
        /// `TCP_RTO_MIN_US`, which Linux has since 6.15.
        TcpRtoMinUs, SetOnly, libc::IPPROTO_TCP, TCP_RTO_MIN_US, usize
    );
    sockopt_impl!(
        /// `SO_RCVLOWAT`.
        ReceiveLowWatermark, SetOnly, libc::SOL_SOCKET, libc::SO_RCVLOWAT, usize
    );
}

/// Opens a TCP connection to the first of `remotes` that accepts one.
pub(super) async fn open_socket(
    source_ip: Option<IpAddr>,
    mut remotes: Vec<SocketAddr>,
) -> io::Result<TcpStream> {
    let source_ip = source_ip.filter(|ip| !ip.is_unspecified());
    remotes.retain(|remote| source_ip.is_none_or(|ip| ip.is_ipv4() == remote.is_ipv4()));
    connect_any_address(source_ip, &remotes).await
}

/// Starts the next attempt when one fails or takes [`NEXT_ADDRESS_DELAY`], as in RFC 8305.
async fn connect_any_address(
    source_ip: Option<IpAddr>,
    remotes: &[SocketAddr],
) -> io::Result<TcpStream> {
    let mut last_error = io::Error::other(match source_ip {
        Some(source_ip) => format!("no address of the same family as {source_ip}"),
        None => "the name has no address".into(),
    });
    let (mut remotes, mut attempts) = (remotes.iter(), FuturesUnordered::new());
    loop {
        attempts.extend(remotes.next().map(|remote| connect_address(source_ip, *remote)));
        tokio::select! {
            result = attempts.next() => match result {
                Some(Ok(stream)) => return Ok(stream),
                Some(Err(error)) => last_error = error,
                None => return Err(last_error),
            },
            () = sleep(NEXT_ADDRESS_DELAY), if remotes.len() > 0 => {}
        }
    }
}

async fn connect_address(source_ip: Option<IpAddr>, remote: SocketAddr) -> io::Result<TcpStream> {
    let socket = if remote.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
    if let Some(source_ip) = source_ip {
        setsockopt(&socket, sockopt::IpBindAddressNoPort, &true)?;
        socket.bind(SocketAddr::new(source_ip, 0))?;
    }
    socket.connect(remote).await
}

/// A socket that an [`EvictionHandle`] can close, whatever its owner is waiting for.
#[derive(Debug)]
pub(crate) struct SharedSocket(Arc<Mutex<SocketState>>, ProgressGauge);

/// Once set, the socket adds the bytes that it reads, also those of an incomplete TLS record.
pub(super) type ProgressGauge = Arc<OnceLock<Arc<AtomicUsize>>>;

#[derive(Debug)]
struct SocketState {
    /// `None` after the eviction.
    stream: Option<Pin<Box<TimeoutWriter<TcpStream>>>>,
    /// By [`Direction`]. Tokio does not wake the tasks that wait for a stream that is dropped.
    wakers: [Option<Waker>; 2],
    is_evicted: watch::Sender<bool>,
}

enum Direction {
    Read,
    Write,
}

/// Refers to a [`SharedSocket`] without holding its file descriptor open.
pub(super) struct EvictionHandle(Weak<Mutex<SocketState>>);

impl SharedSocket {
    pub(super) fn new(stream: TcpStream) -> io::Result<Self> {
        stream.set_nodelay(true)?;
        let keepalive =
            TcpKeepalive::new().with_time(KEEPALIVE_INTERVAL).with_interval(KEEPALIVE_INTERVAL);
        SockRef::from(&stream).set_tcp_keepalive(&keepalive)?;
        // A kernel without these options only recovers later from a loss.
        _ = SockRef::from(&stream).set_tcp_congestion(CONGESTION_CONTROL);
        _ = SockRef::from(&stream).set_tcp_thin_linear_timeouts(true);
        _ = setsockopt(&stream, options::TcpRtoMinUs, &MIN_RETRANSMISSION_MARGIN_US);
        let (wakers, is_evicted) = Default::default();
        let stream = Some(Box::pin(TimeoutWriter::new(stream)));
        Ok(Self(Arc::new(Mutex::new(SocketState { stream, wakers, is_evicted })), Arc::default()))
    }

    /// Linux grows the buffer to hold the low watermark. `SO_RCVBUF` would instead disable its
    /// autotuning, and is limited to `rmem_max`.
    pub(super) fn grow_receive_buffer(&self) {
        let Some(stream) = &self.0.lock().stream else { return };
        for size_bytes in [RECEIVE_BUFFER_BYTES, 1] {
            _ = setsockopt(stream.get_ref(), options::ReceiveLowWatermark, &size_bytes);
        }
    }

    pub(super) fn limit_unsent_bytes(&self, max_bytes: u32) {
        let Some(stream) = &self.0.lock().stream else { return };
        _ = SockRef::from(stream.get_ref()).set_tcp_notsent_lowat(max_bytes);
    }

    pub(super) fn set_write_timeout(&self, timeout: Duration) {
        let Some(stream) = &mut self.0.lock().stream else { return };
        stream.as_mut().set_timeout_pinned(Some(timeout));
    }

    pub(super) fn get_progress_gauge(&self) -> ProgressGauge {
        Arc::clone(&self.1)
    }

    pub(super) fn create_eviction_handle(&self) -> EvictionHandle {
        EvictionHandle(Arc::downgrade(&self.0))
    }

    pub(super) fn watch_eviction(&self) -> watch::Receiver<bool> {
        self.0.lock().is_evicted.subscribe()
    }

    fn poll_stream<T>(
        &self,
        context: &mut Context<'_>,
        direction: Direction,
        poll: impl FnOnce(Pin<&mut TimeoutWriter<TcpStream>>, &mut Context<'_>) -> Poll<io::Result<T>>,
    ) -> Poll<io::Result<T>> {
        let state = &mut *self.0.lock();
        let Some(stream) = &mut state.stream else {
            return Poll::Ready(Err(ErrorKind::ConnectionAborted.into()));
        };
        let result = poll(stream.as_mut(), context);
        if result.is_pending() {
            state.wakers[direction as usize] = Some(context.waker().clone());
        }
        result
    }
}

impl EvictionHandle {
    pub(super) fn is_open(&self) -> bool {
        self.0.strong_count() > 0
    }

    /// Closes the file descriptor, and makes all current and future reads and writes fail.
    pub(super) fn close_socket(&self) {
        let Some(state) = self.0.upgrade() else { return };
        let mut state = state.lock();
        state.stream = None;
        state.is_evicted.send_replace(true);
        state.wakers.iter_mut().filter_map(Option::take).for_each(Waker::wake);
    }
}

impl AsyncRead for SharedSocket {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let filled_bytes = buffer.filled().len();
        let result =
            self.poll_stream(context, Direction::Read, |x, context| x.poll_read(context, buffer));
        if let Some(gauge) = self.1.get() {
            gauge.fetch_add(buffer.filled().len() - filled_bytes, Ordering::Relaxed);
        }
        result
    }
}

impl AsyncWrite for SharedSocket {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_stream(context, Direction::Write, |x, context| x.poll_write(context, bytes))
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.poll_stream(context, Direction::Write, |stream, context| {
            stream.poll_write_vectored(context, slices)
        })
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.poll_stream(context, Direction::Write, AsyncWrite::poll_shutdown)
    }
}

#[cfg(test)]
mod tests {
    use tokio::{net::TcpListener, time::timeout};

    use super::*;

    #[tokio::test]
    async fn silent_first_address_does_not_hide_the_second() {
        // A listener whose backlog is full drops further SYN packets.
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
        let silent = socket.listen(0).unwrap();
        let _queued = TcpStream::connect(silent.local_addr().unwrap()).await.unwrap();
        let working = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let remotes = [silent.local_addr().unwrap(), working.local_addr().unwrap()];
        let result = timeout(Duration::from_secs(30), connect_any_address(None, &remotes)).await;
        assert_eq!(result.unwrap().unwrap().peer_addr().unwrap(), remotes[1]);
    }
}
