//! The routes that read certified state.

use std::{collections::BTreeMap, slice, sync::Arc, time::Duration};

use axum::{Json, extract::State, http::StatusCode};
use bytes::Bytes;
use pelham_client::{CertifiedEntry, Lookup, ReadError, ReadOptions};
use pelham_iso20022::{derive_return_id, format_time};
use pelham_payments::{
    PayloadError, UNSEARCHABLE_REFERENCES, check_content, lookup_reference,
    settlement::describe_record,
};
use pelham_types::{
    AccountId, Configuration, Digest, Header, HeaderProof, OPERATOR, Receipt, Role,
    input::{MemberError, parse_member},
};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout_at};
use utoipa::{IntoParams, ToSchema};

use super::{
    Service,
    error::ApiError,
    extract::{MemberName, Path, Query, parse_path_id},
    openapi::Binary,
    response::ResponsePermit,
    views::TransferView,
};

/// The time without a new certified block after which the ledger counts as halted.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct LookupQuery {
    /// The paying member, or `operator`. The default is the connector's member.
    #[param(value_type = Option<String>)]
    debtor: Option<MemberName>,
    /// States that `id` is the `RtrId` of a return.
    #[serde(default)]
    return_id: bool,
    /// Selects the `reserved` or `queued` entry of a payment that has ended. Its receipt proves the payload.
    #[serde(default)]
    first_entry: bool,
    /// Returns even a payload that contradicts its entry, as evidence. Never book from it.
    #[serde(default)]
    unchecked: bool,
    /// Answer from this certified height or a later one.
    #[serde(default)]
    min_height: u64,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct BalancesQuery {
    /// The default is the connector's member.
    #[param(value_type = Option<String>)]
    member: Option<MemberName>,
    /// The block after which the balances held. The default is the latest certified one.
    #[param(minimum = 1)]
    height: Option<u64>,
    /// Answer from this certified height or a later one.
    #[serde(default)]
    min_height: u64,
}

/// A certified block's height and time.
#[derive(Serialize, ToSchema)]
pub(super) struct BlockTime {
    height: u64,
    #[schema(format = DateTime)]
    time: String,
}

/// One member's certified balances.
#[derive(Serialize, ToSchema)]
pub(super) struct Balances {
    member: u16,
    #[serde(flatten)]
    block: BlockTime,
    /// Decimal strings by currency code.
    #[schema(example = json!({"EUR": "1250.50", "JPY": "0"}))]
    balances: BTreeMap<String, String>,
}

/// A certified block.
#[derive(Serialize, ToSchema)]
pub(super) struct Block {
    #[serde(flatten)]
    block: BlockTime,
    /// The header and its certificate, as in a receipt.
    #[schema(value_type = Object)]
    proof: HeaderProof,
    /// All members' transfers, by position.
    transfers: Vec<TransferView>,
}

/// The members and currencies.
#[derive(Serialize, ToSchema)]
pub(super) struct NetworkInfo {
    name: String,
    #[schema(value_type = String)]
    network_id: Digest,
    /// The index of the connector's member.
    member: u16,
    /// The number of decimal digits by currency code.
    currencies: BTreeMap<String, u8>,
    members: Vec<MemberInfo>,
}

#[derive(Serialize, ToSchema)]
struct MemberInfo {
    index: u16,
    name: String,
    bic: Option<String>,
    clearing_id: Option<String>,
    /// `active`, `suspended`, `debits_suspended`, `credits_suspended` or `removed`.
    status: &'static str,
}

impl From<&Header> for BlockTime {
    fn from(header: &Header) -> Self {
        Self { height: header.height, time: format_time(header.time_ms) }
    }
}

