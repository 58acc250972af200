//! Bounds on the memory that requests hold. What exceeds a bound gets 429 and is never queued.
//! So does a submission while an overload of the client stalls an earlier one.

use std::{sync::Arc, time::Duration};

use axum::{
    Extension,
    body::{Body, HttpBody},
    extract::Request,
    http::{StatusCode, header},
};
use bytes::Bytes;
use http_body_util::BodyExt;
use pelham_payments::Settler;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    task::JoinSet,
    time::timeout,
};

use super::{error::ApiError, response::ResponsePermit};

/// Two seconds of the ledger's rated throughput.
pub const DEFAULT_MAX_PENDING_TRANSFERS: u32 = 60_000;

const MAX_BODY_BYTES: usize = pelham_iso20022::MAX_MESSAGE_BYTES;
const MAX_PENDING_BODY_BYTES: usize = 256 * 1024 * 1024;
/// The most memory that a `Content-Length` takes before its bytes arrive.
const MAX_PREALLOCATED_BYTES: u64 = 16 << 10;
/// Each holds up to one block or one page of payloads.
const MAX_BULK_READ_COUNT: usize = 64;
/// Event streams stay open, so they have a limit of their own and cannot starve other reads.
const MAX_STREAM_COUNT: usize = 64;
const BODY_TIMEOUT: Duration = Duration::from_secs(30);
const DISCARD_TIMEOUT: Duration = Duration::from_secs(1);

/// The remaining capacity. A permit returns its share when it is dropped.
pub(super) struct Admission {
    body_bytes: Arc<Semaphore>,
    transfers: Arc<Semaphore>,
    /// Apart from `transfers`, or two banks whose payments await each other would both be blocked.
    answers: Arc<Semaphore>,
    bulk_reads: Arc<Semaphore>,
    streams: Arc<Semaphore>,
    max_pending_transfers: u32,
    settler: Settler,
    /// Refreshes the configuration, under which submissions are accepted.
    _refresh: JoinSet<()>,
}

impl Admission {
    pub(super) fn new(max_pending_transfers: u32, settler: Settler) -> Self {
        let mut _refresh = JoinSet::new();
        _refresh.spawn(settler.clone().refresh_configuration());
        Self {
            body_bytes: Arc::new(Semaphore::new(MAX_PENDING_BODY_BYTES)),
            transfers: Arc::new(Semaphore::new(max_pending_transfers as usize)),
            answers: Arc::new(Semaphore::new(max_pending_transfers as usize)),
            bulk_reads: Arc::new(Semaphore::new(MAX_BULK_READ_COUNT)),
            streams: Arc::new(Semaphore::new(MAX_STREAM_COUNT)),
            max_pending_transfers,
            settler,
            _refresh,
        }
    }

    pub(super) fn count_pending_transfers(&self) -> usize {
        self.max_pending_transfers as usize - self.transfers.available_permits()
    }

    pub(super) fn count_streams(&self) -> usize {
        MAX_STREAM_COUNT - self.streams.available_permits()
    }

