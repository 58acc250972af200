//! The budgets of clients' reads.
//!
//! A stream reads each recent entry and payload once. Such *live* reads have their own budgets, so
//! that repeated reads and scans of the history cannot delay them. That of payloads is separate,
//! because any member can exhaust its share of entries with whole blocks. The validator's own
//! member has one budget for all its reads. A member that exceeds its share is refused.
//! Observers' downloads have a budget of their own.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use parking_lot::Mutex;
use pelham_flow::config::{
    DOWNLOAD_BUDGET, LIVE_READ_BUDGET, OTHER_READ_BUDGET, OWN_READ_BUDGET, REQUEST_COST_NS,
};
use pelham_sync::{LIVE_HEIGHT_COUNT, Permit, Throttle};
use pelham_types::{
    AccountId, FaultBounds, Height, Partition, ValidatorIndex,
    client_protocol::{ClientRequest, Cursor, MAX_PAGE_PAYLOADS, OBSERVER, Refusal},
};

const RETRY_AFTER_MS: u32 = 200;
/// The most payloads whose live reads are remembered for a member. Further ones are not live.
const MAX_LIVE_PAYLOADS: usize = 1 << 17;
/// A read of payloads that is not live pays this many times for each request to a holder, which
/// leaves most of this validator's budget at the holders to the live reads. Those share requests.
const SLICE_COST_FACTOR: u64 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum ReadClass {
    Own,
    LiveEntries,
    LivePayloads,
    Other,
    Download,
}

/// A member, and the partition of its request, or else that to which its connection has subscribed.
type ReaderId = (AccountId, Partition);

#[derive(Default)]
struct LiveReads {
    /// By the first bucket of the reader's partition.
    streams: BTreeMap<u32, StreamProgress>,
    payload_cursors: BTreeSet<Cursor>,
}

#[derive(Default)]
struct StreamProgress {
    page_end: Cursor,
    header_height: Height,
}

pub(crate) struct ReadBudgets {
    /// A validator that joined later has no account of the same index.
    own_member: Option<AccountId>,
    is_observer: bool,
    holder_count: u64,
    /// By [`ReadClass`].
    throttles: [Arc<Throttle>; 5],
    live_reads: Mutex<BTreeMap<AccountId, LiveReads>>,
}

impl ReadBudgets {
    pub fn new(bounds: FaultBounds, own_index: ValidatorIndex) -> Self {
        let budgets = [
            OWN_READ_BUDGET,
            LIVE_READ_BUDGET,
            LIVE_READ_BUDGET,
            OTHER_READ_BUDGET,
            DOWNLOAD_BUDGET,
        ];
        Self {
            own_member: bounds
                .has_member(own_index)
                .then_some(AccountId::from_genesis_validator(own_index)),
            is_observer: own_index == OBSERVER,
            holder_count: bounds.get_data_chunk_count() as u64,
            throttles: budgets.map(|budget| Throttle::new(bounds, budget)),
            live_reads: Mutex::default(),
        }
    }

    /// Waits until the member of `reader` is within its share of the budget of `request`. `is_announced` if the
    /// request names payloads of an open announcement.
    pub async fn admit_read(
        &self,
        reader @ (member, _): ReaderId,
        request: &ClientRequest,
        is_announced: bool,
        certified_height: Height,
    ) -> Result<Permit, Refusal> {
        let class = match self.classify_read(reader, request, certified_height) {
            ReadClass::Other if is_announced => ReadClass::LivePayloads,
            class => class,
        };
        let permit = self.throttles[class as usize].admit_request(member.0).await;
        let mut permit = permit.ok_or(Refusal::Overloaded { retry_after_ms: RETRY_AFTER_MS })?;
        permit.charge_bytes(borsh::object_length(request).unwrap_or(0));
        if class == ReadClass::Other && matches!(request, ClientRequest::Payloads { .. }) {
            permit.add_cost(SLICE_COST_FACTOR * self.holder_count * REQUEST_COST_NS);
        }
        Ok(permit)
    }