/// Look up a transfer
#[utoipa::path(
    get, path = "/v1/transfers/{id}", tag = "read",
    params(("id" = String, Path, description = "A UUID or reference"), LookupQuery),
    responses(
        (status = 200, description = "The certified outcome", body = TransferView),
        (status = 404, description = "No outcome so far; it may still settle", body = ApiError),
        (status = 503, description = "No validator answered", body = ApiError),
    )
)]
pub(super) async fn get_transfer(
    State(service): State<Arc<Service>>,
    Path(id): Path<String>,
    Query(query): Query<LookupQuery>,
) -> Result<Json<TransferView>, ApiError> {
    let entry = service.limit_read(find_entry(&service, &id, &query)).await?;
    let configuration = prove_configuration(&service, entry.get_header().height).await?;
    Ok(Json(TransferView::new(&configuration, &entry)))
}

async fn prove_configuration(
    service: &Service,
    height: u64,
) -> Result<Arc<Configuration>, ApiError> {
    let read = service.client.prove_configuration(height, ReadOptions::default());
    service.limit_read(async { Ok(read.await?) }).await
}

/// Get a transfer's receipt, which verifies offline
#[utoipa::path(
    get, path = "/v1/transfers/{id}/receipt", tag = "read",
    params(("id" = String, Path, description = "A UUID or reference"), LookupQuery),
    responses(
        (status = 200, description = "The receipt", body = Object),
        (status = 404, description = "No outcome so far; it may still settle", body = ApiError),
        (status = 503, description = "No validator answered", body = ApiError),
    )
)]
pub(super) async fn get_receipt(
    State(service): State<Arc<Service>>,
    Path(id): Path<String>,
    Query(query): Query<LookupQuery>,
) -> Result<Json<Receipt>, ApiError> {
    let deadline = Instant::now() + service.read_timeout;
    let entry = service.limit_read(find_entry(&service, &id, &query)).await?;
    Ok(Json(add_opening(&service, &entry, deadline).await.to_receipt()))
}

/// Returns `entry` with the opening of its payload, if that can be read before `deadline`. The proof of
/// the outcome does not depend on the payload's availability.
pub(super) async fn add_opening(
    service: &Service,
    entry: &CertifiedEntry,
    deadline: Instant,
) -> CertifiedEntry {
    let read = timeout_at(deadline, service.client.add_opening(entry, ReadOptions::default()));
    read.await.ok().and_then(Result::ok).unwrap_or_else(|| entry.clone())
}

/// Get a transfer's payload, byte for byte
#[utoipa::path(
    get, path = "/v1/transfers/{id}/payload", tag = "read",
    params(("id" = String, Path, description = "A UUID or reference"), LookupQuery),
    responses(
        (status = 200, description = "The payload", body = inline(Binary),
            content_type = "application/octet-stream"),
        (status = 403, description = "The member is neither debtor nor creditor", body = ApiError),
        (status = 404, description = "No outcome so far; it may still settle", body = ApiError),
        (status = 410, description = "`bad_encoding`, `missing_key` or `contradicts_entry`", body = ApiError),
        (status = 503, description = "No validator answered", body = ApiError),
    )
)]
pub(super) async fn get_payload(
    State(service): State<Arc<Service>>,
    Path(id): Path<String>,
    Query(query): Query<LookupQuery>,
) -> Result<Bytes, ApiError> {
    let certified = service.limit_read(find_readable_entry(&service, &id, &query)).await?;
    // The client ends this read itself, and extends its timeout while a response is arriving.
    let read = service.client.get_contents(slice::from_ref(&certified), ReadOptions::default());
    let content = read.await?.swap_remove(0);
    let payload = match query.unchecked {
        true => content.payload.into_result().map_err(PayloadError::from),
        false => {
            let submission = service.settler.begin_submission();
            let check = check_content(&submission, &certified, &content).await;
            check.map_err(|_| service.build_registration_error())?.payload
        }
    };
    payload.map_err(|error| ApiError::new(StatusCode::GONE, error.get_code(), error.to_string()))
}

impl Service {
    /// Returns the error of a failed [`check_content`].
    pub(super) fn build_registration_error(&self) -> ReadError {
        let cause = "the debtor's registered id element cannot be read".into();
        ReadError::Timeout { timeout: self.read_timeout, cause }
    }
}

