//! The routes that submit transfers and wait for their certified outcomes.

use std::sync::Arc;

use axum::{
    Extension, Json,
    extract::{Request, State},
    http::{StatusCode, header},
    response::{IntoResponse, Response},
};
use futures_util::FutureExt;
use pelham_client::{Transfer, TransferResult};
use pelham_iso20022::pacs002::Status;
use pelham_types::Outcome;
use serde::{Deserialize, Serialize};
use tokio::sync::OwnedSemaphorePermit;
use utoipa::{IntoParams, ToSchema};

use super::{
    Service,
    error::ApiError,
    extract::{Path, Query, parse_path_id},
    request_log::RequestRecord,
    transfer_request::{BatchRequest, TransferRequest, parse_batch, parse_transfer},
    views::ResultView,
};
use pelham_payments::{
    Submission,
    message::{PreparedMessage, render_report},
    settlement::get_status,
};

#[derive(Serialize, ToSchema)]
pub(super) struct BatchResponse {
    /// One result for each transfer, in the request's order.
    results: Vec<ResultView>,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct SubmitQuery {
    /// Whether each result includes its receipt.
    #[serde(default)]
    receipt: bool,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct ResolveQuery {
    /// Whether the result includes its receipt.
    #[serde(default)]
    receipt: bool,
    /// States that `id` is the payment's transfer id, and no other reference of a message.
    #[serde(default)]
    transfer_id: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct EmptyQuery {}

/// Submit one transfer and wait for its outcome
#[utoipa::path(
    post, path = "/v1/transfers", tag = "submit", params(SubmitQuery),
    request_body = TransferRequest,
    responses(
        (status = 200, description = "Settled, now or earlier", body = ResultView),
        (status = 400, description = "Invalid; this request sent nothing", body = ApiError),
        (status = 409, description = "The id belongs to another transfer", body = ResultView),
        (status = 422, description = "Rejected by the ledger, for good", body = ResultView),
        (status = 423, description = "The creditor has no key; the id is unused", body = ResultView),
        (status = 504, description = "Outcome unknown; send it again", body = ResultView),
    )
)]
pub(super) async fn submit_transfer(
    State(service): State<Arc<Service>>,
    Query(query): Query<SubmitQuery>,
    Extension(record): Extension<Arc<RequestRecord>>,
    request: Request,
) -> Result<(StatusCode, Json<ResultView>), ApiError> {
    let (body, permit) = service.admission.read_body(request).await?;
    let transfer = parse_transfer(&service.get_configuration(), service.client.get_member(), &body)
        .map_err(ApiError::from_invalid_request)?;
    let id = transfer.id;
    let (submission, results) = settle_admitted(&service, record, vec![transfer], permit).await?;
    let result = &results[0];
    let status = match result {
        TransferResult::Certified(entry) if entry.get_outcome() == Outcome::Settled => {
            StatusCode::OK
        }
        TransferResult::Certified(_) => StatusCode::UNPROCESSABLE_ENTITY,
        TransferResult::Conflict(_) => StatusCode::CONFLICT,
        TransferResult::NoCreditorKey => StatusCode::LOCKED,
        TransferResult::Unknown => StatusCode::GATEWAY_TIMEOUT,
    };
    let is_repeat = submission.is_already_settled(result);
    Ok((status, Json(ResultView::new(&service.client, id, result, is_repeat, query.receipt))))
}

/// Submit many transfers and wait for all of their outcomes
#[utoipa::path(
    post, path = "/v1/batches", tag = "submit", params(SubmitQuery), request_body = BatchRequest,
    responses(
        (status = 200, description = "Check each result's outcome", body = BatchResponse),
        (status = 400, description = "A transfer is invalid; this request sent nothing", body = ApiError),
    )
)]
pub(super) async fn submit_batch(
    State(service): State<Arc<Service>>,
    Query(query): Query<SubmitQuery>,
    Extension(record): Extension<Arc<RequestRecord>>,
    request: Request,
) -> Result<Json<BatchResponse>, ApiError> {
    let (body, permit) = service.admission.read_body(request).await?;
    let transfers = parse_batch(&service.get_configuration(), service.client.get_member(), &body)
        .map_err(ApiError::from_invalid_request)?;
    drop(body);
    let ids: Vec<_> = transfers.iter().map(|transfer| transfer.id).collect();
    let (submission, results) = settle_admitted(&service, record, transfers, permit).await?;
    let results = (ids.into_iter().zip(&results)).map(|(id, result)| {
        let is_repeat = submission.is_already_settled(result);
        ResultView::new(&service.client, id, result, is_repeat, query.receipt)
    });
    Ok(Json(BatchResponse { results: results.collect() }))
}

/// Submit a pacs.008, pacs.009, pacs.004, pacs.028, camt.056 or camt.029 and wait for its pacs.002
#[utoipa::path(
    post, path = "/v1/iso20022", tag = "submit",
    request_body(content = String, content_type = "application/xml"),
    responses(
        (status = 200, description = "A pacs.002: ACSC, RJCT, PDNG, or ACTC for a delivered notice",
            body = String, content_type = "application/xml"),
        (status = 400, description = "A pacs.002 that rejects the whole message",
            body = String, content_type = "application/xml"),
    )
)]
pub(super) async fn submit_message(
    State(service): State<Arc<Service>>,
    Query(_): Query<EmptyQuery>,
    Extension(record): Extension<Arc<RequestRecord>>,
    request: Request,
) -> Result<Response, ApiError> {
    answer_message(service, record, request, |_| {}).await
}