    /// Reserves a transfer for each of `payloads`, and the bytes by which those exceed the request's body.
    /// A request with more transfers than the limit is admitted when nothing else is pending.
    pub(super) fn reserve_transfers<'a>(
        &self,
        payloads: impl Iterator<Item = &'a Bytes>,
        body_permit: OwnedSemaphorePermit,
    ) -> Result<[OwnedSemaphorePermit; 3], ApiError> {
        if self.settler.is_stalled() {
            return Err(ApiError::from_overload("transfers that wait for the network"));
        }
        let (count, payload_bytes) =
            payloads.fold((0, 0), |(count, bytes), payload| (count + 1, bytes + payload.len()));
        let count = usize::min(count, self.max_pending_transfers as usize);
        let excess_bytes = usize::saturating_sub(payload_bytes, body_permit.num_permits());
        Ok([
            acquire_permits(&self.transfers, count, "pending transfers")?,
            acquire_permits(&self.body_bytes, excess_bytes, "pending request bytes")?,
            body_permit,
        ])
    }

    /// Like [`Self::reserve_transfers`], for `count` answers to reservations.
    pub(super) fn reserve_answers(
        &self,
        count: usize,
    ) -> Result<Option<OwnedSemaphorePermit>, ApiError> {
        let count = count.min(self.max_pending_transfers as usize);
        (count > 0).then(|| acquire_permits(&self.answers, count, "pending answers")).transpose()
    }

    /// The handler returns the permit with its response.
    pub(super) fn reserve_bulk_read(&self) -> Result<ResponsePermit, ApiError> {
        acquire_permits(&self.bulk_reads, 1, "page and block reads").map(|x| Extension(x.into()))
    }

    pub(super) fn reserve_stream(&self) -> Result<OwnedSemaphorePermit, ApiError> {
        acquire_permits(&self.streams, 1, "open streams")
    }

    pub(super) fn reserve_one_transfer(&self) -> Result<OwnedSemaphorePermit, ApiError> {
        acquire_permits(&self.transfers, 1, "pending transfers")
    }

    /// Reads the body, and reserves its bytes as they arrive, so that a stalled sender holds only
    /// what it has sent.
    pub(super) async fn read_body(
        &self,
        request: Request,
    ) -> Result<(Bytes, OwnedSemaphorePermit), ApiError> {
        let awaits_continue = request.headers().contains_key(header::EXPECT);
        let mut body = request.into_body();
        if body.size_hint().lower() > MAX_BODY_BYTES as u64 {
            if !awaits_continue {
                discard_body(body).await;
            }
            return Err(build_size_error());
        }
        let Ok(result) = timeout(BODY_TIMEOUT, self.collect_body(&mut body)).await else {
            let message = format!("the body did not arrive within {BODY_TIMEOUT:?}");
            return Err(ApiError::new(StatusCode::REQUEST_TIMEOUT, "timeout", message));
        };
        if result.is_err() {
            discard_body(body).await;
        }
        result
    }

    async fn collect_body(
        &self,
        body: &mut Body,
    ) -> Result<(Bytes, OwnedSemaphorePermit), ApiError> {
        let reserve_bytes =
            |count| acquire_permits(&self.body_bytes, count, "pending request bytes");
        let capacity = body.size_hint().lower().min(MAX_PREALLOCATED_BYTES) as usize;
        let (mut bytes, mut permit) = (Vec::with_capacity(capacity), reserve_bytes(0)?);
        while let Some(frame) = body.frame().await {
            let frame = frame
                .map_err(|error| ApiError::from_invalid_request(format!("broken body: {error}")))?;
            let data = frame.into_data().unwrap_or_default();
            if bytes.len() + data.len() > MAX_BODY_BYTES {
                return Err(build_size_error());
            }
            permit.merge(reserve_bytes(data.len())?);
            bytes.extend_from_slice(&data);
        }
        Ok((bytes.into_boxed_slice().into(), permit))
    }
}

fn acquire_permits(
    semaphore: &Arc<Semaphore>,
    count: usize,
    resource: &str,
) -> Result<OwnedSemaphorePermit, ApiError> {
    let permit = Arc::clone(semaphore).try_acquire_many_owned(count as u32);
    permit.map_err(|_| ApiError::from_overload(resource))
}

/// Closing a socket with unread data resets it, and the sender would never see the refusal.
pub(super) async fn discard_body(mut body: Body) {
    let drain = async { while let Some(Ok(_)) = body.frame().await {} };
    timeout(DISCARD_TIMEOUT, drain).await.ok();
}

fn build_size_error() -> ApiError {
    let message =
        format!("the body exceeds {MAX_BODY_BYTES} bytes; split it into several requests");
    ApiError::new(StatusCode::PAYLOAD_TOO_LARGE, "too_large", message)
}
