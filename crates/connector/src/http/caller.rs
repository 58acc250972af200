//! Authenticates the requests of one connection, and detects the revocation of what it has presented.
//!
//! A revocation closes the connection instead of answering its pending requests, because a 401
//! promises that a request has sent nothing.

use std::{net::SocketAddr, sync::Arc, time::Duration};

use axum::{
    http::{HeaderMap, StatusCode, header},
    response::{IntoResponse, Response},
};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};
use tokio_rustls::rustls::pki_types::CertificateDer;

use super::{
    error::ApiError,
    policy::{AccessPolicy, PolicyReceiver},
    token::{Token, hash_bearer_token},
};

/// The longest time for which a connection outlasts the expiry of its certificate.
const EXPIRY_CHECK_INTERVAL: Duration = Duration::from_secs(60);
/// The lifetime of a connection that lacks a required certificate, and so serves only health checks.
const ANONYMOUS_LIFETIME: Duration = Duration::from_secs(10);

pub(super) struct Caller {
    peer: SocketAddr,
    policy: PolicyReceiver,
    /// Verified by the handshake, or empty.
    certificate_chain: Vec<CertificateDer<'static>>,
    used_tokens: Mutex<Vec<Token>>,
}

impl Caller {
    /// `policy` must have last seen the policy of the handshake.
    pub fn new(
        peer: SocketAddr,
        policy: PolicyReceiver,
        certificate_chain: Vec<CertificateDer<'static>>,
    ) -> Arc<Self> {
        Arc::new(Self { peer, policy, certificate_chain, used_tokens: Mutex::default() })
    }

    pub fn get_peer(&self) -> SocketAddr {
        self.peer
    }

    /// Completes when the connection must be closed.
    pub async fn wait_until_revoked(&self) {
        let mut receiver = self.policy.clone();
        if self.lacks_certificate(&receiver.borrow()) {
            return sleep(ANONYMOUS_LIFETIME).await;
        }
        loop {
            if let Ok(Err(_)) = timeout(EXPIRY_CHECK_INTERVAL, receiver.changed()).await {
                // The server has stopped, and ends the connection itself.
                return std::future::pending().await;
            }
            let policy = receiver.borrow_and_update().clone();
            let is_revoked = |token: &Token| policy.find_token(token.hash) != Some(token);
            if self.used_tokens.lock().iter().any(is_revoked)
                || policy.tls.iter().any(|tls| tls.is_chain_refused(&self.certificate_chain))
            {
                let message = "closing a connection whose token or certificate is no longer valid";
                return tracing::info!(peer = %self.peer, message);
            }
        }
    }

    fn lacks_certificate(&self, policy: &AccessPolicy) -> bool {
        policy.requires_certificate() && self.certificate_chain.is_empty()
    }

    /// Returns the request's token, or the remedy.
    pub fn authenticate_request(&self, headers: &HeaderMap) -> Result<Token, &'static str> {
        // The borrow delays a new policy until the token is recorded.
        let policy = self.policy.borrow();
        if self.lacks_certificate(&policy) {
            return Err("present a TLS client certificate of an authority in --tls-client-ca");
        }
        let token = (headers.get(header::AUTHORIZATION))
            .and_then(|value| policy.find_token(hash_bearer_token(value.as_bytes())?))
            .ok_or("send `Authorization: Bearer TOKEN` with the content of the token file")?;
        let mut used_tokens = self.used_tokens.lock();
        if !used_tokens.contains(token) {
            used_tokens.push(token.clone());
        }
        Ok(token.clone())
    }
}

/// Returns the response to a request without valid credentials.
pub(super) fn refuse_credentials(message: &'static str) -> Response {
    let error = ApiError::new(StatusCode::UNAUTHORIZED, "unauthorized", message);
    // Closing keeps a peer without a token from holding a connection slot.
    ([(header::CONNECTION, "close")], error).into_response()
}
