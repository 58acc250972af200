//! Evidence of conflicting votes, kept as `evidence-INDEX.json` in the data directory.
//!
//! Only the first evidence against each validator is kept, which bounds the disk space.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

use parking_lot::Mutex;
use pelham_config::{PUBLIC_MODE, write_atomically};
use pelham_types::{Evidence, FaultBounds, MemberIndex, MemberSet};

pub(crate) struct EvidenceStore {
    directory: PathBuf,
    signers: Mutex<MemberSet>,
}

impl EvidenceStore {
    pub fn open(directory: &Path, bounds: FaultBounds) -> Self {
        let store = Self { directory: directory.into(), signers: Mutex::default() };
        *store.signers.lock() =
            bounds.iter_members().filter(|signer| store.get_path(*signer).exists()).collect();
        store
    }

    /// Returns the validators against which there is evidence.
    pub fn get_signers(&self) -> MemberSet {
        *self.signers.lock()
    }

    /// Logs and saves `evidence` without blocking. Must be called inside the tokio runtime.
    pub fn record_evidence(self: &Arc<Self>, evidence: Evidence) {
        let signer = evidence.signer;
        if !self.signers.lock().insert(signer) {
            return;
        }
        let store = self.clone();
        tokio::task::spawn_blocking(move || {
            let path = store.get_path(signer);
            let content = serde_json::to_vec_pretty(&evidence).expect("evidence has no maps");
            tracing::warn!(signer, file = %path.display(), "a validator signed conflicting votes");
            if let Err(error) = write_atomically(&path, &content, PUBLIC_MODE) {
                tracing::error!(signer, %error, "cannot save the evidence");
                store.signers.lock().remove(signer);
            }
        });
    }

    fn get_path(&self, signer: MemberIndex) -> PathBuf {
        self.directory.join(format!("evidence-{signer}.json"))
    }
}
