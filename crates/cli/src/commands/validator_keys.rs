//! `pelham validator keygen` and `rotate-keys`: the cards with which validators apply to join.

use std::{
    net::SocketAddr,
    path::{Path, PathBuf},
};

use anyhow::{Context, ensure};
use clap::builder::TypedValueParser;
use pelham_config::{ValidatorConfig, check_json_version, load_network, write_atomically};
use pelham_runtime::{NewValidator, prepare_key_rotation};
use pelham_types::{Digest, Network, ValidatorAddresses, ValidatorIndex, ValidatorInfo};
use serde::{Deserialize, Serialize};

use crate::{exit::Exit, files, output::Output};

#[derive(clap::Args)]
pub struct AddressArguments {
    /// Where the validator's peers reach it over UDP.
    #[arg(long, value_name = "HOST:PORT")]
    mesh_address: String,
    /// Where its clients and peers reach it over TCP.
    #[arg(long, value_name = "HOST:PORT")]
    service_address: String,
}

#[derive(clap::Args)]
pub struct KeygenArguments {
    /// The network's original genesis file.
    #[arg(long, value_name = "FILE")]
    genesis: PathBuf,
    /// The index to take: that of the replaced validator, a vacant one, or the next new one.
    #[arg(long, value_parser = clap::value_parser!(u16).range(0..256).map(ValidatorIndex))]
    index: ValidatorIndex,
    /// The validator's display name.
    #[arg(long)]
    name: String,
    #[command(flatten)]
    addresses: AddressArguments,
    /// The address of the status endpoints [default: 127.0.0.1:7402].
    #[arg(long, value_name = "IP:PORT")]
    status_address: Option<SocketAddr>,
    /// Where to write the validator's files, and validator.json for the operators.
    #[arg(long)]
    directory: PathBuf,
    #[command(flatten)]
    output: Output,
}

#[derive(clap::Args)]
pub struct RotateArguments {
    /// The validator's validator.toml.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Where to write the new public keys for the operators.
    #[arg(long, value_name = "FILE")]
    card: PathBuf,
    #[command(flatten)]
    output: Output,
}

/// A validator's public keys, and the index that it is to take.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ValidatorCard {
    format_version: u32,
    network_id: Digest,
    pub index: ValidatorIndex,
    /// The card of a key rotation has no name and no addresses.
    #[serde(rename = "seat")]
    pub validator_info: ValidatorInfo,
}

impl From<AddressArguments> for ValidatorAddresses {
    fn from(AddressArguments { mesh_address, service_address }: AddressArguments) -> Self {
        Self { mesh_address, service_address }
    }
}

impl ValidatorCard {
    pub fn load(path: &Path, network: &Network) -> anyhow::Result<Self> {
        let content = files::read_file(path, files::MAX_PROOF_BYTES)?;
        check_json_version(path, &content)?;
        let card: Self = serde_json::from_slice(&content)
            .with_context(|| format!("{} is not a validator's card", path.display()))?;
        ensure!(card.network_id == network.id, "{} is for another network", path.display());
        Ok(card)
    }
}

impl std::fmt::Display for ValidatorCard {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let (index, key) = (self.index, self.validator_info.validator_key);
        write!(
            formatter,
            "validator {index}, key {key}\n\
             give the card to the operators for `pelham committee change`"
        )
    }
}

fn save_card(
    path: &Path,
    network: &Network,
    (index, validator_info): (ValidatorIndex, ValidatorInfo),
    output: Output,
) -> anyhow::Result<Exit> {
    let card = ValidatorCard { format_version: 1, network_id: network.id, index, validator_info };
    write_atomically(path, &serde_json::to_vec_pretty(&card)?, 0o644)?;
    output.print_value(&card)?;
    Ok(Exit::Success)
}

pub fn generate_keys(arguments: KeygenArguments) -> anyhow::Result<Exit> {
    let KeygenArguments { genesis, index, name, addresses, status_address, directory, output } =
        arguments;
    let network = load_network(&genesis)?;
    let validator = NewValidator { index, name, addresses: addresses.into(), status_address };
    let validator_info = validator.create_files(&directory, &network)?;
    save_card(&directory.join("validator.json"), &network, (index, validator_info), output)
}

pub fn rotate_keys(arguments: RotateArguments) -> anyhow::Result<Exit> {
    let config = ValidatorConfig::load(&arguments.config)?;
    let network = load_network(&config.genesis_file)?;
    save_card(&arguments.card, &network, prepare_key_rotation(&config)?, arguments.output)
}
