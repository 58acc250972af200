//! An account's settled transfers between two certified balances.
//!
//! The entries come from a verified stream, so none can be missing. As a second check, a
//! statement exists only if, in every currency, the opening balance plus the entries equals the
//! closing balance. The operator's balance is the sum of all members', and its entries are the fundings.

#![forbid(unsafe_code)]

mod bookings;
mod day;
mod range;
mod table;

use std::{
    io::{self, Write},
    sync::Arc,
};

use pelham_client::{Client, ReadError, ReadOptions};
use pelham_iso20022::{
    camt053::{self, Booking, Boundary, BusinessDay, DocumentType, Page, Scope, Totals},
    format_date, format_time,
};
use pelham_payments::spool::{Spool, SpoolWriter};
use pelham_types::{AccountId, Configuration, CurrencyCode, Height, OPERATOR};
use serde::Deserialize;
use tokio::time::{Instant, timeout_at};
use utoipa::ToSchema;

use self::{bookings::Bookings, day::ClosedDay};
pub use self::{
    day::Day,
    range::{Bound, PageCursor},
    table::{StatementRow, StatementSummary},
};

/// What [`Statement::fetch`] reads.
pub struct StatementOptions {
    /// What all pages together cover.
    pub period: Period,
    /// Present for any page but the first.
    pub cursor: Option<PageCursor>,
    /// The validators to read from.
    pub read: ReadOptions,
    /// How much it says about each entry.
    pub detail: Detail,
    /// Without it, the statement covers all of `period`.
    pub page_limit: Option<PageLimit>,
}

/// The blocks of a statement.
#[derive(Clone, Copy)]
pub enum Period {
    /// An absent start is the first block, and an absent end is the latest certified one.
    Range(Option<Bound>, Option<Bound>),
    /// A business day.
    Day(Day),
}

/// How much a statement says about its entries.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Detail {
    /// Only their numbers and sums. For a member's closed day, no entry is read.
    Totals,
    /// Their values.
    Entries,
    /// Also the banks' references, for which each payload is read.
    References,
}

/// A page ends with the block in which it reaches either limit.
#[derive(Clone, Copy)]
pub struct PageLimit {
    /// The number of entries.
    pub entry_count: u64,
    /// When the range must be resolved. Blocks are added for only a part of the time until then, and
    /// each read of their entries, payloads and balances has its own timeout.
    pub deadline: Instant,
}

/// A statement's file format.
#[derive(Clone, Copy, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "the names document the variants")]
pub enum Format {
    Csv,
    #[serde(alias = "camt.052")]
    Camt052,
    #[serde(alias = "camt.053")]
    Camt053,
    #[serde(alias = "camt.054")]
    Camt054,
    Json,
}

/// A reconciled statement.
pub struct Statement {
    unreadable_count: u64,
    configuration: Arc<Configuration>,
    /// What no later change affects: the members as the genesis names them, and the currencies as of
    /// the closing height. A camt.053 uses it, so that its `MsgId` always has the same content.
    fixed_configuration: Configuration,
    member: AccountId,
    opening: Boundary,
    closing: Boundary,
    /// The requested start and end.
    range: (Option<Bound>, Option<Bound>),
    bookings: Spool<Booking>,
    /// In the configuration's order of the currencies.
    totals: Vec<Totals>,
    page: Page,
    business_day: Option<BusinessDay>,
    detail: Detail,
}

