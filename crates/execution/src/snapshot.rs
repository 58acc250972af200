//! Serving a snapshot, and turning a downloaded one into a store.
//!
//! A snapshot is a certified header, the [`Ledger`] that it commits to, and a prefix of the ID
//! chain's file. That file only grows, so a validator retains only a ledger that takes several messages.

use std::{
    collections::VecDeque,
    io,
    ops::Range,
    panic::resume_unwind,
    sync::Arc,
    thread::{JoinHandle, spawn},
};

use borsh::{BorshDeserialize, BorshSerialize};
use pelham_ledger::{IdChain, Ledger, Part, PartialLedger};
use pelham_storage::{File, FileSystem, IdIndexImporter, IoContext, SegmentedFile};
use pelham_types::{
    CertifiedHeader, Height, Network, ValidatorIndex,
    peer_protocol::{MAX_REQUEST_ITEMS, PartId, PeerResponse},
    wire,
};

use crate::{
    INDEX_NAME, Store, StoreConfig,
    checkpoint::SavedState,
    error::Result,
    history::{CopyMap, ID_CHAIN_NAME, Totals, open_history_file},
    rebuild::discard_ledger,
};

/// The number of executed heights that can become the served snapshot when their certificate arrives.
const MAX_UNCERTIFIED_LEDGERS: usize = 16;
/// Beyond this, a thread syncs the ID chain during the download. One sync at the end stalls the disk.
const MAX_UNSYNCED_BYTES: usize = 16 << 20;

/// A message ends with the part that takes its parts to this many bytes.
const MAX_PARTS_BYTES: usize = 1 << 20;
/// Every peer sends its head, so that has the ledger's parts only if all fit in this many bytes.
const MAX_HEAD_PARTS_BYTES: usize = 64 << 10;
/// A head without its parts is offered for this many heights.
const OFFER_HEIGHTS: Height = 64;
/// Such a head is retained for this many heights after its own height, or the last request for its parts.
const RETAINED_OFFER_HEIGHTS: Height = 512;
/// Requests extend that retention by at most this many heights for each part. At 20 heights/s, that
/// is the time of a full part at 0.3 Mbit/s.
const MAX_HEIGHTS_PER_PART: Height = 32;
/// Only this many heads, the oldest, get that extension. Each may grow to the size of a whole ledger.
const MAX_EXTENDED_HEADS: usize = 2;

/// A [`SnapshotHead`] in a message. If that has all parts of the ledger, their encodings are equal.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub struct SnapshotOffer {
    /// The header of the snapshot's height.
    pub certified: CertifiedHeader,
    /// The state after that height. Only the sender is sure to have the parts that it lacks.
    pub ledger: PartialLedger,
}

/// All of a snapshot but the full links of its ID chain.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct SnapshotHead {
    /// The header of the snapshot's height.
    pub certified: CertifiedHeader,
    /// The state after that height.
    pub ledger: Ledger,
}

/// The newest certified state, and the states that wait for their certificates.
#[derive(Debug, Default)]
pub(crate) struct SnapshotSource {
    pub head: Option<Arc<SnapshotHead>>,
    uncertified: VecDeque<Ledger>,
    /// Oldest first.
    retained: Vec<RetainedHead>,
}

/// A head that was offered without its parts.
#[derive(Debug)]
struct RetainedHead {
    head: Arc<SnapshotHead>,
    /// Sorted by table and index.
    part_ids: Vec<PartId>,
    /// The newest certified height at the last request for its parts.
    requested_at_height: Height,
}

/// Writes a store that starts at a snapshot. Until [`Self::finish`], it opens as an empty one.
pub struct SnapshotInstaller {
    file_system: Arc<dyn FileSystem>,
    id_chain: Arc<SegmentedFile>,
    unsynced_bytes: usize,
    sync_thread: Option<JoinHandle<io::Result<()>>>,
    importer: IdIndexImporter,
}

impl SnapshotHead {
    pub(crate) fn get_height(&self) -> Height {
        self.certified.header.height
    }

    /// Returns the number of full links of the ID chain.
    pub fn count_full_links(&self) -> u64 {
        self.ledger.get_entry_count() / IdChain::LINK_ID_COUNT
    }
}

impl RetainedHead {
    fn has_part(&self, id: &PartId) -> bool {
        let get_key = |id: &PartId| (id.table as u8, id.index);
        self.part_ids
            .binary_search_by_key(&get_key(id), get_key)
            .is_ok_and(|x| self.part_ids[x] == *id)
    }

