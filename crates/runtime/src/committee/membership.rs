//! Connects a validator's [`Membership`] to its files and sockets.

use std::sync::Arc;

use parking_lot::Mutex;
use pelham_archive::{ArchiveOwner, ArchivedFileSystem};
use pelham_config::{
    ConfigError, ValidatorConfig, load_network, load_secret, remove_abandoned_secrets,
};
use pelham_resharing::{
    EpochKeys, Membership, MembershipError, MembershipSetup, StoredKeys, TlsTransport,
};
use pelham_storage::{FileSystem, StorageError};
use pelham_tls::{Identity, stream::Listener};
use pelham_types::{Cryptography, Epoch, Network, ValidatorCryptography, ValidatorIndex};
use pelham_validator::{MirrorMemory, check_directory_owner, claim_directory};
use rand::{TryRngCore, rngs::OsRng};

use super::{CommitteeServer, Role, key_file::KeyFile};
use crate::{
    RuntimeError, attach_archive,
    listen_address::{choose_listen_address, choose_source_ip},
    mirror::open_mirror,
    timing::load_timing,
    volatile_storage::check_durability,
};

/// What a validator process has before it knows its epoch.
#[derive(Clone)]
pub(crate) struct LocalMember {
    pub config: ValidatorConfig,
    pub membership: Arc<Membership>,
    pub server: Arc<CommitteeServer>,
    /// The data directory, without the archive.
    pub file_system: Arc<dyn FileSystem>,
    pub mirror: Arc<dyn MirrorMemory>,
    transport: Arc<TlsTransport>,
}

impl LocalMember {
    /// Checks the genesis and the key file, and then opens the data directory and checks its owner.
    pub fn open(
        config: ValidatorConfig,
        open_directory: impl FnOnce(&std::path::Path) -> Result<Arc<dyn FileSystem>, StorageError>,
    ) -> Result<Self, RuntimeError> {
        let (genesis_file, key_file) = (config.genesis_file.clone(), config.key_file.clone());
        let network = load_network(&genesis_file)?.with_timing(load_timing(&config.data_directory));
        let keys: StoredKeys = load_secret(&key_file)?;
        if let Err(cause) = network.build_ring() {
            return Err(ConfigError::InvalidGenesis { path: genesis_file, cause }.into());
        }
        let is_founder = !keys.is_joining && keys.epoch_number == 0;
        if is_founder && keys.find_identity(&network.epoch.validator_set).is_none() {
            return Err(ConfigError::UnknownKey { key_file, genesis_file }.into());
        }
        if let Err(error) = remove_abandoned_secrets(&key_file) {
            tracing::error!(%error, "a temporary copy of the key file may remain beside it");
        }
        check_durability(&config, &network.genesis)?;
        let file_system = open_directory(&config.data_directory)?;
        check_directory_owner(&*file_system, &network, keys.index)?;
        let mirror = open_mirror(network.id, keys.index, &config.data_directory);
        let transport = Arc::new(TlsTransport::new(&network));
        let membership = Arc::new(Membership::open(MembershipSetup {
            genesis_network: network,
            key_store: Arc::new(KeyFile::new(key_file)),
            file_system: file_system.clone(),
            mirror: mirror.clone(),
            transport: transport.clone(),
            verify_certificate: |certified, network| certified.verify(network).is_ok(),
            rng: Mutex::new(Box::new(OsRng.unwrap_err())),
        })?);
        let server = Arc::new(CommitteeServer::new(membership.clone()));
        Ok(Self { config, membership, server, file_system, mirror, transport })
    }

    /// Makes earlier releases refuse the data directory. It needs free disk space.
    pub fn claim_directory(&self) -> Result<(), RuntimeError> {
        let (network, index) = (self.membership.get_network(), self.membership.get_index());
        Ok(claim_directory(&*self.file_system, &network, index).map(drop)?)
    }

