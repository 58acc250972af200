//! Waits for input and for wake-ups from other threads.

use std::io;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::Duration;

use nix::errno::Errno;
use nix::poll::{PollFd, PollFlags, ppoll};
use nix::sys::epoll::{Epoll, EpollCreateFlags, EpollEvent, EpollFlags, EpollTimeout};
use nix::sys::eventfd::{EfdFlags, EventFd};

use super::sources::SourceKind;

/// Makes [`Mesh::receive_messages`](super::Mesh::receive_messages) return early, from any thread.
#[derive(Clone, Debug)]
pub struct Waker(Arc<EventFd>);

impl Waker {
    /// Ends the current call of `receive_messages`, or else the next one.
    pub fn wake(&self) {
        // This fails only if the counter is full, and then a wake-up is already pending.
        let _ = self.0.write(1);
    }
}

/// Names a socket.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum SocketId {
    Shared,
    /// The socket of a source of the peer with this index.
    Dedicated(usize, SourceKind),
}

impl SocketId {
    fn encode_token(self) -> u64 {
        match self {
            Self::Shared => u64::MAX,
            Self::Dedicated(index, kind) => {
                2 * index as u64 + u64::from(kind == SourceKind::Translated)
            }
        }
    }

    fn decode_token(token: u64) -> Self {
        let kind = [SourceKind::Configured, SourceKind::Translated][token as usize % 2];
        if token == u64::MAX { Self::Shared } else { Self::Dedicated(token as usize / 2, kind) }
    }
}

/// A level-triggered epoll set. Closing a socket removes it.
#[derive(Clone)]
pub(super) struct Registry(Arc<Epoll>);

impl Registry {
    /// Adds `socket`, unless it is already in the set.
    pub(super) fn register_socket(&self, socket: impl AsFd, id: SocketId) -> io::Result<()> {
        match self.0.add(socket, EpollEvent::new(EpollFlags::EPOLLIN, id.encode_token())) {
            Err(Errno::EEXIST) => Ok(()),
            result => Ok(result?),
        }
    }

    pub(super) fn deregister_socket(&self, socket: impl AsFd) -> io::Result<()> {
        Ok(self.0.delete(socket)?)
    }
}

pub(super) struct Poller {
    pub(super) registry: Registry,
    waker: Waker,
    events: Vec<EpollEvent>,
}

impl Poller {
    pub(super) fn new(socket_count: usize) -> io::Result<Self> {
        let event_fd = EventFd::from_flags(EfdFlags::EFD_CLOEXEC | EfdFlags::EFD_NONBLOCK)?;
        Ok(Self {
            registry: Registry(Arc::new(Epoll::new(EpollCreateFlags::EPOLL_CLOEXEC)?)),
            waker: Waker(Arc::new(event_fd)),
            events: vec![EpollEvent::empty(); socket_count],
        })
    }

    pub(super) fn get_waker(&self) -> Waker {
        self.waker.clone()
    }

    /// Waits for a wake-up, for `timeout` or, if `is_input_awaited`, for a readable socket.
    /// Returns whether it consumed a wake-up.
    pub(super) fn wait_for_event(
        &self,
        timeout: Duration,
        is_input_awaited: bool,
    ) -> io::Result<bool> {
        let mut descriptors = [self.waker.0.as_fd(), self.registry.0.0.as_fd()]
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
        let event_count = self.registry.0.wait(&mut self.events, EpollTimeout::ZERO)?;
        Ok(self.events[..event_count]
            .iter()
            .map(|event| SocketId::decode_token(event.data()))
            .collect())
    }
}
