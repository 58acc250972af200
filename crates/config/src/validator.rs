//! `validator.toml`.

use std::{
    net::{Ipv4Addr, SocketAddr},
    num::{NonZeroU64, NonZeroUsize},
    path::{Path, PathBuf},
};

use serde::{Deserialize, Serialize};

use crate::{ConfigError, file, version};

/// The content of `validator.toml`. The key file determines the validator's index.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ValidatorConfig {
    /// The format's version; 1 if omitted.
    #[serde(default = "version::get_format_version")]
    pub format_version: u32,
    /// The genesis file.
    pub genesis_file: PathBuf,
    /// The validator's keys.
    pub key_file: PathBuf,
    /// The directory of the log and the ledger.
    pub data_directory: PathBuf,
    /// The `file://` or `s3://` URL to which old segments move. Without it nothing moves.
    pub archive_url: Option<String>,
    /// The size of the data directory, without the ID index, that the archive keeps it under.
    pub max_hot_bytes: Option<NonZeroU64>,
    /// The memory of the ID index's filters; 384 MiB if omitted.
    pub max_id_filter_bytes: Option<NonZeroU64>,
    /// The local `host:port` for frames, if it differs from `mesh_address` in the genesis.
    pub mesh_listen_address: Option<String>,
    /// The local `host:port` for clients, if it differs from `service_address` in the genesis.
    pub service_listen_address: Option<String>,
    /// The service address in the card of a new validator. It applies until an epoch lists the validator.
    pub joining_service_address: Option<String>,
    /// The address of the unauthenticated health, metrics and status endpoints.
    #[serde(default = "get_default_status_address")]
    pub status_address: SocketAddr,
    /// The number of threads for clients and bulk requests; one per core, up to 8, if omitted.
    pub worker_thread_count: Option<NonZeroUsize>,
    /// Whether the threads of a round get a raised priority; true if omitted. Validators that
    /// share cores must not, because those threads would starve all others.
    pub raise_thread_priorities: Option<bool>,
    /// The least time between two steps of routine chunk repair; 0 if omitted.
    pub min_repair_interval_ms: Option<u32>,
    /// The format of the log lines on standard error.
    #[serde(default)]
    pub log_format: LogFormat,
}

/// The format of log lines.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LogFormat {
    /// A message followed by `key=value` fields.
    #[default]
    Text,
    /// One JSON object per line.
    Json,
}

impl ValidatorConfig {
    /// Builds a configuration with defaults. Relative paths are relative to the file that it is
    /// saved to.
    pub fn new(
        genesis_file: impl Into<PathBuf>,
        key_file: impl Into<PathBuf>,
        data_directory: impl Into<PathBuf>,
    ) -> Self {
        Self {
            format_version: version::FORMAT_VERSION,
            genesis_file: genesis_file.into(),
            key_file: key_file.into(),
            data_directory: data_directory.into(),
            archive_url: None,
            max_hot_bytes: None,
            max_id_filter_bytes: None,
            mesh_listen_address: None,
            service_listen_address: None,
            joining_service_address: None,
            status_address: get_default_status_address(),
            worker_thread_count: None,
            raise_thread_priorities: None,
            min_repair_interval_ms: None,
            log_format: LogFormat::default(),
        }
    }

    /// Reads the file at `path` and resolves its relative paths.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let mut config: Self = file::load_toml(path, "validator configuration")?;
        let Self { genesis_file, key_file, data_directory, .. } = &mut config;
        file::resolve_paths(path, [genesis_file, key_file, data_directory]);
        Ok(config)
    }

    /// Returns `max_hot_bytes`, whose default with an archive is 64 GiB.
    pub fn get_max_hot_bytes(&self) -> Option<u64> {
        self.max_hot_bytes.map(NonZeroU64::get).or(self.archive_url.as_ref().map(|_| 64 << 30))
    }

    /// Writes the file at `path`.
    pub fn save(&self, path: &Path) -> Result<(), ConfigError> {
        file::save_toml(path, self)
    }
}

fn get_default_status_address() -> SocketAddr {
    (Ipv4Addr::LOCALHOST, 7402).into()
}
