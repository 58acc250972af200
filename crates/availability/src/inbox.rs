//! Verification of peers' batches, with one signature check for many bundles.

use std::sync::Arc;

use pelham_crypto::{erasure::Chunk, signature::verify_batch};
use pelham_types::{Batch, Bundle, HashedBatch, MemberIndex, MemberSet, Network};

/// A valid batch with this validator's chunks. It must be fsynced before its ACK is sent.
pub struct AcceptedBatch {
    /// The batch.
    pub batch: Arc<HashedBatch>,
    /// This validator's chunk of each bundle.
    pub chunks: Vec<Chunk>,
}

/// Batches whose signatures have not been checked yet.
pub(crate) struct Inbox {
    network: Arc<Network>,
    own_index: MemberIndex,
    batches: Vec<AcceptedBatch>,
    /// Authors that sent an invalid batch. Their later batches are ignored.
    pub faulty: MemberSet,
}

impl Inbox {
    pub fn new(network: Arc<Network>, own_index: MemberIndex) -> Self {
        Self { network, own_index, batches: Vec::new(), faulty: MemberSet::default() }
    }

    pub fn get_bundle_count(&self) -> usize {
        self.batches.iter().map(|accepted| accepted.chunks.len()).sum()
    }

    /// Checks the limits and the chunks, and queues the batch for [`Inbox::verify_signatures`].
    pub fn push(&mut self, batch: Arc<Batch>, chunks: Vec<Chunk>) {
        if self.is_well_formed(&batch, &chunks) {
            let batch = Arc::new(HashedBatch::new(&self.network.id, batch));
            self.batches.push(AcceptedBatch { batch, chunks });
        } else {
            self.faulty.insert(batch.name.author);
        }
    }

    fn is_well_formed(&self, batch: &Batch, chunks: &[Chunk]) -> bool {
        let network = &self.network;
        let is_valid_bundle = |bundle: &Bundle| {
            bundle.check_structure().is_ok() && network.get_debtor_key(bundle.debtor).is_some()
        };
        let is_valid_chunk = |(bundle, chunk): (&Bundle, &Chunk)| {
            let length = bundle.get_payload_length();
            network.erasure_code.verify_chunk(&bundle.chunk_root, self.own_index, length, chunk)
        };
        let weights = batch.bundles.iter().map(|bundle| u64::from(bundle.get_weight()));
        batch.bundles.len() == chunks.len()
            && batch.bundles.iter().all(is_valid_bundle)
            && (1..=network.genesis.max_batch_weight.into()).contains(&weights.sum::<u64>())
            && batch.bundles.iter().zip(chunks).all(is_valid_chunk)
    }

    /// Empties the inbox, and returns the batches whose signatures are all valid.
    pub fn verify_signatures(&mut self) -> Vec<AcceptedBatch> {
        let mut batches = std::mem::take(&mut self.batches);
        if !self.has_valid_signatures(&batches) {
            batches.retain(|accepted| {
                let is_valid = self.has_valid_signatures(std::slice::from_ref(accepted));
                if !is_valid {
                    self.faulty.insert(accepted.batch.id.name.author);
                }
                is_valid
            });
        }
        batches
    }

    fn has_valid_signatures(&self, batches: &[AcceptedBatch]) -> bool {
        let bundles = batches.iter().flat_map(|accepted| {
            accepted.batch.batch.bundles.iter().zip(&accepted.batch.bundle_digests)
        });
        let signatures = bundles.map(|(bundle, digest)| {
            Some((self.network.get_debtor_key(bundle.debtor)?, *digest, bundle.signature))
        });
        signatures.collect::<Option<Vec<_>>>().is_some_and(|signatures| verify_batch(&signatures))
    }
}
