//! Error responses.

use axum::{
    Json,
    http::{HeaderValue, StatusCode, header},
    response::{IntoResponse, Response},
};
use pelham_client::{Overload, ReadError};
use serde::Serialize;
use utoipa::ToSchema;

use pelham_payments::settlement::shorten_message;

/// The resource that a full window of the client exhausts.
pub(super) const WAITING_TRANSFERS: &str = "transfers that wait for the network";

/// A request that was not carried out.
#[derive(Debug, Serialize, ToSchema)]
#[schema(as = Error)]
pub(super) struct ApiError {
    #[serde(skip)]
    status: StatusCode,
    /// The `Retry-After` of a 429 or 503.
    #[serde(skip)]
    retry_after_s: u32,
    /// A stable name for programs.
    #[schema(example = "invalid_request")]
    error: &'static str,
    /// The cause and the fix, for people.
    message: String,
    /// `unknown` if the request named a transfer that has no outcome yet, and may still settle.
    #[serde(skip_serializing_if = "Option::is_none")]
    outcome: Option<&'static str>,
}

impl ApiError {
    pub(super) fn new(status: StatusCode, error: &'static str, message: impl Into<String>) -> Self {
        let message = shorten_message(message.into());
        Self { status, retry_after_s: 1, error, message, outcome: None }
    }

    pub(super) fn from_absence(message: String) -> Self {
        Self { outcome: Some("unknown"), ..Self::new(StatusCode::NOT_FOUND, "not_found", message) }
    }

    pub(super) fn from_unavailable(message: impl Into<String>) -> Self {
        Self::new(StatusCode::SERVICE_UNAVAILABLE, "unavailable", message)
    }

    pub(super) fn from_invalid_request(message: impl Into<String>) -> Self {
        Self::new(StatusCode::BAD_REQUEST, "invalid_request", message)
    }

    pub(super) fn from_failure(error: &dyn std::error::Error) -> Self {
        Self::new(StatusCode::INTERNAL_SERVER_ERROR, "failed", error.to_string())
    }

    /// Raises `Retry-After` to `delay_s`.
    pub(super) fn with_min_delay(self, delay_s: u32) -> Self {
        Self { retry_after_s: self.retry_after_s.max(delay_s), ..self }
    }

    pub(super) fn is_unavailable(&self) -> bool {
        self.status == StatusCode::SERVICE_UNAVAILABLE
    }

    /// `resource` names what is exhausted.
    pub(super) fn from_overload(resource: &str) -> Self {
        let message = format!("too many {resource}; send the same request again after Retry-After");
        Self::new(StatusCode::TOO_MANY_REQUESTS, "overloaded", message)
    }
}

impl From<Overload> for ApiError {
    fn from(Overload { retry_after }: Overload) -> Self {
        let retry_after_s = (retry_after.as_secs_f64().ceil() as u32).max(1);
        Self { retry_after_s, ..Self::from_overload(WAITING_TRANSFERS) }
    }
}

impl From<ReadError> for ApiError {
    fn from(error: ReadError) -> Self {
        match error {
            ReadError::InvalidRequest { .. } | ReadError::UnknownValidator(_) => {
                Self::from_invalid_request(error.to_string())
            }
            _ => Self::from_unavailable(error.to_string()),
        }
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let Self { status, retry_after_s, .. } = self;
        let mut response = (status, Json(self)).into_response();
        let (name, value) = match status {
            StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE => {
                (header::RETRY_AFTER, retry_after_s.into())
            }
            StatusCode::UNAUTHORIZED => {
                (header::WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"))
            }
            _ => return response,
        };
        response.headers_mut().insert(name, value);
        response
    }
}
