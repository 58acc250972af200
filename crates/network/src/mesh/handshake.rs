//! The thread that runs the mesh's TLS handshakes and hands their keys to the frame thread.
//!
//! A process dials each peer until one dial succeeds or the peer's packets arrive. An outage never
//! causes a handshake: only a restart does. After TLS, the dialer sends its *incarnation*, a random
//! number that identifies its process, and the listener answers with its own.

use std::net::{SocketAddr, TcpListener};
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use rustls::ClientConfig;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::runtime::Builder;
use tokio::sync::{mpsc, watch};
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsStream;

use super::cipher::Secret;
use super::{MeshConfig, Waker};
use crate::NetworkError;
use crate::stream::{Connection, Listener, ListenerLimits, connect_with_config};

const PROTOCOL: &str = "pelham-mesh/1";
const EXPORTER_LABEL: &[u8] = b"EXPORTER-pelham-mesh/1";
const EXCHANGE_TIMEOUT: Duration = Duration::from_secs(10);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(2);

/// The result of one handshake.
pub(super) struct Handshake {
    pub(super) peer_index: usize,
    pub(super) peer_incarnation: u128,
    pub(super) peer_address: SocketAddr,
    pub(super) is_dialer: bool,
    /// Orders the handshakes with one peer, which can finish in another order.
    pub(super) opened_at: Instant,
    pub(super) secret: Secret,
}

/// The frame thread's handle. Dropping it stops the thread and closes its sockets.
pub(super) struct HandshakeThread {
    handshakes: mpsc::Receiver<Handshake>,
    is_dial_needed: Vec<watch::Sender<bool>>,
    thread: Option<JoinHandle<()>>,
}

impl HandshakeThread {
    pub(super) fn start(
        config: &MeshConfig,
        socket: TcpListener,
        waker: Waker,
    ) -> Result<Self, NetworkError> {
        let (sender, handshakes) = mpsc::channel(2 * config.peers.len());
        let context = Arc::new(Context {
            own_index: config.own_index,
            incarnation: rand::random(),
            local_address: socket.local_addr()?,
            addresses: config.peers.iter().map(|peer| peer.address.clone()).collect(),
            sender,
            waker,
        });
        let tls_configs = (config.peers.iter())
            .map(|peer| config.identity.build_client_config(PROTOCOL, &peer.public_key))
            .collect::<Result<Vec<_>, _>>()?;
        let runtime = Builder::new_current_thread().enable_all().max_blocking_threads(4).build()?;
        let listener = {
            let _guard = runtime.enter();
            create_listener(config, socket)
        };
        // Dropping a runtime panics in an asynchronous caller, and waits for DNS lookups.
        let listener = match listener {
            Ok(listener) => listener,
            Err(error) => {
                runtime.shutdown_background();
                return Err(error);
            }
        };
        let mut is_dial_needed = Vec::new();
        for (peer_index, tls_config) in tls_configs.into_iter().enumerate() {
            let flag = watch::Sender::new(peer_index != config.own_index);
            runtime.spawn(context.clone().run_dialer(peer_index, tls_config, flag.clone()));
            is_dial_needed.push(flag);
        }
        let thread = thread::Builder::new().name("mesh-handshake".into()).spawn(move || {
            runtime.block_on(context.run_listener(listener));
            runtime.shutdown_background();
        })?;
        Ok(Self { handshakes, is_dial_needed, thread: Some(thread) })
    }

    /// Returns the handshakes that have finished since the previous call.
    pub(super) fn take_handshakes(&mut self) -> Vec<Handshake> {
        (0..self.handshakes.len()).map_while(|_| self.handshakes.try_recv().ok()).collect()
    }

