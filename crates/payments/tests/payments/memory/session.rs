//! One request's access to the network, with the faults that [`Ledger`] permits.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    time::Duration,
};

use pelham_client::{
    CertifiedEntry, Cursor, LinkedTransfers, Step, Transfer, TransferContent, TransferResult,
};
use pelham_payments::{Ledger, Terms, Unavailable};
use pelham_types::{AccountId, Configuration, Header, Height, IdElement, IdElements, TransferId};
use rand::{Rng, seq::IndexedRandom};
use tokio::time::sleep;

use super::{BLOCK_INTERVAL, Chain, MemoryNetwork, PlantedBug, StoredEntry};

/// The most by which a read trails the certified height, unless it has seen a later one.
pub const MAX_READ_LAG: Duration = Duration::from_millis(40);
/// The latest execution of a bundle's copy after its submission.
pub const MAX_COPY_DELAY: Duration = Duration::from_secs(3);
/// The longest time that a timely request or bundle takes.
const MAX_LATENCY: Duration = Duration::from_millis(30);
const FAILURE_PROBABILITY: f64 = 0.02;
const LATE_COPY_PROBABILITY: f64 = 0.2;

/// Each session is a new process, so that it has seen no earlier result.
pub struct Session {
    network: MemoryNetwork,
    member: AccountId,
    request_index: usize,
    planted_bug: Option<PlantedBug>,
    /// The highest height that a read or a result has shown.
    known_height: AtomicU64,
    /// The number of calls of [`Ledger::find_entry`].
    pub lookup_count: AtomicU64,
    /// The number of calls of [`Ledger::find_entry_at`].
    pub block_read_count: AtomicU64,
    /// Whether each read trails the certified height as far as `known_height` permits.
    pub has_stale_reads: AtomicBool,
}

impl Session {
    pub fn new(network: &MemoryNetwork, member: AccountId, request_index: usize) -> Self {
        let chain = network.lock_chain();
        let (planted_bug, known_height) = (chain.options.planted_bug, chain.cut_over_height.into());
        let (network, lookup_count) = (network.clone(), AtomicU64::new(0));
        let has_stale_reads = AtomicBool::new(false);
        Self {
            network,
            member,
            request_index,
            planted_bug,
            known_height,
            lookup_count,
            block_read_count: AtomicU64::new(0),
            has_stale_reads,
        }
    }

    /// Waits for one round trip, which may fail.
    async fn wait_for_response(&self) -> Result<(), Unavailable> {
        let (latency, has_failed) = {
            let chain = &mut *self.network.lock_chain();
            let has_failed = chain.has_faults && chain.rng.random_bool(FAILURE_PROBABILITY);
            (chain.rng.random_range(Duration::ZERO..MAX_LATENCY), has_failed)
        };
        sleep(latency).await;
        if has_failed { Err(Unavailable) } else { Ok(()) }
    }

    /// Returns the entry that `select_entry` finds, as of some height from `min_height` on.
    async fn read_entry(
        &self,
        min_height: Height,
        select_entry: impl FnOnce(&Chain) -> Option<&StoredEntry>,
    ) -> Result<Option<CertifiedEntry>, Unavailable> {
        self.wait_for_response().await?;
        let chain = &mut *self.network.lock_chain();
        let max_lag = if chain.has_faults { MAX_READ_LAG } else { Duration::ZERO };
        let lag = chain.rng.random_range(Duration::ZERO..=max_lag);
        let is_stale = self.has_stale_reads.load(Ordering::Relaxed);
        let height = if is_stale { 0 } else { chain.get_past_height(lag) };
        let height = self.raise_known_height(height.max(min_height));
        let entry = select_entry(chain).map(|stored| stored.certified.clone());
        Ok(entry.filter(|entry| entry.get_header().height <= height))
    }

    async fn find_completion(
        &self,
        first: &CertifiedEntry,
        min_height: Height,
    ) -> Result<Option<CertifiedEntry>, Unavailable> {
        let (debtor, id) = first.get_payment_key();
        let completion = self.find_entry(debtor.to_completion_range(), id, min_height).await?;
        Ok(completion.map(|entry| entry.with_first_entry(first.clone())))
    }

    fn raise_known_height(&self, height: Height) -> Height {
        self.known_height.fetch_max(height, Ordering::Relaxed).max(height)
    }

