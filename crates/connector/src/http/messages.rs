//! The routes that take an ISO 20022 message: as XML, or inside JSON for generated clients.

use std::sync::Arc;

use axum::{
    Extension, Json,
    extract::{Request, State},
    http::{StatusCode, header},
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use futures_util::{FutureExt, TryFutureExt, future::ready};
use pelham_iso20022::{
    Rejection, format_ledger_reference,
    pacs002::{Original, Status, StatusReport, TransactionStatus},
};
use pelham_payments::{
    Priority, SettlementMode, Terms, Unavailable,
    message::get_routing,
    message::{MessageLink, PreparedMessage, render_report},
};
use pelham_types::{Configuration, ProposedAction, TransferId};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::{
    Service,
    body::{run_cpu_job, run_xml_job},
    error::ApiError,
    extract::{Query, parse_json},
    funding::add_approval,
    link_request::{LegRequest, build_message_link, build_retry_legs},
    openapi::Binary,
    request_log::RequestRecord,
    scope::Scope,
    uncancelable::run_uncancelable,
};

pub(super) const MESSAGE_PATH: &str = "/v1/iso20022";

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct EmptyQuery {}

#[derive(Default, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct MessageQuery {
    /// Of each credit transfer. By default it follows from `LclInstrm`, `SttlmPrty` and `RjctTm`.
    #[param(inline)]
    mode: Option<SettlementMode>,
    /// Of a queued one. By default it follows from `SttlmPrty`.
    #[param(inline)]
    priority: Option<Priority>,
    /// The time after which a reserved or queued one is rejected.
    timeout_ms: Option<u32>,
    /// Whether to wait for its final status. The default is true if it is reserved, and false if queued.
    wait: Option<bool>,
    /// Whether all transactions settle together or not at all.
    #[serde(default)]
    linked: bool,
}

/// What a route does with a message.
#[derive(Clone, Copy)]
enum Purpose {
    Submit { terms: Terms, is_linked: bool },
    Resolve,
}

/// A message's text, and the legs of its link if it has other debtors.
type MessageBody = (Bytes, Option<Vec<LegRequest>>);

/// An ISO 20022 message.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields, expecting = "an object with xml")]
struct MessageRequest {
    /// The message's text, with its envelope if it has one.
    xml: String,
    /// Links the transactions with other debtors' payments: all legs, as for `POST /v1/links`.
    /// An empty list links nothing.
    legs: Option<Vec<LegRequest>>,
}

/// The answer to a message: its pacs.002, and that report's statuses as fields.
#[derive(Serialize, ToSchema)]
pub(super) struct MessageResult {
    /// `ACSC`, `ACSP`, `ACTC`, `PART`, `PDNG` or `RJCT`. Absent if some are pending and the others rejected.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(example = "ACSC")]
    group_status: Option<&'static str>,
    /// Present if the whole message is rejected. Then `transactions` is empty.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    rejection: Option<RejectionView>,
    /// One result for each transaction, in the message's order.
    transactions: Vec<TransactionResult>,
    /// The pacs.002, or for a camt.050 the camt.025.
    xml: String,
}

#[derive(Serialize, ToSchema)]
struct TransactionResult {
    /// The transfer id.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<uuid::Uuid>)]
    id: Option<TransferId>,
    /// `ACSC`, `RJCT`, `ACSP` while it is reserved or queued, `ACTC` for a delivered notice, or `PDNG`: send the same message again.
    #[schema(example = "ACSC")]
    status: &'static str,
    /// Whether an earlier request settled the transaction, so that this one moved no money.
    already_settled: bool,
    /// `ClrSysRef`: the entry's height and position.
    #[serde(skip_serializing_if = "Option::is_none")]
    ledger_reference: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    rejection: Option<RejectionView>,
    /// With a rejection or a lost key, the outcome of the payment that has this id or reference.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(example = "ORIGINAL-ACSC")]
    original: Option<String>,
    /// If a camt.050 needs several operators: the body for `POST /v1/approvals` at the next one's connector.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Object>)]
    proposal: Option<Box<ProposedAction>>,
}