/// A statement that cannot be produced.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum StatementError {
    #[error("the network has no cut-over, so no business day is closed; use a range, or `today`")]
    NoCutover,
    #[error("the ledger has not closed a business day {}; the open one is `today`", format_date(*.date))]
    DayNotClosed { date: u32 },
    #[error(
        "a reset of ledger time has repeated the business date {}; request each of the heights {heights:?}",
        format_date(*.date)
    )]
    RepeatedDate { date: u32, heights: Vec<(Height, Height)> },
    #[error("the range starts at height {first}, after its end at height {last}")]
    ReversedRange { first: Height, last: Height },
    #[error("the range starts at {}, after its end at {}", format_time(*.start_ms), format_time(*.end_ms))]
    ReversedTimes { start_ms: u64, end_ms: u64 },
    #[error(
        "the range starts after the latest certified block (height {height}, {})",
        format_time(*.time_ms)
    )]
    StartNotReached { height: Height, time_ms: u64 },
    #[error(
        "the range ends after the latest certified block (height {height}, {}); omit the end to \
         get everything up to that block",
        format_time(*.time_ms)
    )]
    EndNotReached { height: Height, time_ms: u64 },
    #[error(
        "ledger time (height {height}, {}) is ahead of the local clock, so the range may not be \
         complete; check both, or use an earlier time or heights",
        format_time(*.time_ms)
    )]
    LedgerTimeAhead { height: Height, time_ms: u64 },
    #[error("a reset of ledger time is pending at height {height}; try again, or use heights")]
    ResetPending { height: Height },
    #[error(
        "{currency} does not reconcile: the entries lead to {computed} minor units, but the \
         certified closing balance is {certified}; run `pelham audit` on a validator"
    )]
    Mismatch { currency: CurrencyCode, computed: i128, certified: i128 },
    #[error(transparent)]
    Read(#[from] ReadError),
    #[error(
        "cannot read the payloads for their references: {0}; --no-references or references=false omits them"
    )]
    References(ReadError),
    #[error("cannot use a temporary file: {0}; check the free space in TMPDIR")]
    Io(#[from] io::Error),
}

impl Statement {
    /// Reads and reconciles the client's statement. `on_progress` gets the number of blocks read and
    /// their total.
    pub async fn fetch(
        client: &Client,
        options: StatementOptions,
        on_progress: impl Fn(u64, u64),
    ) -> Result<Self, StatementError> {
        let (member, StatementOptions { read, detail, cursor, .. }) =
            (client.get_member(), &options);
        let resolve_period = resolve_period(client, &options);
        let ResolvedPeriod { range, heights: heights @ (opening, last_height), closed_day } =
            match options.page_limit {
                None => resolve_period.await?,
                Some(PageLimit { deadline, .. }) => {
                    let timeout = deadline.saturating_duration_since(Instant::now());
                    let cause = "the heights of the range are unknown".into();
                    let result = timeout_at(deadline, resolve_period).await;
                    result.map_err(|_| ReadError::Timeout { timeout, cause })??
                }
            };
        let page = Page {
            number: cursor.map_or(1, |cursor| cursor.page.number),
            heights: (cursor.map_or(opening + 1, |cursor| cursor.page.heights.0), last_height),
        };
        let is_summary = *detail == Detail::Totals && cursor.is_none() && member != OPERATOR;
        let certified = match closed_day.filter(|_| is_summary) {
            Some(day) => fetch_certified_totals(client, day, *read).await?,
            None => None,
        };
        let Bookings { spool: bookings, totals, closing_height: closing, unreadable_count } =
            match certified {
                Some(bookings) => bookings,
                None => bookings::fetch_bookings(client, heights, &options, on_progress).await?,
            };
        let mut opening = fetch_boundary(client, opening, *read).await?;
        let mut closing = fetch_boundary(client, closing, *read).await?;
        let (configuration, currency_count) = (client.get_configuration(), closing.balances.len());
        for boundary in [&mut opening, &mut closing] {
            boundary.balances.resize(configuration.currencies.len(), 0);
        }
        let mut fixed_configuration =
            Configuration::clone(&client.get_network().genesis_configuration);
        fixed_configuration.currencies =
            configuration.currencies.iter().copied().take(currency_count).collect();
        let get_totals = |code| totals.get(&code).copied().unwrap_or_default();
        let business_day = matches!(options.period, Period::Day(_)).then(|| BusinessDay {
            date: closed_day
                .map_or(configuration.get_business_date(closing.time_ms), |day| day.date),
            sequence_number: closed_day.map(|day| day.day_number.into()),
        });
        let statement = Self {
            unreadable_count,
            member,
            range,
            totals: configuration.currencies.iter().map(|x| get_totals(x.code)).collect(),
            page,
            business_day,
            detail: *detail,
            opening,
            closing,
            fixed_configuration,
            bookings,
            configuration,
        };
        statement.check_balances()?;
        Ok(statement)
    }

