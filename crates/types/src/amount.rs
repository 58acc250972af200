//! Currencies, and conversion between decimal strings and integer minor units.

use std::{fmt, str::FromStr};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

/// A three-letter ISO 4217 code.
#[derive(
    Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(try_from = "String", into = "String")]
pub struct CurrencyCode(pub [u8; 3]);

/// A currency that the ledger settles.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct Currency {
    /// The ISO 4217 code.
    pub code: CurrencyCode,
    /// The number of decimal digits in the minor unit: 2 for EUR, 0 for JPY.
    pub exponent: u8,
}

/// A currency code or amount that cannot be used.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum AmountError {
    #[error("currency {0:?} is not a three-letter code such as EUR")]
    MalformedCurrency(String),
    #[error("amount {0:?} is not a decimal number such as 1250.50, without sign or grouping")]
    Malformed(String),
    #[error("amount {amount:?} has more than the {exponent} decimal digits of {code}")]
    TooManyDecimals { amount: String, code: CurrencyCode, exponent: u8 },
    #[error("amount {0:?} exceeds 2^63 - 1 minor units")]
    TooLarge(String),
    #[error("amount {amount:?} {problem}")]
    Refused { amount: String, problem: String },
}

impl Currency {
    /// The largest exponent for which one major unit fits in an amount.
    pub const MAX_EXPONENT: u8 = 18;

    /// Returns the current ISO 4217 currency `code`, if it has a minor unit.
    pub fn from_iso_4217(code: CurrencyCode) -> Option<Self> {
        let standard = iso_currency::Currency::from_code(&code.to_string());
        let exponent =
            standard.filter(|currency| currency.is_superseded().is_none())?.exponent()?;
        Some(Self { code, exponent: exponent as u8 })
    }

    /// Converts a non-negative decimal string to minor units, without rounding. Interfaces call
    /// [`input::parse_amount`](crate::input::parse_amount), which ends here.
    pub fn parse_amount(&self, text: &str) -> Result<i64, AmountError> {
        let (whole, fraction) = text.split_once('.').unwrap_or((text, "0"));
        let is_digits = |part: &str| !part.is_empty() && part.bytes().all(|b| b.is_ascii_digit());
        if !is_digits(whole) || !is_digits(fraction) {
            return Err(AmountError::Malformed(text.into()));
        }
        let (fraction, width) = (fraction.trim_end_matches('0'), usize::from(self.exponent));
        if fraction.len() > width {
            let Self { code, exponent } = *self;
            return Err(AmountError::TooManyDecimals { amount: text.into(), code, exponent });
        }
        format!("{whole}{fraction:0<width$}")
            .parse()
            .map_err(|_| AmountError::TooLarge(text.into()))
    }

    /// Formats minor units as a decimal string with all of the currency's decimal digits.
    pub fn format_amount(&self, minor_units: impl Into<i128>) -> String {
        let minor_units = minor_units.into();
        let sign = if minor_units < 0 { "-" } else { "" };
        let (magnitude, scale) = (minor_units.unsigned_abs(), 10u128.pow(self.exponent.into()));
        match usize::from(self.exponent) {
            0 => format!("{sign}{magnitude}"),
            width => format!("{sign}{}.{:0width$}", magnitude / scale, magnitude % scale),
        }
    }
}

impl FromStr for CurrencyCode {
    type Err = AmountError;

    fn from_str(text: &str) -> Result<Self, AmountError> {
        <[u8; 3]>::try_from(text.as_bytes())
            .ok()
            .filter(|letters| letters.iter().all(u8::is_ascii_alphabetic))
            .map(|letters| Self(letters.map(|letter| letter.to_ascii_uppercase())))
            .ok_or_else(|| AmountError::MalformedCurrency(text.into()))
    }
}

impl CurrencyCode {
    /// Returns whether the code consists of upper-case letters, so that it survives formatting.
    pub fn is_well_formed(&self) -> bool {
        self.0.iter().all(u8::is_ascii_uppercase)
    }
}

/// The alphabetical order, without the call of `memcmp` that an array's takes.
impl Ord for CurrencyCode {
    #[inline]
    fn cmp(&self, other: &Self) -> std::cmp::Ordering {
        let to_integer = |&Self([x, y, z]): &Self| u32::from_le_bytes([x, y, z, 0]).swap_bytes();
        to_integer(self).cmp(&to_integer(other))
    }
}

impl PartialOrd for CurrencyCode {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<std::cmp::Ordering> {
        Some(self.cmp(other))
    }
}

impl TryFrom<String> for CurrencyCode {
    type Error = AmountError;

    fn try_from(text: String) -> Result<Self, AmountError> {
        text.parse()
    }
}

impl From<CurrencyCode> for String {
    fn from(code: CurrencyCode) -> Self {
        code.to_string()
    }
}

impl fmt::Display for CurrencyCode {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.escape_ascii().fmt(formatter)
    }
}

impl fmt::Debug for CurrencyCode {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}
