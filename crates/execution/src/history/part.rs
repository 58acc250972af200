//! The files of one range of consecutive heights.

use std::sync::Arc;

use pelham_crypto::threshold::Certificate;
use pelham_storage::{File, FileSystem, IoContext, Result, SegmentedFile, Series};
use pelham_types::Height;

use super::BlockSummary;
use crate::slot_file::SlotFile;

/// The names of a part's files.
#[derive(Clone, Copy, Debug)]
pub struct PartNames {
    pub summaries: &'static str,
    pub records: &'static str,
    pub certificates: &'static str,
}

/// The heights above `base_height`.
#[derive(Debug)]
pub struct HistoryPart {
    pub names: PartNames,
    pub base_height: Height,
    pub summaries: SlotFile<BlockSummary>,
    pub records: SegmentedFile,
    /// Empty at a height whose own certificate never arrived.
    pub certificates: SlotFile<Certificate>,
}

impl PartNames {
    pub fn owns_file(&self, file_name: &str) -> bool {
        let names = [self.summaries, self.records, self.certificates];
        names.iter().any(|name| SegmentedFile::owns_file(name, file_name))
    }
}

impl HistoryPart {
    pub fn open(
        file_system: &Arc<dyn FileSystem>,
        names: PartNames,
        base_height: Height,
        segment_bytes: Option<u32>,
    ) -> Result<Self> {
        let open_file = |name| open_history_file(file_system, name, segment_bytes);
        Ok(Self {
            names,
            base_height,
            summaries: SlotFile::new(names.summaries, open_file(names.summaries)?),
            records: open_file(names.records)?,
            certificates: SlotFile::new(names.certificates, open_file(names.certificates)?),
        })
    }

    /// Returns the index of the summary and of the certificate of `height`.
    pub fn get_slot_index(&self, height: Height) -> u64 {
        height - self.base_height
    }

    /// Returns the segments that precede `height`, whose record ends at `record_bytes`.
    pub fn count_segments_before(&self, height: Height, record_bytes: u64) -> [(Series, u32); 3] {
        let index = self.get_slot_index(height);
        [
            self.records.count_segments_before(record_bytes),
            self.summaries.file.count_segments_before(index * SlotFile::<BlockSummary>::SLOT_BYTES),
            (self.certificates.file)
                .count_segments_before(index * SlotFile::<Certificate>::SLOT_BYTES),
        ]
    }

    /// Lets all segments be sealed, once no height remains to be written.
    pub fn end_segments(&self) -> Result<()> {
        let files = [&self.records, &self.summaries.file, &self.certificates.file];
        files.into_iter().try_for_each(|file| file.end_last_segment().for_file(self.names.records))
    }

    /// Returns the segments before the last one of each file.
    pub fn count_ended_segments(&self) -> [(Series, u32); 3] {
        [&self.records, &self.summaries.file, &self.certificates.file]
            .map(|file| file.count_segments_before(u64::MAX - 1))
    }

    pub fn close_segments(&self) {
        for file in [&self.records, &self.summaries.file, &self.certificates.file] {
            file.close_segments();
        }
    }

    pub fn sync_files(&self) -> Result<()> {
        self.records.sync_data().for_file(self.names.records)?;
        self.summaries.sync_data()?;
        self.certificates.sync_data()
    }
}

/// Opens the file `name`. With `segment_bytes`, an unsegmented one continues in segments of that size.
pub fn open_history_file(
    file_system: &Arc<dyn FileSystem>,
    name: &str,
    segment_bytes: Option<u32>,
) -> Result<SegmentedFile> {
    match segment_bytes {
        Some(bytes) => SegmentedFile::open_segmented(file_system.clone(), name, bytes),
        None => SegmentedFile::open(file_system.clone(), name),
    }
}
