//! Finds the validator's epoch and its share of that epoch.

use std::{net::SocketAddr, sync::Arc, time::Duration};

use futures_util::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use pelham_config::{ConfigError, ValidatorConfig, load_network};
use pelham_resharing::{CommitteeClient, Participant, Request, StoredKeys};
use pelham_tls::{Identity, stream::Listener};
use pelham_types::{
    CommitteeProof, Configuration, Cryptography, Network, ValidatorCryptography, ValidatorIndex,
    ValidatorKeys,
};
use pelham_validator::MirrorMemory;
use rand::seq::IteratorRandom;
use tokio::{
    sync::watch,
    time::{Instant, sleep, timeout},
};

use super::{Role, key_file::KeyFile, server::StepLimiter};
use crate::{
    RuntimeError, listen_address::choose_listen_address, mirror::open_mirror, timing::load_timing,
};

/// The time between two searches for a later epoch, with and without a pending share.
const PENDING_POLL_INTERVAL: Duration = Duration::from_millis(100);
const POLL_INTERVAL: Duration = Duration::from_millis(500);
const ANNOUNCEMENT_TIMEOUT: Duration = Duration::from_secs(60);
const WARNING_INTERVAL: Duration = Duration::from_secs(60);
const POLLED_PEER_COUNT: usize = 2;
const RECOVERY_STEP_TIMEOUT: Duration = Duration::from_secs(3);

/// What a validator needs to take part in one epoch.
#[derive(Clone)]
pub(crate) struct Seating {
    pub network: Arc<Network>,
    /// `None` in epoch 0.
    pub proof: Option<Arc<CommitteeProof>>,
    pub keys: ValidatorKeys,
    pub cryptography: Arc<dyn Cryptography>,
}

/// One validator's keys and newest known epoch.
pub(crate) struct Membership {
    own_index: ValidatorIndex,
    pub mirror: Arc<dyn MirrorMemory>,
    pub(super) key_file: KeyFile,
    pub(super) client: CommitteeClient,
    /// The network in the newest known epoch, and that epoch's proof.
    pub network: watch::Sender<Arc<Network>>,
    pub(super) proof: Mutex<Option<Arc<CommitteeProof>>>,
    /// The verified proof of a later epoch that a peer has presented.
    pub(super) presented_proof: Mutex<Option<Arc<CommitteeProof>>>,
    pub(super) participant: Mutex<Participant>,
    pub(super) limiter: StepLimiter,
    /// `None` if neither the configuration nor a known epoch has it.
    listen_address: Option<String>,
}

impl Membership {
    /// `proof` is the one in the data directory.
    pub fn open(
        config: &ValidatorConfig,
        read_proof: impl FnOnce() -> Result<Option<Arc<CommitteeProof>>, RuntimeError>,
    ) -> Result<Arc<Self>, RuntimeError> {
        let (genesis_file, key_file) = (config.genesis_file.clone(), config.key_file.clone());
        let (genesis_network, key_file) = (
            load_network(&genesis_file)?.with_timing(load_timing(&config.data_directory)),
            KeyFile::new(key_file),
        );
        let keys = key_file.read_keys()?;
        if let Err(cause) = genesis_network.build_ring() {
            return Err(ConfigError::InvalidGenesis { path: genesis_file, cause }.into());
        }
        let is_founder = !keys.is_joining && keys.epoch_number == 0;
        if is_founder && keys.find_identity(&genesis_network.epoch.roster).is_none() {
            return Err(ConfigError::UnknownKey { key_file: key_file.path, genesis_file }.into());
        }
        // The directory of another network is refused when it is opened.
        let proof = read_proof()?.filter(|proof| proof.verify(&genesis_network).is_ok());
        let network = match &proof {
            Some(proof) => Arc::new(genesis_network.with_epoch(proof.committee.epoch.clone())?),
            None => genesis_network.clone(),
        };
        let roster = &network.epoch.roster;
        let seated = keys.find_identity(roster).zip(roster.get_seat(keys.index));
        let configured = &config.service_listen_address;
        let listen_address = seated.as_ref().map_or(configured.clone(), |(_, seat)| {
            let address = network.get_addresses(keys.index, seat).service_address;
            Some(choose_listen_address(configured.as_deref(), &address))
        });
        let key = seated.map_or(keys.identity, |(keys, _)| keys.identity);
        let address = listen_address.as_ref().and_then(|x| x.parse::<SocketAddr>().ok());
        Ok(Arc::new(Self {
            own_index: keys.index,
            key_file,
            client: CommitteeClient::new(
                genesis_network,
                &key,
                address.map(|address| address.ip()),
            ),
            mirror: open_mirror(network.id, keys.index, &config.data_directory),
            network: watch::Sender::new(network),
            proof: proof.into(),
            participant: Participant::generate(&mut rand::rng()).into(),
            presented_proof: Mutex::default(),
            limiter: StepLimiter::default(),
            listen_address,
        }))
    }

