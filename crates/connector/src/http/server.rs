//! The listener: HTTP/1.1 and HTTP/2, with TLS unless the address is loopback.

use std::{
    convert::Infallible,
    io,
    net::SocketAddr,
    path::PathBuf,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use axum::{Router, body::Body};
use futures_util::FutureExt;
use hyper::{
    Request,
    body::Incoming,
    server::conn::{http1, http2},
    service::service_fn,
};
use hyper_util::{
    rt::{TokioIo, TokioTimer},
    server::graceful::{GracefulShutdown, Watcher},
};
use pelham_client::Client;
use pelham_config::ConfigError;
use pelham_payments::Settler;
use rustix::process::{Resource, getrlimit};
use tokio::{
    io::{AsyncBufReadExt, AsyncRead, AsyncWrite, BufReader},
    net::{TcpListener, TcpSocket, TcpStream},
    sync::{Notify, OwnedSemaphorePermit, Semaphore},
    task::JoinSet,
    time::{sleep, timeout},
};
use tokio_io_timeout::TimeoutStream;
use tokio_util::sync::CancellationToken;

use super::{
    Service, TlsFiles, TokenFile,
    admission::Admission,
    build_router,
    caller::Caller,
    metrics::Metrics,
    middleware::Dispatcher,
    pauses::SocketPauses,
    policy::{PolicyLoader, PolicyReceiver},
    response::{CHUNK_BYTES, ChunkedBody, StreamExecutor, WRITE_TIMEOUT},
    socket::CallerSocket,
    worker::{Placement, spawn_connection},
    write_buffer::WriteBuffer,
};

/// In HTTP/1.1, each pending request occupies a connection.
const MAX_CONNECTION_COUNT: u64 = 20_000;
/// The file descriptors that callers cannot take, unless that is over half of all. The client needs
/// two connections to each validator.
const RESERVED_DESCRIPTOR_COUNT: u64 = 1024;
/// The most pending requests on one HTTP/2 connection.
const MAX_CONCURRENT_STREAMS: u32 = 2048;
/// Lets each of them have a body of 2 KiB on the way. Flow control would hide their backlog.
const RECEIVE_WINDOW_BYTES: u32 = MAX_CONCURRENT_STREAMS << 11;
/// The start of HTTP/2's connection preface, and of no route's method.
const HTTP2_PREFIX: &[u8] = b"PR";
const BACKLOG_LENGTH: u32 = 4096;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// Also the time after which an idle connection is closed.
const HEADER_TIMEOUT: Duration = Duration::from_secs(75);
/// Without a limit the kernel buffers megabytes, and hides a consumer that has stopped reading.
const SEND_BUFFER_BYTES: u32 = 256 * 1024;
/// An HTTP/2 ping waits behind the send buffer, which takes this long to drain at 14 kbit/s.
const PING_TIMEOUT: Duration = Duration::from_secs(300);
const MAX_READ_BUFFER_BYTES: usize = 64 * 1024;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(10);

/// How the server listens.
pub struct ServerOptions {
    /// The address. Port 0 picks a free port.
    pub listen_address: SocketAddr,
    /// The bearer tokens.
    pub token_files: Vec<TokenFile>,
    /// Required unless `listen_address` is loopback.
    pub tls: Option<TlsFiles>,
    /// The number of transfers without an outcome above which submissions get 429.
    pub max_pending_transfers: u32,
    /// The time from a submission's admission to its response.
    pub outcome_timeout: Duration,
    /// The time after which a read gets 503.
    pub read_timeout: Duration,
    /// Whether each request gets a log line.
    pub logs_requests: bool,
    /// See [`Settler::with_unique_transaction_id`].
    pub unique_transaction_id: bool,
}

/// A server that cannot start.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum ServerError {
    #[error("{0} is not a loopback address, so it needs --tls-certificate and --tls-key")]
    TlsRequired(SocketAddr),
    #[error("cannot use {path} for TLS: {reason}")]
    InvalidTlsFile { path: PathBuf, reason: String },
    #[error(
        "each line of {0} must be a token of at least 32 printable characters without spaces; a \
         missing file is generated at the start"
    )]
    WeakToken(PathBuf),
    #[error("the token in {0} repeats another token; a missing file is generated at the start")]
    RepeatedToken(PathBuf),
    #[error("cannot listen on {address}: {cause}; choose another address with --listen")]
    Listen { address: SocketAddr, cause: io::Error },
    #[error(transparent)]
    Config(#[from] ConfigError),
}

