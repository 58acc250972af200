//! The routes that end reserved and queued payments.

use std::sync::Arc;

use axum::{
    Json,
    extract::{Request, State},
    http::StatusCode,
};
use futures_util::future::join_all;
use pelham_client::{CertifiedEntry, TransferResult};
use pelham_payments::{
    Answer, OperationResult,
    open_payments::{cancel_payment, find_payment},
};
use pelham_types::{Configuration, Outcome, ReasonCode, TransferId, input::parse_transfer_id};
use serde::Deserialize;
use utoipa::ToSchema;

use super::{
    Service,
    error::ApiError,
    extract::{MemberName, Path, parse_json, parse_path_id},
    funding::build_response,
    submit::BatchResponse,
    uncancelable::run_uncancelable,
    views::ResultView,
};

const MAX_ANSWER_COUNT: usize = 10_000;

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields, expecting = "an object with a list of answers")]
struct AnswersRequest {
    /// Up to 10,000.
    answers: Vec<AnswerRequest>,
}

/// The creditor's answer to one `reserved` payment.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields, expecting = "an object with debtor, id and answer")]
struct AnswerRequest {
    /// A BIC, a clearing id or a member index.
    #[schema(value_type = String, example = "BKAAZZ00")]
    debtor: MemberName,
    /// The payment's `id` in the stream, or the reference from which that is derived.
    id: String,
    answer: Decision,
    /// The ISO 20022 code of a rejection.
    #[schema(value_type = Option<String>, example = "AC04")]
    reason: Option<ReasonCode>,
}

#[derive(Clone, Copy, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum Decision {
    Accept,
    Reject,
}

/// Accept or reject reserved payments, and wait for their final outcomes
///
/// The first answer to a payment counts, so a repeat is safe. Each result is the payment's own outcome.
#[utoipa::path(
    post, path = "/v1/answers", tag = "submit", request_body = AnswersRequest,
    responses(
        (status = 200, description = "Check each result's outcome", body = BatchResponse),
        (status = 429, description = "Overloaded; this request sent nothing", body = ApiError),
    )
)]
pub(super) async fn submit_answers(
    State(service): State<Arc<Service>>,
    request: Request,
) -> Result<Json<BatchResponse>, ApiError> {
    let (body, permit) = service.admission.read_body(request).await?;
    let request: AnswersRequest = parse_json(&body).map_err(ApiError::from_invalid_request)?;
    let parse_answers = |configuration: &Configuration| {
        request.parse_answers(configuration).map_err(ApiError::from_invalid_request)
    };
    let answers = service.check_configuration(parse_answers).await?;
    let permits = (permit, service.admission.reserve_answers(answers.len())?);
    let ids = Vec::from_iter(answers.iter().map(|answer| answer.id));
    let submission = service.settler.begin_submission();
    let results =
        async move { pelham_payments::submit_answers(&submission, &answers, false).await };
    let results = ids.into_iter().zip(run_uncancelable(permits, results).await);
    let views = results.map(|(id, result)| render_answer(&service, id, result));
    Ok(Json(BatchResponse { results: join_all(Vec::from_iter(views)).await }))
}

async fn render_answer(service: &Service, id: TransferId, result: OperationResult) -> ResultView {
    if let OperationResult::NotFound(cause) | OperationResult::Refusal(cause) = result {
        return ResultView::without_entry(id, "not_found", cause);
    }
    match build_response(service, id, result).await {
        Ok((_, Json(view))) => view,
        Err(_) => ResultView::new(&service.client, id, &TransferResult::Unknown, false),
    }
}

/// Take one of the member's payments out of the queue
///
/// The result is the payment's outcome, so a repeat is safe. A reserved payment cannot be cancelled.
#[utoipa::path(
    post, path = "/v1/transfers/{id}/cancel", tag = "submit",
    params(("id" = String, Path, description = "A UUID or reference")),
    responses(
        (status = 200, description = "Cancelled, now or earlier", body = ResultView),
        (status = 404, description = "No outcome so far; resolve the id to stop it", body = ApiError),
        (status = 409, description = "The payment is not queued, and has this outcome", body = ResultView),
        (status = 429, description = "Overloaded; this request sent nothing", body = ApiError),
        (status = 504, description = "Outcome unknown; send it again", body = ResultView),
    )
)]
pub(super) async fn cancel_transfer(
    State(service): State<Arc<Service>>,
    Path(id): Path<String>,
) -> Result<(StatusCode, Json<ResultView>), ApiError> {
    let (id, permit) = (parse_path_id(&id)?, service.admission.reserve_one_transfer()?);
    let (submission, member) = (service.settler.begin_submission(), service.client.get_member());
    let cancellation = async move {
        match find_payment(&submission, member, id).await {
            Ok(first) => Some(cancel_payment(&submission, first?).await),
            Err(_) => Some(TransferResult::Unknown),
        }
    };
    let result = run_uncancelable(permit, cancellation).await.ok_or_else(|| {
        let message = format!("{id} is no certified payment; resolving the id stops one in flight");
        ApiError::from_absence(message)
    })?;
    let status = match result.get_entry().map(CertifiedEntry::get_outcome) {
        Some(Outcome::Cancelled) => StatusCode::OK,
        Some(_) => StatusCode::CONFLICT,
        None => StatusCode::GATEWAY_TIMEOUT,
    };
    Ok((status, Json(ResultView::new(&service.client, id, &result, false))))
}

impl AnswersRequest {
    fn parse_answers(&self, configuration: &Configuration) -> Result<Vec<Answer>, String> {
        let count = self.answers.len();
        if count > MAX_ANSWER_COUNT {
            return Err(format!(
                "the request has {count} answers; the limit is {MAX_ANSWER_COUNT}"
            ));
        }
        let parse_answer = |(index, request): (usize, &AnswerRequest)| {
            request
                .parse_answer(configuration)
                .map_err(|error| format!("answers[{index}]: {error}"))
        };
        self.answers.iter().enumerate().map(parse_answer).collect()
    }
}

impl AnswerRequest {
    fn parse_answer(&self, configuration: &Configuration) -> Result<Answer, String> {
        match (self.answer, self.reason) {
            (Decision::Accept, Some(_)) => return Err("an acceptance has no reason".into()),
            (Decision::Reject, None) => {
                return Err("a rejection needs a reason, such as AC04".into());
            }
            _ => {}
        }
        let id = parse_transfer_id(&self.id).map_err(|error| error.to_string())?;
        let debtor = self.debtor.find_member(configuration, "debtor")?;
        Ok(Answer { debtor, id, reason_code: self.reason })
    }
}
