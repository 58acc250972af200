//! Reconstructing whole bundles from chunks with proofs.
//!
//! Data is accepted only if encoding it again gives the chunk root that the debtor signed. So the
//! result is the same on every validator, whichever peers answer.

use futures_util::future::join_all;
use pelham_crypto::{
    CryptoError,
    erasure::{Chunk, EncodedData},
};
use pelham_execution::{MAX_RESPONSE_BYTES, PayloadCommitment};
use pelham_types::{
    Network, ValidatorIndex,
    peer_protocol::{MAX_REQUEST_ITEMS, PeerRequest, PeerResponse},
};

use crate::{
    collector::{Collector, Piece, PieceQuery, PieceSet},
    holders::Holders,
};

pub enum Reconstruction {
    /// The concatenated payloads, and all their chunks.
    Valid(Vec<u8>, EncodedData),
    BadEncoding,
    /// Too few holders answered.
    Unavailable,
}

struct ChunkQuery<'a> {
    network: &'a Network,
    bundles: &'a [PayloadCommitment],
}

impl PieceQuery for ChunkQuery<'_> {
    const IS_VERIFIED: bool = true;

    fn build_request(&self, bundle_indexes: &[usize]) -> PeerRequest {
        PeerRequest::Chunks(bundle_indexes.iter().map(|&x| self.bundles[x].address).collect())
    }

    fn parse_response(
        &self,
        holder: ValidatorIndex,
        bundle_indexes: &[usize],
        response: PeerResponse,
    ) -> Vec<Piece> {
        let PeerResponse::Chunks(chunks) = response else { return Vec::new() };
        let verify_chunk = |(&index, chunk): (&usize, Option<Chunk>)| {
            let PayloadCommitment { chunk_root, payload_length, data_chunk_count, .. } =
                &self.bundles[index];
            let code = self.network.get_erasure_code(*data_chunk_count);
            match chunk {
                None => Piece::Absent,
                Some(chunk) if chunk.data.is_empty() => Piece::BadEncodingClaim,
                Some(chunk) if code.verify_chunk(chunk_root, holder.0, *payload_length, &chunk) => {
                    Piece::Present(chunk.data)
                }
                Some(_) => Piece::Invalid,
            }
        };
        bundle_indexes.iter().zip(chunks).map(verify_chunk).collect()
    }
}

impl Holders {
    /// Returns the verified chunks of each of `bundles`, which must fit in one request.
    pub(crate) async fn fetch_chunks(&self, bundles: &[PayloadCommitment]) -> Vec<PieceSet> {
        self.fetch_chunks_except(bundles, None).await
    }

    /// Like [`Self::fetch_chunks`], without a request to `excluded`, which is known to lack them.
    pub(crate) async fn fetch_chunks_except(
        &self,
        bundles: &[PayloadCommitment],
        excluded: Option<ValidatorIndex>,
    ) -> Vec<PieceSet> {
        let query = ChunkQuery { network: self.get_network(), bundles };
        let mut collector = Collector::new(self, &query, bundles.iter());
        excluded.into_iter().for_each(|holder| collector.exclude_holder(holder));
        // Some bundles may have enough chunks even if others do not.
        collector.collect_pieces().await;
        collector.piece_sets
    }

    /// Returns whether so many peers deny having a chunk of `bundle` that the others cannot
    /// reconstruct it. A peer that does not answer may have one.
    pub(crate) async fn is_unrecoverable(
        &self,
        bundle: &PayloadCommitment,
        own_index: ValidatorIndex,
    ) -> bool {
        let holders = self.list_current_holders();
        let peers = holders.iter().filter(|&peer| peer != own_index);
        let send_request =
            |peer| self.send_abortable_request(peer, PeerRequest::Chunks(vec![bundle.address]));
        let is_denial = |response: &&PeerResponse| matches!(response, PeerResponse::Chunks(chunks) if matches!(chunks[..], [None]));
        let responses = join_all(peers.map(send_request)).await;
        let code = self.get_network().get_erasure_code(bundle.data_chunk_count);
        responses.len() - responses.iter().filter(is_denial).count() < code.get_data_chunk_count()
    }
}

/// Decodes and checks one result of [`Holders::fetch_chunks`].
pub fn reconstruct_bundle(
    network: &Network,
    bundle: &PayloadCommitment,
    chunks: &PieceSet,
) -> Reconstruction {
    let PayloadCommitment { chunk_root, payload_length, .. } = bundle;
    let code = network.get_erasure_code(bundle.data_chunk_count);
    let pieces = chunks.pieces.iter().map(|(holder, data)| (holder.0, data.clone()));
    match code.reconstruct_verified(chunk_root, *payload_length, &Vec::from_iter(pieces)) {
        Ok((data, encoded)) => Reconstruction::Valid(data, encoded),
        Err(CryptoError::InvalidEncoding) => Reconstruction::BadEncoding,
        // Replaced disks keep only the verdict, and one of f + 1 holders is honest.
        Err(_) if chunks.claim_count >= network.genesis_bounds.get_weak_quorum() => {
            Reconstruction::BadEncoding
        }
        Err(_) => Reconstruction::Unavailable,
    }
}

/// Splits `bundles` into groups that each fit in one request, and whose data fits in one response.
pub fn split_into_requests(mut bundles: &[PayloadCommitment]) -> Vec<&[PayloadCommitment]> {
    let mut groups = Vec::new();
    while !bundles.is_empty() {
        let mut total_bytes = 0;
        let fitting = bundles.iter().take(MAX_REQUEST_ITEMS).take_while(|bundle| {
            total_bytes += bundle.payload_length;
            total_bytes <= MAX_RESPONSE_BYTES
        });
        let (group, remainder) = bundles.split_at(fitting.count().max(1));
        groups.push(group);
        bundles = remainder;
    }
    groups
}

/// Returns the bytes that a reconstruction of `bundles` receives, with a request's fixed cost
/// counted as bytes.
pub fn estimate_cost_bytes(network: &Network, bundles: &[PayloadCommitment]) -> usize {
    const REQUEST_COST_BYTES: usize = 8 << 10;
    const PROOF_BYTES: usize = 256;
    let holder_bytes = REQUEST_COST_BYTES + bundles.len() * PROOF_BYTES;
    let payload_bytes: usize = bundles.iter().map(|bundle| bundle.payload_length).sum();
    payload_bytes + network.genesis_bounds.get_data_chunk_count() * holder_bytes
}