    /// Like a gateway: returns the entry under any one used id of the group of `transfer`, or else sends
    /// copies of that group and returns `None`.
    fn send_group(&self, transfer: &Transfer) -> Option<CertifiedEntry> {
        let chain = &mut *self.network.lock_chain();
        let group = transfer.build_group(&chain.derive_fingerprint_keys(self.member));
        group[0].check_group(&group[1..]).unwrap();
        let entries = group.iter().filter_map(|item| chain.find_entry(self.member, item.id));
        let entries = Vec::from_iter(entries.map(|stored| stored.certified.clone()));
        if let Some(entry) = entries.choose(&mut chain.rng) {
            self.raise_known_height(entry.get_header().height);
            return Some(entry.clone());
        }
        let bundle = chain.sign_group(self.member, group, (self.request_index, transfer.clone()));
        for _ in 0..chain.rng.random_range(1..=2) {
            let is_late = chain.has_faults && chain.rng.random_bool(LATE_COPY_PROBABILITY);
            let max_delay = if is_late { MAX_COPY_DELAY } else { MAX_LATENCY };
            let delay = chain.rng.random_range(Duration::ZERO..max_delay);
            self.network.schedule_bundle(bundle.clone(), delay);
        }
        None
    }

    /// Sends `legs` in one bundle and returns true, unless one of their ids or keys is used.
    fn send_link(&self, legs: &[Transfer]) -> bool {
        let chain = self.network.lock_chain();
        let keys = chain.derive_fingerprint_keys(self.member);
        let sign_leg = |leg: &Transfer| {
            chain.sign_group(self.member, leg.build_group(&keys), (self.request_index, leg.clone()))
        };
        let mut signed = sign_leg(&legs[0]);
        for leg in legs[1..].iter().map(sign_leg) {
            signed.bundle.instructions.extend(leg.bundle.instructions);
            signed.sources.extend(leg.sources);
        }
        let ids = &signed.bundle.instructions;
        let is_unused = ids.iter().all(|item| chain.find_entry(self.member, item.id).is_none());
        if is_unused {
            self.network.schedule_bundle(signed, Duration::ZERO);
        }
        is_unused
    }

    fn handle_entry(&self, transfer: &Transfer, entry: CertifiedEntry) -> Step {
        let keys = self.network.lock_chain().derive_fingerprint_keys(self.member);
        let handle_entry = |transfer: &Transfer, entry| transfer.handle_entry(entry, &keys);
        match self.planted_bug {
            Some(bug) => bug.alter_comparison(transfer, entry, handle_entry),
            None => handle_entry(transfer, entry),
        }
    }

    async fn finish_step(&self, transfer: &Transfer, step: Step) -> TransferResult {
        match step {
            Step::Finish(result) => result,
            Step::ReadPayload(entry) => match self.read_content(&entry).await {
                Ok(content) => transfer.handle_payload(entry, &content.payload),
                Err(Unavailable) => TransferResult::Unknown,
            },
            Step::Resubmit(_) => panic!("the entry is not that of the id {}", transfer.id),
        }
    }
}

impl Ledger for Session {
    fn get_member(&self) -> AccountId {
        self.member
    }

    fn get_configuration(&self) -> Arc<Configuration> {
        self.network.lock_chain().get_configuration()
    }

    fn has_unique_transaction_id(&self) -> bool {
        self.network.lock_chain().options.has_unique_transaction_id
    }

    fn get_terms(&self) -> Terms {
        Terms::default()
    }

    fn has_legacy_entries(&self) -> bool {
        self.network.lock_chain().options.has_legacy_entries
            && self.planted_bug != Some(PlantedBug::NoLegacyReturns)
    }

    async fn fetch_element(
        &self,
        debtor: AccountId,
        type_name: &str,
    ) -> Result<Option<IdElement>, Unavailable> {
        let configuration = self.get_configuration();
        Ok(configuration.get_account(debtor).and_then(|x| x.id_elements.get_element(type_name)))
    }

    fn get_known_elements(&self) -> IdElements {
        self.get_configuration().get_account(self.member).unwrap().id_elements
    }

    async fn wait_for_return_ids(&self) -> Result<(), Unavailable> {
        Ok(())
    }

