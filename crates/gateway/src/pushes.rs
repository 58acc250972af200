//! Gets payloads to their creditors ahead of the certificate.
//!
//! A gateway *pushes* the payloads of its queued bundles when it seals a batch. Another gateway may
//! be silenced or Byzantine, so a read replica also *announces* a creditor's instructions in every
//! available batch, and reads from slices those whose payloads the creditor lacks.

use std::{
    collections::{HashMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use parking_lot::Mutex;
use pelham_execution::Store;
use pelham_flow::config::{ANNOUNCEMENT_LEASE_US, ReadTiming};
use pelham_sync::{PayloadLocation, SyncService};
use pelham_types::{
    AccountId, BatchId, Bundle, HashedBatch, Instruction, Partition,
    client_protocol::{ServerMessage, split_payload_requests},
};
use tokio::{
    sync::Notify,
    time::{Instant, sleep},
};

use crate::{BundleSink, Recipient, session::Requester};

/// A member's subscriptions have at most this many buckets in total: four copies of each payload. A
/// further one replaces the oldest.
const MAX_SUBSCRIBED_BUCKETS: u32 = 4 * Partition::BUCKET_COUNT;
/// A creditor's payloads leave at once when they reach this size.
const MAX_PENDING_BYTES: usize = 1 << 20;
/// One for the payloads that are missing, and one for those that another replica fails to deliver.
const REQUESTS_PER_ANNOUNCEMENT: usize = 2;
/// The time between two checks whether an available batch has been fetched.
const BATCH_POLL_INTERVAL: Duration = Duration::from_millis(10);
const ANNOUNCEMENT_LEASE: Duration = Duration::from_micros(ANNOUNCEMENT_LEASE_US);

#[derive(Default)]
pub(crate) struct PayloadPusher {
    creditors: Mutex<HashMap<AccountId, Creditor>>,
    seal_signal: Notify,
    /// Separate from `creditors`, because the thread that handles frames takes it.
    available: Mutex<AvailableBatches>,
    availability_signal: Notify,
}

#[derive(Default)]
struct AvailableBatches {
    /// The end of the last lease.
    leased_until: Option<Instant>,
    /// The batches to announce once they are stored, each with the time at which that is given up.
    ids: Vec<(BatchId, Instant)>,
}

#[derive(Default)]
struct Creditor {
    /// Oldest first.
    subscribers: Vec<Subscriber>,
    payloads: Vec<(Instruction, Bytes)>,
    pending_bytes: usize,
}

struct Subscriber {
    requester: Requester,
    partition: Partition,
    leased_until: Option<Instant>,
    announcement_count: u64,
    /// The latest ones, oldest first.
    announcements: VecDeque<Announcement>,
}

struct Announcement {
    /// `None` once requested.
    locations: Vec<Option<PayloadLocation>>,
    request_count: usize,
    expires_at: Instant,
}

impl PayloadPusher {
    /// Pushes the payloads in `partition` for `requester`'s member to it, until its connection closes.
    pub fn add_subscriber(&self, requester: Requester, partition: Partition) {
        let mut creditors = self.creditors.lock();
        let subscribers = &mut creditors.entry(requester.get_member()).or_default().subscribers;
        subscribers.retain(|subscriber| subscriber.requester.is_connected());
        // Requests for the connection's earlier announcements may be on their way.
        let index = subscribers.iter().position(|x| x.requester.has_same_connection(&requester));
        let (leased_until, announcement_count, announcements) = (index
            .map(|x| subscribers.remove(x)))
        .map_or_else(Default::default, |x| (x.leased_until, x.announcement_count, x.announcements));
        subscribers.push(Subscriber {
            requester,
            partition,
            leased_until,
            announcement_count,
            announcements,
        });
        while subscribers.iter().map(|x| x.partition.count_buckets()).sum::<u32>()
            > MAX_SUBSCRIBED_BUCKETS
        {
            subscribers.remove(0);
        }
    }

    /// Returns the partition to which `requester`'s connection has subscribed, or else the whole.
    pub fn get_partition(&self, requester: &Requester) -> Partition {
        find_subscriber(&mut self.creditors.lock(), requester)
            .map_or(Partition::ALL, |x| x.partition)
    }

    /// Starts or extends the announcements to `requester`'s connection, if that has subscribed.
    pub fn renew_lease(&self, requester: &Requester) -> Option<()> {
        let leased_until = Some(Instant::now() + ANNOUNCEMENT_LEASE);
        self.available.lock().leased_until = leased_until;
        find_subscriber(&mut self.creditors.lock(), requester)?.leased_until = leased_until;
        Some(())
    }

    /// Returns the payloads at `indexes` of an announcement, which serves each of them once.
    pub fn take_announced(
        &self,
        requester: &Requester,
        sequence: u64,
        indexes: &[u16],
    ) -> Option<Vec<PayloadLocation>> {
        let mut creditors = self.creditors.lock();
        let Subscriber { announcement_count, announcements, .. } =
            find_subscriber(&mut creditors, requester)?;
        let age = announcement_count.checked_sub(sequence)?;
        let open = announcements.iter_mut().nth_back(age as usize)?;
        open.request_count += 1;
        (open.request_count <= REQUESTS_PER_ANNOUNCEMENT).then_some(())?;
        indexes.iter().map(|&index| open.locations.get_mut(usize::from(index))?.take()).collect()
    }

    /// Queues the pushes of `bundle`, which has been verified against `payloads`.
    pub fn push_bundle(&self, bundle: &Bundle, payloads: &Bytes) {
        let mut creditors = self.creditors.lock();
        for (instruction, range) in bundle.instructions.iter().zip(bundle.iter_payload_ranges()) {
            if !range.is_empty()
                && let Some(creditor) = creditors.get_mut(&instruction.creditor)
            {
                creditor.pending_bytes += size_of::<Instruction>() + range.len();
                creditor.payloads.push((*instruction, payloads.slice(range)));
                if creditor.pending_bytes >= MAX_PENDING_BYTES {
                    creditor.flush_payloads();
                }
            }
        }
    }

    /// Records that this validator has sealed a batch.
    pub fn record_seal(&self) {
        self.seal_signal.notify_one();
    }

    pub fn record_available_batches(&self, ids: impl Iterator<Item = BatchId>) {
        let (mut available, now) = (self.available.lock(), Instant::now());
        if available.leased_until > Some(now) {
            available.ids.extend(ids.map(|id| (id, now + ANNOUNCEMENT_LEASE)));
            self.availability_signal.notify_one();
        }
    }

    /// Sends each creditor one message for each seal.
    pub async fn run_pushes(self: Arc<Self>) {
        loop {
            self.seal_signal.notified().await;
            self.creditors.lock().retain(|_, creditor| {
                creditor.flush_payloads();
                !creditor.subscribers.is_empty()
            });
        }
    }

    /// Announces to all subscribers at once, so that their requests share one request batch.
    pub async fn run_announcements(
        self: Arc<Self>,
        store: Arc<Store>,
        sync: Arc<SyncService>,
        sink: Arc<dyn BundleSink>,
        timing: ReadTiming,
    ) {
        loop {
            while self.available.lock().ids.is_empty() {
                self.availability_signal.notified().await;
            }
            let (ids, deadlines): (Vec<_>, Vec<_>) = self.available.lock().ids.drain(..).unzip();
            let mut batches = Vec::new();
            for ((batch, id), deadline) in
                store.pending.get_batches(&ids).into_iter().zip(ids).zip(deadlines)
            {
                match batch {
                    Some(batch) => batches.extend(batch.cached),
                    None if Instant::now() < deadline => {
                        self.available.lock().ids.push((id, deadline))
                    }
                    None => {}
                }
            }
            if self.announce_batches(&batches) {
                sync.expect_announced_reads();
                // A certificate takes three more steps, however long CPU time makes the tick.
                let interval_us = timing.announcement_interval_us.max(1000 * sink.get_tick_ms());
                sleep(Duration::from_micros(interval_us)).await;
            } else {
                sleep(BATCH_POLL_INTERVAL).await;
            }
        }
    }

    /// Returns whether any subscriber has payloads in `batches`.
    fn announce_batches(&self, batches: &[Arc<HashedBatch>]) -> bool {
        let now = Some(Instant::now());
        let has_lease = |x: &Creditor| x.subscribers.iter().any(|x| x.leased_until > now);
        let mut locations: HashMap<_, _> = (self.creditors.lock().iter())
            .filter_map(|(&member, creditor)| has_lease(creditor).then_some((member, Vec::new())))
            .collect();
        for location in batches.iter().flat_map(|batch| PayloadLocation::iter_in_batch(batch)) {
            if let Some(locations) = locations.get_mut(&location.instruction.creditor) {
                locations.push(location);
            }
        }
        for (member, creditor) in self.creditors.lock().iter_mut() {
            for subscriber in &mut creditor.subscribers {
                subscriber.announcements.retain(|open| Some(open.expires_at) > now);
            }
            let Some(locations) = locations.get(member) else { continue };
            for subscriber in creditor.subscribers.iter_mut().filter(|x| x.leased_until > now) {
                let is_selected =
                    |x: &&PayloadLocation| subscriber.partition.contains_id(x.instruction.id);
                let selected = Vec::from_iter(locations.iter().filter(is_selected).cloned());
                for part in split_payload_requests(&selected, |location| &location.instruction) {
                    subscriber.announce_payloads(part);
                }
            }
        }
        locations.values().any(|locations| !locations.is_empty())
    }
}

fn find_subscriber<'a>(
    creditors: &'a mut HashMap<AccountId, Creditor>,
    requester: &Requester,
) -> Option<&'a mut Subscriber> {
    let subscribers = &mut creditors.get_mut(&requester.get_member())?.subscribers;
    subscribers.iter_mut().find(|subscriber| subscriber.requester.has_same_connection(requester))
}

