//! The member's incoming and outgoing transfers in ledger order, by long polling or as server-sent
//! events.
//!
//! A cursor is a position in the ledger, so the caller holds all of the stream's state. It can
//! resume on any of the member's connectors, after any delay.

use std::{
    collections::{HashMap, VecDeque},
    sync::{Arc, LazyLock},
    time::Duration,
};

use axum::{Extension, Json, body::Body, extract::State, http::HeaderMap, response::IntoResponse};
use base64::{
    Engine,
    engine::{Simd, general_purpose::PAD},
};
use bytes::Bytes;
use futures_util::{StreamExt, future::ready, stream};
use parking_lot::Mutex;
use pelham_client::{
    CertifiedEntry, Client, PaymentKey, PaymentStream, ReadError, ReadOptions, RecentMap,
    StreamOptions, StreamedTransfer, TransferContent,
};
use pelham_iso20022::{BankReferences, format_ledger_reference};
use pelham_payments::{CheckedContent, check_content, is_answerable, settlement::is_delivered};
use pelham_scheme::documents::Documents;
use pelham_types::{
    AccountId, Configuration, Entry, Kind, Partition, Role, client_protocol::Cursor, wire,
};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_json::json;
use tokio::{
    sync::mpsc,
    task::{JoinHandle, JoinSet, spawn_blocking},
    time::Instant,
};
use utoipa::{IntoParams, ToSchema};

use super::{
    Service, error::ApiError, extract::Query, request_log::RequestRecord, response::ResponsePermit,
    scope::Scope, views::TransferView, worker::get_stream_runtime,
};

const DEFAULT_WAIT_MS: u64 = 5000;
const MIN_LONG_WAIT_MS: u64 = 1000;
const MAX_WAIT_MS: u64 = 60_000;
const MAX_PAGE_BYTES: usize = 4 << 20;
/// An event stream formats pages of this size on up to `FORMATTING_TASK_COUNT` threads, because
/// parsing a payload's references takes longer than reading it.
const EVENT_PAGE_BYTES: usize = 256 << 10;
const FORMATTING_TASK_COUNT: usize = 6;
/// The most payload bytes that a reader fetches ahead of its consumer.
const MAX_WINDOW_BYTES: usize = 96 << 20;
/// The size of a transfer in a page, without its payload.
const ITEM_BYTES: usize = 512;
/// The size of a transfer's pacs.002 and camt.054.
const DOCUMENT_BYTES: usize = 4096;
const MAX_IDLE_READERS: usize = 8;
const IDLE_READER_LIFETIME: Duration = Duration::from_secs(2);

static BASE64: LazyLock<Simd> = LazyLock::new(|| Simd::standard(PAD));

#[derive(Clone, Copy, Default, PartialEq, Eq, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub(super) enum Direction {
    #[default]
    Both,
    Incoming,
    Outgoing,
    /// The transfers of all members, without payloads, references or documents.
    All,
}

#[derive(Clone, PartialEq, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct StreamQuery {
    /// A `next_cursor`, a height, or `latest`. The default is the first block.
    cursor: Option<String>,
    /// Which transfers to return.
    #[serde(default)]
    direction: Direction,
    /// Whether each transfer includes its payload.
    #[serde(default)]
    payloads: bool,
    /// Whether to read the banks' references from the payloads. The default is true.
    references: Option<bool>,
    /// Whether to include transfers that the ledger rejected, which moved no money.
    #[serde(default)]
    rejected: bool,
    /// `INDEX/COUNT`, such as `0/4`: only that share of the transfers. Each needs a cursor of its own.
    #[serde(default, deserialize_with = "parse_partition")]
    #[param(value_type = Option<String>)]
    partition: Partition,
    /// Whether to include `reserved` and `queued` transfers, which are not paid yet, and each final
    /// outcome of those. A payload then comes only with the first of the two items.
    #[serde(default)]
    open: bool,
    /// Whether to include low-balance alerts, the totals of business days, controls and answers.
    #[serde(default)]
    events: bool,
    /// Whether each payment includes its pacs.002, and a settled one its camt.054.
    #[serde(default)]
    documents: bool,
    /// How long to wait for a transfer before returning only a cursor. The default is 5000.
    #[param(maximum = 60_000)]
    wait_ms: Option<u64>,
    /// Whether the token has the scope `submit`. It is part of the key under which polls share a reader.
    #[serde(skip)]
    may_reject: bool,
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
    #[serde(flatten)]
    references: BankReferences,
    /// Present if payloads were requested, unless `payload_error` is.
    #[serde(skip_serializing_if = "Option::is_none", serialize_with = "serialize_payload")]
    #[schema(value_type = Option<String>)]
    payload_base64: Option<Bytes>,
    /// `bad_encoding` if the debtor encoded the payload wrongly, `missing_key` if no key in the key file
    /// decrypts it, `lost` if too few validators hold a completion's payload, or `contradicts_entry` if it is withheld because it describes another payment.
    #[serde(skip_serializing_if = "Option::is_none")]
    payload_error: Option<&'static str>,
    #[serde(flatten)]
    documents: Documents,
    /// Resumes after this transfer.
    next_cursor: String,
}

