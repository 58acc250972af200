//! The thread that runs the mesh's TLS handshakes and hands their results to the frame thread.
//!
//! A process dials each peer for keys until one dial succeeds or the peer's packets arrive. An
//! outage never makes keys stale: only a restart does. After TLS, the dialer sends the connection's
//! purpose and its *incarnation*, a random number that identifies its process. The listener answers
//! with its own incarnation.

use std::io;
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use rustls::ClientConfig;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::runtime::Builder;
use tokio::sync::{Notify, mpsc};
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsStream;

use super::cipher::Secret;
use super::{MeshConfig, Transport, Waker};
use crate::NetworkError;
use crate::stream::{Connection, Listener, ListenerLimits, connect_with_config};

const EXPORTER_LABEL: &[u8] = b"EXPORTER-pelham-mesh/1";
const EXCHANGE_TIMEOUT: Duration = Duration::from_secs(10);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, PartialEq)]
enum Purpose {
    Keys = 0,
    Connection = 1,
}

/// The result of one handshake.
pub(super) enum Handshake {
    Keys(SessionKeys),
    /// A non-blocking connection for [`Transport::Tcp`].
    Connection(TcpStream),
}

pub(super) struct SessionKeys {
    pub(super) peer_incarnation: u128,
    pub(super) peer_address: SocketAddr,
    pub(super) is_dialer: bool,
    /// Orders the handshakes with one peer, which can finish in another order.
    pub(super) opened_at: Instant,
    pub(super) secret: Secret,
}

/// The frame thread's handle. Dropping it stops the thread and closes its sockets.
pub(super) struct HandshakeThread {
    context: Arc<Context>,
    handshakes: mpsc::Receiver<(usize, Handshake)>,
    thread: Option<JoinHandle<()>>,
}

impl HandshakeThread {
    pub(super) fn start(
        config: &MeshConfig,
        socket: TcpListener,
        waker: Waker,
    ) -> Result<Self, NetworkError> {
        let (sender, handshakes) = mpsc::channel(2 * config.peers.len());
        let context = Arc::new(Context::new(config, socket.local_addr()?, sender, waker)?);
        let runtime = Builder::new_current_thread().enable_all().max_blocking_threads(4).build()?;
        let listener = {
            let _guard = runtime.enter();
            create_listener(config, socket)
        };
        // Dropping a runtime would wait for DNS lookups, and panic in an asynchronous caller.
        let listener = match listener {
            Ok(listener) => listener,
            Err(error) => {
                runtime.shutdown_background();
                return Err(error);
            }
        };
        for peer_index in (0..config.peers.len()).filter(|&index| index != config.own_index) {
            runtime.spawn(context.clone().dial_until_success(peer_index, Purpose::Keys));
            if config.transport == Transport::Tcp && peer_index > config.own_index {
                runtime.spawn(context.clone().serve_connection_requests(peer_index));
            }
        }
        let listening = context.clone().run_listener(listener);
        let thread = thread::Builder::new().name("mesh-handshake".into()).spawn(move || {
            runtime.block_on(listening);
            runtime.shutdown_background();
        })?;
        Ok(Self { context, handshakes, thread: Some(thread) })
    }

    /// Returns the handshakes that have finished since the previous call, with their peers' indexes.
    pub(super) fn take_handshakes(&mut self) -> Vec<(usize, Handshake)> {
        (0..self.handshakes.len()).map_while(|_| self.handshakes.try_recv().ok()).collect()
    }

    /// Stops dialing `peer_index` for keys, because its packets can be decrypted.
    pub(super) fn confirm_keys(&self, peer_index: usize) {
        self.context.targets[peer_index].has_keys.store(true, Ordering::Relaxed);
    }

    /// Starts a dial for one connection, in place of a dial that an outage may have stalled. Of two
    /// peers, only the one with the lower index dials.
    pub(super) fn request_connection(&self, peer_index: usize) {
        self.context.targets[peer_index].connection_request.notify_one();
    }
}