impl Creditor {
    fn flush_payloads(&mut self) {
        self.subscribers.retain(|subscriber| subscriber.requester.is_connected());
        let payloads = std::mem::take(&mut self.payloads);
        self.pending_bytes = 0;
        for subscriber in self.subscribers.iter().rev() {
            let selected = payloads.iter().filter(|(x, _)| subscriber.partition.contains_id(x.id));
            let selected = Vec::from_iter(selected.cloned());
            if !selected.is_empty() {
                subscriber.send_optional_message(&ServerMessage::PushedPayloads(selected));
            }
        }
    }
}

impl Subscriber {
    fn announce_payloads(&mut self, locations: &[PayloadLocation]) {
        self.announcement_count += 1;
        let sequence = self.announcement_count;
        self.announcements.push_back(Announcement {
            locations: locations.iter().cloned().map(Some).collect(),
            request_count: 0,
            expires_at: Instant::now() + ANNOUNCEMENT_LEASE,
        });
        let instructions = locations.iter().map(|location| location.instruction).collect();
        self.send_optional_message(&ServerMessage::Announcement { sequence, instructions });
    }

    /// The creditor can read everything after the certificate, so any such message may be dropped.
    fn send_optional_message(&self, message: &ServerMessage) {
        if self.requester.session.quota.has_spare_outgoing_bytes() {
            self.requester.send_message(message);
        } else {
            let member = self.requester.get_member();
            tracing::debug!(%member, "dropped a push or an announcement for lack of outgoing bytes");
        }
    }
}