/// Get the final outcomes of a pacs.008, pacs.009 or pacs.004, without paying
///
/// A transaction without an outcome is certified as expired (AB03), so that no copy of it can settle.
#[utoipa::path(
    post, path = "/v1/iso20022/resolve", tag = "submit",
    request_body(content = String, content_type = "application/xml"),
    responses(
        (status = 200, description = "A pacs.002: ACSC, RJCT or PDNG",
            body = String, content_type = "application/xml"),
        (status = 400, description = "A pacs.002 that rejects the whole message",
            body = String, content_type = "application/xml"),
    )
)]
pub(super) async fn resolve_message(
    State(service): State<Arc<Service>>,
    Query(_): Query<EmptyQuery>,
    Extension(record): Extension<Arc<RequestRecord>>,
    request: Request,
) -> Result<Response, ApiError> {
    answer_message(service, record, request, PreparedMessage::expire_transactions).await
}

async fn answer_message(
    service: Arc<Service>,
    record: Arc<RequestRecord>,
    request: Request,
    adjust_message: fn(&mut PreparedMessage),
) -> Result<Response, ApiError> {
    let (body, permit) = service.admission.read_body(request).await?;
    let mut message =
        PreparedMessage::new(&service.get_configuration(), service.client.get_member(), &body);
    adjust_message(&mut message);
    let permits = service.admission.reserve_transfers(&message.list_transfers(), permit)?;
    let settlement = async move {
        let report = message.settle_transactions(&service.settler.begin_submission()).await;
        let submitted = report.statuses.iter().flatten().filter(|item| item.inquiry.is_none());
        let statuses = submitted.map(|item| (item.status.clone(), item.is_already_settled()));
        let refusal =
            report.statuses.as_ref().err().map(|item| (Status::Rejected(item.clone()), false));
        record.record_statuses(
            report.original_id.clone().unwrap_or_default(),
            statuses.chain(refusal),
        );
        report
    };
    let report = run_detached(permits, settlement).await;
    let status = if report.statuses.is_ok() { StatusCode::OK } else { StatusCode::BAD_REQUEST };
    Ok((status, [(header::CONTENT_TYPE, "application/xml")], render_report(&report))
        .into_response())
}

/// Get the final outcome of one of the member's ids, without paying
///
/// An id without an outcome is certified as `expired`, so that no transfer can settle under it.
#[utoipa::path(
    post, path = "/v1/transfers/{id}/resolve", tag = "submit",
    params(("id" = String, Path, description = "A UUID or reference"), ResolveQuery),
    responses(
        (status = 200, description = "The final outcome, settled or not", body = ResultView),
        (status = 409, description = "The id may be a message's other reference", body = ApiError),
        (status = 429, description = "Overloaded; this request sent nothing", body = ApiError),
        (status = 504, description = "Outcome unknown; send it again", body = ResultView),
    )
)]
pub(super) async fn resolve_transfer(
    State(service): State<Arc<Service>>,
    Path(id): Path<String>,
    Query(query): Query<ResolveQuery>,
) -> Result<(StatusCode, Json<ResultView>), ApiError> {
    let (id, _permit) = (parse_path_id(&id)?, service.admission.reserve_one_transfer()?);
    let result = service.settler.resolve_id(id, query.transfer_id).await.map_err(|error| {
        let fix = "POST a message to /v1/iso20022/resolve, or resolve a transfer id with ?transfer_id=true";
        ApiError::new(StatusCode::CONFLICT, "ambiguous_id", format!("{error}; {fix}"))
    })?;
    let is_final = !matches!(result, TransferResult::Unknown);
    let status = if is_final { StatusCode::OK } else { StatusCode::GATEWAY_TIMEOUT };
    Ok((status, Json(ResultView::new(&service.client, id, &result, false, query.receipt))))
}

async fn settle_admitted(
    service: &Arc<Service>,
    record: Arc<RequestRecord>,
    transfers: Vec<Transfer>,
    body_permit: OwnedSemaphorePermit,
) -> Result<(Submission, Vec<TransferResult>), ApiError> {
    let permits = service.admission.reserve_transfers(&transfers, body_permit)?;
    let service = Arc::clone(service);
    let settlement = run_detached(permits, async move {
        let submission = service.settler.begin_submission();
        let id = transfers.first().map(|transfer| transfer.id.to_string());
        let results = submission.settle_transfers(transfers).await;
        let statuses =
            results.iter().map(|item| (get_status(item), submission.is_already_settled(item)));
        record.record_statuses(id.unwrap_or_default(), statuses);
        (submission, results)
    });
    Ok(settlement.await)
}

/// Runs `settlement` in a task of its own, so that a caller's disconnection neither submits half of
/// a request nor releases its `permits` while transfers are pending.
fn run_detached<T: Send + 'static>(
    permits: [OwnedSemaphorePermit; 3],
    settlement: impl Future<Output = T> + Send + 'static,
) -> impl Future<Output = T> {
    let task = tokio::spawn(settlement.inspect(|_| drop(permits)));
    async {
        match task.await {
            Ok(output) => output,
            Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
            // The runtime is shutting down, and drops this request next.
            Err(_) => std::future::pending().await,
        }
    }
}
