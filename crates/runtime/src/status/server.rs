//! The HTTP endpoints. They are read-only and unauthenticated, so they default to loopback.

use std::{collections::VecDeque, fmt, net::SocketAddr, sync::Arc, thread, time::Duration};

use bytes::Bytes;
use http_body_util::Full;
use hyper::{
    Method, Request, Response, StatusCode, body::Incoming, header, server::conn::http1,
    service::service_fn,
};
use hyper_util::rt::TokioIo;
use tokio::{
    net::TcpListener,
    runtime::Builder,
    sync::Semaphore,
    task::{JoinHandle, spawn_blocking},
    time,
};

use super::{Encoder, SharedStatus};
use crate::RuntimeError;

/// A further connection closes the oldest one, so idle connections never delay a request.
const MAX_CONNECTIONS: usize = 128;
/// The threads that build reports, which may wait for the disk. Probes need none.
const MAX_REPORT_THREADS: usize = 2;
/// The lifetime of a connection, which carries one request.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_REQUEST_BYTES: usize = 16 * 1024;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

const TEXT: &str = "text/plain; charset=utf-8";
const METRICS: &str = "text/plain; version=0.0.4; charset=utf-8";

/// The answers of a validator or an observer.
pub(crate) trait StatusSource: Send + Sync {
    fn check_health(&self) -> Result<(), String>;
    /// Returns the lines that follow `ok`, or the reason why the process is not ready.
    fn check_readiness(&self) -> Result<&'static str, String>;
    /// Returns the JSON of `/status`. It may wait for the disk, as may [`Self::write_metrics`].
    fn encode_status(&self) -> serde_json::Result<Vec<u8>>;
    fn write_metrics(&self, encoder: &mut Encoder) -> fmt::Result;
    /// Returns the content type and the body of the status page's file at `path`.
    fn find_page_file(&self, _path: &str) -> Option<(&'static str, &'static str)> {
        None
    }
}

impl StatusSource for SharedStatus {
    fn check_health(&self) -> Result<(), String> {
        self.check_health()
    }

    fn check_readiness(&self) -> Result<&'static str, String> {
        let is_attested = self.get_snapshot().is_some_and(|x| x.status.restart.is_attested);
        let note = if is_attested { "started with --attest-current\n" } else { "" };
        self.check_readiness().map(|()| note)
    }

    fn encode_status(&self) -> serde_json::Result<Vec<u8>> {
        serde_json::to_vec(&self.build_report())
    }

    fn write_metrics(&self, encoder: &mut Encoder) -> fmt::Result {
        encoder.write_report(&self.build_report())
    }

    fn find_page_file(&self, path: &str) -> Option<(&'static str, &'static str)> {
        match path {
            "/" => Some(("text/html; charset=utf-8", include_str!("page/index.html"))),
            "/page.css" => Some(("text/css", include_str!("page/page.css"))),
            "/page.js" => Some(("text/javascript", include_str!("page/page.js"))),
            _ => None,
        }
    }
}

/// Binds `address` and serves it on its own thread, which clients' and peers' load cannot occupy.
pub(crate) fn start_server(
    address: SocketAddr,
    shared_status: Arc<dyn StatusSource>,
) -> Result<(), RuntimeError> {
    let mut builder = Builder::new_current_thread();
    builder.enable_all().thread_name("status");
    let runtime = builder.build().map_err(RuntimeError::Resources)?;
    let listener = runtime.block_on(TcpListener::bind(address));
    let listener = listener.map_err(|cause| RuntimeError::StatusAddress { address, cause })?;
    let serve = move || runtime.block_on(serve_connections(listener, shared_status));
    thread::Builder::new().name("status".into()).spawn(serve).map_err(RuntimeError::Resources)?;
    Ok(())
}

