//! Business days: their heights, and the totals that the ledger has certified for them.

use futures_util::future::try_join_all;
use pelham_client::{Client, Lookup, ReadError, ReadOptions};
use pelham_iso20022::{camt053::Totals, parse_date};
use pelham_types::{
    AccountId, CurrencyCode, Height, Instruction, Kind, OPERATOR, Turnover, derive_day_id,
};

use crate::StatementError;

/// A business day, as a user names it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Day {
    /// The open day, up to the latest certified block.
    Today,
    /// The closed day with this date, in days since 1970-01-01.
    Closed(u32),
}

/// What the ledger's entry for the end of a day states.
#[derive(Clone, Copy)]
pub(crate) struct ClosedDay {
    pub date: u32,
    pub day_number: u32,
    pub heights: (Height, Height),
    /// The number of decreases of ledger time before the day.
    reset_count: u32,
    /// Of the block with that entry and the day's totals.
    report_height: Height,
}

impl std::str::FromStr for Day {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let day = parse_date(text).map(Self::Closed).or((text == "today").then_some(Self::Today));
        day.ok_or("expected a business date such as 2027-01-04, or `today`")
    }
}

impl ClosedDay {
    /// Fails unless exactly one closed day has `date`, which a reset of ledger time can repeat.
    pub async fn fetch(
        client: &Client,
        date: u32,
        read: ReadOptions,
    ) -> Result<Self, StatementError> {
        let certified = client.fetch_configuration(read).await?;
        let rules = certified.state_proof.state.rules;
        let reset_count = rules.map_or(0, |rules| rules.time_decrease_heights.len() as u32);
        let find_day = async |reset_count| {
            let id = derive_day_id(date, reset_count, Instruction::NO_CURRENCY);
            let Lookup::Found(entry) =
                client.lookup_transfer(OPERATOR.to_report_range(), id, read).await?
            else {
                return Ok::<_, ReadError>(None);
            };
            let report_height = entry.get_header().height;
            Ok(match entry.get_entry().instruction.kind {
                Kind::DayEnd { day_number, first_height, last_height, .. } => {
                    let heights = (first_height, last_height);
                    Some(Self { date, day_number, heights, reset_count, report_height })
                }
                _ => None,
            })
        };
        let days = try_join_all(Vec::from_iter((0..=reset_count).map(find_day))).await?;
        match Vec::from_iter(days.into_iter().flatten())[..] {
            [day] => Ok(day),
            [] if certified.configuration.cutovers.is_empty() => Err(StatementError::NoCutover),
            [] => Err(StatementError::DayNotClosed { date }),
            ref days => Err(StatementError::RepeatedDate {
                date,
                heights: days.iter().map(|x| x.heights).collect(),
            }),
        }
    }

    /// Returns the totals of `member` in each of `currencies`, or `None` if a sum has saturated.
    pub async fn fetch_totals(
        &self,
        client: &Client,
        (member, currencies): (AccountId, Vec<CurrencyCode>),
        read: ReadOptions,
    ) -> Result<Option<Vec<Totals>>, ReadError> {
        let read = ReadOptions { min_height: self.report_height, ..read };
        let fetch_currency = async |currency| {
            let id = derive_day_id(self.date, self.reset_count, currency);
            let kind = match client.lookup_transfer(member.to_report_range(), id, read).await? {
                Lookup::Found(entry) => Some(entry.get_entry().instruction.kind),
                Lookup::Absent { .. } => None,
            };
            Ok::<_, ReadError>(match kind {
                Some(Kind::DayTotals { turnover, .. }) => convert_turnover(turnover),
                _ => Some(Totals::default()),
            })
        };
        let lookups = Vec::from_iter(currencies.into_iter().map(fetch_currency));
        Ok(try_join_all(lookups).await?.into_iter().collect())
    }
}

fn convert_turnover(turnover: Turnover) -> Option<Totals> {
    let Turnover { debit_count, debit_sum, credit_count, credit_sum } = turnover;
    (debit_sum.max(credit_sum) < u64::MAX).then_some(Totals {
        credit_count,
        credit_sum: credit_sum.into(),
        debit_count,
        debit_sum: debit_sum.into(),
    })
}