#[derive(Serialize, ToSchema)]
#[schema(as = Rejection)]
struct RejectionView {
    /// The ISO 20022 reason code.
    #[schema(example = "AM04")]
    reason: String,
    detail: String,
}

/// Submit a payment, an answer, a camt.050 or any message to another bank, and wait for its status
///
/// A generated client should use `POST /v1/messages`, because some generators cannot send XML.
#[utoipa::path(
    post, path = MESSAGE_PATH, operation_id = "submit_message", tag = "submit", params(MessageQuery),
    request_body(content = String, content_type = "application/xml"),
    responses(
        (status = 200, description = "A pacs.002 (camt.025 for a camt.050): ACSC, RJCT, ACSP, PDNG, or ACTC for a delivered notice",
            body = inline(Binary), content_type = "application/xml"),
        (status = 400, description = "A pacs.002 that rejects the whole message",
            body = inline(Binary), content_type = "application/xml"),
    )
)]
pub(super) async fn route_message(
    State(service): State<Arc<Service>>,
    Extension(record): Extension<Arc<RequestRecord>>,
    request: Request,
) -> Result<Response, ApiError> {
    submit_message(service, record, request).await
}

/// Is [`route_message`] without the router.
pub(super) fn submit_message(
    service: Arc<Service>,
    record: Arc<RequestRecord>,
    request: Request,
) -> impl Future<Output = Result<Response, ApiError>> {
    let query = Query::<MessageQuery>::parse(request.uri());
    match query.and_then(|query| query.0.to_purpose()) {
        Ok(purpose) => settle_message(service, record, request, |body| Ok((body, None)), purpose)
            .map_ok(build_xml_response)
            .left_future(),
        Err(error) => ready(Err(error)).right_future(),
    }
}

/// Get the final outcomes of a pacs.008, pacs.009 or pacs.004, without paying
///
/// A transaction without an outcome is certified as expired (AB03), so that no copy of it can settle.
#[utoipa::path(
    post, path = "/v1/iso20022/resolve", tag = "submit",
    request_body(content = String, content_type = "application/xml"),
    responses(
        (status = 200, description = "A pacs.002: ACSC, RJCT or PDNG",
            body = inline(Binary), content_type = "application/xml"),
        (status = 400, description = "A pacs.002 that rejects the whole message",
            body = inline(Binary), content_type = "application/xml"),
    )
)]
pub(super) async fn resolve_message(
    State(service): State<Arc<Service>>,
    Query(_): Query<EmptyQuery>,
    Extension(record): Extension<Arc<RequestRecord>>,
    request: Request,
) -> Result<Response, ApiError> {
    let report =
        settle_message(service, record, request, |body| Ok((body, None)), Purpose::Resolve);
    report.await.map(build_xml_response)
}

/// Submit an ISO 20022 message inside JSON and wait for its statuses
///
/// The JSON form of `POST /v1/iso20022`, with the same ids and outcomes.
#[utoipa::path(
    post, path = "/v1/messages", tag = "submit", params(MessageQuery), request_body = MessageRequest,
    responses((status = 200, description = "Check each status", body = MessageResult))
)]
pub(super) async fn submit_json_message(
    State(service): State<Arc<Service>>,
    Query(query): Query<MessageQuery>,
    Extension(record): Extension<Arc<RequestRecord>>,
    request: Request,
) -> Result<Json<MessageResult>, ApiError> {
    let report = settle_message(service, record, request, extract_xml, query.to_purpose()?);
    Ok(Json(MessageResult::from(&report.await?)))
}

