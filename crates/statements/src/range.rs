//! Translates a range of heights or times into the two blocks that bound it.

use std::{fmt, time::Duration};

use jiff::{Timestamp, civil::Date, tz::TimeZone};
use pelham_client::{Client, ReadError, ReadOptions};
use pelham_iso20022::camt053::Page;
use pelham_types::{Header, Height, RuleCommitment};
use tokio::time::{Instant, sleep};

use crate::StatementError;

/// How long to wait for a block at or after the end time, so that the current time is a valid end.
const END_TIMEOUT: Duration = Duration::from_secs(5);
/// A reset lowers ledger time to at most 2 s before a correct clock. The rest covers the local clock.
const MAX_RESET_LAG_MS: u64 = 3000;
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
}

/// Where the next page of a statement starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PageCursor {
    pub(crate) next_height: Height,
    /// The next page.
    pub(crate) page: Page,
}

impl fmt::Display for PageCursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Page { number, heights: (first, last) } = self.page;
        write!(formatter, "{}..{last}.{number}.{first}", self.next_height)
    }
}

impl PageCursor {
    /// Parses the displayed form.
    pub fn parse(text: &str) -> Option<Self> {
        let (next, rest) = text.split_once("..")?;
        let [last, number, first] = Vec::from_iter(rest.split('.'))[..] else { return None };
        let (next_height, heights) =
            (next.parse().ok()?, (first.parse().ok()?, last.parse().ok()?));
        let number = number.parse().ok().filter(|number| (2..u32::MAX).contains(number))?;
        Some(Self { next_height, page: Page { number, heights } })
    }
}

/// Returns the heights whose balances open and close the statement.
pub(crate) async fn resolve_range(
    client: &Client,
    (start, end): (Option<Bound>, Option<Bound>),
    read: ReadOptions,
) -> Result<(Height, Height), StatementError> {
    if let (Some(Bound::TimeMs(start_ms)), Some(Bound::TimeMs(end_ms))) = (start, end)
        && start_ms > end_ms
    {
        return Err(StatementError::ReversedTimes { start_ms, end_ms });
    }
    let (latest, decrease_heights) = wait_for_range(client, (start, end), read).await?;
    let read_time_ms = |height| read_time_ms(client, height, read);
    let find_height =
        |time_ms| find_height_before(time_ms, latest.height, &decrease_heights, read_time_ms);
    let closing = match end {
        None => latest.height,
        Some(Bound::Height(height)) => height,
        Some(Bound::TimeMs(time_ms)) => find_height(time_ms).await?,
    };
    let opening = match start {
        None => 0,
        Some(Bound::Height(height)) => height.saturating_sub(1),
        Some(Bound::TimeMs(time_ms)) => find_height(time_ms).await?,
    };
    if opening > closing {
        return Err(StatementError::ReversedRange { first: opening + 1, last: closing });
    }
    Ok((opening, closing))
}

