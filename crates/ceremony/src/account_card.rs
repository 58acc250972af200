//! The cards with which a bank or an operator joins a running network.

use std::path::{Path, PathBuf};

use pelham_crypto::signature::PublicKey;
use pelham_types::{MemberIdentity, PublicKeyPair};
use serde::{Deserialize, Serialize};

use crate::card::{MemberCard, OperatorCard, Profile};
use crate::directory::PrivateDirectory;
use crate::files::{MAX_FOREIGN_FILE_BYTES, load_json, load_json_list, save_json};
use crate::{CeremonyError, KeyArguments, policy};

/// 1 KiB for each account that a network can have.
const MAX_LIST_BYTES: u64 = 16 << 20;

/// `account.json`, of a bank without a validator.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AccountCard {
    /// The bank's names.
    pub identity: MemberIdentity,
    /// Its client key.
    pub client_key: PublicKey,
    /// The key to which its payloads are encrypted, unless that is `client_key`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub encryption_key: Option<PublicKey>,
}

#[derive(Deserialize)]
#[serde(untagged, expecting = "expected an account.json or a member.json")]
enum AnyCard {
    Account(AccountCard),
    Member(Box<MemberCard>),
}

impl AccountCard {
    fn new(identity: MemberIdentity, pair: PublicKeyPair) -> Self {
        Self { identity, client_key: pair.key, encryption_key: pair.encryption_key }
    }

    /// Writes the key, `client.toml` and the card, and returns the card's path. An existing key is kept.
    pub fn create(
        directory: &Path,
        identity: MemberIdentity,
        arguments: &KeyArguments,
    ) -> Result<PathBuf, CeremonyError> {
        policy::check_identity(&identity)?;
        let key = PrivateDirectory::create(directory)?.create_client("client.key", arguments)?;
        let path = directory.join("account.json");
        save_json(&path, &Self::new(identity, key.get_public_pair()))?;
        Ok(path)
    }

    /// Reads an `account.json`, or the account in the `member.json` of a bank with a validator.
    pub fn load(path: &Path) -> Result<Self, CeremonyError> {
        Self::from_any_card(load_json(path, MAX_FOREIGN_FILE_BYTES)?)
    }

    /// Loads a JSON array of cards.
    pub fn load_list(path: &Path) -> Result<Vec<Self>, CeremonyError> {
        load_json_list(path, MAX_LIST_BYTES)?.into_iter().map(Self::from_any_card).collect()
    }

    fn from_any_card(card: AnyCard) -> Result<Self, CeremonyError> {
        match card {
            AnyCard::Account(card) => Ok(card),
            AnyCard::Member(card) => {
                card.check_validity()?;
                let pair = card.identity.get_client_pair();
                let Profile { name, bic, clearing_id, .. } = card.identity.profile;
                let identity = MemberIdentity { name, bic, clearing_id };
                Ok(Self::new(identity, pair))
            }
        }
    }
}

/// Returns the keys in an `operator.json`.
pub fn load_operator_key(path: &Path) -> Result<PublicKeyPair, CeremonyError> {
    let OperatorCard { operator_key, encryption_key } = load_json(path, MAX_FOREIGN_FILE_BYTES)?;
    Ok(PublicKeyPair { key: operator_key, encryption_key })
}