/// Like [`find_entry`], but fails with 403 if the member may not read the entry's payload.
async fn find_readable_entry(
    service: &Service,
    id: &str,
    query: &LookupQuery,
) -> Result<CertifiedEntry, ApiError> {
    let certified = find_entry(service, id, query).await?;
    let entry = certified.get_entry();
    let check_access = |configuration: &Configuration| {
        let message = "only the parties and the supervisor can read a payload";
        let is_allowed = configuration.may_read_payload(service.client.get_member(), entry);
        let build_error = || ApiError::new(StatusCode::FORBIDDEN, "forbidden", message);
        is_allowed.then_some(()).ok_or_else(build_error)
    };
    if !entry.has_party(service.client.get_member()) {
        service.check_configuration(check_access).await?;
    }
    Ok(certified)
}

/// Get a member's balances
#[utoipa::path(
    get, path = "/v1/balances", tag = "read", params(BalancesQuery),
    responses(
        (status = 200, description = "The certified balances", body = Balances),
        (status = 503, description = "No validator answered", body = ApiError),
    )
)]
pub(super) async fn get_balances(
    State(service): State<Arc<Service>>,
    Query(query): Query<BalancesQuery>,
) -> Result<Json<Balances>, ApiError> {
    let options = ReadOptions { min_height: query.min_height, ..ReadOptions::default() };
    let read = service.limit_read(async {
        let member = resolve_member(&service, query.member.as_ref(), "member").await?;
        service
            .settler
            .get_heights()
            .check_height(query.min_height.max(query.height.unwrap_or(0)))
            .await?;
        Ok((member, service.client.get_balances(query.height, options).await?))
    });
    let (member, certified) = read.await?;
    if member == OPERATOR {
        return Err(ApiError::from_invalid_request("the operator has no balances"));
    }
    let configuration = service.get_configuration();
    let amounts = certified.list_balances(&configuration, member);
    let balances = (configuration.currencies.iter().zip(amounts))
        .map(|(currency, amount)| (currency.code.to_string(), currency.format_amount(amount)));
    let block = BlockTime::from(&certified.proof.header);
    Ok(Json(Balances { member: member.0, block, balances: balances.collect() }))
}

/// Get a block
#[utoipa::path(
    get, path = "/v1/blocks/{height}", tag = "read", params(("height" = u64, Path, minimum = 1)),
    responses(
        (status = 200, description = "The certified block", body = Block),
        (status = 429, description = "Too many page and block reads", body = ApiError),
        (status = 503, description = "No validator answered", body = ApiError),
    )
)]
pub(super) async fn get_block(
    State(service): State<Arc<Service>>,
    Path(height): Path<u64>,
) -> Result<(ResponsePermit, Json<Block>), ApiError> {
    let permit = service.admission.reserve_bulk_read()?;
    let heights = service.settler.get_heights();
    service.limit_read(async { Ok(heights.check_height(height).await?) }).await?;
    // The client ends this read itself, and extends its timeout while a response is arriving.
    let block = service.client.get_block(height, ReadOptions::default()).await?;
    let configuration = prove_configuration(&service, height).await?;
    let transfers = block.entries.iter().map(|x| TransferView::new(&configuration, x)).collect();
    Ok((permit, Json(Block { block: (&block.proof.header).into(), proof: block.proof, transfers })))
}

/// Get the latest certified height, if the ledger is making progress
#[utoipa::path(
    get, path = "/v1/status", tag = "read",
    responses(
        (status = 200, description = "The latest certified block", body = BlockTime),
        (status = 503, description = "No new block was certified within 5 s", body = ApiError),
    )
)]
pub(super) async fn get_status(
    State(service): State<Arc<Service>>,
) -> Result<Json<BlockTime>, ApiError> {
    // Waiting for the next block, unlike comparing the last one's time, does not depend on a clock.
    let heights = service.settler.get_heights();
    let read = service.limit_read(async {
        let first = tokio::time::timeout(PROGRESS_TIMEOUT, heights.read_header(0)).await;
        first.map_err(|_| {
            ApiError::from_unavailable(
                "too few validators report their height; no transfer settles until a quorum of validators is reachable",
            )
        })??;
        let height = heights.get_known_height();
        let next = tokio::time::timeout(PROGRESS_TIMEOUT, heights.read_header(height + 1)).await;
        next.ok().and_then(Result::ok).ok_or_else(|| {
            ApiError::from_unavailable(format!(
                "no block was certified after height {height}; no transfer settles until a quorum of validators is reachable"
            ))
        })
    });
    Ok(Json((&read.await?).into()))
}

