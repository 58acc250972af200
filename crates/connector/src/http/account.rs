//! The routes of an account's reserved amounts and controls, and of the directory.

use std::{sync::Arc, time::Duration};

use axum::{
    Extension, Json,
    extract::{Request, State},
    http::StatusCode,
};
use pelham_client::{ReadOptions, TransferResult};
use pelham_payments::OperationResult;
use pelham_scheme::{
    controls::{AccountView, ControlRequest},
    directory::DirectoryView,
};
use pelham_types::{AccountId, Configuration, OPERATOR, Outcome, TransferId};
use serde::Deserialize;
use tokio::time::Instant;
use utoipa::IntoParams;

use super::{
    Service,
    error::ApiError,
    extract::{MemberName, Query, parse_json},
    pauses::EarliestArrival,
    reads::resolve_member,
};

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct AccountQuery {
    /// The default is the connector's member.
    #[param(value_type = Option<String>)]
    member: Option<MemberName>,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct DirectoryQuery {
    /// Return only the entry that has this BIC or clearing id today.
    identifier: Option<String>,
}

/// Get a member's available and reserved amounts, its limits and its flags
#[utoipa::path(
    get, path = "/v1/account", tag = "read", params(AccountQuery),
    responses(
        (status = 200, description = "The account after the latest certified block", body = AccountView),
        (status = 503, description = "No validator answered", body = ApiError),
    )
)]
pub(super) async fn get_account(
    State(service): State<Arc<Service>>,
    Query(query): Query<AccountQuery>,
) -> Result<Json<AccountView>, ApiError> {
    let read = async {
        read_account(&service, resolve_member(&service, query.member.as_ref(), "member").await?)
            .await
    };
    service.limit_read(read).await.map(Json)
}

/// Set a limit or a flag of the member's account, and get the account
///
/// Loosening a limit or ending a freeze needs the member's administrators, and `pelham control`.
#[utoipa::path(
    post, path = "/v1/controls", tag = "submit", request_body = ControlRequest,
    responses(
        (status = 200, description = "The account, with the control in effect", body = AccountView),
        (status = 409, description = "`superseded`: a later request has set the control, and this one had no effect", body = ApiError),
        (status = 422, description = "`not_authorized` for a loosening, or `limit_exceeded`", body = ApiError),
        (status = 503, description = "No validator answered; send it again", body = ApiError),
        (status = 504, description = "It may still take effect; send it again", body = ApiError),
    )
)]
pub(super) async fn set_control(
    State(service): State<Arc<Service>>,
    Extension(EarliestArrival(arrived_at)): Extension<EarliestArrival>,
    request: Request,
) -> Result<Json<AccountView>, ApiError> {
    let arrival = arrived_at..=Instant::now();
    let (body, _permit) = service.admission.read_body(request).await?;
    let request: ControlRequest = parse_json(&body).map_err(ApiError::from_invalid_request)?;
    let member = require_account(service.client.get_member())?;
    let build_instruction = |configuration: &Configuration| {
        request
            .to_instruction(configuration, TransferId::now_v7())
            .map_err(ApiError::from_invalid_request)
    };
    let instruction = service.check_configuration(build_instruction).await?;
    let submission = service.settler.begin_submission();
    let outcome = match pelham_payments::set_control(&submission, instruction, arrival).await {
        OperationResult::Outcome(TransferResult::Certified(entry)) => entry.get_outcome(),
        OperationResult::Refusal(cause) => {
            return Err(ApiError::new(StatusCode::CONFLICT, "superseded", cause));
        }
        _ => {
            let message = "no certified outcome arrived, and the control may still take effect";
            return Err(ApiError::new(StatusCode::GATEWAY_TIMEOUT, "unknown", message));
        }
    };
    let message = match outcome {
        Outcome::Recorded => {
            return service.limit_read(read_account(&service, member)).await.map(Json);
        }
        Outcome::NotAuthorized => {
            "this loosens a control, which the member's administrators must approve; use `pelham control --proposal`"
        }
        _ => "the ledger has refused the control",
    };
    Err(ApiError::new(StatusCode::UNPROCESSABLE_ENTITY, outcome.get_name(), message))
}

/// List the indirect participants, and the members that settle for them
#[utoipa::path(
    get, path = "/v1/directory", tag = "read", params(DirectoryQuery),
    responses(
        (status = 200, description = "From the newest certified configuration", body = DirectoryView),
        (status = 503, description = "Too few validators answered", body = ApiError),
    )
)]
pub(super) async fn get_directory(
    State(service): State<Arc<Service>>,
    Query(query): Query<DirectoryQuery>,
) -> Result<Json<DirectoryView>, ApiError> {
    let configuration = service.client.fetch_recent_configuration(Duration::ZERO).await?;
    let now_ms = service.client.read_network_time_ms().await?;
    Ok(Json(DirectoryView::new(&configuration, query.identifier.as_deref(), now_ms)))
}

async fn read_account(service: &Service, member: AccountId) -> Result<AccountView, ApiError> {
    let certified =
        service.client.get_account(require_account(member)?, ReadOptions::default()).await?;
    Ok(AccountView::new(&service.get_configuration(), &certified))
}

fn require_account(member: AccountId) -> Result<AccountId, ApiError> {
    let build_error = || ApiError::from_invalid_request("the operator has no account");
    (member != OPERATOR).then_some(member).ok_or_else(build_error)
}
