//! Paged statements. Each page is a reconciled statement of whole blocks.

use std::sync::Arc;

use axum::{
    extract::State,
    http::header,
    response::{AppendHeaders, IntoResponse},
};
use pelham_statements::{
    Bound, Detail, Format, PageCursor, PageLimit, Period, Statement, StatementError,
    StatementOptions, StatementRow, StatementSummary,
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
    /// Instead of a range: the date of a closed business day, or `today` for the open one.
    date: Option<String>,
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
    /// Whether to list the entries, or only their totals. The default is true.
    entries: Option<bool>,
}

/// The opening balances, the entries in ledger order, and the closing balances.
#[derive(ToSchema)]
#[allow(dead_code, reason = "it only describes the output of Statement::write_as")]
struct StatementPage {
    #[serde(flatten)]
    summary: StatementSummary,
    rows: Vec<StatementRow>,
}

/// Get a page of the member's statement as a camt.052, camt.053, camt.054, CSV or JSON file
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
    let (period, format) = (query.parse_period(), query.format.unwrap_or(Format::Json));
    let period = period.map_err(ApiError::from_invalid_request)?;
    format.check_period(period).map_err(ApiError::from_invalid_request)?;
    let parse_cursor = |text: &String| {
        let message = || format!("cursor {text:?} is not a Next-Cursor");
        PageCursor::parse(text).ok_or_else(|| ApiError::from_invalid_request(message()))
    };
    let (detail, entry_count) = match (query.entries, query.references) {
        (Some(false), _) => (Detail::Totals, u64::MAX),
        (_, Some(false)) => (Detail::Entries, entry_count),
        _ => (Detail::References, entry_count),
    };
    let options = StatementOptions {
        period,
        cursor: query.cursor.as_ref().map(parse_cursor).transpose()?,
        read: Default::default(),
        detail,
        page_limit: Some(PageLimit { entry_count, deadline }),
    };
    let permit = service.admission.reserve_bulk_read()?;
    let statement = Statement::fetch(&service.client, options, |_, _| {}).await?;
    let mut body = Vec::new();
    statement.write_as(format, &mut body).map_err(|error| ApiError::from_failure(&error))?;
    let content_type = match format {
        Format::Csv => "text/csv; charset=utf-8",
        Format::Camt052 | Format::Camt053 | Format::Camt054 => "application/xml",
        Format::Json => "application/json",
    };
    let next_cursor = statement.get_next_cursor().map(|cursor| ("next-cursor", cursor.to_string()));
    Ok((permit, [(header::CONTENT_TYPE, content_type)], AppendHeaders(next_cursor), body))
}

impl StatementQuery {
    fn parse_period(&self) -> Result<Period, String> {
        let parse_bound = |name, height: Option<u64>, time: &Option<String>| match (height, time) {
            (Some(_), Some(_)) => Err(format!("{name}_height and {name}_time exclude each other")),
            (_, Some(text)) => Bound::parse_time(text)
                .map(Some)
                .map_err(|fix| format!("{name}_time {text:?}: {fix}")),
            (height, None) => Ok(height.map(Bound::Height)),
        };
        let start = parse_bound("from", self.from_height, &self.from_time)?;
        let end = parse_bound("to", self.to_height, &self.to_time)?;
        match &self.date {
            None => Ok(Period::Range(start, end)),
            Some(_) if start.or(end).is_some() => Err("date and a range exclude each other".into()),
            Some(text) => {
                text.parse().map(Period::Day).map_err(|fix| format!("date {text:?}: {fix}"))
            }
        }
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
