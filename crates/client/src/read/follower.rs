//! The task that reads a stream's pages of entries.
//!
//! A request for the next page waits for its block, so no timeout can tell a slow validator from a
//! slow round. Instead several *sources* race, each with one request in flight, and the first
//! page that extends the stream counts. The sources are the *primary* and the last
//! winner, or the last few while the primary lags. At intervals one more validator joins one
//! race, so sources that all delay lose.
//!
//! The primary is the member's own validator. But a validator scans each block once for each
//! partition, so most streams of small partitions use another one, which they replace when it lags.
//!
//! Copies of large pages would saturate a large bank's machine. So its further sources are only
//! asked for the next header, and for the page if that has not followed within a tick. They would
//! also fill a slow link. So beside an arriving page, a validator joins only after a probe of the
//! link, except in the first second of a current stream's page.

use std::{collections::BTreeMap, future::ready, pin::pin, sync::Arc, time::Duration};

use futures_util::future::{OptionFuture, select_ok};
use parking_lot::Mutex;
use pelham_flow::{
    Verdict,
    config::{FAULT_MEMORY_US, LARGE_PAGE_ENTRIES, PAGE_SOURCE_COUNT},
};
use pelham_types::{
    Partition, ValidatorIndex,
    client_protocol::{ClientRequest, Cursor, OBSERVER, ServerMessage},
};
use tokio::{
    sync::mpsc,
    task::JoinSet,
    time::{Instant, sleep, sleep_until},
};

use super::{
    Reader, account_page::AccountPageQuery, connection::Response, fetch::judge_response,
    link_probe::PageSources, page::Page,
};
use crate::ReadError;

/// A source that has sent an invalid page waits this many times longer than one that has failed.
const INVALID_DELAY_FACTOR: u32 = 32;
const MAX_EXPLORATION_INTERVAL: Duration = Duration::from_secs(1);
/// Of the partitions with at most this many buckets, only the first reads from the own validator.
const MAX_SMALL_PARTITION_BUCKETS: u32 = Partition::BUCKET_COUNT / 4;

/// A page, or an error and its time.
pub(super) type PageResult = Result<Page, (ReadError, Instant)>;

struct Follower {
    reader: Arc<Reader>,
    /// The query for the next page.
    query: AccountPageQuery,
    /// All validators. A winner moves to the front, and one that fails or has had its race to the back.
    sources: Vec<ValidatorIndex>,
    source_count: usize,
    /// The member's entries in a recent page. It rises at once and falls slowly.
    page_entry_count: u64,
    /// The source that takes part in every race.
    primary: ValidatorIndex,
    /// The start of the page that the primary was last asked for.
    primary_cursor: Cursor,
    /// The last time at which another source won while the primary was a whole page behind.
    primary_lagged_at: Instant,
    requests: JoinSet<(ValidatorIndex, Cursor, bool, Response)>,
    /// The timeout of a race reads it too.
    in_flight: Arc<Mutex<PageSources>>,
    /// Whether the last page has reached the newest block.
    is_current: bool,
    next_allowed_at: BTreeMap<ValidatorIndex, Instant>,
    explored_at: Instant,
    /// Whether a probe may lead to a copy of a page that is arriving. Each exploration allows one.
    may_copy: bool,
    exploration_interval: Duration,
}

/// Reads consecutive pages from the start of `query` on, whenever `pages` has room.
pub(super) async fn follow_ledger(
    reader: Arc<Reader>,
    query: AccountPageQuery,
    validator: Option<ValidatorIndex>,
    pages: mpsc::Sender<PageResult>,
) {
    let sources = order_sources(&reader.endpoint.validator_order, query.partition);
    let mut follower = Follower {
        query,
        primary: sources[0],
        sources,
        source_count: 1,
        page_entry_count: 0,
        primary_cursor: query.from,
        primary_lagged_at: Instant::now(),
        requests: JoinSet::new(),
        in_flight: Arc::default(),
        is_current: false,
        next_allowed_at: BTreeMap::new(),
        explored_at: Instant::now(),
        may_copy: false,
        exploration_interval: reader.retry_delay,
        reader: reader.clone(),
    };
    while let Ok(permit) = pages.reserve().await {
        let query = follower.query;
        let (request, verify) = (query.get_request(), |x| query.verify_response(&reader, x));
        let result = match validator {
            None => match reader.try_observer(&request, reader.get_deadline(), verify).await {
                Some(page) => Ok(page),
                None => follower.read_page().await,
            },
            validator => reader.start_fetch(request, validator).next_answer(1, verify).await,
        };
        let result = match result {
            Ok(page) => prove_configuration(&reader, &page, validator).await.map(|()| page),
            error => error,
        };
        if let Ok(page) = &result {
            follower.query.from = page.next;
        }
        permit.send(result.map_err(|error| (error, Instant::now())));
    }
}

