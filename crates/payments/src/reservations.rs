//! The incoming reservations that a process has streamed to its bank.
//!
//! The bank's answers then need no look-up. A reservation whose payload is unreadable or withheld is
//! rejected at once, because the bank could credit nobody, and the debtor's funds would wait for the deadline.

use parking_lot::Mutex;
use pelham_client::{CertifiedEntry, PaymentKey, RecentMap, Transfer};
use pelham_iso20022::Contradiction;
use pelham_types::{Kind, ReasonCode};

use crate::{CheckedContent, PayloadError, Settler, open_payments::awaits_answer_of};

/// Two seconds of the ledger's rated throughput.
const MIN_RESERVATION_COUNT: usize = 60_000;

pub(crate) struct Reservations(Mutex<RecentMap<PaymentKey, CertifiedEntry>>);

impl Default for Reservations {
    fn default() -> Self {
        Self(RecentMap::new(MIN_RESERVATION_COUNT).into())
    }
}

impl Reservations {
    /// Returns the first entry of a recently streamed reservation, which is usually answered once.
    pub fn take_entry(&self, key: PaymentKey) -> Option<CertifiedEntry> {
        self.0.lock().remove_value(&key)
    }
}

impl Settler {
    /// Remembers `entry` if it awaits the member's answer, or rejects it if its `content` has no payload.
    /// A rejection that is lost leaves the payment to its deadline.
    pub fn handle_streamed_entry(&self, entry: &CertifiedEntry, content: Option<&CheckedContent>) {
        let client = self.get_client();
        if !awaits_answer_of(entry, client.get_member()) {
            return;
        }
        let Some(error) = content.and_then(|content| content.payload.as_ref().err()) else {
            let key = entry.get_payment_key();
            let _evicted = self.0.reservations.0.lock().insert_value(key, entry.clone(), 1);
            return;
        };
        let has_ended = matches!(entry.get_entry().instruction.kind,
            Kind::Reservation { deadline_ms } if deadline_ms < client.get_earliest_time_ms());
        if !has_ended {
            client.try_submit(Transfer::new_answer(entry, Some(select_reason(error)))).ok();
        }
    }
}

fn select_reason(error: &PayloadError) -> ReasonCode {
    ReasonCode(*match error {
        // An error at the creditor's bank.
        PayloadError::Unreadable(error) if error.code == "missing_key" => b"AB09",
        PayloadError::Contradiction(Contradiction::Amount) => b"AM09",
        _ => b"FF01",
    })
}

#[cfg(test)]
mod tests {
    use pelham_client::PayloadResult;

    use super::*;

    #[test]
    fn only_a_lost_key_is_the_creditors_own_error() {
        let select_code =
            |payload: PayloadResult| select_reason(&payload.into_result().unwrap_err().into()).0;
        let codes = [PayloadResult::BadEncoding, PayloadResult::MissingKey].map(select_code);
        assert_eq!(codes, [*b"FF01", *b"AB09"]);
    }
}
