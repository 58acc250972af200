//! A validator's keys when its key file cannot be written.

#![allow(clippy::unwrap_used, reason = "a failure should fail the test")]

use std::sync::Arc;

use borsh::BorshDeserialize;
use parking_lot::Mutex;
use pelham_faultfs::MemoryFileSystem;
use pelham_resharing::*;
use pelham_types::{development::DevelopmentNetwork, *};
use pelham_validator::InProcessMirror;
use rand::{TryRngCore, rngs::OsRng};

struct ReadOnlyKeyStore(StoredKeys);

impl KeyStore for ReadOnlyKeyStore {
    fn read_keys(&self) -> Result<StoredKeys, KeyStoreError> {
        Ok(self.0.clone())
    }

    fn update_keys(
        &self,
        update: Box<dyn FnOnce(&mut StoredKeys) -> bool + '_>,
    ) -> Result<(), KeyStoreError> {
        if update(&mut self.0.clone()) { Err("read-only file system".into()) } else { Ok(()) }
    }
}

#[test]
fn validator_gets_no_keys_of_an_epoch_that_its_key_file_has_not_entered() {
    let bounds = FaultBounds::from_validator_count(6).unwrap();
    let mut dealt = DevelopmentNetwork::generate(bounds, &mut rand::rng());
    let network = Arc::new(Network::new(dealt.genesis).unwrap());
    let membership = Membership::open(MembershipSetup {
        genesis_network: network.clone(),
        key_store: Arc::new(ReadOnlyKeyStore(dealt.validator_keys.remove(0).into())),
        file_system: MemoryFileSystem::new(0),
        mirror: Arc::new(InProcessMirror::default()),
        transport: Arc::new(TlsTransport::new(&network)),
        verify_certificate: |_, _| true,
        rng: Mutex::new(Box::new(OsRng.unwrap_err())),
    })
    .unwrap();
    assert!(membership.find_keys().unwrap().is_some());

    // The next epoch has the same share keys, so the file holds a share of it.
    let mut committee = CommitteeState::from_genesis(&network.genesis);
    Arc::make_mut(&mut committee.epoch).boundaries.push(BlockId { round: 9, digest: Digest::ZERO });
    let (content_digest, state_proof, proof) =
        BorshDeserialize::deserialize(&mut &[0; 4096][..]).unwrap();
    membership
        .adopt_proof(CommitteeProof { committee, content_digest, state_proof, proof }.into())
        .unwrap();
    assert!(matches!(membership.find_keys(), Err(MembershipError::KeyFileBehind(1, _))));
}
