//! Finds a peer's address, and explains why its link does not work.
//!
//! Packets go to an address that the peer's configured name resolves to, and a [detour](super::detour)
//! only adds copies. Following the source of its packets would let whoever copies one redirect the link.

use std::{
    io,
    net::{SocketAddr, TcpStream},
    sync::Arc,
    thread::{self, JoinHandle},
    time::Duration,
};

use super::{
    MeshPeer,
    address_selector::AddressSelector,
    cipher::PacketCipher,
    sources::{SourceLimits, Sources},
    udp::{UdpPort, UdpRoute},
};
use crate::LinkStatus;

/// Resolves a `host:port`.
pub type Resolver = Arc<dyn Fn(&str) -> io::Result<Vec<SocketAddr>> + Send + Sync>;

/// The time between two look-ups of a name, while its link is dormant or has no address.
const LOOKUP_INTERVAL_US: u64 = 1_000_000;
const FIRST_WARNING_DELAY_US: u64 = 8_000_000;
const WARNING_INTERVAL_US: u64 = 60_000_000;
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);

/// Why a packet that named this peer as its sender was dropped. Anyone can forge one.
#[derive(Clone, Copy)]
pub(super) enum Rejection {
    OtherVersion(u8),
    NotAuthentic,
}

/// The socket side of one link.
pub(super) struct Peer {
    index: usize,
    address: String,
    pub public_key: [u8; 32],
    pub cipher: PacketCipher,
    limits: SourceLimits,
    pub route: Option<UdpRoute>,
    pub rejection: Option<Rejection>,
    lookup: Option<JoinHandle<io::Result<Vec<SocketAddr>>>>,
    lookup_error: Option<String>,
    next_lookup_us: u64,
    selector: AddressSelector,
    /// `None` while the link works.
    next_warning_us: Option<u64>,
}

impl Peer {
    pub fn new(
        own_index: usize,
        index: usize,
        MeshPeer { address, public_key }: MeshPeer,
        cipher: PacketCipher,
        limits: SourceLimits,
    ) -> Self {
        Self {
            index,
            address,
            public_key,
            cipher,
            limits,
            route: None,
            rejection: None,
            lookup: None,
            lookup_error: None,
            next_lookup_us: 0,
            selector: AddressSelector::new(own_index > index),
            next_warning_us: None,
        }
    }

    /// Takes over the state of the `previous` link to the same validator, unless that has moved.
    pub fn continue_link(&mut self, previous: Self) {
        if self.address == previous.address {
            *self = previous;
        }
    }

    /// Applies a finished look-up unless the link works again, and starts the next one if it is due.
    /// Each runs on a thread of its own, so that one slow name delays no other.
    pub fn update_address(
        &mut self,
        now_us: u64,
        is_dormant: bool,
        port: &UdpPort,
        resolver: &Resolver,
    ) {
        let needs_address = self.route.is_none() || is_dormant;
        self.selector.record_link_state(now_us, !needs_address);
        if let Some(lookup) = self.lookup.take_if(|lookup| lookup.is_finished())
            && needs_address
        {
            let result = lookup.join().unwrap_or_else(|_| Err(io::Error::other("panicked")));
            self.choose_address(now_us, port, result);
            self.next_lookup_us = now_us + LOOKUP_INTERVAL_US;
        }
        if self.lookup.is_some() || now_us < self.next_lookup_us || !needs_address {
            return;
        }
        self.next_lookup_us = now_us + LOOKUP_INTERVAL_US;
        if let Ok(address) = self.address.parse() {
            return self.choose_address(now_us, port, Ok(vec![address]));
        }
        let (resolver, address) = (resolver.clone(), self.address.clone());
        let look_up = move || resolver(&address);
        self.lookup = thread::Builder::new().name("mesh-lookup".into()).spawn(look_up).ok();
    }

    pub fn has_lookup(&self) -> bool {
        self.lookup.is_some()
    }

    /// Tries a name's addresses in turn, for as long as the link stays dormant.
    fn choose_address(&mut self, now_us: u64, port: &UdpPort, result: io::Result<Vec<SocketAddr>>) {
        let resolved = result.as_deref().unwrap_or_default();
        let mut usable: Vec<_> =
            resolved.iter().filter_map(|address| port.convert_address(*address)).collect();
        usable.sort();
        usable.dedup();
        self.lookup_error = match &result {
            Err(error) => Some(format!("its name does not resolve: {error}")),
            Ok(_) if usable.is_empty() => {
                Some(format!("none of {resolved:?} has the IP version of the listen address"))
            }
            Ok(_) => None,
        };
        let Some(address) = self.selector.select_address(now_us, &usable) else { return };
        if self.route.as_ref().is_none_or(|route| route.destination != address) {
            let sources = Sources::new(self.index, address, self.limits);
            self.route = Some(UdpRoute::new(port, address, sources));
        }
    }

    /// Logs the likely cause once a minute while the link is dormant.
    pub fn report_failure(&mut self, now_us: u64, status: LinkStatus, own_version: u8) {
        if !status.is_dormant {
            (self.next_warning_us, self.rejection) = (None, None);
            return;
        }
        if now_us < *self.next_warning_us.get_or_insert(now_us + FIRST_WARNING_DELAY_US) {
            return;
        }
        self.next_warning_us = Some(now_us + WARNING_INTERVAL_US);
        let cause = self.lookup_error.clone().or(match self.rejection.take() {
            _ if status.is_up => Some("it is heard, but receives no packet at that address".into()),
            Some(Rejection::OtherVersion(version)) => Some(format!(
                "it uses wire version {version}, and this validator uses version {own_version}"
            )),
            Some(Rejection::NotAuthentic) => {
                Some("its packets fail authentication; compare the genesis files".into())
            }
            None => None,
        });
        let (peer_index, address) = (self.index, self.address.clone());
        let destination = self.route.as_ref().map(|route| route.destination);
        let log_cause = move || {
            let cause = cause.unwrap_or_else(|| explain_silence(destination, own_version));
            tracing::warn!(peer_index, address, ?destination, "no link to a peer: {cause}");
        };
        let _ = thread::Builder::new().name("mesh-lookup".into()).spawn(log_cause);
    }
}

/// A validator of wire version 2 sends no datagram before a handshake over TCP on the same port.
fn explain_silence(destination: Option<SocketAddr>, own_version: u8) -> String {
    if destination
        .is_some_and(|address| TcpStream::connect_timeout(&address, PROBE_TIMEOUT).is_ok())
    {
        return format!(
            "it listens for TCP, as only wire version 2 does, and this validator uses version \
             {own_version}; upgrade it"
        );
    }
    "no packet arrives; check that it runs, and that UDP passes both ways".into()
}
