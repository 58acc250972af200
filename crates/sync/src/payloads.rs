//! Reading payloads from slices of chunks, at a cost that follows their length.
//!
//! Slices have no proofs: a payload's certified hash checks the decoded result. After a mismatch,
//! one affected bundle is reconstructed from whole chunks with proofs. That gives every holder's
//! true slice, so it identifies the dishonest ones, which are not asked again. If there are none,
//! the cause is the old coding or a bad encoding, and all affected bundles are reconstructed.

use std::{collections::BTreeMap, ops::Range, sync::Arc, time::Duration};

use bytes::Bytes;
use pelham_crypto::erasure::{EncodedData, ErasureCode, SliceLocation};
use pelham_execution::{ExecutedBlock, LocatedEntry, PayloadCommitment};
use pelham_types::{
    BatchId, HashedBatch, Height, Instruction, MemberSet, Network, ValidatorIndex,
    client_protocol::{PayloadResult, split_payload_requests},
    peer_protocol::{BundleAddress, PeerRequest, PeerResponse, SliceQuery},
};
use tokio::time::{Instant, timeout};

use crate::{
    SyncService,
    blocking::run_blocking,
    chunks::{Reconstruction, estimate_cost_bytes, reconstruct_bundle, split_into_requests},
    clock::{get_time_us, wait_until},
    collector::{Collector, Piece, PieceQuery},
    holders::{Holders, Priority},
};

/// Reads within this many heights of the newest are live.
pub const LIVE_HEIGHT_COUNT: Height = 128;
/// The longest time for which a read waits for another to identify dishonest holders.
const MAX_PROBE_WAIT: Duration = Duration::from_millis(500);

/// Decoding this much takes under 0.2 ms, which does not pay for waking another thread.
const MAX_INLINE_BYTES: usize = 64 << 10;
/// The fixed cost of decoding from one set of holders, as bytes.
const GROUP_COST_BYTES: usize = 8 << 10;

/// Too few validators answered.
#[derive(Debug, thiserror::Error)]
#[error("too few validators answered to reconstruct the payload; retry later")]
pub struct PayloadError;

/// Where a payload is, and its hash.
#[derive(Clone, Debug)]
pub struct PayloadLocation {
    bundle: PayloadCommitment,
    /// Within the bundle's concatenated payloads.
    range: Range<usize>,
    /// The instruction that has the hash.
    pub instruction: Instruction,
}

/// The payloads that a read needs from one bundle.
struct BundleRead {
    bundle: PayloadCommitment,
    /// Each payload's index in the read's results, its location, and its slice.
    payloads: Vec<(usize, PayloadLocation, SliceLocation)>,
}

/// The bundles of one read. Their indexes are those of the [`Collector`].
struct SliceRead(Arc<[BundleRead]>);

type Slices = Vec<(ValidatorIndex, Bytes)>;

impl From<LocatedEntry> for PayloadLocation {
    fn from((entry, bundle, range): LocatedEntry) -> Self {
        Self { bundle, range, instruction: entry.instruction }
    }
}

impl PayloadLocation {
    /// Returns the location of the entry at `position` of `block`, if there is one.
    pub fn new(block: &ExecutedBlock, position: u32) -> Option<Self> {
        let (bundle, range) = block.locate_payload(position)?;
        Some(Self { bundle, range, instruction: block.entries[position as usize].instruction })
    }

    /// Iterates over the payloads in `batch`, which need not be in a block yet.
    pub fn iter_in_batch(batch: &HashedBatch) -> impl Iterator<Item = Self> {
        let bundles = PayloadCommitment::iter_bundles(BundleAddress::UNKNOWN_HEIGHT, batch);
        bundles.flat_map(|(commitment, bundle)| {
            let payloads = bundle.instructions.iter().zip(bundle.iter_payload_ranges());
            payloads.filter(|(_, range)| !range.is_empty()).map(move |(&instruction, range)| Self {
                bundle: commitment,
                range,
                instruction,
            })
        })
    }