/// Returns a header at which `range` is final, and the heights at which ledger time has decreased, if
/// `range` has a time. Before that, the range could still gain entries or change its opening balances.
async fn wait_for_range(
    client: &Client,
    range: (Option<Bound>, Option<Bound>),
    mut read: ReadOptions,
) -> Result<(Header, Vec<Height>), StatementError> {
    let (deadline, mut is_last_read) = (Instant::now() + END_TIMEOUT, false);
    loop {
        let (mut header, mut rules) = (client.get_header(None, read).await?.header, None);
        if iter_times_ms(range).next().is_some() && check_range(range, &header, None).is_ok() {
            let options = ReadOptions { min_height: header.height, ..read };
            let certified = client.fetch_configuration(options).await?;
            (header, rules) = (certified.proof.header, certified.state_proof.state.rules);
        }
        match check_range(range, &header, rules.as_ref()) {
            Ok(()) => return Ok((header, rules.map_or(Vec::new(), |x| x.time_decrease_heights))),
            Err(error) if is_last_read => return Err(error),
            Err(_) => {}
        }
        // A halted ledger disproves no range, so the last read waits for a new block or times out.
        is_last_read = Instant::now() >= deadline;
        if is_last_read {
            read.min_height = header.height + 1;
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// Fails if a block after `header` may change the heights of `range`.
fn check_range(
    range: (Option<Bound>, Option<Bound>),
    &Header { height, time_ms, .. }: &Header,
    rules: Option<&RuleCommitment>,
) -> Result<(), StatementError> {
    match range {
        (_, Some(Bound::Height(last))) if height < last => {
            Err(StatementError::EndNotReached { height, time_ms })
        }
        (_, Some(Bound::TimeMs(end_ms))) if time_ms < end_ms => {
            Err(StatementError::EndNotReached { height, time_ms })
        }
        (Some(Bound::TimeMs(start_ms)), _) if time_ms < start_ms => {
            Err(StatementError::StartNotReached { height, time_ms })
        }
        _ if iter_times_ms(range).any(|bound_ms| may_recur(bound_ms, time_ms)) => {
            Err(StatementError::LedgerTimeAhead { height, time_ms })
        }
        _ if rules.is_some_and(|rules| rules.is_time_reset_pending) => {
            Err(StatementError::ResetPending { height })
        }
        _ => Ok(()),
    }
}

fn iter_times_ms((start, end): (Option<Bound>, Option<Bound>)) -> impl Iterator<Item = u64> {
    start.into_iter().chain(end).filter_map(|bound| match bound {
        Bound::TimeMs(time_ms) => Some(time_ms),
        Bound::Height(_) => None,
    })
}

/// Returns whether a reset may still return ledger time from `ledger_time_ms` to before `bound_ms`.
/// The bound would then move to a later height.
fn may_recur(bound_ms: u64, ledger_time_ms: u64) -> bool {
    let local_ms = Timestamp::now().as_millisecond().max(0).cast_unsigned();
    ledger_time_ms > local_ms && bound_ms.saturating_add(MAX_RESET_LAG_MS) > local_ms
}

async fn read_time_ms(
    client: &Client,
    height: Height,
    read: ReadOptions,
) -> Result<u64, ReadError> {
    Ok(client.get_header(Some(height), read).await?.header.time_ms)
}

/// Returns the time of the first block that has one. The blocks before q clock readings have none.
pub(crate) async fn find_first_time_ms(
    client: &Client,
    read: ReadOptions,
) -> Result<u64, ReadError> {
    let mut height = 1;
    loop {
        let time_ms =
            read_time_ms(client, height, ReadOptions { min_height: height, ..read }).await?;
        if time_ms > 0 {
            return Ok(time_ms);
        }
        height += 1;
    }
}

/// Returns the last height up to `last_height` whose time is before `time_ms`, or 0.
///
/// The result never decreases as `time_ms` increases, so consecutive periods have each block once.
/// Times decrease only at `decrease_heights`, and are certified, so no validator can shift the result.
async fn find_height_before<Read: Future<Output = Result<u64, ReadError>>>(
    time_ms: u64,
    last_height: Height,
    decrease_heights: &[Height],
    read_time_ms: impl Fn(Height) -> Read,
) -> Result<Height, ReadError> {
    let (mut low, mut high) = (0, last_height);
    for &height in &decrease_heights[..decrease_heights.partition_point(|x| *x <= last_height)] {
        if read_time_ms(height).await? < time_ms {
            low = height;
        }
    }
    // Above `low`, no time falls below `time_ms` again once it has reached that.
    while low < high {
        let middle = high - (high - low) / 2;
        if read_time_ms(middle).await? < time_ms {
            low = middle;
        } else {
            high = middle - 1;
        }
    }
    Ok(low)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn time_bound_is_the_last_block_before_it_also_across_resets() {
        let times_ms = [0, 10, 20, 90, 91, 92, 93, 94, 30, 40, 80, 81, 82, 50, 60];
        let read_time_ms = |height: Height| std::future::ready(Ok(times_ms[height as usize - 1]));
        for (last_height, time_ms) in (1..=15).flat_map(|x| (0..100).map(move |ms| (x, ms))) {
            let index = times_ms[..last_height as usize].iter().rposition(|ms| *ms < time_ms);
            let height = find_height_before(time_ms, last_height, &[9, 14], read_time_ms).await;
            let expected = index.map_or(0, |index| index as Height + 1);
            assert_eq!(height.unwrap(), expected, "{time_ms} ms up to height {last_height}");
        }
    }

    #[test]
    fn no_time_bound_is_final_while_a_reset_is_pending() {
        let digest = pelham_types::Digest::ZERO;
        let header = Header {
            height: 9,
            previous_header: digest,
            block_digest: digest,
            time_ms: u64::MAX,
            entry_count: 0,
            outcomes_root: digest,
            balances_root: digest,
        };
        for is_time_reset_pending in [false, true] {
            let time_decrease_heights = Vec::new();
            let rules = RuleCommitment {
                rule_version: 4,
                digest,
                accounts_root: digest,
                activity_root: digest,
                bucket_digests: Vec::new(),
                time_decrease_heights,
                is_time_reset_pending,
            };
            let result = check_range((None, Some(Bound::TimeMs(1))), &header, Some(&rules));
            assert_eq!(result.is_err(), is_time_reset_pending);
        }
    }

    #[test]
    fn only_a_recent_or_future_bound_waits_for_a_ledger_that_is_ahead() {
        let (now_ms, hour_ms) = (Timestamp::now().as_millisecond().cast_unsigned(), 3_600_000);
        assert!(may_recur(now_ms + hour_ms, now_ms + 2 * hour_ms));
        assert!(!may_recur(now_ms - hour_ms, now_ms + 2 * hour_ms));
        assert!(!may_recur(now_ms - 1, now_ms));
    }
}
