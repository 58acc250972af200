//! What precedes and follows the handler of every request.
//!
//! The routes of single payments bypass the router, whose layers would take a tenth of a payment's time, and
//! half of a refusal's.

use std::sync::Arc;

use axum::{
    Extension, Router,
    extract::{MatchedPath, Request, State},
    http::{HeaderValue, Method, header},
    middleware::Next,
    response::{IntoResponse, Response},
};
use futures_util::{FutureExt, future::BoxFuture};
use hyper::service::Service as _;
use hyper_util::service::TowerToHyperService;

use super::{
    Service,
    caller::{Caller, refuse_credentials},
    extract::Query,
    messages::{MESSAGE_PATH, submit_message},
    pauses::SocketPauses,
    request_log::RequestRecord,
    routes::{Access, find_route},
    scope::refuse_scope,
    submit::{TRANSFER_PATH, submit_transfer},
};

/// Passes the requests of one connection to their handlers.
pub(super) struct Dispatcher {
    service: Arc<Service>,
    router: TowerToHyperService<Router>,
    caller: Arc<Caller>,
    pauses: Arc<SocketPauses>,
}

impl Dispatcher {
    pub fn new(
        service: Arc<Service>,
        router: Router,
        caller: Arc<Caller>,
        pauses: Arc<SocketPauses>,
    ) -> Self {
        Self { service, router: TowerToHyperService::new(router), caller, pauses }
    }

    pub fn dispatch_request(&self, mut request: Request) -> BoxFuture<'static, Response> {
        match (request.method(), request.uri().path()) {
            (&Method::POST, MESSAGE_PATH) => {
                self.bypass_router(MESSAGE_PATH, submit_message, request)
            }
            (&Method::POST, TRANSFER_PATH) => {
                let submit = |service, record, request: Request| async {
                    let query = Query::parse(request.uri())?;
                    submit_transfer(State(service), query, Extension(record), request).await
                };
                self.bypass_router(TRANSFER_PATH, submit, request)
            }
            _ => {
                request.extensions_mut().insert(Arc::clone(&self.caller));
                request.extensions_mut().insert(self.pauses.get_earliest_arrival());
                self.router.call(request).map(IntoResponse::into_response).boxed()
            }
        }
    }

    fn bypass_router<F: Future<Output: IntoResponse> + Send>(
        &self,
        path: &str,
        submit: impl FnOnce(Arc<Service>, Arc<RequestRecord>, Request) -> F + Send + 'static,
        request: Request,
    ) -> BoxFuture<'static, Response> {
        let service = Arc::clone(&self.service);
        let (record, result) = check_request(&service, &self.caller, Some(path), request);
        Box::pin(async move {
            let response = match result {
                Ok(request) => submit(service, Arc::clone(&record), request).await.into_response(),
                Err(refusal) => *refusal,
            };
            finish_response(&record, response)
        })
    }
}

/// The router's one layer.
pub(super) async fn handle_request(
    State(service): State<Arc<Service>>,
    mut request: Request,
    next: Next,
) -> Response {
    let caller: Arc<Caller> = request.extensions_mut().remove().expect("the dispatcher adds it");
    let path = request.extensions().get::<MatchedPath>().cloned();
    let (record, result) =
        check_request(&service, &caller, path.as_ref().map(MatchedPath::as_str), request);
    let response = match result {
        Ok(mut request) => {
            request.extensions_mut().insert(Arc::clone(&record));
            next.run(request).await
        }
        Err(refusal) => *refusal,
    };
    finish_response(&record, response)
}

/// Starts the record of `request` for the route `path`, and checks its credentials before its body is read.
fn check_request(
    service: &Service,
    caller: &Caller,
    path: Option<&str>,
    request: Request,
) -> (Arc<RequestRecord>, Result<Request, Box<Response>>) {
    let (route, access) = path.and_then(|path| find_route(request.method(), path)).unzip();
    let (metrics, peer) = (Arc::clone(&service.metrics), caller.get_peer());
    let record =
        Arc::new(RequestRecord::new(&request, route, peer, metrics, service.logs_requests));
    let access = access.flatten();
    if access == Some(Access::Public) {
        return (record, Ok(request));
    }
    let result = caller.authenticate_request(request.headers());
    let result = result.map_err(|x| Box::new(refuse_credentials(x))).and_then(|token| {
        let scopes = token.scopes;
        record.record_token(token);
        match access {
            Some(Access::Scope(scope)) if !scopes.contains(scope) => {
                Err(refuse_scope(request, scope, scopes).into())
            }
            // Without an access rule there is no route, and the answer is 404 or 405.
            _ => Ok(request),
        }
    });
    (record, result)
}

fn finish_response(record: &RequestRecord, mut response: Response) -> Response {
    record.record_status(response.status());
    // A proxy may otherwise cache a 404, and repeat it after the transfer has settled.
    response.headers_mut().insert(header::CACHE_CONTROL, HeaderValue::from_static("no-store"));
    response
}
