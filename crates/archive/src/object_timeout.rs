//! The timeout for transferring a whole object, which adapts to the link.

use std::time::Duration;

use parking_lot::Mutex;

use crate::object::PART_BYTES;

const MIN_TIMEOUT: Duration = Duration::from_secs(30);
/// Enough for four concurrent parts at 0.3 Mbit/s.
const MAX_TIMEOUT: Duration = Duration::from_secs(960);
/// A success shortens the timeout to this multiple of the time that a whole part would have taken.
const MARGIN_FACTOR: u64 = 4;

/// The timeout of one direction.
#[derive(Debug)]
pub struct ObjectTimeout(Mutex<Duration>);

impl Default for ObjectTimeout {
    fn default() -> Self {
        Self(Mutex::new(MIN_TIMEOUT))
    }
}

impl ObjectTimeout {
    pub fn get_timeout(&self) -> Duration {
        *self.0.lock()
    }

    /// Records a request that had `timeout`. `length_bytes` is `None` if it has failed.
    pub fn record_request(
        &self,
        timeout: Duration,
        elapsed: Duration,
        length_bytes: Option<usize>,
    ) {
        let mut current = self.0.lock();
        *current = match length_bytes {
            Some(length_bytes) => {
                let factor = (MARGIN_FACTOR * PART_BYTES).div_ceil(length_bytes.max(1) as u64);
                (elapsed * factor as u32).clamp(MIN_TIMEOUT, *current)
            }
            None if elapsed >= timeout => (2 * timeout).clamp(*current, MAX_TIMEOUT),
            None => *current,
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn timeout_grows_only_by_expiring_and_shrinks_only_on_a_fast_link() {
        let timeout = ObjectTimeout::default();
        let part_bytes = Some(PART_BYTES as usize);
        for (used_s, elapsed_s, length_bytes, expected_s) in [
            (30, 1, None, 30),
            (30, 30, None, 60),
            (30, 30, None, 60),
            (960, 960, None, 960),
            (960, 1, Some(15), 960),
            (960, 50, part_bytes, 200),
            (200, 1, part_bytes, 30),
        ] {
            let [used, elapsed] = [used_s, elapsed_s].map(Duration::from_secs);
            timeout.record_request(used, elapsed, length_bytes);
            assert_eq!(timeout.get_timeout(), Duration::from_secs(expected_s));
        }
    }
}
