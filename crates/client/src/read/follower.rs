//! The task that reads a stream's pages of entries.
//!
//! A request for the next page waits for its block, so no timeout can tell a slow validator from a
//! slow round. Instead several *sources* race, each with one request in flight, and the first
//! page that extends the stream counts. The sources are the member's own validator and the last
//! few winners. At intervals one more validator joins one race, so sources that all delay lose.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use pelham_flow::{Verdict, config::PAGE_SOURCE_COUNT};
use pelham_types::{MemberSet, ValidatorIndex, client_protocol::Cursor};
use tokio::{
    sync::mpsc,
    task::JoinSet,
    time::{Instant, sleep_until, timeout_at},
};

use super::{
    Reader, StreamOptions,
    account_page::AccountPageQuery,
    connection::Response,
    failover::{Answer, Query},
    page::Page,
};
use crate::ReadError;

/// A source that has sent an invalid page waits this many times longer than one that has failed.
const INVALID_DELAY_FACTOR: u32 = 32;
const MAX_EXPLORATION_INTERVAL: Duration = Duration::from_secs(1);

/// A page, or an error and its time.
pub(super) type PageResult = Result<Page, (ReadError, Instant)>;

struct Follower {
    reader: Arc<Reader>,
    /// The query for the next page.
    query: AccountPageQuery,
    /// All validators. A winner moves to the front, and one that fails or has had its race to the back.
    sources: Vec<ValidatorIndex>,
    /// 1 while the stream reads large pages of old blocks.
    source_count: usize,
    requests: JoinSet<(ValidatorIndex, Cursor, Response)>,
    in_flight: MemberSet,
    next_allowed_at: BTreeMap<ValidatorIndex, Instant>,
    explored_at: Instant,
    exploration_interval: Duration,
}

/// Reads consecutive pages from `from` on, whenever `pages` has room.
pub(super) async fn follow_ledger(
    reader: Arc<Reader>,
    StreamOptions { include_outgoing, read, .. }: StreamOptions,
    from: Cursor,
    pages: mpsc::Sender<PageResult>,
) {
    let mut follower = Follower {
        query: AccountPageQuery { from, min_height: read.min_height, include_outgoing },
        sources: reader.endpoint.validator_order.clone(),
        source_count: 1,
        requests: JoinSet::new(),
        in_flight: MemberSet::default(),
        next_allowed_at: BTreeMap::new(),
        explored_at: Instant::now(),
        exploration_interval: reader.get_retry_delay(),
        reader: reader.clone(),
    };
    while let Ok(permit) = pages.reserve().await {
        let result = match read.validator {
            None => follower.read_page().await,
            validator => reader.run_query(&follower.query, validator).await.map(Answer::into_inner),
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
        let timeout = self.reader.endpoint.options.read_timeout;
        let result = timeout_at(self.reader.get_deadline(), self.race_sources(&mut cause)).await;
        let page = result.map_err(|_| ReadError::Timeout { timeout, cause })?;
        (self.source_count, self.exploration_interval) = match page.is_full {
            // On a slow link, copies of a large page would delay it further.
            true => (1, self.reader.get_retry_delay().max(4 * started_at.elapsed())),
            false => (PAGE_SOURCE_COUNT, self.reader.get_retry_delay()),
        };
        Ok(page)
    }

    async fn race_sources(&mut self, cause: &mut String) -> Page {
        let (reader, next) = (self.reader.clone(), self.query.from);
        loop {
            self.start_request(reader.endpoint.validator_order[0], next);
            for index in 0..self.source_count.min(self.sources.len()) {
                self.start_request(self.sources[index], next);
            }
            if self.explored_at.elapsed() >= self.exploration_interval {
                self.explore_validator();
            }
            let (validator, from, response) = tokio::select! {
                Some(Ok(result)) = self.requests.join_next() => result,
                () = sleep_until(self.explored_at + self.exploration_interval) => continue,
            };
            self.in_flight.remove(validator);
            match response.as_ref().ok().and_then(|message| message.get_page_end()) {
                // The request followed an invalid page, so its response would leave a gap.
                _ if from > next => continue,
                // Another source has won, so the page is not worth verifying.
                Some(end) if from < end && end <= next => continue,
                // The next page is on its way while this one is verified and delivered.
                Some(end) if end > next => self.start_request(validator, end),
                _ => {}
            }
            let query = AccountPageQuery { from, ..self.query };
            let result = reader.judge_response(&query, validator, response, cause).await;
            self.sources.retain(|&source| source != validator);
            match result.map(Answer::into_inner) {
                Ok(mut page) => {
                    self.sources.insert(0, validator);
                    page.entries.retain(|entry| entry.get_cursor() >= next);
                    if page.next > next {
                        return page;
                    }
                }
                Err(verdict) => {
                    let factor = if verdict == Verdict::Invalid { INVALID_DELAY_FACTOR } else { 1 };
                    let allowed_at = Instant::now() + factor * reader.get_retry_delay();
                    self.next_allowed_at.insert(validator, allowed_at);
                    self.sources.push(validator);
                }
            }
        }
    }

    /// Asks one more validator. The interval doubles until a page arrives.
    fn explore_validator(&mut self) {
        let max_interval = self.exploration_interval.max(MAX_EXPLORATION_INTERVAL);
        self.exploration_interval = max_interval.min(2 * self.exploration_interval);
        self.explored_at = Instant::now();
        if let Some(&validator) = self.sources.get(self.source_count) {
            self.sources[self.source_count..].rotate_left(1);
            self.start_request(validator, self.query.from);
        }
    }

    /// Does nothing if `validator` has a request in flight.
    fn start_request(&mut self, validator: ValidatorIndex, from: Cursor) {
        if self.in_flight.insert(validator) {
            let request = AccountPageQuery { from, ..self.query }.get_request();
            let (reader, allowed_at) =
                (self.reader.clone(), self.next_allowed_at.remove(&validator));
            self.requests.spawn(async move {
                if let Some(time) = allowed_at {
                    sleep_until(time).await;
                }
                (validator, from, reader.connections.send_request(validator, request).await)
            });
        }
    }
}