struct PageReader {
    service: Arc<Service>,
    query: StreamQuery,
    stream: PaymentStream,
    /// Read from `stream`, and not yet in `transfers`.
    page: VecDeque<StreamedTransfer>,
    /// The checks of recent reservations, which their completions reuse.
    reservations: RecentMap<PaymentKey, CheckedContent>,
    /// Those whose completions `stream` returns without a content, so that none may be evicted.
    completed_reservations: HashMap<PaymentKey, CheckedContent>,
    /// Not yet returned.
    transfers: VecDeque<QueuedTransfer>,
    cursor_status: CursorStatus,
}

struct QueuedTransfer {
    entry: CertifiedEntry,
    content: Option<TransferContent>,
    /// Present if the transfer is answerable. The formatting threads check the others.
    checked: Option<CheckedContent>,
}

/// What is known about the cursor from which an event stream starts.
#[derive(Clone, Copy, PartialEq, Eq)]
enum CursorStatus {
    Valid,
    /// The ledger could not be read. Nothing is read from the cursor until it is checked.
    Unchecked,
    /// It is beyond the ledger, so the stream ends.
    Invalid,
}

/// The readers of recent long polls, each under the query of the next poll and with its expiry time.
/// Continuing one keeps the entries that it has read ahead, and its pushed payloads.
#[derive(Default)]
pub(super) struct IdleReaders(Mutex<VecDeque<(PageReader, Instant)>>);

/// Get the next page of the member's transfers
#[utoipa::path(
    get, path = "/v1/transfers", tag = "stream", params(StreamQuery),
    responses(
        (status = 200, description = "The page, which may be empty", body = Page),
        (status = 429, description = "Too many page and block reads", body = ApiError),
        (status = 503, description = "No validator answered", body = ApiError),
    )
)]
pub(super) async fn list_transfers(
    State(service): State<Arc<Service>>,
    Query(mut query): Query<StreamQuery>,
    Extension(record): Extension<Arc<RequestRecord>>,
) -> Result<(ResponsePermit, Json<Page>), ApiError> {
    query.may_reject = record.has_scope(Scope::Submit);
    let permit = service.admission.reserve_bulk_read()?;
    let read = read_page(Arc::clone(&service), query.clone());
    // `latest` means another cursor in each request.
    let page = if query.is_from_latest() {
        read.await
    } else {
        let key = (StreamQuery { wait_ms: None, ..query.clone() }, query.wait_ms);
        service.abandoned_polls.run_poll(key, read, |page| !page.transfers.is_empty()).await
    };
    Ok((permit, Json(page?)))
}

async fn read_page(service: Arc<Service>, query: StreamQuery) -> Result<Page, ApiError> {
    let mut reader = match service.idle_readers.take_reader(&query) {
        Some(reader) => reader,
        None => {
            let from = service.limit_read(find_start(&service, &query)).await?;
            PageReader::new(Arc::clone(&service), query, from)
        }
    };
    let transfers = reader.read_transfers(MAX_PAGE_BYTES).await?;
    // The read has proved it for these entries.
    let configuration = service.get_configuration();
    let items = transfers
        .into_iter()
        .map(|x| StreamItem::new((&configuration, &service.client), &reader.query, x));
    let page = Page { transfers: items.collect(), next_cursor: reader.format_cursor() };
    // A short poll must see the newest block, and not one that was read ahead.
    if reader.query.wait_ms.is_none_or(|wait_ms| wait_ms >= MIN_LONG_WAIT_MS) {
        reader.query.cursor = Some(page.next_cursor.clone());
        service.idle_readers.insert_reader(reader);
        tokio::spawn(async move {
            tokio::time::sleep(IDLE_READER_LIFETIME).await;
            service.idle_readers.0.lock().retain(|(_, expires_at)| *expires_at > Instant::now());
        });
    }
    Ok(page)
}

