//! The HTTP endpoints. They are read-only and unauthenticated, so they default to loopback.

use std::{net::SocketAddr, sync::Arc, time::Duration};

use bytes::Bytes;
use http_body_util::Full;
use hyper::{
    Method, Request, Response, StatusCode, body::Incoming, header, server::conn::http1,
    service::service_fn,
};
use hyper_util::rt::TokioIo;
use tokio::{net::TcpListener, runtime::Handle, sync::Semaphore, time};

use super::{StatusBoard, metrics::encode_metrics};
use crate::RuntimeError;

const MAX_CONNECTIONS: usize = 32;
/// The lifetime of a connection, which carries one request.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_REQUEST_BYTES: usize = 16 * 1024;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

const TEXT: &str = "text/plain; charset=utf-8";
const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// Binds `address` and serves it in a task. Must be called inside the tokio runtime.
pub(crate) fn start_server(
    address: SocketAddr,
    board: Arc<StatusBoard>,
) -> Result<(), RuntimeError> {
    let listener = Handle::current().block_on(TcpListener::bind(address));
    let listener = listener.map_err(|cause| RuntimeError::StatusAddress { address, cause })?;
    tokio::spawn(serve_connections(listener, board));
    Ok(())
}

async fn serve_connections(listener: TcpListener, board: Arc<StatusBoard>) {
    let permits = Arc::new(Semaphore::new(MAX_CONNECTIONS));
    while let Ok(permit) = permits.clone().acquire_owned().await {
        let Ok((stream, _)) = listener.accept().await else {
            time::sleep(ACCEPT_RETRY_DELAY).await;
            continue;
        };
        let board = board.clone();
        let service = service_fn(move |request| {
            // A report reads from the store.
            let board = board.clone();
            tokio::task::spawn_blocking(move || handle_request(&board, &request))
        });
        let connection = http1::Builder::new()
            .keep_alive(false)
            .max_buf_size(MAX_REQUEST_BYTES)
            .serve_connection(TokioIo::new(stream), service);
        tokio::spawn(async move {
            time::timeout(CONNECTION_TIMEOUT, connection).await.ok();
            drop(permit);
        });
    }
}

fn handle_request(board: &StatusBoard, request: &Request<Incoming>) -> Response<Full<Bytes>> {
    if ![Method::GET, Method::HEAD].contains(request.method()) {
        return build_response(StatusCode::METHOD_NOT_ALLOWED, TEXT, "only GET is supported\n");
    }
    let (content_type, body): (_, Bytes) = match request.uri().path() {
        "/" => ("text/html; charset=utf-8", include_str!("page/index.html").into()),
        "/page.css" => ("text/css", include_str!("page/page.css").into()),
        "/page.js" => ("text/javascript", include_str!("page/page.js").into()),
        "/healthz" => return build_probe_response(board.check_health()),
        "/readyz" => return build_probe_response(board.check_readiness()),
        "/metrics" => (OPEN_METRICS, encode_metrics(board.build_report()).into()),
        "/status" => {
            let body = serde_json::to_vec(&board.build_report());
            ("application/json", body.expect("a report has only string keys").into())
        }
        _ => {
            let hint = "the paths are /, /status, /metrics, /healthz and /readyz\n";
            return build_response(StatusCode::NOT_FOUND, TEXT, hint);
        }
    };
    build_response(StatusCode::OK, content_type, body)
}

fn build_probe_response(result: Result<(), String>) -> Response<Full<Bytes>> {
    match result {
        Ok(()) => build_response(StatusCode::OK, TEXT, "ok\n"),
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