    fn get_expiry_height(&self, is_extended: bool) -> Height {
        let part_count = if is_extended { self.part_ids.len() as Height } else { 0 };
        let max_extension = MAX_HEIGHTS_PER_PART * part_count;
        self.requested_at_height.min(self.head.get_height() + max_extension)
            + RETAINED_OFFER_HEIGHTS
    }
}

impl SnapshotSource {
    fn get_newest_height(&self) -> Height {
        self.head.as_ref().map_or(0, |head| head.get_height())
    }

    fn select_offer(&self) -> Option<Arc<SnapshotHead>> {
        let newest = self.head.as_ref()?;
        let retained = self.retained.last().map(|retained| &retained.head);
        let retained = retained.filter(|x| newest.get_height() < x.get_height() + OFFER_HEIGHTS);
        Some(retained.unwrap_or(newest).clone())
    }

    /// Retains the result `head` of [`Self::select_offer`]. A concurrent request may have retained
    /// another one, which is then returned instead.
    fn retain_offer(
        &mut self,
        head: Arc<SnapshotHead>,
        part_ids: Vec<PartId>,
    ) -> Arc<SnapshotHead> {
        let requested_at_height = head.get_height();
        let offered_height = self.select_offer().map(|offer| offer.get_height());
        match self.retained.last() {
            Some(last)
                if Some(last.head.get_height()) == offered_height
                    || last.head.get_height() >= head.get_height() =>
            {
                last.head.clone()
            }
            _ => {
                self.retained.push(RetainedHead {
                    head: head.clone(),
                    part_ids,
                    requested_at_height,
                });
                head
            }
        }
    }

    /// Returns the retained heads that have the first of `ids`, and extends the retention of those that
    /// have all. Most heads share some parts with the one that is being downloaded.
    fn renew_heads(&mut self, ids: &[PartId]) -> Vec<Arc<SnapshotHead>> {
        let newest_height = self.get_newest_height();
        let renew_head = |retained: &mut RetainedHead| {
            if ids.iter().all(|id| retained.has_part(id)) {
                retained.requested_at_height = newest_height;
            }
            retained.head.clone()
        };
        let has_first_part = |x: &&mut RetainedHead| ids.first().is_some_and(|id| x.has_part(id));
        self.retained.iter_mut().filter(has_first_part).map(renew_head).collect()
    }

    pub fn add_ledger(&mut self, ledger: Ledger) {
        if self.uncertified.len() == MAX_UNCERTIFIED_LEDGERS {
            self.uncertified.pop_front();
        }
        self.uncertified.push_back(ledger);
    }

    /// Records the certificate of an executed header.
    pub fn add_certificate(&mut self, certified: CertifiedHeader) {
        let block = certified.header.get_block_id();
        let mut kept_count = 0;
        self.retained.retain(|retained| {
            let is_kept = block.round < retained.get_expiry_height(kept_count < MAX_EXTENDED_HEADS);
            kept_count += usize::from(is_kept);
            is_kept
        });
        while let Some(ledger) = self.uncertified.pop_front_if(|x| x.get_last_block() <= block) {
            if ledger.get_last_block() == block && ledger.is_state_committed() {
                self.head = Some(Arc::new(SnapshotHead { certified, ledger }));
            }
        }
    }
}

impl Store {
    /// Makes the checkpoint `state` the snapshot once it has a certificate, and until then its earlier
    /// snapshot. A later height may get none until the peers have loaded a snapshot.
    pub(crate) fn offer_checkpoint_snapshot(&self, state: &mut SavedState) {
        let Some(header) = state.ledger.get_last_header().filter(|_| state.has_accumulator) else {
            return;
        };
        let mut source = self.snapshot_source.lock();
        source.head = state.earlier_snapshot.take();
        source.add_ledger(state.ledger.clone());
        if let Ok(Some(certificate)) = self.history.read_certificate(header.height) {
            source.add_certificate(CertifiedHeader { header, certificate });
        }
    }

    pub(crate) fn serve_snapshot_head(&self) -> PeerResponse {
        let Some(head) = self.snapshot_source.lock().select_offer() else {
            return PeerResponse::SnapshotHead(None);
        };
        let ids = head.ledger.list_part_ids();
        let parts =
            encode_leading_parts(&ids, MAX_HEAD_PARTS_BYTES, |id| head.ledger.encode_part(id));
        let (head, parts) = match parts.len() == ids.len() {
            true => (head, parts),
            false => (self.snapshot_source.lock().retain_offer(head, ids), Vec::new()),
        };
        let offer =
            SnapshotOffer { certified: head.certified, ledger: head.ledger.to_partial(parts) };
        PeerResponse::SnapshotHead(Some(wire::to_bytes(&offer).into()))
    }

