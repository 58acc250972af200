//! A TCP socket that the listener can shut down after handing it to the application.

use std::io::{self, ErrorKind, IoSlice};
use std::net::{IpAddr, Shutdown, SocketAddr};
use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use nix::sys::socket::{setsockopt, sockopt};
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::{TcpSocket, TcpStream, lookup_host};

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

/// Opens a TCP connection to the first of `address`'s IP addresses that accepts one.
pub(super) async fn open_socket(source_ip: Option<IpAddr>, address: &str) -> io::Result<TcpStream> {
    let Some(source_ip) = source_ip.filter(|ip| !ip.is_unspecified()) else {
        return TcpStream::connect(address).await;
    };
    let mut result = Err(io::Error::other(format!("no address of the same family as {source_ip}")));
    for remote in
        lookup_host(address).await?.filter(|remote| remote.is_ipv4() == source_ip.is_ipv4())
    {
        let socket = if remote.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
        setsockopt(&socket, sockopt::IpBindAddressNoPort, &true)?;
        socket.bind(SocketAddr::new(source_ip, 0))?;
        result = socket.connect(remote).await;
        if result.is_ok() {
            break;
        }
    }
    result
}

#[derive(Debug)]
pub(crate) struct SharedSocket(Arc<TcpStream>);

/// Refers to a [`SharedSocket`] without holding its file descriptor open.
pub(super) struct ShutdownHandle(Weak<TcpStream>);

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
        Ok(Self(Arc::new(stream)))
    }

    /// Linux grows the buffer to hold the low watermark. `SO_RCVBUF` would instead disable its
    /// autotuning, and is limited to `rmem_max`.
    pub(super) fn grow_receive_buffer(&self) {
        for size_bytes in [RECEIVE_BUFFER_BYTES, 1] {
            _ = setsockopt(&*self.0, options::ReceiveLowWatermark, &size_bytes);
        }
    }

    pub(super) fn limit_unsent_bytes(&self, max_bytes: u32) {
        _ = SockRef::from(&*self.0).set_tcp_notsent_lowat(max_bytes);
    }

    pub(super) fn create_shutdown_handle(&self) -> ShutdownHandle {
        ShutdownHandle(Arc::downgrade(&self.0))
    }

    fn poll_send(
        &self,
        context: &mut Context<'_>,
        send: impl Fn(&TcpStream) -> io::Result<usize>,
    ) -> Poll<io::Result<usize>> {
        loop {
            ready!(self.0.poll_write_ready(context))?;
            match send(&self.0) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                result => return Poll::Ready(result),
            }
        }
    }
}

impl ShutdownHandle {
    pub(super) fn is_open(&self) -> bool {
        self.0.strong_count() > 0
    }

    /// Makes all current and future reads and writes on the socket end.
    pub(super) fn shut_down(&self) {
        if let Some(stream) = self.0.upgrade() {
            // This fails only if the peer has already reset the connection.
            let _ = SockRef::from(&*stream).shutdown(Shutdown::Both);
        }
    }
}

impl AsyncRead for SharedSocket {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        loop {
            ready!(self.0.poll_read_ready(context))?;
            match self.0.try_read_buf(buffer) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                result => return Poll::Ready(result.map(drop)),
            }
        }
    }
}

impl AsyncWrite for SharedSocket {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_send(context, |stream| stream.try_write(bytes))
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.poll_send(context, |stream| stream.try_write_vectored(slices))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(SockRef::from(&*self.0).shutdown(Shutdown::Write))
    }
}