    fn classify_read(
        &self,
        (member, partition): ReaderId,
        request: &ClientRequest,
        certified_height: Height,
    ) -> ReadClass {
        let live_heights = certified_height.saturating_sub(LIVE_HEIGHT_COUNT)..=certified_height;
        let mut live_reads = self.live_reads.lock();
        let LiveReads { streams, payload_cursors } = live_reads.entry(member).or_default();
        let StreamProgress { page_end, header_height } =
            streams.entry(partition.get_first_bucket()).or_default();
        match request {
            ClientRequest::Ledger(_) => ReadClass::Download,
            _ if self.is_observer || Some(member) == self.own_member => ReadClass::Own,
            ClientRequest::AccountEntries { from, .. }
                if from >= page_end && live_heights.contains(&from.height) =>
            {
                ReadClass::LiveEntries
            }
            &ClientRequest::Header { height: Some(height), .. }
                if height > *header_height && live_heights.contains(&height) =>
            {
                *header_height = height;
                ReadClass::LiveEntries
            }
            ClientRequest::Payloads { cursors } => {
                let oldest = Cursor { height: *live_heights.start(), position: 0 };
                *payload_cursors = payload_cursors.split_off(&oldest);
                let is_live =
                    |x: &Cursor| live_heights.contains(&x.height) && !payload_cursors.contains(x);
                if !(1..=MAX_PAGE_PAYLOADS).contains(&cursors.len())
                    || payload_cursors.len() >= MAX_LIVE_PAYLOADS
                    || !cursors.iter().all(is_live)
                {
                    return ReadClass::Other;
                }
                payload_cursors.extend(cursors);
                ReadClass::LivePayloads
            }
            _ => ReadClass::Other,
        }
    }