/// A bound listener.
pub struct Server {
    listener: TcpListener,
    url: String,
    policy_loader: Arc<PolicyLoader>,
    reload_trigger: Arc<Notify>,
    service: Arc<Service>,
    router: Router,
    shutdown: CancellationToken,
}

impl Server {
    /// Checks `options` and binds the address. Must be called inside a Tokio runtime.
    pub fn bind(client: Client, options: &ServerOptions) -> Result<Self, ServerError> {
        let address = options.listen_address;
        if options.tls.is_none() && !address.ip().to_canonical().is_loopback() {
            return Err(ServerError::TlsRequired(address));
        }
        let policy_loader =
            Arc::new(PolicyLoader::open(options.token_files.clone(), options.tls.clone())?);
        let (listener, bound_address) =
            bind_listener(address).map_err(|cause| ServerError::Listen { address, cause })?;
        let url =
            format!("{}://{bound_address}", if options.tls.is_some() { "https" } else { "http" });
        let settler = Settler::new(client.clone(), options.outcome_timeout)
            .with_unique_transaction_id(options.unique_transaction_id)
            .without_cancellation();
        let admission = Admission::new(options.max_pending_transfers, settler.clone());
        let (shutdown, read_timeout) = (CancellationToken::new(), options.read_timeout);
        let metrics = Arc::new(Metrics::new());
        let service = Arc::new(Service {
            client,
            settler,
            admission,
            pauses: super::PauseDetector::start(),
            metrics,
            policy: policy_loader.subscribe(),
            idle_readers: Default::default(),
            abandoned_polls: Default::default(),
            read_timeout,
            shutdown: shutdown.clone(),
            logs_requests: options.logs_requests,
        });
        let router = build_router(Arc::clone(&service));
        Ok(Self {
            listener,
            url,
            policy_loader,
            reload_trigger: Arc::default(),
            service,
            router,
            shutdown,
        })
    }

    /// Returns the bound address.
    pub fn get_address(&self) -> SocketAddr {
        self.listener.local_addr().expect("the listener is bound")
    }

    /// Returns the scheme and the bound address.
    pub fn get_url(&self) -> &str {
        &self.url
    }

    /// Returns the trigger that reloads the token and TLS files at once. Otherwise a change takes
    /// effect within a second.
    pub fn get_reload_trigger(&self) -> Arc<Notify> {
        Arc::clone(&self.reload_trigger)
    }

    /// Serves until `stop` completes, and then lets pending requests finish for up to 10 seconds.
    pub async fn serve_until(self, stop: impl Future<Output = ()>) {
        let (slots, graceful) =
            (Arc::new(Semaphore::new(get_max_connection_count())), GracefulShutdown::new());
        let mut stop = pin!(stop);
        let mut reloading = JoinSet::new();
        reloading.spawn(Arc::clone(&self.policy_loader).follow_files(self.get_reload_trigger()));
        loop {
            let (socket, slot) = tokio::select! {
                () = &mut stop => break,
                accepted = self.accept_connection(&slots) => accepted,
            };
            let (policy, router, watcher) =
                (self.policy_loader.subscribe(), self.router.clone(), graceful.watcher());
            let (socket, service) = (socket.into_std(), Arc::clone(&self.service));
            let pauses = Arc::new(SocketPauses::new(Arc::clone(&service.pauses)));
            let socket_pauses = Arc::clone(&pauses);
            let dispatch = |caller| Dispatcher::new(service, router, caller, pauses);
            spawn_connection(|placement| async move {
                if let Err(error) =
                    serve_socket(socket, placement, socket_pauses, policy, dispatch, watcher).await
                {
                    tracing::debug!(%error, "connection failed");
                }
                drop(slot);
            });
        }
        drop(self.listener);
        self.shutdown.cancel();
        if timeout(SHUTDOWN_TIMEOUT, graceful.shutdown()).await.is_err() {
            tracing::warn!("stopping with pending requests; their callers must send them again");
        }
    }

    async fn accept_connection(&self, slots: &Arc<Semaphore>) -> (TcpStream, OwnedSemaphorePermit) {
        let slot = Arc::clone(slots).acquire_owned().await.expect("the semaphore is never closed");
        loop {
            match self.listener.accept().await {
                Ok((socket, _)) => return (socket, slot),
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection; check `ulimit -n`");
                    sleep(ACCEPT_RETRY_DELAY).await;
                }
            }
        }
    }
}

fn get_max_connection_count() -> usize {
    let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    (limit - RESERVED_DESCRIPTOR_COUNT.min(limit / 2)).min(MAX_CONNECTION_COUNT) as usize
}

