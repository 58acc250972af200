//! Business dates. A block's date follows from its time and the cut-overs, so a receipt implies it.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use super::{Configuration, OperationError};
use crate::{CurrencyCode, TransferId, genesis::check_range};

const DAY_MS: i64 = 86_400_000;
const MAX_CUTOVERS: u64 = 4096;

/// The end of each business day from `first_date` on. A change of daylight saving time takes a new one.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct Cutover {
    /// Days since 1970-01-01.
    pub first_date: u32,
    /// The time from 00:00 UTC of the next date to the end of a day. Its magnitude is below 24 hours.
    pub offset_ms: i32,
}

/// An account's postings in one currency. A sum stops at 2^64 - 1 minor units.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(deny_unknown_fields)]
#[allow(missing_docs, reason = "the type documents its fields")]
pub struct Turnover {
    pub debit_count: u64,
    #[serde(rename = "debit_sum_minor_units", with = "sum_string")]
    pub debit_sum: u64,
    pub credit_count: u64,
    #[serde(rename = "credit_sum_minor_units", with = "sum_string")]
    pub credit_sum: u64,
}

impl Turnover {
    /// Adds a posting of `amount`, which is negative for a debit.
    pub fn add_posting(&mut self, amount: i64) {
        let (count, sum) = match amount < 0 {
            true => (&mut self.debit_count, &mut self.debit_sum),
            false => (&mut self.credit_count, &mut self.credit_sum),
        };
        (*count, *sum) = (*count + 1, sum.saturating_add(amount.unsigned_abs()));
    }
}

/// Returns the id, in an account's [report range](crate::AccountId::to_report_range), of its
/// [`DayTotals`](crate::Kind::DayTotals), or with `XXX` of the operator's [`DayEnd`](crate::Kind::DayEnd).
///
/// `reset_count` is the number of decreases of ledger time before the day, after which a date can recur.
pub fn derive_day_id(business_date: u32, reset_count: u32, currency: CurrencyCode) -> TransferId {
    derive_report_id(0, u64::from(reset_count) << 32 | u64::from(business_date), currency)
}

/// Returns the id of a [`BalanceAlert`](crate::Kind::BalanceAlert) at `height`.
pub fn derive_alert_id(height: crate::Height, currency: CurrencyCode) -> TransferId {
    derive_report_id(1, height, currency)
}

fn derive_report_id(tag: u8, number: u64, CurrencyCode([x, y, z]): CurrencyCode) -> TransferId {
    TransferId::from_u64_pair(number, u64::from_be_bytes([tag, 0, 0, 0, 0, x, y, z]))
}

impl Configuration {
    /// Returns the business date at ledger time `time_ms`, in days since 1970-01-01. Before the first
    /// cut-over it is the UTC date.
    pub fn get_business_date(&self, time_ms: u64) -> u32 {
        let utc_date = (time_ms / DAY_MS as u64).min(u64::from(u32::MAX - 1)) as u32;
        let date =
            (utc_date.saturating_sub(1)..=utc_date).find(|x| time_ms < self.get_day_end_ms(*x));
        date.unwrap_or(utc_date + 1)
    }

    /// Returns the first time after the business day `date`.
    pub fn get_day_end_ms(&self, date: u32) -> u64 {
        let earlier = &self.cutovers[..self.cutovers.partition_point(|x| x.first_date <= date)];
        let offset_ms = earlier.last().map_or(0, |cutover| cutover.offset_ms);
        ((i64::from(date) + 1) * DAY_MS + i64::from(offset_ms)).max(0) as u64
    }

    /// Replaces the cut-overs from `cutover.first_date` on. No time up to `time_ms` changes its date.
    pub(super) fn set_cutover(
        &mut self,
        cutover: Cutover,
        time_ms: u64,
    ) -> Result<(), OperationError> {
        let Cutover { first_date, offset_ms } = cutover;
        let magnitude_ms = offset_ms.unsigned_abs().into();
        check_range("the magnitude of offset_ms", magnitude_ms, 0, DAY_MS as u64 - 1)?;
        let old_end_ms = self.get_day_end_ms(first_date);
        let start_ms = first_date.checked_sub(1).map_or(0, |date| self.get_day_end_ms(date));
        self.cutovers.retain(|earlier| earlier.first_date < first_date);
        self.cutovers.push(cutover);
        check_range("the number of cut-overs", self.cutovers.len() as u64, 1, MAX_CUTOVERS)?;
        let is_future =
            old_end_ms > time_ms && self.get_day_end_ms(first_date) > time_ms.max(start_ms);
        is_future.then_some(()).ok_or(OperationError::PastCutover { first_date })
    }
}

/// A sum in JSON is a decimal string, like an amount.
mod sum_string {
    use serde::{Deserialize, Deserializer, Serializer, de::Error};

    pub fn serialize<S: Serializer>(value: &u64, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(value)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
        String::deserialize(deserializer)?.parse().map_err(D::Error::custom)
    }
}
