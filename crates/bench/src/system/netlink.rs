//! Netlink requests whose only response is an acknowledgement.

use std::os::fd::{AsRawFd, OwnedFd};

use nix::{
    errno::Errno,
    sys::socket::{AddressFamily, MsgFlags, SockFlag, SockProtocol, SockType, recv, send, socket},
};

const HEADER_BYTES: usize = 16;

/// An encoded request.
pub struct Message(Vec<u8>);

/// A list of encoded attributes.
#[derive(Default)]
pub struct Attributes(pub Vec<u8>);

pub struct NetlinkSocket(OwnedFd);

impl Message {
    pub fn new(kind: u16, flags: i32, body: &[u8]) -> Self {
        let length = ((HEADER_BYTES + body.len()) as u32).to_ne_bytes();
        let flags = ((flags | libc::NLM_F_REQUEST) as u16).to_ne_bytes();
        Self([&length[..], &kind.to_ne_bytes(), &flags, &[0; 8], body].concat())
    }
}

impl Attributes {
    pub fn add_bytes(mut self, kind: u16, value: &[u8]) -> Self {
        self.0.extend(((4 + value.len()) as u16).to_ne_bytes());
        self.0.extend(kind.to_ne_bytes());
        self.0.extend(value);
        self.0.resize(self.0.len().next_multiple_of(4), 0);
        self
    }

    /// Adds `value` in network byte order.
    pub fn add_number(self, kind: u16, value: i32) -> Self {
        self.add_bytes(kind, &value.to_be_bytes())
    }

    pub fn add_string(self, kind: u16, value: &str) -> Self {
        self.add_bytes(kind, &[value.as_bytes(), &[0]].concat())
    }

    pub fn add_nested(self, kind: u16, value: Self) -> Self {
        self.add_bytes(kind | libc::NLA_F_NESTED as u16, &value.0)
    }
}

impl NetlinkSocket {
    pub fn open(protocol: SockProtocol) -> nix::Result<Self> {
        socket(AddressFamily::Netlink, SockType::Raw, SockFlag::SOCK_CLOEXEC, protocol).map(Self)
    }

    /// Sends `messages` in one datagram, and returns the first error in the responses. The kernel
    /// handles the datagram synchronously, so all responses are queued when `send` returns.
    pub fn send_messages(&self, messages: &[Message]) -> nix::Result<()> {
        let datagram: Vec<u8> = messages.iter().flat_map(|message| &message.0).copied().collect();
        send(self.0.as_raw_fd(), &datagram, MsgFlags::empty())?;
        let mut result = Ok(());
        // A response is a header, a negated errno, and a copy of the request that is cut off here.
        let mut response = [0; HEADER_BYTES + 4];
        while recv(self.0.as_raw_fd(), &mut response, MsgFlags::MSG_DONTWAIT).is_ok() {
            let [.., a, b, c, d] = response;
            let code = i32::from_ne_bytes([a, b, c, d]);
            if code != 0 {
                result = result.and(Err(Errno::from_raw(-code)));
            }
        }
        result
    }
}
