//! `pelham evidence`: checks a proof that a validator signed conflicting votes, without a network.

use std::{fmt, path::PathBuf};

use pelham_crypto::signature::PublicKey;
use pelham_types::{Evidence, ValidatorIndex};
use serde::Serialize;

use crate::{exit::Exit, files, output::Output};

#[derive(clap::Args)]
pub struct Arguments {
    /// An evidence-INDEX.json file from a validator's data directory.
    evidence: PathBuf,
    /// The network's genesis file.
    #[arg(long, value_name = "FILE")]
    genesis: PathBuf,
    #[command(flatten)]
    output: Output,
}

#[derive(Serialize)]
struct Verdict {
    valid: bool,
    signer: Option<ValidatorIndex>,
    epoch: Option<u32>,
    validator_key: Option<PublicKey>,
}

pub fn run(arguments: &Arguments) -> anyhow::Result<Exit> {
    let network = pelham_config::load_network(&arguments.genesis)?;
    let content = files::read_file(&arguments.evidence, files::MAX_PROOF_BYTES)?;
    pelham_config::check_json_version(&arguments.evidence, &content)?;
    let evidence = serde_json::from_slice::<Evidence>(&content).ok();
    let evidence =
        evidence.filter(|it| it.find_network(&network).is_some_and(|network| it.verify(&network)));
    let signer = evidence.as_ref().map(|it| it.signer);
    let (epoch, validator_key) = evidence.and_then(|it| it.find_signer(&network)).unzip();
    arguments.output.print_value(&Verdict {
        valid: signer.is_some(),
        signer,
        epoch,
        validator_key,
    })?;
    Ok(Exit::from_success(signer.is_some()))
}

impl fmt::Display for Verdict {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (self.signer, self.epoch, self.validator_key) {
            (Some(signer), Some(epoch), Some(key)) => write!(
                formatter,
                "valid evidence: validator {signer} signed conflicting votes in epoch {epoch}, with the key {key}"
            ),
            _ => {
                write!(formatter, "invalid evidence: the file proves no conflict in this network")
            }
        }
    }
}