    async fn submit_transfer(&self, mut transfer: Transfer) -> TransferResult {
        transfer.nonce.get_or_insert_with(|| self.network.lock_chain().rng.random());
        transfer.start_timeout(self.network.lock_chain().get_header().time_ms);
        if let Some(bug) = self.planted_bug {
            transfer = bug.alter_submission(transfer);
        }
        let mut key_result = None;
        while self.wait_for_response().await.is_ok() {
            let Some(entry) = self.send_group(&transfer) else {
                sleep(MAX_LATENCY + BLOCK_INTERVAL).await;
                continue;
            };
            let close = match self.handle_entry(&transfer, entry.clone()) {
                Step::Resubmit(close) => close,
                step => return key_result.unwrap_or(self.finish_step(&transfer, step).await),
            };
            let is_unused = self.network.lock_chain().find_entry(self.member, close.id).is_none();
            match self.planted_bug {
                Some(PlantedBug::NoDuplicateClose) if is_unused => {
                    return TransferResult::Conflict(entry);
                }
                Some(PlantedBug::AnswerFromKey) => {
                    key_result = Some(TransferResult::Conflict(entry))
                }
                _ => {}
            }
            transfer = *close;
        }
        TransferResult::Unknown
    }

    async fn submit_link(&self, link: LinkedTransfers) -> Vec<TransferResult> {
        let link = link.with_nonces();
        while self.send_link(link.get_legs()) {
            sleep(MAX_LATENCY + BLOCK_INTERVAL).await;
        }
        // The link has been executed or can never settle, so each leg may now be sent by itself.
        let results = link.get_legs().iter().map(|leg| self.submit_transfer(leg.clone()));
        futures_util::future::join_all(Vec::from_iter(results)).await
    }

    async fn compare_entry(&self, transfer: &Transfer, entry: CertifiedEntry) -> TransferResult {
        self.finish_step(transfer, self.handle_entry(transfer, entry)).await
    }

    async fn find_entry(
        &self,
        debtor: AccountId,
        id: TransferId,
        min_height: Height,
    ) -> Result<Option<CertifiedEntry>, Unavailable> {
        self.lookup_count.fetch_add(1, Ordering::Relaxed);
        self.read_entry(min_height, |chain| chain.find_entry(debtor, id)).await
    }

    async fn has_entry(&self, id: TransferId) -> Result<bool, Unavailable> {
        Ok(self.read_entry(0, |chain| chain.find_entry(self.member, id)).await?.is_some())
    }

    async fn list_debtors(&self, id: TransferId) -> Result<Vec<AccountId>, Unavailable> {
        self.wait_for_response().await?;
        let chain = self.network.lock_chain();
        self.raise_known_height(chain.get_header().height);
        let debtors = (0..).map(AccountId).take(chain.get_configuration().members.len());
        Ok(debtors.filter(|debtor| chain.find_entry(*debtor, id).is_some()).collect())
    }

    async fn wait_for_completion(
        &self,
        first: &CertifiedEntry,
        min_height: Height,
    ) -> Result<CertifiedEntry, Unavailable> {
        self.find_completion(first, min_height).await?.ok_or(Unavailable)
    }

    async fn find_late_completion(
        &self,
        first: &CertifiedEntry,
    ) -> Result<Option<CertifiedEntry>, Unavailable> {
        self.find_completion(first, 0).await
    }

    async fn find_entry_at(&self, location: Cursor) -> Result<Option<CertifiedEntry>, Unavailable> {
        self.block_read_count.fetch_add(1, Ordering::Relaxed);
        let entry = self.read_entry(0, |chain| chain.find_entry_at(location)).await?;
        Ok(entry.filter(|entry| entry.get_entry().has_party(self.member)))
    }

    async fn read_content(&self, entry: &CertifiedEntry) -> Result<TransferContent, Unavailable> {
        self.wait_for_response().await?;
        Ok(self.network.lock_chain().read_content(self.member, entry.get_cursor()))
    }

    async fn refresh_reads(&self) -> Result<(), Unavailable> {
        self.fetch_recent_header().await.map(drop)
    }

    async fn fetch_recent_header(&self) -> Result<Header, Unavailable> {
        self.wait_for_response().await?;
        let header = self.network.lock_chain().get_header();
        self.raise_known_height(header.height);
        Ok(header)
    }

    async fn fetch_network_time_ms(&self) -> Result<u64, Unavailable> {
        Ok(self.network.lock_chain().get_time_ms())
    }

    async fn wait_until_time(&self, time_ms: u64) -> Result<(), Unavailable> {
        (self.network.lock_chain().get_header().time_ms >= time_ms).then_some(()).ok_or(Unavailable)
    }
}
