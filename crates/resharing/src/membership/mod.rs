//! A validator's epoch and keys. All I/O passes through the traits in [`MembershipSetup`].
//!
//! The order of the writes is fixed: the proof of an epoch is durable before any key is erased for
//! it, and before any request learns that the validator has it.

mod addresses;
mod relay;
mod requests;
mod search;

use std::{
    error::Error,
    sync::{Arc, OnceLock, atomic::AtomicU64},
};

use parking_lot::Mutex;
use pelham_crypto::{
    signature::{PublicKey, SigningKey},
    threshold::SecretShare,
};
use pelham_storage::{FileSystem, StorageError};
use pelham_types::{
    CertifiedHeader, CommitteeProof, GenesisError, Network, ValidatorIndex, ValidatorKeys,
};
use pelham_validator::{MirrorMemory, read_committee_proof, save_committee_proof};
use rand::CryptoRng;
use tokio::sync::watch;

pub use self::requests::{Requester, Responder};
use crate::{Participant, StoredKeys, Transport};

/// Why a [`KeyStore`] failed.
pub type KeyStoreError = Box<dyn Error + Send + Sync>;

/// Durable storage of [`StoredKeys`], which other processes may change too.
pub trait KeyStore: Send + Sync {
    /// Returns the current content.
    fn read_keys(&self) -> Result<StoredKeys, KeyStoreError>;

    /// Applies `update` atomically. It returns whether to make its changes durable.
    fn update_keys(
        &self,
        update: Box<dyn FnOnce(&mut StoredKeys) -> bool + '_>,
    ) -> Result<(), KeyStoreError>;
}

/// A store that lasts as long as its value.
impl KeyStore for Mutex<StoredKeys> {
    fn read_keys(&self) -> Result<StoredKeys, KeyStoreError> {
        Ok(self.lock().clone())
    }

    fn update_keys(
        &self,
        update: Box<dyn FnOnce(&mut StoredKeys) -> bool + '_>,
    ) -> Result<(), KeyStoreError> {
        let mut stored = self.lock();
        let mut keys = stored.clone();
        if update(&mut keys) {
            *stored = keys;
        }
        Ok(())
    }
}