    fn check_payload(&self, payload: Bytes) -> PayloadResult {
        match self.instruction.matches_payload(&payload) {
            true => PayloadResult::Available(payload),
            false => PayloadResult::BadEncoding,
        }
    }
}

impl BundleRead {
    fn iter_chunk_ranges(&self) -> impl Iterator<Item = Range<usize>> {
        self.payloads.iter().map(|(.., slice)| slice.chunk_range.clone())
    }

    /// Removes this bundle's rows from `rows`, and returns its payloads if all match their hashes.
    fn take_payloads(&self, rows: &mut Bytes) -> Option<Vec<PayloadResult>> {
        let take_payload = |(_, location, slice): &(_, PayloadLocation, SliceLocation)| {
            let payload = rows.split_to(slice.decoded_length).slice(slice.decoded_range.clone());
            location.check_payload(payload)
        };
        let results: Vec<_> = self.payloads.iter().map(take_payload).collect();
        (!results.contains(&PayloadResult::BadEncoding)).then_some(results)
    }

    /// Copies the payloads out of the bundle's `data`, so that they do not retain all of it.
    fn copy_payloads(&self, data: &[u8]) -> Vec<PayloadResult> {
        let copy_payload = |(_, location, _): &(_, PayloadLocation, _)| {
            location.check_payload(Bytes::copy_from_slice(&data[location.range.clone()]))
        };
        self.payloads.iter().map(copy_payload).collect()
    }

    /// Returns the holders whose `slices` differ from the true chunks.
    fn find_invalid_slices(&self, slices: &Slices, encoded: &EncodedData) -> Vec<ValidatorIndex> {
        let is_invalid = |(holder, slice): &&(ValidatorIndex, Bytes)| {
            let chunk = encoded.get_validator_chunk(*holder).data;
            !self.iter_chunk_ranges().flat_map(|range| &chunk[range]).eq(slice)
        };
        slices.iter().filter(is_invalid).map(|(holder, _)| *holder).collect()
    }

    fn store_results(&self, payloads: Vec<PayloadResult>, results: &mut [PayloadResult]) {
        self.payloads.iter().zip(payloads).for_each(|((index, ..), x)| results[*index] = x);
    }
}

impl PieceQuery for SliceRead {
    const IS_VERIFIED: bool = false;

    fn build_request(&self, bundle_indexes: &[usize]) -> PeerRequest {
        let build_query = |read: &BundleRead| SliceQuery {
            address: read.bundle.address,
            ranges: read.iter_chunk_ranges().map(|x| x.start as u32..x.end as u32).collect(),
        };
        PeerRequest::Slices(bundle_indexes.iter().map(|&x| build_query(&self.0[x])).collect())
    }

    fn parse_response(
        &self,
        _holder: ValidatorIndex,
        bundle_indexes: &[usize],
        response: PeerResponse,
    ) -> Vec<Piece> {
        let PeerResponse::Slices(slices) = response else { return Vec::new() };
        let check_length = |(&index, slice): (&usize, Option<Bytes>)| {
            let expected_length: usize = self.0[index].iter_chunk_ranges().map(|x| x.len()).sum();
            match slice {
                None => Piece::Absent,
                Some(slice) if slice.len() == expected_length => Piece::Present(slice),
                Some(_) => Piece::Invalid,
            }
        };
        bundle_indexes.iter().zip(slices).map(check_length).collect()
    }
}

impl SliceRead {
    /// Groups the nonempty payloads of `locations` by bundle.
    fn new(network: &Network, locations: &[PayloadLocation]) -> Self {
        let mut reads = BTreeMap::<BundleAddress, BundleRead>::new();
        for (index, location) in locations.iter().enumerate().filter(|x| !x.1.range.is_empty()) {
            let empty_read = BundleRead { bundle: location.bundle, payloads: Vec::new() };
            let read = reads.entry(location.bundle.address).or_insert(empty_read);
            let code = network.get_erasure_code(location.bundle.data_chunk_count);
            read.payloads.push((
                index,
                location.clone(),
                code.locate_slice(location.range.clone()),
            ));
        }
        Self(reads.into_values().collect())
    }
}

