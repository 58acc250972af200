//! Handles the transfers that the ledger skips because their payloads' keys are not current.
//!
//! Each is queued again, and so encrypted to the new keys. One whose creditor has no key is
//! refused, once a certified absence shows that no earlier copy has an outcome. While the supervisor
//! has no key, all of them wait. The ledger skips all legs of a link with one, so they share its result.

use std::sync::Arc;

use futures_util::future::join_all;
use pelham_types::Height;
use tokio::{
    sync::mpsc::WeakUnboundedSender,
    time::{Instant, timeout_at},
};

use super::{
    comparison::{Comparator, Comparison},
    item::Item,
};
use crate::{Lookup, ReadOptions, Transfer, TransferResult, endpoint::Endpoint, read::Reader};

#[derive(Clone)]
pub(super) struct StaleKeyHandler {
    pub endpoint: Arc<Endpoint>,
    pub reader: Arc<Reader>,
    pub comparator: Arc<Comparator>,
    /// The bundler's queue.
    pub transfers: WeakUnboundedSender<Item>,
}

impl StaleKeyHandler {
    /// Queues or answers each of `transfers`. Returns the reserved bytes of those that it did not queue.
    pub async fn handle_transfers(self, mut transfers: Vec<Item>) -> usize {
        let expired_bytes = self.wait_for_supervisor_key(&mut transfers).await;
        expired_bytes + self.queue_or_refuse(transfers).await
    }

    /// Drops the `transfers` whose deadlines pass meanwhile, and returns their reserved bytes.
    async fn wait_for_supervisor_key(&self, transfers: &mut Vec<Item>) -> usize {
        let mut expired_bytes = 0;
        while transfers.iter().any(Item::has_content)
            && let Some(deadline) = transfers.iter().map(Item::get_deadline).min()
        {
            let wait = self.endpoint.wait_for_configuration(|x| !x.lacks_supervisor_key());
            if timeout_at(deadline, wait).await.is_ok() {
                break;
            }
            let now = Instant::now();
            for item in transfers.extract_if(.., |item| item.get_deadline() <= now) {
                expired_bytes += item.get_reserved_bytes();
            }
        }
        expired_bytes
    }

    async fn queue_or_refuse(self, mut transfers: Vec<Item>) -> usize {
        self.queue_encryptable(&mut transfers);
        let Some(deadline) = transfers.iter().map(Item::get_deadline).min() else {
            return 0;
        };
        // The creditor may have a key that no gateway has announced yet.
        let read = self.reader.fetch_configuration(ReadOptions::default());
        let certified = timeout_at(deadline, read).await;
        let height = self.queue_encryptable(&mut transfers);
        let reserved_bytes = transfers.iter().map(Item::get_reserved_bytes).sum();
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
    fn queue_encryptable(&self, transfers: &mut Vec<Item>) -> Height {
        let configuration = self.endpoint.get_configuration();
        if let Some(queue) = self.transfers.upgrade() {
            let has_key = |transfer: &Transfer| {
                !transfer.has_content() || !configuration.lacks_encryption_key(transfer.creditor)
            };
            for sent in transfers.extract_if(.., |item| item.iter_transfers().all(has_key)) {
                // A dropped caller gets `Unknown`.
                drop(queue.send(sent));
            }
        }
        configuration.height
    }

    /// Returns a comparison for each transfer of `item` whose id has an entry, and refuses those that
    /// have none up to `height`. After a failed read, the remaining callers get `Unknown`.
    async fn refuse_if_absent(&self, item: Item, mut height: Height) -> Vec<Comparison> {
        let (mut remaining, mut comparisons) = (Vec::from_iter(item.into_transfers()), Vec::new());
        let mut absent_count = 0;
        while let Some((transfer, _)) = remaining.get(absent_count) {
            match self.reader.lookup_in_batch(self.endpoint.member, transfer.id, height).await {
                Ok(Lookup::Absent { .. }) => absent_count += 1,
                Ok(Lookup::Found(entry)) => {
                    // Another copy of the link may have executed since the earlier legs were absent.
                    height = height.max(entry.get_header().height);
                    let (transfer, caller) = remaining.remove(absent_count);
                    comparisons.push(Comparison { transfer, entry, caller });
                    absent_count = 0;
                }
                Err(_) => return comparisons,
            }
        }
        for (_, mut caller) in remaining {
            caller.send_result(TransferResult::NoCreditorKey);
        }
        comparisons
    }
}
