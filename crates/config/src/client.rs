//! `client.toml`, for a member or for the settlement operator.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

use pelham_crypto::signature::SigningKey;
use pelham_types::{AccountId, ClientKeys, Network};
use serde::{Deserialize, Serialize};

use crate::{ConfigError, file, load_network, load_secret, version};

/// The content of `client.toml`. The key determines the member.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClientConfig {
    /// The format's version; 1 if omitted.
    #[serde(default = "version::get_format_version")]
    pub format_version: u32,
    /// The genesis file.
    pub genesis_file: PathBuf,
    /// The member's client key, or the operator's key.
    pub key_file: PathBuf,
    /// The `host:port` of an observer, from which streams, blocks and statements are read.
    pub observer_address: Option<String>,
    /// Whether the member never reuses a `TxId`. If it does, a copy with another `UETR` pays again.
    #[serde(default = "get_default_uniqueness", skip_serializing_if = "bool::clone")]
    pub unique_transaction_id: bool,
    /// How `pelham submit` reads CSV files.
    #[serde(default, skip_serializing_if = "CsvConfig::is_default")]
    pub csv: CsvConfig,
}

/// The table `[csv]`, whose settings apply to every file of the member.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct CsvConfig {
    /// Accepts ids that a spreadsheet may have rewritten, like `--intact-ids`.
    pub intact_ids: bool,
    /// Pays a row that is the sum of the others, like `--no-total-rows`.
    pub no_total_rows: bool,
    /// The columns that have no effect, like `--ignore-column`.
    pub ignored_columns: Vec<String>,
    /// The columns that the creditor receives, like `--payload-column`.
    pub payload_columns: Vec<String>,
}

impl CsvConfig {
    fn is_default(&self) -> bool {
        *self == Self::default()
    }
}

/// What a client needs to connect and sign.
#[derive(Clone)]
pub struct ClientCredentials {
    /// The checked genesis.
    pub network: Arc<Network>,
    /// The member that owns `key`, or [`OPERATOR`](pelham_types::OPERATOR).
    pub member: AccountId,
    /// The current key and the retired ones.
    pub key: ClientKeys,
}

impl ClientCredentials {
    /// Returns the current signing secret of a development network's client.
    ///
    /// # Panics
    /// If it is in a token.
    pub fn get_signing_key(&self) -> &SigningKey {
        self.key.get_current().get_signing_key().expect("a development key is in its file")
    }
}

impl ClientConfig {
    /// Builds a configuration. Relative paths are relative to the file that it is saved to.
    pub fn new(genesis_file: impl Into<PathBuf>, key_file: impl Into<PathBuf>) -> Self {
        let (genesis_file, key_file) = (genesis_file.into(), key_file.into());
        let csv = CsvConfig::default();
        Self {
            format_version: version::FORMAT_VERSION,
            genesis_file,
            key_file,
            observer_address: None,
            unique_transaction_id: get_default_uniqueness(),
            csv,
        }
    }

    /// Reads the file at `path` and resolves its relative paths.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let mut config: Self = file::load_toml(path, "client configuration")?;
        if config.key_file.to_string_lossy().starts_with("pkcs11:") {
            let reason = "key_file must be a file, which also holds the decryption key; to sign in a \
                          token, run `pelham key rotate --signing-key pkcs11:...`";
            let kind = "client configuration";
            return Err(ConfigError::Malformed { path: path.into(), kind, reason: reason.into() });
        }
        file::resolve_paths(path, [&mut config.genesis_file, &mut config.key_file]);
        Ok(config)
    }

    /// Writes the file at `path`.
    pub fn save(&self, path: &Path) -> Result<(), ConfigError> {
        file::save_toml(path, self)
    }

    /// Reads the genesis and the key, and finds the key's owner in the genesis. For a member or an
    /// operator that joined later, pass the same files to `Client::connect`.
    pub fn load_credentials(&self) -> Result<ClientCredentials, ConfigError> {
        self.load_credentials_for(load_network(&self.genesis_file)?)
    }

    /// Like [`Self::load_credentials`], for a caller that has already loaded the genesis.
    pub fn load_credentials_for(
        &self,
        network: Arc<Network>,
    ) -> Result<ClientCredentials, ConfigError> {
        let key: ClientKeys = load_secret(&self.key_file)?;
        let member = network.genesis_configuration.find_owner(&key).ok_or_else(|| {
            ConfigError::UnknownKey {
                key_file: self.key_file.clone(),
                genesis_file: self.genesis_file.clone(),
            }
        })?;
        Ok(ClientCredentials { network, member, key })
    }
}

fn get_default_uniqueness() -> bool {
    true
}