    /// Returns the account and its two certified states.
    pub fn get_scope(&self) -> Scope<'_> {
        let Self { configuration, member, opening, closing, .. } = self;
        // A requested end time is exclusive, and `ToDtTm` is inclusive.
        let end_ms = match self.range.1 {
            Some(Bound::TimeMs(time_ms)) if closing.height == self.page.heights.1 => {
                time_ms.saturating_sub(1)
            }
            _ => closing.time_ms,
        };
        let start_ms = match self.range.0 {
            Some(Bound::TimeMs(time_ms)) => time_ms,
            _ => opening.time_ms,
        };
        let period_ms = (start_ms.min(end_ms), end_ms);
        let (totals, page, business_day) = (&self.totals, self.page, self.business_day);
        Scope {
            configuration,
            member: *member,
            opening,
            closing,
            period_ms,
            totals,
            page,
            business_day,
        }
    }

    /// Returns the number of settled entries.
    pub fn get_entry_count(&self) -> u64 {
        self.totals.iter().map(|totals| totals.credit_count + totals.debit_count).sum()
    }

    /// Returns the number of entries that lack their references, because their key or their payload is lost.
    pub fn get_unreadable_count(&self) -> u64 {
        self.unreadable_count
    }

    /// Returns the start of the next page, if there is one.
    pub fn get_next_cursor(&self) -> Option<PageCursor> {
        let (next_height, page) =
            (self.closing.height + 1, Page { number: self.page.number + 1, ..self.page });
        (next_height <= page.heights.1).then_some(PageCursor { next_height, page })
    }

    /// Writes the statement in `format`.
    pub fn write_as(&self, format: Format, output: impl Write) -> io::Result<()> {
        let document_type = match format {
            Format::Csv => return self.write_csv(output),
            Format::Json => return self.write_json(output),
            Format::Camt052 => DocumentType::Report,
            Format::Camt053 => DocumentType::Statement,
            Format::Camt054 => DocumentType::Notification,
        };
        let scope = Scope { configuration: &self.fixed_configuration, ..self.get_scope() };
        camt053::write_statement(output, document_type, scope, || self.bookings.iter_records())
    }

    fn check_balances(&self) -> Result<(), StatementError> {
        let balances = self.opening.balances.iter().zip(&self.totals);
        let balances = balances.map(|(opening, totals)| opening + totals.get_net_change());
        for (index, computed) in balances.enumerate() {
            let (currency, certified) =
                (self.configuration.currencies[index].code, self.closing.balances[index]);
            if computed != certified {
                return Err(StatementError::Mismatch { currency, computed, certified });
            }
        }
        Ok(())
    }
}

impl Format {
    /// Refuses a camt.053 of the open day, whose last balance would read as the day's closing one.
    pub fn check_period(self, period: Period) -> Result<(), &'static str> {
        let is_valid = !matches!((self, period), (Self::Camt053, Period::Day(Day::Today)));
        is_valid.then_some(()).ok_or("the open day has no camt.053; use the format camt052")
    }
}

/// The blocks that remain of a [`Period`].
struct ResolvedPeriod {
    range: (Option<Bound>, Option<Bound>),
    /// Those whose balances open and close it.
    heights: (Height, Height),
    closed_day: Option<ClosedDay>,
}

async fn resolve_period(
    client: &Client,
    &StatementOptions { period, cursor, read, .. }: &StatementOptions,
) -> Result<ResolvedPeriod, StatementError> {
    let mut first_day_height = None;
    let (mut range, closed_day) = match period {
        Period::Range(start, end) => ((start, end), None),
        Period::Day(Day::Closed(date)) => {
            let day = ClosedDay::fetch(client, date, read).await?;
            ((Some(Bound::Height(day.heights.0)), Some(Bound::Height(day.heights.1))), Some(day))
        }
        Period::Day(Day::Today) => {
            let certified = client.fetch_configuration(read).await?;
            let (configuration, header) = (certified.configuration, certified.proof.header);
            first_day_height = configuration.first_day_height;
            let previous_date = configuration.get_business_date(header.time_ms).saturating_sub(1);
            let start = Bound::TimeMs(configuration.get_day_end_ms(previous_date));
            let last_height = cursor.map_or(header.height, |cursor| cursor.page.heights.1);
            ((Some(start), Some(Bound::Height(last_height))), None)
        }
    };
    if let Some(PageCursor { next_height, page }) = cursor {
        range = (Some(Bound::Height(next_height)), range.1.or(Some(Bound::Height(page.heights.1))));
    }
    let mut heights = range::resolve_range(client, range, read).await?;
    // The first business day starts after the block that has set the first cut-over.
    if let Some(height) = first_day_height.filter(|height| cursor.is_none() && heights.0 < *height)
    {
        (range.0, heights.0) = (Some(Bound::Height(height)), height - 1);
    }
    Ok(ResolvedPeriod { range, heights, closed_day })
}