    pub(super) fn stop_dialing(&self, peer_index: usize) {
        self.is_dial_needed[peer_index].send_replace(false);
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

fn create_listener(config: &MeshConfig, socket: TcpListener) -> Result<Listener, NetworkError> {
    socket.set_nonblocking(true)?;
    let keys = config.peers.iter().map(|peer| peer.public_key).collect();
    let limits = ListenerLimits { max_connections_per_key: 2, ..ListenerLimits::default() };
    Listener::from_socket(socket.try_into()?, PROTOCOL, &config.identity, keys, limits)
}

/// What the thread's tasks share.
struct Context {
    own_index: usize,
    incarnation: u128,
    local_address: SocketAddr,
    addresses: Vec<String>,
    sender: mpsc::Sender<Handshake>,
    waker: Waker,
}

impl Context {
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
                    if let Err(error) = context.finish_handshake(peer_index, connection).await {
                        tracing::debug!(peer_index, %error, "incoming mesh handshake failed");
                    }
                });
            }
        }
    }

    async fn run_dialer(
        self: Arc<Self>,
        peer_index: usize,
        tls_config: Arc<ClientConfig>,
        is_dial_needed: watch::Sender<bool>,
    ) {
        let mut retry_delay = MIN_RETRY_DELAY;
        while *is_dial_needed.borrow() {
            let attempt = async {
                let address = &self.addresses[peer_index];
                let connection =
                    connect_with_config(Some(self.local_address.ip()), address, tls_config.clone())
                        .await?;
                self.finish_handshake(peer_index, connection).await
            };
            let Err(error) = attempt.await else { return };
            tracing::debug!(peer_index, %error, "outgoing mesh handshake failed");
            sleep(retry_delay).await;
            retry_delay = MAX_RETRY_DELAY.min(2 * retry_delay);
        }
    }

    /// Exchanges incarnations and passes on the keys. The listener answers only when nothing can
    /// keep it from using the keys, so a dialer's keys are always known to both sides.
    async fn finish_handshake(
        &self,
        peer_index: usize,
        mut connection: Connection,
    ) -> Result<(), NetworkError> {
        let exchange = async {
            let is_dialer = matches!(connection.stream, TlsStream::Client(_));
            if is_dialer {
                self.send_incarnation(&mut connection).await?;
            }
            let handshake = Handshake {
                peer_index,
                peer_incarnation: connection.stream.read_u128().await?,
                peer_address: self.resolve_address(peer_index, connection.remote_address).await?,
                is_dialer,
                opened_at: connection.opened_at,
                secret: export_secret(&connection)?,
            };
            let Ok(permit) = self.sender.reserve().await else { return Ok(()) };
            if !is_dialer {
                self.send_incarnation(&mut connection).await?;
            }
            permit.send(handshake);
            self.waker.wake();
            Ok(())
        };
        timeout(EXCHANGE_TIMEOUT, exchange).await.map_err(std::io::Error::from)?
    }

    async fn send_incarnation(&self, connection: &mut Connection) -> std::io::Result<()> {
        connection.stream.write_u128(self.incarnation).await?;
        connection.stream.flush().await
    }

    /// Resolves the peer's configured address, preferring the IP address of `remote_address`.
    async fn resolve_address(
        &self,
        peer_index: usize,
        remote_address: SocketAddr,
    ) -> Result<SocketAddr, NetworkError> {
        let address = &self.addresses[peer_index];
        tokio::net::lookup_host(address)
            .await?
            .filter(|candidate| candidate.is_ipv4() || self.local_address.is_ipv6())
            .min_by_key(|candidate| candidate.ip() != remote_address.ip().to_canonical())
            .ok_or_else(|| {
                NetworkError::InvalidConfig(format!(
                    "{address} has no IPv4 address, and listen_address is IPv4"
                ))
            })
    }
}

fn export_secret(connection: &Connection) -> Result<Secret, rustls::Error> {
    let output = Secret::default();
    match &connection.stream {
        TlsStream::Client(stream) => {
            stream.get_ref().1.export_keying_material(output, EXPORTER_LABEL, None)
        }
        TlsStream::Server(stream) => {
            stream.get_ref().1.export_keying_material(output, EXPORTER_LABEL, None)
        }
    }
}