    /// Records that a reader has read its member's entries up to `end`.
    pub fn record_page(&self, (member, partition): ReaderId, end: Cursor) {
        let mut live_reads = self.live_reads.lock();
        let streams = &mut live_reads.entry(member).or_default().streams;
        let page_end = &mut streams.entry(partition.get_first_bucket()).or_default().page_end;
        *page_end = end.max(*page_end);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn request_entries(height: Height) -> ClientRequest {
        let from = Cursor { height, position: 0 };
        let (partition, include_outgoing) = (Partition::ALL, true);
        ClientRequest::AccountEntries { from, min_height: 0, partition, include_outgoing }
    }

    #[test]
    fn only_a_members_first_read_of_recent_data_is_live() {
        let budgets = ReadBudgets::new(FaultBounds::new(6, 1, 1).unwrap(), ValidatorIndex(0));
        let request_payload =
            |position| ClientRequest::Payloads { cursors: vec![Cursor { height: 999, position }] };
        let steps = [
            (0, request_entries(1), 1000, ReadClass::Own),
            (1, request_entries(1), 1000, ReadClass::Other),
            (1, request_entries(999), 1000, ReadClass::LiveEntries),
            (1, request_entries(1000), 1000, ReadClass::Other),
            (2, request_entries(1000), 1000, ReadClass::LiveEntries),
            (1, request_entries(1001), 1001, ReadClass::LiveEntries),
            (
                3,
                ClientRequest::Header { height: Some(1001), min_height: 0 },
                1001,
                ReadClass::LiveEntries,
            ),
            (
                3,
                ClientRequest::Header { height: Some(1001), min_height: 0 },
                1001,
                ReadClass::Other,
            ),
            (1, request_payload(5), 1001, ReadClass::LivePayloads),
            (1, request_payload(5), 1001, ReadClass::Other),
            (1, request_payload(6), 1001, ReadClass::LivePayloads),
            (1, request_payload(4), 1001, ReadClass::LivePayloads),
            (1, request_payload(4), 1001, ReadClass::Other),
        ];
        for (step, (member, request, height, expected)) in steps.into_iter().enumerate() {
            assert_eq!(
                budgets.classify_read((AccountId(member), Partition::ALL), &request, height),
                expected,
                "step {step}"
            );
            if expected == ReadClass::LiveEntries {
                budgets.record_page(
                    (AccountId(member), Partition::ALL),
                    Cursor { height: height + 1, position: 0 },
                );
            }
        }
    }

    #[test]
    fn continuation_of_a_full_page_is_live_once() {
        let (budgets, member) =
            (ReadBudgets::new(FaultBounds::new(6, 1, 1).unwrap(), ValidatorIndex(0)), AccountId(1));
        let classes = [990, 995, 990, 995].map(|height| {
            let class =
                budgets.classify_read((member, Partition::ALL), &request_entries(height), 1000);
            budgets
                .record_page((member, Partition::ALL), Cursor { height: height + 5, position: 0 });
            class == ReadClass::LiveEntries
        });
        assert_eq!(classes, [true, true, false, false]);
    }

    #[test]
    fn each_partition_reads_its_entries_and_payloads_live() {
        let budgets = ReadBudgets::new(FaultBounds::new(6, 1, 1).unwrap(), ValidatorIndex(0));
        let classify_reads = |index| {
            let reader = (AccountId(1), Partition::new(index, 2).unwrap());
            let cursors = [index, index + 2].map(|position| Cursor { height: 999, position });
            let requests =
                [request_entries(999), ClientRequest::Payloads { cursors: cursors.into() }];
            let classes = requests.map(|request| budgets.classify_read(reader, &request, 1000));
            budgets.record_page(reader, Cursor { height: 1000, position: 0 });
            classes
        };
        let live = [ReadClass::LiveEntries, ReadClass::LivePayloads];
        assert_eq!([0, 1, 0].map(classify_reads), [live, live, [ReadClass::Other; 2]]);
    }

    /// 33 members repeat a read of 1 MB without pause, while another follows the ledger at
    /// 30,000 transfers a second and looks up 20 transfers a second.
    #[tokio::test(start_paused = true)]
    async fn flooding_members_get_a_bounded_rate_and_delay_no_other_member() {
        use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
        use tokio::time::{Duration, Instant, sleep};

        let budgets =
            Arc::new(ReadBudgets::new(FaultBounds::new(120, 33, 10).unwrap(), ValidatorIndex(0)));
        let flood_bytes = Arc::new(AtomicUsize::new(0));
        for member in 87..120 {
            let (budgets, flood_bytes) = (budgets.clone(), flood_bytes.clone());
            tokio::spawn(async move {
                loop {
                    if let Ok(mut permit) = budgets
                        .admit_read(
                            (AccountId(member), Partition::ALL),
                            &request_entries(1),
                            false,
                            1000,
                        )
                        .await
                    {
                        permit.charge_bytes(1_000_000);
                        flood_bytes.fetch_add(1_000_000, Relaxed);
                    }
                }
            });
        }
        for height in 1000..2200 {
            let started_at = Instant::now();
            let permit = budgets
                .admit_read((AccountId(1), Partition::ALL), &request_entries(height), false, height)
                .await;
            permit.unwrap().charge_bytes(102_000);
            let lookup = ClientRequest::Lookup {
                debtor: AccountId(1),
                id: Default::default(),
                min_height: 0,
            };
            budgets
                .admit_read((AccountId(1), Partition::ALL), &lookup, false, height)
                .await
                .unwrap()
                .charge_bytes(1000);
            assert_eq!(started_at.elapsed(), Duration::ZERO, "height {height}");
            sleep(Duration::from_millis(50)).await;
        }
        let bytes_per_second = flood_bytes.load(Relaxed) / 60;
        assert!((1_250_000..2_750_000).contains(&bytes_per_second), "{bytes_per_second}");
    }

    /// The largest creditor reads 7 MB/s of announced payloads.
    #[tokio::test(start_paused = true)]
    async fn false_announcements_and_whole_blocks_do_not_delay_live_payloads() {
        let budgets = ReadBudgets::new(FaultBounds::new(120, 33, 10).unwrap(), ValidatorIndex(0));
        let announced = ClientRequest::AnnouncedPayloads { sequence: 1, indexes: vec![0] };
        for member in (87..120).map(AccountId) {
            for request in [&announced, &request_entries(1000)] {
                budgets
                    .admit_read((member, Partition::ALL), request, false, 1000)
                    .await
                    .unwrap()
                    .charge_bytes(1 << 24);
            }
        }
        for _ in 0..20 {
            let permit =
                budgets.admit_read((AccountId(1), Partition::ALL), &announced, true, 1000).await;
            permit.unwrap().charge_bytes(700_000);
            tokio::time::sleep(std::time::Duration::from_millis(100)).await;
        }
    }
}
