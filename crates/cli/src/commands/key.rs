//! `pelham key`: a member's or an operator's own key.

use std::{fmt, fs::File, path::PathBuf};

use anyhow::Context;
use pelham_config::{ClientConfig, load_secret, save_secret};
use pelham_crypto::signature::{PublicKey, SigningKey};
use pelham_types::{ClientKeys, OPERATOR, Operation};
use serde::Serialize;

use crate::{
    exit::Exit,
    proposal::OperatorArguments,
    session::{ClientArguments, Session},
};

#[derive(clap::Subcommand)]
pub enum Action {
    /// Replace the key on the ledger and in the key file, and wait until the old one is refused.
    Rotate(OperatorArguments),
    /// Add a new key to the key file, and print it for `pelham member replace-key`.
    Generate(ClientArguments),
}

/// A key file, locked against other `pelham key` commands, which could overwrite a new secret.
struct KeyFile {
    path: PathBuf,
    _lock: File,
}

#[derive(Serialize)]
struct GeneratedKey {
    key: PublicKey,
}

pub async fn run(action: Action) -> anyhow::Result<Exit> {
    match action {
        Action::Rotate(arguments) => rotate_key(&arguments).await,
        Action::Generate(arguments) => {
            let key = KeyFile::lock(&arguments)?.add_new_key()?.get_public_key();
            arguments.output.print_value(&GeneratedKey { key }).map(|()| Exit::Success)
        }
    }
}

async fn rotate_key(arguments: &OperatorArguments) -> anyhow::Result<Exit> {
    let file = KeyFile::lock(&arguments.client)?;
    let session = arguments.client.open_session().await?;
    arguments.check_options(&session)?;
    if let Some(entry) = arguments.find_earlier_entry(&session).await? {
        let (instruction, keys) = (&entry.get_entry().instruction, &session.keys);
        let pairs =
            keys.iter().flat_map(|new| keys.iter().map(move |old| (old.get_public_key(), new)));
        let mut rotations =
            pairs.map(|(old_key, new_key)| build_rotation(&session, old_key, new_key));
        return match rotations.find(|it| it.matches_instruction(instruction)) {
            Some(rotation) => arguments.run_operation(&session, rotation).await,
            None => {
                arguments.report_earlier_entry(&session, &entry, "rotate the key".into(), false)
            }
        };
    }
    // The secret is durable before the ledger can depend on it.
    let new_key = file.add_new_key()?;
    let operation = build_rotation(&session, session.client.get_public_key(), &new_key);
    let exit = arguments.run_operation(&session, operation).await?;
    if exit == Exit::Success && arguments.proposal.file.is_none() {
        let mut keys = session.keys.clone();
        keys.rotate(new_key);
        save_secret(&file.path, &keys).map_err(|error| Exit::Unknown.wrap_error(error))?;
    }
    Ok(exit)
}

fn build_rotation(session: &Session, old_key: PublicKey, new_key: &SigningKey) -> Operation {
    match session.member {
        OPERATOR => Operation::ChangeOperators {
            added: vec![new_key.get_public_key()],
            revoked: vec![old_key],
            threshold: None,
        },
        member => Operation::build_rotation(&session.network.id, member, new_key),
    }
}

impl KeyFile {
    fn lock(arguments: &ClientArguments) -> anyhow::Result<Self> {
        let path = ClientConfig::load(&arguments.config)?.key_file;
        // All symbolic links to one file must share its lock.
        let path = path.canonicalize().unwrap_or(path);
        let lock = File::open(path.parent().unwrap_or(&path))
            .and_then(|directory| Ok(directory.try_lock().map(|()| directory)?))
            .with_context(|| format!("cannot lock the directory of {}", path.display()))?;
        Ok(Self { path, _lock: lock })
    }

    /// Adds a key that clients use once the ledger lists it. Creates the file if it is lost.
    fn add_new_key(&self) -> anyhow::Result<SigningKey> {
        let new_key = SigningKey::generate(&mut rand::rng());
        let mut keys: ClientKeys = match self.path.try_exists()? {
            true => load_secret(&self.path)?,
            false => new_key.clone().into(),
        };
        let current_key = keys.get_current().clone();
        keys.rotate(new_key.clone());
        keys.rotate(current_key);
        save_secret(&self.path, &keys)?;
        Ok(new_key)
    }
}

impl fmt::Display for GeneratedKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.key.fmt(formatter)
    }
}
