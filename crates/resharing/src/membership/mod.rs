//! A validator's epoch and keys. All I/O passes through the traits in [`MembershipSetup`].
//!
//! The order of the writes is fixed: the proof of an epoch is durable before any key is erased for
//! it, and before any request learns that the validator has it. The key file takes that proof as it
//! loses the old share, and before the validator signs in the new epoch.

mod keys;
mod latest_proof;
mod relay;
mod requests;
mod search;

use std::{
    error::Error,
    sync::{Arc, OnceLock, atomic::AtomicU64},
};

use parking_lot::Mutex;
use pelham_crypto::signature::{PublicKey, SigningKey};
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
    #[error("the committee lists other addresses of this machine, so the process restarts on them")]
    Moved,
    #[error(
        "the committee or this validator's address has changed since the start, so the process restarts"
    )]
    StartOutdated,
    #[error("cannot enter epoch {0}, because the key file still has the old share: {1}")]
    KeyFileBehind(u32, KeyStoreError),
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
        matches!(self, Self::KeysRotated | Self::Moved | Self::StartOutdated)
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
    /// See [`StoredKeys::is_share_recovered`].
    pub is_share_recovered: bool,
}

/// The verified proofs of the newest stored epoch. Epoch 0 starts without any.
struct Proofs {
    /// The one with which the validator has entered the epoch.
    first: Option<Arc<CommitteeProof>>,
    /// The one with the latest addresses and plan.
    latest: Option<Arc<CommitteeProof>>,
}

/// One validator's keys and newest known epoch.
pub struct Membership {
    setup: MembershipSetup,
    own_index: ValidatorIndex,
    /// The network in the newest stored epoch. It changes only under the lock of `proofs`.
    network: watch::Sender<Arc<Network>>,
    proofs: Mutex<Proofs>,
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
    /// Reads the keys and the stored proofs. The key file's proof replaces a lost or older one.
    pub fn open(setup: MembershipSetup) -> Result<Self, MembershipError> {
        let keys = setup.key_store.read_keys()?;
        let file_system = &*setup.file_system;
        // The directory of another network is refused when its logs are opened.
        let mut first = read_committee_proof(file_system)?.filter(|it| setup.verify_proof(it));
        let get_number = |proof: &Option<Arc<CommitteeProof>>| {
            proof.as_ref().map_or(0, |it| it.get_epoch_number())
        };
        if let Some(proof) = keys.decode_proof()
            && proof.get_epoch_number() > get_number(&first)
            && setup.verify_proof(&proof)
        {
            save_committee_proof(file_system, &proof)?;
            first = Some(proof.into());
        }
        let latest = latest_proof::read_latest_proof(file_system)?.filter(|latest| {
            latest.get_epoch_number() == get_number(&first)
                && first
                    .as_ref()
                    .is_none_or(|it| it.proof.header.height < latest.proof.header.height)
                && setup.verify_proof(latest)
        });
        let latest = latest.or(first.clone());
        let network = match &latest {
            Some(proof) => setup.genesis_network.with_epoch(proof.committee.epoch.clone())?.into(),
            None => setup.genesis_network.clone(),
        };
        let participant = Participant::generate(&mut *setup.rng.lock()).into();
        let listed = keys.find_identity(&network.epoch.validator_set);
        Ok(Self {
            setup,
            own_index: keys.index,
            network: watch::Sender::new(network),
            proofs: Proofs { first, latest }.into(),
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

    /// Returns the proof of the newest stored epoch, unless that is epoch 0.
    pub fn get_proof(&self) -> Option<Arc<CommitteeProof>> {
        self.proofs.lock().first.clone()
    }

    fn get_epoch_number(&self) -> u32 {
        self.network.borrow().epoch.get_number()
    }

    /// Stores the verified `proof`, if it is of a later epoch.
    pub fn adopt_proof(&self, proof: Arc<CommitteeProof>) -> Result<(), MembershipError> {
        let mut proofs = self.proofs.lock();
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
        *proofs = Proofs { first: Some(proof.clone()), latest: Some(proof) };
        let participant = Participant::generate(&mut *self.setup.rng.lock());
        *self.participant.lock() = participant;
        self.network.send_replace(network.into());
        *self.relay.lock() = relay::RelayState::default();
        Ok(())
    }

    /// Fails if a peer has presented a later epoch, whose validators a snapshot download must ask.
    pub fn check_download_epoch(&self) -> Result<(), MembershipError> {
        let Some(proof) = self.get_presented_proof() else { return Ok(()) };
        self.adopt_proof(proof).and(Err(MembershipError::StartOutdated))
    }
}

impl MembershipSetup {
    fn verify_proof(&self, proof: &CommitteeProof) -> bool {
        let network = &self.genesis_network;
        proof.verify_commitment(&network.id).is_ok_and(|it| (self.verify_certificate)(&it, network))
    }
}