impl SyncService {
    /// Returns the payload at each of `locations`. An available payload always matches its hash.
    pub async fn read_payloads(
        &self,
        locations: &[PayloadLocation],
    ) -> Result<Vec<PayloadResult>, PayloadError> {
        let mut results = Vec::with_capacity(locations.len());
        for group in split_payload_requests(locations, |location| &location.instruction) {
            let holders = self.select_holders(group.iter().map(|location| &location.bundle));
            results.extend(holders.read_payload_group(group).await?);
        }
        Ok(results)
    }

    /// Records who has ACKed `batches`, which have just become available. Reads ask those holders first.
    pub fn record_ackers(&self, batches: &[(BatchId, MemberSet)]) {
        self.live_holders.record_ackers(batches);
    }

    /// Makes the reads that an announcement causes start together, as soon as the last can have arrived.
    pub fn expect_announced_reads(&self) {
        self.live_holders.schedule_request_batch();
    }

    pub(crate) fn select_holders<'a>(
        &self,
        bundles: impl IntoIterator<Item = &'a PayloadCommitment>,
    ) -> &Holders {
        let first_height = self.store.get_executed_height().saturating_sub(LIVE_HEIGHT_COUNT);
        match bundles.into_iter().all(|bundle| bundle.address.height >= first_height) {
            true => &self.live_holders,
            false => &self.background_holders,
        }
    }
}

impl Holders {
    async fn read_payload_group(
        &self,
        locations: &[PayloadLocation],
    ) -> Result<Vec<PayloadResult>, PayloadError> {
        let get_initial_result = |location: &PayloadLocation| match location.range.is_empty() {
            true => location.check_payload(Bytes::new()),
            false => PayloadResult::BadEncoding,
        };
        let mut results: Vec<_> = locations.iter().map(get_initial_result).collect();
        let read = SliceRead::new(self.get_network(), locations);
        if self.priority == Priority::Live {
            wait_until(Some(self.schedule_request_batch())).await;
        }
        let started_at = Instant::now();
        let mut collector = Collector::new(self, &read, read.0.iter().map(|read| &read.bundle));
        // Each iteration closes at least `probe_count` bundles, or discards a holder's slices.
        let mut probe_count = 1usize;
        while collector.iter_open_bundles().next().is_some() {
            collector.collect_pieces().await.then_some(()).ok_or(PayloadError)?;
            for (index, payloads) in self.decode_open_bundles(&read, &mut collector).await {
                read.0[index].store_results(payloads, &mut results);
                collector.close_bundle(index);
            }
            let mut indexes: Vec<_> = collector.iter_open_bundles().collect();
            tracing::debug!(
                bundle_count = read.0.len(),
                mismatch_count = indexes.len(),
                elapsed_ms = started_at.elapsed().as_millis(),
                "decoded slices"
            );
            if indexes.is_empty() {
                break;
            }
            // Concurrent reads have the same dishonest holders, so one reconstruction serves all.
            let _probe_guard = timeout(MAX_PROBE_WAIT, self.probe_lock.lock()).await;
            if collector.has_dishonest_pieces() {
                continue;
            }
            indexes.sort_by_key(|&index| read.0[index].bundle.payload_length);
            indexes.truncate(probe_count);
            let has_invalid_slices =
                self.reconstruct_mismatches(&read, &mut collector, &indexes, &mut results).await?;
            probe_count =
                if has_invalid_slices { probe_count.saturating_mul(2) } else { usize::MAX };
        }
        Ok(results)
    }