/// Waits until the known configuration has every change up to the entries of `page`. An older one would give
/// them another business date, or lack their currency.
async fn prove_configuration(
    reader: &Reader,
    page: &Page,
    validator: Option<ValidatorIndex>,
) -> Result<(), ReadError> {
    let height = page.entries.last().map_or(0, |entry| entry.get_header().height);
    if validator.is_some() || reader.endpoint.options.observer_address.is_none() {
        return reader.prove_height(height, validator).await;
    }
    // The observer serves a stream while no validator answers, but it must not be able to stall one.
    let proofs = [Some(OBSERVER), None].map(|source| Box::pin(reader.prove_height(height, source)));
    select_ok(proofs).await.map(drop)
}

/// Returns `validator_order`, which starts with the own validator, with the primary of `partition` first.
fn order_sources(validator_order: &[ValidatorIndex], partition: Partition) -> Vec<ValidatorIndex> {
    let mut sources = validator_order.to_vec();
    if partition.count_buckets() <= MAX_SMALL_PARTITION_BUCKETS {
        sources.rotate_left(partition.get_first_bucket() as usize % validator_order.len());
    }
    sources
}

impl Follower {
    async fn read_page(&mut self) -> Result<Page, ReadError> {
        let started_at = Instant::now();
        let page = self.race_sources(started_at).await?;
        if self.primary_cursor < self.query.from {
            self.primary_lagged_at = Instant::now();
            if self.primary != self.reader.endpoint.validator_order[0] {
                (self.primary, self.primary_cursor) = (self.sources[0], page.next);
            }
        }
        self.page_entry_count = page.entry_count.max(self.page_entry_count * 3 / 4);
        let is_primary_lagging =
            self.primary_lagged_at.elapsed() < Duration::from_micros(FAULT_MEMORY_US);
        // On a slow link, copies of a large page of old blocks would delay it further.
        self.source_count = if is_primary_lagging && !page.is_full { PAGE_SOURCE_COUNT } else { 1 };
        let min_interval = if page.is_full { 4 * started_at.elapsed() } else { Duration::ZERO };
        self.exploration_interval =
            self.reader.retry_delay.max(min_interval.min(MAX_EXPLORATION_INTERVAL));
        self.is_current = !page.is_full;
        Ok(page)
    }

    async fn race_sources(&mut self, started_at: Instant) -> Result<Page, ReadError> {
        let (reader, next) = (self.reader.clone(), self.query.from);
        // After an error, the caller may drop the stream, and with it a partial page.
        let in_flight = Arc::clone(&self.in_flight);
        let is_source = |validator| in_flight.lock().has_source(validator);
        let mut timeout = pin!(reader.wait_for_page_timeout(reader.get_deadline(), is_source));
        let (mut is_expired, mut cause) = (false, "no validator answered".to_string());
        // The readers of a bank's partitions would together overload its lagging validator.
        let is_primary_spare = self.source_count > 1
            && self.query.partition != Partition::ALL
            && self.primary != self.sources[0];
        let mut link_probe = None;
        loop {
            if !is_expired {
                self.start_request(self.primary, next, is_primary_spare);
                for index in 0..self.source_count.min(self.sources.len()) {
                    self.start_request(self.sources[index], next, index > 0);
                }
            }
            let explore_at = self.get_exploration_time(started_at);
            // The timeout ends the wait for responses, but not the verification of those that have arrived.
            let (validator, from, is_probe, response) = tokio::select! {
                biased;
                () = &mut timeout, if !is_expired => {
                    is_expired = true;
                    continue;
                }
                Some(Ok(result)) = self.requests.join_next(), if !is_expired => result,
                () = sleep_until(explore_at), if !is_expired && link_probe.is_none() => {
                    // The pushes of a current stream are partial messages too.
                    if self.is_current && started_at.elapsed() < MAX_EXPLORATION_INTERVAL {
                        self.explore_validator();
                    } else {
                        link_probe = Some(Box::pin(reader.wait_for_spare_link(in_flight.lock().clone())));
                    }
                    continue;
                }
                Some(()) = OptionFuture::from(link_probe.as_mut()), if !is_expired => {
                    link_probe = None;
                    self.explore_validator();
                    continue;
                }
                () = ready(()), if is_expired => match self.requests.try_join_next() {
                    Some(Ok(result)) => result,
                    _ => return Err(reader.build_timeout_error(&cause)),
                },
            };
            in_flight.lock().remove_source(validator);
            if is_probe && matches!(response, Ok(ServerMessage::Header(_))) {
                if from == next && (!self.is_receiving() || std::mem::take(&mut self.may_copy)) {
                    self.start_request(validator, next, false);
                }
                continue;
            }
            match response.as_ref().ok().and_then(|message| message.get_page_end()) {
                // The request followed an invalid page, so its response would leave a gap.
                _ if from > next => continue,
                // Another source has won, so the page is not worth verifying.
                Some(end) if from < end && end <= next => continue,
                // The next page is on its way while this one is verified and delivered.
                Some(end) if end > next => self.start_request(validator, end, false),
                _ => {}
            }
            let query = AccountPageQuery { from, ..self.query };
            let verify = |response| query.verify_response(&reader, response);
            let result = judge_response(validator, response, verify).await;
            self.sources.retain(|&source| source != validator);
            match result {
                Ok(mut page) => {
                    self.sources.insert(0, validator);
                    page.entries.retain(|entry| entry.get_cursor() >= next);
                    if page.next > next {
                        return Ok(page);
                    }
                }
                Err((verdict, reason)) => {
                    cause = format!("validator {validator}: {reason}");
                    let factor = if verdict == Verdict::Invalid { INVALID_DELAY_FACTOR } else { 1 };
                    let allowed_at = Instant::now() + factor * reader.retry_delay;
                    self.next_allowed_at.insert(validator, allowed_at);
                    self.sources.push(validator);
                }
            }
        }
    }

