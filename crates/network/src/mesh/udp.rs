//! One UDP socket per peer, all bound to the same port.
//!
//! The kernel delivers a datagram to the socket that is connected to its source, so each peer has
//! its own receive buffer: a flood overflows only the flooder's, and the buffers add up to enough
//! even under the default `net.core.rmem_max`. Other sources reach the unconnected sockets.

use std::io::{self, IoSlice};
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};

use nix::errno::Errno;
use nix::sys::socket::{ControlMessage, MsgFlags, getsockopt, sendmsg, setsockopt, sockopt};
use socket2::{Domain, Socket, Type};

/// The most bytes in one datagram, or in one batch that the kernel segments.
pub(super) const MAX_BATCH_BYTES: usize = 65_000;
/// The requested size of each socket buffer. The kernel caps it at `net.core.{r,w}mem_max`.
const SOCKET_BUFFER_BYTES: usize = 2 << 20;
/// IPv6 and UDP headers. IPv4's are smaller.
const IP_OVERHEAD_BYTES: usize = 48;
const MIN_MTU_BYTES: usize = 1280;
/// The MTU assumed when the kernel doesn't report one.
const DEFAULT_MTU_BYTES: usize = 1500;

pub(super) struct PeerSocket {
    socket: UdpSocket,
    max_datagram_bytes: usize,
}

impl PeerSocket {
    pub(super) fn bind(address: SocketAddr) -> io::Result<Self> {
        let socket = Socket::new(Domain::for_address(address), Type::DGRAM.nonblocking(), None)?;
        socket.set_reuse_port(true)?;
        socket.set_recv_buffer_size(SOCKET_BUFFER_BYTES)?;
        socket.set_send_buffer_size(SOCKET_BUFFER_BYTES)?;
        if let Err(error) = setsockopt(&socket, sockopt::UdpGroSegment, &true) {
            tracing::debug!(%error, "UDP receive offload is unavailable");
        }
        socket.bind(&address.into())?;
        Ok(Self { socket: socket.into(), max_datagram_bytes: MIN_MTU_BYTES - IP_OVERHEAD_BYTES })
    }

    pub(super) fn connect_to_peer(&mut self, address: SocketAddr) -> io::Result<()> {
        self.socket.connect(address)?;
        self.read_route_mtu();
        Ok(())
    }

    fn read_route_mtu(&mut self) {
        let mtu_bytes =
            getsockopt(&self.socket, sockopt::IpMtu).map_or(DEFAULT_MTU_BYTES, |mtu| mtu as usize);
        self.max_datagram_bytes =
            MAX_BATCH_BYTES.min(mtu_bytes.max(MIN_MTU_BYTES) - IP_OVERHEAD_BYTES);
    }

    pub(super) fn get_max_datagram_bytes(&self) -> usize {
        self.max_datagram_bytes
    }

    /// Sends `batch` as datagrams of `datagram_bytes`, of which the last may be shorter. A failed
    /// send is a lost packet, which the link repairs.
    pub(super) fn send_batch(&mut self, batch: &[u8], datagram_bytes: usize) {
        if batch.len() > datagram_bytes {
            let segment_bytes = datagram_bytes as u16;
            let control = [ControlMessage::UdpGsoSegments(&segment_bytes)];
            let (descriptor, slices) = (self.socket.as_raw_fd(), [IoSlice::new(batch)]);
            match sendmsg::<()>(descriptor, &slices, &control, MsgFlags::empty(), None) {
                // The route's MTU has shrunk, or its device can't segment.
                Err(Errno::EMSGSIZE | Errno::EINVAL | Errno::EIO) => self.read_route_mtu(),
                _ => return,
            }
        }
        for datagram in batch.chunks(datagram_bytes) {
            let _ = self.socket.send(datagram);
        }
    }

    /// Reads one datagram, or several that the kernel has coalesced. Returns `None` if there is
    /// none, and a length of 0 for an ICMP error.
    pub(super) fn receive_batch(&mut self, buffer: &mut [u8]) -> Option<usize> {
        match self.socket.recv(buffer) {
            Ok(size_bytes) => Some(size_bytes),
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => None,
            Err(error) => {
                if error.raw_os_error() == Some(Errno::EMSGSIZE as i32) {
                    self.read_route_mtu();
                }
                Some(0)
            }
        }
    }
}

impl AsFd for PeerSocket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}
