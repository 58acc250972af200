//! The UDP sockets: one shared by all peers, and dedicated ones on the same port where needed.
//!
//! The shared socket costs half the CPU, but all peers compete for its buffers. The kernel delivers
//! a datagram to a socket that is connected to its source in preference to the shared one, so a
//! peer is *isolated* by opening such a socket. From then on it can overflow only its own buffers,
//! no other source can overflow them, and its input can be left unread.

use std::io::{self, ErrorKind, IoSlice, IoSliceMut};
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use nix::errno::Errno;
use nix::sys::socket::{
    ControlMessage, ControlMessageOwned, MsgFlags, RecvMsg, SockaddrStorage, getsockopt, recvmsg,
    sendmsg, setsockopt, sockopt,
};
use rustix::net::sockopt::{Ipv4PathMtuDiscovery, set_ip_mtu_discover};
use socket2::{Domain, SockRef, Socket, Type};

use super::{
    cipher::Envelope,
    detour::Detour,
    poller::{Registry, SocketId},
    sources::Sources,
};

/// The most bytes in one datagram, or in one batch that the kernel segments.
pub(super) const MAX_BATCH_BYTES: usize = 65_000;
/// The requested size of each socket buffer. The kernel doubles it, after capping it at
/// `net.core.{r,w}mem_max` unless the process is privileged.
const SOCKET_BUFFER_BYTES: usize = 4 << 20;
/// IPv6 and UDP headers. IPv4's are smaller.
const IP_OVERHEAD_BYTES: usize = 48;
const MIN_MTU_BYTES: usize = 1280;

/// The addresses by which the kernel chooses the socket for a datagram.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct InboundPath {
    pub source: SocketAddr,
    /// The datagram's destination, if the port is bound to every interface.
    pub local_ip: Option<IpAddr>,
}

/// Space for the control messages of one read: the destination, the arrival time and the segment size.
#[repr(align(8))]
struct ControlBuffer([u8; 128]);

/// The shared socket.
pub(super) struct UdpPort {
    pub(super) socket: UdpSocket,
    local_address: SocketAddr,
    registry: Arc<Registry>,
}

impl UdpPort {
    pub(super) fn bind(local_address: SocketAddr, registry: Arc<Registry>) -> io::Result<Self> {
        // The real sockets share their port, so they would not notice another process on it.
        drop(UdpSocket::bind(local_address)?);
        let socket = bind_socket(local_address, local_address.ip().is_unspecified())?;
        Ok(Self { socket, local_address, registry })
    }

    /// Returns `address` as this socket spells it, unless it is of an IP version that the socket lacks.
    pub(super) fn convert_address(&self, address: SocketAddr) -> Option<SocketAddr> {
        match (self.local_address.ip(), address.ip()) {
            (IpAddr::V6(local), IpAddr::V4(remote)) => {
                local.is_unspecified().then(|| (remote.to_ipv6_mapped(), address.port()).into())
            }
            (IpAddr::V4(_), IpAddr::V6(_)) => None,
            _ => Some(address),
        }
    }

    /// Returns the size of the receive buffer that the kernel granted.
    pub(super) fn get_buffer_bytes(&self) -> io::Result<usize> {
        SockRef::from(&self.socket).recv_buffer_size()
    }

    /// Opens the socket that receives the datagrams of `path`. It needs the local address, because
    /// `connect` would choose the machine's primary one.
    pub(super) fn open_dedicated_socket(
        &self,
        id: SocketId,
        path: InboundPath,
    ) -> io::Result<UdpSocket> {
        let local_address = path.local_ip.map(|ip| (ip, self.local_address.port()).into());
        let socket = bind_socket(
            local_address.unwrap_or(self.local_address),
            self.local_address.ip().is_unspecified(),
        )?;
        socket.connect(path.source)?;
        self.registry.register_socket(&socket, id)?;
        Ok(socket)
    }

