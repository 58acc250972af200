//! The poll that establishes the newest height, and the configuration as of that height.
//!
//! No certificate can show that a header is the newest, and neither can its time, which wrong
//! clocks can move. So a poll raises the known height to the highest of f + 2k + 1 claims, and
//! is repeated if that height reveals another committee. See `journal/tight-committee-reads.md` for
//! a committee whose quorum is smaller.
//!
//! A busy debtor needs no claims. An entry with a random nonce is in a block that was decided after the
//! nonce was drawn, so it shows all that a poll at that time would. See `journal/connector-freshness.md`.

use std::{
    sync::{Arc, Weak, atomic::Ordering},
    time::Duration,
};

use parking_lot::Mutex;
use pelham_tls::PublicKey;
use pelham_types::{Digest, Genesis, Height, ValidatorIndex, client_protocol::ClientRequest};
use tokio::{
    sync::Semaphore,
    time::{Instant, sleep, timeout_at},
};

use super::{ClaimRule, Reader};
use crate::{CertifiedEntry, Client, ReadError, stopwatch::Stopwatch};

/// The wait of a strict poll for more claims than it needs. It ends only in an outage.
const FURTHER_CLAIMS_TIMEOUT: Duration = Duration::from_secs(2);
/// The time between two checks whether the claims of an unfinished poll reveal another committee.
const COMMITTEE_CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// The most blocks that a stream reads without a proof of the configuration.
const MAX_UNPROVED_BLOCKS: Height = 256;

pub(super) struct Poller {
    /// The owner, for background tasks.
    reader: Weak<Reader>,
    created_at: Stopwatch,
    /// When the last successful poll started.
    started_at: Mutex<Option<Stopwatch>>,
    /// The same for a *strict* poll, which serves callers that accept no age. Its validators first
    /// await the certificates of what they have signed, so it covers receipts that others have just sent.
    strict_started_at: Mutex<Option<Stopwatch>>,
    /// The latest time at which the nonce of a certified entry was not yet drawn.
    nonce_time: Mutex<Option<Stopwatch>>,
    /// Held during a poll.
    poll_permit: Semaphore,
    /// Held by the background poll, and by the background read of the configuration.
    task_permits: [Arc<Semaphore>; 2],
}

impl Poller {
    pub fn new(reader: Weak<Reader>) -> Self {
        let task_permits = [(); 2].map(|()| Arc::new(Semaphore::new(1)));
        let (started_at, strict_started_at, nonce_time) = Default::default();
        let poll_permit = Semaphore::new(1);
        let created_at = Stopwatch::start_now();
        Self {
            reader,
            created_at,
            started_at,
            strict_started_at,
            nonce_time,
            poll_permit,
            task_permits,
        }
    }

    /// Returns whether a successful poll started at most `max_age` before `time`.
    fn is_recent(&self, max_age: Duration, time: Stopwatch) -> bool {
        let started_at = if max_age.is_zero() { &self.strict_started_at } else { &self.started_at };
        started_at.lock().is_some_and(|started_at| started_at.get_age_at(time) <= max_age)
    }

    fn record_nonce_time(&self, time: Instant) {
        let mut nonce_time = self.nonce_time.lock();
        if nonce_time.is_none_or(|known| known.get_instant() < time) {
            // `time` does not show whether a suspension has preceded or followed it.
            *nonce_time =
                Some(self.started_at.lock().unwrap_or(self.created_at).move_start_to(time));
        }
    }

    /// Returns `nonce_time`, if it is at most `max_age` before `time`. It never replaces a strict poll.
    fn find_nonce_time(&self, max_age: Duration, time: Stopwatch) -> Option<Stopwatch> {
        let is_recent = |nonce_time: &Stopwatch| nonce_time.get_age_at(time) <= max_age;
        self.nonce_time.lock().filter(|_| !max_age.is_zero()).filter(is_recent)
    }

