//! The routes that submit transfers and wait for their certified outcomes.

use std::sync::Arc;

use axum::{
    Extension, Json,
    extract::{Request, State},
    http::StatusCode,
};
use pelham_client::TransferResult;
use pelham_types::{AccountId, Configuration, Outcome, TransferId};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use utoipa::{IntoParams, ToSchema};

use super::{
    Service,
    body::run_cpu_job,
    error::ApiError,
    extract::{Path, Query, parse_path_id},
    link_request::{LinkRequest, find_earlier_link, parse_link},
    reads::add_opening,
    request_log::RequestRecord,
    transfer_request::{
        BatchRequest, RequestError, TransferRequest, parse_batch, parse_retries, parse_transfer,
    },
    uncancelable::run_uncancelable,
    views::ResultView,
};
use pelham_iso20022::Routing;
use pelham_payments::{
    Ledger, ResolveError, Submission, Terms, TransferList, compare_other_forms,
    find_earlier_results,
    message::get_routing,
    resolve_id,
    settlement::{get_status, is_already_settled},
};

pub(super) const TRANSFER_PATH: &str = "/v1/transfers";

#[derive(Serialize, ToSchema)]
pub(super) struct BatchResponse {
    /// One result for each transfer, in the request's order.
    pub results: Vec<ResultView>,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct SubmitQuery {
    /// Whether each result includes its receipt.
    #[serde(default)]
    receipt: bool,
    /// Whether to wait for a reserved or queued transfer's final outcome. The default is true for a
    /// reserved one, and false for a queued one.
    wait: Option<bool>,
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

/// Submit one transfer and wait for its outcome
#[utoipa::path(
    post, path = TRANSFER_PATH, tag = "submit", params(SubmitQuery),
    request_body = TransferRequest,
    responses(
        (status = 200, description = "Settled, now or earlier", body = ResultView),
        (status = 202, description = "Reserved or queued: not paid, and not final", body = ResultView),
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
    let parse_body: BodyParser = |routing, debtor, body| {
        Ok(TransferList::Separate(vec![parse_transfer(routing, debtor, body)?]))
    };
    let results = settle_request(&service, record, request, parse_body, query.wait).await?;
    let (id, result) = (results[0].0, &results[0].1);
    let view = ResultView::new(&service.client, id, result, query.receipt);
    Ok((select_status_code(result), Json(view)))
}

pub(super) fn select_status_code(result: &TransferResult) -> StatusCode {
    match result {
        TransferResult::Certified(entry) if entry.get_outcome() == Outcome::Settled => {
            StatusCode::OK
        }
        TransferResult::Certified(_) => StatusCode::UNPROCESSABLE_ENTITY,
        TransferResult::Open(_) => StatusCode::ACCEPTED,
        TransferResult::Conflict(_) | TransferResult::Unverified(_) => StatusCode::CONFLICT,
        TransferResult::NoCreditorKey => StatusCode::LOCKED,
        TransferResult::Unknown => StatusCode::GATEWAY_TIMEOUT,
    }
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
    let parse_body: BodyParser =
        |routing, debtor, body| parse_batch(routing, debtor, body).map(TransferList::Separate);
    settle_list(service, query, record, request, parse_body).await
}

/// Submit the member's legs of a link, which settle together with all others or not at all
#[utoipa::path(
    post, path = "/v1/links", tag = "submit", params(SubmitQuery), request_body = LinkRequest,
    responses(
        (status = 200, description = "One result for each of the member's legs", body = BatchResponse),
        (status = 400, description = "A leg is invalid; this request sent nothing", body = ApiError),
    )
)]
pub(super) async fn submit_link(
    State(service): State<Arc<Service>>,
    Query(query): Query<SubmitQuery>,
    Extension(record): Extension<Arc<RequestRecord>>,
    request: Request,
) -> Result<Json<BatchResponse>, ApiError> {
    settle_list(service, query, record, request, parse_link).await
}

async fn settle_list(
    service: Arc<Service>,
    query: SubmitQuery,
    record: Arc<RequestRecord>,
    request: Request,
    parse_body: BodyParser,
) -> Result<Json<BatchResponse>, ApiError> {
    let results = settle_request(&service, record, request, parse_body, query.wait).await?;
    let results = results
        .iter()
        .map(|(id, result)| ResultView::new(&service.client, *id, result, query.receipt));
    Ok(Json(BatchResponse { results: results.collect() }))
}

/// Get the final outcome of one of the member's ids, without paying
///
/// An id without an outcome is certified as `expired`, so that no transfer can settle under it. A queued transfer is cancelled.
#[utoipa::path(
    post, path = "/v1/transfers/{id}/resolve", tag = "submit",
    params(("id" = String, Path, description = "A UUID or reference"), ResolveQuery),
    responses(
        (status = 200, description = "The final outcome, settled or not", body = ResultView),
        (status = 202, description = "Still reserved; send it again", body = ResultView),
        (status = 409, description = "An `Error` if the id may be a message's other reference, or the `SubmissionResult` `conflict` if it is a key or a duplicate", body = Object),
        (status = 429, description = "Overloaded; this request sent nothing", body = ApiError),
        (status = 504, description = "Outcome unknown; send it again", body = ResultView),
    )
)]
pub(super) async fn resolve_transfer(
    State(service): State<Arc<Service>>,
    Path(id): Path<String>,
    Query(query): Query<ResolveQuery>,
) -> Result<(StatusCode, Json<ResultView>), ApiError> {
    let (id, permit) = (parse_path_id(&id)?, service.admission.reserve_one_transfer()?);
    let submission = service.settler.begin_submission();
    let resolution = async move { resolve_id(&submission, id, query.transfer_id).await };
    let mut result = run_uncancelable(permit, resolution).await.map_err(|error| {
        if let ResolveError::NeedsApprovals(_) = error {
            return ApiError::from_invalid_request(error.to_string());
        }
        let fix = "POST a message to /v1/iso20022/resolve, or resolve a transfer id with ?transfer_id=true";
        ApiError::new(StatusCode::CONFLICT, "ambiguous_id", format!("{error}; {fix}"))
    })?;
    if let (TransferResult::Certified(entry), true) = (&mut result, query.receipt) {
        *entry = add_opening(&service, entry, Instant::now() + service.read_timeout).await;
    }
    let status = match result {
        TransferResult::Certified(_) => StatusCode::OK,
        TransferResult::Open(_) => StatusCode::ACCEPTED,
        TransferResult::Conflict(_) | TransferResult::Unverified(_) => StatusCode::CONFLICT,
        TransferResult::NoCreditorKey | TransferResult::Unknown => StatusCode::GATEWAY_TIMEOUT,
    };
    Ok((status, Json(ResultView::new(&service.client, id, &result, query.receipt))))
}

