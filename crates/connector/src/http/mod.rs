//! The HTTP API.
//!
//! Every route but the health checks needs a bearer token with its scope.
//! Every outcome, balance and block in a response has been
//! verified against a certificate. A submission is admitted whole or refused whole, so a 400, 413
//! or 429 means that this request sent nothing.

mod account;
mod admission;
mod backlog;
mod body;
mod caller;
mod error;
mod extract;
mod funding;
mod health;
mod link_request;
mod messages;
mod metrics;
mod middleware;
mod open_payments;
mod openapi;
mod pauses;
mod policy;
mod poll_retries;
mod reads;
mod request_log;
mod response;
mod retry_delay;
mod routes;
mod scope;
mod server;
mod socket;
mod statement;
mod stream;
mod submit;
mod tls;
mod token;
mod transfer_request;
mod uncancelable;
mod views;
mod worker;
mod write_buffer;

use std::{sync::Arc, time::Duration};

pub use admission::DEFAULT_MAX_PENDING_TRANSFERS;
use axum::{Router, http::StatusCode, middleware::from_fn_with_state};
pub use link_request::{find_earlier_link, parse_link, parse_message_link, parse_retry_legs};
pub use openapi::build_openapi_document;
use pelham_client::Client;
use pelham_payments::{MAX_CONFIGURATION_AGE, Settler};
use pelham_types::Configuration;
pub use scope::{Scope, Scopes, UnknownScope};
pub use server::{Server, ServerError, ServerOptions};
pub use tls::TlsFiles;
pub use token::TokenFile;
use tokio_util::sync::CancellationToken;
pub use transfer_request::{RequestError, parse_batch, parse_transfer};
pub use write_buffer::WriteBuffer;

use self::{
    admission::Admission, error::ApiError, metrics::Metrics, pauses::PauseDetector,
    policy::PolicyReceiver,
};

/// What all requests share.
struct Service {
    client: Client,
    settler: Settler,
    admission: Admission,
    pauses: Arc<PauseDetector>,
    metrics: Arc<Metrics>,
    policy: PolicyReceiver,
    idle_readers: stream::IdleReaders,
    abandoned_polls: poll_retries::AbandonedPolls<stream::StreamQuery, stream::Page>,
    /// The limit on a whole read request, which may take several queries.
    read_timeout: Duration,
    /// Cancelled when the server stops, which ends the event streams.
    shutdown: CancellationToken,
    logs_requests: bool,
}

impl Service {
    /// Returns the known configuration, which may be old.
    fn get_configuration(&self) -> Arc<Configuration> {
        self.client.get_configuration()
    }

    /// Runs `check` on a recent configuration. It fails only on one that is newer than this call.
    async fn check_configuration<T>(
        &self,
        check: impl Fn(&Configuration) -> Result<T, ApiError>,
    ) -> Result<T, ApiError> {
        match check(&*self.client.fetch_recent_configuration(MAX_CONFIGURATION_AGE).await?) {
            Err(_) => check(&*self.client.fetch_recent_configuration(Duration::ZERO).await?),
            result => result,
        }
    }

    /// Fails with 503 if `read` takes longer than `read_timeout`.
    async fn limit_read<T>(
        &self,
        read: impl Future<Output = Result<T, ApiError>>,
    ) -> Result<T, ApiError> {
        tokio::time::timeout(self.read_timeout, read).await.unwrap_or_else(|_| {
            Err(ApiError::from_unavailable(format!(
                "no verified answer within {:?}",
                self.read_timeout
            )))
        })
    }
}

fn build_router(service: Arc<Service>) -> Router {
    let refuse_route = |status| {
        let message = "no such method and path; GET /openapi.json lists the routes";
        move || async move { ApiError::new(status, "unknown_route", message) }
    };
    routes::list_routes()
        .into_router()
        .fallback(refuse_route(StatusCode::NOT_FOUND))
        .method_not_allowed_fallback(refuse_route(StatusCode::METHOD_NOT_ALLOWED))
        .layer(from_fn_with_state(Arc::clone(&service), middleware::handle_request))
        .with_state(service)
}
