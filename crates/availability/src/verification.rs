//! Verification of admitted batches, with one signature check for many bundles.

use std::sync::Arc;

use pelham_crypto::{erasure::Chunk, signature::SignedDigest};
use pelham_types::{Batch, Digest, HashedBatch, MemberSet, Network, ValidatorIndex};

use crate::{AcceptedBatch, PendingAck};

/// Batches within the size limits and the budget. Any thread may verify them.
pub struct AdmittedBatches {
    pub(crate) network: Arc<Network>,
    pub(crate) own_index: ValidatorIndex,
    pub(crate) batches: Vec<AdmittedBatch>,
}

pub(crate) struct AdmittedBatch {
    pub batch: Arc<Batch>,
    pub chunks: Vec<Chunk>,
    /// Those of its name. If there are any, it has bypassed the author's limit and the search for
    /// violations, so it is dropped unless it has one of them.
    pub available_digests: Vec<Digest>,
}

/// The result of [`AdmittedBatches::verify_batches`].
pub struct VerifiedBatches {
    pub(crate) valid_batches: Vec<AcceptedBatch>,
    pub(crate) faulty_authors: MemberSet,
}

impl AdmittedBatches {
    /// Returns the number of signatures, and of chunks, to verify.
    pub fn count_bundles(&self) -> usize {
        self.batches.iter().map(|admitted| admitted.batch.bundles.len()).sum()
    }

    /// Hashes the batches, and checks their signatures and chunks.
    pub fn verify_batches(
        mut self,
        verify_signatures: impl Fn(&[SignedDigest]) -> bool,
    ) -> VerifiedBatches {
        let hash_batch = |AdmittedBatch { batch, chunks, available_digests }| {
            let batch = Arc::new(HashedBatch::new(&self.network.id, batch));
            (available_digests.is_empty() || available_digests.contains(&batch.id.digest))
                .then(|| AcceptedBatch { ack: PendingAck(batch.id), batch, chunks })
        };
        let mut batches: Vec<_> = self.batches.drain(..).filter_map(hash_batch).collect();
        let mut faulty_authors = MemberSet::default();
        let are_signatures_valid = self.has_valid_signatures(&batches, &verify_signatures);
        batches.retain(|accepted| {
            let is_valid = self.has_valid_chunks(accepted)
                && (are_signatures_valid
                    || self
                        .has_valid_signatures(std::slice::from_ref(accepted), &verify_signatures));
            if !is_valid {
                faulty_authors.insert(accepted.batch.id.name.author);
            }
            is_valid
        });
        VerifiedBatches { valid_batches: batches, faulty_authors }
    }

    fn has_valid_chunks(&self, accepted: &AcceptedBatch) -> bool {
        accepted.batch.batch.bundles.iter().zip(&accepted.chunks).all(|(bundle, chunk)| {
            let length = bundle.get_payload_length();
            self.network.erasure_code.verify_chunk(
                &bundle.chunk_root,
                self.network.get_chunk_index(self.own_index),
                length,
                chunk,
            )
        })
    }

    fn has_valid_signatures(
        &self,
        batches: &[AcceptedBatch],
        verify_signatures: impl Fn(&[SignedDigest]) -> bool,
    ) -> bool {
        let bundles = batches.iter().flat_map(|accepted| {
            accepted.batch.batch.bundles.iter().zip(&accepted.batch.bundle_digests)
        });
        self.network.verify_bundles(bundles, verify_signatures)
    }
}