impl Drop for HandshakeThread {
    fn drop(&mut self) {
        self.handshakes.close();
        if self.thread.take().is_some_and(|thread| thread.join().is_err()) {
            tracing::error!("the mesh's handshake thread panicked");
        }
    }
}

fn get_protocol(transport: Transport) -> &'static str {
    match transport {
        Transport::Udp => "pelham-mesh-udp/2",
        Transport::Tcp => "pelham-mesh-tcp/2",
    }
}

fn create_listener(config: &MeshConfig, socket: TcpListener) -> Result<Listener, NetworkError> {
    socket.set_nonblocking(true)?;
    let keys = config.peers.iter().map(|peer| peer.public_key).collect();
    let limits = ListenerLimits { max_connections_per_key: 2, ..ListenerLimits::default() };
    Listener::from_socket(
        socket.try_into()?,
        get_protocol(config.transport),
        &config.identity,
        keys,
        limits,
    )
}

struct DialTarget {
    address: String,
    tls_config: Arc<ClientConfig>,
    has_keys: AtomicBool,
    connection_request: Notify,
}

/// What the thread's tasks share.
struct Context {
    own_index: usize,
    incarnation: u128,
    local_address: SocketAddr,
    targets: Vec<DialTarget>,
    sender: mpsc::Sender<(usize, Handshake)>,
    waker: Waker,
}

impl Context {
    fn new(
        config: &MeshConfig,
        local_address: SocketAddr,
        sender: mpsc::Sender<(usize, Handshake)>,
        waker: Waker,
    ) -> Result<Self, NetworkError> {
        let mut targets = Vec::new();
        for peer in &config.peers {
            targets.push(DialTarget {
                address: peer.address.clone(),
                tls_config: config
                    .identity
                    .build_client_config(get_protocol(config.transport), &peer.public_key)?,
                has_keys: AtomicBool::new(false),
                connection_request: Notify::new(),
            });
        }
        let incarnation = rand::random();
        Ok(Self { own_index: config.own_index, incarnation, local_address, targets, sender, waker })
    }

    /// Returns when the mesh is dropped.
    async fn run_listener(self: Arc<Self>, mut listener: Listener) {
        loop {
            let (peer_index, connection) = tokio::select! {
                accepted = listener.accept() => accepted,
                () = self.sender.closed() => return,
            };
            if peer_index != self.own_index {
                let context = self.clone();
                tokio::spawn(async move {
                    let answer = context.answer_dial(peer_index, connection);
                    context.complete_handshake(peer_index, answer).await
                });
            }
        }
    }

    async fn serve_connection_requests(self: Arc<Self>, peer_index: usize) {
        let request = &self.targets[peer_index].connection_request;
        // A dial that is merely slow must finish eventually, so each restart doubles this time.
        let mut min_dial_time = MIN_RETRY_DELAY;
        loop {
            let restart = async {
                sleep(min_dial_time).await;
                request.notified().await;
            };
            tokio::select! {
                () = self.clone().dial_until_success(peer_index, Purpose::Connection) => {
                    min_dial_time = MIN_RETRY_DELAY;
                    request.notified().await;
                }
                () = restart => min_dial_time = EXCHANGE_TIMEOUT.min(2 * min_dial_time),
            }
        }
    }

    async fn dial_until_success(self: Arc<Self>, peer_index: usize, purpose: Purpose) {
        let has_keys = &self.targets[peer_index].has_keys;
        let mut retry_delay = MIN_RETRY_DELAY;
        while purpose == Purpose::Connection || !has_keys.load(Ordering::Relaxed) {
            if self.complete_handshake(peer_index, self.dial_peer(peer_index, purpose)).await {
                return;
            }
            sleep(retry_delay).await;
            retry_delay = MAX_RETRY_DELAY.min(2 * retry_delay);
        }
    }