/// Checks a JSON body as payments by the debtor.
type BodyParser = fn(Routing, AccountId, &[u8]) -> Result<TransferList, RequestError>;

/// Returns the id and the result of each transfer of `request`. Without a recent configuration
/// nothing is sent, and the results are unknown: an earlier request may have settled them.
async fn settle_request(
    service: &Arc<Service>,
    record: Arc<RequestRecord>,
    request: Request,
    parse_body: BodyParser,
    wait: Option<bool>,
) -> Result<Vec<(TransferId, TransferResult)>, ApiError> {
    let (body, permit) = service.admission.read_payments(request).await?;
    let (service, member) = (Arc::clone(service), service.client.get_member());
    let (bytes, owner) = (body.clone(), Arc::clone(&service));
    let check = move |configuration: &Configuration| {
        run_cpu_job(bytes.len(), || {
            parse_body(get_routing(&owner.client, configuration), member, &bytes)
        })
    };
    let configuration = service.get_configuration();
    let checked = match check(&configuration) {
        Err(RequestError { message, unresolved_ids: None }) => {
            return Err(ApiError::from_invalid_request(message));
        }
        checked => checked,
    };
    let transfers = checked.as_ref().map_or(&[][..], TransferList::get_transfers);
    let permits =
        service.admission.reserve_transfers(transfers.iter().map(|x| &x.payload), permit)?;
    let transfer_count = transfers.len();
    if checked.is_ok() && transfer_count == 0 {
        return Ok(Vec::new());
    }
    let settlement = run_uncancelable(permits, async move {
        let terms = Terms { wait, ..Terms::default() };
        let submission = service.settler.begin_submission().with_terms(terms);
        let submission = submission.with_refusal(transfer_count == 1);
        let checked = submission.confirm_check((configuration, checked), check, Result::is_err);
        let results = match checked.await {
            Ok(transfers) => {
                let ids =
                    Vec::from_iter(transfers.get_transfers().iter().map(|transfer| transfer.id));
                let results =
                    Vec::from_iter(ids.into_iter().zip(submission.settle_list(transfers).await));
                match results
                    .iter()
                    .any(|(_, result)| matches!(result, TransferResult::Conflict(_)))
                {
                    true => Box::pin(compare_conflicts(&submission, &body, results)).await,
                    false => results,
                }
            }
            Err(RequestError { unresolved_ids: Some(ids), .. })
                if submission.is_aborted() && !ids.is_empty() =>
            {
                ids.into_iter().map(|id| (id, TransferResult::Unknown)).collect()
            }
            Err(error) if submission.is_aborted() => {
                return Err(ApiError::from_unavailable(format!(
                    "without a recent configuration: {}",
                    error.message
                )));
            }
            Err(error) => Box::pin(find_refused_results(&submission, &body))
                .await
                .ok_or_else(|| ApiError::from_invalid_request(error.message))?,
        };
        service.admission.check_refusal(&submission)?;
        let first_id = results.first().map(|(id, _)| id.to_string());
        let statuses = results.iter().map(|(_, item)| (get_status(item), is_already_settled(item)));
        record.record_statuses(first_id.unwrap_or_default(), statuses);
        Ok(results)
    });
    settlement.await
}

/// Returns the id and the result of each transfer of the refused `body`, if earlier requests have sent all.
async fn find_refused_results(
    submission: &Submission,
    body: &[u8],
) -> Option<Vec<(TransferId, TransferResult)>> {
    let (configuration, member) = (submission.get_configuration(), submission.get_member());
    let Some(transfers) = run_cpu_job(body.len(), || parse_retries(&configuration, member, body))
    else {
        return find_earlier_link(submission, body).await;
    };
    let results = find_earlier_results(submission, &transfers).await?;
    Some(transfers.iter().map(|forms| forms[0].id).zip(results).collect())
}

/// Replaces each conflict among the `results` of `body` that is only its own entry from another directory.
async fn compare_conflicts(
    submission: &Submission,
    body: &[u8],
    results: Vec<(TransferId, TransferResult)>,
) -> Vec<(TransferId, TransferResult)> {
    let (configuration, member) = (submission.get_configuration(), submission.get_member());
    let Some(transfers) = run_cpu_job(body.len(), || parse_retries(&configuration, member, body))
    else {
        return find_earlier_link(submission, body).await.unwrap_or(results);
    };
    let comparisons = results.into_iter().zip(transfers).map(|((id, result), forms)| async move {
        (id, compare_other_forms(submission, result, || forms).await)
    });
    futures_util::future::join_all(Vec::from_iter(comparisons)).await
}