/// Get the final outcomes of an ISO 20022 message inside JSON, without paying
///
/// The JSON form of `POST /v1/iso20022/resolve`.
#[utoipa::path(
    post, path = "/v1/messages/resolve", tag = "submit", request_body = MessageRequest,
    responses((status = 200, description = "Check each status", body = MessageResult))
)]
pub(super) async fn resolve_json_message(
    State(service): State<Arc<Service>>,
    Query(_): Query<EmptyQuery>,
    Extension(record): Extension<Arc<RequestRecord>>,
    request: Request,
) -> Result<Json<MessageResult>, ApiError> {
    let report = settle_message(service, record, request, extract_xml, Purpose::Resolve);
    Ok(Json(MessageResult::from(&report.await?)))
}

fn extract_xml(body: Bytes) -> Result<MessageBody, String> {
    let MessageRequest { xml, legs } = parse_json(&body)?;
    Ok((xml.into(), legs.filter(|legs| !legs.is_empty())))
}

fn render_document(report: &StatusReport) -> Vec<u8> {
    // A status takes about as long as 64 bytes of a message.
    run_xml_job(64 * report.statuses.as_ref().map_or(0, Vec::len), || render_report(report))
}

fn build_xml_response(report: StatusReport) -> Response {
    let status = if report.statuses.is_ok() { StatusCode::OK } else { StatusCode::BAD_REQUEST };
    (status, [(header::CONTENT_TYPE, "application/xml")], render_document(&report)).into_response()
}

async fn settle_message(
    service: Arc<Service>,
    record: Arc<RequestRecord>,
    request: Request,
    extract_message: fn(Bytes) -> Result<MessageBody, String>,
    purpose: Purpose,
) -> Result<StatusReport, ApiError> {
    let (body, permit, mut start_permit) = service.admission.read_message(request).await?;
    let (body, legs) = run_cpu_job(body.len(), || extract_message(body))
        .map_err(ApiError::from_invalid_request)?;
    let link = match purpose {
        Purpose::Submit { terms, is_linked } if is_linked || legs.is_some() => {
            start_permit = None;
            Box::pin(resolve_link(&service, terms, (&body, legs))).await?
        }
        _ => None,
    };
    let (member, bytes, owner) = (service.client.get_member(), body.clone(), Arc::clone(&service));
    let prepare = move |configuration: &Configuration| {
        let routing = get_routing(&owner.client, configuration);
        let mut message =
            run_xml_job(bytes.len(), || PreparedMessage::new(routing, member, &bytes));
        if let Purpose::Submit { terms, .. } = purpose {
            message.select_mode(terms.mode);
        }
        match (purpose, &link) {
            (Purpose::Resolve, _) => message.expire_transactions(),
            (_, Some(link)) => message.link_transactions(link.clone()),
            (_, None) => {}
        }
        message
    };
    let configuration = service.get_configuration();
    let mut message = prepare(&configuration);
    drop(start_permit);
    service.admission.check_exemption(&body, message.count_answers())?;
    let permits = (
        service.admission.reserve_transfers(message.iter_payloads(), permit)?,
        service.admission.reserve_answers(message.count_answers())?,
    );
    let settlement = async move {
        let submission = match purpose {
            Purpose::Submit { terms, .. } => service.settler.begin_submission().with_terms(terms),
            Purpose::Resolve => service.settler.begin_submission(),
        };
        let submission = submission.with_refusal(message.is_single_payment());
        submission.confirm_message((configuration, &mut message), &body, prepare).await;
        if !record.has_scope(Scope::Read)
            && Box::pin(message.selects_only_by_location(&submission)).await
        {
            let detail = "naming a payment only by its ClrSysRef needs the scope read; state its \
                          OrgnlUETR, OrgnlTxId or OrgnlEndToEndId too";
            return Err(ApiError::new(StatusCode::FORBIDDEN, "forbidden", detail));
        }
        let mut report = submission.settle_message(&message).await;
        service.admission.check_refusal(&submission)?;
        if !record.has_scope(Scope::Read) {
            message.hide_selection_failures(&mut report);
        }
        if let Ok([TransactionStatus { proposal: Some(proposal), .. }]) =
            report.statuses.as_deref_mut()
        {
            Box::pin(add_approval(&service, proposal)).await?;
        }
        let submitted = report.statuses.iter().flatten().filter(|item| item.inquiry.is_none());
        let statuses = submitted.map(|item| (item.status.clone(), item.is_already_settled()));
        let refusal =
            report.statuses.as_ref().err().map(|item| (Status::Rejected(item.clone()), false));
        record.record_statuses(
            report.original_id.clone().unwrap_or_default(),
            statuses.chain(refusal),
        );
        Ok(report)
    };
    run_uncancelable(permits, settlement).await
}

