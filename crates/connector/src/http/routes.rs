//! The routes, each with the scope that a token needs for it.

use std::sync::{Arc, LazyLock};

use axum::{Json, Router, handler::Handler, http::Method, routing::get};
use utoipa::openapi::{OpenApi, security::SecurityRequirement};
use utoipa_axum::{
    router::{OpenApiRouter, UtoipaMethodRouter},
    routes,
};

use self::scoped::ScopedRoutes;
use super::{
    Service, account, funding, health, messages, metrics, open_payments, openapi, reads,
    scope::Scope, statement, stream, submit,
};

/// Who may call a route.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Access {
    Public,
    AnyToken,
    Scope(Scope),
}

/// The path, the method and the access rule of every route.
type AccessTable = Vec<(String, Method, Access)>;

/// Returns the route `path` if it exists, and the rule of the handler that serves `method` there, if any.
pub(super) fn find_route(method: &Method, path: &str) -> Option<(&'static str, Option<Access>)> {
    static TABLE: LazyLock<AccessTable> = LazyLock::new(|| list_routes().into_access_table());
    let method = if method == Method::HEAD { &Method::GET } else { method };
    let mut rules = TABLE.iter().filter(|rule| rule.0 == path).peekable();
    Some((&rules.peek().copied()?.0, rules.find(|rule| rule.1 == method).map(|rule| rule.2)))
}

pub(super) fn list_routes() -> ScopedRoutes {
    ScopedRoutes::new()
        .add_route(Scope::Submit, routes!(submit::submit_transfer))
        .add_route(Scope::Submit, routes!(submit::submit_batch))
        .add_route(Scope::Submit, routes!(submit::resolve_transfer))
        .add_route(Scope::Submit, routes!(messages::route_message))
        .add_route(Scope::Submit, routes!(messages::resolve_message))
        .add_route(Scope::Submit, routes!(messages::submit_json_message))
        .add_route(Scope::Submit, routes!(messages::resolve_json_message))
        .add_route(Scope::Submit, routes!(submit::submit_link))
        .add_route(Scope::Submit, routes!(open_payments::submit_answers))
        .add_route(Scope::Submit, routes!(open_payments::cancel_transfer))
        .add_route(Scope::Submit, routes!(funding::submit_funding_request))
        .add_route(Scope::Submit, routes!(funding::approve_proposal))
        .add_route(Scope::Control, routes!(account::set_control))
        .add_route(Scope::Read, routes!(account::get_account))
        .add_route(Scope::Read, routes!(account::get_directory))
        .add_route(Scope::Read, routes!(stream::list_transfers))
        .add_route(Scope::Read, routes!(stream::stream_transfers))
        .add_route(Scope::Read, routes!(reads::get_transfer))
        .add_route(Scope::Read, routes!(reads::get_receipt))
        .add_route(Scope::Read, routes!(reads::get_payload))
        .add_route(Scope::Read, routes!(reads::get_balances))
        .add_route(Scope::Read, routes!(reads::get_block))
        .add_route(Scope::Read, routes!(reads::get_network))
        .add_route(Scope::Read, routes!(statement::get_statement))
        .add_route(Scope::Read, routes!(statement::get_statement_file))
        .add_route(Scope::Metrics, routes!(reads::get_status))
        .add_route(Scope::Metrics, routes!(metrics::get_metrics))
        .add_unlisted_route(Access::AnyToken, "/openapi.json", async || {
            Json(openapi::build_openapi_document())
        })
        .add_unlisted_route(Access::Public, "/healthz", health::check_liveness)
        .add_unlisted_route(Access::Public, "/readyz", health::check_readiness)
}

/// A module, so that [`list_routes`] cannot reach the router and add a route without a scope.
mod scoped {
    use super::*;

    pub struct ScopedRoutes(OpenApiRouter<Arc<Service>>, AccessTable);

    impl ScopedRoutes {
        pub fn new() -> Self {
            Self(OpenApiRouter::with_openapi(openapi::build_base_document()), Vec::new())
        }

        /// Serves `route` only to tokens with `scope`, and states that in the OpenAPI document.
        pub fn add_route(mut self, scope: Scope, route: UtoipaMethodRouter<Arc<Service>>) -> Self {
            let (schemas, mut paths, handler) = route;
            for (path, item) in &mut paths.paths {
                for (method, operation) in [
                    (Method::GET, &mut item.get),
                    (Method::POST, &mut item.post),
                    (Method::PUT, &mut item.put),
                    (Method::PATCH, &mut item.patch),
                    (Method::DELETE, &mut item.delete),
                ] {
                    let Some(operation) = operation else { continue };
                    operation.security =
                        Some(vec![SecurityRequirement::new("token", [scope.get_name()])]);
                    self.1.push((path.clone(), method, Access::Scope(scope)));
                }
                let others = [&item.head, &item.options, &item.trace];
                assert!(others.iter().all(|x| x.is_none()), "a method of {path} has no scope");
            }
            Self(self.0.routes((schemas, paths, handler)), self.1)
        }

        /// Serves GET requests for `path`, which the OpenAPI document omits.
        pub fn add_unlisted_route<T: 'static>(
            mut self,
            access: Access,
            path: &str,
            handler: impl Handler<T, Arc<Service>>,
        ) -> Self {
            self.1.push((path.into(), Method::GET, access));
            Self(self.0.route(path, get(handler)), self.1)
        }

        pub fn into_router(self) -> Router<Arc<Service>> {
            self.0.into()
        }

        pub fn into_access_table(self) -> AccessTable {
            self.1
        }

        pub fn into_document(self) -> OpenApi {
            self.0.into_openapi()
        }
    }
}