    /// Returns the payloads of the open bundles whose slices decode correctly.
    async fn decode_open_bundles(
        &self,
        read: &SliceRead,
        collector: &mut Collector<'_, SliceRead>,
    ) -> Vec<(usize, Vec<PayloadResult>)> {
        let (chunk_count, reads) =
            (self.get_network().genesis_bounds.validator_count, read.0.clone());
        // Bundles with the same holders are decoded together, from their concatenated slices.
        let mut groups = BTreeMap::<Vec<ValidatorIndex>, (Vec<usize>, Vec<Vec<u8>>)>::new();
        for index in collector.iter_open_bundles() {
            let set = &collector.piece_sets[index];
            let slices = &set.pieces[..set.required_count];
            let holders = slices.iter().map(|(holder, _)| *holder).collect();
            let (indexes, shards) = groups.entry(holders).or_default();
            indexes.push(index);
            shards.resize(slices.len(), Vec::new());
            shards.iter_mut().zip(slices).for_each(|(shard, x)| shard.extend_from_slice(&x.1));
        }
        let total_bytes: usize = groups.values().flat_map(|x| &x.1).map(Vec::len).sum();
        let is_small = total_bytes + groups.len() * GROUP_COST_BYTES <= MAX_INLINE_BYTES;
        let decode_groups = move || {
            let mut decoded = Vec::new();
            for (holders, (indexes, shards)) in groups {
                let slices: Vec<_> = holders
                    .iter()
                    .zip(&shards)
                    .map(|(holder, shard)| (holder.0, &shard[..]))
                    .collect();
                let code = ErasureCode::new(slices.len(), chunk_count);
                let mut rows = Bytes::from(code.decode_slices(&slices));
                let take_bundle =
                    |index: usize| Some((index, reads[index].take_payloads(&mut rows)?));
                decoded.extend(indexes.into_iter().filter_map(take_bundle));
            }
            decoded
        };
        if is_small { decode_groups() } else { run_blocking(decode_groups).await }
    }

    /// Resolves the bundles `indexes` from whole chunks. Returns whether any slice was invalid.
    async fn reconstruct_mismatches(
        &self,
        read: &SliceRead,
        collector: &mut Collector<'_, SliceRead>,
        indexes: &[usize],
        results: &mut [PayloadResult],
    ) -> Result<bool, PayloadError> {
        let bundles: Vec<_> = indexes.iter().map(|&index| read.0[index].bundle).collect();
        let (mut indexes, mut has_invalid_slices) = (indexes.iter().copied(), false);
        for group in split_into_requests(&bundles) {
            let reconstructions = self.reconstruct_within_budget(group).await;
            // The spare requests' slices are checked too, so one reconstruction finds more dishonest holders.
            collector.receive_pieces();
            for (reconstruction, index) in reconstructions.into_iter().zip(&mut indexes) {
                match reconstruction {
                    Reconstruction::Valid(data, encoded) => {
                        let (read, slices) = (&read.0[index], &collector.piece_sets[index].pieces);
                        read.store_results(read.copy_payloads(&data), results);
                        for holder in read.find_invalid_slices(slices, &encoded) {
                            self.ban_holder(holder);
                            has_invalid_slices = true;
                        }
                    }
                    Reconstruction::BadEncoding => {}
                    Reconstruction::Unavailable => return Err(PayloadError),
                }
                collector.close_bundle(index);
            }
        }
        Ok(has_invalid_slices)
    }

    async fn reconstruct_within_budget(
        &self,
        bundles: &[PayloadCommitment],
    ) -> Vec<Reconstruction> {
        let cost_bytes = estimate_cost_bytes(self.get_network(), bundles) as u64;
        let now_us = get_time_us();
        self.reconstruction_bucket.lock().charge_tokens(now_us, cost_bytes);
        let delay_us = self.reconstruction_bucket.lock().get_delay_us(now_us, 0);
        wait_until(Some(now_us + delay_us)).await;
        let chunk_sets = self.fetch_chunks(bundles).await;
        let (network, bundles) = (self.get_network().clone(), bundles.to_vec());
        let reconstruct = move |(bundle, chunks)| reconstruct_bundle(&network, &bundle, &chunks);
        run_blocking(|| bundles.into_iter().zip(chunk_sets).map(reconstruct).collect()).await
    }
}
