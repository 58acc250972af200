//! Translates a range of heights or times into the two blocks that bound it.

use std::time::Duration;

use jiff::{Timestamp, civil::Date, tz::TimeZone};
use pelham_client::{Client, ReadOptions};
use pelham_types::{Header, Height};
use tokio::time::{Instant, sleep};

use super::StatementError;

/// How long to wait for a block at or after the end time, so that the current time is a valid end.
const END_TIMEOUT: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// One end of a statement.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bound {
    /// A height, which the statement includes at either end.
    Height(Height),
    /// Unix time in milliseconds: inclusive at the start and exclusive at the end, so that
    /// consecutive periods share no block.
    TimeMs(u64),
}

impl Bound {
    /// Parses a time, or a date as its midnight in UTC. A time of day without an offset is refused,
    /// because it could be local time or UTC.
    pub fn parse_time(text: &str) -> Result<Self, &'static str> {
        // `%Y` also reads the day of 09-01-27 as a year.
        let date = Date::strptime("%Y-%m-%d", text).ok().filter(|date| date.to_string() == text);
        let midnight = date.and_then(|date| date.to_zoned(TimeZone::UTC).ok());
        let time = text.parse::<Timestamp>().ok().or(midnight.map(|start| start.timestamp()));
        time.map(|time| Self::TimeMs(time.as_millisecond().max(0).cast_unsigned())).ok_or(
            "expected a date such as 2027-01-04, or a time with an offset such as 2027-01-04T09:00:00Z",
        )
    }

    /// Returns the first and the last height in the cursor of a statement's next page.
    pub fn parse_cursor(text: &str) -> Option<(Self, Self)> {
        let (first, last) = text.split_once("..")?;
        Some((Self::Height(first.parse().ok()?), Self::Height(last.parse().ok()?)))
    }
}

/// Returns the heights whose balances open and close the statement.
pub(super) async fn resolve_range(
    client: &Client,
    (start, end): (Option<Bound>, Option<Bound>),
    read: ReadOptions,
) -> Result<(Height, Height), StatementError> {
    if let (Some(Bound::TimeMs(start_ms)), Some(Bound::TimeMs(end_ms))) = (start, end)
        && start_ms > end_ms
    {
        return Err(StatementError::ReversedTimes { start_ms, end_ms });
    }
    let latest = fetch_latest_header(client, (start, end), read).await?;
    let closing = match end {
        None => latest.height,
        Some(Bound::Height(height)) => height,
        Some(Bound::TimeMs(time_ms)) => find_height_before(client, time_ms, &latest, read).await?,
    };
    let opening = match start {
        None => 0,
        Some(Bound::Height(height)) => height.saturating_sub(1),
        Some(Bound::TimeMs(time_ms)) => find_height_before(client, time_ms, &latest, read).await?,
    };
    if opening > closing {
        return Err(StatementError::ReversedRange { first: opening + 1, last: closing });
    }
    Ok((opening, closing))
}

/// Returns a header at or after `end`, and after a start time. Before there is one, the range could
/// still gain entries, and the opening balances could change.
async fn fetch_latest_header(
    client: &Client,
    (start, end): (Option<Bound>, Option<Bound>),
    mut read: ReadOptions,
) -> Result<Header, StatementError> {
    let (deadline, mut is_last_read) = (Instant::now() + END_TIMEOUT, false);
    loop {
        let header @ Header { height, time_ms, .. } = client.get_header(None, read).await?.header;
        let error = match (start, end) {
            (_, Some(Bound::Height(last))) if height < last => {
                StatementError::EndNotReached { height, time_ms }
            }
            (_, Some(Bound::TimeMs(end_ms))) if time_ms < end_ms => {
                StatementError::EndNotReached { height, time_ms }
            }
            (Some(Bound::TimeMs(start_ms)), _) if time_ms < start_ms => {
                StatementError::StartNotReached { height, time_ms }
            }
            _ => return Ok(header),
        };
        if is_last_read {
            return Err(error);
        }
        // A halted ledger disproves no range, so the last read waits for a new block or times out.
        is_last_read = Instant::now() >= deadline;
        if is_last_read {
            read.min_height = height + 1;
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// Returns the last height before `time_ms`, or 0. Block times never decrease, and every header of
/// the binary search is certified, so a validator cannot shift the result.
async fn find_height_before(
    client: &Client,
    time_ms: u64,
    latest: &Header,
    read: ReadOptions,
) -> Result<Height, StatementError> {
    let (mut low, mut high) = (0, latest.height);
    while low < high {
        let middle = high - (high - low) / 2;
        if client.get_header(Some(middle), read).await?.header.time_ms < time_ms {
            low = middle;
        } else {
            high = middle - 1;
        }
    }
    Ok(low)
}
