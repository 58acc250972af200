//! HTTP/2 requests to one connector.

use std::{net::SocketAddr, sync::Arc, time::Duration};

use anyhow::{Context, Result};
use bytes::Bytes;
use h2::{
    RecvStream,
    client::{Builder, SendRequest},
};
use http::{
    Request, Response, StatusCode, Uri,
    header::{AUTHORIZATION, CONTENT_LENGTH, HeaderValue, RETRY_AFTER},
};
use pelham_connector::http::WriteBuffer;
use tokio::{net::TcpStream, sync::Mutex, task::JoinHandle};

/// Half of the connector's limit, so that no request waits for a stream.
const MAX_CONNECTION_REQUESTS: usize = 1024;
const WINDOW_BYTES: u32 = 4 << 20;

/// Opens as many connections as its pending requests need.
pub struct HttpClient {
    address: SocketAddr,
    authorization: HeaderValue,
    message_uri: Uri,
    /// Each pending request holds a clone of its connection's `Arc`.
    connections: Mutex<Vec<Arc<Connection>>>,
}

struct Connection {
    sender: SendRequest<Bytes>,
    task: JoinHandle<()>,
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
        let request = Request::post(uri).header(AUTHORIZATION, &self.authorization);
        let request = request.header(CONTENT_LENGTH, message.len()).body(())?;
        let response = {
            let (response, mut stream) = connection.sender.clone().send_request(request, false)?;
            stream.send_data(message, true).map(|()| response)?
        };
        let (head, mut stream) = response.await?.into_parts();
        let mut body = read_data(&mut stream).await?.unwrap_or_default();
        while let Some(data) = read_data(&mut stream).await? {
            body = [body, data].concat().into();
        }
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
    pub async fn open_stream(&self, path: &str) -> Result<Response<RecvStream>> {
        let request = Request::get(format!("http://{}{path}", self.address))
            .header(AUTHORIZATION, &self.authorization)
            .body(())?;
        Ok(self.open_connection().await?.sender.send_request(request, true)?.0.await?)
    }

    async fn select_connection(&self) -> Result<Arc<Connection>> {
        let mut connections = self.connections.lock().await;
        let has_room = |connection: &&Arc<Connection>| {
            Arc::strong_count(connection) <= MAX_CONNECTION_REQUESTS
                && !connection.task.is_finished()
        };
        if let Some(connection) = connections.iter().find(has_room) {
            return Ok(Arc::clone(connection));
        }
        let connection = Arc::new(self.open_connection().await?);
        connections.retain(|connection| !connection.task.is_finished());
        connections.push(Arc::clone(&connection));
        Ok(connection)
    }

    async fn open_connection(&self) -> Result<Connection> {
        let socket = TcpStream::connect(self.address).await?;
        socket.set_nodelay(true)?;
        let socket = WriteBuffer::new(socket);
        let (sender, connection) = Builder::new()
            .initial_max_send_streams(MAX_CONNECTION_REQUESTS)
            .initial_window_size(WINDOW_BYTES)
            .initial_connection_window_size(WINDOW_BYTES)
            .handshake(socket.clone())
            .await?;
        Ok(Connection {
            sender,
            task: tokio::spawn(async { drop(socket.drive_connection(connection).await) }),
        })
    }
}

/// Returns the next part of a body, or `None` at its end.
pub async fn read_data(stream: &mut RecvStream) -> Result<Option<Bytes>> {
    let Some(data) = stream.data().await.transpose()? else { return Ok(None) };
    stream.flow_control().release_capacity(data.len())?;
    Ok(Some(data))
}
