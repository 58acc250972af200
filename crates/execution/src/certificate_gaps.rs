//! Finds the intervals of heights that have no certificate, and stores one that a peer provides.
//!
//! A validator that executes its log again, or catches up, gets only some certificates. Beyond
//! [`MAX_CERTIFICATE_DISTANCE`](crate::reads::MAX_CERTIFICATE_DISTANCE) it could prove nothing.

use std::ops::Range;

use pelham_types::{CertifiedHeader, Height};

use crate::{Store, error::Result, history::FetchedCertificates};

impl Store {
    /// Returns the interval that contains `height`, once all of it is certified and durable.
    pub fn get_certificate_interval(&self, height: Height) -> Option<Range<Height>> {
        let last_height = self.get_certified_height().min(self.get_checkpoint_height());
        Some(FetchedCertificates::get_interval(height)).filter(|heights| heights.end <= last_height)
    }

    /// Returns whether the `interval` from [`Self::get_certificate_interval`] has a certificate.
    pub fn has_certificate_in(&self, interval: Range<Height>) -> Result<bool> {
        if self.history.fetched_certificates.read_certificate(interval.start).is_some() {
            return Ok(true);
        }
        self.detect_damage(|| {
            let mut results = interval.map(|height| self.history.read_certificate(height));
            Ok(results.find_map(std::result::Result::transpose).transpose()?.is_some())
        })
    }

    /// Stores `certified` if it is valid, and is a header of this ledger in the `interval` from
    /// [`Self::get_certificate_interval`]. Returns whether it is. Only a failed write is an error.
    pub fn add_fetched_certificate(
        &self,
        interval: Range<Height>,
        certified: &CertifiedHeader,
    ) -> Result<bool> {
        let height = certified.header.height;
        let is_valid = interval.contains(&height)
            && self.history.read_summary(height).is_ok_and(|x| x.header == certified.header)
            && certified.verify(&self.network).is_ok();
        if is_valid {
            self.history.fetched_certificates.write_certificate(height, certified.certificate)?;
        }
        Ok(is_valid)
    }
}
