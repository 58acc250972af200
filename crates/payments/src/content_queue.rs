//! Combines the concurrent payload reads of one submission into batches.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use pelham_client::{CertifiedEntry, Cursor, TransferContent};
use tokio::sync::{Semaphore, oneshot};

use crate::ledger::Unavailable;

const MAX_CONCURRENT_BATCHES: usize = 4;
/// A batch ends with the entry at which it reaches either limit.
const MAX_BATCH_ENTRIES: usize = 512;
const MAX_BATCH_BYTES: usize = 1 << 20;

/// An entry, and the callers that wait for its content.
type Request = (CertifiedEntry, Vec<oneshot::Sender<TransferContent>>);

/// Has no task of its own: a waiting caller that gets a permit reads the next batch.
pub(crate) struct ContentQueue {
    requests: Mutex<BTreeMap<Cursor, Request>>,
    batch_permits: Semaphore,
}

impl Default for ContentQueue {
    fn default() -> Self {
        Self { requests: Mutex::default(), batch_permits: Semaphore::new(MAX_CONCURRENT_BATCHES) }
    }
}

impl ContentQueue {
    /// Returns the content of `entry`. Fails if the `read_batch` that includes it fails or is dropped.
    pub async fn read_content<F: Future<Output = Result<Vec<TransferContent>, Unavailable>>>(
        &self,
        entry: &CertifiedEntry,
        read_batch: impl Fn(Vec<CertifiedEntry>) -> F,
    ) -> Result<TransferContent, Unavailable> {
        let (sender, mut receiver) = oneshot::channel();
        let create_request = || (entry.clone(), Vec::new());
        self.requests
            .lock()
            .entry(entry.get_cursor())
            .or_insert_with(create_request)
            .1
            .push(sender);
        loop {
            let _permit = tokio::select! {
                biased;
                content = &mut receiver => return content.map_err(|_| Unavailable),
                permit = self.batch_permits.acquire() => permit,
            };
            let (entries, callers): (Vec<_>, Vec<_>) = self.take_batch().into_iter().unzip();
            if entries.is_empty() {
                break;
            }
            for (senders, content) in callers.into_iter().zip(read_batch(entries).await?) {
                senders.into_iter().for_each(|sender| drop(sender.send(content.clone())));
            }
        }
        receiver.await.map_err(|_| Unavailable)
    }

    fn take_batch(&self) -> Vec<Request> {
        let (mut requests, mut batch, mut size_bytes) = (self.requests.lock(), Vec::new(), 0);
        while batch.len() < MAX_BATCH_ENTRIES
            && size_bytes < MAX_BATCH_BYTES
            && let Some((_, request)) = requests.pop_first()
        {
            size_bytes += request.0.get_entry().instruction.payload_length as usize;
            batch.push(request);
        }
        batch
    }
}