/// List the members and the currencies
#[utoipa::path(
    get, path = "/v1/network", tag = "read",
    responses(
        (status = 200, description = "From the newest certified configuration", body = NetworkInfo),
        (status = 503, description = "Too few validators answered", body = ApiError),
    )
)]
pub(super) async fn get_network(
    State(service): State<Arc<Service>>,
) -> Result<Json<NetworkInfo>, ApiError> {
    let configuration = &service.client.fetch_recent_configuration(Duration::ZERO).await?;
    let members = (0..).zip(&configuration.members).map(|(index, member)| MemberInfo {
        index,
        name: member.name.clone(),
        bic: member.bic.clone(),
        clearing_id: member.clearing_id.clone(),
        status: member.status.get_name(),
    });
    Ok(Json(NetworkInfo {
        name: configuration.network_name.clone(),
        network_id: service.client.get_network().id,
        member: service.client.get_member().0,
        currencies: configuration
            .currencies
            .iter()
            .map(|c| (c.code.to_string(), c.exponent))
            .collect(),
        members: members.collect(),
    }))
}

pub(super) async fn resolve_member(
    service: &Service,
    name: Option<&MemberName>,
    role: &str,
) -> Result<AccountId, ApiError> {
    match name {
        None => Ok(service.client.get_member()),
        Some(MemberName(name)) if name == "operator" => Ok(OPERATOR),
        Some(MemberName(name)) if name.parse() == Ok(OPERATOR.0) => {
            let check_name = |configuration: &Configuration| match parse_member(configuration, name)
            {
                Err(MemberError::Unknown { .. }) => Ok(OPERATOR),
                _ => Err(ApiError::from_invalid_request(format!(
                    "{role} {name:?} names the operator and a member's clearing id; write `operator`, a BIC or index:N"
                ))),
            };
            service.check_configuration(check_name).await
        }
        Some(name) => {
            let find_member = |configuration: &Configuration| {
                name.find_member(configuration, role).map_err(ApiError::from_invalid_request)
            };
            match find_member(&service.get_configuration()) {
                // Only a bare number can come to name a second member.
                Ok(member) if !name.0.trim().bytes().all(|byte| byte.is_ascii_digit()) => {
                    Ok(member)
                }
                _ => service.check_configuration(find_member).await,
            }
        }
    }
}

async fn find_entry(
    service: &Service,
    reference: &str,
    query: &LookupQuery,
) -> Result<CertifiedEntry, ApiError> {
    let id = if query.return_id { derive_return_id(reference) } else { parse_path_id(reference)? };
    let debtor = resolve_member(service, query.debtor.as_ref(), "debtor").await?;
    service.settler.get_heights().check_height(query.min_height).await?;
    let options = ReadOptions { min_height: query.min_height, ..ReadOptions::default() };
    match lookup_reference(&service.client, debtor, id, options).await? {
        Lookup::Found(entry)
            if matches!(entry.get_entry().get_role(), Role::Key | Role::Marker) =>
        {
            Err(ApiError::from_absence(describe_record(id)))
        }
        Lookup::Found(entry) if query.first_entry => Ok(entry.get_first_entry().clone()),
        Lookup::Found(entry) => Ok(entry),
        Lookup::Absent { height } => {
            let message = format!(
                "debtor {debtor} has no transfer {id} up to height {height}, but it may still \
                 settle; the debtor gets a final answer by resolving it; add ?debtor=MEMBER for an \
                 incoming transfer, or ?return_id=true for a RtrId; {UNSEARCHABLE_REFERENCES}"
            );
            Err(ApiError::from_absence(message))
        }
    }
}
