//! Waits for input, and limits the rate at which each socket is read.

use std::io;
use std::num::NonZeroU32;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::Duration;

use nix::errno::Errno;
use nix::poll::{PollFd, PollFlags, ppoll};
use nix::sys::epoll::{Epoll, EpollCreateFlags, EpollEvent, EpollFlags, EpollTimeout};
use nix::sys::eventfd::{EfdFlags, EventFd};

/// A socket may use this much of its rate at once, such as after a pause of this process.
const BURST_US: u64 = 500_000;
/// A throttled socket is read again once it has earned this much of its rate.
const RESUME_US: u64 = 10_000;

/// Makes [`Mesh::poll`](super::Mesh::poll) return early, from any thread.
#[derive(Clone, Debug)]
pub struct Waker(Arc<EventFd>);

impl Waker {
    /// Ends the current call of `poll`, or else the next one.
    pub fn wake(&self) {
        // This fails only if the counter is full, and then a wake-up is already pending.
        let _ = self.0.write(1);
    }
}

/// Names one of a peer's sockets.
#[derive(Clone, Copy)]
pub(super) struct SocketId {
    pub(super) peer_index: usize,
    /// `None` for the UDP socket.
    pub(super) connection_id: Option<NonZeroU32>,
}

/// A level-triggered epoll set. Closing a socket removes it.
pub(super) struct Poller {
    epoll: Epoll,
    waker: Waker,
    events: Vec<EpollEvent>,
}

impl Poller {
    pub(super) fn new(socket_count: usize) -> io::Result<Self> {
        let event_fd = EventFd::from_flags(EfdFlags::EFD_CLOEXEC | EfdFlags::EFD_NONBLOCK)?;
        Ok(Self {
            epoll: Epoll::new(EpollCreateFlags::EPOLL_CLOEXEC)?,
            waker: Waker(Arc::new(event_fd)),
            events: vec![EpollEvent::empty(); socket_count],
        })
    }

    pub(super) fn get_waker(&self) -> Waker {
        self.waker.clone()
    }

    pub(super) fn register_socket(&self, socket: impl AsFd, id: SocketId) -> io::Result<()> {
        let token =
            (id.peer_index as u64) << 32 | u64::from(id.connection_id.map_or(0, NonZeroU32::get));
        Ok(self.epoll.add(socket, EpollEvent::new(EpollFlags::EPOLLIN, token))?)
    }

    pub(super) fn deregister_socket(&self, socket: impl AsFd) -> io::Result<()> {
        Ok(self.epoll.delete(socket)?)
    }

    /// Waits for a wake-up, for `timeout` or, if `is_input_awaited`, for a readable socket.
    /// Returns whether it consumed a wake-up.
    pub(super) fn wait_for_event(
        &self,
        timeout: Duration,
        is_input_awaited: bool,
    ) -> io::Result<bool> {
        let mut descriptors = [self.waker.0.as_fd(), self.epoll.0.as_fd()]
            .map(|descriptor| PollFd::new(descriptor, PollFlags::POLLIN));
        let descriptor_count = 1 + usize::from(is_input_awaited);
        match ppoll(&mut descriptors[..descriptor_count], Some(timeout.into()), None) {
            Ok(_) => Ok(descriptors[0].any() == Some(true) && self.waker.0.read().is_ok()),
            Err(Errno::EINTR) => Ok(false),
            Err(error) => Err(error.into()),
        }
    }

    /// Returns all readable sockets, without waiting.
    pub(super) fn list_readable_sockets(&mut self) -> io::Result<Vec<SocketId>> {
        let event_count = self.epoll.wait(&mut self.events, EpollTimeout::ZERO)?;
        let decode_token = |token: u64| SocketId {
            peer_index: (token >> 32) as usize,
            connection_id: NonZeroU32::new(token as u32),
        };
        Ok(self.events[..event_count].iter().map(|event| decode_token(event.data())).collect())
    }
}

/// A token bucket for one peer's input.
pub(super) struct InputLimiter {
    bytes_per_second: u64,
    /// When the bucket is, or was, full again.
    full_at_us: u64,
}

impl InputLimiter {
    pub(super) fn new(bytes_per_second: u64) -> Self {
        Self { bytes_per_second, full_at_us: 0 }
    }

    /// Records input. If the bucket is now empty, returns when to read again.
    pub(super) fn charge_input(&mut self, now_us: u64, cost_bytes: usize) -> Option<u64> {
        let cost_us = (cost_bytes as u64 * 1_000_000).div_ceil(self.bytes_per_second);
        self.full_at_us = self.full_at_us.max(now_us) + cost_us;
        (self.full_at_us > now_us + BURST_US).then(|| self.full_at_us - BURST_US + RESUME_US)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limiter_admits_one_burst_and_then_its_rate() {
        let mut limiter = InputLimiter::new(1_000_000);
        let (mut now_us, mut admitted_bytes) = (0, 0);
        while now_us < 10_000_000 {
            admitted_bytes += 1000;
            now_us = limiter.charge_input(now_us, 1000).unwrap_or(now_us);
        }
        assert!((10_400_000..10_600_000).contains(&admitted_bytes), "{admitted_bytes}");
    }
}
