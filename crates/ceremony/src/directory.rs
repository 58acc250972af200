//! A member's or the operator's private directory.

use std::fs::{self, DirEntry, File, TryLockError};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use pelham_config::{
    ClientConfig, ConfigError, ValidatorConfig, create_directories, load_secret, save_genesis,
    save_secret, sync_directory,
};
use pelham_crypto::Digest;
use pelham_crypto::ring::RingSecretKey;
use pelham_crypto::signature::SigningKey;
use pelham_signer::KeyLocation;
use pelham_storage::DiskFileSystem;
use pelham_types::{ClientKey, ClientKeys, Genesis, Network, ValidatorKeys};
use pelham_validator::{ValidatorError, check_directory_owner, create_first_log};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::card::{MemberCard, OperatorCard, Profile};
use crate::files::{allow_missing, load_json, save_json};
use crate::message::{Body, Signed};
use crate::{CeremonyError, KeyArguments};

const GENESIS_NAME: &str = "genesis.json";
const VALIDATOR_KEY_NAME: &str = "validator.key";
const DATA_NAME: &str = "data";
/// Holds every secret that is needed only until the installation, which deletes it.
const PENDING_NAME: &str = "pending";
/// The member's own saved files are as large as the plan makes them.
pub const MAX_SAVED_FILE_BYTES: u64 = u64::MAX;

/// A validator's keys before it has an index and a share.
#[derive(Serialize, Deserialize)]
pub struct MemberKeys {
    pub identity: SigningKey,
    pub ring: RingSecretKey,
}

/// A directory that this process has locked.
pub struct PrivateDirectory {
    pub path: PathBuf,
    _lock: File,
}

impl PrivateDirectory {
    /// Opens a directory without an installed validator, and creates it if necessary.
    pub fn create(path: &Path) -> Result<Self, CeremonyError> {
        let result = create_directories(path, 0o700);
        result.map_err(|cause| ConfigError::Write { path: path.into(), cause })?;
        let directory = Self::open(path)?;
        let installed_paths = [GENESIS_NAME, VALIDATOR_KEY_NAME].map(|name| path.join(name));
        match installed_paths.into_iter().find(|path| path.exists()) {
            Some(path) => Err(CeremonyError::AlreadyExists(path)),
            None => Ok(directory),
        }
    }

    pub fn open(path: &Path) -> Result<Self, CeremonyError> {
        let describe_error = |cause| ConfigError::Read { path: path.into(), cause };
        let lock = File::open(path).map_err(describe_error)?;
        match lock.try_lock() {
            Ok(()) => Ok(Self { path: path.into(), _lock: lock }),
            Err(TryLockError::WouldBlock) => Err(CeremonyError::Locked(path.into())),
            Err(TryLockError::Error(cause)) => Err(describe_error(cause).into()),
        }
    }

    pub fn get_genesis_path(&self) -> PathBuf {
        self.path.join(GENESIS_NAME)
    }

    /// Returns the directory of one attempt's secrets and received messages.
    pub fn get_attempt_path(&self, plan_hash: &Digest) -> PathBuf {
        self.path.join(PENDING_NAME).join(plan_hash.to_string())
    }

    /// Returns the saved copy of this member's own message, which outlives the installation.
    pub fn get_sent_path<B: Body>(&self, plan_hash: &Digest) -> PathBuf {
        self.path.join("sent").join(plan_hash.to_string()).join(format!("{}.json", B::STEP))
    }

    pub fn load_sent_message<B: Body>(
        &self,
        plan_hash: &Digest,
    ) -> Result<Option<Signed<B>>, ConfigError> {
        allow_missing(load_json(&self.get_sent_path::<B>(plan_hash), MAX_SAVED_FILE_BYTES))
    }

    pub fn get_member_keys_path(&self) -> PathBuf {
        self.path.join(PENDING_NAME).join("member.key")
    }

    /// Writes the member's card and returns its path. Existing keys are kept.
    pub fn create_member_card(
        &self,
        profile: Profile,
        arguments: &KeyArguments,
    ) -> Result<PathBuf, CeremonyError> {
        let keys = load_or_create_secret(&self.get_member_keys_path(), || {
            let rng = &mut rand::rng();
            MemberKeys { identity: SigningKey::generate(rng), ring: RingSecretKey::generate(rng) }
        })?;
        let card = MemberCard::new(profile, &keys, &self.create_client("client.key", arguments)?)?;
        card.check_validity()?;
        let path = self.path.join("member.json");
        save_json(&path, &card)?;
        Ok(path)
    }

    /// Writes the operator's card and returns its path. An existing key is kept.
    pub fn create_operator_card(&self, arguments: &KeyArguments) -> Result<PathBuf, CeremonyError> {
        let path = self.path.join("operator.json");
        let pair = self.create_client("operator.key", arguments)?.get_public_pair();
        save_json(
            &path,
            &OperatorCard { operator_key: pair.key, encryption_key: pair.encryption_key },
        )?;
        Ok(path)
    }

