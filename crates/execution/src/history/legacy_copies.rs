//! The heights that releases 0.3.0 to 0.6.0 have restored. Nothing is added to them.
//!
//! Each is a sequence of log records: the batches without chunks, a [`BlockRecord`] and a
//! [`LegacyCopy`]. A sparse array, indexed by height, locates the last.

use std::{ops::Range, sync::Arc};

use borsh::BorshDeserialize;
use pelham_crypto::threshold::Certificate;
use pelham_storage::{
    FileSystem, IoContext, LogLocation, LogPosition, LogReader, Result, StorageError, state_file,
};
use pelham_types::Height;

use super::{BlockRecord, BlockSummary, Totals};
use crate::slot_file::SlotFile;

pub const LEGACY_COPIES_PREFIX: &str = "store.history.restored.";
const LOG_NAME: &str = "store.history.restored.log";
const LOCATIONS_NAME: &str = "store.history.restored.locations";
const PROGRESS_NAME: &str = "store.history.restored.progress";

#[derive(BorshDeserialize)]
pub struct LegacyCopy {
    pub summary: BlockSummary,
    pub certificate: Option<Certificate>,
    record_location: LogLocation,
}

#[derive(Debug)]
pub struct LegacyCopies {
    /// No later height has a copy.
    pub last_height: Height,
    pub log_position: LogPosition,
    pub log: LogReader,
    locations: SlotFile<LogLocation>,
}

impl LegacyCopies {
    /// Returns `None` if no earlier release has restored a height.
    pub fn open(file_system: &Arc<dyn FileSystem>) -> Result<Option<Self>> {
        type LostSegments = Vec<(String, Range<u32>, u8)>;
        let Some(bytes) = state_file::read(&**file_system, PROGRESS_NAME, 1)? else {
            return Ok(None);
        };
        let (_, last_height, _, log_position): (LostSegments, Height, Totals, _) =
            BorshDeserialize::deserialize(&mut &bytes[..]).for_file(PROGRESS_NAME)?;
        if last_height == 0 {
            return Ok(None);
        }
        let log = LogReader::open(file_system.clone(), LOG_NAME, log_position, |_, _| ());
        let log = log.map_err(StorageError::treat_missing_as_damaged)?;
        let locations = SlotFile::open(file_system.clone(), LOCATIONS_NAME)?;
        Ok(Some(Self { last_height, log_position, log, locations }))
    }

    /// Returns the location of the [`LegacyCopy`] of `height`, if it has one.
    pub fn locate_height(&self, height: Height) -> Result<Option<LogLocation>> {
        if height <= self.last_height { self.locations.read_slot(height) } else { Ok(None) }
    }

    pub fn read_height(&self, height: Height) -> Result<LegacyCopy> {
        let create_error = || super::create_damage_error(LOCATIONS_NAME, height);
        self.read_value(self.locate_height(height)?.ok_or_else(create_error)?)
    }

    pub fn read_record(&self, height: Height) -> Result<BlockRecord> {
        self.read_value(self.read_height(height)?.record_location)
    }

    fn read_value<T: BorshDeserialize>(&self, location: LogLocation) -> Result<T> {
        borsh::from_slice(&self.log.read(location)?)
            .map_err(|error| StorageError::damaged(LOG_NAME, error.to_string()))
    }
}
