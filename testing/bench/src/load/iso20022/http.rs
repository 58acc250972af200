//! HTTP/2 requests to one connector.

use std::{
    net::SocketAddr,
    sync::atomic::{AtomicUsize, Ordering},
};

use anyhow::Result;
use bytes::Bytes;
use http_body_util::Full;
use hyper::{
    Method, Request,
    body::Incoming,
    header::{AUTHORIZATION, HeaderValue},
};
use hyper_util::{
    client::legacy::{Client, connect::HttpConnector},
    rt::TokioExecutor,
};

/// Together they carry 32,768 requests at a time.
const SUBMISSION_CONNECTION_COUNT: usize = 16;

pub struct HttpClient {
    address: SocketAddr,
    authorization: HeaderValue,
    /// Each has one connection. The last is for the event stream.
    clients: [Client<HttpConnector, Full<Bytes>>; SUBMISSION_CONNECTION_COUNT + 1],
    submission_count: AtomicUsize,
}

impl HttpClient {
    pub fn new(address: SocketAddr, token: &str) -> Result<Self> {
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        let build_client =
            |_| Client::builder(TokioExecutor::new()).http2_only(true).build(connector.clone());
        Ok(Self {
            address,
            authorization: format!("Bearer {}", token.trim()).parse()?,
            clients: std::array::from_fn(build_client),
            submission_count: AtomicUsize::new(0),
        })
    }

    /// Posts `body` to `path`, or gets `path` if there is none. Returns the response's body.
    pub async fn send_request(&self, path: &str, body: Option<Bytes>) -> Result<Incoming> {
        let (method, index) = match body {
            // Consecutive requests share a connection, and so a write.
            Some(_) => (
                Method::POST,
                self.submission_count.fetch_add(1, Ordering::Relaxed) / 256
                    % SUBMISSION_CONNECTION_COUNT,
            ),
            None => (Method::GET, SUBMISSION_CONNECTION_COUNT),
        };
        let request =
            (Request::builder().method(method).uri(format!("http://{}{path}", self.address)))
                .header(AUTHORIZATION, &self.authorization)
                .body(body.unwrap_or_default().into())?;
        Ok(self.clients[index].request(request).await?.into_body())
    }
}
