//! Both sides of the handshake.
//!
//! In TLS 1.3 the client finishes before the server has checked its key. The server therefore
//! sends one confirmation byte, and a refused client fails in [`connect`] instead of in a later read.

use std::io::{self, ErrorKind};
use std::net::{IpAddr, SocketAddr};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use rustls::pki_types::ServerName;
use rustls::{ClientConfig, ServerConfig};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::{LazyConfigAcceptor, TlsConnector};

use super::resolver::{connect_addresses, resolve_address};
use super::socket::{SharedSocket, open_socket};
use super::{Connection, Protocol};
use crate::blocking_signer::run_blocking_handshake;
use crate::tls::{PinnedKeys, parse_release, require_alpn};
use crate::{Identity, NetworkError, PublicKey};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
const CONFIRMATION_BYTE: u8 = 1;

/// Connects to `address` (`host:port`) and authenticates both sides, within 10 s.
///
/// Fails unless the listener holds `expected_key`, has the same network id and allows `identity`.
pub async fn connect(
    address: &str,
    identity: &Identity,
    expected_key: &PublicKey,
) -> Result<Connection, NetworkError> {
    connect_from(None, address, identity, expected_key).await
}

/// Like [`connect`], but sends from `source_ip` unless that is `None` or the wildcard address.
/// A validator passes the address that it listens on, so that firewall rules can identify it.
pub async fn connect_from(
    source_ip: Option<IpAddr>,
    address: &str,
    identity: &Identity,
    expected_key: &PublicKey,
) -> Result<Connection, NetworkError> {
    connect_with_protocol(Protocol::Stream, source_ip, address, identity, Some(expected_key)).await
}

/// Like [`connect_from`], for any `protocol`. Without `expected_key` the listener is not
/// authenticated, so the caller must send nothing secret and verify every response.
pub async fn connect_with_protocol(
    protocol: Protocol,
    source_ip: Option<IpAddr>,
    address: &str,
    identity: &Identity,
    expected_key: Option<&PublicKey>,
) -> Result<Connection, NetworkError> {
    let config = identity.build_client_config(&protocol.get_name(), expected_key)?;
    let build_connect_error = |source| NetworkError::Connect { address: address.into(), source };
    let connect_remotes = |remotes| async {
        let stream = open_socket(source_ip, remotes).await.map_err(build_connect_error)?;
        let handshake = run_client_handshake(stream, config.clone());
        let result = match identity.is_blocking {
            true => run_blocking_handshake(handshake).await,
            false => handshake.await,
        };
        result.map_err(|source| NetworkError::Handshake { address: address.into(), source })
    };
    let attempt = async {
        let addresses = resolve_address(address).await.map_err(build_connect_error)?;
        connect_addresses(addresses, connect_remotes).await
    };
    tokio::time::timeout(CONNECT_TIMEOUT, attempt)
        .await
        .map_err(|_| build_connect_error(ErrorKind::TimedOut.into()))?
}

async fn run_client_handshake(
    stream: TcpStream,
    config: Arc<ClientConfig>,
) -> io::Result<Connection> {
    let remote_address = stream.peer_addr()?;
    let server_name = ServerName::from(remote_address.ip());
    let socket = SharedSocket::new(stream)?;
    let mut stream = TlsConnector::from(config).connect(server_name, socket).await?;
    require_alpn(stream.get_ref().1).map_err(io::Error::other)?;
    stream.read_u8().await?;
    Ok(Connection {
        stream: stream.into(),
        remote_address,
        receive_budget: None,
        peer_release: None,
    })
}

/// A listener's TLS configurations, of which the client's protocol selects one.
pub(super) struct ServerConfigs {
    allowed_keys: Arc<ServerConfig>,
    any_key: Arc<ServerConfig>,
    committee_alpn: Vec<u8>,
    /// Returns whether the allowed keys are known to be current. They are if it is unset.
    pub are_keys_current: OnceLock<Box<dyn Fn() -> bool + Send + Sync>>,
}

impl ServerConfigs {
    pub fn new(identity: &Identity, allowed_keys: Arc<PinnedKeys>) -> Result<Self, rustls::Error> {
        Ok(Self {
            allowed_keys: identity.build_server_config(allowed_keys)?,
            any_key: identity.build_server_config(Arc::new(PinnedKeys(None.into())))?,
            committee_alpn: identity.build_alpn_name(&Protocol::Committee.get_name()),
            are_keys_current: OnceLock::new(),
        })
    }
}

pub(super) async fn run_server_handshake(
    stream: TcpStream,
    remote_address: SocketAddr,
    configs: Arc<ServerConfigs>,
) -> io::Result<Connection> {
    let start = LazyConfigAcceptor::new(Default::default(), SharedSocket::new(stream)?).await?;
    let hello = start.client_hello();
    let mut names = hello.alpn().into_iter().flatten();
    let is_committee = names.next() == Some(&configs.committee_alpn[..]);
    let peer_release = names.last().and_then(parse_release);
    let may_refuse = !is_committee && configs.are_keys_current.get().is_none_or(|check| check());
    let config = if may_refuse { &configs.allowed_keys } else { &configs.any_key };
    let mut stream = start.into_stream(config.clone()).await?;
    let state = stream.get_ref().1;
    require_alpn(state).map_err(io::Error::other)?;
    stream.write_u8(CONFIRMATION_BYTE).await?;
    stream.flush().await?;
    Ok(Connection { stream: stream.into(), remote_address, receive_budget: None, peer_release })
}
