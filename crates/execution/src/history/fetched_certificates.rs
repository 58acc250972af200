//! Certificates that were fetched long after their heights, whose own slots may be sealed by then.
//!
//! The file has one slot for each *interval* of heights. It is a cache: an unreadable slot is
//! fetched again.

use std::{ops::Range, sync::Arc};

use pelham_crypto::threshold::Certificate;
use pelham_storage::{FileSystem, Result};
use pelham_types::Height;

use crate::slot_file::{SlotFile, SlotValue};

pub const FETCHED_CERTIFICATES_NAME: &str = "store.history.fetched_certificates";
/// With a certificate in each interval, no header proof has more than twice this many headers.
const INTERVAL_HEIGHTS: u64 = 4096;

impl SlotValue for (Height, Certificate) {
    const ENCODED_BYTES: usize = size_of::<Height>() + Certificate::ENCODED_BYTES;
}

#[derive(Debug)]
pub struct FetchedCertificates(SlotFile<(Height, Certificate)>);

impl FetchedCertificates {
    pub fn open(file_system: Arc<dyn FileSystem>) -> Result<Self> {
        SlotFile::open(file_system, FETCHED_CERTIFICATES_NAME).map(Self)
    }

    /// Returns the heights of the interval that contains `height`.
    pub fn get_interval(height: Height) -> Range<Height> {
        let start = height - height % INTERVAL_HEIGHTS;
        start.max(1)..start + INTERVAL_HEIGHTS
    }

    /// Returns the certificate of the interval that contains `height`.
    pub fn read_certificate(&self, height: Height) -> Option<(Height, Certificate)> {
        self.0.read_slot(height / INTERVAL_HEIGHTS).ok().flatten()
    }

    /// Returns whether one of `heights` has a certificate.
    pub fn has_certificate_in(&self, heights: Range<Height>) -> bool {
        let indexes = heights.start / INTERVAL_HEIGHTS..heights.end.div_ceil(INTERVAL_HEIGHTS);
        let mut found = indexes.filter_map(|index| self.read_certificate(index * INTERVAL_HEIGHTS));
        found.any(|(height, _)| heights.contains(&height))
    }

    /// Durably replaces the certificate of the interval that contains `height`.
    pub fn write_certificate(&self, height: Height, certificate: Certificate) -> Result<()> {
        self.0.prepare_append(self.0.read_slot_count()?)?;
        self.0.clear_unreadable_slot(height / INTERVAL_HEIGHTS)?;
        self.0.write_slot(height / INTERVAL_HEIGHTS, &(height, certificate))?;
        self.0.sync_data()
    }
}
