//! Evidence of conflicting votes, kept as `evidence-INDEX.json` in the data directory, or as
//! `evidence-INDEX-epoch-NUMBER.json` if a predecessor at that index has the first name.
//!
//! Only the first evidence against each validator key is kept, which bounds the disk space.

use std::{
    collections::HashSet,
    fs,
    path::{Path, PathBuf},
    sync::Arc,
};

use parking_lot::Mutex;
use pelham_config::save_evidence;
use pelham_crypto::signature::PublicKey;
use pelham_types::{Evidence, Network};
use tokio::task::{JoinHandle, spawn_blocking};

const FILE_PREFIX: &str = "evidence-";

pub(crate) struct EvidenceStore {
    directory: PathBuf,
    network: Arc<Network>,
    signer_keys: Mutex<HashSet<PublicKey>>,
}

impl EvidenceStore {
    /// `network` may be in any epoch.
    pub fn open(directory: &Path, network: Arc<Network>) -> Self {
        let read_key = |entry: fs::DirEntry| {
            let evidence: Evidence = serde_json::from_slice(&fs::read(entry.path()).ok()?).ok()?;
            Some(evidence.find_signer(&network)?.1)
        };
        let entries = fs::read_dir(directory).into_iter().flatten().flatten();
        let files = entries.filter(|it| it.file_name().to_string_lossy().starts_with(FILE_PREFIX));
        let signer_keys = Mutex::new(files.filter_map(read_key).collect());
        Self { directory: directory.into(), network, signer_keys }
    }

    /// Returns whether there is evidence against the validator with `key`.
    pub fn has_evidence(&self, key: &PublicKey) -> bool {
        self.signer_keys.lock().contains(key)
    }

    /// Starts a tokio task that logs and saves `evidence`, unless its signer already has some.
    pub fn record_evidence(self: &Arc<Self>, evidence: Evidence) -> Option<JoinHandle<()>> {
        let (signer, (epoch_number, key)) = (evidence.signer, evidence.find_signer(&self.network)?);
        if !self.signer_keys.lock().insert(key) {
            return None;
        }
        let store = self.clone();
        Some(spawn_blocking(move || {
            let mut path = store.directory.join(format!("{FILE_PREFIX}{signer}.json"));
            if path.exists() {
                path.set_file_name(format!("{FILE_PREFIX}{signer}-epoch-{epoch_number}.json"));
            }
            tracing::warn!(signer = signer.0, file = %path.display(), "a validator signed conflicting votes");
            if let Err(error) = save_evidence(&path, &evidence) {
                tracing::error!(signer = signer.0, %error, "cannot save the evidence");
                store.signer_keys.lock().remove(&key);
            }
        }))
    }
}

#[cfg(test)]
mod tests {
    use borsh::BorshDeserialize;
    use pelham_crypto::signature::SigningKey;
    use pelham_types::{development::DevelopmentNetwork, *};

    use super::*;

    const SIGNER: ValidatorIndex = ValidatorIndex(4);
    const SUCCESSOR_KEY: PublicKey = PublicKey([9; 32]);

    fn build_evidence(sequence: u64, epoch_proof: &[u8]) -> Evidence {
        let key = SigningKey::from_bytes(&[1; 32]);
        let statement = Statement::sign(&Digest::ZERO, &key, sequence, &[]);
        let votes = SignedVotes { statement, votes: Vec::new() };
        Evidence {
            signer: SIGNER,
            statements: [votes.clone(), votes],
            epoch_proof: epoch_proof.into(),
        }
    }

    fn encode_successor_proof(network: &Network) -> Vec<u8> {
        let mut committee = CommitteeState::from_genesis(&network.genesis);
        let epoch = Arc::make_mut(&mut committee.epoch);
        epoch.boundaries.push(BlockId { round: 9, digest: Digest::ZERO });
        epoch.validator_set.validators[4].as_mut().unwrap().validator_key = SUCCESSOR_KEY;
        let (content_digest, state_proof, proof) =
            BorshDeserialize::deserialize(&mut &[0; 4096][..]).unwrap();
        wire::to_bytes(&CommitteeProof { committee, content_digest, state_proof, proof })
    }

    #[test]
    fn first_evidence_against_each_key_survives_restarts() {
        let directory = tempfile::tempdir().unwrap();
        let bounds = FaultBounds::from_validator_count(6).unwrap();
        let genesis = DevelopmentNetwork::generate(bounds, &mut rand::rng()).genesis;
        let network = Arc::new(Network::new(genesis).unwrap());
        let runtime = tokio::runtime::Runtime::new().unwrap();
        for (key, proof, name) in [
            (network.genesis.members[4].validator_key, Vec::new(), "evidence-4.json"),
            (SUCCESSOR_KEY, encode_successor_proof(&network), "evidence-4-epoch-1.json"),
        ] {
            for sequence in [1, 2] {
                let store = Arc::new(EvidenceStore::open(directory.path(), network.clone()));
                assert_eq!(store.has_evidence(&key), sequence == 2);
                runtime.block_on(async {
                    if let Some(write) = store.record_evidence(build_evidence(sequence, &proof)) {
                        write.await.unwrap();
                    }
                });
                let content = fs::read(directory.path().join(name)).unwrap();
                assert_eq!(
                    serde_json::from_slice::<Evidence>(&content).unwrap(),
                    build_evidence(1, &proof)
                );
            }
        }
    }
}
