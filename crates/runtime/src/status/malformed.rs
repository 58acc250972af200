//! The peers that have sent a message that does not decode, which no honest peer does.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use pelham_types::{MemberSet, ValidatorIndex};

/// A few bytes that announce a long byte string make the decoder clear 1 MiB. The sender's messages
/// are dropped undecoded for this long afterwards, which bounds that cost.
const MUTE_DURATION_US: u64 = 1_000_000;

/// Written by the frame thread.
pub(crate) struct MalformedMessages {
    count: AtomicU64,
    /// By peer. Zero if all its messages have decoded.
    muted_until_us: [AtomicU64; MemberSet::CAPACITY],
}

impl MalformedMessages {
    pub fn new() -> Self {
        Self { count: 0.into(), muted_until_us: std::array::from_fn(|_| 0.into()) }
    }

    pub fn record_message(&self, now_us: u64, peer: ValidatorIndex) {
        self.count.fetch_add(1, Relaxed);
        self.muted_until_us[usize::from(peer)].store(now_us + MUTE_DURATION_US, Relaxed);
    }

    pub fn is_muted(&self, now_us: u64, peer: ValidatorIndex) -> bool {
        now_us < self.muted_until_us[usize::from(peer)].load(Relaxed)
    }

    pub fn has_sender(&self, peer: ValidatorIndex) -> bool {
        self.is_muted(0, peer)
    }

    pub fn get_count(&self) -> u64 {
        self.count.load(Relaxed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_sender_is_muted_and_it_stays_reported() {
        let messages = MalformedMessages::new();
        messages.record_message(5, ValidatorIndex(2));
        assert_eq!([1, 2].map(|peer| messages.is_muted(6, ValidatorIndex(peer))), [false, true]);
        assert!(!messages.is_muted(5 + MUTE_DURATION_US, ValidatorIndex(2)));
        assert_eq!([1, 2].map(|peer| messages.has_sender(ValidatorIndex(peer))), [false, true]);
    }
}