    /// Returns the time at which one more validator joins the race that began at `started_at`.
    fn get_exploration_time(&self, started_at: Instant) -> Instant {
        if self.is_current {
            return self.explored_at + self.exploration_interval;
        }
        // A page of a backlog is not due before its own interval has passed.
        let due_at = self.explored_at.max(started_at) + self.exploration_interval;
        let pause_end = self.reader.get_hedge_pause_end(&self.in_flight.lock());
        pause_end.map_or(due_at, |pause_end| pause_end.max(due_at))
    }

    fn is_receiving(&self) -> bool {
        self.in_flight.lock().is_receiving(&self.reader.connections)
    }

    /// Asks one more validator. The interval doubles until a page arrives.
    fn explore_validator(&mut self) {
        self.may_copy = true;
        let max_interval = self.exploration_interval.max(MAX_EXPLORATION_INTERVAL);
        self.exploration_interval = max_interval.min(2 * self.exploration_interval);
        self.explored_at = Instant::now();
        if let Some(&validator) = self.sources.get(self.source_count) {
            self.sources[self.source_count..].rotate_left(1);
            self.start_request(validator, self.query.from, true);
        }
    }

    /// Does nothing if `validator` has a request in flight. If it `is_spare` and pages are large, the
    /// request is a *probe* for the header.
    fn start_request(&mut self, validator: ValidatorIndex, from: Cursor, is_spare: bool) {
        if !self.in_flight.lock().add_source(&self.reader.connections, validator) {
            return;
        }
        if validator == self.primary {
            self.primary_cursor = from;
        }
        let is_probe = is_spare && self.page_entry_count >= LARGE_PAGE_ENTRIES;
        let request = match is_probe {
            true => ClientRequest::Header { height: Some(from.height), min_height: 0 },
            false => AccountPageQuery { from, ..self.query }.get_request(),
        };
        let (reader, allowed_at) = (self.reader.clone(), self.next_allowed_at.remove(&validator));
        self.requests.spawn(async move {
            if let Some(time) = allowed_at {
                sleep_until(time).await;
            }
            let response = reader.connections.send_request(validator, request).await;
            if is_probe {
                sleep(Duration::from_millis(reader.endpoint.network.genesis.timing.tick_ms)).await;
            }
            (validator, from, is_probe, response)
        });
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn small_partitions_have_distinct_primaries_and_large_ones_the_own_validator() {
        let order = Vec::from_iter(ValidatorIndex::iter_first(120));
        let collect_primaries = |count| {
            let partitions = (0..count).map(|index| Partition::new(index, count).unwrap());
            BTreeSet::from_iter(partitions.map(|partition| order_sources(&order, partition)[0]))
        };
        let primaries = [1, 3, 4, 16].map(collect_primaries);
        assert!(primaries.iter().all(|set| set.contains(&order[0])));
        assert_eq!(primaries.map(|set| set.len()), [1, 1, 4, 16]);
    }
}
