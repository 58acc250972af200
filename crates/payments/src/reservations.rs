//! The incoming reservations that a process has streamed to its bank.
//!
//! The bank's answers then need no look-up. A reservation whose payload is unreadable is rejected at
//! once, because the bank could credit nobody, and the debtor's funds would wait for the deadline.

use parking_lot::Mutex;
use pelham_client::{
    CertifiedEntry, PayloadResult, PaymentKey, RecentMap, StreamedTransfer, Transfer,
};
use pelham_types::{Kind, ReasonCode};

use crate::{Settler, open_payments::awaits_answer_of};

/// Two seconds of the ledger's rated throughput.
const MIN_RESERVATION_COUNT: usize = 60_000;
/// The debtor has sent no valid payload.
const BAD_ENCODING_REASON: ReasonCode = ReasonCode(*b"FF01");
/// An error at the creditor's bank.
const MISSING_KEY_REASON: ReasonCode = ReasonCode(*b"AB09");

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
    /// Remembers the reservations in `page` that await the member's answer, and rejects the unreadable
    /// ones. A rejection that is lost leaves the payment to its deadline.
    pub fn handle_streamed_transfers(&self, page: &[StreamedTransfer]) {
        let client = self.get_client();
        for transfer in page.iter().filter(|x| awaits_answer_of(&x.entry, client.get_member())) {
            let kind = transfer.entry.get_entry().instruction.kind;
            let has_ended = || matches!(kind, Kind::Reservation { deadline_ms } if deadline_ms < client.get_time_ms());
            let reason_code = match transfer.payload {
                Some(PayloadResult::BadEncoding) => BAD_ENCODING_REASON,
                Some(PayloadResult::MissingKey) => MISSING_KEY_REASON,
                Some(PayloadResult::Available(_)) | None => {
                    let (key, entry) = (transfer.entry.get_payment_key(), transfer.entry.clone());
                    let _evicted = self.reservations.0.lock().insert_value(key, entry, 1);
                    continue;
                }
            };
            if !has_ended() {
                client.try_submit(Transfer::new_answer(&transfer.entry, Some(reason_code))).ok();
            }
        }
    }
}
