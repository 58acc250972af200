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
    Submission,
    open_payments::{
        answer_payment, awaits_answer_of, build_answer_action, cancel_payment, find_payment,
    },
};
use pelham_types::{
    AccountId, Configuration, Outcome, ReasonCode, TransferId, input::parse_transfer_id,
};
use serde::Deserialize;
use utoipa::ToSchema;

use super::{
    Service,
    error::ApiError,
    extract::{MemberName, Path, parse_json, parse_path_id},
    funding::{needs_approvals, propose_action},
    submit::BatchResponse,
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

/// A payment's debtor and id, and the reason for which it is rejected.
type Answer = (AccountId, TransferId, Option<ReasonCode>);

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
    let (body, _permit) = service.admission.read_body(request).await?;
    let request: AnswersRequest = parse_json(&body).map_err(ApiError::from_invalid_request)?;
    let parse_answers = |configuration: &Configuration| {
        request.parse_answers(configuration).map_err(ApiError::from_invalid_request)
    };
    let answers = service.check_configuration(parse_answers).await?;
    let _answer_permit = service.admission.reserve_answers(answers.len())?;
    let submission = service.settler.begin_submission();
    let pending = answers.iter().map(|answer| submit_answer(&service, &submission, *answer));
    let results = join_all(Vec::from_iter(pending)).await;
    Ok(Json(BatchResponse { results }))
}

async fn submit_answer(
    service: &Service,
    submission: &Submission,
    (debtor, id, reason_code): Answer,
) -> ResultView {
    let build_view = |id, result| ResultView::new(&service.client, id, &result, false, false);
    let first = match find_payment(submission, debtor, id).await {
        Ok(Some(first)) => first,
        Ok(None) => {
            let message = format!("member {debtor} has no certified payment {id} to this member");
            return ResultView::without_entry(id, "not_found", message);
        }
        Err(_) => return build_view(id, TransferResult::Unknown),
    };
    let id = first.get_entry().instruction.id;
    if needs_approvals(service) && awaits_answer_of(&first, service.client.get_member()) {
        let (reference, action) = build_answer_action(&first, reason_code);
        let proposal = propose_action(service, reference, action).await;
        return proposal.unwrap_or_else(|_| build_view(id, TransferResult::Unknown));
    }
    build_view(id, answer_payment(submission, first, reason_code).await)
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
    let (id, _permit) = (parse_path_id(&id)?, service.admission.reserve_one_transfer()?);
    let submission = service.settler.begin_submission();
    let result = match find_payment(&submission, service.client.get_member(), id).await {
        Ok(Some(first)) => cancel_payment(&submission, first).await,
        Ok(None) => {
            let message =
                format!("{id} is no certified payment; resolving the id stops one in flight");
            return Err(ApiError::from_absence(message));
        }
        Err(_) => TransferResult::Unknown,
    };
    let status = match result.get_entry().map(CertifiedEntry::get_outcome) {
        Some(Outcome::Cancelled) => StatusCode::OK,
        Some(_) => StatusCode::CONFLICT,
        None => StatusCode::GATEWAY_TIMEOUT,
    };
    Ok((status, Json(ResultView::new(&service.client, id, &result, false, false))))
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
        Ok((self.debtor.find_member(configuration, "debtor")?, id, self.reason))
    }
}
