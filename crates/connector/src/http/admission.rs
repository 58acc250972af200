//! Refuses with 429 what cannot be served. The client's window decides how many transfers settle in
//! time. The limits here only bound the memory and CPU time that requests hold.

use std::sync::{Arc, LazyLock};

use axum::{Extension, body::HttpBody, extract::Request, http::Version};
use bytes::Bytes;
use memchr::memmem::Finder;
use pelham_iso20022::MAX_MESSAGE_BYTES;
use pelham_payments::{Settler, Submission};
use pelham_types::MAX_PAYLOAD_BYTES;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit},
    task::JoinSet,
    time::Instant,
};

use super::{
    body::{MAX_INLINE_BYTES, MAX_JSON_BYTES, START_BYTES, discard_request, read_body},
    error::{ApiError, WAITING_TRANSFERS},
    response::ResponsePermit,
    retry_delay::RetryDelay,
    worker::find_backlog,
};

/// The largest message, beside two seconds of 50,000 transfers a second.
pub const DEFAULT_MAX_PENDING_TRANSFERS: u32 = 200_000;

/// The largest message with its payloads, beside as many bytes of other requests.
const MAX_PENDING_BODY_BYTES: usize = 3 * MAX_MESSAGE_BYTES;
/// A longer body has several transfers, or a payload above the limit.
const MAX_SINGLE_BODY_BYTES: u64 = 2 * MAX_PAYLOAD_BYTES as u64;
/// Each holds up to one block or one page of payloads.
const MAX_BULK_READ_COUNT: usize = 64;
/// Event streams stay open, so they have a limit of their own and cannot starve other reads.
const MAX_STREAM_COUNT: usize = 64;

const WAITING_REQUESTS: &str = "requests for this connector's cores";