/// Follow the member's transfers as server-sent events
///
/// The response never ends. A client that reads whole responses must poll `GET /v1/transfers`, which has the same items and cursors.
#[utoipa::path(
    get, path = "/v1/stream", tag = "stream",
    params(StreamQuery, ("Last-Event-ID" = Option<String>, Header, description = "Overrides cursor")),
    responses(
        (status = 200, description = "One message event for each transfer; its id is the next cursor. With cursor=latest, a start event precedes them",
            body = StreamItem, content_type = "text/event-stream"),
        (status = 429, description = "Too many open streams", body = ApiError),
        (status = 503, description = "No validator answered for cursor=latest", body = ApiError),
    )
)]
pub(super) async fn stream_transfers(
    State(service): State<Arc<Service>>,
    Query(mut query): Query<StreamQuery>,
    Extension(record): Extension<Arc<RequestRecord>>,
    headers: HeaderMap,
) -> Result<impl IntoResponse, ApiError> {
    query.may_reject = record.has_scope(Scope::Submit);
    if let Some(id) = headers.get("last-event-id") {
        query.cursor = Some(String::from_utf8_lossy(id.as_bytes()).into());
    }
    let shutdown = service.shutdown.clone().cancelled_owned();
    let permit = service.admission.reserve_stream()?;
    let (from, cursor_status) = match service.limit_read(find_start(&service, &query)).await {
        // An event source does not reconnect after a 503, so the stream waits out an outage.
        Err(error) if error.is_unavailable() => {
            (query.parse_cursor().map_err(|_| error)?, CursorStatus::Unchecked)
        }
        result => (result?, CursorStatus::Valid),
    };
    let reader = PageReader { cursor_status, ..PageReader::new(service, query, from) };
    let first_event = match reader.query.is_from_latest() {
        true => reader.format_start_event(),
        false => reader.format_cursor_event(),
    };
    // Reading and writing then take two threads.
    let ((sender, receiver), mut task) = (mpsc::channel(FORMATTING_TASK_COUNT), JoinSet::new());
    task.spawn_on(reader.send_events(sender), get_stream_runtime().handle());
    let pages = stream::unfold((receiver, task, permit), async |mut state| {
        Some((state.0.recv().await?.await, state))
    });
    let body = stream::once(ready(Ok(first_event))).chain(pages).take_until(shutdown);
    // nginx would otherwise hold events back until they fill its buffer.
    let headers = [("content-type", "text/event-stream"), ("x-accel-buffering", "no")];
    Ok((headers, Body::from_stream(body)))
}

/// Returns the query's cursor, which must be in the ledger.
async fn find_start(service: &Service, query: &StreamQuery) -> Result<Cursor, ApiError> {
    if query.direction == Direction::All && query.needs_payloads() {
        let message = "direction=all has no payloads, references or documents";
        return Err(ApiError::from_invalid_request(message));
    }
    let heights = service.settler.get_heights();
    if query.is_from_latest() {
        return Ok(Cursor { height: heights.read_header(0).await?.height + 1, position: 0 });
    }
    let cursor = query.parse_cursor()?;
    heights.check_cursor(cursor).await?;
    Ok(cursor)
}

fn parse_partition<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Partition, D::Error> {
    String::deserialize(deserializer)?.parse().map_err(serde::de::Error::custom)
}

fn serialize_payload<S: Serializer>(
    payload: &Option<Bytes>,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    payload.as_ref().map(|bytes| BASE64.encode(bytes)).serialize(serializer)
}

impl StreamQuery {
    fn is_from_latest(&self) -> bool {
        self.cursor.as_deref() == Some("latest")
    }