    /// Reads one datagram from `socket`, or several that the kernel has coalesced. Returns their
    /// length and path, or `None` if there is no input. It skips those before `min_arrival_time`.
    pub(super) fn receive_batch(
        &self,
        socket: &UdpSocket,
        min_arrival_time: Option<SystemTime>,
        buffer: &mut [u8],
    ) -> Option<(usize, InboundPath)> {
        let needs_control = self.local_address.ip().is_unspecified() || min_arrival_time.is_some();
        let mut read_socket = || match needs_control {
            true => receive_with_control(socket, min_arrival_time, buffer),
            false => socket
                .recv_from(buffer)
                .map(|(length, source)| (length, InboundPath { source, local_ip: None })),
        };
        match read_socket() {
            // A dedicated socket reports a pending ICMP error once, ahead of its datagrams.
            Err(error) if error.kind() != ErrorKind::WouldBlock => read_socket().ok(),
            result => result.ok(),
        }
    }

    /// Returns the largest datagram that the kernel's route to `destination` carries.
    fn query_datagram_bytes(&self, destination: SocketAddr) -> usize {
        let query_mtu = || -> io::Result<usize> {
            let socket = UdpSocket::bind((self.local_address.ip(), 0))?;
            socket.connect(destination)?;
            Ok(getsockopt(&socket, sockopt::IpMtu)? as usize)
        };
        MAX_BATCH_BYTES.min(query_mtu().unwrap_or(0).max(MIN_MTU_BYTES) - IP_OVERHEAD_BYTES)
    }
}

fn bind_socket(address: SocketAddr, reports_destination: bool) -> io::Result<UdpSocket> {
    let socket = Socket::new(Domain::for_address(address), Type::DGRAM.nonblocking(), None)?;
    socket.set_reuse_port(true)?;
    if address.is_ipv6() {
        socket.set_only_v6(false)?;
    }
    if setsockopt(&socket, sockopt::RcvBufForce, &SOCKET_BUFFER_BYTES).is_err() {
        socket.set_recv_buffer_size(SOCKET_BUFFER_BYTES)?;
    }
    if setsockopt(&socket, sockopt::SndBufForce, &SOCKET_BUFFER_BYTES).is_err() {
        socket.set_send_buffer_size(SOCKET_BUFFER_BYTES)?;
    }
    if let Err(error) = setsockopt(&socket, sockopt::UdpGroSegment, &true) {
        tracing::debug!(%error, "UDP receive offload is unavailable");
    }
    match address.ip() {
        _ if !reports_destination => {}
        IpAddr::V4(_) => setsockopt(&socket, sockopt::Ipv4PacketInfo, &true)?,
        IpAddr::V6(_) => setsockopt(&socket, sockopt::Ipv6RecvPacketInfo, &true)?,
    }
    // A datagram that cannot be fragmented needs no IP identifier, whose counters all processes share.
    _ = set_ip_mtu_discover(&socket, Ipv4PathMtuDiscovery::DO);
    setsockopt(&socket, sockopt::ReceiveTimestamp, &true)?;
    socket.bind(&address.into())?;
    Ok(socket.into())
}

/// A backlog has thousands of datagrams, so each one that is skipped takes only one system call.
fn receive_with_control(
    socket: &UdpSocket,
    min_arrival_time: Option<SystemTime>,
    buffer: &mut [u8],
) -> io::Result<(usize, InboundPath)> {
    let (mut slices, mut control) = ([IoSliceMut::new(buffer)], ControlBuffer([0; _]));
    loop {
        let message = recvmsg::<SockaddrStorage>(
            socket.as_raw_fd(),
            &mut slices,
            Some(&mut control.0),
            MsgFlags::empty(),
        )?;
        let is_before = |min_time| find_arrival_time(&message).is_some_and(|time| time < min_time);
        if !min_arrival_time.is_some_and(is_before) {
            return Ok((message.bytes, decode_path(&message)?));
        }
    }
}

fn decode_path(message: &RecvMsg<SockaddrStorage>) -> io::Result<InboundPath> {
    let local_ip = message.cmsgs()?.find_map(|control_message| match control_message {
        ControlMessageOwned::Ipv4PacketInfo(info) => {
            Some(info.ipi_addr.s_addr.to_ne_bytes().into())
        }
        ControlMessageOwned::Ipv6PacketInfo(info) => Some(info.ipi6_addr.s6_addr.into()),
        _ => None,
    });
    let source = message.address.and_then(|address| {
        let ipv4 = address.as_sockaddr_in().map(|address| SocketAddr::from(*address));
        ipv4.or_else(|| address.as_sockaddr_in6().map(|address| SocketAddr::from(*address)))
    });
    Ok(InboundPath { source: source.ok_or(ErrorKind::InvalidData)?, local_ip })
}