    pub fn attach_archive(&self) -> Result<Arc<ArchivedFileSystem>, RuntimeError> {
        let (network_id, index) = (self.membership.get_network().id, self.membership.get_index());
        let archive_url = self.config.archive_url.as_deref();
        attach_archive(
            self.file_system.clone(),
            archive_url,
            Some(&self.config.key_file),
            ArchiveOwner { network_id, index },
        )
    }

    /// Returns the local service address, and makes it the source of later committee requests.
    pub fn select_service_address(&self) -> Option<String> {
        let (network, index) = (self.membership.get_network(), self.membership.get_index());
        let key = self.membership.get_identity().get_public_key();
        let validator_info = network
            .epoch
            .validator_set
            .get_validator(index)
            .filter(|validator_info| validator_info.validator_key == key);
        let listed = validator_info
            .map(|validator_info| network.get_addresses(index, validator_info).service_address);
        let advertised = listed.or_else(|| self.config.joining_service_address.clone());
        let default = advertised.map(|advertised| choose_listen_address(None, &advertised));
        let address = self.config.service_listen_address.clone().or(default)?;
        self.transport.set_source_ip(choose_source_ip(&address));
        Some(address)
    }

    /// Starts the exchange of proofs, and serves the committee protocol until an epoch lists the
    /// validator and it has its share.
    pub async fn join_committee(&self) -> Result<EpochKeys, RuntimeError> {
        let (membership, found) = (self.membership.clone(), self.membership.find_keys());
        let address = self.select_service_address();
        tokio::spawn(async move { membership.exchange_proofs().await });
        let keys = self.membership.wait_for_keys();
        let (Ok(None), Some(address)) = (found, address) else { return Ok(keys.await?) };
        let index = self.membership.get_index();
        tracing::info!(index = index.0, "waiting to join the validator set and for its share");
        let (key, network) = (self.membership.get_identity(), self.membership.get_network());
        let identity = Identity::new(&key.to_bytes(), network.id.0);
        let mut listener = match Listener::bind(&address, &identity, Vec::new()).await {
            Ok(listener) => listener,
            Err(error) if load_secret::<StoredKeys>(&self.config.key_file)?.is_joining => {
                return Err(error.into());
            }
            // Without its ledger, a validator that has moved knows only its earlier address.
            Err(_) => return Ok(keys.await?),
        };
        let serve_connections = async {
            loop {
                self.server.serve_connection(listener.accept_any_key().await.1, Role::Unknown);
            }
        };
        tokio::select! {
            result = keys => Ok(result?),
            result = serve_connections => result,
        }
    }

    /// Asks the peers why the validator cannot listen. Fails if a successor has taken its place, or
    /// if the next start would have another epoch or other addresses than `start_epoch`.
    pub async fn check_start(
        &self,
        start_epoch: Option<Arc<Epoch>>,
    ) -> Result<(), MembershipError> {
        self.select_service_address();
        self.membership.exchange_with_all_peers().await;
        if let Some(proof) = self.membership.get_presented_proof() {
            self.membership.adopt_proof(proof)?;
        }
        self.membership.find_keys()?;
        let is_current = self.membership.get_proven_epoch() == start_epoch;
        is_current.then_some(()).ok_or(MembershipError::StartOutdated)
    }
}

/// Returns the local mesh and service addresses of the validator at `index`, unless that is vacant.
pub(crate) fn list_listen_addresses(
    config: &ValidatorConfig,
    network: &Network,
    index: ValidatorIndex,
) -> Option<[String; 2]> {
    let listed = network.get_addresses(index, network.epoch.validator_set.get_validator(index)?);
    Some([
        choose_listen_address(config.mesh_listen_address.as_deref(), &listed.mesh_address),
        choose_listen_address(config.service_listen_address.as_deref(), &listed.service_address),
    ])
}

pub(crate) fn build_cryptography(keys: &EpochKeys) -> Result<Arc<dyn Cryptography>, RuntimeError> {
    let cryptography = ValidatorCryptography::new(keys.network.clone(), keys.keys.clone())?;
    Ok(Arc::new(cryptography.ok_or(RuntimeError::NoShare)?))
}