    pub(crate) fn serve_snapshot_parts(&self, ids: &[PartId]) -> PeerResponse {
        let heads =
            self.snapshot_source.lock().renew_heads(&ids[..ids.len().min(MAX_REQUEST_ITEMS)]);
        let encode_part = |id| heads.iter().find_map(|x| x.ledger.encode_part(id));
        let parts = encode_leading_parts(ids, MAX_PARTS_BYTES, encode_part);
        PeerResponse::SnapshotParts(parts.into_iter().map(Into::into).collect())
    }

    pub(crate) fn serve_id_links(&self, indexes: &Range<u64>) -> Result<PeerResponse> {
        if indexes.is_empty()
            || indexes.end - indexes.start > MAX_REQUEST_ITEMS as u64
            || indexes.end > self.get_executed_entry_count() / IdChain::LINK_ID_COUNT
        {
            return Ok(PeerResponse::Unavailable);
        }
        Ok(PeerResponse::IdLinks(self.read_id_links(indexes)?.into()))
    }
}

/// Returns the leading parts of `ids` that `encode_part` has, up to the one that reaches `max_bytes`.
fn encode_leading_parts(
    ids: &[PartId],
    max_bytes: usize,
    encode_part: impl Fn(PartId) -> Option<Part>,
) -> Vec<Part> {
    let mut size_bytes = 0;
    let encode_next = |id: &PartId| {
        let part = (size_bytes < max_bytes).then(|| encode_part(*id))??;
        size_bytes += part.len();
        Some(part)
    };
    ids.iter().map_while(encode_next).collect()
}

impl SnapshotInstaller {
    /// Discards the ledger of the store in `file_system`, which must not be open.
    pub fn create(file_system: Arc<dyn FileSystem>, config: StoreConfig) -> Result<Self> {
        discard_ledger(&*file_system)?;
        let id_chain = open_history_file(&file_system, ID_CHAIN_NAME, config.segment_bytes)?;
        let importer = IdIndexImporter::create(file_system.clone(), INDEX_NAME, config.index)?;
        Ok(Self {
            file_system,
            id_chain: id_chain.into(),
            unsynced_bytes: 0,
            sync_thread: None,
            importer,
        })
    }

    /// Stores verified `links` of the ID chain, from the one at `first_index`. Each full link must
    /// be added once, in any order.
    pub fn add_links(&mut self, first_index: u64, links: &[u8]) -> Result<()> {
        let offset = first_index * IdChain::LINK_BYTES as u64;
        self.id_chain.write_all_at(links, offset).for_file(ID_CHAIN_NAME)?;
        self.unsynced_bytes += links.len();
        if self.unsynced_bytes > MAX_UNSYNCED_BYTES
            && self.sync_thread.as_ref().is_none_or(JoinHandle::is_finished)
        {
            self.join_sync_thread()?;
            let file = self.id_chain.clone();
            (self.unsynced_bytes, self.sync_thread) = (0, Some(spawn(move || file.sync_data())));
        }
        let ids = IdChain::iter_ids(links).zip(first_index * IdChain::LINK_ID_COUNT..);
        let entries = ids.map(|((debtor, id), sequence)| (debtor.0, id.as_u128(), sequence));
        Ok(self.importer.add_entries(entries)?)
    }

    fn join_sync_thread(&mut self) -> Result<()> {
        let Some(thread) = self.sync_thread.take() else { return Ok(()) };
        Ok(thread.join().unwrap_or_else(|panic| resume_unwind(panic)).for_file(ID_CHAIN_NAME)?)
    }

    /// Makes the verified `head` the durable checkpoint of validator `own_index`, in one atomic step.
    pub fn finish(
        mut self,
        network: &Network,
        own_index: ValidatorIndex,
        head: SnapshotHead,
    ) -> Result<()> {
        self.add_links(head.count_full_links(), head.ledger.get_id_chain().get_last_link())?;
        self.join_sync_thread()?;
        self.id_chain.sync_data().for_file(ID_CHAIN_NAME)?;
        let SnapshotHead { certified, ledger } = head;
        let batch_count = ledger.get_state().map_or(0, |state| state.batch_count);
        let totals = Totals {
            entry_count: ledger.get_entry_count(),
            batch_count,
            chunkless_batch_count: batch_count,
            ..Totals::default()
        };
        CopyMap::from_snapshot(certified, totals).write_file(&*self.file_system)?;
        let certified_height = certified.header.height;
        let state = SavedState { ledger, certified_height, ..SavedState::new(network, own_index) };
        Ok(self.importer.finish(state.encode())?)
    }
}
