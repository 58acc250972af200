//! Refuses payments until the member has run `pelham migrate`, on a network of a release before 0.4.0.
//!
//! Those releases paid ISO 20022 messages without using up their references, so a transfer under
//! such a reference would pay again. Only the presence of the migration's marker is read, which
//! needs no archive.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use pelham_types::{
    OPERATOR,
    record_ids::{KEYS_MIGRATION_NAME, derive_migration_marker_id},
};
use tokio::time::sleep;

use crate::{SubmitError, Transfer, endpoint::Endpoint, read::Reader};

const RETRY_DELAY: Duration = Duration::from_millis(100);

pub(super) struct MigrationCheck {
    endpoint: Arc<Endpoint>,
    reader: Arc<Reader>,
    is_migrated: AtomicBool,
}

impl MigrationCheck {
    pub fn new(endpoint: Arc<Endpoint>, reader: Arc<Reader>) -> Self {
        let has_no_messages =
            endpoint.network.genesis.excludes_old_releases || endpoint.member == OPERATOR;
        Self { endpoint, reader, is_migrated: has_no_messages.into() }
    }

    /// Returns whether `transfer` must wait for [`Self::check_marker`].
    pub fn is_required(&self, transfer: &Transfer) -> bool {
        !self.is_migrated.load(Ordering::Relaxed)
            && transfer.amount > 0
            && transfer.close_reason.is_none()
    }

    /// Reads the marker, for as long as the validators give no answer. `min_height` is that of the
    /// client's newest result, which may be the marker.
    pub async fn check_marker(&self, min_height: u64) -> Result<(), SubmitError> {
        let id = derive_migration_marker_id(KEYS_MIGRATION_NAME);
        loop {
            match self.reader.has_entry(id, min_height).await {
                Ok(true) => break,
                Ok(false) => {
                    self.endpoint.is_migration_pending.store(true, Ordering::Relaxed);
                    return Err(SubmitError::NotMigrated);
                }
                Err(_) => sleep(RETRY_DELAY).await,
            }
        }
        self.endpoint.is_migration_pending.store(false, Ordering::Relaxed);
        self.is_migrated.store(true, Ordering::Relaxed);
        Ok(())
    }
}