    /// Runs `task` in the background, unless an earlier one still holds `permits`.
    fn spawn_task<F: Future<Output = ()> + Send + 'static>(
        &self,
        permits: &Arc<Semaphore>,
        task: impl FnOnce(Arc<Reader>) -> F,
    ) {
        if let Ok(permit) = Arc::clone(permits).try_acquire_owned()
            && let Some(task) = self.reader.upgrade().map(task)
        {
            tokio::spawn(async move { (task.await, permit).0 });
        }
    }
}

impl Client {
    /// States that the [nonce](crate::Transfer::with_nonce) of the submission whose result is `entry` was
    /// drawn after `time`. If [`CertifiedEntry::is_own`], that replaces a poll of the validators at `time`.
    pub fn record_nonce_time(&self, entry: &CertifiedEntry, time: Instant) {
        if entry.is_own() {
            self.reader.record_height(entry.get_header().height);
            self.reader.poller.record_nonce_time(time);
        }
    }
}

impl Reader {
    pub fn get_genesis(&self) -> &Genesis {
        &self.endpoint.network.genesis
    }

    /// Starts from the heights, the poll and the configuration that `other` has verified.
    pub fn inherit_state(&self, other: &Self) {
        self.endpoint.inherit_configuration(&other.endpoint);
        self.record_height(other.known_height.load(Ordering::Relaxed));
        *self.poller.started_at.lock() = *other.poller.started_at.lock();
    }

    /// Like [`Self::poll_validators`]. From half of `max_age` on it polls in the background, so that
    /// frequent callers never wait.
    pub async fn poll_ahead(&self, max_age: Duration) -> Result<(), ReadError> {
        let (max_age, now) = (self.limit_poll_age(max_age), Stopwatch::start_now());
        if !self.poller.is_recent(max_age, now) {
            let poll = Box::pin(self.poll_validators(max_age, self.get_deadline()));
            return self.endpoint.run_until_refused(poll).await;
        }
        if !self.poller.is_recent(max_age / 2, now) {
            self.poller.spawn_task(&self.poller.task_permits[0], |reader| async move {
                // After a failure, callers wait for a poll of their own.
                reader.poll_validators(max_age / 2, reader.get_deadline()).await.ok();
            });
        }
        Ok(())
    }

    /// Waits for a poll that started at most `max_age` before this call. Callers share polls.
    pub(super) async fn poll_validators(
        &self,
        max_age: Duration,
        deadline: Instant,
    ) -> Result<(), ReadError> {
        let max_age = self.limit_poll_age(max_age);
        let (called_at, cause) =
            (Stopwatch::start_now(), "too few validators reported their newest header");
        if self.poller.is_recent(max_age, called_at) {
            return Ok(());
        }
        let permit = timeout_at(deadline, self.poller.poll_permit.acquire()).await;
        let _permit = permit.map_err(|_| self.build_timeout_error(cause))?;
        while !self.poller.is_recent(max_age, called_at) {
            if let Some(nonce_time) = self.poller.find_nonce_time(max_age, called_at) {
                self.prove_configuration(deadline).await?;
                *self.poller.started_at.lock() = Some(nonce_time);
                break;
            }
            if !self.endpoint.is_configuration_proved(1) {
                // Too few validators may be left at the addresses of the genesis.
                self.read_configuration(0, None, deadline).await?;
            }
            let (started_at, validator_keys) = (Stopwatch::start_now(), self.list_validator_keys());
            // Too few validators of the known committee may be left to end the poll.
            let wait_for_other_committee = async {
                while self.list_validator_keys() == validator_keys {
                    sleep(COMMITTEE_CHECK_INTERVAL).await;
                    self.prove_configuration(deadline).await.ok();
                }
            };
            tokio::select! {
                biased;
                result = self.collect_claims(max_age.is_zero(), deadline) => result?,
                () = wait_for_other_committee => continue,
            }
            self.prove_configuration(deadline).await?;
            if self.list_validator_keys() == validator_keys {
                *self.poller.started_at.lock() = Some(started_at);
                if max_age.is_zero() {
                    *self.poller.strict_started_at.lock() = Some(started_at);
                }
            }
        }
        Ok(())
    }

