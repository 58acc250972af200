//! Waits for input and for wake-ups from other threads.

use std::io;
use std::net::UdpSocket;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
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

/// A level-triggered epoll set of the dedicated sockets. Closing a socket removes it.
///
/// The shared socket is polled directly: in an epoll set, each of its datagrams would run a callback.
pub(super) struct Registry {
    epoll: Epoll,
    has_been_used: AtomicBool,
}

impl Registry {
    /// Adds the dedicated `socket`, unless it is already in the set.
    pub(super) fn register_socket(&self, socket: impl AsFd, id: SocketId) -> io::Result<()> {
        let SocketId::Dedicated(index, kind) = id else { return Ok(()) };
        self.has_been_used.store(true, Ordering::Relaxed);
        let token = 2 * index as u64 + u64::from(kind == SourceKind::Translated);
        match self.epoll.add(socket, EpollEvent::new(EpollFlags::EPOLLIN, token)) {
            Err(Errno::EEXIST) => Ok(()),
            result => Ok(result?),
        }
    }

    pub(super) fn deregister_socket(&self, socket: impl AsFd, id: SocketId) -> io::Result<()> {
        if id == SocketId::Shared { Ok(()) } else { Ok(self.epoll.delete(socket)?) }
    }
}

pub(super) struct Poller {
    pub(super) registry: Arc<Registry>,
    waker: Waker,
    events: Vec<EpollEvent>,
}

impl Poller {
    pub(super) fn new(socket_count: usize) -> io::Result<Self> {
        let event_fd = EventFd::from_flags(EfdFlags::EFD_CLOEXEC | EfdFlags::EFD_NONBLOCK)?;
        Ok(Self {
            registry: Arc::new(Registry {
                epoll: Epoll::new(EpollCreateFlags::EPOLL_CLOEXEC)?,
                has_been_used: false.into(),
            }),
            waker: Waker(Arc::new(event_fd)),
            events: vec![EpollEvent::empty(); socket_count],
        })
    }

    pub(super) fn get_waker(&self) -> Waker {
        self.waker.clone()
    }

    /// Waits for a wake-up or for `timeout`. Returns whether it consumed a wake-up.
    pub(super) fn wait_for_waker(&self, timeout: Duration) -> io::Result<bool> {
        self.wait_for_descriptors(
            timeout,
            &mut [PollFd::new(self.waker.0.as_fd(), PollFlags::POLLIN)],
        )
    }

    /// Like [`Self::wait_for_waker`], but also returns once `shared` or a registered socket is readable.
    pub(super) fn wait_for_input(
        &self,
        timeout: Duration,
        shared: Option<&UdpSocket>,
    ) -> io::Result<bool> {
        let (waker, epoll) = (self.waker.0.as_fd(), self.registry.epoll.0.as_fd());
        let descriptors = [waker, epoll, shared.map_or(epoll, AsFd::as_fd)];
        self.wait_for_descriptors(
            timeout,
            &mut descriptors.map(|it| PollFd::new(it, PollFlags::POLLIN)),
        )
    }

    /// The first of `descriptors` is the waker's.
    fn wait_for_descriptors(
        &self,
        timeout: Duration,
        descriptors: &mut [PollFd],
    ) -> io::Result<bool> {
        match ppoll(descriptors, Some(timeout.into()), None) {
            Ok(_) => Ok(descriptors[0].any() == Some(true) && self.waker.0.read().is_ok()),
            Err(Errno::EINTR) => Ok(false),
            Err(error) => Err(error.into()),
        }
    }

    /// Appends the readable sockets of the registry to `ids`, without waiting.
    pub(super) fn append_readable_sockets(&mut self, ids: &mut Vec<SocketId>) -> io::Result<()> {
        if self.registry.has_been_used.load(Ordering::Relaxed) {
            let event_count = self.registry.epoll.wait(&mut self.events, EpollTimeout::ZERO)?;
            ids.extend(self.events[..event_count].iter().map(|event| {
                let (token, kinds) =
                    (event.data() as usize, [SourceKind::Configured, SourceKind::Translated]);
                SocketId::Dedicated(token / 2, kinds[token % 2])
            }));
        }
        Ok(())
    }
}
