//! Verification of admitted batches, with one signature check for many bundles.

use std::{collections::BTreeSet, sync::Arc};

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
    ///
    /// An invalid signature costs one more check for each batch. Its author's later batches are
    /// ignored, so each Byzantine validator causes that once.
    pub fn verify_batches(
        mut self,
        verify_signatures: impl Fn(&[SignedDigest]) -> bool,
    ) -> VerifiedBatches {
        // An honest validator has verified the signatures of an available digest.
        let available = self.batches.iter().filter(|it| !it.available_digests.is_empty());
        let available_names = BTreeSet::from_iter(available.map(|it| it.batch.name));
        let mut batches = self.hash_batches();
        let has_valid_signatures = |batches: &[AcceptedBatch]| {
            let batches = batches.iter().filter(|it| !available_names.contains(&it.batch.id.name));
            let bundles =
                batches.flat_map(|it| it.batch.batch.bundles.iter().zip(&it.batch.bundle_digests));
            self.network.verify_bundles(bundles, &verify_signatures)
        };
        let mut faulty_authors = MemberSet::default();
        let mut chunk_verdicts = self.verify_chunks(&batches).into_iter();
        let are_signatures_valid = has_valid_signatures(&batches);
        batches.retain(|accepted| {
            let verdicts = chunk_verdicts.by_ref().take(accepted.chunks.len());
            let is_valid = verdicts.filter(|is_valid| *is_valid).count() == accepted.chunks.len()
                && (are_signatures_valid || has_valid_signatures(std::slice::from_ref(accepted)));
            if !is_valid {
                faulty_authors.insert(accepted.batch.id.name.author);
            }
            is_valid
        });
        VerifiedBatches { valid_batches: batches, faulty_authors }
    }

    /// Takes the batches, and drops those that lack the digest under which they were admitted.
    fn hash_batches(&mut self) -> Vec<AcceptedBatch> {
        let contents = Vec::from_iter(self.batches.iter().map(|admitted| admitted.batch.clone()));
        let hashed = HashedBatch::hash_batches(&self.network.id, &contents);
        let accept_batch = |(admitted, batch): (AdmittedBatch, HashedBatch)| {
            let AdmittedBatch { chunks, available_digests, .. } = admitted;
            (available_digests.is_empty() || available_digests.contains(&batch.id.digest))
                .then(|| AcceptedBatch { ack: PendingAck(batch.id), batch: batch.into(), chunks })
        };
        self.batches.drain(..).zip(hashed).filter_map(accept_batch).collect()
    }

    /// Returns whether each chunk of `batches` is valid. The inbox has checked their number.
    fn verify_chunks(&self, batches: &[AcceptedBatch]) -> Vec<bool> {
        let pairs = batches.iter().flat_map(|it| it.batch.batch.bundles.iter().zip(&it.chunks));
        let items =
            pairs.map(|(bundle, chunk)| (&bundle.chunk_root, bundle.get_payload_length(), chunk));
        let index = self.network.get_chunk_index(self.own_index);
        self.network.erasure_code.verify_chunks(index, &Vec::from_iter(items))
    }
}
