//! Tells whether a member has ever sent a transaction with both a `UETR` and a `TxId`.
//!
//! Only then can the id of a CSV or JSON transfer be an alias, which takes a read to find out. The
//! marker is an alias with a fixed id, and spares all other members that read. References and UUIDs
//! have separate markers, so a member whose `TxId` values are references makes no read for a UUID.

use std::{sync::Once, time::Duration};

use pelham_client::{Client, Lookup, ReadOptions, Transfer, TransferResult};
use pelham_types::{CurrencyCode, OPERATOR, TransferId};
use tokio::{
    sync::{OnceCell, watch},
    time::sleep,
};

use super::ledger::{Ledger, Unavailable};

/// The ids of the markers for UUIDs and for references. They are a stored format, and version 8
/// UUIDs, which no reference maps to.
const MARKER_IDS: [TransferId; 2] = [
    uuid::uuid!("70656c68-616d-8000-8000-000000000000"),
    uuid::uuid!("70656c68-616d-8000-8000-000000000001"),
];
const POLL_INTERVAL: Duration = Duration::from_millis(500);

/// What a process knows of its member's markers.
pub(crate) struct AliasMarkers([AliasMarker; 2]);

pub(crate) struct AliasMarker {
    id: TransferId,
    /// `None` until the ledger has answered.
    is_present: watch::Sender<Option<bool>>,
    /// The polling task ends when this is dropped.
    receiver: watch::Receiver<Option<bool>>,
    polling: Once,
    registration: OnceCell<()>,
}

impl AliasMarkers {
    pub fn new() -> Self {
        Self(MARKER_IDS.map(AliasMarker::new))
    }

    /// Returns the marker that precedes any alias for `id`.
    pub fn select_marker(&self, id: TransferId) -> &AliasMarker {
        &self.0[usize::from(id.get_version() == Some(uuid::Version::Sha1))]
    }
}

impl AliasMarker {
    fn new(id: TransferId) -> Self {
        let (is_present, receiver) = watch::channel(None);
        Self { id, is_present, receiver, polling: Once::new(), registration: OnceCell::new() }
    }

    /// Returns whether the marker exists. Only the first call waits for a read.
    pub async fn check_presence(&self, client: &Client) -> bool {
        self.polling.call_once(|| {
            tokio::spawn(poll_until_present(client.clone(), self.id, self.is_present.clone()));
        });
        if let Some(is_present) = *self.receiver.borrow() {
            return is_present;
        }
        let mut receiver = self.receiver.clone();
        receiver.wait_for(Option::is_some).await.is_ok_and(|state| *state == Some(true))
    }

    /// Commits the marker, once in a process.
    pub(super) async fn register_marker(
        &self,
        ledger: &Ledger<'_>,
        currency: CurrencyCode,
    ) -> Result<(), Unavailable> {
        let register = async || {
            let transfer = Transfer::new(OPERATOR, currency, 0).with_id(self.id);
            match ledger.settle_transfer(transfer).await {
                TransferResult::NoCreditorKey | TransferResult::Unknown => return Err(Unavailable),
                // The member's other processes see a new marker before anything is paid.
                TransferResult::Certified(entry)
                    if !ledger.is_earlier(entry.get_cursor().height) =>
                {
                    sleep(POLL_INTERVAL).await;
                }
                _ => {}
            }
            self.is_present.send_replace(Some(true));
            Ok(())
        };
        self.registration.get_or_try_init(register).await.copied()
    }
}

async fn poll_until_present(client: Client, id: TransferId, state: watch::Sender<Option<bool>>) {
    while !state.is_closed() && *state.borrow() != Some(true) {
        let lookup = client.lookup_transfer(client.get_member(), id, ReadOptions::default());
        if let Ok(lookup) = lookup.await {
            let is_found = matches!(lookup, Lookup::Found(_));
            state.send_modify(|state| *state = Some(is_found || *state == Some(true)));
        }
        sleep(POLL_INTERVAL).await;
    }
}