/// Holds up the later payments of a worker.
pub(super) type StartPermit = Option<SemaphorePermit<'static>>;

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
    retry_delay: RetryDelay,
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
            retry_delay: RetryDelay::default(),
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
        let (count, payload_bytes) =
            payloads.fold((0, 0), |(count, bytes), payload| (count + 1, bytes + payload.len()));
        if count > 1 {
            self.settler.check_bulk_capacity()?;
        }
        let count = usize::min(count, self.max_pending_transfers as usize);
        let excess_bytes = usize::saturating_sub(payload_bytes, body_permit.num_permits());
        Ok([
            acquire_permits(&self.transfers, count, "pending transfers")?,
            self.reserve_bytes(excess_bytes)?,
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

    /// Reads the JSON body of a request that an overload of payments must not hold up, such as a freeze
    /// or an answer to a reservation.
    pub(super) async fn read_body(
        &self,
        request: Request,
    ) -> Result<(Bytes, OwnedSemaphorePermit), ApiError> {
        read_body(request, MAX_JSON_BYTES, |count| self.reserve_bytes(count), |_| Ok(())).await
    }

    /// Reads the JSON body of new payments, unless there is no capacity for one.
    pub(super) async fn read_payments(
        &self,
        request: Request,
    ) -> Result<(Bytes, OwnedSemaphorePermit), ApiError> {
        let (declared_bytes, version) = (request.body().size_hint().lower(), request.version());
        if let Err(error) = self.check_start(declared_bytes, version) {
            discard_request(request);
            return Err(error);
        }
        let body = self.read_body(request).await?;
        drop(self.wait_for_start(&body.0, declared_bytes, version).await?);
        Ok(body)
    }

    /// Like [`Self::read_payments`] for an ISO 20022 message. Its start is always read, because a pacs.002
    /// is exempt: two overloaded banks would let each other's reservations expire. The caller holds the
    /// [`StartPermit`] while it parses the message.
    pub(super) async fn read_message(
        &self,
        request: Request,
    ) -> Result<(Bytes, OwnedSemaphorePermit, StartPermit), ApiError> {
        let (declared_bytes, version) = (request.body().size_hint().lower(), request.version());
        let check_start = |body: &[u8]| match may_have_answers(body) {
            true => Ok(()),
            false => self.check_start(declared_bytes, version),
        };
        let reserve_bytes = |count| self.reserve_bytes(count);
        let (body, permit) =
            read_body(request, MAX_MESSAGE_BYTES, reserve_bytes, check_start).await?;
        let start_permit = match may_have_answers(&body) {
            true => None,
            false => self.wait_for_start(&body, declared_bytes, version).await?,
        };
        Ok((body, permit, start_permit))
    }

    /// Refuses a message that was admitted as a pacs.002, if it has no answers and there is no capacity.
    pub(super) fn check_exemption(&self, body: &[u8], answer_count: usize) -> Result<(), ApiError> {
        match answer_count == 0 && may_have_answers(body) {
            true => self.check_capacity(0).map_err(|error| self.record_refusal(error)),
            false => Ok(()),
        }
    }

    /// Fails if the client's window has filled since the admission of a single payment.
    pub(super) fn check_refusal(&self, submission: &Submission) -> Result<(), ApiError> {
        let refuse = || self.record_refusal(ApiError::from_overload(WAITING_TRANSFERS));
        if submission.is_refused() { Err(refuse()) } else { Ok(()) }
    }

    /// Fails if there is no capacity for a payment whose body of `declared_bytes` may still be on its way.
    fn check_start(&self, declared_bytes: u64, version: Version) -> Result<(), ApiError> {
        if find_backlog().is_some_and(|x| x.refuse_request(declared_bytes as usize, version)) {
            return Err(self.record_refusal(ApiError::from_overload(WAITING_REQUESTS)));
        }
        self.check_capacity(declared_bytes).map_err(|error| self.record_refusal(error))
    }

    /// Waits for the CPU time for a payment whose body has arrived, unless there is no capacity for it.
    async fn wait_for_start(
        &self,
        body: &[u8],
        declared_bytes: u64,
        version: Version,
    ) -> Result<StartPermit, ApiError> {
        let refuse = || self.record_refusal(ApiError::from_overload(WAITING_REQUESTS));
        let permit = match find_backlog() {
            Some(backlog) => {
                Some(backlog.wait_for_start(body.len(), version).await.ok_or_else(refuse)?)
            }
            None => None,
        };
        // Many requests may have passed the first check meanwhile.
        self.check_capacity(declared_bytes).map_err(|error| self.record_refusal(error))?;
        self.retry_delay.record_admission();
        Ok(permit.filter(|_| body.len() <= MAX_INLINE_BYTES))
    }

    fn check_capacity(&self, declared_bytes: u64) -> Result<(), ApiError> {
        self.settler.check_capacity()?;
        let is_bulk = declared_bytes > MAX_SINGLE_BODY_BYTES;
        Ok(if is_bulk { self.settler.check_bulk_capacity() } else { Ok(()) }?)
    }

    fn record_refusal(&self, error: ApiError) -> ApiError {
        error.with_min_delay(self.retry_delay.record_refusal(Instant::now()))
    }

    fn reserve_bytes(&self, count: usize) -> Result<OwnedSemaphorePermit, ApiError> {
        acquire_permits(&self.body_bytes, count, "pending request bytes")
    }
}

/// Returns whether the start of `body` names the body element of a pacs.002.
fn may_have_answers(body: &[u8]) -> bool {
    static FINDER: LazyLock<Finder> = LazyLock::new(|| Finder::new("FIToFIPmtStsRpt"));
    FINDER.find(&body[..body.len().min(START_BYTES)]).is_some()
}

fn acquire_permits(
    semaphore: &Arc<Semaphore>,
    count: usize,
    resource: &str,
) -> Result<OwnedSemaphorePermit, ApiError> {
    let permit = Arc::clone(semaphore).try_acquire_many_owned(count as u32);
    permit.map_err(|_| ApiError::from_overload(resource))
}

#[cfg(test)]
mod tests {
    use std::{io, time::Duration};

    use axum::body::Body;
    use futures_util::{FutureExt, StreamExt, stream};
    use pelham_client::Client;
    use pelham_types::{AccountId, FaultBounds, Network, development::DevelopmentNetwork};

    use super::*;
    use crate::http::{backlog::Backlog, worker::set_backlog};

    #[tokio::test]
    async fn a_lack_of_cpu_time_refuses_a_payment_before_its_body_has_arrived() {
        let bounds = FaultBounds::from_validator_count(6).unwrap();
        let DevelopmentNetwork { genesis, client_keys, .. } =
            DevelopmentNetwork::generate(bounds, &mut rand::rng());
        let network = Arc::new(Network::new(genesis).unwrap());
        let client = Client::new(network, AccountId(0), client_keys[0].clone(), Default::default());
        let admission = Admission::new(1, Settler::new(client.unwrap(), Duration::MAX));
        let build_request = || {
            let start = stream::iter([io::Result::Ok(vec![b' '; START_BYTES])]);
            Request::new(Body::from_stream(start.chain(stream::pending())))
        };
        for (backlog, expected) in
            [(Backlog::default(), None), (Backlog::from_overload(100.0), Some(true))]
        {
            set_backlog(Box::leak(Box::new(backlog)));
            let payments = admission.read_payments(build_request()).now_or_never();
            assert_eq!(payments.map(|result| result.is_err()), expected);
            let message = admission.read_message(build_request()).now_or_never();
            assert_eq!(message.map(|result| result.is_err()), expected);
        }
    }
}
