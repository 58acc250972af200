//! `genesis.json`.

use std::{path::Path, sync::Arc};

use pelham_types::{Genesis, Network};

use crate::{ConfigError, PUBLIC_MODE, check_json_version_up_to, file, write_atomically};

/// Parses a genesis file without checking it.
pub fn load_genesis(path: &Path) -> Result<Genesis, ConfigError> {
    let text = file::read_text(path)?;
    check_json_version_up_to(path, text.as_bytes(), Genesis::FORMAT_VERSION)?;
    serde_json::from_str(&text).map_err(|error| ConfigError::Malformed {
        path: path.into(),
        kind: "genesis",
        reason: error.to_string(),
    })
}

/// Parses and checks a genesis file.
pub fn load_network(path: &Path) -> Result<Arc<Network>, ConfigError> {
    Network::new(load_genesis(path)?)
        .map(Arc::new)
        .map_err(|cause| ConfigError::InvalidGenesis { path: path.into(), cause })
}

/// Writes a genesis file.
pub fn save_genesis(path: &Path, genesis: &Genesis) -> Result<(), ConfigError> {
    let text = serde_json::to_string_pretty(genesis).expect("a genesis has only string keys");
    write_atomically(path, (text + "\n").as_bytes(), PUBLIC_MODE)
}
