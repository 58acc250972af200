//! Funding: a member's request, and the operator's order with the other operators' approvals.
//!
//! A connector keeps no state, so a proposal travels in the response to the next operator's connector.

use std::{sync::Arc, time::Duration};

use axum::{
    Json,
    extract::{Request, State},
    http::StatusCode,
};
use pelham_client::TransferResult;
use pelham_iso20022::{Funding, parse_positive_amount};
use pelham_payments::{
    Ledger, OperationResult, PROPOSAL_LIFETIME_MS, Terms, Unavailable, check_timeout,
    finish_approved_action, get_reported_id, submit_funding,
};
use pelham_types::{
    Action, Approval, Configuration, Kind, OPERATOR, ProposedAction, TransferId,
    input::{Notation, parse_transfer_id},
};
use serde::Deserialize;
use utoipa::ToSchema;

use super::{
    Service,
    error::ApiError,
    extract::{MemberName, parse_json},
    submit::select_status_code,
    uncancelable::run_uncancelable,
    views::ResultView,
};

/// How far the proposer's clock may be ahead of an approver's.
const MAX_CLOCK_SKEW_MS: u64 = 600_000;

/// The operator's order, or a member's request, to change a balance.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields, expecting = "an object with id, direction, amount and currency")]
struct FundingRequest {
    /// The reference of the deposit or withdrawal, or a UUID. Use the same one for every retry.
    id: String,
    direction: FundingDirection,
    /// Major units as a decimal string, above zero.
    #[schema(example = "5000000.00")]
    amount: String,
    #[schema(example = "EUR")]
    currency: String,
    /// Only for the operator: a BIC, a clearing id or a member index.
    #[schema(value_type = Option<String>)]
    member: Option<MemberName>,
    /// Only for a member: the time for the operator's answer. The default is an hour.
    timeout_ms: Option<u32>,
}

#[derive(Clone, Copy, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum FundingDirection {
    Fund = 1,
    Defund = -1,
}

/// Fund or defund a member as the operator, or ask the operator for that as a member
#[utoipa::path(
    post, path = "/v1/funding", tag = "submit", request_body = FundingRequest,
    responses(
        (status = 200, description = "Settled, now or earlier", body = ResultView),
        (status = 202, description = "`reserved` until the operator answers, or `needs_approval`", body = ResultView),
        (status = 409, description = "The id belongs to another transfer", body = ResultView),
        (status = 422, description = "Rejected, for good", body = ResultView),
        (status = 503, description = "No validator answered; this request sent nothing", body = ApiError),
        (status = 504, description = "Outcome unknown; send it again", body = ResultView),
    )
)]
pub(super) async fn submit_funding_request(
    State(service): State<Arc<Service>>,
    request: Request,
) -> Result<(StatusCode, Json<ResultView>), ApiError> {
    let (body, permit) = service.admission.read_body(request).await?;
    let request: FundingRequest = parse_json(&body).map_err(ApiError::from_invalid_request)?;
    let parse_funding = |configuration: &Configuration| {
        request.parse_funding(&service, configuration).map_err(ApiError::from_invalid_request)
    };
    let (id, funding) = service.check_configuration(parse_funding).await?;
    let terms = Terms { timeout_ms: request.timeout_ms, ..Terms::default() };
    let submission = service.settler.begin_submission().with_terms(terms);
    let funding =
        async move { submit_funding(&submission, &request.id, funding, Default::default()).await };
    build_response(&service, id, run_uncancelable(permit, funding).await).await
}

/// Approve another operator's `proposal` of funding or of an answer, and submit it if that suffices
#[utoipa::path(
    post, path = "/v1/approvals", tag = "submit", request_body = Object,
    responses(
        (status = 200, description = "Settled, now or earlier", body = ResultView),
        (status = 202, description = "`needs_approval`, with the proposal for the next operator", body = ResultView),
        (status = 409, description = "The id belongs to another transfer", body = ResultView),
        (status = 422, description = "Rejected, for good", body = ResultView),
        (status = 503, description = "No validator answered; this request sent nothing", body = ApiError),
        (status = 504, description = "Outcome unknown; send it again", body = ResultView),
    )
)]
pub(super) async fn approve_proposal(
    State(service): State<Arc<Service>>,
    request: Request,
) -> Result<(StatusCode, Json<ResultView>), ApiError> {
    let (body, permit) = service.admission.read_body(request).await?;
    let mut proposal: ProposedAction = parse_json(&body).map_err(ApiError::from_invalid_request)?;
    let (client, instruction) = (&service.client, proposal.to_instruction());
    match (&proposal.action, instruction.kind) {
        _ if client.get_member() != OPERATOR => return Err(refuse("only an operator approves")),
        (Action::Fund { .. }, _)
        | (Action::Answer(_), Kind::Accept { .. } | Kind::Reject { .. }) => {}
        _ => {
            return Err(refuse(
                "the connector approves only funding and answers; use `pelham approve`",
            ));
        }
    }
    let configuration = client.fetch_recent_configuration(Duration::ZERO).await?;
    let approval_count = proposal.approvals.len();
    proposal.retain_valid_approvals(&client.get_network().id, &configuration);
    let max_expiry_ms =
        client.read_network_time_ms().await? + PROPOSAL_LIFETIME_MS + MAX_CLOCK_SKEW_MS;
    if proposal.approvals.len() < approval_count {
        let cause = "an approval is not a current operator key's signature on this content, or \
                     precedes a time reset";
        return report_outcome_or_refuse(&service, &proposal, cause).await;
    }
    if proposal.expires_at_ms > max_expiry_ms {
        let cause = "the proposal is valid for more than an hour; use `pelham approve`";
        return report_outcome_or_refuse(&service, &proposal, cause).await;
    }
    sign_proposal(&service, &configuration, &mut proposal).await?;
    if proposal.approvals.len() < configuration.operator_threshold.into() {
        return Ok((StatusCode::ACCEPTED, Json(ResultView::from_proposal(proposal))));
    }
    let (id, settler, client) =
        (get_reported_id(&proposal), service.settler.clone(), client.clone());
    let approval = async move {
        let result = client.submit_action(&proposal).await;
        finish_approved_action(&settler.begin_submission(), &proposal, result).await
    };
    build_response(&service, id, run_uncancelable(permit, approval).await).await
}

