//! Limits on what one request reads and returns.
//!
//! The ledger's rules bound few sizes, so every budget allows its first item, whatever that costs.
//! A budget decides only between items: a response omits the items after it, and never denies them.

/// A response of several items has at most this size, apart from a block's batch ids.
pub const MAX_RESPONSE_BYTES: usize = 2 << 20;
/// A request starts no further item once it has read this much.
pub(crate) const MAX_READ_BYTES: usize = 8 << 20;

/// Counts the bytes that one request has read. An item's cost is known only afterwards.
#[derive(Debug)]
pub(crate) struct ReadBudget {
    limit_bytes: usize,
    pub read_bytes: usize,
    has_item: bool,
}

impl ReadBudget {
    pub fn new(limit_bytes: usize) -> Self {
        Self { limit_bytes, read_bytes: 0, has_item: false }
    }

    pub fn create_unlimited() -> Self {
        Self::new(usize::MAX)
    }

    /// Returns whether another item may be read. If so, the caller reads all of it.
    pub fn try_start_item(&mut self) -> bool {
        !std::mem::replace(&mut self.has_item, true) || self.read_bytes < self.limit_bytes
    }

    pub fn charge_bytes(&mut self, size_bytes: usize) {
        self.read_bytes = self.read_bytes.saturating_add(size_bytes);
    }
}

/// Counts the bytes of one response, which has either one item or [`MAX_RESPONSE_BYTES`] at most.
#[derive(Debug, Default)]
pub(crate) struct ResponseBudget {
    size_bytes: usize,
    has_item: bool,
}

impl ResponseBudget {
    /// Counts `item`, and returns whether the response may include it.
    pub fn try_add_item(&mut self, item: &impl borsh::BorshSerialize) -> bool {
        self.charge_value(item);
        !std::mem::replace(&mut self.has_item, true) || self.size_bytes <= MAX_RESPONSE_BYTES
    }

    /// Counts `value`, which the response needs for its items.
    pub fn charge_value(&mut self, value: &impl borsh::BorshSerialize) {
        let size_bytes = borsh::object_length(value).unwrap_or(usize::MAX);
        self.size_bytes = self.size_bytes.saturating_add(size_bytes);
    }
}
