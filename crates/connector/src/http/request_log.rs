//! One log line, and the update of the metrics, for each request.

use std::{
    net::SocketAddr,
    sync::{Arc, OnceLock},
    time::Instant,
};

use axum::{
    extract::Request,
    http::{Method, StatusCode},
};
use pelham_iso20022::{Reason, Rejection, pacs002::Status};
use pelham_payments::{OutcomeCounts, settlement::shorten_message};

use super::{metrics::Metrics, scope::Scope, token::Token};

/// The conventional status for a caller that disconnected before the response.
const DISCONNECTED_STATUS: (u16, &str) = (499, "499");

/// What is known of a request. It is logged when its last holder drops it, so a submission whose
/// caller has disconnected is logged with its outcomes too.
pub(super) struct RequestRecord {
    metrics: Arc<Metrics>,
    is_logged: bool,
    started_at: Instant,
    peer: SocketAddr,
    method: Method,
    /// Without the query, where a caller might put a token.
    path: String,
    route: Option<&'static str>,
    status: OnceLock<StatusCode>,
    token: OnceLock<Token>,
    /// The first transfer's or the message's id, and the outcomes.
    submission: OnceLock<(String, OutcomeCounts)>,
}

impl RequestRecord {
    pub fn new(
        request: &Request,
        route: Option<&'static str>,
        peer: SocketAddr,
        metrics: Arc<Metrics>,
        is_logged: bool,
    ) -> Self {
        Self {
            metrics,
            is_logged,
            started_at: Instant::now(),
            peer,
            method: request.method().clone(),
            path: shorten_message(request.uri().path().into()),
            route,
            status: OnceLock::new(),
            token: OnceLock::new(),
            submission: OnceLock::new(),
        }
    }

    pub fn record_token(&self, token: Token) {
        self.token.set(token).ok();
    }

    /// Returns whether the request's token has `scope`, for a handler that needs more than its route's.
    pub fn has_scope(&self, scope: Scope) -> bool {
        self.token.get().is_some_and(|token| token.scopes.contains(scope))
    }

    pub fn record_status(&self, status: StatusCode) {
        self.status.set(status).ok();
    }

    /// Records each transfer's status, and whether an earlier submission settled it.
    pub fn record_statuses(&self, id: String, statuses: impl Iterator<Item = (Status, bool)>) {
        let mut counts = OutcomeCounts::default();
        for (status, is_already_settled) in statuses {
            counts.add_status(&status, is_already_settled);
            let labels = match &status {
                Status::Settled { .. } if is_already_settled => ["already_settled", ""],
                Status::Settled { .. } => ["settled", ""],
                Status::Delivered { .. } => ["delivered", ""],
                Status::Open { is_queued: true, .. } => ["queued", ""],
                Status::Open { .. } => ["reserved", ""],
                Status::Pending => ["unknown", ""],
                // Another bank must not be able to create series.
                Status::Rejected(Rejection { reason: Reason::ByCreditor(_), .. }) => {
                    ["rejected", "by_creditor"]
                }
                Status::Rejected(rejection) => ["rejected", rejection.reason.get_code()],
            };
            self.metrics.transfers.with_label_values(&labels).inc();
        }
        self.submission.set((shorten_message(id), counts)).ok();
    }
}

impl Drop for RequestRecord {
    fn drop(&mut self) {
        let status = self.status.get().map_or(DISCONNECTED_STATUS.0, StatusCode::as_u16);
        let (duration, submission) = (self.started_at.elapsed(), self.submission.get());
        // A caller must not be able to create series.
        let route = self.route.unwrap_or("other");
        let is_known_method = matches!(self.method, Method::GET | Method::POST);
        let method = if is_known_method { self.method.as_str() } else { "other" };
        let status_text = self.status.get().map_or(DISCONNECTED_STATUS.1, StatusCode::as_str);
        self.metrics.requests.with_label_values(&[method, route, status_text]).inc();
        self.metrics
            .request_durations
            .with_label_values(&[method, route])
            .observe(duration.as_secs_f64());
        if !self.is_logged {
            return;
        }
        tracing::info!(
            target: "pelham_connector::request",
            peer = %self.peer,
            token = self.token.get().map(|token| &*token.name),
            method,
            path = self.path,
            status,
            duration_ms = duration.as_millis() as u64,
            id = submission.map(|(id, _)| id),
            outcomes = submission.map(|(_, counts)| counts.to_string()),
            "request"
        );
    }
}
