//! The executed bundles that a hedging client or a replaying gateway may submit again.
//!
//! Every ID of an executed bundle has an outcome, so skipping the bundle is only an optimization,
//! and the set may be empty after a restart. It saves one disk read for each ID.

use std::collections::HashSet;

use pelham_types::Digest;

/// Fills a table of 2^16 slots, about 2 MB. That is half a minute of bundles at 120 validators.
const GENERATION_BUNDLES: usize = 57_000;

/// The digests of between one and two generations of bundles.
#[derive(Debug, Default)]
pub struct RecentBundles {
    current: HashSet<Digest>,
    previous: HashSet<Digest>,
}

impl RecentBundles {
    /// Records that the bundle is executed, and returns whether it was before.
    pub fn record_execution(&mut self, digest: Digest) -> bool {
        if self.current.len() == GENERATION_BUNDLES {
            std::mem::swap(&mut self.current, &mut self.previous);
            self.current.clear();
        }
        !self.current.insert(digest) || self.previous.contains(&digest)
    }
}
