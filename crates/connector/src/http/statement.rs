//! Paged statements. Each page is a reconciled statement of whole blocks.

use std::sync::Arc;

use axum::{
    extract::State,
    http::header,
    response::{AppendHeaders, IntoResponse},
};
use pelham_payments::statement::{
    Bound, Format, PageLimit, Statement, StatementError, StatementOptions, StatementRow,
};
use serde::Deserialize;
use tokio::time::Instant;
use utoipa::{IntoParams, ToSchema};

use super::{Service, error::ApiError, extract::Query, openapi::Binary};

const DEFAULT_ENTRY_COUNT: u64 = 1000;
const MAX_ENTRY_COUNT: u64 = 10_000;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct StatementQuery {
    /// The first block. The default is 1.
    from_height: Option<u64>,
    /// The last block, inclusive. The default is the latest certified one.
    to_height: Option<u64>,
    /// The start, inclusive: a time with a UTC offset, or a date for midnight UTC.
    from_time: Option<String>,
    /// The end, exclusive.
    to_time: Option<String>,
    /// The default is `json`. It changes the media type of `/v1/statement`, so the OpenAPI document
    /// lists it only for `/v1/statement/file`.
    #[param(ignore)]
    format: Option<Format>,
    /// A page ends with the block in which it reaches this many entries. The default is 1000.
    #[param(minimum = 1, maximum = 10_000)]
    limit: Option<u64>,
    /// The previous page's `Next-Cursor`. Repeat the other parameters.
    cursor: Option<String>,
    /// Whether to read the banks' references from the payloads. The default is true.
    references: Option<bool>,
}

/// The opening balances, the entries in ledger order, and the closing balances.
#[derive(ToSchema)]
#[allow(dead_code, reason = "it only describes the output of Statement::write_as")]
struct StatementPage {
    member: u16,
    rows: Vec<StatementRow>,
    /// Absent on the last page.
    next_cursor: Option<String>,
}

/// Get a page of the member's statement as a camt.053, CSV or JSON file
#[utoipa::path(
    get, path = "/v1/statement/file", tag = "read",
    params(("format" = inline(Format), Query), StatementQuery),
    responses(
        (status = 200, description = "The page. It opens with the previous page's closing balances",
            headers(("Next-Cursor" = String, description = "Absent on the last page")),
            body = inline(Binary), content_type = "application/octet-stream"),
        (status = 429, description = "Too many page and block reads", body = ApiError),
        (status = 500, description = "The entries do not reconcile", body = ApiError),
        (status = 503, description = "No validator answered", body = ApiError),
    )
)]
pub(super) async fn get_statement_file(
    service: State<Arc<Service>>,
    query: Query<StatementQuery>,
) -> Result<impl IntoResponse, ApiError> {
    let page = get_statement(service, query).await?;
    Ok(([(header::CONTENT_TYPE, "application/octet-stream")], page))
}

/// Get a page of the member's statement
#[utoipa::path(
    get, path = "/v1/statement", tag = "read", params(StatementQuery),
    responses(
        (status = 200, description = "The page. It opens with the previous page's closing balances",
            headers(("Next-Cursor" = String, description = "Absent on the last page")),
            body = StatementPage),
        (status = 429, description = "Too many page and block reads", body = ApiError),
        (status = 500, description = "The entries do not reconcile", body = ApiError),
        (status = 503, description = "No validator answered", body = ApiError),
    )
)]
pub(super) async fn get_statement(
    State(service): State<Arc<Service>>,
    Query(query): Query<StatementQuery>,
) -> Result<impl IntoResponse, ApiError> {
    let entry_count = query.limit.unwrap_or(DEFAULT_ENTRY_COUNT);
    if !(1..=MAX_ENTRY_COUNT).contains(&entry_count) {
        let message = format!("limit is {entry_count}; it must be from 1 to {MAX_ENTRY_COUNT}");
        return Err(ApiError::from_invalid_request(message));
    }
    let deadline = Instant::now() + service.read_timeout;
    let options = StatementOptions {
        range: query.parse_range().map_err(ApiError::from_invalid_request)?,
        read: Default::default(),
        include_references: query.references.unwrap_or(true),
        page_limit: Some(PageLimit { entry_count, deadline }),
    };
    let permit = service.admission.reserve_bulk_read()?;
    let statement = Statement::fetch(&service.client, options, |_, _| {}).await?;
    let mut body = Vec::new();
    let format = query.format.unwrap_or(Format::Json);
    statement.write_as(format, &mut body).map_err(|error| ApiError::from_failure(&error))?;
    let content_type = match format {
        Format::Csv => "text/csv; charset=utf-8",
        Format::Camt053 => "application/xml",
        Format::Json => "application/json",
    };
    let next_cursor = statement.get_next_cursor().map(|cursor| ("next-cursor", cursor));
    Ok((permit, [(header::CONTENT_TYPE, content_type)], AppendHeaders(next_cursor), body))
}

impl StatementQuery {
    fn parse_range(&self) -> Result<(Option<Bound>, Option<Bound>), String> {
        let parse_bound = |name, height: Option<u64>, time: &Option<String>| match (height, time) {
            (Some(_), Some(_)) => Err(format!("{name}_height and {name}_time exclude each other")),
            (_, Some(text)) => Bound::parse_time(text)
                .map(Some)
                .map_err(|fix| format!("{name}_time {text:?}: {fix}")),
            (height, None) => Ok(height.map(Bound::Height)),
        };
        let start = parse_bound("from", self.from_height, &self.from_time)?;
        let end = parse_bound("to", self.to_height, &self.to_time)?;
        let Some(text) = &self.cursor else { return Ok((start, end)) };
        let (first, last) = Bound::parse_cursor(text)
            .ok_or_else(|| format!("cursor {text:?} is not a Next-Cursor"))?;
        Ok((Some(first), end.or(Some(last))))
    }
}

impl From<StatementError> for ApiError {
    fn from(error: StatementError) -> Self {
        match error {
            StatementError::Read(error) => error.into(),
            StatementError::References(_) => Self::from_unavailable(error.to_string()),
            StatementError::Mismatch { .. } | StatementError::Io(_) => Self::from_failure(&error),
            _ => Self::from_invalid_request(error.to_string()),
        }
    }
}
