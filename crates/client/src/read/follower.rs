//! The task that reads a stream's pages of entries.
//!
//! A request for the next page waits for its block, so no timeout can tell a slow validator from a
//! slow round. Instead several *sources* race, each with one request in flight, and the first
//! page that extends the stream counts. The sources are the member's own validator and the last
//! winner, or the last few while the own validator lags. At intervals one more validator joins one
//! race, so sources that all delay lose.
//!
//! Copies of large pages would saturate a large bank's machine. So its further sources are only
//! asked for the next header, and for the page if that has not followed within a tick.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use pelham_flow::{
    Verdict,
    config::{FAULT_MEMORY_US, LARGE_PAGE_ENTRIES, PAGE_SOURCE_COUNT},
};
use pelham_types::{
    MemberSet, ValidatorIndex,
    client_protocol::{ClientRequest, Cursor, ServerMessage},
};
use tokio::{
    sync::mpsc,
    task::JoinSet,
    time::{Instant, sleep, sleep_until, timeout_at},
};

use super::{
    Reader, StreamOptions,
    account_page::AccountPageQuery,
    connection::Response,
    fetch::{MAX_PAGE_TIMEOUT_COUNT, judge_response},
    page::Page,
};
use crate::ReadError;

/// A source that has sent an invalid page waits this many times longer than one that has failed.
const INVALID_DELAY_FACTOR: u32 = 32;
const MAX_EXPLORATION_INTERVAL: Duration = Duration::from_secs(1);
/// The same while many copies are arriving. On a slow link, a copy each second would keep all from ending.
const MAX_RECEIVING_INTERVAL: Duration = Duration::from_secs(30);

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
    /// The start of the page that the own validator was last asked for.
    own_cursor: Cursor,
    /// The last time at which another source won while the own validator was a whole page behind.
    own_lagged_at: Instant,
    requests: JoinSet<(ValidatorIndex, Cursor, bool, Response)>,
    in_flight: MemberSet,
    next_allowed_at: BTreeMap<ValidatorIndex, Instant>,
    explored_at: Instant,
    /// Whether a probe may lead to a copy of a page that is arriving. Each exploration allows one.
    may_copy: bool,
    exploration_interval: Duration,
}

/// Reads consecutive pages from `from` on, whenever `pages` has room.
pub(super) async fn follow_ledger(
    reader: Arc<Reader>,
    StreamOptions { include_outgoing, read, .. }: StreamOptions,
    include_records: bool,
    from: Cursor,
    pages: mpsc::Sender<PageResult>,
) {
    let mut follower = Follower {
        query: AccountPageQuery {
            from,
            min_height: read.min_height,
            include_outgoing,
            include_records,
        },
        sources: reader.endpoint.validator_order.clone(),
        source_count: 1,
        page_entry_count: 0,
        own_cursor: from,
        own_lagged_at: Instant::now(),
        requests: JoinSet::new(),
        in_flight: MemberSet::default(),
        next_allowed_at: BTreeMap::new(),
        explored_at: Instant::now(),
        may_copy: false,
        exploration_interval: reader.retry_delay,
        reader: reader.clone(),
    };
    while let Ok(permit) = pages.reserve().await {
        let query = follower.query;
        let result = match read.validator {
            None => follower.read_page().await,
            validator => {
                let verify = |response| query.verify_response(&reader, response);
                reader.start_fetch(query.get_request(), validator).next_answer(1, verify).await
            }
        };
        if let Ok(page) = &result {
            follower.query.from = page.next;
        }
        permit.send(result.map_err(|error| (error, Instant::now())));
    }
}

impl Follower {
    async fn read_page(&mut self) -> Result<Page, ReadError> {
        let (started_at, mut cause) = (Instant::now(), "no validator answered".to_string());
        let mut timeout_count = 0;
        let page = loop {
            let deadline = self.reader.get_deadline();
            if let Ok(page) = timeout_at(deadline, self.race_sources(started_at, &mut cause)).await
            {
                break page;
            }
            timeout_count += 1;
            // After an error, the caller may drop the stream, and with it the partial page.
            if timeout_count == MAX_PAGE_TIMEOUT_COUNT || !self.is_receiving() {
                return Err(self.reader.build_timeout_error(&cause));
            }
        };
        if self.own_cursor < self.query.from {
            self.own_lagged_at = Instant::now();
        }
        self.page_entry_count = page.entry_count.max(self.page_entry_count * 3 / 4);
        let is_own_lagging = self.own_lagged_at.elapsed() < Duration::from_micros(FAULT_MEMORY_US);
        // On a slow link, copies of a large page of old blocks would delay it further.
        self.source_count = if is_own_lagging && !page.is_full { PAGE_SOURCE_COUNT } else { 1 };
        let read_time = started_at.elapsed().min(self.reader.endpoint.options.read_timeout);
        let min_interval = if page.is_full { 4 * read_time } else { Duration::ZERO };
        self.exploration_interval = self.reader.retry_delay.max(min_interval);
        Ok(page)
    }

    async fn race_sources(&mut self, started_at: Instant, cause: &mut String) -> Page {
        let (reader, next) = (self.reader.clone(), self.query.from);
        loop {
            self.start_request(reader.endpoint.validator_order[0], next, false);
            for index in 0..self.source_count.min(self.sources.len()) {
                self.start_request(self.sources[index], next, index > 0);
            }
            // The pushes of a live stream are also partial messages, so its first explorations never wait.
            let is_postponed = started_at.elapsed() >= MAX_EXPLORATION_INTERVAL
                && reader.has_enough_page_copies(&self.in_flight);
            if !is_postponed && self.explored_at.elapsed() >= self.exploration_interval {
                self.explore_validator();
            }
            let poll_at = match is_postponed {
                true => Instant::now() + reader.retry_delay,
                false => self.explored_at + self.exploration_interval,
            };
            let (validator, from, is_probe, response) = tokio::select! {
                Some(Ok(result)) = self.requests.join_next() => result,
                () = sleep_until(poll_at) => continue,
            };
            self.in_flight.remove(validator);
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
                        return page;
                    }
                }
                Err((verdict, reason)) => {
                    *cause = format!("validator {validator}: {reason}");
                    let factor = if verdict == Verdict::Invalid { INVALID_DELAY_FACTOR } else { 1 };
                    let allowed_at = Instant::now() + factor * reader.retry_delay;
                    self.next_allowed_at.insert(validator, allowed_at);
                    self.sources.push(validator);
                }
            }
        }
    }

    fn is_receiving(&self) -> bool {
        self.count_arriving_copies() > 0
    }

    fn count_arriving_copies(&self) -> u32 {
        let connections = &self.reader.connections;
        self.in_flight.iter().filter(|&source| connections.is_receiving(source)).count() as u32
    }

    /// Asks one more validator. The interval doubles until a page arrives.
    fn explore_validator(&mut self) {
        self.may_copy = true;
        // The limit doubles with each arriving copy after the second. On a slow link each exploration
        // adds a copy, but a validator that trickles counts only once.
        let factor = 2_u32.saturating_pow(self.count_arriving_copies().saturating_sub(2));
        let max_interval = MAX_RECEIVING_INTERVAL.min(factor * MAX_EXPLORATION_INTERVAL);
        let max_interval = self.exploration_interval.max(max_interval);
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
        if !self.in_flight.insert(validator) {
            return;
        }
        if validator == self.reader.endpoint.validator_order[0] {
            self.own_cursor = from;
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
