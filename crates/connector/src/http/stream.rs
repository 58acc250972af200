//! The member's incoming and outgoing transfers in ledger order, by long polling or as server-sent
//! events.
//!
//! A cursor is a position in the ledger, so the caller holds all of the stream's state. It can
//! resume on any of the member's connectors, after any delay.

use std::{sync::Arc, time::Duration};

use axum::{
    Json,
    extract::State,
    http::HeaderMap,
    response::sse::{Event, Sse},
};
use base64::{Engine, prelude::BASE64_STANDARD};
use futures_util::{Stream, StreamExt, stream};
use pelham_client::{ReadError, ReadOptions, StreamOptions, StreamedTransfer, TransferStream};
use pelham_iso20022::format_ledger_reference;
use pelham_types::{
    Outcome,
    client_protocol::{Cursor, PayloadResult},
};
use serde::{Deserialize, Serialize};
use tokio::{sync::OwnedSemaphorePermit, time::Instant};
use utoipa::{IntoParams, ToSchema};

use super::{Service, error::ApiError, extract::Query, views::TransferView};

const DEFAULT_WAIT_MS: u64 = 5000;
const MAX_WAIT_MS: u64 = 60_000;

#[derive(Clone, Copy, Default, PartialEq, Eq, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub(super) enum Direction {
    #[default]
    Both,
    Incoming,
    Outgoing,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct StreamQuery {
    /// A `next_cursor`, a height, or `latest`. The default is the first block.
    cursor: Option<String>,
    /// Which of the member's transfers to return.
    #[serde(default)]
    direction: Direction,
    /// Whether each transfer includes its payload.
    #[serde(default)]
    payloads: bool,
    /// Whether to include transfers that the ledger rejected, which moved no money.
    #[serde(default)]
    rejected: bool,
    /// How long to wait for a transfer before returning only a cursor. The default is 5000.
    #[param(maximum = 60_000)]
    wait_ms: Option<u64>,
}

/// Consecutive transfers. None of the member's matching transfers before `next_cursor` is missing.
#[derive(Serialize, ToSchema)]
pub(super) struct Page {
    transfers: Vec<StreamItem>,
    /// Resumes after this page.
    next_cursor: String,
}

#[derive(Serialize, ToSchema)]
struct StreamItem {
    #[serde(flatten)]
    transfer: TransferView,
    /// Present if payloads were requested, unless `payload_error` is.
    #[serde(skip_serializing_if = "Option::is_none")]
    payload_base64: Option<String>,
    /// `bad_encoding` if the debtor signed chunks that do not encode the payload.
    #[serde(skip_serializing_if = "Option::is_none")]
    payload_error: Option<&'static str>,
    /// Resumes after this transfer.
    next_cursor: String,
}

struct PageReader {
    service: Arc<Service>,
    query: StreamQuery,
    stream: TransferStream,
    _permit: OwnedSemaphorePermit,
}

/// Get the next page of the member's transfers
#[utoipa::path(
    get, path = "/v1/transfers", tag = "stream", params(StreamQuery),
    responses(
        (status = 200, description = "The page, which may be empty", body = Page),
        (status = 503, description = "No validator answered", body = ApiError),
    )
)]
pub(super) async fn list_transfers(
    State(service): State<Arc<Service>>,
    Query(query): Query<StreamQuery>,
) -> Result<Json<Page>, ApiError> {
    Ok(Json(PageReader::open(service, query).await?.read_page().await?))
}

/// Follow the member's transfers as server-sent events
#[utoipa::path(
    get, path = "/v1/stream", tag = "stream",
    params(StreamQuery, ("Last-Event-ID" = Option<String>, Header, description = "Overrides cursor")),
    responses((
        status = 200, description = "One event for each transfer; its id is the next cursor",
        body = StreamItem, content_type = "text/event-stream"
    ))
)]
pub(super) async fn stream_transfers(
    State(service): State<Arc<Service>>,
    Query(mut query): Query<StreamQuery>,
    headers: HeaderMap,
) -> Result<Sse<impl Stream<Item = Result<Event, axum::Error>>>, ApiError> {
    if let Some(id) = headers.get("last-event-id") {
        query.cursor = Some(String::from_utf8_lossy(id.as_bytes()).into());
    }
    let shutdown = service.shutdown.clone().cancelled_owned();
    let reader = PageReader::open(service, query).await?;
    let first_event = reader.build_cursor_event();
    let pages = stream::unfold(reader, async |mut reader| {
        let events = reader.read_events().await;
        Some((stream::iter(events), reader))
    });
    Ok(Sse::new(stream::iter([Ok(first_event)]).chain(pages.flatten()).take_until(shutdown)))
}