    /// Under a tight committee, each caller needs a new strict poll.
    fn limit_poll_age(&self, max_age: Duration) -> Duration {
        if self.get_claim_rule().is_tight { Duration::ZERO } else { max_age }
    }

    pub(super) fn list_validator_keys(&self) -> Vec<(ValidatorIndex, PublicKey)> {
        let configuration = self.endpoint.get_configuration();
        let validators = configuration.committee.epoch.validator_set.iter_validators();
        validators.map(|(index, validator)| (index, validator.validator_key.0)).collect()
    }

    /// Raises the known height to the highest header of enough validators.
    async fn collect_claims(&self, is_strict: bool, deadline: Instant) -> Result<(), ReadError> {
        let request = match is_strict {
            true => ClientRequest::SignedHeader,
            false => ClientRequest::Header { height: None, min_height: 0 },
        };
        let ClaimRule { count: required_count, added, .. } = self.get_claim_rule();
        let mut fetch = self
            .start_fetch_with_added(request, None, &added)
            .with_deadline(deadline)
            .without_proofs();
        let bounds = self.endpoint.network.bounds;
        // That many include an honest signer of every certificate, and q always suffice.
        let signer_count = bounds.validator_count - bounds.quorum + bounds.get_weak_quorum();
        let target_count =
            required_count.max(if is_strict { self.limit_to_quorum(signer_count) } else { 0 });
        let verify = |response| self.verify_header_response(response, None, 0);
        for _ in 0..required_count {
            fetch.next_answer(target_count, verify).await?;
        }
        let now = Instant::now();
        let wait = FURTHER_CLAIMS_TIMEOUT.min(deadline.duration_since(now) / 2);
        fetch = fetch.with_deadline(now + wait);
        while fetch.answered.len() < target_count
            && fetch.next_answer(target_count, verify).await.is_ok()
        {}
        Ok(())
    }

    /// Adopts the configuration as of the known height.
    async fn prove_configuration(&self, deadline: Instant) -> Result<(), ReadError> {
        let height = self.known_height.load(Ordering::Relaxed);
        if !self.endpoint.is_configuration_proved(height) {
            self.read_configuration(height, None, deadline).await?;
        }
        Ok(())
    }

    /// Keeps the configuration, and so the validators' addresses, as current as a stream that has
    /// reached `height`. `digest` is the configuration's at that height, if the page proves it.
    pub(super) fn follow_configuration(&self, height: Height, digest: Option<Digest>) {
        digest.inspect(|&digest| self.endpoint.record_configuration_digest(height, digest));
        let height = height.saturating_sub(digest.map_or(MAX_UNPROVED_BLOCKS, |_| 0));
        if !self.endpoint.is_configuration_proved(height) {
            self.poller.spawn_task(&self.poller.task_permits[1], |reader| async move {
                // After a failure, the next page starts another read.
                reader.refresh_configuration(height).await.ok();
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn poll_and_nonce_from_before_a_suspension_are_not_recent() {
        const MAX_AGE: Duration = Duration::from_secs(3600);
        for (suspension, expected) in [(Duration::ZERO, true), (2 * MAX_AGE, false)] {
            let poller = Poller::new(Weak::new());
            *poller.started_at.lock() = Some(Stopwatch::start_now().add_suspension(suspension));
            poller.record_nonce_time(Instant::now());
            let now = Stopwatch::start_now();
            assert_eq!(poller.is_recent(MAX_AGE, now), expected);
            assert_eq!(poller.find_nonce_time(MAX_AGE, now).is_some(), expected);
        }
    }
}
