//! Evidence of conflicting votes, kept as `evidence-INDEX.json` in the data directory.
//!
//! Only the first evidence against each validator is kept, which bounds the disk space.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

use parking_lot::Mutex;
use pelham_config::save_evidence;
use pelham_types::{Evidence, FaultBounds, MemberSet, ValidatorIndex};
use tokio::task::{JoinHandle, spawn_blocking};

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

    /// Starts a tokio task that logs and saves `evidence`, unless its signer already has some.
    pub fn record_evidence(self: &Arc<Self>, evidence: Evidence) -> Option<JoinHandle<()>> {
        let signer = evidence.signer;
        if !self.signers.lock().insert(signer) {
            return None;
        }
        let store = self.clone();
        Some(spawn_blocking(move || {
            let path = store.get_path(signer);
            tracing::warn!(signer = signer.0, file = %path.display(), "a validator signed conflicting votes");
            if let Err(error) = save_evidence(&path, &evidence) {
                tracing::error!(signer = signer.0, %error, "cannot save the evidence");
                store.signers.lock().remove(signer);
            }
        }))
    }

    fn get_path(&self, signer: ValidatorIndex) -> PathBuf {
        self.directory.join(format!("evidence-{signer}.json"))
    }
}

#[cfg(test)]
mod tests {
    use pelham_crypto::signature::SigningKey;
    use pelham_types::{Digest, SignedVotes, Statement};

    use super::*;

    fn build_evidence(signer: ValidatorIndex, sequence: u64) -> Evidence {
        let key = SigningKey::from_bytes(&[1; 32]);
        let statement = Statement::sign(&Digest::ZERO, &key, sequence, &[]);
        let votes = SignedVotes { statement, votes: Vec::new() };
        Evidence { signer, statements: [votes.clone(), votes], epoch_proof: Vec::new() }
    }

    #[test]
    fn first_evidence_against_a_signer_survives_restarts() {
        let directory = tempfile::tempdir().unwrap();
        let bounds = FaultBounds::from_validator_count(6).unwrap();
        for sequence in [1, 2] {
            let store = Arc::new(EvidenceStore::open(directory.path(), bounds));
            assert_eq!(store.get_signers().contains(ValidatorIndex(4)), sequence == 2);
            let runtime = tokio::runtime::Runtime::new().unwrap();
            runtime.block_on(async {
                if let Some(write) =
                    store.record_evidence(build_evidence(ValidatorIndex(4), sequence))
                {
                    write.await.unwrap();
                }
            });
            let content = std::fs::read(directory.path().join("evidence-4.json")).unwrap();
            assert_eq!(
                serde_json::from_slice::<Evidence>(&content).unwrap(),
                build_evidence(ValidatorIndex(4), 1)
            );
        }
    }
}