    /// Returns the key with which this process has started.
    pub fn get_identity(&self) -> &Identity {
        &self.client.identity
    }

    pub fn get_network(&self) -> Arc<Network> {
        self.network.borrow().clone()
    }

    /// Adopts the verified `proof`, if it is of a later epoch.
    pub fn adopt_proof(&self, proof: Arc<CommitteeProof>) -> Result<(), RuntimeError> {
        let mut current_proof = self.proof.lock();
        if proof.get_epoch_number() <= self.get_network().epoch.get_number() {
            return Ok(());
        }
        let network = self.client.network.with_epoch(proof.committee.epoch.clone())?;
        tracing::info!(
            epoch = proof.get_epoch_number(),
            first_height = network.get_first_notarization().block.round + 1,
            "the committee has changed"
        );
        *current_proof = Some(proof);
        *self.participant.lock() = Participant::generate(&mut rand::rng());
        self.network.send_replace(network.into());
        Ok(())
    }

    /// Adopts the validators' addresses in an executed `configuration`. Returns whether any changed.
    pub fn follow_addresses(&self, configuration: &Configuration) -> Result<bool, RuntimeError> {
        let (network, epoch) = (self.get_network(), &configuration.committee.epoch);
        let proof_height = self.proof.lock().as_ref().map_or(0, |proof| proof.proof.header.height);
        let is_changed = configuration.height > proof_height
            && epoch.get_number() == network.epoch.get_number()
            && epoch.roster != network.epoch.roster;
        if is_changed {
            self.network.send_replace(network.with_epoch(epoch.clone())?.into());
        }
        Ok(is_changed)
    }

    /// Erases the obsolete keys. Returns the seating of the newest known epoch, if the validator
    /// has its share.
    pub fn find_seating(&self) -> Result<Option<Seating>, RuntimeError> {
        self.store_seating(|_| {})
    }

    fn store_seating(
        &self,
        edit: impl FnOnce(&mut StoredKeys),
    ) -> Result<Option<Seating>, RuntimeError> {
        let (network, proof) = (self.get_network(), self.proof.lock().clone());
        let mut stored = self.key_file.read_keys()?;
        let result = self.key_file.update_keys(|keys| {
            let had_share = keys.find_keys(&network.epoch).is_some();
            edit(keys);
            let is_changed = keys.erase_obsolete_keys(&network.epoch);
            stored = keys.clone();
            ((), is_changed || had_share != keys.find_keys(&network.epoch).is_some())
        });
        if let Err(error) = result {
            tracing::error!(%error, "the key file keeps an obsolete share; make it writable");
        }
        if stored.is_joining || stored.epoch_number > network.epoch.get_number() {
            return Ok(None);
        }
        let seated = stored.find_identity(&network.epoch.roster);
        let seated = seated.ok_or(RuntimeError::Removed(network.epoch.get_number()))?;
        if seated.identity.get_public_key().0 != self.get_identity().get_public_key() {
            return Err(RuntimeError::KeysRotated);
        }
        let Some(keys) = stored.find_keys(&network.epoch) else { return Ok(None) };
        let cryptography = ValidatorCryptography::new(network.clone(), keys.clone())?;
        Ok(cryptography.map(|it| Seating { network, proof, keys, cryptography: Arc::new(it) }))
    }

    /// Returns once the validator has a seat and a share, which it may have to get from its peers.
    pub async fn wait_for_seating(&self) -> Result<Seating, RuntimeError> {
        let mut next_warning = Instant::now() + WARNING_INTERVAL;
        loop {
            if Instant::now() >= next_warning {
                next_warning = Instant::now() + WARNING_INTERVAL;
                tracing::warn!(
                    "no seat or share yet; if the committee has changed, check the peers' addresses in genesis_file"
                );
            }
            let result = self.find_seating();
            if let Err(RuntimeError::Removed(_)) = result {
                _ = timeout(ANNOUNCEMENT_TIMEOUT, self.announce_removal()).await;
            }
            if let Some(seating) = result? {
                return Ok(seating);
            }
            let (keys, network) = (self.key_file.read_keys()?, self.get_network());
            if let Some(proof) = self.fetch_later_proof(&network).await {
                self.adopt_proof(proof)?;
                continue;
            }
            if keys.epoch_number <= network.epoch.get_number()
                && keys.find_identity(&network.epoch.roster).is_some()
                && let Some(seating) = self.recover_share(network).await?
            {
                return Ok(seating);
            }
            sleep(if keys.has_pending_share() { PENDING_POLL_INTERVAL } else { POLL_INTERVAL })
                .await;
        }
    }

