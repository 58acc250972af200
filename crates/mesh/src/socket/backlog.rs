//! Discards the datagrams that arrived early in a pause, when the endpoint asks for that.

use std::{
    net::UdpSocket,
    os::fd::AsRawFd,
    time::{Duration, SystemTime},
};

use nix::sys::socket::{ControlMessageOwned, MsgFlags, recvmsg};

use super::{Mesh, poller::SocketId, udp::ControlBuffer};

impl<T: Copy + PartialEq> Mesh<T> {
    /// Call it at the start of each drain. `ids` omits sockets that were throttled, because their
    /// datagrams are old by their senders' choice.
    pub(super) fn trim_backlog(&mut self, now_us: u64, ids: &[SocketId]) {
        let ids = if self.endpoint.is_drain_overdue(now_us) { ids } else { &[] };
        let ages_us = ids.iter().filter_map(|id| peek_age_us(self.find_socket(*id)?));
        let backlog_age_us = ages_us.max().unwrap_or(0);
        let Some(max_age_us) = self.endpoint.start_drain(now_us, backlog_age_us) else { return };
        for socket in ids.iter().filter_map(|id| self.find_socket(*id)) {
            while peek_age_us(socket).is_some_and(|age_us| age_us > max_age_us) {
                _ = socket.recv(&mut [0]);
            }
        }
    }
}

/// Returns how long the next datagram of `socket` has waited.
fn peek_age_us(socket: &UdpSocket) -> Option<u64> {
    let mut control = ControlBuffer([0; _]);
    let message =
        recvmsg::<()>(socket.as_raw_fd(), &mut [], Some(&mut control.0), MsgFlags::MSG_PEEK)
            .ok()?;
    message.cmsgs().ok()?.find_map(|control| {
        let ControlMessageOwned::ScmTimestamp(time) = control else { return None };
        let arrival = Duration::new(time.tv_sec() as u64, 1000 * time.tv_usec() as u32);
        Some((SystemTime::UNIX_EPOCH + arrival).elapsed().ok()?.as_micros() as u64)
    })
}