async fn serve_connections(listener: TcpListener, shared_status: Arc<dyn StatusSource>) {
    let mut connections = VecDeque::<JoinHandle<_>>::new();
    loop {
        let Ok((stream, _)) = listener.accept().await else {
            time::sleep(ACCEPT_RETRY_DELAY).await;
            continue;
        };
        connections.retain(|task| !task.is_finished());
        if connections.len() >= MAX_CONNECTIONS
            && let Some(oldest) = connections.pop_front()
        {
            oldest.abort();
        }
        let shared_status = shared_status.clone();
        let connection = http1::Builder::new()
            .keep_alive(false)
            .max_buf_size(MAX_REQUEST_BYTES)
            .serve_connection(
                TokioIo::new(stream),
                service_fn(move |request| dispatch_request(shared_status.clone(), request)),
            );
        connections.push_back(tokio::spawn(time::timeout(CONNECTION_TIMEOUT, connection)));
        // A request that has already arrived is answered before further connections can evict it.
        tokio::task::yield_now().await;
    }
}

async fn dispatch_request(
    shared_status: Arc<dyn StatusSource>,
    request: Request<Incoming>,
) -> Result<Response<Full<Bytes>>, &'static str> {
    if !["/status", "/metrics"].contains(&request.uri().path()) {
        return Ok(handle_request(&*shared_status, &request));
    }
    // A report reads from the store. Unlike a queued blocking task, a wait ends with its connection.
    static REPORT_PERMITS: Semaphore = Semaphore::const_new(MAX_REPORT_THREADS);
    let permit = REPORT_PERMITS.acquire().await.map_err(|_| "the semaphore is closed")?;
    let build_report = move || (handle_request(&*shared_status, &request), permit).0;
    spawn_blocking(build_report).await.map_err(|_| "the report task was cancelled")
}

fn handle_request(
    shared_status: &dyn StatusSource,
    request: &Request<Incoming>,
) -> Response<Full<Bytes>> {
    if ![Method::GET, Method::HEAD].contains(request.method()) {
        return build_response(StatusCode::METHOD_NOT_ALLOWED, TEXT, "only GET is supported\n");
    }
    let (content_type, body): (_, Bytes) = match request.uri().path() {
        "/healthz" => return build_probe_response(shared_status.check_health().map(|()| "")),
        "/readyz" => return build_probe_response(shared_status.check_readiness()),
        "/metrics" => {
            let mut encoder = Encoder::default();
            shared_status.write_metrics(&mut encoder).expect("writing to a String cannot fail");
            (METRICS, encoder.0.into())
        }
        "/status" => {
            let body = shared_status.encode_status().expect("a report has only string keys");
            ("application/json", body.into())
        }
        path => match shared_status.find_page_file(path) {
            Some((content_type, body)) => (content_type, body.into()),
            None => {
                let page = shared_status.find_page_file("/").map_or("", |_| "/, ");
                let hint = format!("the paths are {page}/status, /metrics, /healthz and /readyz\n");
                return build_response(StatusCode::NOT_FOUND, TEXT, hint);
            }
        },
    };
    build_response(StatusCode::OK, content_type, body)
}

fn build_probe_response(result: Result<&str, String>) -> Response<Full<Bytes>> {
    match result {
        Ok(note) => build_response(StatusCode::OK, TEXT, format!("ok\n{note}")),
        Err(reason) => build_response(StatusCode::SERVICE_UNAVAILABLE, TEXT, reason + "\n"),
    }
}

fn build_response(
    status: StatusCode,
    content_type: &'static str,
    body: impl Into<Bytes>,
) -> Response<Full<Bytes>> {
    Response::builder()
        .status(status)
        .header(header::CONTENT_TYPE, content_type)
        .header(header::CACHE_CONTROL, "no-store")
        .header(header::CONTENT_SECURITY_POLICY, "default-src 'self'; img-src data:")
        .header(header::X_CONTENT_TYPE_OPTIONS, "nosniff")
        .body(Full::new(body.into()))
        .expect("the header values are constants")
}
