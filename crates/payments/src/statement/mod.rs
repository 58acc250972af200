//! A member's settled transfers between two certified balances.
//!
//! The entries come from a verified stream, so none can be missing. As a second check, a
//! statement exists only if, in every currency, the opening balance plus the entries equals the
//! closing balance.

mod bookings;
mod range;
mod table;

use std::{
    io::{self, Write},
    sync::Arc,
};

use pelham_client::{Client, ReadError, ReadOptions};
use pelham_iso20022::{
    camt053::{self, Booking, Boundary, Scope},
    format_time,
};
use pelham_types::{AccountId, Configuration, CurrencyCode, Height, OPERATOR};
pub use range::Bound;
use serde::Deserialize;
pub use table::StatementRow;
use tokio::time::{Instant, timeout_at};
use utoipa::ToSchema;

use crate::spool::Spool;

/// What [`Statement::fetch`] reads.
pub struct StatementOptions {
    /// An absent start is the first block, and an absent end is the latest certified one.
    pub range: (Option<Bound>, Option<Bound>),
    /// The validators to read from.
    pub read: ReadOptions,
    /// Whether to read each entry's payload for the banks' references.
    pub include_references: bool,
    /// Without it, the statement covers all of `range`.
    pub page_limit: Option<PageLimit>,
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
    #[serde(alias = "camt.053")]
    Camt053,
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
    /// The height at which the requested range ends. A page may close below it.
    last_height: Height,
}

/// A statement that cannot be produced.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum StatementError {
    #[error("the operator has no account; use a member's client configuration")]
    NoAccount,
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
    Mismatch { currency: CurrencyCode, computed: i128, certified: i64 },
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
        let (member, StatementOptions { range, read, .. }) = (client.get_member(), &options);
        if member == OPERATOR {
            return Err(StatementError::NoAccount);
        }
        let resolve_range = range::resolve_range(client, *range, *read);
        let heights @ (opening, last_height) = match options.page_limit {
            None => resolve_range.await?,
            Some(PageLimit { deadline, .. }) => {
                let timeout = deadline.saturating_duration_since(Instant::now());
                let cause = "the heights of the range are unknown".into();
                let result = timeout_at(deadline, resolve_range).await;
                result.map_err(|_| ReadError::Timeout { timeout, cause })??
            }
        };
        let (bookings, closing, unreadable_count) =
            bookings::fetch_bookings(client, heights, &options, on_progress).await?;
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
        let statement = Self {
            unreadable_count,
            member,
            range: *range,
            opening,
            closing,
            fixed_configuration,
            bookings,
            last_height,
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
            Some(Bound::TimeMs(time_ms)) if closing.height == self.last_height => {
                time_ms.saturating_sub(1)
            }
            _ => closing.time_ms,
        };
        let start_ms = match self.range.0 {
            Some(Bound::TimeMs(time_ms)) => time_ms,
            _ => opening.time_ms,
        };
        let period_ms = (start_ms.min(end_ms), end_ms);
        Scope { configuration, member: *member, opening, closing, period_ms }
    }

    /// Returns the number of settled entries.
    pub fn get_entry_count(&self) -> u64 {
        self.bookings.get_record_count()
    }

    /// Returns the number of entries that lack their references, because their key is lost.
    pub fn get_unreadable_count(&self) -> u64 {
        self.unreadable_count
    }

    /// Returns the text from which [`Bound::parse_cursor`] gets the rest of the range, if there is any.
    pub fn get_next_cursor(&self) -> Option<String> {
        let (next_height, last_height) = (self.closing.height + 1, self.last_height);
        (next_height <= last_height).then(|| format!("{next_height}..{last_height}"))
    }

    /// Writes the statement in `format`.
    pub fn write_as(&self, format: Format, output: impl Write) -> io::Result<()> {
        match format {
            Format::Csv => self.write_csv(output),
            Format::Camt053 => {
                let scope = Scope { configuration: &self.fixed_configuration, ..self.get_scope() };
                camt053::write_statement(output, scope, || self.bookings.iter_records())
            }
            Format::Json => self.write_json(output),
        }
    }

    fn check_balances(&self) -> Result<(), StatementError> {
        let mut balances: Vec<i128> = self.opening.balances.iter().map(|&b| b.into()).collect();
        for booking in self.bookings.iter_records() {
            let booking = booking?;
            if let Some((index, _)) =
                self.configuration.find_currency(booking.entry.instruction.currency)
            {
                balances[index] += i128::from(booking.get_balance_change(self.member));
            }
        }
        for (index, computed) in balances.into_iter().enumerate() {
            let (currency, certified) =
                (self.configuration.currencies[index].code, self.closing.balances[index]);
            if computed != certified.into() {
                return Err(StatementError::Mismatch { currency, computed, certified });
            }
        }
        Ok(())
    }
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
    let header = certified.proof.header;
    Ok(Boundary {
        height,
        time_ms: header.time_ms,
        header_digest: header.compute_digest(&network.id),
        balances: (certified.balances.get(usize::from(client.get_member())).cloned())
            .unwrap_or_else(|| vec![0; certified.balances[0].len()]),
    })
}

#[cfg(test)]
mod tests {
    use pelham_types::{
        Digest, Entry, FaultBounds, Instruction, Outcome, TransferId, client_protocol::Cursor,
        development::DevelopmentNetwork,
    };

    use super::*;
    use crate::spool::SpoolWriter;

    #[test]
    fn a_missing_entry_fails_reconciliation() {
        let bounds = FaultBounds::from_validator_count(6).unwrap();
        let configuration = &Configuration::from_genesis(
            &DevelopmentNetwork::generate(bounds, &mut rand::rng()).genesis,
        );
        let instruction =
            Instruction::new(TransferId::nil(), AccountId(1), CurrencyCode(*b"USD"), 30, &[]);
        let entry = Entry { debtor: AccountId(0), instruction, outcome: Outcome::Settled };
        let build_boundary = |dollars| {
            let balances = vec![5, dollars, 0, 0];
            Boundary { height: 1, time_ms: 0, header_digest: Digest::ZERO, balances }
        };
        let check_with_count = |entry_count| {
            let mut writer = SpoolWriter::create().unwrap();
            let booking = Booking {
                location: Cursor::default(),
                time_ms: 0,
                entry,
                references: Default::default(),
            };
            (0..entry_count).for_each(|_| writer.append_record(&booking).unwrap());
            let (opening, closing) = (build_boundary(100), build_boundary(40));
            let bookings = writer.finish_writing().unwrap();
            let configuration = Arc::new(configuration.clone());
            Statement {
                unreadable_count: 0,
                fixed_configuration: Configuration::clone(&configuration),
                configuration,
                member: AccountId(0),
                opening,
                closing,
                range: (None, None),
                last_height: 1,
                bookings,
            }
            .check_balances()
        };
        check_with_count(2).unwrap();
        let error = check_with_count(1).unwrap_err();
        assert!(matches!(error, StatementError::Mismatch { computed: 70, certified: 40, .. }));
    }
}