    fn needs_payloads(&self) -> bool {
        self.payloads
            || self.documents
            || self.references.unwrap_or(self.direction != Direction::All)
    }

    /// Returns whether the stream of `member` returns `entry`.
    fn selects_entry(&self, member: AccountId, entry: &Entry) -> bool {
        let is_requested = match (entry.get_role(), entry.instruction.kind) {
            (Role::Answer | Role::Control | Role::Report, _) => return self.events,
            _ if !entry.outcome.is_final() => self.open,
            (_, Kind::Completion { .. }) if self.open => true,
            _ => self.rejected || entry.get_postings().next().is_some() || is_delivered(entry),
        };
        is_requested && self.has_direction(member, entry)
    }

    fn has_direction(&self, member: AccountId, entry: &Entry) -> bool {
        match self.direction {
            Direction::Both | Direction::All => true,
            Direction::Incoming => entry.instruction.creditor == member,
            Direction::Outgoing => entry.debtor == member,
        }
    }

    /// Returns what the completion of `first` needs of its `content`, and the memory of that. Without their
    /// payloads, about 200,000 reservations fit in [`PaymentStream::OPEN_PAYMENT_BYTES`].
    fn reduce_content(
        &self,
        first: &CertifiedEntry,
        content: CheckedContent,
    ) -> (CheckedContent, usize) {
        if self.payloads && !self.open {
            return (content, PaymentStream::estimate_bytes(first));
        }
        let size_bytes = size_of::<CheckedContent>() + wire::to_bytes(&content.references).len();
        (CheckedContent { payload: content.payload.map(|_| Bytes::new()), ..content }, size_bytes)
    }

    fn estimate_item_bytes(&self, transfer: &QueuedTransfer) -> usize {
        let payload_bytes =
            transfer.entry.get_first_entry().get_entry().instruction.payload_length as usize;
        ITEM_BYTES
            + if self.documents { DOCUMENT_BYTES } else { 0 }
            + if self.needs_payloads() { payload_bytes } else { 0 }
    }

    /// Parses `HEIGHT` or `HEIGHT-POSITION`.
    fn parse_cursor(&self) -> Result<Cursor, ApiError> {
        let text = self.cursor.as_deref().unwrap_or("1");
        let (height, position) = text.split_once('-').unwrap_or((text, "0"));
        let (Ok(height), Ok(position)) = (height.parse(), position.parse()) else {
            let message = format!("cursor {text:?} is not a next_cursor, a height or `latest`");
            return Err(ApiError::from_invalid_request(message));
        };
        Ok(Cursor { height, position }.max(Cursor { height: 1, position: 0 }))
    }
}

impl IdleReaders {
    fn take_reader(&self, query: &StreamQuery) -> Option<PageReader> {
        let mut readers = self.0.lock();
        let index = readers.iter().position(|(reader, _)| reader.query == *query)?;
        readers.remove(index).map(|(reader, _)| reader)
    }

    fn insert_reader(&self, reader: PageReader) {
        let mut readers = self.0.lock();
        readers.push_front((reader, Instant::now() + IDLE_READER_LIFETIME));
        readers.truncate(MAX_IDLE_READERS);
    }
}

impl PageReader {
    fn new(service: Arc<Service>, query: StreamQuery, from: Cursor) -> Self {
        let mut stream = service
            .client
            .stream_transfers(StreamOptions {
                from,
                include_outgoing: query.direction != Direction::Incoming || query.events,
                include_payloads: query.needs_payloads(),
                ..StreamOptions::default()
            })
            .with_partition(query.partition);
        if query.direction == Direction::All {
            stream = stream.with_all_members();
        }
        let (filter, member) = (query.clone(), service.client.get_member());
        // A completion takes its content from its first entry, and an unreadable reservation is rejected.
        stream.set_filter(move |entry: &Entry| {
            filter.selects_entry(member, entry)
                || (!entry.outcome.is_final() && filter.has_direction(member, entry))
        });
        if query.direction == Direction::Outgoing {
            stream.disable_pushes();
        }
        stream.set_max_window_bytes(MAX_WINDOW_BYTES);
        let read = query.needs_payloads().then(ReadOptions::default);
        let stream = PaymentStream::new(service.client.clone(), stream, read);
        Self {
            service,
            query,
            stream,
            page: VecDeque::new(),
            reservations: RecentMap::new(PaymentStream::OPEN_PAYMENT_BYTES),
            completed_reservations: HashMap::new(),
            transfers: VecDeque::new(),
            cursor_status: CursorStatus::Valid,
        }
    }