    pub fn create_client(
        &self,
        key_name: &str,
        arguments: &KeyArguments,
    ) -> Result<ClientKey, CeremonyError> {
        let config_path = self.path.join("client.toml");
        let config = ClientConfig::new(GENESIS_NAME, key_name);
        match allow_missing(ClientConfig::load(&config_path))? {
            None => config.save(&config_path)?,
            // A member and the operator must not share a directory.
            Some(existing) if existing.key_file.ends_with(key_name) => {}
            Some(_) => return Err(CeremonyError::AlreadyExists(config_path)),
        }
        let (path, location) = (self.path.join(key_name), arguments.signing_key.as_ref());
        if let Some(keys) = allow_missing(load_secret::<ClientKeys>(&path))? {
            return match location.is_none_or(|location| location.has_key(keys.get_current())) {
                true => Ok(keys.get_current().clone()),
                false => Err(CeremonyError::OtherKeyLocation(path)),
            };
        }
        let key = location.unwrap_or(&KeyLocation::File).generate_key()?;
        save_secret(&path, &key)?;
        Ok(key)
    }

    /// Writes everything that the validator needs. The genesis comes last, so the validator cannot
    /// have signed anything when an interrupted installation is repeated.
    pub fn install_validator(
        &self,
        genesis: &Genesis,
        keys: &ValidatorKeys,
    ) -> Result<(), CeremonyError> {
        self.install_first_log(genesis, keys)?;
        save_secret(&self.path.join(VALIDATOR_KEY_NAME), keys)?;
        ValidatorConfig::new(GENESIS_NAME, VALIDATOR_KEY_NAME, DATA_NAME)
            .save(&self.path.join("validator.toml"))?;
        Ok(save_genesis(&self.get_genesis_path(), genesis)?)
    }

    /// Moves a new first log to the data directory, unless an interrupted installation has done so.
    fn install_first_log(
        &self,
        genesis: &Genesis,
        keys: &ValidatorKeys,
    ) -> Result<(), CeremonyError> {
        let (data_path, pending_path) = (self.path.join(DATA_NAME), self.path.join(PENDING_NAME));
        let staging_path = pending_path.join(DATA_NAME);
        remove_directory(&staging_path)?;
        let file_system = DiskFileSystem::open(&staging_path).map_err(ValidatorError::from)?;
        create_first_log(Arc::new(file_system), genesis.compute_network_id(), keys.index)?;
        let describe_error = |cause| ConfigError::Write { path: data_path.clone(), cause };
        let files: Vec<_> =
            fs::read_dir(&staging_path).and_then(Iterator::collect).map_err(describe_error)?;
        let network = Network::new(genesis.clone())?;
        let is_installed =
            files.iter().all(|file: &DirEntry| data_path.join(file.file_name()).exists())
                && DiskFileSystem::open_read_only(&data_path)
                    .is_ok_and(|data| check_directory_owner(&data, &network, keys.index).is_ok());
        if !is_installed {
            fs::rename(&staging_path, &data_path).map_err(|cause| {
                CeremonyError::OccupiedDataDirectory { path: data_path.clone(), cause }
            })?;
        }
        let result = sync_directory(&pending_path).and_then(|()| sync_directory(&self.path));
        Ok(result.map_err(describe_error)?)
    }

    /// Deletes the polynomials and decryption keys. No later run can create a first log again.
    /// Fails if they may be the only copy of the validator's keys.
    pub fn remove_pending_secrets(&self) -> Result<(), CeremonyError> {
        let mut paths =
            [VALIDATOR_KEY_NAME, DATA_NAME].into_iter().map(|name| self.path.join(name));
        match paths.find(|path| !path.exists()) {
            Some(path) if self.get_member_keys_path().exists() => {
                Err(CeremonyError::IncompleteInstallation(path))
            }
            _ => Ok(remove_directory(&self.path.join(PENDING_NAME))?),
        }
    }
}

pub fn load_or_create_secret<T: Serialize + DeserializeOwned>(
    path: &Path,
    create_secret: impl FnOnce() -> T,
) -> Result<T, ConfigError> {
    if let Some(secret) = allow_missing(load_secret(path))? {
        return Ok(secret);
    }
    let secret = create_secret();
    save_secret(path, &secret)?;
    Ok(secret)
}

/// Durably removes the directory `path`, if it exists.
fn remove_directory(path: &Path) -> Result<(), ConfigError> {
    let ignore_missing =
        |error: io::Error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) };
    fs::remove_dir_all(path)
        .and_then(|()| path.parent().map_or(Ok(()), sync_directory))
        .or_else(ignore_missing)
        .map_err(|cause| ConfigError::Write { path: path.into(), cause })
}
