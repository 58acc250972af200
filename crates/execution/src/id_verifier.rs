//! Finds damage in the ID index and the ID chain. Each is restored from the other, and an idle
//! validator reads neither.

use std::sync::Arc;

use pelham_ledger::{IdChain, Ledger};
use pelham_storage::{IndexScan, StorageError};

use crate::{ID_CHAIN_NAME, Store, StoreError, checkpoint::SavedState, error::Result};

/// The number of links that one step verifies, about 0.5 MiB.
const STEP_LINK_COUNT: u64 = 112;

/// One scan of the IDs up to the durable checkpoint.
pub struct IdVerifier {
    store: Arc<Store>,
    index_scan: IndexScan,
    /// The state of the checkpoint that the first step has read.
    ledger: Option<Ledger>,
    /// `None` once the ID chain is verified or reported.
    next_link_index: Option<u64>,
}

impl IdVerifier {
    /// Starts a scan.
    pub fn new(store: Arc<Store>) -> Self {
        Self {
            index_scan: IndexScan::new(&store.index),
            store,
            ledger: None,
            next_link_index: Some(0),
        }
    }

    /// Returns whether the scan has reached its end.
    pub fn is_finished(&self) -> bool {
        self.index_scan.is_finished() && self.next_link_index.is_none()
    }

    /// Verifies the next part of the index and of the chain, and reports damage to the store. After
    /// an error it may be called again.
    pub fn run_step(&mut self) -> Result<()> {
        let store = self.store.clone();
        let index_result =
            store.detect_damage(|| Ok(self.index_scan.verify_pages(&store.index)?));
        if let Some(link_index) = self.next_link_index {
            self.next_link_index = match store.detect_damage(|| self.verify_links(link_index)) {
                // One pass corrects the whole chain.
                Err(StoreError::Storage(error)) if error.get_unreadable_file().is_some() => None,
                result => result?,
            };
        }
        index_result
    }

    /// Verifies some links from `first_index`, and returns the index of the next, if any.
    fn verify_links(&mut self, first_index: u64) -> Result<Option<u64>> {
        let Store { file_system, network, own_index, history, .. } = &*self.store;
        if self.ledger.is_none() {
            let state = SavedState::read_file(&**file_system, network, *own_index)?;
            self.ledger = state.filter(|state| state.has_accumulator).map(|state| state.ledger);
        }
        let Some(ledger) = &self.ledger else { return Ok(None) };
        let id_count = ledger.get_entry_count();
        let full_link_count = id_count / IdChain::LINK_ID_COUNT;
        if first_index < full_link_count {
            let end_index = full_link_count.min(first_index + STEP_LINK_COUNT);
            return self.store.read_id_links(&(first_index..end_index)).map(|_| Some(end_index));
        }
        let range = full_link_count * IdChain::LINK_BYTES as u64..IdChain::count_bytes(id_count);
        if id_count > 0 && history.read_id_chain(range)? != ledger.get_id_chain().get_last_link() {
            let reason = "its last link differs from the checkpoint";
            return Err(StorageError::damaged(ID_CHAIN_NAME, reason).into());
        }
        Ok(None)
    }
}
