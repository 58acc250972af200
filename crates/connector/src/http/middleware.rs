//! What precedes and follows the handler of every request. It is one layer, because each costs 5 us.

use std::sync::Arc;

use axum::{
    extract::{MatchedPath, Request, State},
    http::{HeaderValue, header},
    middleware::Next,
    response::Response,
};

use super::{
    Scope, Scopes,
    caller::{Caller, refuse_credentials},
    metrics::Metrics,
    request_log::RequestRecord,
    routes::{Access, AccessTable},
    scope::refuse_scope,
};

pub(super) struct MiddlewareState {
    pub access_table: AccessTable,
    pub metrics: Arc<Metrics>,
    pub logs_requests: bool,
}

/// Gives the request its [`RequestRecord`], and checks its credentials before its body is read.
pub(super) async fn handle_request(
    State(state): State<Arc<MiddlewareState>>,
    mut request: Request,
    next: Next,
) -> Response {
    let caller: Arc<Caller> = request.extensions_mut().remove().expect("the server adds it");
    let (peer, metrics) = (caller.get_peer(), Arc::clone(&state.metrics));
    let record = Arc::new(RequestRecord::new(&request, peer, metrics, state.logs_requests));
    let mut response = match check_access(&state.access_table, &caller, &request, &record) {
        Ok(()) => {
            request.extensions_mut().insert(Arc::clone(&record));
            next.run(request).await
        }
        Err(Refusal::Credentials(message)) => refuse_credentials(message),
        Err(Refusal::Scope(scope, granted)) => refuse_scope(request, scope, granted),
    };
    record.record_status(response.status());
    // A proxy may otherwise cache a 404, and repeat it after the transfer has settled.
    response.headers_mut().insert(header::CACHE_CONTROL, HeaderValue::from_static("no-store"));
    response
}

enum Refusal {
    /// With the remedy.
    Credentials(&'static str),
    /// With the required scope and the token's.
    Scope(Scope, Scopes),
}

fn check_access(
    table: &AccessTable,
    caller: &Caller,
    request: &Request,
    record: &RequestRecord,
) -> Result<(), Refusal> {
    let route = request.extensions().get::<MatchedPath>();
    let access = route.and_then(|route| table.find_access(request.method(), route.as_str()));
    if access == Some(Access::Public) {
        return Ok(());
    }
    let token = caller.authenticate_request(request.headers()).map_err(Refusal::Credentials)?;
    record.record_token(token.name);
    match access {
        Some(Access::Scope(scope)) if !token.scopes.contains(scope) => {
            Err(Refusal::Scope(scope, token.scopes))
        }
        // Without an access rule there is no route, and the answer is 404 or 405.
        _ => Ok(()),
    }
}
