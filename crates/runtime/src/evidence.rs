//! Evidence of conflicting votes, kept as `evidence-INDEX.json` in the data directory, or as
//! `evidence-INDEX-epoch-NUMBER.json` if a predecessor at that index has the first name.
//!
//! Only the first evidence against each validator key is kept, which bounds the disk space.

use std::{collections::HashSet, sync::Arc};

use parking_lot::Mutex;
use pelham_config::encode_evidence;
use pelham_crypto::signature::PublicKey;
use pelham_storage::{Access, FileSystem, state_file};
use pelham_types::{Evidence, Network};
use tokio::task::{JoinHandle, spawn_blocking};

const FILE_PREFIX: &str = "evidence-";

pub(crate) struct EvidenceStore {
    file_system: Arc<dyn FileSystem>,
    network: Arc<Network>,
    signer_keys: Mutex<HashSet<PublicKey>>,
}

impl EvidenceStore {
    /// `network` may be in any epoch.
    pub fn open(file_system: Arc<dyn FileSystem>, network: Arc<Network>) -> Self {
        let read_key = |name: String| {
            let content = state_file::read_contents(&*file_system, &name).ok()??;
            let evidence: Evidence = serde_json::from_slice(&content).ok()?;
            Some(evidence.find_signer(&network)?.1)
        };
        let names = file_system.list_files().into_iter().flatten();
        let files = names.filter(|name| name.starts_with(FILE_PREFIX) && name.ends_with(".json"));
        let signer_keys = Mutex::new(files.filter_map(read_key).collect());
        Self { file_system, network, signer_keys }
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
            let (file_system, mut name) =
                (&*store.file_system, format!("{FILE_PREFIX}{signer}.json"));
            let error_kind = file_system.open_file(&name, Access::Buffered).err().map(|x| x.kind());
            if error_kind != Some(std::io::ErrorKind::NotFound) {
                name = format!("{FILE_PREFIX}{signer}-epoch-{epoch_number}.json");
            }
            tracing::warn!(signer = signer.0, file = %name, "a validator signed conflicting votes");
            if let Err(error) =
                state_file::write_contents(file_system, &name, &encode_evidence(&evidence))
            {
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
        let [old_path, new_path] = ["old", "new"].map(|name| directory.path().join(name));
        let file_system = Arc::new(pelham_storage::DiskFileSystem::open(&old_path).unwrap());
        std::fs::rename(old_path, &new_path).unwrap();
        let bounds = FaultBounds::from_validator_count(6).unwrap();
        let genesis = DevelopmentNetwork::generate(bounds, &mut rand::rng()).genesis;
        let network = Arc::new(Network::new(genesis).unwrap());
        let runtime = tokio::runtime::Runtime::new().unwrap();
        for (key, proof, name) in [
            (network.genesis.members[4].validator_key, Vec::new(), "evidence-4.json"),
            (SUCCESSOR_KEY, encode_successor_proof(&network), "evidence-4-epoch-1.json"),
        ] {
            for sequence in [1, 2] {
                let store = Arc::new(EvidenceStore::open(file_system.clone(), network.clone()));
                assert_eq!(store.has_evidence(&key), sequence == 2);
                runtime.block_on(async {
                    if let Some(write) = store.record_evidence(build_evidence(sequence, &proof)) {
                        write.await.unwrap();
                    }
                });
                let content = std::fs::read(new_path.join(name)).unwrap();
                assert_eq!(
                    serde_json::from_slice::<Evidence>(&content).unwrap(),
                    build_evidence(1, &proof)
                );
            }
        }
    }
}
