//! The file that names a data directory's validator, and whose version is that of the directory.

use borsh::{BorshDeserialize, BorshSerialize};
use pelham_execution::{LOG_NAME, StoreError, read_checkpoint_height};
use pelham_storage::{FileSystem, Log, StorageError, state_file};
use pelham_types::{Digest, Network, ValidatorIndex};

use crate::ValidatorError;

const FILE_NAME: &str = "owner";
/// Raise it with any change to the directory that the last release could misread. A release reads
/// it before the store, whose files it would take for damaged. Releases 0.2.0 and 0.3.0 wrote 1,
/// 0.4.0 to 0.6.0 wrote 2, and 0.7.0 wrote 3.
const FORMAT_VERSION: u32 = 4;

/// The validator to which a data directory belongs.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Owner {
    pub network_id: Digest,
    pub index: ValidatorIndex,
}

/// What shows that a data directory belongs to a validator.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ownership {
    /// The file `owner` of this release names the validator.
    Recorded,
    /// An earlier release's `owner` or a checkpoint names it, or the directory has no ledger.
    Inferred,
    /// Only a replay of the log can tell.
    Unknown,
}

impl Owner {
    /// Returns the owner and the file's version, or `None` if the file is absent or damaged.
    fn read_file(file_system: &dyn FileSystem) -> Result<Option<(Self, u32)>, StorageError> {
        let read_version = |version| {
            let owner = state_file::read_value::<Self>(file_system, FILE_NAME, version)?;
            Ok(owner.map(|owner| (owner, version)))
        };
        match read_version(FORMAT_VERSION) {
            Err(StorageError::UnsupportedVersion { found: found @ 1..FORMAT_VERSION, .. }) => {
                read_version(found)
            }
            Err(error) if error.is_data_loss() => Ok(None),
            result => result,
        }
    }

    pub fn write_file(self, file_system: &dyn FileSystem) -> Result<(), StorageError> {
        state_file::write_value(file_system, FILE_NAME, FORMAT_VERSION, &self)
    }
}

/// Fails if the directory is of a later release, or not of validator `index`. Writes nothing.
pub fn check_directory_owner(
    file_system: &dyn FileSystem,
    network: &Network,
    index: ValidatorIndex,
) -> Result<Ownership, StoreError> {
    match Owner::read_file(file_system)? {
        Some((Owner { network_id: found, .. }, _)) if found != network.id => {
            Err(StoreError::WrongNetwork { found, expected: network.id })
        }
        Some((Owner { index: found, .. }, _)) if found != index => {
            Err(StoreError::WrongValidator { found, expected: index })
        }
        Some((_, FORMAT_VERSION)) => Ok(Ownership::Recorded),
        Some(_) => Ok(Ownership::Inferred),
        None => match read_checkpoint_height(file_system, network, index) {
            Ok(Some(_)) => Ok(Ownership::Inferred),
            Ok(None) if Log::list_files(file_system, LOG_NAME)?.is_empty() => {
                Ok(Ownership::Inferred)
            }
            Ok(None) | Err(StoreError::Storage(StorageError::Damaged { .. })) => {
                Ok(Ownership::Unknown)
            }
            Err(error) => Err(error),
        },
    }
}

/// Like [`check_directory_owner`], and makes earlier releases refuse the directory unless the result
/// is [`Ownership::Unknown`]. Call it before any write in a format that they cannot read.
pub fn claim_directory(
    file_system: &dyn FileSystem,
    network: &Network,
    index: ValidatorIndex,
) -> Result<Ownership, ValidatorError> {
    match check_directory_owner(file_system, network, index)? {
        Ownership::Inferred => Owner { network_id: network.id, index }.write_file(file_system)?,
        ownership => return Ok(ownership),
    }
    Ok(Ownership::Recorded)
}
