//! The files that an operator edits or safeguards.
//!
//! | file | format | type |
//! | --- | --- | --- |
//! | `genesis.json` | JSON | [`pelham_types::Genesis`] |
//! | `validator.toml` | TOML | [`ValidatorConfig`] |
//! | `client.toml` | TOML | [`ClientConfig`] |
//! | `evidence-INDEX.json` | JSON | [`pelham_types::Evidence`] |
//! | `*.key` | JSON, mode 0600 | any secret, see [`save_secret`] |
//!
//! A relative path in a configuration file is relative to that file. Every write is atomic and
//! durable.

#![forbid(unsafe_code)]

mod client;
mod error;
mod evidence;
mod file;
mod genesis;
mod secret;
mod validator;
mod version;

pub use client::{ClientConfig, ClientCredentials, CsvConfig};
pub use error::ConfigError;
pub use evidence::encode_evidence;
pub use file::{
    PRIVATE_MODE, PUBLIC_MODE, commit_file, create_directories, get_parent_directory,
    sync_directory, write_atomically,
};
pub use genesis::{load_genesis, load_network, save_genesis};
pub use secret::{
    load_secret, read_private_file, remove_abandoned_secrets, save_secret, save_versioned_secret,
};
pub use validator::{LogFormat, ValidatorConfig};
pub use version::{check_json_version, check_json_version_up_to};
