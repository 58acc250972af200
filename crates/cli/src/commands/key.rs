//! `pelham key`: a member's or an operator's own key.

use std::{fmt, fs::File, path::PathBuf};

use anyhow::Context;
use pelham_ceremony::KeyArguments;
use pelham_config::{ClientConfig, load_secret, save_secret};
use pelham_crypto::signature::PublicKey;
use pelham_signer::{KeyLocation, Signer, TokenError};
use pelham_types::{ClientKey, ClientKeys, Height, OPERATOR, Operation, PublicKeyPair};
use serde::Serialize;

use crate::{
    exit::Exit,
    proposal::OperatorArguments,
    session::{ClientArguments, Session},
};

#[derive(clap::Subcommand)]
pub enum Action {
    /// Replace the key on the ledger and in the key file, and wait until the old one is refused.
    Rotate {
        #[command(flatten)]
        operator: OperatorArguments,
        #[command(flatten)]
        key: KeyArguments,
        /// Install this output of `pelham key generate` instead of a new key.
        #[arg(long = "key", value_name = "KEY", conflicts_with = "signing_key")]
        generated_key: Option<PublicKeyPair>,
    },
    /// Add a new key to the key file, and print it for `key rotate --key` or `member replace-key`.
    Generate {
        #[command(flatten)]
        client: ClientArguments,
        #[command(flatten)]
        key: KeyArguments,
    },
}

/// A key file, locked against other `pelham key` commands, which could overwrite a new secret.
struct KeyFile {
    path: PathBuf,
    _lock: File,
}

#[derive(Serialize)]
struct GeneratedKey {
    /// The value for `--key`.
    key: String,
}

pub async fn run(action: Action) -> anyhow::Result<Exit> {
    match action {
        Action::Rotate { operator, key, generated_key } => {
            rotate_key(&operator, &key, generated_key).await
        }
        Action::Generate { client, key } => {
            let key =
                KeyFile::lock(&client)?.add_new_key(&key, None)?.get_public_pair().to_string();
            client.output.print_value(&GeneratedKey { key }).map(|()| Exit::Success)
        }
    }
}

async fn rotate_key(
    arguments: &OperatorArguments,
    key: &KeyArguments,
    generated_key: Option<PublicKeyPair>,
) -> anyhow::Result<Exit> {
    let file = KeyFile::lock(&arguments.client)?;
    let session = arguments.client.open_session().await?;
    arguments.check_options(&session)?;
    if let Some(entry) = arguments.find_earlier_entry(&session).await? {
        let (instruction, keys) = (&entry.get_entry().instruction, &session.keys);
        let pairs = keys.iter().flat_map(|new| keys.iter().map(move |old| (old, new)));
        let is_requested = |new_key: &ClientKey| {
            key.signing_key.as_ref().is_none_or(|x| x.has_key(new_key))
                && generated_key.is_none_or(|pair| pair == new_key.get_public_pair())
        };
        for (old_key, new_key) in pairs.filter(|(_, new_key)| is_requested(new_key)) {
            // A retired key may have been deleted from its token.
            let rotation = build_rotation(&session, old_key.get_public_key(), new_key).await.ok();
            if let Some(rotation) = rotation.filter(|it| it.matches_instruction(instruction)) {
                return arguments.run_operation(&session, rotation).await;
            }
        }
        return arguments.report_earlier_entry(&session, &entry, "rotate the key".into(), false);
    }
    // The secret is durable before the ledger can depend on it.
    let old_key = session.client.get_public_key();
    let new_key = match generated_key {
        Some(pair) => {
            let new_key = session.keys.iter().find(|key| key.get_public_pair() == pair);
            new_key.cloned().with_context(|| {
                format!(
                    "{} lacks the key {pair}; pass the whole output of `pelham key generate`",
                    file.path.display()
                )
            })?
        }
        None => file.add_new_key(key, Some(old_key))?,
    };
    let installed_height = generated_key.and_then(|pair| find_installed_height(&session, pair));
    let exit = match installed_height {
        Some(height) => arguments.report_installed_key(&session, height).await?,
        None => {
            let operation = build_rotation(&session, old_key, &new_key).await?;
            arguments.run_operation(&session, operation).await?
        }
    };
    if installed_height.is_some() || (exit == Exit::Success && arguments.proposal.file.is_none()) {
        let mut keys = session.keys.clone();
        keys.rotate(new_key);
        save_secret(&file.path, &keys).map_err(|error| Exit::Unknown.wrap_error(error))?;
    }
    Ok(exit)
}

/// Returns the height at which `pair` was added, if the ledger accepts it and no other key of the key file.
fn find_installed_height(session: &Session, pair: PublicKeyPair) -> Option<Height> {
    let configuration = session.get_configuration();
    let keys = session.keys.iter().map(ClientKey::get_public_key);
    let current_keys = keys.filter(|key| configuration.is_current_key(session.member, key));
    let is_installed = current_keys.map(|key| configuration.get_public_pair(key)).eq([pair]);
    Some(configuration.find_key(&pair.key).filter(|_| is_installed)?.1.added_height)
}

async fn build_rotation(
    session: &Session,
    old_key: PublicKey,
    new_key: &ClientKey,
) -> Result<Operation, TokenError> {
    let key = new_key.get_public_key();
    let operation = match session.member {
        OPERATOR => {
            Operation::ChangeOperators { added: vec![key], revoked: vec![old_key], threshold: None }
        }
        member => {
            let digest = Operation::hash_possession(&session.network.id, member);
            Operation::RotateKey {
                key,
                possession: Signer::new(new_key).sign_digest(&digest).await?,
            }
        }
    };
    Ok(operation.with_encryption_keys([new_key.get_public_pair()]))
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
    ///
    /// By default it is generated where `used_key` is. Without that, the ledger may list the current
    /// key or any pending one, so a token of any of them is used. No command thus moves a key out of
    /// its token unasked.
    fn add_new_key(
        &self,
        arguments: &KeyArguments,
        used_key: Option<PublicKey>,
    ) -> anyhow::Result<ClientKey> {
        let keys: Option<ClientKeys> =
            self.path.try_exists()?.then(|| load_secret(&self.path)).transpose()?;
        let predecessor = keys.as_ref().and_then(|keys| {
            let mut candidates = keys.get_pending().iter().rev().chain([keys.get_current()]);
            let token_key = candidates.find(|key| matches!(key, ClientKey::Token { .. }));
            used_key.and_then(|key| keys.find_key(&key)).or(token_key)
        });
        let location = match (&arguments.signing_key, predecessor) {
            (Some(location), _) => location.clone(),
            (None, Some(key)) => KeyLocation::from_predecessor(key)?,
            (None, None) => KeyLocation::File,
        };
        let new_key = tokio::task::block_in_place(|| location.generate_key())?;
        let mut keys = keys.unwrap_or_else(|| new_key.clone().into());
        // A repeated command finds the same key in the token, and keeps its decryption key.
        let new_key = keys.find_key(&new_key.get_public_key()).cloned().unwrap_or(new_key);
        keys.add_pending(new_key.clone());
        save_secret(&self.path, &keys)?;
        Ok(new_key)
    }
}

impl fmt::Display for GeneratedKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.key.fmt(formatter)
    }
}
