//! The probes of a load balancer or an orchestrator. They need no credential, so they reveal only
//! their status code, and cause no request to a validator that the connector would not make anyway.

use std::{sync::Arc, time::Duration};

use axum::{
    extract::State,
    http::{StatusCode, header},
    response::IntoResponse,
};
use pelham_payments::MAX_CONFIGURATION_AGE;

use super::Service;

/// Below the default timeout of a Kubernetes probe, which is 1 s.
const READINESS_TIMEOUT: Duration = Duration::from_millis(800);

pub(super) async fn check_liveness() -> impl IntoResponse {
    build_probe_response(true)
}

/// Succeeds if enough validators have answered the last poll and the key can sign. Every submission
/// needs both.
pub(super) async fn check_readiness(State(service): State<Arc<Service>>) -> impl IntoResponse {
    let poll = service.client.fetch_recent_configuration(MAX_CONFIGURATION_AGE);
    let is_polled = matches!(tokio::time::timeout(READINESS_TIMEOUT, poll).await, Ok(Ok(_)));
    build_probe_response(is_polled && service.client.find_key_failure().is_none())
}

fn build_probe_response(is_passed: bool) -> impl IntoResponse {
    let (status, text) = match is_passed {
        true => (StatusCode::OK, "ok\n"),
        false => (StatusCode::SERVICE_UNAVAILABLE, "unavailable\n"),
    };
    // Closing keeps a peer without a token from holding a connection slot.
    (status, [(header::CONNECTION, "close")], text)
}