impl PageReader {
    async fn open(service: Arc<Service>, query: StreamQuery) -> Result<Self, ApiError> {
        let permit = service.admission.reserve_bulk_read()?;
        let read = ReadOptions::default();
        let from = match query.cursor.as_deref().unwrap_or("1") {
            "latest" => {
                let height = service.client.get_header(None, read).await?.header.height + 1;
                Cursor { height, position: 0 }
            }
            text => parse_cursor(text).ok_or_else(|| {
                let message = format!("cursor {text:?} is not a next_cursor, a height or `latest`");
                ApiError::from_invalid_request(message)
            })?,
        };
        let include_outgoing = query.direction != Direction::Incoming;
        let options =
            StreamOptions { from, include_outgoing, include_payloads: query.payloads, read };
        let stream = service.client.stream_transfers(options);
        Ok(Self { service, query, stream, _permit: permit })
    }

    /// Reads at least once, so that even a short wait makes progress.
    async fn read_page(&mut self) -> Result<Page, ReadError> {
        let wait_ms = self.query.wait_ms.unwrap_or(DEFAULT_WAIT_MS).min(MAX_WAIT_MS);
        let deadline = Instant::now() + Duration::from_millis(wait_ms);
        loop {
            let page = self.stream.next_page().await?;
            let transfers: Vec<_> = page.iter().filter_map(|item| self.build_item(item)).collect();
            let is_over = Instant::now() >= deadline || self.service.shutdown.is_cancelled();
            if is_over || !transfers.is_empty() {
                let next_cursor = format_ledger_reference(self.stream.get_cursor());
                return Ok(Page { transfers, next_cursor });
            }
        }
    }

    /// A failed read becomes a comment, and the next call retries it.
    async fn read_events(&mut self) -> Vec<Result<Event, axum::Error>> {
        match self.read_page().await {
            Ok(page) if page.transfers.is_empty() => vec![Ok(self.build_cursor_event())],
            Ok(page) => (page.transfers.iter())
                .map(|item| Event::default().id(&item.next_cursor).json_data(item))
                .collect(),
            Err(error) => {
                tracing::warn!(%error, "cannot read the transfer stream; retrying");
                tokio::time::sleep(Duration::from_secs(1)).await;
                vec![Ok(Event::default().comment("no validator answered; retrying"))]
            }
        }
    }

    /// An event without data keeps the connection alive and advances the caller's cursor.
    fn build_cursor_event(&self) -> Event {
        Event::default().id(format_ledger_reference(self.stream.get_cursor()))
    }

    /// Returns `None` if the query excludes the transfer.
    fn build_item(&self, streamed: &StreamedTransfer) -> Option<StreamItem> {
        let (entry, query) = (streamed.entry.get_entry(), &self.query);
        let is_outgoing = entry.debtor == self.service.client.get_member();
        if (entry.outcome != Outcome::Settled && !query.rejected)
            || (query.direction == Direction::Outgoing && !is_outgoing)
        {
            return None;
        }
        let (payload_base64, payload_error) = match &streamed.payload {
            Some(PayloadResult::Available(bytes)) => (Some(BASE64_STANDARD.encode(bytes)), None),
            Some(PayloadResult::BadEncoding) => (None, Some("bad_encoding")),
            None => (None, None),
        };
        Some(StreamItem {
            transfer: TransferView::new(self.service.get_genesis(), &streamed.entry),
            payload_base64,
            payload_error,
            next_cursor: format_ledger_reference(streamed.entry.get_cursor().get_next()),
        })
    }
}

/// Parses `HEIGHT` or `HEIGHT-POSITION`.
fn parse_cursor(text: &str) -> Option<Cursor> {
    let (height, position) = text.split_once('-').unwrap_or((text, "0"));
    let cursor = Cursor { height: height.parse().ok()?, position: position.parse().ok()? };
    Some(cursor.max(Cursor { height: 1, position: 0 }))
}
