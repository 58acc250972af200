//! A latency histogram that can be stored and merged.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use hdrhistogram::Histogram;

/// Latencies in microseconds, with `DIGITS` significant decimal digits.
#[derive(Clone, Debug)]
pub struct Latencies<const DIGITS: u8>(Histogram<u64>);

impl<const DIGITS: u8> Latencies<DIGITS> {
    pub fn record_latency(&mut self, latency_us: u64) {
        self.record_latencies(latency_us, 1);
    }

    pub fn record_latencies(&mut self, latency_us: u64, count: u64) {
        if count > 0 {
            self.0.record_n(latency_us, count).expect("the histogram resizes itself");
        }
    }

    pub fn merge_from(&mut self, other: &Self) {
        self.0.add(&other.0).expect("the histogram resizes itself");
    }

    pub fn get_count(&self) -> u64 {
        self.0.len()
    }

    pub fn get_mean_us(&self) -> f64 {
        self.0.mean()
    }

    /// Returns the upper end of the bucket that holds `quantile`, or 0 if there are no values.
    pub fn get_quantile_ms(&self, quantile: f64) -> f64 {
        (self.0.value_at_quantile(quantile) as f64 / 100.0).round() / 10.0
    }
}

impl<const DIGITS: u8> Default for Latencies<DIGITS> {
    fn default() -> Self {
        Self(Histogram::new(DIGITS).expect("DIGITS is at most 5"))
    }
}

impl<const DIGITS: u8> BorshSerialize for Latencies<DIGITS> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let narrow = |value: u64| u32::try_from(value).unwrap_or(u32::MAX);
        // Differences between consecutive values compress better than the values.
        let mut previous = 0;
        let buckets = Vec::from_iter(self.0.iter_recorded().map(|bucket| {
            let value = narrow(bucket.value_iterated_to());
            (value - std::mem::replace(&mut previous, value), narrow(bucket.count_at_value()))
        }));
        buckets.serialize(writer)
    }
}

impl<const DIGITS: u8> BorshDeserialize for Latencies<DIGITS> {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (mut latencies, mut value) = (Self::default(), 0);
        for (difference, count) in Vec::<(u32, u32)>::deserialize_reader(reader)? {
            value += u64::from(difference);
            latencies.0.record_n(value, count.into()).map_err(io::Error::other)?;
        }
        Ok(latencies)
    }
}