/// Returns when the next datagram of `socket` arrived.
pub(super) fn peek_arrival_time(socket: &UdpSocket) -> Option<SystemTime> {
    let (descriptor, mut control) = (socket.as_raw_fd(), ControlBuffer([0; _]));
    find_arrival_time(&recvmsg(descriptor, &mut [], Some(&mut control.0), MsgFlags::MSG_PEEK).ok()?)
}

fn find_arrival_time(message: &RecvMsg<SockaddrStorage>) -> Option<SystemTime> {
    message.cmsgs().ok()?.find_map(|control_message| {
        let ControlMessageOwned::ScmTimestamp(time) = control_message else { return None };
        let since_epoch = Duration::new(time.tv_sec() as u64, 1000 * time.tv_usec() as u32);
        Some(SystemTime::UNIX_EPOCH + since_epoch)
    })
}

/// The way to and from one peer.
pub(super) struct UdpRoute {
    pub(super) destination: SocketAddr,
    pub(super) sources: Sources,
    pub(super) detour: Detour,
    max_datagram_bytes: usize,
}

impl UdpRoute {
    pub(super) fn new(port: &UdpPort, destination: SocketAddr, sources: Sources) -> Self {
        let max_datagram_bytes = port.query_datagram_bytes(destination);
        Self { destination, sources, detour: Detour::default(), max_datagram_bytes }
    }

    pub(super) fn get_max_datagram_bytes(&self) -> usize {
        self.max_datagram_bytes
    }

    /// Sends each pair of slices in `batch` as a datagram of `datagram_bytes`. The last may be shorter.
    /// A failed send is a lost packet, which the link repeats.
    pub(super) fn send_batch(
        &mut self,
        port: &UdpPort,
        now_us: u64,
        batch: &[IoSlice],
        datagram_bytes: usize,
    ) {
        let get_number = || Some(Envelope::decode_prefix(&batch[0])?.get_packet_id().number);
        let detour = self.detour.select_destination(now_us, get_number);
        for destination in [self.destination].into_iter().chain(detour) {
            self.send_batch_to(port, now_us, destination, batch, datagram_bytes);
        }
    }

    fn send_batch_to(
        &mut self,
        port: &UdpPort,
        now_us: u64,
        destination: SocketAddr,
        batch: &[IoSlice],
        datagram_bytes: usize,
    ) {
        let mut result = self.send_segments(port, destination, batch, datagram_bytes);
        if result == Err(Errno::EAGAIN) && self.sources.configured.dedicated_socket.is_none() {
            self.sources.configured.isolate_source(port, now_us);
            result = self.send_segments(port, destination, batch, datagram_bytes);
        }
        if let Err(Errno::EMSGSIZE | Errno::EINVAL) = result {
            self.max_datagram_bytes = port.query_datagram_bytes(self.destination);
            // The path may carry less than the least packet, which the kernel must then fragment.
            _ = set_ip_mtu_discover(self.select_socket(port), Ipv4PathMtuDiscovery::WANT);
        }
        // The route's MTU has shrunk, or its device can't segment.
        if let Err(Errno::EMSGSIZE | Errno::EINVAL | Errno::EIO) = result {
            for datagram in batch.chunks(2) {
                let _ = self.send_segments(port, destination, datagram, datagram_bytes);
            }
        }
    }

    fn select_socket<'a>(&'a self, port: &'a UdpPort) -> &'a UdpSocket {
        self.sources.configured.dedicated_socket.as_ref().unwrap_or(&port.socket)
    }

    fn send_segments(
        &self,
        port: &UdpPort,
        destination: SocketAddr,
        batch: &[IoSlice],
        datagram_bytes: usize,
    ) -> nix::Result<usize> {
        let descriptor = self.select_socket(port).as_raw_fd();
        let segment_bytes = datagram_bytes as u16;
        let control = (batch.len() > 2).then_some(ControlMessage::UdpGsoSegments(&segment_bytes));
        let destination = SockaddrStorage::from(destination);
        sendmsg(descriptor, batch, control.as_slice(), MsgFlags::empty(), Some(&destination))
    }
}
