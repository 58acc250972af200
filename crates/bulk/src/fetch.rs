//! Fetching bundles' payloads from their authors, or else from chunks.
//!
//! Data is accepted only if encoding it again gives the chunk root that the debtor signed. So the
//! result is the same on every validator, whichever peers answer.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use futures_util::{StreamExt, future::join_all, stream::FuturesUnordered};
use pelham_crypto::CryptoError;
use pelham_store::{MAX_RESPONSE_BYTES, PayloadCommitment};
use pelham_types::{
    MemberIndex,
    client_protocol::PayloadResult,
    peer_protocol::{MAX_REQUEST_ITEMS, PeerRequest, PeerResponse},
};
use tokio::time::{Instant, sleep_until, timeout};

use crate::{
    Bulk,
    blocking::run_blocking,
    chunk_collector::{ChunkCollector, ChunkSet},
    client::{INVALID_DATA_PENALTY, SILENCE_PENALTY},
};

/// Chunks are collected for at most this many request timeouts.
const COLLECTION_TIMEOUT_FACTOR: u32 = 3;

/// The result of fetching one bundle's concatenated payloads.
#[derive(Clone, Debug)]
pub struct FetchedBundle {
    /// `None` if too few validators answered.
    pub payloads: Option<PayloadResult>,
    /// Whether chunks were requested.
    pub has_used_chunks: bool,
}

