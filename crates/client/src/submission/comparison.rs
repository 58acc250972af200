//! Tells a retry from a conflict when the two instructions differ only in the payload's hash.
//!
//! Encryption is deterministic, so that happens to a retry only after a change of the keys or of
//! the reference. The original payload is then read, and the hashes of the plaintexts decide.

use std::sync::Arc;

use pelham_crypto::{Digest, hash_bytes};
use pelham_types::client_protocol::Refusal;
use tokio::{sync::Semaphore, time::timeout_at};

use super::{Caller, get_reserved_bytes};
use crate::{
    CertifiedEntry, PayloadResult, ReadError, ReadOptions, TransferResult, endpoint::Endpoint,
    read::Reader,
};

/// The most reads in flight. Each covers the transfers of one bundle.
const MAX_CONCURRENT_READS: usize = 4;

/// A submitted transfer whose values and payload length equal those of its id's entry.
pub(super) struct Comparison {
    pub original: CertifiedEntry,
    /// Of the submitted payload.
    pub plaintext_hash: Digest,
    pub caller: Caller,
}

pub(super) struct Comparator {
    endpoint: Arc<Endpoint>,
    reader: Arc<Reader>,
    read_permits: Semaphore,
}

impl Comparison {
    pub fn get_reserved_bytes(&self) -> usize {
        get_reserved_bytes(self.original.get_entry().instruction.payload_length as usize)
    }
}

impl Comparator {
    pub fn new(endpoint: Arc<Endpoint>, reader: Arc<Reader>) -> Self {
        Self { endpoint, reader, read_permits: Semaphore::new(MAX_CONCURRENT_READS) }
    }

    /// Answers each caller. One whose original payload cannot be read in time gets `Unknown`.
    pub async fn answer_callers(&self, comparisons: Vec<Comparison>) {
        let Some(deadline) = comparisons.iter().map(|x| x.caller.deadline).min() else { return };
        let originals: Vec<_> = comparisons.iter().map(|x| x.original.clone()).collect();
        let read_originals = async {
            let _permit = self.read_permits.acquire().await;
            loop {
                match self.reader.get_opened_payloads(&originals, ReadOptions::default()).await {
                    Err(ReadError::Timeout { cause, .. }) => {
                        if cause.contains(&Refusal::ArchiveUnavailable.to_string()) {
                            self.endpoint.record_archive_refusal();
                        }
                    }
                    result => return result,
                }
            }
        };
        let Ok(Ok(payloads)) = timeout_at(deadline, read_originals).await else { return };
        for (comparison, (payload, opening)) in comparisons.into_iter().zip(payloads) {
            let Comparison { original, plaintext_hash, mut caller } = comparison;
            caller.send_result(match payload {
                PayloadResult::Available(bytes) if hash_bytes(&bytes) == plaintext_hash => {
                    TransferResult::Certified(original.with_opening(opening))
                }
                PayloadResult::MissingKey => {
                    let id = original.get_entry().instruction.id;
                    tracing::warn!(%id, "cannot compare a retry: the key file lacks a retired key");
                    TransferResult::Unknown
                }
                _ => TransferResult::Conflict(original),
            });
        }
    }
}
