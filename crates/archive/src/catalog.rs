//! The list of archived segments. It grows only when a series changes its generation.

use borsh::{BorshDeserialize, BorshSerialize};
use pelham_storage::{FileSystem, Result, Series, StorageError, state_file};

/// Two copies, because the catalog cannot be rebuilt. The first is written first.
const FILE_NAMES: [&str; 2] = ["archive.catalog", "archive.catalog.copy"];
/// Version 2 has appended `unreported_damage`.
const FORMAT_VERSION: u32 = 2;

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Catalog {
    pub entries: Vec<CatalogEntry>,
    /// What the moves have found, until the store's damage report durably has it.
    pub unreported_damage: Vec<Damage>,
}

/// Why a segment has moved without passing its verification.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Damage {
    /// The segment.
    pub file_name: String,
    pub reason: String,
}

/// The archived prefix of one series.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CatalogEntry {
    pub series: Series,
    /// At least 1.
    pub segment_count: u32,
    pub archived_bytes: u64,
    /// The first segment index of each generation, and the generation. Ascending, from index 0.
    pub generations: Vec<(u32, u64)>,
}

impl CatalogEntry {
    pub fn get_generation(&self, index: u32) -> u64 {
        let generation = self.generations.iter().rfind(|(first_index, _)| *first_index <= index);
        generation.map_or(0, |(_, generation)| *generation)
    }
}

impl Catalog {
    /// Returns the catalog, and whether both files hold it.
    pub fn read_files(file_system: &dyn FileSystem) -> Result<(Self, bool)> {
        match FILE_NAMES.map(|name| Self::read_file(file_system, name)) {
            [Ok(None), Ok(None)] => Ok((Self::default(), true)),
            [Ok(Some(catalog)), copy] => {
                let is_saved = copy.is_ok_and(|copy| copy.as_ref() == Some(&catalog));
                Ok((catalog, is_saved))
            }
            [Ok(None), Ok(Some(copy))] => Ok((copy, false)),
            [Err(error), Ok(Some(copy))] if error.get_unreadable_file().is_some() => {
                Ok((copy, false))
            }
            [Err(error), _] | [_, Err(error)] => Err(error),
        }
    }

    fn read_file(file_system: &dyn FileSystem, name: &str) -> Result<Option<Self>> {
        match state_file::read_value(file_system, name, FORMAT_VERSION) {
            Err(StorageError::UnsupportedVersion { found: 1, .. }) => {
                let entries = state_file::read_value(file_system, name, 1)?;
                Ok(entries.map(|entries| Self { entries, unreported_damage: Vec::new() }))
            }
            result => result,
        }
    }

    pub fn write_files(&self, file_system: &dyn FileSystem) -> Result<()> {
        FILE_NAMES.into_iter().try_for_each(|name| self.write_file(file_system, name))
    }

    pub fn write_file(&self, file_system: &dyn FileSystem, name: &str) -> Result<()> {
        state_file::write_value(file_system, name, FORMAT_VERSION, self)
    }

    pub fn get_entry(&self, series: &Series) -> Option<&CatalogEntry> {
        self.entries.iter().find(|entry| entry.series == *series)
    }

    /// Returns the entry and the index of the archived segment `file_name`.
    pub fn find_segment(&self, file_name: &str) -> Option<(&CatalogEntry, u32)> {
        find_segment(&self.entries, file_name)
    }

    /// Adds the next segment of `series`.
    pub fn push_segment(&mut self, series: &Series, generation: u64, length_bytes: u64) {
        let Some(entry) = self.entries.iter_mut().find(|entry| entry.series == *series) else {
            return self.entries.push(CatalogEntry {
                series: series.clone(),
                segment_count: 1,
                archived_bytes: length_bytes,
                generations: vec![(0, generation)],
            });
        };
        if entry.get_generation(entry.segment_count) != generation {
            entry.generations.push((entry.segment_count, generation));
        }
        entry.segment_count += 1;
        entry.archived_bytes += length_bytes;
    }
}

pub fn find_segment<'a>(
    entries: &'a [CatalogEntry],
    file_name: &str,
) -> Option<(&'a CatalogEntry, u32)> {
    entries.iter().find_map(|entry| {
        let index = entry.series.parse_file_name(file_name)?;
        (index < entry.segment_count).then_some((entry, index))
    })
}