/// Why a validator's process cannot go on.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum MembershipError {
    #[error("this validator is not in epoch {0}: it was removed or replaced; disable its service")]
    Removed(u32),
    #[error("the committee lists this validator's next keys, so the process restarts with them")]
    KeysRotated,
    #[error("the committee has changed during the snapshot download, so the process restarts")]
    DownloadOutdated,
    #[error("the committee is invalid: {0}")]
    InvalidEpoch(#[from] GenesisError),
    #[error(transparent)]
    KeyStore(#[from] KeyStoreError),
    #[error(transparent)]
    Storage(#[from] StorageError),
}

impl MembershipError {
    /// Returns whether the process must replace itself with a new one.
    pub fn is_restart_required(&self) -> bool {
        matches!(self, Self::KeysRotated | Self::DownloadOutdated)
    }
}

/// The environment of a [`Membership`].
pub struct MembershipSetup {
    /// The network in epoch 0.
    pub genesis_network: Arc<Network>,
    /// The key file.
    pub key_store: Arc<dyn KeyStore>,
    /// The data directory.
    pub file_system: Arc<dyn FileSystem>,
    /// The memory that holds the sequence mirror.
    pub mirror: Arc<dyn MirrorMemory>,
    /// The network connections and the clock.
    pub transport: Arc<dyn Transport>,
    /// Returns whether the committee has signed a header.
    pub verify_certificate: fn(&CertifiedHeader, &Network) -> bool,
    /// The source of secrets. Its state must not reveal its earlier output.
    pub rng: Mutex<Box<dyn CryptoRng + Send>>,
}

/// What a validator needs to take part in one epoch.
#[derive(Clone)]
pub struct EpochKeys {
    /// The network in that epoch.
    pub network: Arc<Network>,
    /// `None` in epoch 0.
    pub proof: Option<Arc<CommitteeProof>>,
    /// The keys that the epoch lists.
    pub keys: ValidatorKeys,
}

/// One validator's keys and newest known epoch.
pub struct Membership {
    setup: MembershipSetup,
    own_index: ValidatorIndex,
    /// The network in the newest stored epoch, and that epoch's proof.
    network: watch::Sender<Arc<Network>>,
    proof: Mutex<Option<Arc<CommitteeProof>>>,
    /// A later proof of the same epoch, once a validator has moved. Lock `proof` first.
    address_proof: Mutex<Option<Arc<CommitteeProof>>>,
    /// The newest verified proof that a peer has presented.
    presented_proof: watch::Sender<Option<Arc<CommitteeProof>>>,
    /// The key that authenticates requests and relayed responses.
    identity: Mutex<SigningKey>,
    /// The key of this process's first epoch, which its other services keep.
    running_key: OnceLock<PublicKey>,
    /// The validator's round, or 0 while it waits for its keys.
    round: AtomicU64,
    participant: Mutex<Participant>,
    relay: Mutex<relay::RelayState>,
}

impl Membership {
    /// Reads the keys and the stored proof.
    pub fn open(setup: MembershipSetup) -> Result<Self, MembershipError> {
        let keys = setup.key_store.read_keys()?;
        // The directory of another network is refused when its logs are opened.
        let proof = read_committee_proof(&*setup.file_system)?.filter(|it| setup.verify_proof(it));
        let network = match &proof {
            Some(proof) => setup.genesis_network.with_epoch(proof.committee.epoch.clone())?.into(),
            None => setup.genesis_network.clone(),
        };
        let participant = Participant::generate(&mut *setup.rng.lock()).into();
        let listed = keys.find_identity(&network.epoch.validator_set);
        Ok(Self {
            setup,
            own_index: keys.index,
            network: watch::Sender::new(network),
            proof: proof.into(),
            address_proof: Mutex::default(),
            presented_proof: watch::Sender::default(),
            identity: listed.map_or(keys.identity, |keys| keys.identity).into(),
            running_key: OnceLock::new(),
            round: AtomicU64::new(0),
            participant,
            relay: Mutex::default(),
        })
    }

    /// Returns the validator's index.
    pub fn get_index(&self) -> ValidatorIndex {
        self.own_index
    }

    /// Returns the key that the newest known epoch lists, or else the key file's current one.
    pub fn get_identity(&self) -> SigningKey {
        self.identity.lock().clone()
    }

    /// Returns the network in the newest stored epoch.
    pub fn get_network(&self) -> Arc<Network> {
        self.network.borrow().clone()
    }

    /// Returns a receiver of [`Self::get_network`].
    pub fn watch_network(&self) -> watch::Receiver<Arc<Network>> {
        self.network.subscribe()
    }

    /// Returns the verified proof of a later epoch, which the driver should adopt.
    pub fn get_presented_proof(&self) -> Option<Arc<CommitteeProof>> {
        let proof = self.presented_proof.borrow().clone();
        proof.filter(|proof| proof.get_epoch_number() > self.get_epoch_number())
    }

    fn get_epoch_number(&self) -> u32 {
        self.network.borrow().epoch.get_number()
    }

    /// Stores the verified `proof`, if it is of a later epoch.
    pub fn adopt_proof(&self, proof: Arc<CommitteeProof>) -> Result<(), MembershipError> {
        let mut current_proof = self.proof.lock();
        if proof.get_epoch_number() <= self.get_epoch_number() {
            return Ok(());
        }
        let network = self.setup.genesis_network.with_epoch(proof.committee.epoch.clone())?;
        save_committee_proof(&*self.setup.file_system, &proof)?;
        tracing::info!(
            epoch = proof.get_epoch_number(),
            first_height = network.get_first_notarization().block.round + 1,
            "the committee has changed"
        );
        *current_proof = Some(proof);
        *self.address_proof.lock() = None;
        let participant = Participant::generate(&mut *self.setup.rng.lock());
        *self.participant.lock() = participant;
        self.network.send_replace(network.into());
        *self.relay.lock() = relay::RelayState::default();
        Ok(())
    }

    /// Fails if a peer has presented a later epoch, whose validators a snapshot download must ask.
    pub fn check_download_epoch(&self) -> Result<(), MembershipError> {
        let Some(proof) = self.get_presented_proof() else { return Ok(()) };
        self.adopt_proof(proof).and(Err(MembershipError::DownloadOutdated))
    }

    /// Erases the obsolete keys. Returns those of the newest stored epoch, if they include its share.
    pub fn find_keys(&self) -> Result<Option<EpochKeys>, MembershipError> {
        self.store_keys(None)
    }

    fn store_keys(
        &self,
        recovered_share: Option<SecretShare>,
    ) -> Result<Option<EpochKeys>, MembershipError> {
        let (network, proof) = (self.get_network(), self.proof.lock().clone());
        let mut stored = self.setup.key_store.read_keys()?;
        let result = self.setup.key_store.update_keys(Box::new(|keys| {
            let is_changed = keys.erase_obsolete_keys(&network.epoch) || recovered_share.is_some();
            keys.share = recovered_share.or(keys.share.take());
            stored = keys.clone();
            is_changed
        }));
        if let Err(error) = result {
            tracing::error!(%error, "the key file keeps an obsolete share; make it writable");
        }
        if stored.is_joining || stored.epoch_number > network.epoch.get_number() {
            return Ok(None);
        }
        let listed = stored.find_identity(&network.epoch.validator_set);
        let listed = listed.ok_or(MembershipError::Removed(network.epoch.get_number()))?;
        let public_key = listed.identity.get_public_key();
        *self.identity.lock() = listed.identity;
        let Some(keys) = stored.find_keys(&network.epoch) else { return Ok(None) };
        if *self.running_key.get_or_init(|| public_key) != public_key {
            return Err(MembershipError::KeysRotated);
        }
        Ok(Some(EpochKeys { network, proof, keys }))
    }
}

impl MembershipSetup {
    fn verify_proof(&self, proof: &CommitteeProof) -> bool {
        let network = &self.genesis_network;
        proof.verify_commitment(&network.id).is_ok_and(|it| (self.verify_certificate)(&it, network))
    }
}
