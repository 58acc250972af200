//! What a process knows of the ledger's height, and the checks of heights that callers name.

use std::time::Duration;

use parking_lot::Mutex;
use pelham_client::{Client, Cursor, ReadError, ReadOptions, get_unix_time_ms};
use pelham_types::{Header, Height, ValidatorIndex};
use tokio::time::timeout;

/// The time for which a ledger that certifies new blocks must stay below a height to disprove it. It
/// covers a height that the caller learned from a validator that is further ahead.
const CATCH_UP_PERIOD: Duration = Duration::from_secs(1);

/// The highest certified height that has been seen.
pub struct HeightTracker {
    client: Client,
    /// The validator whose header suffices to confirm a height.
    validator: Option<ValidatorIndex>,
    /// The height, and its ledger time. A reset lowers that, so it need not be the highest time.
    known: Mutex<(Height, u64)>,
}

impl HeightTracker {
    /// Starts at height 0.
    pub fn new(client: Client) -> Self {
        Self { client, validator: None, known: Mutex::default() }
    }

    /// Asks `validator` first, so that a height which it has is confirmed during an outage too.
    pub fn with_validator(self, validator: Option<ValidatorIndex>) -> Self {
        Self { validator, ..self }
    }

    /// Returns the highest certified height that has been seen.
    pub fn get_known_height(&self) -> Height {
        self.known.lock().0
    }

    /// Returns a time that the ledger has reached. A reset may have undone one ahead of the local clock.
    pub(crate) fn get_known_time_ms(&self) -> u64 {
        self.known.lock().1.min(get_unix_time_ms())
    }

    pub(crate) fn record_header(&self, &Header { height, time_ms, .. }: &Header) {
        let mut known = self.known.lock();
        *known = (*known).max((height, time_ms));
    }

    /// Returns the newest certified header, which is at `min_height` or above.
    pub async fn read_header(&self, min_height: Height) -> Result<Header, ReadError> {
        let options = ReadOptions { min_height, ..ReadOptions::default() };
        let header = self.client.get_header(None, options).await?.header;
        self.record_header(&header);
        Ok(header)
    }

    /// Fails with [`ReadError::InvalidRequest`] if the ledger has not reached `height`.
    ///
    /// A halted ledger disproves no height, because an unreachable validator may have the only
    /// certificate. The result is then [`ReadError::Timeout`].
    pub async fn check_height(&self, height: Height) -> Result<(), ReadError> {
        let is_reached = || height <= self.get_known_height();
        if !is_reached() && self.validator.is_some() {
            let options = ReadOptions { validator: self.validator, min_height: 0 };
            self.record_header(&self.client.get_header(None, options).await?.header);
        }
        if !is_reached() {
            self.read_header(0).await?;
        }
        if !is_reached() {
            let polled_height = self.poll_height().await?;
            if !is_reached() {
                self.read_header(polled_height + 1).await?;
            }
        }
        if !is_reached() {
            // Only the poll that follows is evidence.
            timeout(CATCH_UP_PERIOD, self.read_header(height)).await.ok();
        }
        if !is_reached() {
            self.poll_height().await?;
        }
        is_reached().then_some(()).ok_or_else(|| ReadError::InvalidRequest {
            reason: format!(
                "height {height} is beyond the ledger, whose latest certified height is {}",
                self.get_known_height()
            ),
        })
    }

    /// Returns the newest height by a poll that starts now.
    async fn poll_height(&self) -> Result<Height, ReadError> {
        self.client.fetch_recent_configuration(Duration::ZERO).await?;
        Ok(self.read_header(0).await?.height)
    }

    /// Fails with [`ReadError::InvalidRequest`] if no stream of this ledger can have returned
    /// `cursor`. A stream that started there would skip transfers.
    pub async fn check_cursor(&self, Cursor { height, position }: Cursor) -> Result<(), ReadError> {
        if position == 0 {
            return self.check_height(height.saturating_sub(1)).await;
        }
        self.check_height(height).await?;
        let proof = self.client.get_header(Some(height), ReadOptions::default()).await?;
        let entry_count = proof.header.entry_count;
        (position <= entry_count).then_some(()).ok_or_else(|| ReadError::InvalidRequest {
            reason: format!(
                "position {position} is beyond the {entry_count} entries of block {height}"
            ),
        })
    }
}
