//! The comparisons of a transfer with its entry that need a read or the key file.
//!
//! A fingerprint normally decides at once. What remains is an entry without one, a fingerprint under
//! a key that the client has not loaded, and the receipt's opening after a change of the envelope.

use std::sync::Arc;

use tokio::{sync::Semaphore, time::timeout_at};

use super::{Caller, get_reserved_bytes};
use crate::{
    CertifiedEntry, ReadError, ReadOptions, Step, Transfer, TransferResult, endpoint::Endpoint,
    read::Reader,
};

/// The most reads of payloads in flight. Each covers the transfers of one bundle.
const MAX_CONCURRENT_READS: usize = 4;

/// A submitted transfer, and the entry under its id.
pub(super) struct Comparison {
    pub transfer: Transfer,
    pub entry: CertifiedEntry,
    pub caller: Caller,
}

pub(super) struct Comparator {
    endpoint: Arc<Endpoint>,
    reader: Arc<Reader>,
    read_permits: Semaphore,
}

impl Comparison {
    pub fn get_reserved_bytes(&self) -> usize {
        get_reserved_bytes(&self.transfer)
    }

    /// Returns whether the submitter's receipt lacks the opening that proves its payload.
    pub fn lacks_opening(transfer: &Transfer, entry: &CertifiedEntry) -> bool {
        transfer.content_digest.is_none()
            && entry.get_entry().instruction.fingerprint.is_some()
            && !entry.has_opening()
    }
}

impl Comparator {
    pub fn new(endpoint: Arc<Endpoint>, reader: Arc<Reader>) -> Self {
        Self { endpoint, reader, read_permits: Semaphore::new(MAX_CONCURRENT_READS) }
    }

    /// Answers each caller. One whose comparison does not finish in time gets `Unknown`.
    pub async fn answer_callers(&self, mut comparisons: Vec<Comparison>) {
        let Some(deadline) = comparisons.iter().map(|x| x.caller.deadline).min() else { return };
        let compare_entries = async {
            while let Err(ReadError::Timeout { .. }) = self.try_answer(&mut comparisons).await {}
        };
        timeout_at(deadline, compare_entries).await.ok();
    }

    /// Answers and removes as many of `comparisons` as it can before a read fails.
    async fn try_answer(&self, comparisons: &mut Vec<Comparison>) -> Result<(), ReadError> {
        let steps = self.compare_fingerprints(comparisons).await?;
        let mut unread = Vec::new();
        for (mut comparison, step) in comparisons.drain(..).zip(steps) {
            match step {
                Step::Finish(TransferResult::Certified(entry))
                    if Comparison::lacks_opening(&comparison.transfer, &entry) =>
                {
                    // The result stands if the read of the opening fails.
                    comparison.caller.fallback =
                        Some(TransferResult::Certified(entry.clone()).into());
                    unread.push(Comparison { entry, ..comparison });
                }
                Step::Finish(result) => comparison.caller.send_result(result),
                Step::ReadPayload(entry) => unread.push(Comparison { entry, ..comparison }),
                Step::Resubmit(_) => {
                    unreachable!("a comparison has the entry of the transfer's id")
                }
            }
        }
        *comparisons = unread;
        if comparisons.is_empty() {
            return Ok(());
        }
        let entries = Vec::from_iter(comparisons.iter().map(|x| x.entry.clone()));
        let _permit = self.read_permits.acquire().await;
        let payloads = self.reader.get_opened_payloads(&entries, ReadOptions::default()).await;
        let payloads =
            payloads.inspect_err(|_| comparisons.retain(|x| x.caller.fallback.is_none()))?;
        for (mut comparison, (payload, opening)) in comparisons.drain(..).zip(payloads) {
            let entry = comparison.entry.with_opening(opening);
            let result = match comparison.caller.fallback {
                Some(_) => TransferResult::Certified(entry),
                None => comparison.transfer.handle_payload(entry, &payload),
            };
            comparison.caller.send_result(result);
        }
        Ok(())
    }

    /// A key counts as lost only once the configuration and the key file have been read again.
    async fn compare_fingerprints(&self, items: &[Comparison]) -> Result<Vec<Step>, ReadError> {
        let list_steps = || {
            let configuration = self.endpoint.get_configuration();
            let keys = self.endpoint.get_credentials().derive_fingerprint_keys(&configuration)?;
            Some(Vec::from_iter(
                items.iter().map(|x| x.transfer.handle_entry(x.entry.clone(), &keys)),
            ))
        };
        let lacks_key = |step: &Step| matches!(step, Step::Finish(TransferResult::Unverified(_)));
        if let Some(steps) = list_steps().filter(|steps| !steps.iter().any(lacks_key)) {
            return Ok(steps);
        }
        let height = items.iter().map(|x| x.entry.get_header().height).max().unwrap_or(0);
        if !self.reader.refresh_keys(height).await {
            let (timeout, cause) =
                (self.endpoint.options.read_timeout, "the configuration cannot be read");
            return Err(ReadError::Timeout { timeout, cause: cause.into() });
        }
        self.reader.reload_keys().await?;
        list_steps().ok_or(ReadError::KeyRefused)
    }
}