    /// Runs `handshake` under a timeout and passes on its result. Returns whether it succeeded.
    async fn complete_handshake(
        &self,
        peer_index: usize,
        handshake: impl Future<Output = Result<Handshake, NetworkError>>,
    ) -> bool {
        let result = timeout(EXCHANGE_TIMEOUT, handshake).await;
        match result.unwrap_or_else(|elapsed| Err(io::Error::from(elapsed).into())) {
            Ok(handshake) => {
                let is_delivered = self.sender.send((peer_index, handshake)).await.is_ok();
                self.waker.wake();
                is_delivered
            }
            Err(error) => {
                tracing::debug!(peer_index, %error, "mesh handshake failed");
                false
            }
        }
    }

    async fn dial_peer(
        &self,
        peer_index: usize,
        purpose: Purpose,
    ) -> Result<Handshake, NetworkError> {
        let DialTarget { address, tls_config, .. } = &self.targets[peer_index];
        let source_ip = Some(self.local_address.ip());
        let mut connection = connect_with_config(source_ip, address, tls_config.clone()).await?;
        let greeting = [&[purpose as u8][..], &self.incarnation.to_be_bytes()].concat();
        connection.stream.write_all(&greeting).await?;
        connection.stream.flush().await?;
        let peer_incarnation = connection.stream.read_u128().await?;
        if purpose == Purpose::Keys {
            return self.export_keys(peer_index, peer_incarnation, &connection).await;
        }
        // This byte tells the listener that TLS no longer reads from the socket.
        let mut socket = connection.into_socket();
        socket.write_u8(0).await?;
        Ok(Handshake::Connection(socket.into_std()?))
    }

    /// Answers only after the keys are exported, so a dialer's keys are always known to both sides.
    async fn answer_dial(
        &self,
        peer_index: usize,
        mut connection: Connection,
    ) -> Result<Handshake, NetworkError> {
        let purpose = connection.stream.read_u8().await?;
        let peer_incarnation = connection.stream.read_u128().await?;
        let keys = self.export_keys(peer_index, peer_incarnation, &connection).await?;
        connection.stream.write_u128(self.incarnation).await?;
        connection.stream.flush().await?;
        if purpose == Purpose::Keys as u8 {
            return Ok(keys);
        }
        let mut socket = connection.into_socket();
        socket.read_u8().await?;
        Ok(Handshake::Connection(socket.into_std()?))
    }

    async fn export_keys(
        &self,
        peer_index: usize,
        peer_incarnation: u128,
        connection: &Connection,
    ) -> Result<Handshake, NetworkError> {
        let output = Secret::default();
        let (is_dialer, secret) = match &connection.stream {
            TlsStream::Client(stream) => {
                (true, stream.get_ref().1.export_keying_material(output, EXPORTER_LABEL, None)?)
            }
            TlsStream::Server(stream) => {
                (false, stream.get_ref().1.export_keying_material(output, EXPORTER_LABEL, None)?)
            }
        };
        let peer_address = self.resolve_address(peer_index, connection.remote_address).await?;
        let opened_at = connection.opened_at;
        Ok(Handshake::Keys(SessionKeys {
            peer_incarnation,
            peer_address,
            is_dialer,
            opened_at,
            secret,
        }))
    }

    /// Resolves the peer's configured address, preferring the IP address of `remote_address`.
    async fn resolve_address(
        &self,
        peer_index: usize,
        remote_address: SocketAddr,
    ) -> Result<SocketAddr, NetworkError> {
        let address = &self.targets[peer_index].address;
        tokio::net::lookup_host(address)
            .await?
            .filter(|candidate| candidate.is_ipv4() == remote_address.ip().to_canonical().is_ipv4())
            .min_by_key(|candidate| candidate.ip() != remote_address.ip().to_canonical())
            .ok_or_else(|| {
                NetworkError::InvalidConfig(format!(
                    "{address} has no address of the same IP version as {remote_address}"
                ))
            })
    }
}
