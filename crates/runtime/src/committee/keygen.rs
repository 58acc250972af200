//! The keys of a new validator, and the next keys of a current one.

use std::{net::SocketAddr, path::Path};

use pelham_config::{ValidatorConfig, save_genesis, save_secret};
use pelham_resharing::{IdentityKeys, StoredKeys};
use pelham_types::{Network, ValidatorAddresses, ValidatorIndex, ValidatorInfo};
use pelham_validator::create_first_log;

use super::key_file::KeyFile;
use crate::{RuntimeError, startup::open_disk};

/// A validator that is not in the committee yet.
pub struct NewValidator {
    /// The index that it will take.
    pub index: ValidatorIndex,
    /// Its display name.
    pub name: String,
    /// Where its peers and clients reach it.
    pub addresses: ValidatorAddresses,
    /// Replaces the default address of the status endpoints.
    pub status_address: Option<SocketAddr>,
}

impl NewValidator {
    /// Writes `validator.toml`, `validator.key`, `genesis.json` and a first log into `directory`.
    pub fn create_files(
        self,
        directory: &Path,
        network: &Network,
    ) -> Result<ValidatorInfo, RuntimeError> {
        let mut config = ValidatorConfig::new("genesis.json", "validator.key", "data");
        let (key_file, config_file) =
            (directory.join(&config.key_file), directory.join("validator.toml"));
        if let Some(path) = [&key_file, &config_file].into_iter().find(|path| path.exists()) {
            return Err(RuntimeError::FileExists(path.clone()));
        }
        config.status_address = self.status_address.unwrap_or(config.status_address);
        config.joining_service_address = Some(self.addresses.service_address.clone());
        let (rng, keys) = (&mut rand::rng(), IdentityKeys::generate(&mut rand::rng()));
        let validator_info =
            ValidatorInfo::new(self.name, Some(self.addresses), (&keys.identity, &keys.ring), rng);
        validator_info.check_fields(self.index)?;
        save_genesis(&directory.join(&config.genesis_file), &network.genesis)?;
        create_first_log(
            open_disk(&directory.join(&config.data_directory))?,
            network.id,
            self.index,
        )?;
        save_secret(&key_file, &StoredKeys::new(self.index, keys))?;
        config.save(&config_file)?;
        Ok(validator_info)
    }
}

/// Adds next keys to the validator's key file, unless it has some. Returns its index, and a record
/// with those keys that has no name or addresses.
pub fn prepare_key_rotation(
    config: &ValidatorConfig,
) -> Result<(ValidatorIndex, ValidatorInfo), RuntimeError> {
    Ok(KeyFile::new(config.key_file.clone()).update_file(|keys| {
        let rng = &mut rand::rng();
        let next = keys.next_keys.get_or_insert_with(|| IdentityKeys::generate(rng));
        (
            (
                keys.index,
                ValidatorInfo::new(String::new(), None, (&next.identity, &next.ring), rng),
            ),
            true,
        )
    })?)
}
