//! Lets the retry of a long poll continue the read that its caller has abandoned. Otherwise a caller
//! whose timeout is shorter than a page's download would never pass that page.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::{task::JoinSet, time::Instant};

use super::error::ApiError;

const MAX_ABANDONED_POLLS: usize = 8;
/// The time for which a read continues, and keeps its result, without a caller.
const ABANDONED_POLL_LIFETIME: Duration = Duration::from_secs(60);

/// The reads without a caller, newest first, each with its expiry time.
pub(super) struct AbandonedPolls<Query, Page>(Arc<Polls<Query, Page>>);

type Polls<Query, Page> = Mutex<VecDeque<(Poll<Query, Page>, Instant)>>;

/// Dropping it cancels its read.
struct Poll<Query, Page> {
    query: Query,
    wait_ms: Option<u64>,
    read: JoinSet<Result<Page, ApiError>>,
}

/// Adds its poll to `polls` if it is dropped before the read has ended.
struct PollGuard<Query: PartialEq + Send + 'static, Page: Send + 'static> {
    poll: Option<Poll<Query, Page>>,
    polls: Arc<Polls<Query, Page>>,
}

impl<Query, Page> Default for AbandonedPolls<Query, Page> {
    fn default() -> Self {
        Self(Arc::default())
    }
}

impl<Query: PartialEq + Send + 'static, Page: Send + 'static> AbandonedPolls<Query, Page> {
    /// Returns the result of an abandoned read of `query` and `wait_ms`, or else that of `read_page`.
    /// A result that has ended before this call counts only if it is a page that `is_reusable` accepts.
    pub async fn run_poll(
        &self,
        (query, wait_ms): (Query, Option<u64>),
        read_page: impl Future<Output = Result<Page, ApiError>> + Send + 'static,
        is_reusable: impl FnOnce(&Page) -> bool,
    ) -> Result<Page, ApiError> {
        // A read with another `wait_ms` is cancelled, so that it takes no share of a slow link.
        let abandoned = self.take_poll(&query).filter(|poll| poll.wait_ms == wait_ms);
        let mut read = abandoned.map_or_else(JoinSet::new, |poll| poll.read);
        if let Some(Ok(Ok(page))) = read.try_join_next()
            && is_reusable(&page)
        {
            return Ok(page);
        }
        if read.is_empty() {
            read.spawn(read_page);
        }
        let mut guard = PollGuard { poll: None, polls: Arc::clone(&self.0) };
        let result = guard.poll.insert(Poll { query, wait_ms, read }).read.join_next().await;
        guard.poll = None;
        result.expect("the set has one task").map_err(|error| ApiError::from_failure(&error))?
    }

    fn take_poll(&self, query: &Query) -> Option<Poll<Query, Page>> {
        let mut polls = self.0.lock();
        let index = polls.iter().position(|(poll, _)| poll.query == *query)?;
        polls.remove(index).map(|(poll, _)| poll)
    }
}

impl<Query: PartialEq + Send + 'static, Page: Send + 'static> Drop for PollGuard<Query, Page> {
    fn drop(&mut self) {
        let Some(poll) = self.poll.take() else { return };
        let (mut polls, weak_polls) = (self.polls.lock(), Arc::downgrade(&self.polls));
        polls.retain(|(other, _)| other.query != poll.query);
        polls.push_front((poll, Instant::now() + ABANDONED_POLL_LIFETIME));
        polls.truncate(MAX_ABANDONED_POLLS);
        tokio::spawn(async move {
            tokio::time::sleep(ABANDONED_POLL_LIFETIME).await;
            if let Some(polls) = weak_polls.upgrade() {
                polls.lock().retain(|(_, expires_at)| *expires_at > Instant::now());
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use tokio::{sync::oneshot, task::yield_now};

    use super::*;

    type ReadSender = oneshot::Sender<Result<u8, ApiError>>;

    /// Returns the sender of the result of a read whose caller has left.
    fn abandon_poll(polls: &AbandonedPolls<(), u8>) -> ReadSender {
        let (sender, receiver) = oneshot::channel();
        let poll = polls.run_poll(((), None), async { receiver.await.unwrap() }, |_| true);
        assert!(poll.now_or_never().is_none());
        sender
    }

    #[tokio::test]
    async fn a_retry_gets_an_abandoned_page_but_no_earlier_error_or_empty_page() {
        let polls = AbandonedPolls::default();
        let outage = ApiError::from_unavailable("outage");
        for (result, expected) in [(Ok(7), 7), (Ok(0), 1), (Err(outage), 1)] {
            abandon_poll(&polls).send(result).unwrap();
            yield_now().await;
            let retry = polls.run_poll(((), None), async { Ok(1) }, |count| *count > 0);
            assert_eq!(retry.await.unwrap(), expected);
        }
    }

    #[tokio::test]
    async fn a_retry_with_another_wait_cancels_the_abandoned_read() {
        let polls = AbandonedPolls::default();
        let mut sender = abandon_poll(&polls);
        assert_eq!(polls.run_poll(((), Some(0)), async { Ok(1) }, |_| true).await.unwrap(), 1);
        sender.closed().await;
    }
}
