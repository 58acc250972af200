//! The two stages of a transfer that depend on its client's routing.

use std::collections::HashMap;

use pelham_types::{Digest, Height};

use super::load::get_percentile;

#[derive(Default)]
pub(super) struct StageTimes {
    /// Whether each bundle has had only Byzantine authors, and the first seal by that kind of author.
    seals: HashMap<Digest, (bool, u64)>,
    /// The time at which the first validator certified each height.
    certified_at_ms: Vec<u64>,
    /// Each transfer's time until its seal, and from its certificate until its receipt.
    durations_ms: [Vec<u64>; 2],
}

impl StageTimes {
    pub fn record_seal(&mut self, now_ms: u64, digest: Digest, is_author_honest: bool) {
        let seal = (!is_author_honest, now_ms);
        self.seals.entry(digest).and_modify(|first| *first = seal.min(*first)).or_insert(seal);
    }

    pub fn record_height(&mut self, now_ms: u64, height: Height) {
        self.certified_at_ms.resize(self.certified_at_ms.len().max(height as usize + 1), now_ms);
    }

    pub fn record_receipt(
        &mut self,
        now_ms: u64,
        digest: &Digest,
        height: Height,
        scheduled_times_ms: impl Iterator<Item = u64>,
    ) {
        let Some(&(_, sealed_at_ms)) = self.seals.get(digest) else { return };
        let certified_at_ms = self.certified_at_ms.get(height as usize).unwrap_or(&now_ms);
        for scheduled_ms in scheduled_times_ms {
            self.durations_ms[0].push(sealed_at_ms.saturating_sub(scheduled_ms));
            self.durations_ms[1].push(now_ms - certified_at_ms);
        }
    }

    /// Returns the mean and the 99th percentile of each stage.
    pub fn summarize_stages(&self) -> [[u64; 2]; 2] {
        self.durations_ms.clone().map(|mut values| {
            let mean_ms = values.iter().sum::<u64>() / values.len().max(1) as u64;
            [mean_ms, get_percentile(&mut values, 990)]
        })
    }
}
