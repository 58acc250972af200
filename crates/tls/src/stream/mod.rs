//! Reliable streams of length-prefixed messages over TCP and mutual TLS 1.3.
//!
//! A [`Listener`] accepts only the keys on its list, and [`connect`] accepts only the expected
//! key. Both return a [`Connection`], which splits into a [`MessageReader`] and a
//! [`MessageWriter`]. All of it needs a tokio runtime.

mod admission;
mod handshake;
mod listener;
mod message;
mod resolver;
mod socket;

pub use handshake::{connect, connect_from, connect_with_protocol};
pub use listener::{Listener, ListenerLimits};
pub use message::{Connection, MessageReader, MessageWriter};

/// The wire format of a connection. The client chooses it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Protocol {
    /// The requests of clients and of peers.
    Stream,
    /// Resharing, share recovery and the search for a later epoch. Any key may connect, because
    /// the two sides may know different validator sets.
    Committee,
}

impl Protocol {
    /// Returns the name and the version.
    pub(crate) fn get_name(self) -> String {
        match self {
            Self::Stream => format!("pelham-stream/{}", pelham_types::wire::WIRE_VERSION),
            Self::Committee => "pelham-committee/2".into(),
        }
    }
}