    fn format_cursor(&self) -> String {
        let first =
            self.transfers.front().map(|x| &x.entry).or(self.page.front().map(|x| &x.entry));
        format_ledger_reference(first.map_or(self.stream.get_cursor(), CertifiedEntry::get_cursor))
    }

    /// Moves the next page of the stream to `transfers`, and rejects the reservations whose payloads the
    /// bank does not get, if the token may answer them.
    async fn read_page(&mut self) -> Result<(), ReadError> {
        if self.page.is_empty() {
            let has_content = |key: &PaymentKey| {
                let checked = self.reservations.remove_value(key);
                checked.map(|checked| self.completed_reservations.insert(*key, checked)).is_some()
            };
            self.page = self.stream.next_page_with(has_content).await?.into();
        }
        let (configuration, settler) = (self.service.get_configuration(), &self.service.settler);
        let submission = settler.begin_submission();
        while let Some(StreamedTransfer { entry, payload, reference }) = self.page.front().cloned()
        {
            let content = payload.map(|payload| TransferContent { payload, reference });
            let key = entry.get_payment_key();
            let checked = match content.as_ref().filter(|_| is_answerable(&configuration, &entry)) {
                Some(_) if let Some(checked) = self.reservations.remove_value(&key) => {
                    Some(checked)
                }
                Some(content) => Some(
                    (check_content(&submission, &entry, content).await)
                        .map_err(|_| self.service.build_registration_error())?,
                ),
                None => self.completed_reservations.remove(&key),
            };
            settler
                .handle_streamed_entry(&entry, checked.as_ref().filter(|_| self.query.may_reject));
            self.page.pop_front();
            // A withheld payload is checked again if its payment settles.
            let is_kept = |x: &&CheckedContent| {
                !entry.get_outcome().is_final() && x.get_contradiction().is_none()
            };
            if let Some(checked) = checked.as_ref().filter(is_kept) {
                let (checked, size_bytes) = self.query.reduce_content(&entry, checked.clone());
                drop(self.reservations.insert_value(key, checked, size_bytes));
            }
            if self.query.open || entry.get_outcome().is_final() {
                self.transfers.push_back(QueuedTransfer { entry, content, checked });
            }
        }
        Ok(())
    }

    /// Returns the next transfers that fit in `max_bytes`, or none after the query's `wait_ms`. Reads
    /// at least once, so that even a short wait makes progress.
    async fn read_transfers(&mut self, max_bytes: usize) -> Result<Vec<QueuedTransfer>, ReadError> {
        if self.cursor_status != CursorStatus::Valid {
            self.service.settler.get_heights().check_cursor(self.stream.get_cursor()).await?;
            self.cursor_status = CursorStatus::Valid;
        }
        let wait_ms = self.query.wait_ms.unwrap_or(DEFAULT_WAIT_MS).min(MAX_WAIT_MS);
        let deadline = Instant::now() + Duration::from_millis(wait_ms);
        while self.transfers.is_empty() {
            self.read_page().await?;
            if Instant::now() >= deadline || self.service.shutdown.is_cancelled() {
                break;
            }
        }
        let mut page_bytes = 0;
        let is_fitting = |transfer: &&QueuedTransfer| {
            page_bytes += self.query.estimate_item_bytes(transfer);
            page_bytes <= max_bytes
        };
        let count = self.transfers.iter().take_while(is_fitting).count();
        Ok(self.transfers.drain(..count).collect())
    }

    /// Sends the task that formats each page, while `sender` has room.
    async fn send_events(mut self, sender: mpsc::Sender<JoinHandle<Vec<u8>>>) {
        while self.cursor_status != CursorStatus::Invalid
            && let Ok(slot) = sender.reserve().await
        {
            slot.send(spawn_blocking(self.read_events().await));
        }
    }

