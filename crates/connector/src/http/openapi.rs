//! The OpenAPI document, which is generated from the routes that the server uses.
//!
//! Client generators parse a response as JSON unless it is declared as [`Binary`], and give each
//! operation one return type. So an operation has one media type, whatever its parameters.

use utoipa::{
    OpenApi, ToSchema,
    openapi::{
        self, Content, Ref, ResponseBuilder,
        path::{Operation, PathItem},
        security::{Http, HttpAuthScheme, SecurityScheme},
    },
};

use super::{error::ApiError, routes::list_routes, stream};

#[derive(OpenApi)]
#[openapi(
    info(
        title = "Pelham connector",
        description = "Submits a bank's transfers and serves verified reads."
    ),
    security(("token" = [])),
    components(schemas(ApiError, stream::Direction))
)]
struct ApiDocument;

/// The bytes of the body.
#[derive(ToSchema)]
#[schema(value_type = String, format = Binary)]
#[allow(dead_code, reason = "it only describes responses")]
pub(super) struct Binary(Vec<u8>);

/// Returns the OpenAPI document.
pub fn build_openapi_document() -> openapi::OpenApi {
    let mut document = list_routes().into_document();
    let scheme = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    document.components.get_or_insert_default().add_security_scheme("token", scheme);
    document.paths.paths.values_mut().flat_map(iter_operations).for_each(add_shared_responses);
    document
}

fn iter_operations(item: &mut PathItem) -> impl Iterator<Item = &mut Operation> {
    let PathItem { get, post, put, patch, delete, .. } = item;
    [get, post, put, patch, delete].into_iter().flatten()
}

/// Returns the document without its routes.
pub(super) fn build_base_document() -> openapi::OpenApi {
    ApiDocument::openapi()
}

/// Adds the refusals that come from the token check, the extractors, and reading and checking a body.
fn add_shared_responses(operation: &mut Operation) {
    let has_body = operation.request_body.is_some();
    let has_input = has_body || operation.parameters.as_ref().is_some_and(|list| !list.is_empty());
    for (is_possible, status, description) in [
        (has_input, "400", "Invalid, or a height is beyond the ledger; this request sent nothing"),
        (true, "401", "The bearer token is missing or wrong"),
        (true, "403", "The token lacks the scope; this request sent nothing"),
        (has_body, "408", "The body did not arrive within 30 s; this request sent nothing"),
        (
            has_body,
            "413",
            "The body exceeds 8 MiB, or a message 256 MiB; this request sent nothing",
        ),
        (has_body, "429", "Overloaded; this request sent nothing. Retry after Retry-After"),
        (has_body, "503", "Too few validators answered; send it again after Retry-After"),
    ] {
        if is_possible {
            let responses = &mut operation.responses.responses;
            let build_response = || ResponseBuilder::new().description(description).build().into();
            if let openapi::RefOr::T(response) =
                responses.entry(status.into()).or_insert_with(build_response)
            {
                let content = Content::new(Some(Ref::from_schema_name("Error")));
                response.content.insert("application/json".into(), content);
            }
        }
    }
}
