//! The files of the executed heights, or those of the copies.

use std::{ops::Range, sync::Arc};

use borsh::BorshDeserialize;
use pelham_crypto::threshold::Certificate;
use pelham_storage::{File, FileSystem, IoContext, Result, SegmentedFile, Series};
use pelham_types::Height;
use twox_hash::XxHash3_64;

use super::{BlockRecord, BlockSummary, create_damage_error};
use crate::slot_file::SlotFile;

/// The names of a part's files.
#[derive(Clone, Copy, Debug)]
pub struct PartNames {
    pub summaries: &'static str,
    pub records: &'static str,
    pub certificates: &'static str,
}

/// A height has the same *slot* among the summaries and the certificates. Slot 0 is unused.
#[derive(Debug)]
pub struct HistoryPart {
    pub names: PartNames,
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
        segment_bytes: Option<u32>,
    ) -> Result<Self> {
        let open_file = |name| open_history_file(file_system, name, segment_bytes);
        Ok(Self {
            names,
            summaries: SlotFile::new(names.summaries, open_file(names.summaries)?),
            records: open_file(names.records)?,
            certificates: SlotFile::new(names.certificates, open_file(names.certificates)?),
        })
    }

    /// Returns the summary in `slot`, which must be that of `height`.
    pub fn read_summary(&self, slot: u64, height: Height) -> Result<BlockSummary> {
        let summary = self.summaries.read_slot(slot)?.filter(|x| x.header.height == height);
        summary.ok_or_else(|| create_damage_error(self.names.summaries, height))
    }

    pub fn read_record(&self, summary: &BlockSummary) -> Result<BlockRecord> {
        let (length, end_offset) = (u64::from(summary.record_length), summary.totals.record_bytes);
        self.read_value(
            end_offset - length..end_offset,
            summary.record_checksum,
            summary.header.height,
        )
    }

    /// Returns the value of `height` at `offsets` of the records.
    pub fn read_value<T: BorshDeserialize>(
        &self,
        offsets: Range<u64>,
        checksum: u64,
        height: Height,
    ) -> Result<T> {
        let mut bytes = vec![0; (offsets.end - offsets.start) as usize];
        self.records.read_exact_at(&mut bytes, offsets.start).for_file(self.names.records)?;
        let is_valid = XxHash3_64::oneshot(&bytes) == checksum;
        (is_valid.then(|| borsh::from_slice(&bytes).ok()).flatten())
            .ok_or_else(|| create_damage_error(self.names.records, height))
    }

    /// Returns the segments that precede `slot`, and the offset `record_bytes` of the records.
    pub fn count_segments_before(&self, slot: u64, record_bytes: u64) -> [(Series, u32); 3] {
        self.list_files(slot, record_bytes).map(|(file, length)| file.count_segments_before(length))
    }

    /// Returns each file with its length for `slot_count` slots and `record_bytes`.
    pub fn list_files(&self, slot_count: u64, record_bytes: u64) -> [(&SegmentedFile, u64); 3] {
        [
            (&self.summaries.file, slot_count * SlotFile::<BlockSummary>::SLOT_BYTES),
            (&self.certificates.file, slot_count * SlotFile::<Certificate>::SLOT_BYTES),
            (&self.records, record_bytes),
        ]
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

/// Opens the file `name`. With the `segment_bytes` of the logs, an unsegmented one continues in
/// segments of a quarter of that size.
pub fn open_history_file(
    file_system: &Arc<dyn FileSystem>,
    name: &str,
    segment_bytes: Option<u32>,
) -> Result<SegmentedFile> {
    match segment_bytes {
        Some(bytes) => SegmentedFile::open_segmented(file_system.clone(), name, bytes / 4),
        None => SegmentedFile::open(file_system.clone(), name),
    }
}
