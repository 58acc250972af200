//! The checkpoint file: the runs, and the caller's state at the same point.

use borsh::{BorshDeserialize, BorshSerialize};

use super::run::{Descriptor, ENTRIES_PER_PAGE, parse_run_name};
use crate::error::IoContext;
use crate::{FileSystem, Result, StorageError, state_file};

/// The version of the manifest. All runs of version 1 are packed.
const FORMAT_VERSION: u32 = 2;

/// The first six fields of a [`Descriptor`].
type Version1Descriptor = (u64, u64, Option<u8>, u64, u64, u64);

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Manifest {
    /// The key of the ID permutation.
    pub secret: u128,
    pub runs: Vec<Descriptor>,
    /// The numbers of the runs whose filters are requested.
    pub filtered_runs: Vec<u64>,
    pub user_state: Vec<u8>,
}

pub(super) fn get_manifest_name(index_name: &str) -> String {
    format!("{index_name}.manifest")
}

impl Manifest {
    pub fn read(file_system: &dyn FileSystem, index_name: &str) -> Result<Option<Self>> {
        let name = get_manifest_name(index_name);
        match state_file::read_value(file_system, &name, FORMAT_VERSION) {
            Err(StorageError::UnsupportedVersion { found: 1, .. }) => {
                Ok(state_file::read_value(file_system, &name, 1)?.map(Self::from_version_1))
            }
            result => result,
        }
    }

    /// Durably replaces the manifest. The bytes of its runs must be synced.
    pub fn write(&self, file_system: &dyn FileSystem, index_name: &str) -> Result<()> {
        file_system.sync_directory().for_file(index_name)?;
        state_file::write_value(file_system, &get_manifest_name(index_name), FORMAT_VERSION, self)
    }

    pub fn remove(file_system: &dyn FileSystem, index_name: &str) -> Result<()> {
        let name = get_manifest_name(index_name);
        file_system.remove_file(&name).for_file(&name)
    }

    fn from_version_1(
        (secret, runs, user_state): (u128, Vec<Version1Descriptor>, Vec<u8>),
    ) -> Self {
        let convert_descriptor = |fields: Version1Descriptor| {
            let (number, salt, shard, entry_count, filter_block_count, summary_bytes) = fields;
            Descriptor {
                number,
                salt,
                shard,
                entry_count,
                filter_block_count,
                summary_bytes,
                entry_page_count: entry_count.div_ceil(ENTRIES_PER_PAGE as u64),
                home_page_count: None,
            }
        };
        let runs = runs.into_iter().map(convert_descriptor).collect();
        Self { secret, runs, filtered_runs: Vec::new(), user_state }
    }
}

pub(super) fn generate_secret(file_system: &dyn FileSystem) -> u128 {
    u128::from(file_system.generate_salt()) << 64 | u128::from(file_system.generate_salt())
}

/// Removes every run file of the index that `listed_runs` does not name.
pub(super) fn remove_unlisted_runs(
    file_system: &dyn FileSystem,
    index_name: &str,
    listed_runs: &[Descriptor],
) -> Result<()> {
    let names = file_system.list_files().for_file(index_name)?;
    let is_unlisted = |number| listed_runs.iter().all(|run| run.number != number);
    (names.iter().filter(|name| parse_run_name(index_name, name).is_some_and(is_unlisted)))
        .try_for_each(|name| file_system.remove_file(name).for_file(name))
}
