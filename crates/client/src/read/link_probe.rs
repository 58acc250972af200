//! Decides whether a further copy of a page would arrive sooner than those that are arriving.
//!
//! A source that trickles looks like a slow link, on which a copy would only take a share. So the
//! client first downloads a small *probe* from another validator. If that is over twice as fast as the
//! page's sources, the link has spare capacity. See `journal/downlink-probes.md`.

use std::{collections::BTreeMap, time::Duration};

use pelham_types::{
    ValidatorIndex,
    client_protocol::{ClientRequest, MAX_MESSAGE_BYTES, MAX_PADDING_BYTES, ServerMessage},
};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::{Reader, connection::ConnectionPool};

const MIN_PROBE_BYTES: u64 = 4 << 10;
/// The time between two checks whether the sources have outrun a probe.
const POLL_INTERVAL: Duration = Duration::from_millis(25);
/// In sampling periods. Another validator is then probed.
const PROBE_TIMEOUT_FACTOR: u32 = 4;
/// In sampling periods. After the sources have outrun a probe, it keeps probes below a fifth of the link.
const PROBE_PAUSE_FACTOR: u32 = 8;

/// The validators that have a request in flight.
#[derive(Clone, Default)]
pub(super) struct PageSources(BTreeMap<ValidatorIndex, PageRequest>);

#[derive(Clone, Copy)]
struct PageRequest {
    requested_at: Instant,
    /// The bytes that the validator had sent before.
    earlier_bytes: u64,
}

/// What the probes of one client share.
#[derive(Default)]
pub(super) struct ProbeSchedule {
    next_allowed_at: Option<Instant>,
    /// Selects the next validator.
    probe_count: usize,
}

impl PageSources {
    /// Returns false if `validator` already has a request in flight.
    pub fn add_source(&mut self, connections: &ConnectionPool, validator: ValidatorIndex) -> bool {
        let is_new = !self.0.contains_key(&validator);
        self.0.entry(validator).or_insert_with(|| PageRequest {
            requested_at: Instant::now(),
            earlier_bytes: connections.count_received_bytes(validator),
        });
        is_new
    }

    pub fn remove_source(&mut self, validator: ValidatorIndex) {
        self.0.remove(&validator);
    }

    pub fn has_source(&self, validator: ValidatorIndex) -> bool {
        self.0.contains_key(&validator)
    }

    /// Returns whether a message of any source has partly arrived.
    pub fn is_receiving(&self, connections: &ConnectionPool) -> bool {
        self.0.keys().any(|&source| connections.is_receiving(source))
    }

    /// Counts at most one largest message of each source, so that none looks busy for ever.
    fn count_received_bytes(&self, connections: &ConnectionPool) -> u64 {
        let count_bytes = |(&source, &PageRequest { earlier_bytes, .. }): (_, &PageRequest)| {
            let size_bytes = connections.count_received_bytes(source).saturating_sub(earlier_bytes);
            size_bytes.min(MAX_MESSAGE_BYTES as u64)
        };
        self.0.iter().map(count_bytes).sum()
    }
}

impl Reader {
    /// Returns the end of the period in which no request is added to `sources`, if that has not passed.
    ///
    /// One of any f + k + 1 sources is honest and timely. If all are silent, the link is probably
    /// slow, and each further request would become a copy. So they get half of the read timeout.
    pub(super) fn get_hedge_pause_end(&self, sources: &PageSources) -> Option<Instant> {
        let mut request_times = Vec::from_iter(sources.0.values().map(|x| x.requested_at));
        request_times.sort_unstable();
        let requested_at = *request_times.get(self.count_possibly_silent_sources())?;
        let pause_end = requested_at + self.get_deadline().duration_since(Instant::now()) / 2;
        (pause_end > Instant::now()).then_some(pause_end)
    }

    fn count_possibly_silent_sources(&self) -> usize {
        let bounds = self.endpoint.network.bounds;
        bounds.byzantine_count + bounds.silenced_count
    }

    /// Waits until no response of `sources` is arriving, or a probe shows that they leave most of the link unused.
    pub(super) async fn wait_for_spare_link(&self, sources: PageSources) {
        let (connections, period) = (&self.connections, self.retry_delay);
        let count_bytes = || sources.count_received_bytes(connections);
        let wait_for_bytes = async |size_bytes| {
            let earlier_bytes = count_bytes();
            while count_bytes().saturating_sub(earlier_bytes) < size_bytes {
                sleep(POLL_INTERVAL).await;
            }
        };
        let run_probes = async {
            loop {
                let allowed_at = self.probe_schedule.lock().next_allowed_at;
                sleep_until(allowed_at.unwrap_or_else(Instant::now)).await;
                let earlier_bytes = count_bytes();
                sleep(period).await;
                let size_bytes = (2 * count_bytes().saturating_sub(earlier_bytes))
                    .clamp(MIN_PROBE_BYTES, MAX_PADDING_BYTES.into());
                let probe =
                    timeout(PROBE_TIMEOUT_FACTOR * period, self.read_probe(&sources, size_bytes));
                tokio::select! {
                    biased;
                    () = wait_for_bytes(size_bytes / 2) => {
                        let allowed_at = Instant::now() + PROBE_PAUSE_FACTOR * period;
                        self.probe_schedule.lock().next_allowed_at = Some(allowed_at);
                    }
                    result = probe => if result == Ok(true) { return },
                }
            }
        };
        let wait_for_silence = async {
            while sources.is_receiving(connections) {
                sleep(POLL_INTERVAL).await;
            }
        };
        tokio::select! {
            biased;
            () = wait_for_silence => {}
            () = run_probes => {}
        }
    }

    /// Returns whether the next validator that is not among `sources` has sent `size_bytes`.
    async fn read_probe(&self, sources: &PageSources, size_bytes: u64) -> bool {
        // The bytes of the own validator cross no link between banks.
        let others = self.endpoint.validator_order[1..].iter().copied();
        let candidates = Vec::from_iter(others.filter(|x| !sources.0.contains_key(x)));
        let index = {
            let mut schedule = self.probe_schedule.lock();
            schedule.probe_count += 1;
            schedule.probe_count.checked_rem(candidates.len())
        };
        let Some(index) = index else { return false };
        let request = ClientRequest::Padding { size_bytes: size_bytes as u32 };
        let response = self.connections.send_request(candidates[index], request).await;
        matches!(response, Ok(ServerMessage::Padding(bytes)) if bytes.len() as u64 == size_bytes)
    }
}
