//! The checks of one height that need no other height, and so run in parallel.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use pelham_types::{CertifiedHeader, HashedBatch, Height, client_protocol::OBSERVER};

use super::{AuditError, require, source::Source};
use crate::{
    batch_record::{RecordedBatch, read_batches},
    budget::ReadBudget,
    executed_block::iter_bundles,
    history::{BlockRecord, BlockSummary, Source as HeightSource},
    repair::are_chunks_valid,
    replay::get_index_id,
};

/// A height whose batches, chunks, signatures and certificate are verified.
pub struct VerifiedHeight {
    pub summary: BlockSummary,
    pub record: BlockRecord,
    /// The batches that were not skipped.
    pub batches: Vec<Arc<HashedBatch>>,
    pub holdings: Holdings,
    /// Whether it is a restored copy.
    pub is_copy: bool,
    /// Whether it has a certificate among those that were fetched later.
    pub has_fetched_certificate: bool,
}

/// The data of a height that a validator may still add after executing it.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Holdings {
    pub has_certificate: bool,
    pub chunk_count: u64,
    pub unrepaired_batch_count: u64,
}

impl VerifiedHeight {
    pub fn read(source: &Source, height: Height) -> Result<Self, AuditError> {
        let Source { network, history, .. } = source;
        let (summary, record) = history.verify_record(height)?;
        require(record.to_full_block().is_consistent(), height, "the block lists other batches")?;
        let is_copy = match summary.source {
            HeightSource::Copy => height > history.get_base_height(),
            other_source => other_source == HeightSource::LegacyCopy,
        };
        let holdings = Holdings::default();
        let fetched = history.fetched_certificates.read_certificate(height);
        let fetched =
            fetched.and_then(|(found, certificate)| (found == height).then_some(certificate));
        let has_fetched_certificate = fetched.is_some();
        let mut verified = Self {
            summary,
            record,
            batches: Vec::new(),
            holdings,
            is_copy,
            has_fetched_certificate,
        };
        verified.read_batches(source, height)?;
        let digests = verified.batches.iter().flat_map(|batch| &batch.bundle_digests);
        let is_signed = network.verify_bundles(
            iter_bundles(&verified.batches).zip(digests),
            pelham_crypto::signature::verify_batch,
        );
        require(is_signed, height, "a bundle's signature is invalid")?;
        let stored = match history.verify_certificate(&summary, &verified.record) {
            // The copies of heights that never had a certificate would compensate for it in the count.
            Err(_)
                if verified.is_absence_unmarked()
                    && history.read_intact_certificate(height)?.is_none() =>
            {
                return Err(AuditError::MissingCertificates { first_height: height });
            }
            result => result?,
        };
        verified.holdings.has_certificate = stored.is_some();
        for certificate in stored.into_iter().chain(fetched) {
            let certified = CertifiedHeader { header: summary.header, certificate };
            require(certified.verify(network).is_ok(), height, "the certificate is invalid")?;
        }
        Ok(verified)
    }

    fn read_batches(&mut self, source: &Source, height: Height) -> Result<(), AuditError> {
        let (stored, budget) =
            (self.record.list_executed_batches(), &mut ReadBudget::create_unlimited());
        let log = source.history.get_copy_log(self.summary.source).unwrap_or(Ok(&source.log))?;
        let records = read_batches(log, &Vec::from_iter(&stored), budget)?;
        let first_sequence = source.history.read_totals(height - 1)?.batch_count;
        let executed =
            (first_sequence..).zip(&self.record.batches).filter(|(_, batch)| !batch.is_skipped);
        for ((sequence, reference), RecordedBatch { batch: recorded, chunks }) in
            executed.zip(records)
        {
            let batch = HashedBatch::new(&source.network.id, recorded.batch);
            let is_matching =
                batch.id == reference.id && batch.bundle_digests == recorded.bundle_digests;
            require(is_matching, height, "a batch does not match its digest")?;
            let chunks = match reference.has_chunks {
                true => Some(chunks.into_iter().map(Some).collect()),
                false => source.repaired_chunks.read_chunks(sequence)?,
            };
            match chunks {
                Some(chunks) => {
                    let (index, bundles) = (source.checkpoint.own_index, &batch.batch.bundles);
                    let is_valid = are_chunks_valid(&source.network, index, bundles, &chunks);
                    require(is_valid, height, "a chunk does not match its bundle's chunk_root")?;
                    self.holdings.chunk_count += chunks.iter().flatten().count() as u64;
                }
                None if source.checkpoint.own_index == OBSERVER => {}
                None => {
                    // The fetcher publishes a copy before it queues its height.
                    if !source.history.damage.is_missing(height) {
                        source.repaired_chunks.check_unrepaired_batch(height, sequence)?;
                    }
                    self.holdings.unrepaired_batch_count += 1;
                }
            }
            self.batches.push(Arc::new(batch));
        }
        Ok(())
    }

    /// Returns whether an absent certificate of this height cannot be told from an erased one.
    pub fn is_absence_unmarked(&self) -> bool {
        !(self.is_copy || self.record.has_certificate_slot)
    }

    /// Returns the IDs of the instructions that have a stored outcome, and of the derived entries.
    pub fn list_new_ids(&self) -> Vec<(u16, u128)> {
        let ids = iter_bundles(&self.batches).flat_map(|bundle| {
            bundle
                .instructions
                .iter()
                .map(|instruction| (bundle.debtor.0, instruction.id.as_u128()))
        });
        ids.zip(self.record.iter_outcomes())
            .filter_map(|(id, outcome)| outcome.and(Some(id)))
            .chain(self.record.iter_derived_entries().map(|entry| get_index_id(&entry)))
            .collect()
    }
}