/// Refuses `proposal` for `cause`, unless its id has an entry. A time reset or a change of the operator
/// keys may have followed its submission.
async fn report_outcome_or_refuse(
    service: &Service,
    proposal: &ProposedAction,
    cause: &str,
) -> Result<(StatusCode, Json<ResultView>), ApiError> {
    let submission = service.settler.begin_submission();
    let result = match submission.find_entry(OPERATOR, proposal.to_instruction().id, 0).await {
        Ok(None) => return Err(refuse(cause)),
        Ok(Some(entry)) if proposal.matches_instruction(&entry.get_entry().instruction) => {
            TransferResult::Certified(entry)
        }
        Ok(Some(entry)) => TransferResult::Conflict(entry),
        Err(Unavailable) => TransferResult::Unknown,
    };
    let result = finish_approved_action(&submission, proposal, result).await;
    build_response(service, get_reported_id(proposal), result).await
}

/// Approves a new `proposal` under the newest configuration, which has the height of the last time reset.
pub(super) async fn add_approval(
    service: &Service,
    proposal: &mut ProposedAction,
) -> Result<(), ApiError> {
    let configuration = service.client.fetch_recent_configuration(Duration::ZERO).await?;
    sign_proposal(service, &configuration, proposal).await
}

async fn sign_proposal(
    service: &Service,
    configuration: &Configuration,
    proposal: &mut ProposedAction,
) -> Result<(), ApiError> {
    let (signer, network) = (service.client.get_signer(), service.client.get_network());
    let signature = signer.sign_digest(&proposal.compute_digest(&network.id, configuration)).await;
    let signature = signature.map_err(|error| ApiError::from_unavailable(error.to_string()))?;
    proposal.insert_approval(Approval { key: signer.get_public_key(), signature });
    Ok(())
}

/// A proposal gets this operator's approval.
pub(super) async fn build_response(
    service: &Service,
    id: TransferId,
    result: OperationResult,
) -> Result<(StatusCode, Json<ResultView>), ApiError> {
    match result {
        OperationResult::Outcome(result) => {
            let view = ResultView::new(&service.client, id, &result, false);
            Ok((select_status_code(&result), Json(view)))
        }
        OperationResult::Proposal(mut proposal) => {
            add_approval(service, &mut proposal).await?;
            Ok((StatusCode::ACCEPTED, Json(ResultView::from_proposal(*proposal))))
        }
        OperationResult::NotFound(cause) | OperationResult::Refusal(cause) => Err(refuse(&cause)),
    }
}

fn refuse(message: &str) -> ApiError {
    ApiError::from_invalid_request(message)
}

impl FundingRequest {
    fn parse_funding(
        &self,
        service: &Service,
        configuration: &Configuration,
    ) -> Result<(TransferId, Funding), String> {
        let member = match (service.client.get_member(), &self.member, self.timeout_ms) {
            (OPERATOR, Some(name), None) => name.find_member(configuration, "member")?,
            (OPERATOR, ..) => {
                return Err("the operator's order has a member, and no timeout_ms".into());
            }
            (member, None, timeout_ms) => check_timeout(timeout_ms).map(|()| member)?,
            _ => return Err("a member asks only for its own account; omit member".into()),
        };
        let (currency, amount) =
            parse_positive_amount(configuration, &self.currency, &self.amount, Notation::Plain)
                .map_err(|rejection| rejection.detail)?;
        let id = parse_transfer_id(&self.id).map_err(|error| error.to_string())?;
        Ok((id, Funding { member, currency, amount: self.direction as i64 * amount }))
    }
}
