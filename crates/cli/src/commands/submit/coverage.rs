//! The comparison of the files' totals with the member's balances, for `--check`.
//!
//! It changes no exit code: a total includes settled payments, and funds can arrive before the submission.

use std::fmt;

use anyhow::Context;
use pelham_client::ReadOptions;
use pelham_payments::PaymentTotals;
use pelham_types::{Currency, CurrencyCode};
use serde::Serialize;

use crate::session::{Session, convert_read_error};

/// One currency's total over all files, and the member's certified balance.
#[derive(Serialize)]
pub struct Coverage {
    currency: CurrencyCode,
    total: String,
    /// The booked balance, less the reserved amount and the balance floor.
    balance: String,
    /// The amount by which `total` exceeds `balance`, if it does.
    #[serde(skip_serializing_if = "Option::is_none")]
    shortfall: Option<String>,
}

/// Returns an item for each currency that occurs in `totals`.
pub async fn compare_with_balances(
    session: &Session,
    totals: &[PaymentTotals],
) -> anyhow::Result<Vec<Coverage>> {
    let read = session.client.get_account(session.member, ReadOptions::default());
    let certified = read
        .await
        .map_err(convert_read_error)
        .context("cannot read the balances; nothing was sent")?;
    let configuration = session.get_configuration();
    let compare = |(currency, booked): (&Currency, i64)| {
        let position = certified.state.get_position(currency.code);
        let balance = (booked - position.reserved).saturating_sub(position.balance_floor).max(0);
        let sums = totals.iter().filter_map(|file| file.get_sum(currency.code));
        let total = sums.reduce(|left, right| left + right)?;
        let shortfall = total - i128::from(balance);
        Some(Coverage {
            currency: currency.code,
            total: currency.format_amount(total),
            balance: currency.format_amount(balance),
            shortfall: (shortfall > 0).then(|| currency.format_amount(shortfall)),
        })
    };
    // A currency that is newer than the account's block has no balance.
    let balances = certified.balances.iter().copied().chain(std::iter::repeat(0));
    Ok(configuration.currencies.iter().zip(balances).filter_map(compare).collect())
}

impl fmt::Display for Coverage {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { currency, total, balance, shortfall } = self;
        match shortfall {
            None => {
                write!(formatter, "the available balance of {balance} {currency} covers {total}")
            }
            Some(shortfall) => write!(
                formatter,
                "the total of {total} {currency} exceeds the available balance of {balance} by {shortfall}; \
                 unless that much of it has already settled, some payments would be rejected for good"
            ),
        }
    }
}