    /// Like [`Self::wait_for_seating`], for a validator that has no other service yet. It cannot
    /// know the operators' keys, so it takes the steps of a resharing from anyone.
    pub async fn join_committee(self: &Arc<Self>) -> Result<Seating, RuntimeError> {
        match self.find_seating() {
            Ok(Some(seating)) => return Ok(seating),
            Ok(None) => {}
            Err(_) => return self.wait_for_seating().await,
        }
        tracing::info!(index = self.own_index, "waiting for a seat in the committee and its share");
        let Some(address) = &self.listen_address else { return self.wait_for_seating().await };
        let mut listener = Listener::bind(address, self.get_identity(), Vec::new()).await?;
        let serve_connections = async {
            loop {
                let connection = listener.accept_any_key().await.1;
                tokio::spawn(self.clone().serve_connection(connection, Role::Operator));
            }
        };
        tokio::select! {
            result = self.wait_for_seating() => result,
            result = serve_connections => result,
        }
    }

    /// Polls the peers for a later epoch, because the mesh has no link to a replaced key. Returns
    /// once an epoch omits this validator, with its share erased.
    pub async fn wait_for_removal(&self) -> Result<(), RuntimeError> {
        loop {
            if let Some(proof) = self.fetch_later_proof(&self.get_network()).await {
                if self.key_file.read_keys()?.find_identity(&proof.committee.epoch.roster).is_none()
                {
                    self.adopt_proof(proof)?;
                    return self.wait_for_seating().await.map(drop);
                }
                *self.presented_proof.lock() = Some(proof);
            }
            sleep(4 * POLL_INTERVAL).await;
        }
    }

    pub fn take_presented_proof(&self) -> Option<Arc<CommitteeProof>> {
        let number = self.get_network().epoch.get_number();
        self.presented_proof.lock().take().filter(|proof| proof.get_epoch_number() > number)
    }

    /// Presents the proof until f + 1 validators have it. This one may be its only holder, and the
    /// old committee may be unable to certify the boundary again without it.
    async fn announce_removal(&self) {
        let (network, request) =
            (self.get_network(), &Request::ExchangeProofs(self.proof.lock().clone()));
        let present_proof = |(index, seat)| async move {
            while self.client.send_request(index, seat, request).await.is_none() {
                sleep(POLL_INTERVAL).await;
            }
        };
        let answers =
            FuturesUnordered::from_iter(network.epoch.roster.iter_seats().map(present_proof));
        answers.take(network.bounds.get_weak_quorum()).count().await;
    }

    async fn fetch_later_proof(&self, network: &Network) -> Option<Arc<CommitteeProof>> {
        let number = network.epoch.get_number();
        let limit = Duration::from_millis(300 + 8 * network.genesis.timing.round_trip_ms);
        let peers = network.epoch.roster.iter_seats().filter(|(index, _)| *index != self.own_index);
        let own_proof = self.proof.lock().clone();
        let mut responses: FuturesUnordered<_> =
            (peers.choose_multiple(&mut rand::rng(), POLLED_PEER_COUNT).into_iter())
                .map(|(index, seat)| {
                    timeout(limit, self.client.fetch_proof(index, seat, own_proof.clone()))
                })
                .collect();
        loop {
            if let Ok(Some(proof)) = responses.next().await?
                && proof.get_epoch_number() > number
            {
                return Some(proof);
            }
        }
    }

    async fn recover_share(&self, network: Arc<Network>) -> Result<Option<Seating>, RuntimeError> {
        let (number, epoch) = (network.epoch.get_number(), network.epoch.clone());
        match self.client.recover_share(epoch, self.own_index, RECOVERY_STEP_TIMEOUT).await {
            Ok(share) => {
                tracing::info!(epoch = number, "recovered the share from peers");
                self.store_seating(|keys| keys.share = Some(share))
            }
            Err(error) => {
                tracing::warn!(epoch = number, "cannot recover the share yet: {error}");
                Ok(None)
            }
        }
    }
}