/// Returns the totals that the ledger has for the member's `day`, unless a sum is too large for that.
async fn fetch_certified_totals(
    client: &Client,
    day: ClosedDay,
    read: ReadOptions,
) -> Result<Option<Bookings>, StatementError> {
    let currencies = Vec::from_iter(client.get_configuration().currencies.iter().map(|x| x.code));
    let totals = day.fetch_totals(client, (client.get_member(), currencies.clone()), read).await?;
    let Some(totals) = totals else { return Ok(None) };
    Ok(Some(Bookings {
        spool: SpoolWriter::create()?.finish_writing()?,
        totals: currencies.into_iter().zip(totals).collect(),
        closing_height: day.heights.1,
        unreadable_count: 0,
    }))
}

/// The balances are those of the currencies that existed at `height`.
async fn fetch_boundary(
    client: &Client,
    height: Height,
    read: ReadOptions,
) -> Result<Boundary, ReadError> {
    let network = client.get_network();
    if height == 0 {
        let time_ms = range::find_first_time_ms(client, read).await?;
        let balances = vec![0; network.genesis.currencies.len()];
        return Ok(Boundary { height, time_ms, header_digest: network.id, balances });
    }
    let certified = client.get_balances(Some(height), read).await?;
    let (header, member) = (certified.proof.header, client.get_member());
    let mut balances = vec![0; certified.balances[0].len()];
    for (index, row) in certified.balances.iter().enumerate() {
        if member == OPERATOR || index == usize::from(member) {
            balances.iter_mut().zip(row).for_each(|(sum, balance)| *sum += i128::from(*balance));
        }
    }
    Ok(Boundary {
        height,
        time_ms: header.time_ms,
        header_digest: header.compute_digest(&network.id),
        balances,
    })
}

#[cfg(test)]
mod tests {
    use pelham_types::{Digest, FaultBounds, development::DevelopmentNetwork};

    use super::*;

    #[test]
    fn a_missing_entry_fails_reconciliation() {
        let bounds = FaultBounds::from_validator_count(6).unwrap();
        let configuration = &Configuration::from_genesis(
            &DevelopmentNetwork::generate(bounds, &mut rand::rng()).genesis,
        );
        let build_boundary = |dollars| {
            let balances = vec![5, dollars, 0, 0];
            Boundary { height: 1, time_ms: 0, header_digest: Digest::ZERO, balances }
        };
        let check_with_count = |entry_count| {
            let mut totals = vec![Totals::default(); 4];
            (0..entry_count).for_each(|_| totals[1].add_change(-30));
            let (opening, closing) = (build_boundary(100), build_boundary(40));
            let bookings = SpoolWriter::create().unwrap().finish_writing().unwrap();
            let configuration = Arc::new(configuration.clone());
            Statement {
                unreadable_count: 0,
                fixed_configuration: Configuration::clone(&configuration),
                configuration,
                member: AccountId(0),
                opening,
                closing,
                range: (None, None),
                totals,
                page: Page { number: 1, heights: (1, 1) },
                business_day: None,
                detail: Detail::Entries,
                bookings,
            }
            .check_balances()
        };
        check_with_count(2).unwrap();
        let error = check_with_count(1).unwrap_err();
        assert!(matches!(error, StatementError::Mismatch { computed: 70, certified: 40, .. }));
    }
}