/// Splits `bundles` into groups whose payloads fit in one response.
pub fn split_into_groups(mut bundles: &[PayloadCommitment]) -> Vec<&[PayloadCommitment]> {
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

impl Bulk {
    /// Fetches one of the groups of [`split_into_groups`].
    pub(crate) async fn fetch_group(&self, bundles: &[PayloadCommitment]) -> Vec<FetchedBundle> {
        let mut payloads: Vec<_> = bundles.iter().map(|x| self.find_local_payloads(x)).collect();
        let _permit = match payloads.contains(&None) {
            true => self.fetch_permits.acquire().await.ok(),
            false => None,
        };
        self.fetch_from_authors(bundles, &mut payloads).await;
        let missing: Vec<_> =
            bundles.iter().zip(&payloads).filter(|(_, x)| x.is_none()).map(|(x, _)| *x).collect();
        let mut reconstructed = self.reconstruct_bundles(missing).await.into_iter();
        let complete_result = |payloads: Option<_>| FetchedBundle {
            has_used_chunks: payloads.is_none(),
            payloads: payloads.or_else(|| reconstructed.next().flatten()),
        };
        payloads.into_iter().map(complete_result).collect()
    }

    fn find_local_payloads(&self, bundle: &PayloadCommitment) -> Option<PayloadResult> {
        if bundle.payload_length == 0 {
            let is_valid = self.network.erasure_code.encode(&[]).get_root() == bundle.chunk_root;
            return Some(match is_valid {
                true => PayloadResult::Available(Bytes::new()),
                false => PayloadResult::BadEncoding,
            });
        }
        let authored = self.authored_payloads.lock().get(&bundle.digest);
        let payloads = authored.or_else(|| self.fetched_payloads.lock().get(&bundle.digest));
        payloads.map(PayloadResult::Available)
    }

    /// Fills the items of `results` that the bundles' authors can provide.
    async fn fetch_from_authors(
        &self,
        bundles: &[PayloadCommitment],
        results: &mut [Option<PayloadResult>],
    ) {
        let mut indexes_by_author = BTreeMap::<MemberIndex, Vec<usize>>::new();
        for (index, bundle) in bundles.iter().enumerate() {
            let author = bundle.address.batch.name.author;
            if results[index].is_none()
                && author != self.own_index
                && !self.client.is_penalized(author)
            {
                indexes_by_author.entry(author).or_default().push(index);
            }
        }
        let fetches = indexes_by_author.iter().map(|(author, indexes)| {
            self.fetch_from_author(*author, indexes.iter().map(|index| bundles[*index]).collect())
        });
        for (indexes, payloads) in indexes_by_author.values().zip(join_all(fetches).await) {
            for (index, payloads) in indexes.iter().zip(payloads) {
                results[*index] = payloads.map(PayloadResult::Available);
            }
        }
    }

    /// Returns verified payloads for a prefix of `bundles`.
    async fn fetch_from_author(
        &self,
        author: MemberIndex,
        bundles: Vec<PayloadCommitment>,
    ) -> Vec<Option<Bytes>> {
        let request = PeerRequest::Payloads(bundles.iter().map(|bundle| bundle.address).collect());
        let response = self.spawn_request(author, request);
        let mut payloads = match timeout(2 * self.client.get_hedge_delay(), response).await {
            Ok(PeerResponse::Payloads(payloads)) => payloads,
            _ => {
                self.client.penalize_peer(author, SILENCE_PENALTY);
                return Vec::new();
            }
        };
        payloads.truncate(bundles.len());
        let code = self.network.erasure_code;
        let verify_payloads = move || {
            let is_valid = payloads.iter().zip(&bundles).all(|(data, bundle)| {
                data.as_ref().is_none_or(|data| {
                    data.len() == bundle.payload_length
                        && code.encode(data).get_root() == bundle.chunk_root
                })
            });
            is_valid.then_some(payloads)
        };
        run_blocking(verify_payloads).await.unwrap_or_else(|| {
            self.client.penalize_peer(author, INVALID_DATA_PENALTY);
            Vec::new()
        })
    }

    async fn reconstruct_bundles(
        &self,
        bundles: Vec<PayloadCommitment>,
    ) -> Vec<Option<PayloadResult>> {
        if bundles.is_empty() {
            return Vec::new();
        }
        let (code, chunk_sets) = (self.network.erasure_code, self.collect_chunks(&bundles).await);
        let reconstruct_bundle = move |(bundle, chunks): (PayloadCommitment, ChunkSet)| match code
            .reconstruct(&bundle.chunk_root, bundle.payload_length, &chunks)
        {
            Ok(data) => Some(PayloadResult::Available(data.into())),
            Err(CryptoError::InvalidEncoding) => Some(PayloadResult::BadEncoding),
            Err(_) => None,
        };
        run_blocking(move || bundles.into_iter().zip(chunk_sets).map(reconstruct_bundle).collect())
            .await
    }

    async fn collect_chunks(&self, bundles: &[PayloadCommitment]) -> Vec<ChunkSet> {
        let peers = self.order_chunk_sources();
        let mut collector = ChunkCollector::new(self.network.erasure_code, bundles, &peers);
        let mut responses = FuturesUnordered::new();
        let hedge_delay: Duration = self.client.get_hedge_delay();
        let deadline =
            Instant::now() + COLLECTION_TIMEOUT_FACTOR * self.client.get_request_timeout();
        let mut hedge_time = Instant::now() + hedge_delay;
        while collector.count_missing_chunks() > 0 && Instant::now() < deadline {
            while let Some((request, addresses)) = collector.poll_request() {
                let response = self.spawn_request(request.peer, PeerRequest::Chunks(addresses));
                responses.push(async move { (request, response.await) });
            }
            if responses.is_empty() && !collector.has_failed_peers() {
                break;
            }
            tokio::select! {
                Some((request, response)) = responses.next() => {
                    let peer = request.peer;
                    let chunks = match response {
                        PeerResponse::Chunks(chunks) => chunks,
                        _ => Vec::new(),
                    };
                    if !collector.handle_response(request, chunks) {
                        self.client.penalize_peer(peer, INVALID_DATA_PENALTY);
                    }
                }
                () = sleep_until(hedge_time) => {
                    hedge_time = Instant::now() + hedge_delay;
                    for peer in collector.handle_hedge_timeout() {
                        self.client.penalize_peer(peer, SILENCE_PENALTY);
                    }
                }
            }
        }
        collector.into_chunk_sets()
    }

    /// Starts at this validator, so that the load is spread and connections are reused.
    fn order_chunk_sources(&self) -> Vec<MemberIndex> {
        let mut peers: Vec<_> = self.network.bounds.iter_members().collect();
        peers.rotate_left(self.own_index.into());
        peers.sort_by_cached_key(|peer| self.client.is_penalized(*peer));
        peers
    }

    /// Sends `request`, or answers it locally. It continues if the result is dropped, so that a
    /// late response does not cost its connection.
    fn spawn_request(
        &self,
        peer: MemberIndex,
        request: PeerRequest,
    ) -> impl Future<Output = PeerResponse> + use<> {
        let (client, store) = (self.client.clone(), self.store.clone());
        let task = match peer == self.own_index {
            true => tokio::task::spawn_blocking(move || store.handle_peer_request(&request)),
            false => tokio::spawn(async move { client.send_request(peer, &request).await }),
        };
        async { task.await.unwrap_or(PeerResponse::Unavailable) }
    }
}