fn bind_listener(address: SocketAddr) -> io::Result<(TcpListener, SocketAddr)> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
    socket.set_reuseaddr(true)?;
    socket.set_send_buffer_size(SEND_BUFFER_BYTES)?;
    socket.bind(address)?;
    let bound_address = socket.local_addr()?;
    Ok((socket.listen(BACKLOG_LENGTH)?, bound_address))
}

async fn serve_socket(
    socket: io::Result<std::net::TcpStream>,
    placement: Arc<Placement>,
    pauses: Arc<SocketPauses>,
    mut policy: PolicyReceiver,
    build_dispatcher: impl FnOnce(Arc<Caller>) -> Dispatcher,
    watcher: Watcher,
) -> io::Result<()> {
    let socket = TcpStream::from_std(socket?)?;
    socket.set_nodelay(true)?;
    let peer = socket.peer_addr()?;
    let stream_signal = Arc::new(AtomicBool::new(false));
    let socket = CallerSocket::new(socket, Arc::clone(&placement), pauses, stream_signal.clone());
    let mut socket = TimeoutStream::new(socket);
    socket.set_write_timeout(Some(WRITE_TIMEOUT));
    let socket = Box::pin(socket);
    let acceptor = policy.borrow_and_update().acceptor.clone();
    match acceptor {
        Some(acceptor) => {
            let stream = timeout(HANDSHAKE_TIMEOUT, acceptor.accept(socket)).await??;
            let chain = stream.get_ref().1.peer_certificates().unwrap_or_default().to_vec();
            let caller = Caller::new(peer, policy, chain);
            let serve = serve_http(
                stream,
                placement,
                build_dispatcher(caller.clone()),
                watcher,
                stream_signal,
            );
            serve_until_revoked(&caller, serve).await
        }
        None => {
            let caller = Caller::new(peer, policy, Vec::new());
            let serve = serve_http(
                socket,
                placement,
                build_dispatcher(caller.clone()),
                watcher,
                stream_signal,
            );
            serve_until_revoked(&caller, serve).await
        }
    }
}

async fn serve_until_revoked(
    caller: &Caller,
    serve: impl Future<Output = io::Result<()>>,
) -> io::Result<()> {
    tokio::select! {
        // A request that waited behind a slow handshake must not precede the check of a newer policy.
        biased;
        () = caller.wait_until_revoked() => Ok(()),
        result = serve => result,
    }
}

async fn serve_http(
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    placement: Arc<Placement>,
    dispatcher: Dispatcher,
    watcher: Watcher,
    stream_signal: Arc<AtomicBool>,
) -> io::Result<()> {
    let request_placement = Arc::clone(&placement);
    let service = service_fn(move |request: Request<Incoming>| {
        if request.uri().path() == "/v1/stream" {
            stream_signal.store(true, Ordering::Relaxed);
            request_placement.record_stream();
        }
        let response = dispatcher.dispatch_request(request.map(Body::new));
        response.map(|response| Ok::<_, Infallible>(ChunkedBody::wrap_response(response)))
    });
    let mut stream = BufReader::with_capacity(HTTP2_PREFIX.len(), stream);
    if timeout(HEADER_TIMEOUT, stream.fill_buf()).await?? == HTTP2_PREFIX {
        placement.is_multiplexed.store(true, Ordering::Relaxed);
        let stream = WriteBuffer::new(stream);
        let connection = http2::Builder::new(StreamExecutor::new(placement))
            .timer(TokioTimer::new())
            .max_concurrent_streams(MAX_CONCURRENT_STREAMS)
            // A caller may cancel all requests that a pause or an overload has left unread.
            .max_pending_accept_reset_streams(MAX_CONCURRENT_STREAMS as usize)
            .initial_connection_window_size(RECEIVE_WINDOW_BYTES)
            // What is in this buffer holds no permit.
            .max_send_buf_size(CHUNK_BYTES)
            .keep_alive_interval(WRITE_TIMEOUT)
            .keep_alive_timeout(PING_TIMEOUT)
            .serve_connection(TokioIo::new(stream.clone()), service);
        return stream.drive_connection(watcher.watch(connection)).await?.map_err(io::Error::other);
    }
    let connection = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(HEADER_TIMEOUT)
        .max_buf_size(MAX_READ_BUFFER_BYTES)
        .serve_connection(TokioIo::new(stream), service);
    watcher.watch(connection).await.map_err(io::Error::other)
}
