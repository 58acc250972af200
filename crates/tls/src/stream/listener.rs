//! Accepts authenticated connections within a fixed budget of file descriptors.

use std::collections::HashMap;
use std::io;
use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use nix::sys::resource::{Resource, getrlimit};
use socket2::SockRef;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{sleep, timeout};

use super::admission::AdmissionTable;
use super::handshake::{ServerConfigs, run_server_handshake};
use super::socket::EvictionHandle;
use super::{Connection, Protocol};
use crate::tls::PinnedKeys;
use crate::{Identity, NetworkError, PublicKey};

const REVOCATION_DELAY: Duration = Duration::from_secs(1);
const MAX_UNLISTED_CONNECTIONS: usize = 16;
/// The most bytes of one key's large messages that are arriving or waiting. Exceeds every request.
const RECEIVE_BUDGET_BYTES: usize = 8 << 20;
const LISTEN_BACKLOG: i32 = 4096;
/// The pause after a failed `accept`, such as one for lack of file descriptors.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(20);

/// The resources that a [`Listener`] may hold. A new connection is never refused for a limit: it
/// replaces the oldest one of the key, or before authentication the IP address, that has the most.
/// The listener itself closes the evicted connection's descriptor.
#[derive(Clone, Copy, Debug)]
pub struct ListenerLimits {
    /// The time within which a client must authenticate.
    pub handshake_timeout: Duration,
    /// The most connections that have not yet authenticated.
    pub max_pending_handshakes: usize,
    /// The most authenticated connections of one key.
    pub max_connections_per_key: usize,
    /// The most authenticated connections of all keys.
    pub max_connections: usize,
}

impl Default for ListenerLimits {
    /// Uses at most an eighth of the process's file descriptor limit for handshakes and three
    /// eighths for connections.
    fn default() -> Self {
        let descriptor_limit = getrlimit(Resource::RLIMIT_NOFILE).map_or(1024, |(soft, _)| soft);
        let eighth = (descriptor_limit / 8).clamp(1, 1024) as usize;
        Self {
            handshake_timeout: Duration::from_secs(10),
            max_pending_handshakes: eighth.min(512),
            max_connections_per_key: 64,
            max_connections: 3 * eighth,
        }
    }
}

/// A TCP listener that yields connections from allowed keys, and those of [`Protocol::Committee`]
/// from any key.
pub struct Listener {
    socket: TcpListener,
    local_address: SocketAddr,
    configs: Arc<ServerConfigs>,
    allowed_keys: Arc<PinnedKeys>,
    handshake_timeout: Duration,
    handshakes: JoinSet<Option<Connection>>,
    pending: AdmissionTable<IpAddr, AbortHandle>,
    established: AdmissionTable<PublicKey, EvictionHandle>,
    /// Bounded by the allowed keys.
    receive_budgets: HashMap<PublicKey, Arc<Semaphore>>,
    /// The connections of other keys, which never displace those of allowed ones.
    unlisted: AdmissionTable<IpAddr, EvictionHandle>,
}

impl Listener {
    /// Listens on `address` (`host:port`) with the default limits.
    pub async fn bind(
        address: &str,
        identity: &Identity,
        allowed_keys: Vec<PublicKey>,
    ) -> Result<Self, NetworkError> {
        Self::bind_with_limits(address, identity, allowed_keys, ListenerLimits::default()).await
    }

    /// Listens on `address` (`host:port`).
    pub async fn bind_with_limits(
        address: &str,
        identity: &Identity,
        allowed_keys: Vec<PublicKey>,
        limits: ListenerLimits,
    ) -> Result<Self, NetworkError> {
        let socket = TcpListener::bind(address)
            .await
            .map_err(|source| NetworkError::Bind { address: address.into(), source })?;
        Self::from_socket(socket, identity, allowed_keys, limits)
    }

    pub(crate) fn from_socket(
        socket: TcpListener,
        identity: &Identity,
        allowed_keys: Vec<PublicKey>,
        limits: ListenerLimits,
    ) -> Result<Self, NetworkError> {
        SockRef::from(&socket).listen(LISTEN_BACKLOG)?;
        let allowed_keys = Arc::new(PinnedKeys(Some(allowed_keys).into()));
        Ok(Self {
            local_address: socket.local_addr()?,
            socket,
            configs: ServerConfigs::new(identity, allowed_keys.clone())?.into(),
            allowed_keys,
            handshake_timeout: limits.handshake_timeout,
            handshakes: JoinSet::new(),
            receive_budgets: HashMap::new(),
            pending: AdmissionTable::new(usize::MAX, limits.max_pending_handshakes),
            unlisted: AdmissionTable::new(usize::MAX, MAX_UNLISTED_CONNECTIONS),
            established: AdmissionTable::new(
                limits.max_connections_per_key,
                limits.max_connections,
            ),
        })
    }

