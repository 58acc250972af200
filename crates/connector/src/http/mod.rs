//! The HTTP API.
//!
//! Every request needs the bearer token. Every outcome, balance and block in a response has been
//! verified against a certificate. A submission is admitted whole or refused whole, so a 400, 413
//! or 429 means that this request sent nothing.

mod admission;
mod error;
mod extract;
mod reads;
mod server;
mod stream;
mod submit;
mod token;
mod views;

use std::sync::Arc;

pub use admission::DEFAULT_MAX_PENDING_TRANSFERS;
use axum::{Json, Router, http::StatusCode, middleware, routing::get};
use pelham_client::Client;
use pelham_types::Genesis;
pub use server::{Server, ServerError, ServerOptions, TlsFiles};
pub use token::Token;
use tokio_util::sync::CancellationToken;
use utoipa::{
    OpenApi,
    openapi::{
        self,
        security::{Http, HttpAuthScheme, SecurityScheme},
    },
};
use utoipa_axum::{router::OpenApiRouter, routes};

use self::{admission::Admission, error::ApiError};

/// What all requests share.
struct Service {
    client: Client,
    admission: Admission,
    /// Cancelled when the server stops, which ends the event streams.
    shutdown: CancellationToken,
}

#[derive(OpenApi)]
#[openapi(
    info(
        title = "Pelham connector",
        description = "Submits a bank's transfers and serves verified reads. Any request can also \
                       get 401 without the token, or 429 with Retry-After under overload."
    ),
    security(("token" = [])),
    components(schemas(stream::Direction))
)]
struct ApiDocument;

impl Service {
    fn get_genesis(&self) -> &Genesis {
        &self.client.get_network().genesis
    }
}

/// Returns the OpenAPI document, which is generated from the routes that the server uses.
pub fn build_openapi_document() -> openapi::OpenApi {
    let mut document = list_routes().into_openapi();
    let scheme = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    document.components.get_or_insert_default().add_security_scheme("token", scheme);
    document
}

fn list_routes() -> OpenApiRouter<Arc<Service>> {
    OpenApiRouter::with_openapi(ApiDocument::openapi())
        .routes(routes!(submit::submit_transfer, stream::list_transfers))
        .routes(routes!(submit::submit_batch))
        .routes(routes!(submit::submit_message))
        .routes(routes!(stream::stream_transfers))
        .routes(routes!(reads::get_transfer))
        .routes(routes!(reads::get_receipt))
        .routes(routes!(reads::get_payload))
        .routes(routes!(reads::get_balances))
        .routes(routes!(reads::get_block))
        .routes(routes!(reads::get_network))
        .routes(routes!(reads::get_status))
}

fn build_router(service: Service, token: Token) -> Router {
    let refuse_route = |status| {
        let message = "no such method and path; GET /openapi.json lists the routes";
        move || async move { ApiError::new(status, "unknown_route", message) }
    };
    Router::from(list_routes())
        .route("/openapi.json", get(async || Json(build_openapi_document())))
        .fallback(refuse_route(StatusCode::NOT_FOUND))
        .method_not_allowed_fallback(refuse_route(StatusCode::METHOD_NOT_ALLOWED))
        .layer(middleware::from_fn_with_state(token, token::require_token))
        .with_state(Arc::new(service))
}
