//! Handles the transfers that the ledger skips because their payloads' keys are not current.
//!
//! Each is queued again, and so encrypted to the new keys. One whose creditor has no key is
//! refused, once a certified absence shows that no earlier copy has an outcome. While the supervisor
//! has no key, all of them wait.

use std::sync::Arc;

use futures_util::future::join_all;
use pelham_types::Height;
use tokio::{
    sync::mpsc::WeakUnboundedSender,
    time::{Instant, timeout_at},
};

use super::{
    Caller,
    comparison::{Comparator, Comparison},
    get_reserved_bytes,
};
use crate::{Lookup, ReadOptions, Transfer, TransferResult, endpoint::Endpoint, read::Reader};

type Unsent = (Transfer, Caller);

#[derive(Clone)]
pub(super) struct StaleKeyHandler {
    pub endpoint: Arc<Endpoint>,
    pub reader: Arc<Reader>,
    pub comparator: Arc<Comparator>,
    /// The bundler's queue.
    pub transfers: WeakUnboundedSender<(Transfer, Caller)>,
}

impl StaleKeyHandler {
    /// Queues or answers each of `transfers`. Returns the reserved bytes of those that it did not queue.
    pub async fn handle_transfers(self, mut transfers: Vec<Unsent>) -> usize {
        let expired_bytes = self.wait_for_supervisor_key(&mut transfers).await;
        expired_bytes + self.queue_or_refuse(transfers).await
    }

    /// Drops the `transfers` whose deadlines pass meanwhile, and returns their reserved bytes.
    async fn wait_for_supervisor_key(&self, transfers: &mut Vec<Unsent>) -> usize {
        let mut expired_bytes = 0;
        while transfers.iter().any(|(transfer, _)| transfer.has_content())
            && let Some(deadline) = transfers.iter().map(|(_, caller)| caller.deadline).min()
        {
            let wait = self.endpoint.wait_for_configuration(|x| !x.lacks_supervisor_key());
            if timeout_at(deadline, wait).await.is_ok() {
                break;
            }
            let now = Instant::now();
            for (transfer, _) in transfers.extract_if(.., |(_, caller)| caller.deadline <= now) {
                expired_bytes += get_reserved_bytes(transfer.payload.len());
            }
        }
        expired_bytes
    }

    async fn queue_or_refuse(self, mut transfers: Vec<Unsent>) -> usize {
        self.queue_encryptable(&mut transfers);
        let Some(deadline) = transfers.iter().map(|(_, caller)| caller.deadline).min() else {
            return 0;
        };
        // The creditor may have a key that no gateway has announced yet.
        let read = self.reader.fetch_configuration(ReadOptions::default());
        let certified = timeout_at(deadline, read).await;
        let height = self.queue_encryptable(&mut transfers);
        let reserved_bytes =
            transfers.iter().map(|(transfer, _)| get_reserved_bytes(transfer.payload.len())).sum();
        if let Ok(Ok(_)) = certified
            && self.transfers.strong_count() > 0
        {
            let refusals = transfers.into_iter().map(|sent| self.refuse_if_absent(sent, height));
            if let Ok(comparisons) = timeout_at(deadline, join_all(refusals)).await {
                self.comparator.answer_callers(comparisons.into_iter().flatten().collect()).await;
            }
        }
        reserved_bytes
    }

    /// Moves those of `transfers` whose creditors have keys to the bundler. Returns the height of
    /// the configuration in which the other creditors have none.
    fn queue_encryptable(&self, transfers: &mut Vec<Unsent>) -> Height {
        let configuration = self.endpoint.get_configuration();
        if let Some(queue) = self.transfers.upgrade() {
            let has_key = |(transfer, _): &mut Unsent| {
                !transfer.has_content() || !configuration.lacks_encryption_key(transfer.creditor)
            };
            for sent in transfers.extract_if(.., has_key) {
                // A dropped caller gets `Unknown`.
                drop(queue.send(sent));
            }
        }
        configuration.height
    }

    /// Answers the caller with the entry of its id, or with a refusal if there is none up to `height`.
    async fn refuse_if_absent(
        &self,
        (transfer, mut caller): Unsent,
        height: Height,
    ) -> Option<Comparison> {
        match self.reader.lookup_own_transfer(transfer.id, height).await.ok()? {
            Lookup::Found(entry) => Some(Comparison { transfer, entry, caller }),
            Lookup::Absent { .. } => {
                caller.send_result(TransferResult::NoCreditorKey);
                None
            }
        }
    }
}