    /// Returns the bound address, with the actual port if port 0 was requested.
    pub fn get_local_address(&self) -> SocketAddr {
        self.local_address
    }

    /// Replaces the allowed keys. The connections of other keys are closed after 1 s, in which
    /// they can still receive the receipt of their own revocation.
    pub fn set_allowed_keys(&mut self, allowed_keys: Vec<PublicKey>) {
        let revoked = self.established.remove_owners(|key| !allowed_keys.contains(key));
        self.receive_budgets.retain(|key, _| allowed_keys.contains(key));
        *self.allowed_keys.0.write() = Some(allowed_keys);
        tokio::spawn(async move {
            sleep(REVOCATION_DELAY).await;
            revoked.iter().for_each(EvictionHandle::close_socket);
        });
    }

    /// While `are_keys_current` returns false, the connection of another key is closed without the
    /// alert `AccessDenied`, which clients take for a revocation. Only the first call has an effect.
    pub fn set_refusal_condition(
        &mut self,
        are_keys_current: impl Fn() -> bool + Send + Sync + 'static,
    ) {
        self.configs.are_keys_current.get_or_init(|| Box::new(are_keys_current));
    }

    /// Waits for an authenticated connection, and returns it with the first index of its key in
    /// `allowed_keys`. Handshakes run concurrently, and failed ones are only logged. Cancel-safe.
    pub async fn accept(&mut self) -> (usize, Connection) {
        loop {
            if let (Some(key_index), connection) = self.accept_any_key().await {
                return (key_index, connection);
            }
        }
    }

    /// Like [`Self::accept`], but also returns connections of [`Protocol::Committee`] whose key is
    /// not in `allowed_keys`.
    pub async fn accept_any_key(&mut self) -> (Option<usize>, Connection) {
        loop {
            // An evicted handshake holds its descriptor until its task has ended.
            let is_eviction_complete = self.handshakes.len() <= self.pending.get_total_limit();
            tokio::select! {
                biased;
                Some(finished) = self.handshakes.join_next() => {
                    let Ok(Some(mut connection)) = finished else { continue };
                    let key_index = self.allowed_keys.find_index(&connection.get_peer_key());
                    if key_index.is_some() || connection.get_protocol() == Protocol::Committee {
                        self.admit_connection(&mut connection, key_index.is_some());
                        return (key_index, connection);
                    }
                }
                accepted = self.socket.accept(), if is_eviction_complete => match accepted {
                    Ok((stream, remote_address)) => self.start_handshake(stream, remote_address),
                    Err(error) => {
                        tracing::debug!(%error, "accept failed");
                        sleep(ACCEPT_RETRY_DELAY).await;
                    }
                },
            }
        }
    }

    fn start_handshake(&mut self, stream: TcpStream, remote_address: SocketAddr) {
        let handshake = run_server_handshake(stream, remote_address, self.configs.clone());
        let handshake = timeout(self.handshake_timeout, handshake);
        let task = self.handshakes.spawn(async move {
            let result = handshake.await.map_err(io::Error::from).flatten();
            result
                .inspect_err(|error| tracing::debug!(%remote_address, %error, "handshake failed"))
                .ok()
        });
        self.pending.retain_entries(|task| !task.is_finished());
        if let Some(evicted) = self.pending.admit_entry(mask_address(remote_address.ip()), task) {
            evicted.abort();
        }
    }

    fn admit_connection(&mut self, connection: &mut Connection, is_allowed: bool) {
        let handle = connection.stream.get_ref().0.create_eviction_handle();
        let evicted = if is_allowed {
            let budget = self.receive_budgets.entry(connection.get_peer_key());
            let budget = budget.or_insert_with(|| Semaphore::new(RECEIVE_BUDGET_BYTES).into());
            connection.receive_budget = Some(budget.clone());
            self.established.retain_entries(EvictionHandle::is_open);
            self.established.admit_entry(connection.get_peer_key(), handle)
        } else {
            self.unlisted.retain_entries(EvictionHandle::is_open);
            self.unlisted.admit_entry(mask_address(connection.remote_address.ip()), handle)
        };
        evicted.iter().for_each(EvictionHandle::close_socket);
    }
}

/// Reduces an IPv6 address to its /64 prefix, because one host can use every address in it.
fn mask_address(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}