/// Returns `None` if the directory refuses `legs`, and the transactions of `message` are already certified as those legs.
async fn resolve_link(
    service: &Service,
    terms: Terms,
    (message, legs): (&Bytes, Option<Vec<LegRequest>>),
) -> Result<Option<MessageLink>, ApiError> {
    if terms.mode.is_some() || terms.priority.is_some() {
        return Err(ApiError::from_invalid_request("a link has no mode and no priority"));
    }
    let Some(legs) = legs else { return Ok(Some(MessageLink::Transactions)) };
    let member = service.client.get_member();
    let parse = |configuration: &Configuration| {
        build_message_link(get_routing(&service.client, configuration), member, &legs, None)
    };
    service.client.read_network_time_ms().await?;
    let check = |configuration: &Configuration| {
        parse(configuration).map_err(|error| ApiError::from_invalid_request(error.message))
    };
    let refusal = match service.check_configuration(check).await {
        Ok(link) => return Ok(Some(link)),
        Err(refusal) => refusal,
    };
    let configuration = service.get_configuration();
    if !parse(&configuration).is_err_and(|error| error.unresolved_ids.is_some()) {
        return Err(refusal);
    }
    let Some(legs) = build_retry_legs(&configuration, member, &legs, None, &Default::default())
    else {
        return Err(refusal);
    };
    let routing = get_routing(&service.client, &configuration);
    let message = run_xml_job(message.len(), || PreparedMessage::new(routing, member, message));
    match message.has_certified_legs(&service.settler.begin_submission(), &legs).await {
        Ok(true) => Ok(None),
        Ok(false) => Err(refusal),
        Err(Unavailable) => Err(ApiError::from_unavailable(
            "the directory refuses the legs, and their earlier outcomes cannot be read",
        )),
    }
}

impl MessageQuery {
    fn to_purpose(&self) -> Result<Purpose, ApiError> {
        let Self { mode, priority, timeout_ms, wait, linked: is_linked } = *self;
        let terms = Terms { mode, priority, timeout_ms, wait }.check_options(true);
        Ok(Purpose::Submit { terms: terms.map_err(ApiError::from_invalid_request)?, is_linked })
    }
}

impl From<&StatusReport> for MessageResult {
    fn from(report: &StatusReport) -> Self {
        Self {
            group_status: report.get_group_code(),
            rejection: report.statuses.as_ref().err().map(RejectionView::from),
            transactions: report.statuses.iter().flatten().map(TransactionResult::from).collect(),
            xml: String::from_utf8_lossy(&render_document(report)).into(),
        }
    }
}

impl From<&TransactionStatus> for TransactionResult {
    fn from(transaction: &TransactionStatus) -> Self {
        let rejection = match &transaction.status {
            Status::Rejected(rejection) => Some(rejection.into()),
            _ => None,
        };
        Self {
            id: transaction.transfer_id,
            status: transaction.status.get_code(),
            already_settled: transaction.is_already_settled(),
            ledger_reference: transaction.status.get_location().map(format_ledger_reference),
            rejection,
            original: transaction.original.as_ref().map(Original::format_code),
            proposal: transaction.proposal.clone(),
        }
    }
}

impl From<&Rejection> for RejectionView {
    fn from(rejection: &Rejection) -> Self {
        Self { reason: rejection.reason.get_code().into(), detail: rejection.detail.clone() }
    }
}
