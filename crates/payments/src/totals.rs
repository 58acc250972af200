//! Control totals, which a user compares with the source system before sending.

use std::collections::BTreeMap;

use pelham_iso20022::Payment;
use pelham_types::{Currency, CurrencyCode};

/// The number of payments, and their sum in each currency.
#[derive(Debug, Default)]
pub struct PaymentTotals {
    payment_count: u64,
    sums: BTreeMap<CurrencyCode, (Currency, i128)>,
}

impl PaymentTotals {
    /// Returns the number of payments.
    pub fn get_payment_count(&self) -> u64 {
        self.payment_count
    }

    /// Returns the sum in `currency`, in minor units, if any payment has that currency.
    pub fn get_sum(&self, currency: CurrencyCode) -> Option<i128> {
        self.sums.get(&currency).map(|(_, sum)| *sum)
    }

    /// Returns the decimal sums by currency code.
    pub fn format_sums(&self) -> BTreeMap<String, String> {
        let sums = self.sums.values();
        sums.map(|(currency, sum)| (currency.code.to_string(), currency.format_amount(*sum)))
            .collect()
    }
}

impl FromIterator<Payment> for PaymentTotals {
    fn from_iter<I: IntoIterator<Item = Payment>>(payments: I) -> Self {
        let mut totals = Self::default();
        for Payment { currency, amount, .. } in payments {
            totals.payment_count += 1;
            totals.sums.entry(currency.code).or_insert((currency, 0)).1 += i128::from(amount);
        }
        totals
    }
}
