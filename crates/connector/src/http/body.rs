//! Request bodies: their limits, their timeout, and the CPU time of large ones.

use std::time::Duration;

use axum::{
    body::{Body, HttpBody},
    extract::Request,
    http::{StatusCode, header},
};
use bytes::Bytes;
use futures_util::FutureExt;
use http_body_util::BodyExt;
use pelham_iso20022::MAX_MESSAGE_BYTES;
use tokio::{
    runtime::{Handle, RuntimeFlavor},
    sync::{OwnedSemaphorePermit, Semaphore},
    task::block_in_place,
    time::{Instant, timeout, timeout_at},
};

use super::error::ApiError;

/// The limit on any body but an ISO 20022 message.
pub(super) const MAX_JSON_BYTES: usize = 8 << 20;
/// The time for a body, to which each [`MIN_BYTES_PER_SECOND`] that arrive add a second.
const BODY_TIMEOUT: Duration = Duration::from_secs(30);
const MIN_BYTES_PER_SECOND: usize = 1 << 20;
/// The most memory that a `Content-Length` takes before its bytes arrive.
const MAX_PREALLOCATED_BYTES: u64 = 16 << 10;
/// The start of a body, which tells its kind.
pub(super) const START_BYTES: usize = 16 << 10;
/// Parsing this much JSON takes about 10 ms.
pub(super) const MAX_INLINE_BYTES: usize = 1 << 20;
/// The same for the slowest XML.
const MAX_INLINE_XML_BYTES: usize = 64 << 10;

/// Reads up to `max_bytes`, and calls `reserve_bytes` as they arrive, so that a stalled sender holds
/// only what it has sent. Calls `check_start` with the first [`START_BYTES`] or more, or the whole body.
pub(super) async fn read_body(
    request: Request,
    max_bytes: usize,
    reserve_bytes: impl Fn(usize) -> Result<OwnedSemaphorePermit, ApiError>,
    check_start: impl Fn(&[u8]) -> Result<(), ApiError>,
) -> Result<(Bytes, OwnedSemaphorePermit), ApiError> {
    let declared_bytes = request.body().size_hint().lower();
    if declared_bytes > max_bytes as u64 {
        discard_request(request);
        return Err(build_size_error(max_bytes));
    }
    let mut body = request.into_body();
    let mut bytes = Vec::with_capacity(declared_bytes.min(MAX_PREALLOCATED_BYTES) as usize);
    let (mut permit, started_at) = (reserve_bytes(0)?, Instant::now());
    loop {
        let limit = BODY_TIMEOUT + Duration::from_secs((bytes.len() / MIN_BYTES_PER_SECOND) as u64);
        let Ok(frame) = timeout_at(started_at + limit, body.frame()).await else {
            let message = format!("the body did not arrive within {limit:?}");
            return Err(ApiError::new(StatusCode::REQUEST_TIMEOUT, "timeout", message));
        };
        let Some(frame) = frame else {
            if bytes.len() < START_BYTES {
                check_start(&bytes)?;
            }
            return Ok((bytes.into_boxed_slice().into(), permit));
        };
        let frame = frame
            .map_err(|error| ApiError::from_invalid_request(format!("broken body: {error}")))?;
        let data = frame.into_data().unwrap_or_default();
        let previous_length = bytes.len();
        let mut append_data = || {
            if previous_length + data.len() > max_bytes {
                return Err(build_size_error(max_bytes));
            }
            permit.merge(reserve_bytes(data.len())?);
            bytes.extend_from_slice(&data);
            let has_reached_start = (previous_length + 1..=bytes.len()).contains(&START_BYTES);
            if has_reached_start { check_start(&bytes) } else { Ok(()) }
        };
        if let Err(error) = append_data() {
            discard_body(body);
            return Err(error);
        }
    }
}

/// Lets `request` be refused at once. A sender that awaits `100 Continue` is not asked for the body.
pub(super) fn discard_request(request: Request) {
    if !request.headers().contains_key(header::EXPECT) {
        discard_body(request.into_body());
    }
}

/// Reads the rest in the background. Closing a socket with unread data resets it, and a sender that
/// is still writing would never see the refusal.
fn discard_body(mut body: Body) {
    let mut drain = Box::pin(async move { while let Some(Ok(_)) = body.frame().await {} });
    if (&mut drain).now_or_never().is_none() {
        tokio::spawn(timeout(BODY_TIMEOUT, drain));
    }
}

/// Runs `job`, whose time follows `size_bytes`, without delaying small requests. Concurrent jobs have
/// at most the size of one message, because a message's tree takes about eight times its size.
pub(super) fn run_cpu_job<T>(size_bytes: usize, job: impl FnOnce() -> T) -> T {
    static FREE_BYTES: Semaphore = Semaphore::const_new(MAX_MESSAGE_BYTES);
    match size_bytes {
        ..=MAX_INLINE_BYTES => job(),
        _ => run_blocking_job(&FREE_BYTES, size_bytes.min(MAX_MESSAGE_BYTES), job),
    }
}

/// Like [`run_cpu_job`] for XML. A job of up to [`MAX_INLINE_BYTES`] waits for no larger one, because
/// queued payments wait for it.
pub(super) fn run_xml_job<T>(size_bytes: usize, job: impl FnOnce() -> T) -> T {
    static FREE_BYTES: Semaphore = Semaphore::const_new(32 * MAX_INLINE_BYTES);
    match size_bytes > MAX_INLINE_XML_BYTES && size_bytes <= MAX_INLINE_BYTES {
        true => run_blocking_job(&FREE_BYTES, size_bytes, job),
        false => run_cpu_job(size_bytes, job),
    }
}

fn run_blocking_job<T>(free_bytes: &Semaphore, size_bytes: usize, job: impl FnOnce() -> T) -> T {
    if Handle::current().runtime_flavor() == RuntimeFlavor::CurrentThread {
        return job();
    }
    block_in_place(|| {
        let _permit = Handle::current().block_on(free_bytes.acquire_many(size_bytes as u32));
        job()
    })
}

fn build_size_error(max_bytes: usize) -> ApiError {
    let message = format!("the body exceeds {max_bytes} bytes; split it into several requests");
    ApiError::new(StatusCode::PAYLOAD_TOO_LARGE, "too_large", message)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(flavor = "multi_thread", worker_threads = 1)]
    async fn other_tasks_run_while_a_long_message_is_parsed() {
        let parse_message = async {
            let (sender, receiver) = std::sync::mpsc::channel();
            tokio::spawn(async move { sender.send(()) });
            run_xml_job(MAX_INLINE_XML_BYTES + 1, || receiver.recv_timeout(BODY_TIMEOUT))
        };
        assert_eq!(tokio::spawn(parse_message).await.unwrap(), Ok(()));
    }
}
