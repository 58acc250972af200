//! Withholds a transfer that may repeat an ISO 20022 message of release 0.2.0.
//!
//! That release paid a message under its `UETR`, and left the id of its `TxId` unused until the member
//! runs `pelham migrate`. But it wrote an *alias*, whose id follows from the `TxId` and the values.
//! Only the presence of ids is read, so no archive is needed. An alias does not prove a payment, so
//! the result is `Unknown`. After the migration, the ledger decides.

use std::{sync::Arc, time::Duration};

use futures_util::future::{join, join_all};
use pelham_types::{
    OPERATOR, TransferId,
    record_ids::{
        ALIAS_MARKER_IDS, REFERENCES_MIGRATION_NAME, derive_migration_marker_id,
        derive_transaction_alias, get_alias_marker_index,
    },
};
use tokio::{
    sync::OnceCell,
    time::{sleep, timeout_at},
};

use super::{Caller, SharedState, get_reserved_bytes};
use crate::{Transfer, endpoint::Endpoint, read::Reader};

/// The most transfers that wait for each other's reads.
pub(super) const MAX_CHECKED_TRANSFERS: usize = 4096;
const RETRY_DELAY: Duration = Duration::from_millis(100);

pub(super) struct AliasCheck {
    endpoint: Arc<Endpoint>,
    reader: Arc<Reader>,
    /// The presence of each of [`ALIAS_MARKER_IDS`]. No later release writes them.
    has_markers: OnceCell<Vec<bool>>,
    /// Set once the ledger itself refuses each repeat.
    migration: OnceCell<()>,
}

impl AliasCheck {
    pub fn new(endpoint: Arc<Endpoint>, reader: Arc<Reader>) -> Self {
        let has_no_messages =
            endpoint.network.genesis.excludes_old_releases || endpoint.member == OPERATOR;
        let migration = OnceCell::new_with(has_no_messages.then_some(()));
        Self { endpoint, reader, has_markers: OnceCell::new(), migration }
    }

    /// Returns whether `transfer` needs a read. The caller of a marked one has resolved its aliases.
    pub fn needs_read(&self, (transfer, caller): &(Transfer, Caller)) -> bool {
        !self.migration.initialized()
            && transfer.amount > 0
            && caller.get_markers().is_none()
            && self.has_markers.get().is_none_or(|x| x[get_alias_marker_index(transfer.id)])
    }

    /// Returns the `items` that may be sent, in their order. The callers of the others get `Unknown`.
    pub async fn filter_transfers(
        &self,
        items: Vec<(Transfer, Caller)>,
        shared: &SharedState,
    ) -> Vec<(Transfer, Caller)> {
        if !items.iter().any(|item| self.needs_read(item)) {
            return items;
        }
        let marker_read = &OnceCell::new();
        let checks = items.into_iter().map(|item| async move {
            let check_transfer =
                || timeout_at(item.1.deadline, self.may_send(&item.0, marker_read));
            let may_send = !self.needs_read(&item)
                || tokio::select! {
                    result = check_transfer() => result == Ok(true),
                    () = self.endpoint.wait_until_revoked() => false,
                };
            if !may_send {
                shared.free_bytes.add_permits(get_reserved_bytes(item.0.payload.len()));
            }
            may_send.then_some(item)
        });
        join_all(Vec::from_iter(checks)).await.into_iter().flatten().collect()
    }

    /// The transfers that share `marker_read` share one call of [`Self::read_markers`].
    async fn may_send(&self, transfer: &Transfer, marker_read: &OnceCell<()>) -> bool {
        let Transfer { id, creditor, currency, amount, .. } = *transfer;
        let alias = derive_transaction_alias(id, (creditor, currency, amount));
        let (has_alias, ()) =
            join(self.wait_for_presence(alias), marker_read.get_or_init(|| self.read_markers()))
                .await;
        // Without the marker, each aliased `TxId` was its message's transfer id.
        let lacks_marker = self.has_markers.get().is_some_and(|x| !x[get_alias_marker_index(id)]);
        // An id that has an entry cannot pay again.
        if !has_alias
            || lacks_marker
            || self.migration.initialized()
            || self.wait_for_presence(id).await
        {
            return true;
        }
        tracing::warn!(%id, "the transfer may repeat a message of release 0.2.0, and is not sent; run `pelham migrate`");
        self.endpoint.record_withheld_transfer();
        false
    }

    async fn read_markers(&self) {
        let read_alias_markers = || join_all(ALIAS_MARKER_IDS.map(|id| self.wait_for_presence(id)));
        let (is_migrated, _) = join(
            self.wait_for_presence(derive_migration_marker_id(REFERENCES_MIGRATION_NAME)),
            self.has_markers.get_or_init(read_alias_markers),
        )
        .await;
        if is_migrated {
            self.migration.set(()).ok();
        }
    }

    async fn wait_for_presence(&self, id: TransferId) -> bool {
        loop {
            match self.reader.has_entry(id, 0).await {
                Ok(has_entry) => return has_entry,
                Err(_) => sleep(RETRY_DELAY).await,
            }
        }
    }
}
