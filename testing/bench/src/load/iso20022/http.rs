//! HTTP/2 requests to one connector.

use std::{net::SocketAddr, sync::Arc, time::Duration};

use anyhow::{Context, Result};
use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::{
    Request, Response, StatusCode, Uri,
    body::Incoming,
    client::conn::http2::{Builder, SendRequest},
    header::{AUTHORIZATION, HeaderValue, RETRY_AFTER},
};
use hyper_util::rt::{TokioExecutor, TokioIo};
use tokio::{net::TcpStream, sync::Mutex};

/// Half of the connector's limit, so that no request waits for a stream.
const MAX_CONNECTION_REQUESTS: usize = 1024;

/// Opens as many connections as its pending requests need.
pub struct HttpClient {
    address: SocketAddr,
    authorization: HeaderValue,
    message_uri: Uri,
    /// Each pending request holds a clone of its connection's `Arc`.
    connections: Mutex<Vec<Arc<SendRequest<Full<Bytes>>>>>,
}

/// The response to a message.
pub enum MessageResponse {
    Report(Bytes),
    /// Status 429, with its `Retry-After`.
    Refused(Duration),
}

impl HttpClient {
    pub fn new(address: SocketAddr, token: &str) -> Result<Self> {
        Ok(Self {
            address,
            authorization: format!("Bearer {}", token.trim()).parse()?,
            message_uri: format!("http://{address}/v1/iso20022").parse()?,
            connections: Mutex::default(),
        })
    }

    /// Fails for any response but a pacs.002, or a 429 with `Retry-After`.
    pub async fn post_message(
        &self,
        message: Bytes,
        query: Option<&str>,
    ) -> Result<MessageResponse> {
        let uri = match query {
            Some(query) => format!("{}?{query}", self.message_uri).parse()?,
            None => self.message_uri.clone(),
        };
        let connection = self.select_connection().await?;
        let request =
            Request::post(uri).header(AUTHORIZATION, &self.authorization).body(message.into())?;
        let (head, body) = (*connection).clone().send_request(request).await?.into_parts();
        let body = body.collect().await?.to_bytes();
        match head.status {
            StatusCode::OK | StatusCode::ACCEPTED | StatusCode::BAD_REQUEST => {
                Ok(MessageResponse::Report(body))
            }
            StatusCode::TOO_MANY_REQUESTS => {
                let delay = head.headers.get(RETRY_AFTER).context("a 429 has no Retry-After")?;
                Ok(MessageResponse::Refused(Duration::from_secs(delay.to_str()?.parse()?)))
            }
            status => anyhow::bail!("the connector answered {status}"),
        }
    }

    /// Gets `path` on a connection of its own.
    pub async fn open_stream(&self, path: &str) -> Result<Response<Incoming>> {
        let request = Request::get(format!("http://{}{path}", self.address))
            .header(AUTHORIZATION, &self.authorization)
            .body(Full::default())?;
        Ok(self.open_connection().await?.send_request(request).await?)
    }

    async fn select_connection(&self) -> Result<Arc<SendRequest<Full<Bytes>>>> {
        let mut connections = self.connections.lock().await;
        let has_room = |connection: &&Arc<SendRequest<_>>| {
            Arc::strong_count(connection) <= MAX_CONNECTION_REQUESTS && !connection.is_closed()
        };
        if let Some(connection) = connections.iter().find(has_room) {
            return Ok(Arc::clone(connection));
        }
        let connection = Arc::new(self.open_connection().await?);
        connections.retain(|connection| !connection.is_closed());
        connections.push(Arc::clone(&connection));
        Ok(connection)
    }

    async fn open_connection(&self) -> Result<SendRequest<Full<Bytes>>> {
        let socket = TcpStream::connect(self.address).await?;
        socket.set_nodelay(true)?;
        let (sender, connection) = Builder::new(TokioExecutor::new())
            .initial_max_send_streams(MAX_CONNECTION_REQUESTS)
            .handshake(TokioIo::new(socket))
            .await?;
        tokio::spawn(connection);
        Ok(sender)
    }
}
