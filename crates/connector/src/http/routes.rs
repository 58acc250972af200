//! The routes, each with the scope that a token needs for it.

use std::sync::Arc;

use axum::middleware;
use utoipa::openapi::security::SecurityRequirement;
use utoipa_axum::{
    router::{OpenApiRouter, UtoipaMethodRouter},
    routes,
};

use self::scoped::ScopedRoutes;
use super::{
    Service, messages, metrics, openapi, reads,
    scope::{Scope, require_scope},
    statement, stream, submit,
};

pub(super) fn list_routes() -> ScopedRoutes {
    ScopedRoutes::new()
        .add_route(Scope::Submit, routes!(submit::submit_transfer))
        .add_route(Scope::Submit, routes!(submit::submit_batch))
        .add_route(Scope::Submit, routes!(submit::resolve_transfer))
        .add_route(Scope::Submit, routes!(messages::submit_message))
        .add_route(Scope::Submit, routes!(messages::resolve_message))
        .add_route(Scope::Submit, routes!(messages::submit_json_message))
        .add_route(Scope::Submit, routes!(messages::resolve_json_message))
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
}

/// A module, so that [`list_routes`] cannot reach the router and add a route without a scope.
mod scoped {
    use super::*;

    pub struct ScopedRoutes(OpenApiRouter<Arc<Service>>);

    impl ScopedRoutes {
        pub fn new() -> Self {
            Self(OpenApiRouter::with_openapi(openapi::build_base_document()))
        }

        /// Serves `route` only to tokens with `scope`, and states that in the OpenAPI document.
        pub fn add_route(self, scope: Scope, route: UtoipaMethodRouter<Arc<Service>>) -> Self {
            let (schemas, mut paths, handler) = route;
            for item in paths.paths.values_mut() {
                for operation in openapi::iter_operations(item) {
                    operation.security =
                        Some(vec![SecurityRequirement::new("token", [scope.get_name()])]);
                }
            }
            let handler = handler.route_layer(middleware::from_fn_with_state(scope, require_scope));
            Self(self.0.routes((schemas, paths, handler)))
        }

        pub fn into_parts(self) -> (axum::Router<Arc<Service>>, utoipa::openapi::OpenApi) {
            self.0.split_for_parts()
        }
    }
}