    /// Returns the job that formats the next events. A failed read becomes a comment, and the next
    /// call retries it.
    async fn read_events(&mut self) -> impl FnOnce() -> Vec<u8> + use<> {
        let (transfers, mut output) = match self.read_transfers(EVENT_PAGE_BYTES).await {
            Ok(transfers) if transfers.is_empty() => (transfers, self.format_cursor_event()),
            Ok(transfers) => (transfers, Vec::new()),
            // The caller reconnects, and gets 400.
            Err(error @ ReadError::InvalidRequest { .. })
                if self.cursor_status == CursorStatus::Unchecked =>
            {
                self.cursor_status = CursorStatus::Invalid;
                (Vec::new(), format!(": {error}\n\n").into())
            }
            Err(error) => {
                tracing::warn!(%error, "cannot read the transfer stream; retrying");
                tokio::time::sleep(Duration::from_secs(1)).await;
                (Vec::new(), b": no validator answered; retrying\n\n".into())
            }
        };
        let (configuration, query) = (self.service.get_configuration(), self.query.clone());
        let service = Arc::clone(&self.service);
        move || {
            output.reserve(
                transfers.iter().map(|x| query.estimate_item_bytes(x)).sum::<usize>() * 3 / 2,
            );
            for transfer in transfers {
                StreamItem::new((&configuration, &service.client), &query, transfer)
                    .write_event(&mut output);
            }
            output
        }
    }

    /// An event without data keeps the connection alive and advances the caller's cursor.
    fn format_cursor_event(&self) -> Vec<u8> {
        format!("id: {}\n\n", self.format_cursor()).into()
    }

    /// Some event sources ignore the id of an event without data. They would reconnect with `latest`,
    /// and skip the transfers in between.
    fn format_start_event(&self) -> Vec<u8> {
        let cursor = self.format_cursor();
        format!("id: {cursor}\nevent: start\ndata: {}\n\n", json!({"next_cursor": cursor})).into()
    }
}

impl StreamItem {
    /// Appends the item as an event. Base64 needs no escapes, so the payload bypasses the serializer.
    fn write_event(mut self, output: &mut Vec<u8>) {
        let payload = self.payload_base64.take();
        for part in ["id: ", &self.next_cursor, "\ndata: "] {
            output.extend_from_slice(part.as_bytes());
        }
        serde_json::to_writer(&mut *output, &self).expect("an item has only string keys");
        if let Some(payload) = payload {
            output.pop();
            output.extend_from_slice(br#","payload_base64":""#);
            let start = output.len();
            output.resize(start + payload.len().div_ceil(3) * 4, 0);
            BASE64.encode_slice(payload, &mut output[start..]).expect("the length is exact");
            output.extend_from_slice(br#""}"#);
        }
        output.extend_from_slice(b"\n\n");
    }

    fn new(
        (configuration, client): (&Configuration, &Client),
        query: &StreamQuery,
        QueuedTransfer { ref entry, content, checked }: QueuedTransfer,
    ) -> Self {
        let checked =
            checked.or_else(|| Some(CheckedContent::new(configuration, entry, &content?)));
        let (member, genesis_configuration) =
            (client.get_member(), &client.get_network().genesis_configuration);
        let documents = (checked.as_ref().filter(|_| query.documents)).map(|checked| {
            Documents::new(
                (configuration, member),
                genesis_configuration,
                entry,
                &checked.references,
            )
        });
        let is_repeated =
            query.open && matches!(entry.get_entry().instruction.kind, Kind::Completion { .. });
        let payload = checked.as_ref().filter(|_| query.payloads && !is_repeated);
        let (payload_base64, error) = match payload.map(|checked| &checked.payload) {
            Some(Ok(bytes)) => (Some(bytes.clone()), None),
            Some(Err(error)) => (None, Some(*error)),
            None => (None, checked.as_ref().and_then(CheckedContent::get_contradiction)),
        };
        let payload_error = error.map(|error| error.get_code());
        let references = checked.filter(|_| query.references != Some(false)).map(|x| x.references);
        Self {
            transfer: TransferView::new(configuration, entry),
            references: references.unwrap_or_default(),
            payload_base64,
            payload_error,
            documents: documents.unwrap_or_default(),
            next_cursor: format_ledger_reference(entry.get_cursor().get_next()),
        }
    }
}
